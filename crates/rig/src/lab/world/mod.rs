//! The lab's one thread of control: it waits for whatever comes next, and hands it to the part that deals with it.

mod hosts;
mod phases;
mod revisions;
mod scene;

use super::account::Account;
use super::attendance::{Attendance, GIVE_UP_AFTER};
use super::fleet::Fleet;
use super::handle::Input;
use super::placement::Placement;
use super::receipts::Receipts;
use super::setup::{Progress, Setup};
use super::start_up::StartUp;
use super::status::Status;
use super::story::Story;
use super::summary::Summary;
use crate::clock::Clock;
use crate::error::{Error, Result};
use crate::messages::{Addresses, HostIx, ToHost};
use crate::tally::Tally;
use crossbeam_channel::Receiver;
use larkspur_files::folder::Keyring;
use larkspur_lab::{Director, News, Plant, trace_ms};
use larkspur_mesh::Time;
use larkspur_operator::Roster;
use std::collections::BTreeMap;
use std::time::Duration;

/// How often the trace is handed over and progress is shown.
const CHORES_EVERY: Duration = Duration::from_millis(50);

/// How long the end of a run waits for a silent host.
const LAST_PATIENCE: Duration = Duration::from_secs(5);

pub struct World<'a> {
    lab: Setup<'a>,
    inputs: &'a Receiver<Input>,
    placement: &'a Placement,
    clock: &'a Clock,
    keyring: &'a Keyring,
    /// The roster from before any bypass, once there has been one.
    first_roster: Option<Roster>,
    /// Each host's, as of when it last joined.
    addresses: BTreeMap<HostIx, Addresses>,
    plant: Plant<'a>,
    news: News,
    fleet: Fleet<'a>,
    story: Story<'a>,
    attendance: Attendance,
    accounts: Vec<Account>,
    receipts: Receipts,
    start_up: Option<StartUp>,
    summary: Summary,
}

