//! What happened in a whole fleet: its controllers' logs as one sequence of events, and the outage report that follows.

mod event;
mod gather;
mod grids;
mod lapses;
mod outages;
mod report;
#[cfg(test)]
mod tests;

pub use event::{Event, Kind};
pub use grids::Grids;
pub use report::OutageReport;

use crate::Error;
use crate::inquiry::text;
use jiff::{SignedDuration, Timestamp};
use larkspur_grid::{Switch, spreadsheet_text};
use serde::Serialize;
use std::collections::{BTreeSet, HashMap};
use std::fmt;

pub use jiff::Timestamp as Instant;
pub use larkspur_reliability::MOMENTARY_MINUTES;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Period {
    pub from: Timestamp,
    pub to: Timestamp,
}

impl Period {
    /// By default it ends now, and is a day long.
    pub fn new(from: Option<Timestamp>, to: Option<Timestamp>) -> Result<Self, Error> {
        let to = to.unwrap_or(Timestamp::MAX).min(Timestamp::now());
        let from = from.or(to.checked_sub(SignedDuration::from_hours(24)).ok()).unwrap_or(to);
        if from >= to {
            return Err(Error::Invalid(format!("the period would begin at {from:.0} and end at {to:.0}")));
        }
        Ok(Period { from, to })
    }

    fn has(self, at: Timestamp) -> bool {
        (self.from..self.to).contains(&at)
    }
}

/// Why a controller's events may be incomplete.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Gap {
    pub switch: String,
    pub why: String,
}

/// How a controller's clock stood against the asker's when it was asked.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Clock {
    pub switch: String,
    /// This has been taken off its stamps.
    pub ahead_ms: f64,
    pub error_ms: f64,
}

/// All that the fleet has logged from the start of a period until now.
pub struct Record {
    period: Period,
    asked_at: Timestamp,
    /// In order of time. Those before the period are only each controller's last.
    events: Vec<Event>,
    /// By switch, for each controller that answered.
    lapses: HashMap<String, Vec<lapses::Lapse>>,
    clocks: Vec<Clock>,
    gaps: Vec<Gap>,
    /// The switches whose controllers answered, and have lost part of their logs since the period began.
    partly_lost: BTreeSet<String>,
}

#[derive(Serialize)]
pub struct Sequence<'a> {
    #[serde(flatten)]
    pub period: Period,
    pub events: Vec<&'a Event>,
    pub clocks: &'a [Clock],
    pub gaps: &'a [Gap],
}

impl Record {
    pub fn sequence(&self) -> Sequence<'_> {
        let events = self.events.iter().filter(|event| self.period.has(event.at)).collect();
        Sequence { period: self.period, events, clocks: &self.clocks, gaps: &self.gaps }
    }

    pub fn gaps(&self) -> &[Gap] {
        &self.gaps
    }

    /// When the fleet's oldest log begins, if that is after the period does.
    pub fn late_start(&self) -> Option<Timestamp> {
        self.events.first().map(|first| first.at).filter(|&at| at > self.period.from)
    }

    /// The same record, of only that part of its period which the fleet has run in.
    pub fn since_its_start(mut self) -> Record {
        if let Some(start) = self.late_start().filter(|&start| start < self.period.to) {
            self.period.from = start;
        }
        self
    }

    fn is_silent(&self, switch: &Switch) -> bool {
        !self.lapses.contains_key(&switch.id)
    }
}

impl Sequence<'_> {
    pub fn csv(&self) -> String {
        const IN_MEMORY: &str = "writing equal rows of text to memory can't fail";
        // Without a byte-order mark, Excel reads UTF-8 as the local code page.
        let mut csv = csv::Writer::from_writer("\u{feff}".as_bytes().to_vec());
        let header = [
            "at",
            "error_ms",
            "timed",
            "switch",
            "event",
            "section",
            "detail",
            "order",
            "ordered_by",
            "verified",
        ];
        csv.write_record(header).expect(IN_MEMORY);
        for it in &self.events {
            let cells = [
                format!("{:.3}", it.at),
                it.error_ms.to_string(),
                it.timed.to_string(),
                it.switch.clone(),
                it.event.to_string(),
                it.section.clone().unwrap_or_default(),
                it.detail.clone(),
                it.order.map(|id| id.to_string()).unwrap_or_default(),
                it.giver.ordered_by.clone().unwrap_or_default(),
                it.giver.verified.clone().unwrap_or_default(),
            ];
            csv.write_record(cells.map(|cell| spreadsheet_text(&cell))).expect(IN_MEMORY);
        }
        String::from_utf8(csv.into_inner().expect(IN_MEMORY)).expect(IN_MEMORY)
    }
}

impl fmt::Display for Sequence<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let rows = self.events.iter().map(|it| {
            let error = if it.timed { format!("±{:.0} ms", it.error_ms.ceil()) } else { "or before".into() };
            let what = [
                Some(it.event.to_string().replace('_', " ")),
                Some(format!("({})", it.detail)).filter(|_| !it.detail.is_empty()),
                it.section.as_ref().map(|section| format!("on {section}")),
                it.giver.phrase(),
                it.order.map(|id| format!("[{id}]")),
            ];
            [
                format!("{:.3}", it.at),
                error,
                it.switch.clone(),
                Vec::from_iter(what.into_iter().flatten()).join(" "),
            ]
        });
        text::table(f, rows)?;
        if self.events.is_empty() {
            writeln!(f, "No event is on record from {:.0} to {:.0}.", self.period.from, self.period.to)?;
        }
        self.gaps.iter().try_for_each(|gap| writeln!(f, "{gap}"))
    }
}

impl fmt::Display for Gap {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Events of {} may be MISSING: {}.", text::plain(&self.switch), text::plain(&self.why))
    }
}
