//! What follows when the contacts come to rest: an open switch frees its key, and a tripped one keeps its allowance.

use crate::Healer;
use crate::closer::{Closer, Intent, Motive};
use crate::mechanism::Stance;
use crate::need::Bars;
use crate::signal::Draw;
use crate::step::Step;
use larkspur_grid::Side;
use larkspur_mesh::Flag;

impl Healer {
    /// Keeps the trapped key in step with the contacts.
    pub(crate) fn follow_mechanism(&mut self, step: &mut Step) {
        let was = self.mechanism.stance;
        self.mechanism.observe(self.feeds, step);
        self.holding.unproven &= self.mechanism.stance != Stance::Open
            && self.feeds.is_some_and(|fed| self.mechanism.is_unchanged(fed, step));
        // Only this switch can change the voltage of a cell whose key it traps.
        let stirred = |side: &Side| {
            self.cells[*side].live || self.cells[*side].changes != self.cells[*side].own_word().changes
        };
        let feeding = self.feeds.or(self.normal_feed.filter(|_| self.is_unsure()));
        self.holding.last_fed = feeding.filter(stirred).or(self.holding.last_fed.filter(|fed| !stirred(fed)));
        if self.mechanism.stance != Stance::Open || self.is_naming_held_side(step) {
            return;
        }
        self.bound_to_open = false;

        let Some(fed) = self.feeds.take() else { return };

        self.holding.last_fed.take_if(|_| was == Stance::Closed);
        let supply = &self.cells[fed.other()];
        let tripped = was == Stance::Closed
            && step.reading.sides[fed].flag == Some(Flag::Into)
            && step.reading.hold.is_none();
        // With no roster, a member that this life has never heard may have a hot-line tag.
        if let Draw::UpTo(draw) = supply.own_word().stake.draw
            && tripped
            && supply.live
            && supply.roster.is_some()
            && supply.own_word().changes == supply.changes
        {
            let intent = Intent { fed, motive: Motive::Tripped };
            self.closer = Some(Closer::new(intent, supply.changes, Some(draw.unbarred(Bars::all()))));
        }
    }
}
