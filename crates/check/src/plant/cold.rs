//! Follows sections as they go cold and warm up.

use super::Plant;
use crate::docket::Due;
use crate::world::history::State;

impl Plant<'_> {
    /// A part of this merged section is cold, and draws that much more.
    pub fn inherit_cold(&mut self, section: usize, more_kw: f64, warm_at: f64) {
        let world = &mut self.world;
        let Some(cold) = world.grid.cold_load(section) else { return };
        let most_kw = (cold.factor - 1.0) * world.grid.sections()[section].load_kw;
        let share = if most_kw > more_kw { more_kw / most_kw } else { 1.0 };
        world.circuit.loads.cold.inherit(section, cold, share, world.now, warm_at);
        world.circuit.solve(world.circuit.supply[section].breaker, world.now);
        self.wake();
    }

    /// Returns whether the room that some section may take has changed.
    pub(super) fn follow_cold(&mut self, darkened: &[usize]) -> bool {
        let Plant { world, docket, .. } = self;
        for &section in darkened {
            if let Some(cold) = world.grid.cold_load(section) {
                world.circuit.loads.cold.watch(section, cold, world.now);
            }
        }
        let mut has_changed = false;
        for (section, dark_since) in world.circuit.loads.cold.watched() {
            let started_at = |member| world.history.obstacle([State::Starting(member)]).until;
            let is_forgotten =
                dark_since.is_some_and(|since| world.boundary(section).all(|it| started_at(it) > since));
            let (is_live, is_held_up) = (world.is_live(section), world.is_held_up(section));
            let cold = &mut world.circuit.loads.cold;
            let before = cold.booked_factor(section);
            if let Some(at) = cold.follow(section, world.now, is_live || is_held_up, is_forgotten) {
                docket.schedule(at, Due::Fall);
            }
            if is_live {
                cold.forget_if_warm(section);
            }
            if cold.booked_factor(section) != before {
                world.circuit.solve(world.circuit.supply[section].breaker, world.now);
                has_changed = true;
            }
        }
        has_changed
    }
}
