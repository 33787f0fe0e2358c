//! What one fault came to, and its row in the CSV file.

use super::{Refusal, Study};
use crate::Error;
use crate::sheet::{self, number};
use larkspur_check::{Darkened, Report, Violation};
use larkspur_grid::{Position, Reason, Section, spreadsheet_text};
use larkspur_reliability::MOMENTARY_MINUTES;
use larkspur_scenario::Cause;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Add, Sub};
use std::path::Path;

/// A spreadsheet's cell holds 32,767 characters, and a long list would spill into the next row.
const MOST_CELL_BYTES: usize = 30_000;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Load {
    pub kw: f64,
    pub customers: u64,
}

impl Load {
    pub fn of(section: &Section) -> Load {
        Load { kw: section.load_kw, customers: section.customers.into() }
    }
}

impl Add for Load {
    type Output = Load;

    fn add(self, other: Load) -> Load {
        Load { kw: self.kw + other.kw, customers: self.customers + other.customers }
    }
}

/// Never less than nothing.
impl Sub for Load {
    type Output = Load;

    fn sub(self, other: Load) -> Load {
        Load { kw: (self.kw - other.kw).max(0.0), customers: self.customers.saturating_sub(other.customers) }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Outcome {
    pub section: String,
    /// The breaker's id.
    pub feeder: String,
    /// The section's own two figures, if the grid gives them.
    pub faults_per_year: Option<f64>,
    pub repair_hours: Option<f64>,
    /// The faulted section's own load, which waits for the repair.
    pub faulted: Load,
    /// Healthy load that went dark and came back.
    pub restored: Load,
    /// The parts of that whose interruption was more than momentary, each with its minutes.
    pub restored_late: Vec<(Load, f64)>,
    /// Healthy load that stayed dark.
    pub dark: Load,
    /// The most that an all-knowing planner could have restored, or a bound on that.
    pub best_kw: f64,
    pub best_is_exact: bool,
    /// From the fault until the last section that came back.
    pub restored_ms: Option<f64>,
    /// The least that the switchgear and the hops allow.
    pub floor_ms: Option<f64>,
    /// How often protection opened before it locked out.
    pub trips: usize,
    pub opened: Vec<String>,
    pub closed: Vec<String>,
    pub dark_sections: Vec<String>,
    /// Those of them that are refused as `unsafe`.
    pub unsafe_sections: Vec<String>,
    pub reasons: BTreeSet<Reason>,
    /// The controllers' own sentences, the one about the most load first.
    pub why: Vec<String>,
    /// The switches whose assumed ratings keep load dark, and how much more would come back without them.
    pub assumed_ratings: Vec<String>,
    pub assumed_kw: f64,
    pub refusals: Vec<Refusal>,
    pub violations: Vec<Violation>,
    /// Whether each switch that moved ended closed.
    pub(super) moved: BTreeMap<String, bool>,
}

fn total<'a>(sections: impl IntoIterator<Item = &'a Darkened>) -> Load {
    sections.into_iter().fold(Load::default(), |sum, section| Load {
        kw: sum.kw + section.load_kw,
        customers: sum.customers + u64::from(section.customers),
    })
}

impl Outcome {
    pub(super) fn new(faulted: &Section, feeder: &str, report: Report) -> Outcome {
        let story = report.faults.first().expect("the scenario has one fault");
        let healthy = story.sections.iter().filter(|section| !section.faulted);
        let (back, mut dark): (Vec<&Darkened>, Vec<&Darkened>) =
            healthy.partition(|section| section.back_ms.is_some());
        dark.sort_by(|a, b| b.load_kw.total_cmp(&a.load_kw));
        let commanded = |to: Position| {
            let moves = story.moves.iter().filter(|step| step.to == to && step.cause == Cause::Command);
            moves.map(|step| step.switch.clone()).collect()
        };
        let mut said = BTreeSet::new();
        Outcome {
            section: story.section.clone(),
            feeder: feeder.to_owned(),
            faults_per_year: faulted.faults_per_year,
            repair_hours: faulted.repair_hours,
            faulted: total(story.sections.iter().filter(|section| section.faulted)),
            restored: total(back.iter().copied()),
            restored_late: back
                .iter()
                .filter_map(|&it| Some((total([it]), (it.back_ms? - story.at_ms) / 60_000.0)))
                .filter(|&(_, minutes)| minutes > MOMENTARY_MINUTES)
                .collect(),
            dark: total(dark.iter().copied()),
            best_kw: story.restorable_kw,
            best_is_exact: story.exact,
            restored_ms: back
                .iter()
                .filter_map(|section| section.back_ms)
                .reduce(f64::max)
                .map(|ms| ms - story.at_ms),
            floor_ms: story.floor_ms,
            trips: story.moves.iter().filter(|step| step.cause == Cause::Trip).count(),
            opened: commanded(Position::Open),
            closed: commanded(Position::Closed),
            dark_sections: dark.iter().map(|section| section.section.clone()).collect(),
            unsafe_sections: dark
                .iter()
                .filter(|section| section.reason == Some(Reason::Unsafe))
                .map(|section| section.section.clone())
                .collect(),
            reasons: dark.iter().filter_map(|section| section.reason).collect(),
            why: dark
                .iter()
                .filter_map(|section| section.detail.clone())
                .filter(|why| said.insert(why.clone()))
                .collect(),
            assumed_ratings: Vec::new(),
            assumed_kw: 0.0,
            refusals: Vec::new(),
            moved: story
                .moves
                .iter()
                .map(|step| (step.switch.clone(), step.to == Position::Closed))
                .collect(),
            violations: report.violations,
        }
    }

