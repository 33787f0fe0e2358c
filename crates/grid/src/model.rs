//! The grid file's objects, with the defaults filled in.

use crate::{ColdLoad, Phases, Position};
use serde::{Deserialize, Serialize};

pub(crate) const FORMAT: u32 = 1;
pub const DEFAULT_RIDE_THROUGH_MS: f64 = 1000.0;
/// A reach of 2 restores a point more on time with 2% of controllers dead, for a tenth more datagrams. It is off because
/// radios may reach no further than the next switch. Turn it on where they do. See journal/detours.md.
pub const DEFAULT_REACH: u8 = 1;
pub const DEFAULT_REBOOT_MS: f64 = 1000.0;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, expecting = "a grid: an object with sources, sections and switches")]
pub struct GridFile {
    #[serde(default = "default_format", deserialize_with = "whole")]
    pub format: u32,
    #[serde(default)]
    pub name: String,
    #[serde(default = "default_min_voltage_pu")]
    pub min_voltage_pu: f64,
    /// A loss of supply shorter than this moves nothing.
    #[serde(default = "default_ride_through_ms")]
    pub ride_through_ms: f64,
    /// 2 lets a controller also talk to its neighbours' neighbours.
    #[serde(default = "default_reach", deserialize_with = "whole")]
    pub reach: u8,
    /// How long a controller usually takes to come back.
    #[serde(default = "default_reboot_ms")]
    pub reboot_ms: f64,
    /// For each section that has none of its own.
    #[serde(default, skip_serializing_if = "is_default")]
    pub cold_load: Option<ColdLoad>,
    /// A merged section that fault current has passed through is restored, though it may hide a second fault.
    #[serde(default, skip_serializing_if = "is_default")]
    pub accept_hidden_faults: bool,
    pub sources: Vec<Source>,
    pub sections: Vec<Section>,
    pub switches: Vec<Switch>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, expecting = "a source: an object with an id")]
pub struct Source {
    pub id: String,
    #[serde(default, skip_serializing_if = "is_default")]
    pub capacity_kw: Option<f64>,
    /// The import guessed `capacity_kw`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub capacity_assumed: bool,
    #[serde(default = "default_kv")]
    pub kv: f64,
    #[serde(default = "default_voltage_pu")]
    pub voltage_pu: f64,
    #[serde(default, skip_serializing_if = "is_default")]
    pub x: Option<f64>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub y: Option<f64>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, expecting = "a section: an object with an id and load_kw")]
pub struct Section {
    pub id: String,
    pub load_kw: f64,
    #[serde(default, skip_serializing_if = "is_default")]
    pub load_kvar: f64,
    /// The most that its solar and other generation can give. No plan counts on it.
    #[serde(default, skip_serializing_if = "is_default")]
    pub der_kw: f64,
    /// In place of the grid's.
    #[serde(default, skip_serializing_if = "is_default")]
    pub min_voltage_pu: Option<f64>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub cold_load: Option<ColdLoad>,
    /// How often it has a lasting fault, and how long the repair takes. Only a study uses these two.
    #[serde(default, skip_serializing_if = "is_default")]
    pub faults_per_year: Option<f64>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub repair_hours: Option<f64>,
    #[serde(default, deserialize_with = "whole", skip_serializing_if = "is_default")]
    pub customers: u32,
    #[serde(default, deserialize_with = "whole", skip_serializing_if = "is_default")]
    pub priority: i32,
    #[serde(default, skip_serializing_if = "is_default")]
    pub phases: Phases,
    #[serde(default, skip_serializing_if = "is_default")]
    pub x: Option<f64>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub y: Option<f64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, expecting = "a switch: an object with an id, ends, kind and normal")]
pub struct Switch {
    pub id: String,
    #[serde(deserialize_with = "two_ends")]
    pub ends: [String; 2],
    pub kind: Kind,
    pub normal: Position,
    #[serde(default, skip_serializing_if = "is_default")]
    pub rating_kw: Option<f64>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub rating_kva: Option<f64>,
    /// In each phase of the balanced flow.
    #[serde(default, skip_serializing_if = "is_default")]
    pub rating_amps: Option<f64>,
    /// What export must fit, in place of the three ratings.
    #[serde(default, skip_serializing_if = "is_default")]
    pub export_kw: Option<f64>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub r_ohm: f64,
    #[serde(default, skip_serializing_if = "is_default")]
    pub x_ohm: f64,
    #[serde(default, skip_serializing_if = "is_default")]
    pub phases: Phases,
    #[serde(default, skip_serializing_if = "is_default")]
    pub operate_ms: Option<f64>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub comms: Option<Comms>,
    /// 2 if its radio can skip a hop, and 1 if not. It takes the place of the grid's.
    #[serde(default, skip_serializing_if = "is_default")]
    pub reach: Option<u8>,
    /// The dead times after which protection closes it again, before it locks out.
    #[serde(default, skip_serializing_if = "is_default")]
    pub reclose_ms: Vec<f64>,
    /// How long after the fault current its flags can take to show.
    #[serde(default, skip_serializing_if = "is_default")]
    pub flag_ms: f64,
    /// It may feed only its second end from its first, as through a regulator.
    #[serde(default, skip_serializing_if = "is_default")]
    pub one_way: bool,
    /// The import guessed `rating_kw`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub rating_assumed: bool,
    /// How far taps raise the voltage from the first end to the second.
    #[serde(default = "default_ratio", skip_serializing_if = "is_default_ratio")]
    pub ratio: f64,
    /// It has no controller, and stands as `normal` says.
    #[serde(default, skip_serializing_if = "is_default")]
    pub manual: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Breaker,
    Recloser,
    Switch,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Comms {
    Fiber,
    Radio,
}

impl GridFile {
    /// An empty grid with the default settings.
    pub fn new(name: impl Into<String>) -> GridFile {
        GridFile {
            format: FORMAT,
            name: name.into(),
            min_voltage_pu: default_min_voltage_pu(),
            reboot_ms: DEFAULT_REBOOT_MS,
            ride_through_ms: DEFAULT_RIDE_THROUGH_MS,
            reach: DEFAULT_REACH,
            cold_load: None,
            accept_hidden_faults: false,
            sources: Vec::new(),
            sections: Vec::new(),
            switches: Vec::new(),
        }
    }

