use larkspur_verify::Trial;
fn main() {
    let args: Vec<String> = std::env::args().collect();
    let dir = std::path::Path::new(&args[1]);
    let mut trial = Trial::read(&dir.join("grid.json"), &dir.join("scenario.json")).unwrap();
    trial.scenario.seed += args[2].parse::<u64>().unwrap();
    let engine = larkspur_lab::engine::<larkspur_core::Healer>();
    let out = if args.len() > 3 {
        for it in trial.grid.switches() { eprintln!("N {:?} {}", larkspur_grid::Key::of(&it.id), it.id); }
        let mut o = Loud(Default::default(), 0);
        (engine.run)(&larkspur_lab::Fleet::new(&trial.grid), &trial.scenario, &mut o).unwrap();
        o.0.report = larkspur_check::check(&trial.grid, &trial.scenario, &o.0.records);
        o.0
    } else { trial.run(engine) };
    println!("{}", serde_json::json!({"violations": out.report.violations, "figures": out.report.figures, "faults": out.report.faults, "verdicts": out.report.verdicts, "failure": out.failure.map(|it| it.to_string())}));
}
struct Loud(larkspur_verify::Outcome, i64);
impl larkspur_lab::Observer for Loud {
    fn record(&mut self, record: larkspur_scenario::Record) { self.0.records.push(record) }
    fn mark(&mut self, _: &'static str) {}
    fn acts(&mut self, t: f64, _: usize) { if t as i64 / 4 != self.1 { self.1 = t as i64 / 4; eprint!("{}", format!("A {}\n", t as i64)) } }
}
