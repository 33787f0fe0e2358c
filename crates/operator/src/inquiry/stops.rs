//! Each holder's stop of a feeder's automation, and the orders that set and lift one.

use super::everywhere::is_at_source;
use super::{Console, OrdersReport, text};
use crate::{Contact, Error, Status};
use jiff::Timestamp;
use larkspur_grid::{Card, Holder, Label, Writing};
use larkspur_mesh::{Automation, Order, OrderId, Stopping};
use serde::Serialize;
use std::fmt;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Stopper {
    Named,
    /// An `automation off` with no holder.
    Unnamed,
    /// An `automation off --all`.
    All,
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct StopRow {
    pub breaker: String,
    pub whose: Stopper,
    pub holder: Option<Label>,
    pub reference: Option<Label>,
    pub since: Option<Timestamp>,
    /// It blocks reclosing too.
    pub no_reclose: bool,
    /// For such a stop: every recloser of the feeder has confirmed that.
    pub block_confirmed: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct StopsReport {
    pub stops: Vec<StopRow>,
    /// The breakers that may have more, since they are silent or have yet to catch up.
    pub unknown: Vec<String>,
    /// The switches that a stop forbids to reclose, and whose relays have not confirmed that they won't.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub unblocked: Vec<String>,
}

impl StopRow {
    /// Only a breaker has any.
    pub fn all_at(breaker: &str, status: &Status) -> Vec<StopRow> {
        let Some(stops) = &status.stops else { return Vec::new() };
        let row = |whose, card: Card| StopRow {
            breaker: breaker.to_owned(),
            whose,
            holder: card.writing.name,
            reference: card.writing.reference,
            since: card.hung_ms.and_then(|ms| Timestamp::from_second((ms / 1000) as i64).ok()),
            no_reclose: stops.blockers.contains(&card.holder),
            block_confirmed: stops.blockers.contains(&card.holder) && stops.is_block_confirmed,
        };
        let held = stops.cards.iter().map(|&card| match card.holder {
            Holder::Unknown => row(Stopper::Unknown, card),
            _ => row(Stopper::Named, card),
        });
        let beneath = match status.reading.automation.beneath() {
            Automation::Off => Some(Stopper::Unnamed),
            Automation::OffWithFleet => Some(Stopper::All),
            _ => None,
        };
        held.chain(beneath.map(|whose| row(whose, Card::blank(Holder::Unnamed)))).collect()
    }
}

impl Console {
    /// Those of the whole fleet.
    pub fn stops(&mut self) -> StopsReport {
        let roster = self.roster.clone();
        self.stops_at(&Vec::from_iter(roster.contacts()))
    }

    fn stops_at(&mut self, switches: &[&Contact]) -> StopsReport {
        let mut report = StopsReport::default();
        for (switch, status) in switches.iter().zip(self.roll_call(switches)) {
            report.stops.extend(status.iter().flat_map(|status| StopRow::all_at(&switch.id, status)));
            let reading = status.as_ref().map(|status| status.reading);
            if reading.is_some_and(|it| it.automation.blocks_reclosing() && it.reclose_unblocked) {
                report.unblocked.push(switch.id.clone());
            }
            if is_at_source(switch) && status.is_none_or(|status| !status.ready) {
                report.unknown.push(switch.id.clone());
            }
        }
        report
    }

    /// Turns a feeder's automation off until this holder, and every other, has lifted its stop.
    pub fn stop(
        &mut self,
        breaker: &Contact,
        id: OrderId,
        name: Label,
        reference: Option<Label>,
        no_reclose: bool,
    ) -> Result<OrdersReport, Error> {
        self.client.write_on_tags(Writing { name: Some(name), reference });
        self.order(breaker, id, Order::for_stop(Holder::Named(name).key(), no_reclose))
    }

    /// The unnamed holder's lift is a plain `automation on`. The report has the stops that are left.
    pub fn lift_stop(
        &mut self,
        breaker: &Contact,
        id: OrderId,
        holder: Holder,
    ) -> Result<OrdersReport, Error> {
        let order = match holder {
            Holder::Unnamed => Order::Automation(true),
            _ => Order::StopOf(Stopping::Lift, holder.key()),
        };
        self.client.write_on_tags(Writing { name: holder.name(), reference: None });
        let report = self.order(breaker, id, order)?;
        let left = is_at_source(breaker).then(|| self.stops_at(&[breaker]));
        Ok(OrdersReport { still_stopped: left.filter(|left| *left != StopsReport::default()), ..report })
    }
}

/// Whose it is.
impl fmt::Display for StopRow {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.whose, self.holder) {
            (_, Some(name)) => write!(f, "{:?}", name.as_str()),
            (Stopper::Named, None) => f.write_str("a holder whose name was not sent"),
            (Stopper::Unnamed, _) => f.write_str("an order with no holder"),
            (Stopper::All, _) => f.write_str("`automation off --all`"),
            (Stopper::Unknown, _) => f.write_str("UNKNOWN HOLDERS"),
        }?;
        self.reference.iter().try_for_each(|it| write!(f, ", reference {:?}", it.as_str()))?;
        self.since.iter().try_for_each(|since| write!(f, ", since {since}"))?;
        f.write_str(match (self.no_reclose, self.block_confirmed) {
            (false, _) => "",
            (true, true) => ", with no reclosing",
            (true, false) => ", with a block of reclosing that is NOT CONFIRMED",
        })
    }
}

impl fmt::Display for StopsReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for stop in &self.stops {
            writeln!(f, "The feeder of {} is stopped by {stop}.", text::plain(&stop.breaker))?;
        }
        if !self.unblocked.is_empty() {
            writeln!(
                f,
                "These MAY RECLOSE, since their relays have not confirmed the block: {}.",
                text::list(&self.unblocked)
            )?;
        }
        if !self.unknown.is_empty() {
            writeln!(f, "It is unknown which stops stand at {}.", text::list(&self.unknown))?;
        }
        if self.stops.iter().any(|stop| stop.whose == Stopper::Unknown) {
            writeln!(
                f,
                "Once everybody who may hold one agrees, `automation on BREAKER --unknown-holders` lifts a stop of unknown holders."
            )?;
        }
        if *self == StopsReport::default() {
            writeln!(f, "No stop stands.")?;
        }
        Ok(())
    }
}
