use super::{Desk, Gate};
use crate::log::OrderRecord;
use larkspur_grid::{Key, Position, Reason, Side};
use larkspur_mesh::{Incarnation, MAX_DATAGRAM, Order, OrderId, Refusal, Secret, Time, WorkStep};
use larkspur_operator::wire::{self, CALL, REPLY};
use larkspur_operator::{Answer, Badge, Contact, Outcome, Request, Role, Switchboard};
use proptest::prelude::*;
use std::cell::Cell;
use std::time::Duration;

const OPEN: Request = Request::Order(OrderId(1), Order::Open);

const SECTIONS: [&str; 2] = ["n2", "s1"];
/// How far the operator's clock is ahead of the controller's.
const AHEAD: Duration = Duration::from_secs(1000);

thread_local! {
    static OPERATORS_CLOCK: Cell<Time> = const { Cell::new(Time(0)) };
}

/// An operator and a controller, with the wire and the disk between them in the test's hands.
struct Pair {
    now: Time,
    contact: Contact,
    switchboard: Switchboard,
    desk: Desk,
    disk: Vec<OrderRecord>,
    recorded_calls: Vec<Vec<u8>>,
    recorded_replies: Vec<Vec<u8>>,
    answers: Vec<Answer>,
}

impl Pair {
    fn new() -> Self {
        let (key, secret, address) = (Key::of("T"), Secret([7; 32]), ([127, 0, 0, 1], 1).into());
        let (sections, (sources, disk)) = (SECTIONS.map(String::from), Default::default());
        let switchboard = Switchboard::with_clock(|| OPERATORS_CLOCK.get());
        OPERATORS_CLOCK.set(Time(1) + AHEAD);
        let (recorded_calls, recorded_replies, answers) = Default::default();
        let contact = Contact { id: "T".into(), key, address, secret, badge: None, sections, sources };
        let desk =
            Desk::new(key, SECTIONS.map(Key::of), Gate::with(secret), Incarnation(1), Time(0), Vec::new());
        Self { now: Time(1), contact, switchboard, desk, disk, recorded_calls, recorded_replies, answers }
    }

    fn restart(&mut self, logged: Vec<OrderRecord>) {
        self.desk = Desk::new(
            self.contact.key,
            SECTIONS.map(Key::of),
            Gate::with(self.contact.secret),
            Incarnation(self.now.0),
            self.now,
            logged,
        );
    }

    fn deliver(&mut self, datagram: &[u8]) -> bool {
        let genuine = self.desk.handle_datagram(self.now, datagram, self.contact.address);
        self.disk.extend(self.desk.unlogged.drain(..));
        genuine
    }

    fn exchange(&mut self, mut arrives: impl FnMut() -> bool, answer: &Answer) {
        self.now = self.now + Duration::from_millis(200);
        OPERATORS_CLOCK.set(self.now + AHEAD);
        let mut calls = Vec::new();
        self.switchboard.transmit(self.now, |_, bytes| calls.push(bytes.to_vec()));
        for call in calls.into_iter().filter(|_| arrives()) {
            assert!(self.deliver(&call));
            self.recorded_calls.push(call);
        }
        self.desk.answer_repeats(self.now, |_| true);
        for (caller, _) in std::mem::take(&mut self.desk.questions) {
            self.desk.answer(self.now, caller, answer);
        }
        for (_, reply) in self.desk.replies.drain(..).filter(|_| arrives()) {
            assert!(reply.len() <= MAX_DATAGRAM);
            self.answers.extend(self.switchboard.receive(&reply).map(|(_, answer)| answer));
            self.recorded_replies.push(reply);
        }
    }

    fn call(&mut self, request: Request) {
        self.switchboard.call(&self.contact, request);
        self.settle();
    }

    fn settle(&mut self) {
        (0..3).for_each(|_| self.exchange(|| true, &Answer::Log(Ok(Vec::new()))));
    }

