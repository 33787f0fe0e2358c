//! One operator's request.

use super::holds::Step;
use crate::world::World;
use larkspur_grid::Feeder;
use larkspur_grid::{Holder, Key};
use larkspur_scenario::{OrderNumber, Request};

#[derive(Clone, Copy)]
pub struct Asked {
    pub kind: Request,
    pub controller: usize,
    pub section: Option<usize>,
    /// The switch that a transfer is to close.
    pub to: Option<usize>,
    /// Of a tag or a stop. Every other ban is the unnamed holder's.
    pub holder: Holder<Key>,
    /// It is part of an order to every feeder, which leaves advise only as it is.
    pub is_for_all: bool,
    /// It is a stop that blocks reclosing too.
    pub no_reclose: bool,
    pub step: Option<Step>,
    pub at: f64,
    /// When it was first asked, or a round trip earlier for a client's order.
    pub first_at: f64,
    /// Counts the requests from 1.
    pub number: u64,
    /// The id that its answer will carry. Older traces have none, and their answers are matched by kind and turn.
    pub id: Option<OrderNumber>,
}

/// A client's order is dated by the harness, which keeps time no better than this.
const DATING_MS: f64 = 250.0;

impl Asked {
    /// Whether it was surely asked before an order that was first asked at `t`.
    pub fn is_older_than(&self, t: f64) -> bool {
        self.first_at + if self.first_at < self.at { DATING_MS } else { 0.0 } < t
    }

    pub fn may_end_hold(&self) -> bool {
        matches!(self.kind, Request::Close | Request::Release)
            && !self.step.is_some_and(|step| step.is_outlasted)
    }

    pub fn may_release(&self) -> bool {
        self.kind == Request::Release && self.may_end_hold()
    }

    pub fn deadline_ms(&self, world: &World) -> f64 {
        let flag_ms =
            world.sections_at(self.controller).map(|section| world.flag_ms(section)).fold(0.0, f64::max);
        flag_ms + if self.kind.moves_live_load() { 30_000.0 } else { 5_000.0 }
    }

    /// The feeder that its controller heads.
    pub fn feeder<'w>(&self, world: &World<'w>) -> Option<&'w Feeder> {
        let feeder = world.grid.feeders().get(world.circuit.feeder(self.controller));
        feeder.filter(|feeder| {
            feeder.breaker == self.controller && world.grid.is_normally_closed(feeder.breaker)
        })
    }

    /// The switches whose positions it sets, each with whether it is to be closed.
    pub fn goal(&self, world: &World) -> Vec<(usize, bool)> {
        match self.kind {
            Request::Open | Request::Close => vec![(self.controller, self.kind == Request::Close)],
            Request::Transfer => {
                self.to.into_iter().flat_map(|to| [(self.controller, false), (to, true)]).collect()
            }
            Request::Normalize => {
                let switches = self.feeder(world).into_iter().flat_map(|feeder| &feeder.switches);
                switches.map(|&switch| (switch, world.grid.is_normally_closed(switch))).collect()
            }
            _ => Vec::new(),
        }
    }

    /// The switches that are not as it wants them.
    pub fn unmet(&self, world: &World) -> Vec<usize> {
        let goal = self.goal(world).into_iter();
        goal.filter(|&(switch, closed)| world.circuit.closed[switch] != closed).map(|goal| goal.0).collect()
    }

    pub fn describe(&self, world: &World) -> String {
        format!(
            "The request to {:?} at {:.0} ms ({})",
            world.switch_id(self.controller),
            self.at,
            self.kind.name()
        )
    }
}
