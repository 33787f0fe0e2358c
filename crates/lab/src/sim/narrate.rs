//! Turns what a controller says, in its slice's terms, into the trace's records.

use super::folder::Folder;
use crate::{Director, refused};
use larkspur_grid::{CellIx, EdgeIx, Grid};
use larkspur_mesh::{Event, Reading};
use larkspur_scenario::{Ev, SensorReport};

/// None for what the trace leaves out: marks, warnings, and the ends of orders that no scenario's operator gave.
/// `age_ms` is the time since the poll that gave the event. There is no director before time 0.
pub fn narrate(
    grid: &Grid,
    folder: &Folder,
    (event, age_ms): (Event, f64),
    raw: impl Fn() -> Reading,
    director: Option<&Director>,
) -> Option<Ev> {
    let by = folder.switch;
    let switch = |edge: EdgeIx| folder.domain_switches.get(usize::from(edge)).map(|&switch| switch as usize);
    let section = |cell: CellIx| grid.section_index(&folder.slice.domain.cells.get(usize::from(cell))?.id);
    Some(match event {
        Event::Ready => Ev::Ready { by },
        Event::View { edge, position, version } => Ev::View { by, switch: switch(edge)?, position, version },
        Event::Unsure(edge) => Ev::Unsure { by, switch: switch(edge)? },
        Event::Ack(entry) => Ev::Ack { by, position: entry.position, version: entry.version },
        Event::Located(cell) => Ev::Located { by, section: section(cell)? },
        Event::Cleared(cell) => Ev::Cleared { by, section: section(cell)?, age_ms },
        Event::Refused(cells, refusal) => {
            refused(by, cells.into_iter().filter_map(section).collect(), refusal, None)
        }
        Event::Served(id, outcome) => director?.served(by, id, outcome)?,
        Event::Sensor(fault, true) => Ev::Sensor(Box::new(SensorReport {
            by,
            switch: by,
            detail: fault.sentence(&folder.slice, &raw()),
        })),
        Event::Sensor(_, false)
        | Event::Moving(_)
        | Event::ClosedUnseen
        | Event::Mark(_)
        | Event::Warning(_) => return None,
    })
}
