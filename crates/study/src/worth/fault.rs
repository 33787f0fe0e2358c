//! What the faults of one section cost in a year.

use crate::planning::{Load, Outcome};
use larkspur_grid::Section;
use larkspur_reliability::Interruptions;
use std::iter::Sum;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Harm {
    pub interruptions: Interruptions,
    /// Not supplied, at peak load.
    pub kwh: f64,
}

impl Sum for Harm {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Harm::default(), |a, b| Harm {
            interruptions: a.interruptions + b.interruptions,
            kwh: a.kwh + b.kwh,
        })
    }
}

#[derive(Clone)]
pub(super) struct Fault<'a> {
    /// A section of the file, which manual switches may join to others.
    pub part: &'a Section,
    pub per_year: f64,
    pub repair_minutes: f64,
    pub switching_minutes: f64,
    /// What today's controllers make of it.
    pub outcome: &'a Outcome,
    /// The healthy sections of the file that no switching brings back.
    pub stranded: Vec<&'a Section>,
}

impl Fault<'_> {
    pub fn without_automation(&self) -> Harm {
        self.leaving(self.outcome, self.outcome.interrupted(), self.beyond_crews(|_| true), true)
    }

    pub fn after(&self, outcome: &Outcome) -> Harm {
        self.leaving(outcome, outcome.left_dark(), self.beyond_crews(|_| true), false)
    }

    /// If the controllers also brought back `more`.
    pub fn relieved_of(&self, more: Load, beyond_crews: Load) -> Harm {
        self.leaving(self.outcome, self.outcome.left_dark() - more, beyond_crews, false)
    }

    /// The load that waits for the repair.
    pub fn beyond_crews(&self, stays_stranded: impl Fn(&Section) -> bool) -> Load {
        let stranded = self.stranded.iter().filter(|it| stays_stranded(it));
        stranded.fold(Load::of(self.part), |sum, it| sum + Load::of(it))
    }

    /// The controllers leave `dark`, and a crew then brings back all but `beyond_crews`. Load that must wait for the
    /// rest to warm up waits as long after a crew's switching, if it is restored `by_hand`.
    fn leaving(&self, outcome: &Outcome, dark: Load, beyond_crews: Load, by_hand: bool) -> Harm {
        let spells = |load: Load, minutes: f64, times: f64| Harm {
            interruptions: Interruptions::of(load.customers as f64, minutes) * times,
            kwh: load.kw * minutes / 60.0 * times,
        };
        let late = outcome.restored_late.iter().fold(Load::default(), |sum, &(load, _)| sum + load);
        let (dark, start_minutes) = if by_hand { (dark - late, self.switching_minutes) } else { (dark, 0.0) };
        let steps = outcome.restored_late.iter().map(|&(load, minutes)| {
            spells(load, (start_minutes + minutes).min(self.repair_minutes), self.per_year)
        });
        let switched = dark - beyond_crews;
        [
            spells(outcome.interrupted() - dark - late, 0.0, self.per_year * outcome.trips as f64),
            spells(switched, self.switching_minutes, self.per_year),
            spells(dark - switched, self.repair_minutes, self.per_year),
        ]
        .into_iter()
        .chain(steps)
        .sum()
    }
}
