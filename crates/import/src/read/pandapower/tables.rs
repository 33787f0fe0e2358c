//! The pandas tables in a file from `to_json`.

use super::known;
use crate::read::lists;
use crate::{Error, Place, Report};
use serde::Deserialize;
use serde_json::Value;
use serde_json::value::RawValue;
use std::collections::{BTreeMap, HashSet};
use std::rc::Rc;

const MAX_TABLE_MIB: usize = 32;
const MAX_CELLS: usize = 4_000_000;
const TOO_OLD: &str =
    "this file is from pandapower 1, in kW: open it in pandapower 2 or later, and save it again";

#[derive(Deserialize)]
struct Wrapped<'a> {
    #[serde(rename = "_class")]
    class: String,
    #[serde(rename = "_object", borrow)]
    object: &'a RawValue,
}

impl Wrapped<'_> {
    /// The object may be JSON inside a string.
    fn json(&self) -> String {
        serde_json::from_str(self.object.get()).unwrap_or_else(|_| self.object.get().into())
    }
}

/// A table in the `split` layout.
#[derive(Deserialize)]
struct Frame {
    columns: Vec<Value>,
    index: Vec<Value>,
    data: Vec<Vec<Value>>,
}

pub struct Row {
    pub table: Rc<str>,
    pub index: i64,
    pub place: Place,
    columns: Rc<[String]>,
    cells: Vec<Value>,
}

pub struct Tables {
    by_name: BTreeMap<String, Vec<Row>>,
    /// Of a switch's `z_ohm`, r over x.
    pub switch_rx_ratio: f64,
    pub hertz: f64,
}

impl Tables {
    pub fn parse(text: String, file: &Place, report: &mut Report) -> Result<Tables, Error> {
        let text = without_nan(text);
        serde_json::from_str::<&RawValue>(&text).map_err(|error| file.error(error))?;
        let net = serde_json::from_str::<Wrapped>(&text).ok().filter(|net| net.class == "pandapowerNet");
        let cause =
            if text.contains("p_kw") { TOO_OLD } else { "this JSON was not written by pandapower.to_json" };
        let net = net.ok_or_else(|| file.error(cause))?.json();
        drop(text);
        let entries: BTreeMap<String, &RawValue> =
            serde_json::from_str(&net).map_err(|error| file.error(error))?;

        #[derive(Deserialize)]
        struct FlowOptions {
            switch_rx_ratio: f64,
        }
        let options =
            entries.get("user_pf_options").and_then(|it| serde_json::from_str::<FlowOptions>(it.get()).ok());
        let mut tables = Tables {
            by_name: BTreeMap::new(),
            switch_rx_ratio: options.map_or(2.0, |it| it.switch_rx_ratio),
            hertz: entries.get("f_hz").and_then(|it| it.get().parse().ok()).unwrap_or(60.0),
        };
        let mut cells = 0;
        for (name, entry) in entries
            .iter()
            .filter(|(name, _)| !name.starts_with("res_") && !lists(known::TABLES_HARMLESS, name))
        {
            let is_read = lists(known::TABLES_READ, name);
            let json = match serde_json::from_str::<Wrapped>(entry.get()) {
                Ok(table) if is_read || table.class.ends_with("DataFrame") => table.json(),
                Err(error) if is_read => {
                    return Err(file.error(format!("the `{name}` table can't be read: {error}")));
                }
                _ => {
                    // SimBench keeps its profiles in a dictionary of tables.
                    if entry.get().contains("DataFrame") && !name.starts_with('_') {
                        report.not_read(file, format!("the tables in `{name}`"), "the network");
                    }
                    continue;
                }
            };
            cells += json.matches(',').count();
            if json.len() > MAX_TABLE_MIB << 20 || cells > MAX_CELLS {
                return Err(file.error(format!(
                    "the tables may have {MAX_CELLS} cells in all, and `{name}` {MAX_TABLE_MIB} MiB"
                )));
            }
            let rows = rows(name, &json, file)?;
            for row in rows.iter().filter(|row| row.is("in_service")) {
                match name.as_str() {
                    _ if is_read => row.list_unread(report),
                    "controller" if super::demand::is_profile(row) => {}
                    "controller" => {
                        report.leave_out("Controllers, which were not run:").about(&row.place, row.id())
                    }
                    _ => report.unknown_equipment(&row.place, row.id()),
                }
            }
            tables.by_name.insert(name.clone(), rows);
        }
        Ok(tables)
    }

