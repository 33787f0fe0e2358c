//! Chooses the area that a storm strikes, and where and when its faults fall.

use super::routes::{backups, ties_at};
use super::{Contest, START_MS, StormSpec};
use crate::dice::{Dice, Purpose, dice};
use larkspur_grid::{Grid, InputError};
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use std::collections::{BTreeSet, VecDeque};

const FAULTS_PER_CLUSTER: std::ops::RangeInclusive<usize> = 2..=8;
/// So that a cluster often strikes a feeder and its backup, or one feeder twice.
const FEEDERS_PER_FAULT: usize = 3;
/// Of the storm's window.
const CLUSTER_SPAN: f64 = 0.3;
/// Faults with a tie beyond them are the ones that test restoration, so they get more than their natural share.
const BACKED_UP_SHARE: f64 = 0.5;
/// Of temporary faults. The rest take two.
const ONE_TRIP_SHARE: f64 = 0.8;

#[derive(Clone, Copy)]
pub(super) struct Fault {
    pub section: usize,
    pub at_ms: f64,
    /// If it is temporary.
    pub trips: Option<u32>,
}

impl Fault {
    pub fn lasting(section: usize, at_ms: f64) -> Fault {
        Fault { section, at_ms, trips: None }
    }

    /// About when restoration can begin: for a lasting fault, after the dead times of the device above it.
    pub fn restoration_ms(&self, grid: &Grid) -> f64 {
        let mut above = grid.ancestry(self.section).map(|section| grid.normal_branch(section).switch);
        let device =
            above.find(|&switch| grid.switches()[switch].kind.trips()).filter(|_| self.trips.is_none());
        self.at_ms + device.map_or(0.0, |device| grid.dead_times_ms(device))
    }
}

pub(super) fn make_temporary(faults: &mut [Fault], spec: &StormSpec) {
    let mut dice = dice(spec.seed, Purpose::Temporary);
    for fault in faults {
        let trips = if dice.random_bool(ONE_TRIP_SHARE) { 1 } else { 2 };
        fault.trips = dice.random_bool(spec.temporary_share).then_some(trips);
    }
}

pub(super) struct Strikes {
    pub area: Vec<usize>,
    pub faults: Vec<Fault>,
    /// When the first of the contest's faults falls.
    pub contest_ms: f64,
}

pub(super) fn strike(
    grid: &Grid,
    spec: &StormSpec,
    contest: Option<&Contest>,
    dice: &mut Dice,
) -> Result<Strikes, InputError> {
    let contested = contest.map_or(Vec::new(), |contest| contest.feeders(grid).to_vec());
    let area = choose_area(grid, spec.feeders, &contested, dice);
    let contest_ms = START_MS + (spec.window_ms * dice.random_range(0.6..0.9)).round();
    // The three must want the capacity at the same moment.
    let together = |&section: &usize| {
        Fault::lasting(section, contest_ms + (spec.window_ms * dice.random_range(0.0..0.01)).round())
    };
    let mut faults: Vec<Fault> = contest.iter().flat_map(|contest| &contest.faults).map(together).collect();

    let open: Vec<usize> = area.iter().copied().filter(|feeder| !contested.contains(feeder)).collect();
    let room = faults.len() + open.iter().map(|&feeder| grid.feeders()[feeder].sections.len()).sum::<usize>();
    if spec.faults > room {
        let cause =
            format!("is {}, but the {} feeders struck have room for only {room}", spec.faults, area.len());
        return Err(InputError::new("faults", cause));
    }
    let mut healthy = Healthy::new(grid, &open);
    if faults.len() < spec.faults {
        faults.extend(healthy.take_head_of_longest_line().map(|section| Fault::lasting(section, START_MS)));
    }
    while faults.len() < spec.faults {
        let size = dice.random_range(FAULTS_PER_CLUSTER).min(spec.faults - faults.len());
        let cluster = healthy.cluster(*open.choose(dice).expect("there is room"), size * FEEDERS_PER_FAULT);
        let begins = dice.random_range(-CLUSTER_SPAN / 2.0..1.0 - CLUSTER_SPAN / 2.0);
        for _ in 0..size {
            let when = (begins + dice.random_range(0.0..CLUSTER_SPAN)).rem_euclid(1.0);
            let at_ms = START_MS + (spec.window_ms * when).floor();
            faults.extend(healthy.take_from(&cluster, dice).map(|section| Fault::lasting(section, at_ms)));
        }
    }
    // The window opens with the first fault.
    let early_ms = faults.iter().map(|fault| fault.at_ms - START_MS).reduce(f64::min).unwrap_or(0.0);
    faults.iter_mut().for_each(|fault| fault.at_ms -= early_ms);
    Ok(Strikes { area, faults, contest_ms: contest_ms - early_ms })
}

