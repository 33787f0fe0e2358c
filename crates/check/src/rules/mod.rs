//! The promises, a few to a module.

pub mod agree;
pub mod bans;

pub mod durable;
pub mod electrical;
pub mod faults;
pub mod flags;
pub mod grounds;
pub mod harness;
pub mod holds;
pub mod hunting;
pub mod operator;
pub mod orders;
pub mod other_load;
pub mod overload;
pub mod reasons;
pub mod refuse;
pub mod relay_tags;
pub mod request;
pub mod request_safety;
pub mod reserve;
pub mod restart;
pub mod restore;
pub mod ride_through;
pub mod routes;
pub mod stores;
pub mod true_answers;
pub mod views;

use larkspur_grid::Position;

/// How long word of anything may take to get about: the time allowed for agreeing.
pub(crate) const HEARING_MS: f64 = 2_000.0;
/// The longest ordinary delay of a link.
const HOP_MS: f64 = 100.0;

fn word(position: Position) -> &'static str {
    match position {
        Position::Open => "open",
        Position::Closed => "closed",
    }
}
