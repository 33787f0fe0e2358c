//! The point list. An address keeps its meaning for good, since a master's database is built on it.

use crate::point_file::PointFile;
use crate::{Error, Kind, Point};
use iec104::types_id::TypeId;
use larkspur_grid::{InputError, Side};
use larkspur_operator::Contact;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{File, TryLockError};
use std::path::Path;

/// How a value is sent.
#[derive(Clone, Copy)]
pub enum Form {
    Single,
    Double,
    Scaled,
    Float,
}

/// The two types that the list shows for a point.
pub fn type_names(kind: Kind) -> [String; 2] {
    let names = Form::of(kind).map(|form| form.types().map(|id| format!("{id:?}")));
    names.unwrap_or(["C_DC_NA_1".into(), String::new()])
}

impl Form {
    /// None for a command, which has no value.
    pub fn of(kind: Kind) -> Option<Form> {
        match kind {
            Kind::Command => None,
            Kind::Position => Some(Form::Double),
            Kind::Refusal => Some(Form::Scaled),
            Kind::Current => Some(Form::Float),
            _ => Some(Form::Single),
        }
    }

    /// A point's own type, and that of its time-tagged events.
    pub fn types(self) -> [TypeId; 2] {
        match self {
            Form::Single => [TypeId::M_SP_NA_1, TypeId::M_SP_TB_1],
            Form::Double => [TypeId::M_DP_NA_1, TypeId::M_DP_TB_1],
            Form::Scaled => [TypeId::M_ME_NB_1, TypeId::M_ME_TE_1],
            Form::Float => [TypeId::M_ME_NC_1, TypeId::M_ME_TF_1],
        }
    }
}

pub struct PointList {
    points: BTreeMap<u32, Point>,
    addresses: BTreeMap<Point, u32>,
    /// While this is open, no other gateway changes the list.
    _in_use: File,
}

impl PointList {
    /// Brings the list in this file up to date with the substation's controllers, or starts one.
    pub fn update(path: &Path, source: &str, controllers: &[Contact]) -> Result<Self, Error> {
        let wanted = wanted(source, controllers);
        let lock_path = path.with_added_extension("lock");
        let locking = || Error::while_doing(format!("lock {}", lock_path.display()));
        let lock = File::create(&lock_path).map_err(locking())?;
        match lock.try_lock() {
            Ok(()) => {
                let mut file = PointFile::read(path)?;
                file.list(&wanted).map_err(|error| error.in_file(path))?;
                file.save(path)?;
            }
            Err(TryLockError::WouldBlock) => {}
            Err(TryLockError::Error(cause)) => return Err(locking()(cause)),
        }
        lock.lock_shared().map_err(locking())?;
        // Another gateway may have written it meanwhile, so only what stands in it now is served.
        let mut file = PointFile::read(path)?;
        let addresses = file.list(&wanted).map_err(|error| error.in_file(path))?;
        if file.has_changed() {
            let cause = "is in use by a gateway that serves other points; stop that one, or give this one its own list";
            return Err(InputError::new("", cause).in_file(path).into());
        }
        let points = addresses.iter().map(|(&point, &address)| (address, point)).collect();
        Ok(Self { points, addresses, _in_use: lock })
    }

    pub fn at(&self, address: u32) -> Option<Point> {
        self.points.get(&address).copied()
    }

    pub fn address(&self, point: Point) -> Option<u32> {
        self.addresses.get(&point).copied()
    }

    /// In order of address.
    pub fn iter(&self) -> impl Iterator<Item = (u32, Point)> {
        self.points.iter().map(|(&address, &point)| (address, point))
    }
}

fn wanted<'a>(source: &'a str, controllers: &'a [Contact]) -> Vec<(&'a str, Kind)> {
    let ends = controllers
        .iter()
        .flat_map(|contact| Side::BOTH.map(|side| (&contact.sections[side], &contact.sources[side])));
    let sections: BTreeSet<&str> = ends
        .filter(|&(end, fed_from)| fed_from == source && end != source)
        .map(|(end, _)| end.as_str())
        .collect();
    let switches =
        controllers.iter().flat_map(|contact| Kind::OF_SWITCH.map(|kind| (contact.id.as_str(), kind)));
    let sections = sections.into_iter().flat_map(|section| Kind::OF_SECTION.map(|kind| (section, kind)));
    let mut wanted: Vec<_> = switches.chain(sections).chain([(source, Kind::EventsLost)]).collect();
    // The basic points come first, so a master that maps only those has one unbroken range.
    wanted.sort_by_key(|&(_, kind)| kind > Kind::Refusal);
    wanted
}
