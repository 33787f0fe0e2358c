//! The point map: where one model of relay keeps what the driver needs. Each protocol has its own kind of point.

use crate::fitness::Lack;
use crate::group::Groups;
use crate::log::{Change, Status};
use crate::point::{MapPoint, Role};
use crate::relay::{Control, MOST_SKEW, Model, Omitted, Polled};
use crate::sample::{Counters, Sample};
use larkspur_files::notice;
use larkspur_grid::{Edge, InputError, Kind, Side, json};
use larkspur_switchgear::ELEMENTS_LAG;
use serde::de::{self, DeserializeOwned, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use std::collections::BTreeMap;
use std::fmt::{self, Display};
use std::marker::PhantomData;
use std::path::{Path, PathBuf};
use std::time::Duration;

const FORMAT: u32 = 1;
const MAX_MIB: u64 = 1;
/// More than any distribution switch carries, in amperes or in kW.
const MAX_LOAD: u32 = 1_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Needed {
    Always,
    /// A protocol that always has a log may do without all of these.
    IfItCounts,
    IfItCountsAndTrips,
    IfItRecloses,
    IfItHasGroups,
    IfItProvesTheStore,
    Never,
}

const POINTS: [(&str, Role, Needed); 42] = [
    ("closed", Role::Status, Needed::Always),
    ("open", Role::Status, Needed::Always),
    ("local", Role::Status, Needed::Always),
    ("source_live", Role::Status, Needed::Never),
    ("load_live", Role::Status, Needed::Never),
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
    ("battery_low", Role::Status, Needed::Never),
    ("heartbeat", Role::Counter, Needed::Always),
    ("source_changes", Role::Counter, Needed::IfItCounts),
    ("load_changes", Role::Counter, Needed::IfItCounts),
    ("openings", Role::Counter, Needed::IfItCounts),
    ("trips", Role::Counter, Needed::IfItCountsAndTrips),
    ("panel_opens", Role::Counter, Needed::Never),
    ("store_count", Role::Counter, Needed::IfItProvesTheStore),
    ("serial", Role::Counter, Needed::Never),
    ("amps", Role::Measurement, Needed::Never),
    ("kw", Role::Measurement, Needed::Never),
    ("dead_time_1", Role::Measurement, Needed::Never),
    ("dead_time_2", Role::Measurement, Needed::Never),
    ("dead_time_3", Role::Measurement, Needed::Never),
    ("dead_time_4", Role::Measurement, Needed::Never),
    ("settings_group", Role::Measurement, Needed::IfItHasGroups),
    ("do_open", Role::Control, Needed::Always),
    ("do_close", Role::Control, Needed::Always),
    ("reset_flags", Role::Control, Needed::Always),
    ("count_store", Role::Control, Needed::IfItProvesTheStore),
    ("block_reclosing", Role::Control, Needed::IfItRecloses),
    ("allow_reclosing", Role::Control, Needed::IfItRecloses),
    ("group_towards_load", Role::Control, Needed::IfItHasGroups),
    ("group_towards_source", Role::Control, Needed::IfItHasGroups),
];

/// For each terminal: its `live` point, and then those that come from the same sensor.
const VOLTAGE_POINTS: [[&str; 4]; 2] = [
    ["source_live", "source_sagged", "source_voltage_failed", "source_changes"],
    ["load_live", "load_sagged", "load_voltage_failed", "load_changes"],
];

/// A protocol's `log` in a point map.
pub trait MapLog: DeserializeOwned {
    fn stamp_ms(&self) -> u8;

    /// The id by which the log names each event.
    fn events(&self) -> &BTreeMap<String, u32>;

    /// Checks that it has an event for each status that needs one and for each of the `pulses`, and no other.
    fn meanings(
        &self,
        points: &BTreeMap<String, impl MapPoint>,
        pulses: &[Change],
    ) -> Result<Meanings, InputError> {
        if !(1..=100).contains(&self.stamp_ms()) {
            return Err(InputError::new("log.stamp_ms", "must be from 1 to 100"));
        }
        let error =
            |name: &str, cause: String| InputError::new(format!("log.events.{}", name.escape_debug()), cause);
        let statuses = Status::ALL.into_iter().filter_map(|(name, status)| {
            Some((name, (Change::Status(status, true), points.get(name)?.is_inverted())))
        });
        let pulses = PULSES.into_iter().filter(|(_, pulse)| pulses.contains(pulse));
        let needed: BTreeMap<_, _> =
            statuses.chain(pulses.map(|(name, change)| (name, (change, false)))).collect();
        if let Some(name) = self.events().keys().find(|name| !needed.contains_key(name.as_str())) {
            let nearest = json::nearest(name, needed.keys().copied()).unwrap_or_default();
            return Err(error(
                name,
                format!("this map has no point for it; the nearest event is `{nearest}`"),
            ));
        }
        let mut meanings = BTreeMap::new();
        for (name, meaning) in needed {
            let id = self
                .events()
                .get(name)
                .ok_or_else(|| error(name, "is missing, and the log needs it".into()))?;
            if meanings.insert(*id, meaning).is_some() {
                return Err(error(name, format!("another event has the id {id} too")));
            }
        }
        Ok(Meanings(meanings))
    }
}

/// The events that are not points.
const PULSES: [(&str, Change); 3] =
    [("trip", Change::Trip), ("panel_open", Change::PanelOpen), ("start", Change::Start)];

/// For each id in a log: its change, and whether its value is inverted.
#[derive(Debug, Default)]
pub struct Meanings(BTreeMap<u32, (Change, bool)>);

impl Meanings {
    pub fn knows(&self, id: u32) -> bool {
        self.0.contains_key(&id)
    }

    /// None for an event about something else, and for the end of a pulse.
    pub fn change(&self, id: u32, is_on: bool) -> Option<Change> {
        match *self.0.get(&id)? {
            (Change::Status(status, _), is_inverted) => Some(Change::Status(status, is_on != is_inverted)),
            (pulse, _) => is_on.then_some(pulse),
        }
    }
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields, expecting = "a point map: an object with a format, a model and points")]
pub struct PointMap<P, L> {
    format: u32,
    model: String,
    /// The relay's counters keep their values when it restarts.
    #[serde(default)]
    counters_outlast_restart: bool,
    /// The most that one of its points lags another.
    #[serde(default = "most_skew_ms")]
    skew_ms: u64,
    #[serde(deserialize_with = "each_point_once", bound(deserialize = "P: Deserialize<'de>"))]
    pub points: BTreeMap<String, P>,
    pub log: Option<L>,
    /// A test set has shown that the stamps err by no more than the log's `stamp_ms`.
    #[serde(default)]
    stamps_proved: bool,
    groups: Option<Groups>,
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
fn each_point_once<'de, D: Deserializer<'de>, P: Deserialize<'de>>(
    deserializer: D,
) -> Result<BTreeMap<String, P>, D::Error> {
    struct Points<P>(PhantomData<P>);
    impl<'de, P: Deserialize<'de>> Visitor<'de> for Points<P> {
        type Value = BTreeMap<String, P>;

        fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
            formatter.write_str("an object with a point for each name")
        }

        fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<Self::Value, A::Error> {
            let mut points = BTreeMap::new();
            while let Some((name, point)) = entries.next_entry::<String, P>()? {
                if points.insert(name.clone(), point).is_some() {
                    return Err(de::Error::custom(format!("{name:?} is given twice")));
                }
            }
            Ok(points)
        }
    }
    deserializer.deserialize_map(Points(PhantomData))
}

