//! The moves that a tie's handover asks of switches which no wave reaches.
//!
//! Only a log gives a switch a new version. So a record with one is the receipt for a move.

use crate::messages::record::State;
use crate::messages::signal::{Role, Tasks};
use crate::messages::why::Why;
use crate::orders::waits::LOG_PATIENCE;
use crate::plan::SwitchingOrder;
use crate::situation::Situation;
use crate::waits::NORMALIZE_PATIENCE;
use larkspur_grid::{EdgeIx, FeederIx, Key, Position, Side};
use larkspur_interlock::Stance;
use larkspur_mesh::Time;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Receipts {
    awaited: Vec<Move>,
    /// When the tie was first seen open, since those were planned.
    let_go_at: Option<Time>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Move {
    switch: Key,
    to: Position,
    version_before: u64,
}

impl Receipts {
    /// The switches of the feeder that `has_wave` answer for their own logs.
    pub fn expect(&mut self, at: &Situation, order: &SwitchingOrder, has_wave: Option<FeederIx>) {
        // A plan that never opened the tie has moved nothing.
        if self.let_go_at.take().is_none() {
            self.awaited.clear();
        }
        for side in Side::BOTH {
            self.expect_tasks(at, at.slice().edge().ends[side].into(), &order.tasks[side], has_wave);
        }
    }

    fn expect_tasks(&mut self, at: &Situation, cell: usize, tasks: &Tasks, has_wave: Option<FeederIx>) {
        let domain = &at.slice().domain;
        for (place, task) in tasks {
            let ix = domain.cells[cell].members[usize::from(*place)];
            let edge = &domain.edges[usize::from(ix)];
            let to = match task.role {
                Role::Cut => Some(Position::Open),
                Role::Close { .. } => Some(Position::Closed),
                Role::Pass | Role::Turn => None,
            };
            if let Some(to) = to.filter(|_| has_wave.is_none_or(|feeder| !edge.feeders.contains(&feeder))) {
                let version_before = at.view.get(ix).map_or(0, |known| known.version);
                self.awaited.retain(|earlier| earlier.switch != edge.key);
                self.awaited.push(Move { switch: edge.key, to, version_before });
            }
            self.expect_tasks(at, larkspur_grid::walk::across(edge, cell), &task.onward, has_wave);
        }
    }

    /// `is_planning` while the handover may still open the tie.
    pub fn follow(&mut self, at: &Situation, is_planning: bool) {
        if self.awaited.is_empty() {
            self.let_go_at = None;
            return;
        }
        let Some(let_go_at) = self.let_go_at.or((at.stance() == Stance::Open).then_some(at.clock.now)) else {
            return self.awaited.retain(|_| is_planning);
        };
        self.let_go_at = Some(let_go_at);
        let may_yet_move = !at.clock.waited(let_go_at, LOG_PATIENCE);
        let is_order_over = at.clock.waited(let_go_at, NORMALIZE_PATIENCE);
        self.awaited.retain(|awaited| !is_order_over && awaited.is_owed(at, may_yet_move));
    }

    /// A switch whose move may have been made, and is not known to be in its log.
    pub fn missing(&self) -> Option<Key> {
        self.let_go_at.and(self.awaited.first()).map(|awaited| awaited.switch)
    }
}

impl Move {
    fn is_owed(&self, at: &Situation, may_yet_move: bool) -> bool {
        let edges = &at.slice().domain.edges;
        let Some(ix) = edges.iter().position(|edge| edge.key == self.switch) else { return false };
        let Some(known) = at.view.get(ix as EdgeIx) else { return true };
        let is_logged = known.version > self.version_before && known.position == self.to;
        // A fault can end a plan half way. A switch that has moved, and can't log that, says so or is silent.
        !is_logged && (may_yet_move || known.detail.unlogged == Some(self.to) || is_silent(at, self.switch))
    }
}

fn is_silent(at: &Situation, switch: Key) -> bool {
    let (layout, mut edges) = (at.layout(), at.slice().domain.edges.iter().enumerate());
    edges.any(|(ix, edge)| {
        edge.key == switch && edge.ends.iter().any(|&end| layout.is_given_up(end.into(), ix))
    })
}

/// Why no receipt has come from this switch. One that has logged its own move may be a tie that lacks another's.
pub fn why_missing(at: &Situation, switch: Key) -> Why {
    let edges = at.slice().domain.edges.iter().zip(0..);
    let has_unlogged_move =
        |ix| at.view.get(ix).is_some_and(|it| it.detail.unlogged.is_some_and(|now| now != it.position));
    let unlogged = Vec::from_iter(edges.filter(|&(_, ix)| has_unlogged_move(ix)).map(|(edge, _)| edge.key));
    match unlogged.first() {
        _ if switch == at.name() || unlogged.contains(&switch) => Why::Unlogged(switch),
        _ if is_silent(at, switch) => Why::Silent(switch),
        Some(&other) => Why::Unlogged(other),
        None => at.layout().any_silence().unwrap_or(Why::OutOfStep(switch)),
    }
}

/// Another tie that is sending its island home to make room, and lacks a receipt for that.
pub fn tie_that_owes(at: &Situation) -> Option<Key> {
    let others = at.slice().domain.edges.iter().zip(0..).filter(|(edge, _)| edge.key != at.name());
    let mut details = others.filter_map(|(edge, ix)| Some((edge.key, at.view.get(ix)?.detail)));
    let owes = details.find(|(_, detail)| {
        detail.state.contains(State::READY_TO_SWAP)
            || (detail.state.contains(State::AWAITS_RETURN) && detail.carries.is_none())
    });
    owes.map(|(tie, _)| tie)
}
