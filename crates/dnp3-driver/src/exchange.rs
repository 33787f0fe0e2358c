//! Runs the master one request at a time, and copies every event and gap that it hears of to the spool.
//!
//! Nothing is confirmed, and no restart bit is cleared, before it is on disk. A slow disk still holds up no ordinary
//! poll: the events stay unconfirmed, so the relay keeps them, and the master drops their repeats.

use crate::map::{Map, not_good};
use crate::point::Image;
use crate::spool::Spool;
use larkspur_dnp3::line::{self, Line};
use larkspur_dnp3::master::{Config, Error, Gap, Outcome, Output, Receipt, Report, Request};
use larkspur_dnp3::{Master, Measurement, Stamp, Time, Value};
use larkspur_driver::{Failure, Lease};
use larkspur_grid::InputError;
use larkspur_port::clock::boottime;
use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;
use tokio::runtime::Runtime;

/// How long a confirm waits for the disk, before the next request goes without it.
const DISK_PATIENCE: Duration = Duration::from_millis(2);
/// With no disk to save them on, this many events are left in the relay. More would slow the polls too much.
const MOST_LEFT: usize = 20;
/// An operate follows its select within this, or not at all.
const LONGEST_SELECT: Duration = Duration::from_millis(400);

pub struct Exchange {
    pub map: Rc<Map>,
    pub spool: Rc<RefCell<Spool>>,
    pub lease: Lease,
    /// The values of the last whole answer.
    pub image: Image,
    /// Those of an answer whose last fragment is yet to come.
    arriving: Image,
    serial: Option<String>,
    master: Master,
    line: Result<Line, line::Error>,
    runtime: Runtime,
    /// That of the last poll, with the number of events that its confirm would take from the relay.
    receipt: Option<(Receipt, usize)>,
    /// How many events of binaries have come with stamps.
    pub stamps: u64,
}

enum Heard {
    /// Every event that the relay had is in the spool, and the image is new.
    Poll,
    Outcome(Outcome),
    Other,
}

impl Exchange {
    pub fn new(
        runtime: Runtime,
        line: Line,
        config: Config,
        map: Rc<Map>,
        spool: Rc<RefCell<Spool>>,
        serial: Option<String>,
    ) -> Exchange {
        let mut master = Master::new(config, &spool.borrow().events());
        master.handle_connected();
        let (image, arriving) = (Image::new(), Image::new());
        let (lease, line) = (Lease::begin(), Ok(line));
        Exchange {
            map,
            spool,
            lease,
            image,
            arriving,
            serial,
            master,
            line,
            runtime,
            receipt: None,
            stamps: 0,
        }
    }

    /// It must come first. It writes nothing, and takes no event, which might be another switch's.
    pub fn identify(&mut self) -> Result<(), Failure> {
        if let Outcome::NotDone(error) = self.ask(Request::ReadValues)? {
            return Err(match error {
                Error::WrongAnswer => {
                    unusable("its class 0 takes several fragments. Give this master fewer points")
                }
                _ => failure(error),
            });
        }
        self.take_image()?;
        if self.map.serial().is_none_or(|point| point.id().is_some()) {
            return Ok(());
        }
        match self.ask(Request::ReadSerialNumber)? {
            Outcome::SerialNumber(found) => self.check_serial(found),
            Outcome::NotDone(error) if !is_refusal(error) => Err(failure(error)),
            _ => Err(self.map.points.error("serial", "the relay has no attribute 248".into()).into()),
        }
    }

    /// Reads until the relay's queue is empty.
    pub fn poll(&mut self, within: Duration) -> Result<(), Failure> {
        let deadline = boottime() + within;
        while !matches!(self.hear()?, Heard::Poll) {
            if boottime() > deadline {
                return Err(Failure::Lost(format!("its events took over {within:?} to read")));
            }
        }
        self.map.check_flags(&self.image).map_err(|cause| {
            self.spool.borrow_mut().add_gap(cause.clone());
            Failure::Gap(cause)
        })
    }

    pub fn ask(&mut self, request: Request) -> Result<Outcome, Failure> {
        let send_by = boottime() + LONGEST_SELECT;
        self.master.submit(request, send_by).map_err(|cause| Failure::Lost(cause.to_string()))?;
        loop {
            if let Heard::Outcome(outcome) = self.hear()? {
                return Ok(outcome);
            }
        }
    }

    pub fn clock_at_least(&self, at: Time) -> Option<Stamp> {
        self.master.clock_at_least(at)
    }

