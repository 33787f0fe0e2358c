use larkspur_check::Promise;
use larkspur_core::Healer;
use larkspur_grid::{NeighbourIx, Position, Side, Slice};
use larkspur_lab::engine;
use larkspur_mesh::{
    Asked, Command, Contacts, Effect, Incarnation, Inputs, Order, OrderId, Pace, Protocol, Refusal, Time,
};
use larkspur_scenario::{Action, Event, Scenario};
use larkspur_verify::swarm::{Profile, Swarm};
use larkspur_verify::{Findings, Flaw, Gravity, Luck, Trial, cases, with_threads};
use std::collections::BTreeSet;
use std::sync::Arc;

/// Closes, once, whenever just one side is dark, and asks nobody.
#[derive(Clone)]
struct Reckless {
    closed: bool,
}

impl Protocol for Reckless {
    type Signal = ();
    type Detail = ();
    fn start(_: Arc<Slice>, _: Incarnation, _: Time) -> Self {
        Reckless { closed: false }
    }
    fn hear(&mut self, _: NeighbourIx, _: Incarnation, (): ()) {}
    fn order(&mut self, _: Time, _: OrderId, order: Order, _: Asked) {
        assert_ne!(order, Order::Normalize, "not reckless enough");
    }
    fn step(&mut self, inputs: &Inputs<'_, ()>, effects: &mut Vec<Effect>) -> Pace {
        let [a, b] = inputs.reading.sides;
        if !self.closed && inputs.reading.contacts == Contacts::At(Position::Open) && a.live != b.live {
            self.closed = true;
            effects.extend([Effect::Mark("closed blind"), Effect::Command(Command::Move(Position::Closed))]);
        }
        Pace { caught_up: true, ..Pace::default() }
    }
    fn signal(&self, _: NeighbourIx) {}
    fn detail(&self) {}
    fn why_dark(&self, _: Side) -> Option<Refusal> {
        None
    }
}

/// About one seed in 2,000 is late or gives a false reason, and any change of timing moves which. CI compares these
/// seeds, and 19,000 more, with the last landing.
#[test]
fn the_first_thousand_seeds_break_no_always_promise_and_hardly_any_other() {
    let findings = Swarm::new(engine::<Healer>()).run(8, 0..1000, || ());
    assert_eq!(findings.failed_by(Gravity::Always), 0, "{findings}");
    assert!(findings.failed() <= 4, "{findings}");
    for promise in [Promise::Locate, Promise::Isolate, Promise::Restore, Promise::Operator, Promise::Restart]
    {
        assert!(findings.report.verdict(promise).held > 200, "{promise:?} was hardly tested\n{findings}");
    }
}

#[test]
fn a_reckless_protocol_is_caught_and_its_failures_shrink_to_files_that_replay() {
    let engine = engine::<Reckless>();
    let mut findings = Swarm::new(engine).run(8, 0..100, || ());
    assert!(findings.marks["closed blind"] > 50);
    let text = findings.to_string();
    let [always, _, late] =
        ["\"always\" promise", "false answer", "missed a deadline"].map(|title| text.find(title).unwrap());
    assert!(
        text[always..late].contains("No close onto a fault") && !text[late..].contains("Panic"),
        "{text}"
    );
    let wanted = [Flaw::Panic, Flaw::Broke(Promise::NoCloseOntoFault)];
    findings.failures.retain(|(flaw, _), _| wanted.contains(flaw));
    let shrunk = findings.shrunk(engine, 1);
    assert_eq!(shrunk.iter().map(|example| example.failure.flaw).collect::<BTreeSet<_>>(), wanted.into());
    for example in shrunk {
        assert!(
            example.trial.grid.switches().len() <= 4 && example.trial.scenario.events.len() <= 2,
            "{}",
            example.name
        );
        let dir = tempfile::tempdir().unwrap();
        example.trial.write(dir.path()).unwrap();
        let read =
            Trial::read(&dir.path().join(Trial::GRID_FILE), &dir.path().join(Trial::SCENARIO_FILE)).unwrap();
        assert_eq!(read.run(engine).failure, Some(example.failure));
    }
}

#[test]
fn neither_a_wrong_move_nor_a_steady_miss_passes_for_luck() {
    let (reckless, mut trial) = (engine::<Reckless>(), cases::named("one-fault").unwrap().trial);
    assert!(trial.holds_but_for_luck(engine::<Healer>(), 2, Luck::Good).unwrap().is_none());
    let wrong = trial.holds_but_for_luck(reckless, 1, Luck::Poor).unwrap_err();
    assert!(wrong.contains("No close onto a fault") && !wrong.contains("other seeds"), "{wrong}");
    // With every motor jammed it can do no harm, and it still locates nothing.
    let jams = (0..trial.grid.switches().len()).map(|switch| Event::at(0.0, Action::Jam { switch }));
    trial.scenario.events.splice(0..0, jams);
    let late = trial.holds_but_for_luck(reckless, 1, Luck::Poor).unwrap_err();
    assert!(late.contains("40 of 40 other seeds"), "{late}");
}

#[test]
fn the_seeds_pick_every_event_and_write_valid_scenarios() {
    let mut picked = BTreeSet::new();
    for seed in 0..300 {
        let Trial { grid, scenario } =
            Swarm { profile: Profile::Solar, ..Swarm::new(engine::<Reckless>()) }.draw(seed);
        assert_eq!(Scenario::parse(&scenario.to_json(&grid), &grid).unwrap(), scenario);
        picked.extend(scenario.events.iter().map(|event| event.action.name()));
    }
    assert_eq!(picked.len(), 28, "{picked:?}");
}

#[test]
fn the_findings_do_not_depend_on_the_number_of_threads() {
    let findings =
        |threads| with_threads(Some(threads), || Swarm::new(engine::<Reckless>()).run(8, 0..40, || ()));
    assert_eq!(findings(1).unwrap().to_string(), findings(4).unwrap().to_string());
}

#[test]
fn the_examples_that_are_kept_are_the_smallest_of_them_all() {
    let [all, few] = [usize::MAX, 2].map(|keep| Swarm::new(engine::<Reckless>()).run(keep, 0..100, || ()));
    assert!(all.failures.values().any(|kind| kind.count > 8));
    for (all, few) in all.failures.values().zip(few.failures.values()) {
        assert_eq!(all.examples.len() as u64, all.count);
        assert!(all.examples.is_sorted_by_key(|example| example.trial.size()));
        let smallest = all.examples.iter().take(2).map(|example| &example.name);
        assert!(smallest.eq(few.examples.iter().map(|example| &example.name)));
    }
}

#[test]
fn a_seed_that_shares_its_start_up_is_judged_as_its_replay_is() {
    let swarm = Swarm::new(engine::<Healer>());
    for seed in 0..40 {
        let trial = swarm.draw(seed);
        let replay = Findings::of(format!("seed-{seed}"), trial.clone(), trial.run(swarm.engine));
        assert_eq!(swarm.run(1, seed..seed + 1, || ()).to_string(), replay.to_string());
    }
}
