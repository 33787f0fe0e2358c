//! A fault whose current a nearer one took may have gone since, so a refusal that suspects it stands for its verdict.

use super::Faults;
use crate::docket::Docket;
use crate::rules::flags::{has_wrong_flag, took_over_late};
use crate::rules::grounds::has_word;
use crate::world::World;
use larkspur_grid::Reason;
use larkspur_scenario::Refusal;

/// The sections that the refusal names as suspected.
pub fn suspects(world: &World, refusal: &Refusal) -> Vec<usize> {
    let is_named = |&section: &usize| {
        let names =
            |word| has_word(&refusal.detail, &format!("suspected {word} {}", world.section_id(section)));
        refusal.reason == Reason::Unsafe && ["in", "on"].into_iter().any(names)
    };
    refusal.sections.iter().copied().filter(is_named).collect()
}

impl Faults {
    /// It has been named as a suspect in its present outage, rightly or not, and no repair has been reported since.
    pub fn stands_suspected(&self, world: &World, section: usize) -> bool {
        let named_at = self.0.get(&section).and_then(|standing| standing.suspected_at);
        let stands = |at| at >= world.circuit.supply[section].since && !self.was_repaired_after(section, at);
        !world.is_live(section) && named_at.is_some_and(stands)
    }

    /// Returns whether it now stands located. A suspect claims less than a verdict, so it has a verdict's excuses, and
    /// with none it is only a reason to be judged.
    pub fn suspected(&mut self, world: &mut World, docket: &mut Docket, by: usize, section: usize) -> bool {
        let standing = self.0.entry(section).or_default();
        standing.suspected_at = Some(world.now);
        if !world.is_faulted(section) {
            let excuse = standing.wrongly_named(world, by, section);
            standing.doubted_at = excuse.map(|_| world.now).or(standing.doubted_at);
        } else if standing.is_taken_over
            || took_over_late(world, section)
            || (!world.has_shown_fault(section) && has_wrong_flag(world, section))
        {
            standing.rightly_named(world, docket, by, section);
        } else {
            standing.add_locator(by, world.now);
        }
        standing.located_at.is_some()
    }
}
