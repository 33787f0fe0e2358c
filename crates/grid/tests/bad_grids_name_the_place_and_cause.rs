use larkspur_grid::{Grid, GridFile, Kind, Position, Section, Source, Switch};

const GOOD: &str = r#"{
  "format": 1, "name": "two feeders",
  "sources": [{"id": "North"}, {"id": "South"}],
  "sections": [{"id": "n1", "load_kw": 900}, {"id": "n2", "load_kw": 600}, {"id": "s1", "load_kw": 700}],
  "switches": [
    {"id": "BN", "ends": ["North", "n1"], "kind": "breaker", "normal": "closed", "rating_kw": 4000},
    {"id": "N1", "ends": ["n1", "n2"], "kind": "switch", "normal": "closed"},
    {"id": "T", "ends": ["n2", "s1"], "kind": "recloser", "normal": "open"},
    {"id": "BS", "ends": ["South", "s1"], "kind": "breaker", "normal": "closed", "rating_kw": 3000}
  ]
}"#;

#[test]
fn each_mistake_has_its_own_message() {
    let cases = [
        (r#""open""#, r#""closed""#, r#"feed in parallel: "BS", "T", "N1", "BN" are all closed"#),
        (
            r#"["n2", "s1"], "kind": "recloser", "normal": "open""#,
            r#"["n2", "n1"], "kind": "switch", "normal": "closed""#,
            r#"has a loop: "T", "N1" are"#,
        ),
        (
            r#""switch", "normal": "closed""#,
            r#""switch", "normal": "open""#,
            r#"sections[1] ("n2"): nothing feeds it"#,
        ),
        (
            r#"["n2", "s1"]"#,
            r#"["n2", "S1"]"#,
            r#"switches[2] ("T"): unknown id "S1" in ends: no section or source has it; the nearest is "s1""#,
        ),
        (
            "4000",
            "1499",
            r#"switches[0] ("BN"): overload in the normal layout: it carries 1500 kW, and its rating_kw is 1499"#,
        ),
        (r#"{"id": "South"}"#, r#"{"id": "South", "capacity_kw": 1}"#, r#"sources[1] ("South"): overload"#),
        (
            r#""id": "N1","#,
            r#""id": "N1", "phases": "ab","#,
            r#"("N1"): has phases AB, but in the normal layout it feeds "n2", which has ABC"#,
        ),
        (
            r#""id": "N1","#,
            r#""id": "N1", "phases": "123","#,
            "(switches[1].phases): phases are one or more of the letters ABC",
        ),
        (r#""recloser""#, r#""breaker", "rating_kw": 1"#, r#"("T"): a breaker must be at a source"#),
        (
            r#""s1"], "kind": "breaker""#,
            r#""s1"], "kind": "switch""#,
            r#"("BS"): is at a source, so its kind must be breaker"#,
        ),
        (r#", "rating_kw": 3000"#, "", r#"("BS"): a breaker needs a rating_kw"#),
        (
            r#"{"id": "South"}"#,
            r#"{"id": "South", "kv": 22}"#,
            r#"("T"): ties different voltages: 12.47 kv from "North" and 22"#,
        ),
        (r#"["n2", "s1"]"#, r#"["n2", "n2"]"#, r#"("T"): both its ends are in "n2""#),
        (r#"["n2", "s1"]"#, r#"["North", "South"]"#, r#"("T"): joins two sources"#),
        (r#"["n2", "s1"]"#, r#"["n2", "s1", "n1"]"#, "(switches[2].ends): a switch has 2 ends, not 3"),
        (r#""id": "T""#, r#""id": "N1""#, r#"switches[2] ("N1"): duplicate id: switches[1]"#),
        (r#""id": "s1""#, r#""id": "North""#, r#"sections[2] ("North"): duplicate id: sources[0]"#),
        (r#""id": "T""#, r#""id": """#, "switches[2]: an id has 1 to 1000 bytes"),
        ("600", r#"600, "customers": 1.5"#, "(sections[1].customers): 1.5 is not a whole number"),
        ("600", r#"600, "customers": -1"#, "(sections[1].customers): -1.0 is out of range"),
        (r#""format": 1,"#, r#""reach": 3,"#, "reach is 3.0, and must be from 1 to 2"),
        (r#""format": 1,"#, r#""ride_through_ms": -1,"#, "ride_through_ms is -1.0"),
        (r#""id": "N1","#, r#""id": "N1", "reclose_ms": [500],"#, "only a breaker or a recloser"),
        (r#""id": "T","#, r#""id": "T", "reclose_ms": [0],"#, r#"("T"): reclose_ms is 0.0"#),
        (r#""id": "T","#, r#""id": "T", "rating_assumed": true,"#, "there is no rating_kw"),
        (r#"["n1", "n2"],"#, r#"["n2", "n1"], "one_way": true,"#, r#"it feeds its first end, "n2""#),
        ("600", "-600", r#"("n2"): load_kw is -600.0, and must be from 0"#),
        ("600", r#""600""#, r#"(sections[1].load_kw): invalid type: string "600", expected a number"#),
        (
            r#""load_kw": 600"#,
            r#""load_KW": 600"#,
            r#"unknown field "load_KW"; the nearest known one is "load_kw""#,
        ),
        (r#""open""#, r#""Open""#, r#"unknown value "Open"; the nearest known one is "open""#),
        (r#""format": 1"#, r#""format": 2"#, "format: is 2, and this version reads only 1"),
        (r#""id": "N1","#, r#""id": "N1", "r_ohm": 900,"#, r#"("BN"): its feeder's voltage collapses"#),
        ("3000}", "3000},", "line 10, column 3: not valid JSON: trailing comma"),
        ("  ]\n}", "", "the file is cut short"),
    ];
    Grid::from_json(GOOD).unwrap();
    for (good, bad, expected) in cases {
        let message = Grid::from_json(&GOOD.replacen(good, bad, 1)).unwrap_err().to_string();
        assert!(message.contains(expected), "{bad}: {message}");
    }
}

#[test]
fn a_count_may_be_written_with_a_point() {
    let grid = Grid::from_json(&GOOD.replace("600", r#"600, "customers": 180.0, "priority": -2.0"#)).unwrap();
    assert_eq!((grid.sections()[1].customers, grid.sections()[1].priority), (180, -2));
}

#[test]
fn a_file_reads_the_same_however_windows_saved_it() {
    let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
    let marked = format!("\u{feff}{}", GOOD.replace('\n', "\r\n"));
    for bytes in [marked.clone().into_bytes(), marked.encode_utf16().flat_map(u16::to_le_bytes).collect()] {
        std::fs::write(&path, bytes).unwrap();
        assert_eq!(Grid::load(&path).unwrap().file(), Grid::from_json(GOOD).unwrap().file());
    }
    std::fs::write(&path, b"{\n\"name\": \"caf\xe9\"}").unwrap();
    let expected = format!("{}: line 2: is not UTF-8 text; save the file as UTF-8", path.display());
    assert_eq!(Grid::load(&path).unwrap_err().to_string(), expected);
}

/// One feeder of `switches`, in which `parent` gives the section that feeds each other one.
fn feeder(switches: usize, parent: fn(usize) -> usize) -> GridFile {
    let mut file = GridFile::new("");
    file.sources.push(Source::new("S"));
    file.sections = (0..switches).map(|n| Section::new(n.to_string(), 0.0)).collect();
    file.switches.push(Switch {
        rating_kw: Some(1.0),
        ..Switch::new("B", ["S", "0"], Kind::Breaker, Position::Closed)
    });
    let line = |n: usize| {
        Switch::new(format!("W{n}"), [parent(n), n].map(|at| at.to_string()), Kind::Switch, Position::Closed)
    };
    file.switches.extend((1..switches).map(line));
    file
}

#[test]
fn the_size_limits_are_exact() {
    Grid::new(feeder(32, |_| 0)).unwrap();
    let error = Grid::new(feeder(33, |_| 0)).unwrap_err();
    assert_eq!(error.cause, "has 33 switches on it, and the limit is 32");

    let longest = Grid::new(feeder(65_000, |n| n - 1)).unwrap();
    assert_eq!(longest.slices()[64_999].domain.cells.len(), 65_001);
    let error = Grid::new(feeder(65_001, |n| n - 1)).unwrap_err();
    assert_eq!(error.cause, "its domain has 65001 switches, and the limit is 65000");
}

#[test]
fn two_ids_with_one_key_are_refused_only_within_a_domain() {
    let [a, b] = ["SW4938938", "SW34466711"];
    assert_eq!(larkspur_grid::Key::of(a), larkspur_grid::Key::of(b));
    let tied = GOOD.replace("\"BN\"", &format!("{a:?}")).replace("\"BS\"", &format!("{b:?}"));
    assert!(Grid::from_json(&tied).unwrap_err().cause.contains("have the same hash; rename one"));
    Grid::from_json(&tied.replace(r#"["n2", "s1"]"#, r#"["n2", "n1"]"#)).unwrap();
}

#[test]
fn a_negative_zero_gives_the_same_slices_as_zero() {
    let signed = GOOD.replace("600", r#"600, "load_kvar": -0.0"#).replace("4000", r#"4000, "x_ohm": -0.0"#);
    assert_eq!(Grid::from_json(&signed).unwrap().slices(), Grid::from_json(GOOD).unwrap().slices());
}

#[test]
fn generation_is_saved_and_every_slice_tells_of_it() {
    let grid = Grid::from_json(&GOOD.replace("600", r#"600, "der_kw": 250"#)).unwrap();
    assert!(grid.file().to_json().contains(r#""der_kw":250.0"#));
    let without = Grid::from_json(GOOD).unwrap().slices();
    assert!(without.iter().all(|slice| !slice.has_generation));
    let generating = grid.sections().iter().position(|section| section.der_kw > 0.0).unwrap();
    for (switch, (with, without)) in grid.slices().iter().zip(without).enumerate() {
        assert!(with.has_generation && with.has_shapes_of(&without));
        let differs = |cell| with.domain.cells[usize::from(cell)] != without.domain.cells[usize::from(cell)];
        assert_eq!(
            with.edge().ends.map(differs),
            grid.ends(switch).map(|end| end.section() == Some(generating))
        );
    }
    let error = Grid::from_json(&GOOD.replace("600", r#"600, "der_kw": -1"#)).unwrap_err();
    assert!(error.to_string().contains("der_kw is -1.0, and must be from 0"), "{error}");
}

#[test]
fn the_normal_layout_must_carry_its_export() {
    let exporting = |der_kw: f64, capacity_kw: f64| {
        let mut file = Grid::from_json(GOOD).unwrap().file().clone();
        file.sections[..2].iter_mut().for_each(|section| section.der_kw = der_kw / 2.0);
        (file.switches[0].rating_kw, file.sources[0].capacity_kw) = (Some(4000.0), Some(capacity_kw));
        Grid::new(file).map(drop).map_err(|error| error.to_string())
    };
    assert_eq!(exporting(4000.0, 4000.0), Ok(()));
    let error = exporting(4001.0, 5000.0).unwrap_err();
    assert!(
        error.contains("switches[0]") && error.contains("4001 kW of der_kw, and its rating_kw is 4000"),
        "{error}"
    );
    let error = exporting(4000.0, 3999.0).unwrap_err();
    assert!(error.contains("sources[0]") && error.contains("its capacity_kw is 3999"), "{error}");
}