    /// The checker's planner judges only the first step, so all the healthy load is the bound.
    pub(super) fn in_steps(self) -> Outcome {
        Outcome { best_kw: self.restored.kw + self.dark.kw, best_is_exact: self.dark.kw == 0.0, ..self }
    }

    pub(super) fn lacks_room(&self) -> bool {
        self.is_short() || self.reasons.contains(&Reason::LowVoltage)
    }

    pub fn left_dark(&self) -> Load {
        self.faulted + self.dark
    }

    pub fn interrupted(&self) -> Load {
        self.left_dark() + self.restored
    }

    pub(super) fn reason_names(&self) -> Vec<String> {
        self.reasons.iter().map(Reason::to_string).collect()
    }
}

type Column = (&'static str, fn(&Outcome) -> String);

const COLUMNS: [Column; 21] = [
    ("section", |row| spreadsheet_text(&row.section)),
    ("feeder", |row| spreadsheet_text(&row.feeder)),
    ("dark_customers", |row| row.dark.customers.to_string()),
    ("dark_kw", |row| number(row.dark.kw)),
    ("restored_customers", |row| row.restored.customers.to_string()),
    ("restored_kw", |row| number(row.restored.kw)),
    ("best_kw", |row| number(row.best_kw)),
    ("best_is_exact", |row| row.best_is_exact.to_string()),
    ("restored_ms", |row| row.restored_ms.map(f64::round).map(number).unwrap_or_default()),
    ("floor_ms", |row| row.floor_ms.map(f64::round).map(number).unwrap_or_default()),
    ("faulted_customers", |row| row.faulted.customers.to_string()),
    ("faulted_kw", |row| number(row.faulted.kw)),
    ("opened", |row| list(&row.opened)),
    ("closed", |row| list(&row.closed)),
    ("dark_sections", |row| list(&row.dark_sections)),
    ("reasons", |row| list(row.reason_names())),
    ("why", |row| list(&row.why)),
    ("broken_promises", |row| row.violations.len().to_string()),
    ("broken_how", |row| list(row.violations.iter().map(|violation| &violation.sentence))),
    ("assumed_ratings", |row| list(&row.assumed_ratings)),
    ("assumed_kw", |row| number(row.assumed_kw)),
];

/// Not joined by semicolons, at which a spreadsheet in some languages would start a new cell.
fn list<T: AsRef<str>>(items: impl IntoIterator<Item = T>) -> String {
    let mut bytes = 0;
    let (shown, hidden): (Vec<T>, Vec<T>) = items.into_iter().partition(|item| {
        bytes += item.as_ref().len() + 3;
        bytes <= MOST_CELL_BYTES
    });
    let more = (!hidden.is_empty()).then(|| format!("and {} more", hidden.len()));
    spreadsheet_text(&shown.iter().map(AsRef::as_ref).chain(more.as_deref()).collect::<Vec<_>>().join(" | "))
}

impl Study {
    pub fn write_csv(&self, path: &Path) -> Result<(), Error> {
        let row = |(rank, outcome): (usize, &Outcome)| {
            [rank.to_string()].into_iter().chain(COLUMNS.map(|(_, cell)| cell(outcome)))
        };
        let header = ["rank"].into_iter().chain(COLUMNS.map(|(name, _)| name));
        sheet::write(path, header, (1..).zip(&self.outcomes).map(row))
    }
}
