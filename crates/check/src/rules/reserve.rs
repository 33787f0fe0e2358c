//! Capacity that may have been promised to a controller that has since fallen silent.
//!
//! A frozen switch that was allowed to close may yet do so, and a dead closed one can't say that the load
//! beyond it has gone. Nobody can safely give that capacity away, though no current flows in it.

use super::HEARING_MS;
use crate::report::Excuse;
use crate::world::World;
use crate::world::history::{Obstacle, STILL, State, link};
use crate::world::limits::Shortfall;
use larkspur_grid::{End, Flow};
use rustc_hash::{FxHashMap, FxHashSet};
use std::cell::LazyCell;

/// Sections, each with the switch that would feed it.
type Feeds = Vec<(usize, usize)>;

/// What one silent controller may still draw, over what it does.
struct Reserve {
    switch: usize,
    /// The section or source that it would draw from.
    from: End,
    /// When the controller could be heard again.
    until: f64,
    kw: f64,
    feeds: Feeds,
}

/// A time in which a controller could not be heard from one of its sides, or could not tell how a sluggish move would end.
struct Silence {
    /// What it said from then on may not have got through.
    from: f64,
    /// It can't have asked for capacity any later.
    asked_until: f64,
    until: f64,
}

impl Silence {
    /// Its latest, if that lasted past `since`.
    fn after(world: &World, side: End, switch: usize, since: f64) -> Option<Silence> {
        let history = &world.history;
        let down = [State::Starting(switch), State::Paused(switch), State::MovingSlowly(switch)];
        let links = world.grid.members(side).iter().map(|&other| link([switch, other]));
        let cut_off = links.flat_map(|link| [State::Cut(link), State::Slow(link)]);
        let silences = || down.into_iter().chain(cut_off.clone());
        let until = history.obstacle(silences()).until;
        if until <= since {
            return None;
        }
        // It was last heard before a run of silences with no time to speak between them.
        let mut heard_at = until.min(world.now);
        let earlier = |t: f64| {
            let spans = silences().flat_map(|state| history.within(state, [t - HEARING_MS, t]));
            spans.map(|span| span[0]).filter(|&start| start < t).reduce(f64::min)
        };
        while let Some(start) = earlier(heard_at) {
            heard_at = start;
        }
        // One that is down asks for nothing more. One that is cut off may ask, and never hear the answer.
        let asked_until = match history.obstacle(cut_off.clone()).until {
            cut_until if cut_until >= heard_at => cut_until,
            _ => down
                .iter()
                .flat_map(|&state| history.within(state, [heard_at, STILL]))
                .fold(heard_at, |t, span| t.max(span[0])),
        };
        Some(Silence { from: heard_at - HEARING_MS, asked_until, until })
    }
}

/// What a breaker's `planned` tree is short of beside the reserves that have stood since `since`, and until when.
pub fn shortfall(world: &World, planned: &Flow, since: f64) -> (Shortfall, Obstacle) {
    let mut reserves = reserves(world, planned, since);
    reserves.sort_by(|a, b| b.until.total_cmp(&a.until));
    let (mut short, mut obstacle) = (Shortfall::default(), Obstacle::NONE);
    let live_kw = LazyCell::new(|| {
        let heads = trees(world, planned).filter_map(|tree| tree.branches.first());
        let live = heads.flat_map(|head| &world.circuit.flow(head.switch).branches);
        live.map(|branch| (branch.switch, branch.kw)).collect()
    });
    for count in 1..=reserves.len() {
        let more = shortfall_beside(world, planned, &live_kw, &reserves[..count]);
        (short.capacity, short.voltage) = (short.capacity || more.capacity, short.voltage || more.voltage);
        if short.any() {
            obstacle =
                obstacle.or(Obstacle { until: reserves[count - 1].until, excuse: Excuse::CapacityReserved });
        }
        if short.capacity && (short.voltage || !world.limits.has_impedances) {
            break;
        }
    }
    (short, obstacle)
}

/// The silent controllers beside which a ledger that this tree draws on was lost in a restart, and so counts the most that
/// could lie beyond them. Such a silence holds the room. That is a limit of ours, so it excuses no deadline.
pub fn worst_cases(world: &World, planned: &Flow, since: f64) -> Vec<usize> {
    let is_booked = |section: usize, silent: usize| {
        let Some(silence) = Silence::after(world, End::Section(section), silent, since) else {
            return false;
        };
        let has_restarted = |other| world.history.until(State::Starting(other)) > silence.from;
        world.boundary(section).any(|other| other != silent && has_restarted(other))
    };
    let sections = trees(world, planned).flat_map(|tree| &tree.branches).map(|branch| branch.section);
    sections.flat_map(|section| world.boundary(section).filter(move |&it| is_booked(section, it))).collect()
}

/// The breakers whose load counts against the same limits as this tree's.
fn trees<'w>(world: &'w World, planned: &'w Flow) -> impl Iterator<Item = &'w Flow> {
    let breaker = planned.branches.first().map(|branch| branch.switch);
    let others = world.team(End::Source(planned.source)).into_iter().flatten();
    others
        .filter(move |&&other| Some(other) != breaker)
        .map(|&other| world.circuit.flow(other))
        .chain([planned])
}

