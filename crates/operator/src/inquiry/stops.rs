//! Each holder's stop of a feeder's automation, and the orders that set and lift one.

use super::block_gaps::shares_source;
use super::everywhere::is_at_source;
use super::{BlockGaps, Console, OrdersReport, text};
use crate::{Contact, Error, Status};
use jiff::Timestamp;
use larkspur_grid::{Card, Grid, Holder, Label, Writing};
use larkspur_mesh::{Automation, Order, OrderId, Stopping};
use serde::Serialize;
use std::collections::HashMap;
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
    /// For such a stop: every recloser of the feeder has confirmed that, and still does.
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
    /// Those that can't say, since they are silent, manual or bypassed.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub block_unknown: Vec<String>,
}

impl StopsReport {
    /// It lists every stop, and every block is known to hold.
    pub fn is_sure(&self) -> bool {
        self.unknown.is_empty() && self.unblocked.is_empty() && self.block_unknown.is_empty()
    }

    /// A tie between two stopped feeders is named once.
    pub(super) fn add(&mut self, other: StopsReport) {
        self.stops.extend(other.stops);
        self.unknown.extend(other.unknown);
        for (all, more) in
            [(&mut self.unblocked, other.unblocked), (&mut self.block_unknown, other.block_unknown)]
        {
            all.extend(more);
            all.sort();
            all.dedup();
        }
    }
}

impl StopRow {
    pub(super) fn has_holder(&self) -> bool {
        matches!(self.whose, Stopper::Named | Stopper::Unknown)
    }

    /// Only a breaker has any.
    pub fn all_at(breaker: &str, status: &Status, gaps: &BlockGaps) -> Vec<StopRow> {
        let Some(stops) = &status.stops else { return Vec::new() };
        let row = |whose, card: Card| StopRow {
            breaker: breaker.to_owned(),
            whose,
            holder: card.writing.name,
            reference: card.writing.reference,
            since: card.hung_ms.and_then(|ms| Timestamp::from_second((ms / 1000) as i64).ok()),
            no_reclose: stops.blockers.contains(&card.holder),
            block_confirmed: stops.blockers.contains(&card.holder)
                && stops.is_block_confirmed
                && gaps.is_empty(),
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

/// The statuses of those that have answered, by id.
type Heard = HashMap<String, Box<Status>>;

fn blocks_feeder(status: &Status) -> bool {
    status.stops.is_some() && status.reading.automation.blocks_reclosing()
}

fn place_in<'g>(grid: Option<&'g Grid>, breaker: &Contact) -> Option<(&'g Grid, usize)> {
    Some((grid?, grid?.switch_index(&breaker.id)?))
}

impl Console {
    /// Those of the whole fleet.
    pub fn stops(&mut self) -> StopsReport {
        let roster = self.roster.clone();
        let all = Vec::from_iter(roster.contacts());
        let heard = self.hear(&all);
        let grid = heard.values().any(|status| blocks_feeder(status)).then(|| self.grid()).flatten();
        let mut report = StopsReport::default();
        for breaker in all.iter().filter(|switch| is_at_source(switch)) {
            report.add(self.judge_stops(breaker, grid.as_deref(), &heard));
        }
        // These have latched a block themselves, so they count even if their breaker is silent.
        let unblocked = heard.iter().filter(|(_, status)| status.lacks_stops_block());
        report.add(StopsReport {
            unblocked: unblocked.map(|(id, _)| id.clone()).collect(),
            ..StopsReport::default()
        });
        report
    }

    /// Its feeder is asked only if a stop blocks reclosing.
    pub(super) fn stops_at(&mut self, breaker: &Contact) -> StopsReport {
        let (roster, mut heard) = (self.roster.clone(), self.hear(&[breaker]));
        if !heard.values().any(|status| blocks_feeder(status)) {
            return self.judge_stops(breaker, None, &heard);
        }
        let grid = self.grid();
        let others: Vec<&Contact> = match place_in(grid.as_deref(), breaker) {
            Some((grid, breaker)) => {
                let members = &grid.feeders()[grid.feeders_of(breaker)[0]].switches;
                members.iter().filter_map(|&member| roster.find(&grid.switches()[member].id)).collect()
            }
            None => roster.contacts().iter().filter(|switch| shares_source(breaker, switch)).collect(),
        };
        heard.extend(self.hear(&others));
        self.judge_stops(breaker, grid.as_deref(), &heard)
    }

    fn hear(&mut self, switches: &[&Contact]) -> Heard {
        let statuses = switches.iter().zip(self.roll_call(switches));
        statuses.filter_map(|(switch, status)| Some((switch.id.clone(), status?))).collect()
    }

    fn judge_stops(&self, breaker: &Contact, grid: Option<&Grid>, heard: &Heard) -> StopsReport {
        let status_of = |id: &str| heard.get(id).map(Box::as_ref);
        let status = status_of(&breaker.id);
        let gaps = match place_in(grid, breaker) {
            _ if !status.is_some_and(blocks_feeder) => BlockGaps::default(),
            Some((grid, breaker)) => {
                BlockGaps::of_feeder(grid, breaker, |switch| status_of(&grid.switches()[switch].id))
            }
            None => {
                BlockGaps::of_source(breaker, self.roster.contacts().iter().map(|it| (it, status_of(&it.id))))
            }
        };
        let is_known = status.is_some_and(|it| it.knows_its_stops());
        StopsReport {
            stops: status.map(|status| StopRow::all_at(&breaker.id, status, &gaps)).unwrap_or_default(),
            unknown: Vec::from_iter((!is_known).then(|| breaker.id.clone())),
            unblocked: gaps.unblocked,
            block_unknown: gaps.unseen,
        }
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
        let report = self.order(breaker, id, Order::for_stop(Holder::Named(name).key(), no_reclose))?;
        // The controllers confirm a block without the manual and bypassed reclosers, so the answer names those.
        let stops = (no_reclose && report.done).then(|| self.stops_at(breaker));
        Ok(OrdersReport { still_stopped: stops.filter(|it| !it.block_unknown.is_empty()), ..report })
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
        let left = is_at_source(breaker).then(|| self.stops_at(breaker));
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
        if !self.block_unknown.is_empty() {
            writeln!(
                f,
                "These MAY RECLOSE, since they are silent, manual or bypassed: {}. Have each blocked at its panel.",
                text::list(&self.block_unknown)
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
