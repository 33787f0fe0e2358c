use larkspur_grid::bypassing::{Findings, Objection};
use larkspur_grid::{Grid, Position};

const GRID: &str = r#"{
  "sources": [{"id": "North"}, {"id": "South"}],
  "sections": [{"id": "a2", "load_kw": 200, "priority": 1}, {"id": "a1", "load_kw": 100}, {"id": "a3", "load_kw": 50},
               {"id": "spur", "load_kw": 30}, {"id": "b", "load_kw": 10}],
  "switches": [
    {"id": "BA", "ends": ["North", "a1"], "kind": "breaker", "normal": "closed", "rating_kw": 900},
    {"id": "M", "ends": ["a2", "a1"], "kind": "switch", "normal": "closed", "rating_kw": 500},
    {"id": "R", "ends": ["a2", "a3"], "kind": "recloser", "normal": "closed"},
    {"id": "S", "ends": ["a2", "spur"], "kind": "switch", "normal": "closed"},
    {"id": "T", "ends": ["a3", "b"], "kind": "switch", "normal": "open"},
    {"id": "U", "ends": ["a3", "spur"], "kind": "switch", "normal": "open", "manual": true},
    {"id": "BB", "ends": ["South", "b"], "kind": "breaker", "normal": "closed", "rating_kw": 900}]}"#;

fn grid() -> Grid {
    Grid::from_json(GRID).unwrap()
}

#[test]
fn a_closed_one_joins_its_sections_and_its_rating_moves_towards_the_ties() {
    let folded = grid().with_manual(&["M"], true).unwrap();
    let ids: Vec<&str> = folded.switches().iter().map(|switch| &*switch.id).collect();
    assert_eq!(ids, ["BA", "R", "S", "T", "BB"]);
    let merged = &folded.sections()[folded.section_holding("a2").unwrap()];
    assert_eq!((&*merged.id, merged.load_kw, merged.priority), ("a1", 300.0, 1));
    assert_eq!([1, 2].map(|switch| folded.switches()[switch].rating_kw), [Some(500.0 - 200.0 - 30.0), None]);
}

#[test]
fn the_file_keeps_them_so_that_a_bypass_can_be_undone() {
    let saved = grid().with_manual(&["M"], true).unwrap().file().to_json();
    let back = Grid::from_json(&saved).unwrap().with_manual(&["M"], false).unwrap();
    assert_eq!((back.file(), back.slices()), (grid().file(), grid().slices()));
}

