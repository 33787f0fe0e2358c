//! Load shapes, each cut down to its extremes. `powerio-dist` keeps none of their numbers.

use super::script::{Script, key};
use super::settings::Settings;
use super::statements::{as_on_windows, in_full, params};
use crate::Error;
use crate::demand::span;
use crate::read::files::Allowance;
use crate::read::lines;
use num_complex::Complex64;
use powerio_dist::dss::{RawObject, Value};
use std::collections::HashMap;

/// For the files of all shapes together. Only one is in memory at a time.
pub const MOST_MIB: u64 = 1024;
/// The shape that OpenDSS comes with stays within these.
const BUILT_IN: [f64; 2] = [0.58, 1.0];

#[derive(Clone, Copy)]
pub struct Shape {
    /// Its numbers are kW and kvar, and no multipliers.
    pub is_actual: bool,
    /// The least and the most.
    pub p: [f64; 2],
    pub q: Option<[f64; 2]>,
    /// The point of the largest size, which a snapshot takes from an actual shape.
    pub largest: Complex64,
}

impl Shape {
    /// The extremes of something that draws `base` at a multiplier of 1. An actual shape that gives no kvar has
    /// `kvar_per_kw`.
    pub fn states(&self, base: Complex64, kvar_per_kw: f64) -> Vec<Complex64> {
        let at = |p: f64, q: Option<f64>| match self.is_actual {
            true => Complex64::new(p, q.filter(|&kvar| kvar != 0.0).unwrap_or(p * kvar_per_kw)),
            false => Complex64::new(base.re * p, base.im * q.unwrap_or(p)),
        };
        self.p.iter().flat_map(|&p| [0, 1].map(|end| at(p, self.q.map(|q| q[end])))).collect()
    }
}

/// Those that something uses, by name in lower case.
pub struct Shapes(HashMap<String, Shape>);

fn is_reference(property: &str) -> bool {
    matches!(property, "yearly" | "daily" | "duty")
}

impl Shapes {
    pub fn read(script: &Script) -> Result<Shapes, Error> {
        let (mut shapes, mut allowance) = (HashMap::new(), Allowance::mib(MOST_MIB));
        let followers = ["load", "indmach012", "generator", "storage", "windgen", "vsource"];
        for object in followers.into_iter().flat_map(|class| script.raw.of_class(class)) {
            let references = object.props.iter().filter(|it| {
                let written = it.name.as_deref().unwrap_or("?").to_lowercase();
                written.len() > 1 && is_reference(in_full(&written, "yearly daily duty"))
            });
            for name in references.map(|it| it.value.text.to_lowercase()) {
                if name.is_empty() || name == "none" || shapes.contains_key(&name) {
                    continue;
                }
                let shape = match script.raw.find("loadshape", &name) {
                    Some(shape) => Points::replay(script, shape, &mut allowance)?.extremes(),
                    None if name == "default"
                        && script.history.last_edits.contains_key("loadshape.default") =>
                    {
                        let cause = "an edit of the built-in load shape can't be read: give the new shape a name of its own";
                        return Err(script.place(object).error(cause));
                    }
                    None if name == "default" => {
                        Points { p: BUILT_IN.into(), ..Points::default() }.extremes()
                    }
                    None => {
                        let cause = format!(
                            "{} follows {name:?}, which is no load shape in the circuit",
                            key(object)
                        );
                        return Err(script.place(object).error(cause));
                    }
                };
                shapes.insert(name, shape);
            }
        }
        Ok(Shapes(shapes))
    }

    /// The shape that a property names, if it is one that names shapes.
    pub fn named_by(&self, property: &str, value: &Value) -> Option<&Shape> {
        is_reference(property).then(|| self.0.get(&value.text.to_lowercase())).flatten()
    }

    /// Those that an object follows in any mode of solution.
    pub fn followed(&self, settings: &Settings) -> Vec<&Shape> {
        let (mut yearly, mut daily, mut duty) = (None, None, None);
        for (property, value) in &settings.list {
            let shape = self.named_by(property, value);
            match property.as_str() {
                "yearly" => yearly = shape,
                "daily" => (daily, yearly) = (shape, yearly.or(shape)),
                "duty" => duty = shape,
                _ => {}
            }
        }
        [yearly, daily, duty].into_iter().flatten().collect()
    }
}

#[derive(Default)]
struct Points {
    p: Vec<f64>,
    q: Vec<f64>,
    is_actual: bool,
    /// `Pmax`, which stands for the largest point.
    stated_kw: Option<f64>,
}

