//! One Modbus TCP connection to the relay. Its answers are what renews the page's lease.

use crate::error::{Error, Failure};
use crate::map::{Control, Map, Run};
use crate::point::{Image, Table};
use crate::setup::Settings;
use crate::watch::Look;
use larkspur_grid::Position;
use larkspur_mesh::Time;
use larkspur_node::clock::boottime;
use larkspur_node::notice;
use larkspur_node::port::Lease;
use std::fmt::Display;
use std::time::Duration;
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Runtime};
use tokio_modbus::ExceptionCode::{
    IllegalDataAddress, IllegalDataValue, IllegalFunction, ServerDeviceBusy, ServerDeviceFailure,
};
use tokio_modbus::client::{Client, Context, tcp};
use tokio_modbus::{ExceptionCode, Request, Response, Slave};

/// How long the relay may take over one request.
const TIMEOUT: Duration = Duration::from_millis(400);
/// How long after an answer the reading is vouched for.
pub const LEASE: Duration = Duration::from_millis(500);
const LONGEST_POLL: Duration = Duration::from_secs(1);
const BUSY_FOR: Duration = Duration::from_millis(10);

pub struct Relay<'m> {
    map: &'m Map,
    serial: Option<u32>,
    runs: Vec<Run>,
    context: Context,
    runtime: Runtime,
    answered_at: Time,
    lease: Option<Lease>,
    bad_loads: Vec<&'static str>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answer {
    Taken,
    Refused(ExceptionCode),
    /// It tried, and may have got some way.
    Failed,
    /// It may act on it or not.
    Unsure(ExceptionCode),
}

impl Answer {
    pub fn code(self) -> Option<ExceptionCode> {
        match self {
            Answer::Taken => None,
            Answer::Failed => Some(ServerDeviceFailure),
            Answer::Refused(code) | Answer::Unsure(code) => Some(code),
        }
    }
}

impl<'m> Relay<'m> {
    pub fn connect(map: &'m Map, settings: &Settings) -> Result<Self, Failure> {
        let runtime = Builder::new_current_thread().enable_all().build().map_err(Error::Socket)?;
        let context = in_time(&runtime, async {
            let stream = TcpStream::connect(settings.relay).await?;
            stream.set_nodelay(true)?;
            // Otherwise the system would go on sending a close that the driver has given up on.
            stream.set_zero_linger()?;
            Ok::<_, std::io::Error>(tcp::attach_slave(stream, Slave(settings.unit)))
        })?;
        let (serial, runs, answered_at) = (settings.serial, map.runs(), boottime());
        Ok(Relay { map, serial, runs, context, runtime, answered_at, lease: None, bad_loads: Vec::new() })
    }

    pub fn keep_up(&mut self, lease: Lease) {
        self.lease.insert(lease).renew(self.answered_at + LEASE);
    }

    pub fn check_lease(&self) -> Result<(), Failure> {
        if boottime() > self.answered_at + LEASE {
            return Err(Failure::Lost("it or the driver was so slow that the reading lapsed".into()));
        }
        Ok(())
    }

    fn call(&mut self, request: Request<'_>) -> Result<Result<Response, ExceptionCode>, Failure> {
        let answer = in_time(&self.runtime, self.context.call(request))?;
        // After a lapse the answer still counts, but the lease stays as it is, and the next read fails.
        if answer != Err(ServerDeviceBusy) && self.check_lease().is_ok() {
            self.answered_at = boottime();
            self.lease.iter().for_each(|lease| lease.renew(self.answered_at + LEASE));
        }
        Ok(answer)
    }

    pub fn poll(&mut self) -> Result<Look, Failure> {
        let (began, mut image) = (boottime(), Image::new());
        for run in self.runs.clone() {
            let words = self.read(run)?.map_err(|code| match code {
                IllegalFunction | IllegalDataAddress | IllegalDataValue => {
                    self.map.disowned(run, code).into()
                }
                _ => Failure::Lost(format!("it answers \"{code}\"")),
            })?;
            if words.len() < run.count.into() {
                return Err(Failure::Lost("its answer is too short".into()));
            }
            image.extend((0..run.count).map(|offset| (run.table, run.first + offset)).zip(words));
        }
        let ended = boottime();
        if ended - began > LONGEST_POLL {
            let cause = format!("the {} requests of one poll take over {LONGEST_POLL:?}", self.runs.len());
            return Err(Failure::Lost(cause));
        }
        self.map.check_serial(&image, self.serial)?;
        let bad_loads = self.map.bad_loads(&image);
        for name in bad_loads.iter().filter(|name| !self.bad_loads.contains(name)) {
            notice!(
                "The relay's `{name}` is marked as not available, or is impossibly large, so it is ignored"
            );
        }
        self.bad_loads = bad_loads;
        Ok(Look { polled: self.map.decode(&image), began, ended })
    }

