//! The operator who bypasses dead controllers and puts them back. It decides as `ask` does, from what it could be told.

use super::conditions::Conditions;
use super::courier::Courier;
use super::{Cue, Director, Due};
use crate::{Circuit, Strike};
use larkspur_grid::bypassing::{Findings, Objection};
use larkspur_grid::{End, Grid, GridFile, Position, Side, Slice, number_slices};
use larkspur_mesh::Time;
use larkspur_scenario::{Action, Ev, Latch, Record};
use rustc_hash::{FxHashMap, FxHashSet};
use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

#[derive(Clone, Copy)]
pub struct Order {
    pub switch: usize,
    /// Otherwise it ends one.
    pub is_bypass: bool,
    pub is_made_safe: bool,
}

pub struct Bypasses<'g> {
    /// The run's grid, whose indexes are used here.
    real: &'g Grid,
    /// The grid that the controllers are given.
    current: Cow<'g, Grid>,
    /// Those of one instant make one revision.
    pub orders: Vec<Order>,
    revision: u64,
    /// Of the current grid, once it has changed.
    slices: Vec<Arc<Slice>>,
    /// What each controller last told of its switch, where that has moved. None while it is moving.
    last_heard: FxHashMap<usize, Option<Position>>,
    /// The switches that are manual, or that some controller may still take as manual.
    manual: FxHashSet<usize>,
    /// The switches whose controllers last told of a hold.
    held: FxHashSet<usize>,
    /// When each controller that has restarted was ready again, and when each that is down stopped.
    ready_at: FxHashMap<usize, f64>,
    stopped_at: FxHashMap<usize, f64>,
    /// The ids of the real sections that a bypass or its end has tagged, each with its revision.
    tagged_at: Vec<(&'g str, u64)>,
    /// The switches whose controllers last told of a relay's own tag.
    relay_tagged: FxHashSet<usize>,
    /// The ordered tags that each controller last told of, by switch and section.
    tags: FxHashSet<(usize, usize)>,
    /// Of the latest record.
    now_ms: f64,
    /// When each switch was last commanded.
    commanded_at: FxHashMap<usize, f64>,
}

impl<'g> Bypasses<'g> {
    pub fn new(grid: &'g Grid) -> Self {
        let (orders, slices, last_heard, manual, held, ready_at, stopped_at, tagged_at) = Default::default();
        let current = Cow::Borrowed(grid);
        Bypasses {
            real: grid,
            current,
            orders,
            revision: 0,
            slices,
            last_heard,
            manual,
            held,
            ready_at,
            stopped_at,
            tagged_at,
            relay_tagged: Default::default(),
            commanded_at: Default::default(),
            tags: Default::default(),
            now_ms: 0.0,
        }
    }

    pub fn observe(&mut self, record: &Record, conditions: &Conditions) {
        self.now_ms = record.t;
        match record.ev {
            Ev::HotLine { switch, section, set } => {
                _ = if set {
                    self.tags.insert((switch, section))
                } else {
                    self.tags.remove(&(switch, section))
                }
            }
            Ev::Latch { switch, latch: Latch::Hold, set } if conditions.is_running(switch) => {
                _ = if set { self.held.insert(switch) } else { self.held.remove(&switch) }
            }
            Ev::Recovered { by, .. } => _ = self.ready_at.insert(by, f64::INFINITY),
            Ev::Ready { by } => _ = self.ready_at.insert(by, record.t),
            Ev::Event(ref event) if matches!(event.action, Action::Kill { .. } | Action::Pause { .. }) => {
                self.stopped_at.entry(event.action.subject()).or_insert(record.t);
            }
            Ev::Event(ref event) if matches!(event.action, Action::RelayTag { .. }) => {
                self.relay_tagged
                    .extend(Some(event.action.subject()).filter(|&it| conditions.is_running(it)));
            }
            Ev::End(ref event) if conditions.is_running(event.action.subject()) => {
                self.stopped_at.remove(&event.action.subject());
                if let Action::RelayTag { switch } = event.action {
                    self.relay_tagged.remove(&switch);
                }
            }
            Ev::Ack { by, position, .. } => _ = self.last_heard.insert(by, Some(position)),
            Ev::Command { switch, to } if self.last_heard(switch) != Some(to) => {
                self.last_heard.insert(switch, None);
                self.commanded_at.insert(switch, record.t);
            }
            _ => {}
        }
    }

    fn last_heard(&self, switch: usize) -> Option<Position> {
        *self.last_heard.get(&switch).unwrap_or(&Some(self.real.switches()[switch].normal))
    }

    /// The section, and those that some controller may take as one with it.
    pub fn parts(&self, section: usize) -> Vec<usize> {
        self.real.joined(section, |switch| self.manual.contains(&switch))
    }

