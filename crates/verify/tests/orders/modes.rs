//! An order to every feeder leaves advise only as it is, ends approvals, and gets round a dead breaker.

use super::{NONE, line, run, with};

const ALL: &str = r#"{"all":true}"#;
const BOTH_ADVISE: &str = "0 advise_only A1; 0 advise_only B1; 1000 fault a1; 3000 approve A1";

#[test]
fn neither_off_nor_on_for_all_ends_advise_only() {
    for orders in [&["automation_off"][..], &["automation_on"], &["automation_off", "automation_on"]] {
        let given: String = orders.iter().map(|order| format!("2000 {order} A1 {ALL}; ")).collect();
        let story = run(&line(3), &format!("0 advise_only A1; {given} 5000 fault a1; 20000 approve A1"));
        assert!(story.answers.iter().all(|answer| answer.ends_with("done")), "{story:?}");
        assert_eq!(story.moves_from(0.0), ["A2 open", "T closed"]);
        assert_eq!(story.moves_from(20_000.0).len(), 2);
    }
}

#[test]
fn off_for_all_stops_closes_until_a_newer_on() {
    let events = format!("5000 automation_off A1 {ALL}; 6000 fault a1");
    let older = format!(r#"{events}; 9000 automation_on A1 {{"all":true,"age_ms":8000}}"#);
    assert_eq!(run(&line(3), &older).moves_from(0.0), ["A2 open"]);
    assert_eq!(
        run(&line(3), &format!("{events}; 9000 automation_on A1 {ALL}")).moves_from(9000.0),
        ["T closed"]
    );
}

#[test]
fn an_order_that_leaves_a_feeder_on_advise_only_ends_its_approval() {
    for stop in
        [format!("automation_off A1 {ALL}"), format!("automation_off T {ALL}"), "advise_only A1".into()]
    {
        for restart in ["", r#"9000 kill T {"for_ms":300};"#] {
            let events = format!("{BOTH_ADVISE}; 6000 {stop}; {restart} 15000 approve B1");
            assert_eq!(run(&line(3), &events).moves_from(6000.0), NONE, "{events}");
            assert_eq!(
                run(&line(3), &format!("{events}; 20000 approve A1")).moves_from(6000.0),
                ["T closed"]
            );
        }
    }
}

#[test]
fn switches_that_are_stopped_beside_a_dead_breaker_turn_its_feeder_off_when_it_is_back() {
    for stopped in ["A2", "A3", "T"] {
        let events = format!(
            r#"1000 kill A1 {{"for_ms":9000}}; 2000 automation_off B1; 15000 automation_on B1; 3000 automation_off {stopped} {ALL};
               5000 kill {stopped} {{"for_ms":300}}; 20000 fault a2; 30000 automation_on A1"#
        );
        let story = run(&line(3), &events);
        assert!(story.answers.iter().all(|answer| answer.ends_with("done")), "{story:?}");
        let closes = |from_ms| story.moves_from(from_ms).iter().filter(|it| it.ends_with("closed")).count();
        assert_eq!((closes(0.0), closes(30_000.0)), (2, 2), "{story:?}");
    }
}

#[test]
fn a_stopped_tie_that_waits_for_one_breaker_lets_its_other_feeder_be_turned_on() {
    let events = format!(
        r#"1000 kill A1; 2000 automation_off B1 {ALL}; 3000 automation_off T {ALL}; 5000 automation_on B1;
           7000 kill T {{"for_ms":300}}; 15000 fault b1; 20000 repair b1"#
    );
    assert_eq!(run(&line(3), &events).moves_from(0.0), ["B1 closed"]);
}

#[test]
fn a_stricter_mode_passes_an_on_that_waits_behind_other_orders() {
    let closes = "5000 close A1; 5100 close A1; 5200 close A1; 5300 close A1";
    let events = format!(
        "0 automation_off A1; 1000 open A1; 2000 tag a1; {closes}; 5400 automation_on A1; 5500 advise_only A1"
    );
    let story = run(&line(3), &events);
    let advised = story.answers.iter().position(|answer| answer == "A1 advise_only: done").unwrap();
    assert!(story.answered_at[advised] < 8000.0, "{story:?}");
    assert!(story.answers.contains(&"A1 automation_on: held_open".into()), "{story:?}");
}

/// The steps of docs/install.md#a-pilot.
#[test]
fn a_feeder_that_only_advises_is_returned_to_normal_by_single_orders() {
    let repaired = format!("{BOTH_ADVISE}; 3000 approve B1; 8000 repair a1; 10000 approve A1");
    let story = run(&line(3), &format!("{repaired}; 15000 open T; 17000 close A2; 19000 release T"));
    assert!(story.answers.iter().all(|answer| answer.ends_with("done")), "{story:?}");
    assert_eq!(story.moves_from(8000.0), ["A1 closed", "T open", "A2 closed"]);
}

#[test]
fn a_stop_that_reaches_a_switch_late_undoes_no_newer_on_of_a_breaker_that_took_it() {
    for late in ["A2", "T"] {
        for (age_ms, closes) in [(10_000, true), (2000, false)] {
            let events = format!(
                r#"1000 kill B1; 2000 automation_off A1 {ALL}; 6000 automation_on A1;
                   12000 automation_off {late} {{"all":true,"age_ms":{age_ms}}}; 20000 fault a3"#
            );
            let story = run(&line(3), &events);
            assert_eq!(story.moves_from(0.0).contains(&"A1 closed"), closes, "{events}: {story:?}");
        }
    }
}

#[test]
fn a_tie_keeps_its_stop_while_its_other_feeder_advises() {
    for advised_ms in [0, 5000] {
        let events = format!(
            r#"{advised_ms} advise_only B1; 1000 kill A1 {{"for_ms":15000}}; 3000 automation_off T {ALL};
               8000 automation_on B1; 12000 fault a2"#
        );
        let story = run(&with(line(4), "A2", "kind", "recloser".into()), &events);
        assert_eq!(story.answers.last().unwrap(), "B1 automation_on: done");
        assert_eq!(story.moves_from(0.0), ["A3 open"], "{events}");
    }
}

#[test]
fn an_older_on_ends_no_stop_that_found_the_feeder_stopped_already() {
    for (before, stopped) in [("automation_off", "A2"), ("automation_off", "T"), ("advise_only", "A3")] {
        let events = format!(
            r#"0 {before} A1; 2000 pause A1 {{"for_ms":6000}}; 5000 automation_off {stopped} {ALL};
               11000 automation_on A1 {{"age_ms":8000}}; 14000 automation_on A1"#
        );
        let story = run(&line(3), &events);
        assert_eq!(story.answers[2..], ["A1 automation_on: held_open", "A1 automation_on: done"], "{events}");
    }
}

#[test]
fn a_switch_with_a_stop_to_tell_still_stops_those_that_return_below_it() {
    for before in ["advise_only", "automation_off"] {
        let away = r#"0 kill A3 {"for_ms":14000}; 0 kill A4 {"for_ms":14000}; 0 kill T {"for_ms":14000}"#;
        let stopped =
            format!("1000 {before} A1; 8000 kill A1 {{\"for_ms\":16000}}; 10000 automation_off A2 {ALL}");
        let story = run(
            &with(line(4), "A2", "kind", "recloser".into()),
            &format!("{away}; {stopped}; 20000 fault a2"),
        );
        assert!(!story.moves_from(0.0).contains(&"T closed"), "{before}");
    }
}

#[test]
fn an_on_is_not_done_while_a_restarted_tie_cannot_hear_its_other_feeder() {
    let on = |restart: &str| {
        run(&line(2), &format!("0 advise_only A1; 2000 kill B1; {restart} 20000 automation_on A1"))
    };
    assert_eq!(on("").answers[1], "A1 automation_on: done");
    let story = on(r#"3000 kill T {"for_ms":500};"#);
    assert_eq!(story.answers[1], "A1 automation_on: unreachable");
    assert!(story.has_said("Outcome unknown") && story.has_said("B1"), "{story:?}");
}

#[test]
fn on_for_all_undoes_only_off_for_all() {
    let (own, fleets) = ("automation_off A1".to_owned(), format!("automation_off A1 {ALL}"));
    for (first, second) in [(&own, &own), (&own, &fleets), (&fleets, &own)] {
        for restart in ["", r#"6000 kill A1 {"disk":"empty","for_ms":500};"#] {
            let events = format!(
                "1000 {first}; 3000 {second}; {restart} 12000 automation_on A1 {ALL}; 15000 fault a1"
            );
            assert_eq!(run(&line(3), &events).moves_from(0.0), ["A2 open"], "{events}");
            let story = run(&line(3), &format!("{events}; 30000 automation_on A1"));
            assert_eq!(story.moves_from(30_000.0), ["T closed"], "{events}");
        }
    }
}

#[test]
fn on_for_all_undoes_off_for_all_after_a_restart_or_a_stop_that_came_from_below() {
    let restart = format!(r#"1000 automation_off A1 {ALL}; 4000 kill A1 {{"disk":"empty","for_ms":500}}"#);
    let from_below = format!(r#"1000 kill A1 {{"for_ms":5000}}; 2000 automation_off A2 {ALL}"#);
    for stop in [restart, from_below] {
        let story = run(&line(3), &format!("{stop}; 12000 fault a1; 20000 automation_on A1 {ALL}"));
        assert_eq!(story.moves_from(20_000.0), ["T closed"], "{stop}");
    }
}
