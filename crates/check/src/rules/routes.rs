//! The paths from a live source to one dark section, and how long each has been usable.

use super::reserve;
use crate::docket::ROUNDING_MS;
use crate::report::Excuse;
use crate::world::World;
use crate::world::history::{Obstacle, STILL, State};
use crate::world::limits::Shortfall;
use crate::world::loads::Sight;
use larkspur_grid::{End, Flow};
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};
use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// A meshed dark area has exponentially many paths, so only the lightest few through each section are tried.
pub const PATHS_THROUGH_A_SECTION: u32 = 12;
/// So many are tried before a section is taken to have none, or a reason is called false.
pub const PATHS_BEFORE_A_VERDICT: u32 = 20 * PATHS_THROUGH_A_SECTION;
const LONGEST_ROUND_TRIP_MS: f64 = 4_000.0;

/// Sections, each with the switch that feeds it on this path, from the dark one up to the breaker.
pub struct Route {
    pub steps: Vec<(usize, usize)>,
    pub source: usize,
    pub sight: Sight,
}

pub struct Search {
    /// The least dark load first.
    pub routes: Vec<Route>,
    /// The dark sections that the search went through.
    pub area: Vec<usize>,
    pub gave_up: bool,
}

/// Searches back from `target` through dark sections, to live ones and to buses that are on or off.
/// `may_feed` is asked whether a switch may feed a dark
/// section together with the given kW of dark load, its own included. Sections that have come live after
/// `lit_after` are also searched through, as they were.
pub fn search_up_to(
    most_paths: u32,
    world: &World,
    target: usize,
    lit_after: f64,
    may_feed: impl Fn(usize, usize, f64) -> bool,
) -> Search {
    // Each label is a section, the label that it feeds, and the switch between the two.
    let mut labels = vec![(target, None::<(usize, usize)>)];
    let mut queue = BinaryHeap::from([Reverse((world.load_kw(target).abs().to_bits(), 0))]);
    let mut visits: FxHashMap<usize, u32> = FxHashMap::default();
    let mut found = Search { routes: Vec::new(), area: Vec::new(), gave_up: false };
    while let Some(Reverse((kw, label))) = queue.pop() {
        let (section, kw) = (labels[label].0, f64::from_bits(kw));
        let visits = visits.entry(section).or_default();
        *visits += 1;
        found.area.extend((*visits == 1).then_some(section));
        if *visits > most_paths {
            found.gave_up = true;
            continue;
        }
        let below = std::iter::successors(labels[label].1, |&(below, _)| labels[below].1);
        let below: Vec<(usize, usize)> = below.map(|(below, switch)| (labels[below].0, switch)).collect();
        for switch in world.boundary(section).filter(|&switch| may_feed(switch, section, kw)) {
            let above = world.grid.across(switch, End::Section(section));
            if above.source().is_some() || world.circuit.is_live(above) {
                let live = above.section().into_iter().flat_map(|above| world.circuit.upstream(above));
                let live = live.map(|section| (section, world.circuit.supply[section].feed));
                let steps: Vec<_> =
                    below.iter().rev().copied().chain([(section, switch)]).chain(live).collect();
                let source = world.circuit.flow(steps[steps.len() - 1].1).source;
                let is_ring = steps[below.len() + 1..]
                    .iter()
                    .any(|live| steps[..=below.len()].iter().any(|own| own.0 == live.0));
                found.routes.extend((!is_ring).then_some(Route { steps, source, sight: Sight::Fore }));
            }
            if let End::Section(above) = above
                && (!world.is_live(above) || world.circuit.supply[above].since > lit_after)
                && below.iter().all(|&(below, _)| below != above)
            {
                queue.push(Reverse(((kw + world.load_kw(above)).to_bits(), labels.len())));
                labels.push((above, Some((label, switch))));
            }
        }
    }
    found
}

pub fn fed_otherwise_until(world: &World, section: usize, switch: usize) -> f64 {
    let supply = world.circuit.supply[section];
    if supply.feed == switch { supply.other_feed_until } else { supply.since }
}

