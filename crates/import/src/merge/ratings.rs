//! Tells real ratings from placeholders, and fills in those that a grid must have.

use super::circuit::Circuit;
use super::draft::{Draft, Limit, round};
use crate::network::{Network, OPENDSS_AMPS, Rating};
use crate::options::select;
use crate::{Error, Options, Place, Report};
use larkspur_grid::{End, Grid, GridFile, InputError, Kind};

/// No distribution line or switch carries this much.
const ABSURD_AMPS: f64 = 9_000.0;
/// Stands in for a breaker's rating while the normal flow is found.
const UNLIMITED_KW: f64 = 1e9;
/// What is already overloaded is rated this far above its normal flow, so that the normal layout is valid.
const OVERLOAD_MARGIN: f64 = 1.02;

pub fn drop_placeholders(network: &mut Network, report: &mut Report) {
    let total_kva = network.loads.iter().map(|load| load.power.norm()).sum::<f64>();
    for (are_switches, things) in [(true, "switches"), (false, "lines")] {
        let branches = network
            .branches
            .iter_mut()
            .filter(|it| it.transformer.is_none() && it.switch.is_some() == are_switches);
        let mut ratings: Vec<&mut Option<Rating>> =
            branches.map(|it| &mut it.rating).filter(|rating| rating.is_some()).collect();
        let is_uniform = ratings.iter().all(|rating| *rating == ratings[0]);
        for rating in &mut ratings {
            let value = match **rating {
                Some(Rating::Amps(amps)) if amps >= ABSURD_AMPS || (is_uniform && amps == OPENDSS_AMPS) => {
                    format!("{amps} A")
                }
                Some(Rating::Kva(kva)) if is_uniform && kva > 4.0 * total_kva => format!("{kva} kVA"),
                _ => continue,
            };
            report.assume(&format!("The rating of {value} on {things} is a placeholder, and is not used."));
            **rating = None;
        }
    }
}

pub fn settle(
    draft: Draft,
    circuit: &Circuit,
    options: &Options,
    report: &mut Report,
) -> Result<Grid, Error> {
    let Draft { mut file, mut switch_limits, source_limits, links } = draft;
    let validate = |file: GridFile| Grid::new(file).map_err(|error| in_model(error, circuit, &links));
    state_ratings(&file, &mut switch_limits, options).map_err(|cause| circuit.place.error(cause))?;
    if switch_limits.iter().chain(&source_limits).any(|limit| limit.derived_kw.is_finite()) {
        let factor = circuit.power_factor;
        report.assume(&format!(
            "Ratings in A or kVA became kW at the normal voltage, if that is below 1 p.u., and at the power factor of the whole load, {factor:.3}."
        ));
    }

    file.switches.iter_mut().for_each(|switch| switch.rating_kw = Some(UNLIMITED_KW));
    let unrated = validate(file)?;
    let (switch_kw, source_kw) = normal_kw(&unrated);
    // What heats a line is current, and the same current carries less power at a lower voltage.
    for (switch, limit) in switch_limits.iter_mut().enumerate() {
        let voltages = unrated.ends(switch).map(|end| match end {
            End::Source(source) => unrated.sources()[source].voltage_pu,
            End::Section(section) => unrated.normal_branch(section).voltage_pu,
        });
        limit.derived_kw *= voltages[0].max(voltages[1]).min(1.0);
    }
    let mut file = unrated.into_file();

    let breakers = file
        .switches
        .iter()
        .zip(&switch_kw)
        .filter(|(switch, kw)| switch.kind == Kind::Breaker && **kw > 0.0);
    let lightest_feeder_kw = breakers.map(|(_, &kw)| kw).reduce(f64::min).unwrap_or(1.0);
    for (index, switch) in file.switches.iter_mut().enumerate() {
        let (normal_kw, place) = (switch_kw[index], &circuit.links[links[index]].place);
        switch.rating_kw = rating(switch_limits[index], normal_kw, &switch.id, place, report);
        if switch.rating_kw.is_none() && switch.kind == Kind::Breaker {
            let (basis_kw, basis) = match normal_kw > 0.0 {
                true => (normal_kw, "its normal flow"),
                false => (lightest_feeder_kw, "the lightest feeder's flow, if it has none of its own"),
            };
            let kw = (options.headroom * basis_kw * 10.0).ceil() / 10.0;
            let text = format!(
                "A breaker with no real rating gets {} times {basis} (see --rating, --headroom):",
                options.headroom
            );
            report.assume(&text).about(place, format_args!("{}: {kw} kW", switch.id));
            switch.rating_kw = Some(kw);
        }
        let forward_kw = (switch_limits[index].backfeed_kw.ceil() - 1.0).max(0.0);
        if forward_kw < switch.rating_kw.unwrap_or(f64::INFINITY) {
            report
                .assume("These ties are rated too low to feed a one-way regulator backwards (see --rating NAME=KW):")
                .about(place, format_args!("{}: {forward_kw} kW", switch.id));
            switch.rating_kw = Some(forward_kw);
        }
    }
    for (index, source) in file.sources.iter_mut().enumerate() {
        source.capacity_kw =
            rating(source_limits[index], source_kw[index], &source.id, &circuit.place, report);
    }
    validate(file)
}

