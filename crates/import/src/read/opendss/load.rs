//! Loads. `powerio-dist` reads their power only from `kW`, and utilities' models mostly give it in other ways.

use super::growth::Growth;
use super::history::COPIED;
use super::script::Script;
use super::settings::Settings;
use super::shape::Shapes;
use super::{Reader, phases_of};
use crate::demand::Demand;
use crate::network::{Connection, EVEN, Load, Shares};
use crate::{Error, Report};
use num_complex::Complex64;
use powerio_dist::dss::RawObject;

const MOTOR: &str =
    "phases bus1 kv kw pf conn kva h d purs puxs purr puxr puxm slip maxslip slipoption yearly daily duty";

/// Which figures the others follow from.
#[derive(Clone, Copy, PartialEq)]
enum Basis {
    Kw,
    KwAndKvar,
    Kva,
    TransformerKva,
    Kwh,
}

pub fn kvar_at(kw: f64, factor: f64) -> f64 {
    kw * factor.abs().acos().tan().copysign(factor)
}

pub fn factor_of(kw: f64, kvar: f64) -> f64 {
    kw / kw.hypot(kvar) * if kw * kvar < 0.0 { -1.0 } else { 1.0 }
}

/// The kW and kvar of a snapshot, and the power factor if it is stated. OpenDSS works some figures out as it reads a
/// property and some at the end of a statement, so the statements are replayed.
fn power(load: &RawObject, script: &Script, shapes: &Shapes) -> (Complex64, Option<f64>) {
    let (mut kw, mut kvar, mut kva, mut factor, mut basis) =
        (10.0, kvar_at(10.0, 0.88), 0.0, 0.88_f64, Basis::Kw);
    let (mut transformer_kva, mut allocation, mut kwh, mut days, mut peak_to_mean) =
        (0.0, 0.5, 0.0, 30.0, 4.0);
    let (mut start, mut states_factor) = (0, false);
    for end in load.edit_bounds() {
        for property in load.props.get(start..end).unwrap_or_default() {
            if property.value.text == COPIED {
                (kwh, days, peak_to_mean) = (0.0, 30.0, 4.0);
            }
            let name = property.name.as_deref().unwrap_or_default();
            if let Some(shape) = shapes.named_by(name, &property.value).filter(|shape| shape.is_actual) {
                (kw, kvar) = (shape.largest.re, shape.largest.im);
                basis = if states_factor { Basis::Kw } else { Basis::KwAndKvar };
            }
            let Ok(value) = property.value.to_f64(Some(&script.raw.vars)) else { continue };
            match name {
                "kw" => (kw, basis) = (value, Basis::Kw),
                "kvar" => (kvar, basis, states_factor) = (value, Basis::KwAndKvar, false),
                "kva" => (kva, basis) = (value, Basis::Kva),
                "xfkva" => (transformer_kva, basis) = (value, Basis::TransformerKva),
                "allocationfactor" => (allocation, basis) = (value, Basis::TransformerKva),
                "kwh" => (kwh, basis) = (value, Basis::Kwh),
                "kwhdays" => (days, basis) = (value, Basis::Kwh),
                "cfactor" => (peak_to_mean, basis) = (value, Basis::Kwh),
                "pf" => {
                    (factor, states_factor) = (value, true);
                    continue;
                }
                _ => continue,
            }
            match basis {
                Basis::TransformerKva if transformer_kva > 0.0 => {
                    kw = transformer_kva * allocation * factor.abs()
                }
                Basis::Kwh => kw = kwh / (24.0 * days) * peak_to_mean,
                _ => {}
            }
        }
        if basis == Basis::Kva {
            kw = kva * factor.abs();
        }
        if basis != Basis::KwAndKvar {
            kvar = kvar_at(kw, factor);
        } else if kw != 0.0 || kvar != 0.0 {
            factor = factor_of(kw, kvar);
        }
        start = end;
    }
    (Complex64::new(kw, kvar), states_factor.then_some(factor))
}

