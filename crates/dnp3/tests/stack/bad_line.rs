//! The master against the outstation in virtual time, on a line that loses, repeats, splits, delays and damages bytes.
//! The seed picks the rates. Then the line is healed, and all that was promised is checked against what happened.

use crate::framing::addresses;
use larkspur_dnp3::master::{self, Gap, Outcome, Receipt, Report, Request};
use larkspur_dnp3::outstation::{self, Point, Rights, Stage};
use larkspur_dnp3::*;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

const POINTS: u16 = 120;
const TICK: Duration = Duration::from_millis(5);
const BAD_TICKS: u32 = 4000;
const GOOD_TICKS: u32 = 2000;

#[derive(Default)]
struct Wire(VecDeque<(Time, Vec<u8>)>);

impl Wire {
    fn send(&mut self, random: &mut ChaCha8Rng, now: Time, badness: f64, mut bytes: Vec<u8>) {
        let at = random.random_range(0..bytes.len());
        match random.random_bool(badness).then(|| random.random_range(0..5)) {
            Some(0) => return,
            Some(1) => bytes[at] ^= 1 << random.random_range(0..8),
            Some(2) => bytes.truncate(at),
            Some(3) => bytes = bytes.repeat(2),
            Some(_) => {
                self.0.push_back((now + Duration::from_millis(random.random_range(0..400)), Vec::new()))
            }
            None => {}
        }
        self.0.extend(bytes.chunks(random.random_range(1..600)).map(|piece| (now, piece.to_vec())));
    }

    fn deliver(&mut self, now: Time, to: &mut impl Station) {
        while let Some((_, bytes)) = self.0.pop_front_if(|(at, _)| *at <= now) {
            to.handle_bytes(now, &bytes);
        }
        to.handle_timeout(now);
    }
}

struct World {
    random: ChaCha8Rng,
    now: Time,
    master: Master,
    outstation: Outstation,
    config: outstation::Config,
    wires: [Wire; 2],
    unsaved: Vec<Receipt>,
    /// Each event, and when it happened.
    happened: Vec<(Time, Measurement)>,
    present: BTreeMap<PointId, Value>,
    restarts: u32,
    reports: Vec<Report>,
    /// For each command, how often it was carried out. Its number is its output's index.
    operated: Vec<u32>,
    outcomes: Vec<Outcome>,
}

fn boot(config: &outstation::Config, present: &BTreeMap<PointId, Value>) -> Outstation {
    let point = |(id, &value): (&PointId, &Value)| Point {
        event_variation: if id.kind == Kind::Counter { 5 } else { 2 + id.index as u8 % 2 },
        ..Point::new(id.index, value, Flags::ONLINE, Some(Class::ALL[usize::from(id.index % 3)]))
    };
    let outputs = (0..POINTS).map(|index| Point::new(index, Value::BinaryOutput(false), Flags::ONLINE, None));
    let mut outstation = Outstation::new(config.clone(), present.iter().map(point).chain(outputs)).unwrap();
    outstation.handle_connected(Rights::Command);
    outstation
}

impl World {
    fn new(seed: u64) -> World {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let config = outstation::Config {
            events_per_class: *[5, 60, 10_000].choose(&mut random).unwrap(),
            fragment_bytes: random.random_range(249..=2048),
            confirm_timeout: Duration::from_millis(250),
            unsolicited: random.random(),
            direct_operate: true,
            ..outstation::Config::new(addresses())
        };
        let values = [Value::Binary(false), Value::Counter(0)];
        let points =
            (0..POINTS).flat_map(|index| values.map(|value| (PointId { kind: value.kind(), index }, value)));
        let present = points.collect();
        let response_timeout = Duration::from_millis(200);
        let mut master =
            Master::new(master::Config { response_timeout, ..master::Config::new(addresses()) }, &[]);
        master.handle_connected();
        World {
            random,
            now: Time(0),
            master,
            outstation: boot(&config, &present),
            config,
            wires: Default::default(),
            unsaved: Vec::new(),
            happened: Vec::new(),
            present,
            restarts: 0,
            reports: Vec::new(),
            operated: Vec::new(),
            outcomes: Vec::new(),
        }
    }

    /// No binary changes twice in a tick, so every event can be told from every other.
    fn change_points(&mut self) {
        let count = if self.random.random_bool(0.02) { self.random.random_range(0..100) } else { 1 };
        for index in rand::seq::index::sample(&mut self.random, POINTS.into(), count) {
            let binary = PointId { kind: Kind::Binary, index: index as u16 };
            let value = match self.random.random() {
                true => Value::Binary(self.present[&binary] == Value::Binary(false)),
                false => Value::Counter(self.happened.len() as u32 + 1),
            };
            let stamp = Stamp(1_700_000_000_000 + self.now.0 / 1000);
            let event = Measurement { index: binary.index, value, flags: Flags::ONLINE, stamp: Some(stamp) };
            self.outstation.update(event.index, value, event.flags, stamp).unwrap();
            self.present.insert(event.point(), value);
            self.happened.push((self.now, event));
        }
    }

    fn disturb(&mut self, may_restart: bool) {
        if self.random.random_bool(0.2) {
            self.change_points();
        }
        if self.random.random_bool(0.001) {
            self.wires = Default::default();
            self.master.handle_connected();
            self.outstation.handle_connected(Rights::Command);
        }
        // As on a serial line, the master sees no break.
        if may_restart && self.random.random_bool(0.001) {
            self.outstation = boot(&self.config, &self.present);
            self.restarts += 1;
        }
        let control = Control::new(self.operated.len() as u16, Action::Close);
        let request = if self.random.random() {
            Request::SelectAndOperate(control)
        } else {
            Request::DirectOperate(control)
        };
        if self.random.random_bool(0.015) && self.master.submit(request, self.now + TICK * 30).is_ok() {
            self.operated.push(0);
        }
    }

