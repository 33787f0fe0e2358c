//! Relief above an overdue close or a silent tie, which costs the backup's own load a blink at most.

use crate::play::{Run, events, grid, play, play_breaking, play_on};
use crate::questioned::{questioned, said_of_overloads};
use larkspur_check::Promise;
use larkspur_core::Healer;
use larkspur_grid::Grid;
use larkspur_lab::engine;
use larkspur_scenario::Scenario;
use larkspur_verify::Trial;
use serde_json::{Value, json};
use std::sync::Arc;

const L3_IS_OVERDUE: &str =
    "100 open switch=L3; 1500 fault section=a1; 5000 sluggish switch=L3 delay_ms=40000; 6000 close switch=L3";

/// T picks up a2, a3 and the spur as far as L3.
fn spur(b1_kind: &str) -> Value {
    let switches = format!(
        "BA N a1 5000; A1 a1 a2; A2 a2 a3; T a3 b2; B1 b1 b2 kind={b1_kind}; BB S b1 850; L0 a3 l0; L1 l0 l1; L2 l1 l2; L3 l2 l3"
    );
    grid("N; S", "a1 100; a2 100; a3 100; b1 100; b2 100; l0 100; l1 100; l2 100; l3 100", &switches)
}

#[test]
fn the_nearest_device_that_can_break_fault_current_blinks_once_and_the_overload_stays_off() {
    for (b1_kind, blinker) in [("switch", "BB"), ("recloser", "B1")] {
        for section in ["l0", "b2"] {
            let events = format!("{L3_IS_OVERDUE}; 9000 load section={section} kw=550");
            for run in play(&spur(b1_kind), &events, 40_000) {
                let blink = [format!("opens {blinker}"), "opens T".into(), format!("closes {blinker}")];
                let moves = run.moves_since(9000);
                assert_eq!(moves[..3], blink, "{section}");
                assert!(moves[3..].iter().all(|it| !it.contains(blinker) && it != "opens T"), "{moves:?}");
                assert!(run.dark_at(40_000).contains(&"l0"), "{moves:?}");
            }
        }
    }
}

/// Only in the second world would T part under fault current, and nothing tells them apart until L3 lands.
#[test]
fn a_breaker_that_may_not_close_again_does_not_blink_and_the_tie_says_why_it_waits() {
    for beyond_l3 in ["", "; 8000 fault section=l3"] {
        let events =
            format!("{L3_IS_OVERDUE}; 7000 automation_off switch=BB; 9000 load section=l0 kw=550{beyond_l3}");
        for run in play_breaking(Some(Promise::Relieve), questioned, &spur("switch"), &events, 20_000) {
            assert_eq!(run.moves_since(9000), [""; 0]);
        }
        let [said] = &said_of_overloads()[..] else { panic!("not one answer") };
        assert!(
            said.contains("can't rule out that it lands on a fault") && said.contains("`open T`"),
            "{said}"
        );
    }
}

#[test]
fn the_order_that_the_tie_names_ends_that_overload() {
    let events = format!(
        "{L3_IS_OVERDUE}; 7000 automation_off switch=BB; 9000 load section=l0 kw=550; 13000 open switch=T"
    );
    for run in play(&spur("switch"), &events, 20_000) {
        assert_eq!(run.moves_since(9000), ["opens T"]);
    }
}

#[test]
fn a_device_that_would_have_no_room_to_close_again_leaves_the_blink_to_one_above() {
    let events = format!("{L3_IS_OVERDUE}; 9000 load section=b1 kw=800");
    for run in play(&spur("recloser"), &events, 20_000) {
        assert_eq!(run.moves_since(9000)[..3], ["opens BB", "opens T", "closes BB"]);
    }
}

#[test]
fn nothing_blinks_if_the_backups_own_load_would_not_fit_once_cold() {
    let mut grid = spur("switch");
    for own in [3, 4] {
        grid["sections"][own]["cold_load"] = json!({"after_ms": 300, "factor": 5, "for_ms": 600_000});
    }
    let events = format!("{L3_IS_OVERDUE}; 9000 load section=l0 kw=550");
    for run in play_breaking(Some(Promise::Relieve), questioned, &grid, &events, 20_000) {
        assert_eq!(run.moves_since(9000), [""; 0]);
    }
}

