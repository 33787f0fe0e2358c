//! A hold that darkened nothing binds the section that its switch last fed, though that section's key may have left.

use crate::situation::Situation;
use larkspur_grid::Side;
use larkspur_mesh::Motive;

/// A hold that is placed in the dark must stop a close that has its key already. Word of it may never reach that switch,
/// so the one that has turned to feed the held section opens.
#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct LateHold {
    /// For each side: the hold there was known before this switch fed it, so its block went along with the key.
    came_first: [bool; 2],
}

impl LateHold {
    pub fn motive_to_open(&mut self, at: &Situation) -> Option<Motive> {
        let is_held = |side: Side| at.section(side).is_held();
        for side in Side::BOTH {
            let may_feed = at.lock.feeds() == Some(side) || at.lock.is_unsure();
            self.came_first[side] = is_held(side) && (self.came_first[side] || !may_feed);
        }
        let fed = at.lock.feeds().filter(|&fed| is_held(fed) && !self.came_first[fed])?;
        (at.section(fed).has_hint() && at.reading.hold.is_none() && at.may_cut()).then_some(Motive::Isolation)
    }
}

/// Word of such a hold would reach the section on this side through this switch.
pub fn carries_word(at: &Situation, supply: Side) -> bool {
    let fed = supply.other();
    at.lock.feeds() == Some(fed)
        && !at.is_live(supply)
        && at.section(fed).has_hint()
        && (at.section(fed).was_fed_by_another() || at.notices(fed).any(|notice| notice.carries_holds))
}

/// It has to know at once if a carrier falls silent.
pub fn listens(at: &Situation) -> bool {
    Side::BOTH.into_iter().any(|side| at.hold_carrier(side, |peer| !peer.gone).is_some())
}
