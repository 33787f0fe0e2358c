//! Gives switches ratings in amperes, so that their kW need not allow for the worst voltage and power factor.
//!
//! A line inside a section carries no more current than the switch that feeds the section. Nor does it carry more than
//! the section's own load beyond it, with the one switch there that can pass a transfer on. So either can keep the line
//! within its rating. A switch's kW are raised only if every line on both its sides is kept so.

use super::Model;
use super::capacitors::{Capacitors, kw_beside};
use super::draft::Draft;
use super::interior::Terminal;
use super::limits::{self, Beside, Limits};
use super::link::Link;
use crate::network::SQRT_3;
use larkspur_grid::{End, Grid, GridFile};
use num_complex::Complex64;
use std::collections::HashMap;

/// A spur's flow is without its losses, which are no more than this makes up.
const SPUR_LOSSES: f64 = 1.15;

struct Currents {
    /// For each switch. Infinite if it needs no such rating.
    amps: Vec<f64>,
    /// For each switch whose `rating_kw` they stand in for, the kW that its leading kvar still leave it.
    raised_kw: Vec<Option<f64>>,
}

/// What keeps one line within its rating.
#[derive(Clone, Copy)]
struct Bound {
    switch: usize,
    /// Amperes, as kVA at nominal voltage.
    kva: f64,
    kw: f64,
}

struct Finder<'a> {
    model: &'a Model,
    grid: &'a Grid,
    limits: &'a Limits,
    links: &'a [usize],
    switches: HashMap<usize, usize>,
    capacitors: Capacitors,
    /// No close leaves any section lower.
    lowest_pu: f64,
}

/// The grid's current is the real one only where load is balanced and no regulator makes a section read too high.
fn can_rate(model: &Model) -> bool {
    let Model { circuit, tree, .. } = model;
    let has_regulator = tree.outwards().any(|(_, by)| circuit.links[by].regulator.is_some());
    let has_manual = circuit.links.iter().any(Link::is_kept);
    !model.is_unbalanced && !circuit.rates_power && !has_regulator && !has_manual
}

/// Where amperes let a switch carry more kW, its export keeps a limit in kW. `limits` then have the raised figure.
pub fn raise(file: &mut GridFile, model: &Model, (draft, unrated): (&Draft, &Grid), limits: &mut Limits) {
    if !can_rate(model) {
        return;
    }
    let Currents { amps, raised_kw } = find(model, unrated, &draft.links, limits);
    let beside_full_load = limits::find(model, draft, unrated, Beside::FullLoad);
    for (index, switch) in file.switches.iter_mut().enumerate() {
        let (link, rated_kw) = (draft.links[index], switch.rating_kw.unwrap_or(f64::INFINITY));
        let fed = unrated
            .ends(index)
            .into_iter()
            .filter_map(End::section)
            .find(|&it| unrated.normal_branch(it).switch == index);
        let normal_export_kw = fed.map_or(0.0, |fed| unrated.normal_export_kw(fed));
        let export_kw = round_down(beside_full_load.links[link].worst_kw);
        let load_kw = raised_kw[index].map(|kw| round_down(kw.min(limits.links[link].normal_kw)));
        if let Some(load_kw) =
            load_kw.filter(|&kw| kw.is_finite() && kw > rated_kw && export_kw >= normal_export_kw)
        {
            (switch.rating_kw, switch.export_kw) = (Some(load_kw), Some(export_kw.min(load_kw)));
            limits.raise(link, unrated.ends(index), load_kw);
        }
        if amps[index].is_finite() {
            switch.rating_amps = Some(round_down(amps[index]));
            switch.export_kw = switch.export_kw.or(switch.rating_kw);
        }
    }
}

fn round_down(figure: f64) -> f64 {
    (figure * 100.0).floor() / 100.0
}

/// `links` has the link behind each switch, and `limits` are in kW alone.
fn find(model: &Model, grid: &Grid, links: &[usize], limits: &Limits) -> Currents {
    let switches = links.iter().copied().zip(0..).collect();
    let lowest_pu = model.tree.outwards().map(|(bus, _)| model.voltages[bus]).fold(model.floor_pu, f64::min);
    let finder =
        Finder { model, grid, limits, links, switches, capacitors: Capacitors::new(model), lowest_pu };
    let sections: Vec<_> = (0..grid.sections().len()).map(|section| finder.of_section(section)).collect();
    let mut currents =
        Currents { amps: vec![f64::INFINITY; links.len()], raised_kw: vec![None; links.len()] };
    let mut bounds = vec![];
    for switch in (0..links.len()).filter(|&switch| model.routes[links[switch]]) {
        let is_kept = |end: End| end.section().is_none_or(|section| sections[section].is_some());
        let own = finder.of_switch(switch).filter(|_| grid.ends(switch).into_iter().all(is_kept));
        currents.raised_kw[switch] = own.map(|bound| bound.kw.min(limits.in_station_kw(links[switch])));
        bounds.extend(own);
    }
    for (section, of_lines) in sections.into_iter().enumerate() {
        if grid.members(End::Section(section)).iter().any(|&switch| currents.raised_kw[switch].is_some()) {
            bounds.extend(of_lines.into_iter().flatten());
        }
    }
    for Bound { switch, kva, kw } in bounds {
        currents.amps[switch] = currents.amps[switch].min(kva / SQRT_3 / grid.kv(switch));
        currents.raised_kw[switch] = currents.raised_kw[switch].map(|raised_kw| raised_kw.min(kw));
    }
    currents
}

