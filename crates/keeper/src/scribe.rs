//! Gives the keeper's own commands. The protocol counts those that the switchgear has taken, so these are kept out of its count.

use larkspur_grid::Position;
use larkspur_mesh::{Command, Contacts, Effect, Reading};

#[derive(Clone, Copy, Default)]
pub struct Scribe {
    /// How many commands this life has given, the protocol's included.
    given: u32,
    /// The number of its own last command, until that is taken.
    awaited: Option<u32>,
    own_taken: u32,
    /// The move that its own last command told the switchgear of.
    told_move: Option<Position>,
    /// The count of commands with the protocol's last close, until that is over.
    close_at: Option<u32>,
}

fn has_taken(reading: &Reading, number: u32) -> bool {
    reading.commands_taken.wrapping_sub(number) as i32 >= 0
}

impl Scribe {
    /// How many of the protocol's commands have been taken.
    pub fn others_taken(&mut self, reading: &Reading) -> u32 {
        let is_taken = |number: &mut u32| has_taken(reading, *number);
        self.own_taken = self.own_taken.wrapping_add(self.awaited.take_if(is_taken).is_some().into());
        reading.commands_taken.wrapping_sub(self.own_taken)
    }

    /// A move that the switchgear had forgotten, and has just taken word of.
    pub fn take_told_move(&mut self, reading: &Reading) -> Option<Position> {
        self.told_move.take_if(|_| self.awaited.is_none_or(|number| has_taken(reading, number)))
    }

    pub fn is_closing(&self) -> bool {
        self.close_at.is_some()
    }

    /// `effects` are all those of one step. `own` is given unless an earlier one has yet to be taken.
    pub fn write(&mut self, reading: &Reading, own: Option<Command>, effects: &mut Vec<Effect>) {
        let due = own.filter(|_| self.awaited.is_none());
        if let Some(Command::AwaitMove(to)) = due {
            self.told_move = Some(to);
        }
        effects.extend(due.map(Effect::Command));
        let commands = effects.iter().filter(|effect| matches!(effect, Effect::Command(_))).count();
        self.given = self.given.wrapping_add(commands as u32);
        if due.is_some() {
            self.awaited = Some(self.given);
        }
        self.close_at
            .take_if(|number| has_taken(reading, *number) && reading.contacts != Contacts::Travelling);
        if effects.iter().any(|effect| matches!(effect, Effect::Command(Command::Move(Position::Closed)))) {
            self.close_at = Some(self.given);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BLANK: Reading = Reading::resting(Contacts::Travelling, true);

    #[test]
    fn a_command_of_its_own_is_given_once_and_outside_the_protocols_count() {
        let mut scribe = Scribe::default();
        let mut steps = [(); 2].map(|()| vec![Effect::Command(Command::Hold)]);
        steps.iter_mut().for_each(|effects| scribe.write(&BLANK, Some(Command::TrustStore), effects));
        assert_eq!(steps.map(|effects| effects.len()), [2, 1]);
        let counts =
            [0, 1, 2, 3].map(|commands_taken| scribe.others_taken(&Reading { commands_taken, ..BLANK }));
        assert_eq!(counts, [0, 1, 1, 2]);
    }
}
