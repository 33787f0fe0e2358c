//! One order that sets automation on every feeder, and then has every controller confirm it.

use super::{Console, OrderReport, text};
use crate::{Answer, Contact, FirstAsked, Request, Status};
use larkspur_grid::{Position, Reason, Side};
use larkspur_mesh::{Automation, Order, OrderId};
use serde::Serialize;
use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

const ROLL_CALL: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct EverywhereReport {
    /// Every breaker has said "done", and every controller has confirmed it.
    pub done: bool,
    pub confirmed: usize,
    /// The controllers that answered, and have not taken the setting.
    pub unchanged: Vec<String>,
    /// Those that didn't answer.
    pub silent: Vec<String>,
    /// Those that a controller has beside it, and the roster lacks. There may be more beyond them.
    pub unasked: Vec<String>,
    /// The breakers whose feeders only advised, and were left so.
    pub left_advising: Vec<String>,
    /// After an `on`: the breakers whose feeders had been turned off by themselves or by a holder, and were left so.
    pub left_off: Vec<String>,
    /// The answers that were not "done".
    pub orders: Vec<OrderReport>,
    #[serde(skip)]
    was_allowed: bool,
    #[serde(skip)]
    is_whole_fleet: bool,
}

/// Those that were given an order, and didn't say "done".
#[derive(Default)]
struct Failures {
    answers: Vec<OrderReport>,
    silent: BTreeSet<String>,
}

impl Failures {
    fn has(&self, contact: &Contact) -> bool {
        self.silent.contains(&contact.id) || self.answers.iter().any(|answer| answer.by == contact.id)
    }
}

impl Console {
    /// A feeder that only advises is left so, since either other setting would let it move by itself. `on` undoes only
    /// an earlier `off` of the whole fleet.
    pub fn set_automation_everywhere(&mut self, id: OrderId, order: Order) -> EverywhereReport {
        let (order, wanted) = match order {
            Order::Automation(true) => (Order::Resume, Automation::On),
            Order::Automation(false) => (Order::Stop, Automation::Off),
            order => (order, Automation::AdviseOnly),
        };
        let (roster, asked) = (self.roster.clone(), self.client.first_asked());
        let all = Vec::from_iter(roster.contacts());
        let (mut breakers, mut others): (Vec<&Contact>, Vec<_>) = all.iter().partition(|it| is_at_source(it));
        let mut failures = Failures::default();
        self.order_each(&breakers, id, order, asked, &mut failures);
        let ties = self.ties_that_refused(&breakers, &failures);
        breakers.retain(|breaker| !ties.contains(&breaker.id));
        failures.answers.retain(|answer| !ties.contains(&answer.by));
        if order == Order::Stop && roster.may_order() {
            // A roster names no feeders, so it goes to every switch of those substations.
            let failed = breakers.iter().filter(|breaker| failures.has(breaker));
            let sources: BTreeSet<&String> = failed.flat_map(|breaker| &breaker.sources).collect();
            others.retain(|other| other.sources.iter().any(|source| sources.contains(source)));
            self.order_each(&others, id, order, asked, &mut failures);
        }

        let (mut unchanged, mut silent, mut left_advising) = (Vec::new(), Vec::new(), Vec::new());
        let statuses = self.roll_call(&all);
        let named = statuses.iter().flatten().flat_map(|status| &status.sides).flat_map(|side| &side.members);
        let unasked = BTreeSet::from_iter(named.filter(|id| roster.find(id).is_none()).cloned());
        let is_whole_fleet = unasked.is_empty() && !roster.is_one_folder;
        let stays_off = |&(contact, status): &(&&Contact, &Option<Box<Status>>)| {
            let is_off = status.as_ref().map(|status| status.reading.automation).is_some_and(|mode| {
                mode == Automation::Off || (mode.has_stops() && mode.in_effect() == Automation::Off)
            });
            order == Order::Resume
                && is_off
                && breakers.iter().any(|it| it.id == contact.id)
                && !failures.has(contact)
        };
        let left_off = Vec::from_iter(all.iter().zip(&statuses).filter(stays_off).map(|(&it, _)| it));
        // A roster names no feeders, but a breaker that turned its own on has heard that from each of its switches.
        let is_left_off = |switch: &Contact| {
            let shares_source =
                |breaker: &&Contact| breaker.sources.iter().any(|it| switch.sources.contains(it));
            left_off.iter().any(shares_source)
                && !breakers.iter().any(|breaker| shares_source(breaker) && failures.has(breaker))
        };
        for (&contact, status) in all.iter().zip(&statuses) {
            let (id, mode) = (contact.id.clone(), status.as_ref().map(|status| status.reading.automation));
            match mode.filter(|_| !failures.silent.contains(&id)).map(Automation::in_effect) {
                None => silent.push(id),
                Some(mode) if mode == wanted => {}
                Some(Automation::AdviseOnly) if is_at_source(contact) && !ties.contains(&id) => {
                    left_advising.push(id)
                }
                Some(Automation::AdviseOnly) => {}
                Some(Automation::Off) if is_left_off(contact) => {}
                Some(_) => unchanged.push(id),
            }
        }
        let confirmed = all.len() - unchanged.len() - silent.len();
        let (orders, was_allowed) = (failures.answers, roster.may_order());
        let done = confirmed == all.len() && orders.is_empty() && is_whole_fleet;
        let unasked = Vec::from_iter(unasked);
        EverywhereReport {
            done,
            confirmed,
            unchanged,
            silent,
            unasked,
            left_advising,
            left_off: left_off.iter().map(|breaker| breaker.id.clone()).collect(),
            orders,
            was_allowed,
            is_whole_fleet,
        }
    }

