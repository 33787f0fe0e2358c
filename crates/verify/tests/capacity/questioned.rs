//! The real controller, asked after each step what it has to say of its live sections.

use larkspur_core::Healer;
use larkspur_grid::{NeighbourIx, Side, Slice};
use larkspur_lab::{Engine, engine};
use larkspur_mesh::{
    Asked, Effect, Incarnation, Inputs, Order, OrderId, Pace, Protocol, Refusal, Time, View,
};
use std::cell::RefCell;
use std::collections::BTreeSet;
use std::sync::Arc;

thread_local! {
    static SAID: RefCell<BTreeSet<String>> = const { RefCell::new(BTreeSet::new()) };
}

pub fn questioned() -> Engine {
    engine::<Questioned>()
}

/// Each different sentence since the last call.
pub fn said_of_overloads() -> Vec<String> {
    SAID.take().into_iter().filter(|said| said.contains("is overloaded")).collect()
}

#[derive(Clone)]
struct Questioned(Healer);

impl Protocol for Questioned {
    type Signal = <Healer as Protocol>::Signal;
    type Detail = <Healer as Protocol>::Detail;

    fn start(slice: Arc<Slice>, incarnation: Incarnation, now: Time) -> Self {
        Self(Healer::start(slice, incarnation, now))
    }

    fn step(&mut self, inputs: &Inputs<'_, Self::Detail>, effects: &mut Vec<Effect>) -> Pace {
        let pace = self.0.step(inputs, effects);
        let answers = Side::BOTH.into_iter().filter_map(|side| self.why_dark(side));
        SAID.with_borrow_mut(|said| said.extend(answers.map(|answer| answer.detail)));
        pace
    }

    fn hear(&mut self, from: NeighbourIx, incarnation: Incarnation, signal: Self::Signal) {
        self.0.hear(from, incarnation, signal);
    }

    fn signal(&self, to: NeighbourIx) -> Self::Signal {
        self.0.signal(to)
    }

    fn order(&mut self, now: Time, id: OrderId, order: Order, asked: Asked) {
        self.0.order(now, id, order, asked);
    }

    fn why_dark(&self, side: Side) -> Option<Refusal> {
        self.0.why_dark(side)
    }

    fn detail(&self) -> Self::Detail {
        self.0.detail()
    }

    fn watches_view(&self, view: &dyn View<Self::Detail>) -> bool {
        self.0.watches_view(view)
    }
}
