//! The point list's file. People edit it, so their titles, notes, order and separator are kept.

use crate::{Kind, Point};
use csv::{StringRecord, WriterBuilder};
use larkspur_files::table::Table;
use larkspur_files::{InFile, Readers, replace};
use larkspur_grid::{InputError, Key, json, spreadsheet_text};
use serde_json::Value;
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

/// An information object address has three bytes.
const MAX_ADDRESS: u32 = 0xFF_FFFF;
/// `id` is for people: a spreadsheet may rewrite one, so `key` is what counts. `served` is `no` for a point that has
/// left the substation, whose address is not used again.
const COLUMNS: [&str; 7] = ["address", "type", "event_type", "point", "id", "key", "served"];

pub struct PointFile {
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
    pub fn read(path: &Path) -> Result<Self, InputError> {
        let text = if path.exists() { json::read_text(path)? } else { COLUMNS.join(",") };
        Self::parse(&text).map_err(|error| error.in_file(path))
    }

    fn parse(text: &str) -> Result<Self, InputError> {
        let Table { separator, heading, columns, rows: records } = Table::parse(text, COLUMNS)?;
        let width = heading.last().map_or(0, StringRecord::len);
        let (mut rows, mut addresses, mut points) = (Vec::new(), BTreeSet::new(), BTreeSet::new());
        for (line, record) in records {
            let fail = |cause: String| InputError::new(format!("line {line}"), cause);
            let mut cells: Vec<String> = record.iter().map(String::from).collect();
            cells.resize(cells.len().max(width), String::new());
            let [address, _, _, kind, _, key, _] = columns.map(|column| cells[column].trim());
            let address = parse_address(address).map_err(fail)?;
            let point = Point { of: parse_key(key).map_err(fail)?, kind: parse_kind(kind).map_err(fail)? };
            if !addresses.insert(address) {
                return Err(fail(format!("address {address} is used twice")));
            }
            if !points.insert(point) {
                return Err(fail("this point is listed twice".into()));
            }
            rows.push(Row { address, point, cells });
        }
        Ok(Self { separator, heading, columns, rows, has_changed: false })
    }

    /// Marks these points as served and the rest as not, and returns their addresses. New ones follow the highest.
    pub fn list(&mut self, wanted: &[(&str, Kind)]) -> Result<BTreeMap<Point, u32>, InputError> {
        let known: BTreeMap<Point, u32> = self.rows.iter().map(|row| (row.point, row.address)).collect();
        let mut highest = known.values().copied().max().unwrap_or(0);
        let mut addresses = BTreeMap::new();
        for &(id, kind) in wanted {
            let point = Point { of: Key::of(id), kind };
            let address = known.get(&point).copied().unwrap_or(highest + 1);
            if address > MAX_ADDRESS {
                return Err(InputError::new("", "has no address left for a new point"));
            }
            if address > highest {
                highest = address;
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
        let [own_type, event_type] = crate::points::type_names(point.kind);
        let kind = serde_json::json!(point.kind).as_str().expect("a kind is a name").to_owned();
        let key = format!("k{}", hex::encode(point.of.0));
        let values = [address.to_string(), own_type, event_type, kind, spreadsheet_text(id), key];
        let mut cells = vec![String::new(); self.heading.last().map_or(0, StringRecord::len)];
        for (column, value) in self.columns.into_iter().zip(values) {
            cells[column] = value;
        }
        self.rows.push(Row { address, point, cells });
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

fn parse_address(text: &str) -> Result<u32, String> {
    let address = text.parse().ok().filter(|address| (1..=MAX_ADDRESS).contains(address));
    address.ok_or_else(|| format!("the address {text:?} is not a whole number from 1 to {MAX_ADDRESS}"))
}

fn parse_key(text: &str) -> Result<Key, String> {
    let mut key = Key([0; 6]);
    hex::decode_to_slice(text.trim_start_matches('k'), &mut key.0)
        .map_err(|_| format!("{text:?} is not a key"))?;
    Ok(key)
}

fn parse_kind(text: &str) -> Result<Kind, String> {
    serde_json::from_value(Value::from(text)).map_err(|cause| format!("`point`: {cause}"))
}
