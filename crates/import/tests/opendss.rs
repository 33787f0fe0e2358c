mod common;

use common::{assert_near, assert_refused, by_default, import, import_files, import_text, text};
use larkspur_grid::{Kind, Position};
use larkspur_import::Options;

/// The sample in one file, with more statements at its end.
fn script(more: &str) -> String {
    text("opendss/master.dss").replace("Redirect parts\\LINES.DSS\n", &text("opendss/Parts/Lines.dss")) + more
}

#[test]
fn a_redirect_is_followed_as_windows_would() {
    let valley = import("opendss/master.dss");
    assert_eq!(valley.grid.file(), import_text("a.dss", &script("")).unwrap().grid.file());
    assert!(valley.noted("given one", "l4").ends_with("Parts/Lines.dss:8)"));
}

#[test]
fn a_redirect_to_a_missing_file_stops_the_import() {
    assert_refused(import_text("a.dss", &script("Redirect more_loads.dss")), "a.dss:24", "more_loads.dss");
}

#[test]
fn loads_given_by_kva_or_by_allocation_have_their_power() {
    let valley = import("opendss/master.dss");
    assert_eq!(["n1", "n3", "s2"].map(|id| valley.section(id).load_kw), [900.0, 600.0, 700.0]);
    assert_near(valley.section("t").load_kw - valley.report.totals.added_losses_kw, 20.0, 1e-6);
    assert_eq!((valley.section("s2").load_kvar, valley.section("n1").customers), (525.0, 200));
    assert_near(
        import_text("a.dss", &script("Set loadmult=0.5")).unwrap().report.totals.model_kw,
        1110.0,
        1e-9,
    );
}

#[test]
fn switches_have_their_kinds_phases_and_positive_sequence_impedances() {
    let valley = import("opendss/master.dss");
    assert_eq!(
        ["north", "middle", "tap"].map(|id| valley.switch(id).kind),
        [Kind::Breaker, Kind::Recloser, Kind::Switch]
    );
    assert_eq!(
        [valley.switch("tap").phases, valley.section("t").phases].map(|it| it.to_string()),
        ["B", "B"]
    );
    // With no tie, the breaker takes on nothing of its source's impedance.
    let radial = import_text("a.dss", &script("New Fuse.f Line.tie\nOpen Line.tie")).unwrap();
    assert_eq!((radial.switch("north").r_ohm, radial.switch("north").x_ohm), (0.5, 1.0));
    // One phase carries three times the current of a balanced line.
    assert_near(radial.switch("tap").r_ohm, 3.0, 1e-6);
}

#[test]
fn the_last_open_or_close_counts_and_a_disabled_line_is_a_tie_only_if_named_as_one() {
    let moved = script("close line.TIE 1\nLine.l2.enabled=no");
    import_text("a.dss", &moved).unwrap().noted("out of service", "l2");
    let named = Options { ties: vec!["l2".into()], ..Options::default() };
    let valley = import_files(&[("a.dss", moved.as_bytes())], &named).unwrap();
    assert_eq!([valley.switch("tie").normal, valley.switch("l2").normal], [Position::Closed, Position::Open]);
    assert!(valley.switch("l2").r_ohm >= 1.0);
    assert_refused(import_text("a.dss", &script("open line.tye")), "a.dss:24", "names nothing");
}

#[test]
fn a_line_is_open_while_either_terminal_is_or_its_relay_has_tripped() {
    for more in
        ["open line.tie 2\nclose line.tie 1", "close line.tie\nNew Relay.r MonitoredObj=Line.tie action=trip"]
    {
        assert_eq!(
            import_text("a.dss", &script(more)).unwrap().switch("tie").normal,
            Position::Open,
            "{more}"
        );
    }
}

