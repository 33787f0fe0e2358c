//! A limit counts once, at its weakest part.

mod common;

use common::{Imported, assert_near, by_default, circuit};
use larkspur_import::Options;

/// At 10 kV.
const KW_PER_AMP: f64 = 17.320_508;
/// Another source, whose feeder can be tied to at `n`.
const NORTH: &str = "New Vsource.north bus1=north basekv=10 r1=0 x1=1e-6; switch BN north n; load n 100";

fn tied_at(bus: &str) -> String {
    format!("switch T{bus} {bus} n; open line.T{bus}")
}

fn rating_kw(imported: &Imported, switch: &str) -> f64 {
    imported.switch(switch).rating_kw.unwrap()
}

/// Of all the sources but the northern one.
fn capacity_kw(imported: &Imported) -> f64 {
    let sources = imported.grid.sources().iter().filter(|source| source.id != "north");
    sources.map(|source| source.capacity_kw.unwrap()).sum()
}

/// `parts` below a supply at 69 kV on `sub`.
fn substation(parts: &str) -> Imported {
    by_default(&format!("Vsource.source.basekv=69; {NORTH}; {parts}")).unwrap()
}

fn transformer(name: &str, to: &str, kva: u32, percent: u32) -> String {
    format!(
        "New Transformer.{name} buses=[sub {to}] kvs=[69 10] kvas=[{kva} {kva}] xhl={percent} %loadloss=0"
    )
}

#[test]
fn a_rating_on_the_way_to_a_tie_is_in_amperes_or_holds_at_the_floor_and_for_the_worst_load() {
    let imported = |more: &str, options: &Options| {
        let parts =
            format!("{NORTH}; switch B sub a; switch S a b; Line.S.normamps=700; load b 9000; {more}");
        circuit(&parts, options).unwrap()
    };
    let in_amps = imported(&tied_at("b"), &Options::default());
    assert_near(in_amps.switch("S").rating_amps.unwrap(), 700.0, 0.011);
    assert_near(rating_kw(&in_amps, "S"), 700.0 * KW_PER_AMP, 0.1);
    // A rating that the user names leaves all of them in kW.
    let in_kw = Options { ratings: vec!["BN=9000".parse().unwrap()], ..Options::default() };
    let switch_kw = |more: &str| rating_kw(&imported(more, &in_kw), "S");
    let at_floor_kva = 0.9 * 700.0 * KW_PER_AMP;
    assert_near(switch_kw(""), 700.0 * KW_PER_AMP, 0.1);
    assert_near(switch_kw(&tied_at("b")), at_floor_kva, 0.1);
    let poor = format!("{}; Edit Load.n kw=4000 kvar=3000", tied_at("b"));
    assert_near(switch_kw(&poor), (at_floor_kva.powi(2) - 3000_f64.powi(2)).sqrt(), 0.1);
}

#[test]
fn a_bank_is_as_weak_as_its_weakest_phase() {
    let span =
        |n: u32| format!("New Line.l{n} phases=1 bus1=a.{n} bus2=b.{n} r1=1 r0=1 normamps={};", 100 * n);
    let imported =
        by_default(&format!("switch B sub a; {} load b 100", [1, 2, 3].map(span).concat())).unwrap();
    assert_near(rating_kw(&imported, "B"), 1000.0 * 3_f64.sqrt(), 0.1);
}

#[test]
fn an_open_delta_carries_root_three_times_one_unit() {
    let unit = |n: u32| {
        format!("New Transformer.t{n} phases=1 buses=[a.{n}.2 b.{n}.2] kvs=[10 10] kvas=[1000 1000];")
    };
    let jumper = "New Line.common phases=1 bus1=a.2 bus2=b.2 r1=1e-3 r0=1e-3 x1=0 x0=0";
    let imported =
        by_default(&format!("switch B sub a; {} {jumper}; load b 100", [1, 3].map(unit).concat())).unwrap();
    assert_near(rating_kw(&imported, "B"), 1000.0 * 3_f64.sqrt(), 0.1);
}

