//! Controllers, disks and a lossy network. It checks Durable and Versions on everything that is said.

pub mod grids;
pub mod toy;

use larkspur_grid::{EdgeIx, Grid, Position, Slice};
use larkspur_mesh::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use toy::Toy;

pub const SECRET: Secret = Secret([7; 32]);

pub struct Pole {
    pub slice: Arc<Slice>,
    pub controller: Option<Controller<Toy>>,
    pub position: Position,
    pub disk: Vec<Entry>,
    pub disk_ms: u64,
    pub disk_full: bool,
    pub watermark: u64,
    /// While its switchgear's disk has stalled, the last watermark that was saved.
    pub saved_watermark: Option<u64>,
    pub load_kw: u32,
    flag: Option<Flag>,
    /// It hears nothing, and its clock stands still.
    pub suspended: bool,
    suspended_ms: u64,
    pub events: Vec<(u64, Event)>,
    syncing: Option<(u64, SyncToken)>,
    highest_shown: BTreeMap<String, u64>,
    stirred: bool,
}

#[derive(Clone)]
pub struct Sent {
    pub ms: u64,
    pub from: usize,
    pub to: usize,
    pub bytes: Vec<u8>,
}

pub struct Rig {
    pub poles: Vec<Pole>,
    pub ms: u64,
    pub rng: ChaCha8Rng,
    pub delay_ms: [u64; 2],
    pub loss: f64,
    pub late_share: f64,
    /// The chance that a datagram brings a copy of any earlier one with it.
    pub replay: f64,
    /// Each is delivered to its pole every millisecond, behind all that really arrives.
    pub flood: Vec<(usize, Vec<u8>)>,
    pub radio_kbps: u32,
    pub cuts: BTreeSet<[usize; 2]>,
    pub sent: Vec<Sent>,
    in_flight: BTreeMap<u64, Vec<usize>>,
    synced: BTreeSet<(String, u64)>,
    serial: u64,
}

impl Rig {
    /// Nobody has started yet.
    pub fn new(slices: Vec<Slice>, seed: u64) -> Rig {
        let rng = ChaCha8Rng::seed_from_u64(seed);
        let pole = |slice: Slice| Pole {
            position: slice.edge().normal,
            slice: Arc::new(slice),
            controller: None,
            disk: Vec::new(),
            disk_ms: 2,
            disk_full: false,
            watermark: 0,
            saved_watermark: None,
            load_kw: 0,
            flag: None,
            suspended: false,
            suspended_ms: 0,
            events: Vec::new(),
            syncing: None,
            highest_shown: BTreeMap::new(),
            stirred: false,
        };
        Rig {
            poles: slices.into_iter().map(pole).collect(),
            ms: 0,
            rng,
            delay_ms: [10, 40],
            loss: 0.0,
            late_share: 0.0,
            replay: 0.0,
            flood: Vec::new(),
            radio_kbps: DEFAULT_RADIO_KBPS,
            cuts: BTreeSet::new(),
            sent: Vec::new(),
            in_flight: BTreeMap::new(),
            synced: BTreeSet::new(),
            serial: 0,
        }
    }

    pub fn settled(grid: &Grid, seed: u64) -> Rig {
        let mut rig = Rig::new(grid.slices(), seed);
        rig.start_all();
        rig.run(7_000);
        assert!(rig.agrees());
        rig
    }

    /// The worst network on which the deadlines bind.
    pub fn stormy(self) -> Rig {
        Rig { loss: 0.05, late_share: 0.1, ..self }
    }

    fn clock(&self, pole: usize) -> Time {
        Time((self.ms - self.poles[pole].suspended_ms) * 1000)
    }

    pub fn at(&self, pole: usize) -> &Controller<Toy> {
        self.poles[pole].controller.as_ref().expect("it is running")
    }

    pub fn start_all(&mut self) {
        (0..self.poles.len()).for_each(|pole| self.start(pole));
    }

    pub fn start(&mut self, index: usize) {
        self.kill(index);
        self.serial += 1;
        let (now, pole) = (self.clock(index), &mut self.poles[index]);
        let incarnation = Incarnation(self.serial << 40 | self.rng.random_range(0..1 << 40));
        let boot = Boot { era: 0, incarnation, watermark: pole.watermark, logged: pole.disk.last().copied() };
        let secrets = vec![SECRET; pole.slice.peers().count()];
        let controller = Controller::start(pole.slice.clone(), &secrets, boot, now);
        pole.controller = Some(controller.with_radio_kbps(self.radio_kbps));
    }