#[test]
fn a_disabled_control_gives_its_line_no_kind_and_no_normal_state() {
    let plain = import("opendss/master.dss");
    for more in [
        "New Fuse.c MonitoredObj=Line.tap enabled=no",
        "New Relay.c MonitoredObj=Line.l2\nDisable Relay.c",
        "New Recloser.c MonitoredObj=Line.tap normal=open enabled=no",
        "New SwtControl.c SwitchedObj=Line.tie normal=closed enabled=no",
        "New SwtControl.c SwitchedObj=Line.tap action=open enabled=no",
    ] {
        let valley = import_text("a.dss", &script(more)).unwrap();
        assert_eq!(valley.grid.file(), plain.grid.file(), "{more}");
        assert!(valley.noted("Disabled", "").contains(".c ("), "{more}");
    }
}

#[test]
fn a_switch_control_gives_its_line_its_state() {
    let more = "close line.tie\nNew SwtControl.c SwitchedObj=Line.tie state=open";
    assert_eq!(
        import_text("a.dss", &script(more)).unwrap().grid.file(),
        import("opendss/master.dss").grid.file()
    );
}

#[test]
fn a_line_stays_open_when_the_control_that_opened_it_is_disabled() {
    for control in
        ["Relay.c MonitoredObj=Line.tie action=open", "SwtControl.c SwitchedObj=Line.tie state=open"]
    {
        let valley = import_text("a.dss", &script(&format!("close line.tie\nNew {control} enabled=no")));
        assert_eq!(valley.unwrap().switch("tie").normal, Position::Open, "{control}");
    }
}

#[test]
fn a_disabled_load_is_left_out_and_named() {
    let extra = "New Load.extra bus1=n1 kv=11 kw=70 pf=1\n";
    let with = |more: &str| import_text("a.dss", &script(&format!("{extra}{more}"))).unwrap();
    with("Disable Load.Extra").noted("out of service", "extra: 70.0 kW");
    let kw =
        ["Disable Load.Extra", "disable load.extra\nenable load.extra", "disable load.*\nenable load.extra"];
    assert_eq!(kw.map(|more| with(more).report.totals.model_kw), [2220.0, 2290.0, 70.0]);
}

#[test]
fn a_tie_left_closed_on_a_dummy_bus_is_a_tie() {
    let saved = script("").replace("bus2=s2 switch", "bus2=S2_OPEN switch").replace("Open Line.tie", "");
    assert_eq!(import_text("a.dss", &saved).unwrap().grid.file(), import("opendss/master.dss").grid.file());
}

#[test]
fn a_neutral_is_folded_into_its_phase() {
    let code = "New Linecode.drop nphases=2 rmatrix=[2 | 1 2] xmatrix=[0.002 | 0.001 0.002]\n~ neutral=2 kron= y\nNew Line.north";
    let saved = script("").replace("New Line.north", code).replace("r1=1 x1=1 r0=1 x0=1", "linecode=drop");
    assert_near(import_text("a.dss", &saved).unwrap().switch("tap").r_ohm, 3.0 * (2.0 - 1.0 / 2.0), 1e-6);
}

#[test]
fn a_statement_that_was_not_run_is_named() {
    let valley = import_text("a.dss", &script("AllocateLoads")).unwrap();
    assert!(valley.noted("were not run", "AllocateLoads").ends_with("a.dss:24)"));
}

/// A load of 100 kW behind a breaker.
const SPUR: &str = "switch B sub a; load a 100";

