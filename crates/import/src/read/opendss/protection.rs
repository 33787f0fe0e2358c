//! What a relay or a recloser trips on, and when it closes again. Its settings overwrite one another, so they are
//! replayed.

use super::script::{Script, key};
use super::statements::in_full;
use crate::{Error, Report};
use powerio_dist::dss::RawObject;

/// With the earlier ones that a short name would mean.
const SETTINGS: &str = "switchedobj switchedterm type reset shots recloseintervals";
const DEFAULT_SECONDS: [f64; 3] = [0.5, 2.0, 2.0];

/// The kinds that any fault beyond them trips are `current`, `distance` and `td21`. An unknown kind is `current`.
fn trips_on_faults(kind: &str) -> bool {
    let others = ["v", "r", "g", "46", "47", "do"];
    !others.iter().any(|start| kind.trim().to_lowercase().starts_with(start))
}

/// None if fault current doesn't trip it.
pub fn dead_times_ms(
    device: &RawObject,
    script: &Script,
    report: &mut Report,
) -> Result<Option<Vec<f64>>, Error> {
    let (place, vars) = (script.place(device), Some(&script.raw.vars));
    let (mut stated, mut shots, mut trips) = (None, DEFAULT_SECONDS.len() + 1, true);
    for property in &device.props {
        let (written, value) = (property.name.as_deref().unwrap_or("?").to_lowercase(), &property.value);
        let wrong =
            |_| place.error(format!("`{written}` of {} must be numbers, not {:?}", key(device), value.text));
        match in_full(&written, SETTINGS) {
            "type" if device.class == "relay" => {
                (stated, shots, trips) = (None, DEFAULT_SECONDS.len() + 1, trips_on_faults(&value.text));
            }
            "shots" => shots = value.to_f64(vars).map_err(wrong)?.round().max(1.0) as usize,
            "recloseintervals" => {
                let is_none = value.text.trim().eq_ignore_ascii_case("none");
                let seconds = if is_none { vec![] } else { value.to_vector(vars).map_err(wrong)? };
                (shots, stated) = (seconds.len() + 1, Some(seconds));
            }
            _ => {}
        }
    }
    if !trips {
        report
            .assume("These relays don't trip on every fault, and make no recloser:")
            .about(&place, key(device));
        return Ok(None);
    }
    if stated.is_none() && shots > 1 {
        report
            .assume("These give no dead times, and have OpenDSS's own, from 0.5, 2 and 2 s. Check them against the relay:")
            .about(&place, key(device));
    }
    let seconds = stated.as_deref().unwrap_or(&DEFAULT_SECONDS).get(..shots - 1).ok_or_else(|| {
        place.error(format!("{} has {shots} shots, and needs {} `RecloseIntervals`", key(device), shots - 1))
    })?;
    Ok(Some(seconds.iter().map(|seconds| (seconds * 1e3).round().max(1.0)).collect()))
}
