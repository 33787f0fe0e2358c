//! Every route from a dark section back to a supply, and what stops each.
//!
//! Records reach this controller along the route itself, so all that it shows is fresh unless a controller on the route
//! is silent, and then that silence is a true reason.

use super::backups::Backups;
use super::layout::Layout;
use crate::messages::record::{Beyond, Room, State};
use crate::messages::why::Why;
use larkspur_grid::walk::{Visit, side_at, walk};
use larkspur_grid::{Cell, CellKind, Phases, Reason, Side};
use larkspur_interlock::{Line, Need, Shortfall};
use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// A mesh has too many routes to try, so only the lightest few of each sort go on from a section.
const ROUTES_OF_A_SORT: usize = 3;
/// Word from further away is dropped, or a ring of feeders would keep an old reason alive.
const MOST_TIES: u8 = 4;

/// A route from the root as far as one dark section.
#[derive(Clone, Copy)]
struct Trail {
    cell: usize,
    /// The switch that leads back towards the root, and the trail up to there.
    back: Option<(usize, usize)>,
    watts: u32,
    /// One of its switches is too small for it. Such routes must not crowd out a heavier one that fits.
    is_overloaded: bool,
    /// Those that its sections need, and those that all its switches have.
    phases: [Phases; 2],
    stop: Why,
}

struct Routes<'a> {
    layout: &'a Layout<'a>,
    backups: Backups<'a>,
    trails: Vec<Trail>,
    /// The sections that word can come from, past no silent controller.
    in_touch: Vec<bool>,
}

/// Of two things on one route, the greater is what stops it.
fn gravity(why: Why) -> u8 {
    match why {
        Why::Working => 0,
        // It may be faulted, and then nothing else on the route matters, if word from there can arrive.
        _ if why.is_doubt_on_route() => 6,
        Why::FaultUnheard(_) => 8,
        // A suspect may be healthy, so "no healthy path" needs a dead source or a located fault on every route.
        Why::PastSuspect(_) => 9,
        Why::SourceOff(_) => 10,
        Why::NoPath { fault: Some(_) } => 11,
        _ => match why.reason() {
            Reason::NoCapacity => 1,
            Reason::LowVoltage => 2,
            Reason::SwitchFailed | Reason::Unsafe | Reason::Busy => 4,
            Reason::HeldOpen => 5,
            Reason::Unreachable => 7,
            Reason::NoPath => 12,
        },
    }
}

/// For the choice between routes. One that only a doubt about a crew or a sensor bars may well be clear, and an order would
/// show that. So its doubt says more than what another route lacks.
fn distance_from_clear(why: Why) -> u8 {
    match why {
        Why::Working => 0,
        _ if why.is_presumed_bar() || why.is_doubt_on_route() => 1,
        _ => 1 + gravity(why),
    }
}

/// The nearer wins a draw.
fn graver(nearer: Why, further: Option<Why>) -> Why {
    further.filter(|&further| gravity(further) > gravity(nearer)).unwrap_or(nearer)
}

/// What stops a trail and the rest of its route. Past a silence, the source may be back or the fault repaired.
fn joined(trail: Why, rest: Why) -> Why {
    match (trail, rest) {
        (Why::Silent(_) | Why::FaultUnheard(_), Why::SourceOff(_)) => trail,
        (Why::Silent(_) | Why::FaultUnheard(_), Why::NoPath { fault: Some(at) } | Why::PastSuspect(at)) => {
            Why::FaultUnheard(at)
        }
        _ => graver(trail, Some(rest)),
    }
}

/// Which routes count as being worked on, where nothing is seen to stop them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Clear {
    Any,
    /// Those whose supply has offered enough room, or has yet to say and is seen to have it all the way from its source.
    /// An offer that is too small stops its route, though the room is only booked.
    Offered,
}

