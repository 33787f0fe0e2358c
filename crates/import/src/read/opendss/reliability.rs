//! How often lines, transformers and reactors fail, worked out as `RelCalc` does.

use super::Reader;
use super::script::key;
use crate::Report;
use crate::network::{Branch, Duty, Hazard};
use powerio_dist::dss::RawObject;

/// The length that `switch=yes` sets.
const SWITCH_LENGTH: f64 = 0.001;

impl Reader<'_> {
    /// Only a `faultrate` that the script gives counts. OpenDSS's own is 0.1 for each unit of length, even a metre.
    pub(super) fn read_hazard(&mut self, object: &RawObject, branch: &Branch, report: &mut Report) {
        let script = self.script;
        if self.switching.switches.get(&key(object)).is_some_and(|it| it.duty == Duty::Manual) {
            self.network.fuses.push(branch.ends);
        }
        let Some(rate) = script.number(object, "faultrate") else {
            // `RelCalc` takes no rate from a code either.
            let code = object.get("linecode").and_then(|name| script.raw.find("linecode", &name.text));
            if let Some(code) = code.filter(|code| script.number(code, "faultrate") > Some(0.0)) {
                report.not_read(&script.place(code), "a line code's `faultrate`".into(), &key(object));
            }
            return;
        };
        let (length, lasting_percent, hours) = match object.class.as_str() {
            "line" => (self.length(object), 20.0, 3.0),
            "transformer" | "autotrans" => (1.0, 0.0, 0.0),
            _ => (1.0, 100.0, 3.0),
        };
        self.network.hazards.push(Hazard {
            ends: branch.ends,
            per_year: rate * length * script.number(object, "pctperm").unwrap_or(lasting_percent) / 100.0,
            repair_hours: Some(script.number(object, "repair").unwrap_or(hours)),
        });
    }

    /// In the line's own units.
    fn length(&self, line: &RawObject) -> f64 {
        let length = line.props.iter().rev().find_map(|property| match property.name.as_deref()? {
            "length" => property.value.to_f64(Some(&self.script.raw.vars)).ok(),
            "switch" => property.value.to_bool().then_some(SWITCH_LENGTH),
            _ => None,
        });
        length.unwrap_or(1.0)
    }
}
