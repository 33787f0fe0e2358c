//! Finds the most kW that each switch and each source may carry, so that nothing in the model passes its rating.
//!
//! A switch or source may carry its normal flow, and its part of what each thing in its way has spare. Where several
//! could use the same spare, they share it equally, since a grid has no limit on their sum.

use super::Model;
use super::capacitors::{CAPACITOR_PU, Capacitors};
use super::charging::Charging;
use super::draft::Draft;
use super::exports::Exports;
use super::feed::{Feed, Shared};
use super::heating::{Heating, filled_beside_kw};
use super::interior::Terminal;
use super::link::Link;
use super::reach::{self, Reach, Way};
use super::sag::{self, Room};
use larkspur_grid::{End, Grid};
use num_complex::Complex64;
use std::collections::{BTreeMap, HashMap, HashSet};

/// Both are infinite if the model has no limit.
#[derive(Clone, Copy)]
pub struct Limit {
    /// At the voltage and the power factor of the normal layout.
    pub normal_kw: f64,
    /// At the worst of each that a restoration can bring.
    pub worst_kw: f64,
}

impl Limit {
    const NONE: Limit = Limit { normal_kw: f64::INFINITY, worst_kw: f64::INFINITY };

    /// Of something that carries `used_kw`, for one of `ways` users, which carries `own_kw`.
    fn part(self, used_kw: f64, own_kw: f64, ways: usize) -> Limit {
        let part = |kw: f64| own_kw + (kw - used_kw) / ways.max(1) as f64;
        Limit { normal_kw: part(self.normal_kw), worst_kw: part(self.worst_kw) }
    }

    fn lower_to(&mut self, other: Limit) {
        *self = Limit {
            normal_kw: self.normal_kw.min(other.normal_kw),
            worst_kw: self.worst_kw.min(other.worst_kw),
        };
    }

    fn within(mut self, kw: Option<f64>) -> Limit {
        self.lower_to(kw.map_or(Limit::NONE, |kw| Limit { normal_kw: kw, worst_kw: kw }));
        self
    }
}

pub struct Limits {
    /// By link.
    pub links: Vec<Limit>,
    pub sources: Vec<Limit>,
    /// By station: the current that its transformers and their ways in can carry, as kVA at nominal voltage.
    pub stations_kva: Vec<f64>,
    /// By link and the end that feeds it: `worst_kw` for that direction alone.
    directed_kw: HashMap<(usize, End), f64>,
    /// By a breaker's link: `worst_kw` for the switchgear behind it alone.
    in_station_kw: HashMap<usize, f64>,
}

impl Limits {
    pub fn fed_from_kw(&self, link: usize, from: End) -> f64 {
        self.directed_kw.get(&(link, from)).copied().unwrap_or(f64::INFINITY)
    }

    pub fn in_station_kw(&self, link: usize) -> f64 {
        self.in_station_kw.get(&link).copied().unwrap_or(f64::INFINITY)
    }

    /// Something other than kW keeps what lies round this link within its ratings, up to these kW.
    pub fn raise(&mut self, link: usize, ends: [End; 2], kw: f64) {
        self.directed_kw.extend(ends.map(|from| ((link, from), kw)));
    }

    /// `from` is the end that feeds the link when this limit binds.
    fn lower(&mut self, link: usize, from: End, limit: Limit) {
        self.links[link].lower_to(limit);
        self.lower_one_way(link, from, limit.worst_kw);
    }

    fn lower_one_way(&mut self, link: usize, from: End, kw: f64) {
        self.directed_kw.insert((link, from), self.fed_from_kw(link, from).min(kw));
    }
}

/// A breaker, or a source.
struct User {
    breakers: Vec<usize>,
    flow: Complex64,
    export_kw: f64,
}

impl User {
    /// One rating must cover both its load and its export.
    fn need_kw(&self) -> f64 {
        self.flow.re.max(self.export_kw)
    }
}

struct Finder<'a> {
    model: &'a Model,
    draft: &'a Draft,
    grid: &'a Grid,
    heating: Heating,
    /// These two are of each station.
    sags_pu: Vec<f64>,
    rooms: Vec<Room>,
    capacitors: Capacitors,
    charging: Charging<'a>,
    reach: Reach<'a>,
    /// The switch of each link that has one.
    switches: HashMap<usize, usize>,
    /// For each breaker, those that its feeder is tied to. All go by their links.
    tied_to: HashMap<usize, Vec<usize>>,
    beside: Beside,
    limits: Limits,
}

