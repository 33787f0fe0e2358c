//! Plays the moves and the losses of sources over the grid, to find when each section had no supply.

use super::{Event, Kind, Record};
use jiff::Timestamp;
use larkspur_grid::{End, Grid, Position, Switch};
use std::collections::HashSet;

/// One section's time without supply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Spell {
    pub section: usize,
    /// The places among the events of those that began it and ended it. One that the logs begin in has no beginning.
    pub began: Option<usize>,
    pub ended: Option<usize>,
}

struct Network<'a> {
    grid: &'a Grid,
    record: &'a Record,
    is_closed: Vec<bool>,
    /// By switch: a breaker's last word on its source.
    sees_voltage: Vec<bool>,
    is_source_on: Vec<bool>,
}

impl Network<'_> {
    /// The sections that closed switches join to this one, and whether they have supply.
    fn island(&self, section: usize) -> (HashSet<usize>, bool) {
        let (mut island, mut unwalked, mut is_fed) = (HashSet::from([section]), vec![section], false);
        while let Some(from) = unwalked.pop().map(End::Section) {
            for &switch in self.grid.members(from).iter().filter(|&&switch| self.is_closed[switch]) {
                match self.grid.across(switch, from) {
                    End::Source(source) => is_fed |= self.is_source_on[source],
                    End::Section(next) => unwalked.extend(island.insert(next).then_some(next)),
                }
            }
        }
        (island, is_fed)
    }

    /// A source is on if any breaker that is watching sees voltage on it. None if none is watching.
    fn witnessed(&self, source: usize, at: Timestamp) -> Option<bool> {
        let is_watching = |breaker: usize| {
            let lapses = self.record.lapses.get(&self.grid.switches()[breaker].id);
            lapses.is_some_and(|lapses| !lapses.iter().any(|lapse| lapse.from < at && at < lapse.to))
        };
        let witnesses = self.grid.members(End::Source(source)).iter().filter(|&&it| is_watching(it));
        witnesses.map(|&breaker| self.sees_voltage[breaker]).reduce(|one, other| one || other)
    }

    /// Returns the switches whose sections may have gained or lost supply.
    fn play(&mut self, switch: usize, event: &Event) -> Vec<usize> {
        if let Some(position) = event.position {
            self.is_closed[switch] = position == Position::Closed;
        }
        let is_word = matches!(event.event, Kind::SourceOff | Kind::SourceOn);
        if is_word {
            self.sees_voltage[switch] = event.event == Kind::SourceOn;
        }
        let source = self.grid.ends(switch).into_iter().find_map(End::source);
        // A breaker's word counts again when its lapse ends.
        let mut lapses = self.record.lapses.get(&event.switch).into_iter().flatten();
        match source {
            Some(source) if is_word || lapses.any(|lapse| lapse.to == event.at) => {
                if let Some(is_on) = self.witnessed(source, event.at) {
                    self.is_source_on[source] = is_on;
                }
                self.grid.members(End::Source(source)).to_vec()
            }
            _ => Vec::from_iter(event.position.map(|_| switch)),
        }
    }
}

/// Each section's spells are together, and in order of time. A silent controller's switch stands in the position
/// `silent`, or else in its normal one.
pub(super) fn spells(grid: &Grid, record: &Record, silent: Option<Position>) -> Vec<Spell> {
    let known = || {
        record
            .events
            .iter()
            .enumerate()
            .filter_map(|(place, it)| Some((place, grid.switch_index(&it.switch)?, it)))
    };
    let is_closed =
        |it: &Switch| silent.filter(|_| record.is_silent(it)).unwrap_or(it.normal) == Position::Closed;
    let is_closed = grid.switches().iter().map(is_closed).collect();
    let sees_voltage = vec![true; grid.switches().len()];
    let mut network =
        Network { grid, record, is_closed, sees_voltage, is_source_on: vec![true; grid.sources().len()] };
    for (_, switch, event) in known().rev() {
        if let Some(position) = event.position {
            network.is_closed[switch] = (position == Position::Closed) == (event.event == Kind::Started);
        }
    }
    let mut spells: Vec<Vec<Spell>> = (0..grid.sections().len())
        .map(|section| {
            Vec::from_iter((!network.island(section).1).then_some(Spell {
                section,
                began: None,
                ended: None,
            }))
        })
        .collect();
    for (place, switch, event) in known() {
        let touched = network.play(switch, event).into_iter().flat_map(|switch| grid.ends(switch));
        for (island, is_fed) in touched.filter_map(End::section).map(|section| network.island(section)) {
            for section in island {
                match (spells[section].last_mut().filter(|spell| spell.ended.is_none()), is_fed) {
                    (Some(spell), true) => spell.ended = Some(place),
                    (None, false) => spells[section].push(Spell { section, began: Some(place), ended: None }),
                    _ => {}
                }
            }
        }
    }
    spells.concat()
}
