//! What a new revision of the grid changes for a controller: only figures, or the shape of one of its sections.

use crate::walk::normal_feeders;
use crate::{CellKind, Key, Side, Slice};
use rustc_hash::{FxHashMap, FxHashSet};

impl Slice {
    /// A digest of what all the members of the cell on this side must have been told alike, to share its key.
    ///
    /// Loads, ratings and settings are no part of it, since each is used by one member at a time, and that one goes by
    /// its own revision. A shape that comes back is a new one: a member that slept through the change has a stale key.
    pub fn shape(&self, side: Side) -> u64 {
        self.boundary(side).wrapping_add(self.shaped_at[side])
    }

    /// A controller can take `other` in place of this slice, and keep its keys.
    pub fn has_shapes_of(&self, other: &Slice) -> bool {
        Side::BOTH.into_iter().all(|side| self.shape(side) == other.shape(side))
    }

    /// In `later`, a switch round one of its two sections recloses that doesn't in this slice, as after an `unbypass`.
    pub fn lacks_a_recloser_of(&self, later: &Slice) -> bool {
        later.reclosers().any(|new| self.reclosers().all(|known| known != new))
    }

    fn reclosers(&self) -> impl Iterator<Item = Key> {
        let edges = self.neighbours.iter().filter_map(|other| other.edge).chain([self.own]);
        let edges = edges.map(|edge| &self.domain.edges[usize::from(edge)]);
        edges.filter(|edge| !edge.reclose_ms.is_empty()).map(|edge| edge.key)
    }

    fn normal_feeder(&self, side: Side) -> Option<Key> {
        let feeder = normal_feeders(&self.domain)[usize::from(self.edge().ends[side])]?;
        Some(self.domain.edges[usize::from(feeder)].key)
    }

    fn member_keys(&self, side: Side) -> Vec<Key> {
        let others = self.neighbours.iter().filter(|other| other.shares[side]);
        let mut members = Vec::from_iter(others.map(|other| other.key).chain([self.edge().key]));
        members.sort_unstable();
        members
    }

    fn boundary(&self, side: Side) -> u64 {
        let (own, edges) = (self.edge(), &self.domain.edges);
        let cell = &self.domain.cells[usize::from(own.ends[side])];
        let members = self.member_keys(side);
        let (has_key, normal) = match cell.kind {
            // Its other breakers may lie outside the domain.
            CellKind::Source { capacity_kw, .. } => (capacity_kw.is_some(), Vec::new()),
            _ => (true, cell.members.iter().map(|&member| edges[usize::from(member)].normal).collect()),
        };
        let bytes = postcard::to_extend(&(cell.key, members, has_key, normal), Vec::new());
        let hash = blake3::hash(&bytes.expect("a vector has room for any tuple"));
        u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }
}

/// Numbers a fleet's new slices as `revision`. `earlier` are those that its controllers had until now. A slice that
/// has not changed keeps its number, and so does a shape.
///
/// Where sections have been joined in another way, one that is now fed from another end has a new shape. Its flow may have been
/// turned round by hand, with its key still trapped by the switch that fed it before. Only a census puts that right.
/// `is_unfinished` says that some of `earlier` may show such a joining already, since a change of shapes was cut short.
pub fn number_slices<'a>(
    slices: &mut [Slice],
    earlier: impl IntoIterator<Item = &'a Slice>,
    revision: u64,
    is_unfinished: bool,
) {
    let (mut shaped_at, mut by_key) = (FxHashMap::default(), FxHashMap::default());
    let earlier = Vec::from_iter(earlier);
    let joins = |slice: &Slice| Side::BOTH.map(|side| slice.member_keys(side));
    let old_joins = FxHashSet::from_iter(earlier.iter().copied().flat_map(joins));
    let is_rejoined =
        is_unfinished || slices.iter().flat_map(joins).any(|members| !old_joins.contains(&members));
    let layout =
        |slice: &Slice, side: Side| (slice.boundary(side), slice.normal_feeder(side).filter(|_| is_rejoined));
    for old in earlier {
        by_key.insert(old.edge().key, old);
        for side in Side::BOTH {
            // They differ only after a provisioning that was cut short.
            let since = shaped_at.entry(layout(old, side)).or_insert(0);
            *since = old.shaped_at[side].max(*since);
        }
    }
    for slice in slices {
        slice.shaped_at = Side::BOTH.map(|side| *shaped_at.get(&layout(slice, side)).unwrap_or(&revision));
        let old = by_key.get(&slice.edge().key).copied();
        slice.revision = old.map_or(revision, |old| old.revision);
        if old != Some(slice) {
            slice.revision = revision;
        }
    }
}