/// The load whose capacitors a limit must allow for.
#[derive(Clone, Copy, PartialEq)]
pub enum Beside {
    /// No more than the limit itself.
    ItsOwnLoad,
    /// All that the line can carry, since the limit is for export alone.
    FullLoad,
}

/// `grid` is the draft's, with no ratings.
pub fn find(model: &Model, draft: &Draft, grid: &Grid, beside: Beside) -> Limits {
    let limits = Limits {
        links: vec![Limit::NONE; model.circuit.links.len()],
        sources: vec![Limit::NONE; grid.sources().len()],
        stations_kva: vec![],
        directed_kw: HashMap::new(),
        in_station_kw: HashMap::new(),
    };
    let heating = Heating::new(model);
    let mut finder = Finder {
        model,
        draft,
        grid,
        rooms: sag::rooms(model, &heating, grid.file().min_voltage_pu),
        charging: Charging::new(model, heating.lowest_pu()),
        heating,
        sags_pu: model.sags_pu(),
        capacitors: Capacitors::new(model),
        reach: Reach::new(model, grid),
        switches: draft.links.iter().copied().zip(0..).collect(),
        tied_to: ties(draft, grid),
        beside,
        limits,
    };
    for (switch, &index) in draft.links.iter().enumerate() {
        let link = &model.circuit.links[index];
        let fed = link.ends.map(|bus| model.flows[bus]).into_iter().min_by(|a, b| a.re.total_cmp(&b.re));
        let flow = fed.filter(|_| link.closed).unwrap_or_default();
        for from in grid.ends(switch) {
            let way = model.routes[index]
                .then(|| finder.reach.way(from, vec![switch], finder.at_end_kvar(link, from)));
            let limit = finder.limit(link.kva, link.ends, flow, finder.station_of(index), way.as_ref());
            finder.limits.lower(index, from, limit);
        }
    }
    (0..model.interiors.len()).for_each(|section| finder.share_lines(section));
    (0..model.stations.sources.len()).for_each(|station| finder.share_station(station));
    finder.share_upstream();
    finder.limits
}

fn ties(draft: &Draft, grid: &Grid) -> HashMap<usize, Vec<usize>> {
    let mut tied_to: HashMap<usize, Vec<usize>> = HashMap::new();
    for tie in (0..grid.switches().len()).filter(|&switch| !grid.is_normally_closed(switch)) {
        let breaker = |end: End| match end.section().and_then(|section| grid.ancestry(section).last()) {
            Some(first) => draft.links[grid.normal_branch(first).switch],
            None => draft.links[tie],
        };
        let [a, b] = grid.ends(tie).map(breaker);
        tied_to.entry(a).or_default().push(b);
        tied_to.entry(b).or_default().push(a);
    }
    tied_to
}