impl<'a> World<'a> {
    pub fn new(
        lab: Setup<'a>,
        inputs: &'a Receiver<Input>,
        placement: &'a Placement,
        clock: &'a Clock,
        keyring: &'a Keyring,
        story: Story<'a>,
    ) -> World<'a> {
        let (hosts, controllers) = (lab.host_count(), lab.grid.switches().len());
        World {
            lab,
            inputs,
            placement,
            clock,
            keyring,
            first_roster: None,
            addresses: BTreeMap::new(),
            plant: Plant::new(lab.grid, lab.scenario.seed),
            news: News::default(),
            fleet: Fleet::new(placement, hosts, controllers, lab.scenario.seed),
            story,
            attendance: Attendance::new(hosts, Time(0)),
            accounts: vec![Account::default(); hosts],
            receipts: Receipts::default(),
            start_up: None,
            summary: Summary { controllers, hosts, ..Summary::default() },
        }
    }

    /// Returns once the hosts have stopped their controllers. `ending` is called before they are told to.
    pub fn run(mut self, progress: &(dyn Fn(Progress) + Sync), ending: impl FnOnce()) -> Result<Summary> {
        crate::threads::run_ahead();
        let outcome = self.play(progress);
        ending();
        progress(Progress::Stopping);
        self.finish(outcome.is_ok());
        outcome.map(|()| self.summary)
    }

    fn play(&mut self, progress: &dyn Fn(Progress)) -> Result<()> {
        let (mut chores, mut measuring) = (Time(0), false);
        loop {
            let director = self.story.director.as_ref().and_then(Director::next_wake).filter(|_| !measuring);
            let wake = [director, self.plant.next_wake(), self.fleet.downlink.next_wake()]
                .into_iter()
                .flatten()
                .fold(chores, Time::min);
            let first = self.inputs.recv_timeout(wake - self.clock.now()).ok();
            self.check_stop()?;
            for input in first.into_iter().chain(self.inputs.try_iter().take(self.inputs.len())) {
                self.advance();
                self.take(input)?;
            }
            self.advance();
            let now = self.clock.now();
            self.fleet.show(&self.plant, now);

            if now > self.story.end && !std::mem::replace(&mut measuring, true) {
                self.fleet.downlink.tell_all(|_| ToHost::Measure);
            }
            if now >= chores {
                chores = now + CHORES_EVERY;
                if !self.story.has_begun() {
                    self.watch_start_up(now)?;
                }
                self.do_chores(now)?;
                progress(self.progress(now));
                if measuring && self.is_over() {
                    self.summary.conclude(self.story.end - self.story.zero);
                    return Ok(());
                }
            }
        }
    }

    fn take(&mut self, input: Input) -> Result<()> {
        match input {
            Input::Joined(host, line) => self.join(host, line)?,
            Input::Unusable(host, error) => return Err(self.failure(host, error)),
            Input::Heard { host, line, at, messages } if self.fleet.downlink.is_current(host, line) => {
                let worst_plant_queue = self.clock.now() - at;
                self.accounts[host].tally.add(&Tally { worst_plant_queue, ..Tally::default() });
                messages.into_iter().try_for_each(|message| self.hear(host, message))?;
            }
            Input::Left { host, line } if self.fleet.downlink.is_current(host, line) => {
                if !self.story.has_begun() || self.lab.settings.hosts.is_none() {
                    return Err(self.failure(host, "the connection was lost"));
                }
                self.drop_line(host);
            }
            Input::Heard { .. } | Input::Left { .. } => {}
            Input::Strike(event, asked, answer) => {
                // All that is due by now happens first, so that nothing comes between the look and the event.
                let now = self.clock.now();
                self.advance();
                let asked = asked.map(|asked| self.clock.at(asked.0));
                let is_overtaken =
                    asked.is_some_and(|at| self.story.protections.would_end_newer(event.action, at));
                self.story.objection =
                    is_overtaken.then(|| "a newer fault or hold came while this was on its way".into());
                if !is_overtaken {
                    self.story.strike(now, event);
                    self.advance();
                    self.republish_roster()?;
                }
                let _ = answer.send(self.story.objection.take().map(Error).map_or(Ok(()), Err));
            }
            Input::Loads(grid, answer) => drop(answer.send(self.revise_loads(&grid))),
            Input::Status(answer) => {
                let t_ms = self.story.has_begun().then(|| trace_ms(self.clock.now(), self.story.zero));
                let is_away = |switch| t_ms.is_some() && self.is_out_of_reach(self.placement.host_of(switch));
                let _ = answer.send(Status::new(
                    self.lab.grid,
                    self.plant.circuit(),
                    &self.fleet,
                    &is_away,
                    t_ms,
                ));
            }
        }
        Ok(())
    }

    fn do_chores(&mut self, now: Time) -> Result<()> {
        self.fleet.downlink.step(&self.plant, now);
        self.republish_roster()?;
        if self.story.has_begun() && self.lab.settings.hosts.is_some() {
            let patience = if now > self.story.end { LAST_PATIENCE } else { GIVE_UP_AFTER };
            self.attendance.give_up(now, patience).into_iter().for_each(|host| self.drop_line(host));
        }
        for finding in std::mem::take(&mut self.attendance.findings) {
            if finding.at() <= self.story.end {
                let sentence = finding.describe(self.story.zero, |host| self.lab.host_name(host));
                self.summary.note_mishap(finding, sentence, self.lab.settings.hosts.is_none());
            }
            self.story.tell(finding, self.placement);
        }
        let complete =
            self.accounts.iter().enumerate().filter(|(host, _)| !self.attendance.is_given_up(*host));
        let complete = complete.map(|(_, account)| account.complete_until);
        let settled = complete.chain(self.receipts.earliest()).fold(self.attendance.settled(now), Time::min);
        self.story
            .hand_over(settled.min(self.story.end))
            .then_some(())
            .ok_or_else(|| Error("the trace can't be written".into()))
    }

    fn progress(&self, now: Time) -> Progress {
        let total = self.summary.controllers;
        if self.story.has_begun() {
            let t_ms = trace_ms(now.min(self.story.end), self.story.zero);
            Progress::Running { t_ms, duration_ms: self.lab.scenario.duration_ms }
        } else {
            Progress::Starting { ready: total - self.story.muster.unready(), total }
        }
    }
}
