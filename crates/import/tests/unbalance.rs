//! Transfers that fit as balanced load, and fail on one phase.

mod common;

use common::{Imported, by_default, circuit, import_files};
use larkspur_import::Options;

/// The tie `T` can feed `n2` from the end of one line. `loads` are at `n2`, each with its nodes and its kW.
fn parts(line: &str, loads: &[(&str, u32)]) -> String {
    let load = |(number, (nodes, kw)): (usize, &(&str, u32))| {
        format!("New Load.l{number} phases=1 bus1=n2{nodes} kv=5.77 kw={kw} pf=1;")
    };
    let loads: String = loads.iter().enumerate().map(load).collect();
    format!(
        "switch BN sub n1; load n1 100; switch N1 n1 n2; {loads} switch BS sub s1; load s1 3000; \
         New Line.south s1 end length=1 c1=0 c0=0 {line}; switch T n2 end; Open Line.T 1"
    )
}

fn can_feed(line: &str, loads: &[(&str, u32)]) -> bool {
    by_default(&parts(line, loads)).unwrap().can_feed("T", "N1")
}

const SPREAD: [(&str, u32); 3] = [(".1", 300), (".2", 300), (".3", 300)];

/// 900 kW are 52 A in each of three phases, 90 A between two, and 156 A in one.
#[test]
fn a_line_is_full_when_one_phase_is() {
    let line = |amps: u32| format!("r1=.01 x1=0 r0=.01 x0=0 normamps={amps}");
    assert!(can_feed(&line(60), &SPREAD));
    assert!(!can_feed(&line(85), &[(".2.3", 900)]) && can_feed(&line(95), &[(".2.3", 900)]));
    assert!(!can_feed(&line(150), &[(".2", 900)]) && can_feed(&line(165), &[(".2", 900)]));
}

/// Spread evenly, the load takes 1.8% from the voltage. On one phase it takes 5.7%, or 12.3% if its way back is long.
#[test]
fn one_phase_falls_by_its_own_load_and_by_its_way_back() {
    let (short, long) = ("r1=2 x1=0 r0=2 x0=0", "r1=2 x1=0 r0=8 x0=0");
    assert!(can_feed(long, &SPREAD) && can_feed(short, &[(".1", 900)]));
    let model = by_default(&parts(long, &[(".1", 900)])).unwrap();
    assert!(!model.can_feed("T", "N1"));
    assert!(model.report.to_string().contains("fails on one phase"), "{}", model.report);
    assert_eq!(model.grid.file().min_voltage_pu, 0.9);
}

#[test]
fn a_service_transformer_s_load_is_on_the_phase_of_its_primary() {
    let served = |node: u32| {
        let unit = format!(
            "New Transformer.t phases=1 buses=[n2.{node} home.1] kvs=[5.77 .24] kvas=[900 900] xhl=.1"
        );
        let home = format!("{unit}; New Load.home phases=1 bus1=home.1 kv=.24 kw=400 pf=1");
        let model =
            by_default(&format!("{}; {home}", parts("r1=.01 x1=0 r0=.01 x0=0 normamps=100", &[(".2", 400)])));
        model.unwrap().can_feed("T", "N1")
    };
    assert!(served(1) && !served(2));
}

/// With no load, 2,500 kW of export raise the end of the line to 1.11 p.u.
#[test]
fn export_may_take_no_phase_above_the_ceiling() {
    let exporting = |kw: u32| -> Imported {
        let unit = format!("New Generator.g bus1=n2 kv=10 kw={kw} pf=1");
        by_default(&format!("{}; {unit}", parts("r1=5 x1=0 r0=5 x0=0", &SPREAD))).unwrap()
    };
    assert!(exporting(2000).can_feed("T", "N1") && exporting(2000).switch("T").export_kw.is_none());
    let model = exporting(2500);
    assert!(!model.can_feed("T", "N1") || model.switch("T").export_kw.is_some_and(|kw| kw < 2500.0));
}

#[test]
fn a_station_s_transformer_is_full_when_one_phase_is() {
    let behind = |loads: &[(&str, u32)]| {
        let station = "New Vsource.hv bus1=hv basekv=69 r1=0 x1=1e-6; \
                       New Transformer.t buses=[hv bar] kvs=[69 10] kvas=[4500 4500] xhl=.1";
        let parts = parts("r1=.01 x1=0 r0=.01 x0=0", loads).replace("switch BS sub", "switch BS bar");
        by_default(&format!("{parts}; {station}")).unwrap().can_feed("T", "N1")
    };
    assert!(behind(&SPREAD) && !behind(&[(".3", 900)]));
}