impl Reader<'_> {
    pub(super) fn read_loads(&mut self, report: &mut Report) -> Result<(), Error> {
        let (script, options) = (self.script, &self.script.history.options);
        let (multiplier, year) = (options.load_multiplier, options.year);
        let mut growths = Growth::new(script);
        if multiplier != 1.0 {
            report.assume(&format!(
                "Loads that aren't fixed or exempt were multiplied by the script's loadmult, {multiplier}."
            ));
        }
        for load in script.raw.of_class("load") {
            report.assume("Each load counts as its numcust customers, or as one if it gives none.");
            let growth = growths.of(load)?;
            if growth != growths.usual {
                report
                    .assume(&format!("These loads follow their growth shapes up to year {year}:"))
                    .about(&script.place(load), format_args!("{}: {growth:.4} times", load.name));
            } else if growth != 1.0 {
                report.assume(&format!(
                    "Loads were multiplied by {growth:.4}, for their growth by year {year}."
                ));
            }
            let (settings, (power, factor)) =
                (Settings::of(script, load, ""), power(load, script, &self.shapes));
            let (is_fixed, is_exempt) = (settings.starts("status", 'f'), settings.starts("status", 'e'));
            let snapshot = power * growth * if is_fixed || is_exempt { 1.0 } else { multiplier };
            // OpenDSS multiplies even an exempt load in a yearly run, for which a daily shape will do.
            let may_run_yearly = options.runs_yearly || settings.last_of(["yearly", "daily"]).is_some();
            let is_either_way = !is_fixed && if is_exempt { may_run_yearly } else { options.runs_peak_day };
            let base = if is_either_way { power * growth * multiplier.max(1.0) } else { snapshot };
            let kvar_per_kw = factor.map_or(0.0, |factor| kvar_at(1.0, factor));
            let shapes = self.shapes.followed(&settings).into_iter().filter(|_| !is_fixed);
            let shaped = shapes.flat_map(|shape| shape.states(base, kvar_per_kw)).chain([base]).collect();
            self.add_varying_load(load, snapshot, shaped, report);
        }
        for motor in script.raw.of_class("indmach012") {
            let settings = Settings::of(script, motor, MOTOR);
            let (kw, factor) =
                (settings.number("kw")?.unwrap_or(1e3), settings.number("pf")?.unwrap_or(0.88));
            report
                .assume("Induction machines are loads, at a power factor of 0.88 if they give none:")
                .about(&script.place(motor), format_args!("{}: {kw:.1} kW", motor.name));
            let (power, shapes) = (Complex64::new(kw, kvar_at(kw, factor)), self.shapes.followed(&settings));
            let shaped =
                shapes.into_iter().flat_map(|shape| shape.states(power, kvar_at(1.0, factor))).collect();
            self.add_varying_load(motor, power, shaped, report);
        }
        Ok(())
    }

    fn add_varying_load(
        &mut self,
        load: &RawObject,
        snapshot: Complex64,
        mut states: Vec<Complex64>,
        report: &mut Report,
    ) {
        states.push(snapshot);
        let (power, output) = Demand::of_load(&states);
        if self.is_closed(load) {
            report.raised(&self.script.place(load), &load.name, snapshot.re, power.re);
        }
        self.add_load(load, power, report);
        self.add_generator(load, output, None);
    }

    pub(super) fn bus_of(&mut self, object: &RawObject) -> usize {
        let settings = Settings::of(self.script, object, "phases bus1");
        self.bus(&settings.get("bus1").map_or(format!("{}_1", object.name), |bus| bus.to_bus_spec().name))
    }

    /// Of anything that hangs on one bus. A single-phase one ends on its second node, which is the neutral unless it is
    /// given, or on its second terminal.
    pub(super) fn shares(&self, object: &RawObject) -> Shares {
        let mut nodes = self.nodes(object, "bus1");
        let is_single = nodes.len() == 1;
        if is_single {
            let node = |terminal, at: usize| object.get(terminal)?.to_bus_spec().nodes.get(at).copied();
            nodes.extend(node("bus1", 1).or(node("bus2", 0)));
        } else if nodes.len() == 3 {
            return EVEN;
        }
        Connection { phases: phases_of(nodes), spans_phases: is_single }.shares()
    }

    pub(super) fn add_load(&mut self, load: &RawObject, power: Complex64, report: &mut Report) {
        let (script, place) = (self.script, self.script.place(load));
        if !self.is_closed(load) {
            return report.out_of_service(&place, &load.name, power.re);
        }
        let bus = self.bus_of(load);
        let customers =
            if load.class == "load" { script.number(load, "numcust").unwrap_or(1.0) as u32 } else { 0 };
        let balanced = script.number(load, "phases").is_none_or(|phases| phases >= 3.0);
        let shares = self.shares(load);
        self.network.loads.push(Load {
            customers,
            balanced,
            shares,
            ..Load::new(&load.name, place, bus, power)
        });
    }
}
