//! Moves the limit of a line inside a section to the section's switches, for export.
//!
//! A switch may carry more load than such a line, by the load between the two. Its rating bounds export too, and at
//! light load nothing between the two takes any of that. Only the generation between them may be added.

use super::Model;
use super::interior::{Interior, Terminal};

/// The most that a switch may be rated for.
pub struct Bound {
    pub link: usize,
    pub kw: f64,
    /// It binds when the switch feeds the section. Otherwise it binds when the section feeds the switch.
    pub feeds_section: bool,
    /// How far that is above what the normal layout needs.
    room_kw: f64,
}

fn least_room_kw(bounds: &[Bound]) -> f64 {
    bounds.iter().map(|bound| bound.room_kw).fold(f64::INFINITY, f64::min)
}

pub struct Exports<'a> {
    model: &'a Model,
    interior: &'a Interior,
    section: usize,
    /// For each point, the section's own generation at it and beyond it.
    own_kw: Vec<f64>,
}

impl<'a> Exports<'a> {
    pub fn new(model: &'a Model, section: usize) -> Exports<'a> {
        let interior = &model.interiors[section];
        let kw = model.tree.parts[section].buses.iter().map(|&(bus, _)| model.circuit.nodes[bus].der_kw);
        Exports { model, interior, section, own_kw: interior.beyond(&interior.steps_from(0), kw.enumerate()) }
    }

    /// For the line that feeds the point `at`, and that may carry `line_kw` if it is fed as normal, and `back_kw`
    /// if it is fed from its far side. The exits lie `before` it or `beyond` it.
    pub fn bounds(
        &self,
        at: usize,
        [line_kw, back_kw]: [f64; 2],
        before: &[&Terminal],
        beyond: &[&Terminal],
    ) -> Vec<Bound> {
        let near = [&[&self.interior.terminals[0]], before].concat();
        let (near_kw, far_kw) = (self.own_kw[0] - self.own_kw[at], self.own_kw[at]);
        let mut bounds = vec![];
        if self.most_sent_kw(&near, near_kw) > back_kw {
            bounds.extend(self.hold(beyond, back_kw + far_kw));
        }
        if self.most_sent_kw(beyond, far_kw) > line_kw && beyond.iter().any(|exit| exit.passes_on) {
            // Either whatever can feed the line is held to it, or the switches beyond it share its spare.
            let (held, shared) = (self.hold(&near, line_kw + near_kw), self.share(at, line_kw, beyond));
            // A switch with no room keeps its normal rating, and so doesn't limit a move between two of its branches.
            let holds = least_room_kw(&held) >= 0.0 || held.len() == 1;
            bounds.extend(if holds && least_room_kw(&held) > least_room_kw(&shared) { held } else { shared });
        }
        bounds
    }

    /// The most that one side of a line can send across it in any layout.
    fn most_sent_kw(&self, side: &[&Terminal], own_kw: f64) -> f64 {
        if side.iter().any(|terminal| terminal.passes_on) {
            return own_kw + self.model.generation.within_reach_kw[self.section] - self.own_kw[0];
        }
        let spurs = side.iter().filter(|terminal| !self.is_entry(terminal));
        own_kw + spurs.map(|spur| self.export_kw(spur)).sum::<f64>()
    }

    /// Holds each of these that can feed a transfer to `kw`.
    fn hold(&self, side: &[&Terminal], kw: f64) -> Vec<Bound> {
        let feeding = side.iter().filter(|terminal| self.model.routes[terminal.link]);
        feeding
            .map(|it| Bound { link: it.link, kw, feeds_section: true, room_kw: kw - self.need_kw(it) })
            .collect()
    }

    fn share(&self, at: usize, line_kw: f64, beyond: &[&Terminal]) -> Vec<Bound> {
        let exits = || beyond.iter().filter(|exit| exit.passes_on);
        let (bus, _) = self.model.tree.parts[self.section].buses[at];
        let more_kw: f64 = exits().map(|exit| self.need_kw(exit) - self.export_kw(exit)).sum();
        let room_kw = (line_kw - self.model.generation.exports[bus].re - more_kw) / exits().count() as f64;
        exits()
            .map(|exit| Bound {
                link: exit.link,
                kw: self.need_kw(exit) + room_kw,
                feeds_section: false,
                room_kw,
            })
            .collect()
    }

    fn is_entry(&self, terminal: &Terminal) -> bool {
        terminal.link == self.interior.terminals[0].link
    }

    /// In the normal layout.
    fn export_kw(&self, terminal: &Terminal) -> f64 {
        let across = self.model.circuit.links[terminal.link].across(terminal.bus);
        let fed = if self.is_entry(terminal) { terminal.bus } else { across };
        if terminal.is_tie { 0.0 } else { self.model.generation.exports[fed].re }
    }

    /// One rating must cover both its normal load and its normal export.
    fn need_kw(&self, terminal: &Terminal) -> f64 {
        let flow = if self.is_entry(terminal) { self.interior.points[0].flow } else { terminal.flow };
        flow.re.max(self.export_kw(terminal))
    }
}
