//! OpenDSS scripts.

mod kron;
mod load;
mod script;

use crate::network::{
    Branch, Bus, Duty, Impedance, Load, Network, OPENDSS_AMPS, Rating, Regulation, SQRT_3, Supply, Switch,
    Transformer,
};
use crate::{Error, Place, Report};
use larkspur_grid::Phases;
use num_complex::Complex64;
use powerio_dist::dss::RawObject;
use powerio_dist::{DistLine, DistLineCode, DistTransformer, DistWinding};
use script::{Script, is_enabled};
use std::collections::HashMap;
use std::path::Path;

struct Reader<'a> {
    script: &'a Script,
    network: Network,
    /// By name, in lower case.
    buses: HashMap<String, usize>,
}

pub fn read(path: &Path, report: &mut Report) -> Result<Network, Error> {
    let script = Script::run(path, report)?;
    let file = Place::file(path);
    let name = script.raw.circuit_name.as_deref();
    let name = name.ok_or_else(|| file.error("there is no `New Circuit` here: name the master file"))?;
    let mut reader = Reader { script: &script, network: Network::new(name, &file), buses: HashMap::new() };
    for bus in script.circuit.buses() {
        let index = reader.bus(&bus.id);
        reader.network.buses[index].xy = bus.location.as_ref().map(|at| [at.x, at.y]);
    }
    reader.read_sources();
    reader.read_lines(report);
    reader.read_transformers();
    reader.read_series_devices(report);
    reader.read_controls(report);
    reader.read_loads(report);

    let units = ["generator", "pvsystem", "storage"].into_iter().flat_map(|class| script.raw.of_class(class));
    let kw = |unit| {
        ["pmpp", "kwrated", "kw"].into_iter().find_map(|name| reader.number(unit, name)).unwrap_or(0.0)
    };
    let generated_kw: Vec<f64> = units.map(kw).collect();
    report.generation(&generated_kw);
    Ok(reader.network)
}

fn phases_of(nodes: impl IntoIterator<Item = i32>) -> Phases {
    Phases(nodes.into_iter().filter(|node| (1..=3).contains(node)).fold(0, |set, node| set | 1 << (node - 1)))
}

fn phases_at(terminals: &[String]) -> Phases {
    phases_of(terminals.iter().filter_map(|node| node.parse().ok()))
}

