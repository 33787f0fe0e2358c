//! A recloser's supply seems to go dark with its own trip. Its sensor there may have died instead, so its current out
//! clears no current in, unless the member that fed the section bears that fall out.

use crate::evidence::timing::scene::Scene;
use crate::evidence::timing::waits::DRIVER_TELLS_IN;
use crate::members::Members;
use larkspur_grid::Kind;
use larkspur_switchgear::{COUNTS_PICKUPS_FOR, Flag, LONGEST_SHOT, POLL_EVERY, Time};

/// The last fault current that this controller saw flowing, or whose driver had yet to tell of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum LastCurrent {
    /// A relay above that has had another since still counts both.
    Recent { seen_at: Time },
    #[default]
    Old,
}

impl LastCurrent {
    pub fn follow(&mut self, at: &Scene) {
        let (reading, now) = (at.reading, at.clock.now);
        // Behind slow elements a whole shot is one event, so the reading never shows it flowing.
        let may_be_untold = reading.event_untold
            && at.slice.edge().kind != Kind::Switch
            && reading.sides.iter().all(|side| side.record.seen.is_none());
        if may_be_untold {
            at.clock.waited(now, 2 * POLL_EVERY);
        }
        let may_flow = may_be_untold || reading.sides.iter().any(|side| side.record.flowing);
        let counted_for = COUNTS_PICKUPS_FOR.saturating_sub(DRIVER_TELLS_IN * u32::from(reading.is_late));
        *self = match *self {
            _ if may_flow => LastCurrent::Recent { seen_at: now },
            LastCurrent::Recent { seen_at } if now < seen_at + counted_for => *self,
            _ => LastCurrent::Old,
        };
    }

    /// A member has seen the section go dark, after just one current of one shot's length.
    pub fn is_borne_out(self, supply: &Members) -> bool {
        let is_one_shot = |least_ms: u8| u128::from(least_ms) <= LONGEST_SHOT.as_millis();
        let mut records = supply.current().filter(|it| !it.sensor_failed).filter_map(|it| it.stake.record);
        self != LastCurrent::Old
            && records.any(|record| {
                let entry = record.seen(Flag::Into).filter(|age| age.spells == 0 && !age.is_vague());
                record.pickups == 1
                    && record.missed_into.is_none()
                    && entry.and_then(|age| age.length.least()).is_some_and(is_one_shot)
            })
    }
}
