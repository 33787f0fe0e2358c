//! Networks saved by `pandapower.to_json`.

use crate::network::{Branch, Bus, Duty, Impedance, Load, Network, Rating, Supply, Switch, Transformer};
use crate::{Error, Place, Report};
use num_complex::Complex64;
use serde::Deserialize;
use serde_json::Value;
use std::collections::HashMap;
use std::path::Path;

/// Tables that carry power between buses in ways that a grid can't hold.
const UNUSABLE: [&str; 5] = ["impedance", "tcsc", "dcline", "vsc", "line_dc"];

/// A pandas table in its `split` layout.
#[derive(Default, Deserialize)]
struct Frame {
    columns: Vec<String>,
    index: Vec<i64>,
    data: Vec<Vec<Value>>,
}

struct Row {
    table: &'static str,
    index: i64,
    place: Place,
    cells: HashMap<String, Value>,
}

impl Row {
    fn optional(&self, column: &str) -> Option<f64> {
        self.cells.get(column)?.as_f64()
    }

    fn number(&self, column: &str) -> Result<f64, Error> {
        self.optional(column).ok_or_else(|| self.place.error(format!("`{column}` must be a number")))
    }

    fn factor(&self, column: &str) -> f64 {
        self.optional(column).unwrap_or(1.0)
    }

    fn text(&self, column: &str) -> &str {
        self.cells.get(column).and_then(Value::as_str).unwrap_or_default()
    }

    /// Flags are true unless they say otherwise.
    fn is(&self, column: &str) -> bool {
        self.cells.get(column) != Some(&Value::Bool(false)) && self.optional(column) != Some(0.0)
    }

    fn id(&self) -> String {
        match self.cells.get("name") {
            Some(Value::String(name)) if !name.trim().is_empty() => name.trim().into(),
            _ => format!("{} {}", self.table, self.index),
        }
    }

    fn xy(&self) -> Option<[f64; 2]> {
        let geo: Value = serde_json::from_str(self.text("geo")).ok()?;
        Some([geo["coordinates"][0].as_f64()?, geo["coordinates"][1].as_f64()?])
    }
}

struct Reader {
    tables: Value,
    network: Network,
    /// Each bus by its index, and whether it is in service.
    buses: HashMap<i64, (usize, bool)>,
    /// The branches that a switch's `et` and `element` may refer to.
    elements: HashMap<(&'static str, i64), Vec<usize>>,
}

pub fn read(path: &Path, report: &mut Report) -> Result<Network, Error> {
    let file = Place::file(path);
    let mut saved: Value = serde_json::from_str(&super::text(path)?).map_err(|error| file.error(error))?;
    if saved["_class"] != "pandapowerNet" {
        return Err(file.error("this JSON was not written by pandapower.to_json"));
    }
    let tables = match saved["_object"].take() {
        Value::String(inner) => serde_json::from_str(&inner).map_err(|error| file.error(error))?,
        tables => tables,
    };
    let network = Network::new(&super::stem(path), &file);
    let mut reader = Reader { tables, network, buses: HashMap::new(), elements: HashMap::new() };
    reader.read_buses()?;
    reader.read_lines()?;
    reader.read_transformers()?;
    reader.read_switches(report)?;
    reader.read_loads(report)?;
    reader.read_generation(report)?;
    for table in UNUSABLE {
        for row in reader.in_service(table)? {
            report.leave_out("Equipment of a kind that can't be imported:").about(&row.place, row.id());
        }
    }
    Ok(reader.network)
}

impl Reader {
    fn rows(&self, table: &'static str) -> Result<Vec<Row>, Error> {
        let file = &self.network.place;
        let frame: Frame = match &self.tables[table]["_object"] {
            Value::Null => Ok(Frame::default()),
            Value::String(text) => serde_json::from_str(text),
            inline => Frame::deserialize(inline),
        }
        .map_err(|error| file.error(format!("the `{table}` table can't be read: {error}")))?;
        if frame.index.len() != frame.data.len() {
            return Err(file.error(format!("the `{table}` table's index and data differ in length")));
        }
        let row = |(index, cells): (i64, Vec<Value>)| {
            let cells = frame.columns.iter().cloned().zip(cells).collect();
            Row { table, index, place: file.row(table, index), cells }
        };
        Ok(frame.index.into_iter().zip(frame.data).map(row).collect())
    }

