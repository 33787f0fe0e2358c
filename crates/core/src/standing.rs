//! Standing grants: an idle tie holds a part of each side's spare capacity, and gives it up when that is recalled.

use crate::Healer;
use crate::detail::State;
use crate::mechanism::Stance;
use crate::need::Need;
use crate::signal::{Ask, Draw};
use crate::step::{Step, ms};
use larkspur_grid::Side;
use larkspur_mesh::Time;
use std::time::Duration;

/// After a recall or a denial, the restorations that wanted the capacity go first.
const REST: Duration = ms(4000);

/// What a tie holds from the cell on one side.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Standing {
    pub has: Option<Need>,
    pub ask: Option<Ask>,
    /// The supply's count of voltage changes at the ask.
    changes: u32,
    rested_at: Option<Time>,
}

impl Healer {
    pub(crate) fn keep_standing(&mut self, supply: Side, step: &Step) {
        let (cell, mut standing) = (&self.cells[supply], self.standing[supply]);
        let is_idle = self.mechanism.stance == Stance::Open
            && self.normal_feed.is_none()
            && self.closer.is_none_or(|closer| closer.intent.fed == supply)
            && !self.detail.state.contains(State::HELD)
            && cell.live;
        let answer = cell.answer_to_me();
        if let Some(ask) = standing.ask.take_if(|ask| ask.id <= answer.granted) {
            standing.has = Some(ask.need);
        }
        let denied = standing.ask.zip(answer.denied).is_some_and(|(ask, (id, _))| ask.id == id);
        let outage = standing.changes != cell.changes && (standing.has.is_some() || standing.ask.is_some());
        if !is_idle || denied || outage || self.is_recalled(supply) {
            standing = Standing { rested_at: self.caught_up.then_some(step.now), ..Standing::default() };
        } else if standing.has.is_none()
            && standing.ask.is_none()
            && self.caught_up
            && self.cells[supply.other()].live
            && standing.rested_at.is_none_or(|at| step.waited(at, REST))
        {
            standing.changes = cell.changes;
            match self.layout(step).part_of_spare(supply) {
                Some(need) => standing.ask = Some(self.new_ask(self.carry(supply.other(), need).idle())),
                None => standing.rested_at = Some(step.now),
            }
        }
        self.standing[supply] = standing;
    }

    pub(crate) fn is_recalled(&self, side: Side) -> bool {
        let cell = &self.cells[side];
        cell.is_short || cell.others().any(|(_, member)| member.word.recalls && !member.gone)
    }

    /// A recall runs down every branch that has a standing grant in it.
    pub(crate) fn recalls(&self, side: Side) -> bool {
        let above = self.cells[side.other()].own_word();
        let has_idle = |draw| matches!(draw, Draw::UpTo(Need { idle_watts: 1.., .. }));
        self.cells[side].is_short
            || (self.feeds == Some(side)
                && self.is_recalled(side.other())
                && (has_idle(above.stake.draw) || above.asks.iter().any(|ask| ask.need.idle_watts > 0)))
    }
}
