//! Whether time and memory grow in proportion to the utility.

use super::program::measure;
use super::{Bench, Findings};
use crate::Error;
use crate::table::{percent, seconds, table};
use larkspur_grid::Grid;
use larkspur_scenario::Scenario;
use std::path::Path;

/// Runs the commands at `bench.controllers`, then at ten times as many, and so on up to `largest`.
pub fn scale(bench: &Bench, program: &Path, largest: usize) -> Result<Findings, Error> {
    let (mut costs, mut folders, mut broken) = (Vec::new(), Vec::new(), false);
    let seed = bench.seed;
    let sizes = std::iter::successors(Some(bench.controllers), |size| {
        Some(size * 10).filter(|&next| next <= largest)
    });
    for controllers in sizes {
        let folder = bench.out.join(format!("scale-{controllers}"));
        let steps = [
            ("generate utility", format!("--controllers {controllers} --seed {seed} --out grid.json")),
            ("generate storm", format!("grid.json --switching 0 --seed {seed} --out scenario.json")),
            ("sim", "grid.json scenario.json --out .".into()),
            ("check", "grid.json scenario.json trace.jsonl".into()),
        ];
        for (order, (command, arguments)) in steps.into_iter().enumerate() {
            let usage = measure(program, &folder, &format!("{command} {arguments}"))?;
            broken |= usage.broke_a_promise;
            let row = [
                command.to_owned(),
                controllers.to_string(),
                format!("{:.2}", usage.seconds),
                format!("{:.0}", usage.peak_bytes as f64 / 1048576.0),
                format!("{:.1}", usage.seconds * 1e6 / controllers as f64),
                format!("{:.1}", usage.peak_bytes as f64 / 1024.0 / controllers as f64),
            ];
            costs.push((order, row));
        }
        folders.push(folder);
    }
    // Only now, because a child's peak memory starts from this process's.
    let healing = folders.iter().map(|folder| how_it_healed(folder)).collect::<Result<Vec<_>, _>>()?;
    costs.sort_by_key(|(order, _)| *order);
    let header = ["command", "controllers", "s", "peak MiB", "µs a controller", "KiB a controller"];
    let costs = table(&header, costs.into_iter().map(|(_, row)| row));
    let header = ["controllers", "faults", "on time", "restore p50", "restore p99", "radio kbit/s", "broken"];
    let markdown = format!(
        "## Scale: faults and reboots with ideal switchgear, seed {seed}\n\n{costs}\n\n{}\n",
        table(&header, healing)
    );
    bench.publish("scale", markdown, broken)
}

fn how_it_healed(folder: &Path) -> Result<[String; 7], Error> {
    let grid = Grid::load(folder.join("grid.json"))?;
    let scenario = Scenario::read(&folder.join("scenario.json"), &grid)?;
    let report = larkspur_check::check_file(&grid, &scenario, &folder.join("trace.jsonl"))?;
    let figures = &report.figures;
    Ok([
        grid.switches().len().to_string(),
        figures.faults.to_string(),
        percent(figures.on_time_share()),
        seconds(figures.time_to_restore_ms.p50()),
        seconds(figures.time_to_restore_ms.p99()),
        figures.radio_kbps().map_or("-".into(), |kbps| format!("{kbps:.2}")),
        report.verdicts.iter().map(|verdict| verdict.broken).sum::<u64>().to_string(),
    ])
}
