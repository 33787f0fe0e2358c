//! Holders' stops of a feeder's automation. Each is a ban of its own at the breaker, beside the unnamed one and the fleet's.

use super::{Asked, Ban, Bans, begin};
use crate::docket::{Docket, Finding};
use crate::report::Promise;
use crate::world::World;
use crate::world::history::{NEVER, State};
use larkspur_grid::{Holder, Key};
use larkspur_scenario::Request;

/// No holder can have this name, nor the next.
pub fn whole_fleet() -> Holder<Key> {
    Holder::Named(Key::of(" the whole fleet"))
}

/// [`Holder::Unknown`] stands for an unfit relay here.
pub fn unknown_holders() -> Holder<Key> {
    Holder::Named(Key::of(" unknown holders"))
}

fn is_holder(holder: Holder<Key>) -> bool {
    matches!(holder, Holder::Named(_)) && holder != whole_fleet()
}

fn ban_at(world: &World, breaker: usize) -> State {
    State::AutomationOff(world.circuit.feeder(breaker))
}

impl Bans {
    fn stops(&self, ban: State) -> impl Iterator<Item = &Ban> {
        let all = self.bans.get(&ban).into_iter().flatten();
        all.filter(|((_, holder), _)| is_holder(*holder)).map(|(_, stop)| stop)
    }

    fn stops_mut(&mut self, ban: State) -> impl Iterator<Item = &mut Ban> {
        let all = self.bans.get_mut(&ban).into_iter().flatten();
        all.filter(|((_, holder), _)| is_holder(*holder)).map(|(_, stop)| stop)
    }

    pub(super) fn is_stopped_by_holder(&self, feeder: usize) -> bool {
        self.stops(State::AutomationOff(feeder)).any(|stop| stop.binding)
    }

    /// Any holder whose name may have been lost is among the unknown ones.
    pub(super) fn lift_unknown_stops(&mut self, world: &World, asked: &Asked) {
        if asked.kind == Request::AutomationOn && asked.holder == Holder::Unknown {
            for stop in self.stops_mut(ban_at(world, asked.controller)).filter(|stop| stop.is_unasked) {
                (stop.lift_asked, stop.binding) = (asked.number, false);
            }
        }
    }

    /// The breaker may have lost its holders' names, or have an old copy of them.
    pub(super) fn doubt_stops(&mut self, world: &World, breaker: usize) {
        let (ban, now) = (ban_at(world, breaker), world.now);
        let is_breaker = world.grid.feeders().iter().any(|feeder| feeder.breaker == breaker);
        if is_breaker && self.stops(ban).any(Ban::may_stand) {
            self.bans.entry(ban).or_default().entry((breaker, unknown_holders())).or_default();
            self.stops_mut(ban).for_each(|stop| (stop.is_unasked, stop.doubted_at) = (true, Some(now)));
        }
    }

    /// Call it for each `stopped` latch. That goes only with its last holder, or with a replaced store. A stop that was
    /// lifted may come back only after one.
    pub fn follow_stop_latch(
        &mut self,
        world: &mut World,
        docket: &mut Docket,
        breaker: usize,
        is_set: bool,
    ) {
        let (ban, id) = (ban_at(world, breaker), world.switch_id(breaker));
        if is_set && !self.stops(ban).any(Ban::may_stand) {
            if world.history.until(State::StoreLost(breaker)) == NEVER {
                let sentence = format!("{id:?} has set a holder's stop that nobody had asked for.");
                docket.record(Promise::Restore, world.now, Finding::Late(sentence));
            }
            self.bans.entry(ban).or_default().entry((breaker, unknown_holders())).or_default().is_unasked =
                true;
            self.doubt_stops(world, breaker);
            self.may_stand(world, ban, breaker);
        }
        if is_set {
            return begin(world, ban);
        }
        if world.history.holds(State::StoreLost(breaker)) {
            return;
        }
        let is_owed = self.stops(ban).any(|stop| stop.binding);
        let sentence =
            is_owed.then(|| format!("{id:?} has lifted a stop whose holder had not asked for that."));
        docket.record(Promise::Holds, world.now, Finding::broken_by(sentence));
        for stop in self.stops_mut(ban) {
            // One whose holder's name was lost has gone with those of the unknown holders.
            if stop.is_unasked && stop.lift_asked > stop.set_asked {
                stop.claims = 0;
            }
            stop.lifts_since_served.take_if(|_| stop.is_unasked);
            stop.is_unasked = false;
        }
        let stands = self.bans.get(&ban).is_some_and(|all| all.values().any(Ban::may_stand));
        world.history.set(ban, stands, world.now);
    }

    /// Others' bans, if they may rightly leave this order with nothing to do. Call it before its answer is noted.
    pub fn stop_in_the_way(&self, world: &World, asked: &Asked) -> Option<State> {
        let ban = ban_at(world, asked.controller);
        let own = self.bans.get(&ban)?.get(&(asked.controller, super::holder_of(asked)));
        let had_own = own.is_some_and(|own| {
            own.lifts_since_served == Some(1)
                && !own.is_unasked
                && own.doubted_at.is_none_or(|at| own.set_at > Some(at))
        });
        let may_be_others = asked.holder != Holder::Unnamed || self.stops(ban).any(Ban::may_stand);
        (asked.kind == Request::AutomationOn && !asked.is_for_all && may_be_others && !had_own).then_some(ban)
    }
}

/// Stops that block reclosing.
impl Bans {
    fn stops_over(&self, world: &World, device: usize) -> impl Iterator<Item = (State, &Ban)> {
        let bans =
            Vec::from_iter(world.grid.feeders_of(device).iter().map(|&feeder| State::AutomationOff(feeder)));
        bans.into_iter().flat_map(|ban| self.stops(ban).map(move |stop| (ban, stop)))
    }

    /// Nobody can tell the breaker whether its lost store had a block, so its stop of unknown holders may have one.
    pub fn allow_unknown_block(&mut self, world: &World, breaker: usize) {
        let stops = self.bans.get_mut(&ban_at(world, breaker));
        let unknown = stops.and_then(|stops| stops.get_mut(&(breaker, unknown_holders())));
        if let Some(stop) = unknown.filter(|stop| stop.is_unasked) {
            stop.has_asked_block = true;
        }
    }

    /// It binds every device of its feeder, from when it is served until its own lift is asked for.
    pub fn forbids_reclose(&self, world: &World, device: usize) -> bool {
        self.stops_over(world, device).any(|(_, stop)| stop.binding && stop.block_served > stop.lift_asked)
    }

    /// Whether one may have stood at that trip. The checker can't see which holders a store has brought back.
    pub fn may_block(&self, world: &World, device: usize, tripped_at: f64) -> bool {
        let since = tripped_at - super::HEARING_MS;
        self.stops_over(world, device).any(|(ban, stop)| {
            let may_have_stood = stop.may_stand() || stop.block_ended_at > since || stop.doubted_at.is_some();
            stop.has_asked_block && may_have_stood && world.history.until(ban) > since
        })
    }
}
