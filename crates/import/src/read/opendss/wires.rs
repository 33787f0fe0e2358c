//! The wires of a line. OpenDSS rates it by the first alone.

use super::script::Script;
use crate::read::lists;
use powerio_dist::dss::RawObject;
use std::collections::HashMap;

/// The properties that name wires.
pub const WIRES: &str = "wire wires cncable cncables tscable tscables";
/// What OpenDSS takes a wire's `emergamps` to be, as a multiple of its `normamps`.
const EMERGENCY: f64 = 1.5;

/// The wires and cables of this name.
pub fn named<'a>(script: &'a Script, name: &str) -> impl Iterator<Item = &'a RawObject> {
    ["wiredata", "cndata", "tsdata"].into_iter().filter_map(move |class| script.raw.find(class, name))
}

/// The least ampacity of these conductors' wires. None if the line or its geometry has its own in their place.
pub fn weakest_amps(script: &Script, line: &RawObject, conductors: &[usize]) -> Option<f64> {
    let raw = &script.raw;
    // Each of these replaces the rating that the line had.
    let choice = line.props.iter().rfind(|it| {
        it.name.as_deref().is_some_and(|name| lists("normamps linecode geometry", name) || lists(WIRES, name))
    })?;
    let holder = match choice.name.as_deref()? {
        "normamps" | "linecode" => return None,
        "geometry" => {
            raw.find("linegeometry", &choice.value.text).filter(|it| it.get("normamps").is_none())?
        }
        _ => line,
    };
    let wires = by_conductor(script, holder);
    let used = conductors.iter().filter_map(|it| wires.get(it)).flat_map(|name| named(script, name));
    let amps =
        |wire| script.number(wire, "normamps").or(script.number(wire, "emergamps").map(|it| it / EMERGENCY));
    used.filter_map(amps).filter(|&amps| amps > 0.0).reduce(f64::min)
}

/// The name of each conductor's wire, from 0.
fn by_conductor(script: &Script, holder: &RawObject) -> HashMap<usize, String> {
    let (mut wires, mut active, mut cables) = (HashMap::new(), 0, 0);
    for property in &holder.props {
        let names = || property.value.to_string_list(Some(&script.raw.vars));
        let first = match property.name.as_deref().unwrap_or_default() {
            "cond" => {
                active =
                    property.value.to_f64(Some(&script.raw.vars)).map_or(active, |it| (it - 1.0) as usize);
                continue;
            }
            "wire" | "cncable" | "tscable" => active,
            // After cables, these are the neutrals.
            "wires" => cables,
            "cncables" | "tscables" => {
                cables = names().len();
                0
            }
            _ => continue,
        };
        wires.extend((first..usize::MAX).zip(names()));
    }
    wires
}
