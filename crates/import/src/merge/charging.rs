//! The least that lines give by their charging, in any layout in which a station feeds so much load.
//!
//! A capacitor may be off, but a line inside a section gives its kvar whenever that section is live. Put a price in
//! kvar on each kW, and find the sections for which charging less the price of their load is least. Any layout with
//! a load of L then has at least that least figure plus the price of L. The best price gives the bound.

use super::Model;
use larkspur_grid::End;

const HALVINGS: usize = 30;
/// In kvar for each kW. A higher one would bound more tightly only where charging is above the load.
const HIGHEST_PRICE: f64 = 1.0;

/// Of some sections together.
#[derive(Clone, Copy, Default)]
struct Choice {
    kvar: f64,
    kw: f64,
}

impl Choice {
    fn and(self, other: Choice) -> Choice {
        Choice { kvar: self.kvar + other.kvar, kw: self.kw + other.kw }
    }

    fn cost(self, price: f64) -> f64 {
        self.kvar - price * self.kw
    }
}

/// The cheapest choices among a section and all that it normally feeds.
#[derive(Clone, Copy)]
struct Cheapest {
    dark: Choice,
    /// It is live, by a feed that is not among these.
    fed_from_above: Choice,
    /// It is live by a tie at it or beyond it. None if there is no such tie.
    fed_by_tie: Option<Choice>,
}

pub struct Charging<'a> {
    model: &'a Model,
    /// For each section.
    own: Vec<Choice>,
    has_tie: Vec<bool>,
}

impl<'a> Charging<'a> {
    /// Lines are taken at `lowest_pu`. Those of an unbalanced model get no credit.
    pub fn new(model: &'a Model, lowest_pu: f64) -> Charging<'a> {
        let Model { circuit, tree, .. } = model;
        let scale = if model.is_unbalanced { 0.0 } else { lowest_pu.powi(2) };
        let own = tree.parts.iter().map(|part| {
            let lines = part.buses.iter().filter_map(|&(_, by)| by);
            let kvar: f64 = lines.map(|line| circuit.links[line].charging_kvar).sum();
            Choice { kvar: kvar * scale, kw: part.load.re }
        });
        let mut has_tie = vec![false; tree.parts.len()];
        let ties = circuit.links.iter().filter(|link| !link.closed).filter_map(|link| tree.ends_of(link));
        ties.flatten().filter_map(End::section).for_each(|section| has_tie[section] = true);
        Charging { model, own: own.collect(), has_tie }
    }

    /// With at least this much load on the station's feeders.
    pub fn least_kvar(&self, station: usize, kw: f64) -> f64 {
        if self.own.iter().all(|own| own.kvar == 0.0) {
            return 0.0;
        }
        let (mut low, mut high, mut least_kvar) = (0.0, HIGHEST_PRICE, 0.0_f64);
        for _ in 0..HALVINGS {
            let price = (low + high) / 2.0;
            let cheapest = self.cheapest(station, price);
            least_kvar = least_kvar.max(cheapest.cost(price) + price * kw);
            *if cheapest.kw < kw { &mut low } else { &mut high } = price;
        }
        least_kvar
    }

    /// Each piece of the choice holds one of the station's breakers or the end of a tie. Every tie is taken to be live.
    fn cheapest(&self, station: usize, price: f64) -> Choice {
        let cheaper = |a: Choice, b: Option<Choice>| b.filter(|b| b.cost(price) < a.cost(price)).unwrap_or(a);
        let alone = |(&own, &has_tie): (&Choice, &bool)| Cheapest {
            dark: Choice::default(),
            fed_from_above: own,
            fed_by_tie: has_tie.then_some(own),
        };
        let mut below: Vec<Cheapest> = self.own.iter().zip(&self.has_tie).map(alone).collect();
        let mut whole = Choice::default();
        for (section, part) in self.model.tree.parts.iter().enumerate().rev() {
            let here = below[section];
            let unfed = cheaper(here.dark, here.fed_by_tie);
            let offered = cheaper(unfed, Some(here.fed_from_above));
            let Some(parent) = part.parent.section() else {
                whole = whole.and(if part.source == station { offered } else { unfed });
                continue;
            };
            let above = below[parent];
            let by_own_tie = above.fed_by_tie.map(|it| it.and(offered));
            let by_this_tie = here.fed_by_tie.map(|it| it.and(above.fed_from_above));
            below[parent] = Cheapest {
                dark: above.dark.and(unfed),
                fed_from_above: above.fed_from_above.and(offered),
                fed_by_tie: by_own_tie.map(|it| cheaper(it, by_this_tie)).or(by_this_tie),
            };
        }
        whole
    }
}
