//! Polling, confirms, repeats and gaps.

use crate::framing::{addresses, hex};
use crate::scripted::Scripted;
use larkspur_dnp3::master::{Config, Error, Gap, Report, Request, SubmitError};
use larkspur_dnp3::{Action, Control, DoubleBit, Flags, Iin, Kind, Master, ParseError, Stamp, Time, Value};

const CLASSES: &str = "3c0206 3c0306 3c0406";

/// A binary's event in group 2 variation 2.
fn event(index: u8, is_on: bool, ms: u64) -> String {
    let stamp: String = ms.to_le_bytes()[..6].iter().map(|byte| format!("{byte:02x}")).collect();
    format!("020217 01 {index:02x} {} {stamp} ", if is_on { "81" } else { "01" })
}

fn poll(master: &mut Scripted<Master>, objects: &str) -> Report {
    master.serve(format!("0000 {objects}").trim()).reports.remove(0)
}

fn states(report: &Report) -> Vec<bool> {
    report.events.iter().map(|event| event.value == Value::Binary(true)).collect()
}

#[test]
fn a_restart_is_saved_before_it_is_cleared_and_lasts_until_the_values_are_read() {
    let mut master = Scripted::master();
    master.sends(&[&format!("c0 15 {CLASSES}")]);
    master.hears("c0 81 8000");
    let (report, receipt) = master.unsaved_report();
    assert_eq!((report.gaps, report.whole_until), (vec![Gap::Restart], None));
    master.wait_ms(60_000);
    master.sends(&[]);
    master.station.saved(master.now, receipt);
    master.sends(&["c1 02 500100 0707 00"]);
    master.hears("c1 81 0000");
    master.sends(&[&format!("c2 01 {CLASSES} 3c0106")]);
    master.hears("c2 81 0000 010200 0000 81");
    let report = master.news().reports.remove(0);
    assert_eq!((report.ends_integrity, report.whole_until, report.values.len()), (true, Some(master.now), 1));
    assert_eq!(master.next_request(), hex(&format!("c3 01 {CLASSES}")));
}

#[test]
fn events_are_confirmed_only_once_saved_and_a_slow_save_is_no_timeout() {
    let mut master = Scripted::started();
    master.next_request();
    master.hears(&format!("a2 81 0200 {}", event(0, true, 5)));
    let (report, receipt) = master.unsaved_report();
    assert_eq!(report.whole_until, None);
    master.wait_ms(60_000);
    master.sends(&[]);
    master.station.saved(master.now, receipt);
    master.sends(&["c2 00"]);
    master.wait_ms(4999);
    assert!(master.news().failures.is_empty());
    master.wait_ms(1);
    assert_eq!(master.news().failures, [Error::NoAnswer { noise: None }]);
}

#[test]
fn a_confirm_never_goes_to_a_later_connection() {
    let mut master = Scripted::started();
    master.next_request();
    master.hears(&format!("e2 81 0000 {}", event(0, true, 5)));
    let (_, receipt) = master.unsaved_report();
    master.station.handle_connected();
    master.station.saved(master.now, receipt);
    master.sends(&[&format!("c3 15 {CLASSES}")]);
}

#[test]
fn an_unsolicited_response_that_crosses_the_first_request_is_confirmed() {
    let mut master = Scripted::master();
    master.next_request();
    master.hears(&format!("f9 82 0000 {}", event(0, true, 5)));
    assert_eq!(states(&master.news().reports[0]), [true]);
    master.sends(&["d9 00"]);
}

#[test]
fn repeats_are_dropped_even_by_a_master_that_has_restarted() {
    let mut master = Scripted::started();
    let first = poll(&mut master, &event(0, true, 5));
    let both = event(0, true, 5) + &event(0, false, 6);
    let second = poll(&mut master, &both);
    assert_eq!((states(&second), second.repeats), (vec![false], 1));

    let mut master = Scripted::connected(Master::new(Config::new(addresses()), &first.events));
    master.serve("0000");
    assert_eq!(states(&poll(&mut master, &both)), [false]);
}

