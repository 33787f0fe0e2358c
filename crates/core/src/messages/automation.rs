//! What switches tell each other of a feeder's automation setting, and of approvals.

use larkspur_grid::Key;
use larkspur_mesh::{Automation, OrderId, Stop};
use serde::{Deserialize, Serialize};

/// What a switch, and those below it, remember of the setting. A later variant is the better witness.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Remembered {
    Nothing,
    /// A tie's may be that of its other feeder, if it has not heard this one's since it started.
    ByTie(Automation),
    OnFeeder(Automation),
}

impl Remembered {
    pub fn rank(self) -> (u8, u8, Option<Stop>) {
        match self {
            Remembered::Nothing => (0, 0, None),
            Remembered::ByTie(setting) => (1, strictness(setting), setting.stop()),
            Remembered::OnFeeder(setting) => (2, strictness(setting), setting.stop()),
        }
    }
}

/// What a switch tells a section of its own setting, when the word from the breaker doesn't serve.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum OwnMode {
    #[default]
    Unsaid,
    /// It, or one below it, has been turned off by an order that the breaker has yet to hear of.
    StopToTell,
    /// Its setting may be an old copy's, and it asks for a witness.
    InDoubt,
    /// The answers of a switch that is sure of its own.
    On,
    Off,
    /// The breaker has heard of the stop that is told from below.
    StopHeard,
}

/// Of two settings, the one with more of this allows less, or lasts longer.
pub fn strictness(setting: Automation) -> u8 {
    match setting {
        Automation::On => 0,
        Automation::Stopped(..) => strictness(setting.beneath()).max(strictness(Automation::Off)),
        Automation::Off | Automation::OffUntold(_) | Automation::OffWithFleet => 1,
        Automation::AdviseWhileUnfit => 2,
        Automation::AdviseOnly | Automation::AdviseUntold(_) | Automation::Unset => 3,
    }
}

/// Why a feeder that is set to on only advises.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Unfit {
    /// This switch's relay is not fit for closing.
    Relay(Key),
    /// A relay below was not fit before a restart, and this switch has not been heard since.
    Unheard(Key),
}

/// What the wave carries of the order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Consent {
    pub order: OrderId,
    /// How long ago it was first asked. It is for no outage that is younger.
    pub age_ms: u32,
}

/// The word to go, from the switch that normally feeds a section.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Word {
    pub wave: u32,
    pub order: OrderId,
    /// The section is still in the outage that was approved. A member that has restarted can't tell that itself.
    pub is_same_outage: bool,
    /// Likewise, a bit for each member that last claimed a close on it.
    pub closers: u32,
}

/// What a switch tells the one above of its approval, so as to be told it again after a restart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Claim {
    /// This life has had no approval.
    #[default]
    Unknown,
    NoClose,
    /// The approval with this wave allows its close.
    Close(u32),
}