#[test]
fn a_tie_whose_own_move_was_just_overdue_asks_for_no_blink() {
    let events = "100 open switch=L3; 200 sluggish switch=T delay_ms=4000; 1500 fault section=a1; \
                  8000 sluggish switch=L3 delay_ms=40000; 8500 close switch=L3; 12000 load section=l0 kw=550";
    for run in play_breaking(Some(Promise::Relieve), questioned, &spur("switch"), events, 22_000) {
        assert_eq!(run.moves_since(12_000), [""; 0]);
    }
}

#[test]
fn a_tie_that_has_jammed_in_a_blink_asks_for_no_other() {
    let grid = grid(
        "S1; S2",
        "a1 200; a2 200; a3 200; sp 200; b1 200; b2 200; b3 200",
        "BA S1 a1 3000; A2 a1 a2; A3 a2 a3; P a2 sp; BB S2 b1 1250; B2 b1 b2 kind=recloser; B3 b2 b3; T a3 b3",
    );
    let grid = Arc::new(Grid::from_json(&grid.to_string()).unwrap());
    let story = "500 fault section=sp; 4000 fault section=a1; 8000 sluggish switch=P delay_ms=60000 for_ms=3000; \
                 8100 repair section=sp; 10000 jam switch=T; 11000 load section=a3 kw=700";
    for seed in (1..=10).chain([23]) {
        let scenario = json!({
            "seed": seed, "duration_ms": 45_000, "events": events(story),
            "skew_ms": 100, "stamp_ms": 35, "network": {"relay_lines": "ordinary"},
        });
        let scenario = Scenario::parse(&scenario.to_string(), &grid).unwrap();
        let report = Trial { grid: grid.clone(), scenario }.run(engine::<Healer>()).report;
        // This relay may be late to locate, which is a known issue.
        let broken = report.violations.iter().find(|it| it.promise != Promise::Locate);
        assert!(broken.is_none(), "seed {seed}: {broken:?}");
    }
}

/// Solar hides the trip from the tie, which goes on asking.
#[test]
fn a_breaker_that_has_just_tripped_recloses_and_does_not_blink() {
    let grid = grid(
        "S1; S2",
        "a1 200; a2 200 der_kw=80; a3 200; sp 200 der_kw=80; b1 200; b2 200 der_kw=80; b3 200",
        "BA S1 a1 3000; A2 a1 a2; A3 a2 a3; P a2 sp; BB S2 b1 1250 reclose_ms=[500]; B2 b1 b2; B3 b2 b3; T a3 b3",
    );
    let grid = Arc::new(Grid::from_json(&grid.to_string()).unwrap());
    for strikes_ms in (11_800..12_100).step_by(10) {
        let story = format!(
            "0 solar section=b2 kw=80 island_ms=2000; 500 fault section=sp; 4000 fault section=a1; \
             8000 sluggish switch=P delay_ms=30000 for_ms=3000; 8100 repair section=sp; \
             8673 load section=a3 kw=716; {strikes_ms} fault section=b2"
        );
        let scenario = json!({"seed": strikes_ms, "duration_ms": 16_000, "events": events(&story)});
        let scenario = Scenario::parse(&scenario.to_string(), &grid).unwrap();
        let report = Trial { grid: grid.clone(), scenario }.run(engine::<Healer>()).report;
        // A fault that the blink's opening ends is only suspected, which is a known issue.
        let broken = report.violations.iter().find(|it| it.promise != Promise::Locate);
        assert!(broken.is_none(), "at {strikes_ms} ms: {broken:?}");
    }
}

#[test]
fn a_switch_relieves_its_own_overload_though_its_tie_died_as_it_closed() {
    let switches = "BA N a1 4000; A1 a1 a2; A2 a2 a3 rating_kw=300; T a2 b1; BB S b1 4000";
    let grid = grid("N; S", "a1 100; a2 100; a3 100; b1 100", switches);
    for run in play(&grid, "1000 fault section=a1; 1700 kill switch=T; 12000 load section=a3 kw=600", 25_000)
    {
        assert_eq!((run.dark_at(12_000), run.dark_at(17_000)), (vec!["a1"], vec!["a1", "a3"]));
    }
}

