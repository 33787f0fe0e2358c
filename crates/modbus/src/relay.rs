//! One Modbus TCP connection to the relay. Its answers are what renews the page's lease.

use crate::log::{Reader, Registers};
use crate::map::{Map, Run};
use crate::point::{Image, Table};
use larkspur_driver::{
    Answer, Connect, Control, Error, Excerpt, Failure, Lease, Look, Mark, Model, Relay, Salvage,
};
use larkspur_files::notice;
use larkspur_grid::{Edge, InputError, Position};
use larkspur_port::clock::boottime;
use std::cell::RefCell;
use std::fmt::{self, Display};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::rc::Rc;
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
const LONGEST_POLL: Duration = Duration::from_secs(1);
const BUSY_FOR: Duration = Duration::from_millis(10);

/// The way to one relay.
pub struct Link {
    address: SocketAddr,
    unit: u8,
    /// What this switch's relay has at the map's `serial` point.
    serial: Option<u32>,
    map_path: PathBuf,
    /// Reading the log takes a write to its selection register.
    may_read_log: bool,
    map: Option<Rc<Map>>,
    reader: Rc<RefCell<Reader>>,
}

impl Link {
    pub fn new(
        address: SocketAddr,
        unit: u8,
        serial: Option<u32>,
        map_path: PathBuf,
        may_read_log: bool,
    ) -> Link {
        Link { address, unit, serial, map_path, may_read_log, map: None, reader: Rc::default() }
    }
}

impl Display for Link {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.address.fmt(formatter)
    }
}

impl Connect for Link {
    type Relay = Connection;

    fn read_model(&mut self, switch: &Edge) -> Result<Model, InputError> {
        let model = self.map.insert(Rc::new(Map::read(&self.map_path, switch, self.serial)?)).model();
        // The new map may give the records other meanings.
        self.reader = Rc::default();
        let why = "Reading its log takes a write to the selection register, which --read-log allows.";
        Ok(Model { unread_log: (model.stamp_error.is_some() && !self.may_read_log).then_some(why), ..model })
    }

    fn connect(&self) -> Result<(Connection, Lease), Failure> {
        let map = self.map.clone().expect("the model is read first");
        let runtime = Builder::new_current_thread().enable_all().build().map_err(Error::Socket)?;
        let context = in_time(&runtime, async {
            let stream = TcpStream::connect(self.address).await?;
            stream.set_nodelay(true)?;
            // Otherwise the system would go on sending a close that the driver has given up on.
            stream.set_zero_linger()?;
            Ok::<_, std::io::Error>(tcp::attach_slave(stream, Slave(self.unit)))
        })?;
        let (serial, runs, lease) = (self.serial, map.runs(), Lease::begin());
        let reader = self.reader.clone();
        let mut connection = Connection {
            map,
            reader,
            serial,
            runs,
            context,
            runtime,
            lease: lease.clone(),
            bad_loads: Vec::new(),
        };
        connection.check_moves()?;
        Ok((connection, lease))
    }
}

pub struct Connection {
    map: Rc<Map>,
    reader: Rc<RefCell<Reader>>,
    serial: Option<u32>,
    runs: Vec<Run>,
    context: Context,
    runtime: Runtime,
    lease: Lease,
    bad_loads: Vec<&'static str>,
}