#[test]
fn a_rating_that_the_user_names_stays_and_another_figure_refuses_the_transfer() {
    let options = Options { ratings: vec!["T=5000".parse().unwrap()], ..Options::default() };
    let model = circuit(&parts("r1=2 x1=0 r0=8 x0=0", &[(".1", 900)]), &options).unwrap();
    assert_eq!(model.switch("T").rating_kw, Some(5000.0));
    assert!(!model.can_feed("T", "N1"));
}

#[test]
fn a_switch_that_is_kept_as_manual_does_not_end_the_search() {
    let options = Options { manual: vec!["M".into()], ..Options::default() };
    let can_feed = |loads: &[(&str, u32)]| {
        let parts = format!("{}; switch M s1 stub", parts("r1=2 x1=0 r0=8 x0=0", loads));
        circuit(&parts, &options).unwrap().can_feed("T", "N1")
    };
    assert!(can_feed(&SPREAD) && !can_feed(&[(".1", 900)]));
}

/// As balanced load it would take 1.8%, and on one phase with no way back 5.7%.
#[test]
fn a_line_with_no_matrix_is_taken_to_have_a_long_way_back() {
    let can_feed = |phases: &str| {
        let sections = format!(
            "id,kind,load_kw,phases,kv\nN,source,,,10\nS,source,,,10\nn1,,100,,\nn2,,900,{phases},\ns1,,1,,"
        );
        let switches = "id,from,to,normal,rating_kw,r_ohm\nBN,N,n1,closed,5000,\nN1,n1,n2,closed,,\n\
                        BS,S,s1,closed,5000,2\nT,n2,s1,open,,";
        let files = [("sections.csv", sections.as_bytes()), ("switches.csv", switches.as_bytes())];
        import_files(&files, &Options::default()).unwrap().can_feed("T", "N1")
    };
    assert!(can_feed("ABC") && !can_feed("A"));
}

const THIN: &str = "r1=.01 x1=0 r0=.01 x0=0 normamps=100";

/// Whether `T` may feed `n2`, with its load and with all its export. Every load is balanced.
fn can_feed_unit(line: &str, unit: &str) -> bool {
    let model = by_default(&format!("{}; load n2 50; {unit}", parts(line, &[]))).unwrap();
    model.can_feed("T", "N1") && model.can_export("T", "N1")
}

/// 900 kVA are 52 A in each of three phases, and 156 A in one. The line is rated 100 A.
#[test]
fn a_generator_a_capacitor_or_a_reactor_on_one_phase_fills_that_phase() {
    for (class, size) in [
        ("Generator", "kw=900 pf=1"),
        ("PVSystem", "pmpp=900 kva=900"),
        ("Load", "kw=-900 pf=1"),
        ("Capacitor", "kvar=900"),
        ("Reactor", "kvar=900"),
    ] {
        let on = |connection: &str| can_feed_unit(THIN, &format!("New {class}.u {connection} {size}"));
        assert!(on("phases=3 bus1=n2 kv=10"), "{class}");
        assert!(!on("phases=1 bus1=n2.2 kv=5.77"), "{class}");
    }
}

#[test]
fn a_unit_between_two_phases_fills_both() {
    let between = |kvar: u32| format!("New Capacitor.u phases=1 bus1=n2.1.2 conn=delta kv=10 kvar={kvar}");
    assert!(can_feed_unit(THIN, &between(900)) && !can_feed_unit(THIN, &between(1100)));
}

#[test]
fn a_generator_behind_a_service_transformer_keeps_its_phase() {
    let behind = |windings: &str, unit: &str| {
        let service = format!("New Transformer.t {windings} kvas=[2000 2000] xhl=.1");
        can_feed_unit(THIN, &format!("{service}; New Generator.u {unit} kw=900 pf=1"))
    };
    let three = "buses=[n2 home] kvs=[10 .4]";
    assert!(behind(three, "bus1=home kv=.4"));
    assert!(!behind(three, "phases=1 bus1=home.3 kv=.23"));
    assert!(!behind("phases=1 buses=[n2.2 home.1] kvs=[5.77 .23]", "phases=1 bus1=home.1 kv=.23"));
}

