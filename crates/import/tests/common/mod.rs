#![allow(dead_code, reason = "each test file uses some of these")]

use larkspur_grid::{Grid, Section, Switch};
use larkspur_import::{Error, Options, Report};
use std::path::{Path, PathBuf};

pub struct Imported {
    pub grid: Grid,
    pub report: Report,
}

impl Imported {
    pub fn switch(&self, id: &str) -> &Switch {
        &self.grid.switches()[self.grid.switch_index(id).unwrap_or_else(|| panic!("no switch {id}"))]
    }

    pub fn section(&self, id: &str) -> &Section {
        &self.grid.sections()[self.grid.section_index(id).unwrap_or_else(|| panic!("no section {id}"))]
    }

    /// The most load with no kvar that the switch's ratings let through at 0.9 p.u.
    pub fn at_floor_kw(&self, id: &str) -> f64 {
        let (switch, kv) = (self.switch(id), self.grid.kv(self.grid.switch_index(id).unwrap()));
        switch.nominal_kva(kv).map_or(f64::INFINITY, |kva| 0.9 * kva).min(switch.rating_kw.unwrap())
    }

    /// Whether the grid's limits on load let this tie close, once that other switch has opened.
    pub fn can_feed(&self, tie: &str, opened: &str) -> bool {
        let grid = &self.grid;
        let [tie, opened] = [tie, opened].map(|id| grid.switch_index(id).unwrap());
        grid.feeders().iter().all(|feeder| {
            let flow = grid
                .flow(feeder.breaker, |it| it == tie || (it != opened && grid.is_normally_closed(it)))
                .unwrap();
            flow.branches.iter().all(|branch| {
                let switch = &grid.switches()[branch.switch];
                switch.rating_kw.is_none_or(|kw| branch.kw <= kw)
                    && !grid.heats(&flow, branch).any(|heat| heat.is_above(1.0))
                    && branch.voltage_pu >= grid.floor_pu(branch.section)
                    && !(switch.one_way && switch.ends[0] == grid.sections()[branch.section].id)
            })
        })
    }

    /// The same for its limits on export.
    pub fn can_export(&self, tie: &str, opened: &str) -> bool {
        let grid = &self.grid;
        let [tie, opened] = [tie, opened].map(|id| grid.switch_index(id).unwrap());
        grid.feeders().iter().all(|feeder| {
            let flow = grid
                .flow(feeder.breaker, |it| it == tie || (it != opened && grid.is_normally_closed(it)))
                .unwrap();
            flow.branches.iter().zip(flow.exports_kw(grid)).all(|(branch, export_kw)| {
                let limit = grid.switches()[branch.switch].export_limit(grid.kv(branch.switch));
                limit.is_none_or(|(kw, _)| export_kw <= kw)
            })
        })
    }

    /// Asserts that a note holding `text` lists something that starts with `item`, and returns that.
    #[track_caller]
    pub fn noted(&self, text: &str, item: &str) -> &str {
        let notes =
            self.report.assumed.iter().chain(&self.report.left_out).filter(|note| note.text.contains(text));
        let found = notes.flat_map(|note| &note.items).find(|listed| listed.starts_with(item));
        found.unwrap_or_else(|| panic!("nothing says {text:?} of {item:?} in:\n{}", self.report))
    }
}

pub fn model(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/models").join(name)
}

pub fn text(name: &str) -> String {
    std::fs::read_to_string(model(name)).unwrap()
}

pub fn import_with(paths: &[PathBuf], options: &Options) -> Result<Imported, Error> {
    larkspur_import::import(paths, options).map(|(grid, report)| Imported { grid, report })
}

pub fn import(name: &str) -> Imported {
    import_with(&[model(name)], &Options::default()).unwrap()
}

/// Imports files that are written to a folder with a space in its name.
pub fn import_files(files: &[(&str, &[u8])], options: &Options) -> Result<Imported, Error> {
    let folder = tempfile::Builder::new().prefix("my models").tempdir().unwrap();
    let write = |(name, bytes): &(&str, &[u8])| {
        std::fs::write(folder.path().join(name), bytes).unwrap();
        folder.path().join(name)
    };
    import_with(&files.iter().map(write).collect::<Vec<_>>(), options)
}

pub fn import_text(name: &str, text: &str) -> Result<Imported, Error> {
    import_files(&[(name, text.as_bytes())], &Options::default())
}

#[track_caller]
pub fn assert_refused(outcome: Result<Imported, Error>, place: &str, cause: &str) {
    let error = outcome.err().expect("it was imported");
    assert!(error.place.to_string().ends_with(place) && error.cause.contains(cause), "{error}");
}

#[track_caller]
pub fn assert_near(actual: f64, expected: f64, within: f64) {
    assert!((actual - expected).abs() <= within, "{actual} is not within {within} of {expected}");
}

/// A 10 kV circuit from lines of `switch NAME FROM TO`, `line NAME FROM TO AMPS` (1 ohm) and `load BUS KW`.
pub fn circuit(parts: &str, options: &Options) -> Result<Imported, Error> {
    let statement = |part: &str| match part.split_whitespace().collect::<Vec<_>>()[..] {
        ["switch", name, from, to] => format!("New Line.{name} {from} {to} switch=yes\n"),
        ["line", name, from, to, amps] => {
            format!("New Line.{name} {from} {to} r1=1 x1=0 r0=1 x0=0 length=1 normamps={amps}\n")
        }
        ["load", bus, kw] => format!("New Load.{bus} bus1={bus} kv=10 kw={kw} pf=1\n"),
        _ => format!("{part}\n"),
    };
    let script = format!(
        "New Circuit.c basekv=10 bus1=sub r1=0 x1=1e-6\n{}",
        parts.split(';').map(str::trim).map(statement).collect::<String>()
    );
    import_files(&[("a.dss", script.as_bytes())], options)
}

pub fn by_default(parts: &str) -> Result<Imported, Error> {
    circuit(parts, &Options::default())
}
