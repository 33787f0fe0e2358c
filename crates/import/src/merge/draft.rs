//! Writes the sources, sections and switches of the grid.

use super::circuit::Circuit;
use super::hazards::{self, Reliability};
use super::ids::Ids;
use super::link::Link;
use super::parallel::larger;
use super::sections::{Part, Tree};
use super::{Model, impedances, regulators};
use crate::Report;
use crate::network::{Bus, Duty};
use larkspur_grid::{End, GridFile, Kind, MAX_MEMBERS, Phases, Position, Section, Source, Switch};
use num_complex::Complex64;

/// Ratings are in kW, so even one of 0 would let through a section that has only kvar. Such a section draws this.
const TOKEN_KW: f64 = 0.001;

/// A grid that has no ratings yet.
pub struct Draft {
    pub file: GridFile,
    /// The link behind each switch.
    pub links: Vec<usize>,
    /// The station behind each source.
    pub stations: Vec<usize>,
}

/// Swaps its ends.
pub fn turn_round(switch: &mut Switch) {
    switch.ends.reverse();
    switch.ratio = round(1.0 / switch.ratio, 5);
}

pub fn round(number: f64, places: i32) -> f64 {
    let scale = 10_f64.powi(places);
    // Adding 0 turns -0 into 0.
    (number * scale).round() / scale + 0.0
}

struct Writer<'a> {
    model: &'a Model,
    circuit: &'a Circuit,
    tree: &'a Tree,
    draft: Draft,
    end_ids: Ids,
    /// The phases that each section is fed with.
    fed_with: Vec<Phases>,
    /// Each station's switches, each with its side that is at the station.
    breakers: Vec<Vec<(usize, usize)>>,
}

pub fn write(model: &Model, report: &mut Report) -> Draft {
    let Model { circuit, stations, tree, .. } = model;
    let sections = tree.parts.iter().map(|part| named_bus(circuit, part));
    let sources = stations.sources.iter().map(|station| &circuit.nodes[station.buses[0]].bus);
    let mut writer = Writer {
        model,
        circuit,
        tree,
        draft: Draft { file: GridFile::new(&circuit.name), links: vec![], stations: vec![] },
        end_ids: Ids::among(sections.chain(sources).map(|bus| bus.id.as_str())),
        fed_with: vec![],
        breakers: vec![vec![]; stations.sources.len()],
    };
    describe_merge(tree, report);
    for (part, reliability) in tree.parts.iter().zip(hazards::of_sections(circuit, tree, report)) {
        writer.add_section(part, reliability, report);
    }
    writer.add_switches(report);
    for (station, breakers) in std::mem::take(&mut writer.breakers).iter().enumerate() {
        writer.add_source(station, breakers, report);
    }
    writer.draft
}

/// The bus that a section is named after.
fn named_bus<'a>(circuit: &'a Circuit, part: &Part) -> &'a Bus {
    let mut buses = part.buses.iter().map(|&(bus, _)| &circuit.nodes[bus].bus);
    buses.find(|bus| !bus.auxiliary).unwrap_or(&circuit.nodes[part.buses[0].0].bus)
}