    fn serve(&mut self, id: u64) {
        self.desk.handle_served(self.now, OrderId(id), &Ok(()));
        self.disk.extend(self.desk.unlogged.drain(..));
        self.exchange(|| true, &Answer::Log(Ok(Vec::new())));
    }

    fn replay(&mut self, calls: &[Vec<u8>]) {
        for call in calls {
            self.deliver(call);
        }
    }

    fn acted_on(&self) -> Vec<u64> {
        self.disk
            .iter()
            .filter_map(|record| if let OrderRecord::Taken(id, _) = record { Some(id.0) } else { None })
            .collect()
    }
}

#[test]
fn a_badge_counts_only_as_it_was_issued_and_no_badge_may_push() {
    let viewer = Badge { name: "Vic".parse().unwrap(), role: Role::Viewer, serial: 1 };
    let operator = Badge { role: Role::Operator, ..viewer };
    for edited in [
        None,
        Some(operator),
        Some(Badge { serial: 2, ..viewer }),
        Some(Badge { name: "Ada".parse().unwrap(), ..viewer }),
    ] {
        let mut pair = Pair::new();
        pair.switchboard.call(&Contact { badge: edited, ..pair.contact.for_bearer(viewer) }, OPEN);
        let mut call = Vec::new();
        pair.switchboard.transmit(pair.now, |_, bytes| call = bytes.to_vec());
        assert!(wire::is_call(&call) && !pair.deliver(&call), "{edited:?}");
    }
    for (badge, records) in [(viewer, 0), (operator, 2)] {
        let mut pair = Pair::new();
        pair.contact = pair.contact.for_bearer(badge);
        pair.call(Request::Push(wire::push::Consignment {
            revision: 9,
            digest: [0; 8],
            packing: 0,
            replaces: None,
            sealed_for: [0; 8],
        }));
        pair.call(Request::DoneElsewhere(OrderId(2), Order::HotLine(Side::A, true)));
        pair.call(OPEN);
        assert_eq!((pair.disk.len(), pair.desk.pushes.len()), (records, 0));
    }
}

#[test]
fn a_repeated_order_acts_once_and_hears_its_outcome_after_a_restart_too() {
    let mut pair = Pair::new();
    pair.call(OPEN);
    assert_eq!(pair.answers, []);
    pair.serve(1);
    pair.call(OPEN);
    pair.restart(pair.disk.clone());
    pair.call(OPEN);
    assert_eq!(pair.answers, vec![Answer::Order(Outcome::Done); 3]);
    assert_eq!(pair.acted_on(), [1]);
}

#[test]
fn the_repeat_of_a_protection_that_has_been_lifted_is_not_done() {
    let tag = |side, hang| Order::HotLine(side, hang);
    let work = |step| Order::Work(step, [true, false], Key::of("Ana"));
    for (guard, later, is_ended) in [
        (Order::Open, Order::Close, true),
        (Order::Open, Order::Release, true),
        (Order::Open, work(WorkStep::Leave), false),
        (Order::Open, work(WorkStep::Close), false),
        (work(WorkStep::Open), work(WorkStep::Leave), true),
        (work(WorkStep::Open), Order::Close, true),
        (Order::Automation(false), Order::Automation(true), true),
        (tag(Side::A, true), tag(Side::A, false), true),
        (tag(Side::A, true), tag(Side::B, false), false),
        (Order::Automation(false), Order::Resume, false),
    ] {
        for (result, is_ended) in [(Ok(()), is_ended), (Err(Reason::HeldOpen), false)] {
            let mut pair = Pair::new();
            pair.restart(vec![
                OrderRecord::Taken(OrderId(1), guard),
                OrderRecord::Served(OrderId(1), Ok(())),
                OrderRecord::Taken(OrderId(2), later),
                OrderRecord::Served(OrderId(2), result),
            ]);
            pair.call(Request::Order(OrderId(1), guard));
            assert_eq!(is_told_unknown(&pair), is_ended, "{guard:?}, {later:?}: {:?}", pair.answers);
            assert_eq!(pair.answers == [Answer::Order(Outcome::Done)], !is_ended);
            assert!(pair.acted_on().is_empty());
        }
    }
}

