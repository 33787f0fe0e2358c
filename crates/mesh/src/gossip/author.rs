//! When the own record is written anew, and how much time it gets.

use super::Gossip;
use super::outbox::Need;
use super::record::{Haste, Record};
use crate::Time;
use crate::links::Links;
use crate::own::Own;
use crate::pacing::{MASS_START, OVERDUE_AFTER, SPARE, SPARE_FOR_ANSWERS, SPARE_IN_MASS_START};
use std::time::Duration;

/// A life whose log has taken nothing by now goes on under its forerunner's version, or none, so that it can still ask.
const INHERIT_AFTER: Duration = Duration::from_millis(1_500);

impl<D: Copy + Default + PartialEq> Gossip<D> {
    /// A record of the own switch, from a neighbour.
    pub(super) fn hear_own(&mut self, record: Record<D>, own: &mut Own) {
        let held = self.table.record(self.table.own);
        if record.rank() >= held.rank() && record != *held || own.predates_life(record.version) {
            own.hear_earlier_life(record.version);
            self.inherited = self.inherited.max(record.rank());
        }
    }

    fn writable_at(&self, own: &Own) -> Time {
        if own.logged().is_some() { own.withholds_until() } else { self.born + INHERIT_AFTER }
    }

    /// Writes the own record anew if there is anything to say, and says whether there was.
    pub fn publish<S>(&mut self, now: Time, own: &Own, detail: D, links: &mut Links<S>) -> bool {
        if now < self.writable_at(own) {
            return false;
        }
        let edge = self.table.own;
        let held = *self.table.record(edge);
        let (version, rewrite) =
            held.rank().max(own.logged().map_or(self.inherited, |entry| (entry.version, 0)));
        let is_first = held.version == 0;
        let in_mass_start =
            own.is_forgotten() && now < self.born + MASS_START && (is_first || !self.table.is_all_proved());
        let haste = match now - self.born {
            _ if in_mass_start => Haste::MassStart,
            age if age < OVERDUE_AFTER => Haste::Restart,
            _ => Haste::Overdue,
        };
        let new_ask = self.freshness.ask(now, self.table.has_unproved(), haste);
        let is_news = (version, rewrite) != held.rank() || version > 0 && detail != held.detail;
        if !is_news && new_ask.is_none() && !self.freshness.owes_answer(now) {
            return false;
        }
        // In a mass start details change as each neighbour comes up, and no plan could use them yet.
        let is_change = !is_first && (version != held.version || detail != held.detail && !in_mass_start);
        let own_haste =
            (is_news || new_ask.is_some()).then_some(if in_mass_start { haste } else { Haste::Overdue });
        let spare = match own_haste.max(self.freshness.haste()).filter(|_| !is_change) {
            Some(Haste::MassStart) => SPARE_IN_MASS_START,
            Some(Haste::Restart) => SPARE_FOR_ANSWERS,
            Some(Haste::Overdue) | None => SPARE,
        };
        let (rewrite, ask) =
            (rewrite.saturating_add(1), new_ask.or(held.ask).filter(|_| self.table.has_unproved()));
        if is_first || detail != held.detail {
            // The others have 2 s from our readiness to hear this record, so its extra spare time is spent first.
            self.ready_from = now + (spare - SPARE);
        }
        let hurry_at = now + spare;
        self.table.write_own(Record { version, rewrite, ask, detail }, own.logged().is_some(), hurry_at);
        self.freshness.wrote(now);
        let need = if is_change { Need::First } else { Need::InTurn };
        links.update(|_, link| link.outbox.owe(now, edge, hurry_at, need));
        true
    }

    /// From when the view is no reason not to be ready.
    pub fn ready_at(&self) -> Time {
        if self.table.is_all_proved() { self.ready_from } else { Time::NEVER }
    }

    pub fn next_wake(&self, now: Time, own: &Own) -> Time {
        let writable_at = self.writable_at(own);
        if now < writable_at { writable_at } else { self.freshness.next_wake() }
    }
}
