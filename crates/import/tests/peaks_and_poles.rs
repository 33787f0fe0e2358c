//! Whatever in an OpenDSS script can raise a load or open a path is counted, listed or refused.

mod common;

use common::{Imported, assert_near, assert_refused, by_default, import, import_files, import_text, text};
use larkspur_grid::Position;
use larkspur_import::{Error, Options};

fn feeder(more: &str) -> Result<Imported, Error> {
    by_default(&format!("switch B sub a; load a 100; {more}"))
}

/// Two feeders with a line between them, `T`, that `more` defines or opens.
fn ring(more: &str) -> Result<Imported, Error> {
    by_default(&format!("switch A sub a; load a 100; switch B sub b; line s b c 200; load c 100; {more}"))
}

#[test]
fn a_load_has_the_peak_of_its_shape_and_can_give_its_trough() {
    for (shape, load, kw, der_kw) in [
        ("mult=(.5 2.5 1)", "daily=s", 250.0, 0.0),
        ("mult=(.5 .8 .2)", "duty=s", 100.0, 0.0),
        ("mult=(.5 2.5 1) action=normalize", "yearly=s", 100.0, 0.0),
        ("mult=(.5 2.5 1)", "daily=s status=fixed", 100.0, 0.0),
        ("mult=(.5 2.5 1)", "daily=s daily=none", 250.0, 0.0),
        ("mult=(300 -1900 1500) useactual=yes", "yearly=s", 1500.0, 1900.0),
    ] {
        let model = feeder(&format!("New Loadshape.s npts=3 {shape}; Edit Load.a {load}")).unwrap();
        assert_eq!((model.section("a").load_kw, model.section("a").der_kw), (kw, der_kw), "{shape} {load}");
        if kw > 100.0 {
            model.noted("the most that their shapes", "a: ");
        }
    }
}

#[test]
fn a_shapes_file_is_read_and_one_that_is_missing_is_refused() {
    let script = b"New Circuit.c basekv=10 bus1=sub\nNew Line.B sub a switch=yes\n\
        New Loadshape.s npts=2 mult=(file=Day.csv col=2 header=yes)\nNew Load.a bus1=a kv=10 kw=100 daily=s";
    let with_file = |rows: &'static [u8]| {
        let folder = tempfile::tempdir().unwrap();
        std::fs::write(folder.path().join("a.dss"), script).unwrap();
        std::fs::write(folder.path().join("day.csv"), rows).unwrap();
        common::import_with(&[folder.path().join("a.dss")], &Options::default())
    };
    assert_eq!(with_file(b"hour,pu\r\n1,0.5\r\n2,3\r\n3,9\r\n").unwrap().section("a").load_kw, 300.0);
    assert_refused(with_file(b"hour,pu\n"), "a.dss:3", "it has no points");
    assert_refused(with_file(b"hour;pu\n1;2,75\n"), "a.dss:3", "has semicolons");
    assert_refused(with_file(b"hour,pu\n1,high\n"), "a.dss:3", "line 2 of Day.csv has no number in column 2");
    assert_refused(
        import_files(&[("a.dss", script)], &Options::default()),
        "a.dss:3",
        "there is no file Day.csv",
    );
    assert_refused(feeder("Edit Load.a daily=winter"), "a.dss:3", "\"winter\", which is no load shape");
}

#[test]
fn a_growth_shapes_file_is_read_and_a_shape_that_is_missing_is_refused() {
    let script = b"New Circuit.c basekv=10 bus1=sub\nNew Line.B sub a switch=yes\n\
        New GrowthShape.g npts=2 csvfile=g.csv\nNew Load.a bus1=a kv=10 kw=100 growth=g\nSet year=3";
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("a.dss"), script).unwrap();
    std::fs::write(folder.path().join("g.csv"), "1,2\n2,3\n").unwrap();
    let model = common::import_with(&[folder.path().join("a.dss")], &Options::default()).unwrap();
    assert_eq!(model.section("a").load_kw, 600.0);
    assert_refused(feeder("Edit Load.a growth=boom; Set year=3"), "a.dss:3", "which is no growth shape");
}

#[test]
fn a_source_is_at_the_lowest_voltage_of_its_shape() {
    let model = feeder("New Loadshape.v npts=2 mult=(1.02 .96); Edit Vsource.source daily=v").unwrap();
    assert_near(model.grid.sources()[0].voltage_pu, 0.96, 1e-4);
}

#[test]
fn a_store_is_a_load_if_anything_in_the_script_can_charge_it_and_is_no_customer() {
    for (more, kw) in [
        ("~ state=charging %charge=50", 100.0),
        ("~ chargetrig=.5", 200.0),
        ("New Loadshape.s npts=2 mult=(1 -.25); Edit Storage.s dispmode=follow daily=s", 50.0),
        ("New StorageController.c element=Line.B", 200.0),
        ("New StorageController.c element=Line.B elementlist=[other S]", 200.0),
        ("New StorageController.c element=Line.B elementlist=[other]", 2.0),
        ("~ state=discharging", 2.0),
    ] {
        let model = feeder(&format!("New Storage.s bus1=a kwrated=200; {more}")).unwrap();
        let section = model.section("a");
        assert_eq!((section.load_kw, section.der_kw, section.customers), (100.0 + kw, 200.0, 1), "{more}");
        model.noted(if kw > 2.0 { "so they are loads" } else { "Nothing in the model charges" }, "s ");
    }
}