#[test]
fn transformers_with_switches_of_their_own_are_full_when_the_first_is() {
    let pair = [transformer("old", "x", 5000, 5), transformer("new", "y", 10_000, 10)].join(";");
    let parts =
        format!("{pair}; switch X x bar; switch Y y bar; switch B bar a; load a 100; {}", tied_at("a"));
    assert_near(capacity_kw(&substation(&parts)), 10_000.0, 0.1);
    assert_near(capacity_kw(&substation(&format!("{parts}; Line.Y.normamps=100"))), 200.0 * KW_PER_AMP, 1.0);
}

#[test]
fn the_stiffer_of_two_transformers_sets_the_voltage() {
    let pair = [transformer("small", "bar", 5000, 8), transformer("large", "bar", 25_000, 8)].join(";");
    let imported = substation(&format!("{pair} taps=[1 0.97]; switch B bar a; load a 1"));
    let source = imported.grid.sources().iter().find(|source| source.id == "bar").unwrap();
    assert_near(source.voltage_pu, 0.975, 5e-4);
}

#[test]
fn feeders_behind_regulators_of_their_own_share_their_transformer() {
    let feeder = |x: &str| {
        let regulator = format!(
            "New Transformer.r{x} buses=[bar r{x}] kvs=[10 10] kvas=[7500 7500] xhl=0.01 %loadloss=0"
        );
        format!("{regulator}; switch B{x} r{x} {x}; load {x} 1000; {}", tied_at(x))
    };
    let imported = substation(&[transformer("main", "bar", 5000, 6), feeder("a"), feeder("b")].join(";"));
    assert_near(capacity_kw(&imported), 0.9 * 5000.0, 0.2);
}

#[test]
fn the_parts_of_a_split_source_have_no_more_than_its_rating_together() {
    let light: String = (0..64).map(|n| format!("switch B{n} bar f{n}; load f{n} 10;")).collect();
    let heavy = format!("switch B bar a; load a 3000; {}; {}", tied_at("a"), tied_at("f0"));
    assert_near(
        capacity_kw(&substation(&format!("{}; {light} {heavy}", transformer("t", "bar", 5000, 1)))),
        5000.0,
        0.2,
    );
}

#[test]
fn a_disconnector_before_a_breaker_rates_it() {
    let bay = "switch D sub bay; Line.D.normamps=100; New Fuse.d Line.D; switch B bay a; load a 100";
    let imported = by_default(&format!("{NORTH}; {bay}; {}", tied_at("a"))).unwrap();
    assert_near(rating_kw(&imported, "B"), 100.0 * KW_PER_AMP, 0.1);
}

#[test]
fn two_ties_on_one_branch_can_not_pass_its_rating_together() {
    let ties = "switch TA b n; switch TB b n; open line.TA; open line.TB";
    for onward in ["load e 50", &format!("load e 50; {}", tied_at("e"))] {
        let parts =
            format!("{NORTH}; switch B sub a; line l a b 100; load b 200; {ties}; switch S a e; {onward}");
        let imported = by_default(&parts).unwrap();
        let by_ties_kw = 200.0 + imported.at_floor_kw("TA") + imported.at_floor_kw("TB");
        let by_breaker_kw =
            if imported.switch("B").rating_assumed { f64::INFINITY } else { imported.at_floor_kw("B") };
        assert_near(by_ties_kw.min(by_breaker_kw), 0.9 * 100.0 * KW_PER_AMP, 0.2);
    }
}

