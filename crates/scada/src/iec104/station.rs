//! The application layer: the answer to each request, and each change as the standard tells it.

use super::asdu::{self, Heading, Sample, Unit, time_of_tag};
use crate::commands::{Command, Control, Rejection, Step};
use crate::database::{Change, Database, Value};
use crate::kind::{Kind, Point};
use crate::masters::Master;
use crate::station::{self, Response};
use iec104::cot::Cot;
use iec104::types::InformationObjects as Objects;
use iec104::types::commands::Qoi;
use iec104::types::information_elements::{Dpi, SelectExecute};
use iec104::types::time::Cp56Time2a;
use iec104::types_id::TypeId;
use jiff::{SignedDuration, Timestamp};
use larkspur_files::notice;
use larkspur_mesh::Time;
use larkspur_operator::FirstAsked;
use larkspur_operator::watch::{self, Moment};
use std::collections::BTreeMap;

const EVERY_STATION: u16 = 0xFFFF;
/// The types that the standard lets a master send to every station.
const BROADCASTS: [TypeId; 4] = [TypeId::C_IC_NA_1, TypeId::C_CI_NA_1, TypeId::C_CS_NA_1, TypeId::C_RP_NA_1];
/// A time tag is there so that a command which the network has delayed is not carried out.
const TAG_WITHIN: SignedDuration = SignedDuration::from_secs(10);

pub struct Station {
    address: u16,
    database: Database,
    /// The request of each command under way, for its termination.
    executing: BTreeMap<Control, Unit>,
}

impl From<Unit> for Response<Unit> {
    fn from(reply: Unit) -> Self {
        Self::of(vec![reply])
    }
}

impl station::Station for Station {
    type Request = Unit;
    type Unit = Unit;

    fn database(&mut self) -> &mut Database {
        &mut self.database
    }

    fn set(&mut self, point: Point, code: Option<u32>, moment: Moment) -> Vec<Change> {
        Vec::from_iter(self.database.set(point, code, moment))
    }

    fn unit(&self, Change { point, value, moment, is_commanded }: Change) -> Option<Unit> {
        let cause = match moment {
            None => Cot::Background,
            Some(_) if is_commanded => Cot::ReturnRemote,
            Some(_) => Cot::SpontaneousData,
        };
        let address = self.database.points.address(point)?;
        asdu::values(self.heading(cause), point.kind, moment, &[(address, value)]).pop()
    }

    fn handle(
        &mut self,
        now: Time,
        from: Master,
        up_to_date: FirstAsked,
        mut request: Unit,
    ) -> Response<Unit> {
        if request.station() == EVERY_STATION && BROADCASTS.contains(&request.type_id()) {
            request.set_station(self.address);
        }
        self.serve(now, from, up_to_date, &request)
            .unwrap_or_else(|cause| request.mirror(cause, false).into())
    }

    fn termination(&mut self, control: Control, done: bool) -> Option<Unit> {
        Some(self.executing.remove(&control)?.mirror(Cot::ActivationTermination, done))
    }

    fn opening(&mut self, _: Master) -> Option<Unit> {
        None
    }

    /// An end of initialization, as at power on.
    fn restart(&self) -> Unit {
        let [low, high] = self.address.to_le_bytes();
        let bytes = [TypeId::M_EI_NA_1 as u8, 1, Cot::Initiated as u8, 0, low, high, 0, 0, 0, 0];
        Unit::new(&bytes).expect("it has a whole header")
    }

    /// A pulse of one point.
    fn loss_of_events(&self) -> Vec<Unit> {
        let kind = Kind::Watched(watch::Kind::EventsLost);
        let Some((address, _)) = self.database.points.iter().find(|(_, point)| point.kind == kind) else {
            return Vec::new();
        };
        let heading = self.heading(Cot::SpontaneousData);
        let edge = |code| {
            asdu::values(heading, kind, Some(Moment::now()), &[(address, Value { code, valid: true })])
        };
        [1, 0].into_iter().flat_map(edge).collect()
    }
}

impl Station {
    pub fn new(address: u16, database: Database) -> Self {
        Self { address, database, executing: BTreeMap::new() }
    }

    fn heading(&self, cause: Cot) -> Heading {
        Heading { station: self.address, cause, originator: 0, test: false }
    }

    /// The error is the cause with which to reject it.
    fn serve(
        &mut self,
        now: Time,
        from: Master,
        up_to_date: FirstAsked,
        request: &Unit,
    ) -> Result<Response<Unit>, Cot> {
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
                replies.extend(self.present(
                    from,
                    heading(Cot::InterrogationGeneral),
                    self.database.points.with_retired().collect(),
                ));
                replies.push(request.mirror(Cot::ActivationTermination, true));
                return Ok(Response::of(replies));
            }
            Objects::CRdNa1(objects) => {
                let point = self
                    .database
                    .points
                    .at(Kind::POSITION, objects[0].address)
                    .filter(|point| point.kind.form().is_some());
                let points = vec![(objects[0].address, point.ok_or(Cot::UnknownObjectAddress)?)];
                return Ok(Response::of(self.present(from, heading(Cot::Request), points)));
            }
            Objects::CTsTa1(_) => return Ok(request.mirror(Cot::ActivationConfirmation, true).into()),
            // There are no groups; and the clock is the machine's, which the gateway doesn't set.
            _ => return Err(Cot::ActivationConfirmation),
        };
        let control = self.database.points.control(address).ok_or(Cot::UnknownObjectAddress)?;
        if request.cause() == Some(Cot::Deactivation) {
            let was_selected = self.database.commands.deselect(now, from, control).is_some();
            return Ok(request.mirror(Cot::DeactivationConfirmation, was_selected).into());
        }
        let state = match qualifier.dcs {
            _ if test || asdu.negative => Err(Rejection::Unsupported),
            Dpi::Indeterminate | Dpi::Invalid => Err(Rejection::Unsupported),
            _ if !tag.is_none_or(|tag| is_timely(from, tag)) => Err(Rejection::Untimely),
            Dpi::Off => Ok(false),
            Dpi::On => Ok(true),
        };
        let step = if qualifier.se == SelectExecute::Select { Step::Select } else { Step::Operate };
        let verdict = self.database.command(now, Command { from, control, step, state, up_to_date });
        let order = verdict.ok().flatten();
        self.executing.extend(order.map(|_| (control, request.clone())));
        Ok(Response { replies: vec![request.mirror(Cot::ActivationConfirmation, verdict.is_ok())], order })
    }

    /// The standard gives these no time tags.
    fn present(&mut self, to: Master, heading: Heading, points: Vec<(u32, Point)>) -> Vec<Unit> {
        let mut by_kind: BTreeMap<Kind, Vec<Sample>> = BTreeMap::new();
        for (address, point) in points {
            let value = self.database.give(point.as_served_to(to.holder));
            by_kind.entry(point.kind).or_default().push((address, value.unwrap_or_default()));
        }
        by_kind.into_iter().flat_map(|(kind, samples)| asdu::values(heading, kind, None, &samples)).collect()
    }
}

fn is_timely(from: Master, tag: &Cp56Time2a) -> bool {
    let (now, sent) = (Timestamp::now(), time_of_tag(tag));
    let timely = sent.is_some_and(|sent| now.duration_since(sent).abs() <= TAG_WITHIN);
    if !timely {
        let sent = sent.map_or("invalid".into(), |sent| format!("{sent:.0}"));
        notice!("Refused a command from {}: its time tag is {sent}, and it is now {now:.0}.", from.address);
    }
    timely
}