#[test]
fn generation_that_is_in_service_is_its_sections_der_kw() {
    let units = "New PVSystem.p bus1=a pmpp=50 kva=40; New Generator.g bus1=a kw=0 kva=300; New Generator.off bus1=a enabled=no";
    let model = feeder(&format!("{units}; New Load.export bus1=a kw=-7")).unwrap();
    assert_eq!((model.section("a").load_kw, model.section("a").der_kw), (100.0, 347.0));
}

#[test]
fn an_unrated_breaker_is_rated_for_its_export_where_that_is_more_than_its_load() {
    let model = feeder("New Generator.g bus1=a kw=400 kva=400").unwrap();
    assert_eq!(model.switch("B").rating_kw, Some(600.0));
}

#[test]
fn a_pole_that_is_open_in_any_way_carries_nothing_once_its_tie_closes() {
    for more in [
        "switch T a c; Open Line.T 1; New Fuse.f Line.s ratedcurrent=200 state=[closed open closed]",
        "switch T a c; Open Line.T 1; New Fuse.f Line.s ratedcurrent=200 normal=[c o c]",
        "switch T a c; New Fuse.f Line.T 1 state=[c o c]; New SwtControl.T Line.T; Open Line.T 1",
        "switch T a c; Open Line.T 2 2; Open Line.T 1",
        "switch T a c.1.5.3; Open Line.T 1",
        "switch T a.1.5.3 c; Open Line.T 1",
    ] {
        assert_eq!(ring(more).unwrap().switch("T").phases.to_string(), "AC", "{more}");
    }
}

#[test]
fn a_switch_to_spare_nodes_is_open_unless_something_else_is_on_them() {
    for ends in ["a c.4.5.6", "a.4.5.6 c"] {
        let model = ring(&format!("switch T {ends}; New SwtControl.T Line.T normal=closed")).unwrap();
        assert_eq!(
            (model.switch("T").normal, &*model.switch("T").phases.to_string()),
            (Position::Open, "ABC")
        );
        model.noted("nodes that nothing else uses", "T ");
    }
    assert_refused(
        feeder("switch W a w.4.5.6; New Load.w bus1=w.4.5.6"),
        "a.dss:4",
        "node 4 of w, and so to load.w",
    );
}

#[test]
fn a_line_with_no_impedance_is_taken_and_the_others_keep_theirs() {
    let with = |ohms: &str| {
        feeder(&format!(
            "New Line.W a w switch=yes {ohms} ! a note; load w 50; switch X a x; line l x y 90; load y 9; Solve"
        ))
    };
    for (ohms, r_ohm) in [("r1=0 x1=0 r0=0 x0=0", 0.0), ("x1=0 x0=0 r1=3 r0=0 length=1", 3.0)] {
        let model = with(ohms).unwrap();
        assert_near(model.switch("W").r_ohm, r_ohm, 1e-6);
        assert_near(model.switch("X").r_ohm, 1.0, 1e-6);
    }
    let zeros = "New Line.W a w rmatrix=[0|0 0|0 0 0] xmatrix=[0|0 0|0 0 0]";
    assert_refused(feeder(zeros), "a.dss:4", "this line has no impedance");
}

#[test]
fn a_sections_fault_rate_is_that_of_its_lines_up_to_any_fuse() {
    let lines = "line one a b 200; ~ faultrate=.4 pctperm=25 repair=4; line two b c 200; ~ faultrate=1.5; \
        line lateral c d 200; ~ faultrate=9; New Fuse.f Line.lateral ratedcurrent=50; switch W c e; load e 5";
    let model = feeder(lines).unwrap();
    let figures = |id| (model.section(id).faults_per_year, model.section(id).repair_hours);
    assert_eq!([figures("a"), figures("e")], [(Some(0.4), Some(3.25)), (None, None)]);
}

#[test]
fn no_tie_feeds_a_line_that_its_capacitor_would_overload_at_a_better_voltage() {
    let feeds_it = |model: &Imported| {
        let tie = model.switch("tie5");
        tie.rating_kw >= Some(model.section("s0f2n8").load_kw) && !(tie.one_way && tie.ends[0] == "s0f2n8")
    };
    let full = import("full_bank.dss");
    assert!(!feeds_it(&full));
    full.noted("With their capacitors on", "s0f2n11: ");
    assert!(feeds_it(&import_text("a.dss", &text("full_bank.dss").replace("=22.32", "=180")).unwrap()));
}

#[test]
fn the_grid_names_each_rating_and_capacity_that_was_guessed() {
    let unit =
        "New Transformer.t buses=[sub bar] kvs=[69 10] kvas=[900 900] xhl=1; Edit Vsource.source basekv=69";
    let feeders = "switch A bar a; load a 500; switch B bar b; line s b c 200; load c 500";
    let model = by_default(&format!("{unit}; {feeders}")).unwrap();
    assert_eq!(model.grid.assumed_ratings().collect::<Vec<_>>(), ["bar", "A"]);
}

#[test]
fn an_edit_of_the_built_in_shape_is_refused() {
    let edited = feeder("Edit Loadshape.Default npts=2 mult=(1 2); Edit Load.a daily=default");
    assert!(edited.is_err_and(|error| error.cause.contains("built-in load shape")));
}