    fn in_service(&self, table: &'static str) -> Result<Vec<Row>, Error> {
        Ok(self.rows(table)?.into_iter().filter(|row| row.is("in_service")).collect())
    }

    fn bus(&self, row: &Row, column: &str) -> Result<(usize, bool), Error> {
        let index = row.number(column)? as i64;
        self.buses.get(&index).copied().ok_or_else(|| row.place.error(format!("there is no bus {index}")))
    }

    fn branch(&self, row: &Row, columns: [&str; 2]) -> Result<Branch, Error> {
        let [(from, from_live), (to, to_live)] = [self.bus(row, columns[0])?, self.bus(row, columns[1])?];
        let closed = row.is("in_service") && row.is("closed") && from_live && to_live;
        Ok(Branch { closed, ..Branch::new(row.id(), row.place.clone(), [from, to]) })
    }

    fn add_element(&mut self, kind: &'static str, row: &Row, branch: Branch) {
        self.elements.entry((kind, row.index)).or_default().push(self.network.branches.len());
        self.network.branches.push(branch);
    }

    fn read_buses(&mut self) -> Result<(), Error> {
        for row in self.rows("bus")? {
            let bus = Bus { id: row.id(), kv: Some(row.number("vn_kv")?), xy: row.xy(), ..Bus::default() };
            self.buses.insert(row.index, (self.network.add_bus(bus), row.is("in_service")));
        }
        Ok(())
    }

    fn read_lines(&mut self) -> Result<(), Error> {
        for row in self.rows("line")? {
            let per_km = Complex64::new(row.number("r_ohm_per_km")?, row.number("x_ohm_per_km")?);
            let amps = |ka: f64| Rating::Amps(ka * 1e3 * row.factor("df") * row.factor("parallel"));
            let line = Branch {
                impedance: Impedance::Ohms(per_km * row.number("length_km")? / row.factor("parallel")),
                rating: row.optional("max_i_ka").filter(|&ka| ka > 0.0).map(amps),
                ..self.branch(&row, ["from_bus", "to_bus"])?
            };
            self.add_element("l", &row, line);
        }
        Ok(())
    }

    fn read_transformers(&mut self) -> Result<(), Error> {
        for row in self.rows("trafo")? {
            let branch = self.winding(&row, "lv", ["sn_mva", "vk_percent", "vkr_percent"])?;
            self.add_element("t", &row, branch);
        }
        for row in self.rows("trafo3w")? {
            // pandapower names the short-circuit voltage from high to medium `hv`, and from high to low `lv`.
            let medium = self.winding(&row, "mv", ["sn_mv_mva", "vk_hv_percent", "vkr_hv_percent"])?;
            let low = self.winding(&row, "lv", ["sn_lv_mva", "vk_lv_percent", "vkr_lv_percent"])?;
            [medium, low].into_iter().for_each(|branch| self.add_element("t3", &row, branch));
        }
        Ok(())
    }

    fn winding(&self, row: &Row, side: &str, [mva, vk, vkr]: [&str; 3]) -> Result<Branch, Error> {
        let mva = row.number(mva)? * row.factor("parallel");
        let (z, r) = (row.number(vk)? / 100.0, row.number(vkr)? / 100.0);
        let steps = row
            .optional("tap_pos")
            .zip(row.optional("tap_neutral"))
            .map_or(0.0, |(at, neutral)| at - neutral);
        let raised = 1.0 + steps * row.optional("tap_step_percent").unwrap_or(0.0) / 100.0;
        let tap = match row.text("tap_side") {
            // From version 3, a tap changer with no type does nothing.
            _ if row.cells.get("tap_changer_type").is_some_and(Value::is_null) => 1.0,
            "hv" => 1.0 / raised,
            tapped if tapped == side => raised,
            _ => 1.0,
        };
        let turns = row.number("vn_hv_kv")? / row.number(&format!("vn_{side}_kv"))?;
        Ok(Branch {
            impedance: Impedance::PerUnit(Complex64::new(r, (z * z - r * r).max(0.0).sqrt()) / mva),
            rating: Some(Rating::Kva(mva * 1e3 * row.factor("df"))),
            transformer: Some(Transformer { turns, tap, regulation: None }),
            ..self.branch(row, ["hv_bus", &format!("{side}_bus")])?
        })
    }

