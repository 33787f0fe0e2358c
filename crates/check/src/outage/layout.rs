//! A plan being tried: the nodes fed so far, and what more could be.

use super::area::{Area, Offer, Slot};
use crate::world::World;
use larkspur_grid::End;
use rustc_hash::{FxHashMap, FxHashSet};

/// Solving a flow costs about as much as this many looks at each of its sections.
const FLOW_COST: usize = 8;
/// No feeder that keeps its voltage up loses a quarter of what it is sent.
const LOSS_ALLOWANCE: f64 = 1.25;

/// A node and the switch that feeds it.
pub type Feed = (usize, usize);

pub struct Layout<'s> {
    world: &'s World<'s>,
    pub area: Area,
    /// In the order of their slots.
    pub feeds: Vec<Feed>,
    is_fed: Vec<bool>,
    closed: FxHashSet<usize>,
    /// Scratch space: for each node, the most capacity that could be left after feeding it.
    room: Vec<f64>,
    /// Looks at a section so far, which is the search's measure of work.
    pub spent: usize,
}

/// Offers that share no node, and no limit that they could reach, with any others.
pub struct Part {
    /// The one to decide first comes last.
    pub offers: Vec<Offer>,
    /// They can't restore more.
    pub bound_kw: f64,
}

#[derive(Clone, Copy, Default)]
struct Reach {
    value: f64,
    load_kw: f64,
    /// The value that no earlier offer reaches.
    fresh_value: f64,
    has_rival: bool,
}

/// Sets that can be joined, each named by its lowest member.
struct Sets(Vec<usize>);

impl Sets {
    fn name(&self, mut member: usize) -> usize {
        while self.0[member] != member {
            member = self.0[member];
        }
        member
    }

    fn join(&mut self, a: usize, b: usize) {
        let names = [self.name(a), self.name(b)];
        for member in [a, b, names[0], names[1]] {
            self.0[member] = names[0].min(names[1]);
        }
    }
}

impl<'s> Layout<'s> {
    pub fn new(world: &'s World<'s>, area: Area) -> Self {
        let (is_fed, room) = (vec![false; area.nodes.len()], vec![f64::NEG_INFINITY; area.nodes.len()]);
        Layout { world, area, feeds: Vec::new(), is_fed, closed: FxHashSet::default(), room, spent: 0 }
    }

    fn load_kw(&self, node: usize) -> f64 {
        self.world.load_kw(self.area.nodes[node].section)
    }

    pub fn value(&self, feeds: &[Feed]) -> f64 {
        feeds.iter().map(|&(node, _)| self.area.nodes[node].value).sum()
    }

    fn breaker(&self, offer: &Offer) -> usize {
        self.area.slots[offer.from].breaker.unwrap_or(offer.switch)
    }

    fn headroom(&self, offer: &Offer) -> f64 {
        let above = self.area.slots_above(offer.from).map(|slot| self.area.slots[slot].spare_kw);
        above.fold(self.world.limits.rating_kw(offer.switch), f64::min)
    }

    fn draw(&mut self, slot: usize, kw: f64) {
        let mut next = Some(slot);
        while let Some(slot) = next {
            self.area.slots[slot].spare_kw -= kw;
            next = self.area.slots[slot].parent;
        }
    }

