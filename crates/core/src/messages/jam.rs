//! Why a switch can't be moved, by its own word.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Jam {
    DidNotMove,
    Overdue,
    WasOverdue,
    LocalMode,
    UnreadSupply,
}

impl Jam {
    pub fn sentence(self, switch: impl std::fmt::Display) -> String {
        match self {
            Jam::DidNotMove => format!("{switch} did not move when it was commanded."),
            Jam::Overdue => format!("A move of {switch} is overdue. Pull its handle if it doesn't finish."),
            Jam::WasOverdue => {
                format!(
                    "A move of {switch} was overdue within the last minute, so the controllers leave it open for that long."
                )
            }
            Jam::LocalMode => format!("{switch} is in local mode. Put it back in remote at its panel."),
            Jam::UnreadSupply => {
                format!(
                    "{switch} has a failed voltage sensor on its live side, and can't close until that is mended."
                )
            }
        }
    }
}
