use crate::support::*;
use larkspur_grid::Grid;
use larkspur_scenario::{Action, Event, Scenario};
use serde_json::json;
use std::fs;
use std::time::{Duration, Instant};

const STORMS: usize = 100;
const STORM_EVERY_MS: f64 = 2000.0;
/// A calm follows each half of the storms, and the memory is read in it.
const CALM_MS: f64 = 26_000.0;
const HALF_MS: f64 = STORM_EVERY_MS * (STORMS / 2) as f64 + CALM_MS;
/// By then the last feeder is back to normal, and its controllers have given their free pages back.
const SETTLED_MS: f64 = 10_000.0;

/// Each storm faults a fifth of the feeders, which are then repaired and put back to normal.
fn storms(grid: &Grid) -> Scenario {
    let mut scenario = Scenario::quiet(2.0 * HALF_MS + 10_000.0);
    (scenario.network.loss, scenario.network.late_share) = (0.05, 0.02);
    for storm in 0..STORMS {
        let at_ms = STORM_EVERY_MS * storm as f64 + if storm < STORMS / 2 { 0.0 } else { CALM_MS };
        for feeder in grid.feeders().iter().skip(storm % 5).step_by(5) {
            let section = feeder.sections[storm / 5 % feeder.sections.len()];
            let steps = [
                (0.0, Action::fault(section)),
                (2500.0, Action::Repair { section }),
                (5000.0, Action::Normalize { switch: feeder.breaker }),
            ];
            scenario.events.extend(steps.map(|(after_ms, action)| Event::at(at_ms + after_ms, action)));
        }
    }
    scenario
}

#[test]
#[ignore = "takes four minutes"]
fn a_hundred_storms_do_not_grow_the_controllers() {
    let folder = tempdir().unwrap();
    let dir = folder.path();
    succeed(dir, &["generate", "utility", "--controllers", "200", "--out", "grid.json"]);
    let grid = Grid::load(dir.join("grid.json")).unwrap();
    fs::write(dir.join("storms.json"), storms(&grid).to_json(&grid)).unwrap();
    let up = ["cluster", "up", "grid.json", "c", "--scenario", "storms.json", "--no-web", "--foreground"];
    let _cluster = Running(larkspur(dir, &up).spawn().unwrap());
    eventually("time 0", || !lines(&dir.join("c")).is_empty());
    let own_kib = |process: &std::path::PathBuf| {
        let status = fs::read_to_string(process.join("status")).unwrap();
        let line = status.lines().find(|line| line.starts_with("RssAnon:")).unwrap();
        line.split_whitespace().nth(1).unwrap().parse::<f64>().unwrap()
    };
    // In a storm, a reading shows how long ago the last trim was, and how far a starved controller is behind. What a
    // controller keeps is what it has in a calm. The median leaves out a late trim, and the dip that follows it.
    let started = Instant::now();
    let after = |ms: f64| started + Duration::from_secs_f64(ms / 1e3);
    let mean_kib = [HALF_MS, 2.0 * HALF_MS].map(|end_ms| {
        std::thread::sleep(after(end_ms - CALM_MS + SETTLED_MS).saturating_duration_since(Instant::now()));
        let fleet = launched(&dir.join("c"));
        assert_eq!(fleet.len(), grid.switches().len(), "every controller is measured");
        let mut readings = vec![Vec::new(); fleet.len()];
        while Instant::now() < after(end_ms - 1000.0) {
            readings.iter_mut().zip(&fleet).for_each(|(own, process)| own.push(own_kib(process)));
            std::thread::sleep(Duration::from_millis(250));
        }
        let median = |mut own: Vec<f64>| {
            own.sort_by(f64::total_cmp);
            own[own.len() / 2]
        };
        readings.into_iter().map(median).sum::<f64>() / fleet.len() as f64
    });
    println!("KiB of private memory each, after each half of the storms: {mean_kib:.1?}");
    assert_eq!(count(&dir.join("c"), json!({"do": "kill"})), 0);
    assert!(count(&dir.join("c"), json!({"ev": "cleared"})) >= STORMS);
    // Buffers reach their full size in the first storms. After that, less than one page each is allowed.
    assert!(mean_kib[1] - mean_kib[0] < 4.0, "{mean_kib:?}");
}