#[test]
fn a_source_takes_no_more_than_leaves_its_other_feeders_above_the_floor_and_within_their_ratings() {
    let spare_kw = |rural: &str| {
        let parts = format!(
            "{}; Edit Load.n kw=4000 kvar=3000; switch B bus a; load a 100; {}; switch BR bus r; {rural}; load far 1000",
            transformer("t", "bus", 10_000, 10),
            tied_at("a")
        );
        let imported = substation(&parts);
        let south = imported.grid.sources().iter().find(|source| source.id != "north").unwrap();
        south.capacity_kw.unwrap() - 1100.0
    };
    assert!(spare_kw("line l r far 900") > 4000.0);
    // 8 ohms leave the far end at 0.912 p.u., and each 1,000 kW with its 750 kvar takes 0.008 from the busbar.
    let low = spare_kw("line l r far 900; Edit Line.l length=8");
    assert!((1000.0..1500.0).contains(&low), "{low}");
    // 60 A carry 1,000 kW down to 0.962 p.u., and the far end is at 0.990.
    let full = spare_kw("line l r far 60");
    assert!((2500.0..3500.0).contains(&full), "{full}");
}

#[test]
fn load_with_a_worse_power_factor_can_not_take_the_place_of_a_soft_busbar_s_own() {
    let parts = format!(
        "{}; Edit Load.n kw=4000 kvar=3000; switch B bus a; load a 2000; {}; switch BR bus r; line l r far 900; \
         Edit Line.l length=8; load far 1000",
        transformer("t", "bus", 10_000, 10),
        tied_at("a")
    );
    let imported = substation(&parts);
    // With its own 2,000 kW switched off, as much from the north would take 0.016 p.u. from the busbar. It has 0.011 to give.
    let tie = imported.switch("Ta");
    assert!(tie.one_way && tie.ends == ["n", "a"], "{tie:?}");
}

#[test]
fn a_tie_is_rated_for_the_capacitors_and_cables_that_can_come_with_its_load() {
    let tie_kw = |more: &str| {
        let parts =
            format!("{NORTH}; switch B sub s; switch E s a; line l a b 100; {}; {more}", tied_at("b"));
        let imported = by_default(&parts).unwrap();
        imported.at_floor_kw("Tb").min(imported.at_floor_kw("E"))
    };
    let (kva, kvar) = (0.9 * 100.0 * KW_PER_AMP, 900.0 * 1.05 * 1.05);
    assert_near(tie_kw("New Capacitor.c bus1=n kv=10 kvar=900 enabled=no"), kva, 0.2);
    for bank in [
        "New Capacitor.c bus1=n kv=10 kvar=900",
        "New Capacitor.c bus1=b kv=10 kvar=900",
        "New Capacitor.c bus1=n kv=10 numsteps=2 kvar=[300 600]",
        "New Capacitor.c bus1=n kv=10 cuf=23.873",
        "New Capacitor.c bus1=n bus2=f kv=10 kvar=900; New Reactor.f bus1=f x=0.01",
        "New Line.cable n m r1=0.1 x1=0 r0=0.1 x0=0 c1=2387.3 c0=2387.3 length=10",
    ] {
        assert_near(tie_kw(bank).hypot(kvar), kva, 0.3);
    }
    let out_of_reach = "switch S n m; load m 2000; switch U m k; New Capacitor.c bus1=k kv=10 kvar=900";
    assert_near(tie_kw(out_of_reach), kva, 0.2);
}

#[test]
fn taps_do_not_raise_what_a_transformers_primary_can_carry() {
    let capacity = |supply_pu: f64, taps: &str| {
        let parts = format!(
            "Vsource.source.pu={supply_pu}; {}; {taps}; switch B bus a; load a 100; {}",
            transformer("t", "bus", 5000, 1),
            tied_at("a")
        );
        capacity_kw(&substation(&parts))
    };
    for taps in
        ["New RegControl.t transformer=t winding=2 vreg=122 ptratio=48.1125", "Transformer.t.taps=[1 1.07]"]
    {
        assert_near(capacity(0.95, taps) / capacity(1.0, taps), 0.95, 0.001);
    }
}