    /// A read is safe to repeat, so a busy relay is asked again for as long as the lease lasts.
    fn read(&mut self, run: Run) -> Result<Result<Vec<u16>, ExceptionCode>, Failure> {
        let request = match run.table {
            Table::Coil => Request::ReadCoils,
            Table::DiscreteInput => Request::ReadDiscreteInputs,
            Table::InputRegister => Request::ReadInputRegisters,
            Table::HoldingRegister => Request::ReadHoldingRegisters,
        };
        loop {
            let answer = self.call(request(run.first, run.count))?;
            self.check_lease()?;
            match answer {
                Ok(Response::ReadCoils(bits) | Response::ReadDiscreteInputs(bits)) => {
                    return Ok(Ok(bits.into_iter().map(u16::from).collect()));
                }
                Ok(Response::ReadInputRegisters(words) | Response::ReadHoldingRegisters(words)) => {
                    return Ok(Ok(words));
                }
                Ok(_) => return Ok(Ok(Vec::new())),
                Err(ServerDeviceBusy) => std::thread::sleep(BUSY_FOR),
                Err(code) => return Ok(Err(code)),
            }
        }
    }

    /// A move can't be tried out. Some relays let no control be read, but one that lets one of the two be read has both.
    pub fn check_moves(&mut self) -> Result<(), Failure> {
        let (mut is_readable, mut lacking) = (false, None);
        for control in [Position::Open, Position::Closed].map(Control::Move) {
            let Some(point) = self.map.control(control) else { continue };
            match self.read(Run { table: point.table, first: point.address, count: 1 })? {
                Ok(_) => is_readable = true,
                Err(IllegalDataAddress) => lacking = Some(control),
                Err(_) => {}
            }
        }
        match lacking.filter(|_| is_readable) {
            Some(control) => Err(self.map.disowned_control(control, IllegalDataAddress).into()),
            None => Ok(()),
        }
    }

    /// Whether the control holds the value that is written to it. None if that can't be told.
    pub fn read_back(&mut self, control: Control) -> Result<Option<bool>, Failure> {
        let Some(point) = self.map.control(control) else { return Ok(None) };
        let words = self.read(Run { table: point.table, first: point.address, count: 1 })?;
        Ok(words.ok().and_then(|words| Some(*words.first()? == point.written())))
    }

    /// A control that the map lacks is one that this relay doesn't need. In local mode a relay may refuse with any code.
    pub fn write(&mut self, control: Control, is_local: bool) -> Result<Answer, Failure> {
        let Some(point) = self.map.control(control) else { return Ok(Answer::Taken) };
        let (address, word, bit) = (point.address, point.written(), point.written() == 1);
        let (single, multiple) = match point.table {
            Table::Coil => (
                Request::WriteSingleCoil(address, bit),
                Request::WriteMultipleCoils(address, vec![bit].into()),
            ),
            _ => (
                Request::WriteSingleRegister(address, word),
                Request::WriteMultipleRegisters(address, vec![word].into()),
            ),
        };
        let mut answer = self.call(single)?;
        // Some relays have only the functions that write several values.
        if answer == Err(IllegalFunction) {
            answer = self.call(multiple)?;
        }
        Ok(match answer {
            Ok(_) => Answer::Taken,
            Err(code @ (IllegalFunction | IllegalDataAddress)) if !is_local => {
                return Err(self.map.disowned_control(control, code).into());
            }
            Err(code @ (IllegalFunction | IllegalDataAddress | IllegalDataValue | ServerDeviceBusy)) => {
                Answer::Refused(code)
            }
            Err(ServerDeviceFailure) => Answer::Failed,
            Err(code) => Answer::Unsure(code),
        })
    }
}

fn in_time<T>(runtime: &Runtime, work: impl Future<Output = Result<T, impl Display>>) -> Result<T, Failure> {
    match runtime.block_on(async { tokio::time::timeout(TIMEOUT, work).await }) {
        Ok(result) => result.map_err(|cause| Failure::Lost(cause.to_string())),
        Err(_) => Err(Failure::Lost(format!("no answer in {TIMEOUT:?}"))),
    }
}
