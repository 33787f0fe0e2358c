//! Cuts a failing trial down to a small one that fails in the same way.

use crate::{Failure, Trial};
use larkspur_grid::{DEFAULT_REACH, DEFAULT_RIDE_THROUGH_MS, Grid, GridFile, Kind, Phases, Position};
use larkspur_lab::Engine;
use larkspur_scenario::{Action, Disk, Ev, Event, Network, Scenario};
use std::cmp::Reverse;
use std::sync::Arc;

/// A run costs as many of these as its grid has switches.
const BUDGET: usize = 100_000;
/// Any change moves the timing of the rest, so each is given a few seeds to show the failure with.
const SEEDS_PER_CUT: u64 = 3;

struct Shrinker {
    engine: Engine,
    best: Trial,
    failure: Failure,
    spent: usize,
}

/// A way to simplify a trial at some index. None once the index is past the end; an empty list if that one
/// can't be simplified.
type Cut = fn(&Trial, usize) -> Option<Vec<Trial>>;

/// The result has the same [`crate::Flaw`].
pub fn shrink(engine: Engine, trial: &Trial, failure: &Failure) -> (Trial, Failure) {
    let mut shrinker = Shrinker { engine, best: trial.clone(), failure: failure.clone(), spent: 0 };
    shrinker.attempt(pin_triggers(engine, trial));
    let cuts: [Cut; 8] = [
        end_sooner,
        drop_feeder,
        drop_events::<8>,
        drop_events::<1>,
        calm_network,
        drop_switch,
        plainer_event,
        plainer_grid,
    ];
    while cuts.map(|cut| shrinker.apply(cut)).contains(&true) {}
    (shrinker.best, shrinker.failure)
}

impl Shrinker {
    fn apply(&mut self, cut: Cut) -> bool {
        let (mut index, mut gained) = (0, false);
        while self.spent < BUDGET
            && let Some(candidates) = cut(&self.best, index)
        {
            if candidates.into_iter().any(|candidate| self.attempt(candidate)) {
                gained = true;
            } else {
                index += 1;
            }
        }
        gained
    }

    fn attempt(&mut self, mut candidate: Trial) -> bool {
        if candidate.scenario == self.best.scenario && candidate.grid.file() == self.best.grid.file() {
            return false;
        }
        for _ in 0..SEEDS_PER_CUT {
            self.spent += candidate.grid.switches().len();
            if let Some(failure) =
                candidate.run(self.engine).failure.filter(|found| found.flaw == self.failure.flaw)
            {
                (self.best, self.failure) = (candidate, failure);
                return true;
            }
            candidate.scenario.seed = candidate.scenario.seed.wrapping_add(1);
        }
        false
    }
}

fn with_scenario(trial: &Trial, change: impl FnOnce(&mut Scenario)) -> Trial {
    let mut trial = trial.clone();
    change(&mut trial.scenario);
    trial
}

/// None if the grid is no longer valid. Events go with what they name.
fn with_grid(trial: &Trial, change: impl FnOnce(&mut GridFile)) -> Option<Trial> {
    let mut file = trial.grid.file().clone();
    change(&mut file);
    let used: Vec<String> = file.switches.iter().flat_map(|switch| switch.ends.clone()).collect();
    file.sources.retain(|source| used.contains(&source.id));
    let grid = Grid::new(file).ok()?;
    let scenario = trial.scenario.carried_over(&trial.grid, &grid);
    Some(Trial { grid: Arc::new(grid), scenario })
}

/// Gives each event the time at which it really happened.
fn pin_triggers(engine: Engine, trial: &Trial) -> Trial {
    let happened = trial.rehearse(engine).records.into_iter().filter_map(|record| match record.ev {
        Ev::Event(event) => {
            Some(Event { for_ms: event.for_ms, work: event.work, ..Event::at(record.t, event.action) })
        }
        _ => None,
    });
    with_scenario(trial, |scenario| scenario.events = happened.collect())
}

fn end_sooner(trial: &Trial, index: usize) -> Option<Vec<Trial>> {
    let duration_ms = trial.scenario.duration_ms - [8000.0, 2000.0, 500.0].get(index)?;
    let sooner = with_scenario(trial, |scenario| {
        scenario.duration_ms = duration_ms;
        scenario.events.retain(|event| event.at_ms <= duration_ms);
    });
    Some((duration_ms > 0.0).then_some(sooner).into_iter().collect())
}

/// From the last, since that leaves the earlier timing alone.
fn drop_events<const COUNT: usize>(trial: &Trial, index: usize) -> Option<Vec<Trial>> {
    let first = trial.scenario.events.len().checked_sub((index + 1) * COUNT)?;
    Some(vec![with_scenario(trial, |scenario| drop(scenario.events.drain(first..first + COUNT)))])
}

fn calm_network(trial: &Trial, index: usize) -> Option<Vec<Trial>> {
    let (now, calm) = (trial.scenario.network, Network::default());
    let calmer = [
        calm,
        Network { loss: 0.0, burst_ms: 0.0, ..now },
        Network { duplicate: 0.0, ..now },
        Network { late_share: 0.0, late_ms: calm.late_ms, ..now },
        Network { fiber_ms: calm.fiber_ms, radio_ms: calm.radio_ms, radio_kbps: calm.radio_kbps, ..now },
    ];
    calmer.get(index).map(|&network| vec![with_scenario(trial, |scenario| scenario.network = network)])
}

