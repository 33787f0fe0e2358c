//! The point list. An address keeps its meaning for good, since a master's database is built on it.

use crate::Error;
use crate::commands::Control;
use crate::kind::{Kind, Point, Verb};
use crate::point_file::PointFile;
use crate::substation::Substation;
use larkspur_grid::{InputError, Key};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{File, TryLockError};
use std::ops::RangeInclusive;
use std::path::Path;

/// How a protocol lists its points.
pub struct Numbering {
    pub protocol: &'static str,
    pub addresses: RangeInclusive<u32>,
    pub series: fn(Kind) -> Series,
    /// The two types that the list shows.
    pub type_names: fn(Kind) -> [String; 2],
    /// The points that stand for one of the substation's.
    pub served_as: fn(Kind) -> Vec<Kind>,
}

/// Names the points that are numbered together.
pub type Series = &'static str;

pub struct PointList {
    series: fn(Kind) -> Series,
    /// With those that are no longer served.
    listed: BTreeMap<(Series, u32), Point>,
    /// The same, the other way round.
    addresses: BTreeMap<Point, u32>,
    served: BTreeSet<Point>,
    ids: BTreeMap<Key, String>,
    /// While this is open, no other gateway changes the list.
    _in_use: File,
}

impl PointList {
    /// Brings the list in this file up to date with the substation, or starts one.
    pub fn update(
        path: &Path,
        numbering: &'static Numbering,
        substation: &Substation,
    ) -> Result<Self, Error> {
        let served = |(id, kind)| (numbering.served_as)(kind).into_iter().map(move |kind| (id, kind));
        let wanted: Vec<(&str, Kind)> = substation.points().into_iter().flat_map(served).collect();
        let lock_path = path.with_added_extension("lock");
        let locking = || Error::while_doing(format!("lock {}", lock_path.display()));
        let lock = File::create(&lock_path).map_err(locking())?;
        match lock.try_lock() {
            Ok(()) => {
                let mut file = PointFile::read(path, numbering)?;
                file.list(&wanted).map_err(|error| error.in_file(path))?;
                file.save(path)?;
            }
            Err(TryLockError::WouldBlock) => {}
            Err(TryLockError::Error(cause)) => return Err(locking()(cause)),
        }
        lock.lock_shared().map_err(locking())?;
        // Another gateway may have written it meanwhile, so only what stands in it now is served.
        let mut file = PointFile::read(path, numbering)?;
        let served = file.list(&wanted).map_err(|error| error.in_file(path))?.into_keys().collect();
        if file.has_changed() {
            let cause = "is in use by a gateway that serves other points; stop that one, or give this one its own list";
            return Err(InputError::new("", cause).in_file(path).into());
        }
        let ids = wanted.iter().map(|&(id, _)| (Key::of(id), id.to_owned())).collect();
        let listed = file.listed();
        let addresses = listed.iter().map(|(&(_, address), &point)| (point, address)).collect();
        Ok(Self { series: numbering.series, listed, addresses, served, ids, _in_use: lock })
    }

    /// The point that is served at this address, in the series that has this kind.
    pub fn at(&self, among: Kind, address: u32) -> Option<Point> {
        self.listed.get(&((self.series)(among), address)).copied().filter(|&point| self.serves(point))
    }

    pub fn control(&self, address: u32) -> Option<Control> {
        let Point { of, kind } = self.at(Kind::Control(Verb::Command), address)?;
        if let Kind::Control(verb) = kind { Some((of, verb)) } else { None }
    }

    pub fn serves(&self, point: Point) -> bool {
        self.served.contains(&point.as_listed())
    }

    /// A point that is no longer served keeps its address, for the events that still wait.
    pub fn address(&self, point: Point) -> Option<u32> {
        self.addresses.get(&point.as_listed()).copied()
    }

    /// Of a switch, section or source that is served.
    pub fn id(&self, of: Key) -> &str {
        &self.ids[&of]
    }

    /// Those that are served, in order of address.
    pub fn iter(&self) -> impl Iterator<Item = (u32, Point)> {
        self.with_retired().filter(|&(_, point)| self.serves(point))
    }

    /// A master may still show a point that has left the substation, so it must be told that this has no value.
    pub fn with_retired(&self) -> impl Iterator<Item = (u32, Point)> {
        self.listed.iter().map(|(&(_, address), &point)| (address, point))
    }
}
