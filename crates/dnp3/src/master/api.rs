//! What a master is told, and what it tells.

use crate::{Addresses, Control, Iin, Measurement, Noise, ParseError, Stamp, Status, Time};
use std::time::Duration;

#[derive(Clone, Copy, Debug)]
pub struct Config {
    pub addresses: Addresses,
    /// From one poll for events to the next. While events are waiting, polls follow each other at once.
    pub poll_period: Duration,
    /// From one read of every point's value to the next. One also follows each gap and each failure.
    pub integrity_period: Duration,
    /// How long each fragment of an answer may take. A full one takes 2.5 s at 9,600 baud.
    pub response_timeout: Duration,
    /// Send only reads and confirms. The restart bit then stays set, so every break in the answers counts as a restart.
    pub read_only: bool,
    pub stamps: StampBounds,
}

impl Config {
    pub fn new(addresses: Addresses) -> Config {
        Config {
            addresses,
            poll_period: Duration::from_millis(20),
            integrity_period: Duration::from_secs(10),
            response_timeout: Duration::from_secs(5),
            read_only: false,
            stamps: StampBounds {
                error: Duration::from_millis(20),
                report_delay: Duration::from_secs(1),
                drift_ppm: 200,
            },
        }
    }
}

/// What the stamps of binary and double-bit events are known to keep to. No standard bounds them: a bench must.
#[derive(Clone, Copy, Debug)]
pub struct StampBounds {
    /// How far a stamp may be from the outstation's clock at the change, either way.
    pub error: Duration,
    /// How long after a change its event may become readable.
    pub report_delay: Duration,
    /// How fast the two clocks may part, in parts for each million.
    pub drift_ppm: u32,
}

#[derive(Debug)]
pub enum Output {
    /// Save the report's gaps and events, then give the receipt to [`Master::saved`](super::Master::saved).
    Report(Report, Receipt),
    /// How the request that was submitted has ended. Each gets exactly one.
    Outcome(Outcome),
    /// An exchange has failed. The master starts afresh by itself, and never repeats a submitted request. After
    /// [`Error::NoAnswer`], drop a TCP connection, or the system may yet deliver an operate that was given up on.
    Failed(Error),
}

/// What one fragment from the outstation said.
#[derive(Debug, Default)]
pub struct Report {
    /// Each lasts from the start of this report until one that ends an integrity poll.
    pub gaps: Vec<Gap>,
    /// In the outstation's order, without those that had been reported already. An event with no stamp can't be told
    /// from its repeat, so it may come twice.
    pub events: Vec<Measurement>,
    /// How many events were left out as repeats.
    pub repeats: usize,
    /// The outstation keeps these events until they are confirmed.
    pub awaits_confirm: bool,
    /// Present values, from an integrity poll.
    pub values: Vec<Measurement>,
    pub iin: Iin,
    /// This is the end of an integrity poll that met no gap. It closes every gap that was told before.
    pub ends_integrity: bool,
    /// No gap is open, and every event that the outstation had queued by this time has now been reported.
    pub whole_until: Option<Time>,
}

/// Until it is given back, its report is not confirmed, and no request is sent.
#[derive(Debug)]
#[must_use = "the master waits for it"]
pub struct Receipt(pub(super) u64);

/// Why the events may not be the whole story. One gap may be told several times before it is closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Gap {
    /// IIN1.7 is set.
    #[error("the outstation has restarted")]
    Restart,
    /// IIN2.3 is set. Once it has stood over an empty queue, it counts only with 32 events or more in two polls.
    #[error("the outstation's event queue has overflowed")]
    Overflow,
    /// A stamp breaks the [`StampBounds`], or the master has set the clock. Stamps across it can't be compared.
    #[error("the outstation's clock has stepped, or an event came later than it should")]
    ClockStep,
    /// The rest of the fragment may hide events. It is not confirmed, so the outstation keeps them, except after
    /// [`Master::need_only`](super::Master::need_only).
    #[error("part of an answer can't be read: {0}")]
    Unreadable(ParseError),
    /// This outstation has sent events without asking for a confirm, so it won't repeat those that were lost.
    #[error("an answer was lost, and the outstation doesn't wait for its events to be confirmed")]
    AnswerLost,
    /// They are left out, as they would be after a lost confirm.
    #[error("a point's changes came again with the same stamp, and may be new ones")]
    MayBeRepeats,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Request {
    SelectAndOperate(Control),
    DirectOperate(Control),
    /// Class 0 alone, which takes no events. The values come in a report, and must fit one fragment.
    ReadValues,
    /// Group 0 variation 248.
    ReadSerialNumber,
    /// Group 50 variation 1.
    ReadClock,
    /// Makes the outstation's clock one that read `reads` at the time `at`.
    SetClock {
        reads: Stamp,
        at: Time,
        procedure: ClockProcedure,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClockProcedure {
    /// Function 24, which takes the line's delay for nothing.
    Lan,
    /// Function 23, which measures it.
    Serial,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The outstation took the control or the time. Only its points can show that anything has moved.
    Accepted,
    ValuesReported,
    SerialNumber(String),
    Clock(Stamp),
    /// The request has had no effect, and will have none.
    NotDone(Error),
    /// The operate or the time was sent, and may have taken effect.
    Unknown(Error),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The response timeout has passed. `noise` is what was heard instead.
    #[error("the outstation didn't answer{}", noise.map(|noise| format!(", but {noise}")).unwrap_or_default())]
    NoAnswer { noise: Option<Noise> },
    /// The line went down.
    #[error("the connection to the outstation was lost")]
    Disconnected,
    /// The outstation sent a challenge. Trying again won't help.
    #[error(
        "the outstation demands DNP3 Secure Authentication, which is not supported: turn it off for this master, and \
         protect the line with TLS or a cable of its own"
    )]
    SecureAuthentication,
    /// The answer's indications turn the request down.
    #[error("the outstation rejected function {function}: {iin}")]
    Rejected { function: u8, iin: Iin },
    /// The answer can't be parsed.
    #[error("the outstation's answer can't be read: {0}")]
    Unreadable(ParseError),
    /// The answer lacks the object that was asked for, or echoes another control than was sent.
    #[error("the outstation's answer doesn't match the request")]
    WrongAnswer,
    /// The control came back with a status other than success.
    #[error("the outstation answered the control with {0}")]
    Refused(Status),
    /// The request's time ran out while it waited its turn.
    #[error("the request could not be sent in time")]
    TooLate,
    /// [`Master::withdraw`](super::Master::withdraw) was called in time.
    #[error("the request was withdrawn")]
    Withdrawn,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SubmitError {
    /// The last request's outcome has not been taken yet.
    #[error("another request is under way")]
    Busy,
    /// The request would change the outstation, and [`Config::read_only`] is set.
    #[error("this master is read-only")]
    ReadOnly,
}
