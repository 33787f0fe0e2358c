//! Going round a silent controller. What the interlocks on its two sides have to say to each other rides in their
//! records, which reach the whole domain by any route.

use crate::capacity::hail::Hails;
use crate::messages::load::{Hail, HailWord};
use crate::messages::record::{Detail, Detour};
use crate::situation::{Situation, Wishes};
use larkspur_grid::walk::across;
use larkspur_grid::{EdgeIx, Key, Side, Slice};
use larkspur_interlock::{DRIVER_TELLS_IN, Interlock, Lending, LockedOut, LockoutQuestion, Request};
use larkspur_mesh::View;

#[derive(Clone, Debug, Hash)]
pub struct Detours {
    /// The switches one section further on than the neighbours.
    beyond: Vec<Beyond>,
    /// Its answer to a petition that is still in the view.
    lending: Option<Lending>,
    /// The same for a question.
    locked_out: Option<LockedOut>,
    /// It needs to know whether a neighbour is silent.
    pub is_petitioned: bool,
}

#[derive(Clone, Copy, Debug, Hash)]
struct Beyond {
    side: Side,
    /// The neighbour in between, as a member of the section on that side.
    member: usize,
    edge: EdgeIx,
}

impl Detours {
    pub fn new(lock: &Interlock, slice: &Slice) -> Detours {
        let mut beyond = Vec::new();
        for side in Side::BOTH {
            let section = &lock.sections()[side];
            for (member, neighbour) in section.members.others().filter(|_| section.bus.is_none()) {
                let Some(between) = neighbour.neighbour.and_then(|ix| slice.neighbours[ix].edge) else {
                    continue;
                };
                let far = across(&slice.domain.edges[usize::from(between)], section.index.into());
                let edges = slice.domain.cells[far]
                    .members
                    .iter()
                    .filter(|&&edge| edge != between && edge != slice.own);
                beyond.extend(edges.map(|&edge| Beyond { side, member, edge }));
            }
        }
        Detours { beyond, lending: None, locked_out: None, is_petitioned: false }
    }

    /// Whether a record that could be meant for this controller has anything in it.
    pub fn has_post(&self, view: &dyn View<Detail>) -> bool {
        self.beyond
            .iter()
            .any(|beyond| view.get(beyond.edge).is_some_and(|known| known.detail.detour.is_some()))
    }

    pub fn step(&mut self, at: &Situation, wishes: &mut Wishes) {
        for side in Side::BOTH.into_iter().filter(|&side| at.is_live(side)) {
            let is_for_handover =
                at.lock.feeds().is_some() && at.lock.booking().is_some_and(|own| own.ask.is_some());
            let has_asks = !at.section(side).members.own().asks.is_empty();
            wishes.requests.extend(
                (has_asks && is_cut_off(at, side) && !is_for_handover).then_some(Request::Borrow(side)),
            );
        }
        (self.lending, self.locked_out, self.is_petitioned) = (None, None, false);
        for &Beyond { side, member, edge } in &self.beyond {
            let Some(detour) = at.view.get(edge).and_then(|known| known.detail.detour) else { continue };
            let (silent, peer) = (at.name_of(side, member), &at.peers[side].all[member]);
            if let Some(borrowing) = detour.borrowing.filter(|borrowing| borrowing.round == silent) {
                self.lending = self.lending.or(at.lock.lending(side, &borrowing));
                self.is_petitioned |= borrowing.petition.is_some();
                // A switch that answers will relay the ask itself, and a loan would book it twice.
                let is_needed = peer.is_silent() || borrowing.petition.is_none();
                wishes.requests.extend(is_needed.then_some(Request::Lend(side, borrowing)));
            }
            wishes.requests.extend(detour.lending.map(|lending| Request::HearLoan(side, lending)));
            self.locked_out = self.locked_out.or_else(|| detour.question?.answer(at.section(side)));
            wishes.requests.extend(detour.locked_out.map(|answer| Request::HearLockout(side, answer)));
        }
    }

    /// Those of borrowers beyond a member, each with the side and the borrower.
    pub fn hails<'a>(&'a self, at: &'a Situation) -> impl Iterator<Item = (Side, Key, Hail)> + 'a {
        self.beyond.iter().filter_map(|&Beyond { side, member, edge }| {
            let detour = at.view.get(edge)?.detail.detour?;
            let is_for_it =
                at.lock.feeds() == Some(side) && detour.borrowing?.round == at.name_of(side, member);
            let borrower = at.slice().domain.edges[usize::from(edge)].key;
            Some((side, borrower, detour.hail.hail.filter(|_| is_for_it)?))
        })
    }

    pub fn has_answer_to(&self, at: &Situation, hail: u32) -> bool {
        let answer = |beyond: &Beyond| at.view.get(beyond.edge)?.detail.detour?.hail.answer;
        self.beyond.iter().any(|beyond| answer(beyond) == Some(hail))
    }

    /// What goes in this controller's record.
    pub fn post(&self, at: &Situation, hails: &Hails) -> Option<Detour> {
        let is_borrowing =
            |&side: &Side| is_cut_off(at, side) && at.lock.borrowing(side).is_some_and(|it| it.is_owing());
        let hail = HailWord {
            hail: Side::BOTH.into_iter().filter(is_borrowing).find_map(|side| hails.hail(side)),
            answer: self.hails(at).find_map(|(_, borrower, _)| hails.answer_to(borrower)),
        };
        let detour = Detour {
            borrowing: Side::BOTH.into_iter().find_map(|side| at.lock.borrowing(side)),
            lending: self.lending,
            hail,
            question: Side::BOTH.into_iter().find_map(|side| question(at, side)),
            locked_out: self.locked_out,
        };
        (detour != Detour::default()).then_some(detour)
    }
}

/// It is put off until the answerer's driver must have told of the last shot.
fn question(at: &Situation, side: Side) -> Option<LockoutQuestion> {
    LockoutQuestion::about(at.section(side), at.slice())
        .filter(|_| is_cut_off(at, side) && at.dark_for(side, DRIVER_TELLS_IN))
}

fn is_cut_off(at: &Situation, side: Side) -> bool {
    at.section(side).members.holder().is_some_and(|holder| at.peers[side].all[holder].is_silent())
}