    fn tick(&mut self, badness: f64) {
        self.wires[0].deliver(self.now, &mut self.outstation);
        while let Some(output) = self.outstation.poll_output() {
            if let outstation::Output::Command(command, ticket) = output {
                self.operated[usize::from(command.index)] += u32::from(command.stage != Stage::Select);
                self.outstation.answer(ticket, Status::SUCCESS);
            }
        }
        self.wires[1].deliver(self.now, &mut self.master);
        while let Some(output) = self.master.poll_output() {
            match output {
                master::Output::Report(report, receipt) => {
                    self.reports.push(report);
                    self.unsaved.push(receipt);
                }
                master::Output::Outcome(outcome) => self.outcomes.push(outcome),
                master::Output::Failed(_) => {}
            }
        }
        if !self.random.random_bool(badness) {
            self.unsaved.drain(..).rev().for_each(|receipt| self.master.saved(self.now, receipt));
        }
        let sent = [self.master.poll_transmit(self.now), self.outstation.poll_transmit(self.now)];
        for (wire, bytes) in self.wires.iter_mut().zip(sent) {
            bytes.into_iter().for_each(|bytes| wire.send(&mut self.random, self.now, badness, bytes));
        }
        self.now = self.now + TICK;
    }

    /// Gives how many events were lost.
    fn check_events(&self) -> usize {
        let (mut next, mut lost, mut whole_until) = (0, 0, Time(0));
        let (mut is_gap_open, mut gap_since_last_event) = (false, false);
        let mut shown = BTreeMap::new();
        for report in &self.reports {
            assert!(
                report.gaps.iter().all(|gap| matches!(gap, Gap::Restart | Gap::Overflow)),
                "{:?}",
                report.gaps
            );
            is_gap_open |= !report.gaps.is_empty();
            gap_since_last_event |= is_gap_open;
            for event in &report.events {
                let skipped = self.happened[next..].iter().position(|(_, happened)| happened == event);
                let skipped = skipped.expect("an event is out of order, repeated or invented");
                assert!(skipped == 0 || gap_since_last_event, "events were lost in silence");
                assert!(
                    self.happened[next + skipped].0 >= whole_until,
                    "an event came after its time was vouched for"
                );
                (next, lost, gap_since_last_event) = (next + skipped + 1, lost + skipped, is_gap_open);
            }
            shown
                .extend(report.events.iter().chain(&report.values).map(|point| (point.point(), point.value)));
            is_gap_open &= !report.ends_integrity;
            assert!(report.whole_until.is_none() || !is_gap_open);
            whole_until = report.whole_until.unwrap_or(whole_until);
        }
        assert!(next == self.happened.len() || gap_since_last_event, "the last events were lost in silence");
        assert!(self.now - whole_until < TICK * 10, "it didn't recover on a good line");
        assert!(self.present.iter().all(|(point, value)| shown[point] == *value));
        lost + self.happened.len() - next
    }

    fn check_commands(&self) {
        assert_eq!(self.outcomes.len(), self.operated.len());
        for (outcome, &times) in self.outcomes.iter().zip(&self.operated) {
            let allowed = match outcome {
                Outcome::Accepted => 1..=1,
                Outcome::Unknown(_) => 0..=1,
                _ => 0..=0,
            };
            assert!(allowed.contains(&times), "{outcome:?}, but it was carried out {times} times");
        }
    }
}

#[test]
fn events_keep_their_order_none_is_lost_in_silence_and_no_command_is_done_twice() {
    let seeds = std::env::var("DNP3_SEEDS").map_or(300, |count| count.parse().unwrap());
    let (mut events, mut lost, mut repeats, mut unknown, mut accepted) = (0, 0, 0, 0, 0);
    for seed in 0..seeds {
        println!("seed {seed}");
        let mut world = World::new(seed);
        let (badness, may_restart) = (world.random.random_range(0.0..0.3), world.random.random());
        for _ in 0..BAD_TICKS {
            world.disturb(may_restart);
            world.tick(badness);
        }
        (0..GOOD_TICKS).for_each(|_| world.tick(0.0));
        // No time is vouched for during the periodic integrity poll, so one that is under way may end.
        for _ in 0..20 {
            if world.reports.last().is_some_and(|report| !report.values.is_empty()) {
                world.tick(0.0);
            }
        }
        world.check_commands();
        let lost_here = world.check_events();
        assert!(
            lost_here == 0 || world.restarts > 0 || world.config.events_per_class < 10_000,
            "the line lost events"
        );
        (events, lost) = (events + world.happened.len(), lost + lost_here);
        repeats += world.reports.iter().map(|report| report.repeats).sum::<usize>();
        unknown += world.outcomes.iter().filter(|outcome| matches!(outcome, Outcome::Unknown(_))).count();
        accepted += world.outcomes.iter().filter(|&outcome| *outcome == Outcome::Accepted).count();
    }
    println!(
        "{events} events, {lost} lost in gaps, {repeats} repeats; {accepted} commands accepted, {unknown} unknown"
    );
    assert!([lost, repeats, unknown, accepted].iter().all(|&count| count > 0), "a case was never reached");
}
