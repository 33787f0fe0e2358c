//! Why nothing of an island can be fed: the shortfall of the best clear path, or else what blocks the nearest path.

use super::layout::{Layout, Visit, is_section, side_at};
use super::region::{Region, Way};
use crate::detail::{Mark, State};
use crate::need::Shortfall;
use crate::signal::Room;
use crate::why::Why;
use larkspur_grid::{Cell, CellKind, Phases};
use std::collections::VecDeque;

/// A dark cell that the search has reached.
#[derive(Clone, Copy)]
struct Trail {
    cell: usize,
    /// The step from it back towards the root, and the trail that goes on from there.
    back: Option<(Visit, usize)>,
    /// The phases of the cells that it would feed, as far as the island.
    phases: Phases,
    blocked: Option<Why>,
}

pub fn why_not(region: &Region) -> Why {
    let layout = region.layout;
    // The planner has found its own cell sound, so the view is behind.
    if layout.marks[region.root] == Mark::Faulted {
        return Why::Working;
    }
    let mut trails: Vec<Trail> = Vec::new();
    let mut phases_tried = vec![Vec::new(); layout.domain.cells.len()];
    let start = Trail { cell: region.root, back: None, phases: Phases::NONE, blocked: None };
    let mut queue = VecDeque::from([start]);
    let (mut causes, mut hearsay) = (Vec::new(), Vec::new());
    while let Some(trail @ Trail { cell, .. }) = queue.pop_front() {
        let onward_phases = if region.holder[cell].is_some() { Phases::NONE } else { trail.phases };
        let phases = onward_phases.union(phases_of(&layout.domain.cells[cell]));
        if phases_tried[cell].iter().any(|&tried| phases.contains(tried)) {
            continue;
        }
        phases_tried[cell].push(phases);
        trails.push(trail);
        let blocked = either(trail.blocked, in_the_way(layout, cell));
        for edge in layout.members(cell) {
            let (far, blocked) = (layout.across(edge, cell), either(blocked, region.obstacle(edge, cell)));
            let (data, in_island) = (&layout.domain.edges[edge], region.holder[far].is_some());
            let inlet = region.inlet(edge, cell).filter(|_| !in_island && !layout.closed[edge]);
            if !data.phases.contains(phases) && !in_island && inlet.is_none() {
                continue;
            }
            causes.extend(layout.unheard[edge].then_some(Why::Working));
            let beyond = layout.details[edge].reasons[side_at(data, far)]
                .map(|(reason, islands)| Why::Beyond(data.key, reason, islands));
            if layout.marks[far] == Mark::Faulted {
                // Word of a repair would have to come the same way.
                causes.extend(blocked.filter(|why| matches!(why, Why::Silent(_))).or(beyond));
                continue;
            }
            hearsay.extend(beyond.filter(|_| blocked.is_none() && !in_island));
            match inlet {
                Some(inlet) => causes.push(blocked.unwrap_or_else(|| why_not_by(region, inlet, &trails))),
                None if is_section(&layout.domain.cells[far]) && region.base.feeder_of(far).is_none() => {
                    let back = Some((Visit { cell, edge, from: Some(far) }, trails.len() - 1));
                    let next = Trail { cell: far, back, phases, blocked };
                    if blocked.is_some() { queue.push_back(next) } else { queue.push_front(next) }
                }
                // The view has the far side live and its switch reads it dark, so news is still on its way.
                None if region.base.feeder_of(far).is_some() => causes.push(blocked.unwrap_or(Why::Working)),
                None => causes.extend(blocked.or(beyond)),
            }
        }
    }
    let best = |causes: Vec<Why>| causes.into_iter().min_by_key(|&why| rank(why));
    match best(causes) {
        // The way looks clear, but it leads through another island, whose own planner knows better.
        Some(Why::Working) => best(hearsay).unwrap_or(Why::Working),
        cause => cause.unwrap_or(Why::NoPath),
    }
}

fn phases_of(cell: &Cell) -> Phases {
    if let CellKind::Section { phases, .. } = cell.kind { phases } else { Phases::NONE }
}

/// The nearer of two obstacles, unless the other is a silence, past which the view may be out of date.
fn either(nearer: Option<Why>, further: Option<Why>) -> Option<Why> {
    let is_silence = |why: &Why| matches!(why, Why::Silent(_));
    nearer.filter(is_silence).or(further.filter(is_silence)).or(nearer).or(further)
}

/// The cause that an operator can do most about comes first.
fn rank(why: Why) -> (u8, u32) {
    match why {
        Why::BackupShort { lack: Shortfall::Watts(watts), .. } => (0, watts),
        Why::BackupShort { lack: Shortfall::Voltage, .. } => (1, 0),
        Why::BackupShort { lack: Shortfall::Phases, .. } => (4, 0),
        Why::Working => (3, 0),
        // Hearsay may be an echo of this planner's own verdict, so it never displaces what is nearer to first hand.
        Why::Beyond(.., islands) => (2, islands.into()),
        _ => (2, 0),
    }
}

