//! What follows from the age of this switch's reading. See journal/bugs/drivers/a-reading-has-no-date.md.

use super::Interlock;
use crate::evidence::timing::clock::Clock;
use crate::evidence::timing::waits::HOLD_IS_READ_IN;
use crate::need::Blocks;
use larkspur_grid::Side;
use larkspur_switchgear::Reading;

impl Interlock {
    /// Call it before [`Interlock::correct`].
    pub fn heed_age(&mut self, clock: &Clock, raw: &Reading) {
        if !raw.is_late {
            return;
        }
        self.sections.iter_mut().for_each(|section| section.members.date_words(clock, raw.behind()));
        if Side::BOTH.into_iter().any(|side| self.would_bind(side)) {
            clock.waited(clock.now.before(raw.behind()), HOLD_IS_READ_IN);
        }
    }

    /// A hold on this switch would bind that side.
    fn would_bind(&self, side: Side) -> bool {
        let section = &self.sections[side];
        section.bus.is_none() && !section.live && !self.bars.marks()[side].spared
    }

    /// Closes wait for a switch that may have been held for too long to stop them in time.
    pub(super) fn lag_blocks(&self, side: Side, reading: &Reading) -> Blocks {
        let may_be_held = reading.behind() >= HOLD_IS_READ_IN && self.would_bind(side);
        if may_be_held { Blocks::AWAITS_RELAY } else { Blocks::empty() }
    }
}
