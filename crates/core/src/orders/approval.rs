//! An operator's approval of what a feeder advises.
//!
//! Its wave readies each switch for the outage that stands there. Only when all have replied does the breaker give the
//! word to go, so no late datagram can approve a newer outage, and no plan is made for a part of the feeder.
//!
//! It allows a switch to close only if that close was being advised when the approval was first asked.

use super::advice::OwnClose;
use super::mode::normal_feeder;
use super::normal::feeder_of;
use super::pending::Pending;
use super::wave::Waves;
use crate::messages::automation::{Claim, Consent, Word};
use crate::messages::record::State;
use crate::messages::signal::WaveKind;
use crate::orders::waits::{APPROVAL_LASTS, NEWS_PATIENCE, RETRY_GAP};
use crate::situation::{Approval, Situation};
use crate::waits::ms;
use larkspur_grid::{EdgeIx, Side};
use larkspur_interlock::Stance;
use larkspur_mesh::{Asked, Automation, OrderId, Time};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Approvals {
    /// For each side, the approvals that have come from there.
    from: [FromSide; 2],
    own_close: OwnClose,
    /// An approval that it needs doesn't allow its close.
    pub is_unadvised: bool,
}

impl Consent {
    pub(super) fn of(pending: &Pending, at: &Situation) -> Consent {
        Consent { order: pending.id, age_ms: age_ms(pending.asked, at) }
    }

    /// A wave can be held up on its way, so the breaker keeps its age up to date.
    pub(super) fn refresh(&mut self, asked: Asked, at: &Situation) {
        if at.clock.waited(asked.earliest + ms(self.age_ms.into()), RETRY_GAP) {
            self.age_ms = age_ms(asked, at);
            at.clock.waited(at.clock.now, RETRY_GAP);
        }
    }

    /// By the clock of a switch that has just heard it. One that is too old for its age to be told is older than everything.
    pub(super) fn asked_at(self, at: &Situation) -> Time {
        if self.age_ms == u32::MAX { Time(0) } else { at.clock.now.before(ms(self.age_ms.into())) }
    }
}

fn age_ms(asked: Asked, at: &Situation) -> u32 {
    (at.clock.now - asked.earliest).as_millis().try_into().unwrap_or(u32::MAX)
}

/// A new approval may yet be refused, so it replaces the last only when its own word comes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct FromSide {
    readied: Option<Readied>,
    given: Option<Readied>,
    /// This incarnation has had an approval from there, so it needs nobody's word for one.
    has_had_one: bool,
    news: News,
}

/// When it last learnt of each thing that spends an approval. One that comes late may have been first asked before that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct News {
    bars: Option<Bars>,
    is_repaired: [bool; 2],
    has_own_report: [bool; 2],
    /// Of a tag or a hold of its own, or a repair report that it took itself.
    own_lift_at: Time,
    other_lift_at: Time,
    repair_at: Time,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Readied {
    wave: u32,
    order: OrderId,
    since: Time,
    asked_at: Time,
    /// This switch's close was among those advised.
    may_close: bool,
    /// A bit for each member below that has claimed the same.
    closers: u32,
    /// The life of the switch above that handed it down.
    giver: Option<u64>,
    /// For each side that it is for, its count of voltage changes then, and whether a repair had been reported.
    outages: [Option<(u32, bool)>; 2],
    /// When the switch began to advise its own opening for an overload, if it had by then and still does.
    relief: Option<Time>,
    /// Each section's epoch then.
    epochs: [Option<u64>; 2],
    /// The tags and holds that it has last seen.
    bars: Bars,
    /// A tag or a hold has been lifted since, by this switch or by one that has said so.
    has_lifted: bool,
    /// Something has happened that allows moves which were not advised. That is for good.
    is_spent: bool,
    /// An earlier incarnation was readied, and this one has only the word of the switch above.
    is_inherited: bool,
}

/// Since when the switch has advised each move of its own.
#[derive(Clone, Copy)]
struct Advised {
    relief: Option<Time>,
    close: Option<Time>,
}

/// Counts of tags and holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Bars {
    own: usize,
    /// On the feeder that was approved. Word of a lift there may be older than the approval.
    reached: usize,
    /// On a tie's other feeder, where nobody knows of the approval.
    beyond: usize,
}