    /// A switch that is back in service is manual to nobody once the controllers round it have their slices.
    fn settle(&mut self, courier: &Courier) {
        let is_awaited = |switch: usize| {
            let ends = self.real.ends(switch).into_iter().filter_map(End::section);
            let mut members =
                ends.flat_map(|end| self.parts(end)).flat_map(|it| self.real.members(End::Section(it)));
            members.any(|&member| courier.is_awaited(member))
        };
        self.manual =
            self.manual.iter().copied().filter(|&it| self.is_bypassed(it) || is_awaited(it)).collect();
    }

    fn id(&self, switch: usize) -> &'g str {
        &self.real.switches()[switch].id
    }

    pub fn is_bypassed(&self, switch: usize) -> bool {
        self.current.manual_switch(self.id(switch)).is_some()
    }

    /// `switch` is of the current grid.
    fn in_the_run(&self, switch: usize) -> usize {
        self.real.switch_index(&self.current.switches()[switch].id).expect("a bypass adds no switch")
    }

    fn judge(&self, order: Order, circuit: &Circuit, conditions: &Conditions) -> Result<(), Objection> {
        let Order { switch, is_made_safe, .. } = order;
        let site = self.current.site(self.id(switch)).expect("the file keeps every switch");
        let shows_voltage = |member: usize, side: Side| {
            let member = self.in_the_run(member);
            conditions.is_running(member) && circuit.reading(member).sides[side].live
        };
        let mut members = site.members.iter().flatten().map(|&(member, _)| self.in_the_run(member));
        let findings = Findings {
            is_heard: conditions.is_running(switch),
            position: if is_made_safe { Some(circuit.position(switch)) } else { self.last_heard(switch) },
            is_live_on_both_sides: site.is_live(shows_voltage),
            has_fault_current: members.any(|it| conditions.is_running(it) && circuit.points(it).pickup),
            is_made_safe,
        };
        if !order.is_bypass {
            return findings.allow_unbypass(site.switch);
        }
        findings.allow_bypass(site.switch)?;
        // `ask` waits this out. An event has its own time, so it is refused.
        let lands_by_ms = self.commanded_at.get(&switch).map(|at| at + site.longest_move_ms());
        if self.last_heard(switch).is_none() && lands_by_ms > Some(self.now_ms) {
            return Err(Objection::MayBeMoving);
        }
        site.check_radios(|from, to| !conditions.is_cut(self.in_the_run(from), self.in_the_run(to)))
    }

    /// The ids of the real sections that the order is to tag.
    fn to_tag(&self, Order { switch, is_bypass, .. }: Order, conditions: &Conditions) -> Vec<&'g str> {
        if !is_bypass {
            return self.real.switches()[switch].ends.iter().map(String::as_str).collect();
        }
        let site = self.current.site(self.id(switch)).expect("the file keeps every switch");
        let is_held = self.held.contains(&switch) || self.relay_tagged.contains(&switch);
        let is_guarded = self
            .real
            .ends(switch)
            .map(|end| is_held || end.section().is_some_and(|it| self.tags.contains(&(switch, it))));
        let can_vouch = |member: usize| {
            let member = self.in_the_run(member);
            conditions.is_running(member) && self.ready_at.get(&member) < self.stopped_at.get(&switch)
        };
        let sides = site.sides_to_tag(is_guarded, can_vouch).into_iter();
        sides.map(|side| self.real.switches()[switch].ends[side].as_str()).collect()
    }

    fn tagged_at(&self, slice: &Slice) -> BTreeMap<String, u64> {
        let own = slice.edge().ends.map(|cell| &slice.domain.cells[usize::from(cell)].id);
        let dated = self.tagged_at.iter().filter_map(|&(part, revision)| {
            Some((&self.current.sections()[self.current.section_holding(part)?].id, revision))
        });
        // A later date takes the place of an earlier one.
        dated.filter(|(id, _)| own.contains(id)).map(|(id, revision)| (id.clone(), revision)).collect()
    }

    /// Changes the grid by as many of these orders, all of one kind, as leave it valid.
    fn apply(&mut self, orders: &[Order], cues: &mut Vec<Cue>) {
        let ids = Vec::from_iter(orders.iter().map(|order| self.id(order.switch)));
        match (self.current.with_manual(&ids, orders[0].is_bypass), orders) {
            (Ok(grid), _) => {
                self.current = Cow::Owned(grid);
                for &Order { switch, is_bypass, is_made_safe } in orders {
                    self.manual.insert(switch);
                    let locked = is_bypass && is_made_safe;
                    cues.push(Cue::Record(Ev::Manual { switch, set: is_bypass, made_safe: locked }));
                    cues.push(Cue::Plant(Strike::Lock { switch, locked }));
                }
            }
            (Err(objection), &[order]) => cues.push(refusal(order, objection)),
            (Err(_), _) => orders.chunks(orders.len().div_ceil(2)).for_each(|half| self.apply(half, cues)),
        }
    }

    /// Numbers the current grid's slices, and returns those that are new.
    fn revise(&mut self) -> Vec<(usize, Arc<Slice>)> {
        if self.slices.is_empty() {
            self.slices = self.real.slices().into_iter().map(Arc::new).collect();
        }
        self.revision += 1;
        let mut slices = self.current.slices();
        self.current.retire(&mut slices, self.slices.iter().map(Arc::as_ref));
        number_slices(&mut slices, self.slices.iter().map(Arc::as_ref), self.revision, false);
        self.slices = slices.into_iter().map(Arc::new).collect();
        let new = self.slices.iter().enumerate().filter(|(_, slice)| slice.revision == self.revision);
        new.map(|(switch, slice)| (self.in_the_run(switch), slice.clone())).collect()
    }
}

