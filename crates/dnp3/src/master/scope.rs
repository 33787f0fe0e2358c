//! What the master asks for, so that an object which it can't read doesn't come in every answer.
//!
//! Objects have no length, so such a one hides the rest of its fragment. Among the values it is avoided, by naming the
//! groups that are wanted. Among the events it must be confirmed, or it would fill the queue. The binary events are
//! fetched by name first, so only one that comes just then can go with it, and that time is a gap.

use crate::wire::{Layout, group};
use crate::{Class, Kind};

const ALL: u8 = 0x06;
const BINARY_EVENTS: [u8; 3] = [2, 0, ALL];

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Stage {
    #[default]
    Usual,
    /// It asks for the binary events alone, until there are none.
    Rescuing,
    /// It asks once for the other events, and confirms them unread if need be.
    Clearing,
}

#[derive(Default)]
pub struct Scope {
    /// The kinds of point that the user needs. With none, whatever can't be read is a failure.
    pub kinds: Vec<Kind>,
    names_kinds: bool,
    stage: Stage,
    /// The last poll left no event in the queue that can't be read.
    has_just_cleared: bool,
}

impl Scope {
    pub fn values(&self) -> Vec<u8> {
        match self.names_kinds {
            true => self.kinds.iter().flat_map(|&kind| [Layout::usual(kind).group, 0, ALL]).collect(),
            false => vec![group::CLASS, 1, ALL],
        }
    }

    pub fn events(&self) -> Vec<u8> {
        match self.stage {
            Stage::Rescuing => BINARY_EVENTS.into(),
            Stage::Usual | Stage::Clearing => event_classes(),
        }
    }

    pub fn may_read_values(&self) -> bool {
        self.stage == Stage::Usual
    }

    pub fn is_clearing(&self) -> bool {
        self.stage == Stage::Clearing
    }

    /// The values could not be read. Returns whether there is another way to ask.
    pub fn go_round_in_values(&mut self) -> bool {
        !self.kinds.is_empty() && !std::mem::replace(&mut self.names_kinds, true)
    }

    /// The same for a poll.
    pub fn go_round_in_poll(&mut self) -> bool {
        let has_way = !self.kinds.is_empty() && self.stage == Stage::Usual;
        if has_way {
            // The object may be among the values, which come last.
            self.names_kinds |= std::mem::replace(&mut self.has_just_cleared, false);
            self.stage = Stage::Rescuing;
        }
        has_way
    }

    /// A poll has been answered to its end.
    pub fn poll_ended(&mut self, had_events: bool) {
        self.has_just_cleared = self.is_clearing();
        self.stage = match self.stage {
            Stage::Rescuing if had_events => Stage::Rescuing,
            Stage::Rescuing => Stage::Clearing,
            Stage::Usual | Stage::Clearing => Stage::Usual,
        };
    }

    /// Events may pile up before the next poll, and would not have been rescued.
    pub fn begin_again(&mut self) {
        self.stage = Stage::Usual;
    }
}

pub fn event_classes() -> Vec<u8> {
    Class::ALL.map(|class| [group::CLASS, class.variation(), ALL]).concat()
}
