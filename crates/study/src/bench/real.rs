//! The whole storm on real processes, beside the same storm in the simulator.

use super::case::{Case, Inputs};
use super::program::measure;
use super::{Bench, Findings};
use crate::table::{percent, seconds, table};
use crate::{Contender, Error, progress, trial};
use larkspur_check::{Promise, Report};
use larkspur_lab::Fleet;
use std::path::Path;

const HEADER: [&str; 11] = [
    "seed",
    "on",
    "on time",
    "restore p50",
    "locate p50",
    "agree p99",
    "moves in 10 s",
    "radio kbit/s",
    "KiB a controller: mean, most",
    "controllers' cores",
    "broken",
];

pub fn real(bench: &Bench, program: &Path, runs: usize) -> Result<Findings, Error> {
    let (mut rows, mut pools, mut notes) =
        (Vec::new(), [Report::default(), Report::default()], String::new());
    let bar = progress("Running real processes", runs);
    for run in 0..runs {
        let seed = bench.seed_of(run);
        let (inputs, folder) =
            (Case::Whole.inputs(bench.controllers, seed)?, bench.out.join(format!("real-{seed}")));
        inputs.write(&folder)?;
        let Inputs { grid, scenario, .. } = inputs;
        let made = measure(program, &folder, "run grid.json scenario.json --out .");
        bar.inc(1);
        // A run in which the harness fell behind is told, and is not tried again.
        if let Err(error) = made {
            notes += &format!("\nSeed {seed} is left out: {error}\n");
            continue;
        }
        let real = larkspur_check::check_file(&grid, &scenario, &folder.join("trace.jsonl"))?;
        let simulated = trial::judge(Contender::Keys, &Fleet::new(&grid), &scenario, |_| {});
        let simulated = simulated.map_err(|cause| Error::Sim { run: format!("seed {seed}"), cause })?;
        for ((pool, report), on) in pools.iter_mut().zip([real, simulated]).zip(["run", "sim"]) {
            rows.push(row(&seed.to_string(), on, &report));
            pool.pool(&report);
        }
    }
    if rows.is_empty() {
        return Err(Error::Command { command: "larkspur run".into(), cause: notes });
    }
    rows.extend([row("all", "run", &pools[0]), row("all", "sim", &pools[1])]);
    let markdown = format!(
        "## The whole storm on {} real processes, with ideal switchgear\n\n{}\n{notes}",
        bench.controllers,
        table(&HEADER, rows)
    );
    // A run that is left out may have broken a promise too.
    let failed = !notes.is_empty() || pools.iter().any(|pool| pool.exit_status() != 0);
    bench.publish("real", markdown, failed)
}

fn row(seed: &str, on: &str, report: &Report) -> [String; 11] {
    let (figures, harness) = (&report.figures, &report.figures.harness);
    let measured = |text: String| if harness.memory_kib == 0 { "-".into() } else { text };
    let run_ms = 1000.0 * figures.controller_seconds * report.runs as f64 / figures.controllers as f64;
    let promises = report.verdicts.iter().filter(|verdict| verdict.promise != Promise::Harness);
    [
        seed.into(),
        on.into(),
        percent(figures.on_time_share()),
        seconds(figures.time_to_restore_ms.p50()),
        seconds(figures.time_to_locate_ms.p50()),
        seconds(figures.time_to_agree_ms.p99()),
        (figures.storm_positions / report.runs).to_string(),
        figures.radio_kbps().map_or("-".into(), |kbps| format!("{kbps:.1}")),
        measured(format!("{}, {}", harness.memory_kib / figures.controllers, harness.memory_kib_max)),
        measured(format!("{:.1}", harness.cpu_ms as f64 / run_ms)),
        promises.map(|verdict| verdict.broken).sum::<u64>().to_string(),
    ]
}
