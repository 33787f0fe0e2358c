//! The live topology that follows from one controller's view: a depth-first walk over the closed switches.

use super::{Console, Owner, text};
use crate::Error;
use crate::{Contact, ViewAnswer};
use larkspur_grid::{CellKind, Domain, Edge, Position, Slice};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Topology {
    pub by: String,
    pub feeders: Vec<Feeder>,
    /// Where closed switches give a section more than one way to a source, or make a ring.
    pub meshes: Vec<Mesh>,
    /// Groups of sections that no breaker of the domain reaches.
    pub islands: Vec<Island>,
    /// Open switches between sections.
    pub ties: Vec<Tie>,
    /// The walk stops at these.
    pub unknown: Vec<String>,
    /// The walk takes the last known positions of these, whose controllers are silent.
    pub silent: Vec<String>,
    /// Nor could this client check on the controllers of these.
    pub unchecked: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Feeder {
    pub breaker: String,
    pub source: String,
    /// Peak load of its sections in the domain, without losses. None if it shares them with another breaker.
    pub load_kw: Option<f64>,
    pub rating_kw: Option<f64>,
    /// A closed switch joins it to a feeder beyond the domain, which it feeds or is in parallel with. That is not counted.
    pub leaves_domain: bool,
    /// In the order of the walk.
    pub sections: Vec<Fed>,
}

/// Sections that are joined to one another, and are not radial.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Mesh {
    /// The closed breakers that feed it. More than one are in parallel.
    pub breakers: Vec<String>,
    /// Their sources, each once.
    pub sources: Vec<String>,
    /// Its switches that are normally open, and stand closed.
    pub closed_ties: Vec<String>,
    /// It has a ring that passes no source.
    pub has_loop: bool,
    pub load_kw: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Fed {
    pub section: String,
    pub through: String,
    /// Switches between the breaker and `through`.
    pub depth: usize,
    pub load_kw: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Island {
    pub supply: Supply,
    pub sections: Vec<String>,
    pub load_kw: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Supply {
    Dark,
    /// A closed switch joins it to a feeder outside the domain.
    Outside,
    /// A switch on its edge is unknown.
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Tie {
    pub switch: String,
    pub sections: [String; 2],
    /// For each side, the breaker of the domain that feeds it.
    pub fed_by: [Option<String>; 2],
}

impl Console {
    pub fn topology(&mut self, contact: &Contact) -> Result<Topology, Error> {
        let survey = self.survey(contact)?;
        let whose = |owner| {
            let edges = survey.slice.domain.edges.iter().filter(|edge| survey.owner(&edge.id) == owner);
            let mut ids: Vec<String> = edges.map(|edge| edge.id.clone()).collect();
            ids.sort();
            ids
        };
        let (silent, unchecked) = (whose(Owner::Silent), whose(Owner::Unchecked));
        Ok(Topology { silent, unchecked, ..Topology::new(&survey.slice, &survey.view) })
    }
}

impl Topology {
    pub fn new(slice: &Slice, view: &ViewAnswer) -> Self {
        let domain = &*slice.domain;
        let mut walk = Walk { domain, view, reached: vec![None; domain.cells.len()], meshes: Vec::new() };
        let mut breakers: Vec<&Edge> =
            domain.feeders.iter().map(|&edge| &domain.edges[usize::from(edge)]).collect();
        // A standby breaker of a neighbouring feeder heads a feeder of its own, which is not one of the domain's.
        let is_feeding = |edge: &&Edge| {
            edge.ends.iter().any(|&end| walk.is_source(end.into()))
                && walk.position(edge) == Some(Position::Closed)
        };
        breakers.extend(domain.edges.iter().filter(is_feeding));
        breakers.sort_by_key(|breaker| &breaker.id);
        breakers.dedup_by_key(|breaker| breaker.key);
        let feeders = breakers.into_iter().map(|breaker| walk.feeder(breaker)).collect();
        let islands = (0..domain.cells.len()).filter_map(|cell| walk.island(cell)).collect();
        let mut edges: Vec<&Edge> = domain.edges.iter().collect();
        edges.sort_by_key(|edge| &edge.id);
        let ties = edges.iter().filter_map(|edge| walk.tie(edge)).collect();
        let unknown =
            edges.iter().filter(|edge| walk.position(edge).is_none()).map(|edge| edge.id.clone()).collect();
        Self {
            by: slice.edge().id.clone(),
            feeders,
            meshes: walk.meshes,
            islands,
            ties,
            unknown,
            silent: Vec::new(),
            unchecked: Vec::new(),
        }
    }
}

struct Walk<'a> {
    domain: &'a Domain,
    view: &'a ViewAnswer,
    /// For each section walked so far, the breaker that feeds it, if one does.
    reached: Vec<Option<Option<&'a str>>>,
    meshes: Vec<Mesh>,
}

/// The sections joined to one another by closed switches.
#[derive(Default)]
struct Group {
    sections: Vec<Fed>,
    leaves_domain: bool,
    meets_unknown: bool,
}

impl Group {
    fn load_kw(&self) -> f64 {
        self.sections.iter().fold(0.0, |sum, fed| sum + fed.load_kw)
    }
}

impl<'a> Walk<'a> {
    fn position(&self, edge: &Edge) -> Option<Position> {
        Some(self.view.of(edge.key)??.position)
    }

    fn is_source(&self, cell: usize) -> bool {
        matches!(self.domain.cells[cell].kind, CellKind::Source { .. })
    }

    fn feeder(&mut self, breaker: &'a Edge) -> Feeder {
        let [a, b] = breaker.ends.map(usize::from);
        let (source, head) = if self.is_source(a) { (a, b) } else { (b, a) };
        let closed = self.position(breaker) == Some(Position::Closed);
        let group = if closed { self.spread(head, Some(&breaker.id)) } else { Group::default() };
        let is_shared = |mesh: &Mesh| mesh.breakers.len() > 1 && mesh.breakers.contains(&breaker.id);
        Feeder {
            breaker: breaker.id.clone(),
            source: self.domain.cells[source].id.clone(),
            load_kw: (!self.meshes.iter().any(is_shared)).then(|| group.load_kw()),
            rating_kw: breaker.rating_kw,
            leaves_domain: group.leaves_domain,
            sections: group.sections,
        }
    }

    fn island(&mut self, cell: usize) -> Option<Island> {
        let group = Some(self.spread(cell, None)).filter(|group| !group.sections.is_empty())?;
        let supply = match group {
            Group { leaves_domain: true, .. } => Supply::Outside,
            Group { meets_unknown: true, .. } => Supply::Unknown,
            _ => Supply::Dark,
        };
        let load_kw = group.load_kw();
        let mut sections: Vec<String> = group.sections.into_iter().map(|fed| fed.section).collect();
        sections.sort();
        Some(Island { supply, sections, load_kw })
    }

    fn spread(&mut self, start: usize, breaker: Option<&'a str>) -> Group {
        let (mut group, mut closed) = (Group::default(), BTreeMap::new());
        let mut stack = vec![(start, breaker.unwrap_or_default(), 0)];
        while let Some((index, through, depth)) = stack.pop() {
            let cell = &self.domain.cells[index];
            group.leaves_domain |= cell.kind == CellKind::Outside;
            let (CellKind::Section { load_kw, .. }, None) = (&cell.kind, self.reached[index]) else {
                continue;
            };
            self.reached[index] = Some(breaker);
            group.sections.push(Fed {
                section: cell.id.clone(),
                through: through.to_owned(),
                depth,
                load_kw: *load_kw,
            });
            for edge in cell.members.iter().map(|&member| &self.domain.edges[usize::from(member)]) {
                match self.position(edge) {
                    Some(Position::Closed) => {
                        closed.insert(&edge.id, edge);
                        stack.extend(edge.ends.map(|end| (end.into(), &*edge.id, depth + 1)))
                    }
                    Some(Position::Open) => {}
                    None => group.meets_unknown = true,
                }
            }
        }
        self.meshes.extend(self.mesh(&group, closed.into_values().collect()));
        group
    }

    /// `closed` are all the closed switches on the group's sections.
    fn mesh(&self, group: &Group, closed: Vec<&Edge>) -> Option<Mesh> {
        let cells = |edge: &Edge| edge.ends.map(|end| &self.domain.cells[usize::from(end)]);
        let source_of =
            |edge: &Edge| cells(edge).into_iter().find(|cell| matches!(cell.kind, CellKind::Source { .. }));
        let is_inner =
            |edge: &&&Edge| cells(edge).iter().all(|cell| matches!(cell.kind, CellKind::Section { .. }));
        let breakers: Vec<String> =
            closed.iter().filter(|edge| source_of(edge).is_some()).map(|edge| edge.id.clone()).collect();
        let sources: BTreeSet<&String> =
            closed.iter().filter_map(|edge| source_of(edge)).map(|cell| &cell.id).collect();
        // A tree has one switch fewer than it has sections.
        let has_loop =
            !group.sections.is_empty() && closed.iter().filter(is_inner).count() >= group.sections.len();
        let ties = closed.iter().filter(|edge| edge.normal == Position::Open);
        (breakers.len() > 1 || has_loop).then(|| Mesh {
            breakers,
            sources: sources.into_iter().cloned().collect(),
            closed_ties: ties.map(|edge| edge.id.clone()).collect(),
            has_loop,
            load_kw: group.load_kw(),
        })
    }

    fn tie(&self, edge: &Edge) -> Option<Tie> {
        let ends = edge.ends.map(usize::from);
        let is_tie =
            self.position(edge) == Some(Position::Open) && !ends.iter().any(|&end| self.is_source(end));
        is_tie.then(|| Tie {
            switch: edge.id.clone(),
            sections: ends.map(|end| self.domain.cells[end].id.clone()),
            fed_by: ends.map(|end| self.reached[end].flatten().map(str::to_owned)),
        })
    }
}

impl fmt::Display for Topology {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut line = |line: String| writeln!(f, "{}", text::plain(&line));
        for Mesh { breakers, sources, closed_ties, has_loop, load_kw } in &self.meshes {
            let [feeds, sources, ties] = [breakers, sources, closed_ties].map(|ids| ids.join(", "));
            if breakers.len() > 1 {
                line(format!(
                    "IN PARALLEL: {feeds} (from {sources}) feed the same {load_kw:.0} kW. Closed ties: {ties}"
                ))?;
            }
            if *has_loop {
                line(format!("CLOSED LOOP. Closed ties: {ties}"))?;
            }
        }
        for Feeder { breaker, source, load_kw, rating_kw, leaves_domain, sections } in &self.feeders {
            let load =
                load_kw.map_or("in parallel, an unknown share".into(), |load_kw| format!("{load_kw:.0}"));
            let rating = rating_kw.map(|rating| format!(" of {rating:.0}")).unwrap_or_default();
            let beyond = if *leaves_domain {
                ", and it feeds or is joined to a feeder beyond this domain"
            } else {
                ""
            };
            line(format!("{breaker} from {source}: {load}{rating} kW{beyond}"))?;
            for Fed { section, through, depth, load_kw } in sections {
                line(format!("{}{through} > {section} ({load_kw:.0} kW)", "  ".repeat(depth.min(&40) + 1)))?;
            }
        }
        for Island { supply, sections, load_kw } in &self.islands {
            let supply = match supply {
                Supply::Dark => "Dark",
                Supply::Outside => "Joined to a feeder outside the domain",
                Supply::Unknown => "Behind an unknown switch",
            };
            line(format!("{supply}: {} ({load_kw:.0} kW)", sections.join(", ")))?;
        }
        for Tie { switch, sections, fed_by } in &self.ties {
            let [a, b] = [0, 1].map(|side| match &fed_by[side] {
                Some(breaker) => format!("{} (on {breaker})", sections[side]),
                None => sections[side].clone(),
            });
            line(format!("Open: {switch}, between {a} and {b}"))?;
        }
        let lists = [
            ("Unknown", &self.unknown),
            ("Controller SILENT, so the switch may have moved", &self.silent),
            ("Controller not checked", &self.unchecked),
        ];
        let mut lists = lists.into_iter().filter(|(_, ids)| !ids.is_empty());
        lists.try_for_each(|(title, ids)| line(format!("{title}: {}", ids.join(", "))))
    }
}
