//! The all-knowing planner's problem: the sections that it may switch, and the spare capacity around them.

use crate::world::World;
use crate::world::history::State;
use larkspur_grid::{End, Phases};
use rustc_hash::FxHashMap;

/// A switch that is free to move for this long in a fault's window can be opened or closed in time.
const TIME_TO_ACT_MS: f64 = 1_000.0;

/// A section that the planner may feed or leave dark.
pub struct Node {
    pub section: usize,
    /// What feeding it is worth: its load, or nothing for a section that is only on the way.
    pub value: f64,
    /// The window of the fault that darkened it.
    pub window: [f64; 2],
    pub links: Vec<Link>,
    /// Nodes that are joined by links have the same number.
    pub piece: usize,
}

#[derive(Clone, Copy)]
pub struct Link {
    pub switch: usize,
    /// None for a switch that is stuck closed to something that is not a node.
    pub to: Option<usize>,
    pub stuck_closed: bool,
}

/// A source, or a switch that feeds a section, in a tree of spare capacity.
#[derive(Clone, Copy)]
pub struct Slot {
    pub parent: Option<usize>,
    pub spare_kw: f64,
    pub phases: Phases,
    /// None for a source.
    pub breaker: Option<usize>,
}

/// A switch through which a node could be fed.
#[derive(Clone, Copy)]
pub struct Offer {
    pub from: usize,
    pub switch: usize,
    pub node: usize,
}

#[derive(Default)]
pub struct Area {
    pub nodes: Vec<Node>,
    node_of: FxHashMap<usize, usize>,
    pub slots: Vec<Slot>,
    pub offers: Vec<Offer>,
    slot_of: FxHashMap<End, usize>,
    /// What each breaker carries with every node dark.
    base_kw: FxHashMap<usize, f64>,
    /// The load of all the nodes.
    pub nodes_kw: f64,
}

/// Whether anything could have fed the section in the window.
pub fn may_feed(world: &World, section: usize, window: [f64; 2]) -> bool {
    let bars = [State::BehindHold(section), State::Tagged(section)];
    let was_back = world.is_live(section) && world.circuit.supply[section].since <= window[1];
    (world.is_live(section) || world.causes.stands_from(section) <= window[1])
        && world.history.until(State::Faulted(section)) <= window[0]
        && (was_back || world.history.longest_free(&bars, window) >= TIME_TO_ACT_MS)
}

/// Whether the switch could have been open, and whether it could have been closed.
fn freedom(world: &World, switch: usize, window: [f64; 2]) -> (bool, bool) {
    let moved_at = world.circuit.moved_at[switch];
    let was_closed = world.circuit.closed[switch] != (moved_at > window[1]);
    let mut stuck_by = vec![State::Dead(switch), State::Paused(switch), State::Jammed(switch)];
    let may_open = !was_closed || world.history.longest_free(&stuck_by, window) >= TIME_TO_ACT_MS;
    stuck_by.extend(world.bars_to_closing(switch));
    (may_open, was_closed || world.history.longest_free(&stuck_by, window) >= TIME_TO_ACT_MS)
}

impl Area {
    /// Starts from these sections, each with its value and window, and takes in the dark ones that adjoin them.
    pub fn new(world: &World, sections: impl IntoIterator<Item = (usize, f64, [f64; 2])>) -> Area {
        let mut area = Area::default();
        sections.into_iter().for_each(|(section, value, window)| _ = area.add(section, value, window));
        let mut entries = Vec::new();
        let mut next = 0;
        while let Some(&Node { section, window, .. }) = area.nodes.get(next) {
            for switch in world.boundary(section) {
                let across = world.grid.across(switch, End::Section(section));
                let mut to = across.section().and_then(|across| area.node_of.get(&across).copied());
                // Both ends must see the switch alike, so the earlier node's window decides.
                let (may_open, may_close) =
                    freedom(world, switch, to.map_or(window, |to| area.nodes[to.min(next)].window));
                match across {
                    _ if to.is_some() || !may_close => {}
                    End::Section(across) if !world.is_live(across) => {
                        to = may_feed(world, across, window).then(|| area.add(across, 0.0, window));
                    }
                    End::Source(source) if world.history.touched(State::SourceOff(source), window) => {}
                    _ => entries.extend(world.circuit.is_live(across).then_some((across, switch, next))),
                }
                if may_close && (to.is_some() || !may_open) {
                    area.nodes[next].links.push(Link { switch, to, stuck_closed: !may_open });
                }
            }
            next += 1;
        }
        for (end, switch, node) in entries {
            let from = area.slot(world, end);
            area.offers.extend(from.map(|from| Offer { from, switch, node }));
        }
        area.number_pieces();
        area.nodes_kw = area.nodes.iter().map(|node| world.load_kw(node.section)).sum();
        area
    }