impl<P: MapPoint, L: MapLog> PointMap<P, L> {
    pub fn read(path: &Path, switch: &Edge, is_serial_given: bool) -> Result<Self, InputError> {
        let map = Self { path: path.to_owned(), ..json::read(path, MAX_MIB)? };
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
        if map.points.get("amps").is_some_and(|point| point.positive().is_some()) {
            return Err(map.error("amps", "`positive` has no meaning for this point".into()));
        }
        map.check_needs(switch)?;
        map.check_groups()?;
        match (map.points.contains_key("serial"), is_serial_given) {
            (true, false) => {
                Err(map.error("serial", "needs --serial, to say which relay is this switch's".into()))
            }
            (false, true) => Err(map.error("serial", "is missing, and --serial needs it".into())),
            _ => Ok(map),
        }
    }

    pub fn model(&self) -> Model {
        Model {
            name: self.model.clone(),
            skew: self.skew(),
            stamp_error: self.stamp_error(),
            unread_log: None,
            inputs: self.inputs().map(|(name, _)| name).collect(),
            has_serial: self.points.contains_key("serial"),
            has_panel_opens: self.points.contains_key("panel_opens") || self.omitted().panel_count,
            omitted: self.omitted(),
            accepted: self.accept.clone(),
            groups: self.groups,
            counters_outlast_restart: self.counters_outlast_restart,
            can_block_reclosing: self.control(Control::BlockReclosing(true)).is_some(),
        }
    }

