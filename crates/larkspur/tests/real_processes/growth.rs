use crate::support::*;
use larkspur_grid::Grid;
use larkspur_scenario::{Action, Event, Scenario};
use serde_json::json;
use std::fs;
use std::time::{Duration, Instant};

const STORMS: usize = 100;
const STORM_EVERY_MS: f64 = 2000.0;

/// Each storm faults a fifth of the feeders, which are then repaired and put back to normal.
fn storms(grid: &Grid) -> Scenario {
    let mut scenario = Scenario::quiet(STORM_EVERY_MS * (STORMS + 5) as f64);
    (scenario.network.loss, scenario.network.late_share) = (0.05, 0.02);
    for storm in 0..STORMS {
        for feeder in grid.feeders().iter().skip(storm % 5).step_by(5) {
            let section = feeder.sections[storm / 5 % feeder.sections.len()];
            let steps = [
                (0.0, Action::fault(section)),
                (2500.0, Action::Repair { section }),
                (5000.0, Action::Normalize { switch: feeder.breaker }),
            ];
            scenario.events.extend(
                steps.map(|(after_ms, action)| Event::at(STORM_EVERY_MS * storm as f64 + after_ms, action)),
            );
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
    // A heap swings by 20 KiB from one trim to the next, a second later, and the whole fleet's swing in step. So one
    // reading shows where in that second it fell. What a controller keeps is the least that it has over a few trims.
    let started = Instant::now();
    let after = |storms: u32| started + Duration::from_secs_f64(f64::from(storms) * STORM_EVERY_MS / 1e3);
    let mean_kib = [25, 50, 75, 100].map(|storms| {
        std::thread::sleep(after(storms - 2).saturating_duration_since(Instant::now()));
        let fleet = launched(&dir.join("c"));
        assert_eq!(fleet.len(), grid.switches().len(), "every controller is measured");
        let mut kept: Vec<f64> = fleet.iter().map(own_kib).collect();
        while Instant::now() < after(storms) {
            std::thread::sleep(Duration::from_millis(10));
            kept.iter_mut().zip(&fleet).for_each(|(least, process)| *least = least.min(own_kib(process)));
        }
        let mean = kept.iter().sum::<f64>() / kept.len() as f64;
        println!("after {storms} storms: {mean:.1} KiB of private memory each");
        mean
    });
    assert_eq!(count(&dir.join("c"), json!({"do": "kill"})), 0);
    assert!(count(&dir.join("c"), json!({"ev": "cleared"})) >= STORMS);
    // Buffers reach their full size in the first storms. After that, less than one page each is allowed.
    assert!(mean_kib[3] - mean_kib[1] < 4.0, "{mean_kib:?}");
}
