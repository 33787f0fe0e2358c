//! A reason says only what the controllers have a witness for. One that is presumed says so, and names its remedy.

use super::{line, play, run, run_with, with, with_lateral};
use larkspur_check::Promise;
use larkspur_core::Healer;
use larkspur_lab::engine_approving_all;
use larkspur_scenario::Ev;
use larkspur_verify::{Flaw, Trial};
use serde_json::json;
use std::path::Path;

/// All that is said in a known issue's run, and its gravest flaw once the remedies have been played.
/// A change to the wire moves the timing that a bug needs, so it takes the first network seed that shows any flaw.
fn known_issue(name: &str) -> (String, Option<Flaw>) {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../known-issues").join(name);
    let mut trial = Trial::read(&folder.join(Trial::GRID_FILE), &folder.join(Trial::SCENARIO_FILE)).unwrap();
    let mut outcome = trial.run(engine_approving_all::<Healer>());
    for seed in 0..40 {
        if outcome.failure.is_none() {
            trial.scenario.seed = seed;
            outcome = trial.run(engine_approving_all::<Healer>());
        }
    }
    let details = outcome.records.iter().filter_map(|record| match &record.ev {
        Ev::Refused(refusal) => Some(refusal.detail.as_str()),
        _ => None,
    });
    (Vec::from_iter(details).join("\n"), outcome.failure.map(|failure| failure.flaw))
}

#[test]
fn line_that_is_dark_for_a_doubt_is_told_so_and_the_remedy_ends_that() {
    for (name, words) in [
        ("core/a-frozen-switchs-hold-binds-line-that-was-fed-since", "`release W4` ends the doubt"),
        ("core/a-hold-binds-a-side-that-it-never-fed", "`release T2` ends the doubt"),
        ("core/a-member-that-stays-out-of-step-leaves-a-doubt", "`repaired c2` ends the doubt."),
        ("core/a-jammed-cut-keeps-load-that-fits-dark", "Load that was given up for an overload is counted"),
        (
            "restoration/a-bypass-counts-warm-load-as-cold",
            "Cold load is counted wherever a section may have cooled",
        ),
    ] {
        let (said, flaw) = known_issue(name);
        assert!(said.contains(words) && !matches!(flaw, Some(Flaw::Broke(_))), "{name}: {flaw:?}\n{said}");
    }
}

#[test]
fn an_order_that_may_fit_is_told_what_was_counted() {
    for (name, words) in [
        ("orders/the-bound-on-losses-refuses-an-order-that-fits", "counted at the most that they could be"),
        ("orders/a-normalize-is-refused-for-load-that-would-stay-warm", "Cold load is counted"),
    ] {
        let (said, _) = known_issue(name);
        assert!(said.contains(words) && said.contains("though the load may fit"), "{name}: {said}");
    }
}

#[test]
fn an_order_that_a_doubt_has_stopped_is_late_and_its_answer_is_not_false() {
    for (name, words) in [
        ("orders/the-bound-on-losses-refuses-an-order-that-fits", "Only more room ends the doubt."),
        ("orders/a-normalize-is-refused-for-a-healthy-suspect", "Once a crew has patrolled it"),
    ] {
        let (said, flaw) = known_issue(name);
        assert!(said.contains(words), "{name}: {said}");
        assert_eq!(flaw, Some(Flaw::Late(Promise::Operator)), "{name}: {said}");
    }
}

#[test]
fn a_shortfall_of_planned_load_alone_is_told_as_seen() {
    let story = run(&with(line(2), "B1", "rating_kw", 150.into()), "0 fault a1");
    assert_eq!(story.sentences, ["The best supply is 50 kW short, at B1."]);
}

#[test]
fn a_shortfall_names_normalize_once_the_sections_own_feeder_is_sound() {
    let grid = with(with_lateral(line(2), "far", "a2", 2000), "B1", "rating_kw", 500.into());
    let story = run(&grid, "0 fault a1; 15000 repair a1; 30000 normalize A1");
    assert!(
        !story.sentences[0].contains("normalize") && story.has_said("so try `normalize A1`."),
        "{story:?}"
    );
    assert!(story.moves_from(30_000.0).contains(&"FAR closed"), "{story:?}");
}

#[test]
fn every_section_behind_a_pulled_handle_is_told_that_it_must_be_raised() {
    let names_handle =
        |sentence: &String| sentence.contains("A1's lockout handle is down, and must be raised first.");
    let (pulled, tripped) = (run(&line(3), "0 hand_open A1"), run(&line(3), "0 trip A1"));
    assert!(pulled.sentences.len() > 1 && pulled.sentences.iter().all(names_handle), "{pulled:?}");
    assert!(tripped.has_said("A1 is held open") && !tripped.has_said("handle"), "{tripped:?}");
}