/// The export's way back lowers the next phase, which the load has already taken to 0.91 p.u.
#[test]
fn export_on_one_phase_may_not_take_another_below_the_floor_at_peak() {
    let line = "r1=8 x1=0 r0=8 x0=12";
    let with = |kw: u32| {
        let unit = format!("New Generator.u phases=1 bus1=n2.1 kv=5.77 kw={kw} pf=1");
        let model = by_default(&format!("{}; load n2 1000; {unit}", parts(line, &[]))).unwrap();
        model.can_feed("T", "N1") && model.can_export("T", "N1")
    };
    assert!(with(20) && !with(400));
}

/// The spur is at 98.8% of its rating, and the search keeps 1% in hand. Each 100 kW that pass it add 0.1%.
#[test]
fn a_transfer_that_hardly_touches_a_full_line_may_use_what_is_kept_in_hand() {
    let can_feed = |kw: u32| {
        let parts = parts("r1=1 x1=0 r0=1 x0=0", &[(".1", kw / 3), (".2", kw / 3), (".3", kw / 3)]);
        let model = by_default(&format!("{parts}; line spur end far 100; load far 1652")).unwrap();
        model.can_feed("T", "N1")
    };
    assert!(can_feed(600) && !can_feed(1200));
}

/// Its 1,500 kvar would take 6% from the voltage, and the transfer takes 5% from one phase.
#[test]
fn a_machine_absorbs_kvar_only_down_to_the_voltage_that_it_holds() {
    let can_feed = |settings: &str| {
        let machine = format!("New Generator.g bus1=end kv=10 kw=10 {settings}");
        let parts = parts("r1=2 x1=4 r0=2 x0=4", &[(".1", 750)]);
        by_default(&format!("{parts}; {machine}")).unwrap().can_feed("T", "N1")
    };
    let holding = |pu: f64| format!("model=3 minkvar=-1500 maxkvar=10 vpu={pu}");
    assert!(can_feed(&holding(1.0)) && can_feed(&holding(0.96)));
    assert!(!can_feed(&holding(0.85)) && !can_feed("kvar=-1500"));
}

/// With no load the capacitor raises its phase by 10%. Export on the phase before it lowers that again.
#[test]
fn a_capacitor_may_take_no_phase_above_the_ceiling_while_generation_is_off() {
    let with = |kvar: u32| {
        let bank = format!("New Capacitor.c phases=1 bus1=n2.2 kv=5.77 kvar={kvar}");
        let unit = "New Generator.g phases=1 bus1=n2.1 kv=5.77 kw=200 pf=1";
        let parts = parts("r1=1 x1=2 r0=1 x0=14", &[(".2", 300)]);
        let model = by_default(&format!("{parts}; {bank}; {unit}")).unwrap();
        model.can_feed("T", "N1") && model.can_export("T", "N1")
    };
    assert!(with(400) && !with(510));
}

/// The capacitor raises its phase by 7%. When the other feeder sheds its load, the busbar rises from 0.97 to 1.04 p.u.
#[test]
fn the_ceiling_holds_when_the_busbar_is_at_its_highest() {
    let can_feed = |source_pu: f64| {
        let station = format!(
            "New Vsource.hv bus1=hv basekv=69 pu={source_pu} r1=0 x1=1e-6; \
             New Transformer.t buses=[hv bar] kvs=[69 10] kvas=[30000 30000] xhl=10; \
             switch BW bar w1; New Load.w1 bus1=w1 kv=10 kw=15000 kvar=15000"
        );
        let bank = "New Capacitor.c phases=1 bus1=n2.2 kv=5.77 kvar=550";
        let parts = parts("r1=1 x1=4 r0=1 x0=4", &[(".2", 10)]).replace("switch BS sub", "switch BS bar");
        by_default(&format!("{parts}; {bank}; {station}")).unwrap().can_feed("T", "N1")
    };
    assert!(can_feed(1.0) && !can_feed(1.04));
}

/// Each 1,000 kvar raise the end of the line by 4%.
#[test]
fn a_balanced_model_has_the_ceiling_too() {
    let with = |kvar: u32| {
        let line = "r1=.1 x1=4 r0=.1 x0=4";
        can_feed_unit(line, &format!("New Capacitor.c bus1=n2 kv=10 kvar={kvar}"))
    };
    assert!(with(2000) && !with(2500));
}
