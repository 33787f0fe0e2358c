//! What stands between each controller and its switch in a simulated run.

use clap::ValueEnum;
use larkspur_grid::{Grid, Kind};
use larkspur_scenario::{Action, Event, Scenario};
use std::fmt;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Switchgear {
    /// A driver, on a relay that reports within `skew_ms`, and stamps its log up to `stamp_ms` late.
    Relays { skew_ms: u8, stamp_ms: u8 },
    /// It tells everything at once. None can be bought, so it serves only to show what the relays cost.
    Ideal,
}

impl Switchgear {
    /// The ordinary relay's. See journal/the-ordinary-relay.md.
    pub const SKEW_MS: u8 = 100;
    pub const STAMP_MS: u8 = 35;

    pub(crate) fn put_into(self, scenario: &mut Scenario) {
        (scenario.skew_ms, scenario.stamp_ms) = match self {
            Switchgear::Relays { skew_ms, stamp_ms } => (Some(skew_ms.into()), Some(stamp_ms.into())),
            Switchgear::Ideal => (None, None),
        };
    }
}

impl Default for Switchgear {
    fn default() -> Self {
        Switchgear::Relays { skew_ms: Self::SKEW_MS, stamp_ms: Self::STAMP_MS }
    }
}

impl fmt::Display for Switchgear {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Switchgear::Relays { skew_ms, stamp_ms } => {
                write!(
                    formatter,
                    "behind relays that report within {skew_ms} ms and stamp within {stamp_ms} ms"
                )
            }
            Switchgear::Ideal => formatter.write_str("with ideal switchgear"),
        }
    }
}

/// The switches that sense voltage only on the side of their normal supply. A tie senses its first end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum OneSided {
    /// Each breaker senses only its bus
    Breakers,
    /// Each load-break switch too, ties included
    Switches,
}

impl OneSided {
    /// The controllers have taken in what they lack by then.
    pub(crate) const KNOWN_BY_MS: f64 = 3000.0;

    /// A driver shows a sensor that its relay lacks as one that has failed.
    pub(crate) fn events(self, grid: &Grid) -> Vec<Event> {
        let lack = |switch: usize| {
            let kind = grid.switches()[switch].kind;
            let is_one_sided = kind == Kind::Breaker || (kind == Kind::Switch && self == OneSided::Switches);
            let sections = grid.ends(switch).into_iter().filter_map(|end| end.section());
            let section = sections.max_by_key(|&section| grid.normal_branch(section).switch == switch)?;
            is_one_sided.then_some(Event::at(0.0, Action::DeadVoltageSensor { switch, section, known: true }))
        };
        (0..grid.switches().len()).filter_map(lack).collect()
    }
}
