//! Every expected figure is worked out from the sketch.
//!
//! North -BN- n1 -N1- n2 -N2- n3 -T(open)- s1 -BS- South, with a spur off n1. Crews switch in 60 minutes, and repair in 240.

use larkspur_grid::{ColdLoad, Grid};
use larkspur_study::planning::{Options, study};
use larkspur_study::worth::{Assumptions, Change, Worth};

const GRID: &str = r#"{
  "sources": [{"id": "North"}, {"id": "South"}],
  "sections": [
    {"id": "n1", "load_kw": 100, "customers": 100, "faults_per_year": 1, "repair_hours": 4},
    {"id": "n2", "load_kw": 200, "customers": 200, "faults_per_year": 0.5, "repair_hours": 4},
    {"id": "n3", "load_kw": 400, "customers": 400},
    {"id": "=spur", "load_kw": 50, "customers": 50}, {"id": "s1", "load_kw": 250, "customers": 250}
  ],
  "switches": [
    {"id": "BN", "ends": ["North", "n1"], "kind": "breaker", "normal": "closed", "rating_kw": 4000},
    {"id": "N1", "ends": ["n1", "n2"], "kind": "switch", "normal": "closed"},
    {"id": "N2", "ends": ["n2", "n3"], "kind": "switch", "normal": "closed"},
    {"id": "P", "ends": ["n1", "=spur"], "kind": "switch", "normal": "closed"},
    {"id": "T", "ends": ["n3", "s1"], "kind": "switch", "normal": "open"},
    {"id": "BS", "ends": ["South", "s1"], "kind": "breaker", "normal": "closed", "rating_kw": 4000}
  ]
}"#;
const AN_HOUR: Assumptions =
    Assumptions { switching_minutes: 60.0, faults_per_year: None, repair_hours: None };