#[test]
fn changes_that_share_a_stamp_are_not_taken_for_repeats() {
    let mut master = Scripted::started();
    let (on, off) = (event(0, true, 5), event(0, false, 5));
    assert_eq!(states(&poll(&mut master, &on)), [true]);
    assert_eq!(states(&poll(&mut master, &(off.clone() + &on))), [false, true]);
    poll(&mut master, "");
    assert_eq!(states(&poll(&mut master, &off)), [false]);
}

#[test]
fn a_change_like_an_earlier_one_is_no_repeat_if_what_followed_that_is_not_sent_again() {
    let (on, off) = (event(0, true, 5), event(0, false, 5));
    let bounce = on.clone() + &off;
    for (next, new) in
        [(on.clone(), vec![true]), (on + &event(0, false, 9), vec![true, false]), (off, vec![])]
    {
        let mut master = Scripted::started();
        poll(&mut master, &bounce);
        assert_eq!(states(&poll(&mut master, &next)), new);
    }
}

#[test]
fn an_overflow_is_a_gap_until_an_integrity_poll_meets_none() {
    let mut master = Scripted::started();
    for _ in 0..2 {
        let report = master.serve("0008").reports.remove(0);
        assert_eq!(
            (report.gaps, report.ends_integrity, report.whole_until),
            (vec![Gap::Overflow], false, None)
        );
    }
    let report = poll(&mut master, "");
    assert!(report.ends_integrity && report.whole_until.is_some());
}

#[test]
fn an_overflow_bit_that_has_stood_over_an_empty_queue_is_a_gap_only_if_the_queue_may_have_filled() {
    let mut master = Scripted::started();
    let mut ms = 0;
    let mut gaps_with = |count: usize| {
        let events = (0..count).map(|_| {
            ms += 1;
            event(0, ms % 2 == 0, ms)
        });
        let report = master.serve(format!("0008 {}", events.collect::<String>()).trim()).reports.remove(0);
        assert_eq!(report.whole_until.is_some(), report.gaps.is_empty());
        report.gaps.len()
    };
    // Events that await their confirm take up room, so two polls count together.
    assert_eq!(
        [1, 0, 0, 0, 31, 0, 32, 0, 0, 16, 16, 0].map(&mut gaps_with),
        [1, 1, 1, 0, 0, 0, 1, 1, 0, 0, 1, 0]
    );
    poll(&mut master, "");
    assert_eq!(
        master.serve("0008").reports[0].gaps,
        [Gap::Overflow],
        "it is believed again once it has cleared"
    );
}

#[test]
fn a_full_queue_shows_behind_a_stuck_overflow_bit_though_it_is_given_out_in_short_answers() {
    let mut master = Scripted::started();
    let mut time = 0;
    let mut is_gap = |(iin, count): (&str, usize)| {
        let events = (0..count).map(|_| {
            time += 1;
            event(0, time % 2 == 0, time)
        });
        let report = master.serve(format!("{iin} {}", events.collect::<String>()).trim()).reports.remove(0);
        assert!(report.whole_until.is_none() || count == 0, "the loss was passed over");
        !report.gaps.is_empty()
    };
    assert_eq!([("0008", 0); 3].map(&mut is_gap), [true, true, false]);
    let short_answers = [("0408", 10), ("0408", 10), ("0408", 10), ("0008", 2), ("0008", 0)];
    assert_eq!(short_answers.map(&mut is_gap), [false, false, false, true, false]);
}

#[test]
fn a_bit_that_says_that_events_wait_is_not_believed_for_ever() {
    let mut master = Scripted::started();
    let answers = ["0400", "0400", "0400", &format!("0400 {}", event(0, true, 5)), "0400"];
    let is_whole = answers.map(|answer| master.serve(answer).reports[0].whole_until.is_some());
    assert_eq!(is_whole, [false, false, true, false, true]);
}

