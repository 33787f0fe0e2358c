use larkspur_core::Healer;
use larkspur_generate::{UtilitySpec, small_grid, utility};
use larkspur_grid::{Grid, Reason};
use larkspur_lab::Fleet;
use larkspur_scenario::{Action, Cause, Ev, Event, Record, Scenario};
use larkspur_study::planning::{Concern, Load, Options, Outcome, study};
use larkspur_study::{OneSided, Switchgear};

const GRID: &str = r#"{
  "sources": [{"id": "North"}, {"id": "South"}],
  "sections": [
    {"id": "=1+1", "load_kw": 900, "customers": 9}, {"id": "n2", "load_kw": 600, "customers": 6},
    {"id": "spur", "load_kw": 50, "customers": 70}, {"id": "s1", "load_kw": 700, "customers": 7},
    {"id": "s2", "load_kw": 3000, "customers": 1}
  ],
  "switches": [
    {"id": "@BN", "ends": ["North", "=1+1"], "kind": "breaker", "normal": "closed", "rating_kw": 4000},
    {"id": "-N1", "ends": ["=1+1", "n2"], "kind": "switch", "normal": "closed"},
    {"id": "N2", "ends": ["=1+1", "spur"], "kind": "switch", "normal": "closed"},
    {"id": "T", "ends": ["n2", "s2"], "kind": "recloser", "normal": "open"},
    {"id": "S1", "ends": ["s1", "s2"], "kind": "switch", "normal": "closed"},
    {"id": "BS", "ends": ["South", "s1"], "kind": "breaker", "normal": "closed", "rating_kw": 5000}
  ]
}"#;

#[test]
fn it_says_what_comes_back_and_why_the_rest_stays_dark() {
    let study = study(&Grid::from_json(GRID).unwrap(), &Options::default()).unwrap();
    assert!(!study.broke_a_promise() && study.warnings.is_empty(), "{study}");
    assert_eq!(study.outcomes.len(), 5);
    let [worst, next] = [&study.outcomes[0], &study.outcomes[1]];
    assert_eq!((worst.section.as_str(), worst.dark), ("=1+1", Load { kw: 50.0, customers: 70 }));
    assert_eq!((worst.restored.kw, worst.best_kw, &worst.closed[..]), (600.0, 600.0, &["T".to_owned()][..]));
    assert!(worst.reasons.iter().eq([&Reason::NoPath]) && worst.restored_ms.unwrap() < 5000.0);
    assert_eq!((next.section.as_str(), next.dark.kw), ("s1", 3000.0));
    assert!(next.reasons.iter().eq([&Reason::NoCapacity]));
}