impl Approvals {
    /// `own` is the wave that this breaker has given the word for, and `relief` since when the switch has advised opening for an overload.
    pub fn step(
        &mut self,
        at: &Situation,
        waves: &Waves,
        own: Option<u32>,
        relief: Option<Time>,
    ) -> Approval {
        if at.mode() != Automation::AdviseOnly {
            *self = Approvals::default();
            return Approval::None;
        }
        self.own_close.watch(at, Side::BOTH.into_iter().any(|side| waves.followed(side).is_some()));
        let mut needed = Vec::new();
        for side in Side::BOTH.into_iter().filter(|&side| at.lock.site().normal_feed() != Some(side)) {
            let (setting, word) = match normal_feeder(at, side) {
                // A feeder that has not been heard from may have any setting.
                Some(feeder) if at.section(side).members[feeder].incarnation.is_none() => {
                    (Automation::Off, None)
                }
                Some(feeder) => {
                    let notice = &at.peers[side].all[feeder].notice;
                    self.from[side].inherit(at, side, notice.approved, feeder);
                    (
                        notice.automation.map_or(Automation::Off, Automation::in_effect),
                        notice.approved.map(|word| word.wave),
                    )
                }
                None if at.heads_feeder() => (Automation::AdviseOnly, own),
                None => (Automation::On, None),
            };
            let from = &mut self.from[side];
            from.follow(at, waves, side, word, Advised { relief, close: self.own_close.advised_since });
            if waves.followed(side).is_some_and(|wave| matches!(wave.kind, WaveKind::Automation(_))) {
                from.void();
            }
            if setting != Automation::AdviseOnly {
                (from.readied, from.given) = (None, None);
            }
            needed.extend((setting != Automation::On).then(|| from.covering(at)));
        }
        // A tie between two feeders that advise needs the approval of each.
        let all: Vec<(Readied, bool)> = needed.into_iter().collect::<Option<_>>().unwrap_or_default();
        self.is_unadvised = all.iter().any(|(readied, _)| !readied.may_close);
        match all.iter().max_by_key(|(readied, _)| readied.since) {
            Some((last, _)) if all.iter().all(|&(_, is_given)| is_given) => Approval::Given(last.order),
            Some(_) => Approval::Ready,
            None => Approval::None,
        }
    }

    /// Not even the switch above can give them back.
    pub fn void(&mut self) {
        self.from.iter_mut().for_each(FromSide::void);
    }

    /// For each side, the newest approval from there, if it knows that a tag or a hold has been lifted since.
    pub fn overtaken(&self) -> [Option<u32>; 2] {
        self.from.map(|from| from.readied.or(from.given).filter(|it| it.has_lifted).map(|it| it.wave))
    }

    /// The word that it hands on to the section on this side.
    pub fn onward(&self, at: &Situation, side: Side) -> Option<Word> {
        let given = self.from[side.other()].given.filter(|_| at.lock.site().normal_feed() == Some(side))?;
        Some(Word {
            wave: given.wave,
            order: given.order,
            is_same_outage: given.is_as_it_was(at, side),
            closers: given.closers,
        })
    }

    /// To the switch above on this side.
    pub fn claim(&self, side: Side) -> Claim {
        match self.from[side].given {
            Some(given) if given.may_close && !given.is_spent => Claim::Close(given.wave),
            _ if self.from[side].has_had_one => Claim::NoClose,
            _ => Claim::Unknown,
        }
    }

    pub fn watches_view(&self) -> bool {
        self.own_close.watches_view()
    }
}

impl FromSide {
    fn void(&mut self) {
        (self.readied, self.given, self.has_had_one) = (None, None, true);
    }

    fn follow(&mut self, at: &Situation, waves: &Waves, side: Side, word: Option<u32>, advised: Advised) {
        self.news.watch(at, side);
        let wave = waves.followed(side);
        let is_known = |id: u32| [self.readied, self.given].iter().flatten().any(|known| known.wave == id);
        if let Some((wave, WaveKind::Approve(consent))) = wave.map(|wave| (wave.id, wave.kind))
            && !is_known(wave)
        {
            let mut readied = Readied::new(at, side, wave, consent.order);
            let asked_at = consent.asked_at(at);
            for side in Side::BOTH.into_iter().filter(|&side| at.peers[side].changed_at > asked_at) {
                readied.outages[side] = None;
            }
            readied.asked_at = asked_at;
            readied.relief = advised.relief.filter(|&since| since <= asked_at);
            readied.has_lifted = self.news.own_lift_at > asked_at;
            // A fresh approval may follow a lift more closely than word of that lift does.
            let is_late = at.clock.now - asked_at > NEWS_PATIENCE;
            readied.is_spent =
                self.news.repair_at > asked_at || (is_late && self.news.other_lift_at > asked_at);
            (self.readied, self.has_had_one) = (Some(readied), true);
        }
        if let Some((readied, since)) = self.readied.as_mut().zip(advised.close) {
            // What the operator has just seen, or done, may reach this view only after the wave.
            let is_fresh = at.clock.now - readied.asked_at <= NEWS_PATIENCE;
            readied.may_close |= since <= readied.asked_at || (is_fresh && word != Some(readied.wave));
        }
        // The wave that ended it above may have been cut off from this switch.
        self.given.take_if(|given| word != Some(given.wave) && given.giver == giver(at, side));
        self.given = self.readied.take_if(|readied| word == Some(readied.wave)).or(self.given);
        self.readied.take_if(|readied| wave.is_none_or(|wave| wave.id != readied.wave));
        for slot in [&mut self.readied, &mut self.given] {
            slot.take_if(|readied| at.clock.waited(readied.since, APPROVAL_LASTS));
            if let Some(readied) = slot {
                readied.watch(at, side);
                readied.relief.take_if(|since| Some(*since) != advised.relief);
            }
        }
    }