/// Checks the next request's objects, and answers it. Gives the report, and whether it was confirmed.
#[track_caller]
fn asks_for(master: &mut Scripted<Master>, objects: &str, answer: &str) -> (Report, bool) {
    assert_eq!(master.next_request()[2..], hex(objects));
    master.hears(&format!(
        "{:02x} 81 0000 {answer}",
        if answer.is_empty() { 0xc0 } else { 0xe0 } | master.sequence
    ));
    let mut news = master.news();
    assert_eq!(news.failures, []);
    (news.reports.remove(0), !master.sent().is_empty())
}

const MAKERS_OWN: &str = "c80317 01 00 414243";

#[test]
fn an_event_that_cannot_be_read_is_confirmed_only_once_the_binary_events_behind_it_are_out() {
    let mut master = Scripted::started();
    master.station.need_only(vec![Kind::Binary]);
    let hidden = event(0, true, 5);
    assert!(!asks_for(&mut master, CLASSES, &format!("{MAKERS_OWN} {hidden}")).1);
    assert_eq!(states(&asks_for(&mut master, "020006", &hidden).0), [true]);
    asks_for(&mut master, "020006", "");
    let (report, is_confirmed) = asks_for(&mut master, CLASSES, MAKERS_OWN);
    assert!(is_confirmed && matches!(report.gaps[..], [Gap::Unreadable(_)]));
    assert!(asks_for(&mut master, &format!("{CLASSES} 3c0106"), "").0.whole_until.is_some());
}

#[test]
fn a_value_that_cannot_be_read_is_avoided_by_naming_the_groups() {
    let mut master = Scripted::started();
    master.station.need_only(vec![Kind::Binary, Kind::Analog]);
    master.wait_ms(10_000);
    for _ in 0..2 {
        asks_for(&mut master, &format!("{CLASSES} 3c0106"), MAKERS_OWN);
        asks_for(&mut master, "020006", "");
        asks_for(&mut master, CLASSES, "");
    }
    assert!(asks_for(&mut master, &format!("{CLASSES} 010006 1e0006"), "").0.whole_until.is_some());
}

#[test]
fn a_clock_step_either_way_is_a_gap_but_drift_is_not() {
    for (step_ms, gaps) in [(0, vec![]), (3000, vec![Gap::ClockStep]), (-3000, vec![Gap::ClockStep])] {
        let mut master = Scripted::started();
        // It gains 100 parts in a million, which is 36 s over the test.
        let clock = |now: Time| 1_000_000_000 + now.0 / 1000 + now.0 / 10_000_000;
        for hour in 0..100 {
            master.wait_ms(3_600_000);
            poll(&mut master, "");
            let stamp = clock(master.now);
            assert_eq!(poll(&mut master, &event(0, hour % 2 == 0, stamp)).gaps, []);
        }
        let (earliest, truth) = (master.station.clock_at_least(master.now).unwrap().0, clock(master.now));
        assert!((truth - 50..=truth).contains(&earliest));
        assert_eq!(poll(&mut master, &event(1, true, truth.saturating_add_signed(step_ms))).gaps, gaps);
    }
}

#[test]
fn a_small_step_back_is_found_in_one_points_stamps() {
    let mut master = Scripted::started();
    assert_eq!(poll(&mut master, &(event(0, true, 1000) + &event(1, true, 990))).gaps, []);
    assert_eq!(poll(&mut master, &event(0, false, 999)).gaps, [Gap::ClockStep]);
}

#[test]
fn a_lost_answer_is_a_gap_if_the_outstation_asks_for_no_confirms() {
    for (control, gaps) in [("e2", vec![]), ("c2", vec![Gap::AnswerLost])] {
        let mut master = Scripted::started();
        master.next_request();
        master.hears(&format!("{control} 81 0000 {}", event(0, true, 5)));
        master.news();
        master.next_request();
        master.wait_ms(5000);
        master.news();
        assert_eq!(
            master.serve("0000").reports.into_iter().flat_map(|report| report.gaps).collect::<Vec<_>>(),
            gaps
        );
    }
}