impl Reader<'_> {
    fn bus(&mut self, name: &str) -> usize {
        let new = || self.network.add_bus(Bus { id: name.into(), ..Bus::default() });
        *self.buses.entry(name.to_lowercase()).or_insert_with(new)
    }

    fn number(&self, object: &RawObject, property: &str) -> Option<f64> {
        object.get(property)?.to_f64(Some(&self.script.raw.vars)).ok()
    }

    fn branch(&mut self, object: &RawObject, buses: [&str; 2], phases: Phases) -> Branch {
        let ends = buses.map(|name| self.bus(name));
        Branch {
            phases,
            closed: self.script.is_closed(object),
            ..Branch::new(&object.name, self.script.place(object), ends)
        }
    }

    fn read_sources(&mut self) {
        for source in self.script.raw.of_class("vsource").filter(|source| self.script.is_closed(source)) {
            let bus = self.bus(&source.get("bus1").map_or("sourcebus".into(), |bus| bus.to_bus_spec().name));
            let to_line = if self.number(source, "phases") == Some(1.0) { SQRT_3 } else { 1.0 };
            self.network.buses[bus].kv = Some(self.number(source, "basekv").unwrap_or(115.0) * to_line);
            let voltage_pu = self.number(source, "pu").unwrap_or(1.0);
            self.network.supplies.push(Supply { bus, voltage_pu, capacity_kw: None });
        }
    }

    fn read_lines(&mut self, report: &mut Report) {
        let circuit = &self.script.circuit;
        let codes: HashMap<_, _> = circuit.line_codes().iter().map(|code| (&code.name, code)).collect();
        let lines: HashMap<_, _> = circuit.lines().iter().map(|line| (&line.name, line)).collect();
        for object in self.script.raw.of_class("line") {
            let line = lines.get(&object.name).and_then(|&line| Some((line, *codes.get(&line.linecode)?)));
            let Some(mut branch) =
                line.map(|(line, code)| self.line(object, line, code)).or_else(|| self.bare(object, report))
            else {
                continue;
            };
            if object.get("switch").is_some_and(|flag| flag.to_bool()) {
                branch.switch = Switch::of(Duty::LoadBreak);
                // The flag itself sets a token impedance, which only keeps OpenDSS's matrix regular.
                branch.impedance = Impedance::Ohms(Complex64::ZERO);
            }
            self.network.branches.push(branch);
        }
    }

    fn line(&mut self, object: &RawObject, line: &DistLine, code: &DistLineCode) -> Branch {
        let phases = phases_at(&line.terminal_map_from);
        let conductors = code.n_conductors.min(phases.0.count_ones() as usize);
        let entry =
            |i: usize, j: usize| Complex64::new(code.r_series[i][j], code.x_series[i][j]) * line.length;
        let library =
            ["linecode", "geometry"].map(|class| self.script.raw.find(class, &object.get(class)?.text));
        let is_stated = library.into_iter().flatten().chain([object]).any(|it| it.get("normamps").is_some());
        let amps = line.extras.get("normamps").and_then(|amps| amps.as_f64());
        Branch {
            impedance: Impedance::of_line(conductors, entry),
            rating: amps.filter(|&amps| amps > 0.0 && (is_stated || amps != OPENDSS_AMPS)).map(Rating::Amps),
            ..self.branch(object, [&line.bus_from, &line.bus_to], phases)
        }
    }

    /// An object between two buses, from its script alone.
    fn bare(&mut self, object: &RawObject, report: &mut Report) -> Option<Branch> {
        let [from, to] = [object.get("bus1")?.to_bus_spec(), object.get("bus2")?.to_bus_spec()];
        if from.name.eq_ignore_ascii_case(&to.name) {
            return None;
        }
        let count = self.number(object, "phases").unwrap_or(3.0).clamp(1.0, 3.0) as usize;
        let phases = phases_of((0..count).map(|i| from.nodes.get(i).copied().unwrap_or(i as i32 + 1)));
        let mut branch = self.branch(object, [&from.name, &to.name], phases);
        match (self.number(object, "r"), self.number(object, "x")) {
            (None, None) => report.assume("These have no impedance:").about(&branch.place, &branch.id),
            (r, x) => {
                let own = Complex64::new(r.unwrap_or(0.0), x.unwrap_or(0.0));
                branch.impedance = Impedance::uncoupled(count, own);
            }
        }
        Some(branch)
    }

    fn read_series_devices(&mut self, report: &mut Report) {
        let mut shunts = 0;
        for object in self.script.raw.of_class("reactor").chain(self.script.raw.of_class("capacitor")) {
            match self.bare(object, report) {
                Some(branch) => self.network.branches.push(branch),
                None => shunts += 1,
            }
        }
        report.shunts(shunts);
    }

    fn read_transformers(&mut self) {
        let script = self.script;
        let controls = script.raw.of_class("regcontrol").filter(|control| script.is_closed(control));
        let controls: HashMap<_, _> =
            controls.filter_map(|it| Some((it.get("transformer")?.text.to_lowercase(), it))).collect();
        for unit in script.circuit.transformers() {
            let object =
                ["transformer", "autotrans"].into_iter().find_map(|class| script.raw.find(class, &unit.name));
            let (Some(object), [first, others @ ..]) = (object, unit.windings.as_slice()) else { continue };
            for (index, other) in others.iter().enumerate() {
                // Both halves of a centre-tapped winding end at one bus.
                if others[..index].iter().any(|earlier| earlier.bus == other.bus) {
                    continue;
                }
                let percent = Complex64::new(
                    first.r_pct + other.r_pct,
                    unit.xsc_pct.get(index).copied().unwrap_or(0.0),
                );
                let regulation = controls
                    .get(&unit.name.to_lowercase())
                    .map(|control| self.regulation(control, unit, other));
                let transformer =
                    Transformer { turns: first.v_ref / other.v_ref, tap: other.tap / first.tap, regulation };
                let branch = Branch {
                    impedance: Impedance::PerUnit(percent / 100.0 / (first.s_rating / 1e6)),
                    rating: Some(Rating::Kva(other.s_rating / 1e3)),
                    transformer: Some(transformer),
                    ..self.branch(object, [&first.bus, &other.bus], phases_at(&first.terminal_map))
                };
                self.network.branches.push(branch);
            }
        }
    }

    fn regulation(&self, control: &RawObject, unit: &DistTransformer, winding: &DistWinding) -> Regulation {
        let setting = |name, default| self.number(control, name).unwrap_or(default);
        let is_wye = unit.phases > 1 && winding.conn == powerio_dist::DistWindingConn::Wye;
        let sensed_volts = if is_wye { winding.v_ref / SQRT_3 } else { winding.v_ref };
        let ratio = setting("ptratio", 60.0);
        Regulation {
            target_pu: setting("vreg", 120.0) * ratio / sensed_volts,
            compensation_ohms: Complex64::new(setting("r", 0.0), setting("x", 0.0)) * ratio
                / setting("ctprim", 300.0),
            reversible: control.get("reversible").is_some_and(|flag| flag.to_bool()),
        }
    }

    /// A line that a protective device or a switch control works is a switch.
    fn read_controls(&mut self, report: &mut Report) {
        let script = self.script;
        let branches = self.network.branches.iter_mut().filter(|branch| branch.transformer.is_none());
        let mut lines: HashMap<_, _> =
            branches.map(|line| (format!("line.{}", line.id.to_lowercase()), line)).collect();
        let duties = [
            ("fuse", Duty::Manual),
            ("swtcontrol", Duty::LoadBreak),
            ("relay", Duty::FaultBreak),
            ("recloser", Duty::FaultBreak),
        ];
        for (class, duty) in duties {
            for control in script.raw.of_class(class) {
                let worked = control.get("switchedobj").or(control.get("monitoredobj"));
                let Some(line) = worked.and_then(|line| lines.get_mut(&line.text.to_lowercase())) else {
                    continue;
                };
                // `Open` or `Trip`, which may be shortened.
                let closed =
                    |name| control.get(name).map(|state| !state.text.starts_with(['o', 'O', 't', 'T']));
                if !is_enabled(control) {
                    // OpenDSS moves the line as it reads these, and a switch control's action only when it runs.
                    let action = closed("action").filter(|_| class != "swtcontrol");
                    line.closed = closed("state").or(action).unwrap_or(line.closed);
                    report
                        .leave_out("Disabled fuses, relays, reclosers and switch controls:")
                        .about(&script.place(control), format_args!("{class}.{}", control.name));
                    continue;
                }
                line.switch = Switch::of(duty);
                let present = closed("state").or(closed("action")).unwrap_or(line.closed);
                line.closed = closed("normal").unwrap_or(present);
                if present != line.closed {
                    report.not_in_normal_state(&line.place, &line.id, line.closed);
                }
            }
        }
    }

    fn read_loads(&mut self, report: &mut Report) {
        let script = self.script;
        let multiplier = load::option(&script.raw, "loadmult").unwrap_or(1.0);
        if multiplier != 1.0 {
            report.assume(&format!(
                "Loads that aren't fixed were multiplied by the script's loadmult, {multiplier}."
            ));
        }
        for load in script.circuit.loads() {
            let Some(object) = script.raw.find("load", &load.name) else { continue };
            let is_fixed = object.get("status").is_some_and(|status| status.text.starts_with(['f', 'F']));
            let power = load::power(object, load, &script.raw) * if is_fixed { 1.0 } else { multiplier };
            let place = script.place(object);
            if !script.is_closed(object) {
                report.out_of_service(&place, &load.name, power.re);
                continue;
            }
            let (bus, customers) =
                (self.bus(&load.bus), self.number(object, "numcust").unwrap_or(1.0) as u32);
            let balanced = self.number(object, "phases").is_none_or(|phases| phases >= 3.0);
            self.network.loads.push(Load { customers, balanced, ..Load::new(&load.name, place, bus, power) });
        }
    }
}
