//! Why nothing of an island can be fed: the shortfall of the best clear path, or else what blocks the nearest path.

use super::layout::{Layout, Visit, is_section, side_at};
use super::region::{Region, Way};
use crate::detail::{Mark, State};
use crate::need::Shortfall;
use crate::signal::Room;
use crate::why::Why;
use std::collections::VecDeque;

pub fn why_not(region: &Region) -> Why {
    let layout = region.layout;
    // For each dark cell reached, the step from it back towards the root.
    let mut towards_root: Vec<Option<Option<Visit>>> = vec![None; layout.domain.cells.len()];
    let mut queue = VecDeque::from([(region.root, None, None::<Why>)]);
    let (mut causes, mut hearsay) = (Vec::new(), None);
    while let Some((cell, step, blocked)) = queue.pop_front() {
        if layout.marks[cell] == Mark::Faulted || towards_root[cell].is_some() {
            continue;
        }
        towards_root[cell] = Some(step);
        let blocked = either(blocked, in_the_way(layout, cell));
        for edge in layout.members(cell) {
            let (far, blocked) = (layout.across(edge, cell), either(blocked, region.obstacle(edge, cell)));
            if layout.marks[far] == Mark::Faulted {
                // Word of a repair would have to come the same way.
                causes.extend(blocked.filter(|why| matches!(why, Why::Silent(_))));
                continue;
            }
            let data = &layout.domain.edges[edge];
            let beyond = layout.details[edge].reasons[side_at(data, far)]
                .map(|(reason, islands)| Why::Beyond(data.key, reason, islands));
            hearsay = hearsay.or(beyond.filter(|_| blocked.is_none() && region.holder[far].is_none()));
            match region.inlet(edge, cell).filter(|_| region.holder[far].is_none() && !layout.closed[edge]) {
                Some(inlet) => causes.push(
                    blocked
                        .or_else(|| in_the_way(layout, far))
                        .unwrap_or_else(|| shortfall(region, inlet, &towards_root)),
                ),
                None if is_section(&layout.domain.cells[far]) && region.base.feeder_of(far).is_none() => {
                    let next = (far, Some(Visit { cell, edge, from: Some(far) }), blocked);
                    if blocked.is_some() { queue.push_back(next) } else { queue.push_front(next) }
                }
                // The view has the far side live and its switch reads it dark, so news is still on its way.
                None if region.base.feeder_of(far).is_some() => causes.push(blocked.unwrap_or(Why::Working)),
                None => causes.extend(blocked.or(beyond)),
            }
        }
    }
    match causes.into_iter().min_by_key(|&why| rank(why)) {
        // The way looks clear, but it leads through another island, whose own planner knows better.
        Some(Why::Working) => hearsay.unwrap_or(Why::Working),
        cause => cause.unwrap_or(Why::NoPath),
    }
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
    let silent = || layout.silent_member(cell).map(|edge| Why::Silent(name(edge)));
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

fn shortfall(region: &Region, inlet: Way, towards_root: &[Option<Option<Visit>>]) -> Why {
    let mut loading = region.base.clone();
    let onward = std::iter::successors(towards_root[inlet.visit.cell].flatten(), |step| {
        towards_root[step.cell].flatten()
    });
    let Visit { cell, edge: tie, .. } = inlet.visit;
    let via =
        region.layout.domain.edges[region.base.head(region.layout.across(tie, cell)).unwrap_or(tie)].key;
    let foreseen = region.base.counts_on_a_close();
    // The view's own limits name the place that is short; the backup's word only says how much there is.
    let rooms = [u32::MAX, inlet.room];
    for room in rooms {
        loading.clone_from(&region.base);
        for (visit, room) in
            std::iter::once((inlet.visit, room)).chain(onward.clone().map(|step| (step, u32::MAX)))
        {
            match loading.feed(visit, room, region.loads[visit.cell]) {
                Err((at, _)) if region.layout.has(inlet.visit.edge, State::SAGS) => {
                    return Why::BackupShort { via, at, lack: Shortfall::Voltage, foreseen };
                }
                Err((at, lack)) => return Why::BackupShort { via, at, lack, foreseen },
                Ok(()) if region.holder[visit.cell].is_some() => break,
                Ok(()) => {}
            }
        }
    }
    Why::Working
}
