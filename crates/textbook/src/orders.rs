//! An operator's open, close and release, served one at a time.

use crate::attempt::Purpose;
use crate::protocol::Poller;
use crate::refusal::in_words;
use crate::words::Draw;
use crate::words::Hold;
use larkspur_grid::{Position, Reason};
use larkspur_mesh::{Cause, Command, Effect, Order, Reading, Refusal, Time};
use std::time::Duration;

/// A close that is not yet commanded by now is refused, so that the answer comes within 5 s.
pub const CLOSE_WITHIN: Duration = Duration::from_millis(4_400);

impl<const POLLS_FIRST: bool> Poller<POLLS_FIRST> {
    pub(crate) fn serve_orders(&mut self, now: Time, reading: &Reading, effects: &mut Vec<Effect>) {
        while let Some(&(id, order, asked_at)) = self.orders.front() {
            let outcome = match order {
                Order::Repaired(_) => Some(Ok(())),
                _ if self.mechanism.is_moving() => None,
                Order::Open => self.open(now, reading, effects),
                Order::Close => self.close(now, reading, asked_at, effects),
                Order::Release => self.release(now, reading, asked_at, effects),
                _ => {
                    let detail = "The textbook protocol doesn't take this order.".to_owned();
                    Some(Err(Refusal { reason: Reason::Unsafe, detail }))
                }
            };
            let Some(outcome) = outcome else { return };
            effects.push(Effect::Served(id, outcome));
            self.orders.pop_front();
            self.attempt.take_if(|attempt| attempt.by_operator);
            self.close_failed = None;
        }
    }

    fn set_hold(&mut self, hold: Option<Hold>, effects: &mut Vec<Effect>) -> Result<(), Refusal> {
        if std::mem::replace(&mut self.hold, hold) != hold {
            let release =
                self.reading.and_then(|reading| reading.hold).map(|tag| Command::Release(tag.number));
            effects.extend(hold.map(|_| Command::Hold).or(release).map(Effect::Command));
        }
        Ok(())
    }

    /// What a hold darkened comes back only by an order. A switch that opened in the dark can't tell whose hold that was.
    fn release(
        &mut self,
        now: Time,
        reading: &Reading,
        asked_at: Time,
        effects: &mut Vec<Effect>,
    ) -> Option<Result<(), Refusal>> {
        let dark = self.hold.and_then(|hold| hold.fed).filter(|&fed| !reading.sides[fed].live);
        let Some(fed) = dark else { return Some(self.set_hold(None, effects)) };
        let has_darkened = reading.interruption.is_some_and(|it| {
            it.fed == Some(fed) && it.counts[fed] == reading.sides[fed].changes && it.cause != Cause::Supply
        });
        if has_darkened {
            self.close(now, reading, asked_at, effects)
        } else {
            Some(Err(in_words(Reason::HeldOpen)))
        }
    }

    fn open(
        &mut self,
        now: Time,
        reading: &Reading,
        effects: &mut Vec<Effect>,
    ) -> Option<Result<(), Refusal>> {
        self.attempt = None;
        if self.mechanism.is_stuck() && self.mechanism.position == Position::Closed {
            return Some(self.set_hold(None, effects).and(Err(in_words(Reason::SwitchFailed))));
        }
        let held = self.set_hold(Some(Hold { fed: self.fed }), effects);
        let under_fault_current = reading.sides.iter().any(|side| side.live && side.flag.is_some());
        if !under_fault_current {
            self.mechanism.command(now, Position::Open, effects);
        }
        self.mechanism.rests_at(Position::Open).then_some(held)
    }

    fn close(
        &mut self,
        now: Time,
        reading: &Reading,
        asked_at: Time,
        effects: &mut Vec<Effect>,
    ) -> Option<Result<(), Refusal>> {
        let refused = |reason| Some(Err(in_words(reason)));
        if self.mechanism.position == Position::Closed {
            return Some(self.set_hold(None, effects));
        } else if let Some(reason) = self.close_failed {
            return refused(reason);
        } else if self.mechanism.is_stuck() {
            return refused(Reason::SwitchFailed);
        } else if reading.handle_down {
            return refused(Reason::HeldOpen);
        } else if now >= asked_at + CLOSE_WITHIN {
            return refused(Reason::Unreachable);
        }
        let Some(dark) = self.dark_side(reading) else {
            return refused(if reading.sides.iter().all(|side| side.live) {
                Reason::Unsafe
            } else {
                Reason::NoPath
            });
        };
        if let Draw::Kw(kw) = self.cells.beyond(dark)
            && self.attempt.as_ref().is_none_or(|attempt| !attempt.by_operator || attempt.claim.kw < kw)
        {
            self.begin_attempt(now, reading, dark, Purpose::Order { kw });
        }
        None
    }
}
