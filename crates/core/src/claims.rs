//! How the holder of a key rules on its members' asks.
//!
//! Asks are served in the order that they came, and each is relayed at once as if those before it had been granted.
//! A plan's ask is cut down to what fits, which saves it a second round trip. Any other is granted whole or not at all.

use crate::Healer;
use crate::cell::Cell;
use crate::key::Entry;
use crate::need::{Bars, Need, Shortfall, within};
use crate::signal::{Ask, Grant};
use crate::step::Step;
use crate::why::Why;
use larkspur_grid::Side;

/// More asks than this wait their turn, which bounds the size of a signal.
const MOST_ASKS: usize = 12;

/// A member's ask in the holder's queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Claim {
    pub member: usize,
    /// Cut down to what fits here.
    ask: Ask,
    /// The holder's own ask on its behalf.
    relayed: Option<Ask>,
}

enum Ruling {
    /// With the allowance from above that covers it, if it took one.
    Grant(Need, Option<Need>),
    Deny(Why),
    /// As much of the claim as fits here, and the holder's own ask for it.
    Relay(Need, Ask),
    Wait,
}

/// Enough for `more` watts at the far end of a line that carries `far` as `near`. Added load loses twice the mean share,
/// and more with a worse power factor. Too much does no harm, as no grant passes the whole need.
fn with_losses(more: u32, far: Need, near: Need) -> u32 {
    let share = f64::from(near.watts.saturating_sub(far.watts)) / f64::from(far.watts.max(1));
    (f64::from(more) * (1.0 + 4.0 * share)).ceil() as u32
}

impl Claim {
    /// The member's draw with this claim, on top of what `ledger` gives it.
    fn need(&self, ledger: &[Entry]) -> Need {
        self.ask.need.at_most(ledger[self.member].watts().saturating_add(self.ask.more_watts))
    }

    /// The whole claim if it passes `limit`. Or else, if it is divisible, the claim less the watts that it is over by.
    fn as_much_as(
        &self,
        ledger: &[Entry],
        limit: impl Fn(Need) -> Result<(), Shortfall>,
    ) -> Result<Need, Shortfall> {
        let need = self.need(ledger);
        match limit(need) {
            Ok(()) => Ok(need),
            Err(lack @ Shortfall::Watts(over)) if let Some(least) = self.ask.least_watts => {
                let part = need.at_most(need.watts.saturating_sub(over));
                if part.watts >= ledger[self.member].watts().saturating_add(least.max(1))
                    && limit(part).is_ok()
                {
                    Ok(part)
                } else {
                    Err(lack)
                }
            }
            Err(lack) => Err(lack),
        }
    }
}

impl Cell {
    /// Whether the ledger has booked the member's present word, and a grant to it would count.
    fn heeds(&self, ix: usize) -> bool {
        let member = &self.members[ix];
        self.in_roster(member)
            && self.key.as_ref().is_some_and(|key| key.ledger[ix].number == member.word.number)
    }

    fn queue_asks(&mut self) {
        let Some(key) = &self.key else { return };
        for (ix, entry) in key.ledger.iter().enumerate() {
            let heeded = self.heeds(ix);
            let member = &mut self.members[ix];
            let is_listed = |id: u32| member.word.asks.iter().any(|ask| ask.id == id);
            member.denied.retain(|&(id, _)| is_listed(id));
            self.claims.retain(|claim| claim.member != ix || is_listed(claim.ask.id));
            for &ask in member.word.asks.iter().filter(|ask| heeded && ask.id > entry.granted.id) {
                let is_known = member.denied.iter().any(|&(id, _)| id == ask.id)
                    || self.claims.iter().any(|claim| claim.member == ix && claim.ask.id == ask.id);
                if !is_known {
                    self.claims.push(Claim { member: ix, ask, relayed: None });
                }
            }
        }
    }

    fn grant_first_claim(&mut self, need: Need) {
        let Claim { member, ask, .. } = self.claims.remove(0);
        if let Some(key) = &mut self.key {
            let entry = &mut key.ledger[member];
            entry.allow(need);
            entry.granted = Grant { id: ask.id, need: entry.draw };
        }
    }

    /// The cell's need if the member drew `need`.
    fn need_if(&self, ledger: &[Entry], member: usize, need: Need) -> Need {
        let mut ledger = ledger.to_vec();
        ledger[member].allow(need);
        self.need_with(&ledger)
    }

    pub fn relayed_asks(&self) -> impl Iterator<Item = Ask> {
        self.claims.iter().map_while(|claim| claim.relayed)
    }
}

impl Healer {
    /// Rules on the asks in the cell on this side, if this controller holds its key.
    pub(crate) fn serve_asks(&mut self, side: Side, step: &mut Step) {
        self.cells[side].queue_asks();
        let mut trial = match &self.cells[side].key {
            Some(key) if !self.cells[side].claims.is_empty() => key.ledger.clone(),
            _ => return,
        };
        let mut place = 0;
        while let Some(&claim) = self.cells[side].claims.get(place).filter(|_| place < MOST_ASKS) {
            let ruling = self.rule_on(side, claim, &trial, place == 0);
            let cell = &mut self.cells[side];
            match ruling {
                Ruling::Grant(need, allowance) => {
                    self.closer
                        .iter_mut()
                        .zip(allowance)
                        .for_each(|(closer, allowance)| closer.allow(allowance));
                    trial[claim.member].allow(need);
                    cell.grant_first_claim(need);
                }
                Ruling::Deny(why) => {
                    cell.claims.remove(place);
                    cell.members[claim.member].denied.push((claim.ask.id, why));
                }
                Ruling::Relay(need, relayed) => {
                    if claim.relayed != Some(relayed) {
                        self.last_ask = relayed.id;
                        // Ids must grow along the list, so those behind a new ask are renewed too.
                        cell.claims[place..].iter_mut().for_each(|later| later.relayed = None);
                        let more_watts = need.watts.saturating_sub(trial[claim.member].watts());
                        let ask = if need == claim.need(&trial) {
                            claim.ask
                        } else {
                            Ask { need, more_watts, ..claim.ask }
                        };
                        cell.claims[place] = Claim { ask, relayed: Some(relayed), ..claim };
                        if place > 0 {
                            step.mark("an ask was relayed behind another");
                        }
                    }
                    trial[claim.member].allow(need);
                    place += 1;
                }
                Ruling::Wait => break,
            }
        }
        self.cells[side].claims[place..].iter_mut().for_each(|waiting| waiting.relayed = None);
    }

