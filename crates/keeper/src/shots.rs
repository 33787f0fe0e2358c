//! Keeps protection's shots for the log. One can be over before a driver has told of it, or come while the controller is
//! down, but the relay counts its trip. It counts any other opening too, which shows a move that was undone at once.

use larkspur_grid::Position;
use larkspur_mesh::{Automation, Command, Contacts, Effect, Reading};

#[derive(Clone, Default)]
pub struct Shots {
    /// Where the contacts last rested, and the count of trips then.
    rest: Option<(Position, u8)>,
    /// The last reading with the contacts at rest.
    rest_reading: Option<Reading>,
    /// A close has been commanded, and nothing has shown what came of it.
    is_closing: bool,
    /// The count has shown that close, before the protocol has.
    is_close_counted: bool,
}

impl Shots {
    /// Goes on from the position and the count that an earlier life last logged. New latches count from nothing, and old
    /// ones that were put back have a count that has fallen.
    pub fn resume(&mut self, logged: (Position, u8), reading: &Reading) {
        let has_fallen = reading.trips.wrapping_sub(logged.1) > u8::MAX / 2;
        self.rest = Some(logged).filter(|_| reading.automation != Automation::Unset && !has_fallen);
    }

    /// Adds to a step's effects each pair of moves that no reading has shown, and that the protocol has not found itself.
    pub fn follow(&mut self, reading: &Reading, effects: &mut Vec<Effect>) {
        let unseen = self.count_unseen(reading);
        let found = effects.iter().position(|effect| matches!(effect, Effect::ClosedUnseen));
        if let Some(place) = found.filter(|_| self.is_close_counted) {
            effects.remove(place);
            self.is_close_counted = false;
        } else if found.is_none() && unseen > 0 {
            self.is_close_counted = self.is_closing && reading.contacts == Contacts::At(Position::Open);
        }
        if found.is_some() || unseen > 0 || reading.contacts == Contacts::At(Position::Closed) {
            self.is_closing = false;
        }
        if effects.iter().any(|effect| matches!(effect, Effect::Command(Command::Move(Position::Closed)))) {
            (self.is_closing, self.is_close_counted) = (true, false);
        }
        let told = effects.iter().filter(|effect| matches!(effect, Effect::ClosedUnseen)).count();
        effects.extend((told..usize::from(unseen)).map(|_| Effect::ClosedUnseen));
    }

    fn count_unseen(&mut self, reading: &Reading) -> u8 {
        let Contacts::At(position) = reading.contacts else { return 0 };
        let before = self.rest_reading.replace(*reading);
        let Some((was_at, trips)) = self.rest.replace((position, reading.trips)) else { return 0 };
        let is_one_shown = (was_at, position) == (Position::Closed, Position::Open);
        let is_one_undone = before.is_some_and(|before| reading.has_closed_and_opened(&before));
        // The count of a driver that has lost its latches falls.
        let openings = before.map(|before| reading.openings.wrapping_sub(before.openings));
        let openings = openings.filter(|&rise| rise <= u8::MAX / 2).unwrap_or(0);
        reading
            .trips
            .wrapping_sub(trips)
            .max(openings)
            .saturating_sub(is_one_shown.into())
            .max(is_one_undone.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use Position::{Closed, Open};
    use larkspur_mesh::{Cause, Interruption};

    const CLOSE: Effect = Effect::Command(Command::Move(Closed));

    /// Each step is a position, a count of trips and the protocol's effect. Returns the unseen pairs of each.
    fn pairs<const N: usize>(steps: [(Position, u8, Option<Effect>); N]) -> [usize; N] {
        let mut shots = Shots::default();
        steps.map(|(position, trips, effect)| {
            let mut effects = Vec::from_iter(effect);
            shots.follow(&Reading { trips, ..Reading::resting(Contacts::At(position), true) }, &mut effects);
            effects.iter().filter(|effect| matches!(effect, Effect::ClosedUnseen)).count()
        })
    }

    #[test]
    fn each_trip_that_no_reading_showed_is_a_pair_of_moves() {
        assert_eq!(
            pairs([(Closed, 254, None), (Open, 255, None), (Open, 0, None), (Open, 1, None)]),
            [0, 0, 1, 1]
        );
        assert_eq!(
            pairs([(Closed, 0, None), (Open, 3, None), (Closed, 3, None), (Closed, 4, None)]),
            [0, 2, 0, 1]
        );
    }

    #[test]
    fn so_is_each_other_opening() {
        let mut shots = Shots::default();
        let steps = [(Closed, 255), (Closed, 0), (Open, 1), (Closed, 2), (Open, 4)];
        let pairs = steps.map(|(position, openings)| {
            let mut effects = Vec::new();
            shots.follow(
                &Reading { openings, ..Reading::resting(Contacts::At(position), true) },
                &mut effects,
            );
            effects.len()
        });
        assert_eq!(pairs, [0, 1, 0, 1, 1]);
    }

    #[test]
    fn trips_since_the_last_life_are_shots_unless_the_latches_are_others() {
        let pairs_since = |logged, trips, automation| {
            let (mut shots, mut effects) = (Shots::default(), Vec::new());
            let reading = Reading { trips, automation, ..Reading::resting(Contacts::At(Open), true) };
            shots.resume(logged, &reading);
            shots.follow(&reading, &mut effects);
            effects.len()
        };
        assert_eq!(pairs_since((Closed, 255), 2, Automation::On), 2);
        assert_eq!(pairs_since((Open, 7), 8, Automation::On), 1);
        assert_eq!(pairs_since((Closed, 250), 0, Automation::Unset), 0);
        assert_eq!(pairs_since((Closed, 9), 4, Automation::On), 0);
    }

    #[test]
    fn a_commanded_close_onto_a_fault_is_logged_once_whichever_shows_it_first() {
        let found = || Some(Effect::ClosedUnseen);
        assert_eq!(pairs([(Open, 0, Some(CLOSE)), (Open, 2, found())]), [0, 2]);
        assert_eq!(pairs([(Open, 0, Some(CLOSE)), (Open, 1, None), (Open, 1, found())]), [0, 1, 0]);
    }

    #[test]
    fn a_reclose_that_an_open_undid_is_a_pair_of_moves_and_a_lockout_is_none() {
        let opened_by = |cause| {
            let it = Interruption { cause, fed: None, counts: [0, 1], after_fault: false, repeated: false };
            Reading { interruption: Some(it), ..Reading::resting(Contacts::At(Open), false) }
        };
        let dead_time = Reading { reclosing: true, ..opened_by(Cause::Protection) };
        for (cause, pairs) in [(Cause::Command, 1), (Cause::Protection, 0)] {
            let (mut shots, mut effects, end) = (Shots::default(), Vec::new(), opened_by(cause));
            for reading in [dead_time, Reading { contacts: Contacts::Travelling, ..dead_time }, end, end] {
                shots.follow(&reading, &mut effects);
            }
            assert_eq!(effects.len(), pairs);
        }
    }
}
