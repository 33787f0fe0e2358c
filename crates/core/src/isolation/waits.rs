//! The waits of `isolation`.

use crate::waits::ms;
use std::time::Duration;

/// Time for a dark feeder to take its censuses, one after another from its far end.
pub const UNSURE_PATIENCE: Duration = ms(2200);
/// Added to a dead time, for the reclose to land and be read.
pub const RECLOSE_MARGIN: Duration = ms(150);
/// A reclose that is further off its dead time than this was another device's.
pub const DEAD_TIME_TOLERANCE: Duration = ms(15);
/// Protection trips sooner than this after a reclose onto a fault.
pub const LONGEST_SHOT: Duration = ms(160);
/// A driver tells of an event once its relay's points have come, and have rested.
pub const DRIVER_TELLS_IN: Duration = ms(250);
/// Voltage that has lasted this long fed no fault, however late the driver tells of the trip.
pub const SUPPLY_STANDS_IN: Duration = ms(300);
/// A fault is located within 1 s of lockout, even by a switch that can't be sure of the lockout.
pub const ANNOUNCE_BY: Duration = ms(700);
/// Leave that has not come by now is held up. Any island that generation was holding up has fallen, and been told of.
pub const LEAVE_IS_LATE_AFTER: Duration = ms(2500);
/// Added to the longest dead time. After that a switch that saw the trip asks for leave as any other does.
pub const TRIP_GIVES_LEAVE_FOR: Duration = ms(5000);