    /// After a restart it takes an approval up again for the one outage that the switch above vouches for.
    fn inherit(&mut self, at: &Situation, side: Side, word: Option<Word>, feeder: usize) {
        let members = &at.section(side).members;
        let word = word.filter(|word| word.is_same_outage && members.is_current(&members[feeder]));
        match word {
            Some(Word { wave, order, closers, .. })
                if !self.has_had_one && !at.section(side).is_repaired() =>
            {
                let mut readied = Readied { is_inherited: true, ..Readied::new(at, side, wave, order) };
                readied.outages[side.other()] = None;
                readied.may_close = closers & bit(members.me()) != 0;
                (self.given, self.has_had_one) = (Some(readied), true);
            }
            Some(_) => {}
            None => _ = self.given.take_if(|given| given.is_inherited),
        }
    }

    /// With whether the word has been given for it.
    fn covering(&self, at: &Situation) -> Option<(Readied, bool)> {
        let covers = |readied: &Readied| readied.covers(at);
        let given = self.given.filter(covers).map(|given| (given, true));
        given.or(self.readied.filter(covers).map(|readied| (readied, false)))
    }
}

impl News {
    fn watch(&mut self, at: &Situation, from: Side) {
        let bars = Bars::count(at, from);
        let before = self.bars.replace(bars).unwrap_or(bars);
        if bars.own < before.own {
            self.own_lift_at = at.clock.now;
        }
        if bars.reached < before.reached || bars.beyond < before.beyond {
            self.other_lift_at = at.clock.now;
        }
        for side in Side::BOTH {
            let is_repaired = at.section(side).is_repaired();
            if !std::mem::replace(&mut self.is_repaired[side], is_repaired) && is_repaired {
                self.repair_at = at.clock.now;
            }
            let has_own_report = at.section(side).members.own().repaired;
            if !std::mem::replace(&mut self.has_own_report[side], has_own_report) && has_own_report {
                self.own_lift_at = at.clock.now;
            }
        }
    }
}

impl Readied {
    fn new(at: &Situation, from: Side, wave: u32, order: OrderId) -> Readied {
        let outages = Side::BOTH.map(|side| Some(outage(at, side)));
        Readied {
            wave,
            order,
            since: at.clock.now,
            asked_at: at.clock.now,
            may_close: false,
            closers: 0,
            giver: giver(at, from),
            outages,
            relief: None,
            epochs: Side::BOTH.map(|side| at.section(side).members.epoch()),
            bars: Bars::count(at, from),
            has_lifted: false,
            is_spent: false,
            is_inherited: false,
        }
    }

    /// A repair is remembered only by the member that heard of it, so word of it can go away again.
    fn watch(&mut self, at: &Situation, from: Side) {
        let is_newly_repaired = |side: Side| {
            let (changes, is_repaired) = outage(at, side);
            is_repaired && self.outages[side] == Some((changes, false))
        };
        // What was lifted just before the approval may be heard of just after it. Only its own switch knows which came first.
        let is_settled = self.is_inherited || at.clock.waited(self.since, NEWS_PATIENCE);
        let bars = Bars::count(at, from);
        // A switch that drops out says why in the same signal, or the one below would break away from it.
        self.has_lifted |= bars.own < self.bars.own || is_overtaken(at, self.wave);
        self.is_spent |= Side::BOTH.into_iter().any(is_newly_repaired)
            || self.has_lifted
            || bars.beyond < self.bars.beyond
            || (is_settled && bars.reached < self.bars.reached);
        self.bars = bars;
        for (member, _, peer) in at.others(from.other()) {
            match peer.notice.claim {
                Claim::Unknown => {}
                claim if claim == Claim::Close(self.wave) => self.closers |= bit(member),
                _ => self.closers &= !bit(member),
            }
        }
    }