#[test]
fn an_order_cut_off_by_a_restart_is_not_acted_on_again() {
    let mut pair = Pair::new();
    pair.call(OPEN);
    // The first life to judge it finds it not in force. What a later one finds changes nothing.
    for is_in_force in [false, true] {
        pair.restart(pair.disk.clone());
        pair.settle();
        pair.desk.end_those_cut_short(pair.now, |_| is_in_force);
        pair.disk.extend(pair.desk.unlogged.drain(..));
        pair.settle();
    }
    pair.call(OPEN);
    assert_eq!((pair.acted_on(), pair.answers), (vec![1], vec![Answer::Order(Outcome::Interrupted); 2]));
}

fn is_told_unknown(pair: &Pair) -> bool {
    matches!(pair.answers.last(), Some(Answer::Order(Outcome::Refused(it))) if it.detail.starts_with("Outcome unknown"))
}

#[test]
fn an_order_that_was_too_old_to_act_does_not_act_when_it_is_repeated_with_a_newer_date() {
    let (mut pair, close) = (Pair::new(), Request::Order(OrderId(1), Order::Close));
    pair.call(close);
    pair.restart(Vec::new());
    pair.settle();
    assert!(is_told_unknown(&pair));
    pair.call(close);
    assert!(is_told_unknown(&pair));
    assert_eq!((pair.acted_on(), pair.answers.len()), (vec![1], 2));
}

#[test]
fn after_a_lost_disk_no_order_acts_again() {
    for order in [Order::Normalize, Order::Close, Order::Open, Order::Stop] {
        let mut pair = Pair::new();
        pair.call(Request::Order(OrderId(1), order));
        pair.restart(Vec::new());
        (0..5).for_each(|_| pair.settle());
        assert_eq!((pair.acted_on(), is_told_unknown(&pair)), (vec![1], true));
    }
}

#[test]
fn an_order_that_later_ones_have_pushed_out_does_not_act_again() {
    let (mut pair, close) = (Pair::new(), Request::Order(OrderId(1), Order::Close));
    // This operator's calls get through, and the answer to them doesn't.
    let mut waiting = Switchboard::with_clock(|| OPERATORS_CLOCK.get());
    pair.call(close);
    std::mem::swap(&mut pair.switchboard, &mut waiting);
    pair.serve(1);
    for id in 2..300 {
        pair.call(Request::Order(OrderId(id), Order::Release));
        pair.serve(id);
    }
    pair.switchboard = waiting;
    pair.settle();
    assert_eq!((pair.acted_on(), is_told_unknown(&pair)), (Vec::from_iter(1..300), true));
}

#[test]
fn no_order_acts_twice_however_many_came_between_though_its_repeat_has_no_date() {
    for (order, restarts) in [(Order::Close, false), (Order::Open, false), (Order::Close, true)] {
        let mut pair = Pair::new();
        for id in 1..1200 {
            pair.call(Request::Order(OrderId(id), if id == 1 { order } else { Order::Release }));
            pair.serve(id);
        }
        if restarts {
            let is_overwritten = |record: &OrderRecord| matches!(record, OrderRecord::Taken(id, _) | OrderRecord::Served(id, _) if id.0 < 700);
            pair.restart(pair.disk.iter().copied().filter(|record| !is_overwritten(record)).collect());
            pair.settle();
        }
        pair.call(Request::Order(OrderId(1), order));
        assert!(is_told_unknown(&pair), "{order:?}");
        pair.call(Request::Order(OrderId(1200), order));
        assert_eq!(pair.acted_on(), Vec::from_iter(1..=1200));
    }
}

