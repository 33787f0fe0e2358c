//! Fuses, relays and reclosers, in each way that OpenDSS lets a script write them, and under `--manual`.

mod common;

use common::{by_default, circuit};
use larkspur_import::Options;

const RING: &str = "switch BN sub n; load n 100; switch BS sub s; load s 100; switch T n s; Open Line.T 1";

#[test]
fn a_control_reads_the_same_however_it_is_written() {
    let grid = |controls: &str| by_default(&format!("{RING}; {controls}")).unwrap().grid.into_file();
    let first =
        "New Recloser.n monitoredobj=Line.BN switchedobj=Line.BN phasetrip=300 recloseintervals=(1 5)";
    for (written, plain) in [
        ("New Fuse.f Line.BS 1 Line.BS 1 tlink 40", "New Fuse.f monitoredobj=Line.BS ratedcurrent=40"),
        (
            "New Relay.r Line.BS type=current a d 60 reset=15 2 (7)",
            "New Relay.r Line.BS phasetrip=60 recloseintervals=(7)",
        ),
        ("New Recloser.r Line.BS 1 Line.BS 1 1 a d a d 60", "New Recloser.r Line.BS phasetrip=60"),
        ("New Recloser.r Line.BN 1 Line.BS", "New Recloser.r Line.BS"),
        (
            &format!("{first}; New Recloser.s like=n monitoredobj=Line.BS phasetrip=60"),
            &format!("{first}; New Recloser.s Line.BS phasetrip=60 recloseintervals=(1 5)"),
        ),
        (
            "New Fuse.n Line.BN 1 Line.BN 1 tlink 40; New Fuse.s delay=0 like=n monitoredobj=Line.BS",
            "New Fuse.n Line.BN ratedcurrent=40; New Fuse.s Line.BS ratedcurrent=40",
        ),
    ] {
        assert_eq!(grid(written).switches, grid(plain).switches, "{written}");
    }
}

#[test]
fn a_setting_of_a_control_that_is_not_known_is_listed() {
    by_default(&format!("{RING}; New Relay.r Line.BS phpickup=60")).unwrap().noted("not read", "`phpickup`");
}

#[test]
fn a_batch_edits_the_objects_of_any_class_that_it_names_and_that_exist_by_then() {
    let store = |name: &str, kw: u32| format!("New Storage.{name} bus1=n kv=10 kwrated={kw}");
    let stores = [store("east1", 10), store("east2", 20), store("west", 40)].join(";");
    let batches = "BatchEdit Storage.^EAST state=charging; BatchEdit Monitor..* mode=1; New Fuse.f Line.BS; \
        BatchEdit Fuse..* ratedcurrent=40";
    let model = by_default(&format!("{RING}; {stores}; {batches}; {}", store("east3", 80))).unwrap();
    // The two that don't charge draw 1%.
    assert_eq!(model.section("n").load_kw, 131.2);
    assert!(model.switch("breaker BS").rating_kw < Some(700.0));
    assert_eq!(by_default(&format!("{RING}; {stores}; Disable Storage.*")).unwrap().section("n").der_kw, 0.0);
    assert!(by_default(&format!("{RING}; BatchEdit Laod..* kw=900")).is_err());
}

#[test]
fn a_fuse_clears_its_laterals_faults_whichever_switches_are_kept_as_manual() {
    let parts = "switch B sub a; line trunk a b 300; load b 100; switch cutout b c; New Fuse.f Line.cutout; \
        switch blade c d; line lane d e 300; load e 10; BatchEdit Line.trunk|lane faultrate=2 pctperm=100";
    for name in ["cutout", "blade"] {
        let model = circuit(parts, &Options { manual: vec![name.into()], ..Options::default() }).unwrap();
        assert!(model.grid.manual_switch(name).is_some());
        assert_eq!(model.section("a").faults_per_year, Some(2.0));
    }
}
