//! Each goal beside its measured figure.

use super::Bench;
use super::case::Case;
use super::pool::Pool;
use super::storms::Results;
use crate::table::{percent, seconds, table};
use crate::{Contender, Error, trial};
use larkspur_core::Healer;
use larkspur_generate::{StormSpec, storm};
use larkspur_lab::{Fleet, Observer};
use larkspur_scenario::{Record, Scenario};
use std::time::Instant;

const IDLE_MS: f64 = 20_000.0;
const ON_TIME: [(Case, f64); 5] = [
    (Case::Faults, 0.997),
    (Case::Whole, 0.976),
    (Case::Mixed, 0.965),
    (Case::Gusts, 0.981),
    (Case::SlowRadio, 0.94),
];
const ON_TIME_BY_FIXED_DIVISOR: [(Case, f64); 4] = [
    (Case::DeadBypassed, 0.97),
    (Case::DeadReach2, 0.91),
    (Case::SlowBoots, 0.75),
    (Case::SlowBootsReach2, 0.83),
];

type Row = [String; 4];

#[derive(Clone, Copy)]
enum Goal {
    AtLeast(f64),
    AtMost(f64),
}

use Goal::{AtLeast, AtMost};

fn row(figure: &str, goal: Goal, measured: Option<f64>, show: fn(Option<f64>) -> String) -> Row {
    let (goal, met) = match goal {
        AtLeast(least) => (format!("at least {}", show(Some(least))), measured.map(|value| value >= least)),
        AtMost(most) => (format!("at most {}", show(Some(most))), measured.map(|value| value <= most)),
    };
    [
        figure.into(),
        goal,
        show(measured),
        met.map_or("not measured", |met| if met { "yes" } else { "NO" }).into(),
    ]
}

fn count(value: Option<f64>) -> String {
    value.map_or("-".into(), |value| format!("{value:.0}"))
}

fn decimal(value: Option<f64>) -> String {
    value.map_or("-".into(), |value| format!("{value:.2}"))
}

pub(super) fn goals(bench: &Bench, results: &Results) -> Result<String, Error> {
    let not_run = Pool::default();
    let pool = |case| results.pool(case, Contender::Keys).unwrap_or(&not_run);
    let figures = |case| &pool(case).report.figures;
    let (plain, whole, slow) = (figures(Case::Faults), figures(Case::Whole), figures(Case::SlowLink));
    let measured = |case, value: f64| (pool(case).report.runs > 0).then_some(value);
    let broken: u64 = results.ours().map(|pool| pool.broken()[0]).sum();
    let failed: usize = results.ours().map(|pool| pool.failed).sum();
    let fewest_moves = pool(Case::Whole).positions.iter().min().map(|&moves| moves as f64);
    let fewest_feeders = pool(Case::Whole).feeders_moved.iter().min().map(|&feeders| feeders as f64);
    let late_share = |case| measured(case, pool(case).per_storm(pool(case).late_storms as f64));
    let by_fixed_divisor = |(case, least): (Case, f64)| {
        let share =
            Some(figures(case).on_time_kw / pool(case).damage.unhurt_kw).filter(|share| share.is_finite());
        row(&format!("On time, fixed divisor: {}", case.name()), AtLeast(least), share, percent)
    };
    let on_time = |(case, least): (Case, f64)| {
        row(&format!("On time: {}", case.name()), AtLeast(least), figures(case).on_time_share(), percent)
    };

    let grid = bench.grid(0)?;
    let (fleet, spec) = (Fleet::new(&grid), StormSpec::for_grid(&grid, bench.seed));
    let rows = [
        row("Broken \"always\" promises, all storms", AtMost(0.0), Some(broken as f64), count),
        row(
            "kW restored and then dropped, gusts",
            AtMost(0.0),
            measured(Case::Gusts, figures(Case::Gusts).dropped_kw.ceil()),
            count,
        ),
        row("Runs that could not be made", AtMost(0.0), Some(failed as f64), count),
        row("Whole storms that broke a deadline", AtMost(0.02), late_share(Case::Whole), percent),
        row("Mixed storms that broke a deadline", AtMost(10.0 / 96.0), late_share(Case::Mixed), percent),
        row("Time to restore, faults only, p99", AtMost(3400.0), plain.time_to_restore_ms.p99(), seconds),
        row("Time to restore, whole storm, median", AtMost(2100.0), whole.time_to_restore_ms.p50(), seconds),
        row("Time to agree, whole storm, longest", AtMost(2000.0), whole.time_to_agree_ms.max(), seconds),
        row(
            "800 ms link: located in 1 s",
            AtLeast(0.99),
            slow.time_to_locate_ms.share_over(1000.0).map(|over| 1.0 - over),
            percent,
        ),
        row(
            "800 ms link: restored in 5 s",
            AtLeast(0.98),
            slow.time_to_restore_ms.share_over(5000.0).map(|over| 1.0 - over),
            percent,
        ),
        row("Moves in the whole storm's 10 s, fewest", AtLeast(spec.switching as f64), fewest_moves, count),
        row("Feeders with a move, fewest", AtLeast(spec.feeders as f64), fewest_feeders, count),
        row("Idle radio, mean kbit/s", AtMost(4.0), idle_kbps(&fleet, &spec), decimal),
        row(
            "Simulated s for each real s, whole storm, one core, ideal switchgear",
            AtLeast(1.0),
            pace(&fleet, &storm(&grid, &spec)?.scenario),
            decimal,
        ),
    ];
    let shares = ON_TIME.map(on_time).into_iter().chain(ON_TIME_BY_FIXED_DIVISOR.map(by_fixed_divisor));
    Ok(table(&["figure", "goal", "measured", "met"], shares.chain(rows)).to_string())
}

fn idle_kbps(fleet: &Fleet, spec: &StormSpec) -> Option<f64> {
    let quiet = Scenario { seed: spec.seed, network: spec.network, ..Scenario::quiet(IDLE_MS) };
    trial::judge(Contender::Keys, fleet, &quiet, |_| {}).ok()?.figures.radio_kbps()
}

/// From time 0 on, with no checker and no trace file.
fn pace(fleet: &Fleet, scenario: &Scenario) -> Option<f64> {
    /// The simulator holds its records back until time 0.
    struct Stopwatch(Option<Instant>);
    impl Observer for Stopwatch {
        fn record(&mut self, _: Record) {
            self.0.get_or_insert_with(Instant::now);
        }
    }
    let mut stopwatch = Stopwatch(None);
    fleet.run::<Healer>(scenario, &mut stopwatch).ok()?;
    Some(scenario.duration_ms / 1000.0 / stopwatch.0?.elapsed().as_secs_f64())
}