fn plainer_event(trial: &Trial, index: usize) -> Option<Vec<Trial>> {
    let event = trial.scenario.events.get(index)?;
    let round = |ms: f64| (ms / 100.0).round() * 100.0;
    let at_ms = round(event.at_ms).min(trial.scenario.duration_ms);
    let mut plainer = vec![
        Event { for_ms: None, ..event.clone() },
        Event { at_ms, for_ms: event.for_ms.map(round), ..event.clone() },
    ];
    if let Action::Kill { switch, .. } = event.action {
        plainer.push(Event {
            action: Action::Kill { switch, disk: Disk::Kept, clock_back_ms: 0.0 },
            ..event.clone()
        });
    }
    Some(
        plainer
            .into_iter()
            .map(|event| with_scenario(trial, |scenario| scenario.events[index] = event))
            .collect(),
    )
}

fn prune(trial: &Trial, switch: &str, fed: &[&String]) -> Option<Trial> {
    with_grid(trial, |file| {
        file.sections.retain(|section| !fed.contains(&&section.id));
        file.switches.retain(|other| other.id != switch && !other.ends.iter().any(|end| fed.contains(&end)));
    })
}

fn drop_feeder(trial: &Trial, index: usize) -> Option<Vec<Trial>> {
    let (grid, feeder) = (&trial.grid, trial.grid.feeders().get(index)?);
    let fed: Vec<&String> = feeder.sections.iter().map(|&section| &grid.sections()[section].id).collect();
    Some(prune(trial, &grid.switches()[feeder.breaker].id, &fed).into_iter().collect())
}

/// Takes out a tie, a switch with all that it feeds, or a closed switch by merging its two sections.
fn drop_switch(trial: &Trial, index: usize) -> Option<Vec<Trial>> {
    let grid = &trial.grid;
    let mut largest_first: Vec<(usize, Vec<&String>)> =
        (0..grid.switches().len()).map(|switch| (switch, Vec::new())).collect();
    for flow in (0..grid.feeders().len()).map(|feeder| grid.normal_flow(feeder)) {
        for (at, branch) in flow.branches.iter().enumerate() {
            flow.path_up(at)
                .for_each(|up| largest_first[up.switch].1.push(&grid.sections()[branch.section].id));
        }
    }
    largest_first.sort_by_key(|(_, fed)| Reverse(fed.len()));
    let (switch, fed) = largest_first.get(index).map(|(switch, fed)| (&grid.switches()[*switch], fed))?;
    let pruned = prune(trial, &switch.id, fed);
    let [a, b] = &switch.ends;
    let merged =
        [(a, b), (b, a)].into_iter().filter(|_| switch.normal == Position::Closed).map(|(gone, kept)| {
            with_grid(trial, |file| {
                file.sections.retain(|section| section.id != *gone);
                let ends = file.switches.iter_mut().flat_map(|other| &mut other.ends);
                ends.filter(|end| *end == gone).for_each(|end| end.clone_from(kept));
                file.switches.retain(|other| other.ends[0] != other.ends[1]);
            })
        });
    Some(std::iter::once(pruned).chain(merged).flatten().collect())
}

fn plainer_grid(trial: &Trial, index: usize) -> Option<Vec<Trial>> {
    let changes: [fn(&mut GridFile); 12] = [
        |file| file.switches.iter_mut().for_each(|switch| (switch.r_ohm, switch.x_ohm) = (0.0, 0.0)),
        |file| {
            file.switches.iter_mut().for_each(|switch| switch.phases = Phases::default());
            file.sections.iter_mut().for_each(|section| section.phases = Phases::default());
        },
        |file| file.switches.iter_mut().for_each(|switch| (switch.operate_ms, switch.comms) = (None, None)),
        |file| file.switches.iter_mut().for_each(|switch| switch.reclose_ms.clear()),
        |file| file.switches.iter_mut().for_each(|switch| switch.flag_ms = 0.0),
        |file| file.switches.iter_mut().for_each(|switch| switch.one_way = false),
        |file| (file.ride_through_ms, file.reach) = (DEFAULT_RIDE_THROUGH_MS, DEFAULT_REACH),
        |file| file.sources.iter_mut().for_each(|source| source.capacity_kw = None),
        |file| {
            for switch in &mut file.switches {
                switch.rating_kw = (switch.kind == Kind::Breaker).then_some(100_000.0);
            }
        },
        |file| {
            let reclosers = file
                .switches
                .iter_mut()
                .filter(|switch| switch.kind == Kind::Recloser && switch.reclose_ms.is_empty());
            reclosers.for_each(|switch| switch.kind = Kind::Switch);
        },
        |file| file.sections.iter_mut().for_each(|section| (section.priority, section.customers) = (0, 0)),
        |file| {
            file.sections.iter_mut().for_each(|section| (section.load_kw, section.load_kvar) = (100.0, 0.0))
        },
    ];
    changes.get(index).map(|change| with_grid(trial, change).into_iter().collect())
}