    /// A side is still dark as it was then, and neither has gone dark or been repaired since. Or the same overload stands.
    fn covers(&self, at: &Situation) -> bool {
        if Side::BOTH.into_iter().all(|side| at.is_live(side)) {
            return self.relief.is_some();
        }
        // Until it has opened, a switch has one voltage, so either sensor serves for both sides.
        let counts = |side: Side| at.stance() == Stance::Open || !at.reading.sides[side].voltage_failed;
        let mut dark = Side::BOTH.into_iter().filter(|&side| !at.is_live(side) && counts(side)).peekable();
        dark.peek().is_some() && dark.all(|side| self.is_as_it_was(at, side))
    }

    fn is_as_it_was(&self, at: &Situation, side: Side) -> bool {
        let is_counted = !at.reading.sides[side].voltage_failed || self.is_counted_by_another(at, side);
        !self.is_spent && !at.is_live(side) && is_counted && self.outages[side] == Some(outage(at, side))
    }

    /// A failed sensor's count follows that of a member whose sensor is sound, so long as neither restarts.
    fn is_counted_by_another(&self, at: &Situation, side: Side) -> bool {
        at.section(side).members.epoch() == self.epochs[side] && has_sound_witness(at, side)
    }
}

fn has_sound_witness(at: &Situation, side: Side) -> bool {
    let members = &at.section(side).members;
    let is_witness = |member| members.is_current(member) && members.in_epoch(member);
    members.others().any(|(_, member)| !member.status.sensor_failed && is_witness(member))
}

/// This switch's close is advised, and it could not claim it: nobody can tell this outage from a later one.
pub(super) fn cannot_claim_close(at: &Situation) -> bool {
    let dark = || Side::BOTH.into_iter().filter(|&side| !at.is_live(side) && at.section(side).bus.is_none());
    let is_uncounted = |side: Side| at.reading.sides[side].voltage_failed && !has_sound_witness(at, side);
    let is_advised = |side: Side| {
        let layout = at.layout();
        layout.advise(side).closes.contains(&layout.own)
    };
    at.stance() == Stance::Open && dark().any(is_uncounted) && dark().any(is_advised)
}

fn giver(at: &Situation, from: Side) -> Option<u64> {
    at.section(from).members[normal_feeder(at, from)?].incarnation
}

fn bit(member: usize) -> u32 {
    1u32.checked_shl(member as u32).unwrap_or(0)
}

fn outage(at: &Situation, side: Side) -> (u32, bool) {
    (at.section(side).changes(), at.section(side).is_repaired())
}

/// Another switch says that it has lifted a tag or a hold since this approval reached it.
fn is_overtaken(at: &Situation, wave: u32) -> bool {
    let records = (0..at.slice().domain.edges.len()).filter_map(|edge| at.view.get(edge as EdgeIx));
    let neighbours = Side::BOTH.into_iter().flat_map(|side| at.others(side));
    let mut said =
        records.map(|known| known.detail.overtaken).chain(neighbours.map(|(.., peer)| peer.notice.overtaken));
    said.any(|waves| waves.contains(&Some(wave)))
}

impl Bars {
    /// The approval came from this side. Its own sections' tags count again, since they are heard of sooner.
    fn count(at: &Situation, from: Side) -> Bars {
        let own_feeders = &at.slice().edge().feeders;
        let feeder_at = |side: Side| feeder_of(at, at.section(side).index);
        let approved = feeder_at(from).or(feeder_at(from.other()));
        let mut bars = Bars { own: usize::from(at.reading.hold.is_some()), reached: 0, beyond: 0 };
        for (ix, edge) in (0..).zip(&at.slice().domain.edges) {
            let state = at.view.get(ix).map_or(State::empty(), |known| known.detail.state);
            let count = (state & (State::HELD | State::TAGS_A | State::TAGS_B)).iter().count();
            if approved.is_some_and(|feeder| edge.feeders.contains(&feeder)) {
                bars.reached += count;
            } else if edge.feeders.iter().any(|feeder| own_feeders.contains(feeder)) {
                bars.beyond += count;
            }
        }
        for side in Side::BOTH {
            bars.own +=
                usize::from(at.section(side).has_own_tag()) + usize::from(at.reading.sides[side].panel_tag);
            let is_tagged = usize::from(at.section(side).tagger().is_some());
            if feeder_at(side) == approved {
                bars.reached += is_tagged;
            } else {
                bars.beyond += is_tagged;
            }
        }
        bars
    }
}