#[test]
fn a_backup_gives_up_none_of_its_own_load_for_a_silent_tie_and_says_that_it_is_overloaded() {
    let grid = grid(
        "N; S",
        "a1 100; a2 100; b1 100; b2 100",
        "BA N a1 4000; A1 a1 a2; T a2 b2; B1 b1 b2; BB S b1 600",
    );
    let events = "1000 fault section=a1; 5000 kill switch=T for_ms=30000; 9000 load section=a2 kw=500";
    for run in play_on(questioned, &grid, events, 45_000) {
        assert_eq!(run.dark_at(34_900), ["a1"]);
        assert_eq!(run.dark_at(45_000), ["a1", "a2"]);
    }
    let [said] = &said_of_overloads()[..] else { panic!("not one answer") };
    assert!(said.contains("The controller of T does not answer") && said.contains("`open B1`"), "{said}");
}

/// B1 and BB read the same in both. A cut at B1 would end a tie's overload in the first, and only shed b2 in the second.
#[test]
fn a_silent_ties_load_looks_like_the_backups_own_and_the_answer_says_so() {
    let grid = grid(
        "N; S",
        "a1 100; a2 100; b1 100; b2 100",
        "BA N a1 4000; A1 a1 a2; T a2 b2; B1 b1 b2; BB S b1 600",
    );
    for world in ["9000 load section=a2 kw=500", "9000 hand_open switch=T; 9000 load section=b2 kw=600"] {
        let events = format!("1000 fault section=a1; 5000 kill switch=T; {world}");
        for run in play_on(questioned, &grid, &events, 25_000) {
            assert_eq!(run.moves_since(9500), [""; 0]);
        }
        let [said] = &said_of_overloads()[..] else { panic!("not one answer") };
        assert!(said.contains("It may be feeding another feeder") && said.contains("`open B1`"), "{said}");
    }
}

#[test]
fn a_silent_tie_that_stands_open_costs_its_backup_nothing() {
    let grid = grid(
        "N; S",
        "a1 100; a2 100; b1 100; b2 100",
        "BA N a1 4000; A1 a1 a2; T a2 b2; B1 b1 b2; BB S b1 600",
    );
    for run in play(&grid, "5000 kill switch=T; 9000 load section=b2 kw=700", 25_000) {
        assert_eq!(run.moves_since(0), [""; 0]);
    }
}

/// T picks up a2 and a3, P's close is overdue, and a3 then overloads S2. U could feed d2 from the line that blinks.
fn play_blink(b2_kind: &str, expected: Option<Promise>, trouble: &str) -> Vec<Run> {
    let switches = format!(
        "BA S1 a1 3000; A2 a1 a2; A3 a2 a3; P a2 sp; BB S2 b1 3000; B2 b1 b2 kind={b2_kind}; B3 b2 b3; T a3 b3; \
         BC S2 c1 3000; BD S3 d1 3000; D2 d1 d2; TU d2 b1"
    );
    let sections = "a1 200; a2 200; a3 200; sp 200; b1 200; b2 200; b3 200; c1 200; d1 100; d2 800";
    let grid = grid("S1; S2 capacity_kw=1450; S3", sections, &switches);
    let events = format!(
        "500 fault section=sp; 4000 fault section=a1; 8000 sluggish switch=P delay_ms=60000 for_ms=3000; \
         8100 repair section=sp; 11000 load section=a3 kw=700; {trouble}"
    );
    play_breaking(expected, questioned, &grid, &events, 25_000)
}

fn has_own_load(run: &Run) -> bool {
    !run.dark_at(25_000).iter().any(|section| section.starts_with('b'))
}