impl Connection {
    fn call(&mut self, request: Request<'_>) -> Result<Result<Response, ExceptionCode>, Failure> {
        let answer = in_time(&self.runtime, async { self.context.call(request).await.map_err(describe) })?;
        if answer != Err(ServerDeviceBusy) {
            self.lease.renew();
        }
        Ok(answer)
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
            self.lease.check()?;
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

    fn write_point(
        &mut self,
        table: Table,
        address: u16,
        word: u16,
    ) -> Result<Result<(), ExceptionCode>, Failure> {
        let bit = word == 1;
        let [single, multiple] = match table {
            Table::Coil => [
                (Request::WriteSingleCoil(address, bit), Response::WriteSingleCoil(address, bit)),
                (
                    Request::WriteMultipleCoils(address, vec![bit].into()),
                    Response::WriteMultipleCoils(address, 1),
                ),
            ],
            _ => [
                (Request::WriteSingleRegister(address, word), Response::WriteSingleRegister(address, word)),
                (
                    Request::WriteMultipleRegisters(address, vec![word].into()),
                    Response::WriteMultipleRegisters(address, 1),
                ),
            ],
        };
        let (mut answer, mut echo) = (self.call(single.0)?, single.1);
        // Some relays have only the functions that write several values.
        if answer == Err(IllegalFunction) {
            (answer, echo) = (self.call(multiple.0)?, multiple.1);
        }
        match answer {
            Ok(answer) if answer != echo => {
                Err(Failure::Lost("its answer to a write is not the echo of that write".into()))
            }
            _ => Ok(answer.map(drop)),
        }
    }

    fn refused_log(&self, code: ExceptionCode) -> Failure {
        match code {
            IllegalFunction | IllegalDataAddress => self.map.disowned_log(code).into(),
            _ => Failure::Lost(format!("it answers \"{code}\" for its log")),
        }
    }

    /// A move can't be tried out. Some relays let no control be read, but one that lets one of the two be read has both.
    fn check_moves(&mut self) -> Result<(), Failure> {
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
}

impl Registers for Connection {
    fn read<const N: usize>(&mut self, first: u16) -> Result<[u16; N], Failure> {
        let run = Run { table: Table::HoldingRegister, first, count: N as u16 };
        let words = Connection::read(self, run)?.map_err(|code| self.refused_log(code))?;
        words.try_into().map_err(|_| Failure::Lost("its answer is too short".into()))
    }

    fn write(&mut self, address: u16, word: u16) -> Result<(), Failure> {
        loop {
            match self.write_point(Table::HoldingRegister, address, word)? {
                Err(ServerDeviceBusy) => self.lease.check().map(|()| std::thread::sleep(BUSY_FOR))?,
                answer => return answer.map_err(|code| self.refused_log(code)),
            }
        }
    }
}

impl Relay for Connection {
    fn poll(&mut self) -> Result<Look, Failure> {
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
        if let Some(serial) = self.serial {
            self.map.check_serial(self.map.points["serial"].raw(&image), serial)?;
        }
        self.map.name_bad_loads(&image, &mut self.bad_loads);
        Ok(Look { polled: self.map.decode(&image), began, ended })
    }

    fn read_log(&mut self, after: Option<Mark>) -> Result<Excerpt, Failure> {
        let (map, reader) = (self.map.clone(), self.reader.clone());
        reader.borrow_mut().read(map.log.as_ref().expect("its model has a log"), self, after)
    }

    fn salvage_log(&mut self, after: Mark) -> Result<Salvage, Failure> {
        let (map, reader) = (self.map.clone(), self.reader.clone());
        reader.borrow_mut().salvage(map.log.as_ref().expect("its model has a log"), self, after)
    }

    fn read_back(&mut self, control: Control) -> Result<Option<bool>, Failure> {
        let Some(point) = self.map.control(control) else { return Ok(None) };
        let words = self.read(Run { table: point.table, first: point.address, count: 1 })?;
        Ok(words.ok().and_then(|words| Some(*words.first()? == point.written())))
    }

    fn write(&mut self, control: Control, is_local: bool) -> Result<Answer, Failure> {
        let Some(point) = self.map.control(control) else { return Ok(Answer::Taken) };
        let answer = self.write_point(point.table, point.address, point.written())?;
        let Err(code) = answer else { return Ok(Answer::Taken) };
        if matches!(code, IllegalFunction | IllegalDataAddress) && !is_local {
            return Err(self.map.disowned_control(control, code).into());
        }
        notice!("The relay answers \"{code}\" to {}", control.name());
        Ok(match code {
            IllegalFunction | IllegalDataAddress | IllegalDataValue | ServerDeviceBusy => Answer::Refused,
            ServerDeviceFailure => Answer::Failed,
            _ => Answer::Unsure,
        })
    }
}

/// For a connection that the relay has closed, the library gives whatever error the thread last had.
fn describe(error: tokio_modbus::Error) -> String {
    use std::io::ErrorKind::{
        ConnectionAborted, ConnectionReset, HostUnreachable, InvalidData, NetworkUnreachable, TimedOut,
    };
    match error {
        tokio_modbus::Error::Transport(cause) => match cause.kind() {
            ConnectionAborted | ConnectionReset | HostUnreachable | InvalidData | NetworkUnreachable
            | TimedOut => cause.to_string(),
            _ => "it has closed the connection".into(),
        },
        protocol => protocol.to_string(),
    }
}

fn in_time<T>(runtime: &Runtime, work: impl Future<Output = Result<T, impl Display>>) -> Result<T, Failure> {
    match runtime.block_on(async { tokio::time::timeout(TIMEOUT, work).await }) {
        Ok(result) => result.map_err(|cause| Failure::Lost(cause.to_string())),
        Err(_) => Err(Failure::Lost(format!("no answer in {TIMEOUT:?}"))),
    }
}
