//! The normal layout: radial, feeding every section, and within every rating.

use crate::{End, Flow, Grid, Heat, InputError, Kind, NotRadial, Phases};

/// Sums of decimal loads are inexact, and a feeder loaded exactly to its rating is valid.
const ROUNDING_KW: f64 = 1e-6;
const MOST_IDS_LISTED: usize = 12;

#[derive(Clone, Debug, Default)]
pub(crate) struct NormalLayout {
    /// One for each breaker, in the file's order.
    pub flows: Vec<(usize, Flow)>,
    /// For each section, its flow and its branch in that flow.
    pub places: Vec<(usize, usize)>,
    /// For each section, its own phases and those of all that it feeds.
    phases: Vec<Phases>,
    /// For each section, its own `der_kw` and that of all that it feeds.
    export_kw: Vec<f64>,
}

impl NormalLayout {
    pub fn solve(grid: &Grid) -> Result<NormalLayout, InputError> {
        let mut flows = Vec::new();
        let mut places = vec![None; grid.sections().len()];
        for breaker in
            (0..grid.switches().len()).filter(|&switch| grid.switches()[switch].kind == Kind::Breaker)
        {
            let flow = grid.flow(breaker, |switch| grid.is_normally_closed(switch));
            let flow = flow.map_err(|mesh| mesh_error(grid, mesh))?;
            for (index, branch) in flow.branches.iter().enumerate() {
                places[branch.section] = Some((flows.len(), index));
            }
            flows.push((breaker, flow));
        }
        if let Some(section) = places.iter().position(Option::is_none) {
            return Err(unfed_error(grid, section, places.iter().filter(|place| place.is_none()).count()));
        }
        let phases = present_phases(grid, &flows);
        let export_kw = exports(grid, &flows);
        let layout =
            NormalLayout { flows, places: places.into_iter().flatten().collect(), phases, export_kw };
        for (breaker, flow) in &layout.flows {
            check_ratings(grid, *breaker, flow)?;
            check_phases(grid, flow)?;
            check_directions(grid, flow)?;
        }
        layout.check_capacities(grid)?;
        layout.check_exports(grid)?;
        layout.check_tie_voltages(grid)?;
        Ok(layout)
    }

    fn source_of(&self, end: End) -> usize {
        match end {
            End::Source(source) => source,
            End::Section(section) => self.flows[self.places[section].0].1.source,
        }
    }

    fn check_capacities(&self, grid: &Grid) -> Result<(), InputError> {
        let mut drawn_kw = vec![0.0; grid.sources().len()];
        self.flows.iter().for_each(|(_, flow)| drawn_kw[flow.source] += flow.kw());
        drawn_kw.into_iter().enumerate().try_for_each(|(source, kw)| {
            within_limit(kw, "capacity_kw", grid.sources()[source].capacity_kw)
                .map_err(|cause| grid.file().end_error(End::Source(source), cause))
        })
    }

    /// Otherwise a breaker that had tripped could never close again onto its whole feeder.
    fn check_exports(&self, grid: &Grid) -> Result<(), InputError> {
        let mut taken_kw = vec![0.0; grid.sources().len()];
        for (_, flow) in &self.flows {
            taken_kw[flow.source] += flow.branches.first().map_or(0.0, |head| self.export_kw[head.section]);
            for branch in &flow.branches {
                let limit = grid.switches()[branch.switch].export_limit(grid.sources()[flow.source].kv);
                let Some((limit_kw, field)) = limit else { continue };
                export_within_limit(self.export_kw[branch.section], field, Some(limit_kw))
                    .map_err(|cause| grid.file().switch_error(branch.switch, cause))?;
            }
        }
        taken_kw.into_iter().enumerate().try_for_each(|(source, kw)| {
            export_within_limit(kw, "capacity_kw", grid.sources()[source].capacity_kw)
                .map_err(|cause| grid.file().end_error(End::Source(source), cause))
        })
    }

