//! For each tie that a fault leaves load dark beyond, the figure of the grid file that refuses the next section.

use super::{Outcome, Study};
use crate::Error;
use crate::sheet::{self, number};
use larkspur_grid::{Branch, End, Flow, Grid, spreadsheet_text};
use std::collections::BTreeSet;
use std::path::Path;

const ROUNDING: f64 = 1e-6;

/// An open switch between a live supply and a healthy section that stays dark.
#[derive(Clone, Debug, PartialEq)]
pub struct Refusal {
    pub tie: String,
    /// The tie itself, or the switch beyond it where the restoration stops.
    pub switch: String,
    pub section: String,
    pub section_kw: f64,
    /// None if the section would just fit, and so is refused by the controllers' bounds or for another reason.
    pub figure: Option<Figure>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Figure {
    pub field: &'static str,
    /// The source, section or switch that has it.
    pub of: String,
    /// The figure, and what the one more section would make of it. None for a field that is no number.
    pub limit_and_need: Option<[f64; 2]>,
    pub is_guessed: bool,
}

impl Figure {
    fn new(field: &'static str, of: &str, limit_and_need: Option<[f64; 2]>, is_guessed: bool) -> Figure {
        Figure { field, of: of.to_owned(), limit_and_need, is_guessed }
    }

    /// By what share of itself it is passed.
    fn excess(&self) -> f64 {
        let Some([limit, need]) = self.limit_and_need else { return f64::INFINITY };
        let over = if self.field == "min_voltage_pu" { limit - need } else { need - limit };
        (over - ROUNDING) / limit.max(ROUNDING)
    }
}

/// The layout that a fault ends in.
struct Ending<'a> {
    grid: &'a Grid,
    outcome: &'a Outcome,
}

pub(super) fn refusals(grid: &Grid, outcome: &Outcome) -> Vec<Refusal> {
    let ending = Ending { grid, outcome };
    let dark = outcome.dark_sections.iter().filter_map(|id| grid.section_index(id));
    let ways_in =
        dark.flat_map(|section| grid.members(End::Section(section)).iter().map(move |&it| (it, section)));
    ways_in.filter_map(|(switch, section)| ending.refusal(switch, section)).collect()
}

