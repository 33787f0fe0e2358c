//! Allowances, which keep every flow within its rating.
//!
//! A member may draw more from a cell only once the holder has written that in the ledger, and the holder grants only
//! what its own allowance covers. So an ask walks up to the source and the grant walks back. Asks are served in the
//! order that they came, whole or not at all, and each is relayed at once as if those before it had been granted.

use crate::Healer;
use crate::cell::Cell;
use crate::key::Entry;
use crate::mechanism::Stance;
use crate::need::{Bars, Need, Shortfall};
use crate::signal::{Answer, Ask, Room};
use crate::step::Step;
use crate::why::Why;
use larkspur_grid::Side;

/// More asks than this wait their turn, which bounds the size of a signal.
const MOST_ASKS: usize = 4;

/// A member's ask in the holder's queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Claim {
    pub member: usize,
    ask: Ask,
    /// The holder's own ask on its behalf.
    relayed: Option<Ask>,
}

enum Ruling {
    Grant,
    Deny(Why),
    Relay(Ask),
    Wait,
}

impl Cell {
    /// The holder's answer to this controller's asks. A grant counts only within the roster that it was made in.
    pub fn answer_to_me(&self) -> Answer {
        if self.key.is_some() {
            return self.answer_to(self.me, None);
        }
        let holder = self.others().find(|(_, member)| member.word.holds_key && self.in_roster(member));
        holder.map(|(_, holder)| holder.note.answer).unwrap_or_default()
    }

    /// `spare` is how much more the cell as a whole could draw.
    pub fn answer_to(&self, ix: usize, spare: Option<Room>) -> Answer {
        let Some(key) = &self.key else { return Answer::default() };
        let (entry, member) = (key.ledger[ix], &self.members[ix]);
        let spare = match (self.bus, self.need()) {
            (Some(_), Some(need)) => Some(Room::Watts(self.capacity_watts().saturating_sub(need.watts))),
            _ => spare,
        };
        let room = spare.filter(|_| member.word.curious).map(|spare| match spare {
            Room::Watts(watts) => Room::Watts(watts.saturating_add(entry.draw.unwrap_or_default().watts)),
            Room::Unreachable => Room::Unreachable,
        });
        Answer { granted: entry.granted, denied: member.denied, room }
    }

    /// The most that this controller could draw from the cell.
    pub fn room(&self) -> Option<Room> {
        if self.stranded_by().is_some() { Some(Room::Unreachable) } else { self.answer_to_me().room }
    }

    fn queue_asks(&mut self) {
        let Some(key) = &self.key else { return };
        let mut claims = std::mem::take(&mut self.claims);
        for (ix, (member, entry)) in self.members.iter_mut().zip(&key.ledger).enumerate() {
            let asks = &member.word.asks;
            member.denied.take_if(|(id, _)| asks.iter().all(|ask| ask.id != *id));
            // A grant covers every earlier id, so nothing is granted to a member until it drops a denied ask.
            let heeded = member.denied.is_none()
                && member.word.number == entry.number
                && self.roster.is_some()
                && member.word.roster == self.roster;
            claims.retain(|claim| claim.member != ix || (heeded && asks.contains(&claim.ask)));
            for &ask in asks.iter().filter(|ask| heeded && ask.id > entry.granted) {
                if !claims.iter().any(|claim| claim.member == ix && claim.ask == ask) {
                    claims.push(Claim { member: ix, ask, relayed: None });
                }
            }
        }
        self.claims = claims;
    }

    fn settle_first_claim(&mut self, outcome: Result<(), Why>) {
        let Claim { member, ask, .. } = self.claims.remove(0);
        match (outcome, &mut self.key) {
            (Ok(()), Some(key)) => {
                key.ledger[member].granted = ask.id;
                key.ledger[member].allow(ask.need);
            }
            (Ok(()), None) => {}
            (Err(why), _) => {
                self.members[member].denied = Some((ask.id, why));
                self.claims.retain(|claim| claim.member != member);
            }
        }
    }

    pub fn relayed_asks(&self) -> impl Iterator<Item = Ask> {
        self.claims.iter().map_while(|claim| claim.relayed)
    }
}

