//! Restorations that OpenDSS or pandapower solves below the floor, each beside one that is sound.

mod common;

use common::{Imported, import_text, text};

/// Whether the grid has every section of this breaker at its floor or above, with these switches moved.
fn allows(imported: &Imported, breaker: &str, moved: &[&str]) -> bool {
    let grid = &imported.grid;
    let is_closed =
        |it: usize| grid.is_normally_closed(it) != moved.contains(&grid.switches()[it].id.as_str());
    let flow = grid.flow(grid.switch_index(breaker).unwrap(), is_closed).unwrap();
    flow.branches.iter().all(|it| it.voltage_pu >= grid.floor_pu(it.section))
}

fn opendss(parts: &str) -> Imported {
    let statement = |part: &str| match part.split_whitespace().collect::<Vec<_>>()[..] {
        ["switch", name, from, to] => format!("New Line.{name} {from} {to} switch=yes normamps=1200\n"),
        ["line", from, to, x, km] => {
            format!(
                "New Line.l{to} {from} {to} r1=0.3 x1={x} r0=0.3 x0={x} c1=0 c0=0 length={km} normamps=600\n"
            )
        }
        ["load", bus, kw, pf] => format!("New Load.{bus} bus1={bus} kv=12.47 kw={kw} pf={pf}\n"),
        _ => format!("{part}\n"),
    };
    let script: String = parts.split(';').map(str::trim).map(statement).collect();
    import_text("a.dss", &format!("{script}Open Line.T 1")).unwrap()
}

fn substation(pu: f64, mva: u32, kva: u32, control: &str) -> String {
    format!(
        "New Circuit.c basekv=69 bus1=hv pu={pu} mvasc3={mva} mvasc1={mva};
        New Transformer.sub buses=[hv bar] kvs=[69 12.47] kvas=[{kva} {kva}] normhkva={kva} xhl=9 %loadloss=.6;
        New RegControl.r transformer=sub winding=2 band=2 ptratio=60 {control}"
    )
}

#[test]
fn a_compensators_lift_goes_with_the_load_of_a_faulted_feeder() {
    let restores = |km: u32| {
        let imported = opendss(&format!(
            "{}; switch BA bar a0; line a0 a1 .4 .5; load a1 6000 .95; switch A1 a1 a2; load a2 1500 .95;
            switch BB bar b0; line b0 b1 .4 {km}; load b1 1000 .95; switch T b1 a2",
            substation(1.02, 2000, 15_000, "vreg=120 ctprim=600 r=6 x=3")
        ));
        allows(&imported, "BB", &["A1", "T"])
    };
    // With 17 km, OpenDSS has 0.873 p.u.
    assert_eq!([restores(10), restores(17)], [true, false]);
}

#[test]
fn a_regulated_busbar_does_not_rise_when_its_feeder_loses_load() {
    let restores = |km: u32| {
        let imported = opendss(&format!(
            "{}; switch BA bar a0; line a0 a1 .4 .3; switch A1 a1 w; load w 4500 .85; switch A2 w a2; load a2 1500 .95;
            switch A3 a1 b0; line b0 b1 .4 {km}; load b1 500 .95; switch T b1 a2",
            substation(1.0, 300, 10_000, "vreg=124")
        ));
        allows(&imported, "BA", &["A1", "A2", "T"])
    };
    // With 26 km, OpenDSS has 0.846 p.u.
    assert_eq!([restores(15), restores(26)], [true, false]);
}

#[test]
fn a_busbar_does_not_rise_for_load_that_moves_to_another_of_its_feeders() {
    let restores = |km: u32| {
        let imported = opendss(&format!(
            "New Circuit.c basekv=69 bus1=hv pu=1.04 mvasc3=1000 mvasc1=1000;
            New Transformer.sub buses=[hv bar] kvs=[69 12.47] kvas=[10000 10000] normhkva=10000 xhl=9 %loadloss=.6;
            switch BA bar a0; line a0 a1 .4 .3; switch A1 a1 f; load f 100 .95; switch A4 f w; load w 4000 .85;
            switch A2 f a2; load a2 1000 .95; switch A3 a1 b0; line b0 b1 .4 {km}; load b1 500 .95; switch T b1 a2;
            switch BC bar c0; line c0 c1 .4 .3; load c1 200 .85; switch T2 c1 w; Open Line.T2 1"
        ));
        allows(&imported, "BA", &["A1", "A2", "T"])
    };
    // With 26 km and `w` on BC, OpenDSS has 0.871 p.u.
    assert_eq!([restores(15), restores(26)], [true, false]);
}

#[test]
fn a_section_that_a_capacitor_holds_up_keeps_the_whole_floor() {
    let restores = |km: u32| {
        let imported = opendss(&format!(
            "New Circuit.c basekv=12.47 bus1=bar mvasc3=1e5 mvasc1=1e5; switch BA bar a0; line a0 a1 .6 14;
            load a1 500 .85; New Capacitor.c bus1=a1 kv=12.47 kvar=1500; switch A1 a1 a2; load a2 1500 .85;
            switch BB bar b0; line b0 b1 .4 1; load b1 500 .95; line b1 b2 .6 {km}; switch T b2 a2"
        ));
        allows(&imported, "BB", &["A1", "T"])
    };
    // With 17 km, OpenDSS has 0.861 p.u., where it normally has 0.941.
    assert_eq!([restores(8), restores(17)], [true, false]);
}

#[test]
fn a_tie_beyond_a_pandapower_regulator_is_rated_for_its_controls_band() {
    let rating_kw = |model: &str| import_text("a.json", model).unwrap().switch("T").rating_kw.unwrap();
    let controlled = text("regulated.json");
    let with_fixed_taps = controlled.replace("DiscreteTapControl", "ConstControl");
    // pandapower has 0.847 p.u. with the 1,500 kW beyond the tie.
    assert!(rating_kw(&controlled) < 1500.0 && rating_kw(&with_fixed_taps) > 1500.0);
}