#[test]
fn each_statement_changes_the_load_as_it_does_in_opendss() {
    for (more, kw) in [
        ("Solve loadmult=2", 200.0),
        ("Load.a.status=exempt; Set loadmult=2", 100.0),
        (
            "New LoadShape.d npts=2 mult=(0.5 1); Edit Load.a status=exempt daily=d; Set loadmult=2 mode=yearly",
            200.0,
        ),
        ("Load.a.status=exempt; Set loadmult=2; Solve mode=yearly", 200.0),
        ("Load.a.status=fixed; Set loadmult=2; Solve mode=yearly", 100.0),
        ("Set loadmult=0.5 mode=peakday", 100.0),
        ("Set %growth=10 year=3", 121.0),
        ("New GrowthShape.g npts=3 year=(1 2 5) mult=(1.1 1.2 1.5); Load.a.growth=g; Set year=6", 285.12),
        ("New GrowthShape.g 2 (2030 2032) (1.1 2); Load.a.growth=g; Set year=2033", 242.0),
        ("New GrowthShape.g 2 (2030 2032) (1.1 2); Load.a.growth=g; Set year=9", 100.0),
        ("New GrowthShape.g npts=1 year=(2.6 4) mult=(2 9); Load.a.growth=g; Set year=5", 400.0),
        ("New GrowthShape.g npts=1 year=(-3) mult=(2); Load.a.growth=g", 100.0),
        ("Load.a.growth=default; Set %growth=10 year=3", 105.0625),
        ("New Storage.s bus1=a kwrated=1000", 110.0),
        ("New Storage.s bus1=a kwrated=1000 %idlingkw=0", 100.0),
        ("New Storage.s bus1=a kwrated=1000 %idlingkw=10 state=discharging", 200.0),
        (
            "New XYCurve.e npts=3 xarray=(.05 .2 1) yarray=(.5 .8 .9); New Storage.s bus1=a kwrated=1000 kva=1000 effcurve=e",
            100.0 + 10.0 / 0.42,
        ),
        ("Load.a.xfkva=400; Set allocationfactors=0.9; New Load.b bus1=a pf=1 xfkva=100", 410.0),
        ("Edit Load.a kwh=7200 cfactor=2; Set cfactors=8", 80.0),
        ("Disable Load.a; New Load.b like=a bus1=a", 100.0),
        ("/* old; Open Line.B 1 */; New Load.b bus1=a kw=5", 105.0),
        ("New IndMach012.m bus1=a kw=50", 150.0),
        ("New Generator.g bus1=a kw=-10; Set genmult=3", 130.0),
        ("New Storage.s bus1=a kwrated=40 %charge=50 state=charging", 120.0),
        ("switch S a b; load b 7; ? Load.a.kw; ~ kw=300", 307.0),
        ("switch S a b; load b 7; Set object=Load.a; ~ kw=300", 307.0),
        ("var @p=30; New Load.b bus1=a kw=(@p 2 *); var @P=1; New Load.c bus1=a kw=(@p 2 *)", 162.0),
        ("var @p=1; var @p=20; New Load.b bus1=a kw=@p// the peak", 120.0),
        ("var @p=20 ! was @p=5; New Load.b bus1=a kw=@p", 120.0),
        ("New Capacitor.f bus1=a bus2=f kvar=900; New Reactor.f bus1=f x=5.9 r=0.1", 100.0),
        ("var @m=2; Set loadmult=@m; var @m=0.1", 200.0),
        ("switch S a b; load b 7; New Relay.r Line.S state=closed; Edit Relay.r action=open", 100.0),
        ("switch S a b; load b 7; New Relay.r Line.S action=open; Close Line.S 1", 107.0),
    ] {
        let imported = by_default(&format!("{SPUR}; {more}")).unwrap();
        assert!((imported.report.totals.sections_kw - kw).abs() < 1e-6, "{more}: {}", imported.report);
    }
}

#[test]
fn a_value_that_is_no_number_is_refused_at_its_object() {
    for more in
        ["New Load.b bus1=a kw=None", "New Load.b bus1=a kw=nan", "line l a b 3OO", "Set loadmult=high"]
    {
        assert_refused(by_default(&format!("{SPUR}; {more}")), "a.dss:4", "number");
    }
}

#[test]
fn what_the_reader_does_not_know_is_listed_with_its_line() {
    for (more, note, item) in [
        ("New Load.b bus1=a kilowatts=5", "not read", "`kilowatts` of load.b"),
        ("New Isource.i bus1=a amps=5", "can't be imported", "isource.i"),
        ("New Fuse.f Line.B ratedcurrent=1.5", "not read", "`ratedcurrent` of fuse.f"),
        ("Set mode=yearly", "not applied", "mode=yearly"),
        ("Reconductor Line1=B", "not run", "Reconductor"),
        ("Edit Load.missing kw=5", "could not use", ""),
    ] {
        assert!(
            by_default(&format!("{SPUR}; {more}")).unwrap().noted(note, item).ends_with("a.dss:4)"),
            "{more}"
        );
    }
}