    /// `trial` is the ledger as if the claims before this one had been granted.
    fn rule_on(&self, side: Side, claim: Claim, trial: &[Entry], first: bool) -> Ruling {
        let cell = &self.cells[side];
        let total = |need: Need| cell.need_if(trial, claim.member, need);
        if let Some(bus) = cell.bus {
            return match claim.as_much_as(trial, |need| bus.admits(need, total(need))) {
                _ if !cell.live || !cell.heeds(claim.member) => Ruling::Wait,
                fit if fit != Ok(claim.need(trial)) && self.is_settling(side) => Ruling::Wait,
                Ok(need) => Ruling::Grant(need, None),
                Err(lack) => Ruling::Deny(Why::Short(cell.name, lack)),
            };
        }
        if !(total(claim.ask.need).bars - Bars::HOT_LINE).is_empty()
            || !(self.feeds == Some(side) || self.is_about_to_feed(side))
        {
            return Ruling::Wait;
        }
        if let Some(ruling) = self.follow_relayed(side, claim, trial, first) {
            return ruling;
        }
        let fit = |ledger: &[Entry]| {
            claim.as_much_as(ledger, |need| {
                self.line.admits(self.carry(side, cell.need_if(ledger, claim.member, need)))
            })
        };
        let need = match fit(trial) {
            fit if fit != Ok(claim.need(trial)) && self.is_settling(side) => return Ruling::Wait,
            Ok(need) => need,
            // It would fit if the claims before it failed, as they yet may.
            Err(_)
                if claim.ask.least_watts.is_none()
                    && cell.key.as_ref().is_some_and(|key| fit(&key.ledger).is_ok()) =>
            {
                return Ruling::Wait;
            }
            Err(lack) => return Ruling::Deny(Why::Short(self.name(), lack)),
        };
        let wanted = self.to_ask_for(side, total(need));
        // A worst case can be too large to grow, and the ledger above may hold a smaller figure than it.
        let is_covered = cell.live && !wanted.guessed && self.draw().is_some_and(|draw| draw.covers(wanted));
        if first && is_covered && cell.heeds(claim.member) {
            return Ruling::Grant(need, None);
        }
        let before = self.carry(side, cell.need_with(trial));
        // A second try is for the whole figure, in case the holder above has another idea of what came before.
        let more_watts = if claim.relayed.is_some() || wanted.guessed {
            u32::MAX
        } else {
            // An earlier claim may cover this one here, and yet fail further up.
            let asked =
                Some(claim.ask.more_watts).filter(|&more| more < u32::MAX && need == claim.need(trial));
            wanted
                .watts
                .saturating_sub(before.watts)
                .max(asked.map_or(0, |more| with_losses(more, total(need), wanted)))
        };
        Ruling::Relay(need, Ask { id: self.last_ask + 1, need: wanted, more_watts, ..claim.ask })
    }

    /// A tag travels in the stakes. In an ask too, one hung on the way would spoil the grant afresh at every hop.
    fn to_ask_for(&self, side: Side, total: Need) -> Need {
        self.carry(side, total).unbarred(Bars::HOT_LINE)
    }

    /// What the holder above has made of the claim. None if it is to be relayed, for the first time or afresh.
    fn follow_relayed(&self, side: Side, claim: Claim, trial: &[Entry], first: bool) -> Option<Ruling> {
        let (cell, relayed) = (&self.cells[side], claim.relayed?);
        let carried = |need: Need| self.to_ask_for(side, cell.need_if(trial, claim.member, need));
        let answer = self.cells[side.other()].answer_to_me();
        match (answer.denial_of(relayed), answer.grant_of(relayed)) {
            // It was asked for on top of load that a tie has since let go of.
            (_, None) if self.is_normalizing() && carried(claim.need(trial)).watts < relayed.need.watts => {
                None
            }
            (Some(why @ Why::Short(_, Shortfall::Watts(2..))), _) => Some(Ruling::Deny(why)),
            // The voltage may have been wanted for an earlier claim that has failed since. A squeezed one lacks 1 W.
            (Some(why), _) if first => {
                carried(claim.ask.need).covers(relayed.need).then_some(Ruling::Deny(why))
            }
            (None, Some(allowance)) if first && cell.heeds(claim.member) => {
                let allowance = allowance?;
                let need = claim.as_much_as(trial, |need| within(carried(need).watts, allowance.watts));
                match need {
                    Ok(need) if allowance.covers(carried(need)) => Some(Ruling::Grant(need, Some(allowance))),
                    Err(lack) if claim.ask.least_watts.is_some() => {
                        Some(Ruling::Deny(Why::Short(self.name(), lack)))
                    }
                    _ => None,
                }
            }
            _ => Some(Ruling::Relay(claim.need(trial), relayed)),
        }
    }

    pub(crate) fn new_ask(&mut self, need: Need, least_watts: Option<u32>) -> Ask {
        self.last_ask += 1;
        Ask { id: self.last_ask, need, more_watts: u32::MAX, least_watts }
    }
}
