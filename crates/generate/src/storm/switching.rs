//! Operators' and crews' switching, which keeps the layout moving while the faults are healed.
//!
//! The work is planned without knowledge of the faults, so it lands on faulted feeders and on their backups too.
//! The one exception is that work on the contest's feeders ends before the contest starts.

use super::faults::Strikes;
use super::routes::{spare_kw, subtree, ties_at};
use super::{Contest, START_MS, StormSpec};
use crate::dice::{Dice, Purpose, dice};
use larkspur_grid::Grid;
use larkspur_scenario::{Action, Event};
use rand::Rng;
use rand::seq::SliceRandom;

/// Work that a fault or a reboot gets in the way of is refused, so more is planned than was asked for.
const OVERBOOKING: f64 = 1.15;
const TRANSFER_SHARE: f64 = 0.4;
const CREW_SHARE: f64 = 0.25;
/// Beyond the switch's own travel: for a request to be served, and for a close to get its capacity.
const OPEN_SLACK_MS: f64 = 200.0;
const CLOSE_SLACK_MS: f64 = 900.0;

pub(super) struct Work {
    pub events: Vec<Event>,
    pub moves: usize,
}

/// A switch that is opened and closed again. With a tie, its load is moved to the tie and back meanwhile.
struct Job {
    switch: usize,
    tie: Option<usize>,
    /// It is repeated this often, spread over `within_ms`.
    rounds: usize,
    within_ms: f64,
}

pub(super) fn plan(grid: &Grid, spec: &StormSpec, strikes: &Strikes, contest: Option<&Contest>) -> Work {
    let mut dice = dice(spec.seed, Purpose::Switching);
    let contested = contest.map_or(Vec::new(), |contest| contest.feeders(grid).to_vec());
    let within_ms = |feeder: usize| {
        if contested.contains(&feeder) { strikes.contest_ms - START_MS } else { spec.window_ms }
    };
    let mut sites = Sites { grid, uses: vec![Use::Free; grid.sections().len()] };
    let mut jobs = Vec::new();
    for &feeder in strikes.area.iter().filter(|feeder| !contested.contains(feeder)) {
        if dice.random_bool(TRANSFER_SHARE) {
            let transfer = sites.take_transfer(feeder, &contested, &mut dice);
            jobs.extend(transfer.map(|(switch, tie)| {
                (0, Job { switch, tie: Some(tie), rounds: 0, within_ms: spec.window_ms })
            }));
        }
    }
    for &feeder in &strikes.area {
        let job = |switch| Job { switch, tie: None, rounds: 0, within_ms: within_ms(feeder) };
        jobs.extend(sites.take_spurs(feeder, &mut dice).into_iter().map(job).enumerate());
    }
    // Every feeder gets its first job before any gets its second.
    jobs.sort_by_key(|(rank, _)| *rank);
    let mut jobs: Vec<Job> = jobs.into_iter().map(|(_, job)| job).collect();
    let moves = book_rounds(grid, &mut jobs, (spec.switching as f64 * OVERBOOKING) as usize);
    Work { events: jobs.iter().flat_map(|job| job.events(grid, &mut dice)).collect(), moves }
}

fn book_rounds(grid: &Grid, jobs: &mut [Job], wanted_moves: usize) -> usize {
    let mut moves = 0;
    loop {
        let before = moves;
        for job in jobs.iter_mut() {
            if moves < wanted_moves && (job.rounds + 1) as f64 * job.round_ms(grid) <= job.within_ms {
                job.rounds += 1;
                moves += if job.tie.is_some() { 4 } else { 2 };
            }
        }
        if moves == before {
            return moves;
        }
    }
}

impl Job {
    /// One round's requests, each with the time to leave before the next.
    fn steps(&self, grid: &Grid, by_crew: bool) -> Vec<(Action, f64)> {
        let open = |switch| (Action::Open { switch }, grid.operate_ms(switch) + OPEN_SLACK_MS);
        let close = |switch| (Action::Close { switch }, grid.operate_ms(switch) + CLOSE_SLACK_MS);
        let switch = self.switch;
        match self.tie {
            Some(tie) => vec![
                open(switch),
                close(tie),
                open(tie),
                close(switch),
                (Action::Release { switch: tie }, 0.0),
            ],
            None if by_crew => vec![(Action::HandOpen { switch }, open(switch).1), close(switch)],
            None => vec![open(switch), close(switch)],
        }
    }

