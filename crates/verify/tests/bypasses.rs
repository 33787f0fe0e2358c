//! What docs/install.md#bypass-a-dead-controller says of a dead controller that is bypassed.

use larkspur_core::Healer;
use larkspur_grid::{Grid, Kind, Position};
use larkspur_lab::simulate;
use larkspur_scenario::{Ev, Latch, Scenario};
use larkspur_verify::cases;

/// Plays events of the form `at_ms do subject [fields]`, and gives the commands, tags and refused bypasses.
#[track_caller]
fn play(events: &[&str]) -> Vec<String> {
    let event = |text: &&str| {
        let words = Vec::from_iter(text.splitn(4, ' '));
        let subject = if words[2].starts_with(char::is_lowercase) { "section" } else { "switch" };
        let more = words.get(3).map(|fields| format!(", {fields}")).unwrap_or_default();
        let subject = match words[2].split_once('-') {
            Some((a, b)) => format!(r#""between": ["{a}", "{b}"]"#),
            None => format!(r#""{subject}": "{}""#, words[2]),
        };
        format!(r#"{{"at_ms": {}, "do": "{}", {subject}{more}}}"#, words[0], words[1])
    };
    let (grid, events) =
        (cases::named("one-fault").unwrap().trial.grid, Vec::from_iter(events.iter().map(event)));
    let text =
        format!(r#"{{"duration_ms": 45000, "network": {{"loss": 0.05}}, "events": [{}]}}"#, events.join(","));
    let scenario = Scenario::parse(&text, &grid).unwrap();
    let records = simulate::<Healer>(&grid, &scenario).unwrap();
    assert_eq!(larkspur_check::check(&grid, &scenario, &records).violations, []);
    let id = |switch: usize| &grid.switches()[switch].id;
    let told = records.iter().filter_map(|record| match &record.ev {
        &Ev::Command { switch, to: Position::Open } => Some(format!("open {}", id(switch))),
        &Ev::Command { switch, .. } => Some(format!("close {}", id(switch))),
        &Ev::HotLine { switch, set: true, .. } => Some(format!("tag {}", id(switch))),
        Ev::ManualRefused { detail, .. } => Some(detail.to_string()),
        _ => None,
    });
    Vec::from_iter(std::collections::BTreeSet::from_iter(told))
}

#[test]
fn a_bypass_lets_the_tie_restore_what_a_dead_controller_stranded() {
    assert!(!play(&["0 kill A3", "15000 fault a2"]).contains(&"close T".into()));
    let healed = play(&["0 kill A3", "3000 bypass A3", "15000 fault a2"]);
    assert_eq!(healed, ["close BA", "close T", "open A1", "open A2"]);
}

#[test]
fn a_controller_that_wakes_moves_nothing_until_it_is_put_back() {
    for death in ["kill", "pause"].map(|verb| format!(r#"0 {verb} A2 "for_ms": 14000"#)) {
        let woken = play(&[&death, "3000 bypass A2", "30000 fault a3"]);
        assert_eq!(woken, ["close BA", "close T", "open A1", "open A3"]);
        let lifts = [("a2", "A1"), ("a2", "A2"), ("a3", "A2"), ("a3", "A3")].map(|(section, switch)| {
            format!(r#"25000 untag {section} "switch": "{switch}", "unknown_holders": true"#)
        });
        let mut events = vec![&*death, "3000 bypass A2", "18000 unbypass A2", "30000 fault a3"];
        events.extend(lifts.iter().map(String::as_str));
        assert_eq!(
            play(&events),
            ["close BA", "close T", "open A2", "open A3", "tag A1", "tag A2", "tag A3"]
        );
    }
}

#[test]
fn a_bypass_is_refused_where_the_radios_do_not_carry_or_a_crew_has_opened_the_switch() {
    assert!(play(&["0 kill A2", "0 cut A1-A3", "3000 bypass A2"])[0].contains("don't carry"));
    assert!(play(&["0 kill A2", "1000 hand_open A2", "3000 bypass A2"])[0].contains("live on both sides"));
}

#[test]
fn a_dead_controllers_tag_binds_even_if_its_neighbours_have_lost_their_disks() {
    let [a, b] = ["A2", "T"].map(|id| format!(r#"3000 kill {id} "for_ms": 100, "disk": "empty""#));
    let told =
        play(&[r#"0 tag a4 "switch": "A3""#, "2000 kill A3", &a, &b, "9000 bypass A3", "25000 fault a2"]);
    assert!(told.contains(&"tag A2".into()) && !told.contains(&"close T".into()), "{told:?}");
}

#[test]
fn a_tag_for_a_bypassed_controller_hangs_on_the_merged_section() {
    let events = ["0 kill A3", "3000 bypass A3", "15000 tag a4", "25000 fault a2", "20000 untag a4"];
    let told = play(&events[..4]);
    assert!(told.contains(&"tag A2".into()) && !told.contains(&"close T".into()), "{told:?}");
    assert!(play(&events).contains(&"close T".into()));
}

#[test]
fn a_recloser_that_is_told_of_its_bypass_blocks_its_reclosing() {
    let mut file = cases::named("one-fault").unwrap().trial.grid.file().clone();
    let recloser = file.switches.iter().position(|switch| switch.id == "A2").unwrap();
    (file.switches[recloser].kind, file.switches[recloser].reclose_ms) = (Kind::Recloser, vec![500.0]);
    let grid = Grid::new(file).unwrap();
    let text = r#"{"duration_ms": 12000, "events": [{"at_ms": 0, "do": "kill", "switch": "A2", "for_ms": 8000},
        {"at_ms": 3000, "do": "bypass", "switch": "A2", "made_safe": true}]}"#;
    let records = simulate::<Healer>(&grid, &Scenario::parse(text, &grid).unwrap()).unwrap();
    let blocks = records.iter().filter_map(|record| match record.ev {
        Ev::Latch { switch, latch: Latch::RecloseBlock, set } if switch == recloser => Some(set),
        _ => None,
    });
    assert_eq!(Vec::from_iter(blocks), [true]);
}

#[test]
fn a_sensor_beyond_an_open_manual_switch_is_not_simply_called_failed() {
    let alarms = |trouble: &str| {
        let grid = cases::named("one-fault").unwrap().trial.grid;
        let text = format!(
            r#"{{"duration_ms": 25000, "events": [{{"at_ms": 0, "do": "kill", "switch": "A3"}},
            {{"at_ms": 3000, "do": "bypass", "switch": "A3"}}, {{"at_ms": 15000, {trouble}}}]}}"#
        );
        let records = simulate::<Healer>(&grid, &Scenario::parse(&text, &grid).unwrap()).unwrap();
        Vec::from_iter(records.into_iter().filter_map(|record| match record.ev {
            Ev::Sensor(report) => Some(report.detail),
            _ => None,
        }))
    };
    assert_eq!(
        alarms(r#""do": "hand_open", "switch": "A3""#),
        [
            "The voltage sensor of T on a3 has failed, or the line is open on its way there, as at a manual switch."
        ]
    );
    assert_eq!(
        alarms(r#""do": "dead_voltage_sensor", "switch": "T", "section": "a4", "known": true"#),
        ["The voltage sensor of T on a3 has failed."]
    );
}