#[test]
fn a_refusal_names_the_backup_feeder_where_another_switch_is_the_limit() {
    let grid = Grid::from_json(&GRID.replace(r#""id": "S1","#, r#""id": "S1", "rating_kw": 3100,"#)).unwrap();
    let study = study(&grid, &Options::default()).unwrap();
    assert_eq!(study.outcomes[0].why[0], "The best supply is 500 kW short, at S1. It would come through BS.");
}

#[test]
fn no_cell_of_the_csv_is_a_formula() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("faults.csv");
    study(&Grid::from_json(GRID).unwrap(), &Options::default()).unwrap().write_csv(&path).unwrap();
    let rows: Vec<_> = csv::Reader::from_path(&path).unwrap().into_records().map(Result::unwrap).collect();
    assert_eq!(rows[0].iter().take(5).collect::<Vec<_>>(), ["1", "'=1+1", "'@BN", "70", "50"]);
    assert!(rows.iter().flatten().all(|cell| !cell.starts_with(['=', '+', '-', '@'])));
}

#[test]
fn it_warns_of_switchgear_too_slow_for_the_deadline() {
    let grid = Grid::from_json(&GRID.replace(r#""id": "T","#, r#""id": "T", "operate_ms": 4800,"#)).unwrap();
    let study = study(&grid, &Options::default()).unwrap();
    let concerns: Vec<Concern> = study.warnings.iter().map(|warning| warning.concern).collect();
    assert_eq!(concerns, [Concern::RestoreImpossible, Concern::SlowSwitch, Concern::LongRestoration]);
    assert_eq!(study.outcomes[0].restored.kw, 600.0);
}

fn answers(grid: &Grid, whole_grid: bool) -> Vec<(String, f64, f64, usize)> {
    let answer =
        |outcome: Outcome| (outcome.section, outcome.restored.kw, outcome.best_kw, outcome.violations.len());
    // A relay's lags are drawn by its place in the grid, and can decide a race.
    study(grid, &Options { whole_grid, switchgear: Switchgear::Ideal, ..Options::default() })
        .unwrap()
        .outcomes
        .into_iter()
        .map(answer)
        .collect()
}

#[test]
fn the_neighbourhood_gives_the_same_answers_as_the_whole_grid() {
    for grid in (0..60).map(small_grid).chain([utility(&UtilitySpec::new(200, 1)).unwrap()]) {
        assert_eq!(answers(&grid, false), answers(&grid, true), "{}", grid.file().name);
    }
}

#[test]
fn a_shortfall_is_laid_to_an_assumed_rating_only_where_that_rating_keeps_the_load_dark() {
    let rests_on = |tie_kw: u32| {
        let grid = larkspur_grid::Grid::from_json(&format!(
            r#"{{"sources": [{{"id": "N"}}, {{"id": "S"}}],
            "sections": [{{"id": "n1", "load_kw": 100}}, {{"id": "n2", "load_kw": 600}}, {{"id": "s1", "load_kw": 700}}],
            "switches": [
              {{"id": "BN", "ends": ["N", "n1"], "kind": "breaker", "normal": "closed", "rating_kw": 4000, "rating_assumed": true}},
              {{"id": "N1", "ends": ["n1", "n2"], "kind": "switch", "normal": "closed"}},
              {{"id": "T", "ends": ["n2", "s1"], "kind": "switch", "normal": "open", "rating_kw": {tie_kw}}},
              {{"id": "BS", "ends": ["S", "s1"], "kind": "breaker", "normal": "closed", "rating_kw": 1000, "rating_assumed": true}}]}}"#
        ));
        let study = study(&grid.unwrap(), &Options::default()).unwrap();
        let outcome = study.outcomes.iter().find(|outcome| outcome.section == "n1").unwrap();
        assert_eq!(outcome.dark.kw, 600.0);
        (outcome.assumed_ratings.clone(), outcome.assumed_kw, study.to_string().contains("assumed"))
    };
    assert_eq!(rests_on(2000), (vec!["BS".to_owned()], 600.0, true));
    assert_eq!(rests_on(500), (vec![], 0.0, false));
}

#[test]
fn fault_rates_weigh_the_weak_spots() {
    let first_spot = |rate: f64| {
        let rated = GRID
            .replace(r#""customers": 9"#, r#""customers": 9, "faults_per_year": 0.1, "repair_hours": 4"#)
            .replace(r#""customers": 7}"#, &format!(r#""customers": 7, "faults_per_year": {rate}}}"#))
            .replace(
                r#"["North", "=1+1"], "kind": "breaker", "normal": "closed", "rating_kw": 4000"#,
                r#"["North", "=1+1"], "kind": "breaker", "normal": "closed", "rating_kw": 2000"#,
            );
        let summary = study(&Grid::from_json(&rated).unwrap(), &Options::default()).unwrap().to_string();
        let (_, table) = summary.split_once("left dark in a year").expect("the table is there");
        let row = table.lines().find(|line| line.contains("=1+1") || line.contains("s1")).unwrap();
        row.split([' ', '|']).filter(|cell| !cell.is_empty()).collect::<Vec<_>>().join(" ")
    };
    // A fault on the first leaves the spur's 70 customers and 50 kW dark, and one on s1 a single customer.
    assert_eq!(first_spot(1.0), "=1+1 0.100 7.0 28 20");
    assert_eq!(first_spot(8.0), "s1 8.000 8.0");
}

#[test]
fn sensors_on_one_side_only_cost_load_and_break_no_promise() {
    let restored_kw = |one_sided| -> f64 {
        let studies = (0..20)
            .map(|seed| study(&small_grid(seed), &Options { one_sided, ..Options::default() }).unwrap());
        let studies = studies.inspect(|study| assert!(!study.broke_a_promise()));
        studies.flat_map(|study| study.outcomes).map(|outcome| outcome.restored.kw).sum()
    };
    let [both, one] = [None, Some(OneSided::Switches)].map(restored_kw);
    assert!(both / 2.0 < one && one < both, "{one} of {both}");
}

/// Some of these move load that has just come back, to let other load in.
#[test]
fn it_lists_every_move_that_a_trace_shows() {
    for grid in (190..220).map(small_grid) {
        let options = Options { whole_grid: true, ..Options::default() };
        for outcome in study(&grid, &options).unwrap().outcomes {
            let fault = Event::at(0.0, Action::fault(grid.section_index(&outcome.section).unwrap()));
            let (seed, network) = (options.seed, options.network);
            let [skew_ms, stamp_ms] = [Switchgear::SKEW_MS, Switchgear::STAMP_MS].map(|ms| Some(ms.into()));
            let scenario =
                Scenario { seed, network, skew_ms, stamp_ms, events: vec![fault], ..Scenario::quiet(7000.0) };
            let mut records: Vec<Record> = Vec::new();
            Fleet::new(&grid).run::<Healer>(&scenario, &mut records).unwrap();
            let is_commanded =
                |record: &&Record| matches!(record.ev, Ev::Position { cause: Cause::Command, .. });
            let listed = outcome.opened.len() + outcome.closed.len();
            assert_eq!(
                listed,
                records.iter().filter(is_commanded).count(),
                "{}: {outcome:?}",
                grid.file().name
            );
        }
    }
}

#[test]
fn it_names_the_figure_that_refuses_a_tie_and_says_whether_that_was_guessed() {
    let row = |old: &str, new: &str| {
        let study = study(&Grid::from_json(&GRID.replace(old, new)).unwrap(), &Options::default()).unwrap();
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("ties.csv");
        study.write_refusals(&path).unwrap();
        assert!(study.to_string().contains("stop a tie from feeding more"), "{study}");
        let text = std::fs::read_to_string(path).unwrap();
        text.lines().find_map(|line| line.strip_prefix("'=1+1,T,T,n2,600,")).unwrap_or_default().to_owned()
    };
    let tie = |fields: &str| row(r#""id": "T","#, &format!(r#""id": "T", {fields},"#));
    assert_eq!(tie(r#""rating_kw": 600"#), "");
    assert_eq!(tie(r#""rating_kw": 500"#), "rating_kw,T,500,600,false");
    assert_eq!(tie(r#""rating_amps": 20"#), "rating_amps,T,20,27.779,false");
    assert_eq!(tie(r#""one_way": true"#), "one_way,T,,,false");
    assert_eq!(tie(r#""phases": "A""#), "phases,T,,,false");
    assert!(tie(r#""r_ohm": 40"#).starts_with("min_voltage_pu,n2,0.9,0.8"));
    assert_eq!(row("5000}", r#"4000, "rating_assumed": true}"#), "rating_kw,BS,4000,4300,true");
    let guessed = r#""South", "capacity_kw": 4100, "capacity_assumed": true}"#;
    assert_eq!(row(r#""South"}"#, guessed), "capacity_kw,South,4100,4300,true");
}