fn state_ratings(file: &GridFile, limits: &mut [Limit], options: &Options) -> Result<(), String> {
    let ids: Vec<&str> = file.switches.iter().map(|switch| switch.id.as_str()).collect();
    for rule in &options.ratings {
        let named = select("--rating", rule.name.as_slice(), &ids)?;
        for (limit, is_named) in limits.iter_mut().zip(named) {
            if is_named {
                (limit.stated_kw, limit.backfeed_kw) = (Some(rule.kw), f64::INFINITY);
            } else if rule.name.is_none() && limit.derived_kw.is_infinite() {
                limit.stated_kw.get_or_insert(rule.kw);
            }
        }
    }
    Ok(())
}

/// The flow through each switch, and out of each source.
fn normal_kw(grid: &Grid) -> (Vec<f64>, Vec<f64>) {
    let (mut switch_kw, mut source_kw) = (vec![0.0; grid.switches().len()], vec![0.0; grid.sources().len()]);
    for branch in (0..grid.sections().len()).map(|section| grid.normal_branch(section)) {
        switch_kw[branch.switch] = branch.kw;
        grid.ends(branch.switch)
            .into_iter()
            .filter_map(End::source)
            .for_each(|source| source_kw[source] += branch.kw);
    }
    (switch_kw, source_kw)
}

fn rating(limit: Limit, normal_kw: f64, id: &str, place: &Place, report: &mut Report) -> Option<f64> {
    if limit.stated_kw.is_some() || limit.derived_kw >= UNLIMITED_KW {
        return limit.stated_kw;
    }
    let kw = round(limit.derived_kw, 1).max(0.0);
    if limit.derived_kw >= 0.0 && kw >= normal_kw {
        return Some(kw);
    }
    report
        .assume("These, or lines next to them, are overloaded in the normal layout. Each is rated just above its flow:")
        .about(place, format_args!("{id}: carries {normal_kw:.1} kW, rated {kw:.1} kW"));
    Some((normal_kw * OVERLOAD_MARGIN).ceil())
}

/// Points a fault in the grid at the switch's place in the model.
fn in_model(error: InputError, circuit: &Circuit, links: &[usize]) -> Error {
    let switch =
        error.place.strip_prefix("switches[").and_then(|rest| rest.split_once(']')?.0.parse::<usize>().ok());
    match switch.map(|switch| &circuit.links[links[switch]]) {
        Some(link) => link.place.error(format!("switch {:?}: {}", link.id, error.cause)),
        None => circuit.place.error(error),
    }
}
