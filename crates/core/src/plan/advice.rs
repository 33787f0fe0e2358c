//! The moves that a feeder on advise only would make: its isolation, and what each dark island's planner would order.

use super::backups::Backups;
use super::layout::Layout;
use super::region::Goal;
use super::routes::Clear;
use crate::messages::record::State;
use crate::messages::signal::{Role, Tasks};
use crate::messages::why::Why;
use larkspur_grid::walk::{Visit, is_section, side_at, walk};
use larkspur_grid::{CellKind, Key, Side};

#[derive(Clone, Debug, Default)]
pub struct Advice {
    pub opens: Vec<usize>,
    pub closes: Vec<usize>,
    /// The breakers of the feeders on advise only that a closing switch touches.
    pub also_advising: Vec<Key>,
    /// The moves don't feed the section that the advice was asked for.
    pub leaves_dark: bool,
}

impl Layout<'_> {
    /// For every outage on the feeder of the dark section on this side.
    pub fn advise(&self, side: Side) -> Advice {
        let (domain, root) = (self.domain, usize::from(self.domain.edges[self.own].ends[side]));
        let feeder_of = |cell: usize| match domain.cells[cell].kind {
            CellKind::Section { feeder, .. } => Some(feeder),
            _ => None,
        };
        let live = Backups::new(self, root).live;
        let is_dark = |cell: usize| feeder_of(cell) == feeder_of(root) && live.feeder_of(cell).is_none();
        let mut advice = Advice::default();
        let mut approved = self.once_approved(&is_dark, &mut advice.opens);
        let mut dark: Vec<usize> =
            (0..domain.cells.len()).filter(|&cell| is_dark(cell) && !self.is_lost(cell)).collect();
        // What one close brings back may be the supply of the next.
        loop {
            approved.plan_islands(&dark, &mut advice);
            let fed = approved.carry_out(&advice, &dark);
            dark.retain(|cell| !fed.contains(cell));
            if fed.is_empty() || dark.is_empty() {
                break;
            }
        }
        advice.leaves_dark = dark.contains(&root);
        for &edge in &advice.closes {
            for ban in self.bans_at(edge).chain(self.approvals_to_renew(edge)) {
                if let Why::AdviseOnly(breaker) = ban
                    && !advice.also_advising.contains(&breaker)
                {
                    advice.also_advising.push(breaker);
                }
            }
        }
        advice
    }

    /// Of an approval and more room, the one that is really lacking. A route that is short must not hide one that only
    /// awaits an approval. And where no advised move feeds the section, an approval would do nothing for it.
    pub fn past_approval(&self, side: Side, clear: Clear, found: (Why, u8)) -> (Why, u8) {
        let if_approved = |clear| {
            let mut approved = self.once_approved(&|_| false, &mut Vec::new());
            for detail in approved.details.iter_mut().filter(|it| !it.state.contains(State::AUTOMATION_OFF)) {
                detail.state -= State::ADVISES;
            }
            approved.diagnose(side, clear)
        };
        match found.0 {
            Why::AdviseOnly(_) => {
                let Advice { opens, closes, leaves_dark, .. } = self.advise(side);
                let is_in_vain = leaves_dark || (opens.is_empty() && closes.is_empty());
                let instead = is_in_vain.then(|| if_approved(clear));
                instead.filter(|(why, _)| why.is_lack_of_room()).unwrap_or(found)
            }
            short
                if short.is_lack_of_room()
                    && self.details.iter().any(|it| it.state.contains(State::ADVISES)) =>
            {
                let would_come_back = if_approved(Clear::Offered).0 == Why::Working;
                let breaker = would_come_back.then(|| self.advise(side).also_advising.first().copied());
                breaker.flatten().map_or(found, |breaker| (Why::AdviseOnly(breaker), 0))
            }
            _ => found,
        }
    }

    /// Nothing shows which of an unadvised switch's approvals is too old.
    fn approvals_to_renew(&self, edge: usize) -> impl Iterator<Item = Why> {
        let feeders =
            self.domain.edges[edge].feeders.iter().filter(move |_| self.has(edge, State::UNADVISED));
        let breakers = feeders.map(|&feeder| usize::from(self.domain.feeders[usize::from(feeder)]));
        let advising = breakers.filter(|&breaker| self.has(breaker, State::ADVISES));
        advising.map(|breaker| Why::AdviseOnly(self.domain.edges[breaker].key))
    }

    fn bans_at(&self, edge: usize) -> impl Iterator<Item = Why> {
        let ban =
            move |cell: usize| self.ban_in(cell).or(self.account(edge, cell).beyond.map(|word| word.why));
        self.domain.edges[edge].ends.map(usize::from).into_iter().filter_map(ban)
    }

    /// The layout with its switches free to move, and those beside a fault or a lost source open.
    fn once_approved(&self, is_dark: &impl Fn(usize) -> bool, opens: &mut Vec<usize>) -> Self {
        let mut layout = self.clone();
        for edge in (0..self.closed.len()).filter(|&edge| self.has(edge, State::ADVISES)) {
            if self.bans_at(edge).any(|ban| matches!(ban, Why::AutomationOff(_))) {
                continue;
            }
            layout.details[edge].state -= State::AUTOMATION_OFF | State::UNADVISED;
            layout.details[edge].fixed_watts = [0; 2];
            let ends = self.domain.edges[edge].ends.map(usize::from);
            let is_unusable = |cell: usize| match self.domain.cells[cell].kind {
                CellKind::Source { .. } => self.reads_dark(edge, cell),
                _ => self.is_lost(cell),
            };
            if self.closed[edge] && ends.into_iter().any(is_unusable) && ends.into_iter().any(is_dark) {
                layout.closed[edge] = false;
                layout.details[edge].state |= State::OPENING;
                opens.push(edge);
            }
        }
        layout
    }

    fn plan_islands(&self, dark: &[usize], advice: &mut Advice) {
        let mut seen = vec![false; self.domain.cells.len()];
        for &cell in dark {
            if !seen[cell] {
                let joins = |_, next: Visit| self.closed[next.edge] && !self.is_lost(next.cell);
                let island = walk(self.domain, Visit { cell, edge: self.own, from: None }, &mut seen, joins);
                self.plan_island(&island, advice);
            }
        }
    }

    /// Returns those of the dark cells that the advice feeds.
    fn carry_out(&mut self, advice: &Advice, dark: &[usize]) -> Vec<usize> {
        for &edge in &advice.opens {
            self.closed[edge] = false;
            // No later plan is to undo it.
            self.details[edge].state |= State::UNADVISED;
        }
        advice.closes.iter().for_each(|&edge| self.closed[edge] = true);
        let mut seen: Vec<bool> = (0..self.domain.cells.len()).map(|cell| !dark.contains(&cell)).collect();
        let mut fed = Vec::new();
        for &edge in &advice.closes {
            for cell in self.domain.edges[edge].ends.map(usize::from) {
                if !seen[cell] {
                    let start = Visit { cell, edge, from: None };
                    let island = walk(self.domain, start, &mut seen, |_, next| self.closed[next.edge]);
                    fed.extend(island.iter().map(|visit| visit.cell));
                }
            }
        }
        for &cell in &fed {
            for member in self.members(cell) {
                self.details[member].state -= State::dark(side_at(&self.domain.edges[member], cell));
            }
        }
        fed
    }

    /// Its planner is the switch that parts it from the fault, or else from its normal supply.
    fn plan_island(&self, island: &[Visit], advice: &mut Advice) {
        let boundary =
            island.iter().flat_map(|visit| self.members(visit.cell).map(|edge| (edge, visit.cell)));
        let planner = boundary
            .filter(|&(edge, cell)| !self.closed[edge] && is_section(&self.domain.cells[cell]))
            .max_by_key(|&(edge, cell)| (self.has(edge, State::OPENING), self.feeds_normally(edge, cell)));
        let Some((own, cell)) = planner else { return };
        let (root, far) = (side_at(&self.domain.edges[own], cell), self.across(own, cell));
        let beside_fault = self.has(own, State::OPENING) && self.is_lost(far);
        let plan = || {
            let mut moves = Advice::default();
            if let Some(order) =
                (Layout { own, ..self.clone() }).plan(Goal { beside_fault, ..Goal::restore(root) })
            {
                self.note_tasks(cell, &order.tasks[root], &mut moves);
                moves.note(own, order.role);
            }
            moves
        };
        let moves = self.memory.recall(self, (own, root, beside_fault), plan);
        advice.opens.extend(moves.opens);
        advice.closes.extend(moves.closes);
    }

    fn note_tasks(&self, cell: usize, tasks: &Tasks, advice: &mut Advice) {
        for (place, task) in tasks {
            let edge = usize::from(self.domain.cells[cell].members[usize::from(*place)]);
            advice.note(edge, task.role);
            self.note_tasks(self.across(edge, cell), &task.onward, advice);
        }
    }
}

impl Advice {
    fn note(&mut self, edge: usize, role: Role) {
        match role {
            Role::Cut => self.opens.push(edge),
            Role::Close { .. } => self.closes.push(edge),
            Role::Pass | Role::Turn => {}
        }
    }
}
