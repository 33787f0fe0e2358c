#![allow(dead_code)]

pub mod served;

use larkspur_check::Report;
use larkspur_grid::Grid;
use larkspur_scenario::Record;
use larkspur_web::{CSV_FILE, REPORT_FILE, ReportWriter};
use serde_json::{Value, json};

/// A row of feeders of `length` sections each, with a tie from the end of each to the end of the next.
/// Feeder 3 has breaker `B3`, sections `3.0`, `3.1`..., switches `S3.1`... and the tie `T3` to feeder 4.
pub fn row_of_feeders(feeders: usize, length: usize) -> Value {
    let (mut sources, mut sections, mut switches) = (vec![], vec![], vec![]);
    for f in 0..feeders {
        sources.push(json!({"id": format!("bus{f}")}));
        sections.extend((0..length).map(|s| json!({"id": format!("{f}.{s}"), "load_kw": 10})));
        switches.push(json!({"id": format!("B{f}"), "ends": [format!("bus{f}"), format!("{f}.0")],
            "kind": "breaker", "normal": "closed", "rating_kw": 9000}));
        switches.extend((1..length).map(|s| {
            json!({"id": format!("S{f}.{s}"),
            "ends": [format!("{f}.{}", s - 1), format!("{f}.{s}")], "kind": "switch", "normal": "closed"})
        }));
        if f + 1 < feeders {
            let ends = [f, f + 1].map(|f| format!("{f}.{}", length - 1));
            switches.push(json!({"id": format!("T{f}"), "ends": ends, "kind": "switch", "normal": "open"}));
        }
    }
    json!({"format": 1, "name": "row", "sources": sources, "sections": sections, "switches": switches})
}

pub fn grid(file: &Value) -> Grid {
    Grid::from_json(&file.to_string()).unwrap()
}

pub fn record(grid: &Grid, record: Value) -> Record {
    Record::parse(&record.to_string(), grid).unwrap().unwrap()
}

pub struct Written {
    pub html: String,
    pub csv: Vec<Vec<String>>,
}

impl Written {
    /// The data that the page is drawn from, as a browser would cut it out.
    pub fn run(&self) -> Value {
        let (_, rest) = self.html.split_once(r#"<script id="run" type="application/json">"#).unwrap();
        serde_json::from_str(rest.split_once("</script").unwrap().0).unwrap()
    }
}

pub fn report_of(grid: &Grid, trace: &[Value]) -> Written {
    report_with(grid, trace, &Report::default())
}

pub fn report_with(grid: &Grid, trace: &[Value], report: &Report) -> Written {
    let dir = tempfile::tempdir().unwrap();
    let mut writer = ReportWriter::new(grid);
    trace.iter().for_each(|line| writer.observe(&record(grid, line.clone())));
    writer.write(dir.path(), report).unwrap();
    let rows = csv::Reader::from_path(dir.path().join(CSV_FILE)).unwrap().into_records();
    Written {
        html: std::fs::read_to_string(dir.path().join(REPORT_FILE)).unwrap(),
        csv: rows.map(|row| row.unwrap().iter().map(str::to_owned).collect()).collect(),
    }
}
