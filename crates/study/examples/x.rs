use larkspur_check::{Checker, LIMIT, Promise};
use larkspur_core::Healer;
use larkspur_grid::Grid;
use larkspur_lab::{Fleet, Observer};
use larkspur_scenario::{Ev, Record, Scenario};
use rayon::prelude::*;
struct J<'a>(Checker<'a>, Checker<'a>, &'a Grid, bool);
impl Observer for J<'_> {
    fn record(&mut self, r: Record) {
        if self.3 && matches!(r.ev, Ev::Event(_) | Ev::Position { .. } | Ev::Refused(_)) { println!("{:.0} == {}", r.t, r.to_json(self.2)); }
        LIMIT.set(5000.0); self.0.push(&r); LIMIT.set(4000.0); self.1.push(&r);
    }
    fn watches(&self, _: usize) -> bool { self.3 }
    fn note(&mut self, t: f64, by: usize, text: String) { println!("{t:.0} {} {}", self.2.switches()[by].id, text.trim()); }
}
fn main() {
    let dirs: Vec<String> = std::env::args().skip(1).collect();
    dirs.par_iter().with_max_len(1).for_each(|d| {
        let grid = Grid::load(format!("{d}/grid.json")).unwrap();
        let mut sc = Scenario::parse(&std::fs::read_to_string(format!("{d}/scenario.json")).unwrap(), &grid).unwrap();
        if let Ok(s) = std::env::var("SEED") { sc.seed += s.parse::<u64>().unwrap(); }
        let mut j = J(Checker::new(&grid, &sc), Checker::new(&grid, &sc), &grid, larkspur_grid::tries("dbg"));
        Fleet::new(&grid).run::<Healer>(&sc, &mut j).unwrap();
        LIMIT.set(5000.0); let r = j.0.finish(); LIMIT.set(4000.0); let p = j.1.finish();
        let f = &r.figures;
        let near: Vec<_> = p.violations.iter().filter(|v| v.promise == Promise::Restore).collect();
        println!("{}", serde_json::json!({"name": d.rsplit('/').next(), "v": r.violations, "near": near, "kw": [f.on_time_kw, f.restorable_kw], "lost": f.lost_kw, "dg": f.harness.datagrams,
            "ops": f.operations_per_fault.0, "ttr": f.time_to_restore_ms.0, "blink": [f.blinked_interrupted_kw, f.blinked_untouched_kw, f.dropped_kw]}));
    });
}
