//! What one controller is told of the grid.

use crate::{ColdLoad, Comms, Joints, Key, Kind, Phases, Position, Ratings, Shares};
use serde::{Deserialize, Serialize};
use std::sync::{Arc, OnceLock};

/// An index into [`Domain::cells`].
pub type CellIx = u16;
/// An index into [`Domain::edges`].
pub type EdgeIx = u16;
/// An index into [`Domain::feeders`].
pub type FeederIx = u16;
/// An index into [`Slice::neighbours`].
pub type NeighbourIx = usize;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Slice {
    /// Shared by the controllers that belong to the same feeders.
    pub domain: Arc<Domain>,
    /// This controller's own switch.
    pub own: EdgeIx,
    /// In order of key.
    pub neighbours: Vec<Neighbour>,
    /// The revision of the grid that last changed this slice. 0 until [`crate::number_slices`] has numbered it.
    pub revision: u64,
    /// For each side, the revision that gave the cell there its [`Slice::shape`].
    pub shaped_at: [u64; 2],
    /// In order of key. Empty unless [`Domain::reach`] is 2.
    pub bypasses: Vec<Bypass>,
    /// The bypassed controllers that it once had links to. It tells any of them that wakes to move nothing.
    /// One that stands open still `shares` the section that it bounds.
    pub retired: Vec<Neighbour>,
    /// Some section of the whole grid has generation, so voltage may outlast its supply.
    pub has_generation: bool,
    /// Some section of the whole grid has a cold load, so every outage is timed.
    pub has_cold_load: bool,
    /// For each side, the manual switches inside the section there.
    pub joints: [Joints; 2],
    /// Its shares in the ratings of manual switches, if it has any.
    pub shares: Option<Shares>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Domain {
    pub cells: Vec<Cell>,
    /// In order of key.
    pub edges: Vec<Edge>,
    /// Each feeder's breaker.
    pub feeders: Vec<EdgeIx>,
    /// A loss of supply shorter than this moves nothing.
    pub ride_through_ms: f64,
    /// The longest dead time in the whole grid. Load that a tie picks up is under another feeder's protection.
    pub longest_dead_ms: f64,
    /// 2 lets a controller also talk to its neighbours' neighbours.
    pub reach: u8,
    /// How long a controller usually takes to come back.
    pub reboot_ms: f64,
    #[serde(skip)]
    pub derived: Derived,
}

/// What is worked out from the rest of a domain when it is first needed.
#[derive(Clone, Debug, Default)]
pub struct Derived {
    pub(crate) normal_feeders: OnceLock<Box<[Option<EdgeIx>]>>,
}

impl PartialEq for Derived {
    fn eq(&self, _: &Derived) -> bool {
        true
    }
}

/// A section or a source, with the switches on its boundary.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cell {
    pub id: String,
    pub key: Key,
    pub kind: CellKind,
    /// The members that lie in the domain, in order of key. For a section that is all of them.
    pub members: Vec<EdgeIx>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum CellKind {
    Source {
        capacity_kw: Option<f64>,
        voltage_pu: f64,
    },
    Section {
        load_kw: f64,
        load_kvar: f64,
        priority: i32,
        phases: Phases,
        /// The grid's `min_voltage_pu`, or this section's voltage in the normal layout if that is lower.
        floor_pu: f64,
        feeder: FeederIx,
        /// The most that its generation can give.
        der_kw: f64,
        cold_load: Option<ColdLoad>,
    },
    /// The far end of a tie that leaves the domain.
    Outside,
}

/// A switch.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Edge {
    pub id: String,
    pub key: Key,
    pub ends: [CellIx; 2],
    pub kind: Kind,
    pub normal: Position,
    pub rating_kw: Option<f64>,
    pub r_ohm: f64,
    pub x_ohm: f64,
    /// Line-to-line voltage of the source that normally feeds it.
    pub kv: f64,
    pub phases: Phases,
    pub operate_ms: f64,
    pub comms: Comms,
    /// The domain's feeders that it belongs to: two for a tie between them.
    pub feeders: Vec<FeederIx>,
    /// The dead times after which protection closes it again, before it locks out.
    pub reclose_ms: Vec<f64>,
    /// How long after the fault current its flags can take to show.
    pub flag_ms: f64,
    /// It may feed only its second end from its first.
    pub one_way: bool,
    pub ratings: Ratings,
    /// Multiplies the voltage that reaches the second end, and divides that which reaches the first.
    pub ratio: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Neighbour {
    pub id: String,
    pub key: Key,
    /// None for a breaker of the same source whose feeder lies outside the domain.
    pub edge: Option<EdgeIx>,
    /// For each of this controller's sides, whether the neighbour is a member of the cell there.
    pub shares: [bool; 2],
    /// The link's medium.
    pub comms: Comms,
    /// The switches of this domain that the neighbour's domain holds too.
    pub common: Arc<[EdgeIx]>,
}

/// A link to a neighbour's neighbour, which carries records round a silent controller.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Bypass {
    /// It shares no cell with this controller.
    pub to: Neighbour,
    /// The controllers between the two.
    pub round: Vec<NeighbourIx>,
}

impl Slice {
    /// Everyone that it has a link to: the neighbours, and then the far ends of the bypasses.
    pub fn peers(&self) -> impl Iterator<Item = &Neighbour> {
        self.neighbours.iter().chain(self.bypasses.iter().map(|bypass| &bypass.to))
    }

    /// Everyone that it has an address and a secret for: the peers, and then the bypassed controllers.
    pub fn contacts(&self) -> impl Iterator<Item = &Neighbour> {
        self.peers().chain(&self.retired)
    }

    pub fn edge(&self) -> &Edge {
        &self.domain.edges[usize::from(self.own)]
    }
}