    fn hear(&mut self) -> Result<Heard, Failure> {
        if let Some((receipt, events)) = self.receipt.take() {
            let mut spool = self.spool.borrow_mut();
            if spool.save(DISK_PATIENCE)? || (!spool.is_on_disk() && events > MOST_LEFT) {
                self.master.saved(boottime(), receipt);
            } else {
                self.master.leave_unconfirmed(boottime(), receipt);
            }
        }
        loop {
            match self.master.poll_output() {
                Some(Output::Report(report, receipt)) => return self.take_in(report, receipt),
                Some(Output::Outcome(outcome)) => {
                    if !matches!(outcome, Outcome::NotDone(error) | Outcome::Unknown(error) if !is_refusal(error))
                    {
                        self.lease.renew();
                    }
                    return Ok(Heard::Outcome(outcome));
                }
                Some(Output::Failed(error)) => return Err(failure(error)),
                None => {
                    let line = self.line.as_mut().map_err(|cause| Failure::Lost(cause.to_string()))?;
                    if let Err(cause) = self.runtime.block_on(line.turn(&mut self.master, boottime)) {
                        // A request that is under way still gets its outcome.
                        self.line = Err(cause);
                        self.master.handle_disconnected();
                    }
                }
            }
        }
    }

    fn take_in(&mut self, report: Report, receipt: Receipt) -> Result<Heard, Failure> {
        self.lease.renew();
        self.arriving.extend(report.values.iter().map(|value| (value.point(), *value)));
        if report.whole_until.is_some() {
            self.take_image()?;
        }
        for gap in &report.gaps {
            self.spool.borrow_mut().add_gap(match gap {
                Gap::Restart => "it has restarted".into(),
                Gap::ClockStep => {
                    "its clock has been stepped, or an event came later than skew_ms allows".into()
                }
                _ => gap.to_string(),
            });
        }
        for event in &report.events {
            self.stamps += u64::from(event.stamp.is_some() && matches!(event.value, Value::Binary(_)));
            self.take_event(event, report.awaits_confirm)?;
        }
        let mut spool = self.spool.borrow_mut();
        if report.whole_until.is_some() {
            spool.save(Duration::ZERO)?;
            self.receipt = Some((receipt, report.events.len() + report.repeats));
            return Ok(Heard::Poll);
        }
        // The relay says no more until it has this confirm.
        spool.save(Duration::MAX)?;
        self.master.saved(boottime(), receipt);
        Ok(Heard::Other)
    }

    fn take_event(&self, event: &Measurement, awaits_confirm: bool) -> Result<(), Failure> {
        let (Value::Binary(is_on), true) = (event.value, self.map.meanings.knows(event.index.into())) else {
            return Ok(());
        };
        let mut spool = self.spool.borrow_mut();
        let flaw = match event.stamp {
            None => format!("an event of {} has no time. Have it sent as group 2 variation 2", event.point()),
            Some(_) if !awaits_confirm => {
                "it forgets events as it sends them, so one could be lost. Have it ask for confirms".into()
            }
            Some(_) if !event.flags.is_good() => {
                spool.add_gap(not_good(event.point(), event.flags));
                return Ok(());
            }
            Some(stamp) => {
                spool.add_event(event.index, is_on, stamp);
                return Ok(());
            }
        };
        spool.add_gap(flaw.clone());
        spool.save(Duration::MAX)?;
        Err(unusable(flaw))
    }

    fn take_image(&mut self) -> Result<(), Failure> {
        self.image = std::mem::take(&mut self.arriving);
        if let Some(found) = self.map.serial().and_then(|point| point.find(&self.image)) {
            // A relay that is starting may not have its number yet.
            if !found.flags.is_good() {
                return Err(Failure::Lost(not_good("points.serial", found.flags)));
            }
            self.check_serial(found.value.number().to_string())?;
        }
        Ok(self.map.check_presence(&self.image)?)
    }

    fn check_serial(&self, found: String) -> Result<(), Failure> {
        let expected = self.serial.clone().expect("a map with a serial point needs one");
        Ok(self.map.points.check_serial(found.trim().escape_debug().to_string(), expected)?)
    }
}

/// The relay has answered, and said no.
pub fn is_refusal(error: Error) -> bool {
    matches!(error, Error::Rejected { .. } | Error::Refused(_))
}

pub fn failure(error: Error) -> Failure {
    match error {
        Error::SecureAuthentication => unusable(error.to_string()),
        _ => Failure::Lost(error.to_string()),
    }
}

/// No new connection would do better, until the relay is set up otherwise.
pub fn unusable(cause: impl Into<String>) -> Failure {
    InputError::new("the relay", cause.into()).into()
}
