//! What the driver needs of a relay, whatever protocol reaches it.

use crate::error::Failure;
use crate::lease::Lease;
use crate::sample::Sample;
use larkspur_grid::{Edge, InputError, Position};
use larkspur_mesh::Time;
use std::fmt::Display;
use std::time::Duration;

/// The most that one of a relay's points may lag another.
pub const MOST_SKEW: Duration = Duration::from_millis(100);

/// The way to one relay. It is displayed as its address.
pub trait Connect: Display {
    type Relay: Relay;

    /// Reads the point map, and checks that it serves this switch. It comes first, and again after each provisioning.
    fn read_model(&mut self, switch: &Edge) -> Result<Model, InputError>;

    /// The connection renews the lease with each answer.
    fn connect(&self) -> Result<(Self::Relay, Lease), Failure>;
}

/// One connection to a relay.
pub trait Relay {
    fn poll(&mut self) -> Result<Look, Failure>;

    /// A control that the map lacks is one that this relay doesn't need. In local mode a relay may refuse in any way.
    fn write(&mut self, control: Control, is_local: bool) -> Result<Answer, Failure>;

    /// Whether the control holds the value that is written to it. None if that can't be told.
    fn read_back(&mut self, control: Control) -> Result<Option<bool>, Failure>;
}

/// What a point map says of its model of relay.
#[derive(Clone, Debug)]
pub struct Model {
    pub name: String,
    /// The most that one of its points lags another.
    pub skew: Duration,
    /// Its counters keep their values when it restarts.
    pub counters_outlast_restart: bool,
    pub can_block_reclosing: bool,
}

/// One poll, and when its first request was sent and its last answered.
#[derive(Clone, Copy, Debug)]
pub struct Look {
    pub polled: Polled,
    pub began: Time,
    pub ended: Time,
}

/// One poll: the sample, and what changes all the time.
#[derive(Clone, Copy, Debug, Default)]
pub struct Polled {
    pub sample: Sample,
    pub heartbeat: u16,
    pub amps: Option<u32>,
    pub kw: Option<u32>,
    pub reclosing_blocked: Option<bool>,
}

impl Polled {
    pub(crate) fn is_loaded(&self) -> bool {
        self.amps > Some(0) || self.kw > Some(0)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Control {
    Move(Position),
    ResetFlags,
    BlockReclosing(bool),
}

impl Control {
    /// Its name in a point map.
    pub fn name(self) -> &'static str {
        match self {
            Control::Move(Position::Open) => "do_open",
            Control::Move(Position::Closed) => "do_close",
            Control::ResetFlags => "reset_flags",
            Control::BlockReclosing(true) => "block_reclosing",
            Control::BlockReclosing(false) => "allow_reclosing",
        }
    }
}

/// What a relay says to a control.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answer {
    Taken,
    Refused,
    /// It tried, and may have got some way.
    Failed,
    /// It may act on it or not.
    Unsure,
}