#[test]
fn what_cannot_be_read_is_named_as_a_gap_and_not_confirmed() {
    let cases = [
        ("c80317 01 00 414243", ParseError::UnknownObject { group: 200, variation: 3 }),
        ("020139 01000000 00000000 81", ParseError::BadQualifier { group: 2, variation: 1, qualifier: 0x39 }),
        ("020107 01 81", ParseError::BadQualifier { group: 2, variation: 1, qualifier: 0x07 }),
        ("010200 0504", ParseError::BackwardRange { start: 5, stop: 4 }),
        ("020317 01 00 81 0100", ParseError::NoCommonTime),
        ("020217 01 00 81", ParseError::Truncated),
    ];
    for (objects, flaw) in cases {
        let mut master = Scripted::started();
        let news = master.serve(&format!("0000 {} {objects}", event(0, true, 5)));
        let report = &news.reports[0];
        assert_eq!(
            (&report.gaps, states(report), report.whole_until),
            (&vec![Gap::Unreadable(flaw)], vec![true], None)
        );
        assert_eq!(news.failures, [Error::Unreadable(flaw)]);
        master.sends(&[]);
    }
}

#[test]
fn standard_events_of_no_use_are_passed_over_and_confirmed() {
    let unused = [
        "6f0317 01 00 414243",
        "0d0217 01 00 80 000000000000",
        "210217 01 00 01 0000",
        "2b0317 01 00 00 00000000 000000000000",
        // A file's status, and two snapshots of a data set.
        "46045b 01 0300 414243",
        "58014b 02 01 41 02 4142",
    ];
    for object in unused {
        let news = Scripted::started().serve(&format!("0000 {object} {}", event(0, true, 5)));
        let report = &news.reports[0];
        assert_eq!(
            (&news.failures, &report.gaps, states(report)),
            (&vec![], &vec![], vec![true]),
            "{object}"
        );
    }
}

#[test]
fn a_rejected_poll_proves_nothing() {
    let news = Scripted::started().serve("0002");
    assert_eq!(news.failures, [Error::Rejected { function: 1, iin: Iin::NO_SUCH_OBJECT }]);
    assert_eq!(news.reports[0].whole_until, None);
}

#[test]
fn mixed_qualifiers_relative_times_packed_bits_and_floats_are_read() {
    let events = "020117 01 2a 81  020127 01 f401 21  330207 01 e80300000000  040328 0100 0200 41 0500";
    let values =
        "010100 0008 0101  030101 0001 0101 0e  1e0500 0000 01 0000c0bf  1e0400 0101 feff  140600 0000 ffff";
    let report = poll(&mut Scripted::started(), &format!("{events} {values}"));
    let events: Vec<_> =
        report.events.iter().map(|event| (event.index, event.value, event.flags, event.stamp)).collect();
    let expected = [
        (42, Value::Binary(true), Flags::ONLINE, None),
        (500, Value::Binary(false), Flags::ONLINE | Flags::CHATTER, None),
        (2, Value::DoubleBit(DoubleBit::Off), Flags::ONLINE, Some(Stamp(1005))),
    ];
    assert_eq!(events, expected);
    let values: Vec<_> = report.values.iter().map(|value| value.value.number()).collect();
    assert_eq!(values, [1., 0., 0., 0., 0., 0., 0., 0., 1., 2., 3., -1.5, -2., 65535.]);
}

#[test]
fn a_read_only_master_only_reads_and_takes_each_silence_for_a_restart() {
    let mut master =
        Scripted::connected(Master::new(Config { read_only: true, ..Config::new(addresses()) }, &[]));
    let close = Request::SelectAndOperate(Control::new(0, Action::Close));
    assert_eq!(master.station.submit(close, Time::NEVER), Err(SubmitError::ReadOnly));
    for _ in 0..2 {
        assert_eq!(master.serve("8000").reports[0].gaps, [Gap::Restart]);
        assert!(master.serve("8000").reports[0].ends_integrity);
        assert_eq!(master.next_request()[1], 1);
        master.wait_ms(5000);
        master.news();
    }
}

