//! What is known of the fault current through a switch, and how two switches' records compare.

use crate::{ELEMENTS_LAG, Flag};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// When a fault current ended. All the members of a section see the same voltage, so their ages compare with no common clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Age {
    /// How many times the side has come live since.
    pub spells: u8,
    /// How long the side stayed live after it, at least and at most. Neither is known until that live spell is over.
    pub least_ms: u16,
    pub most_ms: u16,
    #[serde(default)]
    pub length: Length,
}

/// How long a current flowed, in ms.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Length {
    AtLeast(u8),
    /// It fell between two polls, and only a slow indicator showed it. So it may be much older than its age says.
    AtMost(u8),
    /// It lasted `least`, and all the currents of its live spell together lasted `most`, which is less than any shot can look.
    Brief {
        least: u8,
        most: u8,
    },
}

impl Length {
    /// The least that it lasted, if a poll or a trip showed it.
    pub fn least(self) -> Option<u8> {
        match self {
            Length::AtLeast(least) | Length::Brief { least, .. } => Some(least),
            Length::AtMost(_) => None,
        }
    }
}

impl Default for Length {
    fn default() -> Length {
        Length::AtLeast(0)
    }
}

/// What is known of fault current through the switch, as seen from one side's section.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FaultRecord {
    /// The last that was seen.
    pub seen: Option<(Flag, Age)>,
    /// The last that may have passed each way while nothing watched.
    pub missed_into: Option<Age>,
    pub missed_out_of: Option<Age>,
    /// The side was live with no current just before the one that was seen: at most this long before it went dark.
    pub quiet_ms: Option<u16>,
    /// How long its last live spell was, at least. It is 0 only if none has been watched since a reset or a gap.
    pub live_ms: u16,
    /// How many separate currents its last live spell had, with any that came after its sensors read dark. If they went
    /// in and the points lag, only those that may have lasted a whole shot: the polls on its way out can miss a flicker.
    #[serde(default)]
    pub pickups: u8,
    /// The relay is picked up now.
    pub flowing: bool,
    /// It has been reset, so having none doesn't show that there was no current.
    pub is_reset: bool,
}

impl Age {
    /// The current may have lasted until the side went dark.
    pub fn is_fresh(self) -> bool {
        self.spells == 0 && self.least_ms == 0
    }

    /// It is fresh, and not only because a slow indicator told of it late.
    pub fn is_present(self) -> bool {
        self.is_fresh() && self.is_dated()
    }

    /// Its bounds are further apart than a relay's elements alone can put them. Each is rounded by up to 1 ms.
    pub fn is_vague(self) -> bool {
        let apart_ms = self.spread_ms().saturating_sub(2);
        Duration::from_millis(apart_ms.into()) > 2 * ELEMENTS_LAG
    }

    /// How far apart its bounds are. For a current that is not fresh, a log makes that twice the error of its stamps.
    pub fn spread_ms(self) -> u16 {
        self.most_ms.saturating_sub(self.least_ms)
    }

    /// The newer of two currents has the lower rank.
    pub fn rank(self) -> (u8, u16) {
        (self.spells, self.least_ms)
    }

    /// Whether `spells` and `most_ms` say how old it is at most.
    pub fn is_dated(self) -> bool {
        self.length.least().is_some()
    }

    /// Whether this current lasted as long as `other`, as far as polls can tell. One that has no date is told from
    /// another by its length.
    pub fn lasted_as_long_as(self, other: Age) -> bool {
        let is_as_new = !other.is_dated() || self.rank() <= (other.spells, other.most_ms);
        match (self.length, other.length) {
            (long, Length::AtMost(short)) | (Length::AtMost(short), long) if long.least().is_some() => {
                is_as_new && long.least() < Some(short)
            }
            _ => is_as_new,
        }
    }
}

impl FaultRecord {
    pub const NONE: FaultRecord = FaultRecord {
        seen: None,
        missed_into: None,
        missed_out_of: None,
        quiet_ms: None,
        live_ms: 0,
        pickups: 0,
        flowing: false,
        is_reset: false,
    };

    /// The last current that was seen, if it went that way.
    pub fn seen(&self, way: Flag) -> Option<Age> {
        self.seen.filter(|&(flag, _)| flag == way).map(|(_, age)| age)
    }

    pub fn missed(&self, way: Flag) -> Option<Age> {
        match way {
            Flag::Into => self.missed_into,
            Flag::OutOf => self.missed_out_of,
        }
    }

    /// No current was seen, and none may have been missed.
    pub fn is_empty(&self) -> bool {
        self.seen.is_none() && self.missed_into.is_none() && self.missed_out_of.is_none()
    }

    /// What an indicator would show.
    pub fn flag(&self, live: bool) -> Option<Flag> {
        self.seen.filter(|_| self.flowing || !live).map(|(flag, _)| flag)
    }
}
