//! What a controller can find wrong with its own switch's sensors.

use crate::{Contacts, Reading};
use larkspur_grid::{Position, Side, Slice};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum SensorFault {
    Voltage(Side),
    MissedFault,
    MayHaveMissedFault,
}

/// What a controller has found wrong with switchgear that reports no failure. The evidence may not come again, so it is stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Findings {
    pub dead_voltage: [bool; 2],
    pub flags: Option<SensorFault>,
    /// Where the switch stayed when it was commanded to move.
    pub stuck_at: Option<Position>,
}

impl Findings {
    pub fn sensors(self) -> impl Iterator<Item = SensorFault> {
        let dead = Side::BOTH.into_iter().filter(move |&side| self.dead_voltage[side]);
        dead.map(SensorFault::Voltage).chain(self.flags)
    }
}

impl SensorFault {
    /// `raw` is the switchgear's own reading.
    pub fn sentence(self, slice: &Slice, raw: &Reading) -> String {
        let own = slice.edge();
        let [a, b] = own.ends.map(|end| &slice.domain.cells[usize::from(end)].id);
        let id = &own.id;
        match self {
            SensorFault::Voltage(side) if may_be_cut_off(side, raw) => format!(
                "The voltage sensor of {id} on {} has failed, or the line is open on its way there{}.",
                [a, b][side],
                if slice.joints[side].is_empty() { "" } else { ", as at a manual switch" }
            ),
            SensorFault::Voltage(side) => {
                format!("The voltage sensor of {id} on {} has failed.", [a, b][side])
            }
            SensorFault::MissedFault => format!("Fault current passed {id}, and its flags missed it."),
            SensorFault::MayHaveMissedFault => format!(
                "The flags of {id} may have missed a fault: {a} and {b} both count as faulted. If a patrol finds one \
                 of them healthy, report it repaired, and have those flags tested."
            ),
        }
    }
}

/// With only its neighbours' word against it, a sensor may be right about a line that is open on the way here.
fn may_be_cut_off(side: Side, raw: &Reading) -> bool {
    let is_closed = raw.contacts == Contacts::At(Position::Closed);
    let is_live_here = raw.load_amps > 0 || (is_closed && raw.sides.iter().any(|side| side.live));
    !raw.sides[side].voltage_failed && !is_live_here
}