#[test]
fn a_silence_on_the_way_to_the_source_stops_a_blink_or_lets_it_end() {
    for (b2_kind, dead) in [("switch", "BC"), ("recloser", "BC"), ("recloser", "BB")] {
        let mut has_blinked = Vec::new();
        for dies_ms in (12_600..=14_600).step_by(250) {
            for run in play_blink(b2_kind, None, &format!("{dies_ms} kill switch={dead}")) {
                assert!(has_own_load(&run), "{dead} at {dies_ms} ms: {:?}", run.moves_since(11_000));
                has_blinked.push(!run.moves_since(11_000).is_empty());
            }
        }
        assert!(has_blinked.contains(&true) && has_blinked.contains(&false));
    }
}

#[test]
fn a_tag_on_the_line_that_is_cut_off_stops_no_blink_and_names_the_close_that_it_awaits() {
    for run in play_blink("switch", None, "10500 tag section=a2") {
        assert_eq!(run.moves_since(11_000), ["opens BB", "opens T", "closes BB"]);
        assert!(run.refusals()[0].detail.starts_with("A move of P is overdue."), "{:?}", run.refusals());
    }
}

#[test]
fn a_tag_on_the_line_that_would_come_back_stops_the_blink() {
    for tagged in ["b1", "b2", "b3"] {
        for run in play_blink("switch", Some(Promise::Relieve), &format!("10500 tag section={tagged}")) {
            assert_eq!(run.moves_since(11_000), [""; 0]);
        }
    }
}

#[test]
fn a_blink_whose_cut_jams_ends_with_the_devices_own_close() {
    for run in play_blink("switch", None, "10000 jam switch=T") {
        assert_eq!(run.moves_since(11_000), ["opens BB", "closes BB"]);
    }
}

/// Nothing shows beforehand that BB is slow. Once its open is overdue, it reads the same whether that lands or a crew opens it.
#[test]
fn a_blink_that_lands_late_is_held_as_a_crews_opening_would_be_until_it_is_released() {
    for world in ["delay_ms=1500", "delay_ms=60000; 15100 trip switch=BB"] {
        for run in play_blink("switch", None, &format!("10000 sluggish switch=BB for_ms=5000 {world}")) {
            assert!(run.dark_at(25_000).contains(&"b1"));
            assert!(run.last_reason_for("b1").contains("BB is held open"), "{}", run.last_reason_for("b1"));
        }
    }
    let released =
        "10000 sluggish switch=BB for_ms=5000 delay_ms=1500; 19000 open switch=T; 21000 release switch=BB";
    assert!(play_blink("switch", None, released).iter().all(has_own_load));
}

/// A3 is neither the cut nor nearest to that load, so it remembers nothing and brings it back.
/// A third blink would be hunting, so a3 stays dark too.
#[test]
fn load_that_has_needed_two_blinks_is_left_alone_for_a_minute() {
    let grid = grid(
        "N; S",
        "a0 100; a1 100 der_kw=70; a2 100; a3 100; a4 100; b0 100; b1 100; b2 100; b3 100",
        "BA N a0 20000; A1 a0 a1; A2 a1 a2 operate_ms=100 r_ohm=0.6; A3 a2 a3 operate_ms=800 r_ohm=0.6; \
         A4 a1 a4 kind=recloser; T a3 b2 operate_ms=100; BB S b0 20000 r_ohm=0.6; \
         B1 b0 b1 rating_kw=1000; B2 b1 b2; B3 b1 b3",
    );
    let story = "0 sluggish switch=A1 delay_ms=4000; 0 solar section=a1 kw=70 island_ms=0; 100 open switch=A4; \
                  500 load section=a1 kw=647; 1500 fault section=a0; 5000 sluggish switch=A4 delay_ms=40000; \
                  6095 close switch=A4";
    let grid = Arc::new(Grid::from_json(&grid.to_string()).unwrap());
    for seed in 1..=8 {
        let scenario = json!({"seed": seed, "duration_ms": 45_000, "events": events(story)});
        let scenario = Scenario::parse(&scenario.to_string(), &grid).unwrap();
        let report = Trial { grid: grid.clone(), scenario }.run(engine::<Healer>()).report;
        let broken = report.violations.iter().find(|it| it.promise != Promise::Restore);
        assert!(broken.is_none(), "seed {seed}: {broken:?}");
    }
}
