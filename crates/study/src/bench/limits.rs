//! Pushes the storm past its conditions, one at a time, to find where restoration gives way.

use super::case::Inputs;
use super::pool::{Pool, troubles};
use super::{Bench, Findings, plot};
use crate::table::{percent, seconds, table};
use crate::{Contender, Error, progress};
use larkspur_generate::StormSpec;
use larkspur_grid::{Grid, Kind};
use rayon::prelude::*;

struct Sweep {
    name: &'static str,
    axis: &'static str,
    values: &'static [f64],
    /// Changes the whole storm, or its grid.
    set: fn(f64, &mut StormSpec, &mut Grid),
}

const SWEEPS: [Sweep; 5] = [
    Sweep {
        name: "faults",
        axis: "faults at once, for 12,000 controllers",
        values: &[40.0, 100.0, 200.0, 400.0],
        set: all_at_once,
    },
    Sweep {
        name: "loss",
        axis: "datagrams lost (%)",
        values: &[0.0, 5.0, 10.0, 20.0, 30.0],
        set: |percent, spec, _| spec.network.loss = percent / 100.0,
    },
    Sweep {
        name: "bursts",
        axis: "mean burst of loss (ms), at 5% lost",
        values: &[50.0, 200.0, 500.0, 1000.0, 2000.0],
        set: |ms, spec, _| spec.network.burst_ms = ms,
    },
    Sweep {
        name: "radio",
        axis: "radio speed (kbit/s)",
        values: &[25.0, 50.0, 100.0, 250.0],
        set: |kbps, spec, _| spec.network.radio_kbps = kbps,
    },
    Sweep {
        name: "switches",
        axis: "a switch's travel (ms)",
        values: &[400.0, 1000.0, 1500.0, 2000.0, 2500.0],
        set: slow_switches,
    },
];

/// The area grows with the faults. With no window there is no time for switching.
fn all_at_once(faults: f64, spec: &mut StormSpec, grid: &mut Grid) {
    let faults = (faults * grid.switches().len() as f64 / 12_000.0).ceil() as usize;
    *spec = StormSpec { window_ms: 0.0, reboots: spec.reboots, ..StormSpec::new(grid, faults, spec.seed) };
}

fn slow_switches(ms: f64, _: &mut StormSpec, grid: &mut Grid) {
    let mut file = grid.file().clone();
    file.switches
        .iter_mut()
        .filter(|switch| switch.kind == Kind::Switch)
        .for_each(|switch| switch.operate_ms = Some(ms));
    *grid = Grid::new(file).expect("speed doesn't make a grid invalid");
}

/// One line of each plot.
struct Series {
    name: &'static str,
    contender: Contender,
    whole_storm: bool,
}

/// Only the last is a rival's.
const SERIES: [Series; 3] = [
    Series { name: "keys, faults only", contender: Contender::Keys, whole_storm: false },
    Series { name: "keys, whole storm", contender: Contender::Keys, whole_storm: true },
    Series { name: "textbook, faults only", contender: Contender::Textbook, whole_storm: false },
];

/// A sweep's pools: for each of its values, one for each series.
type Pools = Vec<Vec<Pool>>;

/// Pools `storms` storms at each point, and plots each sweep into the output folder.
pub fn limits(bench: &Bench, storms: usize) -> Result<Findings, Error> {
    let all_series = &SERIES[..if bench.rival { 3 } else { 2 }];
    let points: usize = SWEEPS.iter().map(|sweep| sweep.values.len()).sum();
    let bar = progress("Looking for the limits", points * storms * all_series.len());
    let measure = |sweep: &Sweep, value: f64, series: &Series| {
        let one = |storm: usize| {
            let mut grid = bench.grid(storm)?;
            let mut spec = StormSpec::for_grid(&grid, bench.seed_of(storm));
            (sweep.set)(value, &mut spec, &mut grid);
            let (spec, kind) =
                if series.whole_storm { (spec, "whole") } else { (spec.faults_only(), "plain") };
            let inputs = Inputs::new(grid, &spec)?.behind(bench.switchgear);
            bench
                .run(&inputs, series.contender, &format!("{kind}-{}-{value}", sweep.name))
                .inspect(|_| bar.inc(1))
        };
        Pool::gather(0..storms, one)
    };
    let run = |sweep: &Sweep| {
        let at = |&value: &f64| all_series.par_iter().map(|series| measure(sweep, value, series)).collect();
        sweep.values.par_iter().map(at).collect()
    };
    let results: Vec<Pools> = SWEEPS.par_iter().map(run).collect::<Result<_, Error>>()?;
    drop(bar);

    let mut markdown = format!(
        "## Limits: {storms} storms at each point, on {} controllers {}, from seed {}\n\nEach cell is the on-time share, \
         the median time to restore, and the broken cases of the promises that always hold and of the deadlines.\n",
        bench.controllers, bench.switchgear, bench.seed
    );
    let (mut named, mut broken) = (Vec::new(), false);
    for (sweep, pools) in SWEEPS.iter().zip(&results) {
        markdown += &publish_sweep(bench, sweep, all_series, pools)?;
        for (value, pools) in sweep.values.iter().zip(pools) {
            for (series, pool) in all_series.iter().zip(pools) {
                broken |= series.contender == Contender::Keys && (pool.broken() != [0, 0] || pool.failed > 0);
                named.push((format!("{} {value}, {}", sweep.name, series.name), pool));
            }
        }
    }
    bench.publish("limits", markdown + &troubles(named), broken)
}

fn publish_sweep(
    bench: &Bench,
    sweep: &Sweep,
    all_series: &[Series],
    pools: &Pools,
) -> Result<String, Error> {
    let points = || sweep.values.iter().zip(pools);
    let lines = all_series.iter().enumerate().map(|(index, series)| {
        let shares = points().filter_map(|(&value, pools)| {
            Some((value, 100.0 * pools[index].report.figures.on_time_share()?))
        });
        (series.name, shares.collect())
    });
    let file = format!("{}.svg", sweep.name);
    crate::write(&bench.out.join(&file), plot::on_time_share(sweep.axis, sweep.values, lines.collect()))?;
    let header: Vec<&str> =
        [sweep.axis].into_iter().chain(all_series.iter().map(|series| series.name)).collect();
    let rows = points().map(|(value, pools)| {
        [value.to_string()].into_iter().chain(pools.iter().map(cell)).collect::<Vec<_>>()
    });
    Ok(format!("\n![On-time share against {}]({file})\n\n{}\n", sweep.axis, table(&header, rows)))
}

fn cell(pool: &Pool) -> String {
    let figures = &pool.report.figures;
    let (share, median) = (percent(figures.on_time_share()), seconds(figures.time_to_restore_ms.p50()));
    format!("{share}; {median}; {}", pool.broken_text())
}