impl Healer {
    /// Rules on the asks in the cell on this side, if this controller holds its key.
    pub(crate) fn serve_asks(&mut self, side: Side, step: &mut Step) {
        self.cells[side].queue_asks();
        self.cells[side].shares.iter_mut().for_each(|shares| shares.sought = 0);
        let mut trial = match &self.cells[side].key {
            Some(key) if !self.cells[side].claims.is_empty() => key.ledger.clone(),
            _ => return,
        };
        let mut place = 0;
        while let Some(&claim) = self.cells[side].claims.get(place).filter(|_| place < MOST_ASKS) {
            let before = trial[claim.member];
            trial[claim.member].allow(claim.ask.need);
            match self.rule_on(side, claim, &trial, place == 0) {
                Ruling::Grant => self.cells[side].settle_first_claim(Ok(())),
                Ruling::Deny(why) => {
                    trial[claim.member] = before;
                    self.cells[side].settle_first_claim(Err(why));
                }
                Ruling::Relay(ask) => {
                    let claims = &mut self.cells[side].claims;
                    if claim.relayed != Some(ask) {
                        // Ids must grow along the list, so those behind a new ask are renewed too.
                        claims[place..].iter_mut().for_each(|later| later.relayed = None);
                        claims[place].relayed = Some(ask);
                        if place > 0 {
                            step.mark("an ask was relayed behind another");
                        }
                    }
                    place += 1;
                }
                Ruling::Wait => break,
            }
        }
        self.cells[side].claims[place..].iter_mut().for_each(|waiting| waiting.relayed = None);
    }

    fn rule_on(&mut self, side: Side, claim: Claim, trial: &[Entry], first: bool) -> Ruling {
        let cell = &self.cells[side];
        let total = cell.need_with(trial);
        let short = |at, shortfall: Shortfall| {
            if first { Ruling::Deny(Why::Short(at, shortfall)) } else { Ruling::Wait }
        };
        if cell.bus.is_some() && !cell.live {
            return Ruling::Wait;
        }
        if let Some(mut bus) = cell.bus {
            bus.capacity_watts = cell.capacity_watts();
            if let Err(lack) = bus.admits(claim.ask.need, total) {
                return short(cell.name, lack);
            }
            return match &mut self.cells[side].shares {
                Some(shares) if !shares.covers(total.watts) => {
                    shares.sought = total.watts;
                    Ruling::Wait
                }
                _ => Ruling::Grant,
            };
        }
        if !(total.bars - Bars::HOT_LINE).is_empty()
            || !(self.feeds == Some(side) || self.is_about_to_feed(side))
        {
            return Ruling::Wait;
        }
        let wanted = self.carry(side, total);
        if let Err(lack) = self.line.admits(wanted) {
            return short(self.name(), lack);
        }
        // A worst case can be too large to grow, and the ledger above may hold a smaller figure than it.
        if first && cell.live && !wanted.guessed && self.draw().is_some_and(|draw| draw.covers(wanted)) {
            return Ruling::Grant;
        }
        let answer = self.cells[side.other()].answer_to_me();
        match (claim.relayed.filter(|relayed| relayed.need.covers(wanted)), answer.denied) {
            (Some(relayed), _) if first && relayed.id <= answer.granted => {
                self.closer.iter_mut().for_each(|closer| closer.allow(relayed.need));
                Ruling::Grant
            }
            (Some(relayed), Some((id, why))) if first && id == relayed.id => {
                if relayed.need == wanted {
                    Ruling::Deny(why)
                } else {
                    Ruling::Relay(self.new_ask(wanted))
                }
            }
            (Some(relayed), _) => Ruling::Relay(relayed),
            (None, _) => Ruling::Relay(self.new_ask(wanted)),
        }
    }

    pub(crate) fn new_ask(&mut self, need: Need) -> Ask {
        self.last_ask += 1;
        Ask { id: self.last_ask, need }
    }

    /// What a need in the cell on this side comes to on the other.
    pub(crate) fn carry(&self, side: Side, need: Need) -> Need {
        self.line.carry(need, self.normal_feed == Some(side) && self.normal_parts_fit)
    }

    /// What this switch draws from the other side, as long as it traps a key.
    pub(crate) fn draw(&self) -> Option<Need> {
        let side = self.feeds?;
        // Its own hold bars nothing above it, because it is opening.
        let own_hold = self.cells[side].own_word().stake.bars & Bars::HELD;
        let draw = self.carry(side, self.cells[side].need()?).unbarred(own_hold);
        let misfit = !self.cells[side].live && self.line.admits(draw).is_err();
        Some(if misfit { draw.barred(Bars::MISFIT) } else { draw })
    }

    /// How much more the cell that this switch feeds could draw.
    pub(crate) fn spare(&self) -> Option<Room> {
        let side =
            self.feeds.filter(|&side| self.cells[side].live && self.mechanism.stance == Stance::Closed)?;
        Some(match self.cells[side.other()].room()? {
            Room::Watts(limit) => {
                Room::Watts(limit.min(self.line.rating_watts).saturating_sub(self.draw()?.watts))
            }
            Room::Unreachable => Room::Unreachable,
        })
    }
}