#[test]
fn an_id_cannot_be_used_for_another_order() {
    let mut pair = Pair::new();
    pair.call(OPEN);
    pair.call(Request::Order(OrderId(1), Order::Close));
    assert!(matches!(pair.answers[..], [Answer::Order(Outcome::Refused(_))]));
    assert_eq!(pair.acted_on(), [1]);
}

#[test]
fn a_recorded_order_is_useless_after_a_restart_with_an_empty_disk() {
    let mut pair = Pair::new();
    pair.call(OPEN);
    pair.restart(Vec::new());
    pair.replay(&pair.recorded_calls.clone());
    assert_eq!(pair.acted_on(), [1]);
}

#[test]
fn a_recorded_order_is_useless_however_many_orders_follow_it_at_once() {
    let mut pair = Pair::new();
    pair.call(OPEN);
    pair.serve(1);
    let (recorded, now) = (pair.recorded_calls.clone(), pair.now);
    for id in 2..600 {
        pair.now = now;
        pair.call(Request::Order(OrderId(id), Order::Release));
        pair.serve(id);
        pair.replay(&recorded);
    }
    assert_eq!(pair.acted_on(), Vec::from_iter(1..600));
}

#[test]
fn an_order_that_was_held_back_on_the_way_lapses() {
    let mut pair = Pair::new();
    pair.call(Request::Log(1));
    pair.switchboard.call(&pair.contact, OPEN);
    let mut held = Vec::new();
    pair.switchboard.transmit(pair.now, |_, bytes| held.push(bytes.to_vec()));
    let sent = pair.now;
    pair.now = sent + Duration::from_secs(10);
    pair.replay(&held);
    assert!(pair.acted_on().is_empty());
    pair.now = sent;
    pair.replay(&held);
    assert_eq!(pair.acted_on(), [1]);
}

#[test]
fn a_recorded_question_makes_no_work() {
    let mut pair = Pair::new();
    for _ in 0..400 {
        pair.call(Request::Log(1));
        pair.now = Time(1);
        pair.replay(&pair.recorded_calls.clone());
        assert!(pair.desk.questions.is_empty());
        pair.desk.replies.clear();
    }
    assert_eq!(pair.answers.len(), 400);
}

#[test]
fn a_recorded_reply_answers_no_later_call() {
    let mut pair = Pair::new();
    pair.call(Request::Log(1));
    pair.switchboard.call(&pair.contact, Request::Log(1));
    assert!(pair.recorded_replies.iter().all(|reply| pair.switchboard.receive(reply).is_none()));
}

#[test]
fn every_flipped_bit_and_every_truncation_of_a_call_is_ignored() {
    let mut pair = Pair::new();
    pair.call(OPEN);
    let (call, reply) = (pair.recorded_calls.pop().unwrap(), pair.recorded_replies.pop().unwrap());
    for bit in 0..call.len() * 8 {
        let mut forged = call.clone();
        forged[bit / 8] ^= 1 << (bit % 8);
        assert!(!pair.deliver(&forged) && !pair.deliver(&call[..bit / 8]));
    }
    assert!(!pair.deliver(&reply));
    assert!(pair.desk.replies.is_empty());
}

#[test]
fn an_order_past_the_queue_is_busy_at_once_and_a_late_copy_of_it_does_not_act() {
    let mut pair = Pair::new();
    (0..100).for_each(|id| pair.call(Request::Order(OrderId(id), Order::Open)));
    let is_busy = |answer: &&Answer| {
        matches!(answer, Answer::Order(Outcome::Refused(Refusal { reason: Reason::Busy, .. })))
    };
    assert_eq!(pair.answers.iter().filter(is_busy).count(), 36);
    pair.serve(0);
    pair.call(Request::Order(OrderId(70), Order::Open));
    assert_eq!(pair.acted_on().len(), 64);
}

