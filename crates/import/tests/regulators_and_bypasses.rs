mod common;

use common::{Imported, assert_near, assert_refused, by_default, circuit};
use larkspur_import::Options;

/// It holds 1 p.u. at `c`.
const REGULATOR: &str = "New Transformer.r buses=[b c] kvs=[10 10] kvas=[9000 9000] xhl=0.001 %loadloss=0;
    New RegControl.r transformer=r winding=2 vreg=120 band=0 ptratio=48.1125";

/// 5 MW through 1 ohm leaves 0.947 p.u. at `b`.
fn sagging(more: &str) -> String {
    format!(
        "switch B sub a; line l a a2 390; switch S1 a2 b; {REGULATOR}; switch S2 c d; load d 5000; {more}"
    )
}

fn voltage_pu(imported: &Imported, section: &str) -> f64 {
    imported.grid.normal_branch(imported.grid.section_index(section).unwrap()).voltage_pu
}

#[test]
fn a_line_regulator_holds_its_target_as_far_as_its_taps_go() {
    let beyond = |more| voltage_pu(&by_default(&sagging(more)).unwrap(), "d");
    assert_near(beyond(""), 1.0, 1e-4);
    assert_near(beyond("Transformer.r.maxtap=1.02"), 0.9472 * 1.02, 1e-4);
    assert_near(beyond("Set controlmode=off"), 0.9472, 1e-4);
    assert_near(beyond("RegControl.r.band=2.4"), 0.99, 1e-4);
}

#[test]
fn a_reversible_regulator_that_is_normally_fed_backwards_holds_its_first_winding() {
    for (band, pu) in [(0.0, 1.02), (2.4, 1.01)] {
        let control = format!("Edit RegControl.r reversible=yes revvreg=122.4 revband={band}");
        let turned = sagging(&control).replace("[b c]", "[c b]");
        assert_near(voltage_pu(&by_default(&turned).unwrap(), "d"), pu, 1e-4);
    }
}

#[test]
fn no_switch_feeds_a_regulator_backwards_unless_the_user_allows_it() {
    let ties = sagging(
        "switch C sub e; line m e f 390; load f 50; RegControl.r.reversible=yes; switch before b f; open line.before;
        switch behind f c; open line.behind; switch beyond d f; open line.beyond",
    );
    let grid = by_default(&ties).unwrap();
    assert_eq!(
        ["S2", "behind", "before", "beyond"].map(|id| grid.switch(id).one_way),
        [true, true, false, false]
    );
    assert_eq!(grid.switch("behind").ends, ["b", "e"]);
    let allowed = reversing(&format!("{ties}; load b 400; load c 400"));
    assert!(allowed.grid.switches().iter().all(|switch| !switch.one_way));
}

fn reversing(parts: &str) -> Imported {
    circuit(parts, &Options { reverse: vec!["R".into()], ..Options::default() }).unwrap()
}

/// With a tie that would feed the regulator from `c`.
fn tied(more: &str) -> String {
    sagging(&format!("switch C sub f; load f 50; switch T d f; open line.T; {more}"))
}

#[test]
fn a_regulator_changes_direction_only_if_the_load_that_stays_on_each_side_turns_it_round() {
    let on_one_phase = "New Load.b phases=1 bus1=b.1 kv=5.77 kw=900 pf=1";
    for (more, is_barred) in [
        ("RegControl.r.reversible=yes; load b 400; load c 400", false),
        ("RegControl.r.reversible=yes; load b 40; load c 400", true),
        ("RegControl.r.reversible=yes; load b 400; load c 40", true),
        ("RegControl.r.reversible=yes; load a 4000; load c 400", true),
        ("Edit RegControl.r reversible=yes revthreshold=10; load b 40; load c 40", false),
        (&format!("RegControl.r.reversible=yes; {on_one_phase}; load c 400"), true),
        ("load b 400; load c 400", true),
        ("Disable RegControl.r", false),
    ] {
        let imported = reversing(&tied(more));
        assert_eq!(imported.switch("S2").one_way, is_barred, "{more}");
        assert_eq!(imported.report.to_string().contains("turn them round"), is_barred, "{more}");
    }
}