    /// Gives a running controller a slice, and starts it afresh if it asks for that.
    pub fn push(&mut self, index: usize, slice: &Slice, secret: Secret) -> Uptake {
        let (now, pole) = (self.clock(index), &mut self.poles[index]);
        let secrets = vec![secret; slice.peers().count()];
        let offer = Offer { slice: Arc::new(slice.clone()), secrets, since: now, needs_new_life: false };
        let uptake = pole.controller.as_mut().expect("it is running").offer(now, &offer, true);
        if matches!(uptake, Uptake::Taken | Uptake::NeedsNewLife) {
            pole.slice = offer.slice;
        }
        // A poll follows every offer.
        pole.stirred = true;
        match uptake {
            Uptake::NeedsNewLife => self.start(index),
            Uptake::Taken => self.allow_one_repeat(index),
            Uptake::Older | Uptake::NotYet => {}
        }
        uptake
    }

    /// Each of its links may bring the last signal once more each way, with the new revision or in a new session.
    fn allow_one_repeat(&mut self, index: usize) {
        for (at, pole) in self.poles.iter_mut().enumerate() {
            let Some(controller) = &mut pole.controller else { continue };
            for (due, other) in controller.protocol_mut().repeats_due.iter_mut().zip(&pole.slice.neighbours) {
                *due += u32::from(at == index || other.id == index.to_string());
            }
        }
    }

    pub fn kill(&mut self, pole: usize) {
        (self.poles[pole].controller, self.poles[pole].syncing) = (None, None);
    }

    pub fn cut(&mut self, a: usize, b: usize) {
        self.cuts.extend([[a, b], [b, a]]);
    }

    pub fn flip(&mut self, pole: usize) {
        let pole = &mut self.poles[pole];
        pole.position = if pole.position == Position::Open { Position::Closed } else { Position::Open };
        pole.stirred = true;
    }

    /// Its switch has carried fault current.
    pub fn raise_alarm(&mut self, pole: usize) {
        (self.poles[pole].flag, self.poles[pole].stirred) = (Some(Flag::Into), true);
    }

    pub fn load(&mut self, pole: usize, kw: u32) {
        (self.poles[pole].load_kw, self.poles[pole].stirred) = (kw, true);
    }

    pub fn order(&mut self, pole: usize, order: Order) {
        self.serial += 1;
        self.order_as(pole, OrderId(self.serial), order);
    }

    pub fn order_as(&mut self, pole: usize, id: OrderId, order: Order) {
        let (now, pole) = (self.clock(pole), &mut self.poles[pole]);
        pole.controller
            .iter_mut()
            .for_each(|controller| controller.handle_order(now, id, order, Asked::at(now)));
        pole.stirred = true;
    }

    pub fn deliver(&mut self, pole: usize, bytes: &[u8]) -> Result<(), Dropped> {
        let (now, pole) = (self.clock(pole), &mut self.poles[pole]);
        pole.stirred = true;
        let running = pole.controller.as_mut().filter(|_| !pole.suspended);
        running.map_or(Ok(()), |controller| controller.handle_datagram(now, bytes))
    }

    pub fn edge(&self, viewer: usize, owner: usize) -> EdgeIx {
        let edges = &self.poles[viewer].slice.domain.edges;
        edges.iter().position(|edge| edge.id == owner.to_string()).unwrap() as EdgeIx
    }

    pub fn neighbour(&self, pole: usize, other: usize) -> usize {
        self.poles[pole]
            .slice
            .neighbours
            .iter()
            .position(|neighbour| neighbour.id == other.to_string())
            .unwrap()
    }

    pub fn shown(&self, viewer: usize, owner: usize) -> Option<Entry> {
        self.at(viewer).shown(self.edge(viewer, owner))
    }

    pub fn heard(&self, pole: usize, from: usize) -> Option<u32> {
        self.at(pole).protocol().heard[self.neighbour(pole, from)].map(|(_, count)| count)
    }