impl Writer<'_> {
    fn add_section(&mut self, part: &Part, reliability: Reliability, report: &mut Report) {
        let first = part.buses[0].0;
        let above = part.parent.section().map_or(Phases::ABC, |parent| self.fed_with[parent]);
        let arriving = self.model.phases[first].intersection(above);
        // A model may letter its phases afresh behind a transformer.
        let phases = if arriving == Phases::NONE { above } else { arriving };
        self.fed_with.push(phases);

        let nodes = || part.buses.iter().map(|&(bus, _)| &self.circuit.nodes[bus]);
        let named = named_bus(self.circuit, part);
        let points: Vec<[f64; 2]> = nodes().filter_map(|node| node.bus.xy).collect();
        let mean =
            |axis: usize| round(points.iter().map(|xy| xy[axis]).sum::<f64>() / points.len() as f64, 7);
        let [x, y] = [0, 1].map(|axis| (!points.is_empty()).then(|| mean(axis)));
        let has_kvar = nodes().any(|node| node.load.im != 0.0 || node.given_kvar > 0.0);
        let load_kw = if has_kvar { part.load.re.max(TOKEN_KW) } else { part.load.re };
        report.totals.added_tokens_kw += load_kw - part.load.re;
        self.draft.file.sections.push(Section {
            load_kvar: round(part.load.im, 6),
            der_kw: round(nodes().map(|node| node.der_kw).sum(), 6),
            faults_per_year: reliability.faults_per_year.map(|rate| round(rate, 9)),
            repair_hours: reliability.repair_hours.map(|hours| round(hours, 6)),
            customers: nodes().fold(0, |sum, node| sum.saturating_add(node.customers)),
            priority: nodes().map(|node| node.bus.priority).max().unwrap_or_default(),
            phases: nodes().map(|node| node.bus.phases.unwrap_or(phases)).fold(Phases::NONE, Phases::union),
            x,
            y,
            ..Section::new(self.end_ids.unique(&named.id, &named.key, report), round(load_kw, 6))
        });
    }

    fn kv(&self, end: End) -> f64 {
        let source = match end {
            End::Source(source) => source,
            End::Section(part) => self.tree.parts[part].source,
        };
        round(self.circuit.nodes[self.model.stations.sources[source].buses[0]].kv, 3)
    }

    fn add_switches(&mut self, report: &mut Report) {
        let (legs, behind) = (impedances::legs(self.model), &self.model.is_behind_regulator);
        let switches = self.circuit.links.iter().filter(|link| self.tree.ends_of(link).is_some());
        let mut ids = Ids::among(switches.map(|link| link.id.as_str()));
        for (index, link) in self.circuit.links.iter().enumerate() {
            let Some(mut ends) = self.tree.ends_of(link) else { continue };
            let fed = ends
                .iter()
                .filter_map(|end| end.section())
                .find(|&part| self.tree.parts[part].entry == index);
            let shared = link
                .ends
                .iter()
                .fold(link.phases, |phases, &bus| phases.intersection(self.model.phases[bus]));
            let phases = fed.map_or(shared, |part| self.fed_with[part]);
            if phases == Phases::NONE || self.kv(ends[0]) != self.kv(ends[1]) {
                report
                    .leave_out("Ties whose two sides differ in voltage or share no phase:")
                    .about(&link.place, &link.id);
                continue;
            }
            let is_barred = link.ends.map(|bus| {
                behind[bus]
                    || (regulators::bars_feed_from(link, link.across(bus))
                        && self.tree.home[bus] != fed.map(End::Section))
            });
            if is_barred == [true; 2] {
                report
                    .leave_out("Ties that would feed a regulator backwards either way (see --reverse):")
                    .about(&link.place, &link.id);
                continue;
            }
            let one_way = is_barred.contains(&true);
            if one_way {
                report
                    .assume("These feed one way only, so that no regulator is fed backwards (see --reverse):")
                    .about(&link.place, &link.id);
            }
            let mut leg = legs[index];
            if is_barred[1] {
                (ends, leg) = ([ends[1], ends[0]], leg.reversed());
            }
            let at_source = (0..2).find_map(|side| Some((side, ends[side].source()?)));
            if let Some((side, source)) = at_source {
                self.breakers[source].push((self.draft.links.len(), side));
            }
            // The grid has the impedance before the ratio, whichever way the switch feeds.
            let z = match at_source.map(|(side, _)| side) {
                Some(side) => [leg.z, leg.reversed().z][side],
                None if self.model.routes[index] && !one_way => larger(leg.z, leg.reversed().z),
                None if fed.map(End::Section) == Some(ends[0]) => leg.reversed().z,
                None => leg.z,
            };
            let ohms = z * self.kv(ends[0]).powi(2);
            if ohms.im < -1e-9 {
                report.assume("A negative reactance became 0:").about(&link.place, &link.id);
            }
            let draft = &mut self.draft;
            let names = ends.map(|end| {
                end.section().map(|part| draft.file.sections[part].id.clone()).unwrap_or_default()
            });
            let switch =
                switch(ids.unique(&link.id, &link.key, report), names, link, at_source.is_some(), ohms);
            if switch.kind.trips() && switch.reclose_ms.is_empty() {
                report
                    .assume("These have no dead times in the model, and are taken not to reclose. Give each that should its reclose_ms in the grid:")
                    .about(&link.place, &switch.id);
            }
            draft.file.switches.push(Switch { phases, one_way, ratio: round(leg.gain, 5), ..switch });
            draft.links.push(index);
        }
    }

    fn add_source(&mut self, number: usize, breakers: &[(usize, usize)], report: &mut Report) {
        let (station, draft) = (&self.model.stations.sources[number], &mut self.draft);
        let (main, feed) = (&self.circuit.nodes[station.buses[0]], &station.feed);
        let voltage_pu = round(self.model.voltages[station.buses[0]], 5);
        if breakers.is_empty() {
            report.leave_out("Sources that no feeder leaves:").items.push(main.bus.id.clone());
        } else if feed.is_transformed {
            let text = "A source behind a transformer is at the voltage that it has under normal load, and has the transformer's rating:";
            report
                .assume(text)
                .items
                .push(format!("{}: {voltage_pu} p.u., {:.0} kVA", main.bus.id, feed.kva));
        } else if (feed.voltage_pu(Complex64::ZERO, |_| Complex64::ZERO) - voltage_pu).abs() > 1e-4 {
            report
                .assume(
                    "A source with an impedance of its own is at the voltage that it has under normal load:",
                )
                .items
                .push(format!("{}: {voltage_pu} p.u.", main.bus.id));
        }
        if breakers.len() > MAX_MEMBERS {
            let text = format!(
                "A source may have {MAX_MEMBERS} breakers, so these were split, and their spare capacity shared:"
            );
            report.assume(&text).items.push(main.bus.id.clone());
        }
        for group in breakers.chunks(MAX_MEMBERS) {
            let id = self.end_ids.unique(&main.bus.id, &main.bus.key, report);
            group.iter().for_each(|&(switch, side)| draft.file.switches[switch].ends[side].clone_from(&id));
            let [x, y] = [0, 1].map(|axis| main.bus.xy.map(|xy| xy[axis]));
            draft.file.sources.push(Source { kv: round(main.kv, 3), voltage_pu, x, y, ..Source::new(id) });
            draft.stations.push(number);
        }
    }
}

fn switch(id: String, ends: [String; 2], link: &Link, at_source: bool, ohms: Complex64) -> Switch {
    let gear = link.switch.unwrap_or_default();
    let kind = match gear.duty {
        _ if at_source => Kind::Breaker,
        Duty::FaultBreak => Kind::Recloser,
        Duty::LoadBreak | Duty::Manual => Kind::Switch,
    };
    Switch {
        r_ohm: round(ohms.re.max(0.0), 9),
        x_ohm: round(ohms.im.max(0.0), 9),
        operate_ms: gear.operate_ms,
        comms: gear.comms,
        reclose_ms: link.reclose_ms.clone(),
        ..Switch::new(id, ends, kind, if link.closed { Position::Closed } else { Position::Open })
    }
}

fn describe_merge(tree: &Tree, report: &mut Report) {
    report.assume("A switch that leaves a substation bus is a breaker.");
    if tree.parts.iter().any(|part| part.buses.len() > 1) {
        report.assume("Each section is one balanced point, no higher than its lowest load. Its lines' impedances and ratings are shared out among its switches.");
    }
}
