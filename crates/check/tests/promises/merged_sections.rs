use crate::script::{Bench, ISOLATED, bench};
use larkspur_check::Excuse;
use larkspur_check::Promise::{Restore, RightVerdicts, TrueAnswers};

/// The fault's current has passed through a, which is left dark.
const BEYOND: &str = "1000 fault c; 1080 trips B; 1110 located W c; 1520 opens W";

/// The manual switch M makes b a part of a, and W leads from one of them to c.
fn merged(exit_part: &str) -> Bench {
    Bench::of("S", "a b c", &format!("B S a; M a b; W {exit_part} c")).set("M", "manual", true)
}

#[test]
fn a_part_that_the_current_missed_excuses_its_section_until_that_is_reported_repaired() {
    merged("a").excuses(Restore, BEYOND, Excuse::UnsensedPart);
    merged("a").breaks(Restore, &format!("{BEYOND}; 8000 repair a"), "still dark");
}

#[test]
fn a_section_is_owed_if_the_current_crossed_every_part_or_the_grid_accepts_hidden_faults() {
    merged("b").breaks(Restore, BEYOND, "still dark");
    merged("a").setting("accept_hidden_faults", true).breaks(Restore, BEYOND, "still dark");
}

#[test]
fn a_report_of_any_part_clears_a_healthy_merged_section_for_that_outage() {
    let (merged, unrepaired) = (|| merged("a").set("M", "manual", false), "has not been repaired");
    let cleared = |before: &str, after: &str| {
        format!("100 kill M; 500 manual switch=M set=true; {before}{BEYOND}; {after}8100 cleared B a")
    };
    merged().keeps(RightVerdicts, &cleared("", "8000 repair b; "));
    merged().breaks(RightVerdicts, &cleared("", ""), unrepaired);
    merged().breaks(RightVerdicts, &cleared("600 repair b; ", ""), unrepaired);
    merged().breaks(RightVerdicts, &cleared("", "7000 fault a; 8000 repair b; "), unrepaired);
}

#[test]
fn a_report_that_was_cleared_before_the_bypass_says_nothing_of_the_other_parts() {
    let merged = || merged("a").set("M", "manual", false);
    let cleared = |heard: &str| {
        format!(
            "{BEYOND}; 3000 repair b; {heard}4000 kill M; 4500 manual switch=M set=true; 8100 cleared B a"
        )
    };
    merged().keeps(RightVerdicts, &cleared(""));
    merged().breaks(RightVerdicts, &cleared("3100 cleared M b; "), "\"a\", which has not been repaired");
}

#[test]
fn so_is_one_that_no_fault_current_entered() {
    bench().set("N2", "manual", true).breaks(Restore, ISOLATED, "still dark");
}

#[test]
fn what_a_hold_darkened_is_judged_on_the_real_switches_if_one_had_moved_before_its_bypass() {
    let bench = || Bench::of("S", "a b c d", "B S a; M a b; W b c; X b d").until(40_000.0);
    let released = |switch: &str| {
        format!(
            "1000 drops M; 2000 trip X; 2000 yields X; 3000 close M; 3500 closes M; 3510 served M close; \
             5000 trip W; 5000 yields W; 6000 kill M; 7000 manual switch=M set=true; \
             30000 release {switch}; 30010 served {switch} release"
        )
    };
    let bypass = serde_json::json!({"at_ms": 7000, "do": "bypass", "switch": "M"});
    let is_blamed = |switch: &str| {
        let report = bench().scheduled(bypass.clone()).judge(&format!("7000 bypass M; {}", released(switch)));
        report.violations.iter().any(|it| it.promise == TrueAnswers && it.sentence.contains("still dark"))
    };
    // X opened in the dark, and W under load.
    assert_eq!(["X", "W"].map(is_blamed), [false, true]);
}

#[test]
fn a_tag_is_inherited_at_a_controllers_first_start_on_the_new_boundary_however_late_that_is() {
    let is_denied = |earlier_start: &str| {
        let script = format!(
            "100 kill N2; 500 bypass N2; 500 manual switch=N2 set=true; {earlier_start}; {ISOLATED}; \
             12000 hot_line T n3 set=true; 12000 recovered T 1; 12500 ready T; \
             15000 refused N1 held_open n2 detail=A~hot-line~tag~hangs~on~n2.~Untag~n2."
        );
        let bypass = serde_json::json!({"at_ms": 500, "do": "bypass", "switch": "N2"});
        bench()
            .scheduled(bypass)
            .judge(&script)
            .violations
            .iter()
            .any(|it| it.sentence.contains("as held_open"))
    };
    assert_eq!(["", "600 recovered T 1; 700 ready T"].map(is_denied), [false, true]);
}

#[test]
fn an_inherited_tag_excuses_restore_only_if_it_was_hung_within_10_s_of_the_bypass() {
    let is_owed = |hung_ms: u32| {
        let script = format!(
            "0 kill T for_ms=50; 90 ready T; 100 kill N2; 500 bypass N2; 500 manual switch=N2 set=true; \
             500 provisioned section=n3 differs=true; 600 provisioned section=n3 differs=false; \
             {hung_ms} hot_line T n3 set=true; {hung_ms} recovered T 1; {hung_ms}.5 ready T; \
             15000 fault n1; 15080 trips BN; 15110 located BN n1; 15520 opens N1"
        );
        let bypass = serde_json::json!({"at_ms": 500, "do": "bypass", "switch": "N2"});
        let report = bench().until(30_000.0).scheduled(bypass).judge(&script);
        report.violations.iter().any(|it| it.promise == Restore && it.sentence.contains("still dark"))
    };
    assert_eq!([2000, 12_000].map(is_owed), [false, true]);
}

#[test]
fn an_open_manual_switch_excuses_naming_a_tag_on_its_feeder_only_while_that_tag_hangs() {
    let is_denied = |latches: &str| {
        let script = format!(
            "100 kill M; 500 bypass M; 500 manual switch=M set=true; 1000 drops M; {latches}; \
             15000 fault z1; 15080 trips BZ; 15110 located BZ z1; 15520 opens Z; \
             16000 refused Z held_open z2 detail=A~hot-line~tag~hangs~on~c.~Untag~c."
        );
        let bypass = serde_json::json!({"at_ms": 500, "do": "bypass", "switch": "M"});
        let bench = Bench::of("S R", "a b c z1 z2", "B S a; M a b; W b c; BZ R z1; Z z1 z2");
        let report = bench.scheduled(bypass).judge(&script);
        report.violations.iter().any(|it| it.sentence.contains("as held_open"))
    };
    let hung = "12000 hot_line W c set=true";
    let lifted = format!("{hung}; 13000 hot_line W c set=false");
    assert_eq!([hung, "", &lifted, "12000 hot_line W b set=true"].map(is_denied), [false, true, true, true]);
}
