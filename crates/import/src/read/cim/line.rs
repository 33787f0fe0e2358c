//! The impedances of lines, and the limits of any branch.

use super::rdf::Object;
use super::{Reader, ohms};
use crate::network::{Impedance, Rating};
use crate::{Error, Report};
use num_complex::Complex64;
use std::collections::HashMap;

const MOST_CONDUCTORS: usize = 12;

impl Reader<'_> {
    pub(super) fn read_line(&mut self, object: &Object, report: &mut Report) -> Result<(), Error> {
        let mut line = self.branch(object, "ACLineSegmentPhase", "phase", report)?;
        let mut wires =
            self.graph.parts(object, "ACLineSegmentPhase").map(|wire| wire.choice("phase")).peekable();
        if wires.peek().is_some() && wires.all(|phase| phase == Some("N")) || self.is_on_neutral(object) {
            report.neutral(&line.place, &line.id);
            return Ok(());
        }
        let phases = line.phases.0.count_ones() as usize;
        let own = object.text("r").or(object.text("x")).is_some().then_some(ohms(object)?);
        let codes = ["PerLengthImpedance", "PhaseImpedance", "SequenceImpedance"];
        let code = codes.into_iter().find_map(|field| self.graph.follow(object, field));
        let by_code = match code.zip(object.number("length")?) {
            Some((code, length)) if code.class == "PerLengthPhaseImpedance" => {
                self.by_matrix(code, phases, length)?
            }
            Some((code, length)) => code
                .text("r")
                .or(code.text("x"))
                .is_some()
                .then_some(Impedance::uncoupled(phases, ohms(code)? * length)),
            None => None,
        };
        match by_code.or(own.map(|own| Impedance::uncoupled(phases, own))) {
            Some(impedance) => line.impedance = impedance,
            None => report.no_impedance(&line.place, &line.id),
        }
        line.charging_siemens = self.charging_siemens(object, code)?;
        self.network.branches.push(line);
        Ok(())
    }

    /// The greater of a line's own and its code's.
    fn charging_siemens(&self, line: &Object, code: Option<&Object>) -> Result<f64, Error> {
        let mut per_length = 0.0;
        if let Some(code) = code {
            per_length = code.number("bch")?.unwrap_or(0.0);
            for entry in self.graph.parts(code, "PhaseImpedanceData") {
                // Those between phases are negative, and add to what a balanced voltage draws.
                per_length += entry.number("b")?.unwrap_or(0.0).abs() / 3.0;
            }
        }
        Ok(line.number("bch")?.unwrap_or(0.0).max(per_length * line.number("length")?.unwrap_or(0.0)))
    }

    fn by_matrix(&self, code: &Object, phases: usize, length: f64) -> Result<Option<Impedance>, Error> {
        let entries: Vec<&Object> = self.graph.parts(code, "PhaseImpedanceData").collect();
        let stated = code.number("conductorCount")?.map(|count| count as usize);
        let size = stated.unwrap_or((2 * entries.len()).isqrt()).min(MOST_CONDUCTORS);
        // Before CIM 17, entries are numbered down each column of the lower triangle in turn.
        let triangle: Vec<[usize; 2]> =
            (1..=size).flat_map(|column| (column..=size).map(move |row| [row, column])).collect();
        let mut matrix: HashMap<[usize; 2], Complex64> = HashMap::new();
        for entry in entries {
            let numbered = entry
                .number("sequenceNumber")?
                .and_then(|number| triangle.get((number as usize).checked_sub(1)?));
            let at = entry
                .number("row")?
                .zip(entry.number("column")?)
                .map(|(i, j)| [i.max(j) as usize, i.min(j) as usize]);
            let missing = || entry.place.error(format!("{} has no place in its matrix", entry.name()));
            matrix.insert(at.or(numbered.copied()).ok_or_else(missing)?, ohms(entry)? * length);
        }
        let conductors = if phases == 0 { size } else { phases.min(size) };
        let entry =
            |i: usize, j: usize| matrix.get(&[i.max(j) + 1, i.min(j) + 1]).copied().unwrap_or_default();
        let is_whole = size > 0 && (1..=conductors).all(|i| matrix.contains_key(&[i, i]));
        Ok(is_whole.then(|| Impedance::of_line(conductors, entry)))
    }

    /// Those of the equipment, and those at these terminals.
    pub(super) fn limits(&self, object: &Object, terminals: &[&Object]) -> Result<Vec<Rating>, Error> {
        let graph = self.graph;
        let holders = terminals.iter().copied().chain([object]);
        let sets = holders.flat_map(|it| graph.related(it, "OperationalLimitSet", "OperationalLimitSet"));
        let mut limits = vec![];
        for rated in self.datasheets(object).into_iter().chain([object]) {
            limits.extend(rated.number("ratedCurrent")?.filter(|&amps| amps > 0.0).map(Rating::Amps));
        }
        for limit in sets.flat_map(|set| graph.referrers(set)) {
            let rating: fn(f64, f64) -> Rating = match limit.class.as_str() {
                "CurrentLimit" => |amps, _| Rating::Amps(amps),
                "ApparentPowerLimit" => |power, scale| Rating::Kva(power * scale),
                "ActivePowerLimit" => |power, scale| Rating::Kw(power * scale),
                _ => continue,
            };
            for field in ["normalValue", "value"] {
                let value = limit.number(field)?.filter(|&value| value > 0.0);
                limits.extend(value.map(|value| rating(value, self.kw_per_unit())));
            }
        }
        Ok(limits)
    }

    /// The catalogue entries of the equipment, and of the wires of its phases.
    fn datasheets<'a>(&'a self, object: &'a Object) -> Vec<&'a Object> {
        let graph = self.graph;
        let wires =
            graph.parts(object, "ACLineSegmentPhase").filter(|wire| wire.choice("phase") != Some("N"));
        let mut sheets = vec![];
        for holder in wires.chain([object]) {
            sheets.extend(
                ["AssetDatasheet", "WireInfo"].iter().filter_map(|field| graph.follow(holder, field)),
            );
            let assets = graph.related(holder, "Assets", "Asset");
            sheets.extend(assets.into_iter().filter_map(|asset| graph.follow(asset, "AssetInfo")));
        }
        sheets
    }
}
