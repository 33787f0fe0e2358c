//! A switch that takes a section over from its last feeder can vouch for the time before it had the key.
//!
//! Its own sensor showed the section live until one outage, and the key came to it in that outage with no bar in the ledger.
//! So no hold has darkened the section since it first saw that voltage. The key must have come straight from the member that
//! had it then: no other can have fed the section in a spell that the sensor missed, and that member's word came with the key.

use larkspur_switchgear::{SideReading, Time};

/// A key, by its epoch and the number of times that it has changed hands.
pub type KeyAge = (u64, u32);

#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct Takeover(Option<LiveSpell>);

/// The last spell of voltage that its own sensor showed.
#[derive(Clone, Copy, Debug, Hash)]
struct LiveSpell {
    since: Time,
    changes: u32,
    /// As its holder last told of it in that spell.
    key: Option<KeyAge>,
}

impl Takeover {
    /// `key` is what the member that holds it has said, if that is another.
    pub fn follow(&mut self, sensed: SideReading, key: Option<KeyAge>, now: Time) {
        if sensed.voltage_failed {
            self.0 = None;
        } else if sensed.live {
            let same = self.0.filter(|spell| spell.changes == sensed.changes);
            let (since, key) = same.map_or((now, key), |spell| (spell.since, key.or(spell.key)));
            self.0 = Some(LiveSpell { since, changes: sensed.changes, key });
        } else {
            self.0.take_if(|spell| spell.changes.wrapping_add(1) != sensed.changes);
        }
    }

    /// Call it with a key that is free, and has no bar. Returns since when no hold has darkened the section.
    pub fn unheld_since(&self, sensed: SideReading, (epoch, moves): KeyAge) -> Option<Time> {
        let spell = self.0.filter(|_| !sensed.live)?;
        (spell.key? == (epoch, moves.checked_sub(1)?)).then_some(spell.since)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use larkspur_grid::Position;
    use larkspur_switchgear::{Contacts, Reading};

    /// The sensor shows each of these counts in turn, of which the odd ones are live, and then the key comes.
    fn unheld_since(counts: &[u32], key: KeyAge) -> Option<Time> {
        let mut takeover = Takeover::default();
        let mut sensed = Reading::resting(Contacts::At(Position::Open), false).sides[0];
        for (at, &changes) in counts.iter().enumerate() {
            (sensed.live, sensed.changes) = (changes % 2 == 1, changes);
            takeover.follow(sensed, Some((7, 4)), Time(at as u64));
        }
        takeover.unheld_since(sensed, key)
    }

    #[test]
    fn it_vouches_from_the_start_of_the_spell_that_this_outage_ended() {
        assert_eq!(unheld_since(&[1, 1, 2], (7, 5)), Some(Time(0)));
        assert_eq!(unheld_since(&[1, 3, 3, 4], (7, 5)), Some(Time(1)));
    }

    #[test]
    fn it_vouches_for_nothing_across_a_spell_that_it_did_not_look_at() {
        assert_eq!(unheld_since(&[1, 4], (7, 5)), None);
    }

    #[test]
    fn it_vouches_for_nothing_if_another_member_may_have_had_the_key() {
        assert_eq!([(7, 6), (8, 5)].map(|key| unheld_since(&[1, 2], key)), [None; 2]);
    }
}