    fn read_switches(&mut self, report: &mut Report) -> Result<(), Error> {
        let rows = self.rows("switch")?;
        if rows.is_empty() {
            report
                .assume("The model has no switches, so every line is one, and one out of service is a tie.");
            let lines = self.network.branches.iter_mut().filter(|branch| branch.transformer.is_none());
            lines.for_each(|line| line.switch = Switch::of(Duty::LoadBreak));
        }
        for row in rows {
            let branch = match row.text("et") {
                "b" => self.branch(&row, ["bus", "element"])?,
                _ => self.cut_in(&row)?,
            };
            let duty = match row.text("type") {
                "CB" => Duty::FaultBreak,
                "DS" => Duty::Manual,
                _ => Duty::LoadBreak,
            };
            let rating = row.optional("in_ka").filter(|&ka| ka > 0.0).map(|ka| Rating::Amps(ka * 1e3));
            self.network.branches.push(Branch { switch: Switch::of(duty), rating, ..branch });
        }
        Ok(())
    }

    /// Makes room for a switch between its bus and its line or transformer.
    fn cut_in(&mut self, row: &Row) -> Result<Branch, Error> {
        let (bus, _) = self.bus(row, "bus")?;
        let (kind, element) = (row.text("et"), row.number("element")? as i64);
        let kind = ["l", "t", "t3"].into_iter().find(|&known| known == kind).unwrap_or_default();
        let point = self.network.add_bus(Bus { auxiliary: true, ..self.network.buses[bus].clone() });
        let mut found = false;
        for &index in self.elements.get(&(kind, element)).into_iter().flatten() {
            let branch = &mut self.network.branches[index];
            if let Some(end) = branch.ends.iter_mut().find(|end| **end == bus) {
                *end = point;
                self.network.buses[point].id.clone_from(&branch.id);
                found = true;
            }
        }
        if !found {
            return Err(row.place.error(format!(
                "element {element} doesn't end at this switch's bus, or has another switch there"
            )));
        }
        Ok(Branch { closed: row.is("closed"), ..Branch::new(row.id(), row.place.clone(), [bus, point]) })
    }

    fn read_loads(&mut self, report: &mut Report) -> Result<(), Error> {
        for table in ["load", "asymmetric_load", "motor", "ward", "xward"] {
            for row in self.rows(table)? {
                let power = drawn_mva(&row)? * 1e3 * row.factor("scaling");
                let (bus, _) = self.bus(&row, "bus")?;
                if row.is("in_service") {
                    let balanced = table != "asymmetric_load";
                    self.network.loads.push(Load { balanced, ..Load::new(row.id(), row.place, bus, power) });
                } else {
                    report.out_of_service(&row.place, &row.id(), power.re);
                }
            }
        }
        report.shunts(self.in_service("shunt")?.len());
        Ok(())
    }

    fn read_generation(&mut self, report: &mut Report) -> Result<(), Error> {
        let mut generated_kw = vec![];
        for table in ["ext_grid", "gen", "sgen", "asymmetric_sgen", "storage"] {
            for row in self.in_service(table)? {
                if table == "ext_grid" || row.cells.get("slack") == Some(&Value::Bool(true)) {
                    let (bus, _) = self.bus(&row, "bus")?;
                    self.network.supplies.push(Supply {
                        bus,
                        voltage_pu: row.factor("vm_pu"),
                        capacity_kw: None,
                    });
                } else {
                    generated_kw.push(row.optional("p_mw").unwrap_or(0.0).abs() * 1e3);
                }
            }
        }
        report.generation(&generated_kw);
        Ok(())
    }
}

fn drawn_mva(row: &Row) -> Result<Complex64, Error> {
    let power = |p: &str, q: &str| Ok(Complex64::new(row.number(p)?, row.optional(q).unwrap_or(0.0)));
    match row.table {
        "asymmetric_load" => {
            ["a", "b", "c"].iter().map(|x| power(&format!("p_{x}_mw"), &format!("q_{x}_mvar"))).sum()
        }
        "ward" | "xward" => Ok(power("ps_mw", "qs_mvar")? + power("pz_mw", "qz_mvar")?),
        "motor" => {
            let mw = row.number("pn_mech_mw")? * row.number("loading_percent")?
                / row.number("efficiency_percent")?;
            Ok(Complex64::new(mw, mw * row.number("cos_phi")?.acos().tan()))
        }
        _ => power("p_mw", "q_mvar"),
    }
}