/// What stops the most promising route to `root` that carries these phases too, and avoids the barred sections.
pub fn best(layout: &Layout, root: usize, also: Phases, barred: &[bool], clear: Clear) -> Beyond {
    let (backups, mut in_touch) = (Backups::new(layout, root), vec![false; layout.domain.cells.len()]);
    for cell in layout.domain.edges[layout.own].ends.map(usize::from) {
        walk(
            layout.domain,
            Visit { cell, edge: layout.own, from: None },
            &mut in_touch,
            |Visit { cell, .. }, _| !backups.is_live(cell) && layout.passes_word(cell),
        );
    }
    let start = Trail {
        cell: root,
        back: None,
        watts: 0,
        is_overloaded: false,
        phases: [also, Phases::ABC],
        stop: Why::Working,
    };
    Routes { layout, backups, trails: Vec::new(), in_touch }.search(start, barred, clear)
}

impl Routes<'_> {
    fn search(&mut self, start: Trail, barred: &[bool], clear: Clear) -> Beyond {
        let layout = self.layout;
        let mut best = Beyond::near(Why::NoPath { fault: None });
        let rank = |found: &Beyond| match found.why {
            Why::BackupShort { lack: Shortfall::Watts(watts) | Shortfall::Export(watts), .. } => {
                (distance_from_clear(found.why), 0, watts)
            }
            // A shortfall that the connected load shows will outlast it.
            Why::RoomBooked(_) => (distance_from_clear(found.why), u8::MAX, u32::MAX),
            why => (distance_from_clear(why), found.ties, u32::MAX),
        };
        let mut sorts = vec![Vec::new(); layout.domain.cells.len()];
        let mut queue = BinaryHeap::from([self.enter(start)]);
        while let Some(Reverse((.., last))) = queue.pop() {
            let trail @ Trail { cell, phases: [needed, carried], .. } = self.trails[last];
            let sort = (needed, distance_from_clear(trail.stop), trail.is_overloaded);
            let tried = sorts[cell].iter().filter(|&&tried| tried == sort).count();
            if tried == ROUTES_OF_A_SORT || sort.1 > distance_from_clear(best.why) {
                continue;
            }
            sorts[cell].push(sort);
            for edge in layout.members(cell) {
                let (data, far) = (&layout.domain.edges[edge], layout.across(edge, cell));
                let is_backwards = data.one_way && side_at(data, far) == Side::B;
                let comes_back = self.way_back(last).any(|trail| trail.cell == far);
                if !data.phases.contains(needed) || is_backwards || comes_back || barred[far] {
                    continue;
                }
                let stop =
                    graver(trail.stop, layout.stop_at(cell, edge, trail.back.map(|(onward, _)| onward)));
                let carried = carried.intersection(data.phases);
                match self.end_at(last, edge) {
                    None => {
                        let is_overloaded = trail.is_overloaded
                            || trail.watts > Line::feeding(data, side_at(data, cell)).rating_watts;
                        let next = Trail {
                            cell: far,
                            is_overloaded,
                            back: Some((edge, last)),
                            phases: [needed, carried],
                            stop,
                            ..trail
                        };
                        queue.push(self.enter(next));
                    }
                    Some(end) if end.ties <= MOST_TIES && end.phases.contains(needed) => {
                        let found = Beyond {
                            why: if self.is_known_off(far) {
                                graver(stop, Some(end.why))
                            } else {
                                joined(stop, end.why)
                            },
                            phases: carried.intersection(end.phases),
                            ..end
                        };
                        // Its own ask may be what has taken the room.
                        let asked = layout.details[edge].carries.filter(|_| layout.feeds_into(edge, cell));
                        let unasked_watts = trail.watts.saturating_sub(asked.map_or(0, |(_, watts)| watts));
                        let why = match layout.details[edge].room {
                            _ if found.why != Why::Working || clear == Clear::Any => found.why,
                            Some(Room::Watts(room)) if room < unasked_watts => {
                                let supply = self.backups.live.head(far).unwrap_or(edge);
                                layout
                                    .who_may_hold_room(cell)
                                    .unwrap_or(layout.why_offered_less(edge, supply))
                            }
                            Some(Room::Watts(_)) => Why::Working,
                            _ if self.backups.is_all_in_view(far) => Why::Working,
                            _ => continue,
                        };
                        best = std::cmp::min_by_key(best, Beyond { why, ..found }, rank);
                    }
                    Some(_) => {}
                }
            }
        }
        best
    }

    /// A source that a breaker which is in touch reads dark, however silent this route to it is.
    fn is_known_off(&self, cell: usize) -> bool {
        let layout = self.layout;
        let reads_dark = |edge: usize| {
            let fed = layout.across(edge, cell);
            layout.reads_dark(edge, cell) && self.in_touch[fed] && layout.silence_in(fed).is_none()
        };
        matches!(layout.domain.cells[cell].kind, CellKind::Source { .. })
            && layout.members(cell).any(reads_dark)
    }

    /// The rest of the route from this switch on, unless it leads to another dark section in the view.
    fn end_at(&self, last: usize, edge: usize) -> Option<Beyond> {
        let (layout, cell) = (self.layout, self.trails[last].cell);
        let far = layout.across(edge, cell);
        let word = || layout.account(edge, far).beyond.unwrap_or(Beyond::near(Why::Working));
        let from_live = |ban| self.backups.stop(&self.path(last, edge), ban).unwrap_or(Why::Working);
        // What an open switch reads beats what the positions suggest, if it is still reporting.
        let is_reporting =
            self.in_touch[cell] && layout.silence_in(cell).is_none() && !layout.has(edge, State::OPENING);
        let may_be_live = !layout.closed[edge] && (self.backups.is_live(far) || is_reporting);
        let Cell { ref kind, key, .. } = layout.domain.cells[far];
        Some(match (kind, layout.reads_dark(edge, far)) {
            (CellKind::Source { .. }, true) => Beyond::near(Why::SourceOff(key)),
            (CellKind::Outside, true) => Beyond { ties: word().ties + 1, ..word() },
            (CellKind::Outside, false) => {
                Beyond { why: from_live(Some(word().why).filter(|&why| why != Why::Working)), ..word() }
            }
            (CellKind::Section { .. }, is_dark) if is_dark || !may_be_live => return None,
            _ => Beyond { phases: self.backups.phases(far, edge), ..Beyond::near(from_live(None)) },
        })
    }

    /// Adds the trail's last section to it, and returns its place in the queue.
    fn enter(&mut self, mut trail: Trail) -> Reverse<(u8, u32, usize)> {
        let Cell { ref kind, key, .. } = self.layout.domain.cells[trail.cell];
        if let CellKind::Section { phases, .. } = *kind {
            trail.phases[0] = trail.phases[0].union(phases);
        }
        trail.watts = trail.watts.saturating_add(self.layout.load(trail.cell).watts);
        let stop = match self.layout.is_faulted(trail.cell) {
            true if self.in_touch[trail.cell] && self.layout.passes_word(trail.cell) => {
                Some(self.layout.why_no_path_through(trail.cell))
            }
            true => Some(Why::FaultUnheard(key)),
            false if self.layout.is_suspect_behind_hold(trail.cell) => Some(Why::Uncleared(key)),
            false => self.layout.stop_in(trail.cell),
        };
        trail.stop = graver(trail.stop, stop);
        self.trails.push(trail);
        Reverse((gravity(trail.stop), trail.watts, self.trails.len() - 1))
    }

    fn way_back(&self, last: usize) -> impl Iterator<Item = &Trail> {
        std::iter::successors(Some(&self.trails[last]), |trail| Some(&self.trails[trail.back?.1]))
    }

    /// The trail as `inlet` would feed it.
    fn path(&self, last: usize, inlet: usize) -> Vec<(Visit, Need)> {
        let (layout, mut edge) = (self.layout, inlet);
        let step = |&Trail { cell, back, .. }: &Trail| {
            let from = Some(layout.across(edge, cell)).filter(|&from| !layout.is_outside(from));
            let visit = Visit { cell, edge, from };
            edge = back.map_or(edge, |(onward, _)| onward);
            (visit, layout.load(cell))
        };
        self.way_back(last).map(step).collect()
    }
}