    fn round_ms(&self, grid: &Grid) -> f64 {
        self.steps(grid, false).iter().map(|(_, gap_ms)| gap_ms).sum()
    }

    fn events(&self, grid: &Grid, dice: &mut Dice) -> Vec<Event> {
        let slot_ms = self.within_ms / self.rounds as f64;
        let mut events = Vec::new();
        let mut at_ms = 0.0;
        for round in 0..self.rounds {
            at_ms =
                START_MS + slot_ms * round as f64 + (slot_ms - self.round_ms(grid)) * dice.random::<f64>();
            for (action, gap_ms) in self.steps(grid, dice.random_bool(CREW_SHARE)) {
                events.push(Event::at(at_ms.round(), action));
                at_ms += gap_ms;
            }
        }
        // A refused close leaves the hold standing, so the job ends by handing the switch back.
        events.extend(
            (self.rounds > 0).then(|| Event::at(at_ms.round(), Action::Release { switch: self.switch })),
        );
        events
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Use {
    Free,
    /// A job darkens it.
    Switched,
    /// A job needs it live.
    Supplying,
}

/// Hands out places to work such that no job darkens what another needs.
struct Sites<'g> {
    grid: &'g Grid,
    uses: Vec<Use>,
}

impl Sites<'_> {
    /// Takes `root` and all below it, if they are free and `backup` can be kept live. Gives the switch to open.
    fn take(&mut self, root: usize, backup: Option<usize>) -> Option<usize> {
        let grid = self.grid;
        let switched = subtree(grid, root);
        let supplying: Vec<usize> =
            grid.ancestry(root).skip(1).chain(backup.into_iter().flat_map(|at| grid.ancestry(at))).collect();
        let clashes = switched.iter().any(|&section| self.uses[section] != Use::Free)
            || supplying.iter().any(|&section| self.uses[section] == Use::Switched || section == root);
        if clashes {
            return None;
        }
        switched.iter().for_each(|&section| self.uses[section] = Use::Switched);
        supplying.iter().for_each(|&section| self.uses[section] = Use::Supplying);
        Some(grid.normal_branch(root).switch)
    }

    /// A switch, and a tie that can carry its load.
    fn take_transfer(
        &mut self,
        feeder: usize,
        contested: &[usize],
        dice: &mut Dice,
    ) -> Option<(usize, usize)> {
        let grid = self.grid;
        let mut ties: Vec<_> =
            grid.feeders()[feeder].sections.iter().flat_map(|&at| ties_at(grid, at)).collect();
        ties.shuffle(dice);
        ties.into_iter().find_map(|tie| {
            let far = tie.far.section().filter(|&far| !contested.contains(&grid.feeder_of(far)))?;
            let load_kw = grid.normal_branch(tie.near).kw;
            let is_small = load_kw <= spare_kw(grid, tie) && load_kw < grid.normal_flow(feeder).kw() / 3.0;
            Some((is_small.then(|| self.take(tie.near, Some(far)))??, tie.switch))
        })
    }

    /// The switches of the feeder's last sections: those with no tie if it has any, since a crew would not
    /// block a backup for routine work.
    fn take_spurs(&mut self, feeder: usize, dice: &mut Dice) -> Vec<usize> {
        let grid = self.grid;
        let is_leaf = |&&section: &&usize| {
            let members = grid.members(larkspur_grid::End::Section(section));
            members.iter().filter(|&&switch| grid.is_normally_closed(switch)).count() == 1
        };
        let mut leaves: Vec<usize> =
            grid.feeders()[feeder].sections.iter().filter(is_leaf).copied().collect();
        leaves.shuffle(dice);
        let (spurs, tied): (Vec<usize>, Vec<usize>) =
            leaves.iter().partition(|&&at| ties_at(grid, at).next().is_none());
        let leaves = if spurs.is_empty() { tied } else { spurs };
        leaves.into_iter().filter_map(|leaf| self.take(leaf, None)).collect()
    }
}
