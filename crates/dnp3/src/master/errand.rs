//! A submitted request, step by step. Each step is sent at most once.

use super::response::Response;
use super::scope::Scope;
use super::{ClockProcedure, Error, Outcome, Request};
use crate::wire::{function, group};
use crate::{Control, Iin, Stamp, Status, Time};
use std::time::Duration;

#[derive(Clone, Copy)]
pub enum Step {
    Select(Control),
    Operate(Control),
    DirectOperate(Control),
    ReadValues,
    ReadSerialNumber,
    ReadClock,
    RecordTime(Clock),
    WriteRecordedTime(Stamp),
    MeasureDelay(Clock),
    WriteTime(Clock, Duration),
}

/// What the outstation's clock is to be.
#[derive(Clone, Copy)]
pub struct Clock {
    reads: Stamp,
    at: Time,
}

impl Clock {
    fn reading(self, at: Time) -> Stamp {
        Stamp(self.reads.0.saturating_add_signed((at.0 as i64 - self.at.0 as i64) / 1000))
    }
}

pub enum Progress {
    Next(Step),
    Ended(Outcome),
}

impl Step {
    pub fn first_of(request: Request) -> Step {
        match request {
            Request::SelectAndOperate(control) => Step::Select(control),
            Request::DirectOperate(control) => Step::DirectOperate(control),
            Request::ReadSerialNumber => Step::ReadSerialNumber,
            Request::ReadValues => Step::ReadValues,
            Request::ReadClock => Step::ReadClock,
            Request::SetClock { reads, at, procedure } => match procedure {
                ClockProcedure::Lan => Step::RecordTime(Clock { reads, at }),
                ClockProcedure::Serial => Step::MeasureDelay(Clock { reads, at }),
            },
        }
    }

    pub fn function(self) -> u8 {
        match self {
            Step::Select(_) => function::SELECT,
            Step::Operate(_) => function::OPERATE,
            Step::DirectOperate(_) => function::DIRECT_OPERATE,
            Step::ReadValues | Step::ReadSerialNumber | Step::ReadClock => function::READ,
            Step::RecordTime(_) => function::RECORD_TIME,
            Step::MeasureDelay(_) => function::MEASURE_DELAY,
            Step::WriteRecordedTime(_) | Step::WriteTime(..) => function::WRITE,
        }
    }

    /// It must come straight after the step before it, on the same connection.
    pub fn is_sequel(self) -> bool {
        matches!(self, Step::Operate(_)) || self.sets_clock()
    }

    pub fn sets_clock(self) -> bool {
        self.function() == function::WRITE
    }

    pub fn write_objects(self, now: Time, scope: &Scope, out: &mut Vec<u8>) {
        match self {
            Step::Select(control) | Step::Operate(control) | Step::DirectOperate(control) => {
                control.write(out)
            }
            Step::ReadSerialNumber => out.extend([group::ATTRIBUTE, group::SERIAL_NUMBER, 0x00, 0, 0]),
            Step::ReadValues => out.extend(scope.values()),
            Step::ReadClock => out.extend([group::TIME, 1, 0x07, 1]),
            Step::RecordTime(_) | Step::MeasureDelay(_) => {}
            Step::WriteRecordedTime(stamp) => {
                out.extend([group::TIME, 3, 0x07, 1]);
                stamp.write(out);
            }
            Step::WriteTime(clock, one_way) => {
                out.extend([group::TIME, 1, 0x07, 1]);
                clock.reading(now + one_way).write(out);
            }
        }
    }

    /// The outcome if this step was sent, and no sound answer came.
    pub fn cut_short(self, error: Error) -> Outcome {
        let has_effect = self.is_sequel() || matches!(self, Step::DirectOperate(_));
        // A challenged request is held until the challenge is met, and it never will be.
        if has_effect && error != Error::SecureAuthentication {
            Outcome::Unknown(error)
        } else {
            Outcome::NotDone(error)
        }
    }

    pub fn answered(self, asked_at: Time, now: Time, response: Response) -> Progress {
        let Response { iin, objects, .. } = response;
        // An echo says more than the indications do, and some outstations refuse a control with both.
        if iin.has(Iin::REJECTED) && objects.controls.is_empty() {
            return Progress::Ended(Outcome::NotDone(Error::Rejected { function: self.function(), iin }));
        }
        let status_of = |sent: Control| match objects.controls[..] {
            [(echo, status)] if echo == sent => Some(status),
            _ => None,
        };
        let progress = match self {
            Step::Select(control) => status_of(control).map(|status| match status {
                Status::SUCCESS => Progress::Next(Step::Operate(control)),
                _ => Progress::Ended(Outcome::NotDone(Error::Refused(status))),
            }),
            Step::Operate(control) | Step::DirectOperate(control) => status_of(control).map(|status| {
                Progress::Ended(match status {
                    Status::SUCCESS => Outcome::Accepted,
                    _ if status.is_plain_refusal() => Outcome::NotDone(Error::Refused(status)),
                    _ => Outcome::Unknown(Error::Refused(status)),
                })
            }),
            Step::ReadSerialNumber => objects.serial_number.map(Outcome::SerialNumber).map(Progress::Ended),
            Step::ReadValues => Some(Progress::Ended(Outcome::ValuesReported)),
            Step::ReadClock => objects.clock.map(Outcome::Clock).map(Progress::Ended),
            Step::RecordTime(clock) => Some(Progress::Next(Step::WriteRecordedTime(clock.reading(asked_at)))),
            Step::MeasureDelay(clock) => objects.delay.map(|in_outstation| {
                Progress::Next(Step::WriteTime(clock, (now - asked_at).saturating_sub(in_outstation) / 2))
            }),
            Step::WriteRecordedTime(_) | Step::WriteTime(..) => Some(Progress::Ended(Outcome::Accepted)),
        };
        progress.unwrap_or_else(|| Progress::Ended(self.cut_short(Error::WrongAnswer)))
    }
}
