//! No controller can feed a section while its key is free. Voltage that comes then is from a close at a panel, and whoever
//! made that close may open the switch again, with its controller down throughout.

use crate::evidence::timing::clock::Clock;
use crate::evidence::timing::heard::Heard;
use crate::members::LEAP;
use larkspur_switchgear::SideReading;
use std::time::Duration;

#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct HandFeed {
    /// An older reading may yet show the shots of the switch that had the key before.
    free_key: Heard<()>,
    /// The count of voltage changes when it last saw the section dark, with the key free.
    dark_at: Option<u32>,
}

impl HandFeed {
    /// Returns whether a person has fed the section since it was last seen dark. The reading covers all but the last `behind`.
    pub fn follow(
        &mut self,
        has_free_key: bool,
        sensed: SideReading,
        clock: &Clock,
        behind: Duration,
    ) -> bool {
        self.free_key.follow(has_free_key.then_some(()), clock, behind);
        if !has_free_key || !self.free_key.is_covered() || sensed.voltage_failed {
            self.dark_at = None;
            return false;
        }
        let has_been_fed =
            self.dark_at.is_some_and(|then| (1..LEAP).contains(&sensed.changes.wrapping_sub(then)));
        if !sensed.live {
            self.dark_at = Some(sensed.changes);
        }
        has_been_fed
    }
}
