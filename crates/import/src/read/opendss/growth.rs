//! How far each load has grown by the script's year.

use super::script::{Script, key};
use super::settings::Settings;
use super::shape::{Files, MOST_MIB};
use crate::Error;
use crate::read::files::Allowance;
use powerio_dist::dss::RawObject;
use std::collections::HashMap;

const PROPERTIES: &str = "npts year mult csvfile sngfile dblfile";
/// The first year and the yearly multiplier of the shape that OpenDSS comes with.
const BUILT_IN: (f64, f64) = (1.0, 1.025);

pub struct Growth<'a> {
    script: &'a Script,
    /// Of a load with no growth shape.
    pub usual: f64,
    /// By the shape's name, in lower case.
    factors: HashMap<String, f64>,
    allowance: Allowance,
}

impl<'a> Growth<'a> {
    pub fn new(script: &'a Script) -> Growth<'a> {
        let (year, percent) = (script.history.options.year, script.history.options.growth_percent);
        let usual = if year == 0.0 { 1.0 } else { (1.0 + percent / 100.0).powf(year - 1.0) };
        Growth { script, usual, factors: HashMap::new(), allowance: Allowance::mib(MOST_MIB) }
    }

    pub fn of(&mut self, load: &RawObject) -> Result<f64, Error> {
        let (script, year) = (self.script, self.script.history.options.year);
        let name = load.get("growth").map(|it| it.text.to_lowercase());
        let Some(name) = name.filter(|name| year != 0.0 && !name.is_empty() && name != "none") else {
            return Ok(self.usual);
        };
        if let Some(&factor) = self.factors.get(&name) {
            return Ok(factor);
        }
        let points = match script.raw.find("growthshape", &name) {
            Some(shape) => self.points(shape)?,
            None if name == "default" && !script.history.last_edits.contains_key("growthshape.default") => {
                vec![BUILT_IN]
            }
            None => {
                let cause = format!(
                    "{} grows by {name:?}, which is no growth shape that the script makes",
                    key(load)
                );
                return Err(script.place(load).error(cause));
            }
        };
        Ok(*self.factors.entry(name).or_insert(compounded(&points, year)))
    }

    /// Each is a year, and the yearly multiplier from then on.
    fn points(&mut self, shape: &RawObject) -> Result<Vec<(f64, f64)>, Error> {
        let settings = Settings::of(self.script, shape, PROPERTIES);
        let mut files = Files { script: self.script, shape, allowance: &mut self.allowance };
        let (mut years, mut multipliers, mut count) = (vec![], vec![], usize::MAX);
        for (name, value) in &settings.list {
            match name.as_str() {
                "npts" => count = settings.parse(name, value)? as usize,
                "year" => years = files.array(value, count)?,
                "mult" => multipliers = files.array(value, count)?,
                "csvfile" => {
                    years = files.column(&value.text, 0, 0, count)?;
                    multipliers = files.column(&value.text, 1, 0, count)?;
                }
                "sngfile" | "dblfile" => {
                    let numbers = files.packed(name, &value.text)?;
                    (years, multipliers) =
                        numbers.as_chunks().0.iter().take(count).map(|&[a, b]| (a, b)).unzip();
                }
                _ => {}
            }
        }
        let are_numbers = years.iter().chain(&multipliers).all(|it| it.is_finite());
        if years.is_empty() || years.len() != multipliers.len() || !are_numbers {
            return Err(files.error("it needs a multiplier for each of its years"));
        }
        Ok(years.into_iter().map(f64::round_ties_even).zip(multipliers).collect())
    }
}

/// Nothing grows before the first point. As in OpenDSS, a year that is out of order ends the list.
fn compounded(points: &[(f64, f64)], year: f64) -> f64 {
    let count = 1 + points.windows(2).take_while(|pair| pair[0].0 < pair[1].0).count();
    let ends = points[1..count].iter().map(|&(from, _)| from.min(year)).chain([year]);
    points.iter().zip(ends).map(|(&(from, multiplier), end)| multiplier.powf((end - from).max(0.0))).product()
}
