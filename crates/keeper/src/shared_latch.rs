//! The latches that holders share. They differ only in the orders that the protocol is given, and in their words.

use crate::holders::MAX_NAMED;
use larkspur_grid::{Card, Holder, Key, Reason, Side};
use larkspur_mesh::{Order, Refusal, Stop, Stopping};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SharedLatch {
    /// The hot-line tag on this side.
    Tag(Side),
    /// The stops of a breaker's feeder.
    Stop,
}

/// What the protocol is to do for one holder.
#[derive(Clone, Copy)]
pub(crate) enum Step {
    Set,
    /// A stop that blocks reclosing too.
    Block,
    Unblock,
    /// It only gives the order its turn, and checks its date.
    Leave,
    Unlatch,
}

impl SharedLatch {
    pub const ALL: [SharedLatch; 3] =
        [SharedLatch::Tag(Side::A), SharedLatch::Tag(Side::B), SharedLatch::Stop];

    /// The latch that an order is about, whether it sets that, and for whom.
    pub fn of(order: Order) -> Option<(SharedLatch, bool, Holder<Key>)> {
        let tag = order.tag().map(|(side, hang, holder)| (SharedLatch::Tag(side), hang, holder));
        tag.or(order.stop().map(|(sets, holder)| (SharedLatch::Stop, sets, holder)))
    }

    pub(crate) fn order(self, step: Step, holder: Holder<Key>) -> Order {
        match (self, step) {
            (SharedLatch::Tag(side), Step::Set | Step::Block) => Order::HotLine(side, true),
            (SharedLatch::Tag(side), Step::Leave | Step::Unblock) => Order::TagOf(side, false, holder),
            (SharedLatch::Tag(side), Step::Unlatch) => Order::HotLine(side, false),
            (SharedLatch::Stop, Step::Set) => Order::StopOf(Stopping::Set(Stop::Closing), holder),
            (SharedLatch::Stop, Step::Block) => Order::StopOf(Stopping::Set(Stop::Reclosing), holder),
            (SharedLatch::Stop, Step::Unblock) => Order::StopOf(Stopping::Unblock, holder),
            (SharedLatch::Stop, Step::Leave) => Order::StopOf(Stopping::Lift, holder),
            (SharedLatch::Stop, Step::Unlatch) => Order::StopOf(Stopping::LiftLast, holder),
        }
    }

    /// What it is called, and what it does while it is latched.
    fn words(self) -> (&'static str, &'static str) {
        if self == SharedLatch::Stop { ("stop", "stands") } else { ("tag", "hangs") }
    }

    pub(crate) fn unwitnessed(self) -> Refusal {
        let (it, stands) = self.words();
        let detail = format!(
            "Outcome unknown: the {it} {stands} here until it is lifted, but a neighbouring controller has not heard \
             of its holder. Don't rely on it until a new order to {it} is done."
        );
        Refusal { reason: Reason::Unreachable, detail }
    }

    pub(crate) fn unsaved(self) -> Refusal {
        let (it, stands) = self.words();
        let place = if self == SharedLatch::Stop { "" } else { ", here or at another switch of the section" };
        let detail = format!(
            "Outcome unknown: the {it} {stands} here until it is lifted, but the driver's disk has not saved its holder. \
             Don't rely on it until a new order to {it} is done{place}."
        );
        Refusal { reason: Reason::Unreachable, detail }
    }

    pub(crate) fn unsaved_lift(self) -> Refusal {
        let (it, _) = self.words();
        let detail = format!(
            "Outcome unknown: that holder's {it} is still on the driver's disk, so a restart may bring it back. Lift it \
             again if it is listed once the disk works."
        );
        Refusal { reason: Reason::Unreachable, detail }
    }

    pub(crate) fn nothing_lifted(self, switch: &str) -> Refusal {
        if self == SharedLatch::Stop { Refusal::stopped(switch) } else { Refusal::nothing_lifted(switch) }
    }

    pub(crate) fn second_permit(self, first: Card) -> Refusal {
        let (it, stands) = self.words();
        let (whose, name) = match first.holder {
            Holder::Named(_) => (format!("That holder's {it}"), "another"),
            _ => (format!("A {it} with no holder"), "its holder's"),
        };
        let permit = match first.writing.reference {
            Some(reference) => format!("under the reference {:?}", reference.as_str()),
            None => "with no reference".to_owned(),
        };
        let retry = if self == SharedLatch::Stop { "set. Set" } else { "hung. Hang" };
        let detail = format!(
            "{whose} {stands} here {permit}, and one lift would end both, so this one was not {retry} it in {name} name."
        );
        Refusal { reason: Reason::HeldOpen, detail }
    }

    pub(crate) fn no_room(self) -> Refusal {
        let detail = match self {
            SharedLatch::Tag(_) => format!(
                "{MAX_NAMED} named holders have tags on the section at this switch already, so this one was not hung. \
                 Hang it at another switch of the section."
            ),
            SharedLatch::Stop => format!(
                "{MAX_NAMED} named holders have stops on this feeder already, so this one was not set. Set it again \
                 once one of those is lifted."
            ),
        };
        Refusal { reason: Reason::Busy, detail }
    }
}
