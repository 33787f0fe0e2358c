//! Commands to the switch, and whether it obeys.

use larkspur_grid::Position;
use larkspur_mesh::{Command, Contacts, Effect, Reading, Time};
use std::time::Duration;

const SETS_OFF_WITHIN: Duration = Duration::from_millis(100);
/// A switch that ignored a command is left alone this long.
const STUCK_FOR: Duration = Duration::from_millis(1_000);

#[derive(Clone, Debug)]
pub struct Mechanism {
    /// Where the contacts last came to rest.
    pub position: Position,
    state: State,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    AtRest,
    Commanded { until: Time },
    Travelling,
    Stuck { until: Time },
}

impl Mechanism {
    pub fn new(position: Position) -> Self {
        Self { position, state: State::AtRest }
    }

    pub fn observe(&mut self, now: Time, reading: &Reading) {
        self.state = match (reading.contacts, self.state) {
            (Contacts::Travelling, _) => State::Travelling,
            (Contacts::At(position), _) if position != self.position => {
                self.position = position;
                State::AtRest
            }
            (_, State::Commanded { .. }) if reading.move_lapsed => State::AtRest,
            (_, State::Commanded { until }) if until <= now => State::Stuck { until: now + STUCK_FOR },
            (_, State::Stuck { until }) if until <= now => State::AtRest,
            (_, State::Travelling) => State::AtRest,
            (_, state) => state,
        };
    }

    pub fn command(&mut self, now: Time, to: Position, effects: &mut Vec<Effect>) {
        if self.state == State::AtRest && self.position != to {
            self.state = State::Commanded { until: now + SETS_OFF_WITHIN };
            effects.push(Effect::Command(Command::Move(to)));
        }
    }

    pub fn rests_at(&self, position: Position) -> bool {
        self.position == position && !self.is_moving()
    }

    pub fn is_moving(&self) -> bool {
        matches!(self.state, State::Commanded { .. } | State::Travelling)
    }

    pub fn is_stuck(&self) -> bool {
        matches!(self.state, State::Stuck { .. })
    }

    pub fn wake(&self) -> Option<Time> {
        match self.state {
            State::Commanded { until } | State::Stuck { until } => Some(until),
            _ => None,
        }
    }
}
