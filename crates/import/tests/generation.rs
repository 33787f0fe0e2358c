//! What generators, solar plants and stores bring besides their kW, and what their export may cross.

mod common;

use common::{Imported, assert_near, by_default};

/// What a line of 100 A carries at 10 kV and 0.9 p.u.
const THIN_KVA: f64 = 1558.9;
const NORTH: &str = "switch BN sub n1; line north n1 n0 900; load n0 100; switch N1 n0 n2; load n2 100";

/// The tie `T` joins `n2` to the bus `end` of the backup.
fn tied(backup: &str, unit: &str) -> Imported {
    let (class, settings) = unit.split_once(' ').unwrap();
    let unit = format!("New {class}.unit bus1=n2 kv=10 {settings}");
    by_default(&format!("{NORTH}; switch BS sub s1; {backup}; switch T n2 end; Open Line.T 1; {unit}"))
        .unwrap()
}

/// The most that `n2` can export through all these switches.
fn most_export_kw(model: &Imported, way: &[&str]) -> f64 {
    let tie = model.switch("T");
    let ratings = way.iter().filter_map(|id| model.switch(id).export_limit(10.0)).map(|(kw, _)| kw);
    if tie.one_way && tie.ends[1] != "n2" { 0.0 } else { ratings.fold(f64::INFINITY, f64::min) }
}

#[test]
fn the_kvar_that_a_unit_can_absorb_are_load() {
    const CURVE: &str = "New XYCurve.c npts=2 xarray=(.9 1.1) yarray=(.4 -.4)";
    let controlled = |control: &str| format!("PVSystem pmpp=100 kva=200; {CURVE}; New {control}");
    for (unit, kvar) in [
        ("Generator kw=0 kvar=-300", 300.0),
        ("Generator kw=100 pf=-.8", 75.0),
        ("Generator kw=100 pf=.8", 0.0),
        ("Generator kw=100 kvar=30 pf=-.8", 75.0),
        ("Generator kw=100 kvar=-30; Edit Generator.unit kw=400", 120.0),
        ("Generator kw=0 pf=-.8 kva=500", 300.0),
        ("Generator kw=40 kvar=-30 kva=500", 300.0),
        ("Generator kw=0 kvar=-30 kva=500", 30.0),
        ("Generator kw=100 pf=1 model=3 minkvar=-70 maxkvar=90", 70.0),
        ("Load kw=-100 kvar=40", 40.0),
        ("PVSystem pmpp=100 kva=200 pf=-.8", 75.0),
        ("PVSystem pmpp=100 kva=200 kvar=-500", 200.0),
        ("PVSystem pmpp=100 kva=200 kvar=-150 kvarmaxabs=20", 20.0),
        ("PVSystem pmpp=100 kva=200 kvar=-50 pf=1", 0.0),
        ("Storage kwrated=100 kva=200 pf=-.8", 75.0),
        ("Storage kwrated=100 kva=200 kvar=-50", 50.0),
        (&controlled("InvControl.c mode=voltvar vvc_curve1=c"), 80.0),
        (&controlled("InvControl.c mode=voltwatt voltwatt_curve=c"), 0.0),
        (&controlled("ExpControl.c"), 88.0),
    ] {
        let model = tied("line south s1 end 900; load end 100", unit);
        assert!((model.section("n2").load_kvar - kvar).abs() < 1e-3, "{unit}: {}", model.report);
        if kvar > 0.0 {
            model.noted("can absorb kvar", "unit");
        }
    }
}

#[test]
fn a_rating_lets_through_only_the_export_whose_kva_fit() {
    for (unit, factor) in [
        ("Generator kw=2000 pf=1", 1.0),
        ("Generator kw=1400 pf=.8", 0.8),
        ("Generator kw=2000 pf=-.8", 0.8),
        ("PVSystem pmpp=1400 kva=1750 pf=.8", 0.8),
        ("Storage kwrated=1400 kva=1750 pf=.8", 0.8),
        ("Load kw=-1400 kvar=-1050", 0.8),
    ] {
        let model = tied("line south s1 end 100; load end 100", unit);
        let kw = most_export_kw(&model, &["T", "BS"]);
        assert!(
            kw > THIN_KVA * factor - 1.0 && kw < model.section("n2").der_kw.min(THIN_KVA),
            "{unit}: {kw}"
        );
    }
}

#[test]
fn export_shares_a_line_with_capacitors_that_no_load_uses_up() {
    let unit = "Generator kw=2000 pf=1; New Capacitor.c bus1=end kv=10 kvar=900";
    let model = tied("line south s1 end 100; load end 100", unit);
    assert!(most_export_kw(&model, &["T", "BS"]).hypot(900.0) <= THIN_KVA);
}

#[test]
fn load_beside_a_thin_line_takes_up_no_export() {
    let trunk = "line exit s1 town 900; load town 3000; line thin town end 100; load end 1200";
    for backup in [trunk.into(), format!("{trunk}; switch S town spur; load spur 50")] {
        let model = tied(&backup, "Generator kw=2500 pf=1");
        assert!(most_export_kw(&model, &["T", "BS"]) <= THIN_KVA, "{backup}");
    }
    assert_near(most_export_kw(&tied(trunk, "Generator kw=2500 pf=1"), &["T", "BS"]), THIN_KVA, 1.0);
    // Generation that can't fill the line costs the tie nothing.
    assert_near(tied(trunk, "Generator kw=1500 pf=1").switch("T").rating_kw.unwrap(), THIN_KVA + 1200.0, 1.0);
}

#[test]
fn a_rating_that_was_raised_for_export_lets_no_more_load_through() {
    let backup = "line thin s1 end 100; load end 100; New Generator.big bus1=end kv=10 kw=4000 pf=1";
    let model = tied(backup, "Load kw=2500 pf=1");
    assert!(!model.can_feed("T", "N1"), "{}", model.report);
}

#[test]
fn a_multiplier_lowers_no_generators_output() {
    for (multiplier, kw) in [(0.0, 400.0), (0.5, 400.0), (2.0, 800.0)] {
        let model =
            tied("line south s1 end 900", &format!("Generator kw=400 pf=1; Set genmult={multiplier}"));
        assert_eq!(model.section("n2").der_kw, kw);
    }
}

#[test]
fn a_rating_of_nothing_keeps_out_a_section_that_has_only_kvar() {
    for kvar in [-1900, 1900] {
        let model = tied("line thin s1 end 100", &format!("Generator kw=0 kvar={kvar}; Disable Load.n2"));
        assert!(!model.can_feed("T", "N1"), "{}", model.report);
    }
}

#[test]
fn kvar_that_a_rating_keeps_out_of_reach_do_not_lower_it() {
    let bank =
        "Generator kw=1400 pf=1; switch F n2 far; load far 2000; New Capacitor.c bus1=far kv=10 kvar=1200";
    let model = tied("line south s1 end 100; load end 100", bank);
    assert!(most_export_kw(&model, &["T", "BS"]) > THIN_KVA - 1.0, "{}", model.report);
}

#[test]
fn a_line_that_export_overloads_at_any_voltage_does_not_make_its_section_read_low() {
    let reading_pu = |kw: u32| {
        let backup = format!(
            "line south s1 end 900; load end 100; line thin end farm 100; New Generator.farm bus1=farm kv=10 kw={kw} pf=1"
        );
        let grid = tied(&backup, "Generator kw=0 pf=1").grid;
        grid.normal_branch(grid.section_index("s1").unwrap()).voltage_pu
    };
    assert!(reading_pu(1700) < 0.92 && reading_pu(2500) > 0.98, "{} {}", reading_pu(1700), reading_pu(2500));
}
