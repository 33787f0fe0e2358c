//! Generation on the sections: what it gives, and for how long it holds an island up.

use super::{Circuit, Reach};
use larkspur_grid::{End, Grid};
use larkspur_mesh::Time;
use std::collections::BTreeMap;
use std::time::Duration;

/// How long generation that has been dark waits for the voltage to stand, as IEEE 1547 has it by default.
const RESUMES_AFTER: Duration = Duration::from_secs(300);

/// Each section's, by its number.
#[derive(Clone, Debug, Default)]
pub struct Solar(BTreeMap<usize, Generator>);

#[derive(Clone, Copy, Debug)]
struct Generator {
    kw: f64,
    island: Duration,
    state: State,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    Supplied,
    HoldingUp {
        until: Time,
    },
    /// Its own time is up, and other generation still holds its island.
    HeldUp,
    Dark,
    Waiting {
        until: Time,
    },
}

impl Solar {
    /// The generator has yet to [`Solar::follow`] its section.
    pub fn set(&mut self, section: usize, kw: f64, island: Duration) {
        let state = self.0.get(&section).map_or(State::Supplied, |old| old.state);
        self.0.insert(section, Generator { kw, island, state });
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// What the section generates now.
    pub fn kw(&self, section: usize) -> f64 {
        self.0.get(&section).filter(|it| it.state == State::Supplied).map_or(0.0, |it| it.kw)
    }

    /// Brings a section's generator into line with the circuit and the time. Returns when it must next be followed, if
    /// that is news.
    pub fn follow(
        &mut self,
        now: Time,
        section: usize,
        (grid, circuit, reach): (&Grid, &mut Circuit, &mut Reach),
    ) -> Option<Time> {
        let (generator, end) = (self.0.get_mut(&section)?, End::Section(section));
        let (before, is_held_up) = (generator.state, circuit.is_held_up(end));
        generator.state = match before {
            _ if !circuit.is_live(end) => State::Dark,
            State::Dark => State::Waiting { until: now + RESUMES_AFTER },
            State::Waiting { until } if now < until || is_held_up => before,
            _ if !is_held_up => State::Supplied,
            State::Supplied if circuit.can_hold_up(section) => {
                State::HoldingUp { until: now + generator.island }
            }
            State::HoldingUp { until } if now < until => before,
            _ => State::HeldUp,
        };
        let can_hold_up = match generator.state {
            State::Supplied => generator.kw > 0.0 && !generator.island.is_zero(),
            State::HoldingUp { .. } => true,
            State::HeldUp | State::Dark | State::Waiting { .. } => false,
        };
        circuit.set_can_hold_up(grid, section, can_hold_up, reach);
        match generator.state {
            State::HoldingUp { until } | State::Waiting { until } if generator.state != before => Some(until),
            _ => None,
        }
    }
}
