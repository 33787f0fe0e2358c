//! Live, healthy load that the controllers darken unasked, and what that costs the fault that it was restored for.

use super::case::Cases;
use crate::docket::{Docket, Due};
use crate::report::Spell;
use crate::world::World;
use rustc_hash::FxHashMap;

/// Load that an outage this recent interrupted may be moved once more.
const INTERRUPTED_MS: f64 = 10_000.0;
/// Load that is dark for longer was dropped.
const BLINK_MS: f64 = 2_000.0;

#[derive(Default)]
pub struct Blinks {
    /// For each section that is dark by the controllers' choice, since when, whether an outage had interrupted it,
    /// and the switch that opened.
    dark: FxHashMap<usize, (f64, bool, usize)>,
    /// For each section, when it came back from a blink that no outage had come before.
    untouched_back_at: FxHashMap<usize, f64>,
}

impl Blinks {
    pub fn darkened(
        &mut self,
        world: &World,
        docket: &mut Docket,
        book: &mut Cases,
        section: usize,
        by: usize,
    ) {
        let back_at = world.causes.restored_at(section);
        let was_interrupted =
            back_at + INTERRUPTED_MS >= world.now && self.untouched_back_at.get(&section) != Some(&back_at);
        book.score.needless_blinks += 1;
        self.dark.insert(section, (world.now, was_interrupted, by));
        docket.schedule(world.now + BLINK_MS, Due::Moved { section, since: world.now });
        if let Some(claim) = standing_claim(world, book, section) {
            let claim = &mut book.claims[claim];
            claim.is_forfeit |= std::mem::replace(&mut claim.was_moved, true) || !was_interrupted;
        }
    }

    pub fn lit(&mut self, world: &World, book: &mut Cases, section: usize) {
        match self.dark.remove(&section) {
            Some((_, true, _)) => book.score.blinked_interrupted_kw += world.load_kw(section),
            Some((_, false, _)) => {
                book.score.blinked_untouched_kw += world.load_kw(section);
                self.untouched_back_at.insert(section, world.now);
            }
            None => {}
        }
    }

    pub fn due(&mut self, world: &World, book: &mut Cases, section: usize, since: f64) {
        if let Some(&(_, _, by)) = self.dark.get(&section).filter(|(at, ..)| *at == since) {
            self.dark.remove(&section);
            book.score.dropped_kw += world.load_kw(section);
            if let Some(claim) = standing_claim(world, book, section) {
                let (claim, id) = (&mut book.claims[claim], |switch| world.switch_id(switch).to_owned());
                claim.is_forfeit = true;
                if let Some((back_ms, through)) = claim.back.take() {
                    claim.spells.push(Spell {
                        back_ms,
                        through: through.map(id),
                        dropped_ms: since,
                        dropped_by: id(by),
                    });
                }
            }
        }
    }
}

/// The section's latest claim, unless its fault is over and done with.
fn standing_claim(world: &World, book: &Cases, section: usize) -> Option<usize> {
    book.claim_of.get(&section).copied().filter(|&claim| {
        let case = &book.cases[book.claims[claim].case];
        case.story.repaired_ms.is_none() || world.now <= case.window()[0] + INTERRUPTED_MS + BLINK_MS
    })
}