    /// Feeds the node, with all that is stuck to it, and adds their onward offers to `offers`.
    /// Returns whether that keeps every limit. Either way, [`Layout::undo`] takes it back.
    pub fn feed(&mut self, offer: Offer, offers: &mut Vec<Offer>) -> bool {
        let mut must = vec![offer];
        while let Some(offer @ Offer { from, switch, node }) = must.pop() {
            let (grid, above) = (self.world.grid, self.area.slots[from]);
            let phases = above.phases.intersection(grid.phases_through(switch));
            let needed = grid.sections()[self.area.nodes[node].section].phases;
            if self.is_fed[node]
                || self.headroom(&offer) < self.load_kw(node)
                || !phases.contains(needed)
                || self.world.limits.is_backwards(switch, self.area.nodes[node].section)
            {
                return false;
            }
            let (slot, spare_kw) = (self.area.slots.len(), self.world.limits.rating_kw(switch));
            self.area.slots.push(Slot {
                parent: Some(from),
                spare_kw,
                phases,
                breaker: Some(self.breaker(&offer)),
            });
            self.draw(slot, self.load_kw(node));
            self.feeds.push((node, switch));
            self.closed.insert(switch);
            self.is_fed[node] = true;
            for link in self.area.nodes[node].links.iter().filter(|link| link.switch != switch) {
                let Some(node) = link.to else { return false };
                if link.stuck_closed { &mut must } else { &mut *offers }.push(Offer {
                    from: slot,
                    switch: link.switch,
                    node,
                });
            }
        }
        !self.world.limits.has_impedances || self.flow_fits(self.breaker(&offer))
    }

    /// Feeds a whole plan that grows from these offers, and returns whether it keeps every limit.
    pub fn replay(&mut self, mut offers: Vec<Offer>, feeds: &[Feed]) -> bool {
        feeds.iter().all(|&(node, switch)| {
            let offer = offers.iter().find(|offer| (offer.node, offer.switch) == (node, switch)).copied();
            self.is_fed[node] || offer.is_some_and(|offer| self.feed(offer, &mut offers))
        })
    }

    /// Goes back to the first `kept` feeds.
    pub fn undo(&mut self, kept: usize) {
        while self.feeds.len() > kept
            && let Some((node, switch)) = self.feeds.pop()
        {
            self.draw(self.area.slots.len() - 1, -self.load_kw(node));
            self.area.slots.pop();
            self.closed.remove(&switch);
            self.is_fed[node] = false;
        }
    }

    /// The slots count no losses, so with impedances each step is checked on solved flows too.
    fn flow_fits(&mut self, breaker: usize) -> bool {
        let Layout { world, area, closed, spent, .. } = self;
        let mut solve = |breaker| {
            let flow = world
                .grid
                .flow(breaker, |switch| closed.contains(&switch) || area.is_closed(world, switch))
                .ok()?;
            *spent += FLOW_COST * flow.branches.len();
            Some(flow)
        };
        let Some(flow) = solve(breaker) else { return false };
        let (source, mut others_kw) = (End::Source(flow.source), 0.0);
        if area.source_spare_kw(source) < (LOSS_ALLOWANCE - 1.0) * area.nodes_kw {
            let others = world.grid.members(source).iter().filter(|&&other| other != breaker);
            others_kw = others.filter_map(|&other| solve(other)).map(|flow| flow.kw()).sum();
        }
        !world.limits.shortfall(&flow, others_kw).any()
    }

    /// The nodes that an offer could feed if it fed only the way to each.
    fn reachable(&mut self, offer: &Offer) -> Vec<usize> {
        let mut queue = vec![(offer.node, self.headroom(offer) - self.load_kw(offer.node))];
        let mut reached = Vec::new();
        while let Some((node, room)) = queue.pop() {
            self.spent += 1;
            if room < 0.0 || room <= self.room[node] || self.is_fed[node] {
                continue;
            }
            reached.extend((self.room[node] < 0.0).then_some(node));
            self.room[node] = room;
            for link in &self.area.nodes[node].links {
                queue.extend(
                    link.to.map(|to| {
                        (to, room.min(self.world.limits.rating_kw(link.switch)) - self.load_kw(to))
                    }),
                );
            }
        }
        reached.iter().for_each(|&node| self.room[node] = f64::NEG_INFINITY);
        reached
    }

