//! Orders to a switch, and orders about a section.

use super::{Console, text};
use crate::Error;
use crate::operator::{Contact, Outcome};
use larkspur_grid::{Reason, Side};
use larkspur_mesh::{Order, OrderId};
use serde::Serialize;
use std::fmt;

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct OrdersReport {
    /// Every one of them was carried out.
    pub done: bool,
    pub orders: Vec<OrderReport>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct OrderReport {
    pub id: u64,
    pub by: String,
    /// `done`, `refused` or `interrupted`.
    pub outcome: &'static str,
    pub reason: Option<Reason>,
    pub detail: Option<String>,
}

impl Console {
    pub fn order(&mut self, contact: &Contact, id: OrderId, order: Order) -> Result<OrdersReport, Error> {
        self.give(id, [(contact.clone(), order)])
    }

    /// Gives an order about a section to the controller `at`, or else to the first on its boundary that answers.
    pub fn order_for_section(
        &mut self,
        section: &str,
        at: Option<&str>,
        id: OrderId,
        order: impl Fn(Side) -> Order,
    ) -> Result<OrdersReport, Error> {
        let contact = match at {
            Some(_) => self.contact(at)?,
            None => self.witnesses(section)?.0.swap_remove(0).contact,
        };
        let outside =
            || Error::Invalid(format!("switch {:?} is not on the boundary of {section:?}", contact.id));
        self.order(&contact, id, order(contact.side_at(section).ok_or_else(outside)?))
    }

    /// Lifts a section's hot-line tag at every controller that holds one. All must answer, since any of them may.
    pub fn untag(&mut self, section: &str, id: OrderId) -> Result<OrdersReport, Error> {
        let (witnesses, silent) = self.witnesses(section)?;
        if let Some(contact) = silent.first() {
            let silence = self.client.silence(contact);
            return Err(Error::Invalid(format!(
                "{silence}; it may hold a tag, so say with --at which to lift"
            )));
        }
        let holders = witnesses.into_iter().filter(|witness| witness.holds_tag());
        self.give(id, holders.map(|witness| (witness.contact, Order::HotLine(witness.side, false))))
    }

    fn give(
        &mut self,
        id: OrderId,
        orders: impl IntoIterator<Item = (Contact, Order)>,
    ) -> Result<OrdersReport, Error> {
        let mut reports = Vec::new();
        for (contact, order) in orders {
            let outcome = self.client.order(&contact, id, order).map_err(|silence| {
                Error::Invalid(format!(
                    "{silence}. The order may have been taken: repeat it to the same controller with --id {}",
                    id.0
                ))
            })?;
            let (outcome, reason, detail) = match outcome {
                Outcome::Done => ("done", None, None),
                Outcome::Refused(refusal) => ("refused", Some(refusal.reason), Some(refusal.detail)),
                Outcome::Interrupted => {
                    let detail =
                        "It restarted after taking the order. Look at the switch before you give a new one.";
                    ("interrupted", None, Some(detail.to_owned()))
                }
            };
            reports.push(OrderReport { id: id.0, by: contact.id, outcome, reason, detail });
        }
        Ok(OrdersReport { done: reports.iter().all(|report| report.outcome == "done"), orders: reports })
    }
}

impl fmt::Display for OrdersReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.orders.is_empty() {
            return writeln!(f, "There was nothing to do.");
        }
        self.orders.iter().try_for_each(|OrderReport { by, outcome, reason, detail, .. }| {
            let reason = reason.map(|reason| format!(" ({reason})")).unwrap_or_default();
            let detail = detail.as_deref().unwrap_or_default();
            writeln!(f, "{}", text::plain(format!("{by}: {outcome}{reason}. {detail}").trim_end()))
        })
    }
}
