//! A rating is never below the normal flow, so that of something nearly full holds only for its own load. Other load
//! could have a worse power factor, and take its place. So no tie may bring any through it.

use super::Model;
use super::draft::{round, turn_round};
use super::limits::Limits;
use super::reach::can_feed;
use crate::Report;
use larkspur_grid::{End, Grid, GridFile, Kind, Section};

/// The step that ratings are rounded to.
const STEP_KW: f64 = 0.1;
const NEGLIGIBLE_SHARE: f64 = 0.001;

struct Finder<'a> {
    model: &'a Model,
    grid: &'a Grid,
    links: &'a [usize],
    limits: &'a Limits,
    is_stated: &'a dyn Fn(usize) -> bool,
}

/// `links` has the link behind each switch. `is_stated` tells the switches whose rating the user gave.
pub fn limit_ties(
    grid: Grid,
    model: &Model,
    (links, limits): (&[usize], &Limits),
    is_stated: &dyn Fn(usize) -> bool,
    report: &mut Report,
) -> GridFile {
    // A rating that covers export can be above any load that fits, and the reverse.
    if has_one_power_factor(model) && model.circuit.generators.is_empty() {
        return grid.into_file();
    }
    let finder = Finder { model, grid: &grid, links, limits, is_stated };
    let ties = (0..links.len()).filter(|&switch| !grid.is_normally_closed(switch) && !is_stated(switch));
    let found: Vec<_> = ties.filter_map(|tie| Some((tie, finder.most_sent_kw(tie)?))).collect();
    let mut file = grid.into_file();
    for (tie, sent_kw) in found {
        let switch = &mut file.switches[tie];
        let (kw, what) = match sent_kw {
            [None, None] => (0.0, "nothing either way"),
            [Some(forwards_kw), Some(backwards_kw)] => (forwards_kw.min(backwards_kw), "less either way"),
            [Some(kw), None] | [None, Some(kw)] => {
                if sent_kw[0].is_none() {
                    turn_round(switch);
                }
                switch.one_way = true;
                (kw, "one way")
            }
        };
        switch.rating_kw = kw.is_finite().then(|| round(kw, 1));
        report
            .assume("These ties bring no load through what is nearly full, unless --rating names them:")
            .about(&model.circuit.links[links[tie]].place, format_args!("{}: {what}", switch.id));
    }
    file
}

/// Then any load draws what the load that it replaces did.
fn has_one_power_factor(model: &Model) -> bool {
    let nodes = || model.tree.outwards().map(|(bus, _)| &model.circuit.nodes[bus]);
    let total = model.total_load();
    let apart_kvar =
        nodes().map(|it| (it.load.im - it.load.re * total.im / total.re).abs() + it.leading_kvar);
    apart_kvar.sum::<f64>() <= total.re * NEGLIGIBLE_SHARE
}

fn is_above(rating_kw: Option<f64>, limit_kw: f64) -> bool {
    rating_kw.is_some_and(|kw| kw > limit_kw + STEP_KW)
}

impl Finder<'_> {
    /// The most that a tie may send from each of its ends, with None for an end that may not feed. None if its rating
    /// can stand.
    fn most_sent_kw(&self, tie: usize) -> Option<[Option<f64>; 2]> {
        let (grid, link) = (self.grid, self.links[tie]);
        let (switch, ends) = (&grid.switches()[tie], grid.ends(tie));
        let rated_kw = switch.rating_kw.unwrap_or(f64::INFINITY);
        let is_barred = [0, 1].map(|side| self.is_fed_through_full(tie, side));
        let backwards_kw = [0, 1].map(|side| self.most_fed_kw(tie, 1 - side));
        // With one direction gone, the limits of that direction no longer count.
        let alone_kw = |side: usize| {
            let own_kw = self.limits.fed_from_kw(link, ends[side]).min(self.limits.links[link].normal_kw);
            let is_derived =
                switch.kind != Kind::Breaker && self.model.circuit.links[link].stated_kw.is_none();
            if is_derived && own_kw.is_finite() { own_kw } else { rated_kw }
        };
        let feeds_its_section = |side: usize, kw: f64| {
            let fed = can_feed(grid, tie, ends[side]).map(|it| &grid.sections()[it]);
            kw > 0.0 && fed.is_some_and(|it| it.load_kw <= kw)
        };
        let sent_kw = |side: usize| {
            let kw = alone_kw(side).min(backwards_kw[side]);
            (!is_barred[side] && feeds_its_section(side, kw)).then_some(kw)
        };
        (is_barred.contains(&true) || backwards_kw.iter().any(|&kw| kw < rated_kw))
            .then(|| [0, 1].map(sent_kw))
    }

    /// What lies on the way up from this side of a tie, and not from the other.
    fn own_way_up(&self, tie: usize, side: usize) -> Vec<End> {
        let [near, far] = [side, 1 - side].map(|side| self.way_up(self.grid.ends(tie)[side]));
        near.into_iter().filter(|end| !far.contains(end)).collect()
    }

    /// Its rating is above what it can carry from this end.
    fn is_overrated(&self, switch: usize, from: End) -> bool {
        let limit_kw = self.limits.fed_from_kw(self.links[switch], from);
        !(self.is_stated)(switch) && is_above(self.grid.switches()[switch].rating_kw, limit_kw)
    }

    fn is_fed_through_full(&self, tie: usize, side: usize) -> bool {
        self.own_way_up(tie, side).into_iter().any(|end| match end {
            End::Source(it) => {
                is_above(self.grid.sources()[it].capacity_kw, self.limits.sources[it].worst_kw)
            }
            End::Section(section) => {
                let switch = self.grid.normal_branch(section).switch;
                self.is_overrated(switch, self.grid.across(switch, end))
            }
        })
    }

    /// The most that a tie may feed to this side. More could pass backwards through something that is rated above
    /// what it can carry that way.
    fn most_fed_kw(&self, tie: usize, side: usize) -> f64 {
        let (grid, first) = (self.grid, self.grid.ends(tie)[side]);
        let most_kw = |end: End| {
            let (section, switch) = end.section().map(|it| (it, grid.normal_branch(it).switch))?;
            if grid.across(switch, end).section().is_none() || !self.is_overrated(switch, end) {
                return None;
            }
            let limit_kw = self.limits.fed_from_kw(self.links[switch], end).max(0.0);
            let on_the_way = |kw: fn(&Section) -> f64| {
                let of = |end: End| end.section().map_or(0.0, |section| kw(&grid.sections()[section]));
                of(end) + if end == first { 0.0 } else { of(first) }
            };
            let mut on_the_way_kw = on_the_way(|section| section.load_kw);
            let behind_kw = self.model.generation.within_reach_kw[section] - grid.normal_export_kw(section);
            if behind_kw > limit_kw + STEP_KW {
                // At light load, nothing on the way takes up export.
                on_the_way_kw = on_the_way_kw.min(on_the_way(|section| section.der_kw));
            }
            Some(on_the_way_kw + limit_kw)
        };
        self.own_way_up(tie, side).into_iter().filter_map(most_kw).fold(f64::INFINITY, f64::min)
    }

    /// From `end` to its source, in the normal layout.
    fn way_up(&self, end: End) -> Vec<End> {
        let above = |&end: &End| Some(self.grid.across(self.grid.normal_branch(end.section()?).switch, end));
        std::iter::successors(Some(end), above).collect()
    }
}