    /// Every running controller shows each running owner's version, and that is its switch's position.
    pub fn agrees(&self) -> bool {
        let running = || (0..self.poles.len()).filter(|&pole| self.poles[pole].controller.is_some());
        running().all(|owner| {
            let own = self.at(owner).own_switch();
            own.map(|own| own.position) == Some(self.poles[owner].position)
                && running().all(|viewer| self.shown(viewer, owner) == own)
        })
    }

    /// How many milliseconds it took.
    #[track_caller]
    pub fn within(&mut self, ms: u64, holds: impl Fn(&Rig) -> bool) -> u64 {
        let began = self.ms;
        loop {
            self.run(1);
            if holds(self) {
                return self.ms - began;
            }
            assert!(self.ms < began + ms, "it did not happen within {ms} ms");
        }
    }

    pub fn run(&mut self, ms: u64) {
        for _ in 0..ms {
            self.ms += 1;
            for sent in self.in_flight.remove(&self.ms).unwrap_or_default() {
                let Sent { to, bytes, .. } = self.sent[sent].clone();
                _ = self.deliver(to, &bytes);
            }
            self.flood.clone().iter().for_each(|(to, bytes)| _ = self.deliver(*to, bytes));
            for pole in 0..self.poles.len() {
                self.poll(pole).into_iter().for_each(|action| self.act(pole, action));
            }
        }
    }

    fn poll(&mut self, pole: usize) -> Vec<Action> {
        let (now, pole, mut actions) = (self.clock(pole), &mut self.poles[pole], Vec::new());
        pole.suspended_ms += u64::from(pole.suspended);
        let Some(controller) = pole.controller.as_mut().filter(|_| !pole.suspended) else { return actions };
        if let Some((_, token)) = pole.syncing.take_if(|(at, _)| *at <= self.ms) {
            pole.stirred = true;
            if pole.disk_full {
                controller.handle_log_failure(now, token);
            } else {
                pole.disk.push(token.entry());
                self.synced.insert((pole.slice.edge().id.clone(), token.entry().version));
                controller.handle_synced(token);
            }
        }
        pole.stirred |= !controller.is_covered();
        controller.hear_saved(pole.saved_watermark.unwrap_or(u64::MAX));
        if std::mem::take(&mut pole.stirred) || controller.next_wake() <= now {
            let mut reading = Reading { load_kw: pole.load_kw, ..reading(pole.position) };
            reading.sides[0].flag = pole.flag;
            controller.poll(now, reading, &mut actions);
        }
        actions
    }

    fn act(&mut self, from: usize, action: Action) {
        let pole = &mut self.poles[from];
        match action {
            Action::Send { to, bytes } => {
                assert!(bytes.len() <= MAX_DATAGRAM);
                let to = pole.slice.peers().nth(to).unwrap().id.parse().unwrap();
                self.sent.push(Sent { ms: self.ms, from, to, bytes });
                if !self.cuts.contains(&[from, to]) && to < self.poles.len() {
                    self.carry(self.sent.len() - 1);
                }
                if self.rng.random_bool(self.replay) {
                    let earlier = self.rng.random_range(0..self.sent.len());
                    self.carry(earlier);
                }
            }
            Action::Command(Command::Move(position)) => (pole.position, pole.stirred) = (position, true),
            Action::Command(command) => panic!("the toy never gives {command:?}"),
            Action::Watermark(watermark) => {
                assert!(std::mem::replace(&mut pole.watermark, watermark) < watermark)
            }
            Action::Append(token) => {
                assert!(pole.syncing.replace((self.ms + pole.disk_ms, token)).is_none());
            }
            Action::Event(event) => {
                if let Event::View { edge, version, .. } = event {
                    let owner = pole.slice.domain.edges[usize::from(edge)].id.clone();
                    let before = pole.highest_shown.insert(owner.clone(), version);
                    assert!(before <= Some(version), "{from} shows {owner} at {version} after {before:?}");
                    assert!(self.synced.contains(&(owner, version)), "shown before it was synced");
                }
                pole.events.push((self.ms, event));
            }
        }
    }

    fn carry(&mut self, sent: usize) {
        let [low, high] = self.delay_ms;
        let delays = if self.rng.random_bool(self.late_share) { high..=800 } else { low..=high };
        if !self.rng.random_bool(self.loss) {
            self.in_flight.entry(self.ms + self.rng.random_range(delays)).or_default().push(sent);
        }
    }
}

pub fn reading(position: Position) -> Reading {
    Reading::resting(Contacts::At(position), true)
}