/// What last excused the controllers from feeding `section` through `switch`. Their own doubt of a kept store does not.
pub fn step_excuse(world: &World, section: usize, switch: usize) -> Obstacle {
    let is_doubt =
        |bar: &State| matches!(*bar, State::Tagged(it) if world.history.holds(State::UnprovedTag(it)));
    step_obstacle(world, section, switch, |bar| !is_doubt(bar))
}

/// What last stood in the way of feeding `section` through `switch`, apart from the load. Only bars that `count` do.
fn step_obstacle(world: &World, section: usize, switch: usize, count: impl Fn(&State) -> bool) -> Obstacle {
    let supply = world.circuit.supply[section];
    let open_until = if world.circuit.closed[switch] { world.circuit.moved_at[switch] } else { STILL };
    let always = world
        .history
        .obstacle([State::Faulted(section), State::Jammed(switch)])
        .or(world.history.obstacle([State::DeadSensorAt(switch)]).at_most(open_until))
        .or(world.cut_off(End::Section(section)));

    // Until a jammed switch that had to open was free again, the section could not be taken alone.
    let stuck = world.boundary(section).map(|other| {
        let jam = world.open_barred(other).or(world
            .history
            .obstacle(world.automation_against_opening(section, other).filter(|_| other != switch)));
        if world.circuit.closed[other] { jam } else { jam.at_most(world.circuit.moved_at[other]) }
    });
    let close_barred = world.history.obstacle(world.bars_to_closing(switch).filter(&count)).at_most(
        if world.circuit.closed[switch] && !world.history.holds(State::Held(switch)) {
            world.circuit.moved_at[switch]
        } else {
            STILL
        },
    );
    // Only round a dark section is there a move to be synced, so only there does a disk count.
    let outage = (world.waiting(section).or(world.hindered(End::Section(section))))
        .or(world.evidence_kept_away(section))
        .or(world.misflagged(section));
    let feed_barred = world.history.obstacle(world.bars_to_feeding(section).into_iter().filter(&count));
    let while_dark = Obstacle::latest(stuck).or(close_barred).or(feed_barred).or(outage);
    (always.or(while_dark.at_most(if supply.live { supply.since } else { STILL })))
        .or(Obstacle { until: fed_otherwise_until(world, section, switch), excuse: Excuse::PathCameLate })
}

impl Route {
    pub fn breaker(&self) -> usize {
        self.steps[self.steps.len() - 1].1
    }

    pub fn sections(&self) -> impl Iterator<Item = usize> {
        self.steps.iter().map(|&(section, _)| section)
    }

    /// The switch between its live part and its dark part.
    pub fn entry(&self, world: &World) -> usize {
        self.steps.iter().rfind(|(section, _)| !world.is_live(*section)).map_or(self.breaker(), |step| step.1)
    }

    /// What last stood in its way, apart from the load.
    pub fn obstacle(&self, world: &World) -> Obstacle {
        self.latest_obstacle(world, |section, switch| step_obstacle(world, section, switch, |_| true))
    }

    /// The same, of the obstacles that excuse Restore.
    pub fn excuse(&self, world: &World) -> Obstacle {
        self.latest_obstacle(world, |section, switch| step_excuse(world, section, switch))
    }

    fn latest_obstacle(&self, world: &World, of_step: impl Fn(usize, usize) -> Obstacle) -> Obstacle {
        let source = world
            .history
            .obstacle([State::SourceOff(self.source)])
            .or(world.cut_off(End::Source(self.source)));
        Obstacle::latest(self.steps.iter().map(|&(section, switch)| of_step(section, switch))).or(source)
    }

