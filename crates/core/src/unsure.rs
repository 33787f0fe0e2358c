//! A switch that has restarted closed, until a census gives it a key.
//!
//! That census waits for every member, so one dead controller can leave the switch unsure for good. If the holder
//! above restarts too, the census there would wait in turn, and so on up to the source. To stop that, the switch works
//! out which way it must feed, and answers upwards with the most that could lie beyond it.

use crate::Healer;
use crate::mechanism::Stance;
use crate::need::{Bars, Line, Need};
use crate::plan::{Visit, across, is_section, walk};
use crate::signal::Draw;
use crate::step::{Step, ms};
use larkspur_grid::{CellKind, Side};
use larkspur_mesh::Flag;
use std::collections::BTreeSet;
use std::time::Duration;

/// A census takes a few hops. One that takes longer is waiting for a controller that is down.
const CENSUS_PATIENCE: Duration = ms(1500);

impl Healer {
    pub(crate) fn is_unsure(&self) -> bool {
        self.feeds.is_none() && self.mechanism.stance != Stance::Open
    }

    pub(crate) fn is_long_unsure(&self, step: &Step) -> bool {
        self.is_unsure() && step.waited(self.started_at, CENSUS_PATIENCE)
    }

    pub(crate) fn seek_a_key(&mut self, step: &mut Step) {
        if self.is_unsure() {
            let has_key = |&side: &Side| self.cells[side].key.is_some() && self.cells[side].bus.is_none();
            self.feeds = self.normal_feed.into_iter().chain(Side::BOTH).find(has_key);
        }
        if !self.is_long_unsure(step) {
            self.presumed = None;
        } else if self.presumed.is_none() && self.mechanism.stance == Stance::Closed {
            // It has not turned round in this life, so a cell that someone else feeds is not one that it feeds.
            let fed_by_another = |&side: &Side| {
                let cell = &self.cells[side];
                cell.bus.is_some()
                    || cell.others().any(|(_, other)| other.word.holds_key || other.word.presumes_to_feed)
            };
            let Some(fed) = Side::BOTH.into_iter().find(fed_by_another).map(Side::other) else { return };
            step.mark("a switch presumed which way it feeds");
            self.presumed = Some(fed);
        }
    }

    pub(crate) fn unsure_draw(&self, side: Side, step: &Step) -> Draw {
        Draw::Unsure {
            flagged_onward: step.reading.sides[side.other()].flag == Some(Flag::Into),
            at_most: self.presumed.filter(|&fed| fed != side).and_then(|fed| self.worst_case(fed)),
        }
    }

    /// No key exists below, so nothing new is granted there: a member draws at most what it has or has asked for.
    fn worst_case(&self, fed: Side) -> Option<Need> {
        let cell = &self.cells[fed];
        let mut need = cell.load;
        for (_, member) in cell.others() {
            let stated = match member.word.stake.draw {
                _ if member.life.is_none() => None,
                Draw::Nothing => Some(Need::default()),
                Draw::UpTo(draw) => Some(draw),
                Draw::Unsure { at_most, .. } => at_most,
            };
            let draw = stated.or_else(|| {
                Some(self.all_beyond(fed, self.slice.neighbours[member.neighbour?].edge?.into()))
            })?;
            need = need.plus(member.word.asks.iter().fold(draw, |draw, ask| draw.or(ask.need)));
        }
        Some(self.line.cap(self.line.carry(need.unbarred(Bars::all()), false)).guessed())
    }

    /// All that a member could feed in any layout, as if through every line on the way.
    fn all_beyond(&self, fed: Side, edge: usize) -> Need {
        let domain = &self.slice.domain;
        let member = Line::of(&domain.edges[edge]);
        let cell = across(&domain.edges[edge], self.cells[fed].index.into());
        let mut seen = vec![false; domain.cells.len()];
        self.cells.iter().for_each(|own| seen[usize::from(own.index)] = true);
        let mut outside = domain.cells[cell].kind == CellKind::Outside;
        let (mut load, mut lines) = (Need::default(), BTreeSet::from([edge]));
        if is_section(&domain.cells[cell]) && !seen[cell] {
            for Visit { cell, .. } in walk(domain, Visit { cell, edge, from: None }, &mut seen, |_, _| true) {
                load = load.plus(Need::of(&domain.cells[cell].kind));
                for onward in domain.cells[cell].members.iter().map(|&onward| usize::from(onward)) {
                    outside |= domain.cells[across(&domain.edges[onward], cell)].kind == CellKind::Outside;
                    lines.insert(onward);
                }
            }
        }
        if outside {
            return member.cap(Need::unbounded());
        }
        member
            .cap(lines.into_iter().fold(load, |need, line| Line::of(&domain.edges[line]).carry(need, false)))
    }
}
