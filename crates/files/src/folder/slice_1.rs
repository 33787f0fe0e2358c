//! The slice file of version 0.3.0. Postcard has no field tags, so these keep that version's fields and their order.

use super::slice_2::Cell2;
use larkspur_grid::{
    Cell, CellIx, Comms, DEFAULT_REACH, DEFAULT_REBOOT_MS, DEFAULT_RIDE_THROUGH_MS, Domain, Edge, EdgeIx,
    FeederIx, Key, Kind, Neighbour, Phases, Position, Slice,
};
use serde::Deserialize;
use std::sync::Arc;

const MAGIC: &[u8] = b"larkspur slice 1\n";

#[derive(Deserialize)]
struct Slice1 {
    cells: Vec<Cell2>,
    edges: Vec<Edge1>,
    feeders: Vec<EdgeIx>,
    own: EdgeIx,
    neighbours: Vec<Neighbour>,
    _cell_digests: [u64; 2],
}

#[derive(Deserialize)]
struct Edge1 {
    id: String,
    key: Key,
    ends: [CellIx; 2],
    kind: Kind,
    normal: Position,
    rating_kw: Option<f64>,
    r_ohm: f64,
    x_ohm: f64,
    kv: f64,
    phases: Phases,
    operate_ms: f64,
    comms: Comms,
    feeders: Vec<FeederIx>,
}

/// What that version lacked takes its default, as it does in a grid file.
pub(super) fn decode(content: &[u8]) -> Option<Slice> {
    let old: Slice1 = postcard::from_bytes(content.strip_prefix(MAGIC)?).ok()?;
    let domain = Domain {
        cells: old.cells.into_iter().map(Cell::from).collect(),
        edges: old.edges.into_iter().map(Edge::from).collect(),
        feeders: old.feeders,
        ride_through_ms: DEFAULT_RIDE_THROUGH_MS,
        longest_dead_ms: 0.0,
        reboot_ms: DEFAULT_REBOOT_MS,
        reach: DEFAULT_REACH,
        derived: Default::default(),
    };
    Some(Slice {
        bypasses: Vec::new(),
        has_generation: false,
        has_cold_load: false,
        joints: Default::default(),
        shares: None,
        domain: Arc::new(domain),
        own: old.own,
        neighbours: old.neighbours,
        retired: Vec::new(),
        revision: 0,
        shaped_at: [0; 2],
    })
}

impl From<Edge1> for Edge {
    fn from(old: Edge1) -> Edge {
        Edge {
            id: old.id,
            key: old.key,
            ends: old.ends,
            kind: old.kind,
            normal: old.normal,
            rating_kw: old.rating_kw,
            r_ohm: old.r_ohm,
            x_ohm: old.x_ohm,
            kv: old.kv,
            phases: old.phases,
            operate_ms: old.operate_ms,
            comms: old.comms,
            feeders: old.feeders,
            reclose_ms: Vec::new(),
            flag_ms: 0.0,
            one_way: false,
            ratings: Default::default(),
            ratio: 1.0,
        }
    }
}
