//! What one record says: a sentence, and what it changes on the map.

use crate::chart::Item;
use crate::words::unnamed;
use larkspur_grid::Grid;
use larkspur_operator::fleet::Condition;
use serde::Serialize;

/// Something that the map shows of a switch, a section or a source.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    Open,
    Dead,
    Frozen,
    Held,
    Handle,
    OpenedElsewhere,
    Reclosing,
    Local,
    Jammed,
    Cut,
    FaultSensor,
    VoltageSensor,
    Manual,
    Advising,
    Faulted,
    Located,
    Off,
    Tagged,
    /// Its tag is latched, but no controller has yet answered that it is in force.
    Unconfirmed,
    /// It draws `kw`, and not its planned load.
    Load,
    Refused,
    /// Its controller has taken a close or a release, and has yet to answer.
    Releasing,
    /// The same for an order to lift its tag.
    Untagging,
    /// A crew has reported its repair, and no controller has yet confirmed that.
    Reported,
    /// Set anew by each hold, tag, mode or fault, even where one stands already and nothing else shows it.
    Protected,
    /// The console's own: sensors show that it has no voltage.
    Dark,
    /// The console's own: nothing shows whether it has voltage.
    Unknown,
    /// The console's own: its position is not known.
    Unsure,
    /// The console's own: it has these `notes`.
    Noted,
}

impl State {
    /// Whether it decides what an order will energize, or is something that an order ends.
    pub fn bears_on_supply(self) -> bool {
        use State::*;
        matches!(
            self,
            Open | Held
                | Handle
                | Manual
                | Advising
                | Faulted
                | Located
                | Off
                | Tagged
                | Protected
                | Dark
                | Unknown
                | Unsure
                | Releasing
                | Untagging
                | Reported
        )
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct Change {
    pub t: f64,
    pub state: State,
    #[serde(flatten)]
    pub item: Item,
    pub on: bool,
    /// For a refusal its sentence and its reason, and for a tag the ids of the switches where it hangs.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub texts: Vec<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub kw: Option<f64>,
    /// Each with its title.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub notes: Vec<(&'static str, Condition)>,
}

impl Change {
    pub fn new(t: f64, state: State, item: Item, on: bool) -> Change {
        Change { t, state, item, on, texts: Vec::new(), kw: None, notes: Vec::new() }
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct Line {
    pub t: f64,
    pub event: &'static str,
    pub text: String,
    pub item: Item,
    /// The ids that its "and 9 more" stands for, so that a filter finds them.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub more: Vec<String>,
    #[serde(skip)]
    pub by: Option<usize>,
    /// It adds nothing for someone watching, so only the CSV has it.
    #[serde(skip)]
    pub routine: bool,
}

pub struct Entry {
    pub line: Line,
    pub changes: Vec<Change>,
}

impl Entry {
    pub(super) fn new(t: f64, event: &'static str, item: Item, text: String) -> Entry {
        Entry {
            line: Line { t, event, text, item, more: Vec::new(), by: None, routine: false },
            changes: Vec::new(),
        }
    }

    pub(super) fn change(&mut self, state: State, item: Item, on: bool, texts: Vec<String>) {
        self.changes.push(Change { texts, ..Change::new(self.line.t, state, item, on) });
    }

    pub(super) fn setting(mut self, state: State, on: bool) -> Entry {
        self.change(state, self.line.item, on, Vec::new());
        self
    }

    pub(super) fn drawing(mut self, kw: f64) -> Entry {
        let Line { t, item, .. } = self.line;
        self.changes.push(Change { kw: Some(kw), ..Change::new(t, State::Load, item, true) });
        self
    }

    /// Its text lists these sections.
    pub(super) fn naming(mut self, grid: &Grid, sections: &[usize]) -> Entry {
        self.line.more =
            unnamed(sections).iter().map(|&section| grid.sections()[section].id.clone()).collect();
        self
    }

    pub(super) fn routine(mut self, routine: bool) -> Entry {
        self.line.routine = routine;
        self
    }
}
