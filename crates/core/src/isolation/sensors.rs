//! Tells the operators when one of this switch's sensors or its mechanism is wrong, and when it is right again.

use crate::situation::Situation;
use larkspur_grid::Side;
use larkspur_interlock::{CONTRADICTED_FOR, SHOT_SHOWS_FOR, Stance, Verdict};
use larkspur_mesh::{Contacts, Effect, Findings, Reading, SensorFault, Time};

#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct Sensors {
    contradicted_since: [Option<Time>; 2],
    voltage_told: [bool; 2],
    pub findings: Findings,
    /// An earlier life found it dead, and it has shown no voltage since.
    is_recalled: [bool; 2],
    /// The interlock has believed it in this life. The interlock's doubt is latched in the switchgear, and so outlasts a disk.
    pub was_trusted: [bool; 2],
    /// A faulted section's count of voltage changes, while this switch is all that says that the fault is there.
    alibi: Option<(Side, u32)>,
}

impl Sensors {
    pub fn recall(&mut self, findings: Findings) {
        self.findings = findings;
        self.voltage_told = findings.dead_voltage;
        self.is_recalled = findings.dead_voltage;
    }

    /// A failure that the switchgear accounts for is shown by its reading, and ends with its cause.
    pub fn note_failed_move(&mut self, reading: &Reading) {
        let is_told = reading.move_refused || reading.move_lapsed || reading.local || reading.handle_down;
        if let (Contacts::At(position), false) = (reading.contacts, is_told) {
            self.findings.stuck_at = Some(position);
        }
    }

    pub fn note_missed_fault(&mut self, effects: &mut Vec<Effect>) {
        self.tell_of_flags(Some(SensorFault::MissedFault), effects);
    }

    /// `raw` is the switchgear's own reading.
    pub fn report(&mut self, at: &Situation, raw: &Reading, has_caught_up: bool, effects: &mut Vec<Effect>) {
        self.findings.stuck_at.take_if(|stuck| matches!(raw.contacts, Contacts::At(now) if now != *stuck));
        for side in Side::BOTH {
            self.is_recalled[side] &= !raw.sides[side].live;
            self.was_trusted[side] |= !at.reading.sides[side].voltage_failed;
            let is_contradicted = at.is_live(side) && !raw.sides[side].live;
            let is_wrong =
                at.clock.lasted(is_contradicted, &mut self.contradicted_since[side], CONTRADICTED_FOR)
                    || raw.sides[side].voltage_failed
                    || self.is_recalled[side]
                    || (self.voltage_told[side] && at.reading.sides[side].voltage_failed);
            self.findings.dead_voltage[side] = is_wrong && !raw.sides[side].voltage_failed;
            if std::mem::replace(&mut self.voltage_told[side], is_wrong) != is_wrong {
                effects.push(Effect::Sensor(SensorFault::Voltage(side), is_wrong));
            }
        }
        let shows_current = raw.sides.iter().any(|side| side.record.flowing) && !raw.flags_failed;
        // That guess rests on two verdicts, and only the crew can tell whether the one that has ended was wrong.
        let has_guess_lapsed = has_caught_up
            && self.findings.flags == Some(SensorFault::MayHaveMissedFault)
            && Side::BOTH.into_iter().any(|side| at.section(side).verdict == Verdict::Sound);
        if shows_current || has_guess_lapsed {
            self.tell_of_flags(None, effects);
        } else if self.has_fault_on_both_sides(at) && self.findings.flags.is_none() {
            self.tell_of_flags(Some(SensorFault::MayHaveMissedFault), effects);
        }
    }

    /// It showed no current out of one faulted section, and then a close found a fault in the section that it had
    /// fed. Two faults would look the same, so the first section stays isolated.
    fn has_fault_on_both_sides(&mut self, at: &Situation) -> bool {
        let is_faulted = |side: Side| matches!(at.section(side).verdict, Verdict::Faulted { .. });
        let fed_cleanly = Side::BOTH.into_iter().find(|&side| at.section(side).report().is_fed_cleanly());
        let supply = fed_cleanly.map(Side::other).filter(|&supply| is_faulted(supply));
        self.alibi = supply.map(|supply| (supply, at.section(supply).changes())).or(self.alibi);
        self.alibi.take_if(|&mut (supply, changes)| {
            let fed = supply.other();
            at.section(supply).changes() != changes
                || (at.is_live(fed) && at.clock.waited(at.peers[fed].changed_at, 2 * SHOT_SHOWS_FOR))
        });
        self.alibi.is_some() && at.stance() == Stance::Open && Side::BOTH.into_iter().all(is_faulted)
    }

    fn tell_of_flags(&mut self, fault: Option<SensorFault>, effects: &mut Vec<Effect>) {
        let told = std::mem::replace(&mut self.findings.flags, fault);
        if told != fault {
            effects.extend(told.map(|told| Effect::Sensor(told, false)));
            effects.extend(fault.map(|fault| Effect::Sensor(fault, true)));
        }
    }
}