impl Contest {
    /// The backup, then the three that depend on it.
    pub fn feeders(&self, grid: &Grid) -> [usize; 4] {
        let [a, b, c] = self.faults.map(|section| grid.feeder_of(section));
        [self.backup, a, b, c]
    }
}

/// The feeders nearest on the map to the contest, or to a random one.
pub(super) fn choose_area(grid: &Grid, size: usize, contested: &[usize], dice: &mut Dice) -> Vec<usize> {
    let layout = grid.layout();
    let middle = |feeder: usize| {
        let sections = &grid.feeders()[feeder].sections;
        sections.get(sections.len() / 2).map(|&section| layout.sections[section])
    };
    let mut feeders: Vec<(usize, [f64; 2])> =
        (0..grid.feeders().len()).filter_map(|at| Some((at, middle(at)?))).collect();
    let anywhere = feeders.choose(dice).expect("a valid grid feeds a section").1;
    let [x, y] = contested.first().and_then(|&backup| middle(backup)).unwrap_or(anywhere);
    let distance = |&(feeder, at): &(usize, [f64; 2])| {
        if contested.contains(&feeder) { -1.0 } else { (at[0] - x).hypot(at[1] - y) }
    };
    feeders.sort_by(|a, b| distance(a).total_cmp(&distance(b)));
    feeders.into_iter().take(size.max(contested.len())).map(|(feeder, _)| feeder).collect()
}

/// For each feeder, the sections that may still be struck.
pub(super) struct Healthy<'g> {
    grid: &'g Grid,
    sections: Vec<Vec<usize>>,
}

impl<'g> Healthy<'g> {
    pub fn new(grid: &'g Grid, open: &[usize]) -> Healthy<'g> {
        let mut sections = vec![Vec::new(); grid.feeders().len()];
        open.iter().for_each(|&feeder| sections[feeder].clone_from(&grid.feeders()[feeder].sections));
        Healthy { grid, sections }
    }

    /// The fault whose news, and whose island's key, travel the furthest.
    fn take_head_of_longest_line(&mut self) -> Option<usize> {
        let grid = self.grid;
        let tied = self.sections.iter().flatten().filter(|&&section| ties_at(grid, section).next().is_some());
        let deepest = *tied.max_by_key(|&&section| grid.ancestry(section).count())?;
        Some(self.sections[grid.feeder_of(deepest)].remove(0))
    }

    /// The feeders nearest to `centre` through ties and substations.
    fn cluster(&self, centre: usize, size: usize) -> Vec<usize> {
        let grid = self.grid;
        let (mut seen, mut queue, mut cluster) =
            (BTreeSet::from([centre]), VecDeque::from([centre]), Vec::new());
        while let Some(feeder) = queue.pop_front().filter(|_| cluster.len() < size) {
            cluster.push(feeder);
            let is_new = |other: &usize| !self.sections[*other].is_empty() && seen.insert(*other);
            let breakers = grid.members(larkspur_grid::End::Source(grid.feeders()[feeder].source));
            let siblings = breakers.iter().flat_map(|&breaker| grid.feeders_of(breaker));
            queue.extend(grid.feeders()[feeder].tied.iter().chain(siblings).copied().filter(is_new));
        }
        cluster
    }

    pub fn take_from(&mut self, cluster: &[usize], dice: &mut Dice) -> Option<usize> {
        // A longer line is struck more often.
        let feeder = *cluster.choose_weighted(dice, |&feeder| self.sections[feeder].len()).ok()?;
        let sections = &mut self.sections[feeder];
        sections.shuffle(dice);
        let has_backup = |&section: &usize| !backups(self.grid, section).is_empty();
        let index = dice.random_bool(BACKED_UP_SHARE).then(|| sections.iter().position(has_backup)).flatten();
        Some(sections.swap_remove(index.unwrap_or(0)))
    }
}