#[test]
fn a_switch_a_reactor_and_a_source_keep_their_impedances() {
    let ohms = |part: &str| {
        let imported = by_default(&format!("{SPUR}; {part}; load c 100")).unwrap();
        [imported.switch("S").r_ohm, imported.switch("S").x_ohm].map(|ohms| (ohms * 100.0).round() / 100.0)
    };
    assert_eq!(ohms("New Line.S a c switch=yes r1=3 x1=4 r0=3 x0=4 length=1"), [3.0, 4.0]);
    assert_eq!(ohms("switch S a b; New Reactor.r b c r=1 lmh=10"), [1.0, 3.77]);
    let weak = by_default("switch B sub a; load a 9000; Edit Vsource.source r1=1 x1=0").unwrap();
    assert_near(weak.grid.sources()[0].voltage_pu, 0.9, 1e-5);
}

#[test]
fn a_locked_switch_has_no_controller() {
    let more = "New SwtControl.c SwitchedObj=Line.tie state=open lock=yes";
    let valley = import_text("a.dss", &script(more)).unwrap();
    assert_eq!(valley.grid.switch_index("tie"), None);
    valley.noted("locked", "tie");
}

#[test]
fn latin_1_is_passed_over_in_a_comment_and_refused_in_a_name() {
    let with = |more: &[u8]| {
        import_files(&[("a.dss", &[script("").as_bytes(), more].concat())], &Options::default())
    };
    assert_eq!(with(b"New Load.x bus1=n1 kw=5 ! S\xfcd").unwrap().report.totals.model_kw, 2225.0);
    assert_refused(with(b"New Load.x bus1=S\xfcd kw=5"), "a.dss:24", "UTF-8");
}

#[test]
fn a_generator_that_draws_power_is_a_load() {
    let pump = "New Generator.pump bus1=a kw=-400 pf=0.8 kva=900";
    let works =
        by_default(&format!("switch B sub a; load a 100; {pump}; New Generator.g bus1=a kw=400")).unwrap();
    assert_eq!((works.section("a").load_kw, works.section("a").load_kvar), (500.0, 300.0));
    works.noted("so they are loads", "pump");
}

#[test]
fn a_source_is_set_against_its_own_base_and_not_the_nominal_voltage() {
    let low = by_default("switch B sub a; load a 100; Set voltagebases=[115 10.5]").unwrap();
    assert_eq!(low.grid.sources()[0].kv, 10.5);
    assert_near(low.grid.sources()[0].voltage_pu, 10.0 / 10.5, 1e-4);
}

#[test]
fn a_statement_that_could_be_read_in_two_ways_is_refused() {
    for (more, place, cause) in [
        ("BatchEdit Load..* pf=1; ~ kw=5", "a.dss:5", "which object"),
        ("var @a=1; var @b=(@a 2 *); var @a=5; Load.a.kw=@b", "a.dss:7", "@a, which has changed"),
        ("New RegControl.c transformer=reg_1", "a.dss:4", "no transformer"),
        ("New Recloser.r Line.B recloseintervals=(1 2) shots=4", "a.dss:4", "needs 3"),
    ] {
        assert_refused(by_default(&format!("{SPUR}; {more}")), place, cause);
    }
}

#[test]
fn a_relay_or_recloser_has_the_dead_times_that_opendss_gives_it() {
    for (device, dead_ms) in [
        ("Relay.r Line.S shots=3 recloseintervals=(0.3, 15)", &[300.0, 15_000.0][..]),
        ("Recloser.r Line.S", &[500.0, 2000.0, 2000.0]),
        ("Recloser.r Line.S recloseintervals=(1 2 3) shots=2", &[1000.0]),
        ("Relay.r Line.S recloseintervals=none", &[]),
        ("Relay.r Line.S shots=1 type=current", &[500.0, 2000.0, 2000.0]),
    ] {
        let imported = by_default(&format!("{SPUR}; switch S a b; New {device}")).unwrap();
        assert_eq!(imported.switch("S").reclose_ms, dead_ms, "{device}");
    }
}

