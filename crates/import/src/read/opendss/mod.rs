//! OpenDSS scripts.

mod batch;
mod generation;
mod growth;
mod history;
mod impedance;
mod inverter;
mod known;
mod kron;
mod load;
mod protection;
mod reliability;
mod script;
mod settings;
mod shape;
mod shunt;
mod statements;
mod switching;
mod transformer;
mod variables;
mod wires;
mod wiring;

use super::files::Allowance;
use super::lists;
use crate::network::{
    Branch, Bus, Duty, Impedance, Matrix, Network, OPENDSS_AMPS, Rating, SQRT_3, Supply, Switch, level,
};
use crate::{Error, Place, Report};
use larkspur_grid::Phases;
use num_complex::Complex64;
use powerio_dist::dss::RawObject;
use powerio_dist::{DistLine, DistLineCode};
use script::{Script, key};
use settings::Settings;
use shape::Shapes;
use std::collections::{HashMap, HashSet};
use std::path::Path;
use switching::Switching;
use wires::WIRES;

/// `switch=yes` sets a token impedance below this, which only keeps OpenDSS's matrix regular.
const TOKEN_OHMS: f64 = 0.005;

struct Reader<'a> {
    script: &'a Script,
    switching: Switching,
    shapes: Shapes,
    network: Network,
    /// By name, in lower case.
    buses: HashMap<String, usize>,
}

pub fn read(path: &Path, allowance: &mut Allowance, report: &mut Report) -> Result<Network, Error> {
    let script = Script::run(path, allowance, report)?;
    script.raw.objects.iter().try_for_each(|object| known::audit(&script, object, report))?;
    impedance::check_frequencies(&script)?;
    let file = Place::file(path);
    let name = script.raw.circuit_name.as_deref();
    let name = name.ok_or_else(|| file.error("there is no `New Circuit` here: name the master file"))?;
    let levels_kv = script.history.options.voltage_bases_kv.clone();
    let network =
        Network { levels_kv, may_hold_default_amps: true, has_coupling: true, ..Network::new(name, &file) };
    let mut reader = Reader {
        script: &script,
        switching: Switching::read(&script, report)?,
        shapes: Shapes::read(&script)?,
        network,
        buses: HashMap::new(),
    };
    for bus in script.circuit.buses() {
        let index = reader.bus(&bus.id);
        reader.network.buses[index].xy = bus.location.as_ref().map(|at| [at.x, at.y]);
    }
    reader.read_sources(report);
    reader.read_lines(report);
    reader.read_transformers(report)?;
    reader.read_faults();
    reader.read_loads(report)?;
    reader.read_generation(report)?;
    reader.read_series_devices(report);
    Ok(reader.network)
}

fn phases_of(nodes: impl IntoIterator<Item = i32>) -> Phases {
    Phases(
        nodes.into_iter().filter(|&node| wiring::is_phase(node)).fold(0, |set, node| set | 1 << (node - 1)),
    )
}

fn nodes_at(terminals: &[String]) -> Vec<i32> {
    terminals.iter().map(|node| node.parse().unwrap_or(0)).collect()
}

