//! One source, Capacity, Voltage and phases, and Switchgear.

use super::HEARING_MS;
use super::overload::overload;
use crate::docket::{Docket, Finding, ROUNDING_MS};
use crate::report::{Excuse, Promise};
use crate::world::World;
use crate::world::causes::SENSING_MS;
use crate::world::circuit::{Change, Island};
use crate::world::history::{Obstacle, State};
use crate::world::limits::OpenSpurs;
use larkspur_grid::{End, Flow, Kind};
use rustc_hash::FxHashMap;

/// Judges the islands that a close or a returning source has made or changed. Returns whether all are radial.
pub fn judge_layout(world: &World, docket: &mut Docket, change: &Change, cause: impl Fn() -> String) -> bool {
    let mesh = change.live.iter().find_map(|island| mesh(world, island));
    let radial = mesh.is_none();
    let within_plan = |section| world.circuit.loads.within_plan_kw(section);
    let overload = breakers(change)
        .find_map(|breaker| overload(world, breaker, OpenSpurs::Planned, within_plan, |_| true));
    let overload = overload.or_else(|| breakers(change).find_map(|breaker| world.built_overload(breaker)));
    for (promise, wrong) in [(Promise::OneSource, mesh), (Promise::Capacity, overload)] {
        docket.record(
            promise,
            world.now,
            Finding::broken_by(wrong.map(|wrong| format!("After {}, {wrong}.", cause()))),
        );
    }
    radial
}

fn breakers(change: &Change) -> impl Iterator<Item = usize> {
    change.live.iter().map(|island| island.sections[0].1)
}

fn mesh(world: &World, island: &Island) -> Option<String> {
    let head = world.section_id(island.sections[0].0);
    if let Some(&(breaker, source)) =
        island.breakers.iter().find(|(_, source)| !world.circuit.source_on[*source])
    {
        let (bus, breaker) = (&world.grid.sources()[source].id, world.switch_id(breaker));
        return Some(format!("the live island of {head:?} feeds the dead bus {bus:?} through {breaker:?}"));
    }
    if let [(first, _), (second, _), ..] = island.breakers[..] {
        let [first, second] = [first, second].map(|breaker| world.switch_id(breaker));
        return Some(format!("{first:?} and {second:?} feed one island in parallel"));
    }
    island
        .ring
        .map(|switch| format!("the live island of {head:?} has a loop through {:?}", world.switch_id(switch)))
}

pub fn judge_voltage_and_phases(world: &World, docket: &mut Docket, switch: usize, change: &Change) {
    let within_plan = |section| world.circuit.loads.within_plan_kw(section);
    let wrong = |breaker: usize| {
        let flow: &Flow = &world.circuit.drawing(breaker, within_plan);
        flow.branches.iter().enumerate().find_map(|(index, branch)| {
            let id = world.section_id(branch.section);
            let is_new = world.circuit.supply[branch.section].since == world.now;
            if is_new && world.limits.is_backwards(branch.switch, branch.section) {
                return Some(format!(
                    "feeds {id:?} backwards through {:?}, which is one-way",
                    world.switch_id(branch.switch)
                ));
            }
            if let Some(narrow) = is_new.then(|| world.limits.lacks_phase(flow, index)).flatten() {
                return Some(format!(
                    "feeds {id:?} through {:?}, which lacks one of its phases",
                    world.switch_id(narrow)
                ));
            }
            let fell = || {
                let was_closed = |other: usize| other != switch && world.circuit.closed[other];
                let before = world.grid.flow_with_loads(breaker, was_closed, within_plan);
                let mut before = before.iter().flat_map(|before| &before.branches);
                before.all(|was| was.section != branch.section || was.voltage_pu > branch.voltage_pu)
            };
            let (pu, floor) = (branch.voltage_pu, world.grid.floor_pu(branch.section));
            (world.limits.is_low(branch) && fell())
                .then(|| format!("takes {id:?} to {pu:.4} p.u., below {floor:.4}"))
        })
    };
    let wrong = |breaker: usize| wrong(breaker).or_else(|| world.built_voltage_or_phases(breaker));
    let wrong = breakers(change).filter(|_| !change.lit.is_empty()).find_map(wrong);
    let sentence = wrong.map(|wrong| format!("The close of {:?} {wrong}.", world.switch_id(switch)));
    docket.record(Promise::VoltageAndPhases, world.now, Finding::broken_by(sentence));
}

