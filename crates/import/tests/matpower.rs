mod common;

use common::{assert_near, assert_refused, import, import_text, text};
use larkspur_grid::{Kind, Position};

#[test]
fn the_statements_that_convert_units_are_run_and_named() {
    let case = import("two_feeders.m");
    assert_eq!((case.section("3").load_kw, case.section("3").load_kvar), (600.0, -100.0));
    assert_eq!((case.switch("2-3").r_ohm, case.switch("2-3").x_ohm), (1.0, 0.5));
    assert!(case.noted("change the tables", "mpc.branch").ends_with("two_feeders.m:24)"));
}

#[test]
fn branches_at_the_slack_bus_are_breakers_and_one_out_of_service_is_a_tie() {
    let case = import("two_feeders.m");
    assert_eq!((case.switch("1-2").kind, case.switch("2-3").kind), (Kind::Breaker, Kind::Switch));
    assert_eq!(case.switch("3-5").normal, Position::Open);
    assert_eq!(case.grid.sources()[0].voltage_pu, 1.02);
}

#[test]
fn a_breaker_with_no_rating_gets_one_and_a_half_times_its_flow_with_losses() {
    let case = import("two_feeders.m");
    let flow_kw = case.grid.normal_flow(0).kw();
    assert!(flow_kw > 1500.0);
    assert_near(case.switch("1-2").rating_kw.unwrap(), 1.5 * flow_kw, 0.1);
    // Its own load has a worse power factor than the three together.
    assert_near(case.switch("1-4").rating_kw.unwrap(), 3000.0 * 700.0 / 700_f64.hypot(200.0), 0.1);
    assert_eq!(case.switch("2-3").rating_kw, None);
}

#[test]
fn one_huge_rating_on_every_branch_is_a_placeholder() {
    let script = text("two_feeders.m") + "mpc.branch(:, RATE_A) = 100;";
    assert_eq!(import_text("a.m", &script).unwrap().switch("4-5").rating_kw, None);
}

#[test]
fn a_negative_load_becomes_zero_and_is_named() {
    let case = import("two_feeders.m");
    assert_eq!(case.section("5").load_kw, 0.0);
    assert_near(case.report.totals.negative_kw, -50.0, 1e-9);
    case.noted("negative load", "bus 5");
}

#[test]
fn a_case_given_for_one_phase_is_tripled() {
    let case = import_text("a.m", &text("two_feeders.m").replace("\t10\t", "\t10/sqrt(3)\t")).unwrap();
    assert_eq!(
        (case.grid.sources()[0].kv, case.section("2").load_kw, case.switch("2-3").r_ohm),
        (10.0, 2700.0, 1.0)
    );
}

#[test]
fn a_statement_that_cannot_be_run_stops_the_import() {
    assert_refused(
        import_text("a.m", &(text("two_feeders.m") + "mpc = scale_load(2, mpc);")),
        "a.m:27",
        "scale_load",
    );
    assert_refused(
        import_text("a.m", &(text("two_feeders.m") + "for i = 1:3")),
        "a.m:27",
        "may change the data",
    );
}

#[test]
fn a_bad_row_is_named_by_its_line() {
    assert_refused(
        import_text("a.m", &text("two_feeders.m").replace("700\t200", "700")),
        "a.m:10",
        "12 cells",
    );
    assert_refused(
        import_text("a.m", &text("two_feeders.m").replace("\t4\t5\t", "\t4\t9\t")),
        "a.m:18",
        "no bus 9",
    );
}

#[test]
fn only_statements_that_matlab_would_apply_to_the_case_are_applied() {
    let plain = import("two_feeders.m");
    for more in [
        "return\nmpc.bus(:, 3) = 0;",
        "other.baseMVA = 1;",
        "function x = f\nmpc.baseMVA = 1;",
        "%{\n%{\n%}\nmpc.baseMVA = 1;\n%}",
    ] {
        let case = import_text("two_feeders.m", &(text("two_feeders.m") + more)).unwrap();
        assert_eq!(case.grid.file(), plain.grid.file(), "{more}");
    }
    let renamed = import_text("two_feeders.m", &text("two_feeders.m").replace("mpc", "grid")).unwrap();
    assert_eq!(renamed.grid.file(), plain.grid.file());
}

#[test]
fn rows_and_columns_may_be_ranges() {
    let case =
        import_text("a.m", &(text("two_feeders.m") + "mpc.bus(3:end, PD:QD) = 2 * mpc.bus(3:end, [3:4]);"))
            .unwrap();
    assert_eq!(
        [case.section("2").load_kw, case.section("4").load_kw, case.section("4").load_kvar],
        [900.0, 1400.0, 400.0]
    );
}

