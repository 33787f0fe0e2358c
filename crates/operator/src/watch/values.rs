//! What the controllers' statuses mean, as points' values. None means that a value is not known.

use super::Kind;
use crate::Status;
use crate::inquiry::{Testimony, Witness};
use larkspur_grid::{Position, Reason};
use larkspur_mesh::{Automation, Contacts, HoldCause};

pub fn of_switch(kind: Kind, status: &Status) -> Option<u32> {
    let reading = &status.reading;
    let held_by = |cause| reading.hold.is_some_and(|hold| hold.cause == cause);
    let on = match kind {
        Kind::Position if reading.overdue.is_some() => return Some(3),
        Kind::Position if reading.contacts == Contacts::Travelling => return Some(0),
        Kind::Position => return status.own.map(|own| position_code(own.position)),
        Kind::Current => return (!reading.amps_unknown).then_some(reading.load_amps),
        Kind::Held => reading.hold.is_some(),
        Kind::HandleDown => reading.handle_down,
        Kind::OpenedElsewhere => held_by(HoldCause::Other),
        Kind::Reclosing => reading.reclosing,
        Kind::Local => reading.local,
        Kind::AutomationOff => matches!(reading.automation, Automation::Off | Automation::Unset),
        Kind::AdviseOnly => reading.automation == Automation::AdviseOnly,
        Kind::SensorFailed => {
            let reported = reading.flags_failed || reading.sides.iter().any(|side| side.voltage_failed);
            reported || !status.wrong_sensors.is_empty()
        }
        Kind::Command | Kind::Live | Kind::Faulted | Kind::Refusal | Kind::Tagged => return None,
    };
    Some(on.into())
}

/// `is_steady` says whether a witness's reason for leaving the section dark has stood long enough to be no passing state.
/// `is_outdated` says whether it has failed to answer since another found the section dark.
pub fn of_section(
    kind: Kind,
    testimony: &Testimony,
    is_steady: impl Fn(&Witness) -> bool,
    is_outdated: impl Fn(&Witness) -> bool,
) -> Option<u32> {
    let mut seeing_voltage = testimony.witnesses.iter().filter(|witness| witness.voltage() == Some(true));
    match kind {
        _ if testimony.witnesses.is_empty() => None,
        Kind::Live if testimony.live() == Some(true) && seeing_voltage.all(is_outdated) => None,
        Kind::Live => testimony.live().map(u32::from),
        Kind::Faulted => testimony.faulted().map(u32::from),
        Kind::Tagged => testimony.tagged().map(u32::from),
        Kind::Refusal if testimony.faulted() == Some(true) || testimony.live() == Some(true) => Some(0),
        Kind::Refusal => {
            let steady = testimony.witnesses.iter().filter(|witness| is_steady(witness));
            let best = steady.map(Witness::says).max_by_key(|side| side.insight());
            Some(best.and_then(|side| side.why_dark.as_ref()).map_or(0, |why| reason_code(why.reason)))
        }
        _ => None,
    }
}

pub fn position_code(position: Position) -> u32 {
    match position {
        Position::Open => 1,
        Position::Closed => 2,
    }
}

pub fn reason_code(reason: Reason) -> u32 {
    match reason {
        // Work that is going on is no alarm.
        Reason::Busy => 0,
        Reason::NoPath => 1,
        Reason::NoCapacity => 2,
        Reason::LowVoltage => 3,
        Reason::Unreachable => 4,
        Reason::SwitchFailed => 5,
        Reason::HeldOpen => 6,
        Reason::Unsafe => 7,
    }
}
