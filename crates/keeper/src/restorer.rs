//! Sets the protections that the neighbours show this switch to lack. It gives them as orders, so each is dated now, and no
//! older order lifts it.

use crate::guards::{Latched, TagOn};
use crate::lifts::Lifts;
use crate::mechanism::{Mechanism, is_forgotten};
use crate::relatch::{Loss, is_restrictive};
use crate::shared_latch::SharedLatch;
use larkspur_grid::{CellKind, Holder, Key, Position, Side, Slice};
use larkspur_mesh::{
    Automation, Contacts, Incarnation, Order, OrderId, Protocol, Reading, Stop, Stopping, Time,
};

#[derive(Clone)]
pub struct Restorer {
    /// For each side: the tag there was hung because a section's boundary changed.
    pub is_inherited: [bool; 2],
    /// For the driver to warn of.
    pub found_lacking: Vec<Loss>,
    pub(crate) lifts: Lifts,
    /// None for a source.
    sections: [Option<Key>; 2],
    heads_feeder: bool,
    /// In the last reading.
    mechanism: Mechanism,
    /// What the latches are to have, and were last seen to lack.
    wanted: Vec<Loss>,
    /// A repair report is given with none.
    given: Vec<(OrderId, Option<Loss>)>,
    last_id: OrderId,
}

impl Restorer {
    pub fn new(slice: &Slice, Incarnation(random): Incarnation, now: Time) -> Self {
        let cells = slice.edge().ends.map(|cell| &slice.domain.cells[usize::from(cell)]);
        let sections = cells.map(|cell| (!matches!(cell.kind, CellKind::Source { .. })).then_some(cell.key));
        Self {
            is_inherited: [false; 2],
            found_lacking: Vec::new(),
            lifts: Lifts::new(now),
            sections,
            heads_feeder: sections.contains(&None) && slice.edge().normal == Position::Closed,
            mechanism: Mechanism::Free,
            wanted: Vec::new(),
            given: Vec::new(),
            last_id: OrderId(random),
        }
    }

    /// The other switches of a feeder take their setting from its breaker.
    pub fn latched<P: Protocol>(&self, reading: &Reading) -> Latched {
        let tag = |side: Side| {
            let section = self.sections[side].filter(|_| P::has_tag(reading.sides[side]))?;
            Some(TagOn { section, is_inherited: self.is_inherited[side] })
        };
        Latched {
            tags: Side::BOTH.map(tag),
            mechanism: self.mechanism.after(reading),
            mode: Some(reading.automation)
                .filter(|&mode| self.heads_feeder && is_restrictive(mode))
                .map(|mode| if mode.has_stops() { mode } else { mode.in_effect() }),
        }
    }

    /// A tag or a stop is wanted here in place of any that may have been lost.
    pub(crate) fn wants_precaution(&self, latch: SharedLatch) -> bool {
        self.wanted.contains(&match latch {
            SharedLatch::Tag(side) => Loss::Untold(side),
            SharedLatch::Stop => Loss::UntoldStops,
        })
    }

    /// A neighbour has handed that latch back.
    pub(crate) fn wants_back(&self, latch: SharedLatch) -> bool {
        match latch {
            SharedLatch::Tag(side) => self.wanted.contains(&Loss::Tag(side)),
            SharedLatch::Stop => self.wanted.iter().any(|loss| matches!(loss, Loss::Stops(_))),
        }
    }

    pub(crate) fn wants_block_back(&self) -> bool {
        self.wanted.contains(&Loss::Stops(Stop::Reclosing))
    }

    pub fn has_caught_up(&self) -> bool {
        self.wanted.is_empty()
    }

    pub(crate) fn catch_up_with(&mut self, latched: Latched, knows_holders: bool) {
        let latched = self.lifts.left_of(latched, self.sections, knows_holders);
        for (side, tag) in latched.tags_by_side(self.sections) {
            if self.sections[side].is_some() {
                self.wanted.push(Loss::Tag(side));
                self.is_inherited[side] |= tag.is_inherited;
            }
        }
        self.wanted.extend(latched.mechanism.is_held().then_some(Loss::Hold));
        self.wanted.extend(latched.mechanism.destination().map(Loss::Move));
        if let Some(mode) = latched.mode.filter(|_| self.heads_feeder) {
            self.wanted.retain(|loss| !matches!(loss, Loss::Mode(_)));
            // The stops come first, since the order for a setting waits for the whole feeder.
            self.wanted.extend(mode.stop().map(Loss::Stops));
            let setting = mode.beneath().in_effect();
            self.wanted.extend((setting != Automation::On).then_some(Loss::Mode(setting)));
        }
    }

    pub(crate) fn heads_feeder(&self) -> bool {
        self.heads_feeder
    }

    pub(crate) fn is_section(&self, side: Side) -> bool {
        self.sections[side].is_some()
    }