#[test]
fn a_breaker_is_never_manual_and_no_switch_may_lie_inside_one_section() {
    let refusal = |grid: Grid, ids: &[&str]| grid.with_manual(ids, true).unwrap_err().to_string();
    assert!(refusal(grid(), &["BA"]).ends_with(r#"("BA"): a breaker can't be manual"#));
    let with_tie = grid().with_manual(&["U"], false).unwrap();
    assert!(refusal(with_tie, &["R", "S"]).contains(r#"("U"): closed manual switches join its two ends"#));
}

#[test]
fn a_bypass_needs_silence_and_either_evidence_or_a_crew() {
    let grid = grid();
    let judge = |id, found: &Findings| found.allow_bypass(&grid.switches()[grid.switch_index(id).unwrap()]);
    let calm =
        Findings { position: Some(Position::Closed), is_live_on_both_sides: true, ..Findings::default() };
    let by_crew = Findings { is_made_safe: true, ..Findings::default() };
    let open = Some(Position::Open);
    assert_eq!(judge("M", &calm), Ok(()));
    assert_eq!(judge("M", &Findings { is_heard: true, ..by_crew }), Err(Objection::IsHeard));
    assert_eq!(judge("M", &Findings { position: None, ..calm }), Err(Objection::PositionUnknown));
    assert_eq!(judge("M", &Findings { position: open, ..by_crew }), Err(Objection::IsOffNormal));
    assert_eq!(judge("M", &Findings { is_live_on_both_sides: false, ..calm }), Err(Objection::IsNotLive));
    assert_eq!(judge("R", &calm), Err(Objection::StillTrips));
    assert_eq!(judge("T", &Findings { position: open, ..calm }), Err(Objection::MayClose));
    assert_eq!(judge("BA", &by_crew), Err(Objection::IsBreaker));
    assert_eq!(["M", "R", "T"].map(|id| judge(id, &by_crew)), [Ok(()), Ok(()), Ok(())]);
}

#[test]
fn the_bypasses_that_are_due_come_in_order_of_what_they_win_back() {
    let grid = grid();
    let due = grid.bypasses_due(|switch| ["BA", "S", "T"].contains(&&*grid.switches()[switch].id));
    let told = Vec::from_iter(due.iter().map(|it| (&*it.switch, it.needs_crew, it.kw, it.sections_above)));
    assert_eq!(told, [("S", false, 280.0, 1), ("T", true, 50.0, 2)]);
}

/// Each section's voltage and the breaker's flow, fed from the north and then through the tie.
fn fed_each_way(grid: &Grid) -> [([f64; 4], f64); 2] {
    [("BA", "T"), ("BB", "BA")].map(|(breaker, open)| {
        let flow =
            grid.flow(grid.switch_index(breaker).unwrap(), |it| grid.switches()[it].id != open).unwrap();
        let voltage = |id| {
            flow.branches.iter().find(|it| Some(it.section) == grid.section_holding(id)).unwrap().voltage_pu
        };
        (["a1", "a2", "a3", "spur"].map(voltage), flow.kw())
    })
}

/// The ratios are those of BA, M, R and S.
fn with_lines(ratios: [f64; 4], ohms: [f64; 4]) -> Grid {
    let mut file = grid().file().clone();
    file.min_voltage_pu = 0.5;
    for ((switch, ratio), ohm) in file.switches.iter_mut().zip(ratios).zip(ohms) {
        (switch.ratio, switch.r_ohm, switch.x_ohm) = (ratio, ohm, ohm);
    }
    Grid::new(file).unwrap()
}

#[test]
fn a_ratio_moves_to_the_switches_round_the_merged_section() {
    let folded = with_lines([1.0, 0.8, 1.0, 1.0], [0.0; 4]).with_manual(&["M"], true).unwrap();
    assert_eq!(fed_each_way(&folded).map(|it| it.0), [[1.0, 1.0, 1.25, 1.25], [0.8, 0.8, 1.0, 1.0]]);
}

#[test]
fn whatever_the_ratios_no_voltage_reads_too_high_and_no_flow_too_low() {
    for (taps, lines) in (0..81).flat_map(|taps| (0..16).map(move |lines| (taps, lines))) {
        let ratios = [1, 3, 9, 27].map(|place| [0.9, 1.0, 1.1][taps / place % 3]);
        let real = with_lines(ratios, [1, 2, 4, 8].map(|place| [0.0, 5.0][lines / place % 2]));
        for manual in [&["M"][..], &["S"], &["R"], &["M", "S"], &["M", "R", "S"]] {
            let folded = real.with_manual(manual, true).unwrap();
            for (real, folded) in fed_each_way(&real).into_iter().zip(fed_each_way(&folded)) {
                let is_safe = real.0.iter().zip(folded.0).all(|(real, folded)| folded < real + 1e-7);
                assert!(
                    is_safe && folded.1 > real.1 - 1e-4,
                    "{manual:?} {ratios:?} {lines}: {real:?} {folded:?}"
                );
            }
        }
    }
}

/// Each feeder has a capacitor before its switch. Only the weak one needs that for its floor.
fn with_capacitors(is_manual: bool) -> Grid {
    let feeder = |id: &str, x_ohm: f64| {
        let sections = format!(
            r#"{{"id": "{id}1", "load_kw": 900, "load_kvar": -1500}}, {{"id": "{id}2", "load_kw": 600, "load_kvar": 1500}}"#
        );
        let switches = format!(
            r#"{{"id": "B{id}", "ends": ["North", "{id}1"], "kind": "breaker", "normal": "closed", "rating_kw": 4000, "r_ohm": 2, "x_ohm": {x_ohm}}},
               {{"id": "M{id}", "ends": ["{id}1", "{id}2"], "kind": "switch", "normal": "closed", "x_ohm": 0.01, "manual": {is_manual}}}"#
        );
        [sections, switches]
    };
    let (weak, strong) = (feeder("weak", 8.0), feeder("strong", 1.0));
    let [sections, switches] = [0, 1].map(|it| format!("{}, {}", weak[it], strong[it]));
    let sources = r#"{"id": "North", "kv": 12.47, "voltage_pu": 1.0}"#;
    let text = format!(
        r#"{{"min_voltage_pu": 0.9, "sources": [{sources}], "sections": [{sections}], "switches": [{switches}]}}"#
    );
    Grid::from_json(&text).unwrap()
}

#[test]
fn a_grid_that_needs_a_capacitors_credit_opens_and_no_other_section_gets_any() {
    let kvar = Vec::from_iter(with_capacitors(true).sections().iter().map(|section| section.load_kvar));
    assert_eq!(kvar, [0.0, 1500.0]);
}

#[test]
fn such_a_grid_is_not_fit_to_provision_and_the_error_names_the_section() {
    let error = with_capacitors(true).check_capacitors().unwrap_err().to_string();
    assert!(error.contains(r#"section "weak1""#) && error.contains("its floor is 0.9"), "{error}");
    with_capacitors(true).with_manual(&["Mweak"], false).unwrap().check_capacitors().unwrap();
}

#[test]
fn only_the_bypass_that_would_need_a_capacitors_credit_is_refused() {
    let refusal = with_capacitors(false).with_manual(&["Mweak"], true).unwrap_err();
    assert!(refusal.to_string().contains("its floor is 0.9"), "{refusal}");
    let inherited = with_capacitors(true).with_manual(&["Mstrong"], false).unwrap();
    inherited.with_manual(&["Mstrong"], true).unwrap();
    inherited.with_manual(&["Mweak"], false).unwrap();
}

/// It carries 503.4 kW at 0.993 p.u. Its losses would take it to 504 kW at 0.919 p.u.
#[test]
fn a_manual_switch_that_its_losses_nearly_fill_raises_its_section_s_floor() {
    let floor_pu = |rating_kw: f64| {
        let grid = larkspur_grid::Grid::from_json(&format!(
            r#"{{"sources": [{{"id": "N"}}], "sections": [{{"id": "a", "load_kw": 1}}, {{"id": "b", "load_kw": 500}}],
            "switches": [{{"id": "B", "ends": ["N", "a"], "kind": "breaker", "normal": "closed", "rating_kw": 900}},
            {{"id": "M", "ends": ["a", "b"], "kind": "switch", "normal": "closed", "manual": true, "r_ohm": 2.1,
              "rating_kw": {rating_kw}}}]}}"#
        ));
        grid.unwrap().floor_pu(0)
    };
    assert_eq!(floor_pu(505.0), 0.9);
    assert!((0.919..0.93).contains(&floor_pu(504.0)), "{}", floor_pu(504.0));
}
