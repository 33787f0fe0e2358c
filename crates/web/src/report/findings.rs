//! The checker's findings, in the shapes that the page lays out.

use super::excerpt::Excerpt;
use crate::account;
use crate::chart::Item;
use crate::story::{self, Step};
use crate::words::{number, seconds, some_of};
use larkspur_check::{DarkPoint, FaultStory, Report, Verdict};
use larkspur_grid::Grid;
use serde::Serialize;
use std::collections::HashSet;

const MOST_STORIES: usize = 1_000;
const PLOT_COLUMNS: f64 = 2_000.0;

#[derive(Serialize)]
pub struct PromiseRow {
    name: &'static str,
    meaning: &'static str,
    held: u64,
    broken: u64,
    notes: Vec<String>,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Story {
    section: String,
    item: Option<Item>,
    struck_ms: f64,
    /// What its steps are timed from.
    onset_ms: f64,
    outcome: String,
    concealment: Option<String>,
    steps: Vec<Step>,
    dark: Vec<String>,
}

pub fn figures(report: &Report) -> Vec<(&'static str, String)> {
    let figures = &report.figures;
    let restore = &figures.time_to_restore_ms;
    let (finished, unfinished): (Vec<f64>, Vec<f64>) = restore.0.iter().partition(|ms| ms.is_finite());
    let slowest = finished.into_iter().reduce(f64::max);
    // The checker doesn't time what had to wait for a person, a repair or a lockout, but the timelines show it.
    let waits = report.faults.iter().flat_map(|fault| {
        let healthy = fault.sections.iter().filter(|section| !section.faulted);
        healthy.filter_map(|section| Some(section.back_ms? - story::onset(fault)))
    });
    let longest = waits.reduce(f64::max).filter(|&ms| Some(ms) > slowest);
    let all = [
        ("controllers", Some(number(figures.controllers))),
        (if report.faults.len() == 1 { "fault" } else { "faults" }, Some(number(report.faults.len() as u64))),
        ("of restorable load back in 5 s", figures.on_time_share().map(account::percent)),
        ("median time to restore", restore.p50().filter(|ms| ms.is_finite()).map(seconds)),
        ("slowest to restore", slowest.map(seconds)),
        ("slowest, counting waits for people, repairs and reclosing", longest.map(seconds)),
        ("not fully restored", (!unfinished.is_empty()).then(|| number(unfinished.len() as u64))),
        (
            "slowest to locate",
            figures
                .time_to_locate_ms
                .max()
                .map(|ms| if ms.is_finite() { seconds(ms) } else { "never".into() }),
        ),
    ];
    all.into_iter().filter_map(|(name, value)| Some((name, value?))).collect()
}

pub fn promises(report: &Report) -> Vec<PromiseRow> {
    let row = |verdict: &Verdict| PromiseRow {
        name: verdict.promise.title(),
        meaning: account::meaning(verdict.promise),
        held: verdict.held,
        broken: verdict.broken,
        notes: account::breaches(report, verdict.promise).chain(account::excuses(verdict)).collect(),
    };
    report.verdicts.iter().map(row).collect()
}

pub fn stories(grid: &Grid, report: &Report, excerpt: &mut Excerpt<'_>) -> Vec<Story> {
    if let Some(next) = report.faults.get(MOST_STORIES) {
        let (most, at) = (number(MOST_STORIES as u64), seconds(next.at_ms));
        excerpt.omissions.push(format!("Only the first {most} faults, up to {at}, have timelines."));
    }
    let tell = |fault: &FaultStory| Story {
        section: fault.section.clone(),
        item: grid
            .section_index(&fault.section)
            .and_then(|section| excerpt.chart.place(Item::section(grid, section))),
        struck_ms: fault.at_ms,
        onset_ms: story::onset(fault),
        outcome: story::outcome(fault),
        concealment: story::concealment(fault),
        steps: story::steps(grid, fault, &report.faults),
        dark: story::left_dark(fault),
    };
    report.faults.iter().take(MOST_STORIES).map(tell).collect()
}

/// Names the sections that end the run dark, and that no timeline has so.
pub fn untold(grid: &Grid, report: &Report, dark: &[usize]) -> Option<String> {
    let told =
        report.faults.iter().flat_map(|fault| &fault.sections).filter(|section| section.back_ms.is_none());
    let told: HashSet<&String> = told.map(|section| &section.section).collect();
    let ids = dark.iter().map(|&section| &grid.sections()[section].id);
    let untold: Vec<&String> = ids.filter(|id| !told.contains(id)).collect();
    (!untold.is_empty() && !report.faults.is_empty()).then(|| {
        format!(
            "Dark at the end, but not so in any fault's timeline: {}. The sequence of events says why.",
            some_of(untold)
        )
    })
}

/// Keeps the peak and the last value of each column of the plot.
pub fn dark_kw(points: &[DarkPoint], end_ms: f64) -> Vec<(f64, f64)> {
    let column = |point: &DarkPoint| (point.t_ms / end_ms * PLOT_COLUMNS) as i64;
    let mut kept: Vec<(f64, f64)> = points
        .chunk_by(|a, b| column(a) == column(b))
        .flat_map(|column| [column.iter().max_by(|a, b| a.kw.total_cmp(&b.kw)), column.last()])
        .flatten()
        .map(|point| (point.t_ms.max(0.0), point.kw))
        .collect();
    kept.dedup();
    kept
}