impl Reader<'_> {
    fn bus(&mut self, name: &str) -> usize {
        let new = || self.network.add_bus(Bus { id: name.into(), ..Bus::default() });
        *self.buses.entry(name.to_lowercase()).or_insert_with(new)
    }

    fn is_closed(&self, object: &RawObject) -> bool {
        !self.switching.open.contains(&key(object))
    }

    /// Of an object's conductors, each given by its node, those that carry a phase and are closed.
    fn live_conductors(&self, object: &RawObject, nodes: &[i32]) -> Vec<usize> {
        let open = self.switching.open_poles.get(&key(object));
        let is_open = |index: usize| open.is_some_and(|poles| poles.contains(&(index + 1)));
        (0..nodes.len()).filter(|&index| wiring::is_phase(nodes[index]) && !is_open(index)).collect()
    }

    fn branch(&mut self, object: &RawObject, buses: [&str; 2], nodes: &[i32]) -> Branch {
        let (ends, key) = (buses.map(|name| self.bus(name)), key(object));
        Branch {
            key: object.class.clone(),
            phases: phases_of(self.live_conductors(object, nodes).into_iter().map(|index| nodes[index])),
            ratings: self.switching.amps.get(&key).into_iter().flatten().copied().map(Rating::Amps).collect(),
            reclose_ms: self.switching.reclose_ms.get(&key).cloned().unwrap_or_default(),
            closed: self.is_closed(object),
            available: self.is_closed(object) || self.script.is_enabled(object),
            ..Branch::new(&object.name, self.script.place(object), ends)
        }
    }

    fn read_sources(&mut self, report: &mut Report) {
        let script = self.script;
        for source in script.raw.of_class("vsource") {
            let bus = self.bus(&source.get("bus1").map_or("sourcebus".into(), |bus| bus.to_bus_spec().name));
            if !self.is_closed(source) {
                report.dead_supply(&script.place(source), &source.name);
                continue;
            }
            let to_line = if script.number(source, "phases") == Some(1.0) { SQRT_3 } else { 1.0 };
            let kv = script.number(source, "basekv").unwrap_or(115.0) * to_line;
            // `pu` is of the source's own `basekv`, which need not be the nominal voltage.
            let nominal_kv = level(kv, &self.network.levels_kv);
            self.network.buses[bus].kv = Some(nominal_kv);
            let set_pu = script.number(source, "pu").unwrap_or(1.0);
            // A shape takes the place of `pu`. An actual one is in kV to neutral.
            let shapes = self.shapes.followed(&Settings::of(script, source, ""));
            let lowest_pu =
                shapes.iter().map(|it| if it.is_actual { it.p[0] * SQRT_3 / kv } else { it.p[0] });
            let lowest_pu = lowest_pu.fold(set_pu, f64::min);
            if lowest_pu < set_pu {
                report
                    .assume("These sources are at the lowest voltage of their shapes:")
                    .about(&script.place(source), format_args!("{}: {lowest_pu:.4} p.u.", source.name));
            }
            let supply = Supply::new(bus, lowest_pu * kv / nominal_kv);
            self.network
                .supplies
                .push(Supply { ohms: impedance::of_source(script, source, to_line), ..supply });
        }
    }

    fn read_lines(&mut self, report: &mut Report) {
        let circuit = &self.script.circuit;
        let codes: HashMap<_, _> = circuit.line_codes().iter().map(|code| (&code.name, code)).collect();
        let lines: HashMap<_, _> = circuit.lines().iter().map(|line| (&line.name, line)).collect();
        for object in self.script.raw.of_class("line") {
            if self.read_earth_switch(object) {
                continue;
            }
            let line = lines.get(&object.name).and_then(|&line| Some((line, *codes.get(&line.linecode)?)));
            let Some(mut branch) =
                line.map(|(line, code)| self.line(object, line, code)).or_else(|| self.bare(object, report))
            else {
                report
                    .leave_out("Lines that don't join two buses:")
                    .about(&self.script.place(object), &object.name);
                continue;
            };
            if object.get("switch").is_some_and(|flag| flag.to_bool()) {
                branch.switch = Switch::of(Duty::LoadBreak);
                if matches!(branch.impedance, Impedance::Ohms(ohms) if ohms.norm() < TOKEN_OHMS) {
                    branch.impedance = Impedance::Ohms(Complex64::ZERO);
                }
            }
            branch.switch = self.switching.switches.get(&key(object)).copied().or(branch.switch);
            self.read_hazard(object, &branch, report);
            self.add_conductor(branch, report);
        }
    }

    fn add_conductor(&mut self, branch: Branch, report: &mut Report) {
        if branch.phases == Phases::NONE {
            report.neutral(&branch.place, &branch.id);
        } else {
            self.network.branches.push(branch);
        }
    }

    fn line(&mut self, object: &RawObject, line: &DistLine, code: &DistLineCode) -> Branch {
        let nodes = self.carried(object, nodes_at(&line.terminal_map_from));
        let mut live = self.live_conductors(object, &nodes);
        live.retain(|&conductor| conductor < code.n_conductors);
        let entry = |i: usize, j: usize| {
            Complex64::new(code.r_series[live[i]][live[j]], code.x_series[live[i]][live[j]]) * line.length
        };
        let mut branch = self.branch(object, [&line.bus_from, &line.bus_to], &nodes);
        branch.impedance = Impedance::of_line(live.len(), entry);
        let mut coupling = Matrix::default();
        for (i, j) in (0..live.len()).flat_map(|i| (0..live.len()).map(move |j| (i, j))) {
            coupling[nodes[live[i]] as usize - 1][nodes[live[j]] as usize - 1] = entry(i, j);
        }
        branch.coupling = Some(Box::new(coupling));
        let susceptance = |i: usize, j: usize| {
            let half = |matrix: &[Vec<f64>]| matrix.get(i).and_then(|row| row.get(j)).map_or(0.0, |&it| it);
            (half(&code.b_from) + half(&code.b_to)) * line.length * if i == j { 1.0 } else { -0.5 }
        };
        let pairs = live.iter().flat_map(|&i| live.iter().map(move |&j| (i, j)));
        branch.charging_siemens = pairs.map(|(i, j)| susceptance(i, j)).sum::<f64>() / 3.0;
        let amps = line.extras.get("normamps").and_then(|amps| amps.as_f64());
        let is_real = |&amps: &f64| amps > 0.0 && (amps != OPENDSS_AMPS || self.states_amps(object));
        let stated = amps.filter(is_real).into_iter().chain(wires::weakest_amps(self.script, object, &live));
        branch.ratings.extend(stated.reduce(f64::min).map(Rating::Amps));
        branch
    }

    /// Whether a line gives its ampacity, or its code, its geometry or any of their wires does.
    fn states_amps(&self, line: &RawObject) -> bool {
        let raw = &self.script.raw;
        let library = ["linecode", "geometry"].map(|class| {
            raw.find(if class == "geometry" { "linegeometry" } else { class }, &line.get(class)?.text)
        });
        let mut holders: Vec<&RawObject> = library.into_iter().flatten().chain([line]).collect();
        let properties = holders.clone().into_iter().flat_map(|holder| &holder.props);
        for property in properties.filter(|it| it.name.as_deref().is_some_and(|name| lists(WIRES, name))) {
            for name in property.value.to_string_list(Some(&raw.vars)) {
                holders.extend(wires::named(self.script, &name));
            }
        }
        holders.iter().any(|holder| holder.get("normamps").is_some())
    }

    /// The phase of each conductor: its node at the first terminal, or at the second if the first end is loose.
    fn carried(&self, object: &RawObject, mut nodes: Vec<i32>) -> Vec<i32> {
        let Some(loose) = self.switching.loose_poles.get(&key(object)) else { return nodes };
        for (pole, (node, far)) in (1..).zip(nodes.iter_mut().zip(self.nodes(object, "bus2"))) {
            if loose.contains(&pole) && wiring::is_phase(far) {
                *node = far;
            }
        }
        nodes
    }

    /// The node of each of its phases at one terminal.
    fn nodes(&self, object: &RawObject, terminal: &str) -> Vec<i32> {
        let count = wiring::phase_count(self.script, object);
        let written = object.get(terminal).map(|bus| bus.to_bus_spec().nodes).unwrap_or_default();
        (0..count).map(|i| written.get(i).copied().unwrap_or(i as i32 + 1)).collect()
    }

    /// An object between two buses, from its script alone.
    fn bare(&mut self, object: &RawObject, report: &mut Report) -> Option<Branch> {
        let [from, to] = [object.get("bus1")?.to_bus_spec(), object.get("bus2")?.to_bus_spec()];
        if from.name.eq_ignore_ascii_case(&to.name) {
            return None;
        }
        let nodes = self.carried(object, self.nodes(object, "bus1"));
        let mut branch = self.branch(object, [&from.name, &to.name], &nodes);
        let of_wires = wires::weakest_amps(self.script, object, &self.live_conductors(object, &nodes));
        let amps = of_wires.or(self.script.number(object, "normamps").filter(|&amps| amps > 0.0));
        branch.ratings.extend(amps.map(Rating::Amps));
        let count = branch.phases.0.count_ones() as usize;
        match impedance::of_reactor(self.script, object, count).filter(|_| object.class == "reactor") {
            Some(impedance) => branch.impedance = impedance,
            None => report.no_impedance(&branch.place, &branch.id),
        }
        Some(branch)
    }

    fn read_series_devices(&mut self, report: &mut Report) {
        let network = &self.network;
        let mut in_use: HashSet<usize> = network.branches.iter().flat_map(|branch| branch.ends).collect();
        in_use.extend(network.loads.iter().map(|it| it.bus).chain(network.supplies.iter().map(|it| it.bus)));
        let (mut capacitors, mut series_reactors) = (vec![], vec![]);
        for object in self.script.raw.of_class("reactor").chain(self.script.raw.of_class("capacitor")) {
            let is_series = !self.ends_on_earth(object, "bus2");
            match is_series.then(|| self.bare(object, report)).flatten() {
                Some(branch) => {
                    match object.class.as_str() {
                        "reactor" => series_reactors.push(branch.ends),
                        _ => capacitors.push((object, Some(branch.ends))),
                    }
                    self.read_hazard(object, &branch, report);
                    self.add_conductor(branch, report);
                }
                None if object.class == "reactor" => self.read_shunt_reactor(object),
                None => capacitors.push((object, None)),
            }
        }
        // A reactor that is reached only through a capacitor tunes or earths that bank, and is no load.
        while let Some(at) =
            series_reactors.iter().position(|ends| ends.iter().any(|bus| in_use.contains(bus)))
        {
            in_use.extend(series_reactors.swap_remove(at));
        }
        self.network.shunts.retain(|shunt| in_use.contains(&shunt.bus));
        capacitors.retain(|(_, ends)| ends.is_none_or(|ends| !ends.iter().all(|bus| in_use.contains(bus))));
        report.capacitors(capacitors.len());
        capacitors.into_iter().for_each(|(object, _)| self.read_capacitor(object));
    }
}
