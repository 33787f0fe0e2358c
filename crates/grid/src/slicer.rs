//! Cuts a grid into the slices that its controllers are given.

use crate::feeders::sorted_set;
use crate::{Bypass, Cell, CellKind, Domain, Edge, EdgeIx, End, FeederIx, Grid, Key, Neighbour, Slice};
use rustc_hash::FxHashMap;
use std::sync::Arc;

impl Grid {
    /// Every controller's slice, in the order of the switches.
    pub fn slices(&self) -> Vec<Slice> {
        self.slices_of(0..self.switches().len())
    }

    /// Some controllers' slices, in time that depends only on their domains.
    pub fn slices_of(&self, controllers: impl IntoIterator<Item = usize>) -> Vec<Slice> {
        let mut slicer = Slicer {
            grid: self,
            domains: FxHashMap::default(),
            common: FxHashMap::default(),
            keys: FxHashMap::default(),
            cell_keys: FxHashMap::default(),
        };
        controllers.into_iter().map(|controller| slicer.slice(controller)).collect()
    }
}

/// The feeder or two that a controller belongs to, which settle its domain.
type Home<'g> = &'g [usize];

struct BuiltDomain {
    domain: Arc<Domain>,
    /// The grid's index of each edge.
    switches: Vec<usize>,
}

struct Slicer<'g> {
    grid: &'g Grid,
    domains: FxHashMap<Home<'g>, BuiltDomain>,
    common: FxHashMap<[Home<'g>; 2], Arc<[EdgeIx]>>,
    keys: FxHashMap<usize, Key>,
    cell_keys: FxHashMap<End, Key>,
}