impl Ending<'_> {
    fn is_closed(&self, switch: usize) -> bool {
        let moved = self.outcome.moved.get(&self.grid.switches()[switch].id);
        moved.copied().unwrap_or(self.grid.is_normally_closed(switch))
    }

    /// The closed breaker that feeds the far side of this switch, or the switch itself if it is a breaker.
    fn breaker_beyond(&self, switch: usize, section: usize) -> Option<usize> {
        let (mut waiting, mut passed) = (vec![(switch, End::Section(section))], BTreeSet::from([switch]));
        while let Some((by, from)) = waiting.pop() {
            let here @ End::Section(_) = self.grid.across(by, from) else { return Some(by) };
            let onward =
                self.grid.members(here).iter().filter(|&&next| self.is_closed(next) && passed.insert(next));
            waiting.extend(onward.map(|&next| (next, here)));
        }
        None
    }

    fn refusal(&self, switch: usize, section: usize) -> Option<Refusal> {
        let grid = self.grid;
        let breaker = self.breaker_beyond(switch, section).filter(|_| !self.is_closed(switch))?;
        let leaves_section = |other: usize| grid.ends(other).contains(&End::Section(section));
        let flow =
            grid.flow(breaker, |it| it == switch || (self.is_closed(it) && !leaves_section(it))).ok()?;
        let last = flow.branches.iter().position(|it| it.section == section)?;
        let tie = flow.path_up(last).find(|it| !grid.is_normally_closed(it.switch))?.switch;
        let figures = self.of_wiring(&flow, last).chain(self.of_branches(&flow)).chain(self.of_source(&flow));
        Some(Refusal {
            tie: grid.switches()[tie].id.clone(),
            switch: grid.switches()[switch].id.clone(),
            section: grid.sections()[section].id.clone(),
            section_kw: grid.sections()[section].load_kw,
            figure: figures.filter(|it| it.excess() > 0.0).max_by(|a, b| a.excess().total_cmp(&b.excess())),
        })
    }

    fn of_wiring(&self, flow: &Flow, last: usize) -> impl Iterator<Item = Figure> {
        let (grid, Branch { switch, section, .. }) = (self.grid, flow.branches[last]);
        let is_backwards = grid.switches()[switch].one_way && grid.ends(switch)[0] == End::Section(section);
        let narrow = flow
            .path_up(last)
            .find(|it| !grid.phases_through(it.switch).contains(grid.sections()[section].phases));
        let places = [("one_way", is_backwards.then_some(switch)), ("phases", narrow.map(|it| it.switch))];
        places
            .into_iter()
            .filter_map(|(field, at)| Some(Figure::new(field, &grid.switches()[at?].id, None, false)))
    }

    fn of_branches(&self, flow: &Flow) -> Vec<Figure> {
        let (grid, mut figures) = (self.grid, vec![]);
        for (branch, export_kw) in flow.branches.iter().zip(flow.exports_kw(grid)) {
            let switch = &grid.switches()[branch.switch];
            let figure = |field, limit, need| {
                Figure::new(
                    field,
                    &switch.id,
                    Some([limit, need]),
                    field == "rating_kw" && switch.rating_assumed,
                )
            };
            figures.extend(switch.rating_kw.map(|kw| figure("rating_kw", kw, branch.kw)));
            figures.extend(
                switch.export_limit(grid.kv(branch.switch)).map(|(kw, field)| figure(field, kw, export_kw)),
            );
            figures
                .extend(grid.heats(flow, branch).map(|heat| figure(heat.field, heat.rating, heat.carried)));
            let voltages = Some([grid.floor_pu(branch.section), branch.voltage_pu]);
            figures.push(Figure::new("min_voltage_pu", &grid.sections()[branch.section].id, voltages, false));
        }
        figures
    }

    fn of_source(&self, flow: &Flow) -> Option<Figure> {
        let (grid, source) = (self.grid, &self.grid.sources()[flow.source]);
        let others =
            grid.members(End::Source(flow.source)).iter().filter(|&&it| it != flow.branches[0].switch);
        let others: Vec<Flow> =
            others.filter_map(|&it| grid.flow(it, |it| self.is_closed(it)).ok()).collect();
        let sum = |kw: &dyn Fn(&Flow) -> f64| others.iter().chain([flow]).map(kw).sum::<f64>();
        let need_kw = sum(&Flow::kw).max(sum(&|it| it.exports_kw(grid).first().copied().unwrap_or(0.0)));
        Some(Figure::new(
            "capacity_kw",
            &source.id,
            Some([source.capacity_kw?, need_kw]),
            source.capacity_assumed,
        ))
    }
}

impl Study {
    pub fn write_refusals(&self, path: &Path) -> Result<(), Error> {
        let header = [
            "fault",
            "tie",
            "open_switch",
            "dark_section",
            "dark_kw",
            "field",
            "of",
            "limit",
            "need",
            "guessed",
        ];
        let row = |outcome: &Outcome, refusal: &Refusal| {
            let ids = [&outcome.section, &refusal.tie, &refusal.switch, &refusal.section]
                .map(|id| spreadsheet_text(id));
            let figure = refusal.figure.as_ref().map_or_else(Default::default, |figure| {
                let [limit, need] =
                    figure.limit_and_need.map_or_else(Default::default, |both| both.map(number));
                [
                    figure.field.to_owned(),
                    spreadsheet_text(&figure.of),
                    limit,
                    need,
                    figure.is_guessed.to_string(),
                ]
            });
            ids.into_iter().chain([number(refusal.section_kw)]).chain(figure)
        };
        let rows =
            self.outcomes.iter().flat_map(|outcome| outcome.refusals.iter().map(move |it| row(outcome, it)));
        sheet::write(path, header, rows)
    }
}
