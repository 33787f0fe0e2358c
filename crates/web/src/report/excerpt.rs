//! As much of a run as a browser can replay smoothly: all of it, unless it is very large.

use crate::chart::{Chart, Item, end_of};
use crate::sequence::{Change, Entry, Line, State};
use crate::words::{counted, number, seconds};
use larkspur_grid::{End, Grid};
use serde::Serialize;
use std::collections::{HashMap, HashSet};

const MOST_SWITCHES: usize = 20_000;
const MOST_EVENTS: usize = 50_000;

#[derive(Serialize)]
pub struct Excerpt<'g> {
    pub chart: Chart<'g>,
    changes: Vec<Change>,
    lines: Vec<Line>,
    /// Tells the reader what is left out.
    pub omissions: Vec<String>,
}

impl<'g> Excerpt<'g> {
    pub fn new(grid: &'g Grid, entries: Vec<Entry>) -> Excerpt<'g> {
        let mut omissions = Vec::new();
        let chart = if grid.switches().len() <= MOST_SWITCHES {
            Chart::whole(grid)
        } else {
            let (shown, affected) = affected_feeders(grid, &entries);
            omissions.push(format!(
                "This grid has over {} switches, so the map and the panels round it show only {} of the {} that \
                 lost supply or were switched. The verdicts, the plot and the CSV cover the whole grid.",
                number(MOST_SWITCHES as u64),
                number(shown.len() as u64),
                counted(affected, "feeder"),
            ));
            Chart::of_feeders(grid, &shown)
        };
        let (mut changes, mut lines) = (Vec::new(), Vec::new());
        for entry in entries {
            if lines.len() == MOST_EVENTS {
                let (most, at) = (number(MOST_EVENTS as u64), seconds(entry.line.t));
                omissions
                    .push(format!("The replay stops after {most} events, at {at}. The CSV has them all."));
                break;
            }
            let placed = |change: Change| Some(Change { item: chart.place(change.item)?, ..change });
            // Only a page that takes orders has a use for this state.
            let shown = entry.changes.into_iter().filter(|change| change.state != State::Protected);
            changes.extend(shown.filter_map(placed));
            let line = chart.place(entry.line.item).map(|item| Line { item, ..entry.line });
            lines.extend(line.filter(|line| !line.routine));
        }
        Excerpt { chart, changes, lines, omissions }
    }
}

/// The affected feeders that fit, faulted ones first, and how many there are in all.
///
/// Feeders joined by a tie that moved are taken together or not at all, or the map would show as dark what a
/// feeder that it lacks is feeding.
fn affected_feeders(grid: &Grid, entries: &[Entry]) -> (Vec<usize>, usize) {
    let (mut faulted, mut others) = (Vec::new(), Vec::new());
    let mut joined: HashMap<usize, Vec<usize>> = HashMap::new();
    for change in entries.iter().flat_map(|entry| &entry.changes) {
        match (change.state, change.item) {
            (State::Open, Item::Switch(switch)) => {
                let feeders = grid.feeders_of(switch);
                feeders.iter().for_each(|&feeder| joined.entry(feeder).or_default().extend(feeders));
                others.extend(feeders);
            }
            (State::Faulted | State::Off, Item::Node(node)) => match end_of(grid, node) {
                End::Section(section) => faulted.push(grid.feeder_of(section)),
                source => {
                    others.extend(grid.members(source).iter().flat_map(|&breaker| grid.feeders_of(breaker)))
                }
            },
            _ => {}
        }
    }
    let (mut shown, mut seen, mut room) = (Vec::new(), HashSet::new(), MOST_SWITCHES);
    for first in faulted.into_iter().chain(others) {
        let (mut group, mut pending) = (Vec::new(), vec![first]);
        while let Some(feeder) = pending.pop() {
            if seen.insert(feeder) {
                group.push(feeder);
                pending.extend(joined.get(&feeder).into_iter().flatten());
            }
        }
        let size: usize = group.iter().map(|&feeder| grid.feeders()[feeder].switches.len()).sum();
        if size <= room {
            room -= size;
            shown.append(&mut group);
        }
    }
    (shown, seen.len())
}
