//! Crews take sections of one feeder out and put them back, beside holds that are set by hand. Their steps are given blind, as
//! by a client whose survey is wrong, amid restarts, replaced stores and outages.

use super::{Story, kill};
use crate::swarm::network;
use crate::swarm::pick::pick;
use crate::swarm::profile::Profile;
use larkspur_grid::{End, Feeder, Grid, Holder, Label};
use larkspur_scenario::{Action, Disk, Event, Scenario, Work};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

#[derive(Clone, Copy)]
struct Job {
    section: usize,
    holder: Label,
    is_tagged: bool,
}

pub fn story(grid: &Grid, seed: u64, rng: &mut ChaCha8Rng) -> Scenario {
    let feeder = &grid.feeders()[grid.feeder_of(rng.random_range(0..grid.sections().len()))];
    let (switch, network) = (pick(rng, &feeder.switches), network::draw(Profile::Operators, rng));
    let (lifts, events) = Default::default();
    let mut story =
        Story { grid, switch, neighbours: grid.neighbours(switch), rng, now_ms: 0.0, lifts, events };
    let mut jobs = Vec::new();
    for _ in 0..story.pick(&[4, 6, 9]) {
        let member = story.pick(&feeder.switches);
        let switch = story.pick(&[switch, member]);
        match story.rng.random_range(0..13) {
            _ if jobs.is_empty() => jobs.push(story.take_out(story.switch)),
            0 | 1 => jobs.push(story.take_out(switch)),
            2..=4 => story.hold_by_hand(switch),
            5 | 6 => story.replace(),
            7 => story.disturb(switch),
            8 => story.go_round(feeder),
            _ => {
                let job = story.pick(&jobs);
                story.put_back(job);
            }
        }
    }
    jobs.into_iter().for_each(|job| story.put_back(job));
    story.tempt();
    story.lift_all();
    story.into_scenario(seed, network)
}

impl Story<'_> {
    fn crew(&mut self) -> Label {
        self.pick(&["Ana", "Bo", "Fire"]).parse().expect("it is a plain word")
    }

    fn take_out(&mut self, beside: usize) -> Job {
        let job = Job {
            section: self.section_at(beside),
            holder: self.crew(),
            is_tagged: self.rng.random_bool(0.3),
        };
        self.hinder(0.15);
        for &switch in self.grid.members(End::Section(job.section)) {
            self.step(job, Action::Open { switch });
            self.lifts.push(Action::Release { switch });
            self.wait(&[10.0, 1000.0, 1000.0]);
        }
        if job.is_tagged {
            self.add(Action::Tag { section: job.section, switch: None, holder: Holder::Named(job.holder) });
        }
        self.wait(&[300.0, 3000.0, 5000.0]);
        job
    }

    /// One in five is in any crew's name, and one step in ten has been long on its way.
    fn put_back(&mut self, mut job: Job) {
        if self.rng.random_bool(0.2) {
            job.holder = self.crew();
        }
        self.hinder(0.15);
        if job.is_tagged {
            self.add(Action::Untag { section: job.section, switch: None, holder: Holder::Named(job.holder) });
            self.wait(&[10.0, 1000.0]);
        }
        let members = self.grid.members(End::Section(job.section));
        let closes = members.iter().map(|&switch| Action::Close { switch });
        for action in closes.chain(members.iter().map(|&switch| Action::Release { switch })) {
            let age_ms = if self.rng.random_bool(0.1) { self.now_ms.min(6000.0) } else { 0.0 };
            if self.rng.random_bool(0.85) {
                self.step(job, action).age_ms = age_ms;
                self.wait(&[10.0, 1500.0, 1500.0]);
            }
        }
    }

    fn hold_by_hand(&mut self, switch: usize) {
        let open = Action::Open { switch };
        let action = self.pick(&[open, open, open, Action::HandOpen { switch }, Action::Trip { switch }]);
        self.hinder(0.3);
        self.add(action);
        self.lifts.push(Action::Release { switch });
        self.wait(&[10.0, 1500.0, 4000.0]);
    }

    /// A plain `close` of a tie, which may feed part of a hold's line.
    fn go_round(&mut self, feeder: &Feeder) {
        let ties =
            Vec::from_iter(feeder.switches.iter().copied().filter(|&it| !self.grid.is_normally_closed(it)));
        let switch = self.pick(if ties.is_empty() { &feeder.switches } else { &ties });
        self.add(Action::Close { switch });
        self.wait(&[1500.0, 4000.0]);
    }

    fn disturb(&mut self, switch: usize) {
        let (disk, section) = (self.pick(&[Disk::Kept, Disk::Old, Disk::Empty]), self.section_at(switch));
        match self.pick(&[
            kill(switch, disk),
            kill(switch, disk),
            Action::fault(section),
            Action::Close { switch },
        ]) {
            restart @ Action::Kill { .. } => self.add_lasting(restart, &[100.0, 1000.0, 3000.0]),
            action => self.add(action),
        }
        self.wait(&[300.0, 3000.0, 5000.0]);
    }

    fn step(&mut self, job: Job, action: Action) -> &mut Event {
        let work = Work { holder: job.holder, section: job.section, other_section: None };
        self.events.push_mut(Event { work: Some(work), ..Event::at(self.now_ms, action) })
    }
}
