//! A trip that generation outlasted. No other relay has a stamp for it, so the device that tripped tells its island.

use larkspur_switchgear::{FaultRecord, Flag, POLL_EVERY, SHORTEST_SHOT};
use serde::{Deserialize, Serialize};

/// It is sent as one number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "u32", into = "u32")]
pub struct HeldUp {
    /// Generation held the voltage up for at most this long after the trip. It is 0 if no island is known.
    pub most_ms: u16,
    /// How long the tripped device's current looked, if every other relay's current was a part of that one.
    pub shot_ms: Option<u8>,
}

impl HeldUp {
    /// From the tripped device's record of the side that it fed.
    pub fn after_trip(record: FaultRecord) -> HeldUp {
        let Some(shot) = record.seen(Flag::Into).filter(|age| age.spells == 0 && !age.is_fresh()) else {
            return HeldUp::default();
        };
        // Finer stamps date an exit by its age, and polls can miss the start of a current.
        let is_coarse = u128::from(shot.spread_ms()) > POLL_EVERY.as_millis();
        let is_whole = record.pickups == 1 && record.missed_into.is_none();
        // A trip takes a whole shot of current, whatever the sensor says.
        let shot_ms = shot.length.least().map(|ms| ms.max(SHORTEST_SHOT.as_millis() as u8));
        HeldUp { most_ms: shot.most_ms, shot_ms: shot_ms.filter(|_| is_coarse && is_whole) }
    }

    /// What both words allow.
    pub fn and(self, other: HeldUp) -> HeldUp {
        let shot_ms = match (self.most_ms, other.most_ms) {
            (0, _) => other.shot_ms,
            (_, 0) => self.shot_ms,
            _ => self.shot_ms.zip(other.shot_ms).map(|(one, other)| one.max(other)),
        };
        HeldUp { most_ms: self.most_ms.max(other.most_ms), shot_ms }
    }
}

impl From<HeldUp> for u32 {
    fn from(held_up: HeldUp) -> u32 {
        u32::from(held_up.shot_ms.unwrap_or(0)) << 16 | u32::from(held_up.most_ms)
    }
}

impl From<u32> for HeldUp {
    fn from(word: u32) -> HeldUp {
        HeldUp { most_ms: word as u16, shot_ms: Some((word >> 16) as u8).filter(|&ms| ms > 0) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use larkspur_switchgear::{Age, Length};

    fn shot(error_ms: u16, length_ms: u8) -> FaultRecord {
        let length = Length::AtLeast(length_ms);
        let age = Age { spells: 0, least_ms: 500 - error_ms, most_ms: 500 + error_ms, length };
        FaultRecord { seen: Some((Flag::Into, age)), pickups: 1, ..FaultRecord::NONE }
    }

    #[test]
    fn only_a_lone_watched_current_with_coarse_stamps_gives_the_shots_length() {
        let length = |record| HeldUp::after_trip(record).shot_ms;
        assert_eq!(HeldUp::after_trip(shot(35, 90)), HeldUp { most_ms: 535, shot_ms: Some(90) });
        assert_eq!(length(shot(35, 20)), Some(65));
        assert_eq!(length(shot(4, 90)), None);
        assert_eq!(length(FaultRecord { pickups: 2, ..shot(35, 90) }), None);
        assert_eq!(length(FaultRecord { missed_into: Some(Age::default()), ..shot(35, 90) }), None);
    }

    #[test]
    fn a_word_with_no_length_outweighs_one_that_has_it_and_each_survives_the_wire() {
        let [short, long, unknown] =
            [Some(70), Some(255), None].map(|shot_ms| HeldUp { most_ms: 900, shot_ms });
        assert_eq!([HeldUp::default().and(short), short.and(HeldUp::default())], [short; 2]);
        assert_eq!([short.and(long), long.and(unknown), unknown.and(short)], [long, unknown, unknown]);
        assert!([short, long, unknown].into_iter().all(|it| HeldUp::from(u32::from(it)) == it));
    }
}
