mod common;

use common::{assert_near, assert_refused, by_default, circuit};
use larkspur_grid::Position;
use larkspur_import::Options;

const TRUNK: &str =
    "switch B sub a; line l1 a b 200; load b 1000; line l2 b c 100; switch S c d; load d 1000";

#[test]
fn power_passing_through_a_section_meets_its_whole_impedance() {
    let trunk = by_default(TRUNK).unwrap();
    assert_near(trunk.switch("B").r_ohm, 1.0, 1e-9);
    assert_near(trunk.switch("B").r_ohm + trunk.switch("S").r_ohm, 2.0, 1e-9);
}

#[test]
fn the_thinnest_line_on_the_way_rates_a_switch() {
    let trunk = by_default(TRUNK).unwrap();
    let thin_kw = 100.0 * 10.0 * 3_f64.sqrt();
    let thin_kw = thin_kw * trunk.grid.normal_branch(0).voltage_pu;
    assert_near(trunk.switch("S").rating_kw.unwrap(), thin_kw, 0.1);
    assert_near(trunk.switch("B").rating_kw.unwrap(), thin_kw + 1000.0, 0.1);
}

#[test]
fn a_line_that_is_already_overloaded_is_named_and_given_next_to_nothing_spare() {
    let trunk = by_default(&TRUNK.replace("c 100", "c 10")).unwrap();
    trunk.noted("overloaded", "S: carries");
    assert!(trunk.switch("S").rating_kw.unwrap() <= (trunk.grid.normal_branch(1).kw * 1.02).ceil());
}

#[test]
fn a_floor_that_a_manual_switch_breaks_is_blamed_on_the_option_that_sets_it() {
    let fork = "switch B sub a; line l1 a b 900; load b 3000; switch M a c; line l2 c d 900; load d 3000";
    let options = Options { manual: vec!["M".into()], min_voltage_pu: Some(0.99), ..Options::default() };
    let error = circuit(fork, &options).err().unwrap().to_string();
    assert!(error.ends_with("; lower --min-voltage"), "{error}");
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
    assert_refused(by_default(&format!("{TRUNK}; line l3 c a 100")), "a.dss:5", "\"l2\" closes a loop");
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
fn only_a_rating_that_the_import_made_up_is_marked_as_assumed() {
    let is_assumed = |parts: &str, id: &str| by_default(parts).unwrap().switch(id).rating_assumed;
    assert!(!is_assumed(TRUNK, "B") && !is_assumed(TRUNK, "S"));
    assert!(is_assumed("switch B sub a; load a 100", "B"));
    assert!(is_assumed(&TRUNK.replace("c 100", "c 10"), "S"));
    let stated = Options { ratings: vec!["500".parse().unwrap()], ..Options::default() };
    assert!(!circuit("switch B sub a; load a 100", &stated).unwrap().switch("B").rating_assumed);
}

#[test]
fn four_hundred_amps_everywhere_is_real_unless_the_normal_flow_is_more() {
    let feeder = |kw| by_default(&format!("switch B sub a; line l a b 400; load b {kw}")).unwrap();
    assert_near(feeder(1000).switch("B").rating_kw.unwrap(), 4000.0 * 3_f64.sqrt(), 0.1);
    assert!(feeder(8000).switch("B").rating_kw > Some(12_000.0));
}

#[test]
fn lines_in_parallel_are_full_when_the_first_of_them_is() {
    let double = by_default("switch B sub a; line l1 a b 100; line l2 a b 300; load b 100").unwrap();
    assert_near(double.switch("B").rating_kw.unwrap(), 2000.0 * 3_f64.sqrt(), 0.1);
}

#[test]
fn a_closed_line_from_one_source_to_another_is_refused() {
    let parts = format!("{TRUNK}; New Vsource.south bus1=south basekv=10; line express sub south 300");
    assert_refused(by_default(&parts), "a.dss:9", "joins two sources");
}

#[test]
fn naming_a_tie_gives_no_controller_to_a_fuse_or_to_what_the_controllers_leave_out() {
    let ring = format!("{TRUNK}; switch C sub e; switch T d e");
    let ties = Options { ties: vec!["T".into()], ..Options::default() };
    let chosen = Options { controllers: ["B", "S", "C"].map(String::from).into(), ..ties.clone() };
    for imported in [circuit(&ring, &chosen), circuit(&format!("{ring}; New Fuse.f Line.T"), &ties)] {
        imported.unwrap().noted("Open, with no controller", "T");
    }
}

#[test]
fn a_recloser_with_no_controller_is_refused_if_a_controlled_switch_is_beyond_it() {
    let parts = format!("{TRUNK}; New Recloser.r Line.l2");
    let chosen = |names: &[&str]| {
        circuit(
            &parts,
            &Options { controllers: names.iter().map(|&it| it.into()).collect(), ..Options::default() },
        )
    };
    assert_refused(chosen(&["B", "S"]), "a.dss:5", "l2 recloses and has no controller");
    chosen(&["B"]).unwrap();
}

#[test]
fn switches_that_are_taken_as_breakers_have_the_dead_times_of_the_one_behind_them() {
    let parts =
        "New Transformer.t buses=[sub x] kvs=[10 10]; switch main x bar; New Recloser.r Line.main shots=2;
        switch A bar a; switch B bar b; load a 10";
    assert_eq!(by_default(parts).unwrap().switch("A").reclose_ms, [500.0]);
}

#[test]
fn a_loop_of_lines_inside_a_section_is_refused_until_its_open_point_is_named() {
    let parts = "switch B sub a; line p a b 400; line q a m 400; line r m b 100; load b 1000";
    assert_refused(by_default(parts), "a.dss:5", "closes a loop inside one section");
    let options = Options { ties: vec!["r".into()], ..Options::default() };
    assert_eq!(circuit(parts, &options).unwrap().grid.sections().len(), 1);
}

#[test]
fn a_loop_of_switchgear_alone_is_left_out() {
    let jumper = |name, ends| format!("New Line.{name} {ends} r1=1e-4 x1=0 r0=1e-4 x0=0 length=1");
    let jumpers = [jumper("p", "a b"), jumper("q", "a m"), jumper("r", "m b")].join(";");
    by_default(&format!("switch B sub a; {jumpers}; load b 1000")).unwrap().noted("close a loop", "r");
}
