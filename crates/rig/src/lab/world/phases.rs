//! Time 0, and the end of a run.

use super::{LAST_PATIENCE, World};
use crate::error::{Error, Result};
use crate::lab::account::Account;
use crate::lab::attendance::Attendance;
use crate::lab::handle::Input;
use crate::messages::{HostIx, ToHost};
use larkspur_mesh::Time;
use larkspur_operator::{Contact, Roster};
use larkspur_scenario::{Action, Disk, Event};
use std::time::Duration;

const LONGEST_CLEAR_UP: Duration = Duration::from_secs(120);

impl World<'_> {
    pub(super) fn watch_start_up(&mut self, now: Time) -> Result<()> {
        let Some(start_up) = &mut self.start_up else { return Ok(()) };
        let Some(ready) =
            start_up.look(now, &self.story.muster, self.summary.start_up_datagrams, self.lab.grid)?
        else {
            return Ok(());
        };
        self.summary.ready_after = ready - Time(0);
        self.begin()
    }

    fn begin(&mut self) -> Result<()> {
        self.write_roster()?;
        let old_disk = |event: &Event| match event.action {
            Action::Kill { switch, disk: Disk::Old, .. } => Some(switch),
            _ => None,
        };
        let wanted: Vec<usize> = if self.lab.is_endless() {
            (0..self.summary.controllers).collect()
        } else {
            self.lab.scenario.events.iter().filter_map(old_disk).collect()
        };
        let on_host =
            |host| wanted.iter().copied().filter(|&switch| self.placement.host_of(switch) == host).collect();
        self.fleet.downlink.tell_all(|host| ToHost::TimeZero { copy_disks: on_host(host) });
        let zero = self.clock.now();

        self.attendance = Attendance::new(self.summary.hosts, zero);
        self.story.begin(self.lab.scenario, zero);
        Ok(())
    }

    /// A controller on another machine is reached at its host's address, which outlasts the host's restarts.
    fn write_roster(&mut self) -> Result<()> {
        let mut contacts = Vec::new();
        for (host, line) in self.fleet.downlink.lines.iter_mut().enumerate() {
            let border = self.lab.settings.hosts.as_ref().map(|hosts| hosts.addresses[host]);
            let here = line.iter_mut().flat_map(|line| std::mem::take(&mut line.contacts));
            contacts.extend(
                here.map(|contact| Contact { address: border.unwrap_or(contact.address), ..contact }),
            );
        }
        self.write_revisions()?;
        Roster::write_grid(self.lab.grid, self.lab.out)?;
        Ok(Roster::new(contacts).write(self.lab.out)?)
    }

    /// Ctrl-C is the ordinary end of a run that has no other.
    pub(super) fn check_stop(&mut self) -> Result<()> {
        if !self.lab.settings.stop.is_raised() {
            Ok(())
        } else if self.lab.is_endless() && self.story.has_begun() {
            self.story.end = self.story.end.min(self.clock.now());
            Ok(())
        } else {
            Err(Error("interrupted; every controller has been stopped".into()))
        }
    }

    pub(super) fn is_over(&self) -> bool {
        let reported = |(host, account): (HostIx, &Account)| {
            self.attendance.is_given_up(host) || (account.measured && account.complete_until > self.story.end)
        };
        self.receipts.earliest().is_none() && self.accounts.iter().enumerate().all(reported)
    }

    /// Closes the trace, and returns once the hosts have stopped their controllers.
    pub(super) fn finish(&mut self, is_whole: bool) {
        self.fleet.downlink.tell_all(|_| ToHost::Finish);
        self.fleet.downlink.step(&self.plant, self.clock.now());
        let stats = is_whole.then(|| self.summary.stats());
        self.story.close(self.clock.now(), stats);
        let deadline = std::time::Instant::now() + LONGEST_CLEAR_UP;
        let now = self.clock.now();
        for (host, line) in self.fleet.downlink.lines.iter_mut().enumerate() {
            let silent =
                self.lab.settings.hosts.is_some() && now - self.attendance.last_active(host) > LAST_PATIENCE;
            line.take_if(|_| silent && self.start_up.is_some());
        }
        while self.fleet.downlink.lines.iter().any(Option::is_some) {
            match self.inputs.recv_deadline(deadline) {
                Ok(Input::Left { host, line }) if self.fleet.downlink.is_current(host, line) => {
                    self.fleet.downlink.lines[host] = None
                }
                Ok(_) => {}
                Err(_) => break,
            }
        }
    }
}