    pub fn rows(&self, table: &str) -> &[Row] {
        self.by_name.get(table).map_or(&[], Vec::as_slice)
    }
}

/// Python writes `NaN` and `Infinity`, which JSON lacks.
fn without_nan(text: String) -> String {
    let (mut bytes, mut at, mut in_string) = (Vec::with_capacity(text.len()), 0, false);
    while let Some(rest) = text.as_bytes().get(at..).filter(|rest| !rest.is_empty()) {
        let word = ["NaN", "Infinity", "-Infinity"]
            .iter()
            .find(|word| !in_string && rest.starts_with(word.as_bytes()));
        let length = word.map_or(if rest[0] == b'\\' { rest.len().min(2) } else { 1 }, |word| word.len());
        bytes.extend_from_slice(if word.is_some() { b"null" } else { &rest[..length] });
        in_string ^= rest[0] == b'"';
        at += length;
    }
    String::from_utf8(bytes).unwrap_or(text)
}

/// What a saved Python object holds, which may be JSON inside a string. Anything else is itself.
pub fn unwrapped(value: &Value) -> Value {
    match value.get("_object") {
        Some(inner @ Value::String(json)) => {
            serde_json::from_str(&without_nan(json.clone())).unwrap_or_else(|_| inner.clone())
        }
        inner => inner.unwrap_or(value).clone(),
    }
}

/// A Python or a NumPy number, or a list, range, array, series or index of them.
pub fn numbers(value: &Value) -> Vec<f64> {
    match value {
        Value::Object(wrapped) => {
            wrapped.get("_object").or(wrapped.get("data")).map(numbers).unwrap_or_default()
        }
        Value::Array(items) => items.iter().flat_map(numbers).collect(),
        Value::String(text) => match serde_json::from_str(text) {
            Ok(inner) => numbers(&inner),
            Err(_) => range(text).unwrap_or_default(),
        },
        number => Vec::from_iter(number.as_f64()),
    }
}

/// A Python range is saved as its text, such as `range(1, 3)`.
fn range(text: &str) -> Option<Vec<f64>> {
    let (start, end) = text.strip_prefix("range(")?.strip_suffix(')')?.split_once(", ")?;
    let range = start.parse::<u32>().ok()?..end.parse().ok()?;
    (range.len() <= MAX_CELLS / 10).then(|| range.map(f64::from).collect())
}

/// Those of the [`numbers`] that are whole.
pub fn wholes(value: &Value) -> Vec<i64> {
    numbers(value).into_iter().filter(|number| number.fract() == 0.0).map(|number| number as i64).collect()
}

fn label(value: &Value) -> String {
    match value {
        Value::String(text) => text.trim().into(),
        Value::Number(number) if number.is_f64() => number.as_f64().unwrap_or_default().to_string(),
        Value::Number(number) => number.to_string(),
        _ => String::new(),
    }
}

fn rows(table: &str, json: &str, file: &Place) -> Result<Vec<Row>, Error> {
    let wrong = |cause: String| file.error(format!("the `{table}` table can't be read: {cause}"));
    let frame: Frame = serde_json::from_str(json).map_err(|error| wrong(error.to_string()))?;
    let (columns, name): (Rc<[String]>, Rc<str>) = (frame.columns.iter().map(label).collect(), table.into());
    let has = |name: &str| columns.iter().any(|column| column == name);
    if (has("p_kw") && !has("p_mw")) || (has("sn_kva") && !has("sn_mva")) {
        return Err(file.error(TOO_OLD));
    } else if frame.index.len() != frame.data.len()
        || frame.data.iter().any(|cells| cells.len() != columns.len())
    {
        return Err(wrong("its index, columns and data differ in length".into()));
    }
    let (mut rows, mut seen) = (vec![], HashSet::new());
    for ((written, cells), position) in frame.index.iter().zip(frame.data).zip(0..) {
        let index = match label(written).parse().ok().filter(|&index| seen.insert(index)) {
            None if lists(known::TABLES_READ, table) => {
                return Err(wrong(format!(
                    "its index has {written}, which is there twice or is not a whole number"
                )));
            }
            index => index.unwrap_or(position),
        };
        let mut row = Row {
            table: name.clone(),
            index,
            place: file.row(table, index),
            columns: columns.clone(),
            cells,
        };
        if lists(known::TABLES_READ, table) {
            row.settle_types()?;
        }
        rows.push(row);
    }
    Ok(rows)
}

