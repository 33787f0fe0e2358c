//! How a job ended, and how its switches and sections stand.

use super::sheet::Sheet;
use crate::inquiry::{OrderReport, TagRow, text};
use larkspur_grid::Position;
use serde::Serialize;
use std::fmt;

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct WorkReport {
    /// The job has been carried out whole.
    pub done: bool,
    pub outcome: Ending,
    pub dry_run: bool,
    pub sheet: Sheet,
    /// One for each step that was given, in turn.
    pub results: Vec<StepResult>,
    /// Why it stopped, where that was no step's answer.
    pub problems: Vec<String>,
    /// As read after the last step. None if no step was given.
    pub standing: Option<Standing>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Ending {
    /// It is a dry run, and nothing is known to be in its way.
    Planned,
    Done,
    /// Nothing has moved or been set.
    Refused,
    /// It has been carried out in part, or may have been.
    Stopped,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct StepResult {
    pub done: bool,
    pub took_ms: u64,
    /// The controllers' answers.
    pub orders: Vec<OrderReport>,
    /// Why there is none.
    pub error: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Standing {
    pub switches: Vec<SwitchStanding>,
    pub sections: Vec<SectionStanding>,
}

/// What is None is unknown.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct SwitchStanding {
    pub switch: String,
    pub position: Option<Position>,
    pub held: Option<bool>,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct SectionStanding {
    pub section: String,
    pub live: Option<bool>,
    pub tags: Vec<TagRow>,
}

impl WorkReport {
    pub fn went_well(&self) -> bool {
        self.done || (self.outcome == Ending::Planned && self.sheet.unmet.is_empty())
    }
}

impl StepResult {
    fn failure(&self) -> Option<&OrderReport> {
        self.orders.iter().find(|order| !order.is_done())
    }

    /// A step about a section is an order to each of its controllers, and some may have been done.
    pub(super) fn has_changed_nothing(&self) -> bool {
        self.is_refused() && self.orders.iter().all(|order| order.outcome == "refused")
    }

    fn is_refused(&self) -> bool {
        self.failure().is_some_and(|order| order.outcome == "refused")
    }

    fn word(&self) -> &'static str {
        match (self.done, self.is_refused()) {
            (true, _) => "done",
            (false, true) => "REFUSED",
            (false, false) => "OUTCOME UNKNOWN",
        }
    }
}

impl fmt::Display for WorkReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.results.is_empty() {
            self.sheet.fmt(f)?;
        } else {
            self.write_results(f)?;
        }
        self.problems.iter().try_for_each(|problem| writeln!(f, "{}", text::plain(problem)))?;
        self.standing.iter().try_for_each(|standing| standing.fmt(f))?;
        f.write_str(match (self.outcome, self.dry_run) {
            (Ending::Planned, _) => "This is a dry run, and nothing has changed.\n",
            (Ending::Refused, true) => "It would be REFUSED. This is a dry run, and nothing has changed.\n",
            (Ending::Refused, false) => "REFUSED. Nothing has changed.\n",
            (Ending::Stopped, _) => {
                "NOT DONE. Don't rely on any of it. Mend the cause, and give the same command again.\n"
            }
            (Ending::Done, _) => "Done.\n",
        })
    }
}

impl WorkReport {
    fn write_results(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let rows = self.sheet.steps.iter().enumerate().map(|(place, step)| {
            let result = self.results.get(place);
            let effect = result.filter(|result| result.done).map(|_| step.effect()).unwrap_or_default();
            [
                (place + 1).to_string(),
                step.action.to_string(),
                result.map_or("not given", StepResult::word).into(),
                effect,
            ]
        });
        text::table(f, [["step", "order", "outcome", "effect"].map(String::from)].into_iter().chain(rows))?;
        if self.done {
            self.sheet.write_totals(f)?;
        }
        self.sheet.write_remarks(f)?;
        let Some(last) = self.results.last().filter(|last| !last.done) else { return Ok(()) };
        let said = last
            .failure()
            .map(|order| format!("{}: {}", order.by, order.detail.as_deref().unwrap_or_default()));
        let cause = said.or(last.error.clone()).unwrap_or_default();
        writeln!(f, "It stopped at step {}. {}", self.results.len(), text::plain(&cause))
    }
}

impl fmt::Display for Standing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "What stands now:")?;
        let switches = self.switches.iter().map(|SwitchStanding { switch, position, held }| {
            let hold = match (position, held) {
                (_, Some(true)) => " and held",
                (Some(Position::Open), Some(false)) => ", and not held",
                _ => "",
            };
            [String::new(), switch.clone(), format!("{}{hold}", text::position(*position))]
        });
        let sections = self.sections.iter().map(|SectionStanding { section, live, tags }| {
            let voltage = live.map_or("of unknown voltage", |live| if live { "LIVE" } else { "dark" });
            let doubt = if tags.iter().all(|tag| tag.confirmed) { "" } else { ", NOT CONFIRMED" };
            let tags = if tags.is_empty() {
                "no tag was heard of".into()
            } else {
                format!("tagged by {}", TagRow::list(tags))
            };
            [String::new(), section.clone(), format!("{voltage}, and {tags}{doubt}")]
        });
        text::table(f, switches.chain(sections))
    }
}
