//! What the lab does when a host joins, speaks or leaves.

use super::World;
use crate::error::{Error, Result};
use crate::host::FREEZE;
use crate::lab::line::Line;
use crate::lab::start_up::StartUp;
use crate::lab::story::NEVER;
use crate::messages::{FromHost, HostIx, Stamped};
use crate::tally::Tally;
use larkspur_lab::trace_ms;
use larkspur_mesh::Time;
use larkspur_node::events::Report;
use larkspur_scenario::{Action, Disk, Ev, Event};

/// A cluster starts a controller again this long after it ends by itself, as a service manager would.
const RESTART_MS: f64 = 1000.0;
use std::time::Duration;

const OUT_OF_REACH_AFTER: Duration = Duration::from_secs(2);

impl World<'_> {
    pub(super) fn join(&mut self, host: HostIx, line: Line) -> Result<()> {
        let (now, disks_kept) = (self.clock.now(), line.disks_kept);
        if self.start_up.is_some() && !self.story.has_begun() {
            return Err(self.failure(host, "it restarted before time 0"));
        }
        self.drop_line(host);
        self.addresses.insert(host, line.addresses.clone());
        self.fleet.downlink.lines[host] = Some(line);
        if self.story.has_begun() {
            self.attendance.rejoined(host, disks_kept, now);
            self.fleet.power_on(host, &self.plant, now);
            self.accounts[host].measured = now > self.story.end;
        } else if self.fleet.downlink.lines.iter().all(Option::is_some) {
            self.start_up = Some(StartUp::new(now, self.summary.controllers));
            self.fleet.power_on_all(&self.plant, now);
        }
        Ok(())
    }

    pub(super) fn drop_line(&mut self, host: HostIx) {
        self.fleet.downlink.lines[host] = None;
        self.sign_for(host, NEVER);
    }

    pub(super) fn is_out_of_reach(&self, host: HostIx) -> bool {
        let is_silent = self.clock.now() - self.attendance.last_active(host) > OUT_OF_REACH_AFTER;
        self.lab.settings.hosts.is_some() && (self.fleet.downlink.lines[host].is_none() || is_silent)
    }

    /// Records the events that a host could not act on at the time, as it was frozen or down.
    fn sign_for(&mut self, host: HostIx, until: Time) {
        self.receipts.withdraw(host, until).for_each(|(issued, ev)| self.story.record(issued, ev));
    }

    pub(super) fn hear(&mut self, host: HostIx, message: FromHost) -> Result<()> {
        let now = self.clock.now();
        match message {
            FromHost::Rang { at, switch, commands, progress } => {
                for command in commands {
                    self.plant.command(now, switch, command, &mut self.news);
                    self.receipts.note_command(switch, now);
                }
                self.spread_news(now);
                self.fleet.took(switch, progress);
                self.accounts[host].tally.add(&Tally { worst_plant_lag: now - at, ..Tally::default() });
            }
            FromHost::Reports(batches) => {
                self.attendance.active(host, batches.last().map_or(Time(0), |batch| batch.at));
                for batch in batches {
                    self.save_watermark(&batch);
                    for report in &batch.reports {
                        match report {
                            &Report::Starved(wait) => self.accounts[host].tally.note_wait(wait),
                            Report::Started { .. } => self.fleet.note_start(batch.by),
                            _ => {}
                        }
                    }
                    self.story.hear(batch);
                }
            }
            FromHost::Lost { at, between, since } if self.story.has_begun() => {
                self.story.record(at, Ev::Lost { between, since_ms: trace_ms(since, self.story.zero) });
            }
            FromHost::Receipt { receipt, at } => {
                if self.lab.settings.hosts.is_some() && at - self.attendance.last_active(host) > FREEZE {
                    self.sign_for(host, at);
                } else if let Some((at, ev)) = self.receipts.sign(receipt, at) {
                    self.story.record(at, ev);
                }
            }
            FromHost::Froze { from, until } if self.story.has_begun() && from < self.story.end => {
                self.froze(host, from, until)
            }
            FromHost::Pulse(pulse) => {
                self.attendance.pulse(
                    host,
                    pulse.complete_until,
                    if self.story.has_begun() { &pulse.heard } else { &[] },
                );
                let (from, tally) = self.accounts[host].settle(&pulse);
                if self.story.has_begun() && (self.story.zero..self.story.end).contains(&from) {
                    self.summary.count(from - self.story.zero, &tally);
                } else if !self.story.has_begun() {
                    self.summary.start_up_datagrams += tally.datagrams;
                }
            }
            FromHost::OldDisk(switch, copy) => drop(self.fleet.old_disks.insert(switch, copy)),
            FromHost::Usage(usage) => {
                self.summary.add_host(&usage);
                self.accounts[host].measured = true;
            }
            FromHost::Lacks(what) => self.summary.lacks.push(self.failure(host, what).0),
            FromHost::Exited { switch, how } => self.exited(host, switch, &how)?,
            FromHost::Failed(cause) => return Err(self.failure(host, cause)),
            _ => {}
        }
        Ok(())
    }

    /// The lab stands in for a driver that saves the watermark.
    fn save_watermark(&mut self, batch: &Stamped) {
        for report in &batch.reports {
            if let &Report::Watermark(watermark) = report {
                self.plant.set_watermark(batch.by, watermark);
            }
        }
    }

    fn froze(&mut self, host: HostIx, from: Time, until: Time) {
        if self.lab.settings.hosts.is_some() {
            self.attendance.froze(host, from, until);
            self.accounts[host].thawed = Some(until);
            self.sign_for(host, until);
        } else {
            self.summary.fell_behind =
                Some(format!("the machine stood still for {} ms", (until - from).as_millis()));
        }
    }

    fn exited(&mut self, host: HostIx, switch: usize, how: &str) -> Result<()> {
        if !(self.lab.is_endless() && self.story.has_begun()) {
            return Err(
                self.failure(host, format!("controller {:?} {how}", self.lab.grid.switches()[switch].id))
            );
        }
        let kill = Action::Kill { switch, disk: Disk::Kept, clock_back_ms: 0.0 };
        self.story.strike(self.clock.now(), Event::at(0.0, kill).lasting(RESTART_MS));
        Ok(())
    }

    pub(super) fn failure(&self, host: HostIx, cause: impl std::fmt::Display) -> Error {
        match self.lab.settings.hosts {
            Some(_) => Error(format!("{}: {cause}", self.lab.host_name(host))),
            None => Error(cause.to_string()),
        }
    }
}
