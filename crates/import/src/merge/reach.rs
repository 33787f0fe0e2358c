//! A line carries a capacitor's or a generator's kvar only if it also feeds every section on the way there. Their load
//! and their export must fit its rating, so a low rating keeps distant kvar out.

use super::Model;
use super::capacitors::CAPACITOR_PU;
use super::circuit::Node;
use super::sag::most_that_fits;
use larkspur_grid::{End, Grid, Section};
use std::cell::RefCell;
use std::collections::{BTreeSet, HashMap};
use std::rc::Rc;

/// For ratings in rising order, the kvar that each lets in besides those before it.
type Steps = Rc<[(f64, f64)]>;

/// One direction of a line or a switch.
pub struct Way {
    /// Of what lies beyond it in its own section.
    own_kvar: f64,
    steps: Steps,
}

pub struct Reach<'a> {
    grid: &'a Grid,
    /// For each section.
    kvar: Vec<f64>,
    /// No rating that this has to find is higher.
    most_kw: f64,
    known: RefCell<HashMap<(End, Vec<usize>), Steps>>,
}

/// With its capacitors on, its generation at its most leading, and no load.
pub fn leading_kvar(node: &Node) -> f64 {
    node.leading_kvar * CAPACITOR_PU.powi(2) + node.given_kvar
}

/// As the controllers judge it.
pub fn can_feed(grid: &Grid, switch: usize, from: End) -> Option<usize> {
    let fed = grid.across(switch, from).section()?;
    let is_normal = grid.normal_branch(fed).switch == switch;
    let is_backwards = grid.switches()[switch].one_way && grid.ends(switch)[0] != from;
    (is_normal || (!is_backwards && grid.phases_through(switch).contains(grid.sections()[fed].phases)))
        .then_some(fed)
}

impl Way {
    /// The most kW, up to `kw`, that stay within `kva` beside all the leading kvar that so much can reach, or that
    /// `load_kw` can if that is more.
    pub fn limit_kw(&self, kw: f64, kva: f64, load_kw: f64) -> f64 {
        // A rating is rounded, and must still stop short of the next step.
        let kvar = |kw: f64| self.steps.iter().take_while(|it| it.0 <= kw + 0.1).map(|it| it.1).sum::<f64>();
        most_that_fits(kw, |kw| kw.hypot(self.own_kvar + kvar(kw.max(load_kw))) <= kva)
    }
}

impl<'a> Reach<'a> {
    pub fn new(model: &Model, grid: &'a Grid) -> Reach<'a> {
        let kvar = model.tree.parts.iter().map(|part| {
            part.buses.iter().map(|&(bus, _)| leading_kvar(&model.circuit.nodes[bus])).sum::<f64>()
        });
        let in_sections = model.tree.parts.iter().flat_map(|part| &part.buses);
        let links = in_sections.flat_map(|&(bus, _)| model.circuit.links_at(bus));
        let most_kw = links.map(|(_, link)| link.kva).filter(|kva| kva.is_finite()).fold(0.0, f64::max) + 1.0;
        Reach { grid, kvar: kvar.collect(), most_kw, known: RefCell::default() }
    }

    /// Out of `from` by any of these switches.
    pub fn way(&self, from: End, switches: Vec<usize>, own_kvar: f64) -> Way {
        let mut known = self.known.borrow_mut();
        let steps = known.entry((from, switches)).or_insert_with_key(|(from, switches)| {
            let loads_kw =
                self.least_on_the_way(*from, switches, |it| it.load_kw, |_, kw| kw <= self.most_kw);
            let exports_kw = self.least_on_the_way(
                *from,
                switches,
                |it| it.der_kw,
                |section, _| loads_kw.contains_key(&section),
            );
            let step = |(section, kw): (&usize, &f64)| (kw.max(exports_kw[section]), self.kvar[*section]);
            let mut steps: Vec<_> = loads_kw.iter().map(step).filter(|step| step.1 > 0.0).collect();
            steps.sort_by(|a, b| a.0.total_cmp(&b.0).then(a.1.total_cmp(&b.1)));
            steps.into()
        });
        Way { own_kvar, steps: steps.clone() }
    }

    /// For each section that can be fed, the least sum of `kw` over it and the sections before it.
    fn least_on_the_way(
        &self,
        from: End,
        switches: &[usize],
        kw: fn(&Section) -> f64,
        can_fit: impl Fn(usize, f64) -> bool,
    ) -> HashMap<usize, f64> {
        let (grid, mut least_kw) = (self.grid, HashMap::new());
        let watts = |section: usize| (kw(&grid.sections()[section]) * 1e3) as u64;
        let first = switches.iter().filter_map(|&switch| can_feed(grid, switch, from));
        let mut waiting: BTreeSet<(u64, usize)> = first.map(|section| (watts(section), section)).collect();
        while let Some((way, section)) = waiting.pop_first() {
            let here = End::Section(section);
            if here == from || least_kw.contains_key(&section) || !can_fit(section, way as f64 / 1e3) {
                continue;
            }
            least_kw.insert(section, way as f64 / 1e3);
            let onward = grid.members(here).iter().filter_map(|&switch| can_feed(grid, switch, here));
            waiting.extend(onward.map(|next| (way.saturating_add(watts(next)), next)));
        }
        least_kw
    }
}
