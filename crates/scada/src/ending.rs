//! How a command ends. The standard has no "outcome unknown", so then the switch itself decides.

use larkspur_grid::{Position, Reason};
use larkspur_mesh::{Contacts, Order, Time};
use larkspur_node::operator::{Answer, Outcome, Status};

#[derive(Clone, Copy)]
pub enum Ending {
    Done,
    NotDone,
    Unknown { order: Order, look_until: Time },
}

impl Ending {
    pub fn of(order: Order, answer: Option<Answer>, look_until: Time) -> Self {
        match answer {
            Some(Answer::Order(Outcome::Done)) => Self::Done,
            Some(Answer::Order(Outcome::Refused(refusal))) if refusal.reason != Reason::Unreachable => {
                Self::NotDone
            }
            Some(_) => Self::Unknown { order, look_until },
            None => Self::NotDone,
        }
    }

    /// None while the switch has yet to show it.
    pub fn was_done(self, now: Time, status: Option<&Status>) -> Option<bool> {
        match self {
            Self::Done => Some(true),
            Self::NotDone => Some(false),
            Self::Unknown { order, look_until } => {
                status.and_then(|status| is_in_effect(order, status)).or((now >= look_until).then_some(false))
            }
        }
    }
}

/// None until the switch rests, with its position in the log.
fn is_in_effect(order: Order, status: &Status) -> Option<bool> {
    let position = status.own?.position;
    if !status.ready || status.reading.contacts != Contacts::At(position) {
        return None;
    }
    Some(match position {
        Position::Closed => order == Order::Close,
        Position::Open => order == Order::Open && status.reading.hold.is_some(),
    })
}
