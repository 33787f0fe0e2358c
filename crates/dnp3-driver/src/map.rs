//! What DNP3 adds to a point map: which binaries are stamped at their source, and what every poll must hold.

use crate::point::{Image, Kind, NOT_A_COUNT, Point};
use larkspur_dnp3::{self as dnp3, PointId};
use larkspur_driver::{Change, MapLog, Meanings, PointMap, Polled, Role};
use larkspur_grid::{Edge, InputError};
use serde::Deserialize;
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields, expecting = "a log: an object with stamp_ms and events")]
pub struct LogMap {
    stamp_ms: u8,
    /// The index of the binary input whose events date each.
    events: BTreeMap<String, u32>,
}

impl MapLog for LogMap {
    fn stamp_ms(&self) -> u8 {
        self.stamp_ms
    }

    fn events(&self) -> &BTreeMap<String, u32> {
        &self.events
    }
}

pub struct Map {
    pub points: PointMap<Point, LogMap>,
    pub meanings: Meanings,
    /// Each point that a poll must give, with its field in the map and its role.
    polled: Vec<(String, PointId, Role)>,
}

impl Map {
    pub fn read(path: &Path, switch: &Edge, is_serial_given: bool) -> Result<Map, InputError> {
        let map = PointMap::<Point, LogMap>::read(path, switch, is_serial_given)?;
        let mut polled = Vec::new();
        for (name, point) in map.inputs() {
            let role = map.role(name).expect("the names have been checked");
            match (name, point.kind) {
                ("heartbeat", Kind::Binary) | ("serial", Kind::Attribute) => {}
                (_, Kind::Binary | Kind::Attribute) if role == Role::Counter => {
                    return Err(map.error(name, NOT_A_COUNT.into()));
                }
                _ => {}
            }
            polled.extend(point.id().map(|id| (format!("points.{name}"), id, role)));
        }
        let Some(log) = &map.log else {
            return Err(
                map.error_at("log".into(), "is missing, and a DNP3 relay is followed by its events".into())
            );
        };
        let trips = switch.kind != larkspur_grid::Kind::Switch
            || map.points.contains_key("trips")
            || log.events.contains_key("trip");
        let pulses = [(Change::Trip, trips), (Change::PanelOpen, map.model().has_panel_opens)];
        let pulses: Vec<_> =
            pulses.into_iter().filter_map(|(pulse, is_needed)| is_needed.then_some(pulse)).collect();
        let meanings = log.meanings(&map.points, &pulses).map_err(|error| error.in_file(path))?;
        for (name, &index) in &log.events {
            let field = format!("log.events.{name}");
            let Ok(index) = index.try_into() else {
                return Err(map.error_at(field, "an index is at most 65535".into()));
            };
            polled.push((field, PointId { kind: dnp3::Kind::Binary, index }, Role::Status));
        }
        Ok(Map { points: map, meanings, polled })
    }

    pub fn serial(&self) -> Option<Point> {
        self.points.points.get("serial").copied()
    }

    pub fn heartbeat(&self) -> Option<PointId> {
        self.points.points["heartbeat"].id()
    }

    pub fn polled_kinds(&self) -> Vec<dnp3::Kind> {
        BTreeSet::from_iter(self.polled.iter().map(|(_, id, _)| id.kind)).into_iter().collect()
    }

    /// The points whose stamps have been proved. Any other may be scanned slowly, or have a clock of its own.
    pub fn stamped_points(&self) -> BTreeSet<PointId> {
        let is_logged = |id: &PointId| id.kind == dnp3::Kind::Binary && self.meanings.knows(id.index.into());
        self.polled.iter().map(|(_, id, _)| *id).filter(is_logged).chain(self.heartbeat()).collect()
    }

    /// A block that is offline is not known to be set.
    pub fn decode(&self, image: &Image) -> Polled {
        let polled = self.points.decode(image);
        match self.block_offline_in_local_mode(image) {
            Some(_) => Polled { reclosing_blocked: Some(false), ..polled },
            None => polled,
        }
    }

    /// Some relays show each output as offline while it can't be controlled.
    fn block_offline_in_local_mode(&self, image: &Image) -> Option<PointId> {
        let block =
            self.points.points.get("reclosing_blocked").filter(|it| it.kind == Kind::Output)?.find(image)?;
        (block.flags == dnp3::Flags(0) && self.points.decode(image).sample.local).then(|| block.point())
    }

    /// Fails if the relay lacks a point. A control can't be tried out, but a relay that lists one output lists all.
    pub fn check_presence(&self, image: &Image) -> Result<(), InputError> {
        let lists_outputs = image.keys().any(|id| id.kind == dnp3::Kind::BinaryOutput);
        let outputs =
            self.points.points.iter().filter(|(_, point)| lists_outputs && point.kind == Kind::Output);
        let outputs = outputs.filter(|(_, point)| point.find(image).is_none());
        let outputs = outputs.filter_map(|(name, point)| Some((format!("points.{name}"), point.id()?)));
        let inputs = self.polled.iter().filter(|(_, id, _)| !image.contains_key(id));
        let Some((field, id)) = inputs.map(|(field, id, _)| (field.clone(), *id)).chain(outputs).next()
        else {
            return Ok(());
        };
        Err(self.points.error_at(field, format!("the relay has no {id} in class 0; indexes count from 0")))
    }

    /// Fails if the relay doesn't vouch for a point. The driver can do without a measurement.
    pub fn check_flags(&self, image: &Image) -> Result<(), String> {
        let spared = self.block_offline_in_local_mode(image);
        let mut needed =
            self.polled.iter().filter(|(_, id, role)| *role != Role::Measurement && Some(*id) != spared);
        match needed.find(|(_, id, _)| !image[id].is_good()) {
            Some((field, id, _)) => Err(not_good(field, image[id].flags)),
            None => Ok(()),
        }
    }
}

pub fn not_good(point: impl std::fmt::Display, flags: dnp3::Flags) -> String {
    format!("{point} is offline, forced or chattering: its flags are {:#04x}", flags.0)
}
