//! No close uses an allowance unless its whole way to the source has answered lately.
//!
//! An open switch **hails** the holder of its supply with each ask, and again while it keeps an allowance. Each holder hails
//! its own supply in turn, and answers once that has. So an answer shows that every switch on the way was awake after the
//! hail was made, and it comes with their newest word of load above the plan. Only the hailer's own clock dates it.

use crate::capacity::detour::Detours;
use crate::capacity::heat;
use crate::capacity::waits::{CLOSE_LANDS_WITHIN, SHORTEST_HAIL_LIFE};
use crate::messages::load::{Hail, HailWord};
use crate::situation::{Situation, Wishes};
use larkspur_grid::{Key, Side};
use larkspur_interlock::{Booking, Draw, Request, Stance};
use larkspur_mesh::Time;
use std::collections::BTreeMap;
use std::time::Duration;

#[derive(Clone, Debug, Hash)]
pub struct Hails {
    /// The side that its way to the source leaves by.
    supply: Option<Side>,
    /// Its unanswered hails up that way, the oldest first. Only the newest is sent, and an answer covers those before it.
    made: Vec<(u32, Time)>,
    last_id: u32,
    /// What the closes that wait for those would add.
    watts: u32,
    /// Hails from below that it has yet to answer, the oldest first.
    waiting: Vec<Heard>,
    /// For each switch below, the last hail that it has answered.
    answers: BTreeMap<Key, u32>,
    own: OwnHail,
}

#[derive(Clone, Copy, Debug, Hash)]
struct Heard {
    from: Key,
    id: u32,
    at: Time,
}

#[derive(Clone, Copy, Debug, Default, Hash)]
struct OwnHail {
    /// The last ask that it has hailed for.
    ask: Option<u32>,
    /// When it last hailed for its booking, if that has had no answer.
    hailed_at: Option<Time>,
    /// The whole way has answered since then.
    answered_since: Option<Time>,
}

/// How long after a hail a close may still be commanded on its answer.
fn life(at: &Situation) -> Duration {
    CLOSE_LANDS_WITHIN.saturating_sub(at.operate_time()).max(SHORTEST_HAIL_LIFE)
}

/// A switch that an operator opens keeps its allowance, and may be told to close as soon as it has landed.
fn will_keep(at: &Situation) -> bool {
    at.stance() == Stance::Opening && at.reading.hold.is_some()
}

impl Hails {
    /// `seed` is a fresh random number for each start, so that no answer to an earlier life counts.
    pub fn new(seed: u32) -> Hails {
        Hails {
            supply: None,
            made: Vec::new(),
            last_id: seed,
            watts: 0,
            waiting: Vec::new(),
            answers: BTreeMap::new(),
            own: OwnHail::default(),
        }
    }

    /// `will_blink` if it is to open and close again, on an answer that it has had beforehand.
    pub fn step(&mut self, at: &Situation, detours: &Detours, will_blink: bool, wishes: &mut Wishes) {
        let fed = at.lock.feeds().or(at.lock.booking().map(|booking| booking.fed));
        if self.supply != fed.map(Side::other) {
            (self.supply, self.own) = (fed.map(Side::other), OwnHail::default());
            self.made.clear();
        }
        let booking = at.lock.booking().filter(|_| at.stance() == Stance::Open);
        if booking.is_some() || will_keep(at) || will_blink {
            self.own.follow(at, booking, wishes);
        } else {
            self.own = OwnHail::default();
        }
        let below_watts = self.listen(at, detours);
        // While it opens, its load still flows. One watt more has the switches above check that.
        let own_watts = booking.and_then(Booking::allowed).map_or(u32::from(will_keep(at)), |it| it.watts);
        // An open switch's allowance covers all that it has granted.
        self.watts = own_watts.max(below_watts);
        let Some(supply) = self.supply else { return };

        let newest_need = self.waiting.last().map(|heard| heard.at).max(self.own.hailed_at);
        if newest_need > self.made.last().map(|&(_, made_at)| made_at) {
            self.last_id = self.last_id.wrapping_add(1);
            self.made.push((self.last_id, at.clock.now));
        }
        let answered = self.made.iter().rev().find(|&&(id, _)| is_answered(at, supply, id, detours));
        if let Some(&(_, made_at)) = answered.filter(|_| has_room_for(at, supply.other(), below_watts)) {
            self.pass_answer_on(made_at);
        }
        if self.waiting.is_empty() && self.own.hailed_at.is_none() {
            self.made.clear();
        }
        // The answer to an older one would come too late for any close.
        let newest = self.made.last().map(|&(id, _)| id);
        self.made.retain(|&(id, made_at)| Some(id) == newest || at.clock.now - made_at < CLOSE_LANDS_WITHIN);
    }

