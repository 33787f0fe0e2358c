//! Temporary faults, which are gone after their trips unless their device locks out first.

use super::circuit::Circuit;

/// Call it before the contacts part. One that trips again with none left was made lasting by a lockout.
pub fn count_trip(circuit: &mut Circuit, device: usize) {
    for section in circuit.tripping_faults(device) {
        if let Some(fault) = circuit.faults.get_mut(&section) {
            fault.trips_left = fault.trips_left.and_then(|left| left.checked_sub(1));
            fault.tripped = Some(device);
        }
    }
}

/// The faults that have had their last trip from this device.
pub fn spent(circuit: &Circuit, device: usize) -> Vec<usize> {
    let spent = circuit
        .faults
        .iter()
        .filter(|(_, fault)| (fault.trips_left, fault.tripped) == (Some(0), Some(device)));
    let mut sections: Vec<usize> = spent.map(|(&section, _)| section).collect();
    sections.sort_unstable();
    sections
}

/// That trip did not lock out, so only another can make its faults lasting.
pub fn note_reclose(circuit: &mut Circuit, device: usize) {
    circuit.faults.values_mut().for_each(|fault| _ = fault.tripped.take_if(|by| *by == device));
}

/// Where the lockout may have come after the trip, a spent fault may be gone, which its next close will show.
pub fn make_lasting(circuit: &mut Circuit, device: usize, is_at_the_trip: bool) {
    for fault in circuit.faults.values_mut().filter(|fault| fault.tripped == Some(device)) {
        fault.trips_left.take_if(|left| is_at_the_trip || *left > 0);
    }
}
