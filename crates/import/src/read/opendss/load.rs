//! Loads. `powerio-dist` reads their power only from `kW`, and utilities' models mostly give it in other ways.

use super::Reader;
use super::history::COPIED;
use super::script::Script;
use crate::Report;
use crate::network::Load;
use num_complex::Complex64;
use powerio_dist::dss::RawObject;
use std::collections::HashMap;

/// Which figures the others follow from.
#[derive(Clone, Copy, PartialEq)]
enum Basis {
    Kw,
    KwAndKvar,
    Kva,
    TransformerKva,
    Kwh,
}

fn kvar_at(kw: f64, factor: f64) -> f64 {
    kw * factor.abs().acos().tan().copysign(factor)
}

/// kW and kvar. OpenDSS works some figures out as it reads a property and some at the end of a statement, so the
/// statements are replayed.
fn power(load: &RawObject, script: &Script) -> Complex64 {
    let (mut kw, mut kvar, mut kva, mut factor, mut basis) =
        (10.0, kvar_at(10.0, 0.88), 0.0, 0.88_f64, Basis::Kw);
    let (mut transformer_kva, mut allocation, mut kwh, mut days, mut peak_to_mean) =
        (0.0, 0.5, 0.0, 30.0, 4.0);
    let mut start = 0;
    for end in load.edit_bounds() {
        for property in load.props.get(start..end).unwrap_or_default() {
            if property.value.text == COPIED {
                (kwh, days, peak_to_mean) = (0.0, 30.0, 4.0);
            }
            let Ok(value) = property.value.to_f64(Some(&script.raw.vars)) else { continue };
            match property.name.as_deref().unwrap_or_default() {
                "kw" => (kw, basis) = (value, Basis::Kw),
                "kvar" => (kvar, basis) = (value, Basis::KwAndKvar),
                "kva" => (kva, basis) = (value, Basis::Kva),
                "xfkva" => (transformer_kva, basis) = (value, Basis::TransformerKva),
                "allocationfactor" => (allocation, basis) = (value, Basis::TransformerKva),
                "kwh" => (kwh, basis) = (value, Basis::Kwh),
                "kwhdays" => (days, basis) = (value, Basis::Kwh),
                "cfactor" => (peak_to_mean, basis) = (value, Basis::Kwh),
                "pf" => {
                    factor = value;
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
            factor = kw / kw.hypot(kvar) * if kw * kvar < 0.0 { -1.0 } else { 1.0 };
        }
        start = end;
    }
    Complex64::new(kw, kvar)
}

/// A load shape in kW, and not in per unit, sets the power of its loads.
fn has_actual_shape(load: &RawObject, script: &Script) -> bool {
    let since_kw = load.props.iter().rev().take_while(|it| it.name.as_deref() != Some("kw"));
    let shapes = since_kw.filter(|it| matches!(it.name.as_deref(), Some("yearly" | "daily" | "duty")));
    shapes
        .filter_map(|it| script.raw.find("loadshape", &it.value.text)?.get("useactual"))
        .any(|flag| flag.to_bool())
}

/// What a store draws, if it is set to charge.
fn charging_kw(unit: &RawObject, script: &Script) -> Option<f64> {
    let setting = unit.props.iter().rfind(|it| matches!(it.name.as_deref(), Some("kw" | "state")));
    let setting = setting.filter(|_| unit.class == "storage")?;
    if setting.name.as_deref() == Some("kw") {
        return script.number(unit, "kw").filter(|&kw| kw < 0.0).map(f64::abs);
    }
    let share = script.number(unit, "%charge").unwrap_or(100.0) / 100.0;
    setting.value.text.starts_with(['c', 'C']).then(|| script.number(unit, "kwrated").unwrap_or(25.0) * share)
}

impl Reader<'_> {
    pub(super) fn read_loads(&mut self, report: &mut Report) {
        let (script, options) = (self.script, &self.script.history.options);
        let (multiplier, year) = (options.load_multiplier, options.year);
        let growth = if year == 0.0 { 1.0 } else { (1.0 + options.growth_percent / 100.0).powf(year - 1.0) };
        if multiplier != 1.0 {
            report.assume(&format!(
                "Loads that aren't fixed or exempt were multiplied by the script's loadmult, {multiplier}."
            ));
        }
        if growth != 1.0 {
            report.assume(&format!("Loads were multiplied by {growth:.4}, for their growth by year {year}."));
        }
        let by_library: HashMap<_, _> =
            script.circuit.loads().iter().map(|load| (&load.name, load)).collect();
        for load in script.raw.of_class("load") {
            let mut power = power(load, script);
            if has_actual_shape(load, script) {
                let read = by_library
                    .get(&load.name)
                    .map(|it| Complex64::new(it.p_nom.iter().sum(), it.q_nom.iter().sum()));
                match read.filter(|watts| watts.is_finite()) {
                    Some(watts) => power = watts / 1e3,
                    None => report.not_read(&script.place(load), "the load shape in kW".into(), &load.name),
                }
            }
            if year != 0.0 && load.get("growth").is_some() {
                report.not_read(&script.place(load), "`growth`".into(), &load.name);
            }
            let is_exempt =
                load.get("status").is_some_and(|status| status.text.starts_with(['f', 'F', 'e', 'E']));
            self.add_load(load, power * growth * if is_exempt { 1.0 } else { multiplier }, report);
        }
        for motor in script.raw.of_class("indmach012") {
            let (kw, factor) =
                (script.number(motor, "kw").unwrap_or(1e3), script.number(motor, "pf").unwrap_or(0.88));
            report
                .assume("Induction machines are loads, at a power factor of 0.88 if they give none:")
                .about(&script.place(motor), format_args!("{}: {kw:.1} kW", motor.name));
            self.add_load(motor, Complex64::new(kw, kvar_at(kw, factor)), report);
        }
    }

    pub(super) fn read_generation(&mut self, report: &mut Report) {
        let script = self.script;
        let mut generated_kw = vec![];
        for unit in ["generator", "pvsystem", "storage", "windgen"]
            .into_iter()
            .flat_map(|class| script.raw.of_class(class))
        {
            let kw = ["pmpp", "kwrated", "kw"]
                .into_iter()
                .find_map(|name| script.number(unit, name))
                .unwrap_or(0.0);
            if let Some(kw) = charging_kw(unit, script) {
                report.taken_as_load(&script.place(unit), &unit.name);
                self.add_load(unit, Complex64::new(kw, 0.0), report);
            } else if kw < 0.0 && unit.class == "generator" {
                report.taken_as_load(&script.place(unit), &unit.name);
                let at_factor = || kvar_at(kw, script.number(unit, "pf").unwrap_or(0.88));
                let kvar = script.number(unit, "kvar").unwrap_or_else(at_factor);
                let is_fixed = unit.get("status").is_some_and(|status| status.text.starts_with(['f', 'F']));
                let multiplier = if is_fixed { 1.0 } else { script.history.options.generator_multiplier };
                self.add_load(unit, -Complex64::new(kw, kvar) * multiplier, report);
            } else {
                generated_kw.push(kw.abs());
            }
        }
        report.generation(&generated_kw);
    }

    fn add_load(&mut self, load: &RawObject, power: Complex64, report: &mut Report) {
        let (script, place) = (self.script, self.script.place(load));
        if !self.is_closed(load) {
            return report.out_of_service(&place, &load.name, power.re);
        }
        let bus =
            self.bus(&load.get("bus1").map_or(format!("{}_1", load.name), |bus| bus.to_bus_spec().name));
        let customers = script.number(load, "numcust").unwrap_or(1.0) as u32;
        let balanced = script.number(load, "phases").is_none_or(|phases| phases >= 3.0);
        self.network.loads.push(Load { customers, balanced, ..Load::new(&load.name, place, bus, power) });
    }
}
