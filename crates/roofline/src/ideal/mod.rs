//! One central controller on the lab's own plant. It knows the present, and neither the future nor a hidden fault.
//!
//! It serves faults, `open`, `close`, `release`, `hand_open` and `kill`, on grids without impedances or reclosing.

mod moves;
mod orders;
mod planning;

use crate::cone::Cone;
use crate::net::{Forest, NONE, Net};
use crate::search::Search;
use larkspur_grid::{Grid, Position};
use larkspur_lab::{Cue, Delivery, Director, News, Plant};
use larkspur_mesh::{Command, Order, OrderId, Time};
use larkspur_scenario::{Cause, Ev, Record, Scenario};
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, VecDeque};

/// A controller that has been down for longer is taken for dead.
pub const PATIENCE_MS: f64 = 2_000.0;

#[derive(Clone, Copy, Debug)]
pub struct Rules {
    /// News and asks for room take time.
    pub has_radios: bool,
    /// How often load that was just interrupted may be moved.
    pub moves: u32,
    pub priority: bool,
    /// Room that an operator's open frees is kept for the load that it darkened.
    pub keep: bool,
    /// News of a fault stays within the domain of its feeder.
    pub domain: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Why {
    Trip,
    Operator,
    Ours,
}

#[derive(Clone, Copy)]
struct Section {
    /// The switch and the node that last fed it.
    last: [usize; 2],
    why: Why,
    dark_at: f64,
    back_at: f64,
    was_tripped: bool,
    moved: u32,
    /// The fault that last darkened it.
    fault: usize,
}

struct Fault {
    section: usize,
    at: f64,
    is_located: bool,
    /// When each controller can know of it.
    heard: Vec<f64>,
}

struct Pending {
    id: OrderId,
    order: Order,
    since: Option<f64>,
    booked_at: Option<f64>,
    commanded: bool,
}

struct Ideal<'g> {
    grid: &'g Grid,
    net: Net,
    rules: Rules,
    now: f64,
    plant: Plant<'g>,
    director: Director<'g>,
    records: Vec<Record>,
    cone: Option<Cone>,
    search: Search,
    closed: Vec<bool>,
    held: Vec<bool>,
    /// When each switch's travel ends, or ended.
    lands: Vec<f64>,
    travelling: Vec<bool>,
    by_operator: Vec<bool>,
    down_since: Vec<Option<f64>>,
    orders: BTreeMap<usize, VecDeque<Pending>>,
    sections: Vec<Section>,
    hidden: Vec<usize>,
    faults: Vec<Fault>,
    suspect: Vec<bool>,
    live: Forest,
    plan: Forest,
    /// The controllers at which something has just happened.
    triggers: Vec<usize>,
    /// A trip, a verdict, a death or a restart has happened since the last plan.
    shaken: Vec<usize>,
    seen: FxHashMap<usize, planning::Seen>,
    /// For each move that the plan needs, when its controller can know that.
    gates: FxHashMap<(usize, bool), f64>,
    wake: f64,
    alarms: Vec<f64>,
    is_stale: bool,
}

pub fn run(grid: &Grid, scenario: &Scenario, rules: Rules) -> Vec<Record> {
    let (net, switches) = (Net::new(grid), grid.switches().len());
    let live = Forest::grow(&net, |w| grid.is_normally_closed(w));
    let section = |n: usize| Section {
        last: [live.feed[n], live.up[n]],
        why: Why::Trip,
        dark_at: f64::NEG_INFINITY,
        back_at: f64::NEG_INFINITY,
        was_tripped: false,
        moved: 0,
        fault: NONE,
    };
    let mut it = Ideal {
        grid,
        rules,
        now: 0.0,
        plant: Plant::new(grid, scenario.seed),
        director: Director::new(grid, scenario, Time(0)),
        records: (0..switches).map(|by| Record { t: -1.0, ev: Ev::Ready { by } }).collect(),
        cone: rules.has_radios.then(|| Cone::new(grid, scenario)),
        search: Search::new(&net),
        closed: (0..switches).map(|w| grid.is_normally_closed(w)).collect(),
        held: vec![false; switches],
        lands: vec![f64::NEG_INFINITY; switches],
        travelling: vec![false; switches],
        by_operator: vec![false; switches],
        down_since: vec![None; switches],
        orders: BTreeMap::new(),
        sections: (0..net.sections).map(section).collect(),
        hidden: Vec::new(),
        faults: Vec::new(),
        suspect: vec![false; net.links.len()],
        plan: live.clone(),
        live,
        net,
        triggers: Vec::new(),
        shaken: Vec::new(),
        seen: FxHashMap::default(),
        gates: FxHashMap::default(),
        wake: f64::INFINITY,
        alarms: Vec::new(),
        is_stale: false,
    };
    let ms = |time: Option<Time>| time.map_or(f64::INFINITY, |time| time.0 as f64 / 1e3);
    loop {
        let wake = it.alarms.iter().copied().fold(it.wake, f64::min);
        let next = ms(it.director.next_wake()).min(ms(it.plant.next_wake())).min((wake * 1e3).ceil() / 1e3);
        if next > scenario.duration_ms {
            break;
        }
        it.now = next.max(it.now + 0.001).min(next + 0.001);
        it.step();
    }
    it.records.push(Record { t: scenario.duration_ms, ev: Ev::Done });
    it.records
}

