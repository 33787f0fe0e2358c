//! The kvar of a solar plant's or a store's inverter: by its own setting, and under a control.

use super::load::kvar_at;
use super::script::Script;
use super::settings::Settings;
use crate::Error;
use crate::demand::span;
use num_complex::Complex64;
use powerio_dist::dss::{RawObject, Value};

const INV_CONTROL: &str = "derlist mode combimode vvc_curve1";
const EXP_CONTROL: &str = "pvsystemlist vreg slope vregtau qbias vregmin vregmax qmaxlead qmaxlag";
const CURVE: &str = "npts points yarray xarray";
/// The share of its kVA that an `ExpControl` uses, where a script gives none.
const EXP_SHARE: f64 = 0.44;

pub struct Inverters<'a> {
    script: &'a Script,
    /// Each control's list of units, with the least and the most share of their kVA that it can have them give as kvar.
    controls: Vec<(Option<&'a Value>, [f64; 2])>,
}

impl<'a> Inverters<'a> {
    pub fn read(script: &'a Script) -> Result<Inverters<'a>, Error> {
        let mut controls = vec![];
        for (class, names) in [("invcontrol", INV_CONTROL), ("expcontrol", EXP_CONTROL)] {
            for control in script.raw.of_class(class).filter(|it| script.is_enabled(it)) {
                let control = Settings::of(script, control, names);
                let mode = control.list.iter().rfind(|(name, _)| name == "mode" || name == "combimode");
                let shares = match mode.map_or("voltvar".into(), |(_, it)| it.text.to_lowercase()).as_str() {
                    _ if class == "expcontrol" => {
                        let [lead, lag] = [control.number("qmaxlead")?, control.number("qmaxlag")?];
                        [-lead.unwrap_or(EXP_SHARE), lag.unwrap_or(EXP_SHARE)]
                    }
                    "voltwatt" => continue,
                    "voltvar" | "vv_vw" => curve_span(script, control.get("vvc_curve1")),
                    "wattvar" => curve_span(script, control.get("wattvar_curve")),
                    _ => [-1.0, 1.0],
                };
                controls.push((control.get("derlist").or(control.get("pvsystemlist")), shares));
            }
        }
        Ok(Inverters { script, controls })
    }

    /// What a unit can draw beside `kw`. Its power factor applies to `wanted_kw`, which is before the inverter's
    /// limit. `size_kva` stands in if it states no `kva`.
    pub fn states(
        &self,
        (unit, settings): (&RawObject, &Settings),
        [kw, wanted_kw]: [f64; 2],
        size_kva: f64,
    ) -> Result<Vec<Complex64>, Error> {
        let set_kvar = match settings.list.iter().rfind(|(name, _)| name == "kvar" || name == "pf") {
            Some((name, value)) if name == "kvar" => -settings.parse(name, value)?,
            Some((name, value)) => kvar_at(wanted_kw, settings.parse(name, value)?),
            None => 0.0,
        };
        let kva = settings.number("kva")?.unwrap_or(size_kva).abs();
        let limit = |name| settings.number(name).map(|kvar| kvar.map(|kvar| kvar.abs().min(kva)));
        let most_given = limit("kvarmax")?.unwrap_or(kva);
        let most_absorbed = limit("kvarmaxabs")?.unwrap_or(most_given);
        let controls = self.controls.iter().filter(|(list, _)| may_name(self.script, *list, unit));
        let kvars = controls.flat_map(|(_, shares)| shares.map(|share| -share * kva)).chain([set_kvar]);
        Ok(kvars.map(|kvar| Complex64::new(kw, kvar.clamp(-most_given, most_absorbed))).collect())
    }
}

/// One array of a curve that is given by plain arrays alone.
fn plain_array(script: &Script, name: &Value, array: &str) -> Option<Vec<f64>> {
    let curve = Settings::of(script, script.raw.find("xycurve", &name.text)?, CURVE);
    let is_plain = curve.list.iter().all(|(name, _)| crate::read::lists("npts xarray yarray", name));
    curve.get(array).filter(|_| is_plain)?.to_vector(Some(&script.raw.vars)).ok()
}

/// A curve that is not a plain `yarray` may ask for anything.
fn curve_span(script: &Script, name: Option<&Value>) -> [f64; 2] {
    name.and_then(|name| span(plain_array(script, name, "yarray")?)).unwrap_or([-1.0, 1.0])
}

/// A plain curve goes straight on beyond its ends.
pub fn curve_at(script: &Script, name: &Value, x: f64) -> Option<f64> {
    let [xs, ys] = ["xarray", "yarray"].map(|array| plain_array(script, name, array));
    let points = Vec::from_iter(xs?.into_iter().zip(ys?));
    let pair = points.windows(2).find(|pair| x <= pair[1].0).or(points.windows(2).next_back());
    let Some(&[(x0, y0), (x1, y1)]) = pair else { return points.first().map(|&(_, y)| y) };
    Some(y0 + (y1 - y0) * (x - x0) / (x1 - x0)).filter(|y| y.is_finite())
}

/// A control that lists no units takes them all, and a list that is kept in a file may name any.
pub fn may_name(script: &Script, list: Option<&Value>, unit: &RawObject) -> bool {
    let is_this =
        |name: &String| name.rsplit('.').next().is_some_and(|it| it.eq_ignore_ascii_case(&unit.name));
    let list = list.filter(|list| !list.text.contains('='));
    list.is_none_or(|list| list.to_string_list(Some(&script.raw.vars)).iter().any(is_this))
}
