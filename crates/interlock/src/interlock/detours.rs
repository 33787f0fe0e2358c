//! Its part in going round a silent controller, as borrower or lender.

use super::Interlock;
use crate::evidence::memo::{Initial, Memo};
use crate::loan::{Borrowing, Lending};
use crate::need::Line;
use crate::section::Section;
use larkspur_grid::Side;
use larkspur_grid::walk::side_at;
use larkspur_switchgear::Reading;

impl Interlock {
    pub(super) fn borrow(&mut self, side: Side, reading: &Reading) {
        let drawn = self.stated_draw(side.other(), reading).unwrap_or_default();
        let Section { borrower, members, custody, bus: None, .. } = &mut self.sections[side] else {
            return;
        };
        if custody.papers.is_none() {
            borrower.begin(members, drawn);
        }
    }

    /// What it has to tell a lender beyond the silent holder on this side.
    pub fn borrowing(&self, side: Side) -> Option<Borrowing> {
        self.sections[side].borrower.say(&self.sections[side].members)
    }

    pub(super) fn lend(&mut self, side: Side, borrowing: &Borrowing, reading: &Reading) {
        let (feeds, slice) = (self.feeds() == Some(side), &self.site.slice);
        let section = &mut self.sections[side];
        let silent = section.members.others().find(|(_, member)| member.name == borrowing.round);
        let Some((place, edge)) =
            silent.and_then(|(ix, member)| Some((ix, slice.neighbours[member.neighbour?].edge?)))
        else {
            return;
        };
        section.lender.strike_off_repaid(place as u8, borrowing);
        // Only the silent switch could tell the borrower that this voltage is a shot onto a fault.
        let record = reading.sides[side].record;
        let has_stood = section.live && record.is_empty() && !record.flowing;
        let ledger = section.ledger().filter(|_| feeds && has_stood).unwrap_or_default();
        let is_sole_lender = ledger
            .iter()
            .enumerate()
            .all(|(ix, entry)| ix == section.members.me() || entry.lent_round.is_none());
        let Some(booked) = ledger.get(place).and_then(|entry| entry.draw).filter(|booked| !booked.guessed)
        else {
            return;
        };
        if !is_sole_lender || !section.lender.is_open_to(place as u8, borrowing) {
            return;
        }
        // The silent switch's last word may be that it passed the audit before, so a new one needs a new number.
        self.last_ask += u32::from(section.lender.audit.is_none());
        // It lends only once the switchgear has latched that it may have.
        if Memo::decode(reading.sides[side].memo).lent_round == Some(Initial::of(borrowing.round))
            && self.switch.has_no_memo_in_flight(side, reading)
        {
            let edge = &slice.domain.edges[usize::from(edge)];
            let mut line = Line::feeding(edge, side_at(edge, section.index.into()).other());
            // All that this switch measures beyond the plan may be flowing through the silent one.
            let unplanned_watts = self.queues[side].forecast.measured_watts;
            line.rating_watts = line.rating_watts.saturating_sub(unplanned_watts);
            self.last_ask += 1;
            section.lender.take_up(borrowing, booked, line, self.last_ask);
        }
        section.lender.audit = Some((place as u8, section.members.fresh_number(self.last_ask)));
    }

    pub fn lending(&self, side: Side, borrowing: &Borrowing) -> Option<Lending> {
        self.sections[side].lender.answer(borrowing)
    }
}
