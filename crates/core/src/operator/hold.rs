//! Holds. The tag on the switchgear is the record, and bars the cell that it names. `outage` carries it further.

use super::{Pending, Progress};
use crate::Healer;
use crate::cell::Cell;
use crate::mechanism::Stance;
use crate::need::Bars;
use crate::step::Step;
use crate::why::Why;
use larkspur_grid::Side;
use larkspur_mesh::{Command, Hold, Order};

impl Healer {
    pub(super) fn open_and_hold(&mut self, pending: &mut Pending, step: &mut Step) -> Progress {
        let stance = self.mechanism.stance;
        let fed = match (stance, self.feeds.or(self.presumed)) {
            // Only now is it sure which side it fed.
            (Stance::Open, _)
                if pending.opening
                    && step.reading.hold != Some(Hold { fed: self.last_fed() })
                    && !step.reading.handle_down =>
            {
                self.last_fed()
            }
            (Stance::Open, _) if step.reading.hold.is_some() => return Progress::Over(Ok(())),
            (Stance::Open, _) if step.log_failed => return Progress::Over(Err(Why::LogFailed)),
            // It may have opened of its own accord just as the order was given.
            (Stance::Open, _) => self.last_fed(),
            (Stance::Closed, _) if self.mechanism.failed_since(pending.at) => return self.jammed(),
            (Stance::Closed, _) if step.log_failed => return Progress::Over(Err(Why::LogFailed)),
            // Even a side that it has yet to feed may come live while it travels.
            (Stance::Closed | Stance::Opening, Some(fed)) => Some(fed),
            // It moves for reasons of its own, and must come to rest held even if this life ends first.
            _ if step.reading.hold.is_none() && (stance != Stance::Closed || self.must_open(step)) => None,
            (Stance::Opening, None) => return Progress::Committed,
            _ => {
                return Progress::Waiting(
                    self.cells.iter().find_map(Cell::stranded_by).map_or(Why::Working, Why::Silent),
                );
            }
        };
        pending.opening |= stance != Stance::Open;
        let hold = Some(Hold { fed });
        if step.reading.hold != hold {
            self.mechanism.send(step, Command::SetHold(hold));
            return Progress::Committed;
        }
        if stance == Stance::Closed {
            self.mechanism.open(step);
        }
        let cause =
            if self.mechanism.is_jammed() { Why::Jammed(self.name()) } else { Why::NearFault(self.name()) };
        if self.mechanism.stance == Stance::Closed { Progress::Waiting(cause) } else { Progress::Committed }
    }

    pub(super) fn release(&mut self, step: &mut Step) -> Progress {
        if step.reading.handle_down {
            Progress::Over(Err(Why::Held(self.name())))
        } else if step.reading.hold.is_none() {
            Progress::Over(Ok(()))
        } else {
            self.mechanism.send(step, Command::SetHold(None));
            Progress::Committed
        }
    }

    /// A tag on a closed switch is left from an order that was cut short.
    pub(super) fn drop_stale_hold(&mut self, step: &mut Step) {
        if self.mechanism.stance == Stance::Closed && step.reading.hold.is_some() && !self.is_ordered_open() {
            self.mechanism.latch(step, Command::SetHold(None));
        }
    }

    /// A handle that is pulled in the dark names no side. Returns true while this switch is naming the one that it fed.
    pub(crate) fn is_naming_held_side(&mut self, step: &mut Step) -> bool {
        let unnamed = step.reading.handle_down && step.reading.hold.is_none_or(|hold| hold.fed.is_none());
        let fed = self.last_fed().filter(|_| unnamed);
        if fed.is_some() {
            self.mechanism.latch(step, Command::SetHold(Some(Hold { fed })));
        }
        fed.is_some()
    }

    pub(super) fn is_tagged_towards(&self, side: Side, step: &Step) -> bool {
        step.reading.hold == Some(Hold { fed: Some(side) })
    }

    pub(crate) fn hold_bars(&self, side: Side, step: &Step) -> Bars {
        // The tag is set ahead of the move, so it may name a side that the switch never came to feed.
        let tagged = self.is_tagged_towards(side, step) && !self.cells[side].was_fed_by_another();
        if tagged && step.reading.handle_down {
            Bars::LOCKED
        } else if tagged || self.guards(side) {
            Bars::HELD
        } else {
            Bars::empty()
        }
    }

    /// An `open` is being served.
    pub(crate) fn is_ordered_open(&self) -> bool {
        self.orders.front().is_some_and(|pending| pending.order == Order::Open)
    }

    /// An `open` is being served, or waits its turn.
    pub(super) fn is_asked_to_open(&self) -> bool {
        self.orders.iter().any(|pending| pending.order == Order::Open)
    }
}