    fn add(&mut self, section: usize, value: f64, window: [f64; 2]) -> usize {
        self.node_of.insert(section, self.nodes.len());
        self.nodes.push(Node { section, value, window, links: Vec::new(), piece: usize::MAX });
        self.nodes.len() - 1
    }

    fn number_pieces(&mut self) {
        for first in 0..self.nodes.len() {
            let mut queue = vec![first];
            while let Some(node) = queue.pop() {
                if self.nodes[node].piece == usize::MAX {
                    self.nodes[node].piece = first;
                    queue.extend(self.nodes[node].links.iter().filter_map(|link| link.to));
                }
            }
        }
    }

    /// Whether the switch is closed in the layout that the planner starts from.
    pub fn is_closed(&self, world: &World, switch: usize) -> bool {
        (world.circuit.closed[switch] || world.circuit.reclosing.contains(&switch))
            && !world.sections_at(switch).any(|section| self.node_of.contains_key(&section))
    }

    fn slot(&mut self, world: &World, end: End) -> Option<usize> {
        if !self.slot_of.contains_key(&end) {
            match end {
                End::Source(source) => self.add_source(world, source),
                End::Section(section) => self.add_tree(world, world.circuit.supply[section].breaker),
            }
        }
        self.slot_of.get(&end).copied()
    }

    fn add_source(&mut self, world: &World, source: usize) {
        let slot = self.slots.len();
        self.slot_of.insert(End::Source(source), slot);
        self.slots.push(Slot {
            parent: None,
            spare_kw: world.limits.capacity_kw(source),
            phases: Phases::ABC,
            breaker: None,
        });
        if self.slots[slot].spare_kw.is_finite() {
            for &breaker in world.grid.members(End::Source(source)) {
                self.add_tree(world, breaker);
                self.slots[slot].spare_kw -= self.base_kw[&breaker];
            }
        }
    }

    fn add_tree(&mut self, world: &World, breaker: usize) {
        let source = self.slot(world, End::Source(world.circuit.flow(breaker).source));
        if self.base_kw.contains_key(&breaker) {
            return;
        }
        let flow = world.grid.flow(breaker, |switch| self.is_closed(world, switch)).ok();
        self.base_kw.insert(breaker, flow.as_ref().map_or(0.0, |flow| flow.kw()));
        let first = self.slots.len();
        for branch in flow.iter().flat_map(|flow| &flow.branches) {
            let parent = branch.parent.map(|parent| first + parent).or(source);
            let above = parent.map_or(Phases::ABC, |parent| self.slots[parent].phases);
            self.slot_of.insert(End::Section(branch.section), self.slots.len());
            self.slots.push(Slot {
                parent,
                spare_kw: world.limits.rating_kw(branch.switch) - branch.kw,
                phases: above.intersection(world.grid.phases_through(branch.switch)),
                breaker: Some(breaker),
            });
        }
    }

    pub fn slots_above(&self, slot: usize) -> impl Iterator<Item = usize> {
        std::iter::successors(Some(slot), |&slot| self.slots[slot].parent)
    }

    pub fn source_spare_kw(&self, source: End) -> f64 {
        self.slots[self.slot_of[&source]].spare_kw
    }
}
