//! Which of a relay's points has one value, or takes one control.

use larkspur_dnp3::{self as dnp3, Action, Measurement, PointId};
use larkspur_driver::{MapPoint, Role, Way, check_fields, never_null};
use serde::Deserialize;
use std::collections::BTreeMap;

/// The device attribute that is the serial number.
const SERIAL_NUMBER: u16 = 248;

/// The values of one poll.
pub type Image = BTreeMap<PointId, Measurement>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Binary,
    Output,
    Counter,
    Analog,
    Attribute,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Code {
    Trip,
    Close,
    Pulse,
    LatchOn,
    LatchOff,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields, expecting = "a point: an object with a kind and an index")]
pub struct Point {
    pub kind: Kind,
    index: u16,
    invert: Option<bool>,
    #[serde(default, deserialize_with = "never_null")]
    scale: Option<f64>,
    positive: Option<Way>,
    code: Option<Code>,
    on_ms: Option<u32>,
    /// The relay takes this control with no select.
    direct: Option<bool>,
}

impl Point {
    /// None for an attribute, which no poll gives.
    pub fn id(&self) -> Option<PointId> {
        let kind = match self.kind {
            Kind::Binary => dnp3::Kind::Binary,
            Kind::Output => dnp3::Kind::BinaryOutput,
            Kind::Counter => dnp3::Kind::Counter,
            Kind::Analog => dnp3::Kind::Analog,
            Kind::Attribute => return None,
        };
        Some(PointId { kind, index: self.index })
    }

    pub fn find(&self, image: &Image) -> Option<Measurement> {
        image.get(&self.id()?).copied()
    }

    pub fn request(&self) -> dnp3::master::Request {
        let action = match self.code.expect("a control has a code") {
            Code::Trip => Action::Trip,
            Code::Close => Action::Close,
            Code::Pulse => Action::Pulse,
            Code::LatchOn => Action::LatchOn,
            Code::LatchOff => Action::LatchOff,
        };
        let control =
            dnp3::Control { on_ms: self.on_ms.unwrap_or(0), ..dnp3::Control::new(self.index, action) };
        match self.direct {
            Some(true) => dnp3::master::Request::DirectOperate(control),
            _ => dnp3::master::Request::SelectAndOperate(control),
        }
    }

    /// Whether a latch stands as this control leaves it. None for any other control.
    pub fn is_latched(&self, image: &Image) -> Option<bool> {
        let is_on = self.number(image)? != 0.0;
        match self.code? {
            Code::LatchOn => Some(is_on),
            Code::LatchOff => Some(!is_on),
            Code::Trip | Code::Close | Code::Pulse => None,
        }
    }
}

impl MapPoint for Point {
    type Image = Image;

    const NEEDS_COUNTERS: bool = false;

    fn check(&self, role: Role) -> Result<(), String> {
        let (is_control, is_measurement) = (role == Role::Control, role == Role::Measurement);
        check_fields(&[
            ("invert", self.invert.is_some(), role == Role::Status),
            ("scale", self.scale.is_some(), is_measurement),
            ("positive", self.positive.is_some(), is_measurement),
            ("code", self.code.is_some(), is_control),
            ("on_ms", self.on_ms.is_some(), is_control),
            ("direct", self.direct.is_some(), is_control),
        ])?;
        let cause = match (role, self.kind) {
            _ if self.scale.is_some_and(|scale| scale <= 0.0) => "`scale` must be above 0",
            (_, Kind::Attribute) if self.index != SERIAL_NUMBER => {
                "only attribute 248, the serial number, is read"
            }
            (Role::Control, Kind::Output) if self.code.is_none() => "a control needs a `code`",
            (Role::Status, Kind::Binary | Kind::Output)
            | (Role::Counter, Kind::Counter | Kind::Analog | Kind::Binary | Kind::Attribute)
            | (Role::Measurement, Kind::Analog)
            | (Role::Control, Kind::Output) => return Ok(()),
            (Role::Status, _) => "a status must be a `binary` or an `output`",
            (Role::Counter, _) => NOT_A_COUNT,
            (Role::Measurement, _) => "a measurement must be an `analog`",
            (Role::Control, _) => "a control must be an `output`",
        };
        Err(cause.into())
    }

    /// An output may be shared by controls with different codes, and by the status that reads it back.
    fn clashes(&self, _: Role, other: &Point, _: Role) -> bool {
        (self.kind, self.index, self.code) == (other.kind, other.index, other.code)
    }

    fn is_inverted(&self) -> bool {
        self.invert == Some(true)
    }

    fn positive(&self) -> Option<Way> {
        self.positive
    }

    fn counter(&self, image: &Image) -> u16 {
        self.find(image).map_or(0, |found| found.value.number() as i64 as u16)
    }

    fn status(&self, image: &Image) -> bool {
        (self.counter(image) != 0) != self.is_inverted()
    }

    fn number(&self, image: &Image) -> Option<f64> {
        let number = self.find(image).filter(|found| found.flags.is_good())?.value.number();
        number.is_finite().then(|| number * self.scale.unwrap_or(1.0))
    }
}

pub const NOT_A_COUNT: &str = "it must be a `counter` or an `analog`";
