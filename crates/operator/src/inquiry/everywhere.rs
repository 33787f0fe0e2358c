//! One order that sets automation on every feeder, and then has every controller confirm it.

use super::{Console, OrderReport, text};
use crate::{Answer, Contact, Request};
use larkspur_grid::Side;
use larkspur_mesh::{Automation, Order, OrderId};
use serde::Serialize;
use std::fmt;
use std::time::{Duration, Instant};

/// No dead breaker may hold the order back for long.
const FIRST_LOOK: Duration = Duration::from_secs(1);
const ROLL_CALL: Duration = Duration::from_secs(2);
/// The longest that one switch is given to latch `on` and hand it to the next.
const SPREAD_PATIENCE: Duration = Duration::from_secs(3);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(250);

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct EverywhereReport {
    /// It was allowed, and every controller has confirmed it.
    pub done: bool,
    pub confirmed: usize,
    /// The controllers that answered, and have not taken the setting.
    pub unchanged: Vec<String>,
    /// Those that didn't answer.
    pub silent: Vec<String>,
    /// The breakers whose feeders only advised, and were left so.
    pub left_advising: Vec<String>,
    /// The answers of the breakers that didn't say "done".
    pub orders: Vec<OrderReport>,
}

impl Console {
    /// A feeder that only advises is left so, since either other setting would let it move by itself.
    pub fn set_automation_everywhere(&mut self, id: OrderId, order: Order) -> EverywhereReport {
        let (roster, asked) = (self.roster.clone(), self.client.first_asked());
        let is_breaker =
            |it: &&Contact| Side::BOTH.into_iter().any(|side| it.sections[side] == it.sources[side]);
        let breakers = Vec::from_iter(roster.contacts().iter().filter(is_breaker));
        let resumes = order == Order::Automation(true);
        let (mut calls, mut left_advising) = (Vec::new(), Vec::new());
        for (&breaker, mode) in breakers.iter().zip(self.modes(&breakers, FIRST_LOOK)) {
            let its_order = match mode {
                Some(Automation::AdviseOnly) if order != Order::AdviseOnly => {
                    left_advising.push(breaker.id.clone());
                    Order::AdviseOnly
                }
                // It may be one that only advises.
                None if resumes => continue,
                _ => order,
            };
            calls.push((breaker, Request::Order(id, its_order)));
        }
        let answers = calls.iter().zip(self.client.ask_each(&calls, asked, |_| None));
        let orders = answers.filter_map(|((breaker, _), answer)| match answer? {
            Answer::Order(outcome) => {
                Some(OrderReport::new(id, &breaker.id, outcome)).filter(|it| !it.is_done())
            }
            _ => None,
        });
        let (orders, all) = (orders.collect(), Vec::from_iter(roster.contacts()));
        let (unchanged, silent) = self.unconfirmed(&all, resumes);
        let confirmed = all.len() - unchanged.len() - silent.len();
        let done = confirmed == all.len() && roster.may_order();
        EverywhereReport { done, confirmed, unchanged, silent, left_advising, orders }
    }

    /// The ids of those that lack the setting, and of those that are silent.
    ///
    /// A breaker says "done" to `on` once its feeder has heard, and the switches then latch it one after another. So those
    /// that lack it are asked again for as long as it is spreading.
    fn unconfirmed(&mut self, all: &[&Contact], resumes: bool) -> (Vec<String>, Vec<String>) {
        let old = if resumes { Automation::Off } else { Automation::On };
        let (mut lacking, mut silent, mut spread_at) = (all.to_vec(), Vec::new(), Instant::now());
        loop {
            let asked = std::mem::take(&mut lacking);
            let has_stopped = spread_at.elapsed() >= SPREAD_PATIENCE;
            for (&contact, mode) in asked.iter().zip(self.modes(&asked, ROLL_CALL)) {
                match mode {
                    None => silent.push(contact.id.clone()),
                    // Latches that are not set will take their feeder's setting, which may be either.
                    Some(mode) if mode == old || mode == Automation::Unset => lacking.push(contact),
                    Some(_) => spread_at = Instant::now(),
                }
            }
            if !resumes || lacking.is_empty() || (has_stopped && lacking.len() == asked.len()) {
                return (lacking.iter().map(|contact| contact.id.clone()).collect(), silent);
            }
            std::thread::sleep(ASK_AGAIN_AFTER);
        }
    }

    fn modes(&mut self, contacts: &[&Contact], patience: Duration) -> Vec<Option<Automation>> {
        let calls = Vec::from_iter(contacts.iter().map(|&contact| (contact, Request::Status)));
        let mode = |answer| {
            if let Some(Answer::Status(status)) = answer { Some(status.reading.automation) } else { None }
        };
        self.client.ask_each_within(&calls, patience).into_iter().map(mode).collect()
    }
}

impl fmt::Display for EverywhereReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let all = self.confirmed + self.unchanged.len() + self.silent.len();
        match self.confirmed == all && !self.done {
            true => writeln!(f, "Refused."),
            false => writeln!(f, "Confirmed by {} of {all} controllers.", self.confirmed),
        }?;
        let lists = [
            ("NOT CONFIRMED, and still as they were", &self.unchanged),
            ("NOT CONFIRMED, and silent", &self.silent),
            ("These feeders still only advise", &self.left_advising),
        ];
        for (heading, ids) in lists.into_iter().filter(|(_, ids)| !ids.is_empty()) {
            writeln!(f, "{heading}: {}.", text::list(ids))?;
        }
        self.orders.iter().try_for_each(|OrderReport { by, detail, .. }| {
            writeln!(f, "{}", text::plain(&format!("{by}: {}", detail.as_deref().unwrap_or_default())))
        })
    }
}
