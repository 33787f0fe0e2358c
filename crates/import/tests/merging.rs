mod common;

use common::{Imported, assert_near, assert_refused, import_files};
use larkspur_grid::Position;
use larkspur_import::{Error, Options};

/// A 10 kV circuit from lines of `switch NAME FROM TO`, `line NAME FROM TO AMPS` (1 ohm) and `load BUS KW`.
fn circuit(parts: &str, options: &Options) -> Result<Imported, Error> {
    let statement = |part: &str| match part.split_whitespace().collect::<Vec<_>>()[..] {
        ["switch", name, from, to] => format!("New Line.{name} {from} {to} switch=yes\n"),
        ["line", name, from, to, amps] => {
            format!("New Line.{name} {from} {to} r1=1 x1=0 r0=1 x0=0 length=1 normamps={amps}\n")
        }
        ["load", bus, kw] => format!("New Load.{bus} bus1={bus} kv=10 kw={kw} pf=1\n"),
        _ => format!("{part}\n"),
    };
    let script =
        format!("New Circuit.c basekv=10 bus1=sub\n{}", parts.split(';').map(statement).collect::<String>());
    import_files(&[("a.dss", script.as_bytes())], options)
}

fn by_default(parts: &str) -> Result<Imported, Error> {
    circuit(parts, &Options::default())
}

const TRUNK: &str =
    "switch B sub a; line l1 a b 200; load b 1000; line l2 b c 100; switch S c d; load d 1000";

#[test]
fn power_passing_through_a_section_meets_its_whole_impedance() {
    let trunk = by_default(TRUNK).unwrap();
    assert_near(trunk.switch("B").r_ohm, 1.0 + 0.5 * 0.5, 1e-9);
    assert_near(trunk.switch("B").r_ohm + trunk.switch("S").r_ohm, 2.0, 1e-9);
}

#[test]
fn the_thinnest_line_on_the_way_rates_a_switch() {
    let trunk = by_default(TRUNK).unwrap();
    let thin_kw = 100.0 * 10.0 * 3_f64.sqrt();
    let sending_pu = trunk.grid.normal_branch(0).voltage_pu;
    assert_near(trunk.switch("S").rating_kw.unwrap(), thin_kw * sending_pu, 0.1);
    assert_near(trunk.switch("B").rating_kw.unwrap(), thin_kw + 1000.0, 0.1);
}

#[test]
fn a_line_that_is_already_overloaded_is_named_and_given_next_to_nothing_spare() {
    let trunk = by_default(&TRUNK.replace("c 100", "c 10")).unwrap();
    trunk.noted("overloaded", "S: carries");
    assert!(trunk.switch("S").rating_kw.unwrap() < 1030.0);
}

#[test]
fn a_tie_saved_as_closed_is_refused_with_its_loop_until_it_is_named() {
    let ring = format!("{TRUNK}; switch C sub e; switch T d e");
    assert_refused(by_default(&ring), "a.dss:9", r#"["B", "S", "T", "C"]"#);
    let opened = circuit(&ring, &Options { ties: vec!["t".into()], ..Options::default() }).unwrap();
    assert_eq!(opened.switch("T").normal, Position::Open);
}

#[test]
fn a_loop_with_no_switch_is_named() {
    let inside = by_default(&format!("{TRUNK}; line l3 c a 100")).unwrap();
    assert!(inside.noted("loop with no switch", "l2").ends_with("a.dss:5)"));
    assert_refused(by_default(&format!("{TRUNK}; switch C sub c")), "a.dss:8", "loop with no switch");
}

#[test]
fn a_switch_with_both_ends_in_one_section_and_a_load_that_nothing_feeds_are_named() {
    let imported = by_default(&format!("{TRUNK}; switch U a c; load far 70; open line.U")).unwrap();
    imported.noted("both ends in one section", "U");
    imported.noted("nothing feeds", "far: 70.0 kW");
    assert_eq!((imported.report.totals.sections_kw, imported.report.totals.unfed_kw), (2000.0, 70.0));
}

#[test]
fn options_choose_the_controllers_and_ratings() {
    let ratings = vec!["l?=1500".parse().unwrap()];
    let chosen = circuit(
        TRUNK,
        &Options { controllers: vec!["B".into(), "L2".into()], ratings, ..Options::default() },
    )
    .unwrap();
    assert_eq!(chosen.grid.switches().iter().map(|switch| &switch.id).collect::<Vec<_>>(), ["B", "l2"]);
    assert_eq!(chosen.switch("l2").rating_kw, Some(1500.0));
    assert_refused(
        circuit(TRUNK, &Options { ties: vec!["l22".into()], ..Options::default() }),
        "a.dss",
        "nearest is \"l2\"",
    );
}

#[test]
fn crowded_sections_and_sources_are_brought_within_the_limits_with_no_load_lost() {
    let spurs = |from: &str| {
        (1..=70)
            .map(|n| format!("switch s{n} {from} m{n}; switch t{n} m{n} e{n}; load e{n} {n};"))
            .collect::<String>()
    };
    let section = by_default(&format!("switch B sub a; {}", spurs("a"))).unwrap();
    assert_eq!(section.report.totals.sections_kw, 2485.0);
    section.noted("lightest spurs", "s1 ");
    assert!(section.grid.switch_index("s70").is_some());
    let source = by_default(&spurs("sub")).unwrap();
    assert_eq!((source.grid.sources().len(), source.report.totals.sections_kw), (2, 2485.0));
}

#[test]
fn the_voltage_floor_rises_with_the_share_of_single_phase_load_unless_it_is_given() {
    let floor = |parts: &str, min_voltage_pu| {
        circuit(parts, &Options { min_voltage_pu, ..Options::default() }).unwrap().grid.file().min_voltage_pu
    };
    let on_one_phase = |kw| format!("New Load.single bus1=d.1 phases=1 kv=5.8 kw={kw} pf=1");
    assert_eq!(floor(TRUNK, None), 0.9);
    assert_eq!(floor(&format!("{TRUNK}; {}", on_one_phase(500)), None), 0.917);
    let all_single = format!("switch B sub a; line l a d 200; {}", on_one_phase(500));
    assert_eq!([floor(&all_single, None), floor(&all_single, Some(0.92))], [0.95, 0.92]);
}

#[test]
fn no_tie_can_feed_a_one_way_regulator_backwards_unless_it_is_rated_by_name() {
    let feeders = "switch B sub a; load a 100; switch S1 a b; load b 200;
        New Transformer.r buses=[b c] kvs=[10 10] kvas=[5000 5000] xhl=0.01;
        New RegControl.r transformer=r winding=2 vreg=120 ptratio=48;
        switch S2 c d; load d 400; switch C sub e; load e 50;
        switch beyond d e; switch before b e; open line.beyond; open line.before";
    let ratings = |parts: &str, rules: &[&str]| {
        let ratings = rules.iter().map(|rule| rule.parse().unwrap()).collect();
        let imported = circuit(&parts.replace("\n", ""), &Options { ratings, ..Options::default() }).unwrap();
        ["beyond", "before"].map(|tie| imported.switch(tie).rating_kw)
    };
    // Feeding d alone is 400 kW. Feeding the regulator's section too is 600.
    assert_eq!(ratings(feeders, &[]), [Some(599.0), None]);
    assert_eq!(ratings(feeders, &["3000"]), [Some(599.0), Some(3000.0)]);
    assert_eq!(ratings(feeders, &["beyond=3000"]), [Some(3000.0), None]);
    assert_eq!(ratings(&feeders.replace("ptratio", "reversible=yes ptratio"), &[]), [None, None]);
}
