//! `why` gives a controller's reason at once, so one that is too brief to become a refusal must be true too.

use larkspur_core::Healer;
use larkspur_grid::{Grid, NeighbourIx, Side, Slice};
use larkspur_lab::engine;
use larkspur_mesh::{
    Asked, Effect, Incarnation, Inputs, Order, OrderId, Pace, Protocol, Refusal, Time, View,
};
use larkspur_scenario::Scenario;
use larkspur_verify::Trial;
use serde_json::{Value, json};
use std::cell::RefCell;
use std::sync::Arc;
use std::time::Duration;

thread_local! {
    static SAID: RefCell<Vec<(Duration, String)>> = const { RefCell::new(Vec::new()) };
}

/// The real controller, which is asked why after each step. With when it started.
#[derive(Clone)]
struct Questioned(Healer, Time);

impl Protocol for Questioned {
    type Signal = <Healer as Protocol>::Signal;
    type Detail = <Healer as Protocol>::Detail;

    fn start(slice: Arc<Slice>, incarnation: Incarnation, now: Time) -> Self {
        Self(Healer::start(slice, incarnation, now), now)
    }
    fn hear(&mut self, from: NeighbourIx, incarnation: Incarnation, signal: Self::Signal) {
        self.0.hear(from, incarnation, signal);
    }
    fn order(&mut self, now: Time, id: OrderId, order: Order, asked: Asked) {
        self.0.order(now, id, order, asked);
    }
    fn step(&mut self, inputs: &Inputs<'_, Self::Detail>, effects: &mut Vec<Effect>) -> Pace {
        let pace = self.0.step(inputs, effects);
        let reasons = Side::BOTH.map(|side| self.why_dark(side));
        let reasons = reasons.into_iter().flatten().map(|it| (inputs.now - self.1, it.detail));
        SAID.with_borrow_mut(|said| said.extend(reasons));
        pace
    }
    fn watches_view(&self, view: &dyn View<Self::Detail>) -> bool {
        self.0.watches_view(view)
    }
    fn signal(&self, to: NeighbourIx) -> Self::Signal {
        self.0.signal(to)
    }
    fn detail(&self) -> Self::Detail {
        self.0.detail()
    }
    fn why_dark(&self, side: Side) -> Option<Refusal> {
        self.0.why_dark(side)
    }
}

/// All that the controllers of the two feeders said, each with how long it had run.
fn said(seed: usize, events: Value) -> Vec<(Duration, String)> {
    let grid = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/two-feeders.grid.json");
    let grid = Arc::new(Grid::load(grid).unwrap());
    let scenario = json!({"format": 1, "seed": seed, "duration_ms": 20_000, "skew_ms": 100, "stamp_ms": 4, "events": events});
    let scenario = Scenario::parse(&scenario.to_string(), &grid).unwrap();
    Trial { grid, scenario }.rehearse(engine::<Questioned>());
    SAID.take()
}

#[test]
fn a_switch_that_has_yet_to_learn_its_setting_is_not_told_as_automation_off() {
    for seed in 0..20 {
        let plain = said(
            seed,
            json!([
            {"at_ms": 1000, "do": "source_off", "source": "North"},
            {"at_ms": 9000, "do": "new_store", "switch": (["N1", "BS"][seed % 2])}]),
        );
        let said = said(
            seed,
            json!([
            {"at_ms": 1000, "do": "source_off", "source": "North"},
            {"at_ms": 500, "do": "jam", "switch": "T", "for_ms": 9000},
            {"at_ms": 9000, "do": "cut", "between": ["BS", "T"], "for_ms": 1000 + 100 * seed},
            {"at_ms": 9000, "do": "new_store", "switch": (["N1", "BS", "T", "BN"][seed % 4])}]),
        );
        for said in [plain, said] {
            assert!(!said.is_empty());
            assert_eq!(said.iter().find(|(_, it)| it.contains("Automation is off")), None);
        }
    }
}

#[test]
fn no_member_falls_back_to_busy_while_a_jammed_tie_is_tried_again() {
    for seed in 0..20 {
        let said = said(
            seed,
            json!([
            {"at_ms": 500, "do": "jam", "switch": "T"},
            {"at_ms": 1000, "do": "fault", "section": "n1"}]),
        );
        assert!(said.iter().any(|(_, it)| it.contains("T did not move")));
        let mut later = said.iter().filter(|(age, _)| *age > Duration::from_secs(8));
        assert_eq!(later.find(|(_, it)| it.contains("still working")), None);
    }
}