fn with(switch: &str, field: &str) -> String {
    GRID.replace(&format!(r#""id": "{switch}","#), &format!(r#""id": "{switch}", {field},"#))
}

fn weigh<T>(grid: &str, assumptions: Assumptions, read: impl FnOnce(Worth) -> T) -> Option<T> {
    let (grid, options) = (Grid::from_json(grid).unwrap(), Options::default());
    let study = study(&grid, &options).unwrap();
    Worth::new(&grid, &options, &study, assumptions).unwrap().map(read)
}

/// Sustained interruptions, their minutes, and momentary ones: without automation, and with it.
fn counts(grid: &str, assumptions: Assumptions) -> [[f64; 3]; 2] {
    let year = weigh(grid, assumptions, |worth| worth.whole_year()).unwrap();
    assert_eq!(year.customers, 1000.0);
    [year.without, year.with].map(|it| it.interruptions).map(|it| [it.sustained, it.minutes, it.momentary])
}

#[test]
fn those_whom_the_controllers_bring_back_wait_for_no_crew() {
    // n1: 150 wait for the repair, and 600 can be switched. n2, half as often: 200 and 550.
    assert_eq!(counts(GRID, AN_HOUR), [[1125.0, 112_500.0, 0.0], [250.0, 60_000.0, 875.0]]);
}

#[test]
fn each_shot_of_a_recloser_is_a_momentary_interruption() {
    assert_eq!(
        counts(&with("BN", r#""reclose_ms": [500, 2000]"#), AN_HOUR)[1],
        [250.0, 60_000.0, 3.0 * 875.0]
    );
}

#[test]
fn crews_use_the_manual_switches_that_controllers_cannot() {
    // A fault on n2 now takes n3's 400 with it, but only until a crew has opened N2.
    let expected = [[1125.0, 112_500.0, 0.0], [450.0, 72_000.0, 675.0]];
    assert_eq!(counts(&with("N2", r#""manual": true"#), AN_HOUR), expected);
}

#[test]
fn load_that_comes_back_as_the_rest_warms_up_waits_only_for_that() {
    // After a fault on n1, South has room for n2 only once n3 is warm.
    let warming = |for_ms: u32| {
        let cold = format!(r#""cold_load": {{"after_ms": 0, "factor": 2, "for_ms": {for_ms}}}, "sources""#);
        GRID.replace(r#""sources""#, &cold).replace("4000}\n  ]", "1200}]")
    };
    assert_eq!(counts(&warming(8000), AN_HOUR), counts(GRID, AN_HOUR));
    let [without, with] = counts(&warming(600_000), AN_HOUR);
    assert_eq!([with[0], with[2]], [250.0 + 200.0, 875.0 - 200.0]);
    for (minutes, if_warm) in [(with[1], 60_000.0), (without[1], 112_500.0)] {
        assert!((10.0..10.1).contains(&((minutes - if_warm) / 200.0)), "{minutes}");
    }
    let study = study(&Grid::from_json(&warming(8000)).unwrap(), &Options::default()).unwrap();
    let outcome = study.outcomes.iter().find(|it| it.section == "n1").unwrap();
    assert_eq!((&outcome.dark_sections[..], outcome.restored.kw), (&["=spur".to_owned()][..], 600.0));
    assert!(outcome.best_kw >= 600.0 && outcome.violations.is_empty(), "{outcome:?}");
}

#[test]
fn load_that_goes_cold_while_it_waits_for_the_rest_to_warm_up_stays_dark() {
    let is_n2_dark = |after_ms: f64| {
        let cold = r#""cold_load": {"after_ms": 0, "factor": 2, "for_ms": 600000}, "sources""#;
        let text = GRID.replace(r#""sources""#, cold).replace("4000}\n  ]", "1200}]");
        let mut file = Grid::from_json(&text).unwrap().into_file();
        let cold = file.cold_load.map(|cold| ColdLoad { after_ms, factor: 4.0, ..cold });
        let n2 = file.sections.iter_mut().find(|section| section.id == "n2").unwrap();
        (n2.cold_load, n2.load_kw) = (cold, 500.0);
        let study = study(&Grid::new(file).unwrap(), &Options::default()).unwrap();
        study.outcomes.iter().find(|it| it.section == "n1").unwrap().dark_sections.contains(&"n2".to_owned())
    };
    assert_eq!([300_000.0, 900_000.0].map(is_n2_dark), [true, false]);
}

#[test]
fn nobody_waits_for_switching_that_is_slower_than_the_repair() {
    let slow = Assumptions { switching_minutes: 999.0, ..AN_HOUR };
    assert_eq!(counts(GRID, slow)[0], [1125.0, 1125.0 * 240.0, 0.0]);
}

#[test]
fn the_assumed_figures_stand_in_only_where_a_section_has_none() {
    let assumed = Assumptions { faults_per_year: Some(2.0), repair_hours: Some(1.0), ..AN_HOUR };
    assert_eq!(counts(GRID, assumed)[1][1], 60_000.0 + 2.0 * 700.0 * 60.0);
    assert!(weigh(&GRID.replace(r#", "repair_hours": 4"#, ""), AN_HOUR, |_| ()).is_none());
    assert!(weigh(GRID, AN_HOUR, |worth| worth.to_string()).unwrap().contains("never to fail: 3 in all"));
}

#[test]
fn candidates_are_ranked_by_the_minutes_that_each_saves() {
    let found = weigh(&with("T", r#""manual": true"#), AN_HOUR, |worth| worth.candidates().unwrap()).unwrap();
    let ranked: Vec<_> = found.ranked.iter().map(|it| (it.change, &*it.place, it.customer_minutes)).collect();
    let expected = [
        (Change::Automate, "T", 600.0 * 60.0 + 0.5 * 400.0 * 60.0),
        (Change::Tie, "n3", 48_000.0),
        (Change::Tie, "n2", 600.0 * 60.0),
        (Change::Tie, "=spur", 50.0 * 240.0),
        (Change::Split, "n1", 0.5 * 50.0 * 240.0),
        (Change::Split, "n2", 0.25 * 100.0 * 240.0),
    ];
    assert_eq!(ranked, expected);
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("candidates.csv");
    found.write_csv(&path).unwrap();
    assert!(std::fs::read_to_string(path).unwrap().contains("4,tie,'=spur,BN,estimate,12000,50,200"));
}

#[test]
fn automating_a_switch_saves_what_a_study_of_the_changed_grid_shows() {
    let manual = with("N2", r#""manual": true"#);
    let found = weigh(&manual, AN_HOUR, |worth| worth.candidates().unwrap()).unwrap();
    let saved = found.ranked.iter().find(|it| it.change == Change::Automate).unwrap().customer_minutes;
    assert_eq!(saved, counts(&manual, AN_HOUR)[1][1] - counts(GRID, AN_HOUR)[1][1]);
}

fn minutes_saved(grid: &str, change: Change, place: &str) -> f64 {
    let found = weigh(grid, AN_HOUR, |worth| worth.candidates().unwrap()).unwrap();
    found
        .ranked
        .iter()
        .find(|it| it.change == change && it.place == place)
        .map_or(0.0, |it| it.customer_minutes)
}

#[test]
fn a_tie_is_credited_only_with_what_its_phases_and_the_regulators_let_it_feed() {
    let untied = with("T", r#""manual": true"#);
    let one_phase = untied.replace(r#""id": "n3","#, r#""id": "n3", "phases": "B","#);
    for grid in [one_phase, untied.replace(r#""id": "N2","#, r#""id": "N2", "one_way": true,"#)] {
        assert_eq!(minutes_saved(&grid, Change::Tie, "n3"), 1.5 * 400.0 * 60.0);
        assert_eq!(minutes_saved(&grid, Change::Tie, "n2"), 400.0 * 60.0 + 200.0 * 240.0);
    }
}

#[test]
fn a_split_counts_on_no_backup_that_lacks_its_phases() {
    let one_phase = with("n3", r#""phases": "B""#);
    assert_eq!(
        minutes_saved(&one_phase, Change::Split, "n2"),
        minutes_saved(GRID, Change::Split, "n2") / 2.0
    );
}

#[test]
fn a_merged_section_that_may_hide_a_fault_stays_dark_and_no_tie_helps_it() {
    let grid = with("P", r#""manual": true"#);
    let outcomes = study(&Grid::from_json(&grid).unwrap(), &Options::default()).unwrap().outcomes;
    assert_eq!(outcomes.iter().find(|it| it.section == "n2").unwrap().dark_sections, ["n1"]);
    assert_eq!(minutes_saved(&grid, Change::Tie, "n1"), 0.0);
    // A spur that is only cut off by it does gain.
    let spur = grid
        .replace(r#"["n2", "n3"]"#, r#"["n1", "n3"]"#)
        .replace(r#""id": "T","#, r#""id": "T", "manual": true,"#);
    assert_eq!(minutes_saved(&spur, Change::Tie, "n3"), 1.5 * 400.0 * 60.0);
}

#[test]
fn a_tie_is_credited_only_with_what_the_ratings_on_the_way_let_through() {
    // n3 now draws 100 kW, and n2's 200 would cross N2 backwards.
    let rated = |kw: u32| {
        with("N2", &format!(r#""rating_kw": {kw}"#))
            .replace(r#""load_kw": 400"#, r#""load_kw": 100"#)
            .replace(r#""id": "T","#, r#""id": "T", "manual": true,"#)
    };
    for (kw, saved) in [(199, 1.5 * 400.0 * 60.0), (201, 48_000.0)] {
        assert_eq!(minutes_saved(&rated(kw), Change::Automate, "T"), saved);
        assert_eq!(minutes_saved(&rated(kw), Change::Tie, "n3"), saved);
    }
    assert_eq!(minutes_saved(&rated(199), Change::Tie, "n2"), 400.0 * 60.0 + 200.0 * 240.0);
}

#[test]
fn a_split_counts_on_no_backup_whose_switches_cannot_carry_the_far_half() {
    // T would carry n3's 400 kW, and half of n2's 200.
    let saved = |kw: u32| minutes_saved(&with("T", &format!(r#""rating_kw": {kw}"#)), Change::Split, "n2");
    assert_eq!([saved(499), saved(501)], [0.25 * 100.0 * 240.0, 0.5 * 100.0 * 240.0]);
}

#[test]
fn a_split_counts_on_no_tie_whose_other_end_the_fault_leaves_dark() {
    let saved = |ends: &str| minutes_saved(&GRID.replace(r#"["n3", "s1"]"#, ends), Change::Split, "n1");
    assert_eq!([saved(r#"["n3", "n1"]"#), saved(r#"["s1", "n1"]"#)], [0.5 * 50.0 * 240.0, 50.0 * 240.0]);
}
