//! A failed voltage sensor keeps no more dark than it must, and is named for what it does.

use crate::play::{grid, play};

#[test]
fn a_sensor_that_was_mended_in_an_outage_strands_nothing_in_a_restart() {
    let grid = grid("North", "a1 300; spur 500", "BA North a1 4000; SP a1 spur");
    let events =
        "500 fault section=spur; 3000 dead_voltage_sensor switch=SP section=spur known=true for_ms=300;
                  5000 kill switch=SP for_ms=500; 11000 repair section=spur";
    for run in play(&grid, events, 20_000) {
        assert_eq!(run.dark_at(16_000), [""; 0]);
    }
}

#[test]
fn what_lies_beyond_two_failed_sensors_is_restored() {
    let grid = grid(
        "North; South",
        "a1 300; a2 500; a3 500; b1 500",
        "BA North a1 4000; A1 a1 a2; A2 a2 a3; T a3 b1; BB South b1 3000",
    );
    let events = "500 dead_voltage_sensor switch=A1 section=a1 known=true;
                  500 dead_voltage_sensor switch=A1 section=a2 known=true; 1000 kill switch=A1 for_ms=300;
                  6000 source_off source=North for_ms=3000";
    for run in play(&grid, events, 22_000) {
        assert_eq!(run.dark_at(14_000), [""; 0]);
    }
}