impl Row {
    /// Data that came from a spreadsheet may hold numbers and flags as text.
    fn settle_types(&mut self) -> Result<(), Error> {
        for (column, cell) in self.columns.iter().zip(&mut self.cells).filter(|(_, cell)| !cell.is_null()) {
            let (settled, kind) = match cell {
                Value::Number(_) if !lists(known::FLAGS, column) => continue,
                Value::Bool(_) => continue,
                _ if lists(known::NUMBERS, column) => (
                    label(cell).parse().ok().and_then(serde_json::Number::from_f64).map(Value::Number),
                    "a number",
                ),
                _ if lists(known::FLAGS, column) => match label(cell).to_lowercase().as_str() {
                    "true" | "1" => (Some(Value::Bool(true)), ""),
                    "false" | "0" => (Some(Value::Bool(false)), ""),
                    _ => (None, "true or false"),
                },
                _ => continue,
            };
            *cell =
                settled.ok_or_else(|| self.place.error(format!("`{column}` must be {kind}, not {cell}")))?;
        }
        Ok(())
    }

    fn list_unread(&self, report: &mut Report) {
        let is_set = |cell: &Value| {
            ![Value::Null, false.into(), "".into()].contains(cell) && cell.as_f64() != Some(0.0)
        };
        let is_known = |column: &str| {
            [known::NUMBERS, known::FLAGS, known::TEXTS, known::HARMLESS]
                .iter()
                .any(|known| lists(known, column))
                || lists(known::TABLES_OFF, &self.table)
                || (column == "max_loading_percent" && self.optional(column) >= Some(100.0))
        };
        for (column, _) in
            self.columns.iter().zip(&self.cells).filter(|(column, cell)| is_set(cell) && !is_known(column))
        {
            report.not_read(&self.place, format!("`{}.{column}`", self.table), &self.id());
        }
    }

    pub fn cell(&self, column: &str) -> Option<&Value> {
        self.cells.get(self.columns.iter().position(|name| name == column)?)
    }

    pub fn optional(&self, column: &str) -> Option<f64> {
        self.cell(column)?.as_f64()
    }

    pub fn number(&self, column: &str) -> Result<f64, Error> {
        self.optional(column).ok_or_else(|| self.place.error(format!("`{column}` must be a number")))
    }

    pub fn factor(&self, column: &str) -> f64 {
        self.optional(column).unwrap_or(1.0)
    }

    pub fn text(&self, column: &str) -> &str {
        self.cell(column).and_then(Value::as_str).unwrap_or_default()
    }

    /// True unless it says otherwise.
    pub fn is(&self, column: &str) -> bool {
        self.cell(column) != Some(&Value::Bool(false))
    }

    /// False unless it says otherwise.
    pub fn says(&self, column: &str) -> bool {
        self.cell(column) == Some(&Value::Bool(true))
    }

    pub fn id(&self) -> String {
        let name = self.cell("name").map(label).filter(|name| !name.is_empty());
        name.unwrap_or_else(|| self.key())
    }

    /// What tells it from a row of the same name.
    pub fn key(&self) -> String {
        format!("{} {}", self.table, self.index)
    }

    /// The class and the attributes of the Python object that a controller's or a protection's row holds.
    pub fn object(&self) -> Option<(&str, Value)> {
        let cell = self.cell("object")?;
        Some((cell["_class"].as_str()?, Some(unwrapped(cell)).filter(Value::is_object)?))
    }

    pub fn xy(&self) -> Option<[f64; 2]> {
        let geo: Value = serde_json::from_str(self.text("geo")).ok()?;
        Some([geo["coordinates"][0].as_f64()?, geo["coordinates"][1].as_f64()?])
    }
}
