//! Runs both roles on any bytes at all. `cargo fuzz` and the seeded run in `fuzz.rs` share it.
//!
//! The bytes are a script: an action, a length, and that many bytes. Most actions put them in sound frames, since random
//! bytes would never get past a CRC.

use crate::framing::{MASTER, OUTSTATION, addresses, fragments, frame, frames};
use larkspur_dnp3::master::{self, ClockProcedure, Request};
use larkspur_dnp3::outstation::{self, Point, Rights, Stage};
use larkspur_dnp3::*;
use std::time::Duration;

fn values(number: u8) -> [Value; 7] {
    let (is_odd, big) = (number % 2 == 1, (f64::from(number) - 100.0).powi(21));
    [
        Value::Binary(is_odd),
        Value::DoubleBit(if is_odd { DoubleBit::On } else { DoubleBit::Off }),
        Value::BinaryOutput(is_odd),
        Value::Counter(u32::from(number) << 12),
        Value::FrozenCounter(number.into()),
        Value::Analog(big),
        Value::AnalogOutput(if is_odd { f64::NAN } else { 1.5 }),
    ]
}

struct Rig {
    now: Time,
    master: Master,
    outstation: Outstation,
    /// Of the master's last request.
    sequence: u8,
    is_selected: bool,
    /// The operates that the master may yet send.
    operates_allowed: usize,
    accepted: usize,
}

/// Gives how many values and commands got through, as a sign of how deep the script went.
pub fn run(mut script: &[u8]) -> usize {
    let config = outstation::Config {
        events_per_class: 30,
        fragment_bytes: 249,
        unsolicited: true,
        serial_number: Some("x".repeat(200)),
        ..outstation::Config::new(addresses())
    };
    let points = [0, 1, 2, 3, 7, 255, 256, 65535].into_iter().flat_map(|index: u16| {
        values(0)
            .map(|value| Point::new(index, value, Flags::ONLINE, Some(Class::ALL[usize::from(index % 3)])))
    });
    let (master, outstation) =
        (Master::new(master::Config::new(addresses()), &[]), Outstation::new(config, points).unwrap());
    let mut rig = Rig {
        now: Time(0),
        master,
        outstation,
        sequence: 0,
        is_selected: false,
        operates_allowed: 0,
        accepted: 0,
    };
    rig.connect();
    while let [action, length, rest @ ..] = script {
        rig.settle();
        let data;
        (data, script) = rest.split_at(rest.len().min((*length).into()));
        rig.act(*action, data);
    }
    rig.settle();
    rig.accepted
}

impl Rig {
    fn connect(&mut self) {
        self.master.handle_connected();
        self.outstation.handle_connected(Rights::Command);
    }

    fn act(&mut self, action: u8, data: &[u8]) {
        let (now, first, high) = (self.now, data.first().copied().unwrap_or(0), action & 0xf0);
        match action & 0x0f {
            0..=3 => self.outstation.handle_bytes(now, &frames(OUTSTATION, data).concat()),
            4..=7 => {
                let fragment = [&[high | self.sequence, 0x81], data].concat();
                self.master.handle_bytes(now, &frames(MASTER, &fragment).concat());
            }
            8 => self.master.handle_bytes(now, &frames(MASTER, data).concat()),
            9 => {
                let segment = data.get(1..data.len().min(251)).unwrap_or_default();
                self.master.handle_bytes(now, &frame(first, MASTER, OUTSTATION, segment));
                self.outstation.handle_bytes(now, &frame(first, OUTSTATION, MASTER, segment));
            }
            10 => {
                self.master.handle_bytes(now, data);
                self.outstation.handle_bytes(now, data);
            }
            11 | 12 => self.now = now + Duration::from_millis(u64::from(high).pow(2) / 8 + 5),
            13 => data.iter().for_each(|&byte| {
                let (value, stamp) =
                    (values(byte)[usize::from(byte % 7)], Stamp(u64::from(byte) << (high >> 3)));
                self.outstation.update((byte % 4).into(), value, Flags(byte >> 5), stamp).unwrap();
            }),
            14 => {
                let control = Control::new(7, Action::Close);
                let set_clock = |procedure| Request::SetClock { reads: Stamp(1), at: now, procedure };
                let requests = [
                    Request::SelectAndOperate(control),
                    Request::DirectOperate(control),
                    Request::ReadSerialNumber,
                    Request::ReadClock,
                    set_clock(ClockProcedure::Lan),
                    set_clock(ClockProcedure::Serial),
                ];
                if self
                    .master
                    .submit(requests[usize::from(high >> 4) % 6], now + Duration::from_secs(1))
                    .is_ok()
                {
                    self.operates_allowed = 1;
                }
            }
            _ if high < 0x80 => self.master.withdraw(),
            _ => self.connect(),
        }
    }

    fn settle(&mut self) {
        self.master.handle_timeout(self.now);
        while let Some(output) = self.master.poll_output() {
            if let master::Output::Report(report, receipt) = output {
                assert!(report.gaps.is_empty() || report.whole_until.is_none());
                self.accepted += report.events.len() + report.values.len();
                self.master.saved(self.now, receipt);
            }
        }
        for request in fragments(&self.master.poll_transmit(self.now).unwrap_or_default()) {
            self.sequence = if request[1] == 0 { (request[0] + 1) & 0x0f } else { request[0] & 0x0f };
            if matches!(request[1], 4 | 5) {
                self.operates_allowed =
                    self.operates_allowed.checked_sub(1).expect("an operate was sent twice");
            }
        }
        self.outstation.handle_timeout(self.now);
        while let Some(output) = self.outstation.poll_output() {
            if let outstation::Output::Command(command, ticket) = output {
                assert!(command.stage == Stage::Select || self.is_selected, "an operate had no select");
                self.is_selected = command.stage == Stage::Select;
                self.accepted += 1;
                self.outstation.answer(ticket, Status::SUCCESS);
            }
        }
        let responses = fragments(&self.outstation.poll_transmit(self.now).unwrap_or_default());
        assert!(responses.iter().all(|response| response.len() <= 249));
        for due in [self.master.poll_timeout(), self.outstation.poll_timeout()].into_iter().flatten() {
            assert!(due > self.now, "its line would spin");
        }
    }
}
