//! Why a switch can't be moved, by its own word.

use larkspur_mesh::Refusal;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Jam {
    DidNotMove,
    Overdue,
    WasOverdue,
    LocalMode,
    UnreadSupply,
    /// The same, where an open manual switch may have cut its supply off.
    UnreadBehindManual,
    /// A move from before its controller started. It may have ended unrecorded, and only a neighbour have handed it back.
    OverdueFromBefore,
}

impl Jam {
    pub fn is_overdue(self) -> bool {
        matches!(self, Jam::Overdue | Jam::OverdueFromBefore)
    }

    pub fn sentence(self, switch: impl std::fmt::Display) -> String {
        match self {
            Jam::DidNotMove => format!("{switch} did not move when it was commanded."),
            Jam::Overdue => format!("A move of {switch} is overdue. Pull its handle if it doesn't finish."),
            Jam::OverdueFromBefore => format!(
                "A move of {switch} is overdue, or word of its end was lost in a restart. {} that it will yet land. \
                 Pulling the handle of {switch} ends the doubt.",
                Refusal::PRESUMES
            ),
            Jam::WasOverdue => {
                format!(
                    "A move of {switch} was overdue within the last minute, so the controllers leave it open for that long."
                )
            }
            Jam::LocalMode => format!("{switch} is in local mode. Put it back in remote at its panel."),
            Jam::UnreadBehindManual => format!(
                "{switch} reads no voltage from a section that other switches read as live, so it can't close. {} an open \
                 manual switch between it and its source. If a crew finds none, the voltage sensor of {switch} has failed.",
                Refusal::PRESUMES
            ),
            Jam::UnreadSupply => {
                format!(
                    "{switch} has a failed voltage sensor on its live side, and can't close until that is mended."
                )
            }
        }
    }
}