#[test]
fn a_relay_that_fault_current_does_not_trip_makes_no_recloser() {
    for kind in ["voltage", "reversepower", "47"] {
        let imported = by_default(&format!("{SPUR}; switch S a b; New Relay.r Line.S type={kind}")).unwrap();
        assert_eq!(imported.switch("S").kind, Kind::Switch, "{kind}");
    }
}

#[test]
fn a_switch_control_keeps_its_own_state_as_the_normal_one() {
    let moved = script("New SwtControl.c SwitchedObj=Line.tie state=open\nClose Line.tie 1");
    let valley = import_text("a.dss", &moved).unwrap();
    assert_eq!(valley.switch("tie").normal, Position::Open);
    valley.noted("present state", "tie: normally open, closed");
}

#[test]
fn an_open_pole_carries_no_phase() {
    let imported = by_default(&format!("{SPUR}; switch S a b; Open Line.S 1 3")).unwrap();
    assert_eq!(imported.switch("S").phases.to_string(), "AB");
}

#[test]
fn a_spare_line_with_an_earth_or_a_fault_on_it_is_no_tie() {
    let spare = "switch C sub e; switch T a c; switch U c e; open line.T; open line.U";
    for (earth, ties) in [("", 1), ("switch E c c.0.0.0", 0), ("New Fault.f bus1=c phases=3", 0)] {
        assert_eq!(
            by_default(&format!("{SPUR}; {spare}; {earth}")).unwrap().report.totals.ties,
            ties,
            "{earth}"
        );
    }
}

#[test]
fn a_neutral_of_its_own_leaves_the_line_as_it_is() {
    let line = "switch B sub a; line l a b 200; load b 100";
    let neutral = "New Line.n phases=1 bus1=a.4 bus2=b.4 r1=1 x1=1 length=1 normamps=90";
    let with_neutral = by_default(&format!("{line}; {neutral}")).unwrap();
    assert_eq!(with_neutral.grid.file(), by_default(line).unwrap().grid.file());
}

#[test]
fn a_shunt_reactor_is_a_load() {
    for size in ["kvar=500 kv=10", "x=200", "x=600 conn=delta"] {
        let imported = by_default(&format!("{SPUR}; New Reactor.r bus1=a {size}")).unwrap();
        assert_near(imported.section("a").load_kvar, 500.0, 1e-6);
    }
}

#[test]
fn a_line_is_rated_for_its_weakest_phase_wire_unless_it_states_a_rating() {
    let wire = |name: &str, amps: u32| {
        format!(
            "New WireData.{name} gmrac=0.006 diam=0.016 rac=0.2 runits=km radunits=m gmrunits=m normamps={amps}"
        )
    };
    let spacing = "New LineSpacing.s nconds=4 nphases=3 x=(-1 0 1 0) h=(10 10 10 8) units=m";
    let geometry = |wires: &str| format!("New LineGeometry.g nconds=4 nphases=3 spacing=s {wires} reduce=y");
    for (library, line, amps) in [
        (geometry("wires=(a b a n)"), "geometry=g", 140.0),
        (geometry("cond=1 wire=a cond=2 wire=a cond=3 wire=b cond=4 wire=n"), "geometry=g", 140.0),
        (geometry("wires=(a a a n)"), "geometry=g", 530.0),
        (geometry("wires=(a b a n) normamps=200"), "geometry=g", 200.0),
        (geometry("wires=(a b a n)"), "geometry=g normamps=600", 600.0),
        (geometry("wires=(a b a n)"), "normamps=600 geometry=g", 140.0),
        (geometry("wires=(a b a n)") + "; New LineGeometry.h like=g", "geometry=h", 140.0),
        (geometry("wires=(a b a n)") + "; New LineGeometry.h like=g cond=2 wire=a", "geometry=h", 530.0),
        (
            wire("e", 150).replace("normamps", "emergamps") + ";" + &geometry("wires=(a e a n)"),
            "geometry=g",
            100.0,
        ),
        (wire("e", 120).replace("normamps", "norm") + ";" + &geometry("wires=(a e a n)"), "geo=g", 120.0),
        (geometry("wires=(a a a n)"), "spacing=s wires=(b a b n)", 140.0),
        (geometry("wires=(a a a n)"), "spacing=s wires=(a b a n)", 140.0),
    ] {
        let wires = [wire("a", 530), wire("b", 140), wire("n", 50)].join("; ");
        let model = format!(
            "switch B sub a; {wires}; {spacing}; {library}; New Line.l bus1=a bus2=b length=0.1 units=km {line}; load b 100"
        );
        let rating_kw = by_default(&model).unwrap().switch("B").rating_kw.unwrap();
        assert!((rating_kw - amps * 10.0 * 3_f64.sqrt()).abs() < 0.1, "{library}; {line}: {rating_kw} kW");
    }
}

