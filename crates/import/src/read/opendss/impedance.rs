//! The impedances of sources and reactors, each of which can be given in several ways. The last way counts.

use super::script::{Script, key};
use crate::Error;
use crate::network::{Impedance, SQRT_3};
use num_complex::Complex64;
use powerio_dist::dss::{RawObject, Value};

pub fn last_of<'a>(object: &'a RawObject, names: &[&str]) -> Option<&'a str> {
    object.props.iter().filter_map(|it| it.name.as_deref()).rfind(|name| names.contains(name))
}

fn pair(script: &Script, value: &Value) -> Option<Complex64> {
    let parts = value.to_vector(Some(&script.raw.vars)).ok()?;
    Some(Complex64::new(*parts.first()?, *parts.get(1)?))
}

/// Which of a source's figures the others follow from.
#[derive(Clone, Copy, PartialEq)]
enum Basis {
    FaultMva,
    FaultAmps,
    Ohms,
    PerUnit(Complex64),
}

/// In the positive sequence. OpenDSS works out the other figures after each statement, and a later one may make any of
/// them the basis, so the statements are replayed. `to_line` turns `basekv` into kV from line to line.
pub fn of_source(script: &Script, source: &RawObject, to_line: f64) -> Complex64 {
    let vars = Some(&script.raw.vars);
    let (mut kv, mut x_over_r, mut base_mva) = (115.0 * to_line, 4.0_f64, 100.0);
    let (mut mva, mut amps, mut basis) = (2000.0, 10_041.0, Basis::FaultMva);
    let mut ohms = Complex64::from_polar(115.0 * 115.0 / mva, x_over_r.atan());
    let mut start = 0;
    for end in source.edit_bounds() {
        for property in source.props.get(start..end).unwrap_or_default() {
            let number = property.value.to_f64(vars).unwrap_or_default();
            match property.name.as_deref().unwrap_or_default() {
                "basekv" => kv = number * to_line,
                "x1r1" => x_over_r = number,
                "basemva" => base_mva = number,
                "mvasc3" => (mva, basis) = (number, Basis::FaultMva),
                "mvasc1" => basis = Basis::FaultMva,
                "isc3" => (amps, basis) = (number, Basis::FaultAmps),
                "isc1" => basis = Basis::FaultAmps,
                "r1" => (ohms.re, basis) = (number, Basis::Ohms),
                "x1" => (ohms.im, basis) = (number, Basis::Ohms),
                "z1" => (ohms, basis) = (pair(script, &property.value).unwrap_or_default(), Basis::Ohms),
                "puz1" => basis = Basis::PerUnit(pair(script, &property.value).unwrap_or_default()),
                "r0" | "x0" | "z0" | "z2" if !matches!(basis, Basis::PerUnit(_)) => basis = Basis::Ohms,
                _ => {}
            }
        }
        ohms = match basis {
            Basis::FaultMva => Complex64::from_polar(kv * kv / mva, x_over_r.atan()),
            Basis::FaultAmps => Complex64::from_polar(kv * 1e3 / SQRT_3 / amps, x_over_r.atan()),
            Basis::Ohms => ohms,
            Basis::PerUnit(z) => z * kv * kv / base_mva,
        };
        (mva, amps) = (kv * kv / ohms.norm(), kv * 1e3 / SQRT_3 / ohms.norm());
        start = end;
    }
    ohms
}

const REACTOR_SIZES: [&str; 7] = ["x", "lmh", "kvar", "z", "z1", "rmatrix", "xmatrix"];

pub fn is_given_in_kvar(reactor: &RawObject) -> bool {
    last_of(reactor, &REACTOR_SIZES).is_none_or(|size| size == "kvar")
}

pub fn of_reactor(script: &Script, reactor: &RawObject, phases: usize) -> Option<Impedance> {
    let number = |name, default| script.number(reactor, name).unwrap_or(default);
    let with = |x: f64| Complex64::new(number("r", 0.0), x);
    let own = match last_of(reactor, &REACTOR_SIZES) {
        Some("x") => with(number("x", 0.0)),
        Some("lmh") => with(number("lmh", 0.0) / 1e3 * std::f64::consts::TAU * script.history.options.hertz),
        Some("kvar") => with(number("kv", 12.47).powi(2) * 1e3 / number("kvar", 100.0)),
        Some(name @ ("z" | "z1")) => pair(script, reactor.get(name)?)?,
        Some(_) => {
            let rows = |name| {
                reactor.get(name).and_then(|it| it.to_rows(Some(&script.raw.vars)).ok()).unwrap_or_default()
            };
            let [r, x] = ["rmatrix", "xmatrix"].map(rows);
            let cell = |rows: &[Vec<f64>], i: usize, j: usize| {
                rows.get(i.max(j)).and_then(|row| row.get(i.min(j))).map_or(0.0, |&it| it)
            };
            return Some(Impedance::of_line(phases, |i, j| Complex64::new(cell(&r, i, j), cell(&x, i, j))));
        }
        None => script.number(reactor, "r")?.into(),
    };
    Some(Impedance::uncoupled(phases, own))
}

/// OpenDSS raises a reactance that is given at a lower frequency than the circuit's.
pub fn check_frequencies(script: &Script) -> Result<(), Error> {
    let hertz = script.history.options.hertz;
    let branches = ["line", "transformer", "autotrans", "reactor"].map(|class| script.raw.of_class(class));
    for object in branches.into_iter().flatten() {
        let code = object.get("linecode").and_then(|name| script.raw.find("linecode", &name.text));
        for holder in code.into_iter().chain([object]) {
            if let Some(own) = script.number(holder, "basefreq").filter(|&own| own < hertz) {
                return Err(script.place(holder).error(format!(
                    "`basefreq` of {} is {own} Hz, and the circuit runs at {hertz} Hz. Set DefaultBaseFrequency, or give its reactance at {hertz} Hz",
                    key(holder)
                )));
            }
        }
    }
    Ok(())
}