    fn check_tie_voltages(&self, grid: &Grid) -> Result<(), InputError> {
        for tie in (0..grid.switches().len()).filter(|&switch| !grid.is_normally_closed(switch)) {
            let [a, b] = grid.ends(tie).map(|end| &grid.sources()[self.source_of(end)]);
            if (a.kv - b.kv).abs() > 1e-6 * a.kv {
                let cause = format!(
                    "ties different voltages: {} kv from {:?} and {} kv from {:?}",
                    a.kv, a.id, b.kv, b.id
                );
                return Err(grid.file().switch_error(tie, cause));
            }
        }
        Ok(())
    }
}

fn present_phases(grid: &Grid, flows: &[(usize, Flow)]) -> Vec<Phases> {
    let mut phases: Vec<Phases> = grid.sections().iter().map(|section| section.phases).collect();
    for (_, flow) in flows {
        for branch in flow.branches.iter().rev() {
            if let Some(above) = branch.parent.map(|parent| flow.branches[parent].section) {
                phases[above] = phases[above].union(phases[branch.section]);
            }
        }
    }
    phases
}

fn exports(grid: &Grid, flows: &[(usize, Flow)]) -> Vec<f64> {
    let mut kw: Vec<f64> = grid.sections().iter().map(|section| section.der_kw).collect();
    for (_, flow) in flows {
        for branch in flow.branches.iter().rev() {
            if let Some(parent) = branch.parent {
                kw[flow.branches[parent].section] += kw[branch.section];
            }
        }
    }
    kw
}

/// The figure and the limit as a message gives them, if it is over.
fn over_limit(kw: f64, limit_kw: Option<f64>) -> Option<(f64, f64)> {
    Some(((kw * 1e6).round() / 1e6, limit_kw.filter(|limit_kw| kw > limit_kw + ROUNDING_KW)?))
}

fn within_limit(kw: f64, field: &str, limit_kw: Option<f64>) -> Result<(), String> {
    let Some((kw, limit_kw)) = over_limit(kw, limit_kw) else { return Ok(()) };
    Err(format!("overload in the normal layout: it carries {kw} kW, and its {field} is {limit_kw}"))
}

fn export_within_limit(kw: f64, field: &str, limit_kw: Option<f64>) -> Result<(), String> {
    let Some((kw, limit_kw)) = over_limit(kw, limit_kw) else { return Ok(()) };
    let limit = match field {
        "rating_amps" => format!("allows {limit_kw:.1} kW of that, unless it has an export_kw"),
        _ => format!("is {limit_kw}"),
    };
    Err(format!(
        "too much export in the normal layout: the sections that it feeds have {kw} kW of der_kw, and its {field} \
         {limit}; where a limit is set on the generation, give that as der_kw"
    ))
}

fn check_ratings(grid: &Grid, breaker: usize, flow: &Flow) -> Result<(), InputError> {
    if flow.collapsed {
        let cause =
            "its feeder's voltage collapses in the normal layout; check kv, r_ohm, x_ohm and the loads";
        return Err(grid.file().switch_error(breaker, cause));
    }
    flow.branches.iter().try_for_each(|branch| {
        if let Some(Heat { field, unit, carried, rating }) =
            grid.heats(flow, branch).find(|it| it.is_above(1.0))
        {
            let cause = format!(
                "overload in the normal layout: it carries {carried:.2} {unit}, and its {field} is {rating}"
            );
            return Err(grid.file().switch_error(branch.switch, cause));
        }
        within_limit(branch.kw, "rating_kw", grid.switches()[branch.switch].rating_kw)
            .map_err(|cause| grid.file().switch_error(branch.switch, cause))
    })
}

fn check_phases(grid: &Grid, flow: &Flow) -> Result<(), InputError> {
    let mut arriving: Vec<Phases> = Vec::with_capacity(flow.branches.len());
    for (index, branch) in flow.branches.iter().enumerate() {
        let phases_of = |switch: usize| grid.switches()[switch].phases;
        let above = branch.parent.map_or(Phases::ABC, |parent| arriving[parent]);
        arriving.push(above.intersection(phases_of(branch.switch)));
        let section = &grid.sections()[branch.section];
        if !arriving[index].contains(section.phases)
            && let Some(narrow) =
                flow.path_up(index).find(|up| !phases_of(up.switch).contains(section.phases))
        {
            let (has, id, needs) = (phases_of(narrow.switch), &section.id, section.phases);
            let cause =
                format!("has phases {has}, but in the normal layout it feeds {id:?}, which has {needs}");
            return Err(grid.file().switch_error(narrow.switch, cause));
        }
    }
    Ok(())
}

