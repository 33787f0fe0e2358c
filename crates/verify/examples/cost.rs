use larkspur_core::Healer;
use larkspur_generate::{StormSpec, UtilitySpec, storm, utility};
use larkspur_lab::engine;
use larkspur_verify::Trial;
use rayon::prelude::*;
use std::collections::BTreeMap;
fn main() {
    let a: Vec<u64> = std::env::args().skip(1).map(|it| it.parse().unwrap()).collect();
    let runs: Vec<_> = (a[0]..a[0] + a[1]).into_par_iter().map(|seed| {
        let grid = utility(&UtilitySpec::new(1500, seed)).unwrap();
        let scenario = storm(&grid, &StormSpec::new(&grid, 5, seed)).unwrap().scenario;
        let outcome = Trial { grid: std::sync::Arc::new(grid), scenario }.rehearse(engine::<Healer>());
        let counts = larkspur_mesh::tally::take();
        let grid = utility(&UtilitySpec::new(1500, seed)).unwrap();
        let scenario = storm(&grid, &StormSpec::new(&grid, 5, seed)).unwrap().scenario;
        (larkspur_check::check(&grid, &scenario, &outcome.records), counts)
    }).collect();
    let mut c: BTreeMap<String, [u64; 3]> = BTreeMap::new();
    for (_, counts) in &runs { for (k, v) in counts { let e = c.entry(k.clone()).or_default(); (0..3).for_each(|i| e[i] += v[i]); } }
    let mean = |f: &dyn Fn(&larkspur_check::Figures) -> f64| runs.iter().map(|it| f(&it.0.figures)).sum::<f64>() / runs.len() as f64;
    let g = |k: &str, i: usize| c.get(k).map_or(0, |v| v[i]) as f64 / runs.len() as f64 / 1e3;
    println!("D {:.1} W {:.1} | peak D {:.1} W {:.1} T {:.1} cost {:.1} | MB {:.2} | agree p50 {:.0} p99 {:.0} max {:.0} worst {:.0} | rest {:.0} broke {} sil {:.0}", g("D", 0), g("W", 0), g("D", 1), g("W", 1), g("W/timer", 1), g("W", 1) + 0.4 * g("D", 1),
        mean(&|f| f.harness.radio_bytes as f64 / 1e6), mean(&|f| f.time_to_agree_ms.p50().unwrap()), mean(&|f| f.time_to_agree_ms.p99().unwrap()), mean(&|f| f.time_to_agree_ms.max().unwrap()),
        runs.iter().map(|it| it.0.figures.time_to_agree_ms.max().unwrap()).fold(0.0, f64::max), mean(&|f| f.time_to_restore_ms.p50().unwrap_or(0.0).min(5e3)), runs.iter().map(|it| it.0.violations.len()).sum::<usize>(), g("silence", 0) * 1e3);
    if a.len() > 2 { for k in c.keys() { if g(k, 0) > 0.15 { println!("{k:28} {:7.1} {:7.1} {:7.1}", g(k, 0), g(k, 1), g(k, 2)); } } }
}
