//! Faults amid nested switching, with no controller down. Room on the backups comes and goes while they are needed.
//!
//! The other storms keep each job clear of the rest, and repeat it at a steady pace. Here jobs lie inside each other,
//! their lengths are spread widely, and all of them fall on the struck feeders and their backups.

use super::routes::{Tie, subtree, ties_at};
use super::{Storm, stormy_network};
use crate::dice::{Dice, Purpose, dice};
use larkspur_grid::Grid;
use larkspur_scenario::{Action, Event, Scenario};
use rand::Rng;
use rand::seq::IndexedRandom;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// Work begins up to this long before the fault that it is near, so no fault comes sooner.
const LEAD_MS: f64 = 3000.0;
/// Each group of faults begins within this time.
const WINDOW_MS: f64 = 4000.0;
/// No job on a spur lasts beyond this.
const WORK_ENDS_MS: f64 = 17_000.0;
/// After that: time for the slowest deadline.
const TAIL_MS: f64 = 6000.0;
/// Of faults: those followed by a rival for their backup, and by a fault on that backup.
const RIVAL_SHARE: f64 = 0.5;
const STRUCK_BACKUP_SHARE: f64 = 0.3;
/// Of jobs: those that lie inside an earlier one, those done by hand, and those that end with a release.
const NESTED_SHARE: f64 = 0.5;
const CREW_SHARE: f64 = 0.2;
const RELEASE_SHARE: f64 = 0.5;
/// Of closes.
const REPEATED_SHARE: f64 = 0.2;
/// Of feeders.
const TRANSFER_SHARE: f64 = 0.2;
/// A transfer moves at most this many sections of the trunk.
const TRANSFER_DEPTH: usize = 3;
/// From an order to open until the close that depends on it.
const TRANSFER_GAP_MS: f64 = 600.0;

struct Maker<'g> {
    grid: &'g Grid,
    dice: Dice,
    events: Vec<Event>,
    /// Each struck feeder, and when.
    struck: BTreeMap<usize, f64>,
    /// For each switch, the times at which a job has it.
    taken: BTreeMap<usize, Vec<Range<f64>>>,
    moves: usize,
}

/// Gives fewer faults than were asked for where too few feeders have a backup, and up to two more otherwise.
pub fn mixed_storm(grid: &Grid, faults: usize, seed: u64) -> Storm {
    let mut maker = Maker {
        grid,
        dice: dice(seed, Purpose::Mixed),
        events: Vec::new(),
        struck: BTreeMap::new(),
        taken: BTreeMap::new(),
        moves: 0,
    };
    maker.strike_feeders(faults);
    let with_backups = |&feeder: &usize| backups(grid, feeder).into_iter().chain([feeder]);
    let area: BTreeSet<usize> = maker.struck.keys().flat_map(with_backups).collect();
    for &feeder in &area {
        let mut near = [feeder].into_iter().chain(backups(grid, feeder));
        let fault_ms = near.find_map(|it| maker.struck.get(&it).copied()).expect("ties have two ends");
        maker.work_on_spurs(feeder, fault_ms);
        if maker.dice.random_bool(TRANSFER_SHARE) && area.is_superset(&backups(grid, feeder)) {
            let at_ms = fault_ms + maker.dice.random_range(-LEAD_MS..LEAD_MS);
            maker.transfer(feeder, at_ms);
        }
    }
    maker.events.sort_by(|a, b| a.at_ms.total_cmp(&b.at_ms));
    let duration_ms = WORK_ENDS_MS + grid.longest_wait_ms() + TAIL_MS;
    let scenario =
        Scenario { seed, network: stormy_network(), events: maker.events, ..Scenario::quiet(duration_ms) };
    Storm { scenario, area: area.into_iter().collect(), contest: None, planned_moves: maker.moves }
}

/// Those that lead to another section, and not to a bus.
fn ties(grid: &Grid, feeder: usize) -> Vec<Tie> {
    let all = grid.feeders()[feeder].sections.iter().flat_map(|&section| ties_at(grid, section));
    all.filter(|tie| tie.far.section().is_some()).collect()
}

fn backups(grid: &Grid, feeder: usize) -> BTreeSet<usize> {
    let beyond = ties(grid, feeder).into_iter().filter_map(|tie| Some(grid.feeder_of(tie.far.section()?)));
    beyond.filter(|&other| other != feeder).collect()
}

/// The sections on the way from the breaker to any tie.
fn trunk(grid: &Grid, feeder: usize) -> BTreeSet<usize> {
    ties(grid, feeder).into_iter().flat_map(|tie| grid.ancestry(tie.near)).collect()
}

fn is_below_another(grid: &Grid, section: usize) -> bool {
    grid.ancestry(section).nth(1).is_some()
}

