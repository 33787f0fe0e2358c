//! Whose tags, or whose stops, share one latch. The protocol knows only the latch, which is lifted with the last holder's.
//!
//! The holders are in the dossier, so they are saved with the latch, and an order is done only once that has been. A new
//! holder's is done only once the section's members keep a later deposit too, by which an old copy of the store shows.

use crate::shared_latch::{SharedLatch, Step};
use larkspur_grid::{Card, Holder, Key};
use larkspur_mesh::{Asked, Order, OrderId, Refusal, Time};
use serde::{Deserialize, Serialize};
use std::time::Duration;

pub(crate) const MAX_NAMED: usize = 8;
/// How long an answer waits for the members' word and for the store.
const PATIENCE: Duration = Duration::from_secs(4);
/// A lift may have spent most of its 5 s waiting for the log of orders.
const ANSWER_OWED_IN: Duration = Duration::from_millis(4800);

type Outcome = Result<(), Refusal>;

/// As it is noted on the disk. The unnamed and the unknown holder always have room.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roll([Option<Card>; MAX_NAMED + 2]);

impl Roll {
    pub(crate) fn cards(&self) -> Vec<Card> {
        self.0.iter().flatten().copied().collect()
    }

    /// `places` has a bit for each.
    pub(crate) fn holders_at(&self, places: u16) -> Vec<Holder<Key>> {
        let cards = self.0.iter().flatten().enumerate();
        cards.filter(|(place, _)| places >> place & 1 == 1).map(|(_, card)| card.holder).collect()
    }
}

/// All that a later life is to know of one latch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Register {
    cards: Vec<Card>,
    /// Those whose tags could not yet be told as done.
    unconfirmed: Vec<Holder<Key>>,
    /// Those who are named by a copy that may be old, and so may have finished. Only a new order confirms such a tag.
    distrusted: Vec<Holder<Key>>,
    /// It stays so through restarts and silences, though they keep it from being confirmed afresh.
    pub has_been_in_force: bool,
}

impl Register {
    /// A tag from before tags had holders has an empty roll.
    pub fn noted(roll: Roll, unconfirmed_places: u16, has_been_in_force: bool) -> Register {
        let mut cards = roll.cards();
        let unconfirmed = roll.holders_at(unconfirmed_places);
        if cards.is_empty() {
            cards.push(Card::blank(Holder::Unnamed));
        }
        Register { cards, unconfirmed, distrusted: Vec::new(), has_been_in_force }
    }

    /// It may lack some holders, and list others who have finished.
    pub fn distrust(&mut self) {
        self.distrusted =
            self.cards.iter().map(|card| card.holder).filter(|&it| it != Holder::Unknown).collect();
        self.has_been_in_force = false;
        if self.distrusted.len() == self.cards.len() {
            self.cards.push(Card::blank(Holder::Unknown));
        }
    }

