//! When an operator may bypass a dead controller, or put it back. `ask` and the scenario's events both decide here.

use crate::{Grid, InputError, Kind, Position, Switch};

/// What the operator has found out about a switch.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Findings {
    /// Its controller answers the operator, or one of its neighbours.
    pub is_heard: bool,
    /// Where it last stood at rest. None if it was moving, or nobody knows.
    pub position: Option<Position>,
    pub is_live_on_both_sides: bool,
    /// A crew has locked it in its normal position, and blocked its protection.
    pub is_made_safe: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Objection {
    #[error("it is manual already")]
    IsManual,
    #[error("it is not bypassed")]
    IsNotManual,
    #[error("it is a breaker, and a feeder can't do without its breaker's controller")]
    IsBreaker,
    #[error("its controller is not silent")]
    IsHeard,
    #[error(
        "it is a recloser, and still trips with its controller dead. Have a crew block its protection, and then say that it is made safe"
    )]
    StillTrips,
    #[error(
        "it is normally open, and a frozen controller might yet close it. Have a crew lock it open, and then say that it is made safe"
    )]
    MayClose,
    #[error(
        "it is not in its normal position. If it is to stay as it is, mark it manual in the grid file with that position, and provision the fleet again"
    )]
    IsOffNormal,
    #[error(
        "it was not last heard closed and at rest. Have a crew lock it closed, and then say that it is made safe"
    )]
    PositionUnknown,
    #[error("it is not known to be live on both sides, so it may have been opened since it was last heard")]
    IsNotLive,
    #[error("the radios of {0:?} and {1:?} don't carry across it")]
    OutOfRange(String, String),
    #[error("the grid would not be valid: {0}")]
    BadGrid(InputError),
}

impl Findings {
    pub fn allow_bypass(&self, switch: &Switch) -> Result<(), Objection> {
        let needs_evidence = !self.is_made_safe;
        first_of([
            (switch.manual, Objection::IsManual),
            (switch.kind == Kind::Breaker, Objection::IsBreaker),
            (self.is_heard, Objection::IsHeard),
            (self.is_off_normal(switch), Objection::IsOffNormal),
            (needs_evidence && switch.normal == Position::Open, Objection::MayClose),
            (needs_evidence && switch.kind.trips(), Objection::StillTrips),
            (needs_evidence && self.position.is_none(), Objection::PositionUnknown),
            (needs_evidence && !self.is_live_on_both_sides, Objection::IsNotLive),
        ])
    }

    /// Its latches know nothing of what has happened meanwhile, so it comes back only onto a live line.
    pub fn allow_unbypass(&self, switch: &Switch) -> Result<(), Objection> {
        first_of([
            (!switch.manual, Objection::IsNotManual),
            (self.is_off_normal(switch), Objection::IsOffNormal),
            (!self.is_made_safe && !self.is_live_on_both_sides, Objection::IsNotLive),
        ])
    }

    fn is_off_normal(&self, switch: &Switch) -> bool {
        self.position.is_some_and(|position| position != switch.normal)
    }
}

fn first_of(objections: impl IntoIterator<Item = (bool, Objection)>) -> Result<(), Objection> {
    objections.into_iter().find(|(applies, _)| *applies).map_or(Ok(()), |(_, objection)| Err(objection))
}

impl Grid {
    /// This grid with these switches made manual, or given back to their controllers.
    pub fn with_manual(&self, ids: &[&str], is_manual: bool) -> Result<Grid, Objection> {
        let ids = rustc_hash::FxHashSet::from_iter(ids.iter().copied());
        let mut file = self.file().clone();
        for switch in file.switches.iter_mut().filter(|switch| ids.contains(switch.id.as_str())) {
            switch.manual = is_manual;
        }
        Grid::new(file).map_err(Objection::BadGrid)
    }
}
