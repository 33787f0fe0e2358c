//! What an outstation is told, and what it tells.

use crate::{Action, Addresses, Class, Control, Flags, Kind, Noise, ParseError, PointId, Status, Value};
use std::time::Duration;

#[derive(Clone, Debug)]
pub struct Config {
    pub addresses: Addresses,
    /// Each connection's first frame gives the master's address, so masters needn't be listed. It is off because on a
    /// shared serial line that frame could be anyone's. Turn it on for TCP. See journal/scada-in-two-protocols.md.
    pub any_master: bool,
    /// Past this, a class loses its oldest event. Give measurements a class of their own, so as not to crowd out a trip.
    pub events_per_class: usize,
    /// The longest response fragment, from 249 to 2,048 bytes.
    pub fragment_bytes: usize,
    pub confirm_timeout: Duration,
    /// How long after its select an operate may come.
    pub select_timeout: Duration,
    /// A read that comes sooner than this after the last one waits. It bounds the work that a master can cause.
    pub read_spacing: Duration,
    /// Lets a master turn on unsolicited responses, which save it half its poll period on each event. It is off
    /// because a master that doesn't expect them must still confirm the first. See journal/dnp3.md.
    pub unsolicited: bool,
    /// Takes an operate with no select. It is off so that no single message moves a switch. Turn it on for a master
    /// that can't select. See journal/dnp3.md.
    pub direct_operate: bool,
    /// Served as group 0 variation 248. It may have up to 200 bytes.
    pub serial_number: Option<String>,
}

impl Config {
    pub fn new(addresses: Addresses) -> Config {
        Config {
            addresses,
            any_master: false,
            events_per_class: 10_000,
            fragment_bytes: crate::wire::MAX_FRAGMENT,
            confirm_timeout: Duration::from_secs(5),
            select_timeout: Duration::from_secs(10),
            read_spacing: Duration::from_millis(5),
            unsolicited: false,
            direct_operate: false,
            serial_number: None,
        }
    }
}

/// A point, and its value at the start. Controls are taken for the indexes of the binary outputs.
#[derive(Clone, Copy, Debug)]
pub struct Point {
    pub index: u16,
    pub value: Value,
    pub flags: Flags,
    /// With none, its changes make no events.
    pub class: Option<Class>,
    /// How its events are sent if the master names no variation.
    pub event_variation: u8,
}

impl Point {
    /// Its events are as every level 2 master takes them: a state has a stamp, and a number has 32 bits and none.
    pub fn new(index: u16, value: Value, flags: Flags, class: Option<Class>) -> Point {
        let is_state = matches!(value.kind(), Kind::Binary | Kind::DoubleBit | Kind::BinaryOutput);
        Point { index, value, flags, class, event_variation: if is_state { 2 } else { 1 } }
    }
}

/// What a connection may do. Decide it by certificate or IP address.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rights {
    Read,
    Command,
}

/// Every control that is heard comes out as a command or a refusal, so that it can be logged.
#[derive(Debug)]
pub enum Output {
    /// Judge the command, and give the ticket to [`Outstation::answer`](super::Outstation::answer).
    Command(Command, Ticket),
    /// The master has sent its link's status, after the commands that came out before this.
    LinkStatus,
    /// The outstation has turned a request down by itself.
    Refused(Refusal),
    /// Something on the line was thrown away.
    Noise(Noise),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Command {
    pub stage: Stage,
    pub index: u16,
    pub action: Action,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// Say whether it would be done, and do nothing.
    Select,
    /// It matches the select just before it.
    Operate,
    DirectOperate,
}

/// Ties an answer to its command.
#[derive(Debug)]
#[must_use = "the master waits for the answer"]
pub struct Ticket {
    pub(super) number: u64,
    pub(super) first_unconfirmed: [u64; 3],
}

impl Ticket {
    /// When it sent the command, the master had confirmed this class's events before this one.
    pub fn first_unconfirmed(&self, class: Class) -> u64 {
        self.first_unconfirmed[class as usize]
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// A control was answered with this status, and nothing was done.
    #[error("control code {:#04x} for output {} was answered with {status}", control.code, control.index)]
    Control { control: Control, status: Status },
    /// The function is not served. Restarts, freezes, setting the time and controls with no answer are among these.
    #[error("function {0} is not supported")]
    Function(u8),
    /// The request can't be parsed, or names an object that is not served.
    #[error("a request can't be served: {0}")]
    Request(ParseError),
    /// A read names a point that doesn't exist.
    #[error("a read asks for indexes that group {group} doesn't have")]
    NoSuchPoint { group: u8 },
    /// A read names the same points again and again.
    #[error("a read asks for more values than twice the number of points")]
    ReadTooLarge,
    /// A write would set the restart bit, or touch another indication.
    #[error("of the internal indications, only the restart bit can be written, and only to clear it")]
    Indication,
    /// The master began Secure Authentication.
    #[error(
        "the master demands DNP3 Secure Authentication, which is not supported: turn it off, and use TLS"
    )]
    SecureAuthentication,
    /// A frame was sent to all stations. None is obeyed.
    #[error("broadcasts are not obeyed")]
    Broadcast,
}

impl From<ParseError> for Refusal {
    fn from(flaw: ParseError) -> Refusal {
        match flaw {
            ParseError::SecureAuthentication => Refusal::SecureAuthentication,
            _ => Refusal::Request(flaw),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ConfigError {
    /// Two points have one kind and index.
    #[error("{0} is listed twice")]
    Duplicate(PointId),
    /// [`Point::event_variation`] is not one of its kind's.
    #[error("the events of {0} can't have variation {1}")]
    EventVariation(PointId, u8),
    /// [`Config::fragment_bytes`] is out of range.
    #[error("a fragment must hold from 249 to 2,048 bytes, not {0}")]
    FragmentSize(usize),
    /// [`Config::events_per_class`] is zero.
    #[error("each class must keep at least one event")]
    NoRoomForEvents,
    /// [`Config::serial_number`] wouldn't fit the smallest fragment.
    #[error("the serial number is over 200 bytes")]
    LongSerialNumber,
}

/// An update names a point that the outstation was not made with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("there is no {0}")]
pub struct NoSuchPoint(pub PointId);
