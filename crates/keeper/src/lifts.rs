//! What an operator has lifted in this life. That is newer than anything which an earlier life deposited.

use crate::guards::Latched;
use crate::holders::Holders;
use crate::mechanism::{Mechanism, has_ended};
use crate::shared_latch::SharedLatch;
use larkspur_grid::{Holder, Key, Position};
use larkspur_mesh::{Asked, Automation, Effect, Order, OrderId, Reading, Time};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Lift {
    Hold,
    /// Planned work has ended the hold. An earlier life's may have had shares that this one never knew.
    LastShare,
    /// An earlier life's tag or stop may have had holders that this one never knew, and only this lift covers those.
    UnknownHolders(SharedLatch),
    LastHolder(SharedLatch),
    Mode,
    Move(Position),
}

#[derive(Clone)]
pub struct Lifts {
    born: Time,
    under_way: Vec<(OrderId, Lift)>,
    done: Vec<Lift>,
    /// In the last reading.
    mode: Option<Automation>,
}

impl Lifts {
    pub fn new(born: Time) -> Lifts {
        Lifts { born, under_way: Vec::new(), done: Vec::new(), mode: None }
    }

    /// An order that was asked before this life may be older than what its latches have lost.
    pub fn take(&mut self, id: OrderId, order: Order, asked: Asked, holders: Option<&Holders>) {
        let lift = match SharedLatch::of(order).zip(holders) {
            Some(((latch, false, Holder::Unknown), holders)) if holders.has(Holder::Unknown) => {
                Lift::UnknownHolders(latch)
            }
            Some(((latch, false, holder), holders)) if matches!(holders.cards(), [only] if only.holder == holder) => {
                Lift::LastHolder(latch)
            }
            None if matches!(order, Order::Release | Order::Close) => Lift::Hold,
            _ => return,
        };
        self.begin(id, lift, asked);
    }

    pub fn take_last_share(&mut self, id: OrderId, asked: Asked) {
        self.begin(id, Lift::LastShare, asked);
    }

    fn begin(&mut self, id: OrderId, lift: Lift, asked: Asked) {
        self.under_way.extend((asked.earliest >= self.born).then_some((id, lift)));
    }

    /// An order anywhere on its feeder sets a breaker's mode, so only the latch shows that it has come on.
    pub fn follow(&mut self, latched: Latched, effects: &[Effect]) {
        let mode = latched.mode.filter(|mode| mode.beneath() != Automation::On);
        if std::mem::replace(&mut self.mode, mode).is_some() && mode.is_none() {
            self.add(Lift::Mode);
        }
        for effect in effects {
            let Effect::Served(id, outcome) = effect else { continue };
            let served = self.under_way.extract_if(.., |(given, _)| given == id).last();
            if let Some((_, lift)) = served.filter(|_| outcome.is_ok()) {
                self.add(lift);
            }
        }
    }

    pub fn follow_contacts(&mut self, reading: &Reading) {
        for to in [Position::Open, Position::Closed].into_iter().filter(|&to| has_ended(to, reading)) {
            self.add(Lift::Move(to));
        }
    }

    fn add(&mut self, lift: Lift) {
        if !self.done.contains(&lift) {
            self.done.push(lift);
        }
    }

    /// What still stands of an earlier life's latches. `sections` are this switch's. `knows_holders` if the store
    /// had all the holders that those latches had.
    pub fn left_of(&self, mut earlier: Latched, sections: [Option<Key>; 2], knows_holders: bool) -> Latched {
        let have_all_left = |latch| {
            (knows_holders && self.done.contains(&Lift::LastHolder(latch)))
                || self.done.contains(&Lift::UnknownHolders(latch))
        };
        for (side, tag) in earlier.tags_by_side(sections) {
            if have_all_left(SharedLatch::Tag(side)) {
                earlier.tags = earlier.tags.map(|it| it.filter(|&it| it != tag));
            }
        }
        let is_work_over =
            earlier.mechanism.is_held() && knows_holders && self.done.contains(&Lift::LastShare);
        if is_work_over || self.done.contains(&earlier.mechanism.destination().map_or(Lift::Hold, Lift::Move))
        {
            earlier.mechanism = Mechanism::Free;
        }
        if let Some(mode) = earlier.mode {
            let setting = if self.done.contains(&Lift::Mode) { Automation::On } else { mode.beneath() };
            let left = if have_all_left(SharedLatch::Stop) { setting } else { setting.under(mode.stop()) };
            earlier.mode = Some(left).filter(|&left| left != Automation::On);
        }
        earlier
    }
}