#[test]
fn an_order_keeps_its_date_through_lost_calls_and_a_delay_on_the_way() {
    let mut pair = Pair::new();
    pair.now = Time(5_000_000);
    pair.call(Request::Ping);
    let asked_at = pair.now;
    pair.switchboard.call(&pair.contact, Request::Order(OrderId(1), Order::Close));
    (0..10).for_each(|_| pair.exchange(|| false, &Answer::Ping));
    pair.now = pair.now + Duration::from_secs(2);
    OPERATORS_CLOCK.set(pair.now + AHEAD);
    let mut held = Vec::new();
    pair.switchboard.transmit(pair.now, |_, bytes| held.push(bytes.to_vec()));
    pair.now = pair.now + Duration::from_secs(3);
    pair.replay(&held);
    let asked = pair.desk.asked(OrderId(1));
    assert!(asked.earliest <= asked_at && asked_at - asked.earliest < Duration::from_millis(5), "{asked:?}");
    assert!(asked.latest >= asked_at, "{asked:?}");
}

#[test]
fn an_order_about_a_section_goes_by_the_controllers_own_sides() {
    let mut pair = Pair::new();
    pair.contact.sections = ["s1", "elsewhere"].map(String::from);
    pair.call(Request::Order(OrderId(1), Order::HotLine(Side::A, true)));
    pair.call(Request::Order(OrderId(2), Order::Repaired(Side::B)));
    assert!(matches!(pair.disk[..], [OrderRecord::Taken(_, Order::HotLine(Side::B, true), ..)]));
    assert!(matches!(pair.answers[..], [Answer::Order(Outcome::Refused(_))]));
}

#[test]
fn an_unknown_outcome_is_still_unknown_after_a_restart() {
    let mut pair = Pair::new();
    pair.call(OPEN);
    let unknown = Refusal { reason: Reason::Unreachable, detail: "Outcome unknown: no log.".into() };
    pair.desk.handle_served(pair.now, OrderId(1), &Err(unknown));
    pair.disk.extend(pair.desk.unlogged.drain(..));
    pair.restart(pair.disk.clone());
    pair.settle();
    let [Answer::Order(Outcome::Refused(refusal))] = &pair.answers[..] else { panic!("{:?}", pair.answers) };
    assert!(refusal.detail.starts_with("Outcome unknown"), "{refusal:?}");
}

#[test]
fn the_giver_of_an_earlier_order_is_not_named_for_a_move_with_the_same_id() {
    let (mut pair, ana) = (Pair::new(), "ana".parse().unwrap());
    pair.switchboard.sign(ana);
    pair.call(OPEN);
    assert_eq!(pair.desk.giver(OrderId(1), Position::Open), ana);
    pair.serve(1);
    assert_eq!(pair.desk.giver(OrderId(1), Position::Open), Default::default());
}

#[test]
fn neither_a_waiting_close_nor_an_approval_gives_its_name_to_an_opening_with_the_same_id() {
    let (mut pair, ana) = (Pair::new(), "ana".parse().unwrap());
    pair.switchboard.sign(ana);
    pair.call(Request::Order(OrderId(1), Order::Close));
    pair.call(Request::Order(OrderId(2), Order::Approve));
    pair.call(Request::Order(OrderId(3), Order::Release));
    pair.serve(2);
    let is_named = |id| [Position::Closed, Position::Open].map(|to| pair.desk.giver(OrderId(id), to) == ana);
    assert_eq!([1, 2, 3].map(is_named), [[true, false], [false, false], [true, false]]);
}

