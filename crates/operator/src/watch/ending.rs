//! How a command ends. If its controller can't say, it is done once the switch is seen to stand as commanded.

use crate::{Answer, FirstAsked, OperatorName, Outcome, Status};
use larkspur_grid::{Key, Position};
use larkspur_mesh::{Order, OrderId, Time};

/// A command that is to be carried out.
#[derive(Clone, Copy)]
pub struct Errand {
    pub switch: Key,
    pub order: Order,
    pub asked: FirstAsked,
    pub by: OperatorName,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Termination {
    Done,
    /// It changed nothing.
    Refused,
    /// It may have acted, or may yet.
    Unknown,
}

#[derive(Clone, Copy)]
pub enum Ending {
    Done,
    Refused,
    Unknown { order: Order, look_until: Time },
    Unanswered { errand: Errand, id: OrderId, repeat_until: Time },
}

pub enum Next {
    Terminate(Termination),
    LookAgain,
    Repeat(Errand, OrderId, Time),
}

impl Ending {
    pub fn of(
        errand: Errand,
        id: OrderId,
        answer: Option<Answer>,
        look_until: Time,
        repeat_until: Time,
    ) -> Self {
        match answer {
            Some(Answer::Order(Outcome::Done)) => Self::Done,
            Some(Answer::Order(Outcome::Refused(refusal))) if !refusal.is_outcome_unknown() => Self::Refused,
            Some(_) => Self::Unknown { order: errand.order, look_until },
            None => Self::Unanswered { errand, id, repeat_until },
        }
    }

    /// `status` is from a poll that began after the order had ended.
    pub fn next(self, now: Time, status: Option<&Status>) -> Next {
        match self {
            Self::Done => Next::Terminate(Termination::Done),
            // It is back, and may have taken the order at the last moment.
            Self::Unanswered { errand, id, repeat_until } if status.is_some() && now <= repeat_until => {
                Next::Repeat(errand, id, repeat_until)
            }
            Self::Unanswered { errand, .. } => {
                Self::Unknown { order: errand.order, look_until: now }.next(now, status)
            }
            Self::Refused => Next::Terminate(Termination::Refused),
            Self::Unknown { order, look_until } => {
                match status.and_then(|status| is_in_effect(order, status)) {
                    Some(true) => Next::Terminate(Termination::Done),
                    // It may have moved and been moved back.
                    Some(false) => Next::Terminate(Termination::Unknown),
                    None if now >= look_until => Next::Terminate(Termination::Unknown),
                    None => Next::LookAgain,
                }
            }
        }
    }
}

/// None until the switch rests, with its position in the log.
fn is_in_effect(order: Order, status: &Status) -> Option<bool> {
    Some(match status.logged_position().filter(|_| status.ready)? {
        Position::Closed => order == Order::Close,
        // Where the hold is for work too, only the answer shows that the store has this order's share.
        Position::Open => order == Order::Open && status.reading.hold.is_some() && !status.shares.has_work(),
    })
}