fn reserves(world: &World, planned: &Flow, since: f64) -> Vec<Reserve> {
    let branches = trees(world, planned).flat_map(|tree| &tree.branches);
    let sections = branches.map(|branch| (End::Section(branch.section), branch.switch));
    let source = planned.branches.first().map(|breaker| (End::Source(planned.source), breaker.switch));
    let members = sections.chain(source).flat_map(|(from, own)| {
        let team = world.team(from).into_iter().flatten();
        team.filter(move |&&switch| switch != own).map(move |&switch| (from, switch))
    });
    members.filter_map(|(from, switch)| reserve(world, from, switch, since)).collect()
}

fn reserve(world: &World, from: End, switch: usize, since: f64) -> Option<Reserve> {
    let Silence { from: unheard_from, asked_until, until } = Silence::after(world, from, switch, since)?;
    let window = [unheard_from, asked_until];
    let feeds =
        beyond(world, from, switch, |section, through| may_have_asked(world, section, through, window));
    Some(Reserve { switch, from, until, kw: undrawn_kw(world, switch, &feeds)?, feeds })
}

/// None if the switch feeds them all.
fn undrawn_kw(world: &World, switch: usize, feeds: &Feeds) -> Option<f64> {
    let is_drawn = |section| {
        let feed = |above: usize| world.circuit.supply[above].feed;
        world.is_live(section) && world.circuit.upstream(section).any(|above| feed(above) == switch)
    };
    feeds
        .iter()
        .filter(|feed| !is_drawn(feed.0))
        .map(|feed| world.circuit.loads.booked_kw(feed.0))
        .reduce(|a, b| a + b)
}

/// Whether the section was fed through this switch in the window, or was dark and so could be asked for.
fn may_have_asked(world: &World, section: usize, through: usize, window: [f64; 2]) -> bool {
    let (circuit, supply) = (&world.circuit, world.circuit.supply[section]);
    let was_closed = circuit.closed[through] || circuit.moved_at[through] > window[0];
    let was_fed = supply.feed == through || supply.other_feed_until > window[0];
    let first_current = circuit.faults.get(&section).and_then(|fault| fault.first_current);
    let is_dark_by_its_own_fault = !supply.live && first_current.is_some_and(|at| at <= supply.since);
    (was_closed && was_fed)
        || (!is_dark_by_its_own_fault && world.history.touched(State::Dark(section), window))
}

/// Walks outwards from the switch. `may_draw` is asked of each section, with the switch that it is reached through.
fn beyond(world: &World, from: End, switch: usize, may_draw: impl Fn(usize, usize) -> bool) -> Feeds {
    let (mut feeds, mut reached, mut queue) =
        (Vec::new(), FxHashSet::from_iter([from]), vec![(from, switch)]);
    while let Some((above, through)) = queue.pop() {
        let end = world.grid.across(through, above);
        if let End::Section(section) = end
            && may_draw(section, through)
            && reached.insert(end)
        {
            feeds.push((section, through));
            queue.extend(world.boundary(section).map(|onward| (end, onward)));
        }
    }
    feeds
}

fn shortfall_beside(
    world: &World,
    planned: &Flow,
    live_kw: &FxHashMap<usize, f64>,
    reserves: &[Reserve],
) -> Shortfall {
    let limits = world.limits.with_margin();
    let Some(breaker) = planned.branches.first().map(|branch| branch.switch) else {
        return Shortfall::default();
    };
    // No more can have been promised through a switch than its rating leaves.
    let promised = |switch: usize, kw: f64| {
        kw.min(world.limits.rating_kw(switch) - live_kw.get(&switch).copied().unwrap_or(0.0)).max(0.0)
    };
    let mut reserved_kw: FxHashMap<End, f64> = FxHashMap::default();
    for reserve in reserves {
        *reserved_kw.entry(reserve.from).or_default() += promised(reserve.switch, reserve.kw);
    }
    let mut short = Shortfall::default();
    for tree in trees(world, planned) {
        for branch in tree.branches.iter().rev() {
            let here = End::Section(branch.section);
            let kw = promised(branch.switch, reserved_kw.get(&here).copied().unwrap_or(0.0));
            *reserved_kw.entry(world.grid.across(branch.switch, here)).or_default() += kw;
            short.capacity |=
                std::ptr::eq(tree, planned) && kw > 0.0 && branch.kw + kw > limits.rating_kw(branch.switch);
        }
    }
    let others_kw = world.circuit.others_kw(breaker, STILL);
    short.capacity |= planned.kw() + others_kw + reserved_kw[&End::Source(planned.source)]
        > limits.capacity_kw(planned.source);
    if limits.has_impedances {
        let solved = limits.shortfall(&with_reserves_closed(world, planned, reserves), others_kw);
        (short.capacity, short.voltage) = (short.capacity || solved.capacity, solved.voltage);
    }
    short
}

/// The planned tree, grown by each reserved section that it doesn't feed already.
fn with_reserves_closed(world: &World, planned: &Flow, reserves: &[Reserve]) -> Flow {
    let mut feeds: FxHashMap<usize, usize> =
        planned.branches.iter().map(|branch| (branch.section, branch.switch)).collect();
    for &(section, switch) in reserves.iter().flat_map(|reserve| &reserve.feeds) {
        let above = world.grid.across(switch, End::Section(section)).section();
        if above.is_some_and(|above| feeds.contains_key(&above)) {
            feeds.entry(section).or_insert(switch);
        }
    }
    let closed: FxHashSet<usize> = feeds.into_values().collect();
    let grown = world.circuit.planned(planned.branches[0].switch, |switch| closed.contains(&switch));
    grown.unwrap_or_else(|_| planned.clone())
}