fn refusal(order: Order, objection: Objection) -> Cue {
    Cue::Record(Ev::ManualRefused { switch: order.switch, detail: objection.to_string().into() })
}

impl Director<'_> {
    /// The grid as the controllers are to know it, with its bypasses.
    pub fn current_grid(&self) -> &Grid {
        &self.bypasses.current
    }

    /// The revision that each controller should run, by id. There are none until the grid has changed.
    pub fn revisions(&self) -> impl Iterator<Item = (String, u64)> {
        let ids = self.bypasses.current.switches().iter().map(|switch| switch.id.clone());
        ids.zip(self.bypasses.slices.iter().map(|slice| slice.revision))
    }

    /// Makes a revision with this grid's loads. Returns a push for every controller, which the caller is to carry.
    pub fn revise_loads(&mut self, grid: &Grid) -> Result<Vec<Cue>, String> {
        let (bypasses, new) = (&mut self.bypasses, grid.file());
        let mut file = bypasses.current.file().clone();
        for (section, new) in file.sections.iter_mut().zip(&new.sections) {
            section.load_kw = new.load_kw;
        }
        if *new != (GridFile { sections: file.sections.clone(), ..bypasses.real.file().clone() }) {
            return Err("it differs from the cluster's first grid in more than load_kw".into());
        }
        bypasses.current = Cow::Owned(Grid::new(file).map_err(|cause| cause.to_string())?);
        bypasses.revise();
        let push = |(switch, slice): (usize, &Arc<Slice>)| Cue::Push {
            switch: bypasses.in_the_run(switch),
            tagged_at: bypasses.tagged_at(slice),
            slice: slice.clone(),
        };
        Ok(bypasses.slices.iter().enumerate().map(push).collect())
    }

    pub(super) fn decide_bypasses(&mut self, now: Time, circuit: &Circuit, cues: &mut Vec<Cue>) {
        let orders = std::mem::take(&mut self.bypasses.orders);
        let mut has_changed = false;
        for alike in orders.chunk_by(|one, other| one.is_bypass == other.is_bypass) {
            let mut allowed = Vec::new();
            for &order in alike {
                match self.bypasses.judge(order, circuit, &self.conditions) {
                    Ok(()) => allowed.push(order),
                    Err(objection) => cues.push(refusal(order, objection)),
                }
            }
            if !allowed.is_empty() {
                let bypasses = &mut self.bypasses;
                let to_tag = |&order: &Order| (order, bypasses.to_tag(order, &self.conditions));
                let mut tags = Vec::from_iter(allowed.iter().map(to_tag));
                bypasses.apply(&allowed, cues);
                tags.retain(|(order, _)| bypasses.is_bypassed(order.switch) == order.is_bypass);
                let (parts, revision) =
                    (tags.into_iter().flat_map(|(_, parts)| parts), bypasses.revision + 1);
                bypasses.tagged_at.extend(parts.map(|part| (part, revision)));
                has_changed = true;
            }
        }
        for (switch, slice) in if has_changed { self.bypasses.revise() } else { Vec::new() } {
            let tagged_at = self.bypasses.tagged_at(&slice);
            if self.courier.send(switch, slice, tagged_at, cues) {
                self.agenda.push(now, Due::Slice(switch));
            }
        }
    }

    pub(super) fn carry_slice(&mut self, now: Time, switch: usize, cues: &mut Vec<Cue>) {
        match self.courier.carry(now, switch, self.conditions.can_store(switch), cues) {
            Some(next) => self.agenda.push(next, Due::Slice(switch)),
            None => self.bypasses.settle(&self.courier),
        }
    }
}