#[test]
fn four_hundred_amps_that_a_wire_states_and_a_fuses_current_are_ratings() {
    let wire = "New WireData.w gmrac=0.006 diam=0.016 rac=0.2 runits=km radunits=m gmrunits=m normamps=400;
        New LineGeometry.g nconds=3 nphases=3 cond=1 wire=w x=-1 h=10 units=m cond=2 wire=w x=0 h=10 cond=3 wire=w x=1 h=10;
        New Line.l bus1=a bus2=b geometry=g length=0.1 units=km";
    for line in [
        wire,
        "switch F a b; New Fuse.f Line.F ratedcurrent=400",
        "switch F a b; New Fuse.f Line.F rated=400",
    ] {
        let imported = by_default(&format!("switch B sub a; {line}; load b 100")).unwrap();
        assert_near(imported.switch("B").rating_kw.unwrap(), 4000.0 * 3_f64.sqrt(), 0.1);
    }
}

#[test]
fn a_source_keeps_its_three_phase_fault_level_when_only_another_figure_is_edited() {
    let source_pu = |edits: &str| {
        by_default(&format!("switch B sub a; load a 2000; {edits}")).unwrap().grid.sources()[0].voltage_pu
    };
    // Both have 5 ohms, with the default ratio of x to r.
    assert_near(
        source_pu("Edit Vsource.source r1=3 x1=4; ~ mvasc1=25"),
        source_pu("Vsource.source.mvasc3=20"),
        1e-5,
    );
}

#[test]
fn a_bank_from_wye_to_delta_gives_its_second_windings_voltage() {
    let unit = |n: usize| {
        format!(
            "New Transformer.t{n} phases=1 buses=[a.{n}.0 b.{n}.{}] kvs=[5.7735 4] kvas=[900 900];",
            n % 3 + 1
        )
    };
    let bank: String = [1, 2, 3].map(unit).concat();
    let imported = by_default(&format!("switch B sub a; {bank} line l b c 100; load c 1")).unwrap();
    assert_near(imported.switch("B").rating_kw.unwrap(), 400.0 * 3_f64.sqrt(), 0.1);
}

#[test]
fn a_disabled_switch_is_a_tie_only_if_named_as_one() {
    let parts = "switch B sub a; switch C sub b; load a 10; load b 10; switch T a b; Disable Line.T";
    for controllers in [vec![], vec!["*".into()]] {
        let imported = common::circuit(parts, &Options { controllers, ..Options::default() }).unwrap();
        assert_eq!(imported.report.totals.ties, 0);
        imported.noted("out of service (see --ties)", "T");
    }
    let named = common::circuit(parts, &Options { ties: vec!["T".into()], ..Options::default() }).unwrap();
    assert_eq!(named.switch("T").normal, Position::Open);
}

#[test]
fn a_reactance_that_is_given_at_a_lower_frequency_is_refused() {
    for more in [
        "New Transformer.t buses=[a b] kvs=[10 10] basefreq=50",
        "New Linecode.c r1=1 x1=1 basefreq=50; New Line.l a b linecode=c",
    ] {
        assert_refused(by_default(&format!("{SPUR}; {more}")), "a.dss:4", "`basefreq`");
        by_default(&format!("Set DefaultBaseFrequency=50; {SPUR}; {more}")).unwrap();
    }
}
