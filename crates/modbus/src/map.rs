//! The point map: where one model of relay keeps what the driver needs.

use crate::log::LogMap;
use crate::point::{Image, Point, Role, Table};
use larkspur_driver::{Control, Counters, Lack, MOST_SKEW, Model, Polled, Sample};
use larkspur_grid::{Edge, InputError, Kind, json};
use serde::de::{self, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use std::collections::BTreeMap;
use std::fmt;
use std::path::{Path, PathBuf};
use std::time::Duration;

const FORMAT: u32 = 1;
const MAX_MIB: u64 = 1;
/// More than any distribution switch carries, in amperes or in kW.
const MAX_LOAD: u32 = 1_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Needed {
    Always,
    IfItTrips,
    IfItRecloses,
    Never,
}

const POINTS: [(&str, Role, Needed); 32] = [
    ("closed", Role::Status, Needed::Always),
    ("open", Role::Status, Needed::Always),
    ("local", Role::Status, Needed::Always),
    ("source_live", Role::Status, Needed::Always),
    ("load_live", Role::Status, Needed::Always),
    ("fault_current", Role::Status, Needed::Always),
    ("fault_towards_source", Role::Status, Needed::Always),
    ("fault_towards_load", Role::Status, Needed::Always),
    ("fault_at_loss", Role::Status, Needed::Never),
    ("reclosing", Role::Status, Needed::IfItRecloses),
    ("reclosing_blocked", Role::Status, Needed::Never),
    ("handle_down", Role::Status, Needed::Never),
    ("hot_line", Role::Status, Needed::Never),
    ("flags_failed", Role::Status, Needed::Never),
    ("source_sagged", Role::Status, Needed::Never),
    ("load_sagged", Role::Status, Needed::Never),
    ("source_voltage_failed", Role::Status, Needed::Never),
    ("load_voltage_failed", Role::Status, Needed::Never),
    ("heartbeat", Role::Counter, Needed::Always),
    ("source_changes", Role::Counter, Needed::Always),
    ("load_changes", Role::Counter, Needed::Always),
    ("openings", Role::Counter, Needed::Always),
    ("trips", Role::Counter, Needed::IfItTrips),
    ("panel_opens", Role::Counter, Needed::Never),
    ("serial", Role::Counter, Needed::Never),
    ("amps", Role::Measurement, Needed::Never),
    ("kw", Role::Measurement, Needed::Never),
    ("do_open", Role::Control, Needed::Always),
    ("do_close", Role::Control, Needed::Always),
    ("reset_flags", Role::Control, Needed::Always),
    ("block_reclosing", Role::Control, Needed::IfItRecloses),
    ("allow_reclosing", Role::Control, Needed::IfItRecloses),
];

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields, expecting = "a point map: an object with a format, a model and points")]
pub struct Map {
    format: u32,
    model: String,
    /// The relay's counters keep their values when it restarts.
    #[serde(default)]
    counters_outlast_restart: bool,
    /// The most that one of its points lags another.
    #[serde(default = "most_skew_ms")]
    skew_ms: u64,
    #[serde(deserialize_with = "each_point_once")]
    points: BTreeMap<String, Point>,
    pub log: Option<LogMap>,
    /// What it may lack, and still close with nobody's say.
    #[serde(default)]
    accept: Vec<Lack>,
    #[serde(skip)]
    path: PathBuf,
}

fn most_skew_ms() -> u64 {
    MOST_SKEW.as_millis() as u64
}

