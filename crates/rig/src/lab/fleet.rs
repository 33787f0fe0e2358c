//! The state that the scenario has put each controller in, which a host is told again when it comes back.

use super::downlink::Downlink;
use super::placement::Placement;
use super::waves::Waves;
use crate::messages::{Control, DiskCopy, HostIx, Revised, ToHost};
use larkspur_lab::{Cue, Delivery, DiskHealth, LinkChange, Plant};
use larkspur_mesh::Time;
use larkspur_node::port::Progress;
use larkspur_scenario::Disk;
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::collections::BTreeMap;

/// Each controller's wall clock is wrong by up to a day.
const CLOCK_ERROR_MS: i64 = 86_400_000;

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
    /// What its restart is to find on its disk, until it has started. Its host may be down at the time.
    owed_disk: Option<Disk>,
    revised: Option<Revised>,
}

pub struct Fleet<'a> {
    placement: &'a Placement,
    pub downlink: Downlink<'a>,
    waves: Waves,
    members: Vec<Member>,
    impaired_links: BTreeMap<[usize; 2], LinkChange>,
    /// The disks of time 0, which a host forgets when it goes down.
    pub old_disks: BTreeMap<usize, DiskCopy>,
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
            downlink: Downlink::new(placement, hosts, controllers),
            waves: Waves::new(controllers),
            members: (0..controllers).map(member).collect(),
            impaired_links: BTreeMap::new(),
            old_disks: BTreeMap::new(),
        }
    }

    pub fn state(&self, switch: usize) -> State {
        self.members[switch].state
    }

    pub fn power_on_all(&mut self, plant: &Plant, now: Time) {
        let cores = self.downlink.lines.iter().map(|line| line.as_ref().map_or(1, |line| line.cores));
        let hosts: Vec<_> =
            cores.enumerate().map(|(host, cores)| (self.placement.switches_on(host), cores)).collect();
        self.waves.start(&hosts, now);
        (0..hosts.len()).for_each(|host| self.bring_up(host, plant));
    }

    /// For a host that has come back.
    pub fn power_on(&mut self, host: HostIx, plant: &Plant, now: Time) {
        self.waves.restart(now);
        self.bring_up(host, plant);
    }

    /// Brings a host that has just joined up to date, and starts its controllers.
    fn bring_up(&mut self, host: HostIx, plant: &Plant) {
        let switches = self.placement.switches_on(host);
        switches.iter().for_each(|&switch| self.grant(switch, Progress::default()));
        let impaired =
            self.impaired_links.values().filter(|change| self.placement.host_of(change.from) == host);
        for change in impaired.copied().collect::<Vec<_>>() {
            self.deliver(Delivery::Link(change));
        }
        for &switch in switches {
            if let Some(copy) = self.old_disks.get(&switch) {
                self.downlink.tell(switch, ToHost::OldDisk(switch, copy.clone()));
            }
            if let Some(revised) = self.members[switch].revised.take() {
                self.revise(revised);
            }
            let member = &mut self.members[switch];
            if member.state == State::Paused {
                member.state = State::PausedAndGone;
            }
            let Member { state, disk: health, owed_disk, .. } = *member;
            if health != DiskHealth::default() {
                self.deliver(Delivery::Disk { switch, health });
            }
            if state == State::Running {
                self.waves.wait_for(switch);
                let control = self.start(switch, owed_disk.unwrap_or(Disk::Kept), plant);
                self.downlink.tell(switch, ToHost::Control { switch, control, receipt: None });
            }
        }
    }

    pub fn revise(&mut self, revised: Revised) {
        self.members[revised.switch].revised = Some(revised.clone());
        self.downlink.tell(revised.switch, ToHost::Revise(revised));
    }

    pub fn note_start(&mut self, switch: usize) {
        self.members[switch].owed_disk = None;
    }

    pub fn took(&mut self, switch: usize, progress: Progress) {
        if !self.waves.hold(switch, progress) {
            self.grant(switch, progress);
        }
    }

    fn grant(&mut self, switch: usize, progress: Progress) {
        self.waves.drop_claim(switch);
        self.downlink.set_progress(switch, progress);
    }

    /// Grants the pages and sends the plant's next step, if they are due.
    pub fn show(&mut self, plant: &Plant, now: Time) {
        while let Some((switch, progress)) = self.waves.next_due(now) {
            self.downlink.set_progress(switch, progress);
        }
        self.downlink.step_if_due(plant, now);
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
                self.members[switch].owed_disk = Some(disk);
                self.members[switch].clock_offset_ms -= clock_back.as_millis() as i64;
                return self.set(switch, State::Running, self.start(switch, disk, plant));
            }
            Cue::Deliver(delivery) => self.deliver(delivery),
            Cue::Record(_) | Cue::Plant(_) | Cue::Push { .. } => {}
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
        self.downlink.tell(delivery.switch(), ToHost::Deliver(delivery));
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
            self.waves.stop_waiting_for(switch);
        }
        Some(control)
    }
}
