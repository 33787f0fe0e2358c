//! Whose tags share one latch. The protocol knows only the latch, which is lifted with the last holder's tag.
//!
//! A roll that lacks a holder must never pass for whole. So each new tag makes the watermark leap, and is done only once
//! the section's members keep a deposit from after that, and have latched its stub. An older note then shows its age,
//! against the switchgear or a neighbour, and its roll gains [`Holder::Unknown`]. A holder who leaves makes it leap too.
//!
//! An order is done only once every note that a start could find agrees with it. A crew must be able to tag though the
//! disk fails, so then it is enough that the switchgear has saved the leap.

use crate::copies::Copies;
use larkspur_grid::{Card, Holder, Key, Label, Reason, Side};
use larkspur_mesh::{Asked, Order, OrderId, Refusal, Time};
use serde::{Deserialize, Serialize};
use std::time::Duration;

const MAX_NAMED: usize = 8;
/// How long an answer waits for the members' word and for the disk.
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

    pub(crate) fn unknown() -> Roll {
        Roll(std::array::from_fn(|place| (place == 0).then(|| Card::blank(Holder::Unknown))))
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Errand {
    /// `is_first` if no other order has put its holder on the roll.
    Hang {
        is_first: bool,
    },
    /// The latch is in force. The members or the disk may still lack its holder.
    Hung,
    /// The protocol only gives it its turn, and checks its date.
    Leave,
    /// The same, for a holder who was not on the roll.
    InVain,
    Unlatch,
    /// Its holder is off the roll, and may still be on the disk.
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
    /// A later order about the same holder has acted, so the disk need never agree with this one.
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

/// Of one side.
#[derive(Clone, Default)]
pub struct Holders {
    cards: Vec<Card>,
    /// Oldest first.
    under_way: Vec<UnderWay>,
    /// For the order that comes next.
    offered: Option<Card>,
    turned_away: Vec<(OrderId, Refusal)>,
    /// Those on the roll whose tags could not yet be told as done.
    unconfirmed: Vec<Holder<Key>>,
    pub(crate) copies: Copies,
    /// The switchgear has yet to save the watermark of the last deposit.
    pub(crate) is_leap_unsaved: bool,
    /// The latches are to keep the watermark of the last tag, and have yet to.
    pub(crate) is_last_tag_unlatched: bool,
    /// How many tags have set the latch, or joined or left others, in this life.
    pub(crate) joins: u32,
    /// In the last reading.
    pub(crate) was_latched: Option<bool>,
}

impl Holders {
    pub fn cards(&self) -> &[Card] {
        &self.cards
    }

    pub fn has(&self, holder: Holder<Key>) -> bool {
        self.cards.iter().any(|card| card.holder == holder)
    }

    pub fn unconfirmed(&self) -> &[Holder<Key>] {
        &self.unconfirmed
    }

    /// After a power cut the roll would have this holder's card, or would show that it may lack one.
    pub fn is_safe(&self, holder: Holder<Key>) -> bool {
        let mut its_cards = self.cards.iter().filter(|card| card.holder == holder);
        !self.is_last_tag_unlatched
            && !self.is_leap_unsaved
            && its_cards.any(|card| self.copies.all_have(card) || self.copies.can_only_lack(card))
    }

    /// Call it just before the order to hang this tag is given.
    pub fn offer(&mut self, card: Card) {
        self.offered = Some(card);
    }

    pub(crate) fn roll(&self) -> Roll {
        assert!(self.cards.len() <= MAX_NAMED + 2, "no holder is left out of the note");
        Roll(std::array::from_fn(|place| self.cards.get(place).copied()))
    }

    pub(crate) fn unconfirmed_places(&self) -> u16 {
        let places =
            (0..self.cards.len()).filter(|&place| self.unconfirmed.contains(&self.cards[place].holder));
        places.map(|place| 1 << place).sum()
    }

    /// Takes up a noted tag. One from before tags had holders has an empty roll.
    pub(crate) fn resume(&mut self, noted: Roll, unconfirmed_places: u16) {
        self.cards = noted.cards();
        let unconfirmed = (0..self.cards.len()).filter(|place| unconfirmed_places >> place & 1 == 1);
        self.unconfirmed = unconfirmed.map(|place| self.cards[place].holder).collect();
        // They join afresh, since the members may never have heard of them.
        self.joins += u32::from(!self.unconfirmed.is_empty());
        if self.cards.is_empty() {
            self.cards.push(Card::blank(Holder::Unnamed));
        }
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
        self.joins += u32::from(!self.cards.is_empty());
        self.cards.push(card);
    }

    /// Returns the order that the protocol is to be given, if any.
    pub(crate) fn take(
        &mut self,
        given_at: Time,
        id: OrderId,
        (side, hang, holder): (Side, bool, Holder<Key>),
        asked: Asked,
    ) -> Option<Order> {
        let offered = self.offered.take().filter(|card| card.holder == holder);
        let is_named = |holder| matches!(holder, Holder::Named(_));
        let is_full = self.cards.iter().filter(|card| is_named(card.holder)).count() >= MAX_NAMED;
        let (errand, order) = match hang {
            true if let Some(first) = offered.and_then(|card| self.other_permit(card)) => {
                self.turned_away.push((id, second_permit(holder, first)));
                return None;
            }
            true if self.has(holder) => {
                self.renew(offered.unwrap_or(Card::blank(holder)));
                (Errand::Hang { is_first: false }, Order::HotLine(side, true))
            }
            true if is_full && is_named(holder) => {
                self.turned_away.push((id, no_room()));
                return None;
            }
            true => {
                self.add(offered.unwrap_or(Card::blank(holder)));
                self.unconfirmed.push(holder);
                (Errand::Hang { is_first: true }, Order::HotLine(side, true))
            }
            false if self.has_none_but(holder) => (Errand::Unlatch, Order::HotLine(side, false)),
            false if self.has(holder) => (Errand::Leave, Order::TagOf(side, false, holder)),
            false => (Errand::InVain, Order::TagOf(side, false, holder)),
        };
        self.under_way.push(UnderWay { id, holder, asked, given_at, errand, is_overtaken: false });
        Some(order)
    }

    /// The reference under which its holder has a tag already, if that is another. One lift would end both permits.
    fn other_permit(&self, new: Card) -> Option<Label> {
        let hung = self.cards.iter().find(|card| card.holder == new.holder)?.writing.reference?;
        (new.writing.reference? != hung).then_some(hung)
    }

    /// A holder has one tag. A second order keeps its time, and may give it a reference if it had none.
    fn renew(&mut self, new: Card) {
        // The roll may be from an old note, and a later note that lacks this holder must not pass for whole.
        self.joins = self.joins.max(1);
        for card in self.cards.iter_mut().filter(|card| card.holder == new.holder) {
            card.writing.name = new.writing.name.or(card.writing.name);
            card.writing.reference = new.writing.reference.or(card.writing.reference);
        }
        for earlier in self.under_way.iter_mut().filter(|it| it.holder == new.holder) {
            if let Errand::Hang { is_first } = &mut earlier.errand {
                *is_first = false;
            }
        }
    }

    fn has_none_but(&self, holder: Holder<Key>) -> bool {
        self.cards.iter().all(|card| card.holder == holder)
    }

    /// The protocol has answered an order, which may be about anything.
    pub(crate) fn end(&mut self, side: Side, id: OrderId, outcome: &Outcome) -> Sequel {
        let Some(place) = self.under_way.iter().position(|it| it.id == id) else { return Sequel::Tell };
        let UnderWay { holder, asked, errand, .. } = self.under_way[place];
        let is_hung_again = self.under_way[place + 1..].iter().any(|later| later.hangs(holder));
        let next = match (errand, outcome) {
            (_, Err(refusal)) => {
                if errand == (Errand::Hang { is_first: true }) && !refusal.is_outcome_unknown() {
                    self.strike_off(holder);
                }
                self.under_way.remove(place);
                return Sequel::Tell;
            }
            (Errand::Hang { .. }, Ok(())) => Errand::Hung,
            (Errand::Leave, Ok(())) if !is_hung_again && self.has(holder) && self.has_none_but(holder) => {
                self.under_way[place].errand = Errand::Unlatch;
                return Sequel::Give(Order::HotLine(side, false), asked);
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
        self.cards.retain(|card| card.holder != holder);
        self.unconfirmed.retain(|&it| it != holder);
    }

    pub(crate) fn awaits_witnesses(&self) -> bool {
        !self.unconfirmed.is_empty() || self.under_way.iter().any(|it| it.errand == Errand::Hung)
    }

    /// The answers that are its own to give. `is_witnessed` if the members keep a deposit from after the last join.
    pub(crate) fn answers(&mut self, now: Time, is_witnessed: bool, switch: &str) -> Vec<(OrderId, Outcome)> {
        let mut unconfirmed = std::mem::take(&mut self.unconfirmed);
        unconfirmed.retain(|&holder| !(is_witnessed && self.is_safe(holder)));
        self.unconfirmed = unconfirmed;
        let mut answers = Vec::new();
        for it in std::mem::take(&mut self.under_way) {
            let is_late = it.answer_by() <= now;
            let outcome = match it.errand {
                Errand::Hung if !is_witnessed => is_late.then(|| Err(unwitnessed())),
                Errand::Hung if it.is_overtaken || self.is_safe(it.holder) => Some(Ok(())),
                Errand::Hung => is_late.then(|| Err(unsaved_tag())),
                Errand::Lifted { is_in_vain } if it.is_overtaken || self.copies.none_has(it.holder) => {
                    Some(if is_in_vain { Err(Refusal::nothing_lifted(switch)) } else { Ok(()) })
                }
                Errand::Lifted { .. } => is_late.then(|| Err(unsaved_lift())),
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
            self.cards.clear();
            self.unconfirmed.clear();
        } else if self.cards.is_empty() {
            self.doubt();
        }
    }

    /// An order to lift the latch is under way.
    pub(crate) fn is_unlatching(&self) -> bool {
        self.under_way.iter().any(|it| it.errand == Errand::Unlatch)
    }
}

fn unwitnessed() -> Refusal {
    let detail = "Outcome unknown: the tag hangs here until it is lifted, but a neighbouring controller has not heard \
                  of its holder. Don't rely on it until a new order to tag is done.";
    Refusal { reason: Reason::Unreachable, detail: detail.to_owned() }
}

fn unsaved_tag() -> Refusal {
    let detail = "Outcome unknown: the tag hangs here until it is lifted, but the disk has not saved its holder. Don't \
                  rely on it until a new order to tag is done, here or at another switch of the section.";
    Refusal { reason: Reason::Unreachable, detail: detail.to_owned() }
}

fn unsaved_lift() -> Refusal {
    let detail = "Outcome unknown: that holder's tag is still on the disk, so a restart may bring it back. Lift it again \
                  if it is listed once the disk works.";
    Refusal { reason: Reason::Unreachable, detail: detail.to_owned() }
}

fn second_permit(holder: Holder<Key>, first: Label) -> Refusal {
    let (whose, name) = match holder {
        Holder::Named(_) => ("That holder's tag", "another"),
        _ => ("A tag with no holder", "its holder's"),
    };
    let detail = format!(
        "{whose} hangs here under the reference {:?}, and one lift would end both, so this one was not hung. Hang it in \
         {name} name.",
        first.as_str()
    );
    Refusal { reason: Reason::HeldOpen, detail }
}

fn no_room() -> Refusal {
    let detail = format!(
        "{MAX_NAMED} named holders have tags on the section at this switch already, so this one was not hung. Hang it \
         at another switch of the section."
    );
    Refusal { reason: Reason::Busy, detail }
}