    /// Splits the offers that are worth anything into parts that can be planned one at a time.
    pub fn split(&mut self, offers: &[Offer]) -> Vec<Part> {
        let mut sets = Sets((0..offers.len()).collect());
        let mut reaches = vec![Reach::default(); offers.len()];
        let mut first_to_reach: FxHashMap<usize, usize> = FxHashMap::default();
        for (index, offer) in offers.iter().enumerate() {
            for node in self.reachable(offer) {
                let (value, first) =
                    (self.area.nodes[node].value, *first_to_reach.entry(node).or_insert(index));
                reaches[index].value += value;
                reaches[index].load_kw += self.load_kw(node);
                if first == index {
                    reaches[index].fresh_value += value;
                } else {
                    (reaches[index].has_rival, reaches[first].has_rival) = (true, true);
                    sets.join(index, first);
                }
            }
        }
        let mut useful: Vec<usize> = (0..offers.len()).filter(|&index| reaches[index].value > 0.0).collect();
        self.join_at_limits(
            &mut sets,
            useful.iter().map(|&index| (index, &offers[index], reaches[index].load_kw)),
        );
        // Settling first who feeds what is shared leaves plain branches, whose bound is tight.
        let urgency = |index: usize| {
            (reaches[index].has_rival, reaches[index].value.min(self.headroom(&offers[index])).to_bits())
        };
        useful.sort_by_cached_key(|&index| (sets.name(index), urgency(index)));
        let part = |members: &[usize]| {
            let reachable_kw: f64 = members.iter().map(|&index| reaches[index].fresh_value).sum();
            let carried_kw =
                self.most_carried(members.iter().map(|&index| (&offers[index], reaches[index].value)));
            Part {
                offers: members.iter().map(|&index| offers[index]).collect(),
                bound_kw: reachable_kw.min(carried_kw),
            }
        };
        useful.chunk_by(|&a, &b| sets.name(a) == sets.name(b)).map(part).collect()
    }

    /// The area's offers, split into contests: whole islands that share no limit that they could reach.
    pub fn contests(&mut self) -> Vec<Vec<Offer>> {
        let mut sets = Sets((0..self.area.nodes.len()).collect());
        let mut offers = self.area.offers.clone();
        for part in self.split(&offers) {
            let piece = |offer: &Offer| self.area.nodes[offer.node].piece;
            part.offers.iter().for_each(|offer| sets.join(piece(offer), piece(&part.offers[0])));
        }
        let contest = |offer: &Offer| sets.name(self.area.nodes[offer.node].piece);
        offers.sort_by_key(contest);
        offers.chunk_by(|a, b| contest(a) == contest(b)).map(<[Offer]>::to_vec).collect()
    }

    /// Joins the offers that together could draw more than some slot has to spare.
    fn join_at_limits<'o>(
        &mut self,
        sets: &mut Sets,
        demands: impl Iterator<Item = (usize, &'o Offer, f64)>,
    ) {
        let lossy = self.world.limits.has_impedances;
        let mut draws: Vec<(usize, usize, f64)> = Vec::new();
        for (index, offer, load_kw) in demands {
            let kw = load_kw.min(self.headroom(offer)) * if lossy { LOSS_ALLOWANCE } else { 1.0 };
            draws.extend(self.area.slots_above(offer.from).map(|slot| (slot, index, kw)));
        }
        self.spent += draws.len();
        draws.sort_unstable_by_key(|&(slot, index, _)| (slot, index));
        for users in draws.chunk_by(|a, b| a.0 == b.0) {
            let slot = self.area.slots[users[0].0];
            // With impedances, all that one breaker feeds shares its voltage.
            if (lossy && slot.breaker.is_some())
                || users.iter().map(|user| user.2).sum::<f64>() > slot.spare_kw
            {
                users.iter().for_each(|user| sets.join(user.1, users[0].1));
            }
        }
    }

    /// On a tree of limits, filling the offers one after another gives the largest flow.
    fn most_carried<'o>(&mut self, demands: impl Iterator<Item = (&'o Offer, f64)>) -> f64 {
        let mut carried = Vec::new();
        for (offer, kw) in demands {
            let kw = self.headroom(offer).min(kw).max(0.0);
            self.draw(offer.from, kw);
            carried.push((offer.from, kw));
        }
        carried.iter().for_each(|&(slot, kw)| self.draw(slot, -kw));
        carried.iter().map(|(_, kw)| kw).sum()
    }
}
