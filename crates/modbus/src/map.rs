//! What Modbus adds to a point map: the requests that read it, and the errors for an address that the relay lacks.

use crate::log::LogMap;
use crate::point::{Point, Table};
use larkspur_driver::{Control, PointMap};
use larkspur_grid::{Edge, InputError};
use std::fmt;
use std::ops::Deref;
use std::path::Path;

pub struct Map(PointMap<Point, LogMap>);

impl Deref for Map {
    type Target = PointMap<Point, LogMap>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

/// Addresses in a row, to be read with one request. Too few points exist to pass Modbus's limit of 125.
#[derive(Clone, Copy, Debug)]
pub struct Run {
    pub table: Table,
    pub first: u16,
    pub count: u16,
}

impl Map {
    pub fn read(path: &Path, switch: &Edge, serial: Option<u32>) -> Result<Map, InputError> {
        let mut map = PointMap::<Point, LogMap>::read(path, switch, serial.is_some())?;
        if let Some(log) = &mut map.log {
            log.resolve(&map.points).map_err(|error| error.in_file(path))?;
        }
        Ok(Map(map))
    }

    /// No run spans a gap, since a relay may refuse an address that it doesn't use.
    pub fn runs(&self) -> Vec<Run> {
        let mut places: Vec<(Table, u16)> = self.inputs().flat_map(|(_, point)| point.places()).collect();
        places.sort_unstable();
        places.dedup();
        let in_a_row = places.chunk_by(|a, b| a.0 == b.0 && a.1 + 1 == b.1);
        in_a_row.map(|run| Run { table: run[0].0, first: run[0].1, count: run.len() as u16 }).collect()
    }

    /// The relay has said that it has no such addresses.
    pub fn disowned(&self, run: Run, answer: impl fmt::Display) -> InputError {
        let is_in_run =
            |point: &Point| point.table == run.table && point.address.wrapping_sub(run.first) < run.count;
        let names: Vec<&str> =
            self.inputs().filter(|(_, point)| is_in_run(point)).map(|(name, _)| name).collect();
        let cause = format!(
            "the relay answers \"{answer}\" for {} from address {} on; addresses count from 0",
            run.count, run.first
        );
        self.error(&names.join(", "), cause)
    }

    pub fn disowned_control(&self, control: Control, answer: impl fmt::Display) -> InputError {
        self.error(control.name(), format!("the relay answers \"{answer}\" for it; addresses count from 0"))
    }

    pub fn disowned_log(&self, answer: impl fmt::Display) -> InputError {
        let cause = format!("the relay answers \"{answer}\" for it; addresses count from 0");
        self.error_at("log".into(), cause)
    }
}