impl Ideal<'_> {
    fn time(&self) -> Time {
        Time((self.now * 1e3).round() as u64)
    }

    fn is_closing_or_closed(&self, w: usize) -> bool {
        self.closed[w] || self.travelling[w]
    }

    fn will_be_closed(&self, w: usize) -> bool {
        self.closed[w] != self.travelling[w]
    }

    fn is_opening_for_us(&self, w: usize) -> bool {
        self.closed[w] && self.travelling[w] && !self.by_operator[w]
    }

    fn record(&mut self, ev: Ev) {
        self.records.push(Record { t: self.now, ev });
    }

    fn step(&mut self) {
        let now = self.now;
        self.wake = f64::INFINITY;
        self.is_stale |= self.alarms.extract_if(.., |at| *at <= now + 1e-6).count() > 0;
        let mut cues = Vec::new();
        while self.director.poll(self.time(), self.plant.circuit(), &mut cues) {
            for cue in cues.drain(..) {
                self.take(cue);
            }
        }
        let mut news = News::default();
        self.plant.advance(self.time(), &mut news);
        self.digest(news);
        self.locate();
        for w in self.orders.keys().copied().collect::<Vec<_>>() {
            while self.serve(w) {}
        }
        self.orders.retain(|_, queue| !queue.is_empty());
        if std::mem::take(&mut self.is_stale) {
            self.replan();
        }
        self.execute();
        self.triggers.clear();
    }

    fn alarm(&mut self, at: f64) {
        if !self.alarms.contains(&at) {
            self.alarms.push(at);
        }
    }

    fn touch(&mut self, w: usize) {
        self.triggers.push(w);
        self.is_stale = true;
    }

    fn take(&mut self, cue: Cue) {
        match cue {
            Cue::Record(ev) => self.record(ev),
            Cue::Plant(strike) => {
                if let larkspur_lab::Strike::Fault { section, present: true } = strike {
                    self.hidden.push(section);
                }
                let mut news = News::default();
                self.plant.strike(self.time(), strike, &mut news);
                self.digest(news);
            }
            Cue::Kill { switch } => {
                self.down_since[switch] = Some(if self.now < 1.0 { f64::NEG_INFINITY } else { self.now });
                self.orders.remove(&switch);
                self.alarm(self.now + PATIENCE_MS + 1.0);
                self.shaken.push(switch);
                self.is_stale = true;
            }
            Cue::Restart { switch, .. } => {
                self.down_since[switch] = None;
                self.record(Ev::Ready { by: switch });
                if self.will_be_closed(switch) {
                    self.release(switch);
                }
                self.shaken.push(switch);
                self.touch(switch);
            }
            Cue::Deliver(Delivery::Order { switch, id, order, .. }) => {
                let pending = Pending { id, order, since: None, booked_at: None, commanded: false };
                self.orders.entry(switch).or_default().push_back(pending);
            }
            Cue::Deliver(Delivery::Link(_)) => {}
            other => panic!("the reference controllers don't model {other:?}"),
        }
    }

    fn digest(&mut self, news: News) {
        for ev in news.records {
            match ev {
                Ev::Position { switch, to, cause } => self.moved(switch, to, cause),
                Ev::Latch { switch, .. } => {
                    self.held[switch] = self.plant.reading(switch).hold.is_some();
                    self.travelling[switch] = self.plant.circuit().is_travelling(switch);
                    self.touch(switch);
                }
                _ => {}
            }
            self.record(ev);
        }
    }

    fn moved(&mut self, w: usize, to: Position, cause: Cause) {
        (self.closed[w], self.travelling[w], self.lands[w]) = (to == Position::Closed, false, self.now);
        let live = Forest::grow(&self.net, |w| self.closed[w]);
        let why = match cause {
            Cause::Trip => Why::Trip,
            Cause::Command if !self.by_operator[w] => Why::Ours,
            _ => Why::Operator,
        };
        let went_dark = |n: usize| self.live.is_fed(n) && !live.is_fed(n);
        let fault = self.faults.iter().rposition(|fault| went_dark(fault.section));
        for (n, section) in self.sections.iter_mut().enumerate() {
            if live.is_fed(n) {
                section.last = [live.feed[n], live.up[n]];
                if !self.live.is_fed(n) {
                    section.back_at = self.now;
                }
            } else if self.live.is_fed(n) {
                (section.why, section.dark_at) = (why, self.now);
                match why {
                    Why::Trip => (section.was_tripped, section.moved) = (true, 0),
                    Why::Ours => section.moved += 1,
                    Why::Operator => {}
                }
                section.fault = fault.unwrap_or(NONE);
            }
        }
        self.live = live;
        if why == Why::Trip {
            self.shaken.push(w);
            self.is_stale = true;
        } else if cause == Cause::Hand || to == Position::Closed {
            self.touch(w);
        }
    }

    /// A fault is known once it draws current, as closely as the flags of running controllers tell.
    fn locate(&mut self) {
        let circuit = self.plant.circuit();
        let draws = |n: &mut usize| self.net.links[*n].iter().any(|l| circuit.carries_fault_current(l.0));
        for section in self.hidden.extract_if(.., draws) {
            self.faults.push(Fault { section, at: self.now, is_located: false, heard: Vec::new() });
        }
        if self.faults.iter().all(|fault| fault.is_located) {
            return;
        }
        self.suspect.fill(false);
        for index in 0..self.faults.len() {
            let Fault { section, at, is_located, .. } = self.faults[index];
            let is_unread = |w: usize| self.closed[w] && self.down_since[w].is_some_and(|since| since <= at);
            let zone: Vec<usize> = self.net.island(section, is_unread).iter().map(|it| it.0).collect();
            zone.iter().filter(|&&n| n < self.net.sections).for_each(|&n| self.suspect[n] = true);
            if is_located {
                continue;
            }
            let members: Vec<usize> = zone.iter().flat_map(|&n| &self.net.links[n]).map(|l| l.0).collect();
            if let (Some(cone), true) = (&self.cone, self.faults[index].heard.is_empty()) {
                let near = [self.live.head(section), section].map(|n| self.sections[n].last[0]);
                let may_pass = |w| !self.rules.domain || near.iter().any(|&it| self.grid.in_domain(it, w));
                let known_at = at + cone.current_shows_ms + cone.hop_ms(members[0]);
                self.faults[index].heard = cone.flood(&members, known_at, &may_pass);
            }
            if zone.len() == 1
                && let Some(&by) = members.iter().find(|&&w| self.down_since[w].is_none())
            {
                self.faults[index].is_located = true;
                self.record(Ev::Located { by, section });
            }
        }
    }

    fn command(&mut self, w: usize, command: Command) {
        let mut news = News::default();
        self.plant.command(self.time(), w, command, &mut news);
        self.digest(news);
    }

    fn operate(&mut self, w: usize, to: Position, by_operator: bool) {
        self.command(w, Command::Move(to));
        self.travelling[w] = self.plant.circuit().is_travelling(w);
        (self.lands[w], self.by_operator[w]) = (self.now + self.net.operate_ms[w], by_operator);
        if by_operator {
            self.touch(w);
        }
    }

    fn release(&mut self, w: usize) {
        if let Some(hold) = self.plant.reading(w).hold {
            self.command(w, Command::Release(hold.number));
        }
    }
}
