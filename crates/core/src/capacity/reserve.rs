//! A tie that has picked up load keeps room in hand for the dark pieces beyond it.

use crate::messages::record::Room;
use crate::situation::{Situation, Wishes};
use crate::waits::ms;
use larkspur_grid::{Position, Side, tries};
use larkspur_interlock::{Need, Request, Stance, Terms};
use larkspur_mesh::Time;

#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct Reserve {
    /// Since when it has had room in hand that nobody asked for.
    unused_since: Option<Time>,
    rests_since: Option<Time>,
    asked_for: u32,
    pub holds: bool,
}

fn is_keeper(at: &Situation) -> bool {
    at.slice().edge().normal == Position::Open
}

fn wants_below(at: &Situation, fed: Side) -> Option<(u32, u32)> {
    at.others(fed).filter(|(.., peer)| !peer.gone).filter_map(|(.., peer)| peer.notice.wants).reduce(|a, b| (a.0.min(b.0), a.1.saturating_add(b.1)))
}

pub fn wants(at: &Situation, supply: Side, subscribes: bool) -> Option<(u32, u32)> {
    let fed = supply.other();
    if !subscribes || !tries("res") {
        return None;
    }
    if at.stance() != Stance::Open {
        return wants_below(at, fed).filter(|_| !is_keeper(at));
    }
    let has = at.lock.booking().is_some_and(|own| own.allowed().is_some());
    if at.must_stay_dark(fed) || at.why_held().is_some() || has || at.is_live(fed) {
        return None;
    }
    let least = at.section(fed).load.watts;
    let most = at.draw(fed).map_or(least * 4, |draw| draw.watts);
    Some((least, most))
}

impl Reserve {
    pub fn step(&mut self, at: &Situation, wishes: &mut Wishes) {
        self.holds = false;
        let Some(fed) = at.lock.feeds().filter(|_| is_keeper(at) && tries("res")) else { return };
        let (Some(draw), true) = (at.draw(fed), at.is_live(fed.other())) else { return };
        let is_asking = at.lock.booking().is_some_and(|own| own.ask.is_some());
        let held = at.escrow(fed).unwrap_or(0).saturating_sub(draw.watts);
        let is_queued = at.lock.has_asks_queued();
        let wants = wants_below(at, fed).filter(|_| at.stance() != Stance::Opening);
        let is_of_use = wants.is_some_and(|(least, _)| held >= least);
        if at.clock.lasted(is_of_use && !is_queued && at.is_live(fed), &mut self.unused_since, ms(1200)) {
            self.rests_since = Some(at.clock.now);
        }
        self.rests_since.take_if(|since| at.clock.waited(*since, ms(2000)));
        if let Some((least, most)) = wants.filter(|_| self.rests_since.is_none()) {
            self.holds = is_of_use || is_asking;
            let room = if let Some(Room::Watts(room)) = at.room(fed.other()) { room } else { 0 };
            let room = room.min(at.lock.site().lines[fed].rating_watts);
            let more = room.saturating_sub(draw.watts).min(most);
            if more < least { self.asked_for = 0; }
            let relays = !at.section(fed.other()).members.own().asks.is_empty();
            if !relays && more >= least && more >= held + least && draw.watts + more > self.asked_for {
                let need = draw.plus(Need::of_watts(more)).unblocked(larkspur_interlock::Blocks::all());
                self.asked_for = need.watts;
                self.holds = true;
                wishes.request(Request::Book(fed, need, Terms::Part(least.saturating_sub(held))));
            }
        } else {
            self.asked_for = 0;
        }
        if !self.holds && !is_queued && at.lock.booking().is_some() {
            wishes.request(Request::Unbook);
        }
    }
}
