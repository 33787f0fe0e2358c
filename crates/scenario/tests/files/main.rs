//! The scenario and trace files, read and written.

mod scenario;
mod trace;
mod trigger;

use larkspur_grid::Grid;

fn grid() -> Grid {
    Grid::from_json(
        r#"{"format": 1, "name": "two feeders",
        "sources": [{"id": "North"}, {"id": "South"}],
        "sections": [{"id": "n1", "load_kw": 9}, {"id": "n2", "load_kw": 6}, {"id": "<b>\"=1+1", "load_kw": 7}],
        "switches": [
          {"id": "BN", "ends": ["North", "n1"], "kind": "breaker", "normal": "closed", "rating_kw": 40},
          {"id": "N1", "ends": ["n1", "n2"], "kind": "switch", "normal": "closed"},
          {"id": "T", "ends": ["n2", "<b>\"=1+1"], "kind": "recloser", "normal": "open"},
          {"id": "BS", "ends": ["South", "<b>\"=1+1"], "kind": "breaker", "normal": "closed", "rating_kw": 40}]}"#,
    )
    .unwrap()
}