#[test]
fn a_flood_of_unsolicited_responses_fills_no_queue_and_is_not_confirmed() {
    let mut master = Scripted::started();
    (0..1000).for_each(|n| master.hears(&format!("f{:x} 82 0000 {}", n % 16, event(0, n % 2 == 0, n))));
    assert_eq!(master.news().reports.len(), 64);
    assert_eq!(master.sent().iter().filter(|fragment| fragment[1] == 0).count(), 64);
}

#[test]
fn the_next_poll_comes_at_once_only_if_the_last_left_events_waiting() {
    for (iin, wait_ms) in [("0200", 0), ("0000", 20)] {
        let mut master = Scripted::started();
        master.next_request();
        let asked_at = master.now;
        master.hears(&format!("a2 81 0200 {}", event(0, true, 5)));
        master.news();
        master.hears(&format!("63 81 {iin} {}", event(0, false, 6)));
        master.news();
        master.next_request();
        assert_eq!((master.now - asked_at).as_millis(), wait_ms);
    }
}

#[test]
fn a_poll_that_leaves_events_waiting_vouches_for_no_time() {
    assert_eq!(Scripted::started().serve("0400").reports[0].whole_until, None);
}

#[test]
fn saving_one_report_confirms_no_other() {
    let mut master = Scripted::started();
    master.hears(&format!("f1 82 0000 {}", event(0, true, 5)));
    master.hears(&format!("f2 82 0000 {}", event(0, false, 6)));
    let ((_, first), (_, second)) = (master.unsaved_report(), master.unsaved_report());
    master.station.saved(master.now, second);
    master.sends(&[]);
    master.station.saved(master.now, first);
    master.sends(&["d1 00", "d2 00"]);
}

#[test]
fn events_that_are_left_unconfirmed_hold_up_no_poll_and_are_told_once() {
    let mut master = Scripted::started();
    master.next_request();
    master.hears(&format!("e2 81 0000 {}", event(0, true, 5)));
    let (report, receipt) = master.unsaved_report();
    assert!(report.awaits_confirm && states(&report) == [true]);
    master.station.leave_unconfirmed(master.now, receipt);
    assert_eq!(master.next_request(), hex(&format!("c3 01 {CLASSES}")));
    master.hears(&format!("e3 81 0000 {}{}", event(0, true, 5), event(0, false, 6)));
    let (report, receipt) = master.unsaved_report();
    assert_eq!((states(&report), report.repeats), (vec![false], 1));
    master.station.saved(master.now, receipt);
    master.sends(&["c3 00"]);
}

#[test]
fn a_bounce_that_comes_again_with_the_same_stamp_is_a_gap_and_a_pulse_with_two_stamps_is_a_repeat() {
    for (end_ms, gaps) in [(5, vec![Gap::MayBeRepeats]), (6, vec![])] {
        let (mut master, pulse) = (Scripted::started(), event(0, true, 5) + &event(0, false, end_ms));
        poll(&mut master, &pulse);
        let again = poll(&mut master, &pulse);
        assert_eq!((again.events, again.gaps), (vec![], gaps));
    }
}

#[test]
fn a_bounce_that_was_left_unconfirmed_is_surely_a_repeat() {
    let (mut master, bounce) = (Scripted::started(), event(0, true, 5) + &event(0, false, 5));
    master.next_request();
    master.hears(&format!("e2 81 0000 {bounce}"));
    let (_, receipt) = master.unsaved_report();
    master.station.leave_unconfirmed(master.now, receipt);
    master.next_request();
    master.hears(&format!("e3 81 0000 {bounce}"));
    let (again, _) = master.unsaved_report();
    assert_eq!((again.repeats, again.gaps), (2, vec![]));
}

#[test]
fn a_read_only_master_that_pauses_for_as_long_as_a_restart_takes_the_bit_for_a_new_one() {
    for (pause_ms, gaps) in [(500, vec![]), (2500, vec![Gap::Restart])] {
        let mut master =
            Scripted::connected(Master::new(Config { read_only: true, ..Config::new(addresses()) }, &[]));
        master.serve("8000");
        assert!(master.serve("8000").reports[0].ends_integrity);
        master.wait_ms(pause_ms);
        assert_eq!(master.serve("8000").reports[0].gaps, gaps);
    }
}