    /// Why the deadline could never bind on it.
    pub fn too_slow(&self, world: &World) -> Option<Excuse> {
        let dark = || self.steps.iter().filter(|(section, _)| !world.is_live(*section));
        let slowest = |switches: &mut dyn Iterator<Item = usize>| {
            switches.map(|switch| world.grid.operate_ms(switch)).fold(0.0, f64::max)
        };
        let is_off_path = |switch: &usize| self.steps.iter().all(|step| step.1 != *switch);
        let open_ms =
            slowest(&mut dark().flat_map(|&(section, _)| world.boundary(section)).filter(is_off_path));
        let one_way_ms: f64 = self.steps.windows(2).map(|pair| world.delay_ms(pair[0].1, pair[1].1)[1]).sum();
        let total_ms = 2.0 * one_way_ms + open_ms + world.grid.operate_ms(self.entry(world));
        (world.slow_switch(dark().flat_map(|&(section, _)| world.boundary(section))))
            .or((total_ms > LONGEST_ROUND_TRIP_MS + ROUNDING_MS).then_some(Excuse::PathTooLong))
    }

    /// Its breaker's tree just before `t`, with this path added. None if live load was in its way.
    pub fn flow_before(&self, world: &World, t: f64) -> Option<Flow> {
        let live = &world.circuit.flow_before(self.breaker(), t).branches;
        let is_refed = |section: usize| world.is_live(section) && self.sections().any(|own| own == section);
        let mut closed = FxHashSet::with_capacity_and_hasher(live.len() + self.steps.len(), FxBuildHasher);
        closed.extend(live.iter().filter(|branch| !is_refed(branch.section)).map(|branch| branch.switch));
        closed.extend(self.steps.iter().map(|step| step.1));
        let kw_then = |section| world.circuit.loads.booked_kw_before(section, t, self.sight);
        world.grid.flow_with_loads(self.breaker(), |switch| closed.contains(&switch), kw_then).ok()
    }

    /// What it was short of just before `t`, with the margins.
    pub fn shortfall_before(&self, world: &World, t: f64) -> Option<Shortfall> {
        let others_kw = world.circuit.others_kw(self.breaker(), t);
        Some(world.shortfall(world.limits.with_margin(), &self.flow_before(world, t)?, others_kw))
    }

    /// What it is short of beside the capacity that silent controllers may have held since `from`.
    pub fn reserved(&self, world: &World, from: f64) -> (Shortfall, Obstacle) {
        let flow = self.flow_before(world, STILL);
        flow.map_or((Shortfall::default(), Obstacle::NONE), |flow| reserve::shortfall(world, &flow, from))
    }

    /// Now, and each change of flow since `from` that bears on it, latest first.
    pub fn changes(&self, world: &World, from: f64) -> Vec<f64> {
        let limited = world.grid.sources()[self.source].capacity_kw.is_some();
        let breakers = world
            .grid
            .members(End::Source(self.source))
            .iter()
            .filter(|&&other| limited || other == self.breaker());
        let mut changes: Vec<f64> =
            breakers.flat_map(|&breaker| world.circuit.flow_changes(breaker)).filter(|&t| t > from).collect();
        changes.push(STILL);
        changes.sort_by(|a, b| b.total_cmp(a));
        changes.dedup();
        changes
    }

    /// When it last did not fit, looking back no further than `from`.
    pub fn short_until(&self, world: &World, from: f64) -> f64 {
        let is_short = |&t: &f64| self.shortfall_before(world, t).is_none_or(Shortfall::any);
        self.changes(world, from).into_iter().find(is_short).unwrap_or(from)
    }
}

/// The paths through sections that `is_blocked` lets by, whatever else is wrong with them.
pub fn search_past(
    world: &World,
    target: usize,
    lit_after: f64,
    is_blocked: impl Fn(usize) -> bool,
) -> Search {
    search_past_up_to(PATHS_THROUGH_A_SECTION, world, target, lit_after, is_blocked)
}

pub fn search_past_up_to(
    most_paths: u32,
    world: &World,
    target: usize,
    lit_after: f64,
    is_blocked: impl Fn(usize) -> bool,
) -> Search {
    let mut found = search_up_to(most_paths, world, target, lit_after, |_, section, _| !is_blocked(section));
    found.routes.retain(|route| !route.sections().any(&is_blocked));
    found
}
