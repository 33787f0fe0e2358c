//! Hot-line tags. A tag rides in every need above it, so any close that would energize the section is barred.
//! The order is done only when the section's members, and each holder up to the root, have said that they see it.

use super::{Pending, Progress};
use crate::Healer;
use crate::cell::Member;
use crate::mechanism::Stance;
use crate::step::Step;
use crate::why::Why;
use larkspur_grid::Side;
use larkspur_mesh::{Command, Order};

impl Healer {
    pub(super) fn set_hot_line(
        &mut self,
        pending: &mut Pending,
        side: Side,
        hang: bool,
        step: &mut Step,
    ) -> Progress {
        if step.reading.sides[side].hot_line != hang {
            self.mechanism.send(step, Command::SetHotLine(side, hang));
            pending.undo = Some(Command::SetHotLine(side, !hang));
            return Progress::Committed;
        }
        if !hang {
            return Progress::Over(Ok(()));
        }
        if self.hang_next_tag(side.other(), step) {
            return Progress::Committed;
        }
        match self.cells[side].others().find(|(_, member)| !self.has_seen_tag(side, member)) {
            Some((_, member)) if member.gone => Progress::Waiting(Why::Silent(member.name)),
            None if self.tag_is_booked(side) => Progress::Over(Ok(())),
            _ => Progress::Waiting(Why::NoAnswerThrough(self.name())),
        }
    }

    /// A tag for the other side that waits next in line is hung now, or one that stalls would use up the time of both.
    fn hang_next_tag(&mut self, side: Side, step: &mut Step) -> bool {
        let hangs = !step.reading.sides[side].hot_line && self.cells[side].bus.is_none();
        let mut tags =
            self.orders.iter_mut().take_while(|next| matches!(next.order, Order::HotLine(_, true)));
        let next = tags.find(|next| hangs && next.order == Order::HotLine(side, true));
        let Some(next) = next else { return false };
        next.undo = Some(Command::SetHotLine(side, false));
        self.mechanism.send(step, Command::SetHotLine(side, true));
        true
    }

    fn has_seen_tag(&self, side: Side, member: &Member) -> bool {
        let since = self.tagged_since[side];
        self.cells[side].in_roster(member) && since.is_some() && member.note.tag_seen >= since
    }

    /// Whether the tag in this cell is in every ledger from here to the root, with no close under way.
    fn tag_is_booked(&self, side: Side) -> bool {
        let (cell, supply) = (&self.cells[side], &self.cells[side.other()]);
        if matches!(self.mechanism.stance, Stance::Closing | Stance::Moving) {
            false
        } else if cell.key.is_none() {
            cell.others().any(|(_, member)| member.word.holds_key && self.has_seen_tag(side, member))
        } else {
            self.feeds != Some(side) || supply.bus.is_some() || self.tag_is_booked(side.other())
        }
    }

    pub(crate) fn tag_seen(&self, side: Side, member: usize) -> Option<u32> {
        let cell = &self.cells[side];
        let word = &cell.members[member].word;
        let at_rest = !matches!(self.mechanism.stance, Stance::Closing | Stance::Moving);
        (word.stake.is_tagged() && at_rest && (cell.key.is_none() || self.tag_is_booked(side)))
            .then_some(word.number)
    }
}