impl Points {
    fn replay(script: &Script, shape: &RawObject, allowance: &mut Allowance) -> Result<Points, Error> {
        let settings = Settings::of(script, shape, "");
        let mut files = Files { script, shape, allowance };
        let (mut points, mut count, mut bases) = (Points::default(), usize::MAX, [0.0; 2]);
        // With no interval, each point in a file follows its hour.
        let mut hours = 0;
        for (name, value) in &settings.list {
            let number = || settings.parse(name, value);
            match name.as_str() {
                "npts" => count = number()? as usize,
                "interval" | "minterval" | "sinterval" => hours = usize::from(number()? == 0.0),
                "hour" => hours = 1,
                "useactual" => points.is_actual = value.to_bool(),
                "pmax" => points.stated_kw = Some(number()?),
                "pbase" => bases[0] = number()?,
                "qbase" => bases[1] = number()?,
                "mult" | "pmult" => points.p = files.array(value, count)?,
                "qmult" => points.q = files.array(value, count)?,
                "csvfile" => points.p = files.column(&value.text, hours, 0, count)?,
                "pqcsvfile" => {
                    points.p = files.column(&value.text, hours, 0, count)?;
                    points.q = files.column(&value.text, hours + 1, 0, count)?;
                }
                "sngfile" | "dblfile" => {
                    let numbers = files.packed(name, &value.text)?.into_iter();
                    points.p = numbers.skip(hours).step_by(hours + 1).take(count).collect();
                }
                "action" if value.text.starts_with(['n', 'N']) => points.normalize(bases),
                _ => {}
            }
        }
        if points.p.is_empty() && points.stated_kw.is_none() {
            return Err(files.error("it has no points"));
        }
        match points.p.iter().chain(&points.q).all(|number| number.is_finite()) {
            true => Ok(points),
            false => Err(files.error("one of its points is not a number")),
        }
    }

    fn normalize(&mut self, bases: [f64; 2]) {
        for (numbers, base) in [&mut self.p, &mut self.q].into_iter().zip(bases) {
            let base = if base > 0.0 { base } else { numbers.iter().map(|it| it.abs()).fold(0.0, f64::max) };
            if base > 0.0 {
                numbers.iter_mut().for_each(|number| *number /= base);
            }
        }
        self.is_actual = false;
    }

    fn extremes(self) -> Shape {
        let at = (0..self.p.len()).rev().max_by(|&a, &b| self.p[a].abs().total_cmp(&self.p[b].abs()));
        let [p, q] = [&self.p, &self.q].map(|numbers| numbers.get(at?).copied());
        Shape {
            is_actual: self.is_actual,
            largest: Complex64::new(self.stated_kw.or(p).unwrap_or(1.0), q.unwrap_or(0.0)),
            p: span(self.p).unwrap_or([1.0; 2]),
            q: span(self.q),
        }
    }
}

/// Reads the numbers that one shape names.
pub struct Files<'a> {
    pub script: &'a Script,
    pub shape: &'a RawObject,
    pub allowance: &'a mut Allowance,
}

impl Files<'_> {
    pub fn error(&self, cause: impl std::fmt::Display) -> Error {
        self.script.place(self.shape).error(format!("the peak of {} is unknown: {cause}", key(self.shape)))
    }

    /// A list of numbers, or `file=NAME` with its options.
    pub fn array(&mut self, value: &Value, count: usize) -> Result<Vec<f64>, Error> {
        let vars = &self.script.raw.vars;
        let mut words = params(&value.text, vars);
        let Some((kind, file)) = words.next().and_then(|it| Some((it.name?.to_lowercase(), it.value.text)))
        else {
            let numbers = value.to_vector(Some(vars)).map_err(|cause| self.error(cause))?;
            return Ok(numbers.into_iter().take(count).collect());
        };
        let (mut column, mut header) = (1, false);
        for word in words {
            match in_full(&word.name.unwrap_or("?".into()).to_lowercase(), "column header") {
                "column" => column = word.value.to_f64(Some(vars)).map_err(|it| self.error(it))? as usize,
                "header" => header = word.value.to_bool(),
                other => return Err(self.error(format!("`{other}` is no option of a file"))),
            }
        }
        match in_full(&kind, "file sngfile dblfile") {
            "file" => self.column(&file, column.saturating_sub(1), usize::from(header), count),
            kind @ ("sngfile" | "dblfile") => Ok(self.packed(kind, &file)?.into_iter().take(count).collect()),
            other => Err(self.error(format!("`{other}` is no kind of file"))),
        }
    }

    fn path(&self, file: &str) -> Result<std::path::PathBuf, Error> {
        let folders = self.script.history.shape_folders.get(&key(self.shape)).into_iter().flatten();
        let mut paths = folders.rev().map(|folder| as_on_windows(&folder.join(file)));
        paths.find(|path| path.is_file()).ok_or_else(|| self.error(format!("there is no file {file}")))
    }

    pub fn column(
        &mut self,
        file: &str,
        column: usize,
        titles: usize,
        count: usize,
    ) -> Result<Vec<f64>, Error> {
        let text = self.allowance.text(&self.path(file)?)?;
        // Its commas would be decimal marks, and each number would lose its fraction.
        if text.contains(';') {
            return Err(self.error(format!("{file} has semicolons: save it with commas and decimal points")));
        }
        let rows = lines(&text).zip(1..).skip(titles).filter(|(row, _)| !row.trim().is_empty()).take(count);
        let number = |(row, line): (&str, usize)| {
            let cell = params(row, &self.script.raw.vars).nth(column);
            let wrong =
                || self.error(format!("line {line} of {file} has no number in column {}", column + 1));
            cell.and_then(|it| it.value.to_f64(None).ok()).ok_or_else(wrong)
        };
        rows.map(number).collect()
    }

    pub fn packed(&mut self, kind: &str, file: &str) -> Result<Vec<f64>, Error> {
        let path = self.path(file)?;
        let bytes = self.allowance.bytes(&path).map_err(|cause| self.error(cause))?;
        Ok(match kind {
            "sngfile" => bytes.as_chunks().0.iter().map(|&it| f32::from_le_bytes(it).into()).collect(),
            _ => bytes.as_chunks().0.iter().map(|&it| f64::from_le_bytes(it)).collect(),
        })
    }
}
