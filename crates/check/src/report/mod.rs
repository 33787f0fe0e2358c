//! What the checker found. Everything here names things by id, so it stands without the grid.

mod figures;
mod story;
mod text;
mod verdict;

pub use figures::{Figures, Loss, Samples};
pub use story::{Darkened, FaultStory, Move, Spell, Turn};
pub use verdict::{Excuse, Presumed, Promise, Verdict, Violation};

use larkspur_scenario::Stats;
use serde::Serialize;

/// A report spells out this many late violations of each promise and as many others, and counts the rest.
pub const MAX_VIOLATIONS_SHOWN: usize = 50;

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Report {
    /// How many runs are pooled in it.
    pub runs: u64,
    /// Records of kinds that the checker does not know.
    pub ignored_records: u64,
    /// One for each of [`Promise::ALL`], in that order.
    pub verdicts: Vec<Verdict>,
    /// In order of time; in a pool, run by run.
    pub violations: Vec<Violation>,
    /// In order of time. Left out when pooling.
    pub faults: Vec<FaultStory>,
    /// The load without supply, at each change. Left out when pooling.
    pub dark: Vec<DarkPoint>,
    pub figures: Figures,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct DarkPoint {
    pub t_ms: f64,
    pub kw: f64,
    pub customers: u64,
}

/// An empty pool.
impl Default for Report {
    fn default() -> Report {
        Report {
            runs: 0,
            ignored_records: 0,
            verdicts: Promise::ALL.map(Verdict::new).into(),
            violations: Vec::new(),
            faults: Vec::new(),
            dark: Vec::new(),
            figures: Figures::default(),
        }
    }
}

impl Report {
    pub fn verdict(&self, promise: Promise) -> &Verdict {
        &self.verdicts[promise as usize]
    }

    /// The promises that were broken, and [`Promise::Harness`] if the harness broke its own rules.
    pub fn broken(&self) -> impl Iterator<Item = Promise> {
        self.verdicts.iter().filter(|verdict| verdict.broken > 0).map(|verdict| verdict.promise)
    }

    /// Those of them that were broken by more than lateness.
    pub fn wrong(&self) -> impl Iterator<Item = Promise> {
        self.verdicts.iter().filter(|verdict| verdict.broken > verdict.late).map(|verdict| verdict.promise)
    }

    /// 0 if every promise held, 1 if one did not, 2 if the harness fell behind. Its slowness excuses only what has a
    /// time limit, but a harness that broke its own rules shows nothing.
    pub fn exit_status(&self) -> u8 {
        let Stats { fell_behind, starved, .. } = &self.figures.harness;
        let admissions = fell_behind.iter().chain(starved).count() as u64;
        let is_timeless = |promise: Promise| {
            !promise.is_deadline() && !matches!(promise, Promise::OwnSwitch | Promise::Harness)
        };
        match self.verdict(Promise::Harness).broken {
            0 => u8::from(self.broken().next().is_some()),
            broken if broken == admissions && self.wrong().any(is_timeless) => 1,
            _ => 2,
        }
    }

    /// The whole report, with the exit status and the on-time share worked out.
    pub fn to_json(&self) -> String {
        #[derive(Serialize)]
        struct Whole<'a> {
            exit_status: u8,
            on_time_share: Option<f64>,
            #[serde(flatten)]
            report: &'a Report,
        }
        let whole = Whole {
            exit_status: self.exit_status(),
            on_time_share: self.figures.on_time_share(),
            report: self,
        };
        serde_json::to_string_pretty(&whole).expect("every key is text")
    }

    /// Adds another run's verdicts, violations and figures.
    pub fn pool(&mut self, other: &Report) {
        self.runs += other.runs;
        self.ignored_records += other.ignored_records;
        for (verdict, more) in self.verdicts.iter_mut().zip(&other.verdicts) {
            verdict.pool(more);
        }
        other.violations.iter().for_each(|violation| self.list(violation));
        self.figures.pool(&other.figures);
    }

    /// Counts as excused a case that was taken for broken.
    pub fn pardon(&mut self, violation: &Violation, excuse: Excuse) {
        let verdict = &mut self.verdicts[violation.promise as usize];
        verdict.broken -= 1;
        verdict.late -= u64::from(violation.late);
        *verdict.excused.entry(excuse).or_default() += 1;
        if let Some(listed) = self.violations.iter().position(|listed| listed == violation) {
            self.violations.remove(listed);
        }
    }

    /// Counts as only a missed deadline a case that was taken for a false answer.
    pub fn count_as_late(&mut self, violation: &Violation) {
        if let Some(listed) = self.violations.iter_mut().find(|listed| *listed == violation && !listed.late) {
            listed.late = true;
            self.verdicts[violation.promise as usize].late += 1;
        }
    }

    /// Late and presumed ones have room of their own, so that they can't crowd a wrong answer out of the list.
    pub(crate) fn list(&mut self, violation: &Violation) {
        let kind = |it: &Violation| (it.promise, it.late, it.presumed.is_some());
        let is_alike = |listed: &&Violation| kind(listed) == kind(violation);
        if self.violations.iter().filter(is_alike).nth(MAX_VIOLATIONS_SHOWN - 1).is_none() {
            self.violations.push(violation.clone());
        }
    }
}
