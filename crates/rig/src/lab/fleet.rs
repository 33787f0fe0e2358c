//! The hosts as the lab commands them, and all that one needs to be told when it comes back.

use super::keeper::Line;
use super::placement::Placement;
use crate::messages::{Control, HostIx, PlantStep, ToHost, beat};
use larkspur_lab::{Cue, Delivery, DiskHealth, LinkChange, Plant};
use larkspur_mesh::Time;
use larkspur_node::port::Progress;
use larkspur_scenario::Disk;
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::collections::BTreeMap;
use std::time::Duration;

/// Each controller's wall clock is wrong by up to a day.
const CLOCK_ERROR_MS: i64 = 86_400_000;

/// How long controllers that were quick to start wait for the rest.
const LONGEST_START_SPREAD: Duration = Duration::from_secs(30);
const LONGEST_RESTART_SPREAD: Duration = Duration::from_secs(1);
const WAVE_CONTROLLERS_PER_CORE: usize = 100;
const WAVE_GAP: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum State {
    #[default]
    Running,
    Paused,
    /// Its host restarted during its pause, so there is no process to resume.
    PausedAndGone,
    Dead,
}

#[derive(Default)]
struct Member {
    state: State,
    clock_offset_ms: i64,
    disk: DiskHealth,
    /// How far through its commands the plant is.
    progress: Progress,
    /// Its process has been started and has yet to claim its page.
    awaited: bool,
    wave: usize,
}

pub struct Fleet<'a> {
    placement: &'a Placement,
    pub lines: Vec<Option<Line>>,
    members: Vec<Member>,
    impaired_links: BTreeMap<[usize; 2], LinkChange>,
    /// The switches whose pages are out of date.
    stale: Vec<usize>,
    steps: u64,
    /// No step is sent before this, and whether some line has messages waiting for it.
    next_beat: Time,
    has_waiting: bool,
    /// Controllers that are powered on together get their pages together, however long it takes to start them all.
    /// If some ran while others were still being started, the views would be flooded over and over.
    /// By wave and switch.
    claims: BTreeMap<(usize, usize), Progress>,
    first_wave: Option<Time>,
    awaited: usize,
    grant_by: Time,
}

