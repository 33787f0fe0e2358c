//! What a controller has been provisioned with, and how the lab finds the switches that it names.

use larkspur_grid::{Comms, Domain, Grid, Neighbour, Slice};
use larkspur_mesh::Secret;
use std::collections::BTreeMap;
use std::sync::Arc;

/// A numbered slice for one controller. Its switches must all be in the fleet's grid.
#[derive(Clone, Debug)]
pub struct Push {
    /// When it is on the controller's disk, since time 0.
    pub at_ms: f64,
    pub slice: Arc<Slice>,
    /// The sections that it is to tag, each with the revision that asks for that.
    pub tagged_at: BTreeMap<String, u64>,
}

pub struct Folder {
    /// The grid's index of its switch.
    pub switch: usize,
    pub slice: Arc<Slice>,
    pub tagged_at: BTreeMap<String, u64>,
    /// The same sections, as the field program lists them too.
    pub first_tags: Vec<String>,
    /// The grid's index of each of the slice's peers, and the link's medium.
    pub peers: Box<[(usize, Comms)]>,
    /// The grid's index of each edge of the domain.
    pub domain_switches: Arc<[u32]>,
}

fn index(grid: &Grid, id: &str) -> usize {
    grid.switch_index(id).expect("a slice names only its grid's switches")
}

pub fn domain_switches(grid: &Grid, domain: &Domain) -> Arc<[u32]> {
    domain.edges.iter().map(|edge| index(grid, &edge.id) as u32).collect()
}

impl Folder {
    pub fn new(grid: &Grid, slice: Arc<Slice>, domain_switches: Arc<[u32]>) -> Folder {
        let peers = slice.contacts().map(|other: &Neighbour| (index(grid, &other.id), other.comms)).collect();
        Folder {
            switch: index(grid, &slice.edge().id),
            slice,
            tagged_at: Default::default(),
            first_tags: Vec::new(),
            peers,
            domain_switches,
        }
    }

    pub fn pushed(grid: &Grid, slice: Arc<Slice>, tagged_at: BTreeMap<String, u64>) -> Folder {
        let switches = domain_switches(grid, &slice.domain);
        Folder {
            first_tags: tagged_at.keys().cloned().collect(),
            tagged_at,
            ..Folder::new(grid, slice, switches)
        }
    }

    /// Nobody listens in on a simulation, so a pair's secret need only differ from the other pairs'.
    pub fn secrets(&self) -> Vec<Secret> {
        let secret = |&(other, _): &(usize, Comms)| {
            let words =
                [self.switch.min(other), self.switch.max(other)].map(|word| (word as u64).to_le_bytes());
            let mut secret = Secret([0; 32]);
            secret.0[..16].copy_from_slice(words.as_flattened());
            secret
        };
        self.peers.iter().map(secret).collect()
    }
}
