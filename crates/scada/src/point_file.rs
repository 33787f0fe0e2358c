//! The point list's file. People edit it, so their titles, notes, order and separator are kept.

use crate::kind::{Kind, Point};
use crate::points::{Numbering, Series};
use crate::{dnp3, iec104};
use csv::{StringRecord, WriterBuilder};
use larkspur_files::table::Table;
use larkspur_files::{InFile, Readers, replace};
use larkspur_grid::{InputError, Key, json, spreadsheet_text};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::path::Path;

/// `id` is for people: a spreadsheet may rewrite one, so `key` is what counts. `served` is `no` for a point that has
/// left the substation, whose address is not used again.
const COLUMNS: [&str; 7] = ["address", "type", "event_type", "point", "id", "key", "served"];

pub struct PointFile {
    numbering: &'static Numbering,
    separator: u8,
    heading: Vec<StringRecord>,
    columns: [usize; COLUMNS.len()],
    rows: Vec<Row>,
    has_changed: bool,
}

struct Row {
    address: u32,
    point: Point,
    cells: Vec<String>,
}

impl PointFile {
    /// A file that doesn't exist has no rows.
    pub fn read(path: &Path, numbering: &'static Numbering) -> Result<Self, InputError> {
        let text = if path.exists() { json::read_text(path)? } else { COLUMNS.join(",") };
        Self::parse(&text, numbering).map_err(|error| error.in_file(path))
    }

    fn parse(text: &str, numbering: &'static Numbering) -> Result<Self, InputError> {
        let Table { separator, heading, columns, rows: records } = Table::parse(text, COLUMNS)?;
        let width = heading.last().map_or(0, StringRecord::len);
        let (mut rows, mut addresses, mut points) = (Vec::new(), BTreeSet::new(), BTreeSet::new());
        for (line, record) in records {
            let fail = |cause: String| InputError::new(format!("line {line}"), cause);
            let mut cells: Vec<String> = record.iter().map(String::from).collect();
            cells.resize(cells.len().max(width), String::new());
            let [address, own_type, _, kind, _, key, _] = columns.map(|column| cells[column].trim());
            let kind = Kind::named(kind).ok_or_else(|| {
                let names = Vec::from_iter(Kind::all().map(Kind::name));
                let nearest = json::nearest(kind, names.iter().map(String::as_str)).unwrap_or_default();
                fail(format!("there is no `point` {kind:?}; the nearest is {nearest:?}"))
            })?;
            let is_its =
                |it: &&Numbering| it.protocol != numbering.protocol && (it.type_names)(kind)[0] == own_type;
            if let Some(other) = [&iec104::NUMBERING, &dnp3::NUMBERING].into_iter().find(is_its) {
                return Err(fail(format!("this list is for {}; give each protocol its own", other.protocol)));
            }
            let address = parse_address(address, &numbering.addresses).map_err(fail)?;
            let point = Point { of: parse_key(key).map_err(fail)?, kind };
            if !addresses.insert(((numbering.series)(kind), address)) {
                return Err(fail(format!("address {address} is used twice")));
            }
            if !points.insert(point) {
                return Err(fail("this point is listed twice".into()));
            }
            rows.push(Row { address, point, cells });
        }
        Ok(Self { numbering, separator, heading, columns, rows, has_changed: false })
    }

    /// Marks these points as served and the rest as not, and returns their addresses. New ones follow the highest.
    pub fn list(&mut self, wanted: &[(&str, Kind)]) -> Result<BTreeMap<Point, u32>, InputError> {
        let known: BTreeMap<Point, u32> = self.rows.iter().map(|row| (row.point, row.address)).collect();
        let Numbering { addresses: range, series, .. } = self.numbering;
        // The highest of each series comes last.
        let mut next =
            BTreeMap::from_iter(self.listed().into_keys().map(|(series, address)| (series, address + 1)));
        let mut addresses = BTreeMap::new();
        for &(id, kind) in wanted {
            let point = Point { of: Key::of(id), kind };
            let next = next.entry(series(kind)).or_insert(*range.start());
            let address = known.get(&point).copied().unwrap_or(*next);
            if !range.contains(&address) {
                return Err(InputError::new("", "has no address left for a new point"));
            }
            if address == *next {
                *next += 1;
                self.add(address, point, id);
            }
            addresses.insert(point, address);
        }
        let [.., served_column] = self.columns;
        for row in &mut self.rows {
            let served = if addresses.contains_key(&row.point) { "yes" } else { "no" };
            self.has_changed |= row.cells[served_column] != served;
            row.cells[served_column] = served.into();
        }
        Ok(addresses)
    }

    fn add(&mut self, address: u32, point: Point, id: &str) {
        let [own_type, event_type] = (self.numbering.type_names)(point.kind);
        let kind = point.kind.name();
        let key = format!("k{}", hex::encode(point.of.0));
        let values = [address.to_string(), own_type, event_type, kind, spreadsheet_text(id), key];
        let mut cells = vec![String::new(); self.heading.last().map_or(0, StringRecord::len)];
        for (column, value) in self.columns.into_iter().zip(values) {
            cells[column] = value;
        }
        self.rows.push(Row { address, point, cells });
    }

    pub fn listed(&self) -> BTreeMap<(Series, u32), Point> {
        self.rows
            .iter()
            .map(|row| (((self.numbering.series)(row.point.kind), row.address), row.point))
            .collect()
    }

    pub fn has_changed(&self) -> bool {
        self.has_changed
    }

    /// An address that has been served must outlast a power cut.
    pub fn save(&self, path: &Path) -> Result<(), InputError> {
        if !self.has_changed {
            return Ok(());
        }
        let mut writer =
            WriterBuilder::new().delimiter(self.separator).flexible(true).from_writer(Vec::new());
        self.heading.iter().try_for_each(|row| writer.write_record(row)).in_file(path)?;
        self.rows.iter().try_for_each(|row| writer.write_record(&row.cells)).in_file(path)?;
        replace(path, &writer.into_inner().in_file(path)?, Readers::Anyone)
    }
}

fn parse_address(text: &str, range: &RangeInclusive<u32>) -> Result<u32, String> {
    let address = text.parse().ok().filter(|address| range.contains(address));
    address.ok_or_else(|| {
        format!("the address {text:?} is not a whole number from {} to {}", range.start(), range.end())
    })
}

fn parse_key(text: &str) -> Result<Key, String> {
    let mut key = Key([0; 6]);
    hex::decode_to_slice(text.trim_start_matches('k'), &mut key.0)
        .map_err(|_| format!("{text:?} is not a key"))?;
    Ok(key)
}
