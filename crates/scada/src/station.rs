//! The application layer, free of I/O: the points' values, and the answer to each request.

use crate::asdu::{self, Heading, Sample, Unit, Value};
use crate::commands::{Command, Commands};
use crate::{Kind, Point, PointList};
use iec104::cot::Cot;
use iec104::types::InformationObjects as Objects;
use iec104::types::commands::Qoi;
use iec104::types_id::TypeId;
use jiff::Timestamp;
use larkspur_mesh::Time;
use larkspur_operator::watch::{Errand, Moment};
use std::collections::{BTreeMap, HashMap, HashSet};
use std::net::IpAddr;

const EVERY_STATION: u16 = 0xFFFF;
/// The types that the standard lets a master send to every station.
const BROADCASTS: [TypeId; 4] = [TypeId::C_IC_NA_1, TypeId::C_CI_NA_1, TypeId::C_CS_NA_1, TypeId::C_RP_NA_1];
/// A current is told again once it has moved by this share of what was last told, and by 2 A or more.
const DEADBAND_PERCENT: u32 = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Master {
    /// Names its connection.
    pub id: u64,
    pub address: IpAddr,
    pub may_command: bool,
}

pub struct Station {
    address: u16,
    points: PointList,
    /// A point is missing until its first poll is over.
    values: HashMap<Point, Known>,
    /// Points that a master was given as invalid only because their first poll was not over.
    asked_early: HashSet<Point>,
    commands: Commands,
}

#[derive(Clone, Copy)]
struct Known {
    present: Value,
    /// None if the newest time tag that was sent may have another value: a move is dated only once it is logged.
    told: Option<Value>,
    /// The least and the most that a master has been given since, on request.
    given: [u32; 2],
    newest_tag: Timestamp,
}

#[derive(Default)]
pub struct Response {
    pub replies: Vec<Unit>,
    pub order: Option<Errand>,
}

impl From<Unit> for Response {
    fn from(reply: Unit) -> Self {
        Self { replies: vec![reply], order: None }
    }
}

impl Station {
    pub fn new(address: u16, points: PointList) -> Self {
        let (values, asked_early, commands) = Default::default();
        let mut station = Self { address, points, values, asked_early, commands };
        if let Some((_, point)) = station.loss_point() {
            station.set(point, Some(0), Moment::now());
        }
        station
    }

    fn loss_point(&self) -> Option<(u32, Point)> {
        self.points.iter().find(|(_, point)| point.kind == Kind::EventsLost)
    }

    /// The pulse that tells one master that it has missed events.
    pub fn loss_of_events(&self) -> Vec<Unit> {
        let Some((address, point)) = self.loss_point() else { return Vec::new() };
        let heading =
            Heading { station: self.address, cause: Cot::SpontaneousData, originator: 0, test: false };
        let edge = |code| {
            asdu::values(heading, point.kind, Some(Moment::now()), &[(address, Value { code, valid: true })])
        };
        [1, 0].into_iter().flat_map(edge).collect()
    }

    /// The standard's word that a station has started afresh, here as at power on.
    pub fn end_of_initialization(&self) -> Unit {
        let [low, high] = self.address.to_le_bytes();
        let bytes = [TypeId::M_EI_NA_1 as u8, 1, Cot::Initiated as u8, 0, low, high, 0, 0, 0, 0];
        Unit::new(&bytes).expect("it has a whole header")
    }

    /// Returns what the masters must be told. A point that is no longer known keeps its value, marked invalid.
    pub fn set(&mut self, point: Point, code: Option<u32>, moment: Moment) -> Option<Unit> {
        let (address, old) = (self.points.address(point)?, self.values.get(&point).copied());
        let code_kept = old.map_or(0, |old| old.present.code);
        let present = Value { code: code.unwrap_or(code_kept), valid: code.is_some() };
        let told = old.filter(|old| !old.has_drifted(point.kind, present)).and_then(|old| old.told);
        let given = [present.code; 2];
        let known = match old {
            Some(old) if told.is_some() => Known { present, ..old },
            Some(old) if old.present != present && moment.at < old.newest_tag => {
                Known { present, told: None, given, ..old }
            }
            _ => Known { present, told: Some(present), given, newest_tag: moment.at },
        };
        self.values.insert(point, known);
        let (cause, moment) = match old {
            // Nothing has happened, so it is no event.
            None if self.asked_early.remove(&point) && present.valid => (Cot::Background, None),
            Some(_) if told.is_none() && self.commands.explain(point, code) => {
                (Cot::ReturnRemote, Some(moment))
            }
            Some(_) if told.is_none() => (Cot::SpontaneousData, Some(moment)),
            _ => return None,
        };
        let heading = Heading { station: self.address, cause, originator: 0, test: false };
        asdu::values(heading, point.kind, moment, &[(address, present)]).pop()
    }