/// JSON allows a name twice, and the later one would win.
fn each_point_once<'de, D: Deserializer<'de>>(deserializer: D) -> Result<BTreeMap<String, Point>, D::Error> {
    struct Points;
    impl<'de> Visitor<'de> for Points {
        type Value = BTreeMap<String, Point>;

        fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
            formatter.write_str("an object with a point for each name")
        }

        fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<Self::Value, A::Error> {
            let mut points = BTreeMap::new();
            while let Some((name, point)) = entries.next_entry::<String, Point>()? {
                if points.insert(name.clone(), point).is_some() {
                    return Err(de::Error::custom(format!("{name:?} is given twice")));
                }
            }
            Ok(points)
        }
    }
    deserializer.deserialize_map(Points)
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
        let mut map = Map { path: path.to_owned(), ..json::read(path, MAX_MIB)? };
        if map.format != FORMAT {
            let cause = format!("is {}, and this program reads format {FORMAT}", map.format);
            return Err(InputError::new("format", cause).in_file(path));
        }
        if map.skew() > MOST_SKEW {
            let cause =
                format!("is {}, and no relay's points may lag by over {}", map.skew_ms, most_skew_ms());
            return Err(InputError::new("skew_ms", cause).in_file(path));
        }
        map.check_points()?;
        if map.points.get("amps").is_some_and(|point| point.positive.is_some()) {
            return Err(map.error("amps", "`positive` has no meaning for this point".into()));
        }
        map.check_needs(switch)?;
        if let Some(log) = &mut map.log {
            log.resolve(&map.points).map_err(|error| error.in_file(path))?;
        }
        match (map.points.contains_key("serial"), serial) {
            (true, None) => {
                Err(map.error("serial", "needs --serial, to say which relay is this switch's".into()))
            }
            (false, Some(_)) => Err(map.error("serial", "is missing, and --serial needs it".into())),
            _ => Ok(map),
        }
    }

    pub fn model(&self) -> Model {
        Model {
            name: self.model.clone(),
            skew: self.skew(),
            stamp_error: self.log.as_ref().map(LogMap::stamp_error),
            has_serial: self.points.contains_key("serial"),
            has_panel_opens: self.points.contains_key("panel_opens"),
            accepted: self.accept.clone(),
            counters_outlast_restart: self.counters_outlast_restart,
            can_block_reclosing: self.control(Control::BlockReclosing(true)).is_some(),
        }
    }

    fn skew(&self) -> Duration {
        Duration::from_millis(self.skew_ms)
    }

    fn check_points(&self) -> Result<(), InputError> {
        let mut earlier: Vec<(&str, Point, Role)> = Vec::new();
        for (name, point) in &self.points {
            let Some(&(_, role, _)) = POINTS.iter().find(|(known, ..)| known == name) else {
                let nearest = json::nearest(name, POINTS.map(|(known, ..)| known)).unwrap_or_default();
                return Err(self.error(name, format!("unknown point; the nearest known one is `{nearest}`")));
            };
            point.check(role).map_err(|cause| self.error(name, cause))?;
            let clashes =
                |(_, other, other_role): &&(&str, Point, Role)| point.clashes(role, other, *other_role);
            if let Some(&(other, ..)) = earlier.iter().find(clashes) {
                let why = match (other, name.as_str()) {
                    ("closed", "open") => {
                        "; one auxiliary contact can't show when the main contacts have parted"
                    }
                    _ => "",
                };
                return Err(self.error(name, format!("it is in the same place as `{other}`{why}")));
            }
            earlier.push((name, *point, role));
        }
        Ok(())
    }

    fn check_needs(&self, switch: &Edge) -> Result<(), InputError> {
        let is_given = |name: &str| self.points.contains_key(name);
        let recloses = !switch.reclose_ms.is_empty()
            || POINTS.iter().any(|&(name, _, needed)| needed == Needed::IfItRecloses && is_given(name));
        for (name, _, needed) in POINTS.into_iter().filter(|(name, ..)| !is_given(name)) {
            let who = match needed {
                Needed::Always => "every relay",
                Needed::IfItTrips if switch.kind != Kind::Switch => "a breaker or a recloser",
                Needed::IfItRecloses if recloses => "a relay that recloses",
                _ => continue,
            };
            return Err(self.error(name, format!("is missing, and {who} needs it")));
        }
        Ok(())
    }

    fn error(&self, name: &str, cause: String) -> InputError {
        InputError::new(format!("points.{}", name.escape_debug()), cause).in_file(&self.path)
    }

    fn inputs(&self) -> impl Iterator<Item = (&'static str, Point)> {
        let inputs = POINTS.into_iter().filter(|&(_, role, _)| role != Role::Control);
        inputs.filter_map(|(name, ..)| Some((name, *self.points.get(name)?)))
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
        InputError::new("log", cause).in_file(&self.path)
    }

    pub fn check_serial(&self, image: &Image, expected: Option<u32>) -> Result<(), InputError> {
        match self.points.get("serial").map(|point| point.raw(image)).zip(expected) {
            Some((found, expected)) if found != expected => Err(self
                .error("serial", format!("this relay's is {found}, and this switch's relay has {expected}"))),
            _ => Ok(()),
        }
    }

    fn load(&self, name: &str, image: &Image) -> Option<u32> {
        self.points.get(name)?.measurement(image).filter(|&load| load <= MAX_LOAD)
    }

    pub fn bad_loads(&self, image: &Image) -> Vec<&'static str> {
        let is_bad = |name: &&str| self.points.contains_key(*name) && self.load(name, image).is_none();
        ["amps", "kw"].into_iter().filter(is_bad).collect()
    }

    /// None if the relay does without it.
    pub fn control(&self, control: Control) -> Option<Point> {
        self.points.get(control.name()).copied()
    }

    pub fn decode(&self, image: &Image) -> Polled {
        let status = |name: &str| self.points.get(name).is_some_and(|point| point.status(image));
        let counter = |name: &str| self.points.get(name).map_or(0, |point| point.counter(image));
        let sags = ["source_sagged", "load_sagged"];
        let sample = Sample {
            position: Sample::position(status("open"), status("closed")),
            live: ["source_live", "load_live"].map(status),
            sagged: sags.iter().all(|&name| self.points.contains_key(name)).then(|| sags.map(status)),
            voltage_failed: ["source_voltage_failed", "load_voltage_failed"].map(status),
            fault_current: status("fault_current"),
            fault_towards: ["fault_towards_source", "fault_towards_load"].map(status),
            fault_at_loss: self
                .points
                .get("fault_at_loss")
                .filter(|_| self.log.is_none())
                .map(|it| it.status(image)),
            flags_failed: status("flags_failed"),
            reclosing: status("reclosing"),
            handle_down: status("handle_down"),
            local: status("local"),
            hot_line: status("hot_line"),
            counters: Counters {
                changes: ["source_changes", "load_changes"].map(counter),
                openings: counter("openings"),
                trips: counter("trips"),
            },
            panel_opens: self.points.get("panel_opens").map(|point| point.counter(image)),
        };
        Polled {
            sample,
            heartbeat: counter("heartbeat"),
            amps: self.load("amps", image),
            power: self.load("kw", image).and_then(|_| self.points["kw"].power(image)),
            reclosing_blocked: self.points.get("reclosing_blocked").map(|point| point.status(image)),
        }
    }
}
