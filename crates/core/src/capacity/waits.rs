//! The waits of `capacity`.

use crate::waits::ms;
use std::time::Duration;

/// A flow counts once it has stood for this long, which lets inrush and news of a close pass.
pub const LOAD_STANDS_IN: Duration = ms(1000);
pub const LOAD_FALLS_IN: Duration = ms(2000);
/// The least time between two readings that a switch tells. One member's word may lag another's by this, so it is well
/// short of `LOAD_STANDS_IN`.
pub const READINGS_APART: Duration = ms(200);
/// From the start of an excess until the switch that chooses a cut has heard of it, and gives notice itself.
pub const CUT_IS_CHOSEN_IN: Duration = ms(3000);
/// From a cut's opening until the switch that chose it hears that the excess is over, as a rule.
pub const RELIEF_IS_TOLD_IN: Duration = ms(1200);
/// From the choice of a cut until the chooser has opened in its place. The rest of Relieve's 5 s goes before the choice.
pub const LAST_CUT_IS_MADE_IN: Duration = ms(3200);
/// From a start until any neighbour that is up has corrected a mode from the driver's store.
pub const MODE_IS_HEARD_IN: Duration = ms(1500);
/// Longer than most grants take to flow. With `LOAD_STANDS_IN`, it leaves 1.5 s of the 5 that Capacity allows.
pub const GENERATION_STANDS_IN: Duration = ms(2500);
/// The switches beyond measure the same excess at the same time, and their word of where it lies takes a few hops.
pub const LOAD_IS_PLACED_IN: Duration = ms(200);
/// Longer than a booking waits for its close.
pub const LOAD_UNEXPLAINED_FOR: Duration = ms(15_000);
/// How long load that was given up is taken to draw what it did then.
pub const GIVEN_UP_FOR: Duration = ms(900_000);
/// How long load that was given up twice running is left alone, whatever the room.
pub const GIVEN_UP_TWICE_FOR: Duration = ms(60_000);
/// Load that was given up is forgotten once it has been back for this long, within its plan or on the same switch.
pub const PICKED_UP_FOR: Duration = ms(10_000);
/// From a hail until the close that rests on it lands. The rest of Capacity's 5 s is for the readings to be late.
pub const CLOSE_LANDS_WITHIN: Duration = ms(4500);
/// A switch that is too slow for that may still be commanded this long after its hail.
pub const SHORTEST_HAIL_LIFE: Duration = ms(2000);
/// The longest that a switch which a person has opened keeps what it drew.
pub const LONGEST_KEEP: Duration = ms(1000);
/// The longest that a blink waits for its cut. It outlasts an island.
pub const DARK_CUT_IS_MADE_IN: Duration = ms(3000);
/// Load that rose too late to be counted as a blink began has yet to stand for Capacity's 5 s.
pub const BLINK_FITS_FOR: Duration = ms(3500);
/// From the end of the wait for its cut until the device has closed, or else gives up the room that it kept.
pub const BLINK_ENDS_IN: Duration = ms(3000);
