//! What a point map needs of one protocol's points.

use crate::relay::Power;
use larkspur_switchgear::Watts;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Status,
    Counter,
    Measurement,
    Control,
}

/// Which way power flows when its number is above 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Way {
    TowardsLoad,
    TowardsSource,
}

/// A program that writes JSON puts null for a number that it doesn't have, and 1 would be a guess.
pub fn never_null<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<f64>, D::Error> {
    f64::deserialize(deserializer).map(Some)
}

/// Where one value lies in a relay, and how it is coded.
pub trait MapPoint: Copy + DeserializeOwned {
    /// What one poll read.
    type Image;

    /// Whether its relays must count their voltages' changes, their openings and their trips.
    const NEEDS_COUNTERS: bool;

    /// Says what keeps it from playing that role.
    fn check(&self, role: Role) -> Result<(), String>;

    /// Whether the two can't both be where they are.
    fn clashes(&self, role: Role, other: &Self, other_role: Role) -> bool;

    fn is_inverted(&self) -> bool;

    fn positive(&self) -> Option<Way>;

    /// The low 16 bits.
    fn counter(&self, image: &Self::Image) -> u16;

    fn status(&self, image: &Self::Image) -> bool;

    /// It is scaled. None if the relay says that it is not available.
    fn number(&self, image: &Self::Image) -> Option<f64>;

    /// Its size whatever its sign, rounded down.
    fn measurement(&self, image: &Self::Image) -> Option<u32> {
        self.number(image).map(|number| number.abs() as u32)
    }

    /// For a point in kW.
    fn power(&self, image: &Self::Image) -> Option<Power> {
        let watts = Watts::from_kw(self.number(image)?);
        Some(match self.positive() {
            Some(Way::TowardsLoad) => Power::TowardsLoad(watts),
            Some(Way::TowardsSource) => Power::TowardsLoad(-watts),
            None => Power::EitherWay(watts),
        })
    }
}

/// Each field has its name, whether it is given, and whether it may be.
pub fn check_fields(fields: &[(&str, bool, bool)]) -> Result<(), String> {
    match fields.iter().find(|(_, given, allowed)| *given && !allowed) {
        Some((name, ..)) => Err(format!("`{name}` has no meaning for this point")),
        None => Ok(()),
    }
}
