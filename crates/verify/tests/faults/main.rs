//! Nothing closes onto a fault that has drawn current, and no plain switch parts under the current of a close.

#[allow(dead_code)]
#[path = "../capacity/play.rs"]
mod play;

mod blind;
mod dates;
mod evidence;
mod partings;
mod repairs;
mod restarts;
mod slow;
mod story;
