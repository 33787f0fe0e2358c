//! MATPOWER case files, format 2.

mod parser;
mod script;
mod table;
mod tokens;

use super::files::Allowance;
use crate::demand::{Demand, at_kvar_limits, with_each_kvar};
use crate::network::{
    ABSURD_KW, Branch, Bus, Capacitor, EVEN, Generator, Impedance, Load, Network, Rating, SQRT_3, Supply,
    Switch, Transformer,
};
use crate::{Error, Place, Report};
use num_complex::Complex64;
use std::collections::HashMap;
use std::path::Path;
use table::{Row, Table, as_scalar};

const HOLDS_VOLTAGE: f64 = 2.0;
const SLACK: f64 = 3.0;
const ISOLATED: f64 = 4.0;
/// The column of `mpc.gen`, from 0.
const PMAX: usize = 8;
const PMIN: usize = 9;

pub fn read(path: &Path, allowance: &mut Allowance, report: &mut Report) -> Result<Network, Error> {
    let file = Place::file(path);
    let variables = script::run(&allowance.text(path)?, &file, report)?;
    let buses = rows::<10>(&variables, "bus", &file)?;
    let base_mva = variables.get(".baseMVA").and_then(as_scalar).filter(|&mva| mva > 0.0);
    let base_mva = base_mva.ok_or_else(|| file.error("mpc.baseMVA must be a number above 0"))?;

    let per_phase = !buses.is_empty() && buses.iter().all(|(_, bus)| is_line_to_neutral(bus[9]));
    let (kv_scale, mw_scale) = if per_phase { (SQRT_3, 3.0) } else { (1.0, 1.0) };
    if per_phase {
        report
            .assume("Voltages are line to neutral, so loads and ratings are for one phase and were tripled.");
    }
    report.assume("Every branch is a switch, and one with status 0 is a tie.");

    let mut network = Network { rates_power: true, ..Network::new(&super::stem(path), &file) };
    let mut by_number = HashMap::new();
    for (place, [number, kind, mw, mvar, shunt_mw, shunt_mvar, _, _, _, kv]) in buses.iter().cloned() {
        if kv <= 0.0 {
            return Err(
                place.error(format!("bus {number} has no baseKV, so its impedances can't be put in ohms"))
            );
        }
        let bus = network.add_bus(Bus { id: number.to_string(), kv: Some(kv * kv_scale), ..Bus::default() });
        if by_number.insert(number.to_bits(), bus).is_some() {
            return Err(place.error(format!("bus {number} is listed twice")));
        }
        let power = Complex64::new(mw, mvar) * 1e3 * mw_scale;
        // `Gs` is drawn, and `Bs` is given.
        let shunt = Complex64::new(shunt_mw.max(0.0), (-shunt_mvar).max(0.0)) * 1e3 * mw_scale;
        if shunt != Complex64::ZERO && kind != ISOLATED {
            let id = format!("the shunt at bus {number}");
            report.taken_as_load(&place, &id);
            network.loads.push(Load::new(id, place.clone(), bus, shunt));
        }
        network.capacitors.push(Capacitor {
            bus,
            shares: EVEN,
            siemens: shunt_mvar * mw_scale / (kv * kv_scale).powi(2),
        });
        if kind == ISOLATED {
            report.out_of_service(&place, &format!("bus {number}"), power.re);
        } else {
            network.loads.push(Load::new(format!("bus {number}"), place, bus, power));
        }
    }
    report.capacitors(buses.iter().filter(|(_, bus)| bus[4] < 0.0 || bus[5] > 0.0).count());
    let bus_numbered = |number: f64, place: &Place| {
        by_number
            .get(&number.to_bits())
            .copied()
            .ok_or_else(|| place.error(format!("there is no bus {number}")))
    };

    let kind = |bus: usize| buses[bus].1[1];
    let mut set_pu = HashMap::new();
    let generators = rows::<8>(&variables, "gen", &file)?;
    if generators.is_empty() {
        report.assume("The case lists no generators, so each reference bus is a supply.");
        set_pu.extend(buses.iter().map(|(_, bus)| bus[7]).enumerate());
    }
    let limits_mw = variables[".gen"].iter().map(|row| [PMIN, PMAX].map(|at| row.cells.get(at).copied()));
    let mut limits_kva = HashMap::new();
    for ((place, [number, mw, mvar, most_mvar, least_mvar, voltage_pu, _, status]), limits_mw) in
        generators.into_iter().zip(limits_mw)
    {
        let bus = bus_numbered(number, &place)?;
        if status > 0.0 && kind(bus) == SLACK {
            set_pu.insert(bus, voltage_pu);
            let most_mw = limits_mw[1].filter(|&mw| mw > 0.0);
            *limits_kva.entry(bus).or_insert(0.0) += most_mw.unwrap_or(f64::INFINITY) * 1e3 * mw_scale;
        } else if status > 0.0 && kind(bus) != ISOLATED {
            // A dispatchable load is a generator whose least output is below 0. It keeps its power factor.
            let saved = -Complex64::new(mw, mvar) * 1e3 * mw_scale;
            let limits_kw = limits_mw.into_iter().flatten().map(|mw| -mw * 1e3 * mw_scale);
            let at = |kw: f64| if mw < 0.0 { saved * kw / saved.re } else { kw.into() };
            let mut states: Vec<_> =
                limits_kw.filter(|kw| kw.abs() < ABSURD_KW).map(at).chain([saved]).collect();
            let id = format!("the generator at bus {number}");
            let limits_kvar = [least_mvar, most_mvar].map(|mvar| Some(mvar * 1e3 * mw_scale));
            // An optimal flow takes that factor from the limits, whatever was saved.
            if limits_mw[1] == Some(0.0) {
                let drawing = Vec::from_iter(states.iter().copied().filter(|state| state.re > 0.0));
                states.extend(with_each_kvar(&drawing, limits_kvar.map(|given| given.map(|kvar| -kvar))));
            }
            if kind(bus) == HOLDS_VOLTAGE {
                report.free_kvar(&place, &id);
                states.extend(at_kvar_limits(Demand::of_unit(&states).output.kw, limits_kvar));
            }
            let Demand { drawn, output } = Demand::of_unit(&states);
            network.generators.extend(Generator::new(&id, &place, bus, EVEN, output));
            if let Some(power) = drawn {
                report.taken_as_load(&place, &id);
                network.loads.push(Load::new(id, place, bus, power));
            }
        }
    }
    // As in MATPOWER, a reference bus with no generator in service supplies nothing.
    for bus in (0..buses.len()).filter(|&bus| kind(bus) == SLACK) {
        match set_pu.get(&bus) {
            Some(&voltage_pu) => {
                let kva = limits_kva.get(&bus).copied().unwrap_or(f64::INFINITY);
                network.supplies.push(Supply { kva, ..Supply::new(bus, voltage_pu) });
            }
            None => report.dead_supply(&buses[bus].0, &format!("bus {}", network.buses[bus].id)),
        }
    }

    for (place, [from, to, r, x, b, mva, _, _, ratio, _, status]) in rows::<11>(&variables, "branch", &file)?
    {
        let ends = [bus_numbered(from, &place)?, bus_numbered(to, &place)?];
        let rated_kv = ends.map(|bus| buses[bus].1[9] * kv_scale);
        let tap = if ratio == 0.0 { 1.0 } else { 1.0 / ratio };
        network.branches.push(Branch {
            impedance: Impedance::PerUnit(Complex64::new(r, x) / (base_mva * mw_scale)),
            charging_siemens: b * base_mva * mw_scale / (rated_kv[0] * rated_kv[1]),
            ratings: Vec::from_iter(
                (mva > 0.0 && mva.is_finite()).then_some(Rating::Kva(mva * 1e3 * mw_scale)),
            ),
            transformer: (rated_kv[0] != rated_kv[1] || tap != 1.0)
                .then_some(Transformer::new(rated_kv, tap)),
            switch: Switch::implied(),
            closed: status > 0.0,
            available: ends.iter().all(|&bus| kind(bus) != ISOLATED),
            ..Branch::new(format!("{from}-{to}"), place, ends)
        });
    }
    Ok(network)
}

/// The first `N` columns of each row.
fn rows<const N: usize>(
    variables: &HashMap<String, Table>,
    name: &str,
    file: &Place,
) -> Result<Vec<(Place, [f64; N])>, Error> {
    let table = variables
        .get(&format!(".{name}"))
        .ok_or_else(|| file.error(format!("there is no mpc.{name} table")))?;
    let first_columns = |row: &Row| {
        let place = file.line(row.line);
        match row.cells.first_chunk() {
            Some(&cells) => Ok((place, cells)),
            None => Err(place.error(format!("a row of mpc.{name} needs at least {N} columns"))),
        }
    };
    table.iter().map(first_columns).collect()
}

/// Nominal voltages are whole tens of volts, so one that is whole only when multiplied by √3 is a phase's.
fn is_line_to_neutral(kv: f64) -> bool {
    let is_whole = |kv: f64| ((kv * 100.0).round() - kv * 100.0).abs() < 1e-3;
    !is_whole(kv) && is_whole(kv * SQRT_3)
}
