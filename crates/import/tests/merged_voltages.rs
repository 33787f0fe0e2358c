//! A merged section errs low, whichever way it is fed. With a controller on every line nothing is merged, so that
//! grid gives the true voltages.

mod common;

use common::{Imported, assert_near, by_default, circuit};
use larkspur_import::Options;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

/// Of the sections with load, when these switches are open and all others closed.
fn lowest_pu(imported: &Imported, open: &[&str]) -> f64 {
    let grid = &imported.grid;
    let is_closed = |switch: usize| !open.contains(&grid.switches()[switch].id.as_str());
    let flows = grid.feeders().iter().map(|feeder| grid.flow(feeder.breaker, is_closed).unwrap());
    flows.flat_map(|flow| flow.branches).map(|branch| branch.voltage_pu).fold(f64::INFINITY, f64::min)
}

/// As the merged grid has it, and as it is.
fn both_pu(parts: &str, open: &[&str]) -> [f64; 2] {
    let unmerged = Options { controllers: vec!["*".into()], ..Options::default() };
    [by_default(parts), circuit(parts, &unmerged)].map(|imported| lowest_pu(&imported.unwrap(), open))
}

#[test]
fn spread_load_lowers_the_end_of_its_line_by_half_the_line() {
    let spans: String = (1..=5).map(|n| format!("line l{n} s{} s{n} 390; load s{n} 400;", n - 1)).collect();
    let parts = format!("switch B sub s0; {spans} switch C sub n; load n 400; switch T s5 n; open line.T");
    for open in ["T", "B", "C"] {
        let [merged, real] = both_pu(&parts, &[open]);
        assert!(merged <= real + 1e-6 && merged > real - 0.01, "{open}: {merged} for {real}");
    }
}

#[test]
fn a_section_that_is_fed_backwards_keeps_its_branch() {
    let parts = "switch B sub a; line branch a v 390; load v 4000; switch S a e; load e 10;
        switch C sub n; line main n m 390; switch T e m; open line.T";
    let [merged, real] = both_pu(parts, &["B"]);
    assert!(merged <= real + 1e-6 && merged > real - 0.01, "{merged} for {real}");
}

#[test]
fn a_service_transformer_adds_what_it_loses_to_its_section() {
    let unit = "New Transformer.t buses=[a lv] kvs=[10 0.4] kvas=[1000 1000] xhl=0.001 %loadloss=1 %noloadloss=0.3 %imag=1";
    let imported = by_default(&format!("switch B sub a; {unit}; load lv 900")).unwrap();
    // 1% of the rating at full current, which 900 kW is at the floor.
    assert_near(imported.section("a").load_kw, 900.0 + 10.0 + 3.0, 0.4);
    assert_near(imported.section("a").load_kvar, 10.0, 0.1);
}

#[test]
fn a_busbar_sags_under_the_load_that_it_picks_up() {
    let parts = "Edit Vsource.source r1=1 x1=0; New Vsource.north bus1=north basekv=10;
        switch B sub a; load a 1000; switch C north n; load n 8000; switch T a n; open line.T";
    let imported = by_default(parts).unwrap();
    assert_near(imported.grid.normal_branch(0).voltage_pu, 0.9899, 1e-4);
    assert_near(lowest_pu(&imported, &["C"]), 0.8985, 0.0015);
}

#[test]
fn a_section_that_reads_below_the_floor_does_not_lower_its_own() {
    // The two spurs put the whole line in the breaker's leg, so `v` reads lower than it is.
    let parts =
        "switch B sub a; switch S a s; load s 3000; line l a b 390; load b 10; switch U b u; load u 10;
        switch V b v; line w v x 390; Line.w.length=7; load x 1000; switch T v n; open line.T;
        switch C sub m; line k m n 390; Line.k.length=2.3; load n 10";
    let imported = by_default(parts).unwrap();
    let floor_pu = imported.grid.floor_pu(imported.grid.section_index("v").unwrap());
    let [merged, real] = both_pu(parts, &["V"]);
    assert!(floor_pu < real && real < 0.9, "{floor_pu}, {real}");
    assert!(merged < floor_pu, "{merged}");
}

#[test]
fn a_line_that_is_nearly_full_reaches_the_floor_before_its_rating() {
    // The branch is at 95% of its rating, which it passes below 0.95 p.u.
    let parts =
        "switch B sub a; line main a b 390; line branch b v 10; Line.branch.length=0.01; load v 165; switch C sub n; load n 5500;
        switch T b n; open line.T";
    let [merged, real] =
        [lowest_pu(&by_default(parts).unwrap(), &["C"]), both_pu(&parts.replace(" 10;", " 99;"), &["C"])[1]];
    assert!(merged < 0.9 && (0.93..0.95).contains(&real), "{merged} for {real}");
}

#[test]
fn a_busbar_sags_under_what_its_other_feeders_pick_up_too() {
    let parts = "Edit Vsource.source r1=1 x1=0; New Vsource.north bus1=north basekv=10; switch A sub a; switch B sub b;
        switch C north n; switch D north m; load n 4500; load m 4500; switch T a n; switch U b m; open line.T; open line.U";
    assert_near(lowest_pu(&by_default(parts).unwrap(), &["C", "D"]), 0.9, 0.01);
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() })]

    /// One section of any shape, with a spur and two ties, each of which can feed it or be fed.
    #[test]
    fn no_layout_reads_higher_than_it_is(
        lines in prop::collection::vec((any::<prop::sample::Index>(), 0.05..1.0, 0..600_u32), 1..8),
        at in any::<[prop::sample::Index; 3]>(),
        kw in any::<[u8; 3]>(),
    ) {
        let mut parts = String::from("switch B sub p0;");
        for (n, (from, length, kw)) in lines.iter().enumerate() {
            let to = n + 1;
            parts += &format!("line l{to} p{} p{to} 390; Edit Line.l{to} x1=1 x0=1 length={length};", from.index(to));
            parts += &format!("New Load.p{to} bus1=p{to} kw={kw} pf=0.9;");
        }
        let [spur, north, south] = at.map(|it| it.index(lines.len() + 1));
        let [spur_kw, north_kw, south_kw] = kw.map(|kw| 4 * u32::from(kw));
        parts += &format!(
            "switch S p{spur} s; load s {spur_kw}; switch C sub n; load n {north_kw}; switch D sub m; load m {south_kw};
            switch T p{north} n; switch U p{south} m; open line.T; open line.U"
        );
        let layouts = [["T", "U"], ["C", "U"], ["C", "D"], ["B", "U"], ["B", "D"], ["B", "C"]];
        for open in layouts.iter().flat_map(|open| [open.to_vec(), [&open[..], &["S"]].concat()]) {
            let [merged, real] = both_pu(&parts, &open);
            // Fed from a tie, the legs can lose a little less than the branches do.
            prop_assert!(merged <= real + 0.001 || merged < 0.9, "{open:?}: {merged} for {real}");
        }
    }
}