/// A feeder whose section `a2` lies beyond `f`, which has this load.
fn faulted_feeder(load: &str) -> String {
    format!(
        "switch BA bar a0; line a0 a1 .4 .3; switch A1 a1 f; load f {load}; switch A2 f a2; load a2 1000 .95"
    )
}

#[test]
fn a_substations_taps_may_stop_at_the_foot_of_their_band() {
    let restores = |band: f64| {
        let imported = opendss(&format!(
            "{}; {}; switch BB bar b0; line b0 b1 .4 24; load b1 500 .95; switch T b1 a2",
            substation(0.997, 1000, 16_000, &format!("vreg=122 band={band}")),
            faulted_feeder("100 .95")
        ));
        allows(&imported, "BB", &["A2", "T"])
    };
    // With a band of 3 V, OpenDSS has 0.895 p.u.
    assert_eq!([restores(0.1), restores(3.0)], [true, false]);
}

#[test]
fn a_supply_does_not_rise_for_load_that_moves_to_another_of_its_substations() {
    let restores = |km: u32| {
        let imported = opendss(&format!(
            "New Circuit.c basekv=69 bus1=hv pu=1.05 mvasc3=120 mvasc1=120;
            New Transformer.s1 buses=[hv bar] kvs=[69 12.47] kvas=[16000 16000] normhkva=16000 xhl=5 %loadloss=.6;
            New Transformer.s2 buses=[hv bar2] kvs=[69 12.47] kvas=[16000 16000] normhkva=16000 xhl=5 %loadloss=.6;
            {}; switch A4 f w; load w 5000 .85; switch A3 a1 b0; line b0 b1 .4 {km}; load b1 500 .95; switch T b1 a2;
            switch BC bar2 c0; line c0 c1 .4 .3; load c1 200 .85; switch T2 c1 w; Open Line.T2 1",
            faulted_feeder("100 .95")
        ));
        allows(&imported, "BA", &["A1", "A2", "T"])
    };
    // With 28 km and `w` on BC, OpenDSS has 0.857 p.u.
    assert_eq!([restores(15), restores(28)], [true, false]);
}

#[test]
fn a_line_that_only_a_capacitor_keeps_within_its_rating_is_full() {
    let restores = |amps: u32| {
        let imported = opendss(&format!(
            "New Circuit.c basekv=12.47 bus1=bar pu=1.04 mvasc3=1e5 mvasc1=1e5;
            switch BA bar a0; line a0 a1 .4 .3; switch A1 a1 f; load f 100 .95; switch A2 f a2;
            line a2 a3 .4 .3; Edit Line.la3 normamps={amps}; load a3 2000 .75; New Capacitor.c bus1=a3 kv=12.47 kvar=1500;
            switch BB bar b0; line b0 b1 .15 13; Edit Line.lb1 r1=.55 r0=.55; load b1 100 .95; switch T b1 a2"
        ));
        allows(&imported, "BB", &["A2", "T"])
    };
    // OpenDSS has 110% of 93 A, and normally 96%.
    assert_eq!([restores(200), restores(93)], [true, false]);
}

#[test]
fn a_capacitor_runs_a_compensated_busbar_below_its_set_point() {
    let restores = |kvar: u32| {
        let imported = opendss(&format!(
            "{}; New Capacitor.c bus1=bar kv=12.47 kvar={kvar}; {};
            switch BB bar b0; line b0 b1 .4 21; load b1 500 .95; switch T b1 a2",
            substation(1.02, 1000, 16_000, "vreg=121 band=1 r=2 x=10 ctprim=500"),
            faulted_feeder("5000 .85")
        ));
        allows(&imported, "BB", &["A2", "T"])
    };
    // With 4,800 kvar, OpenDSS has 0.876 p.u.
    assert_eq!([restores(1), restores(4800)], [true, false]);
}

#[test]
fn a_capacitor_runs_a_compensated_line_regulator_below_its_set_point() {
    let rating_kw = |kvar: u32| {
        let imported = opendss(&format!(
            "New Circuit.c basekv=12.47 bus1=bar pu=1.02 mvasc3=1e5 mvasc1=1e5; switch BA bar a0; line a0 p .4 .3;
            New Transformer.reg buses=[p a1] kvs=[12.47 12.47] kvas=[16000 16000] normhkva=16000 xhl=.1 %loadloss=.01;
            New RegControl.r transformer=reg winding=2 vreg=121 band=1 ptratio=60 r=2 x=10 ctprim=500;
            New Capacitor.c bus1=a1 kv=12.47 kvar={kvar}; switch A1 a1 f; load f 5000 .85; switch A2 f a2;
            load a2 1000 .95; switch A3 a1 b0; line b0 b1 .4 18; load b1 500 .95; switch T b1 a2"
        ));
        imported.switch("T").rating_kw.unwrap()
    };
    // With 4,800 kvar and the 1,000 kW of `a2`, OpenDSS has 0.892 p.u.
    assert_eq!([rating_kw(1) > 1000.0, rating_kw(4800) > 1000.0], [true, false]);
}

#[test]
fn a_section_that_a_pandapower_control_would_raise_keeps_the_whole_floor() {
    let restores = |model: &str| allows(&import_text("a.json", model).unwrap(), "BB", &["A2", "T"]);
    let controlled = text("unsolved_taps.json");
    let with_fixed_taps = controlled.replace("DiscreteTapControl", "ConstControl");
    // pandapower has 0.874 p.u., where with its control run it normally has 0.933.
    assert_eq!([restores(&with_fixed_taps), restores(&controlled)], [true, false]);
}
