use larkspur_grid::Reason;
use larkspur_scenario::Request;
use serde::Serialize;
use std::collections::BTreeMap;

/// A report finds a verdict by its promise's number, so the enum and `ALL` must be in one order.
macro_rules! promises {
    ($($(#[$doc:meta])* $promise:ident $title:literal,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
        #[serde(rename_all = "snake_case")]
        pub enum Promise {
            $($(#[$doc])* $promise),*
        }

        impl Promise {
            pub const ALL: [Promise; [$($title),*].len()] = [$(Promise::$promise),*];

            pub fn title(self) -> &'static str {
                match self {
                    $(Promise::$promise => $title),*
                }
            }
        }
    };
}

promises! {
    OneSource "One source",
    NoCloseOntoFault "No close onto a fault",
    RightVerdicts "Right verdicts",
    Capacity "Capacity",
    VoltageAndPhases "Voltage and phases",
    Switchgear "Switchgear",
    NoHunting "No hunting",
    Holds "Holds",
    RideThrough "Ride-through",
    TrueAnswers "True answers",
    Durable "Durable",
    OwnSwitch "Own switch",
    Versions "Versions",
    Locate "Locate",
    Isolate "Isolate",
    Relieve "Relieve",
    Agree "Agree",
    Restore "Restore",
    Refuse "Refuse",
    Operator "Operator",
    Restart "Restart",
    /// The harness's own rules.
    Harness "Harness",
}

impl Promise {
    /// A deadline, as against a promise that holds whatever fails.
    pub fn is_deadline(self) -> bool {
        (Promise::Locate..=Promise::Restart).contains(&self)
    }
}

/// Why a promise's conditions did not hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Excuse {
    HarshNetwork,
    SlowSwitch,
    SlowLink,
    LostFiveTimes,
    ControllerDown,
    LinkCut,
    DataDiffers,
    DiskTrouble,
    Jammed,
    Held,
    NoPath,
    NoCapacity,
    LowVoltage,
    PathTooLong,
    PathCameLate,
    Superseded,
    RunEnded,
    HiddenFault,
    CommandedBefore,
    RepairNotHeard,
    FalseReport,
    CurrentJustBegan,
    SearchGaveUp,
    CapacityReserved,
    NoFeeder,
    StillWaiting,
    EvidenceLost,
    WrongFlag,
    LikeAWrongFlag,
    SensorFailed,
    UnsensedPart,
    JustAfterATrip,
    NewHold,
    LiveUnseen,
    OtherCause,
    NewsKeptAway,
    Presumed,
}

impl Excuse {
    pub fn phrase(self) -> &'static str {
        match self {
            Excuse::HarshNetwork => "the network was worse than the deadlines allow for",
            Excuse::SlowSwitch => "a switch takes over 1 s to move",
            Excuse::SlowLink => "a slow link was on the way",
            Excuse::LostFiveTimes => "a message was lost five times running",
            Excuse::ControllerDown => "a controller was down",
            Excuse::LinkCut => "a link was cut or lossy",
            Excuse::DataDiffers => "controllers were provisioned with different data",
            Excuse::DiskTrouble => "a disk was slow or full",
            Excuse::Jammed => "a switch was jammed",
            Excuse::Held => "a hold was in the way",
            Excuse::NoPath => "there was no healthy path",
            Excuse::NoCapacity => "no path had the capacity",
            Excuse::LowVoltage => "no path kept the voltage up",
            Excuse::PathTooLong => "the way was too long",
            Excuse::PathCameLate => "no one path lasted the whole time",
            Excuse::Superseded => "a later event overtook it",
            Excuse::RunEnded => "the run ended first",
            Excuse::HiddenFault => "the fault had never drawn current",
            Excuse::CommandedBefore => "the close was already under way",
            Excuse::FalseReport => "an operator reported a repair that had not been made",
            Excuse::RepairNotHeard => "the repair had not been heard",
            Excuse::CurrentJustBegan => "the controller could not yet see the current",
            Excuse::SearchGaveUp => "there were too many paths to try",
            Excuse::CapacityReserved => "the capacity may have been promised to a silent controller",
            Excuse::StillWaiting => "protection was reclosing, or the ride-through had not ended",
            Excuse::EvidenceLost => "a lost disk or store took the evidence of why it went dark",
            Excuse::WrongFlag => "a flag was wrong",
            Excuse::LikeAWrongFlag => "a second fault looked just like a blind switch's second close",
            Excuse::SensorFailed => "a sensor beside it had failed",
            Excuse::UnsensedPart => "a second fault could have been behind a manual switch",
            Excuse::JustAfterATrip => "the opening could as well have come just after a trip",
            Excuse::NewHold => "the hold or tag darkened nothing, and was under 2 s old",
            Excuse::LiveUnseen => "a closed switch on live line showed neither voltage nor load current",
            Excuse::OtherCause => "an order, a fault or a failure accounts for it",
            Excuse::NewsKeptAway => "the reason had held, and word of the change was slow",
            Excuse::Presumed => "the reason was given as presumed, and its remedy ended it in a replay",
            Excuse::NoFeeder => "the breaker is normally open, and heads no feeder",
        }
    }
}

/// Each case of a promise is counted once: as held, broken or excused.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Verdict {
    pub promise: Promise,
    pub held: u64,
    pub broken: u64,
    /// How many of the broken cases are [`Violation::late`].
    pub late: u64,
    pub excused: BTreeMap<Excuse, u64>,
}

impl Verdict {
    pub(super) fn new(promise: Promise) -> Verdict {
        Verdict { promise, held: 0, broken: 0, late: 0, excused: BTreeMap::new() }
    }

    pub fn excused_total(&self) -> u64 {
        self.excused.values().sum()
    }

    pub(super) fn pool(&mut self, other: &Verdict) {
        self.held += other.held;
        self.broken += other.broken;
        self.late += other.late;
        for (&excuse, count) in &other.excused {
            *self.excused.entry(excuse).or_default() += count;
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Violation {
    pub promise: Promise,
    pub t_ms: f64,
    /// What happened, with the ids.
    pub sentence: String,
    /// Slowness alone can explain it: a deadline was missed.
    pub late: bool,
    /// It is a reason that was given as presumed. That holds if its remedy ends it, which no trace can show.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub presumed: Option<Presumed>,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Presumed {
    /// The dark section's id, or that of the switch which took the order.
    pub place: String,
    /// The order that was refused, with when it was given.
    #[serde(skip)]
    pub order: Option<(Request, f64)>,
    pub reason: Reason,
    /// The one cause that is presumed, where the refusal gave two.
    pub detail: String,
}