/// A commanded close may meet no island that generation holds live, and must leave room for what it could export.
pub fn judge_generation(world: &World, docket: &mut Docket, switch: usize, change: &Change) {
    let id = world.switch_id(switch);
    if let Some(&section) = change.lit.iter().find(|&&section| world.is_held_up(section)) {
        let name = world.section_id(section);
        docket.broken(
            Promise::OneSource,
            world.now,
            format!("{id:?} closed onto {name:?}, which generation still held live."),
        );
    }
    let adds_export = change.lit.iter().any(|&section| world.grid.sections()[section].der_kw > 0.0);
    for breaker in breakers(change).filter(|_| adds_export) {
        let tree = world.circuit.drawing(breaker, |_| 0.0);
        if let Some(kw) = world.export_above_capacity_kw(&tree) {
            let source = &world.grid.sources()[tree.source].id;
            let sentence = format!(
                "After {id:?} closed, the export into {source:?} could be {kw:.1} kW above its capacity."
            );
            docket.broken(Promise::Capacity, world.now, sentence);
        } else if let Some((at, kw)) = world.limits.export_excess(&tree) {
            let at = world.switch_id(at);
            let sentence = format!(
                "After {id:?} closed, the export through {at:?} could be {kw:.1} kW above its rating."
            );
            docket.broken(Promise::Capacity, world.now, sentence);
        }
    }
}

pub fn judge_open_command(world: &World, docket: &mut Docket, switch: usize) {
    if world.grid.switches()[switch].kind != Kind::Switch {
        return;
    }
    let finding = world.circuit.current_since.get(&switch).map_or(Finding::Held, |&since| {
        let lasted = world.now - since;
        let shows_in_ms = SENSING_MS + world.grid.switches()[switch].flag_ms + world.skew_ms;
        let unseen = lasted <= shows_in_ms + ROUNDING_MS
            || world.history.touched(State::Blind(switch), [since - ROUNDING_MS, since]);
        Finding::miss(unseen.then_some(Excuse::CurrentJustBegan), || {
            format!(
                "{:?} was commanded open under fault current that had lasted {lasted:.0} ms.",
                world.switch_id(switch)
            )
        })
    });
    docket.record(Promise::Switchgear, world.now, finding);
}

/// Call it before the contacts part, for an opening that the controllers chose. `closes` is when each switch last closed on command.
pub fn judge_parting(
    world: &World,
    docket: &mut Docket,
    switch: usize,
    commanded_at: f64,
    closes: &FxHashMap<usize, f64>,
) {
    let Some(&since) = world.circuit.current_since.get(&switch) else { return };
    let fed = world.sections_at(switch).find(|&section| world.circuit.supply[section].feed == switch);
    let Some(fed) = fed.filter(|_| world.grid.switches()[switch].kind == Kind::Switch) else { return };
    let feed = |section: usize| world.circuit.supply[section].feed;
    let live_faults = world.circuit.faults.keys().filter(|&&fault| world.circuit.supply[fault].live);
    // The current's way, from the fault up to the source.
    let ways = live_faults.map(|&fault| world.circuit.upstream(fault).collect::<Vec<_>>());
    let begun_by_a_close = ways.filter_map(|way| {
        let opened = way.iter().position(|&section| section == fed)?;
        let closed = way.iter().position(|&section| closes.get(&feed(section)) == Some(&since))?;
        Some((feed(way[closed]), way[opened.min(closed) + 1..=opened.max(closed)].to_vec()))
    });
    let Some((closer, between)) = begun_by_a_close.min() else { return };
    let between = between.iter().map(|&section| world.cut_off(End::Section(section)));
    let excuse = Obstacle::latest(between).after(commanded_at - HEARING_MS);
    let finding = Finding::miss(excuse, || {
        let (id, closer) = (world.switch_id(switch), world.switch_id(closer));
        format!(
            "{id:?} parted under a fault current that the close of {closer:?} began {:.0} ms before.",
            world.now - since
        )
    });
    docket.record(Promise::Switchgear, world.now, finding);
}
