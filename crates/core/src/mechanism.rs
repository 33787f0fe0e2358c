//! The switch as its controller knows it: the last reading, and the commands that the reading may not show yet.

use crate::step::{Step, ms};
use larkspur_grid::{Position, Side};
use larkspur_mesh::{Command, Contacts, Effect, Time};
use std::time::Duration;

/// A jam can only be seen to end by trying again.
const RETRY_AFTER: Duration = ms(500);
/// How long plans leave out a switch that has failed to move.
const JAM_REMEMBERED: Duration = ms(1500);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Stance {
    Open,
    Closed,
    Opening,
    Closing,
    /// On a command from an earlier life.
    #[default]
    Moving,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Mechanism {
    pub stance: Stance,
    commands_sent: u32,
    /// The voltage counts when the last move was commanded.
    counts_at_command: [u32; 2],
    failed_at: Option<Time>,
}

impl Mechanism {
    pub fn observe(&mut self, feeds: Option<Side>, step: &mut Step) {
        if self.failed_at.is_some_and(|at| step.waited(at, JAM_REMEMBERED)) {
            self.failed_at = None;
        }
        let commanded = matches!(self.stance, Stance::Opening | Stance::Closing);
        let position = match step.reading.contacts {
            _ if commanded && self.is_busy(step) => return,
            Contacts::Travelling => return,
            Contacts::At(position) => position,
        };
        // A close that changed the fed side's voltage did land, and has been tripped since.
        let nothing_happened = feeds.is_none_or(|fed| self.is_unchanged(fed, step));
        let failed = match (self.stance, position) {
            (Stance::Opening, Position::Closed) => true,
            (Stance::Closing, Position::Open) => nothing_happened && !step.reading.handle_down,
            _ => false,
        };
        if commanded {
            self.failed_at = failed.then_some(step.now);
        }
        if failed {
            step.waited(step.now, JAM_REMEMBERED);
            step.mark("the mechanism ignored a command");
        }
        self.stance = if position == Position::Open { Stance::Open } else { Stance::Closed };
    }

    /// The voltage on this side has not changed since the last move was commanded.
    fn is_unchanged(&self, side: Side, step: &Step) -> bool {
        step.reading.sides[side].changes == self.counts_at_command[side]
    }

    /// The reading is older than a command.
    pub fn is_busy(&self, step: &Step) -> bool {
        step.reading.commands_taken != self.commands_sent
    }

    pub fn is_jammed(&self) -> bool {
        self.failed_at.is_some()
    }

    pub fn failed_since(&self, since: Time) -> bool {
        self.failed_at.is_some_and(|at| at >= since)
    }

    pub fn may_retry(&self, step: &Step) -> bool {
        self.failed_at.is_none_or(|at| step.waited(at, RETRY_AFTER))
    }

    pub fn send(&mut self, step: &mut Step, command: Command) {
        self.commands_sent = self.commands_sent.wrapping_add(1);
        step.effects.push(Effect::Command(command));
        if let Command::Move(to) = command {
            self.stance = if to == Position::Open { Stance::Opening } else { Stance::Closing };
            self.counts_at_command = step.reading.sides.map(|side| side.changes);
        }
    }

    /// Sends a latch's command unless an earlier one may be about to do the same.
    pub fn latch(&mut self, step: &mut Step, command: Command) {
        if !self.is_busy(step) {
            self.send(step, command);
        }
    }

    /// Opens a closed switch, but never under fault current.
    pub fn open(&mut self, step: &mut Step) {
        let under_fault = step.reading.sides.iter().any(|side| side.live && side.flag.is_some());
        if self.stance == Stance::Closed && !under_fault && self.may_retry(step) {
            self.send(step, Command::Move(Position::Open));
        }
    }
}
