//! Several holders stop one feeder, beside orders with no holder and orders to the whole fleet. Each lifts its own in any
//! order, while the breaker restarts or loses its store, and outages tempt the feeder to close.

use super::{SETTLE_MS, Story, kill};
use crate::swarm::network;
use crate::swarm::pick::pick;
use crate::swarm::profile::Profile;
use larkspur_grid::{Grid, Holder, Label};
use larkspur_scenario::{Action, Disk, Scenario};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

fn holders() -> [Label; 3] {
    ["Fire", "Shed", "Crew"].map(|name| name.parse().expect("it is a plain word"))
}

pub fn story(grid: &Grid, seed: u64, rng: &mut ChaCha8Rng) -> Scenario {
    let breakers = grid.feeders().iter().map(|feeder| feeder.breaker);
    let switch = pick(rng, &Vec::from_iter(breakers.filter(|&breaker| grid.is_normally_closed(breaker))));
    let (neighbours, network) = (grid.neighbours(switch), network::draw(Profile::Operators, rng));
    let (lifts, events) = Default::default();
    let mut story = Story { grid, switch, neighbours, rng, now_ms: 0.0, lifts, events };
    for _ in 0..story.pick(&[1, 2, 3]) {
        for _ in 0..story.pick(&[1, 2, 4]) {
            story.set_stop();
        }
        story.upset();
        for _ in 0..story.pick(&[0, 1, 3]) {
            story.lift_stop();
        }
        story.upset();
    }
    story.tempt();
    story.lifts.extend(holders().map(|name| Action::Unstop { switch, holder: Holder::Named(name) }));
    story.lifts.push(Action::Unstop { switch, holder: Holder::Unknown });
    story.lifts.push(Action::AutomationOn { switch, all: false });
    story.lift_all();
    story.into_scenario(seed, network)
}

impl Story<'_> {
    fn set_stop(&mut self) {
        let (switch, holder, member) = (self.switch, self.pick(&holders()), self.member());
        let others = [
            Action::AutomationOff { switch, all: false },
            Action::AutomationOff { switch, all: true },
            Action::AutomationOff { switch: member, all: true },
            Action::AdviseOnly { switch },
        ];
        let no_reclose = self.rng.random_bool(0.4);
        let order = if self.rng.random_bool(0.7) {
            Action::Stop { switch, holder, no_reclose }
        } else {
            self.pick(&others)
        };
        self.give(order);
    }

    fn lift_stop(&mut self) {
        let (switch, holder) = (self.switch, Holder::Named(self.pick(&holders())));
        let others = [
            Action::AutomationOn { switch, all: false },
            Action::AutomationOn { switch, all: true },
            Action::Unstop { switch, holder: Holder::Unknown },
            Action::Approve { switch },
        ];
        let order =
            if self.rng.random_bool(0.5) { Action::Unstop { switch, holder } } else { self.pick(&others) };
        self.give(order);
    }

    fn give(&mut self, order: Action) {
        self.hinder(0.15);
        self.add(order);
        self.wait(&[2.0, 300.0, 1500.0, 3000.0]);
    }

    fn upset(&mut self) {
        match self.rng.random_range(0..6) {
            0 => self.replace(),
            3 => self.replace_a_member(),
            1 | 2 => {
                let member = self.member();
                let (switch, disk) =
                    (self.pick(&[self.switch, member]), self.pick(&[Disk::Kept, Disk::Kept, Disk::Empty]));
                self.add_lasting(kill(switch, disk), &[100.0, 1000.0, 3000.0]);
                self.wait(&[500.0, 3000.0, SETTLE_MS]);
            }
            _ => {}
        }
    }

    fn replace_a_member(&mut self) {
        let (breaker, member) = (self.switch, self.member());
        (self.switch, self.neighbours) = (member, self.grid.neighbours(member));
        self.replace();
        (self.switch, self.neighbours) = (breaker, self.grid.neighbours(breaker));
    }

    /// Any switch of the feeder.
    fn member(&mut self) -> usize {
        let (grid, first) = (self.grid, self.section_at(self.switch));
        self.pick(&grid.feeders()[grid.feeder_of(first)].switches)
    }
}
