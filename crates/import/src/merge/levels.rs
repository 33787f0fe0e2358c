//! Gives a nominal voltage to each bus that has none.

use crate::network::{Network, SQRT_3, level};
use std::collections::VecDeque;

/// The branches at each bus.
pub fn incidence(buses: usize, ends: impl Iterator<Item = [usize; 2]>) -> Vec<Vec<usize>> {
    let mut at = vec![vec![]; buses];
    for (index, [a, b]) in ends.enumerate().filter(|(_, [a, b])| a != b) {
        at[a].push(index);
        at[b].push(index);
    }
    at
}

/// For each bus, the first of those that closed branches join it to.
pub fn islands(network: &Network) -> Vec<usize> {
    let closed: Vec<[usize; 2]> = network.branches.iter().filter(|it| it.closed).map(|it| it.ends).collect();
    let branches_at = incidence(network.buses.len(), closed.iter().copied());
    let mut islands = vec![usize::MAX; network.buses.len()];
    for first in 0..islands.len() {
        let mut waiting = vec![first];
        while let Some(bus) = waiting.pop() {
            if islands[bus] == usize::MAX {
                islands[bus] = first;
                waiting.extend(branches_at[bus].iter().flat_map(|&branch| closed[branch]));
            }
        }
    }
    islands
}

/// What turns a winding's rated voltage into one from line to line, on a bus of this nominal voltage.
pub fn to_line(rated_kv: f64, bus_kv: f64) -> f64 {
    if bus_kv / rated_kv > SQRT_3.sqrt() { SQRT_3 } else { 1.0 }
}

pub fn spread(network: &mut Network) {
    let Network { buses, branches, levels_kv, .. } = network;
    let branches_at = incidence(buses.len(), branches.iter().map(|branch| branch.ends));
    let mut queue: VecDeque<_> =
        buses.iter().enumerate().filter_map(|(index, bus)| Some((index, bus.kv?))).collect();
    while let Some((bus, kv)) = queue.pop_front() {
        for branch in branches_at[bus].iter().map(|&index| &branches[index]) {
            let far = usize::from(branch.ends[0] == bus);
            let kv = match branch.transformer.map(|it| it.rated_kv) {
                Some(rated) if rated[0] != rated[1] => {
                    level(rated[far] * to_line(rated[1 - far], kv), levels_kv)
                }
                _ => kv,
            };
            if buses[branch.ends[far]].kv.is_none() {
                buses[branch.ends[far]].kv = Some(kv);
                queue.push_back((branch.ends[far], kv));
            }
        }
    }
}
