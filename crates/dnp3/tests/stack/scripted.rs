//! One role, with the test playing the other in hexadecimal.

use crate::framing::{MASTER, OUTSTATION, addresses, fragments, frames, hex};
use larkspur_dnp3::master::{self, Outcome, Receipt, Report};
use larkspur_dnp3::outstation::{self, Point, Rights};
use larkspur_dnp3::{Class, Flags, Master, Outstation, Stamp, Station, Time, Value};
use std::time::Duration;

pub struct Scripted<S> {
    pub station: S,
    pub now: Time,
    address: u16,
    /// Of the last request that a master sent.
    pub sequence: u8,
}

impl<S: Station> Scripted<S> {
    pub fn hears(&mut self, fragment: &str) {
        self.station.handle_bytes(self.now, &frames(self.address, &hex(fragment)).concat());
    }

    pub fn sent(&mut self) -> Vec<Vec<u8>> {
        let sent = fragments(&self.station.poll_transmit(self.now).unwrap_or_default());
        self.sequence = sent.last().map_or(self.sequence, |last| last[0] & 0x0f);
        sent
    }

    #[track_caller]
    pub fn sends(&mut self, expected: &[&str]) {
        let expected: Vec<_> = expected.iter().map(|text| hex(text)).collect();
        assert_eq!(format!("{:02x?}", self.sent()), format!("{expected:02x?}"));
    }

    pub fn wait_ms(&mut self, ms: u64) {
        self.now = self.now + Duration::from_millis(ms);
        self.station.handle_timeout(self.now);
    }
}

#[derive(Default)]
pub struct News {
    pub reports: Vec<Report>,
    pub outcomes: Vec<Outcome>,
    pub failures: Vec<master::Error>,
}

impl Scripted<Master> {
    pub fn connected(mut station: Master) -> Self {
        station.handle_connected();
        Scripted { station, now: Time(1_000_000), address: MASTER, sequence: 0 }
    }

    pub fn master() -> Self {
        Self::connected(Master::new(master::Config::new(addresses()), &[]))
    }

    /// Its next request has sequence number 2.
    pub fn started() -> Self {
        let mut master = Self::master();
        master.serve("0000");
        assert!(master.serve("0000").reports[0].ends_integrity);
        master
    }

    /// Takes every output, and saves every report.
    pub fn news(&mut self) -> News {
        let mut news = News::default();
        while let Some(output) = self.station.poll_output() {
            match output {
                master::Output::Report(report, receipt) => {
                    self.station.saved(self.now, receipt);
                    news.reports.push(report);
                }
                master::Output::Outcome(outcome) => news.outcomes.push(outcome),
                master::Output::Failed(error) => news.failures.push(error),
            }
        }
        news
    }

    #[track_caller]
    pub fn unsaved_report(&mut self) -> (Report, Receipt) {
        match self.station.poll_output() {
            Some(master::Output::Report(report, receipt)) => (report, receipt),
            other => panic!("{other:?} is no report"),
        }
    }

    /// Waits for the next request, and gives it.
    pub fn next_request(&mut self) -> Vec<u8> {
        self.now = self.now.max(self.station.poll_timeout().unwrap());
        self.sent().pop().unwrap()
    }

    /// Answers the next request with these indications and objects. It asks for a confirm if there are objects.
    pub fn serve(&mut self, answer: &str) -> News {
        self.next_request();
        self.hears(&format!(
            "{:02x} 81 {answer}",
            if answer.len() > 4 { 0xe0 } else { 0xc0 } | self.sequence
        ));
        self.news()
    }
}

impl Scripted<Outstation> {
    /// It has binaries 0 and 1 in class 1, analog 300 in class 2 and output 7. Its restart bit has been cleared.
    pub fn outstation(adjust: impl FnOnce(&mut outstation::Config)) -> Self {
        let points = [
            Point::new(0, Value::Binary(false), Flags::ONLINE, Some(Class::One)),
            Point::new(1, Value::Binary(true), Flags::ONLINE, Some(Class::One)),
            Point::new(300, Value::Analog(5.0), Flags::ONLINE, Some(Class::Two)),
            Point::new(7, Value::BinaryOutput(false), Flags::ONLINE, None),
        ];
        let mut config = outstation::Config::new(addresses());
        adjust(&mut config);
        let mut station = Outstation::new(config, points).unwrap();
        station.handle_connected(Rights::Command);
        let mut outstation = Scripted { station, now: Time(0), address: OUTSTATION, sequence: 0 };
        outstation.hears("cf 02 500100 0707 00");
        assert_eq!(outstation.sent()[0], hex("cf 81 0000"));
        outstation
    }

    #[track_caller]
    pub fn answers(&mut self, request: &str, response: &str) {
        self.wait_ms(10);
        self.hears(request);
        self.sends(&[response]);
    }

    pub fn set(&mut self, index: u16, value: Value, stamp: u64) {
        self.station.update(index, value, Flags::ONLINE, Stamp(stamp)).unwrap();
    }

    #[track_caller]
    pub fn refusal(&mut self) -> outstation::Refusal {
        match self.station.poll_output() {
            Some(outstation::Output::Refused(refusal)) => refusal,
            other => panic!("{other:?} is no refusal"),
        }
    }
}
