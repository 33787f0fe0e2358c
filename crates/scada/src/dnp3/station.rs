//! The points as DNP3's objects, and its controls as commands.

use crate::commands::{Command, Control, Rejection, Step};
use crate::database::{self, Change, Database};
use crate::kind::{Form, Kind, Point};
use crate::masters::Master;
use crate::station::{self, Response};
use larkspur_dnp3::outstation::{self, Stage};
use larkspur_dnp3::{Action, Class, Flags, Measurement, Stamp, Status, Value};
use larkspur_files::notice;
use larkspur_grid::Position;
use larkspur_mesh::Time;
use larkspur_operator::FirstAsked;
use larkspur_operator::watch::{Moment, position_code};

pub struct Station(pub Database);

#[derive(Clone)]
pub enum Unit {
    /// Every point, as it is now.
    Points(Vec<outstation::Point>),
    /// With whether its stamp is true.
    Event(Measurement, bool),
    Restart,
    Loss,
    /// To the oldest command that has had none.
    Answer(Status),
}

impl station::Station for Station {
    type Request = outstation::Command;
    type Unit = Unit;

    fn database(&mut self) -> &mut Database {
        &mut self.0
    }

    fn set(&mut self, point: Point, code: Option<u32>, moment: Moment) -> Vec<Change> {
        let contact = |at| (Kind::Contact(at), code.map(|code| u32::from(code & position_code(at) != 0)));
        let mut parts = match point.kind {
            Kind::POSITION => vec![contact(Position::Closed), contact(Position::Open)],
            kind => vec![(kind, code)],
        };
        // One contact breaks before the other makes, or a move would pass through "contradictory".
        parts.sort_by_key(|&(_, code)| code);
        parts
            .into_iter()
            .filter_map(|(kind, code)| self.0.set(Point { kind, ..point }, code, moment))
            .collect()
    }

    fn unit(&self, Change { point, value, moment, .. }: Change) -> Option<Unit> {
        let outstation::Point { index, value, flags, .. } =
            object(self.0.points.address(point)?, point.kind, Some(value));
        let stamp = Some(stamp_of(moment.unwrap_or_else(Moment::now)));
        Some(Unit::Event(Measurement { index, value, flags, stamp }, moment.is_some_and(|it| it.valid)))
    }

    fn handle(
        &mut self,
        now: Time,
        from: Master,
        up_to_date: FirstAsked,
        request: outstation::Command,
    ) -> Response<Unit> {
        let outstation::Command { stage, index, action } = request;
        let Some(control @ (_, verb)) = self.0.points.control(index.into()) else {
            notice!("Rejected a command from {from}: output {index} is no longer served.");
            return Response::of(vec![Unit::Answer(Status::NOT_SUPPORTED)]);
        };
        let state = match action {
            Action::Close | Action::LatchOn => Ok(true),
            Action::Trip | Action::LatchOff => Ok(false),
            // A bare pulse doesn't say which way.
            Action::Pulse if verb.has_off() => Err(Rejection::Unsupported),
            Action::Pulse => Ok(true),
        };
        let step = if stage == Stage::Select { Step::Select } else { Step::Operate };
        let verdict = self.0.command(now, Command { from, control, step, state, up_to_date });
        let status = match verdict {
            Ok(_) => Status::SUCCESS,
            Err(Rejection::NotPermitted | Rejection::SharedHolder) => Status::NOT_AUTHORIZED,
            Err(Rejection::Unsupported) => Status::NOT_SUPPORTED,
            Err(Rejection::Unreachable) => Status::HARDWARE_ERROR,
            Err(Rejection::Busy) => Status::ALREADY_ACTIVE,
            Err(Rejection::NotSelected) => Status::NO_SELECT,
            Err(Rejection::Untimely) => Status::TIMEOUT,
        };
        Response { replies: vec![Unit::Answer(status)], order: verdict.ok().flatten() }
    }

    fn termination(&mut self, _: Control, _: bool) -> Option<Unit> {
        None
    }

    fn opening(&mut self, master: Master) -> Option<Unit> {
        let listed = Vec::from_iter(self.0.points.with_retired());
        let present = |(address, point): (u32, Point)| {
            let value = match point.kind {
                Kind::Control(_) => Some(database::Value { code: 0, valid: self.0.points.serves(point) }),
                _ => self.0.give(point.as_served_to(master.holder)),
            };
            object(address, point.kind, value)
        };
        Some(Unit::Points(listed.into_iter().map(present).collect()))
    }

    fn restart(&self) -> Unit {
        Unit::Restart
    }

    fn loss_of_events(&self) -> Vec<Unit> {
        vec![Unit::Loss]
    }
}

pub fn stamp_of(moment: Moment) -> Stamp {
    Stamp(moment.at.as_millisecond().try_into().unwrap_or(0))
}

fn object(address: u32, kind: Kind, value: Option<database::Value>) -> outstation::Point {
    let flags = value.map_or(Flags::RESTART, |it| if it.valid { Flags::ONLINE } else { Flags::COMM_LOST });
    let code = value.unwrap_or_default().code;
    let (value, class) = match kind.form() {
        Some(Form::Single | Form::Double) => (Value::Binary(code != 0), Some(Class::One)),
        Some(Form::Code) => (Value::Analog(code.into()), Some(Class::One)),
        Some(Form::Measurement) => (Value::Analog(code.into()), Some(Class::Two)),
        None => (Value::BinaryOutput(false), None),
    };
    outstation::Point::new(address.try_into().expect("the list has only DNP3's indexes"), value, flags, class)
}
