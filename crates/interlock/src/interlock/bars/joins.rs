//! A close of a held switch that lands in the dark joins its line to another outage, with no change of voltage to show that.
//!
//! So word of it runs down the line that is joined, with the answers that it lets through, and every switch keeps that word
//! until the line has been live. What lies beyond a switch that stood open was not joined, and stays an operator's.

use crate::interlock::Interlock;
use crate::members::LEAP;
use crate::need::Blocks;
use crate::queue::Queue;
use crate::switch::Stance;
use larkspur_grid::Side;
use larkspur_switchgear::{Reading, Time};

impl Interlock {
    pub(super) fn follow_join(&mut self, side: Side, now: Time, reading: &Reading) {
        let (members, changes) = (&self.sections[side].members, self.sections[side].changes());
        let before = std::mem::replace(&mut self.bars.changes_seen[side], changes);
        let has_been_live = (1..LEAP).contains(&changes.wrapping_sub(before));
        let is_said = members.others().any(|(_, it)| it.status.is_rejoined && !members.is_out_of_date(it));
        let is_closed = matches!(self.stance(), Stance::Closed | Stance::Opening);
        // It goes wherever leave could, though the switch has been turned or has lost its key.
        let is_passed_on =
            is_closed && !self.bars.marks[side].spared && self.bars.marks[side.other()].is_rejoined;
        let is_dark = self.sections[side].bus.is_none() && !self.is_fed(side, reading);
        let marks = &mut self.bars.marks[side];
        let was_rejoined = marks.is_rejoined && !has_been_live;
        marks.is_rejoined = is_dark && (was_rejoined || is_said || is_passed_on);

        // Any bar that it sets here from now on stands for the outage that has been joined, which may be the newer.
        let is_news = marks.is_rejoined && !was_rejoined;
        let is_joining = marks.set_off_free && !marks.spared && reading.hold.is_some();
        if is_closed && (is_news || is_joining) {
            self.bars.dates.sides[side].outage.renewed_by = Some(now);
        }
    }

    /// Nothing has been joined until its close has landed.
    pub(in crate::interlock) fn tells_of_join(&self, side: Side) -> bool {
        self.bars.marks[side].is_rejoined && self.stance() != Stance::Closing
    }

    /// A close above takes its word for the bars that it may join, and only with the key can it know those.
    pub(super) fn give_up_blind_join(&mut self) {
        let is_blind = self.booking().is_some_and(|booking| {
            let is_over_bar = booking.allowed().is_some_and(|it| it.blocks.contains(Blocks::HELD));
            is_over_bar && self.stance() == Stance::Open && !self.sections[booking.fed].has_free_key()
        });
        if is_blind {
            self.booking = None;
            self.queues.iter_mut().for_each(Queue::start_again);
        }
    }
}