#[test]
fn a_long_answer_over_a_radio_is_sent_once_and_in_short_bursts() {
    let (mut pair, long) = (Pair::new(), Answer::Log(Err("x".repeat(110_000))));
    pair.switchboard.call(&pair.contact, Request::Log(1));
    let (mut radio, mut sent, mut longest_queue) = (std::collections::VecDeque::new(), 0, 0);
    // Each turn is a part's time on the air.
    for _ in 0..300 {
        pair.now = pair.now + Duration::from_millis(36);
        let mut calls = Vec::new();
        pair.switchboard.transmit(pair.now, |_, bytes| calls.push(bytes.to_vec()));
        pair.replay(&calls);
        for (caller, _) in std::mem::take(&mut pair.desk.questions) {
            pair.desk.answer(pair.now, caller, &long);
        }
        sent += pair.desk.replies.len();
        radio.extend(pair.desk.replies.drain(..));
        longest_queue = longest_queue.max(radio.len());
        let arrived = radio.pop_front().and_then(|(_, reply)| pair.switchboard.receive(&reply));
        pair.answers.extend(arrived.map(|(_, answer)| answer));
    }
    assert!(
        pair.answers == [long] && sent <= 102 && longest_queue <= 4,
        "{sent} sent, {longest_queue} queued"
    );
}

proptest! {
    #[test]
    fn orders_keep_their_order_and_long_answers_arrive_whatever_is_lost(
        losses in prop::collection::vec(prop::bool::weighted(0.3), 0..200),
        length in 0..60_000usize,
    ) {
        let mut pair = Pair::new();
        let long = Answer::Log(Err((0..length).map(|place| char::from(b'a' + (place % 23) as u8)).collect()));
        pair.switchboard.call(&pair.contact, Request::Log(1));
        for id in 0..5 {
            pair.switchboard.call(&pair.contact, Request::Order(OrderId(id), Order::Open));
        }
        let mut losses = losses.into_iter();
        (0..220).for_each(|_| pair.exchange(|| !losses.next().unwrap_or(false), &long));
        prop_assert_eq!(pair.acted_on(), [0, 1, 2, 3, 4]);
        prop_assert_eq!(pair.answers, [long]);
    }

    #[test]
    fn nonsense_under_a_true_seal_panics_neither_end(noise in any::<[u8; 32]>(), small in prop::array::uniform32(0..6u8)) {
        let mut pair = Pair::new();
        let Contact { key, secret, .. } = pair.contact;
        pair.switchboard.call(&pair.contact, OPEN);
        for content in [noise, small] {
            pair.deliver(&wire::seal(CALL, key, &secret, &content));
            prop_assert!(pair.switchboard.receive(&wire::seal(REPLY, key, &secret, &content)).is_none());
        }
    }
}

#[test]
fn word_of_tags_that_others_took_pushes_out_none_of_the_last_256_orders() {
    let own = |id| [OrderRecord::Taken(OrderId(id), Order::Open), OrderRecord::Served(OrderId(id), Ok(()))];
    let note = |id| OrderRecord::DoneElsewhere(OrderId(id), Order::HotLine(Side::A, true));
    let mut pair = Pair::new();
    pair.restart((1..=256).flat_map(own).chain((1000..1300).map(note)).collect());
    pair.call(OPEN);
    assert!(pair.acted_on().is_empty());
    assert_eq!(pair.answers, [Answer::Order(Outcome::Done)]);
    assert_eq!([1043, 1044].map(|id| pair.desk.order(OrderId(id)).is_some()), [false, true]);
}

#[test]
fn the_repeat_of_an_order_from_before_the_ends_were_swapped_is_not_called_another_order() {
    let (id, mut pair) = (OrderId(1), Pair::new());
    pair.restart(vec![
        OrderRecord::Taken(id, Order::HotLine(Side::B, true)),
        OrderRecord::Served(id, Ok(())),
    ]);
    pair.call(Request::Order(id, Order::HotLine(Side::A, true)));
    let [Answer::Order(Outcome::Refused(refusal))] = &pair.answers[..] else { panic!("{:?}", pair.answers) };
    assert!(refusal.detail.starts_with("Outcome unknown") && pair.acted_on().is_empty(), "{refusal:?}");
}
