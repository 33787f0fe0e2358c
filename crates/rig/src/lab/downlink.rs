//! What the lab sends its hosts: the plant's steps, on a beat, and the messages that follow each.

use super::line::Line;
use super::placement::Placement;
use crate::messages::{HostIx, PlantStep, ToHost, beat};
use larkspur_lab::Plant;
use larkspur_mesh::Time;
use larkspur_node::port::Progress;

pub struct Downlink<'a> {
    placement: &'a Placement,
    pub lines: Vec<Option<Line>>,
    /// For each switch, how far through its commands the plant is.
    progress: Vec<Progress>,
    /// The switches whose pages are out of date.
    stale: Vec<usize>,
    steps: u64,
    /// No step is sent before this, and whether some line has messages waiting for it.
    next_beat: Time,
    has_waiting: bool,
}

impl<'a> Downlink<'a> {
    pub fn new(placement: &'a Placement, hosts: usize, controllers: usize) -> Downlink<'a> {
        Downlink {
            placement,
            lines: (0..hosts).map(|_| None).collect(),
            progress: vec![Progress::default(); controllers],
            stale: Vec::new(),
            steps: 0,
            next_beat: Time(0),
            has_waiting: false,
        }
    }

    pub fn is_current(&self, host: HostIx, line: u32) -> bool {
        self.lines[host].as_ref().is_some_and(|current| current.number == line)
    }

    pub fn set_progress(&mut self, switch: usize, progress: Progress) {
        self.progress[switch] = progress;
        self.stale.push(switch);
    }

    pub fn readings_changed(&mut self, switches: &mut Vec<usize>) {
        self.stale.append(switches);
    }

    /// When there is next a step to send.
    pub fn next_wake(&self) -> Option<Time> {
        (self.has_waiting || !self.stale.is_empty()).then_some(self.next_beat)
    }

    pub fn step_if_due(&mut self, plant: &Plant, now: Time) {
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
            let reading = plant.reading(switch);
            readings[self.placement.host_of(switch)].push((switch, reading, self.progress[switch]));
        }
        for (line, readings) in self.lines.iter_mut().zip(readings) {
            if let Some(line) = line {
                let step = ToHost::Plant(PlantStep { number: self.steps, at: now, readings });
                line.outbox.send_together(std::iter::once(step).chain(line.waiting.drain(..)).collect());
            }
        }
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
}