#[test]
fn a_regulator_that_is_normally_fed_backwards_is_fed_forwards_only_with_load_to_turn_it() {
    for (loads, is_barred) in [("load b 400; load c 400", false), ("load b 40; load c 400", true)] {
        let turned = tied(&format!("RegControl.r.reversible=yes; {loads}")).replace("[b c]", "[c b]");
        assert_eq!(by_default(&turned).unwrap().switch("S2").one_way, is_barred, "{loads}");
    }
}

#[test]
fn a_regulator_that_does_not_notice_its_normal_direction_is_at_its_worst_tap() {
    for control in ["Edit RegControl.r reversible=yes revthreshold=6000", ""] {
        let turned = sagging(control).replace("[b c]", "[c b]");
        assert_near(voltage_pu(&by_default(&turned).unwrap(), "d"), 0.9472 / 1.1, 1e-4);
    }
}

#[test]
fn a_tie_with_a_regulator_behind_each_end_is_left_out() {
    let other = REGULATOR.replace(".r ", ".q ").replace("=r ", "=q ").replace("[b c]", "[e f]");
    let grid =
        by_default(&sagging(&format!("switch C sub e; {other}; load f 50; switch T c f; open line.T")))
            .unwrap();
    assert_eq!(grid.report.totals.ties, 0);
    grid.noted("backwards either way", "T");
}

#[test]
fn a_winding_that_is_not_for_its_feeders_voltage_lowers_what_is_beyond_it() {
    let parts = "switch B sub a; New Transformer.t buses=[a b] kvs=[10.5 4] kvas=[9000 9000] xhl=0.001; switch S b c; load c 1";
    assert_near(voltage_pu(&by_default(parts).unwrap(), "c"), 10.0 / 10.5, 1e-4);
}

#[test]
fn an_open_switch_round_a_breaker_recloser_or_regulator_gets_no_controller() {
    let bay = "switch in sub x; switch B x y; switch out y a; line l a b 300; load b 100; switch by sub a";
    let transfer_bus =
        "switch B sub a; line l a b 300; load b 100; switch by sub t; switch u t a; open line.u";
    let recloser =
        "switch B sub s; line l s a 300; switch R a b; New Recloser.R Line.R; load b 100; switch by a b";
    for parts in [bay, transfer_bus, recloser, &sagging("switch by a2 d")] {
        let grid = by_default(&format!("{parts}; open line.by")).unwrap();
        assert_eq!(grid.report.totals.ties, 0, "{parts}");
        grid.noted("bypass", "by");
    }
    let named = circuit(bay, &Options { ties: vec!["by".into()], ..Options::default() }).unwrap();
    assert_eq!(named.report.totals.ties, 1);
}

#[test]
fn an_open_switch_from_a_substation_to_the_far_end_of_a_line_is_a_backup() {
    let grid = by_default("switch B sub a; line l a b 300; load b 100; switch T sub b; open line.T").unwrap();
    assert_eq!(grid.report.totals.ties, 1);
    grid.noted("taken as breakers", "T");
}

#[test]
fn a_tap_limit_is_that_of_the_winding_that_is_regulated() {
    let limited = sagging("Edit Transformer.r wdg=2 maxtap=1.02 wdg=1 maxtap=1.1");
    assert_near(voltage_pu(&by_default(&limited).unwrap(), "d"), 0.9472 * 1.02, 1e-4);
}

