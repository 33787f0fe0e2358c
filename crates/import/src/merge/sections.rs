//! Joins the buses between controlled switches into sections, and checks that these form a tree.

use super::circuit::Circuit;
use super::link::Link;
use super::sources::Stations;
use crate::network::{Duty, Switch};
use crate::{Error, Report};
use larkspur_grid::{End, MAX_SECTION_MEMBERS};
use num_complex::Complex64;
use std::collections::{HashSet, VecDeque};

const MOST_LISTED: usize = 40;

pub struct Tree {
    /// Each comes after the one that feeds it.
    pub parts: Vec<Part>,
    /// For each bus, the source or part that holds it. None for one that is dark, or above the sources.
    pub home: Vec<Option<End>>,
}

/// A section.
pub struct Part {
    pub source: usize,
    pub parent: End,
    /// The link that feeds it.
    pub entry: usize,
    /// From the entry outwards, each with the link that feeds it. The first has none.
    pub buses: Vec<(usize, Option<usize>)>,
    /// kW and kvar.
    pub load: Complex64,
}

impl Tree {
    /// The link's ends, if it is a switch of the grid.
    pub fn ends_of(&self, link: &Link) -> Option<[End; 2]> {
        let ends = [self.home[link.ends[0]]?, self.home[link.ends[1]]?];
        (link.is_controlled() && ends[0] != ends[1]).then_some(ends)
    }

    /// Each bus in a section with the link that feeds it, and each after the bus that feeds it.
    pub fn outwards(&self) -> impl DoubleEndedIterator<Item = (usize, usize)> {
        self.parts.iter().flat_map(|part| part.buses.iter().map(|&(bus, by)| (bus, by.unwrap_or(part.entry))))
    }

    /// For each bus, the load at and beyond it, without losses.
    pub fn flows(&self, circuit: &Circuit) -> Vec<Complex64> {
        let mut flows: Vec<_> = circuit.nodes.iter().map(|node| node.load).collect();
        for (bus, by) in self.outwards().rev() {
            let flow = flows[bus];
            flows[circuit.links[by].across(bus)] += flow;
        }
        flows
    }

    /// For each link, whether it is a tie or leads to one. Any other switch is a spur's: it feeds one way only, and
    /// never more than its normal load.
    pub fn transfer_routes(&self, circuit: &Circuit) -> Vec<bool> {
        let mut routes: Vec<bool> =
            circuit.links.iter().map(|it| !it.closed && self.ends_of(it).is_some()).collect();
        for part in self.parts.iter().rev() {
            let mut links = part.buses.iter().flat_map(|&(bus, _)| circuit.links_at(bus));
            routes[part.entry] = links.any(|(index, _)| routes[index]);
        }
        routes
    }

    /// The switches that feed a part, nearest first.
    fn entries_above(&self, end: End) -> Vec<usize> {
        let part = |end: End| end.section().map(|part| &self.parts[part]);
        std::iter::successors(part(end), |below| part(below.parent)).map(|part| part.entry).collect()
    }
}

pub fn find(circuit: &mut Circuit, stations: &Stations, report: &mut Report) -> Result<Tree, Error> {
    loop {
        let tree = grow(circuit, stations)?;
        if tree.parts.is_empty() {
            return Err(circuit.place.error("no feeder leaves a source in the normal layout"));
        }
        if !energize_spare_lines(circuit, stations, &tree, report)
            && !thin_crowded_parts(circuit, &tree, report)
        {
            account_for_loads(circuit, stations, &tree, report);
            account_for_links(circuit, stations, &tree, report);
            return Ok(tree);
        }
    }
}

fn grow(circuit: &Circuit, stations: &Stations) -> Result<Tree, Error> {
    let mut tree = Tree { parts: vec![], home: vec![None; circuit.nodes.len()] };
    let mut queue = VecDeque::new();
    for (source, station) in stations.sources.iter().enumerate() {
        station.buses.iter().for_each(|&bus| tree.home[bus] = Some(End::Source(source)));
        queue.extend(station.buses.iter().map(|&bus| (bus, source, End::Source(source))));
    }
    while let Some((bus, source, here)) = queue.pop_front() {
        for (entry, link) in circuit.closed_at(bus).filter(|(_, link)| link.is_controlled()) {
            let far = link.across(bus);
            if here.section().is_some_and(|part| tree.parts[part].entry == entry)
                || tree.home[far] == Some(here)
            {
                continue;
            }
            if tree.home[far].is_some() || stations.holds(far) {
                return Err(loop_error(circuit, stations, &tree, entry));
            }
            let buses = circuit.walk(&[far], |link, _| !link.is_controlled());
            let part = End::Section(tree.parts.len());
            for &(bus, _) in &buses {
                tree.home[bus] = Some(part);
                queue.push_back((bus, source, part));
            }
            let load = buses.iter().map(|&(bus, _)| circuit.nodes[bus].load).sum();
            tree.parts.push(Part { source, parent: here, entry, buses, load });
        }
    }
    Ok(tree)
}

fn loop_error(circuit: &Circuit, stations: &Stations, tree: &Tree, closing: usize) -> Error {
    let entries_above = |bus: usize| tree.home[bus].map(|end| tree.entries_above(end)).unwrap_or_default();
    let [mut left, mut right] = circuit.links[closing].ends.map(entries_above);
    while !left.is_empty() && left.last() == right.last() {
        left.pop();
        right.pop();
    }
    let ring: Vec<&Link> =
        left.into_iter().rev().chain([closing]).chain(right).map(|link| &circuit.links[link]).collect();
    let mut ids: Vec<&str> = ring.iter().take(MOST_LISTED).map(|link| link.id.as_str()).collect();
    ids.extend((ring.len() > MOST_LISTED).then_some("and more"));
    let cause = match ring.iter().all(|link| link.ends.iter().any(|&bus| stations.holds(bus))) {
        true => "there is a loop with no switch between these breakers",
        false => "a tie was saved as closed, since these switches make a loop or join two sources",
    };
    circuit.links[closing]
        .place
        .error(format!("{cause}: {ids:?}. Name the switch or line that is normally open with --ties"))
}

