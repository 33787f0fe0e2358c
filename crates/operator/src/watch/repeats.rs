//! A controller that starts on an old disk logs again, with new versions, the shots that the disk has lost.

use crate::{Operation, Why};
use larkspur_grid::Position;
use larkspur_mesh::{Entry, Motive};

/// A start stamps all that it works out from the count of trips within this long.
const WORKS_OUT_IN_US: u64 = 1_000_000;

/// The newest line that the start worked out, if the log has more trips than the relay has made. `told` and `trips_told`
/// are from before the start.
pub(super) fn newest((told, trips_told): (Entry, u8), trips: u8, log: &[Operation]) -> Option<Entry> {
    let since = || log.iter().filter(|it| it.entry.version > told.version);
    let mut position = told.position;
    // An opening that the start found counts too, as it does for the controller.
    let is_trip = |it: &&Operation| {
        let before = std::mem::replace(&mut position, it.entry.position);
        (before, position) == (Position::Closed, Position::Open)
            && matches!(it.why, Why::Found | Why::Counted | Why::Moved(Motive::Protection, _))
    };
    let has_too_many = since().filter(is_trip).count() > usize::from(trips.wrapping_sub(trips_told));
    let began_us = since().next().filter(|_| has_too_many)?.at_us;
    let is_worked_out = |it: &&Operation| {
        matches!(it.why, Why::Found | Why::Counted | Why::Unrecorded)
            && it.at_us.abs_diff(began_us) < WORKS_OUT_IN_US
    };
    since().take_while(is_worked_out).last().map(|it| it.entry)
}
