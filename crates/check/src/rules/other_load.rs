//! Relieve gives up no load but what came through a tie. A breaker or recloser may blink other load, if a cut is held up
//! or its tie is silent.

use super::HEARING_MS;
use super::overload::{is_picked_up, strained_ties};
use crate::docket::{Docket, Due, Finding};
use crate::report::Promise;
use crate::world::World;
use crate::world::history::{Obstacle, State};
use larkspur_grid::{End, Kind};
use rustc_hash::FxHashMap;

/// A blink is over within Restore's deadline, which runs from the fall of any island. That stands for 2 s at most.
const BLINK_MS: f64 = 5_000.0;
const ISLAND_MS: f64 = 2_000.0;

struct Blink {
    since: f64,
    /// The backup's own sections that it darkened, and have yet to come back.
    dark: Vec<usize>,
    /// All the sections that the device fed or was fed through, and their source.
    ends: Vec<End>,
    ties: Vec<usize>,
}

#[derive(Default)]
pub struct OtherLoad {
    /// By the device that opened.
    blinks: FxHashMap<usize, Blink>,
    /// For each tie whose load was to be given up: when a device above it was last told to open.
    blinked_at: FxHashMap<usize, f64>,
}

impl OtherLoad {
    /// Call it for the command of an open that nobody ordered.
    pub fn told_to_open(&mut self, world: &World, device: usize) {
        let supply = |section: usize| world.circuit.supply[section];
        let fed_by = |switch: usize| {
            world.sections_at(switch).find(|&section| supply(section).live && supply(section).feed == switch)
        };
        let can_blink = world.grid.switches()[device].kind != Kind::Switch;
        let Some(fed) = fed_by(device).filter(|&fed| can_blink && !is_picked_up(world, fed)) else { return };
        for tie in strained_ties(world, supply(fed).breaker) {
            if fed_by(tie).is_some_and(|beyond| world.circuit.upstream(beyond).any(|above| above == fed)) {
                self.blinked_at.insert(tie, world.now);
            }
        }
    }

    /// Whether this tie's opening would be the cut of a blink, which is part of Relieve.
    pub fn owes_cut(&self, world: &World, tie: usize) -> bool {
        world.circuit.closed[tie] && self.blinked_at.get(&tie).is_some_and(|&at| world.now <= at + BLINK_MS)
    }

    /// Call it before the contacts part, for an open that nobody ordered.
    pub fn will_open(&mut self, world: &World, docket: &mut Docket, switch: usize) {
        let (circuit, supply) = (&world.circuit, |section: usize| world.circuit.supply[section]);
        let is_fed = |&section: &usize| supply(section).live && supply(section).feed == switch;
        let Some(fed) = world.sections_at(switch).find(is_fed).filter(|&fed| !is_picked_up(world, fed))
        else {
            return;
        };
        let island = circuit.island_in(fed, switch, |onward| onward != switch && circuit.closed[onward]);
        let beyond = Vec::from_iter(island.sections.iter().map(|&(section, _)| section));
        let mut ties = strained_ties(world, supply(fed).breaker);
        ties.retain(|&tie| beyond.iter().any(|&section| supply(section).feed == tie));
        if ties.is_empty() {
            return;
        }
        let members = line_as_last_heard(world, fed, switch).flat_map(|section| world.boundary(section));
        let held_up = world.history.obstacle(members.map(State::MovingSlowly));
        let silent = Obstacle::latest(ties.iter().map(|&tie| world.down(tie)));
        let has_cause = held_up.or(silent).after(world.now - BLINK_MS).is_some();
        if world.grid.switches()[switch].kind == Kind::Switch || !has_cause {
            let (id, section) = (world.switch_id(switch), world.section_id(fed));
            let sentence =
                format!("{id:?} opened beside an overload, and cut off {section:?}, which no tie feeds.");
            return docket.broken(Promise::Relieve, world.now, sentence);
        }
        let dark = beyond.iter().copied().filter(|&section| !is_picked_up(world, section)).collect();
        let source = End::Source(circuit.flow(supply(fed).breaker).source);
        let ends = circuit.upstream(fed).chain(beyond.iter().copied()).map(End::Section).chain([source]);
        let generates = beyond.iter().any(|&section| world.generated_kw(section) > 0.0);
        let due_at = world.now + BLINK_MS + if generates { ISLAND_MS } else { 0.0 };
        self.blinks.insert(switch, Blink { since: world.now, dark, ends: ends.collect(), ties });
        docket.schedule(due_at, Due::Blink { device: switch, since: world.now });
    }

    pub fn lit(&mut self, sections: &[usize]) {
        self.blinks.values_mut().for_each(|blink| blink.dark.retain(|section| !sections.contains(section)));
    }

    /// Only what went wrong once the blink had been commanded is an excuse. Lack of room is none.
    pub fn due(&mut self, world: &World, docket: &mut Docket, device: usize, since: f64) {
        let Some(blink) = self.blinks.get(&device).filter(|blink| blink.since == since) else { return };
        let finding = blink.dark.first().map_or(Finding::Held, |&section| {
            let trouble = |&end: &End| match end {
                End::Source(source) => world.history.obstacle([State::SourceOff(source)]),
                End::Section(section) => {
                    world.history.obstacle([State::Faulted(section)]).or(world.feed_barred(section))
                }
            };
            let troubles = blink.ends.iter().map(|end| trouble(end).or(world.cut_off(*end)));
            // No deadline binds for the island of a sluggish move, and nobody could know that the cut would be one.
            let slow_cut = world.history.obstacle(blink.ties.iter().map(|&tie| State::MovingSlowly(tie)));
            let in_the_way = Obstacle::latest(troubles).or(world.close_barred(device)).or(slow_cut);
            Finding::miss(in_the_way.after(since).or(world.harsh_network()), || {
                let (id, section) = (world.switch_id(device), world.section_id(section));
                format!("{id:?} opened for a blink at {since:.0} ms, and {section:?}, which no tie fed, is still dark.")
            })
        });
        docket.record(Promise::Relieve, world.now, finding);
        self.blinks.remove(&device);
    }
}

/// What the device feeds, with the line that was cut off from it too late for word of that to stop its command.
fn line_as_last_heard(world: &World, fed: usize, device: usize) -> impl Iterator<Item = usize> {
    let (circuit, heard_until) = (&world.circuit, world.now - world.grid.operate_ms(device) - HEARING_MS);
    let has_just_cut_off = |switch: usize| {
        let mut sides = world.sections_at(switch).map(|section| circuit.supply[section]);
        sides.any(|side| !side.live && side.feed == switch && side.since > heard_until)
    };
    let is_crossed = |onward: usize| onward != device && (circuit.closed[onward] || has_just_cut_off(onward));
    circuit.island_in(fed, device, is_crossed).sections.into_iter().map(|(section, _)| section)
}
