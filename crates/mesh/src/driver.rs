//! What passes between a controller and its driver: the field program, the simulator or a model checker.

use crate::wire::FORMAT;
use crate::{Command, Incarnation, Motive, OrderId, Refusal, SensorFault};
use larkspur_grid::{CellIx, EdgeIx, Position};
use serde::{Deserialize, Serialize};
use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Boot {
    /// See [`crate::StoreState::era`].
    pub era: u16,
    /// Fresh and random. It also seeds the controller's staggering.
    pub incarnation: Incarnation,
    /// What [`Action::Watermark`] last stored, or 0.
    pub watermark: u64,
    /// The last entry of the operations log, if it has one.
    pub logged: Option<Entry>,
}

/// One line of the operations log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Entry {
    pub position: Position,
    pub version: u64,
}

/// Stands for one [`Action::Append`] until the driver hands it back. It can't be copied or made outside this crate.
#[derive(Debug, PartialEq, Eq)]
#[must_use]
pub struct SyncToken(pub(crate) Entry);

impl SyncToken {
    /// How many positions may wait for the log. It would keep no more than these anyway.
    pub const MAX_BEHIND: usize = 4096;

    pub fn entry(&self) -> Entry {
        self.0
    }
}

/// The driver carries these out in order.
#[derive(Debug, PartialEq, Eq)]
pub enum Action {
    Send {
        /// A place among the slice's peers.
        to: usize,
        bytes: Vec<u8>,
    },
    Command(Command),
    /// Store this in the switchgear, which outlasts the disk. It only rises, and comes before a poll's other actions.
    Watermark(u64),
    /// Append [`SyncToken::entry`] to the log, sync it, and hand the token back. One is out at a time.
    Append(SyncToken),
    Event(Event),
}

/// What a controller says for the trace.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    Ready,
    View {
        edge: EdgeIx,
        position: Position,
        version: u64,
    },
    /// Clients are now told "unknown" for a switch that had been shown.
    Unsure(EdgeIx),
    Ack(Entry),
    /// Why the move that follows is commanded.
    Moving(Motive),
    /// A close and an opening both came between two readings. Two entries follow for them.
    ClosedUnseen,
    Located(CellIx),
    Cleared(CellIx),
    /// One of its own sensors is found wrong, or, with false, right again.
    Sensor(SensorFault, bool),
    Refused(Vec<CellIx>, Refusal),
    /// The end of an order. It comes again if the order is repeated after its end.
    Served(OrderId, Result<(), Refusal>),
    Mark(&'static str),
    Warning(Warning),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Warning {
    #[error("neighbour {0:?} was provisioned from another revision of the grid")]
    OtherRevision(String),
    #[error(
        "neighbour {neighbour:?} speaks wire format {theirs} and this program speaks {FORMAT}, so each counts the \
         other as silent until both run the same release"
    )]
    OtherFormat { neighbour: String, theirs: u8 },
    #[error("neighbour {0:?} sends signals that this program can't read")]
    UnreadableSignal(String),
    #[error("a signal of {bytes} bytes for neighbour {neighbour:?} does not fit in a datagram")]
    SignalTooLarge { neighbour: String, bytes: usize },
    #[error("the operations log can't be written, so no operation is acknowledged")]
    LogFailed,
    #[error(
        "this controller has been bypassed, and moves nothing; stop it, or put it back with `ask unbypass`"
    )]
    Bypassed,
    #[error(
        "the bypassed controller {0:?} is running; check its switch, and stop it or put it back with `ask unbypass`"
    )]
    BypassedNeighbourRuns(String),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkHealth {
    /// The neighbour's incarnation, once the handshake has proved it.
    pub incarnation: Option<Incarnation>,
    pub silent: bool,
    /// How long ago the neighbour was last heard.
    pub quiet_for: Option<Duration>,
    pub other_revision: bool,
    /// Of the neighbour's last 64 datagrams.
    pub loss_percent: Option<u8>,
    pub round_trip: Option<Duration>,
    /// It loses so much or takes so long that healing over it would be late.
    pub is_poor: bool,
}
