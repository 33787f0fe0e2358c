//! Builds one feeder: a trunk, its laterals, their loads and their ratings.

use crate::dice::{Dice, apportion, heavy_tailed};
use crate::{CONTEST_ISLAND_KW, CONTEST_SPARE_KW};
use larkspur_grid::{Comms, GridFile, Kind, Position, Section, Switch};
use rand::Rng;
use std::ops::Range;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Terrain {
    Urban,
    Suburban,
    Rural,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Role {
    Plain,
    /// A lightly loaded feeder that many others depend on.
    Hub,
    /// Has exactly 4 MW to spare, and three contestants.
    ContestedBackup,
    /// Its far part is exactly 2 MW, and its only tie leads to `backup`.
    Contestant {
        backup: usize,
    },
}

pub(super) struct Plan {
    pub id: String,
    pub substation: usize,
    pub terrain: Terrain,
    pub role: Role,
    pub sections: usize,
    pub heading: f64,
    /// The angle that it may fill.
    pub wedge: f64,
    pub reach_km: f64,
}

pub(super) struct Built {
    /// The trunk's come first. The switch that feeds a section has the same index as the section.
    pub sections: Range<usize>,
    pub trunk: Range<usize>,
    pub load_kw: f64,
}

impl Terrain {
    /// `town` runs from 0 in open country to 1 in a town's centre.
    pub fn draw(town: f64, dice: &mut Dice) -> Terrain {
        match town + dice.random_range(-0.4..0.4) {
            ..0.25 => Terrain::Rural,
            ..0.65 => Terrain::Suburban,
            _ => Terrain::Urban,
        }
    }

    /// Relative to other feeders' numbers of sections.
    pub fn draw_size(self, dice: &mut Dice) -> f64 {
        dice.random_range(match self {
            Terrain::Urban => 4.0..12.0,
            Terrain::Suburban => 9.0..21.0,
            Terrain::Rural => 22.0..42.0,
        })
    }

    fn draw_trunk_share(self, dice: &mut Dice) -> f64 {
        dice.random_range(if self == Terrain::Rural { 0.6..0.8 } else { 0.4..0.65 })
    }

    fn draw_load_kw(self, dice: &mut Dice) -> usize {
        dice.random_range(match self {
            Terrain::Urban => 3000..7000,
            Terrain::Suburban => 2000..5000,
            Terrain::Rural => 900..3000,
        })
    }
}

/// A section, placed by its distance and bearing from the substation.
struct Node {
    parent: Option<usize>,
    km: f64,
    bearing: f64,
}

pub(super) fn build(plan: &Plan, file: &mut GridFile, dice: &mut Dice) -> Built {
    let trunk = ((plan.sections as f64 * plan.terrain.draw_trunk_share(dice)).round() as usize).max(2);
    let nodes = grow(plan, trunk, dice);
    let loads = draw_loads(plan, &nodes, trunk, dice);
    let mut flows = loads.clone();
    for (index, node) in nodes.iter().enumerate().rev() {
        if let Some(parent) = node.parent {
            flows[parent] += flows[index];
        }
    }
    let capacity_kw = match plan.role {
        Role::ContestedBackup => flows[0] + CONTEST_SPARE_KW,
        Role::Hub => round_up(flows[0] + dice.random_range(4000.0..8000.0)),
        _ => round_up(flows[0] / dice.random_range(0.45..0.85)),
    };
    let on_fiber = plan.terrain == Terrain::Urban && dice.random_bool(0.2);
    let in_contest = !matches!(plan.role, Role::Plain | Role::Hub);
    let source = file.sources[plan.substation].clone();
    let first = file.sections.len();
    for (index, node) in nodes.iter().enumerate() {
        let place =
            |origin: Option<f64>, along: f64| origin.map(|km| ((km + node.km * along) * 1e3).round() / 1e3);
        let section = Section {
            x: place(source.x, node.bearing.cos()),
            y: place(source.y, node.bearing.sin()),
            ..draw_section(format!("{}.{}", plan.id, index + 1), loads[index], dice)
        };
        let ends = [node.parent.map_or(&source.id, |parent| &file.sections[first + parent].id), &section.id];
        let recloses = index < trunk && index > 2 && dice.random_bool(0.07);
        let (kind, letter) = match node.parent {
            None => (Kind::Breaker, "B".to_owned()),
            Some(_) if recloses => (Kind::Recloser, format!("R{}", index + 1)),
            Some(_) => (Kind::Switch, format!("W{}", index + 1)),
        };
        let mut switch = Switch::new(format!("{}-{letter}", plan.id), ends, kind, Position::Closed);
        if kind == Kind::Breaker {
            switch.rating_kw = Some(capacity_kw);
        } else if !in_contest && dice.random_bool(0.12) {
            // Conductors get thinner away from the substation, which limits what can be fed backwards.
            switch.rating_kw =
                Some(round_up((1.2 * flows[index]).max(capacity_kw * dice.random_range(0.4..0.9))));
        }
        switch.comms = on_fiber.then_some(Comms::Fiber);
        file.switches.push(switch);
        file.sections.push(section);
    }
    Built { sections: first..first + nodes.len(), trunk: first..first + trunk, load_kw: flows[0] }
}

fn round_up(kw: f64) -> f64 {
    (kw / 100.0).ceil() * 100.0
}

fn grow(plan: &Plan, trunk: usize, dice: &mut Dice) -> Vec<Node> {
    let step_km = 0.9 * plan.reach_km / trunk as f64;
    let mut bearing = plan.heading;
    let mut nodes: Vec<Node> = (0..trunk)
        .map(|index| {
            bearing += 0.3 * (plan.heading - bearing) + plan.wedge * dice.random_range(-0.06..0.06);
            Node {
                parent: index.checked_sub(1),
                km: 0.1 * plan.reach_km + step_km * (index + 1) as f64,
                bearing,
            }
        })
        .collect();
    while nodes.len() < plan.sections {
        let mut parent = dice.random_range(0..trunk - 1);
        // A long feeder has so many laterals that some branch again.
        if nodes.len() > trunk && dice.random_bool(0.15) {
            parent = dice.random_range(trunk..nodes.len());
        }
        let edge = plan.heading + plan.wedge * if dice.random() { 0.48 } else { -0.48 };
        for _ in 0..dice.random_range(1..=3).min(plan.sections - nodes.len()) {
            let Node { km, bearing, .. } = nodes[parent];
            let bearing = bearing + (edge - bearing) * dice.random_range(0.35..0.6);
            nodes.push(Node {
                parent: Some(parent),
                km: km + step_km * dice.random_range(0.15..0.5),
                bearing,
            });
            parent = nodes.len() - 1;
            if dice.random() {
                break;
            }
        }
    }
    nodes
}

fn draw_loads(plan: &Plan, nodes: &[Node], trunk: usize, dice: &mut Dice) -> Vec<f64> {
    let mut is_far = vec![false; nodes.len()];
    if let Role::Contestant { .. } = plan.role {
        for (index, node) in nodes.iter().enumerate() {
            is_far[index] = index == trunk / 2 || node.parent.is_some_and(|parent| is_far[parent]);
        }
    }
    let mut loads = vec![0.0; nodes.len()];
    for (far, total_kw) in [(false, plan.terrain.draw_load_kw(dice)), (true, CONTEST_ISLAND_KW as usize)] {
        let part: Vec<usize> = (0..nodes.len()).filter(|&index| is_far[index] == far).collect();
        let weights: Vec<f64> = part.iter().map(|_| heavy_tailed(dice)).collect();
        part.iter().zip(apportion(total_kw, &weights, 1)).for_each(|(&index, kw)| loads[index] = kw as f64);
    }
    if plan.role == Role::Plain {
        // Bare runs of line between two switches.
        (0..trunk - 1).filter(|_| dice.random_bool(0.04)).for_each(|index| loads[index] = 0.0);
    }
    loads
}

fn draw_section(id: String, load_kw: f64, dice: &mut Dice) -> Section {
    let industrial = load_kw > 800.0 && dice.random_bool(0.6);
    let homes = (load_kw / dice.random_range(3.0..7.0)).ceil() as u32;
    Section {
        customers: if industrial { dice.random_range(1..10) } else { homes },
        priority: if dice.random_bool(0.03) { dice.random_range(1..=3) } else { 0 },
        ..Section::new(id, load_kw)
    }
}