    /// Nobody can tell whether a tag hung on this side.
    pub(crate) fn tag_untold(&mut self, side: Side) {
        if self.is_section(side) && !self.wanted.contains(&Loss::Tag(side)) {
            self.wanted.push(Loss::Untold(side));
        }
    }

    /// Nobody can tell whether holders had stopped the feeder that begins on this side, so the strictest stop is set.
    pub(crate) fn stop_untold(&mut self, side: Side, latched: Automation) {
        if !self.heads_feeder || !self.is_section(side) {
            return;
        }
        let is_handed_back = self.wanted.iter().any(|loss| matches!(loss, Loss::Mode(_) | Loss::Stops(_)));
        // It comes first, since the order for a setting waits for the whole feeder.
        self.wanted.insert(0, Loss::UntoldStops);
        // The stop alone would leave the feeder off, and free to isolate, though it may only have advised.
        if latched == Automation::Unset && !is_handed_back {
            self.wanted.push(Loss::Mode(Automation::AdviseOnly));
        }
    }

    /// It must see every reading. A tag or a stop that is on its way off counts for nothing.
    pub(crate) fn orders_due<P: Protocol>(
        &mut self,
        reading: &Reading,
        is_unlatching: impl Fn(SharedLatch) -> bool,
    ) -> Vec<(OrderId, Order)> {
        self.mechanism = self.mechanism.after(reading);
        self.lifts.follow_contacts(reading);
        self.wanted.retain(|&loss| match loss {
            Loss::Move(to) => is_forgotten(to, reading),
            Loss::Boundary(side) | Loss::Untold(side) | Loss::Tag(side) => {
                !P::has_tag(reading.sides[side]) || is_unlatching(SharedLatch::Tag(side))
            }
            Loss::Hold | Loss::Unexplained => {
                reading.hold.is_none() && reading.contacts != Contacts::At(Position::Closed)
            }
            // The copy may be the older, and off would let the feeder move by itself.
            Loss::Mode(mode) => ![mode, Automation::AdviseOnly].contains(&reading.automation.beneath()),
            Loss::Stops(stop) => reading.automation.stop() < Some(stop) || is_unlatching(SharedLatch::Stop),
            Loss::UntoldStops => !reading.automation.blocks_reclosing() || is_unlatching(SharedLatch::Stop),
        });
        if self.has_caught_up() {
            for side in Side::BOTH {
                self.is_inherited[side] &= P::has_tag(reading.sides[side]);
            }
        }
        let mut due = Vec::new();
        for &loss in &self.wanted {
            let Some(order) = order_for(loss) else { continue };
            let is_given = self.given.iter().any(|&(_, given)| given == Some(loss));
            // A hold would lock out a device that is in its dead time, and so has been closed since any that it had.
            let may_close = reading.contacts == Contacts::Travelling || reading.reclosing;
            if is_given || (loss == Loss::Hold && may_close) {
                continue;
            }
            self.last_id = OrderId(self.last_id.0.wrapping_add(1));
            self.given.push((self.last_id, Some(loss)));
            self.found_lacking.push(loss);
            due.push((self.last_id, order));
        }
        due
    }

    /// No order tells the switchgear of this, so the keeper does.
    pub(crate) fn forgotten_move(&self) -> Option<Position> {
        self.wanted.iter().find_map(|&loss| if let Loss::Move(to) = loss { Some(to) } else { None })
    }

    /// The switchgear has taken word of that move.
    pub(crate) fn note_move_told(&mut self, to: Position) {
        self.wanted.retain(|&loss| loss != Loss::Move(to));
        self.found_lacking.push(Loss::Move(to));
    }

    pub(crate) fn id_for_repair(&mut self) -> OrderId {
        self.last_id = OrderId(self.last_id.0.wrapping_add(1));
        self.given.push((self.last_id, None));
        self.last_id
    }

    /// Whether the order was one of its own. One that has set nothing is given again.
    pub(crate) fn end_order(&mut self, id: OrderId) -> bool {
        self.given.extract_if(.., |(given, _)| *given == id).count() > 0
    }
}

fn order_for(loss: Loss) -> Option<Order> {
    Some(match loss {
        Loss::Move(_) => return None,
        Loss::Boundary(side) | Loss::Untold(side) | Loss::Tag(side) => Order::HotLine(side, true),
        Loss::Hold | Loss::Unexplained => Order::Open,
        Loss::Mode(Automation::AdviseOnly) => Order::AdviseOnly,
        Loss::Mode(_) => Order::Automation(false),
        Loss::Stops(stop) => Order::StopOf(Stopping::Set(stop), Holder::Unknown),
        Loss::UntoldStops => Order::StopOf(Stopping::Set(Stop::Reclosing), Holder::Unknown),
    })
}
