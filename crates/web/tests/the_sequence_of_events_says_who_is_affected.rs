mod common;

use serde_json::{Value, json};

/// The report's data for these records, a millisecond apart, on two feeders of three sections.
fn run(records: impl IntoIterator<Item = Value>) -> Value {
    let timed = |(mut record, t): (Value, u32)| {
        record["t"] = t.into();
        record
    };
    let trace: Vec<Value> = records.into_iter().zip(1..).map(timed).collect();
    common::report_of(&common::grid(&common::row_of_feeders(2, 3)), &trace).run()
}

fn lines(run: &Value) -> Vec<&str> {
    run["lines"].as_array().unwrap().iter().map(|line| line["text"].as_str().unwrap()).collect()
}

fn states(run: &Value, state: &str) -> Vec<bool> {
    let changes = run["changes"].as_array().unwrap().iter().filter(|change| change["state"] == state);
    changes.map(|change| change["on"] == true).collect()
}

fn moved(switch: &str, to: &str, cause: &str) -> Value {
    json!({"ev": "position", "switch": switch, "to": to, "cause": cause})
}

#[test]
fn a_move_names_the_sections_that_it_cuts_off_or_restores() {
    let run = run([
        moved("B0", "open", "trip"),
        moved("S0.1", "open", "command"),
        moved("T0", "closed", "command"),
        json!({"ev": "event", "do": "source_off", "source": "bus0"}),
        moved("B0", "closed", "command"),
    ]);
    assert_eq!(
        lines(&run),
        [
            "B0 trips, cutting off 0.0, 0.1 and 0.2 (30 kW)",
            "S0.1 opens",
            "T0 closes, restoring 0.1 and 0.2 (20 kW)",
            "Source bus0 loses supply",
            "B0 closes"
        ]
    );
}

#[test]
fn a_refusal_is_an_echo_only_for_the_same_section_reason_and_outage() {
    let refused = |by, section| json!({"ev": "refused", "by": by, "sections": [section], "reason": "busy", "detail": "Wait."});
    let (trip, close) = (moved("B0", "open", "trip"), moved("B0", "closed", "command"));
    let run = run([
        trip.clone(),
        refused("T0", "0.2"),
        refused("S0.2", "0.2"),
        refused("S0.2", "0.1"),
        close,
        trip,
        refused("T0", "0.2"),
    ]);
    let told: Vec<_> = lines(&run).into_iter().filter(|line| line.contains("leaves")).collect();
    assert_eq!(
        told,
        ["T0 leaves 0.2 dark: Wait.", "S0.2 leaves 0.1 dark: Wait.", "T0 leaves 0.2 dark: Wait."]
    );
    assert_eq!(states(&run, "refused"), [true, true, false, false, true]);
}

#[test]
fn a_section_is_tagged_until_its_last_tag_is_lifted() {
    let tag = |switch, set| json!({"ev": "hot_line", "switch": switch, "section": "0.1", "set": set});
    let run = run([tag("S0.1", true), tag("S0.2", true), tag("S0.1", false), tag("S0.2", false)]);
    assert_eq!(lines(&run)[2], "The tag on 0.1 at S0.1 is lifted, but it is still tagged at S0.2");
    assert_eq!(states(&run, "tagged"), [true, true, true, false]);
}

#[test]
fn a_temporary_fault_goes_with_a_reclose_and_stays_after_a_lockout() {
    let fault = json!({"ev": "event", "do": "fault", "section": "0.1", "trips": 2});
    let trip = moved("B0", "open", "trip");
    for (cause, shown) in [("reclose", &[true, false][..]), ("command", &[true])] {
        let closes = [cause, "reclose"].map(|cause| moved("B0", "closed", cause));
        let trace =
            [fault.clone()].into_iter().chain(closes.into_iter().flat_map(|close| [trip.clone(), close]));
        assert_eq!(states(&run(trace), "faulted"), shown);
    }
}

#[test]
fn a_trip_uses_up_no_fault_that_drew_no_current() {
    let fault = |section| json!({"ev": "event", "do": "fault", "section": section, "trips": 1});
    let run =
        run([fault("0.0"), fault("0.2"), moved("B0", "open", "trip"), moved("B0", "closed", "reclose")]);
    assert!(lines(&run)[3].ends_with("(30 kW). The fault on 0.0 is gone"), "{:?}", lines(&run));
    assert_eq!(states(&run, "faulted"), [true, true, false]);
}

#[test]
fn a_temporary_fault_does_not_end_a_permanent_one() {
    let run = run([
        json!({"ev": "event", "do": "fault", "section": "0.1"}),
        json!({"ev": "event", "do": "fault", "section": "0.1", "trips": 1}),
        moved("B0", "open", "trip"),
        moved("B0", "closed", "reclose"),
    ]);
    assert_eq!(states(&run, "faulted"), [true, true]);
}

#[test]
fn a_move_tells_the_load_that_is_really_drawn() {
    let run = run([
        json!({"ev": "event", "do": "load", "section": "0.2", "kw": 500}),
        moved("S0.1", "open", "command"),
    ]);
    assert_eq!(lines(&run)[1], "S0.1 opens, cutting off 0.1 and 0.2 (510 kW)");
}

#[test]
fn a_refusal_is_forgotten_when_the_source_returns() {
    let off = |ev| json!({"ev": ev, "do": "source_off", "source": "bus0", "for_ms": 2});
    let refused = json!({"ev": "refused", "by": "B0", "sections": ["0.0"], "reason": "no_path", "detail": "It is off."});
    assert_eq!(states(&run([off("event"), refused, off("end")]), "refused"), [true, false]);
}

#[test]
fn a_tag_is_unconfirmed_until_its_order_is_done() {
    let hung = json!({"ev": "hot_line", "switch": "S0.1", "section": "0.1", "set": true});
    let served = json!({"ev": "served", "by": "S0.1", "do": "tag", "section": "0.1"});
    assert_eq!(states(&run([hung, served]), "unconfirmed"), [true, false]);
}
