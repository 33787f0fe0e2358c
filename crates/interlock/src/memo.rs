//! What a member knows of a section's outages. The switchgear's driver keeps a copy, which outlasts the disk.
//!
//! Every fact names the count of voltage changes that it is about, so a late write or an old copy misleads nobody.

use larkspur_grid::MAX_MEMBERS;
use larkspur_switchgear::Flag;

const FLAGS: [Option<Flag>; 3] = [None, Some(Flag::Into), Some(Flag::OutOf)];
/// The outages whose permits are kept.
pub(crate) const PERMITS: u16 = 0x7FFF;
/// `lent_round` and `unproved` share the top byte.
const LENT_CODES: u64 = MAX_MEMBERS as u64 + 1;
const _: () = assert!(LENT_CODES * FLAGS.len() as u64 <= 256);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Memo {
    pub changes: u32,
    /// Bit n is set if the outage that began n changes ago has a permit.
    pub permits: u16,
    /// The flag that this outage began with. An indicator that resets on a timer is no repair.
    pub flag: Option<Flag>,
    /// A flag that showed with the section live, and has not been shown to be spent. This outlasts any count.
    pub unproved: Option<Flag>,
    /// Its fault sensor may have missed the current before this outage, whatever its health now.
    pub was_blind: bool,
    /// It has announced a fault here, and must take that back before the section is used. This outlasts any count.
    pub located: bool,
    /// The section has been repaired, or shown to be healthy, so its flags are out of date.
    pub absolved: bool,
    /// The voltage sensor has failed, so this count may stand for any number of outages.
    pub sensor_failed: bool,
    /// The switch fed this side when that was last live, and a failed voltage sensor may keep the switchgear from
    /// showing it. This outlasts any count.
    pub was_fed: bool,
    /// The member that this switch has lent round. This outlasts any count.
    pub lent_round: Option<u8>,
    /// It may draw more than the holder on this side has heard of. This outlasts any count.
    pub has_borrowed: bool,
    /// The hot-line latch on this side, if set, is only a copy of another member's tag. This outlasts any count.
    pub tag_is_copy: bool,
}

impl Memo {
    pub fn decode(word: u64) -> Memo {
        let flag = |code: u64| FLAGS.get(code as usize).copied().flatten();
        Memo {
            changes: word as u32,
            permits: (word >> 32) as u16 & PERMITS,
            was_fed: word >> 47 & 1 == 1,
            flag: flag(word >> 48 & 3),
            unproved: flag((word >> 56) / LENT_CODES),
            was_blind: word >> 52 & 1 == 1,
            located: word >> 53 & 1 == 1,
            absolved: word >> 50 & 1 == 1,
            sensor_failed: word >> 51 & 1 == 1,
            lent_round: (((word >> 56) % LENT_CODES) as u8).checked_sub(1),
            has_borrowed: word >> 54 & 1 == 1,
            tag_is_copy: word >> 55 & 1 == 1,
        }
    }

    pub fn encode(self) -> u64 {
        let code = |flag: Option<Flag>| FLAGS.iter().position(|&it| it == flag).unwrap_or(0) as u64;
        let lent_round = self.lent_round.map_or(0, |member| u64::from(member) + 1);
        let facts = u64::from(self.permits)
            | u64::from(self.was_fed) << 15
            | code(self.flag) << 16
            | u64::from(self.absolved) << 18
            | u64::from(self.sensor_failed) << 19
            | u64::from(self.was_blind) << 20
            | u64::from(self.located) << 21
            | u64::from(self.has_borrowed) << 22
            | u64::from(self.tag_is_copy) << 23
            | (lent_round + code(self.unproved) * LENT_CODES) << 24;
        if facts == 0 { 0 } else { u64::from(self.changes) | facts << 32 }
    }

    /// What is left of it at a later count.
    pub fn at(self, changes: u32) -> Memo {
        match changes.wrapping_sub(self.changes) {
            0 => self,
            age => Memo {
                changes,
                permits: self.permits.checked_shl(age).unwrap_or(0) & PERMITS,
                was_fed: self.was_fed,
                unproved: self.unproved,
                located: self.located,
                lent_round: self.lent_round,
                has_borrowed: self.has_borrowed,
                tag_is_copy: self.tag_is_copy,
                ..Memo::default()
            },
        }
    }

    fn bit(self, began: u32) -> u16 {
        1u16.checked_shl(self.changes.wrapping_sub(began)).unwrap_or(0) & PERMITS
    }

    pub fn has_permit(self, began: u32) -> bool {
        self.permits & self.bit(began) != 0
    }

    pub fn permit(&mut self, began: u32) {
        self.permits |= self.bit(began);
    }

    /// Whether the driver's copy lacks something, or has run out and must not come true again when the count wraps.
    pub fn outdates(self, stored: u64) -> bool {
        Memo::decode(stored).at(self.changes) != self || (stored != 0 && self.encode() == 0)
    }
}
