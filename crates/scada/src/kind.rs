//! What a point can tell or do, whatever the protocol.

use larkspur_grid::{Key, Label, Position};
use larkspur_operator::watch::Termination;
use larkspur_operator::{fleet, watch};
use serde::Serialize;
use std::collections::BTreeMap;
use std::sync::LazyLock;

/// One thing that is told of, or done to, the switch, section or source with this key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Point {
    pub of: Key,
    pub kind: Kind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Watched(watch::Kind),
    /// Half of a position, for a protocol that has no double points.
    Contact(Position),
    /// A condition of `ask status`.
    Condition(fleet::Kind),
    /// The tag of the master's own holder is in force. Each master is served its [`Kind::TagOf`] here.
    OwnTag,
    TagOf(Label),
    /// The same for a stop of a breaker's feeder.
    OwnStop,
    StopOf(Label),
    /// A stop blocks the feeder's reclosing, and every recloser has confirmed that.
    NoReclose,
    Control(Verb),
    /// A [`Progress`].
    Outcome(Verb),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Verb {
    Command,
    Release,
    Automation,
    Advise,
    Approve,
    Normalize,
    Tag,
    Repaired,
    Stop,
    StopReclosing,
}

/// Of a control's last command.
#[derive(Clone, Copy)]
pub enum Progress {
    NoneGiven,
    UnderWay,
    Done,
    Refused,
    Unknown,
}

impl From<Termination> for Progress {
    fn from(termination: Termination) -> Self {
        match termination {
            Termination::Done => Progress::Done,
            Termination::Refused => Progress::Refused,
            Termination::Unknown => Progress::Unknown,
        }
    }
}

impl Point {
    /// The row of the point list that serves it.
    pub fn as_listed(self) -> Point {
        match self.kind {
            Kind::TagOf(_) => Point { kind: Kind::OwnTag, ..self },
            Kind::StopOf(_) => Point { kind: Kind::OwnStop, ..self },
            _ => self,
        }
    }

    /// What a master with this holder is served at a row of the list.
    pub fn as_served_to(self, holder: Label) -> Point {
        match self.kind {
            Kind::OwnTag => Point { kind: Kind::TagOf(holder), ..self },
            Kind::OwnStop => Point { kind: Kind::StopOf(holder), ..self },
            _ => self,
        }
    }
}

/// The shape of a point's value.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Form {
    Single,
    Double,
    Code,
    Measurement,
}

impl Verb {
    pub const OF_SWITCH: [Verb; 2] = [Verb::Command, Verb::Release];
    pub const OF_BREAKER: [Verb; 4] = [Verb::Automation, Verb::Advise, Verb::Approve, Verb::Normalize];
    pub const OF_SECTION: [Verb; 2] = [Verb::Tag, Verb::Repaired];

    pub const OF_STOPS: [Verb; 2] = [Verb::Stop, Verb::StopReclosing];

    /// It acts in the name of its master's holder.
    pub fn has_holder(self) -> bool {
        matches!(self, Verb::Tag | Verb::Stop | Verb::StopReclosing)
    }

    /// Any other does one thing, and takes only "on".
    pub fn has_off(self) -> bool {
        matches!(self, Verb::Command | Verb::Automation | Verb::Tag | Verb::Stop)
    }
}

impl Kind {
    pub const POSITION: Kind = Kind::Watched(watch::Kind::Position);
    pub const CURRENT: Kind = Kind::Watched(watch::Kind::Current);
    pub const CONTACTS: [Kind; 2] = [Kind::Contact(Position::Closed), Kind::Contact(Position::Open)];

    /// A failed sensor and a low battery are watched.
    pub const OF_SWITCH: [fleet::Kind; 3] =
        [fleet::Kind::Silent, fleet::Kind::SwitchStuck, fleet::Kind::RecloseBlocked];
    pub const OF_TIE: [fleet::Kind; 2] = [fleet::Kind::Parallel, fleet::Kind::Loop];
    pub const OF_BREAKER: [fleet::Kind; 1] = [fleet::Kind::NotReady];
    pub const OF_SECTION: [fleet::Kind; 3] =
        [fleet::Kind::LineOpen, fleet::Kind::Advice, fleet::Kind::Suspect];
    pub const OF_STOPS: [Kind; 3] = [Kind::Condition(fleet::Kind::Stopped), Kind::OwnStop, Kind::NoReclose];
    pub const OF_SOURCE: [fleet::Kind; 1] = [fleet::Kind::SourceOff];

    pub fn all() -> impl Iterator<Item = Kind> {
        let watched =
            [&watch::Kind::OF_SWITCH[..], &watch::Kind::OF_SECTION, &[watch::Kind::EventsLost]].concat();
        let conditions =
            [&Kind::OF_SWITCH[..], &Kind::OF_TIE, &Kind::OF_BREAKER, &Kind::OF_SECTION, &Kind::OF_SOURCE]
                .concat();
        let verbs = [&Verb::OF_SWITCH[..], &Verb::OF_BREAKER, &Verb::OF_SECTION, &Verb::OF_STOPS].concat();
        (watched.into_iter().map(Kind::from))
            .chain(conditions.into_iter().map(Kind::Condition))
            .chain(verbs.into_iter().flat_map(|verb| [Kind::Control(verb), Kind::Outcome(verb)]))
            .chain(Kind::CONTACTS)
            .chain([Kind::OwnTag])
            .chain(Kind::OF_STOPS)
    }

    pub fn named(name: &str) -> Option<Kind> {
        static KINDS: LazyLock<BTreeMap<String, Kind>> =
            LazyLock::new(|| Kind::all().map(|kind| (kind.name(), kind)).collect());
        KINDS.get(name).copied()
    }

    /// Only the masters with this holder are told of it.
    pub fn holder(self) -> Option<Label> {
        if let Kind::TagOf(holder) | Kind::StopOf(holder) = self { Some(holder) } else { None }
    }

    /// As the point list has it.
    pub fn name(self) -> String {
        fn word(it: impl Serialize) -> String {
            serde_json::json!(it).as_str().expect("it is a name").to_owned()
        }
        match self {
            Kind::Watched(kind) => word(kind),
            Kind::Contact(position) => word(position),
            // `reclose_blocked` is the relay's state, which a tag sets too.
            Kind::Condition(fleet::Kind::RecloseBlocked) => "reclose_alarm".into(),
            Kind::Condition(kind) => word(kind),
            Kind::OwnTag | Kind::TagOf(_) => "own_tag".into(),
            Kind::OwnStop | Kind::StopOf(_) => "own_stop".into(),
            Kind::NoReclose => "no_reclose".into(),
            Kind::Control(verb) => word(verb),
            Kind::Outcome(verb) => word(verb) + "_outcome",
        }
    }

    /// None for a control, which has no value.
    pub fn form(self) -> Option<Form> {
        match self {
            Kind::Control(_) => None,
            Kind::POSITION => Some(Form::Double),
            Kind::CURRENT => Some(Form::Measurement),
            Kind::Watched(watch::Kind::Refusal) | Kind::Outcome(_) => Some(Form::Code),
            _ => Some(Form::Single),
        }
    }
}

impl From<watch::Kind> for Kind {
    fn from(kind: watch::Kind) -> Kind {
        if kind == watch::Kind::Command { Kind::Control(Verb::Command) } else { Kind::Watched(kind) }
    }
}