    /// The file's text, with one object on each line.
    pub fn to_json(&self) -> String {
        fn compact(value: &impl Serialize) -> String {
            serde_json::to_string(value).expect("the grid's types have no maps that could fail")
        }
        fn lines(list: &[impl Serialize]) -> String {
            list.iter().map(compact).collect::<Vec<_>>().join(",\n    ")
        }
        let mut settings = String::new();
        if self.reboot_ms != DEFAULT_REBOOT_MS {
            settings += &format!("\n  \"reboot_ms\": {},", compact(&self.reboot_ms));
        }
        if self.ride_through_ms != DEFAULT_RIDE_THROUGH_MS {
            settings += &format!("\n  \"ride_through_ms\": {},", compact(&self.ride_through_ms));
        }
        if let Some(cold) = &self.cold_load {
            settings += &format!("\n  \"cold_load\": {},", compact(cold));
        }
        if self.accept_hidden_faults {
            settings += "\n  \"accept_hidden_faults\": true,";
        }
        if self.reach != DEFAULT_REACH {
            settings += &format!("\n  \"reach\": {},", self.reach);
        }
        format!(
            "{{\n  \"format\": {},\n  \"name\": {},\n  \"min_voltage_pu\": {},{settings}\n  \"sources\": [\n    {}\n  ],\n  \
             \"sections\": [\n    {}\n  ],\n  \"switches\": [\n    {}\n  ]\n}}\n",
            self.format,
            compact(&self.name),
            compact(&self.min_voltage_pu),
            lines(&self.sources),
            lines(&self.sections),
            lines(&self.switches),
        )
    }
}

impl Source {
    pub fn new(id: impl Into<String>) -> Source {
        let (kv, voltage_pu) = (default_kv(), default_voltage_pu());
        Source { id: id.into(), capacity_kw: None, capacity_assumed: false, kv, voltage_pu, x: None, y: None }
    }
}

impl Section {
    pub fn new(id: impl Into<String>, load_kw: f64) -> Section {
        Section { id: id.into(), load_kw, ..Section::default() }
    }
}

impl Switch {
    pub fn new(id: impl Into<String>, ends: [impl Into<String>; 2], kind: Kind, normal: Position) -> Switch {
        Switch {
            id: id.into(),
            ends: ends.map(Into::into),
            kind,
            normal,
            rating_kw: None,
            rating_kva: None,
            rating_amps: None,
            export_kw: None,
            r_ohm: 0.0,
            x_ohm: 0.0,
            phases: Phases::ABC,
            operate_ms: None,
            comms: None,
            reach: None,
            reclose_ms: Vec::new(),
            flag_ms: 0.0,
            one_way: false,
            rating_assumed: false,
            ratio: default_ratio(),
            manual: false,
        }
    }
}

impl Kind {
    /// Whether its protection opens it on fault current.
    pub fn trips(self) -> bool {
        self != Kind::Switch
    }

    pub fn default_operate_ms(self) -> f64 {
        if self.trips() { 60.0 } else { 400.0 }
    }

    pub fn default_comms(self) -> Comms {
        if self == Kind::Breaker { Comms::Fiber } else { Comms::Radio }
    }
}

impl Comms {
    /// The medium of a link between two controllers.
    pub fn link(self, other: Comms) -> Comms {
        if self == other { self } else { Comms::Radio }
    }
}

/// Reading straight into an array would report a third end as a JSON syntax error.
fn two_ends<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<[String; 2], D::Error> {
    Vec::<String>::deserialize(deserializer)?.try_into().map_err(|ends: Vec<String>| {
        serde::de::Error::custom(format!("a switch has 2 ends, not {}", ends.len()))
    })
}

/// Takes `180.0` too, which is how data-frame tools write a count.
fn whole<'de, D: serde::Deserializer<'de>, T: TryFrom<i64>>(deserializer: D) -> Result<T, D::Error> {
    let number = f64::deserialize(deserializer)?;
    if number.fract() != 0.0 {
        return Err(serde::de::Error::custom(format!("{number} is not a whole number")));
    }
    T::try_from(number as i64).map_err(|_| serde::de::Error::custom(format!("{number:?} is out of range")))
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

fn default_format() -> u32 {
    FORMAT
}

fn default_min_voltage_pu() -> f64 {
    0.9
}

fn default_reboot_ms() -> f64 {
    DEFAULT_REBOOT_MS
}

fn default_ride_through_ms() -> f64 {
    DEFAULT_RIDE_THROUGH_MS
}

fn default_reach() -> u8 {
    DEFAULT_REACH
}

fn default_ratio() -> f64 {
    1.0
}

fn is_default_ratio(ratio: &f64) -> bool {
    *ratio == default_ratio()
}

fn default_kv() -> f64 {
    12.47
}

fn default_voltage_pu() -> f64 {
    1.0
}