#[test]
fn taps_that_are_frozen_after_a_solve_stay_where_it_left_them() {
    let frozen = |more: &str| by_default(&sagging(&format!("RegControl.r.vreg=110; Solve; {more}")));
    for more in
        ["Set controlmode=off", "Disable RegControl.r; Solve", "BatchEdit RegControl..* maxtapchange=0"]
    {
        assert_near(voltage_pu(&frozen(more).unwrap(), "d"), 110.0 / 120.0, 1e-4);
    }
    assert_near(
        voltage_pu(&frozen("Set controlmode=off; Transformer.r.taps=[1 1]").unwrap(), "d"),
        0.9472,
        1e-4,
    );
    assert_refused(frozen("Set controlmode=off; Set loadmult=2"), "a.dss:12", "solved and frozen");
}

#[test]
fn a_regulator_on_one_phase_boosts_no_other() {
    let bank = "New Transformer.r phases=1 buses=[a.1 b.1] kvs=[5.7735 5.7735] kvas=[3000 3000] xhl=0.001;
        New RegControl.r transformer=r winding=2 vreg=126 band=0 ptratio=48.1125;
        New Line.jumpers phases=2 bus1=a.2.3 bus2=b.2.3 r1=1e-4 r0=1e-4 x1=0 x0=0";
    let imported = by_default(&format!("switch B sub a; {bank}; switch S b d; load d 100")).unwrap();
    assert_near(voltage_pu(&imported, "d"), 1.0, 1e-4);
}

/// 10 ohms beyond the regulator, a tie leads to 300 kW, and then to 1,000 more.
fn with_a_far_tie(more: &str) -> String {
    sagging(&format!(
        "line far d e 390; Edit Line.far length=10; switch T e f; open line.T;
        switch C sub g; load g 1000; switch S g f; load f 300; {more}"
    ))
}

#[test]
fn a_tie_beyond_a_regulator_takes_only_what_fits_at_the_set_point() {
    // From 1 p.u., 900 kW through 10 ohms leave 0.9.
    let parts = with_a_far_tie("Load.d.kw=10; load a2 5000");
    let imported = by_default(&parts).unwrap();
    assert_near(imported.switch("T").rating_kw.unwrap(), 850.0, 50.0);
    imported.noted("at its set point", "T: 8");
    let fixed = by_default(&format!("{parts}; Set controlmode=off")).unwrap();
    assert!(fixed.switch("T").rating_kw.unwrap() > 5000.0);
}

#[test]
fn two_ties_beyond_a_regulator_share_what_fits() {
    let imported =
        by_default(&with_a_far_tie("Load.d.kw=10; switch U e g; open line.U; Load.g.kw=300")).unwrap();
    let both_kw: f64 = ["T", "U"].iter().map(|id| imported.switch(id).rating_kw.unwrap()).sum();
    assert!((600.0..=900.0).contains(&both_kw), "{both_kw}");
}

#[test]
fn a_tie_that_can_take_little_from_beyond_a_regulator_still_backs_that_side_up() {
    let imported = by_default(&with_a_far_tie("Load.f.kw=1000")).unwrap();
    let tie = imported.switch("T");
    assert!(tie.one_way && tie.ends == ["f", "d"] && tie.rating_kw.unwrap() > 5000.0, "{tie:?}");
}

#[test]
fn a_tie_that_feeds_a_regulator_backwards_takes_only_what_fits_at_its_reverse_set_point() {
    let tie_kw = |volts: u32| {
        let more =
            format!("Edit RegControl.r reversible=yes revvreg={volts} revband=0; load b 400; load c 400");
        let imported = reversing(&tied(&format!("{more}; Load.d.kw=10; load a 2000; Edit Line.l length=4")));
        imported.switch("T").rating_kw.unwrap_or(f64::INFINITY)
    };
    // 810 kW lie before the line, and 2,000 beyond it. They lose 0.09 p.u. in it.
    assert!((810.0..2810.0).contains(&tie_kw(116)), "{}", tie_kw(116));
    assert!(tie_kw(123) > 2810.0, "{}", tie_kw(123));
}
