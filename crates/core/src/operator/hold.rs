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
            (Stance::Open, _) if step.reading.hold.is_some() => return Progress::Over(Ok(())),
            (Stance::Open, _) if step.log_failed => return Progress::Over(Err(Why::LogFailed)),
            // It may have opened of its own accord just as the order was given.
            (Stance::Open, _) => self.side_to_name(step),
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

    /// A hold that finds its switch dark covers the side that it last fed, which is sure only once it is open.
    /// Returns true while this open switch is putting its tag right.
    pub(crate) fn is_naming_held_side(&mut self, step: &mut Step) -> bool {
        let Some(hold) = step.reading.hold else { return false };
        let in_doubt = match hold.fed {
            None => step.reading.handle_down || self.is_ordered_open(),
            Some(side) => !step.reading.handle_down && self.found_dark(side),
        };
        let fed = self.side_to_name(step);
        let naming = in_doubt && fed != hold.fed;
        if naming {
            self.mechanism.latch(step, Command::SetHold(Some(Hold { fed })));
        }
        naming
    }

    /// A restarted switch must take a named side for one that the hold darkened, which binds much more of the island.
    /// So the normal side goes without saying, if it was dark already.
    fn side_to_name(&self, step: &Step) -> Option<Side> {
        self.last_fed(step).filter(|&side| self.normal_feed != Some(side) || !self.found_dark(side))
    }

    /// Its own hold covers the cell on this side.
    pub(super) fn holds_dark(&self, side: Side, step: &Step) -> bool {
        match step.reading.hold.map(|hold| hold.fed) {
            None => false,
            // The tag is set ahead of the move, so it may name a side that the switch never came to feed.
            Some(Some(fed)) => fed == side && !self.cells[side].was_fed_by_another(),
            Some(None) => {
                self.mechanism.stance == Stance::Open
                    && self.normal_feed == Some(side)
                    && self.may_have_fed_last(side, step)
            }
        }
    }

    pub(super) fn is_tagged_towards(&self, side: Side, step: &Step) -> bool {
        step.reading.hold == Some(Hold { fed: Some(side) })
    }

    pub(crate) fn hold_bars(&self, side: Side, step: &Step) -> Bars {
        let held = self.holds_dark(side, step);
        if held && step.reading.handle_down {
            Bars::LOCKED
        } else if held || self.guards(side) {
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
