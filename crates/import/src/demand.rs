//! A model may let one thing draw different amounts: by a shape, a schedule, a control or a limit. Every reader lists
//! those amounts, and this is the one place that chooses among them.

use num_complex::Complex64;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Demand {
    /// The most kW and the most lagging kvar, which need not come together. None if it never draws power.
    pub drawn: Option<Complex64>,
    /// The most that it gives.
    pub given_kw: f64,
}

impl Demand {
    /// Each state is kW and kvar, drawn.
    pub fn over(states: &[Complex64]) -> Demand {
        // A state that is no number is kept, so that it is refused by name.
        if let Some(&broken) = states.iter().find(|state| !state.is_finite()) {
            return Demand { drawn: Some(broken), given_kw: 0.0 };
        }
        let drawing = || states.iter().copied().filter(|state| state.re >= 0.0);
        let peak = drawing().max_by(|a, b| a.re.total_cmp(&b.re).then(b.im.total_cmp(&a.im)));
        let lagging_kvar = drawing().map(|state| state.im).filter(|&kvar| kvar > 0.0).reduce(f64::max);
        Demand {
            drawn: peak.map(|peak| Complex64::new(peak.re, lagging_kvar.unwrap_or(peak.im))),
            given_kw: states.iter().map(|state| -state.re).fold(0.0, f64::max),
        }
    }
}

/// The least and the most. None if there are no numbers.
pub fn span(numbers: impl IntoIterator<Item = f64>) -> Option<[f64; 2]> {
    numbers.into_iter().map(|it| [it; 2]).reduce(|[least, most], [it, _]| [least.min(it), most.max(it)])
}