impl Maker<'_> {
    fn add(&mut self, at_ms: f64, action: Action) {
        self.events.push(Event::at(at_ms.round(), action));
    }

    fn log_uniform(&mut self, range: Range<f64>) -> f64 {
        self.dice.random_range(range.start.ln()..range.end.ln()).exp()
    }

    fn any_backup(&mut self, feeder: usize) -> usize {
        *Vec::from_iter(backups(self.grid, feeder)).choose(&mut self.dice).expect("it has a backup")
    }

    /// Long feeders are struck most.
    fn strike_feeders(&mut self, faults: usize) {
        let grid = self.grid;
        let tied: Vec<usize> =
            (0..grid.feeders().len()).filter(|&it| !backups(grid, it).is_empty()).collect();
        while self.struck.len() < faults.min(tied.len()) {
            let weight = |&feeder: &usize| (grid.feeders()[feeder].sections.len() as f64).powi(2);
            let feeder = *tied.choose_weighted(&mut self.dice, weight).expect("a tied feeder has a section");
            let at_ms = LEAD_MS + WINDOW_MS * self.dice.random::<f64>();
            self.strike(feeder, at_ms);
            let backup = self.any_backup(feeder);
            if self.dice.random_bool(RIVAL_SHARE) {
                let (rival, after_ms) = (self.any_backup(backup), self.dice.random_range(0.0..1000.0));
                self.strike(rival, at_ms + after_ms);
            }
            if self.dice.random_bool(STRUCK_BACKUP_SHARE) {
                let after_ms = self.dice.random_range(500.0..4000.0);
                self.strike(backup, at_ms + after_ms);
            }
        }
    }

    /// Once at most. The fault falls on the way to a tie, and most often where it leaves more than one backup can take.
    fn strike(&mut self, feeder: usize, at_ms: f64) {
        if self.struck.contains_key(&feeder) {
            return;
        }
        self.struck.insert(feeder, at_ms);
        let (grid, trunk) = (self.grid, Vec::from_iter(trunk(self.grid, feeder)));
        let weight = |&section: &usize| grid.normal_branch(section).kw.powi(2) + 1.0;
        let section = *trunk.choose_weighted(&mut self.dice, weight).expect("a tied feeder has a trunk");
        self.add(at_ms, Action::Fault { section, trips: None });
    }

    /// One job at a time has a switch.
    fn take(&mut self, switches: &[usize], span: Range<f64>) -> bool {
        let mut earlier = switches.iter().filter_map(|switch| self.taken.get(switch)).flatten();
        let is_free = earlier.all(|other| span.end <= other.start || other.end <= span.start);
        if is_free {
            switches.iter().for_each(|&switch| self.taken.entry(switch).or_default().push(span.clone()));
        }
        is_free
    }

    /// One to four jobs for each section with no tie beyond it. Each feeder has its own pace.
    fn work_on_spurs(&mut self, feeder: usize, fault_ms: f64) {
        let (grid, trunk) = (self.grid, trunk(self.grid, feeder));
        let sections = grid.feeders()[feeder].sections.iter().copied();
        let spurs: Vec<usize> =
            sections.filter(|section| !trunk.contains(section) && is_below_another(grid, *section)).collect();
        let longest_ms = self.log_uniform(1000.0..12_000.0);
        let mut jobs: Vec<(usize, f64)> = Vec::new();
        for _ in 0..(spurs.len() as f64 * self.dice.random_range(1.0..4.0)).round() as usize {
            let outer = jobs.choose(&mut self.dice).copied().filter(|_| self.dice.random_bool(NESTED_SHARE));
            let (sites, times) = match outer {
                Some((section, since_ms)) => (subtree(grid, section), since_ms..since_ms + 2000.0),
                None => (spurs.clone(), fault_ms - LEAD_MS..fault_ms + 6000.0),
            };
            let section = *sites.choose(&mut self.dice).expect("there is a spur");
            let at_ms = self.dice.random_range(times);
            jobs.push((section, at_ms));
            self.switch_off_and_on(grid.normal_branch(section).switch, at_ms, longest_ms);
        }
    }

    fn switch_off_and_on(&mut self, switch: usize, at_ms: f64, longest_ms: f64) {
        let mut last_ms = at_ms + 400.0 + self.log_uniform(200.0..longest_ms);
        let mut closes_ms = vec![last_ms];
        while self.dice.random_bool(REPEATED_SHARE) {
            last_ms += self.dice.random_range(1000.0..4000.0);
            closes_ms.push(last_ms);
        }
        let end_ms = last_ms + self.dice.random_range(1000.0..3000.0);
        if end_ms >= WORK_ENDS_MS || !self.take(&[switch], at_ms..end_ms) {
            return;
        }
        let by_hand = self.dice.random_bool(CREW_SHARE);
        self.add(at_ms, if by_hand { Action::HandOpen { switch } } else { Action::Open { switch } });
        closes_ms.into_iter().for_each(|close_ms| self.add(close_ms, Action::Close { switch }));
        if self.dice.random_bool(RELEASE_SHARE) {
            self.add(end_ms, Action::Release { switch });
        }
        self.moves += 2;
    }

    /// Moves the end of a feeder to its backup and back, open before close.
    fn transfer(&mut self, feeder: usize, at_ms: f64) {
        let grid = self.grid;
        let Tie { switch: tie, near, .. } = *ties(grid, feeder).choose(&mut self.dice).expect("it has a tie");
        let way = grid.ancestry(near).filter(|&section| is_below_another(grid, section));
        let Some(&section) = Vec::from_iter(way.take(TRANSFER_DEPTH)).choose(&mut self.dice) else { return };
        let switch = grid.normal_branch(section).switch;
        let back_ms = at_ms + self.dice.random_range(2000.0..5000.0);
        if !self.take(&[switch, tie], at_ms..back_ms + 2500.0) {
            return;
        }
        self.add(at_ms, Action::Open { switch });
        self.add(at_ms + TRANSFER_GAP_MS, Action::Close { switch: tie });
        self.add(back_ms, Action::Open { switch: tie });
        self.add(back_ms + TRANSFER_GAP_MS, Action::Close { switch });
        self.add(back_ms + 2000.0, Action::Release { switch: tie });
        self.add(back_ms + 2000.0, Action::Release { switch });
        self.moves += 4;
    }
}
