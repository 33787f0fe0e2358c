//! Each amount that a load, a generator or a store can draw: as it was saved, within its limits, and by its profiles.

use super::power_kva;
use super::tables::{Row, Tables, numbers, unwrapped, wholes};
use crate::Error;
use crate::demand::{at_nameplate, span, with_each_kvar};
use crate::network::ABSURD_KW;
use num_complex::Complex64;
use serde_json::Value;
use std::collections::HashMap;

const COLUMNS: [&str; 3] = ["p_mw", "q_mvar", "scaling"];
const TABLES: [&str; 4] = ["load", "sgen", "gen", "storage"];

/// For each table, row and column that a `ConstControl` writes: the least and the most that it writes.
pub struct Profiles(HashMap<(String, i64, String), Vec<f64>>);

/// Whether a controller's row is one whose effect [`Profiles`] holds.
pub fn is_profile(row: &Row) -> bool {
    row.object().is_some_and(|(class, settings)| {
        class == "ConstControl"
            && TABLES.iter().any(|&table| settings["element"] == table)
            && COLUMNS.iter().any(|&column| settings["variable"] == column)
    })
}

/// Refuses a profile that can raise a load in a way that [`Profiles`] doesn't hold.
fn check_is_held(row: &Row) -> Result<(), Error> {
    let Some((class, settings)) = row.object() else { return Ok(()) };
    let [table, column] = ["element", "variable"].map(|it| settings[it].as_str().unwrap_or_default());
    let raises_load =
        table == "asymmetric_load" || (["load", "storage"].contains(&table) && column == "in_service");
    if class == "ConstControl" && raises_load && !settings["data_source"].is_null() {
        return Err(row.place.error(format!(
            "a profile of {table}'s `{column}` can't be read: save that {table} at its peak, and take this controller out of service"
        )));
    }
    Ok(())
}

/// The states in which a unit gives all that it can, however a study of peak load has turned it down. `unscaled` is what
/// it draws at a `scaling` of 1.
pub fn at_full_output(row: &Row, unscaled: Complex64) -> Vec<Complex64> {
    let stated_kw = |column, sign: f64| {
        row.optional(column).map(|mw| mw * 1e3 * sign).filter(|&kw| kw > 0.0 && kw < ABSURD_KW)
    };
    let (most_kw, nameplate_kva) = (stated_kw("max_p_mw", 1.0), stated_kw("sn_mva", 1.0));
    let (giving, limits_kw) = if &*row.table == "storage" {
        // A store can give what it can take.
        let giving = Complex64::new(-unscaled.re.abs(), unscaled.im);
        (giving, [most_kw, stated_kw("min_p_mw", -1.0).or(nameplate_kva)])
    } else if unscaled.re > 0.0 {
        // The nameplate of a pump is no generation.
        (Complex64::ZERO, [most_kw, None])
    } else {
        (unscaled, [most_kw.or(nameplate_kva), None])
    };
    limits_kw.into_iter().flatten().flat_map(|kw| at_nameplate(giving, kw)).chain([giving]).collect()
}

impl Profiles {
    pub fn read(tables: &Tables) -> Result<Profiles, Error> {
        let mut written: HashMap<_, Vec<f64>> = HashMap::new();
        for row in tables.rows("controller").iter().filter(|row| row.is("in_service")) {
            if !is_profile(row) {
                check_is_held(row)?;
                continue;
            }
            let Some((_, settings)) = row.object().filter(|(_, it)| !it["data_source"].is_null()) else {
                continue;
            };
            let unreadable = || {
                row.place.error("the peak of this profile is unknown: save it as a DFData of numbers, or take it out of service")
            };
            let frame = unwrapped(&unwrapped(&settings["data_source"])["df"]);
            let (columns, points) =
                frame["columns"].as_array().zip(frame["data"].as_array()).ok_or_else(unreadable)?;
            let names = unwrapped(&settings["profile_name"]);
            // A series keeps its items under `data`.
            let names = match names.get("data").cloned().unwrap_or(names) {
                Value::Array(names) => names.iter().map(unwrapped).collect(),
                name => vec![name],
            };
            let scale = &settings["scale_factor"];
            let scales = if scale.is_null() { vec![1.0] } else { numbers(scale) };
            let indexes = wholes(&settings["element_index"]);
            let fits = |count| count == 1 || count == indexes.len();
            let drives_nothing = unwrapped(&settings["element_index"]).as_array().is_some_and(Vec::is_empty);
            if !drives_nothing && (indexes.is_empty() || !fits(names.len()) || !fits(scales.len())) {
                return Err(row.place.error(
                    "it isn't clear which rows this profile is for: give element_index, profile_name and scale_factor as lists of one length",
                ));
            }
            let [table, column] = ["element", "variable"].map(|it| settings[it].as_str().unwrap_or_default());
            for ((index, name), scale) in
                indexes.into_iter().zip(names.iter().cycle()).zip(scales.iter().cycle())
            {
                let at = columns.iter().position(|it| it == name).ok_or_else(unreadable)?;
                let values = points.iter().filter_map(|point| point[at].as_f64()).map(|value| value * scale);
                let extremes = span(values).ok_or_else(unreadable)?;
                written.entry((table.into(), index, column.into())).or_default().extend(extremes);
            }
        }
        Ok(Profiles(written))
    }

    /// kW and kvar, in the row's own sign. The first is as it was saved.
    pub fn states(&self, row: &Row) -> Result<Vec<Complex64>, Error> {
        let mut states = vec![power_kva(row)?];
        if !TABLES.contains(&&*row.table) {
            return Ok(states);
        }
        let [mws, mvars, scalings] = COLUMNS.map(|column| {
            let saved = row.optional(column).unwrap_or(if column == "scaling" { 1.0 } else { 0.0 });
            let written = self.0.get(&(row.table.to_string(), row.index, column.into()));
            span(written.into_iter().flatten().copied().chain([saved])).unwrap_or([saved; 2])
        });
        for scaling in scalings {
            states.extend(
                mws.into_iter().flat_map(|mw| mvars.map(|mvar| Complex64::new(mw, mvar) * 1e3 * scaling)),
            );
        }
        // A store's limits are its ratings. The others' count once an optimal flow may use them.
        if row.says("controllable") || &*row.table == "storage" {
            let limits_kw =
                ["min_p_mw", "max_p_mw"].into_iter().filter_map(|it| Some(row.optional(it)? * 1e3));
            let kvar = states[0].im;
            states.extend(limits_kw.filter(|kw| kw.abs() < ABSURD_KW).map(|kw| Complex64::new(kw, kvar)));
        }
        if row.says("controllable") && &*row.table == "load" {
            let limits_kvar = ["min_q_mvar", "max_q_mvar"].map(|it| Some(row.optional(it)? * 1e3));
            states.extend(with_each_kvar(&states, limits_kvar));
        }
        Ok(states)
    }
}