    fn omitted(&self) -> Omitted {
        let is_logged = self.log.as_ref().is_some_and(|log| log.events().contains_key("panel_open"));
        Omitted {
            sensor: Side::BOTH.into_iter().find(|&side| !self.points.contains_key(VOLTAGE_POINTS[side][0])),
            panel_count: is_logged && !self.points.contains_key("panel_opens"),
        }
    }

    /// Too small a figure gets a healthy section located, so one below the ordinary relay's needs proof.
    fn stamp_error(&self) -> Option<Duration> {
        let given = Duration::from_millis(self.log.as_ref()?.stamp_ms().into());
        Some(if self.stamps_proved { given } else { given.max(ELEMENTS_LAG) })
    }

    fn skew(&self) -> Duration {
        Duration::from_millis(self.skew_ms)
    }

    fn check_points(&self) -> Result<(), InputError> {
        let mut earlier: Vec<(&str, P, Role)> = Vec::new();
        for (name, point) in &self.points {
            let Some(role) = self.role(name) else {
                let nearest = json::nearest(name, POINTS.map(|(known, ..)| known)).unwrap_or_default();
                return Err(self.error(name, format!("unknown point; the nearest known one is `{nearest}`")));
            };
            point.check(role).map_err(|cause| self.error(name, cause))?;
            let clashes = |(_, other, other_role): &&(&str, P, Role)| point.clashes(role, other, *other_role);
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
        let is_counter = |needed| matches!(needed, Needed::IfItCounts | Needed::IfItCountsAndTrips);
        let counts = POINTS.iter().any(|&(name, _, needed)| is_counter(needed) && is_given(name));
        let unsensed = self.omitted().sensor.map(|side| VOLTAGE_POINTS[side]);
        if let Some([live, others @ ..]) = unsensed {
            if !VOLTAGE_POINTS.iter().any(|[live, ..]| is_given(live)) {
                return Err(self.error(live, "is missing, and every relay needs it or `load_live`".into()));
            } else if let Some(other) = others.into_iter().find(|other| is_given(other)) {
                return Err(self.error(live, format!("is missing, and `{other}` needs it")));
            }
        }
        let is_lacking =
            |name: &str| !is_given(name) && !unsensed.is_some_and(|points| points.contains(&name));
        for (name, _, needed) in POINTS.into_iter().filter(|(name, ..)| is_lacking(name)) {
            let who = match needed {
                Needed::Always => "every relay",
                Needed::IfItCounts if P::NEEDS_COUNTERS => "every relay",
                Needed::IfItCounts if counts => "a map with any of the other counters",
                Needed::IfItCountsAndTrips if counts && switch.kind != Kind::Switch => {
                    "a breaker or a recloser"
                }
                Needed::Never if name == "panel_opens" && counts && self.omitted().panel_count => {
                    "a map with `panel_open` and any of the other counters"
                }
                Needed::IfItRecloses if recloses => "a relay that recloses",
                Needed::IfItHasGroups if self.groups.is_some() => "a map with `groups`",
                Needed::IfItProvesTheStore if is_given("store_count") || is_given("count_store") => {
                    "a map with either of `store_count` and `count_store`"
                }
                _ => continue,
            };
            return Err(self.error(name, format!("is missing, and {who} needs it")));
        }
        Ok(())
    }

    fn check_groups(&self) -> Result<(), InputError> {
        let given = POINTS
            .iter()
            .find(|(name, _, needed)| *needed == Needed::IfItHasGroups && self.points.contains_key(*name));
        let cause = match (self.groups, given) {
            (None, Some((name, ..))) => format!("is missing, and `{name}` needs it"),
            (Some(groups), _) if groups.towards_load == groups.towards_source => {
                "the two directions need different groups".into()
            }
            (Some(groups), _) if groups.repeats_a_fast_group() => {
                "each fast group needs a number of its own".into()
            }
            _ => return Ok(()),
        };
        Err(self.error_at("groups".into(), cause))
    }

    /// An error in one of its points.
    pub fn error(&self, name: &str, cause: String) -> InputError {
        self.error_at(format!("points.{}", name.escape_debug()), cause)
    }

    pub fn error_at(&self, field: String, cause: String) -> InputError {
        InputError::new(field, cause).in_file(&self.path)
    }

    /// None for a name that no map may have.
    pub fn role(&self, name: &str) -> Option<Role> {
        POINTS.iter().find(|(known, ..)| *known == name).map(|&(_, role, _)| role)
    }

    /// All its points but the controls.
    pub fn inputs(&self) -> impl Iterator<Item = (&'static str, P)> {
        let inputs = POINTS.into_iter().filter(|&(_, role, _)| role != Role::Control);
        inputs.filter_map(|(name, ..)| Some((name, *self.points.get(name)?)))
    }

    pub fn check_serial<S: PartialEq + Display>(&self, found: S, expected: S) -> Result<(), InputError> {
        if found == expected {
            return Ok(());
        }
        Err(self.error("serial", format!("this relay's is {found}, and this switch's relay has {expected}")))
    }

    fn load(&self, name: &str, image: &P::Image) -> Option<u32> {
        self.points.get(name)?.measurement(image).filter(|&load| load <= MAX_LOAD)
    }

    /// Names each load that has become unusable. `named` has those that were so at the last poll.
    pub fn name_bad_loads(&self, image: &P::Image, named: &mut Vec<&'static str>) {
        let is_bad = |name: &&str| self.points.contains_key(*name) && self.load(name, image).is_none();
        let bad: Vec<_> = ["amps", "kw"].into_iter().filter(is_bad).collect();
        for name in bad.iter().filter(|name| !named.contains(name)) {
            notice!(
                "The relay's `{name}` is marked as not available, or is impossibly large, so it is ignored"
            );
        }
        *named = bad;
    }

    /// None if the relay does without it.
    pub fn control(&self, control: Control) -> Option<P> {
        self.points.get(control.name()).copied()
    }

    pub fn decode(&self, image: &P::Image) -> Polled {
        let status = |name: &str| self.points.get(name).is_some_and(|point| point.status(image));
        let counter = |name: &str| self.points.get(name).map_or(0, |point| point.counter(image));
        let (sags, omitted) = (["source_sagged", "load_sagged"], self.omitted());
        let is_unsensed = |side: Side| omitted.sensor == Some(side);
        let has_sags =
            Side::BOTH.into_iter().all(|side| is_unsensed(side) || self.points.contains_key(sags[side]));
        let sample = Sample {
            position: Sample::position(status("open"), status("closed")),
            live: ["source_live", "load_live"].map(status),
            sagged: has_sags.then(|| sags.map(status)),
            // The controllers know how to do without a sensor that has failed.
            voltage_failed: Side::BOTH.map(|side| is_unsensed(side) || status(VOLTAGE_POINTS[side][2])),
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
            panel_opens: self
                .points
                .get("panel_opens")
                .map(|point| point.counter(image))
                .or(omitted.panel_count.then_some(0)),
        };
        Polled {
            sample,
            heartbeat: counter("heartbeat"),
            store_count: self.points.get("store_count").map(|point| point.counter(image)),
            amps: self.load("amps", image),
            power: self.load("kw", image).and_then(|_| self.points["kw"].power(image)),
            battery_low: self.points.get("battery_low").map(|point| point.status(image)),
            settings_group: (self.points.get("settings_group"))
                .and_then(|point| u8::try_from(point.number(image)?.round() as i64).ok()),
            dead_times_ms: ["dead_time_1", "dead_time_2", "dead_time_3", "dead_time_4"]
                .map(|name| Some(self.points.get(name)?.number(image)?.round() as u32)),
            omitted,
            lacks_counters: !self.points.contains_key("openings"),
            reclosing_blocked: self.points.get("reclosing_blocked").map(|point| point.status(image)),
        }
    }
}
