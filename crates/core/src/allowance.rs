//! Allowances, which keep every flow within its rating.
//!
//! A member may draw more from a cell only once the holder has written that in the ledger, and the holder grants only
//! what its own allowance covers. So an ask walks up to the source and the grant walks back.
//! `claims` rules on each ask; this is what is drawn, and what the members are told.

use crate::Healer;
use crate::cell::Cell;
use crate::mechanism::Stance;
use crate::need::{Bars, Need};
use crate::signal::{Answer, Room};
use larkspur_grid::Side;

impl Cell {
    /// The holder's answer to this controller's asks. A grant counts only within the roster that it was made in.
    pub fn answer_to_me(&self) -> Answer {
        if self.key.is_some() {
            return self.answer_to(self.me, None);
        }
        let holders = self.others().filter(|(_, member)| member.word.holds_key && self.in_roster(member));
        // One that is out of touch may have handed the key on since its last word.
        let holder = holders.min_by_key(|(_, member)| member.gone);
        holder.map(|(_, holder)| holder.note.answer.clone()).unwrap_or_default()
    }

    /// `spare` is how much more the cell as a whole could draw.
    pub fn answer_to(&self, ix: usize, spare: Option<Room>) -> Answer {
        let Some(key) = &self.key else { return Answer::default() };
        let (entry, member) = (key.ledger[ix], &self.members[ix]);
        let spare = match (self.bus, self.need()) {
            (Some(bus), Some(need)) => Some(Room::Watts(bus.capacity_watts.saturating_sub(need.watts))),
            _ => spare,
        };
        let room = spare.filter(|_| member.word.curious).map(|spare| match spare {
            Room::Watts(watts) => Room::Watts(watts.saturating_add(entry.watts())),
            silent => silent,
        });
        Answer { granted: entry.granted, denied: member.denied.clone(), room }
    }

    /// The most that this controller could draw from the cell.
    pub fn room(&self) -> Option<Room> {
        if self.stranded_by().is_some() {
            Some(Room::Unreachable)
        } else if self.is_stalled() {
            Some(Room::Stalled)
        } else {
            self.answer_to_me().room
        }
    }
}

impl Healer {
    /// What a need in the cell on this side comes to on the other.
    pub(crate) fn carry(&self, side: Side, need: Need) -> Need {
        self.line.carry(need, self.normal_feed == Some(side) && self.normal_parts_fit)
    }

    /// What this switch draws from the other side, as long as it traps a key.
    pub(crate) fn draw(&self) -> Option<Need> {
        let side = self.feeds?;
        let draw = self.carry(side, self.cells[side].need_seen_from_above()?);
        let draw = self.kept_draw(side, draw).unwrap_or(draw);
        let misfit = !self.cells[side].live && self.line.admits(draw).is_err();
        let draw = if draw.guessed { self.line.cap(draw) } else { draw };
        Some(if misfit { draw.barred(Bars::MISFIT) } else { draw })
    }

    /// How much more the cell that this switch feeds could draw.
    pub(crate) fn spare(&self) -> Option<Room> {
        let side =
            self.feeds.filter(|&side| self.cells[side].live && self.mechanism.stance == Stance::Closed)?;
        Some(match self.cells[side.other()].room()? {
            Room::Watts(_) if self.is_settling(side) => return None,
            Room::Watts(limit) => {
                let draw = self.draw()?;
                match limit.min(self.line.rating_watts).saturating_sub(draw.watts) {
                    // What fills it is a worst case for a controller that doesn't answer.
                    0 if draw.guessed => Room::Unreachable,
                    spare => Room::Watts(spare),
                }
            }
            silent => silent,
        })
    }
}
