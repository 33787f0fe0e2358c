//! Something that a dispatcher should know of, and its coming and going.

use crate::inquiry::TagRow;
use crate::inquiry::text::plain;
use jiff::Timestamp;
use larkspur_grid::{Grid, Position, Reason};
use serde::Serialize;
use std::fmt;

/// In the order in which they are listed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Parallel,
    Loop,
    LineOpen,
    SensorFailed,
    RecloseBlocked,
    WrongGroup,
    BatteryLow,
    SwitchStuck,
    SourceOff,
    Advice,
    Faulted,
    Suspect,
    /// Protection has tripped, and a silent controller keeps the fault from being located.
    PossibleFault,
    Dark,
    /// Nothing shows whether it is live, or how a switch stands whose controller answers.
    Unknown,
    TagUnconfirmed,
    Tagged,
    Held,
    /// Holders have stopped its automation.
    Stopped,
    OffNormal,
    /// It is fed backwards, in the settings group for that.
    Reversed,
    /// A switch inside it or on its edge has lost its controller, so only a crew can see or move it.
    Bypassed,
    Silent,
    NotReady,
    Behind,
}

impl Kind {
    pub fn is_alarm(self) -> bool {
        self <= Kind::SourceOff
    }

    pub fn title(self) -> &'static str {
        match self {
            Kind::Parallel => "Sources in parallel",
            Kind::Loop => "Closed loop",
            Kind::LineOpen => "Break in the line",
            Kind::SensorFailed => "Failed sensor",
            Kind::RecloseBlocked => "Reclosing blocked",
            Kind::WrongGroup => "Wrong settings group",
            Kind::BatteryLow => "Low battery",
            Kind::SwitchStuck => "Stuck switch",
            Kind::SourceOff => "Source lost",
            Kind::Advice => "Waiting for approval",
            Kind::Faulted => "Faulted",
            Kind::Suspect => "Suspect",
            Kind::PossibleFault => "Possible fault",
            Kind::Dark => "Dark",
            Kind::Unknown => "State unknown",
            Kind::TagUnconfirmed => "Tag not confirmed",
            Kind::Tagged => "Tagged",
            Kind::Held => "Held",
            Kind::Stopped => "Stopped",
            Kind::OffNormal => "Off normal",
            Kind::Reversed => "Fed backwards",
            Kind::Bypassed => "Bypassed switch",
            Kind::Silent => "Silent",
            Kind::NotReady => "Not ready to heal",
            Kind::Behind => "Behind the grid",
        }
    }
}

/// By the grid's numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Subject {
    Source(usize),
    Section(usize),
    Switch(usize),
    /// By its breaker.
    Feeder(usize),
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Condition {
    pub kind: Kind,
    pub alarm: bool,
    #[serde(skip)]
    pub subject: Subject,
    /// `source`, `section`, `switch` or `feeder`.
    pub of: &'static str,
    pub id: String,
    /// False once those who could tell have fallen silent. It is then only the last word.
    pub known: bool,
    pub detail: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reason: Option<Reason>,
    /// The switches where a tag hangs, that make a parallel, that are bypassed, that keep a feeder from healing or a fault
    /// from being located, or that still hear a silent controller.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub switches: Vec<String>,
    /// Each holder's tag.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub tags: Vec<TagRow>,
    #[serde(flatten)]
    pub load: Option<Load>,
}

/// Of a section, as it is planned.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Load {
    /// The breaker that normally feeds it.
    pub feeder: String,
    pub kw: f64,
    pub customers: u32,
}

impl Condition {
    pub fn new(grid: &Grid, kind: Kind, subject: Subject, detail: impl Into<String>) -> Self {
        let (of, id, load) = match subject {
            Subject::Source(source) => ("source", &grid.sources()[source].id, None),
            Subject::Switch(switch) => ("switch", &grid.switches()[switch].id, None),
            Subject::Feeder(breaker) => ("feeder", &grid.switches()[breaker].id, None),
            Subject::Section(index) => {
                let feeder = grid.switches()[grid.feeders()[grid.feeder_of(index)].breaker].id.clone();
                let section = &grid.sections()[index];
                (
                    "section",
                    &section.id,
                    Some(Load { feeder, kw: section.load_kw, customers: section.customers }),
                )
            }
        };
        let (alarm, id, detail) = (kind.is_alarm(), id.clone(), detail.into());
        Self {
            kind,
            alarm,
            subject,
            of,
            id,
            known: true,
            detail,
            reason: None,
            switches: Vec::new(),
            tags: Vec::new(),
            load,
        }
    }

    /// The detail, marked if it is only the last word.
    pub fn sentence(&self) -> String {
        if self.known {
            self.detail.clone()
        } else {
            format!("NOT KNOWN NOW. The last word: {}", self.detail)
        }
    }
}

impl fmt::Display for Load {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.customers {
            0 => write!(f, "{:.0} kW", self.kw),
            1 => write!(f, "{:.0} kW, 1 customer", self.kw),
            customers => write!(f, "{:.0} kW, {customers} customers", self.kw),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Event {
    /// When the watcher learned of it.
    pub at: Timestamp,
    #[serde(flatten)]
    pub turn: Turn,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Turn {
    /// It stood when the watch began.
    Found(Condition),
    /// All that stood has been told.
    Watching,
    Raised(Condition),
    Changed(Condition),
    /// It may or may not have ended.
    Unknown(Condition),
    Ended(Condition),
    Moved {
        id: String,
        position: Position,
    },
}

impl fmt::Display for Turn {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Turn::Watching => write!(f, "Watching for changes."),
            Turn::Moved { id, position: Position::Open } => write!(f, "{id} opens"),
            Turn::Moved { id, position: Position::Closed } => write!(f, "{id} closes"),
            Turn::Ended(it) if it.kind == Kind::Dark => write!(f, "{} has supply again", it.id),
            Turn::Ended(it) => write!(f, "Ended at {}: {}", it.id, it.kind.title().to_lowercase()),
            Turn::Found(it) | Turn::Raised(it) | Turn::Changed(it) | Turn::Unknown(it) => {
                let load = it.load.as_ref().map(|load| format!(" ({load})")).unwrap_or_default();
                write!(f, "{}: {}{load}. {}", it.kind.title(), it.id, it.sentence())
            }
        }
    }
}

impl fmt::Display for Event {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:.3}  {}", self.at, plain(&self.turn.to_string()))
    }
}
