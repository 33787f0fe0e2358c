//! Hot-line tags, automation off and advise only.
//!
//! A ban binds from when it is served until its end is asked for. Before and after, the controllers may rightly
//! keep to it or not, so it excuses deadlines without binding anyone.

use super::request::Asked;
use crate::docket::Finding;
use crate::world::World;
use crate::world::causes::Origin;
use crate::world::history::{STILL, State};
use larkspur_scenario::Request;
use rustc_hash::FxHashMap;

/// One controller's ban. Each crew lifts its own.
#[derive(Default)]
struct Ban {
    binding: bool,
    /// The numbers of the latest requests to set it and to lift it.
    set_asked: u64,
    lift_asked: u64,
    /// When the latest request to set it was first asked.
    set_at: Option<f64>,
    /// How many requests to set it may have taken effect.
    claims: u32,
}

impl Ban {
    /// A lift ends only what was asked for before it, whichever came first.
    fn is_newer_than(&self, lift: &Asked) -> bool {
        self.set_at.is_some_and(|at| lift.is_older_than(at))
    }
}

#[derive(Default)]
pub struct Bans {
    bans: FxHashMap<State, FxHashMap<usize, Ban>>,
    /// For each feeder, each `approve` from when it was asked to when it was answered.
    approvals: FxHashMap<usize, Vec<[f64; 2]>>,
}

/// The bans that a request is about, each with whether it sets it.
fn effects(world: &World, asked: &Asked) -> Vec<(State, bool)> {
    let feeder = world.circuit.feeder(asked.controller);
    let automation =
        |off, advise| vec![(State::AutomationOff(feeder), off), (State::AdviseOnly(feeder), advise)];
    match (asked.kind, asked.section) {
        (Request::Tag | Request::Untag, Some(section)) => {
            vec![(State::Tagged(section), asked.kind == Request::Tag)]
        }
        _ if asked.feeder(world).is_none() => Vec::new(),
        (Request::AutomationOn, _) => automation(false, false),
        (Request::AutomationOff, _) => automation(true, false),
        (Request::AdviseOnly, _) => automation(true, true),
        _ => Vec::new(),
    }
}

impl Bans {
    pub fn asked(&mut self, world: &mut World, asked: &Asked) {
        if asked.kind == Request::Approve {
            self.approvals
                .entry(world.circuit.feeder(asked.controller))
                .or_default()
                .push([world.now, STILL]);
        }
        for (ban, set) in effects(world, asked) {
            let state = self.bans.entry(ban).or_default().entry(asked.controller).or_default();
            if set {
                (state.set_asked, state.claims) = (asked.number, state.claims + 1);
                state.set_at = Some(state.set_at.map_or(asked.first_at, |at| at.max(asked.first_at)));
                world.history.set(ban, true, world.now);
            } else if !state.is_newer_than(asked) {
                (state.lift_asked, state.binding) = (asked.number, false);
            }
        }
    }

    /// The request was done, or refused.
    pub fn answered(&mut self, world: &mut World, asked: &Asked, done: bool) {
        self.close_approval(world, asked);
        for (ban, set) in effects(world, asked) {
            let states = self.bans.entry(ban).or_default();
            let (state, number) = (states.entry(asked.controller).or_default(), asked.number);
            match (set, done) {
                (true, true) => {
                    state.binding |= number > state.lift_asked;
                    state.claims = state.claims.max(1);
                }
                (true, false) => state.claims = state.claims.saturating_sub(1),
                (false, true) if number > state.set_asked && !state.is_newer_than(asked) => {
                    (state.claims, state.binding) = (0, false)
                }
                (false, _) => {}
            }
            world.history.set(ban, states.values().any(|state| state.binding || state.claims > 0), world.now);
        }
    }

    /// An `approve` covers no outage that begins after it was answered or lost.
    pub fn close_approval(&mut self, world: &World, asked: &Asked) {
        let all = self.approvals.get_mut(&world.circuit.feeder(asked.controller)).into_iter().flatten();
        for approval in all.filter(|one| asked.kind == Request::Approve && one[0] == asked.at) {
            approval[1] = approval[1].min(world.now);
        }
    }

    pub fn binds(&self, ban: State) -> bool {
        self.bans.get(&ban).is_some_and(|states| states.values().any(|state| state.binding))
    }

    /// Whether a section beside the switch was dark at an `approve`, and only the controllers have darkened it since.
    fn is_approved(&self, world: &World, feeder: usize, switch: usize) -> bool {
        let covers = |&[from, to]: &[f64; 2]| {
            world.sections_at(switch).any(|section| {
                let is_new = world
                    .causes
                    .of(section)
                    .is_some_and(|outage| outage.at > to && !matches!(outage.origin, Origin::Opening(_)));
                !is_new && world.history.touched(State::Dark(section), [from, to])
            })
        };
        world.history.holds(State::AdviseOnly(feeder))
            && self.approvals.get(&feeder).into_iter().flatten().any(covers)
    }

    /// The breaker of a feeder on which `ban` keeps the controllers from moving this switch.
    fn banned_by<'w>(&self, world: &World<'w>, switch: usize, ban: fn(usize) -> State) -> Option<&'w str> {
        let mut feeders = world.grid.feeders_of(switch).iter().copied();
        let feeder =
            feeders.find(|&feeder| self.binds(ban(feeder)) && !self.is_approved(world, feeder, switch))?;
        Some(world.switch_id(world.grid.feeders()[feeder].breaker))
    }

    pub fn is_automation_off(&self, world: &World, switch: usize) -> bool {
        self.banned_by(world, switch, State::AutomationOff).is_some()
    }

    /// Judges a command to open that no order accounts for.
    pub fn judge_open(&self, world: &World, switch: usize) -> Option<String> {
        let (id, breaker) = (world.switch_id(switch), self.banned_by(world, switch, State::AdviseOnly)?);
        Some(format!(
            "{id:?} was commanded open unasked and unapproved, with the feeder of {breaker:?} on advise only."
        ))
    }

    /// `asked` says that an operator asked for this very close.
    pub fn judge_close(&self, world: &World, switch: usize, asked: bool, lit: &[usize]) -> Finding {
        let id = world.switch_id(switch);
        let mut reached = world.sections_at(switch).chain(lit.iter().copied());
        let tagged = reached.find(|&section| self.binds(State::Tagged(section))).map(|section| {
            format!("{id:?} closed into {:?}, which has a hot-line tag.", world.section_id(section))
        });
        let off = self.banned_by(world, switch, State::AutomationOff).filter(|_| !asked);
        Finding::broken_by(tagged.or(off.map(|breaker| {
            format!("{id:?} closed unasked, with automation off on the feeder of {breaker:?}.")
        })))
    }
}
