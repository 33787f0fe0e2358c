//! Stories that are aimed at Holds, all on one small grid. Random trouble seldom puts their steps in the order that matters.
//!
//! ```text
//! North -BA- a1 -A1- a2 -A2- a3 -A3- a4 -T- b1 -BB- South
//!            |X      |Y
//!            x       y -U- c1 -BC- East          T and U are open.
//! ```

mod dead_times;
mod deep;
mod missed_spells;
mod nested;
mod story;
mod turned;

use super::Profile;
use crate::Trial;
use rand_chacha::ChaCha8Rng;

/// What makes the story of a seed, if the profile is one of these.
pub fn teller(profile: Profile) -> Option<fn(u64, &mut ChaCha8Rng) -> Trial> {
    match profile {
        Profile::HeldLine => Some(nested::nested),
        Profile::DeadTimes => Some(dead_times::dead_times),
        Profile::MissedSpells => Some(missed_spells::missed_spells),
        Profile::TurnedLine => Some(turned::turned),
        Profile::DeepLine => Some(deep::deep),
        _ => None,
    }
}