fn check_directions(grid: &Grid, flow: &Flow) -> Result<(), InputError> {
    flow.branches.iter().try_for_each(|branch| {
        let switch = &grid.switches()[branch.switch];
        if switch.one_way && grid.ends(branch.switch)[0] == End::Section(branch.section) {
            let first = &switch.ends[0];
            let cause = format!("is one_way, but in the normal layout it feeds its first end, {first:?}");
            return Err(grid.file().switch_error(branch.switch, cause));
        }
        Ok(())
    })
}

fn mesh_error(grid: &Grid, mesh: NotRadial) -> InputError {
    let (what, switches) = match mesh {
        NotRadial::Loop(switches) => ("a loop", switches),
        NotRadial::TwoFeeds(switches) => {
            ("a loop between two breakers, which would feed in parallel", switches)
        }
    };
    let mut ids: Vec<String> =
        switches.iter().map(|&switch| format!("{:?}", grid.switches()[switch].id)).collect();
    if ids.len() > MOST_IDS_LISTED {
        let hidden = MOST_IDS_LISTED / 2..ids.len() - MOST_IDS_LISTED / 2;
        ids.splice(hidden.clone(), [format!("({} more)", hidden.len())]);
    }
    let cause =
        format!("the normal layout has {what}: {} are all closed; make one normally open", ids.join(", "));
    grid.file().switch_error(switches[switches.len() / 2], cause)
}

fn unfed_error(grid: &Grid, section: usize, unfed: usize) -> InputError {
    let end = End::Section(section);
    let why = if grid.members(end).is_empty() {
        "no switch touches it"
    } else {
        "no closed path leads to a source"
    };
    let others = if unfed > 1 { format!(" ({unfed} sections are unfed in all)") } else { String::new() };
    grid.file().end_error(end, format!("nothing feeds it in the normal layout: {why}{others}"))
}

impl Grid {
    /// The flow of a feeder in the normal layout.
    pub fn normal_flow(&self, feeder: usize) -> &Flow {
        &self.normal.flows[feeder].1
    }

    /// The most that can flow back through the switch that normally feeds a section: all the `der_kw` beyond it.
    pub fn normal_export_kw(&self, section: usize) -> f64 {
        self.normal.export_kw[section]
    }

    /// A section's branch in the normal layout: the switch that feeds it, the flow in that, and its voltage.
    pub fn normal_branch(&self, section: usize) -> &crate::Branch {
        let (feeder, branch) = self.normal.places[section];
        &self.normal_flow(feeder).branches[branch]
    }

    /// The section, the one that normally feeds it, and so on up to its feeder's first.
    pub fn ancestry(&self, section: usize) -> impl Iterator<Item = usize> {
        let (feeder, branch) = self.normal.places[section];
        self.normal_flow(feeder).path_up(branch).map(|branch| branch.section)
    }

    /// The lowest voltage that a close may leave a section at.
    pub fn floor_pu(&self, section: usize) -> f64 {
        let set_pu = self.sections()[section].min_voltage_pu.unwrap_or(self.file().min_voltage_pu);
        set_pu.min(self.normal_branch(section).voltage_pu)
    }

    /// The phases that a switch can carry: those of its own that the sections at both its ends have too.
    pub fn phases_through(&self, switch: usize) -> Phases {
        let sections = self.ends(switch).into_iter().filter_map(End::section);
        sections
            .map(|section| self.normal.phases[section])
            .fold(self.switches()[switch].phases, Phases::intersection)
    }

    /// The line-to-line voltage at a switch.
    pub fn kv(&self, switch: usize) -> f64 {
        self.sources()[self.normal.source_of(self.ends(switch)[0])].kv
    }
}
