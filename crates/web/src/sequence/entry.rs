//! What one record says: a sentence, and what it changes on the map.

use crate::chart::Item;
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
    Refused,
    /// Set anew by each hold, tag, mode or fault, even where one stands already and nothing else shows it.
    Protected,
}

impl State {
    /// Whether it decides what an order will energize, or is something that an order ends.
    pub fn bears_on_supply(self) -> bool {
        use State::*;
        matches!(
            self,
            Open | Held | Handle | Manual | Advising | Faulted | Located | Off | Tagged | Protected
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
}

#[derive(Clone, Debug, Serialize)]
pub struct Line {
    pub t: f64,
    pub event: &'static str,
    pub text: String,
    pub item: Item,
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
        Entry { line: Line { t, event, text, item, by: None, routine: false }, changes: Vec::new() }
    }

    pub(super) fn change(&mut self, state: State, item: Item, on: bool, texts: Vec<String>) {
        self.changes.push(Change { t: self.line.t, state, item, on, texts });
    }

    pub(super) fn setting(mut self, state: State, on: bool) -> Entry {
        self.change(state, self.line.item, on, Vec::new());
        self
    }

    pub(super) fn routine(mut self, routine: bool) -> Entry {
        self.line.routine = routine;
        self
    }
}