#[test]
fn a_double_circuit_is_one_switch_and_a_tap_is_its_ratio() {
    let row = "\t2\t3\t1\t0.5\t0\t0\t0\t0\t0\t0\t1;\n";
    let case = import_text(
        "a.m",
        &(text("two_feeders.m").replace(row, &row.repeat(2)) + "mpc.branch(1, TAP) = 1.25 / 1.2;"),
    )
    .unwrap();
    assert_eq!((case.switch("2-3").r_ohm, case.switch("1-2").ratio), (0.5, 0.96));
}

#[test]
fn a_reference_bus_with_its_generator_off_and_an_isolated_bus_feed_nothing() {
    assert_refused(
        import_text("a.m", &(text("two_feeders.m") + "mpc.gen(1, GEN_STATUS) = 0;")),
        "a.m",
        "no source",
    );
    let case = import_text("a.m", &(text("two_feeders.m") + "mpc.bus(5, BUS_TYPE) = 4; mpc.dcline = [1 2];"))
        .unwrap();
    assert_eq!((case.report.totals.sections, case.report.totals.ties), (3, 0));
    case.noted("not read", "`dcline`");
}

#[test]
fn a_dispatchable_load_draws_all_that_its_limit_allows() {
    for (saved, least_mvar, kvar) in
        [("-0.25 -0.05", 0.0, 400.0), ("-0.25 -0.05", -1.0, 1200.0), ("0 0", -0.2, 400.0)]
    {
        let gens =
            format!("1.02 100 1 10 0; 4 {saved} 0 {least_mvar} 1 100 1 0 -1; 4 0.25 0 1 0 1 100 1 1 0]");
        let case = import_text("a.m", &text("two_feeders.m").replace("1.02 100 1 10 0]", &gens)).unwrap();
        assert_eq!((case.section("4").load_kw, case.section("4").load_kvar), (1700.0, kvar), "{gens}");
        assert_eq!(case.section("4").der_kw, 1000.0);
        case.noted("so they are loads", "the generator at bus 4");
    }
}

#[test]
fn a_supply_keeps_its_limit_unless_the_normal_load_belies_it() {
    let limited = |mw: &str| {
        import_text("a.m", &text("two_feeders.m").replace("100 1 10 0]", &format!("100 1 {mw} 0]")))
    };
    assert_near(limited("3").unwrap().grid.sources()[0].capacity_kw.unwrap(), 2900.0, 100.0);
    assert_eq!(limited("1").unwrap().grid.sources()[0].capacity_kw, None);
}

#[test]
fn a_shunt_that_draws_power_is_a_load_and_a_capacitor_is_off() {
    let with = |shunt: &str| {
        let case =
            import_text("a.m", &text("two_feeders.m").replace("700\t200\t0\t0", &format!("700 200 {shunt}")));
        let section = case.as_ref().unwrap().section("4");
        (section.load_kw, section.load_kvar)
    };
    assert_eq!([with("0.2 -0.1"), with("0 0.1")], [(900.0, 300.0), (700.0, 200.0)]);
}

#[test]
fn a_capacitor_or_a_lines_charging_lowers_the_rating_that_it_can_load() {
    let kw = |from: &str, to: &str| {
        import_text("a.m", &text("two_feeders.m").replace(from, to)).unwrap().switch("4-5").rating_kw.unwrap()
    };
    // 1,500 kvar at bus 5, where the branch has 2,000 kVA.
    for (from, to) in [("-50\t0\t0\t0", "-50 0 0 1.5"), ("3\t5\t2\t1\t0", "3 5 2 1 0.3")] {
        assert!(kw(from, to) < 1400.0 && kw(from, from) > 1800.0, "{to}: {}", kw(from, to));
    }
}

#[test]
fn the_kvar_that_a_generator_can_absorb_are_load() {
    for (unit, bus_type, kvar) in
        [("0 -0.3 0 0", 1, 300.0), ("0.4 -0.3 0 0", 1, 300.0), ("0.4 0 0.2 -0.1", 2, 100.0)]
    {
        let case = text("two_feeders.m").replace("1 10 0]", &format!("1 10 0; 4 {unit} 1 100 1 0.4 0]"));
        let case = import_text("a.m", &format!("{case}mpc.bus(4, BUS_TYPE) = {bus_type};")).unwrap();
        assert_eq!(case.section("4").load_kvar, 200.0 + kvar);
    }
}
