//! Measures one build on fixed storms, so that branches can be compared fault by fault.
//!
//! `trade_offs PROTOCOL FIRST_SEED STORMS CASE...`, where a case joins any of `faults`, `reboots`, `switching`,
//! `slow`, `dead`, `tight` and `breakers` with `+`. Rows go to standard output, and a summary to standard error.

use larkspur_check::{Checker, FaultStory, Report};
use larkspur_generate::{StormSpec, UtilitySpec, storm, utility};
use larkspur_grid::{End, Grid};
use larkspur_lab::{Fleet, Observer};
use larkspur_scenario::{Action, Cause, Disk, Event, Record, Scenario};
use rayon::prelude::*;
use std::collections::BTreeSet;

struct Judge<'a>(Checker<'a>);

impl Observer for Judge<'_> {
    fn record(&mut self, record: Record) {
        self.0.push(&record);
    }
}

/// Gives every substation a capacity 15% above its load, unless it has one.
fn tightened(grid: &Grid) -> Grid {
    let mut file = grid.file().clone();
    for (ix, source) in file.sources.iter_mut().enumerate() {
        let feeders = grid.members(End::Source(ix)).iter().map(|&breaker| grid.feeders_of(breaker)[0]);
        let kw: f64 = feeders.map(|feeder| grid.normal_flow(feeder).kw()).sum();
        source.capacity_kw.get_or_insert((kw * 1.15).ceil());
    }
    Grid::new(file).unwrap()
}

fn world(case: &str, seed: u64) -> (Grid, Scenario) {
    let has = |part| case.split('+').any(|given| given == part);
    let grid = utility(&UtilitySpec::new(12_000, seed)).unwrap();
    let grid = if has("tight") { tightened(&grid) } else { grid };
    let whole = StormSpec::for_grid(&grid, seed);
    let spec = StormSpec {
        reboots: if has("reboots") { whole.reboots } else { 0 },
        switching: if has("switching") { whole.switching } else { 0 },
        dead_share: if has("dead") { 0.02 } else { 0.0 },
        slow_link_ms: has("slow").then_some(800.0),
        ..whole
    };
    let mut scenario = storm(&grid, &spec).unwrap().scenario;
    // One breaker's controller in each substation is dead throughout.
    for source in (0..grid.sources().len()).filter(|_| has("breakers")) {
        let breakers = grid.members(End::Source(source));
        let switch = breakers[(seed as usize + source) % breakers.len()];
        let kill = Action::Kill { switch, disk: Disk::Kept, clock_back_ms: 0.0 };
        scenario.events.insert(0, Event::at(0.0, kill));
    }
    (grid, scenario)
}

/// The first part, in this order, that a dead controller plays for the fault in the normal layout.
fn role(grid: &Grid, dead: &BTreeSet<usize>, fault: &FaultStory) -> &'static str {
    let index = |id: &str| grid.section_index(id).unwrap();
    let feed = |section| grid.normal_branch(section).switch;
    let up = |section: usize| {
        std::iter::successors(Some(section), move |&at| grid.across(feed(at), End::Section(at)).section())
    };
    let members = |section| grid.members(End::Section(section)).iter().copied();
    let dead_closed = |switch| dead.contains(&switch) && grid.is_normally_closed(switch);
    let faulted = index(&fault.section);
    let dark: Vec<usize> = fault.sections.iter().map(|dark| index(&dark.section)).collect();
    let path: Vec<usize> = up(faulted).take_while(|section| dark.contains(section)).collect();
    let tripped = fault.moves.iter().find(|step| step.cause == Cause::Trip);
    let tripped = tripped.and_then(|step| grid.switch_index(&step.switch));
    let below = || dark.iter().copied().filter(|&at| at != faulted && up(at).any(|at| at == faulted));
    let ties = || {
        below()
            .flat_map(|at| members(at).map(move |tie| (at, tie)))
            .filter(|&(_, tie)| !grid.is_normally_closed(tie))
    };
    let backups = || ties().filter_map(|(at, tie)| grid.across(tie, End::Section(at)).section());
    let clerk_is_dead = |section| {
        let head = up(section).last().unwrap();
        let bus = grid.across(feed(head), End::Section(head));
        let clerk = grid
            .members(bus)
            .iter()
            .min_by_key(|&&breaker| larkspur_grid::Key::of(&grid.switches()[breaker].id));
        grid.sources()[bus.source().unwrap()].capacity_kw.is_some() && dead.contains(clerk.unwrap())
    };
    let roles = [
        ("tripped", tripped.is_some_and(|switch| dead.contains(&switch))),
        ("fault path", path.iter().skip(1).any(|&at| dead.contains(&feed(at)))),
        ("isolator above", dead.contains(&feed(faulted))),
        ("lateral off the fault path", path.iter().skip(1).flat_map(|&at| members(at)).any(dead_closed)),
        ("isolator below", members(faulted).any(dead_closed)),
        (
            "island, on the way to a tie",
            ties()
                .flat_map(|(at, _)| up(at).take_while(|&at| at != faulted))
                .any(|at| dead.contains(&feed(at))),
        ),
        ("backup path", backups().flat_map(up).any(|at| dead.contains(&feed(at)))),
        ("source clerk", backups().any(clerk_is_dead)),
        ("tie", ties().any(|(_, tie)| dead.contains(&tie))),
        ("other dark switch", dark.iter().flat_map(|&at| members(at)).any(|switch| dead.contains(&switch))),
    ];
    roles.into_iter().find(|role| role.1).map_or("none", |role| role.0)
}

