//! The causes of a refusal, and how each is put to an operator.

use crate::need::Shortfall;
use larkspur_grid::{Key, Reason, Slice};
use larkspur_mesh::Refusal;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Why {
    /// No cause is known yet.
    Working,
    Faulted,
    NoPath,
    /// This switch or source can't give what is needed.
    Short(Key, Shortfall),
    /// A switch at or beyond this section is too small for what it would carry.
    WeakLine(Key),
    Silent(Key),
    /// Some controller between this switch and its source doesn't answer.
    NoAnswerThrough(Key),
    Jammed(Key),
    /// At this switch or section.
    Held(Key),
    HotLine,
    /// The sections on the far side of this switch are dark too, for a reason that has come from so many islands away.
    Beyond(Key, Reason, u8),
    BothSidesLive,
    NoSupply,
    NearFault(Key),
    /// This tie is the only supply of another feeder's sections.
    SoleBackup(Key),
    NotForThisSwitch,
    LogFailed,
    /// The best backup is through `via`, a feeder's breaker or else a tie, and is short at this switch or source.
    BackupShort {
        via: Key,
        at: Key,
        lack: Shortfall,
        /// It counts load that is only about to be connected.
        foreseen: bool,
    },
}

impl Why {
    pub fn reason(self) -> Reason {
        match self {
            Why::NoPath | Why::NoSupply => Reason::NoPath,
            Why::Short(_, lack) | Why::BackupShort { lack, .. } => lack.reason(),
            Why::WeakLine(_) => Reason::NoCapacity,
            Why::Beyond(_, reason, _) => reason,
            Why::Working | Why::Silent(_) | Why::NoAnswerThrough(_) => Reason::Unreachable,
            Why::Jammed(_) | Why::LogFailed => Reason::SwitchFailed,
            Why::Held(_) | Why::HotLine => Reason::HeldOpen,
            Why::Faulted
            | Why::BothSidesLive
            | Why::NearFault(_)
            | Why::SoleBackup(_)
            | Why::NotForThisSwitch => Reason::Unsafe,
        }
    }

    pub fn is_foreseen(self) -> bool {
        matches!(self, Why::BackupShort { foreseen: true, .. })
    }

    pub fn refusal(self, slice: &Slice) -> Refusal {
        let name = |key| name_of(slice, key);
        let detail = match self {
            Why::Working => "The controllers have not finished: some answers are still to come.".into(),
            Why::Faulted => {
                "The section is faulted, and stays isolated until a crew reports the repair.".into()
            }
            Why::NoPath => "No healthy path with the right phases leads to a live source.".into(),
            // A denial that gives no figure, or an offer just under a denied ask, comes to a watt or so.
            Why::Short(at, Shortfall::Watts(..1000)) => {
                format!(
                    "The best supply has too little room to be sure of carrying the load, at {}.",
                    name(at)
                )
            }
            Why::Short(at, Shortfall::Watts(watts)) => {
                format!("The best supply is {} kW short, at {}.", watts.div_ceil(1000), name(at))
            }
            Why::Short(at, Shortfall::Voltage) => {
                format!("Fed from {}, the voltage would fall too low.", name(at))
            }
            Why::Short(at, Shortfall::Phases) => format!("{} lacks a phase that the load needs.", name(at)),

            Why::BackupShort { via, at, lack, foreseen } => {
                let through =
                    if via == at { String::new() } else { format!(" It would come through {}.", name(via)) };
                let counted = if foreseen { " That counts load which is about to be restored." } else { "" };
                format!("{}{through}{counted}", Why::Short(at, lack).refusal(slice).detail)
            }
            Why::WeakLine(at) => {
                format!("A switch beyond {} lacks the rating or the phases for the load.", name(at))
            }
            Why::Silent(at) => format!("The controller of {} does not answer.", name(at)),
            Why::NoAnswerThrough(at) => {
                format!("A controller between {} and its source does not answer.", name(at))
            }
            Why::Jammed(at) => format!("{} did not move when it was commanded.", name(at)),
            Why::Held(at) => format!("A hold, a tag or automation off at {} is in the way.", name(at)),
            Why::Beyond(at, ..) => {
                format!("The only way is through {}, and its far side can't be restored either.", name(at))
            }
            Why::HotLine => "A hot-line tag is in the way.".into(),
            Why::BothSidesLive => {
                "Both sides are live, so closing would parallel two feeds. Open one first.".into()
            }
            Why::NoSupply => "There is no live supply to close from.".into(),
            Why::NearFault(at) => format!("There is a fault at or beyond {}, or there may be.", name(at)),
            Why::SoleBackup(at) => {
                format!("{} feeds another feeder's sections, which have no other supply.", name(at))
            }
            Why::NotForThisSwitch => {
                "That order is for a feeder's breaker, or names a source and not a section.".into()
            }
            Why::LogFailed => {
                "The operations log can't be written, so the operation could not be recorded.".into()
            }
        };
        Refusal { reason: self.reason(), detail }
    }
}

fn name_of(slice: &Slice, key: Key) -> &str {
    let edges = slice.domain.edges.iter().map(|edge| (edge.key, &edge.id));
    let cells = slice.domain.cells.iter().map(|cell| (cell.key, &cell.id));
    let neighbours = slice.neighbours.iter().map(|neighbour| (neighbour.key, &neighbour.id));
    let found = edges.chain(cells).chain(neighbours).find(|(known, _)| *known == key);
    found.map_or("a switch in another domain", |(_, id)| id)
}