    #[cfg(test)]
    pub fn fullest() -> Register {
        let label = "x".repeat(40).parse().ok();
        let writing = larkspur_grid::Writing { name: label, reference: label };
        let card = Card { holder: Holder::Named(Key::of("x")), writing, hung_ms: Some(u64::MAX) };
        let all = vec![card.holder; MAX_NAMED + 2];
        Register {
            cards: vec![card; all.len()],
            unconfirmed: all.clone(),
            distrusted: all,
            has_been_in_force: true,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Errand {
    /// `is_first` if no other order has put its holder on the roll.
    Hang {
        is_first: bool,
    },
    /// The latch is in force. The members or the store may still lack its holder.
    Hung,
    /// The protocol only gives it its turn, and checks its date.
    Leave,
    /// The same, for a holder who was not on the roll.
    InVain,
    /// Its holder is the last who blocks reclosing.
    Unblock,
    Unlatch,
    /// Its holder is off the roll, and may still be in the store.
    Lifted {
        is_in_vain: bool,
    },
}

#[derive(Clone, Copy)]
struct UnderWay {
    id: OrderId,
    holder: Holder<Key>,
    asked: Asked,
    given_at: Time,
    errand: Errand,
    blocks: bool,
    /// A later order about the same holder has acted, so this one need not be on the roll.
    is_overtaken: bool,
}

impl UnderWay {
    fn has_acted(&self) -> bool {
        matches!(self.errand, Errand::Hung | Errand::Lifted { .. })
    }

    fn answer_by(&self) -> Time {
        (self.given_at + PATIENCE).min(self.asked.arrived.unwrap_or(self.given_at) + ANSWER_OWED_IN)
    }

    fn hangs(&self, holder: Holder<Key>) -> bool {
        self.holder == holder && matches!(self.errand, Errand::Hang { .. } | Errand::Hung)
    }
}

/// What follows the protocol's answer to an order.
pub(crate) enum Sequel {
    Tell,
    Wait,
    /// Its holder has turned out to be the last.
    Give(Order, Asked),
}

/// Of one [`SharedLatch`].
#[derive(Clone, Default)]
pub struct Holders {
    register: Register,
    /// Those whose stops block reclosing too. A second order without that takes it from nobody.
    blockers: Vec<Holder<Key>>,
    /// Oldest first.
    under_way: Vec<UnderWay>,
    /// For the order that comes next.
    offered: Option<Card>,
    turned_away: Vec<(OrderId, Refusal)>,
    /// The store has saved the register as it stands, and the watermark of the last deposit.
    pub(crate) is_saved: bool,
    /// How many tags have set the latch, or joined or left others, in this life.
    pub(crate) joins: u32,
    /// That count when the deposit was made, and all the latches' when it last rose.
    pub(crate) joins_deposited: (u32, u32),
    /// In the last reading.
    pub(crate) was_latched: Option<bool>,
}

impl Holders {
    pub fn cards(&self) -> &[Card] {
        &self.register.cards
    }

    pub fn has(&self, holder: Holder<Key>) -> bool {
        self.register.cards.iter().any(|card| card.holder == holder)
    }

    pub fn unconfirmed(&self) -> Vec<Holder<Key>> {
        let Register { cards, unconfirmed, distrusted, .. } = &self.register;
        cards
            .iter()
            .map(|card| card.holder)
            .filter(|it| unconfirmed.contains(it) || distrusted.contains(it))
            .collect()
    }

    pub fn has_been_in_force(&self) -> bool {
        self.register.has_been_in_force
    }

    /// After a power cut the store would have this holder's card.
    pub fn is_safe(&self, holder: Holder<Key>) -> bool {
        self.is_saved && self.has(holder)
    }

    pub(crate) fn register(&self) -> &Register {
        &self.register
    }

    /// `stands` while the tag is latched, and nothing is known that could reclose into it.
    pub(crate) fn follow_force(&mut self, is_in_force: bool, stands: bool) {
        self.register.has_been_in_force = stands && (is_in_force || self.register.has_been_in_force);
    }

    /// Call it just before the order to hang this tag is given.
    pub fn offer(&mut self, card: Card) {
        self.offered = Some(card);
    }

    pub(crate) fn roll(&self) -> Roll {
        assert!(self.register.cards.len() <= MAX_NAMED + 2, "no holder is left out of the note");
        Roll(std::array::from_fn(|place| self.register.cards.get(place).copied()))
    }

    pub(crate) fn unconfirmed_places(&self) -> u16 {
        self.places_of(&self.register.unconfirmed)
    }

    pub(crate) fn blocker_places(&self) -> u16 {
        self.places_of(&self.blockers)
    }

    fn places_of(&self, holders: &[Holder<Key>]) -> u16 {
        let places = (0..self.register.cards.len())
            .filter(|&place| holders.contains(&self.register.cards[place].holder));
        places.map(|place| 1 << place).sum()
    }

    pub(crate) fn resume(&mut self, register: Register) {
        // They join afresh, since the members may never have heard of them.
        self.joins += u32::from(!register.unconfirmed.is_empty());
        self.register = register;
    }

    /// A neighbour has shown the store to be older than this tag.
    pub(crate) fn distrust(&mut self) {
        self.doubt();
        self.register.distrust();
    }

    /// The tag may have holders that the roll lacks.
    pub(crate) fn doubt(&mut self) {
        if !self.has(Holder::Unknown) {
            self.add(Card::blank(Holder::Unknown));
        }
    }

    /// A first tag counts once it is latched, so that the deposit which tells of it has it.
    pub(crate) fn count_latch(&mut self, is_latched: bool) {
        self.joins += u32::from(self.was_latched.replace(is_latched) == Some(false) && is_latched);
    }

    fn add(&mut self, card: Card) {
        self.joins += u32::from(!self.register.cards.is_empty());
        self.register.cards.push(card);
    }

    /// Returns the order that the protocol is to be given, if any.
    pub(crate) fn take(
        &mut self,
        given_at: Time,
        id: OrderId,
        (latch, hang, holder): (SharedLatch, bool, Holder<Key>),
        blocks: bool,
        asked: Asked,
    ) -> Option<Order> {
        let offered = self.offered.take().filter(|card| card.holder == holder);
        let is_named = |holder| matches!(holder, Holder::Named(_));
        let is_full = self.register.cards.iter().filter(|card| is_named(card.holder)).count() >= MAX_NAMED;
        let set = if blocks { Step::Block } else { Step::Set };
        let (errand, step) = match hang {
            true if let Some(first) = self.other_permit(offered.unwrap_or(Card::blank(holder))) => {
                self.turned_away.push((id, latch.second_permit(first)));
                return None;
            }
            true if self.has(holder) => {
                self.renew(offered.unwrap_or(Card::blank(holder)));
                (Errand::Hang { is_first: false }, set)
            }
            true if is_full && is_named(holder) => {
                self.turned_away.push((id, latch.no_room()));
                return None;
            }
            true => {
                self.add(offered.unwrap_or(Card::blank(holder)));
                self.register.unconfirmed.push(holder);
                (Errand::Hang { is_first: true }, set)
            }
            false if self.has_none_but(holder) => (Errand::Unlatch, Step::Unlatch),
            false if self.has(holder) => (Errand::Leave, Step::Leave),
            false => (Errand::InVain, Step::Leave),
        };
        if blocks {
            // An old copy of the store that lacks this must show, as one that lacks the holder does.
            self.joins +=
                u32::from(errand == Errand::Hang { is_first: false } && !self.blockers.contains(&holder));
            self.add_blocker(holder);
        }
        self.under_way.push(UnderWay { id, holder, asked, given_at, errand, blocks, is_overtaken: false });
        Some(latch.order(step, holder))
    }

    /// The tag that its holder has already, unless both have the same reference or none. One lift would end both permits.
    fn other_permit(&self, new: Card) -> Option<Card> {
        let hung = self.register.cards.iter().find(|card| card.holder == new.holder)?;
        (hung.writing.reference != new.writing.reference).then_some(*hung)
    }

    /// A holder has one tag. A second order keeps its time.
    fn renew(&mut self, new: Card) {
        // It may be from an old copy, and a later copy that lacks this holder must not pass for whole.
        let was_distrusted = self.register.distrusted.extract_if(.., |it| *it == new.holder).count() > 0;
        self.joins = (self.joins + u32::from(was_distrusted)).max(1);
        for card in self.register.cards.iter_mut().filter(|card| card.holder == new.holder) {
            card.writing.name = new.writing.name.or(card.writing.name);
        }
        for earlier in self.under_way.iter_mut().filter(|it| it.holder == new.holder) {
            if let Errand::Hang { is_first } = &mut earlier.errand {
                *is_first = false;
            }
        }
    }

    fn has_none_but(&self, holder: Holder<Key>) -> bool {
        self.register.cards.iter().all(|card| card.holder == holder)
    }

    /// Whose tag this order is about, if it is under way.
    pub(crate) fn holder_of(&self, id: OrderId) -> Option<Holder<Key>> {
        self.under_way.iter().find(|it| it.id == id).map(|it| it.holder)
    }

    /// The protocol has answered an order, which may be about anything.
    pub(crate) fn end(&mut self, latch: SharedLatch, id: OrderId, outcome: &Outcome) -> Sequel {
        let Some(place) = self.under_way.iter().position(|it| it.id == id) else { return Sequel::Tell };
        let UnderWay { holder, asked, errand, blocks, .. } = self.under_way[place];
        let is_hung_again = self.under_way[place + 1..].iter().any(|later| later.hangs(holder));
        let next = match (errand, outcome) {
            (_, Err(refusal)) => {
                if errand == (Errand::Hang { is_first: true }) && !refusal.is_outcome_unknown() {
                    self.strike_off(holder);
                }
                self.under_way.remove(place);
                return Sequel::Tell;
            }
            (Errand::Hang { .. }, Ok(())) => {
                self.register.has_been_in_force |= blocks;
                Errand::Hung
            }
            (Errand::Leave | Errand::Unblock, Ok(()))
                if !is_hung_again && self.has(holder) && self.has_none_but(holder) =>
            {
                self.under_way[place].errand = Errand::Unlatch;
                return Sequel::Give(latch.order(Step::Unlatch, holder), asked);
            }
            (Errand::Leave, Ok(())) if !is_hung_again && self.blockers == [holder] => {
                self.under_way[place].errand = Errand::Unblock;
                return Sequel::Give(latch.order(Step::Unblock, holder), asked);
            }
            (Errand::InVain, Ok(())) if !self.has_none_but(holder) => Errand::Lifted { is_in_vain: true },
            (_, Ok(())) => {
                if !is_hung_again {
                    self.strike_off(holder);
                }
                Errand::Lifted { is_in_vain: false }
            }
        };
        let hangs = next == Errand::Hung;
        for earlier in self.under_way[..place].iter_mut().filter(|it| it.holder == holder) {
            earlier.is_overtaken |= earlier.hangs(holder) != hangs;
        }
        self.under_way[place].errand = next;
        Sequel::Wait
    }

    fn strike_off(&mut self, holder: Holder<Key>) {
        self.joins += u32::from(self.has(holder) && !self.has_none_but(holder));
        self.register.cards.retain(|card| card.holder != holder);
        self.register.unconfirmed.retain(|&it| it != holder);
        self.register.distrusted.retain(|&it| it != holder);
        self.blockers.retain(|&it| it != holder);
    }

    pub(crate) fn awaits_witnesses(&self) -> bool {
        !self.register.unconfirmed.is_empty() || self.under_way.iter().any(|it| it.errand == Errand::Hung)
    }

    /// The answers that are its own to give. `is_witnessed` if the members keep a deposit from after the last join.
    pub(crate) fn answers(
        &mut self,
        latch: SharedLatch,
        now: Time,
        is_witnessed: bool,
        switch: &str,
    ) -> Vec<(OrderId, Outcome)> {
        let mut unconfirmed = std::mem::take(&mut self.register.unconfirmed);
        unconfirmed.retain(|&holder| !(is_witnessed && self.is_safe(holder)));
        self.register.unconfirmed = unconfirmed;
        let mut answers = Vec::new();
        for it in std::mem::take(&mut self.under_way) {
            let is_late = it.answer_by() <= now;
            let outcome = match it.errand {
                Errand::Hung if !is_witnessed => is_late.then(|| Err(latch.unwitnessed())),
                Errand::Hung if it.is_overtaken || self.is_safe(it.holder) => Some(Ok(())),
                Errand::Hung => is_late.then(|| Err(latch.unsaved())),
                Errand::Lifted { is_in_vain } if it.is_overtaken || self.is_saved => {
                    Some(if is_in_vain { Err(latch.nothing_lifted(switch)) } else { Ok(()) })
                }
                Errand::Lifted { .. } => is_late.then(|| Err(latch.unsaved_lift())),
                _ => None,
            };
            match outcome {
                Some(outcome) => answers.push((it.id, outcome)),
                None => self.under_way.push(it),
            }
        }
        answers.extend(self.turned_away.drain(..).map(|(id, refusal)| (id, Err(refusal))));
        answers
    }

    pub(crate) fn wake(&self) -> Option<Time> {
        self.under_way.iter().filter(|it| it.has_acted()).map(UnderWay::answer_by).min()
    }

    /// A latch has a holder, and only a latch has. Call it while the latch is not being restored.
    pub(crate) fn follow_latch(&mut self, is_latched: bool) {
        if self.under_way.iter().any(|it| !it.has_acted()) {
            return;
        }
        if !is_latched {
            self.register = Register::default();
        } else if self.register.cards.is_empty() {
            self.doubt();
        }
    }

    /// The same for the block of reclosing. That counts as in force from an order that is done until it ends.
    pub(crate) fn follow_block(&mut self, is_blocked: bool) {
        self.register.has_been_in_force &= is_blocked;
        if self.under_way.iter().any(|it| !it.has_acted()) {
            return;
        }
        if !is_blocked {
            self.blockers.clear();
        } else if self.blockers.is_empty() {
            self.doubt();
            self.add_blocker(Holder::Unknown);
        }
    }

    pub fn blockers(&self) -> &[Holder<Key>] {
        &self.blockers
    }

    pub(crate) fn add_blocker(&mut self, holder: Holder<Key>) {
        if !self.blockers.contains(&holder) {
            self.blockers.push(holder);
        }
    }

    /// An order to lift the latch, or its block, is under way.
    pub(crate) fn is_unlatching(&self) -> bool {
        self.under_way.iter().any(|it| matches!(it.errand, Errand::Unlatch | Errand::Unblock))
    }
}