impl Slicer<'_> {
    fn slice(&mut self, controller: usize) -> Slice {
        let grid = self.grid;
        let home = grid.feeders_of(controller);
        if !self.domains.contains_key(home) {
            let built = self.build_domain(controller);
            self.domains.insert(home, built);
        }
        let domain = self.domains[home].domain.clone();
        let mut neighbours: Vec<Neighbour> = grid
            .neighbours(controller)
            .into_iter()
            .map(|other| self.neighbour(controller, other, &domain))
            .collect();
        neighbours.sort_unstable_by_key(|neighbour| neighbour.key);
        let own = edge_with_key(&domain, self.key(controller)).expect("a domain holds its own controllers");
        let bypasses = self.bypasses(controller, &neighbours, &domain);
        Slice {
            domain,
            own,
            neighbours,
            revision: 0,
            shaped_at: [0; 2],
            bypasses,
            retired: Vec::new(),
            has_generation: grid.has_generation,
            has_cold_load: grid.has_cold_load,
            joints: grid.ends(controller).map(|end| grid.joints(end)),
            shares: grid.shares(controller),
        }
    }

    fn bypasses(&mut self, controller: usize, neighbours: &[Neighbour], domain: &Domain) -> Vec<Bypass> {
        let grid = self.grid;
        let bypass = |other: usize| {
            let between = grid.neighbours(other).into_iter().map(|between| self.key(between));
            let round = between.filter_map(|key| neighbours.binary_search_by_key(&key, |n| n.key).ok());
            Bypass { round: sorted_set(round), to: self.neighbour(controller, other, domain) }
        };
        let mut bypasses: Vec<Bypass> = grid.second_hops(controller).into_iter().map(bypass).collect();
        // Breakers of one source whose feeders have no tie between them have nothing to tell each other.
        bypasses.retain(|bypass| !bypass.to.common.is_empty());
        bypasses.sort_unstable_by_key(|bypass| bypass.to.key);
        bypasses
    }

    fn neighbour(&mut self, controller: usize, other: usize, domain: &Domain) -> Neighbour {
        let grid = self.grid;
        let key = self.key(other);
        let homes = [controller, other].map(|switch| grid.feeders_of(switch));
        let switches = &self.domains[homes[0]].switches;
        let common = self.common.entry(homes).or_insert_with(|| {
            let shared = (0..).zip(switches).filter(|&(_, &switch)| grid.in_domain(other, switch));
            shared.map(|(edge, _)| edge).collect()
        });
        Neighbour {
            id: grid.switches()[other].id.clone(),
            key,
            edge: edge_with_key(domain, key),
            shares: grid.ends(controller).map(|end| grid.ends(other).contains(&end)),
            comms: grid.link_comms(controller, other),
            common: common.clone(),
        }
    }

    fn key(&mut self, switch: usize) -> Key {
        *self.keys.entry(switch).or_insert_with(|| Key::of(&self.grid.switches()[switch].id))
    }

    fn cell_key(&mut self, end: End) -> Key {
        *self.cell_keys.entry(end).or_insert_with(|| Key::of(self.grid.end_id(end)))
    }

    /// Everything is put in order of key, so that reordering the grid file changes no slice.
    fn build_domain(&mut self, controller: usize) -> BuiltDomain {
        let grid = self.grid;
        let switches =
            sorted_set(grid.domain_switches(controller).into_iter().map(|switch| (self.key(switch), switch)));
        let ends = switches.iter().flat_map(|&(_, switch)| grid.ends(switch));
        let ends = sorted_set(sorted_set(ends).into_iter().map(|end| (self.cell_key(end), end)));
        let edge_of: FxHashMap<usize, EdgeIx> = switches.iter().map(|&(_, switch)| switch).zip(0..).collect();
        let cell_of: FxHashMap<End, u16> = ends.iter().map(|&(_, end)| end).zip(0..).collect();
        let breaker_edge = |feeder: usize| (edge_of[&grid.feeders()[feeder].breaker], feeder);
        let feeders = sorted_set(grid.domain_feeders(controller).into_iter().map(breaker_edge));
        let feeder_of: FxHashMap<usize, FeederIx> =
            feeders.iter().map(|&(_, feeder)| feeder).zip(0..).collect();

        let cell = |&(key, end): &(Key, End)| Cell {
            id: grid.end_id(end).to_owned(),
            key,
            kind: cell_kind(grid, end, &feeder_of),
            members: sorted_set(grid.members(end).iter().filter_map(|member| edge_of.get(member).copied())),
        };
        let edge = |&(key, index): &(Key, usize)| {
            let switch = &grid.switches()[index];
            Edge {
                id: switch.id.clone(),
                key,
                ends: grid.ends(index).map(|end| cell_of[&end]),
                kind: switch.kind,
                normal: switch.normal,
                rating_kw: switch.rating_kw,
                r_ohm: switch.r_ohm,
                x_ohm: switch.x_ohm,
                kv: grid.kv(index),
                phases: grid.phases_through(index),
                operate_ms: grid.operate_ms(index),
                comms: grid.comms(index),
                reclose_ms: switch.reclose_ms.clone(),
                flag_ms: switch.flag_ms,
                one_way: switch.one_way,
                ratings: grid.ratings(index),
                ratio: switch.ratio,
                feeders: sorted_set(
                    grid.feeders_of(index).iter().filter_map(|feeder| feeder_of.get(feeder).copied()),
                ),
            }
        };
        let domain = Domain {
            cells: ends.iter().map(cell).collect(),
            edges: switches.iter().map(edge).collect(),
            feeders: feeders.iter().map(|&(breaker, _)| breaker).collect(),
            ride_through_ms: grid.file().ride_through_ms,
            reboot_ms: grid.file().reboot_ms,
            longest_dead_ms: grid.longest_dead_ms,
            reach: grid.file().reach,
            derived: Default::default(),
        };
        BuiltDomain {
            domain: Arc::new(domain),
            switches: switches.iter().map(|&(_, switch)| switch).collect(),
        }
    }
}

fn edge_with_key(domain: &Domain, key: Key) -> Option<EdgeIx> {
    domain.edges.binary_search_by_key(&key, |edge| edge.key).ok().map(|edge| edge as EdgeIx)
}

fn cell_kind(grid: &Grid, end: End, feeder_of: &FxHashMap<usize, FeederIx>) -> CellKind {
    match end {
        End::Source(index) => {
            let source = &grid.sources()[index];
            CellKind::Source { capacity_kw: source.capacity_kw, voltage_pu: source.voltage_pu }
        }
        End::Section(index) => {
            let section = &grid.sections()[index];
            feeder_of.get(&grid.feeder_of(index)).map_or(CellKind::Outside, |&feeder| CellKind::Section {
                load_kw: section.load_kw,
                load_kvar: section.load_kvar,
                priority: section.priority,
                phases: section.phases,
                floor_pu: grid.floor_pu(index),
                feeder,
                der_kw: section.der_kw,
                cold_load: grid.cold_load(index),
            })
        }
    }
}
