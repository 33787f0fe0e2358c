//! A tie asks for capacity as soon as one side goes dark, before any plan has chosen it.

use crate::Healer;
use crate::closer::{Intent, Motive};
use crate::detail::State;
use crate::mechanism::Stance;
use crate::need::Need;
use crate::plan::Layout;
use crate::step::{Step, ms};
use larkspur_grid::Side;
use std::time::Duration;

/// A plan that wants this tie has reached it by now.
const HOARD_FOR: Duration = ms(1000);

impl Healer {
    pub(crate) fn intent_ahead(&mut self, step: &Step) -> Option<Intent> {
        let is_fresh = |&side: &Side| {
            let cell = &self.cells[side];
            !cell.live
                && cell.bus.is_none()
                && self.cells[side.other()].live
                && !cell.dark_for(step, HOARD_FOR)
        };
        let fed = Side::BOTH.into_iter().find(is_fresh)?;
        let cell = &self.cells[fed];
        let first = self.asked_ahead.replace((fed, cell.changes)) != Some((fed, cell.changes));
        if self.job.is_some()
            || !self.caught_up
            || self.mechanism.stance != Stance::Open
            || self.normal_feed.is_some()
            || self.detail.state.contains(State::HELD)
            || cell.is_unusable()
            || cell.behind_hold().is_some()
        {
            return None;
        }
        if !first {
            return self.closer.filter(|closer| closer.is_ahead()).map(|closer| closer.intent);
        }
        let guess: Need = Layout::most_to_pick_up(&self.layout(step), fed)?;
        Some(Intent { fed, motive: Motive::Ahead(self.carry(fed, guess)) })
    }
}
