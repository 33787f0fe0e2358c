use larkspur_grid::{Grid, InputError, Ratings};

/// At 10 kV, M carries 1,000 kVA and 57.7 A, and the breaker twice that.
fn grid(fields: &str) -> Result<Grid, InputError> {
    Grid::from_json(&format!(
        r#"{{"sources": [{{"id": "N", "kv": 10}}, {{"id": "S", "kv": 10}}],
        "sections": [{{"id": "a", "load_kw": 800, "load_kvar": 600}}, {{"id": "s", "load_kw": 1}},
                     {{"id": "b", "load_kw": 800, "load_kvar": 600, "der_kw": 950}}],
        "switches": [
          {{"id": "BN", "ends": ["N", "a"], "kind": "breaker", "normal": "closed", "rating_kw": 9000}},
          {{"id": "M", "ends": ["a", "b"], "kind": "switch", "normal": "closed", {fields}}},
          {{"id": "T", "ends": ["b", "s"], "kind": "switch", "normal": "open"}},
          {{"id": "BS", "ends": ["S", "s"], "kind": "breaker", "normal": "closed", "rating_kw": 9000}}]}}"#
    ))
}

#[track_caller]
fn assert_refused(fields: &str, cause: &str) {
    let error = grid(fields).expect_err("it was accepted").to_string();
    assert!(error.contains("\"M\"") && error.contains(cause), "{error}");
}

#[test]
fn the_normal_layout_must_fit_each() {
    assert!(grid(r#""rating_kva": 1000, "rating_amps": 58, "export_kw": 950"#).is_ok());
    assert_refused(r#""rating_kva": 999"#, "it carries 1000.00 kVA, and its rating_kva is 999");
    assert_refused(r#""rating_amps": 57"#, "it carries 57.74 A, and its rating_amps is 57");
    assert_refused(r#""export_kw": 949"#, "its export_kw is 949");
    assert_refused(r#""rating_amps": 58"#, "its rating_amps allows 904.1 kW of that");
    assert_refused(r#""rating_amps": -1"#, "rating_amps is -1.0");
}

#[test]
fn a_manual_switch_s_amperes_go_to_the_switches_round_it_or_become_kw() {
    let folded = |amps: u32| {
        let grid = grid(&format!(r#""manual": true, "rating_amps": {amps}"#)).unwrap();
        let tie = &grid.switches()[grid.switch_index("T").unwrap()];
        (grid.switches()[0].rating_amps, tie.rating_amps, tie.rating_kw.unwrap().round())
    };
    // Their export has only kW to keep it, at 0.9 p.u.
    assert_eq!(folded(200), (Some(200.0), Some(200.0), 2168.0));
    // The breaker carries more than 100 A, so the tie has what is spare at 0.85 p.u. and a power factor of 0.8.
    assert_eq!(folded(100), (None, None, 228.0));
    assert_refused(r#""manual": true, "rating_amps": 62"#, "too near its rating_kva or rating_amps");
}

#[test]
fn a_slice_without_them_has_the_bytes_of_the_flag_that_it_held_before() {
    for assumed in [false, true] {
        let (ratings, flag) =
            (Ratings { assumed, ..Ratings::default() }, postcard::to_extend(&assumed, vec![]).unwrap());
        assert_eq!(postcard::to_extend(&ratings, vec![]).unwrap(), flag);
        assert_eq!(postcard::from_bytes::<Ratings>(&flag).unwrap(), ratings);
    }
    let slice =
        grid(r#""rating_kva": 2000, "rating_amps": 90, "export_kw": 999"#).unwrap().slices().remove(1);
    assert_eq!(slice.edge().ratings.export_kw, Some(999.0));
    assert_eq!(slice, postcard::from_bytes(&postcard::to_extend(&slice, vec![]).unwrap()).unwrap());
}