/// A line that is open at both ends is a tie, but a grid has no section that is normally dark.
fn energize_spare_lines(
    circuit: &mut Circuit,
    stations: &Stations,
    tree: &Tree,
    report: &mut Report,
) -> bool {
    let mut seen = HashSet::new();
    let mut to_close = vec![];
    for bus in (0..circuit.nodes.len()).filter(|&bus| tree.home[bus].is_none() && !stations.holds(bus)) {
        if seen.contains(&bus) {
            continue;
        }
        let island: Vec<usize> = circuit.walk(&[bus], |_, _| true).into_iter().map(|(bus, _)| bus).collect();
        let ties_at = |&bus: &usize| {
            let is_tie = move |link: &Link| link.is_controlled() && tree.home[link.across(bus)].is_some();
            circuit.links_at(bus).filter(move |(_, link)| is_tie(link)).map(|(index, _)| index)
        };
        let ties: Vec<usize> = island.iter().flat_map(ties_at).collect();
        if ties.len() > 1 && !island.iter().any(|&bus| circuit.nodes[bus].has_load()) {
            to_close.push(ties[0]);
        }
        seen.extend(island);
    }
    for &index in &to_close {
        let link = &mut circuit.links[index];
        link.closed = true;
        report
            .assume("A line with no load that is open at both ends is a tie. It is closed at:")
            .about(&link.place, &link.id);
    }
    !to_close.is_empty()
}

/// Joins the lightest neighbours to a section that has too many switches, where that makes room.
fn thin_crowded_parts(circuit: &mut Circuit, tree: &Tree, report: &mut Report) -> bool {
    let mut members = vec![0_usize; tree.parts.len()];
    let ends = circuit.links.iter().filter_map(|link| tree.ends_of(link)).flatten();
    ends.filter_map(End::section).for_each(|part| members[part] += 1);
    let mut leaves: Vec<&Part> =
        tree.parts.iter().zip(&members).filter(|&(_, &count)| count == 1).map(|(part, _)| part).collect();
    leaves.sort_by(|a, b| a.load.re.total_cmp(&b.load.re));
    let is_crowded = members.iter().any(|&count| count > MAX_SECTION_MEMBERS);
    let text = format!(
        "A section may have {MAX_SECTION_MEMBERS} switches, so its lightest spurs have no controllers:"
    );
    // A spur of several sections becomes a leaf once its own leaves have been joined to it.
    let is_below_crowd = |members: &[usize], leaf: &Part, levels| {
        let above = std::iter::successors(leaf.parent.section(), |&part| tree.parts[part].parent.section());
        above.take(levels).find(|&part| members[part] > MAX_SECTION_MEMBERS)
    };
    let mut thinned = false;
    for levels in [1, usize::MAX] {
        if thinned || !is_crowded {
            break;
        }
        for leaf in &leaves {
            let Some(crowded) = is_below_crowd(&members, leaf, levels) else { continue };
            members[crowded] -= 1;
            let link = &mut circuit.links[leaf.entry];
            link.switch = Switch::of(Duty::Manual);
            report.assume(&text).about(&link.place, &link.id);
            thinned = true;
        }
    }
    thinned
}

fn account_for_loads(circuit: &Circuit, stations: &Stations, tree: &Tree, report: &mut Report) {
    for (bus, node) in circuit.nodes.iter().enumerate() {
        let Some(place) = &node.load_place else { continue };
        let what = format_args!("{}: {:.1} kW", node.bus.id, node.load.re);
        if stations.holds(bus) {
            report.totals.substation_kw += node.load.re;
            report
                .leave_out("Load on or above a substation bus, which no feeder carries:")
                .about(place, what);
        } else if tree.home[bus].is_none() {
            report.totals.unfed_kw += node.load.re;
            report.leave_out("Load that nothing feeds in the normal layout:").about(place, what);
        }
    }
}

fn account_for_links(circuit: &Circuit, stations: &Stations, tree: &Tree, report: &mut Report) {
    let in_tree: HashSet<usize> =
        tree.parts.iter().flat_map(|part| &part.buses).filter_map(|&(_, by)| by).collect();
    let is_dead_end = |&bus: &usize| {
        !stations.holds(bus) && !circuit.nodes[bus].has_load() && circuit.links_at(bus).count() == 1
    };
    for (index, link) in circuit.links.iter().enumerate() {
        let [a, b] = link.ends.map(|bus| tree.home[bus]);
        let note = if tree.ends_of(link).is_some() {
            if link.z != Complex64::ZERO || !link.ends.iter().any(is_dead_end) {
                continue;
            }
            report.assume("These closed switches lead to nothing, and may be ties saved as closed:")
        } else if !link.closed && link.ends.iter().all(|&bus| stations.holds(bus)) {
            report.leave_out("Open couplers and lines inside or above a substation:")
        } else if !link.closed && !link.is_controlled() {
            report.leave_out("Open, with no controller to close it (see --controllers, --ties):")
        } else if link.is_controlled() && (a.is_none() || b.is_none()) {
            report.leave_out("Switches that lead to what nothing feeds:")
        } else if link.is_controlled() {
            report.leave_out("Switches with both ends in one section:")
        } else if a.is_some_and(|end| end.section().is_some()) && !in_tree.contains(&index) {
            report.leave_out("Lines that close a loop with no switch, inside one section:")
        } else {
            continue;
        };
        note.about(&link.place, &link.id);
    }
}