#[test]
fn a_doubt_names_the_sensor_that_has_failed_and_the_section_to_patrol() {
    let story = run(&line(3), r#"0 blind A2 {"known":true}; 1000 fault a2"#);
    assert!(story.has_said("The fault sensor of A2 has failed"), "{story:?}");
    assert!(story.has_said("`repaired a1` ends the doubt."), "{story:?}");
}

#[test]
fn a_switch_that_cannot_close_is_told_by_its_own_cause() {
    for (trouble, sentence) in [
        ("jam T", "T did not move when it was commanded."),
        ("local T", "T is in local mode. Put it back in remote at its panel."),
        (
            r#"dead_voltage_sensor T {"section":"b1","known":true}"#,
            "T has a failed voltage sensor on its live side",
        ),
    ] {
        let story = run(&line(3), &format!("0 {trouble}; 1000 fault a1"));
        assert!(
            story.sentences.iter().all(|it| it.starts_with(sentence)) && story.has_said(sentence),
            "{story:?}"
        );
    }
}

#[test]
fn a_close_that_is_overdue_across_a_restart_is_named_and_its_controller_is_not_called_silent() {
    let kills = ["A1", "A2", "A3", "T"].map(|id| format!(r#"9000 kill {id} {{"for_ms":500}}"#)).join(";");
    for restart in ["9000 repair a1", &kills] {
        let overdue = r#"0 open A2; 1000 sluggish A2 {"delay_ms":100000}; 2000 close A2"#;
        let (story, _) = play(json!({"seed": 1}), &line(3), &format!("{overdue}; {restart}; 20000 close T"));
        assert_eq!(story.answers.last().unwrap(), "T close: switch_failed", "{story:?}");
        assert!(story.has_said("A move of A2 is overdue") && !story.has_said("does not answer"), "{story:?}");
    }
}

#[test]
fn a_hold_is_still_named_after_a_close_between_two_dark_sections() {
    let story = run(&line(5), "0 open A4; 1000 open A2; 9000 close A4");
    assert_eq!(story.answers.last().unwrap(), "A4 close: done");
    assert!(story.sentences.iter().all(|sentence| sentence.contains("is held open")), "{story:?}");
}

#[test]
fn a_refusal_for_low_voltage_names_the_tie() {
    let grid = with(with_lateral(line(2), "b2", "b1", 1000), "T", "ends", json!(["a2", "b2"]));
    let mut grid = with(with(grid, "B2", "r_ohm", 5.into()), "T", "r_ohm", 1.into());
    grid["sections"][1]["load_kw"] = 2000.into();
    let story = run(&grid, "0 fault a1");
    let names_tie =
        |it: &String| it.contains("voltage") && (it.contains("through T") || it.contains("from T,"));
    assert!(!story.sentences.is_empty() && story.sentences.iter().all(names_tie), "{story:?}");
}

#[test]
fn an_outage_as_the_tie_of_a_loop_first_starts_leaves_no_section_busy() {
    let grid = with(with_lateral(line(4), "x", "b1", 100), "T", "ends", json!(["a2", "a4"]));
    for fault_ms in (1000..3000).step_by(100) {
        let first_start = r#"1000 kill T {"disk":"empty","for_ms":500}; 1000 new_store T"#;
        let events = format!("{first_start}; {fault_ms} fault a1; 9000 repair a1");
        let (story, failure) = play(json!({"seed": 1, "skew_ms": 0, "stamp_ms": 4}), &grid, &events);
        assert!(failure.is_none(), "{events}: {failure:?} {story:?}");
    }
}

#[test]
fn a_controller_that_has_just_died_is_called_silent_though_no_record_says_so_yet() {
    for ordered_ms in (1000..3000).step_by(250) {
        let events = format!(r#"1000 kill A3 {{"disk":"kept"}}; {ordered_ms} automation_off A1"#);
        let story = run(&line(3), &events);
        assert!(story.sentences[0].starts_with("The controller of A3 does not answer."), "{story:?}");
    }
}

#[test]
fn a_close_just_after_a_trip_is_done_however_late_the_driver_shows_that_trip() {
    for seed in 1..=200 {
        let story = run_with(
            json!({"seed": seed, "skew_ms": 100, "stamp_ms": 4}),
            &line(1),
            "0 trip A1; 30 close A1",
        );
        assert_eq!(story.answers, ["A1 close: done"], "seed {seed}");
    }
}

#[test]
fn a_kill_while_a_stalling_relay_has_yet_to_show_an_isolation_holds_nothing() {
    for (seed, kill_ms) in (1..=4).flat_map(|seed| (1200..3600).step_by(100).map(move |ms| (seed, ms))) {
        let scenario =
            json!({"seed": seed, "skew_ms": 100, "stamp_ms": 4, "network": {"relay_lines": "stalling"}});
        let events = format!(r#"1000 fault a1; {kill_ms} kill A2 {{"disk":"kept","for_ms":100}}"#);
        let (story, failure) = play(scenario, &line(2), &events);
        assert!(!story.has_said("A2 is held open"), "seed {seed}, {events}: {story:?}");
        assert!(failure.is_none_or(|it| !it.contains("has held it")), "seed {seed}, {events}");
    }
}

#[test]
fn a_close_that_an_open_undoes_round_a_start_or_a_slow_disk_is_truly_answered() {
    let troubles = [
        r#"kill A2 {"disk":"kept","for_ms":200}"#,
        r#"disk A2 {"state":"slow","delay_ms":2500,"for_ms":6000}"#,
    ];
    for (trouble, trouble_ms) in
        troubles.into_iter().flat_map(|it| (2600..4000).step_by(100).map(move |ms| (it, ms)))
    {
        for open_ms in [3050, 3300, 3500, 3900] {
            let events = format!("0 open A2; {trouble_ms} {trouble}; 3000 close A2; {open_ms} open A2");
            let (story, failure) = play(json!({"seed": 1}), &line(2), &events);
            assert_eq!(failure, None, "{events}: {story:?}");
        }
    }
}
