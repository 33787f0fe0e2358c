//! The conditions in force. Each lasts until the last event that causes it has ended.

use super::{Cue, Delivery, DiskHealth};
use crate::time::millis;
use crate::{LinkChange, Sensor, Strike};
use larkspur_grid::{End, Grid};
use larkspur_scenario::{Action, Disk, DiskState};
use rustc_hash::FxHashMap;
use std::time::Duration;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Condition {
    SourceOff(usize),
    Jammed(usize),
    Sluggish(usize),
    Local(usize),
    RelayTag(usize),
    Blind(usize),
    /// A switch, and the section on that side.
    DeadVoltageSensor(usize, usize),
    Killed(usize),
    Paused(usize),
    DiskSlow(usize),
    DiskFull(usize),
    Cut(usize, usize),
    Slow(usize, usize),
    Lossy(usize, usize),
}

/// A controller that is not running.
#[derive(Clone, Copy)]
enum Down {
    Paused,
    Dead { disk: Disk, clock_back: Duration },
}

#[derive(Default)]
pub struct Conditions {
    /// The events that are causing each.
    causes: FxHashMap<Condition, Vec<Action>>,
    down: FxHashMap<usize, Down>,
}

impl Conditions {
    pub fn is_running(&self, switch: usize) -> bool {
        !self.down.contains_key(&switch)
    }

    pub fn is_dead(&self, switch: usize) -> bool {
        matches!(self.down.get(&switch), Some(Down::Dead { .. }))
    }

    /// Whether it can be given a slice.
    pub fn can_store(&self, switch: usize) -> bool {
        self.is_running(switch) && !self.holds(Condition::DiskFull(switch))
    }

    pub fn is_cut(&self, from: usize, to: usize) -> bool {
        self.holds(Condition::Cut(from, to))
    }

    /// Begins or ends an action's condition.
    pub fn set(&mut self, grid: &Grid, action: Action, begins: bool, cues: &mut Vec<Cue>) {
        match action {
            Action::SourceOff { source } => {
                let on = !self.count(Condition::SourceOff(source), action, begins);
                cues.push(Cue::Plant(Strike::Supply { source, on }));
            }
            Action::Jam { switch } => {
                let jammed = self.count(Condition::Jammed(switch), action, begins);
                cues.push(Cue::Plant(Strike::Jam { switch, jammed }));
            }
            Action::Sluggish { switch, .. } => {
                self.count(Condition::Sluggish(switch), action, begins);
                let delay = self.delay(Condition::Sluggish(switch)).unwrap_or_default();
                cues.push(Cue::Plant(Strike::Sluggish { switch, delay }));
            }
            Action::RelayTag { switch } => {
                let hung = self.count(Condition::RelayTag(switch), action, begins);
                cues.push(Cue::Plant(Strike::RelayTag { switch, hung }));
            }
            Action::Local { switch } => {
                let on = self.count(Condition::Local(switch), action, begins);
                cues.push(Cue::Plant(Strike::Local { switch, on }));
            }
            Action::Blind { switch, .. } => {
                let health = self.count_sensor(Condition::Blind(switch), action, begins);
                cues.push(Cue::Plant(Strike::FlagSensor { switch, health }));
            }
            Action::DeadVoltageSensor { switch, section, .. } => {
                let health = self.count_sensor(Condition::DeadVoltageSensor(switch, section), action, begins);
                let side = grid.side_at(switch, End::Section(section));
                cues.push(Cue::Plant(Strike::VoltageSensor { switch, side, health }));
            }
            Action::Kill { switch, disk, clock_back_ms } => {
                self.count(Condition::Killed(switch), action, begins);
                if begins {
                    self.kill(switch, disk, millis(clock_back_ms), cues);
                }
                self.revive(switch, cues);
            }
            Action::Pause { switch } => {
                if self.count(Condition::Paused(switch), action, begins) && self.is_running(switch) {
                    self.down.insert(switch, Down::Paused);
                    cues.push(Cue::Pause { switch });
                }
                self.revive(switch, cues);
            }
            Action::Cut { between: [a, b], one_way } => {
                for (from, to) in [(a, b), (b, a)].into_iter().take(if one_way { 1 } else { 2 }) {
                    self.count(Condition::Cut(from, to), action, begins);
                    cues.push(self.link(from, to));
                }
            }
            Action::Slow { between: [a, b], .. } | Action::Lossy { between: [a, b], .. } => {
                let condition =
                    if matches!(action, Action::Slow { .. }) { Condition::Slow } else { Condition::Lossy };
                for (from, to) in [(a, b), (b, a)] {
                    self.count(condition(from, to), action, begins);
                    cues.push(self.link(from, to));
                }
            }
            Action::Disk { switch, state, .. } => {
                let (slow, full) = (Condition::DiskSlow(switch), Condition::DiskFull(switch));
                self.count(if state == DiskState::Slow { slow } else { full }, action, begins);
                let health =
                    DiskHealth { delay: self.delay(slow).unwrap_or_default(), full: self.holds(full) };
                cues.push(Cue::Deliver(Delivery::Disk { switch, health }));
            }
            _ => {}
        }
    }

