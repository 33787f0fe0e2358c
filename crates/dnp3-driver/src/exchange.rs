//! Runs the master one request at a time, and copies every event and gap that it hears of to the spool.
//!
//! Nothing is confirmed, and no restart bit is cleared, before it is on disk. A slow disk still holds up no ordinary
//! poll: the events stay unconfirmed, so the relay keeps them, and the master drops their repeats.

use crate::map::{Map, not_good};
use crate::point::Image;
use crate::spool::Spool;
use larkspur_dnp3::line::{self, Line};
use larkspur_dnp3::master::{Config, Error, Gap, Outcome, Output, Receipt, Report, Request};
use larkspur_dnp3::{Iin, Master, Measurement, Stamp, Time, Value};
use larkspur_driver::{Failure, Lease};
use larkspur_files::notice;
use larkspur_grid::InputError;
use larkspur_port::clock::boottime;
use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;
use tokio::runtime::Runtime;

/// The least and the most that a confirm waits for the disk, before the next request goes without it.
const DISK_PATIENCE: Duration = Duration::from_millis(2);
const MOST_DISK_PATIENCE: Duration = Duration::from_millis(150);
/// A stamped binary event, with its index.
const EVENT_BYTES: u32 = 9;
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
    /// How long a byte takes on the line.
    pub byte_time: Duration,
    /// The last confirm waited in vain for as long as any may.
    is_disk_stalled: bool,
    has_named_stuck_bit: bool,
    /// How many events of the heartbeat have come with stamps.
    pub stamped_beats: u64,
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
        master.tell_time_by(map.stamped_points());
        master.need_only(map.polled_kinds());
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
            byte_time: Duration::ZERO,
            is_disk_stalled: false,
            has_named_stuck_bit: false,
            stamped_beats: 0,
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
        loop {
            match self.hear()? {
                Heard::Poll => break,
                Heard::Outcome(_) | Heard::Other => {}
            }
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

    /// Waits for as long as the line would take to bring these events again. Returns whether they are saved.
    fn await_disk(&mut self, events: usize) -> Result<bool, Failure> {
        let repeats_take = self.byte_time * EVENT_BYTES * events as u32;
        let patience = match self.is_disk_stalled {
            true => DISK_PATIENCE,
            false => repeats_take.clamp(DISK_PATIENCE, MOST_DISK_PATIENCE),
        };
        let is_saved = self.spool.borrow_mut().save(patience)?;
        self.is_disk_stalled = !is_saved && (self.is_disk_stalled || patience == MOST_DISK_PATIENCE);
        Ok(is_saved)
    }

    fn hear(&mut self) -> Result<Heard, Failure> {
        if let Some((receipt, events)) = self.receipt.take() {
            if self.await_disk(events)? {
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
            let mut spool = self.spool.borrow_mut();
            match gap {
                Gap::Restart => spool.add_gap("it has restarted".into()),
                Gap::ClockStep => spool.add_gap_in_dates(
                    "its clock has been stepped, or an event came later than skew_ms allows".into(),
                ),
                _ => spool.add_gap(gap.to_string()),
            }
        }
        for event in &report.events {
            let is_beat =
                matches!(event.value, Value::Binary(_)) && Some(event.point()) == self.map.heartbeat();
            self.stamped_beats += u64::from(is_beat && event.stamp.is_some());
            self.take_event(event, report.awaits_confirm)?;
        }
        let mut spool = self.spool.borrow_mut();
        if report.whole_until.is_some() {
            if report.iin.has(Iin::OVERFLOW) && !std::mem::replace(&mut self.has_named_stuck_bit, true) {
                notice!(
                    "The relay's overflow bit stays set, so each new connection and each burst of events is a gap"
                );
            }
            spool.save(Duration::ZERO)?;
            self.receipt = Some((receipt, report.events.len() + report.repeats));
            return Ok(Heard::Poll);
        }
        let may_hide_events =
            report.awaits_confirm && report.gaps.iter().any(|gap| matches!(gap, Gap::Unreadable(_)));
        let has_events = !report.events.is_empty() || report.repeats > 0 || may_hide_events;
        if has_events && !spool.is_on_disk() {
            return Err(unusable(
                "it has more events than can be read without taking them from it, and there is no store to keep \
                 them in. Give the --state of this switch's driver, which `commission` makes",
            ));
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
            Some(stamp) => {
                // It is never played, but it may still show a person's act.
                if !event.is_good() {
                    spool.add_gap(not_good(event.point(), event.flags));
                }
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
            if !found.is_good() {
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
