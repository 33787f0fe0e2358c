//! Orders to a switch, and the report of any order.

use super::{Console, StopsReport, TagsReport, text};
use crate::Error;
use crate::{Contact, FirstAsked, GivenId, Outcome};
use larkspur_grid::{Key, Reason};
use larkspur_mesh::{Order, OrderId};
use serde::Serialize;
use std::fmt;

const UNKNOWN: &str = "interrupted";

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct OrdersReport {
    /// Every one of them was carried out.
    pub done: bool,
    pub orders: Vec<OrderReport>,
    /// After an `untag`: what still hangs on the section.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub remaining: Option<TagsReport>,
    /// After an `automation on`: what still stops the feeder.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub still_stopped: Option<StopsReport>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct OrderReport {
    pub id: u64,
    pub by: String,
    /// `done`, `refused`, or `interrupted` if it is unknown.
    pub outcome: &'static str,
    pub reason: Option<Reason>,
    pub detail: Option<String>,
}

impl Console {
    pub fn order(&mut self, contact: &Contact, id: OrderId, order: Order) -> Result<OrdersReport, Error> {
        let asked = self.client.first_asked();
        let outcome =
            self.client.order(contact, id, order).map_err(|silence| unanswered(silence, id, asked))?;
        Ok(OrdersReport::of(vec![OrderReport::new(id, &contact.id, outcome)]))
    }

    /// Has the live load beyond `open` fed through `close`.
    pub fn transfer(&mut self, open: &str, close: &str, id: OrderId) -> Result<OrdersReport, Error> {
        let (open, close) = (self.contact(Some(open))?, self.contact(Some(close))?);
        if open.id == close.id {
            return Err(super::work::same_switch_twice());
        }
        self.order(&open, id, Order::Transfer(Key::of(&close.id)))
    }
}

pub(super) fn unanswered(silence: Error, id: OrderId, asked: FirstAsked) -> Error {
    let id = GivenId { id, asked: Some(asked) };
    Error::Unanswered(format!("{silence}. The order may have been taken: repeat it with --id {id}"))
}

impl OrdersReport {
    /// For one order that went to several breakers. The outcome at one that didn't answer is unknown.
    pub fn of_each<'a>(id: OrderId, each: impl Iterator<Item = (&'a Contact, Result<Self, Error>)>) -> Self {
        let (mut orders, mut left) = (Vec::new(), StopsReport::default());
        for (breaker, report) in each {
            match report {
                Ok(report) => {
                    orders.extend(report.orders);
                    left.add(report.still_stopped.unwrap_or_default());
                }
                Err(silence) => {
                    let (by, detail) = (breaker.id.clone(), Some(format!("Outcome unknown: {silence}")));
                    orders.push(OrderReport { id: id.0, by, outcome: UNKNOWN, reason: None, detail });
                }
            }
        }
        Self { still_stopped: (left != StopsReport::default()).then_some(left), ..Self::of(orders) }
    }

    pub(super) fn of(orders: Vec<OrderReport>) -> Self {
        Self { done: orders.iter().all(OrderReport::is_done), orders, remaining: None, still_stopped: None }
    }
}

impl OrderReport {
    pub(super) fn new(id: OrderId, by: &str, outcome: Outcome) -> Self {
        let (outcome, reason, detail) = match outcome {
            Outcome::Done => ("done", None, None),
            Outcome::Refused(refusal) => {
                let outcome = if refusal.is_outcome_unknown() { UNKNOWN } else { "refused" };
                (outcome, Some(refusal.reason), Some(refusal.detail))
            }
            Outcome::Interrupted => {
                let detail = "Outcome unknown: it restarted after taking the order. Look at the switch before you give a \
                              new one.";
                (UNKNOWN, None, Some(detail.to_owned()))
            }
        };
        Self { id: id.0, by: by.to_owned(), outcome, reason, detail }
    }

    /// A refusal says that nothing has changed. That is untrue of an `untag` that has lifted tags at other switches.
    pub fn allow_for_lifts(&mut self, lifted_at: &[String]) {
        if !self.is_done() && !lifted_at.is_empty() {
            let (others, said) = (text::list(lifted_at), self.detail.take().unwrap_or_default());
            let by = &self.by;
            self.outcome = UNKNOWN;
            self.detail =
                Some(format!("Outcome unknown: the tag was lifted at {others}, but {by} answered: {said}"));
        }
    }

    pub(super) fn is_done(&self) -> bool {
        self.outcome == "done"
    }
}

impl fmt::Display for OrdersReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.orders.iter().try_for_each(|OrderReport { by, outcome, reason, detail, .. }| {
            let reason = reason.map(|reason| format!(" ({reason})")).unwrap_or_default();
            let detail = detail.as_deref().unwrap_or_default();
            writeln!(f, "{}", text::plain(format!("{by}: {outcome}{reason}. {detail}").trim_end()))
        })?;
        self.still_stopped.iter().try_for_each(|stops| stops.fmt(f))?;
        self.remaining.iter().try_for_each(|remaining| remaining.fmt(f))
    }
}