    /// Notes the hails from below, and answers those whose way ends here. Returns what the others' closes would add.
    fn listen(&mut self, at: &Situation, detours: &Detours) -> u32 {
        let (mut relayed, mut watts) = (Vec::new(), 0_u32);
        for (side, from, hail) in heard(at).chain(detours.hails(at)) {
            let section = at.section(side);
            let leads_on = self.supply == Some(side.other());
            if section.bus.is_some() || (!leads_on && section.has_free_key()) {
                // The close that will energize a dark island hails for itself.
                self.answers.insert(from, hail.id);
            } else if leads_on && self.answers.get(&from) != Some(&hail.id) {
                relayed.push((from, hail.id));
                watts = watts.saturating_add(hail.watts);
                if !self.waiting.iter().any(|heard| (heard.from, heard.id) == (from, hail.id)) {
                    self.waiting.push(Heard { from, id: hail.id, at: at.clock.now });
                }
            }
        }
        self.waiting.retain(|heard| {
            let is_of_use = |id| id == heard.id || at.clock.now - heard.at < CLOSE_LANDS_WITHIN;
            relayed.iter().any(|&(from, id)| from == heard.from && is_of_use(id))
        });
        watts
    }

    fn pass_answer_on(&mut self, made_at: Time) {
        for heard in self.waiting.extract_if(.., |heard| heard.at <= made_at) {
            self.answers.insert(heard.from, heard.id);
        }
        if let Some(hailed_at) = self.own.hailed_at.take_if(|hailed_at| *hailed_at <= made_at) {
            self.own.answered_since = Some(hailed_at);
        }
    }

    pub fn may_close(&self, at: &Situation) -> bool {
        self.own.answered_since.is_some_and(|since| at.clock.now - since <= life(at))
    }

    /// Its hail, if this is the side of its supply.
    pub fn hail(&self, side: Side) -> Option<Hail> {
        let &(id, _) = self.made.last().filter(|_| self.supply == Some(side))?;
        Some(Hail { id, watts: self.watts })
    }

    pub fn answer_to(&self, hailer: Key) -> Option<u32> {
        self.answers.get(&hailer).copied()
    }

    pub fn word_for(&self, at: &Situation, side: Side, member: usize) -> HailWord {
        HailWord {
            hail: self.hail(side).filter(|_| must_answer(at, side, member)),
            answer: self.answer_to(at.name_of(side, member)),
        }
    }
}

impl OwnHail {
    fn follow(&mut self, at: &Situation, booking: Option<&Booking>, wishes: &mut Wishes) {
        match (booking.and_then(|booking| booking.ask), self.hailed_at) {
            (Some(ask), _) if self.ask != Some(ask.id) => {
                (self.ask, self.hailed_at) = (Some(ask.id), Some(at.clock.now));
            }
            // A hail that was made meanwhile would say nothing of a grant that had lain in a frozen controller.
            (Some(_), _) => {}
            (None, Some(hailed_at)) if at.clock.waited(hailed_at, life(at)) => {
                wishes.request(Request::Unbook)
            }
            (None, Some(_)) => {}
            (None, None) if self.answered_since.is_none_or(|since| at.clock.waited(since, life(at) / 2)) => {
                self.hailed_at = Some(at.clock.now);
            }
            (None, None) => {}
        }
    }
}

fn heard<'a>(at: &'a Situation) -> impl Iterator<Item = (Side, Key, Hail)> + 'a {
    Side::BOTH.into_iter().flat_map(move |side| {
        at.others(side).filter_map(move |(_, member, peer)| Some((side, member.name, peer.brief.hail.hail?)))
    })
}

/// The holder of a section answers for it. At a source with a capacity, so does each breaker that may be drawing from it.
fn must_answer(at: &Situation, supply: Side, member: usize) -> bool {
    let section = at.section(supply);
    match section.bus {
        Some(_) => section.members[member].status.stake.draw != Draw::Nothing,
        None => section.ledger().is_none() && section.members.holder() == Some(member),
    }
}

fn is_answered(at: &Situation, supply: Side, id: u32, detours: &Detours) -> bool {
    let section = at.section(supply);
    let is_held = section.bus.is_some() || section.ledger().is_some() || section.members.holder().is_some();
    let mut answerers = at.others(supply).filter(|&(member, ..)| must_answer(at, supply, member));
    (is_held && answerers.all(|(.., peer)| peer.brief.hail.answer == Some(id)))
        || detours.has_answer_to(at, id)
}

/// An allowance that is not in use hides as much load above the plan, for a second or two. Until that load has stood, and the
/// allowance has been taken back for it, the switch that it would overload holds its answer.
fn has_room_for(at: &Situation, fed: Side, more_watts: u32) -> bool {
    let flow_watts = at.reading.power_into(fed).as_load().saturating_add(more_watts);
    let is_as_booked = at.draw(fed).is_some_and(|draw| !draw.guessed && flow_watts <= draw.watts);
    let source = at.section(fed.other()).bus;
    let left_watts = source.map_or(u32::MAX, |bus| {
        let others = at.others(fed.other()).map(|(_, member, peer)| {
            super::overload::stated_watts(member.status.stake.draw)
                .saturating_add(peer.notice.load.unplanned_watts)
        });
        others.fold(bus.capacity_watts, u32::saturating_sub)
    });
    more_watts == 0 || is_as_booked || flow_watts <= left_watts.min(heat::limit_watts(at, fed, more_watts))
}