fn run(protocol: &str, case: &str, seed: u64) -> Report {
    let (grid, scenario) = world(case, seed);
    let (fleet, mut judge) = (Fleet::new(&grid), Judge(Checker::new(&grid, &scenario)));
    match protocol {
        "textbook" => fleet.run::<larkspur_textbook::Textbook>(&scenario, &mut judge),
        "one-pass" => fleet.run::<larkspur_textbook::OnePass>(&scenario, &mut judge),
        _ => fleet.run::<larkspur_core::Healer>(&scenario, &mut judge),
    }
    .unwrap();
    let report = judge.0.finish();
    let dead = scenario.events.iter().filter_map(|event| match event.action {
        Action::Kill { switch, .. } if event.at_ms == 0.0 => Some(switch),
        _ => None,
    });
    let dead = dead.collect();
    for fault in &report.faults {
        let FaultStory { section, restorable_kw, on_time_kw, .. } = fault;
        let (ms, role) = (fault.time_to_restore_ms.unwrap_or(f64::NAN), role(&grid, &dead, fault));
        let moves = fault
            .moves
            .iter()
            .map(|step| format!(" {} {:?} {:.0};", step.switch, step.to, step.t_ms - fault.at_ms));
        let refusals: BTreeSet<_> = fault.sections.iter().filter_map(|dark| dark.detail.as_ref()).collect();
        let story = format!("at {:.0}:{} {refusals:?}", fault.at_ms, moves.collect::<String>());
        println!(
            "fault\t{case}\t{seed}\t{section}\t{restorable_kw:.0}\t{on_time_kw:.0}\t{ms:.0}\t{role}\t{story}"
        );
    }
    for violation in &report.violations {
        println!(
            "broken\t{case}\t{seed}\t{:?}\t{:.0}\t{}",
            violation.promise, violation.t_ms, violation.sentence
        );
    }
    report
}

fn main() {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let (first, storms): (u64, u64) = (args[1].parse().unwrap(), args[2].parse().unwrap());
    let runs: Vec<_> =
        args[3..].iter().flat_map(|case| (first..first + storms).map(move |seed| (case, seed))).collect();
    let reports: Vec<Report> =
        runs.par_iter().with_max_len(1).map(|(case, seed)| run(&args[0], case, *seed)).collect();
    for (case, reports) in args[3..].iter().zip(reports.chunks(storms as usize)) {
        let mut pool = Report::default();
        reports.iter().for_each(|report| pool.pool(report));
        let (figures, times) = (&pool.figures, &pool.figures.time_to_restore_ms);
        let broken = pool.verdicts.iter().filter(|verdict| verdict.broken > 0);
        eprintln!(
            "{case}: {} timed, {:.2}% of {:.0} MW, p50 {:.0}, p90 {:.0}, p99 {:.0}, never {}, radio {:.2}, blinks {}, broken {:?}",
            times.0.len(),
            figures.on_time_share().unwrap() * 100.0,
            figures.restorable_kw / 1000.0,
            times.p50().unwrap(),
            times.quantile(0.9).unwrap(),
            times.p99().unwrap(),
            times.infinite(),
            figures.radio_kbps().unwrap(),
            figures.needless_blinks,
            broken.map(|verdict| (verdict.promise, verdict.broken)).collect::<Vec<_>>(),
        );
    }
}
