//! A fault whose current a nearer one took may have gone since, so a refusal that suspects it stands for its verdict.

use super::Faults;
use crate::docket::Docket;
use crate::rules::grounds::has_word;
use crate::world::World;
use larkspur_grid::Reason;
use larkspur_scenario::Refusal;

impl Faults {
    /// Takes for located, and returns, the sections that the refusal rightly names as suspected.
    pub fn suspected(&mut self, world: &World, docket: &mut Docket, refusal: &Refusal) -> Vec<usize> {
        let mut suspects = Vec::new();
        for &section in refusal.sections.iter().filter(|_| refusal.reason == Reason::Unsafe) {
            let Some(standing) = self.0.get_mut(&section).filter(|standing| standing.is_taken_over) else {
                continue;
            };
            let is_named = has_word(&refusal.detail, &format!("suspected in {}", world.section_id(section)));
            let is_repair_unheard = standing.repair.as_ref().is_some_and(|repair| repair.heard_at.is_none());
            if is_named && (world.is_faulted(section) || is_repair_unheard) {
                standing.locators.retain(|(locator, _)| *locator != refusal.by);
                standing.locators.push((refusal.by, world.now));
                standing.located_at.get_or_insert(world.now);
                standing.close_locate(world, docket, section);
                suspects.push(section);
            }
        }
        suspects
    }
}
