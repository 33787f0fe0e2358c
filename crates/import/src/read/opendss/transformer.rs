//! Transformers, and the controls that make regulators of them.

use super::history::COPIED;
use super::script::{Script, key};
use super::{Reader, nodes_at, phases_of};
use crate::network::{Branch, Impedance, OPENDSS_TURNING_KW, Rating, Regulation, SQRT_3, Transformer};
use crate::read::lists;
use crate::{Error, Report};
use num_complex::Complex64;
use powerio_dist::dss::RawObject;
use powerio_dist::{DistTransformer, DistWinding, DistWindingConn};
use std::collections::HashMap;

impl Reader<'_> {
    pub(super) fn read_transformers(&mut self, report: &mut Report) -> Result<(), Error> {
        let script = self.script;
        let controls = controls(script)?;
        let units: HashMap<_, _> =
            script.circuit.transformers().iter().map(|unit| (&unit.name, unit)).collect();
        for object in script.raw.of_class("transformer").chain(script.raw.of_class("autotrans")) {
            let Some((unit, [first, others @ ..])) =
                units.get(&object.name).map(|it| (*it, it.windings.as_slice()))
            else {
                return Err(script
                    .place(object)
                    .error(format!("the windings of {} can't be read", object.name)));
            };
            let control = controls.get(&object.name.to_lowercase()).copied();
            let sensed = control.map(|it| script.number(it, "winding").unwrap_or(1.0) as usize);
            let first_kva = first.s_rating / 1e3;
            let [kw, kvar] = ["%noloadloss", "%imag"].map(|it| setting(script, object, it).unwrap_or(0.0));
            let no_load = Complex64::new(kw, kvar) / 100.0 * first_kva;
            for (index, other) in others.iter().enumerate() {
                // Both halves of a centre-tapped winding end at one bus.
                if others[..index].iter().any(|earlier| earlier.bus == other.bus) {
                    continue;
                } else if index == 1 {
                    report.shared_winding(&script.place(object), &object.name, first_kva);
                }
                let percent = Complex64::new(
                    first.r_pct + other.r_pct,
                    unit.xsc_pct.get(index).copied().unwrap_or(0.0),
                );
                let windings @ [from, to] = if sensed == Some(1) { [other, first] } else { [first, other] };
                let control = control.filter(|_| sensed == Some(1) || sensed == Some(index + 2));
                let regulation = control.map(|control| regulation(script, control, object, unit, windings));
                let transformer = Transformer {
                    regulation: regulation.transpose()?,
                    no_load: if index == 0 { no_load } else { Complex64::ZERO },
                    shared_kva: others.iter().any(|third| third.bus != other.bus).then_some(first_kva),
                    ..Transformer::new(windings.map(|winding| winding.v_ref / 1e3), to.tap / from.tap)
                };
                let is_between_phases = |winding: &DistWinding| {
                    unit.phases == 1 && phases_of(nodes_at(&winding.terminal_map)).0.count_ones() == 2
                };
                let mut branch = Branch {
                    impedance: Impedance::PerUnit(percent / 100.0 / (first.s_rating / 1e6) * to.tap.powi(2)),
                    transformer: Some(transformer.connected(windings.map(is_between_phases))),
                    ..self.branch(object, [&from.bus, &to.bus], &nodes_at(&first.terminal_map))
                };
                let normal_kva = setting(script, object, "normhkva").unwrap_or(first_kva);
                branch.ratings.push(Rating::Kva(first_kva.min(other.s_rating / 1e3).min(normal_kva)));
                if index == 0 {
                    self.read_hazard(object, &branch, report);
                }
                self.network.branches.push(branch);
            }
        }
        Ok(())
    }
}

/// By the name of the transformer, in lower case.
fn controls(script: &Script) -> Result<HashMap<String, &RawObject>, Error> {
    let mut controls = HashMap::new();
    for control in script.raw.of_class("regcontrol") {
        let name = control.get("transformer").map(|it| it.text.to_lowercase()).unwrap_or_default();
        if ["transformer", "autotrans"].iter().all(|class| script.raw.find(class, &name).is_none()) {
            let cause = format!("{} controls {name:?}, which is no transformer in the circuit", key(control));
            return Err(script.place(control).error(cause));
        }
        controls.insert(name, control);
    }
    Ok(controls)
}

/// A transformer's own, or its code's.
fn setting(script: &Script, transformer: &RawObject, name: &str) -> Option<f64> {
    let code = || script.raw.find("xfmrcode", &transformer.get("xfmrcode")?.text);
    script.number(transformer, name).or_else(|| script.number(code()?, name))
}

/// The least and the most tap of one winding, counted from 1. Each is set for the winding that is active at the time.
fn tap_limits(script: &Script, object: &RawObject, winding: usize, windings: usize) -> [f64; 2] {
    let (mut limits, mut active) = ([0.9, 1.1], 1);
    for property in &object.props {
        let number = property.value.to_f64(Some(&script.raw.vars)).unwrap_or_default();
        match property.name.as_deref().unwrap_or_default() {
            _ if property.value.text == COPIED => active = 1,
            "wdg" => active = number as usize,
            "mintap" if active == winding => limits[0] = number,
            "maxtap" if active == winding => limits[1] = number,
            "xfmrcode" if object.class != "xfmrcode" => {
                let code = script.raw.find("xfmrcode", &property.value.text);
                limits = code.map_or(limits, |code| tap_limits(script, code, winding, windings));
            }
            name if lists("buses conns kvs kvas taps %rs", name) => active = windings,
            _ => {}
        }
    }
    limits
}

fn regulation(
    script: &Script,
    control: &RawObject,
    object: &RawObject,
    unit: &DistTransformer,
    [from, to]: [&DistWinding; 2],
) -> Result<Regulation, Error> {
    let number = |name, default| script.number(control, name).unwrap_or(default);
    let is_stopped = !script.is_enabled(control) || number("maxtapchange", 16.0) == 0.0;
    if (is_stopped || script.history.options.controls_are_off)
        && !script.history.has_frozen_taps(&key(control), is_stopped, &key(object))?
    {
        return Ok(Regulation::held_at(to.tap / from.tap));
    }
    let is_set = |name| control.get(name).is_some_and(|flag| flag.to_bool());
    let turns = is_set("reversible") && !is_set("revneutral") && !is_set("cogen");
    let is_wye = unit.phases > 1 && to.conn == DistWindingConn::Wye;
    let ratio = number("ptratio", 60.0);
    let pu_per_volt = ratio / if is_wye { to.v_ref / SQRT_3 } else { to.v_ref };
    let limits = tap_limits(script, object, number("winding", 1.0) as usize, unit.windings.len());
    // One band stands for both directions.
    let wider_volts = (number("revband", 3.0) - number("band", 3.0)).max(0.0);
    Ok(Regulation {
        target_pu: number("vreg", 120.0) * pu_per_volt,
        band_pu: number("band", 3.0) * pu_per_volt,
        compensation_ohms: Complex64::new(number("r", 0.0), number("x", 0.0)) * ratio
            / number("ctprim", 300.0),
        taps: limits.map(|tap| tap / from.tap),
        reverse_pu: turns.then(|| (number("revvreg", 120.0) - wider_volts / 2.0) * pu_per_volt),
        turning_kw: if turns { number("revthreshold", OPENDSS_TURNING_KW) } else { f64::INFINITY },
        may_reverse: false,
        side_is_known: true,
    })
}