    pub fn handle(&mut self, now: Time, from: Master, mut request: Unit) -> Response {
        if request.station() == EVERY_STATION && BROADCASTS.contains(&request.type_id()) {
            request.set_station(self.address);
        }
        self.serve(now, from, &request).unwrap_or_else(|cause| request.mirror(cause, false).into())
    }

    /// The error is the cause with which to reject it.
    fn serve(&mut self, now: Time, from: Master, request: &Unit) -> Result<Response, Cot> {
        let causes: &[Cot] = match request.type_id() {
            _ if request.station() != self.address => return Err(Cot::UnknownAsduAddress),
            TypeId::C_IC_NA_1 | TypeId::C_CS_NA_1 | TypeId::C_TS_TA_1 => &[Cot::Activation],
            TypeId::C_RD_NA_1 => &[Cot::Request],
            TypeId::C_DC_NA_1 | TypeId::C_DC_TA_1 => &[Cot::Activation, Cot::Deactivation],
            _ => return Err(Cot::UnknownType),
        };
        request.cause().filter(|cause| causes.contains(cause)).ok_or(Cot::UnknownCause)?;
        let asdu = request.parse_request().ok_or(Cot::UnknownObjectAddress)?;
        let (station, originator, test) = (self.address, asdu.originator_address, asdu.test);
        let heading = |cause| Heading { station, cause, originator, test };
        let (address, qualifier, tag) = match &asdu.information_objects {
            Objects::CdcNa1(objects) => (objects[0].address, &objects[0].object.dco, None),
            Objects::CdcTa1(objects) => {
                (objects[0].address, &objects[0].object.dco, Some(&objects[0].object.time))
            }
            Objects::CIcNa1(objects) if objects[0].object.qoi == Qoi::Global => {
                let mut replies = vec![request.mirror(Cot::ActivationConfirmation, true)];
                replies
                    .extend(self.present(heading(Cot::InterrogationGeneral), self.points.iter().collect()));
                replies.push(request.mirror(Cot::ActivationTermination, true));
                return Ok(Response { replies, order: None });
            }
            Objects::CRdNa1(objects) => {
                let point = self.points.at(objects[0].address).filter(|point| point.kind != Kind::Command);
                let points = vec![(objects[0].address, point.ok_or(Cot::UnknownObjectAddress)?)];
                return Ok(Response { replies: self.present(heading(Cot::Request), points), order: None });
            }
            Objects::CTsTa1(_) => return Ok(request.mirror(Cot::ActivationConfirmation, true).into()),
            // There are no groups; and the clock is the machine's, which the gateway doesn't set.
            _ => return Err(Cot::ActivationConfirmation),
        };
        let Some(Point { of: switch, kind: Kind::Command }) = self.points.at(address) else {
            return Err(Cot::UnknownObjectAddress);
        };
        let held = self.values.get(&Point { of: switch, kind: Kind::Held });
        let allowed =
            from.may_command && !test && !asdu.negative && held.is_some_and(|held| held.present.valid);
        let (reply, order) =
            self.commands.handle(now, Command { from, switch, request, qualifier, tag, allowed });
        Ok(Response { replies: vec![reply], order })
    }

    /// The standard gives these no time tags.
    fn present(&mut self, heading: Heading, points: Vec<(u32, Point)>) -> Vec<Unit> {
        let mut by_kind: BTreeMap<Kind, Vec<Sample>> = BTreeMap::new();
        for (address, point) in points {
            let value = self.values.get_mut(&point).map(Known::give);
            if value.is_none() {
                self.asked_early.insert(point);
            }
            by_kind.entry(point.kind).or_default().push((address, value.unwrap_or_default()));
        }
        by_kind.into_iter().flat_map(|(kind, samples)| asdu::values(heading, kind, None, &samples)).collect()
    }

    pub fn commands(&mut self) -> &mut Commands {
        &mut self.commands
    }
}

impl Known {
    fn give(&mut self) -> Value {
        let ([least, most], code) = (self.given, self.present.code);
        self.given = [least.min(code), most.max(code)];
        self.present
    }

    /// Whether any master holds a value that is too far from this one.
    fn has_drifted(&self, kind: Kind, present: Value) -> bool {
        let Some(told) = self.told else { return true };
        let given = self.given.map(|code| Value { code, ..told });
        given.into_iter().chain([told]).any(|held| is_change(kind, held, present))
    }
}

fn is_change(kind: Kind, told: Value, present: Value) -> bool {
    if kind != Kind::Current || told.valid != present.valid || present.code == 0 {
        return told != present;
    }
    told.code.abs_diff(present.code) >= (told.code / (100 / DEADBAND_PERCENT)).max(2)
}