impl Finder<'_> {
    /// Of something between these buses, which normally carries `flow`. `station` has the busbar that its user's flow
    /// is measured at, if there is one. With a `way`, it is the limit in that direction alone.
    fn limit(
        &self,
        kva: f64,
        ends: [usize; 2],
        flow: Complex64,
        station: Option<usize>,
        way: Option<&Way>,
    ) -> Limit {
        self.limit_with_credit(kva, ends, flow, station, way, |_| 0.0)
    }

    /// `given_kvar` is what lines are sure to give once it carries so many kW.
    fn limit_with_credit(
        &self,
        kva: f64,
        ends: [usize; 2],
        flow: Complex64,
        station: Option<usize>,
        way: Option<&Way>,
        given_kvar: impl Fn(f64) -> f64,
    ) -> Limit {
        let voltage_pu = self.model.voltages[ends[0]].max(self.model.voltages[ends[1]]);
        let normal_kw = self.heating.normal_kw(kva, voltage_pu, flow);
        let (lagging_kw, least_kva) = match station {
            Some(station) => {
                let busbar_pu = self.model.voltages[self.model.stations.sources[station].buses[0]];
                let sag_pu = self.sags_pu[station];
                let busbar_kva = kva * (busbar_pu - sag_pu).min(1.0);
                let kw = self.heating.worst_at_busbar_kw(kva, busbar_pu, sag_pu);
                (filled_beside_kw(kw, busbar_kva, given_kvar(kw)), busbar_kva)
            }
            None => (self.heating.worst_kw(kva, voltage_pu), self.heating.at_lowest_kva(kva, voltage_pu)),
        };
        let least_kva = least_kva.max(self.heating.at_lowest_kva(kva, voltage_pu));
        let (generation, homes) = (&self.model.generation, ends.map(|bus| self.model.tree.home[bus]));
        let inside = homes[0].filter(|_| homes[0] == homes[1]).and_then(End::section);
        let load_kw = if self.beside == Beside::FullLoad { kva } else { 0.0 };
        let kw = generation.limit_kw(lagging_kw, least_kva, inside, load_kw);
        let mut worst_kw = self.capacitors.limit_kw(kw, least_kva, generation.given_kvar(kw), homes);
        // That takes kvar from anywhere in the grid, and this takes all that are in reach. Either is a bound.
        if let Some(way) = way.filter(|_| worst_kw < lagging_kw) {
            worst_kw = worst_kw.max(way.limit_kw(lagging_kw, least_kva, load_kw));
        }
        Limit { normal_kw, worst_kw: worst_kw.min(normal_kw) }
    }

    fn of_line(&self, line: &Link, flow: Complex64, station: Option<usize>, way: Option<&Way>) -> Limit {
        let limit = |kva| self.limit(kva, line.ends, flow, station, way).within(line.stated_kw);
        // Either end may be at the floor.
        let least_kva = line.kva_at(line.ends[0]).min(line.kva_at(line.ends[1]));
        Limit { worst_kw: limit(least_kva).worst_kw, ..limit(line.kva) }
    }

    /// Where this link is a breaker.
    fn station_of(&self, link: usize) -> Option<usize> {
        self.model.circuit.links[link].ends.iter().find_map(|&bus| self.model.tree.home[bus]?.source())
    }

    fn shunt_kvar(&self, bus: usize) -> f64 {
        self.model.circuit.nodes[bus].leading_kvar * CAPACITOR_PU.powi(2)
    }

    /// A switch may be a line, with half of its charging at this end.
    fn at_end_kvar(&self, link: &Link, end: End) -> f64 {
        link.ends
            .iter()
            .filter(|&&bus| self.model.tree.home[bus] == Some(end))
            .map(|&bus| self.shunt_kvar(bus))
            .sum()
    }

    /// The end that a section's switch leads to.
    fn across(&self, link: usize, here: End) -> End {
        self.switches.get(&link).map_or(here, |&switch| self.grid.across(switch, here))
    }

    /// Through a line of the section `here`, to a side that has these switches and these kvar of its own.
    fn way(&self, here: End, side: &[&Terminal], own_kvar: f64) -> Way {
        self.reach.way(
            here,
            side.iter().filter_map(|it| self.switches.get(&it.link).copied()).collect(),
            own_kvar,
        )
    }

    fn feeds(&self, terminal: &Terminal, here: End) -> bool {
        let can_feed = |&switch: &usize| reach::can_feed(self.grid, switch, self.grid.across(switch, here));
        self.model.routes[terminal.link] && self.switches.get(&terminal.link).and_then(can_feed).is_some()
    }

    fn share_lines(&mut self, section: usize) {
        let (model, here) = (self.model, End::Section(section));
        let (interior, exports) = (&model.interiors[section], Exports::new(model, section));
        let (steps, entry, exits) =
            (interior.steps_from(0), &interior.terminals[0], &interior.terminals[1..]);
        let (own, entering_kw) = (interior.beyond(&steps, interior.loads()), interior.points[0].flow.re);
        let ways: Vec<Vec<usize>> =
            exits.iter().map(|exit| interior.beyond(&steps, [(exit.point, 1)])).collect();
        let nodes = model.tree.parts[section].buses.iter().map(|&(bus, _)| &model.circuit.nodes[bus]);
        let own_kvar = interior.beyond(&steps, nodes.map(reach::leading_kvar).enumerate());
        let above = self.across(entry.link, here);
        let mut crowded = vec![];
        for (at, point) in interior.points.iter().enumerate() {
            let Some((previous, line)) = point.line else { continue };
            // A line's own charging is counted half at each end, and all of it passes the end that feeds it.
            let [near_kvar, far_kvar] =
                [previous, at].map(|it| self.shunt_kvar(model.tree.parts[section].buses[it].0));
            let line = &model.circuit.links[line];
            let (beyond, before): (Vec<_>, Vec<_>) =
                exits.iter().zip(&ways).partition(|(_, way)| way[at] > 0);
            let [beyond, before] = [beyond, before].map(|side| side.into_iter().map(|(exit, _)| exit));
            let (beyond, before): (Vec<_>, Vec<_>) = (beyond.collect(), before.collect());
            let near = [&[entry], &before[..]].concat();
            let outwards = self.way(here, &beyond, own_kvar[at] + near_kvar);
            let limit = self.of_line(line, point.flow, None, Some(&outwards));
            let mut back = Limit { worst_kw: f64::INFINITY, ..limit };
            if beyond.iter().any(|exit| self.feeds(exit, here)) {
                back = self.of_line(
                    line,
                    point.flow,
                    None,
                    Some(&self.way(here, &near, own_kvar[0] - own_kvar[at] + far_kvar)),
                );
            }
            for bound in exports.bounds(at, [limit.worst_kw, back.worst_kw], &before, &beyond) {
                let from = if bound.feeds_section { self.across(bound.link, here) } else { here };
                self.limits.lower(bound.link, from, Limit { worst_kw: bound.kw, ..Limit::NONE });
            }
            let is_trunk =
                before.is_empty() && (!beyond.is_empty() || point.flow.re >= entering_kw * (1.0 - 1e-9));
            for exit in &beyond {
                let (far, inwards) = (self.across(exit.link, here), back.part(0.0, own[at].re, 1));
                self.limits.lower(exit.link, far, inwards);
                // The entry limits what a trunk carries outwards.
                if !is_trunk {
                    self.limits.lower(exit.link, here, limit.part(point.flow.re, exit.flow.re, 1));
                }
            }
            if is_trunk {
                let limit = self.of_line(line, point.flow, self.station_of(entry.link), Some(&outwards));
                self.limits.lower(entry.link, above, limit.part(point.flow.re, entering_kw, 1));
            } else if beyond.iter().filter(|exit| exit.passes_on).count() > 1 {
                crowded.push((at, limit, beyond, before));
            }
        }
        // Several transfers could use these lines at once. Either they share the spare, or whatever can feed them is
        // held to what the line can carry.
        for (at, limit, mut beyond, mut before) in crowded {
            beyond.retain(|exit| exit.passes_on);
            before.retain(|exit| model.routes[exit.link]);
            let used_kw = interior.points[at].flow.re;
            let feeding = limit.part(0.0, (own[0] - own[at]).re, 1);
            let is_held = |link: usize| self.limits.links[link].worst_kw <= feeding.worst_kw;
            if is_held(entry.link) && before.iter().all(|exit| is_held(exit.link)) {
                for link in before.iter().map(|exit| exit.link).chain([entry.link]) {
                    self.limits.lower_one_way(link, self.across(link, here), feeding.worst_kw);
                }
                continue;
            }
            let shared_kw = limit.part(used_kw, 0.0, beyond.len()).worst_kw;
            if before.is_empty() && feeding.worst_kw - entering_kw >= shared_kw.max(0.0) {
                self.limits.lower(entry.link, above, feeding);
                continue;
            }
            for exit in &beyond {
                self.limits.lower(exit.link, here, limit.part(used_kw, exit.flow.re, beyond.len()));
            }
        }
    }

    /// Each user's part of a limit that they share with what is on some `busbars`, and with load `above` those.
    fn share(
        &self,
        users: &[User],
        busbars: &[usize],
        above: Complex64,
        limit: impl Fn(Complex64) -> Limit,
    ) -> Vec<Limit> {
        let nodes = || busbars.iter().map(|&bus| &self.model.circuit.nodes[bus]);
        let other = above + nodes().map(|node| node.load).sum::<Complex64>();
        let flow = other + users.iter().map(|user| user.flow).sum::<Complex64>();
        let limit = limit(flow);
        let can_fill = self.model.generation.total_kw > limit.worst_kw;
        let other_export_kw = if can_fill { nodes().map(|node| node.der_kw).sum() } else { 0.0 };
        let export_kw = other_export_kw + users.iter().map(|user| user.export_kw).sum::<f64>();
        let needed_kw = other.re.max(other_export_kw) + users.iter().map(User::need_kw).sum::<f64>();
        let inside: HashSet<usize> = users.iter().flat_map(|user| user.breakers.clone()).collect();
        let tied = |user: &User| -> Vec<usize> {
            user.breakers.iter().filter_map(|breaker| self.tied_to.get(breaker)).flatten().copied().collect()
        };
        // Load that only moves among them leaves their sum as it is.
        if users.len() > 1 && users.iter().flat_map(tied).all(|breaker| inside.contains(&breaker)) {
            return vec![Limit::NONE; users.len()];
        }
        let ways = users.iter().filter(|user| !tied(user).is_empty()).count();
        let part = |user: &User| {
            let is_idle = ways > 0 && tied(user).is_empty();
            if is_idle {
                return Limit::NONE.within(Some(user.need_kw()));
            }
            Limit {
                normal_kw: limit.part(flow.re.max(export_kw), user.need_kw(), ways).normal_kw,
                worst_kw: limit.part(needed_kw, user.need_kw(), ways).worst_kw,
            }
        };
        if limit.normal_kw.is_finite() {
            users.iter().map(part).collect()
        } else {
            vec![Limit::NONE; users.len()]
        }
    }

    /// These switches of the grid as one user.
    fn user(&self, switches: &[usize]) -> User {
        let fed = |&switch: &usize| {
            let section = self.grid.ends(switch).into_iter().find_map(End::section);
            section.filter(|&it| self.grid.normal_branch(it).switch == switch)
        };
        let sections = || switches.iter().filter_map(fed);
        let branches = sections().map(|section| self.grid.normal_branch(section));
        User {
            breakers: switches.iter().map(|&it| self.draft.links[it]).collect(),
            flow: branches.map(|it| Complex64::new(it.kw, it.kvar)).sum(),
            export_kw: sections().map(|section| self.grid.normal_export_kw(section)).sum(),
        }
    }

    /// Shares a limit among the grid's sources at these stations, which carries their busbars' load too. One further up
    /// also carries `other`.
    fn share_among_sources(
        &mut self,
        stations: &[usize],
        other: Option<Complex64>,
        kva: f64,
        kw: Option<f64>,
    ) {
        let at_stations = |&source: &usize| stations.contains(&self.draft.stations[source]);
        let sources: Vec<usize> = (0..self.limits.sources.len()).filter(at_stations).collect();
        let users: Vec<User> =
            sources.iter().map(|&it| self.user(self.grid.members(End::Source(it)))).collect();
        let buses: Vec<usize> =
            stations.iter().flat_map(|&it| self.model.stations.sources[it].buses.clone()).collect();
        // What lies further up carries the transformers' losses too, so the busbar's figures don't hold there.
        let station = other.is_none().then_some(stations[0]);
        let spare_kw = match station {
            Some(station) => self.rooms[station].own_kw,
            None if stations.len() > 1 => {
                stations.iter().filter_map(|&it| self.rooms[it].shared_kw).reduce(f64::min)
            }
            None => None,
        };
        let on_busbars_kw: f64 = buses.iter().map(|&bus| self.model.circuit.nodes[bus].load.re).sum();
        let given_kvar = |kw: f64| {
            let on_feeders_kw = kw - self.heating.most_lost_kw(kw) - on_busbars_kw;
            if kw.is_finite() { self.charging.least_kvar(stations[0], on_feeders_kw) } else { 0.0 }
        };
        let limit = |flow: Complex64| {
            let limit =
                |kva| self.limit_with_credit(kva, [buses[0]; 2], flow, station, None, given_kvar).within(kw);
            let share = station.map_or(1.0, |it| self.winding_share(it, kva));
            let rated = Limit { worst_kw: limit(kva * share).worst_kw, ..limit(kva) };
            let mut limit = rated.within(spare_kw.map(|spare_kw| flow.re + spare_kw));
            let replaced_kw = station.and_then(|station| self.rooms[station].replaced_kw);
            limit.lower_to(Limit { worst_kw: replaced_kw.unwrap_or(f64::INFINITY), ..Limit::NONE });
            limit
        };
        let parts = self.share(&users, &buses, other.unwrap_or_default(), limit);
        sources.into_iter().zip(parts).for_each(|(source, part)| self.limits.sources[source].lower_to(part));
    }

    /// Taps hold a busbar up, but not the primary. This is the share of its rating at the busbar's voltage that a full
    /// station can give.
    fn winding_share(&self, number: usize, kva: f64) -> f64 {
        let (station, shared) = (&self.model.stations.sources[number], self.model.shared_loads());
        if !station.feed.is_transformed || !kva.is_finite() {
            return 1.0;
        }
        let (load, worst) = (self.model.station_load(number), self.heating.worst_load(kva));
        let full = Complex64::from_polar(kva.min((load + self.model.total_load()).norm()), worst.arg());
        let winding_pu = station.feed.winding_pu(full, |part| shared[part] + full - load);
        (winding_pu / (self.model.voltages[station.buses[0]] - self.sags_pu[number]).min(1.0)).min(1.0)
    }

    /// The transformers of a station, and the switchgear between them and its breakers.
    fn share_station(&mut self, number: usize) {
        let Model { circuit, stations, .. } = self.model;
        let (station, mut heads) = (&stations.sources[number], stations.sources[number].heads.clone());
        let sources = (0..self.draft.stations.len()).filter(|&source| self.draft.stations[source] == number);
        let breakers: Vec<usize> =
            sources.flat_map(|it| self.grid.members(End::Source(it)).to_vec()).collect();
        let yard = circuit.walk(&station.buses[..1], |_, to| station.buses.contains(&to));
        for (bus, link) in yard.into_iter().filter_map(|(bus, by)| Some((bus, &circuit.links[by?]))) {
            let far =
                circuit.walk(&[bus], |other, to| station.buses.contains(&to) && !std::ptr::eq(other, link));
            let far: Vec<usize> = far.into_iter().map(|(bus, _)| bus).collect();
            let near: Vec<usize> = station.buses.iter().copied().filter(|bus| !far.contains(bus)).collect();
            let on = |side: &[usize]| -> Vec<usize> {
                let is_on = |&it: &usize| {
                    circuit.links[self.draft.links[it]].ends.iter().any(|bus| side.contains(bus))
                };
                breakers.iter().copied().filter(is_on).collect()
            };
            // In a ring, either side may be fed through any one link.
            let near = if near.is_empty() { far.clone() } else { near };
            for (feeding, fed) in [(&near, &far), (&far, &near)] {
                // The way in of one transformer limits that transformer, and so the source as a whole.
                let is_way_in = on(feeding).is_empty()
                    && link.stated_kw.is_none()
                    && (heads.len() > 1 || breakers.len() > 1);
                let mut incoming: Vec<_> =
                    heads.iter_mut().filter(|(head, _)| feeding.contains(head)).collect();
                if incoming.is_empty() {
                    continue;
                } else if is_way_in && incoming.len() == 1 {
                    incoming[0].1.kva = incoming[0].1.kva.min(link.kva);
                    continue;
                }
                let users: Vec<User> = on(fed).into_iter().map(|breaker| self.user(&[breaker])).collect();
                let parts = self
                    .share(&users, fed, Complex64::ZERO, |flow| self.of_line(link, flow, Some(number), None));
                for (link, part) in users.iter().map(|user| user.breakers[0]).zip(parts) {
                    let ends = self.grid.ends(self.switches[&link]);
                    ends.into_iter().for_each(|from| self.limits.lower(link, from, part));
                    self.limits
                        .in_station_kw
                        .insert(link, self.limits.in_station_kw(link).min(part.worst_kw));
                }
            }
        }
        let kva = heads
            .into_iter()
            .map(|(_, feed)| feed)
            .reduce(Feed::beside)
            .map_or(f64::INFINITY, |feed| feed.kva);
        self.limits.stations_kva.push(kva * self.winding_share(number, kva));
        self.share_among_sources(&[number], None, kva, station.feed.stated_kw);
    }

    fn share_upstream(&mut self) {
        let mut shared: BTreeMap<&Shared, (f64, Vec<usize>)> = BTreeMap::new();
        for (number, station) in self.model.stations.sources.iter().enumerate() {
            for upstream in &station.feed.upstream {
                shared.entry(&upstream.part).or_insert((upstream.kva, vec![])).1.push(number);
            }
        }
        for (part, (kva, stations)) in shared {
            let above = self.model.stations.load_above.get(part).copied().unwrap_or_default();
            self.share_among_sources(&stations, Some(above), kva, None);
        }
    }
}