impl<'a> Fleet<'a> {
    pub fn new(placement: &'a Placement, hosts: usize, controllers: usize, seed: u64) -> Fleet<'a> {
        let mut rng = StdRng::seed_from_u64(seed);
        let member = |_| Member {
            clock_offset_ms: rng.random_range(-CLOCK_ERROR_MS..CLOCK_ERROR_MS),
            ..Member::default()
        };
        Fleet {
            placement,
            lines: (0..hosts).map(|_| None).collect(),
            members: (0..controllers).map(member).collect(),
            impaired_links: BTreeMap::new(),
            stale: Vec::new(),
            steps: 0,
            next_beat: Time(0),
            has_waiting: false,
            claims: BTreeMap::new(),
            first_wave: None,
            awaited: 0,
            grant_by: Time(0),
        }
    }

    pub fn state(&self, switch: usize) -> State {
        self.members[switch].state
    }

    pub fn is_current(&self, host: HostIx, line: u32) -> bool {
        self.lines[host].as_ref().is_some_and(|current| current.number == line)
    }

    /// Starts the whole fleet, one region after another if the hosts are too small for it all at once. A machine
    /// that can't keep up makes neighbours seem silent, and their probes then keep it from ever catching up.
    pub fn power_on_all(&mut self, plant: &Plant, now: Time) {
        let hosts = 0..self.lines.len();
        let needed = |host: HostIx| {
            let cores = self.lines[host].as_ref().map_or(1, |line| line.cores.max(1));
            self.placement.switches_on(host).len().div_ceil(cores * WAVE_CONTROLLERS_PER_CORE)
        };
        let waves = hosts.clone().map(needed).max().unwrap_or(1);
        for host in hosts {
            let switches = self.placement.switches_on(host);
            for (place, &switch) in switches.iter().enumerate() {
                self.members[switch].wave = place * waves / switches.len();
            }
            self.power_on(host, plant, now);
        }
        self.grant_by = now + LONGEST_START_SPREAD;
        self.first_wave = None;
    }

    /// Brings a host that has just joined up to date, and starts its controllers.
    pub fn power_on(&mut self, host: HostIx, plant: &Plant, now: Time) {
        self.grant_by = now + LONGEST_RESTART_SPREAD;
        let switches = self.placement.switches_on(host);
        switches.iter().for_each(|&switch| self.grant(switch, Progress::default()));
        let impaired =
            self.impaired_links.values().filter(|change| self.placement.host_of(change.from) == host);
        for change in impaired.copied().collect::<Vec<_>>() {
            self.deliver(Delivery::Link(change));
        }
        for &switch in switches {
            let member = &mut self.members[switch];
            if member.state == State::Paused {
                member.state = State::PausedAndGone;
            }
            let Member { state, disk: health, .. } = *member;
            if health != DiskHealth::default() {
                self.deliver(Delivery::Disk { switch, health });
            }
            if state == State::Running {
                self.awaited += usize::from(!std::mem::replace(&mut self.members[switch].awaited, true));
                let control = self.start(switch, Disk::Kept, plant);
                self.tell(switch, ToHost::Control { switch, control, receipt: None });
            }
        }
    }

    pub fn took(&mut self, switch: usize, progress: Progress) {
        if std::mem::take(&mut self.members[switch].awaited) {
            self.awaited -= 1;
            self.claims.insert((self.members[switch].wave, switch), progress);
        } else {
            self.grant(switch, progress);
        }
    }

    fn grant(&mut self, switch: usize, progress: Progress) {
        self.claims.remove(&(self.members[switch].wave, switch));
        self.members[switch].progress = progress;
        self.stale.push(switch);
    }

    pub fn readings_changed(&mut self, switches: &mut Vec<usize>) {
        self.stale.append(switches);
    }

    /// When there is next a step to send.
    pub fn next_wake(&self) -> Option<Time> {
        (self.has_waiting || !self.stale.is_empty()).then_some(self.next_beat)
    }

    /// Sends the plant's next step, if one is due.
    pub fn show(&mut self, plant: &Plant, now: Time) {
        if self.awaited == 0 || now >= self.grant_by {
            let waited = now - *self.first_wave.get_or_insert(now);
            while let Some((&(wave, switch), &progress)) = self.claims.first_key_value()
                && waited >= WAVE_GAP * wave as u32
            {
                self.grant(switch, progress);
            }
        }
        if self.next_wake().is_some_and(|wake| wake <= now) {
            self.step(plant, now);
        }
    }

    /// Sends a step even if it is empty: it keeps the hosts' clocks in time, and tells them that the lab is there.
    pub fn step(&mut self, plant: &Plant, now: Time) {
        self.steps += 1;
        (self.next_beat, self.has_waiting) = (now + beat(self.lines.len()), false);
        self.stale.sort_unstable();
        self.stale.dedup();
        let mut readings = vec![Vec::new(); self.lines.len()];
        for switch in self.stale.drain(..) {
            readings[self.placement.host_of(switch)].push((
                switch,
                plant.reading(switch),
                self.members[switch].progress,
            ));
        }
        for (line, readings) in self.lines.iter_mut().zip(readings) {
            if let Some(line) = line {
                let step = ToHost::Plant(PlantStep { number: self.steps, at: now, readings });
                line.outbox.send_together(std::iter::once(step).chain(line.waiting.drain(..)).collect());
            }
        }
    }

    /// Passes a cue on to its host. One that starts or stops a process is returned instead.
    pub fn follow(&mut self, cue: Cue, plant: &Plant) -> Option<Control> {
        match cue {
            Cue::Kill { switch } => return self.set(switch, State::Dead, Control::Kill),
            Cue::Pause { switch } => return self.set(switch, State::Paused, Control::Pause),
            Cue::Resume { switch } if self.state(switch) == State::Paused => {
                return self.set(switch, State::Running, Control::Resume);
            }
            Cue::Resume { switch } => {
                return self.set(switch, State::Running, self.start(switch, Disk::Kept, plant));
            }
            Cue::Restart { switch, disk, clock_back } => {
                self.members[switch].clock_offset_ms -= clock_back.as_millis() as i64;
                return self.set(switch, State::Running, self.start(switch, disk, plant));
            }
            Cue::Deliver(delivery) => self.deliver(delivery),
            Cue::Record(_) | Cue::Plant(_) => {}
        }
        None
    }

    /// Keeps note of what lasts, in case the host has to be told again.
    fn deliver(&mut self, delivery: Delivery) {
        match delivery {
            Delivery::Link(change) if change.is_impaired() => {
                self.impaired_links.insert([change.from, change.to], change);
            }
            Delivery::Link(change) => drop(self.impaired_links.remove(&[change.from, change.to])),
            Delivery::Disk { switch, health } => self.members[switch].disk = health,
            Delivery::Order { .. } => {}
        }
        self.tell(delivery.switch(), ToHost::Deliver(delivery));
    }

    /// The message follows the plant's next step, so it never overtakes a reading. It is lost if the host is away.
    pub fn tell(&mut self, switch: usize, message: ToHost) {
        if let Some(line) = &mut self.lines[self.placement.host_of(switch)] {
            line.waiting.push(message);
            self.has_waiting = true;
        }
    }

    pub fn tell_all(&mut self, message: impl Fn(HostIx) -> ToHost) {
        for (host, line) in self.lines.iter_mut().enumerate() {
            line.iter_mut().for_each(|line| line.waiting.push(message(host)));
        }
        self.has_waiting = true;
    }

    /// It bears the switchgear's watermark, since a page is lost with its host.
    fn start(&self, switch: usize, disk: Disk, plant: &Plant) -> Control {
        let clock_offset_ms = self.members[switch].clock_offset_ms;
        Control::Start { disk, clock_offset_ms, watermark: plant.watermark(switch) }
    }

    fn set(&mut self, switch: usize, state: State, control: Control) -> Option<Control> {
        self.members[switch].state = state;
        if state != State::Running {
            // It won't claim its page, and the rest of its host must not wait for it.
            self.awaited -= usize::from(std::mem::take(&mut self.members[switch].awaited));
        }
        Some(control)
    }
}