impl Layout<'_> {
    /// Anything that the view shows wrong with this breaker's feeder, or with the far ends of its ties.
    pub fn trouble_on_feeder(&self) -> Option<Why> {
        let feeders = &self.domain.edges[self.own].feeders;
        let mut switches = self
            .domain
            .edges
            .iter()
            .enumerate()
            .filter(|(_, edge)| edge.feeders.iter().any(|feeder| feeders.contains(feeder)));
        switches.find_map(|(ix, edge)| {
            let out_of_reach =
                self.has(ix, State::UNSURE) || self.details[ix].room == Some(Room::Unreachable);
            let mut ends = edge.ends.into_iter();
            ends.find_map(|cell| in_the_way(self, cell.into()))
                .or(out_of_reach.then_some(Why::NoAnswerThrough(edge.key)))
                .or(self.has(ix, State::HELD).then_some(Why::Held(edge.key)))
        })
    }
}

fn in_the_way(layout: &Layout, cell: usize) -> Option<Why> {
    let name = |edge: usize| layout.domain.edges[edge].key;
    let here = layout.domain.cells[cell].key;
    let silent = || silence_in(layout, cell);
    let jammed = || {
        layout.members(cell).find(|&edge| layout.has(edge, State::JAMMED)).map(|edge| layout.why_stuck(edge))
    };
    match layout.marks[cell] {
        // A silent member's hold may have ended since its last record.
        Mark::Held => {
            let tellers = || layout.members(cell).filter(|&edge| layout.mark_by(edge, cell) == Mark::Held);
            let sole_teller = layout.silent_member(cell).filter(|&quiet| tellers().all(|edge| edge == quiet));
            Some(sole_teller.map_or(Why::Held(here), |quiet| Why::Silent(name(quiet))))
        }
        Mark::Faulted => Some(Why::NearFault(here)),
        Mark::None if layout.fixed_watts(cell) == 0 => silent(),
        _ => Some(jammed().or_else(silent).unwrap_or(Why::NoAnswerThrough(here))),
    }
}

fn silence_in(layout: &Layout, cell: usize) -> Option<Why> {
    layout.silent_member(cell).map(|edge| Why::Silent(layout.domain.edges[edge].key))
}

/// What is wrong with the backup behind an inlet to the last of `trails`.
fn why_not_by(region: &Region, inlet: Way, trails: &[Trail]) -> Why {
    let layout = region.layout;
    let supply = layout.across(inlet.visit.edge, inlet.visit.cell);
    let above = |&cell: &usize| Some(layout.across(region.base.feeder_of(cell)?, cell));
    let mut way_up = std::iter::successors(Some(supply), above).take(region.base.depth(supply).max(1));
    let unusable = (layout.marks[supply] != Mark::None).then(|| in_the_way(layout, supply)).flatten();
    unusable
        .or_else(|| silence_in(layout, supply))
        // The view's own limits name the place that is short; the backup's word only says how much there is.
        .or_else(|| shortfall(region, inlet.visit, u32::MAX, trails))
        // What a silent member last drew stays booked, and the view can't show that.
        .or_else(|| way_up.find_map(|cell| silence_in(layout, cell)))
        .or_else(|| shortfall(region, inlet.visit, inlet.room, trails))
        .unwrap_or(Why::Working)
}

fn shortfall(region: &Region, inlet: Visit, room: u32, trails: &[Trail]) -> Option<Why> {
    let (layout, mut loading) = (region.layout, region.base.clone());
    let onward = std::iter::successors(trails.last()?.back, |&(_, trail)| trails[trail].back);
    for (visit, room) in std::iter::once((inlet, room)).chain(onward.map(|(visit, _)| (visit, u32::MAX))) {
        if let Err((at, lack)) = loading.feed(visit, room, region.loads[visit.cell]) {
            let head = region.base.head(layout.across(inlet.edge, inlet.cell)).unwrap_or(inlet.edge);
            // A switch that was denied for voltage offers fewer watts, though watts are not what it lacks.
            let sags = layout.domain.edges.iter().position(|edge| edge.key == at);
            let sags = sags.is_some_and(|edge| layout.has(edge, State::SAGS));
            return Some(Why::BackupShort {
                via: layout.domain.edges[head].key,
                at,
                lack: if sags && lack != Shortfall::Phases { Shortfall::Voltage } else { lack },
                foreseen: region.base.counts_on_a_close(),
            });
        }
        if region.holder[visit.cell].is_some() {
            break;
        }
    }
    None
}
