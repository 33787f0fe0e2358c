mod common;

use common::{Imported, assert_refused, import, import_files, text};
use larkspur_import::{Error, Options};

fn resaved(change: impl Fn(String) -> Vec<u8>) -> Result<Imported, Error> {
    let [sections, switches] = ["tables/sections.csv", "tables/switches.csv"].map(|name| change(text(name)));
    import_files(&[("b.CSV", &switches), ("a.csv", &sections)], &Options::default())
}

fn edited(from: &str, to: &str) -> Result<Imported, Error> {
    resaved(|text| text.replace(from, to).into())
}

#[test]
fn every_column_reaches_the_grid() {
    let tables = import("tables");
    let (road, tie) = (tables.section("Zürich Road"), tables.switch("T"));
    assert_eq!((road.load_kw, road.load_kvar, road.customers, road.priority), (600.75, 120.5, 180, 1));
    assert_eq!((tie.rating_kw, tie.r_ohm, tie.x_ohm, tie.kind.trips()), (Some(2500.0), 0.5, 0.25, true));
    assert_eq!((tables.grid.sources()[0].kv, tables.grid.sources()[0].capacity_kw), (11.0, Some(5000.0)));
    assert_eq!(tables.section("Orchard").phases.to_string(), "B");
}

#[test]
fn tables_as_spreadsheets_save_them_read_like_clean_ones() {
    let ways: [fn(String) -> Vec<u8>; 6] = [
        |text| format!("\u{feff}{}", text.replace('\n', "\r\n")).into(),
        |text| text.replace(',', ";").replace('.', ",").replace("1250", "1.250").into(),
        |text| format!("Valley Electric, 2024\n\n,,\n{text},,,\n").into(),
        |text| {
            text.replace("load_kw", " Load (kW) ")
                .replace("closed", "CLOSED")
                .replace(",Harbour", ",harbour")
                .replace(",Zü", ",Zu\u{308}")
                .into()
        },
        |text| text.replace("1250.5", "\"1,250.5\"").into(),
        |text| {
            format!("\u{feff}{}", text.replace(',', "\t")).encode_utf16().flat_map(u16::to_le_bytes).collect()
        },
    ];
    let clean = import("tables").grid;
    for way in ways {
        let grid = resaved(way).unwrap().grid;
        assert_eq!(
            (grid.sources(), grid.sections(), grid.switches()),
            (clean.sources(), clean.sections(), clean.switches())
        );
    }
}

#[test]
fn a_number_that_reads_two_ways_is_refused() {
    let switches = "id;from;to;kind;normal\nB;Sub;a;breaker;closed";
    let with = |kw: &str| {
        import_files(
            &[("a.csv", format!("id;load_kw\na;{kw}").as_bytes()), ("b.csv", switches.as_bytes())],
            &Options::default(),
        )
    };
    assert_refused(with("1.250"), "a.csv:2", "thousands or a fraction");
    assert_eq!(with("1,25").unwrap().section("a").load_kw, 1.25);
}

#[test]
fn a_mistake_is_named_with_its_line() {
    assert_refused(edited("Road,Harbour", "Road,Harbor"), "b.CSV:5", "the nearest is \"Harbour\"");
    assert_refused(edited("rating_kw", "ratng_kw"), "b.CSV:1", "the nearest is \"rating_kw\"");
    assert_refused(edited("45.5", "45,5"), "a.csv:6", "");
    assert_refused(edited("700.25", "n/a"), "a.csv:7", "not a number");
    assert_refused(edited("closed,4000", "closed,1000"), "b.CSV:2", "overload");
    assert_refused(resaved(|text| text.chars().map(|c| c as u8).collect()), "b.CSV:3", "CSV UTF-8");
}

#[test]
fn notes_and_an_earlier_grid_in_the_folder_are_passed_over_in_any_letter_case() {
    let folder = tempfile::tempdir().unwrap();
    for name in ["sections.csv", "switches.csv"] {
        std::fs::write(folder.path().join(name), text(&format!("tables/{name}"))).unwrap();
    }
    for name in ["notes.txt", "README.TXT", "GRID.JSON"] {
        std::fs::write(folder.path().join(name), "not a table").unwrap();
    }
    let imported = common::import_with(&[folder.path().into()], &Options::default()).unwrap();
    assert_eq!(imported.grid.switches(), import("tables").grid.switches());
}

#[test]
fn a_switch_that_is_listed_twice_and_a_quote_that_takes_in_other_rows_are_refused() {
    assert_refused(edited("N2,", "n1,"), "b.CSV:4", "listed twice");
    assert_refused(edited("0.75,B", "0.75,\"B"), "b.CSV:4", "quote");
    let closed_later =
        resaved(|text| text.replace("0.75,B", "0.75,\"B").replace("0.25,ABC", "0.25,ABC\"").into());
    assert_refused(closed_later, "b.CSV:4", "quote");
    let two_open = resaved(|text| text.replace("N1,", "\"N1,").replace("T,Z", "\"T,Z").into());
    assert_refused(two_open, "b.CSV:3", "quote");
}

