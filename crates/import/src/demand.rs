//! A model may let one thing draw different amounts: by a shape, a schedule, a control or a limit. Every reader lists
//! those amounts, and this is the one place that chooses among them.

use crate::network::ABSURD_KW;
use num_complex::Complex64;

/// A power factor of 0.8, which machines are commonly built for.
const UNLIMITED_KVAR_PER_KW: f64 = 0.75;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Demand {
    /// The most kW and the most lagging kvar, which need not come together. None if it never draws power.
    pub drawn: Option<Complex64>,
    pub output: Output,
}

/// What comes and goes with generation. Each is the most that it can be, and they need not come together.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Output {
    pub kw: f64,
    pub given_kvar: f64,
    /// Beyond those of [`Demand::drawn`].
    pub absorbed_kvar: f64,
}

impl Demand {
    /// Each state is kW and kvar, drawn. Gives the load, which is negative if it never draws, and its other output.
    pub fn of_load(states: &[Complex64]) -> (Complex64, Output) {
        let Demand { drawn, output } = Demand::split(states, |state| state.re >= 0.0);
        let Output { kw, given_kvar, absorbed_kvar } = output;
        match drawn {
            Some(load) => (load, output),
            None if absorbed_kvar > 0.0 => {
                (Complex64::new(-kw, absorbed_kvar), Output { given_kvar, ..Output::default() })
            }
            None => (Complex64::new(-kw, -given_kvar), Output::default()),
        }
    }

    /// A generator or a store is no load while it draws no kW.
    pub fn of_unit(states: &[Complex64]) -> Demand {
        Demand::split(states, |state| state.re > 0.0)
    }

    fn split(states: &[Complex64], is_load: fn(&Complex64) -> bool) -> Demand {
        // A state that is no number is kept, so that it is refused by name.
        if let Some(&broken) = states.iter().find(|state| !state.is_finite()) {
            return Demand { drawn: Some(broken), output: Output::default() };
        }
        let drawing = || states.iter().copied().filter(is_load);
        let peak = drawing().max_by(|a, b| a.re.total_cmp(&b.re).then(b.im.total_cmp(&a.im)));
        let lagging_kvar = drawing().map(|state| state.im).filter(|&kvar| kvar > 0.0).reduce(f64::max);
        let drawn = peak.map(|peak| Complex64::new(peak.re, lagging_kvar.unwrap_or(peak.im)));
        let most = |part: fn(&Complex64) -> f64| {
            states.iter().filter(|state| !is_load(state)).map(part).filter(|&it| it > 0.0).reduce(f64::max)
        };
        let drawn_kvar = drawn.unwrap_or_default().im;
        // A load that can lead as well as lag gives kvar that `drawn` doesn't show.
        let leading_kvar = drawing().map(|state| drawn_kvar.min(0.0) - state.im).fold(0.0, f64::max);
        let output = Output {
            kw: most(|state| -state.re).unwrap_or(0.0),
            given_kvar: most(|state| -state.im).unwrap_or(0.0).max(leading_kvar),
            absorbed_kvar: most(|state| state.im).map_or(0.0, |kvar| (kvar - drawn_kvar).max(0.0)),
        };
        Demand { drawn, output }
    }
}

/// The states of a unit at its nameplate: all in kW, and at the power factor of `saved`, if it generates there.
pub fn at_nameplate(saved: Complex64, kva: f64) -> Vec<Complex64> {
    let at_factor = (saved.re < 0.0).then(|| saved * (kva / saved.norm()));
    at_factor.into_iter().chain([(-kva).into()]).collect()
}

/// The states of a unit of `kw` whose kvar follow a voltage or a dispatch, between the least and the most that it
/// may give.
pub fn at_kvar_limits(kw: f64, [least, most]: [Option<f64>; 2]) -> [Complex64; 2] {
    [(least, -1.0), (most, 1.0)].map(|(limit, sign)| {
        let kvar = limit.filter(|kvar| kvar.abs() < ABSURD_KW).unwrap_or(sign * kw * UNLIMITED_KVAR_PER_KW);
        -Complex64::new(kw, kvar)
    })
}

/// These states of a load that is dispatched, at each limit of the kvar that it draws.
pub fn with_each_kvar(states: &[Complex64], limits: [Option<f64>; 2]) -> Vec<Complex64> {
    let kvars = limits.into_iter().flatten().filter(|kvar| kvar.abs() < ABSURD_KW);
    kvars.flat_map(|kvar| states.iter().map(move |state| Complex64::new(state.re, kvar))).collect()
}

/// The least and the most. None if there are no numbers.
pub fn span(numbers: impl IntoIterator<Item = f64>) -> Option<[f64; 2]> {
    numbers.into_iter().map(|it| [it; 2]).reduce(|[least, most], [it, _]| [least.min(it), most.max(it)])
}
