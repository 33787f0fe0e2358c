//! An event as it is written down. It names its point, so it outlasts a change of the point list.

use crate::database::{Change, Value};
use crate::kind::{Kind, Point};
use jiff::Timestamp;
use larkspur_grid::{Key, Label};
use larkspur_operator::watch::Moment;
use serde::{Deserialize, Serialize};

/// Counts the events since their file was begun.
pub type EventNumber = u64;

/// The newest events that are always kept. The older ones go when there are as many again.
pub const EVENTS_KEPT: usize = 10_000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    /// The gateway started. It saw nothing while it was down.
    Restart {
        at: Timestamp,
    },
    /// Some of the events before this were damaged on the disk.
    Loss {
        at: Timestamp,
    },
    Change(Described),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Described {
    id: String,
    point: String,
    /// Of an `own_tag`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    holder: Option<Label>,
    value: u32,
    valid: bool,
    at: Timestamp,
    timed: bool,
    commanded: bool,
}

impl Event {
    /// `id` is that of the point's switch, section or source.
    pub fn of_change(id: &str, change: Change, moment: Moment) -> Self {
        Event::Change(Described {
            id: id.into(),
            point: change.point.kind.name(),
            holder: change.point.kind.holder(),
            value: change.value.code,
            valid: change.value.valid,
            at: moment.at,
            timed: moment.valid,
            commanded: change.is_commanded,
        })
    }

    /// None for any other event, and for a point that this release doesn't have.
    pub fn change(&self) -> Option<Change> {
        let Event::Change(it) = self else { return None };
        let kind = Kind::named(&it.point)?;
        let listed = Point { of: Key::of(&it.id), kind };
        Some(Change {
            point: it.holder.map_or(listed, |holder| listed.as_served_to(holder)),
            value: Value { code: it.value, valid: it.valid },
            moment: Some(Moment { at: it.at, valid: it.timed }),
            is_commanded: it.commanded,
        })
    }
}