impl Finder<'_> {
    /// The controllers know of no capacitors, so the rating leaves room for the most kvar that they can lead by.
    fn of_link(&self, switch: usize, link: &Link) -> Bound {
        let (kva, floor_pu) = (link.kva, self.lowest_pu);
        if !kva.is_finite() {
            return Bound { switch, kva, kw: f64::INFINITY };
        }
        let homes = link.ends.map(|bus| self.model.tree.home[bus]);
        let given_kvar = self.model.generation.given_kvar(kva);
        let [kw, at_floor_kw] =
            [kva, kva * floor_pu].map(|kva| self.capacitors.limit_kw(kva, kva, given_kvar, homes));
        let leading_kvar = kw_beside(kva, kw);
        Bound { switch, kva: kw_beside(kva, leading_kvar / floor_pu).min(at_floor_kw / floor_pu), kw }
    }

    fn of_switch(&self, switch: usize) -> Option<Bound> {
        let link = &self.model.circuit.links[self.links[switch]];
        let bound = self.of_link(switch, link);
        (!link.is_transformer && link.stated_kw.is_none() && self.is_no_loss(bound)).then_some(bound)
    }

    /// How far it is above the normal current, or above what the rating in kW alone lets through if that is more.
    fn gain_kva(&self, Bound { switch, kva, .. }: Bound) -> f64 {
        let grid = self.grid;
        let mut ends = grid.ends(switch).into_iter().filter_map(End::section);
        let normal_kva = ends.find(|&it| grid.normal_branch(it).switch == switch).map_or(0.0, |fed| {
            grid.amps(grid.normal_flow(grid.feeder_of(fed)), grid.normal_branch(fed))
                * SQRT_3
                * grid.kv(switch)
        });
        let worst_kw = self.limits.links[self.links[switch]].worst_kw;
        // Ratings are rounded down.
        kva - (normal_kva * 1.001 + 1.0).max(worst_kw)
    }

    fn is_no_loss(&self, bound: Bound) -> bool {
        bound.kva.is_infinite() || self.gain_kva(bound) >= 0.0
    }

    /// None if amperes can't keep one of its lines, or would let less through than kW do.
    fn of_section(&self, section: usize) -> Option<Vec<Bound>> {
        let (model, interior) = (self.model, &self.model.interiors[section]);
        let steps = interior.steps_from(0);
        let own = interior.beyond(&steps, interior.loads());
        let ways: Vec<Vec<usize>> =
            interior.terminals.iter().map(|it| interior.beyond(&steps, [(it.point, 1)])).collect();
        let mut bounds = vec![];
        for (at, point) in interior.points.iter().enumerate() {
            let Some((_, line)) = point.line else { continue };
            let line = &model.circuit.links[line];
            let side = |is_beyond: bool| -> Vec<&Terminal> {
                let terminals = interior.terminals.iter().zip(&ways);
                terminals.filter(|(_, way)| (way[at] > 0) == is_beyond).map(|(it, _)| it).collect()
            };
            let (near, far) = (side(false), side(true));
            if !far.iter().any(|it| model.routes[it.link]) {
                // It carries the same load in every layout.
                continue;
            }
            if line.is_transformer || line.stated_kw.is_some() {
                return None;
            }
            bounds.extend(self.of_line(line, &near, &far, own[at])?);
            bounds.extend(self.of_line(line, &far, &near, own[0] - own[at])?);
        }
        Some(bounds)
    }

    /// For a line that carries `own` load to the side with the switches `fed`.
    fn of_line(
        &self,
        line: &Link,
        feeding: &[&Terminal],
        fed: &[&Terminal],
        own: Complex64,
    ) -> Option<Vec<Bound>> {
        let bound = |terminal: &Terminal| Some(self.of_link(*self.switches.get(&terminal.link)?, line));
        let feeds = feeding.iter().filter(|it| self.model.routes[it.link]);
        let held: Vec<Bound> = feeds.filter_map(|it| bound(it)).collect();
        let (passing, spurs): (Vec<&Terminal>, Vec<&Terminal>) = fed.iter().partition(|it| it.passes_on);
        let staying_kva: f64 = spurs.iter().map(|it| it.flow.norm() * SPUR_LOSSES).sum::<f64>() + own.norm();
        let staying_kva = staying_kva / self.lowest_pu;
        let less_the_rest = |it: Bound| Bound { kva: it.kva - staying_kva, kw: it.kw - staying_kva, ..it };
        let left = match passing[..] {
            [] if staying_kva <= self.of_link(0, line).kva => Some(vec![]),
            [exit] => bound(exit).map(|it| vec![less_the_rest(it)]),
            _ => None,
        };
        let least_gain =
            |bounds: &Vec<Bound>| bounds.iter().map(|&it| self.gain_kva(it)).fold(f64::INFINITY, f64::min);
        let ways =
            left.into_iter().chain([held]).filter(|bounds| bounds.iter().all(|&it| self.is_no_loss(it)));
        ways.max_by(|a, b| least_gain(a).total_cmp(&least_gain(b)))
    }
}
