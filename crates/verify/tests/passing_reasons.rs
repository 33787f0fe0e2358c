//! `why` gives a controller's reason at once, so one that is too brief to become a refusal must be true too.

use larkspur_core::Healer;
use larkspur_grid::{Grid, NeighbourIx, Side, Slice};
use larkspur_lab::engine;
use larkspur_mesh::{
    Asked, Effect, Incarnation, Inputs, Order, OrderId, Pace, Protocol, Refusal, Time, View,
};
use larkspur_scenario::Scenario;
use larkspur_verify::Trial;
use serde_json::json;
use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

static SAID: Mutex<BTreeSet<String>> = Mutex::new(BTreeSet::new());

/// The real controller, which is asked why after each step.
#[derive(Clone)]
struct Questioned(Healer);

impl Protocol for Questioned {
    type Signal = <Healer as Protocol>::Signal;
    type Detail = <Healer as Protocol>::Detail;

    fn start(slice: Arc<Slice>, incarnation: Incarnation, now: Time) -> Self {
        Self(Healer::start(slice, incarnation, now))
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
        SAID.lock().unwrap().extend(reasons.into_iter().flatten().map(|it| it.detail.to_string()));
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

#[test]
fn a_switch_that_has_yet_to_learn_its_setting_is_not_told_as_automation_off() {
    let grid = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/two-feeders.grid.json");
    let grid = Arc::new(Grid::load(grid).unwrap());
    for seed in 0..20 {
        let scenario = json!({"format": 1, "seed": seed, "duration_ms": 20_000, "skew_ms": 100, "stamp_ms": 4, "events": [
            {"at_ms": 1000, "do": "source_off", "source": "North"},
            {"at_ms": 9000, "do": "new_store", "switch": (["N1", "BS"][seed % 2])}]});
        let scenario = Scenario::parse(&scenario.to_string(), &grid).unwrap();
        Trial { grid: grid.clone(), scenario }.rehearse(engine::<Questioned>());
    }
    let said = SAID.lock().unwrap();
    assert!(!said.is_empty() && !said.iter().any(|it| it.contains("Automation is off")), "{said:?}");
}