#[test]
fn a_transformer_on_a_feeder_is_rated_for_the_current_in_its_windings() {
    let unit = |kv: f64| {
        format!("New Transformer.t buses=[a b] kvs=[10 {kv}] kvas=[1000 1000] xhl=0.01 %loadloss=0")
    };
    let on_the_way = |kv| {
        let parts = format!("{NORTH}; switch B sub a; {}; {}", unit(kv), tied_at("b"));
        rating_kw(&by_default(&parts).unwrap(), "Tb")
    };
    assert_near(on_the_way(10.0) / on_the_way(10.5), 1.05, 0.001);
    // 940 kW fill it at 0.94 p.u., so by then its section must read the floor.
    let beside = format!("{NORTH}; switch B sub a; load a 1; {}; load b 940; {}", unit(10.5), tied_at("a"));
    let grid = by_default(&beside).unwrap().grid;
    assert!(grid.normal_branch(grid.section_index("a").unwrap()).voltage_pu * 0.94 <= 0.9);
}

/// A feeder at 0.912 p.u. on the station at `bus`.
const RURAL: &str = "switch BR bus r; line l r far 900; Edit Line.l length=8; load far 1000";

#[test]
fn a_source_takes_no_more_than_leaves_the_next_substation_on_its_line_above_the_floor() {
    let units = [transformer("t", "bus", 20_000, 1), transformer("u", "other", 20_000, 1)].join(";");
    let imported = substation(&format!(
        "New Line.above sub hv r1=0 x1=50 r0=0 x0=50 c1=0 c0=0 length=1 normamps=900; {}; {RURAL};
        Edit Load.n kw=4000 kvar=3000; switch B other a; load a 100; {}",
        units.replace("[sub", "[hv"),
        tied_at("a")
    ));
    // Each 1,000 kW with its 750 kvar takes 0.008 p.u. from both busbars.
    let other = imported.grid.sources().iter().find(|source| source.id == "other").unwrap();
    assert!((400.0..1500.0).contains(&other.capacity_kw.unwrap()), "{:?}", other.capacity_kw);
}

#[test]
fn the_losses_of_a_move_among_one_stations_feeders_can_not_sag_it_past_the_floor() {
    let parts = format!(
        "Vsource.source.basekv=69; {}; {RURAL}; switch B bus a; load a 4000; switch C bus c;
        New Line.m c d r1=0.01 x1=9 r0=0.01 x0=9 c1=0 c0=0 length=1 normamps=900; switch T a d; open line.T",
        transformer("t", "bus", 10_000, 15)
    );
    // The feeder is at 0.909 p.u., and 1,000 kvar lost in `m` would take 0.015 from it.
    let spare_kw = capacity_kw(&by_default(&parts).unwrap()) - 5100.0;
    assert!(spare_kw < 600.0, "{spare_kw}");
}

/// The transformer is full with `b`, whose power factor is worse, and part of `a`. The cable gives 750 kvar.
#[test]
fn a_source_gets_credit_for_the_charging_that_no_layout_can_leave_out() {
    let cable =
        |ends: &str| format!("New Line.cable {ends} r1=0.01 x1=0 r0=0.01 x0=0 c1=19894 c0=19894 length=1");
    let capacity = |more: &str| {
        let load = |bus: &str, pf: f64| format!("New Load.{bus} bus1={bus} kv=10 kw=3000 pf={pf}");
        let station = transformer("t", "bus", 5000, 1);
        let (a, b) = (load("a", 0.95), load("b", 0.8));
        let parts = format!("{station}; switch B bus head; {a}; switch N n b; {b}; {}; {more}", tied_at("a"));
        capacity_kw(&substation(&parts))
    };
    let line = "New Line.way head a r1=0.01 x1=0 r0=0.01 x0=0 c1=0 c0=0 length=1";
    let plain_kw = capacity(line);
    let needless =
        [format!("switch S a spur; {}", cable("spur end")), "New Capacitor.c bus1=a kv=10 kvar=750".into()];
    for more in needless {
        assert_near(capacity(&format!("{line}; {more}")), plain_kw, 1.0);
    }
    // At 0.9 p.u. it gives 607 kvar, which make room for 290 kW. The bound is lower, since `b` needs no cable.
    let gain_kw = capacity(&cable("head a")) - plain_kw;
    assert!((20.0..290.0).contains(&gain_kw), "{gain_kw}");
}