    /// Adds or removes a cause, and returns whether the condition still holds.
    fn count(&mut self, condition: Condition, action: Action, begins: bool) -> bool {
        let causes = self.causes.entry(condition).or_default();
        if begins {
            causes.push(action);
        } else if let Some(index) = causes.iter().position(|cause| *cause == action) {
            causes.swap_remove(index);
        }
        !causes.is_empty()
    }

    /// The failure is known while any of its causes is.
    fn count_sensor(&mut self, condition: Condition, action: Action, begins: bool) -> Sensor {
        if !self.count(condition, action, begins) {
            return Sensor::Sound;
        }
        let is_known = |cause| {
            matches!(cause, Action::Blind { known: true, .. } | Action::DeadVoltageSensor { known: true, .. })
        };
        Sensor::Failed { known: self.causes(condition).any(is_known) }
    }

    fn causes(&self, condition: Condition) -> impl Iterator<Item = Action> {
        self.causes.get(&condition).into_iter().flatten().copied()
    }

    fn delay(&self, condition: Condition) -> Option<Duration> {
        let delay = |cause| match cause {
            Action::Slow { delay_ms, .. }
            | Action::Disk { delay_ms, .. }
            | Action::Sluggish { delay_ms, .. } => Some(millis(delay_ms)),
            _ => None,
        };
        self.causes(condition).filter_map(delay).max()
    }

    fn holds(&self, condition: Condition) -> bool {
        self.causes(condition).next().is_some()
    }

    fn link(&self, from: usize, to: usize) -> Cue {
        let (cut, slow) = (self.holds(Condition::Cut(from, to)), self.delay(Condition::Slow(from, to)));
        let losses = self.causes(Condition::Lossy(from, to)).filter_map(|cause| match cause {
            Action::Lossy { loss, burst_ms, .. } => Some((loss, burst_ms)),
            _ => None,
        });
        let lossy = losses.max_by(|a, b| a.0.total_cmp(&b.0));
        Cue::Deliver(Delivery::Link(LinkChange { from, to, cut, slow, lossy }))
    }

    /// Overlapping kills make one restart, with the last disk that was not kept.
    fn kill(&mut self, switch: usize, disk: Disk, clock_back: Duration, cues: &mut Vec<Cue>) {
        let (disk, clock_back) = match self.down.get(&switch) {
            Some(&Down::Dead { disk: earlier, clock_back: stepped }) => {
                (if disk == Disk::Kept { earlier } else { disk }, stepped + clock_back)
            }
            _ => {
                cues.push(Cue::Kill { switch });
                (disk, clock_back)
            }
        };
        self.down.insert(switch, Down::Dead { disk, clock_back });
    }

    fn revive(&mut self, switch: usize, cues: &mut Vec<Cue>) {
        if !self.holds(Condition::Killed(switch)) && !self.holds(Condition::Paused(switch)) {
            cues.extend(self.down.remove(&switch).map(|down| match down {
                Down::Paused => Cue::Resume { switch },
                Down::Dead { disk, clock_back } => Cue::Restart { switch, disk, clock_back },
            }));
        }
    }
}