    fn order_each(
        &mut self,
        contacts: &[&Contact],
        id: OrderId,
        order: Order,
        asked: FirstAsked,
        failures: &mut Failures,
    ) {
        let calls = Vec::from_iter(contacts.iter().map(|&contact| (contact, Request::Order(id, order))));
        for (contact, answer) in contacts.iter().zip(self.client.ask_each(&calls, asked, |_| None)) {
            match answer {
                Some(Answer::Order(outcome)) => {
                    let report = OrderReport::new(id, &contact.id, outcome);
                    failures.answers.extend(Some(report).filter(|report| !report.is_done()));
                }
                _ => _ = failures.silent.insert(contact.id.clone()),
            }
        }
    }

    /// A switch at a source that is normally open heads no feeder, which only its slice shows.
    fn ties_that_refused(&mut self, at_sources: &[&Contact], failures: &Failures) -> BTreeSet<String> {
        let has_refused = |contact: &&Contact| {
            failures.answers.iter().any(|it| it.by == contact.id && it.reason == Some(Reason::Unsafe))
        };
        let refused: Vec<&Contact> = at_sources.iter().copied().filter(has_refused).collect();
        let is_tie = |answer: &Option<Answer>| matches!(answer, Some(Answer::Slice(slice)) if slice.edge().normal == Position::Open);
        let slices = refused.iter().zip(self.client.ask_all(&refused, Request::Slice));
        slices.filter(|(_, answer)| is_tie(answer)).map(|(contact, _)| contact.id.clone()).collect()
    }

    pub(super) fn roll_call(&mut self, contacts: &[&Contact]) -> Vec<Option<Box<Status>>> {
        let calls = Vec::from_iter(contacts.iter().map(|&contact| (contact, Request::Status)));
        let status = |answer| {
            if let Some(Answer::Status(status)) = answer { Some(status) } else { None }
        };
        self.client.ask_each_within(&calls, ROLL_CALL).into_iter().map(status).collect()
    }
}

pub(super) fn is_at_source(contact: &Contact) -> bool {
    Side::BOTH.into_iter().any(|side| contact.sections[side] == contact.sources[side])
}

impl fmt::Display for EverywhereReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let all = self.confirmed + self.unchanged.len() + self.silent.len();
        match self.confirmed == all && !self.orders.is_empty() {
            true if self.was_allowed => {
                writeln!(f, "NOT DONE, though all {all} controllers have the setting.")
            }
            true => writeln!(f, "Refused."),
            false => writeln!(f, "Confirmed by {} of {all} controllers.", self.confirmed),
        }?;
        if !self.is_whole_fleet {
            writeln!(
                f,
                "NOT DONE: the rest of the fleet was not asked. Use the fleet's folder, or a key that is up to date."
            )?;
        }
        let lists = [
            ("NOT ASKED, among others", &self.unasked),
            ("NOT CONFIRMED, and still as they were", &self.unchanged),
            ("NOT CONFIRMED, and silent", &self.silent),
            ("These feeders still only advise", &self.left_advising),
            ("These feeders stay off, for the stops that `stops` lists", &self.left_off),
        ];
        for (heading, ids) in lists.into_iter().filter(|(_, ids)| !ids.is_empty()) {
            writeln!(f, "{heading}: {}.", text::list(ids))?;
        }
        self.orders.iter().try_for_each(|OrderReport { by, detail, .. }| {
            writeln!(f, "{}", text::plain(&format!("{by}: {}", detail.as_deref().unwrap_or_default())))
        })
    }
}
