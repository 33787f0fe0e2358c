//! A switch with no voltage sensor. Its relay shows every current as having lasted until the outage, which proves nothing.
//!
//! Other witnesses date that current: its load, its length, and the members on either side. Where they disagree with the
//! relay, the current is only a doubt.

use crate::evidence::fault::count_exits;
use crate::evidence::timing::load::LoadSince;
use crate::members::Members;
use larkspur_switchgear::{Age, FaultRecord, Flag, Length, Reading, TIMING_POLL_EVERY};

const POLL_MS: u16 = TIMING_POLL_EVERY.as_millis() as u16;

pub fn has_no_sensor(reading: &Reading) -> bool {
    reading.sides.iter().all(|side| side.voltage_failed)
}

pub struct Witnesses<'a> {
    pub load: LoadSince,
    /// The load can show for a whole shot after it has gone.
    pub load_lags: bool,
    /// The members of the section that the current came from.
    pub before: &'a Members,
    pub beyond: &'a Members,
}

impl Witnesses<'_> {
    pub fn date(&self, record: FaultRecord) -> FaultRecord {
        let Some((flag, age)) = record.seen.filter(|_| !record.flowing) else { return record };
        let age = self.by_load(age);
        let dated = |age| FaultRecord { seen: Some((flag, age)), ..record };
        match (self.earlier_exit(record.pickups).filter(|_| age.is_fresh()), flag) {
            (Some(exit), _) if self.was_fed_cleanly() => dated(exit),
            (Some(_), Flag::Into) => FaultRecord { seen: None, missed_into: Some(age), ..record },
            (Some(_), Flag::OutOf) => FaultRecord { seen: None, missed_out_of: Some(age), ..record },
            (None, Flag::OutOf) if age.is_fresh() => dated(self.with_its_length(age)),
            (None, _) => dated(age),
        }
    }

    fn by_load(&self, current: Age) -> Age {
        match self.load {
            LoadSince::Ended { after } if !self.load_lags => {
                let after_ms = u16::try_from(after.as_millis()).unwrap_or(u16::MAX);
                Age {
                    least_ms: after_ms.saturating_sub(POLL_MS),
                    most_ms: after_ms.saturating_add(POLL_MS),
                    ..current
                }
            }
            load => load.date(current),
        }
    }

    /// The last current to leave the section beyond, if that ended before the outage. This one may be the same, unless
    /// this switch has had more `pickups` than all the exits.
    fn earlier_exit(&self, pickups: u8) -> Option<Age> {
        if u32::from(pickups) > count_exits(self.beyond).max(1) {
            return None;
        }
        let others = self.beyond.others().filter(|(_, member)| self.beyond.is_current(member));
        let exits = others.filter_map(|(_, member)| member.status.stake.record?.seen(Flag::OutOf));
        exits.min_by_key(|age| age.rank()).filter(|age| age.spells == 0 && !age.is_fresh())
    }

    fn was_fed_cleanly(&self) -> bool {
        self.before.current().any(|status| status.stake.report.is_fed_cleanly())
    }

    /// It then accounts for no current that went in for longer. With no voltage, `most_ms` is what one poll can be out by.
    /// A late load doesn't date its end either, and the errors of two lengths can hide a fault that took over for twice
    /// that long. So it then has to look the longer.
    fn with_its_length(&self, exit: Age) -> Age {
        let Length::AtLeast(least) = exit.length else { return exit };
        let error_ms = if self.load_lags { 0 } else { exit.most_ms.saturating_add(POLL_MS + 1) };
        match u8::try_from(error_ms.saturating_add(least.into())) {
            Ok(most) => Age { length: Length::Brief { least, most }, ..exit },
            Err(_) => exit,
        }
    }
}
