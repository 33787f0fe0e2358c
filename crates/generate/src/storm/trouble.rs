//! What goes wrong with the controllers, their links and their sensors during a storm.

use super::StormSpec;
use super::faults::Fault;
use super::routes::restoration_path;
use crate::dice::{Purpose, dice};
use larkspur_grid::Grid;
use larkspur_scenario::{Action, Disk, Event};
use rand::Rng;
use rand::seq::index::IndexVec;
use rand::seq::{IndexedRandom, SliceRandom};
use std::collections::BTreeSet;
use std::ops::Range;

/// From the trip until about when a tie would close.
const REBOOT_AFTER_FAULT_MS: Range<u32> = 80..1000;
/// In thousandths of the usual time.
const REBOOT_TAKES: Range<u32> = 500..1500;
const DISKS: [Disk; 3] = [Disk::Kept, Disk::Old, Disk::Empty];
/// Until the restoration's deadline has passed.
const SLOW_FOR_MS: f64 = 5500.0;

type Route = (Fault, Vec<usize>);

pub(super) fn add(grid: &Grid, spec: &StormSpec, faults: &[Fault]) -> Vec<Event> {
    let routes: Vec<Route> =
        faults.iter().map(|&fault| (fault, restoration_path(grid, fault.section))).collect();
    let dead = share_of(grid, spec.dead_share, spec.seed, Purpose::Dead);
    let mut events: Vec<Event> = dead.iter().map(|switch| Event::at(0.0, kill(switch, Disk::Kept))).collect();
    events.extend(reboots(grid, spec, &routes, dead.iter().collect()));
    events.extend(slow_links(grid, spec, &routes));
    let blind = share_of(grid, spec.blind_share, spec.seed, Purpose::Blind).into_iter();
    events.extend(blind.map(|switch| Event::at(0.0, Action::Blind { switch, known: false })));
    events
}

pub(super) fn share_of(grid: &Grid, share: f64, seed: u64, purpose: Purpose) -> IndexVec {
    let switches = grid.switches().len();
    rand::seq::index::sample(&mut dice(seed, purpose), switches, (switches as f64 * share).round() as usize)
}

pub(super) fn kill(switch: usize, disk: Disk) -> Action {
    Action::Kill { switch, disk, clock_back_ms: 0.0 }
}

/// Takes the faults in turn. A controller is killed twice only when its whole path has been.
fn reboots(grid: &Grid, spec: &StormSpec, routes: &[Route], mut killed: BTreeSet<usize>) -> Vec<Event> {
    let mut dice = dice(spec.seed, Purpose::Reboots);
    let mut turns: Vec<&Route> = routes.iter().collect();
    turns.shuffle(&mut dice);
    let reboot = |((fault, path), disk): (&Route, Disk)| {
        let spared: Vec<usize> = path.iter().copied().filter(|switch| !killed.contains(switch)).collect();
        let switch =
            *if spared.is_empty() { path } else { &spared }.choose(&mut dice).expect("a path has a switch");
        killed.insert(switch);
        let at_ms = fault.restoration_ms(grid) + f64::from(dice.random_range(REBOOT_AFTER_FAULT_MS));
        Event::at(at_ms, kill(switch, disk))
            .lasting(f64::from(dice.random_range(REBOOT_TAKES)) * spec.reboot_ms / 1000.0)
    };
    turns.into_iter().cycle().zip(DISKS.into_iter().cycle()).take(spec.reboots).map(reboot).collect()
}

fn slow_links(grid: &Grid, spec: &StormSpec, routes: &[Route]) -> Vec<Event> {
    let mut dice = dice(spec.seed, Purpose::SlowLinks);
    let slow = |(fault, path): &Route| {
        let links: Vec<[usize; 2]> = path.windows(2).map(|pair| [pair[0], pair[1]]).collect();
        let action = Action::Slow { between: *links.choose(&mut dice)?, delay_ms: spec.slow_link_ms? };
        Some(
            Event::at(fault.at_ms - 100.0, action)
                .lasting(fault.restoration_ms(grid) - fault.at_ms + SLOW_FOR_MS),
        )
    };
    routes.iter().filter_map(slow).collect()
}