fn tables(sections: &str, switches: &str) -> Result<Imported, Error> {
    import_files(&[("a.csv", sections.as_bytes()), ("b.csv", switches.as_bytes())], &Options::default())
}

const RING: &str = "id,from,to,normal,kind,rating_kw,reclose_ms
BN,North,n,closed,breaker,5000,300 15000
T,n,far,open,switch,5000,
S,s,far,closed,switch,800,
BS,South,s,closed,breaker,5000,";

#[test]
fn dead_times_reach_the_grid() {
    let ring = tables("id,load_kw\nn,300\ns,200\nfar,400", RING).unwrap();
    assert_eq!(ring.switch("BN").reclose_ms, [300.0, 15_000.0]);
}

#[test]
fn a_switch_with_no_controller_keeps_its_rating() {
    let ring =
        tables("id,load_kw\nn,300\ns,200\nfar,400", &RING.replace("switch,800", "manual,800")).unwrap();
    assert_eq!(ring.switch("BS").rating_kw, Some(1000.0));
}

#[test]
fn a_single_phase_section_passes_on_one_phase() {
    let ring = tables("id,load_kw,phases\nn,300,\ns,200,\nfar,500,A", RING).unwrap();
    assert_eq!(ring.switch("T").phases.to_string(), "A");
}

#[test]
fn a_row_that_is_longer_than_the_header_and_the_other_rows_is_refused() {
    let sections = "id,load_kw,load_kvar,customers\nn,300,,\ns,2,250,,\nfar,400,,";
    assert_refused(tables(sections, RING), "a.csv:3", "more cells");
}

#[test]
fn a_text_file_in_a_folder_is_read_if_it_is_a_table_and_listed_if_not() {
    let folder = tempfile::tempdir().unwrap();
    for (name, text) in [
        ("sections.csv", "id,load_kw\nn,300\ns,200\nfar,400"),
        ("switches.csv", RING),
        ("sources.txt", "id\tcapacity_kw\nNorth\t5000\nSouth\t1200"),
        ("notes.txt", "The columns:\nid, from, to, normal\nSaved in May."),
    ] {
        std::fs::write(folder.path().join(name), text).unwrap();
    }
    let ring = common::import_with(&[folder.path().into()], &Options::default()).unwrap();
    assert_eq!(ring.grid.sources()[1].capacity_kw, Some(1200.0));
    assert!(ring.noted("else is in the folder", "").ends_with("notes.txt"));
}

#[test]
fn a_switchs_x_is_refused_since_it_may_be_a_reactance() {
    assert_refused(edited("x_ohm", "X"), "b.CSV:1", "name it `x_ohm`");
}

#[test]
fn generation_and_fault_rates_reach_the_grid() {
    let sections = b"id,load_kw,der_kw,faults_per_year,repair_hours\na,100,40,0.25,4\n";
    let switches = b"id,from,to,normal,kind\nB,sub,a,closed,breaker\n";
    let tables = import_files(&[("a.csv", sections), ("b.csv", switches)], &Options::default()).unwrap();
    let section = tables.section("a");
    assert_eq!(
        (section.der_kw, section.faults_per_year, section.repair_hours),
        (40.0, Some(0.25), Some(4.0))
    );
}

#[test]
fn a_manual_switch_that_is_named_stays_in_the_file_with_its_line() {
    let switches = text("tables/switches.csv").replace("Road,switch", "Road,manual");
    let sections = text("tables/sections.csv");
    let files = [("a.csv", sections.as_bytes()), ("b.csv", switches.as_bytes())];
    let keeping =
        |name: &str| import_files(&files, &Options { manual: vec![name.into()], ..Options::default() });
    let (kept, controlled) = (keeping("n1").unwrap().grid, import("tables"));
    let expected = larkspur_grid::Switch { manual: true, ..controlled.switch("N1").clone() };
    assert_eq!((kept.manual_switch("N1"), kept.switch_index("N1")), (Some(&expected), None));
    assert!(keeping("T").err().unwrap().to_string().contains("which trips"));
}

#[test]
fn a_dead_time_whose_thousands_may_be_set_apart_is_refused() {
    let with = |cell| tables("id,load_kw\nn,300\ns,200\nfar,400", &RING.replace("300 15000", cell));
    for cell in ["2 500", "500 2 000", "500/15 000", "120 000"] {
        assert_refused(with(cell), "b.csv:2", "may set thousands apart");
    }
    for (cell, times) in [("300 500", [300.0, 500.0]), ("50 / 500", [50.0, 500.0])] {
        assert_eq!(with(cell).unwrap().switch("BN").reclose_ms, times);
    }
}

#[test]
fn faults_beyond_a_fuse_are_left_out() {
    let sections = "id,load_kw,faults_per_year\ntown,900,0.25\nlane,100,2";
    let switches = "id,from,to,normal,kind\nB,Mill,town,closed,breaker\nF,lane,town,closed,Fuse";
    assert_eq!(tables(sections, switches).unwrap().section("town").faults_per_year, Some(0.25));
    let unfused = tables(sections, &switches.replace("Fuse", "manual")).unwrap();
    assert_eq!(unfused.section("town").faults_per_year, Some(2.25));
}
