//! CIM RDF/XML: a distribution feeder in one file, or a set of CGMES profiles.

mod rdf;
mod transformer;

use crate::network::{Branch, Bus, Duty, Impedance, Load, Network, Rating, Supply, Switch};
use crate::{Error, Place, Report};
use larkspur_grid::Phases;
use num_complex::Complex64;
use rdf::{Graph, Object};
use std::collections::HashMap;
use std::path::PathBuf;

struct Reader<'a> {
    graph: &'a Graph,
    network: Network,
    buses: HashMap<&'a str, usize>,
    /// Distribution models are in V, W and m. CGMES is in kV, MW and km.
    kv_per_unit: f64,
}

pub fn read(paths: &[PathBuf], report: &mut Report) -> Result<Network, Error> {
    let graph = Graph::load(paths)?;
    // In volts every level is above 100, and in kV a distribution network has one below.
    let voltages = graph.objects().filter_map(|object| object.number("nominalVoltage").transpose());
    let in_volts =
        voltages.collect::<Result<Vec<_>, _>>()?.iter().all(|&voltage| voltage == 0.0 || voltage > 100.0);
    if !in_volts {
        report.assume("The base voltages are in kV, so power is in MW, as in CGMES.");
    }
    let network = Network::new(&super::stem(&paths[0]), &Place::file(&paths[0]));
    let mut reader = Reader {
        graph: &graph,
        network,
        buses: HashMap::new(),
        kv_per_unit: if in_volts { 1e-3 } else { 1.0 },
    };
    let (mut generated_kw, mut shunts) = (vec![], 0);
    for object in graph.objects() {
        match object.class.as_str() {
            "ACLineSegment" | "SeriesCompensator" => reader.read_line(object, report)?,
            "PowerTransformer" => reader.read_transformer(object)?,
            "Breaker" | "Recloser" => reader.read_switch(object, Duty::FaultBreak, report)?,
            "LoadBreakSwitch" | "Sectionaliser" | "Switch" => {
                reader.read_switch(object, Duty::LoadBreak, report)?
            }
            "Disconnector" | "Fuse" | "Jumper" => reader.read_switch(object, Duty::Manual, report)?,
            "EnergyConsumer" | "ConformLoad" | "NonConformLoad" | "StationSupply" | "AsynchronousMachine" => {
                reader.read_load(object, report)?
            }
            "EnergySource" | "ExternalNetworkInjection" | "EquivalentInjection" => {
                reader.read_supply(object, report)?
            }
            "SynchronousMachine" | "PowerElectronicsConnection" => {
                generated_kw.push(object.number("p")?.unwrap_or(0.0).abs() * reader.kw_per_unit());
            }
            "LinearShuntCompensator" | "NonlinearShuntCompensator" => shunts += 1,
            "ConnectivityNode" | "TopologicalNode" | "BusbarSection" | "Junction" | "Ground"
            | "GroundDisconnector" => {}
            class
                if graph
                    .parts(object, "Terminal")
                    .any(|it| it.text("ConductingEquipment") == Some(&object.id)) =>
            {
                let what = format_args!("{class} {}", object.name());
                report.leave_out("Equipment of a kind that can't be imported:").about(&object.place, what);
            }
            _ => {}
        }
    }
    report.generation(&generated_kw);
    report.shunts(shunts);
    Ok(reader.network)
}

/// From a code such as `ABN`. The two halves of a secondary, `s12`, have no phase of their own.
fn phases_named(code: &str) -> Phases {
    Phases("ABC".chars().zip(0..).filter(|&(letter, _)| code.contains(letter)).map(|(_, bit)| 1 << bit).sum())
}

/// CIM has equipment that is out of service treated as if it were not in the model.
fn is_in_service(equipment: &Object) -> bool {
    equipment.flag("normallyInService").unwrap_or(true)
}

fn ohms(object: &Object) -> Result<Complex64, Error> {
    Ok(Complex64::new(object.number("r")?.unwrap_or(0.0), object.number("x")?.unwrap_or(0.0)))
}

impl<'a> Reader<'a> {
    fn kw_per_unit(&self) -> f64 {
        if self.kv_per_unit == 1.0 { 1e3 } else { 1e-3 }
    }

    fn bus_at(&mut self, terminal: &Object) -> Result<usize, Error> {
        let node = self
            .graph
            .follow(terminal, "ConnectivityNode")
            .or(self.graph.follow(terminal, "TopologicalNode"));
        let node = node.ok_or_else(|| {
            terminal.place.error(format!("terminal {} is joined to no node in the model", terminal.name()))
        })?;
        let new = || self.network.add_bus(Bus { id: node.name().into(), ..Bus::default() });
        Ok(*self.buses.entry(&node.id).or_insert_with(new))
    }

    /// The buses at an object's terminals. Its drawing runs from the first to the last.
    fn ends<const N: usize>(&mut self, object: &Object) -> Result<[usize; N], Error> {
        let terminals = self.graph.numbered(object, "Terminal", "sequenceNumber");
        let buses = terminals.iter().map(|terminal| self.bus_at(terminal)).collect::<Result<Vec<_>, _>>()?;
        let location = self.graph.follow(object, "Location");
        let points =
            location.map(|it| self.graph.numbered(it, "PositionPoint", "sequenceNumber")).unwrap_or_default();
        for (&bus, point) in buses.iter().zip([points.first(), points.last()].into_iter().flatten()) {
            let xy = point.number("xPosition")?.zip(point.number("yPosition")?).map(<[f64; 2]>::from);
            self.network.buses[bus].xy = self.network.buses[bus].xy.or(xy.filter(|&xy| xy != [0.0; 2]));
        }
        let wrong = |_| {
            object.place.error(format!("{} has {} terminals and needs {N}", object.name(), terminals.len()))
        };
        buses.try_into().map_err(wrong)
    }

    fn branch(&mut self, object: &Object, phase_class: &str, phase_field: &str) -> Result<Branch, Error> {
        let own = self.graph.parts(object, phase_class).filter_map(|part| part.choice(phase_field));
        let mut codes: String = own.collect();
        if codes.is_empty() {
            codes = self
                .graph
                .parts(object, "Terminal")
                .filter_map(|terminal| terminal.choice("phases"))
                .collect();
        }
        Ok(Branch {
            phases: if codes.is_empty() { Phases::ABC } else { phases_named(&codes) },
            rating: self.lowest_limit(object)?.map(Rating::Amps),
            available: is_in_service(object),
            ..Branch::new(object.name(), object.place.clone(), self.ends(object)?)
        })
    }

    fn lowest_limit(&self, object: &Object) -> Result<Option<f64>, Error> {
        let graph = self.graph;
        let holders = graph.parts(object, "Terminal").chain([object]);
        let sets = holders.flat_map(|it| {
            graph.parts(it, "OperationalLimitSet").chain(graph.follow(it, "OperationalLimitSet"))
        });
        let mut amps = Vec::from_iter(object.number("ratedCurrent")?);
        for limit in sets.flat_map(|set| graph.parts(set, "CurrentLimit")) {
            amps.extend(limit.number("normalValue")?.or(limit.number("value")?));
        }
        Ok(amps.into_iter().filter(|&amps| amps > 0.0).reduce(f64::min))
    }

    fn read_line(&mut self, object: &Object, report: &mut Report) -> Result<(), Error> {
        let mut line = self.branch(object, "ACLineSegmentPhase", "phase")?;
        let phases = line.phases.0.count_ones() as usize;
        let length = object.number("length")?.unwrap_or(0.0);
        match self.graph.follow(object, "PerLengthImpedance") {
            Some(code) if code.class == "PerLengthPhaseImpedance" => {
                let mut matrix = HashMap::new();
                for entry in self.graph.parts(code, "PhaseImpedanceData") {
                    let [row, column] =
                        [entry.number("row")?, entry.number("column")?].map(|n| n.unwrap_or(0.0) as usize);
                    matrix.insert([row.max(column), row.min(column)], ohms(entry)? * length);
                }
                let entry = |i: usize, j: usize| {
                    matrix.get(&[i.max(j) + 1, i.min(j) + 1]).copied().unwrap_or_default()
                };
                line.impedance = Impedance::of_line(phases, entry);
            }
            Some(code) => line.impedance = Impedance::uncoupled(phases, ohms(code)? * length),
            None if object.text("r").or(object.text("x")).is_some() => {
                line.impedance = Impedance::uncoupled(phases, ohms(object)?)
            }
            None => report
                .assume("These have no impedance, since the model gives none in ohms:")
                .about(&line.place, &line.id),
        }
        self.network.branches.push(line);
        Ok(())
    }

    fn read_switch(&mut self, object: &Object, duty: Duty, report: &mut Report) -> Result<(), Error> {
        let branch = self.branch(object, "SwitchPhase", "phaseSide1")?;
        let open_now = object.flag("open");
        let closed = !object.flag("normalOpen").or(open_now).unwrap_or(false);
        if open_now == Some(closed) {
            report.not_in_normal_state(&object.place, object.name(), closed);
        }
        self.network.branches.push(Branch { switch: Switch::of(duty), closed, ..branch });
        Ok(())
    }

    fn read_load(&mut self, object: &Object, report: &mut Report) -> Result<(), Error> {
        let power_of = |it: &Object| -> Result<_, Error> {
            let q = it.number("q")?.or(it.number("qfixed")?).unwrap_or(0.0);
            Ok(it.number("p")?.or(it.number("pfixed")?).map(|p| Complex64::new(p, q)))
        };
        // The records for each phase repeat the total.
        let by_phase =
            self.graph.parts(object, "EnergyConsumerPhase").filter_map(|phase| power_of(phase).transpose());
        let by_phase = by_phase.collect::<Result<Vec<_>, _>>()?.into_iter().reduce(|a, b| a + b);
        let power = power_of(object)?.or(by_phase).map(|power| power * self.kw_per_unit());
        if !is_in_service(object) {
            report.out_of_service(&object.place, object.name(), power.unwrap_or_default().re);
            return Ok(());
        }
        let missing = || {
            object.place.error(format!("{} has no `p`: if that is in another file, name both", object.name()))
        };
        let power = power.ok_or_else(missing)?;
        let ([bus], customers) = (self.ends(object)?, object.number("customerCount")?.unwrap_or(0.0) as u32);
        let balanced = self.graph.parts(object, "EnergyConsumerPhase").next().is_none();
        let load = Load::new(object.name(), object.place.clone(), bus, power);
        self.network.loads.push(Load { customers, balanced, ..load });
        Ok(())
    }

    fn read_supply(&mut self, object: &Object, report: &mut Report) -> Result<(), Error> {
        if !is_in_service(object) {
            report.leave_out("Supplies that are out of service:").about(&object.place, object.name());
            return Ok(());
        }
        let [bus] = self.ends(object)?;
        let holder =
            self.graph.follow(object, "EquipmentContainer").filter(|_| object.text("BaseVoltage").is_none());
        let base = self.graph.follow(holder.unwrap_or(object), "BaseVoltage");
        let nominal = object
            .number("nominalVoltage")?
            .or(base.map(|it| it.number("nominalVoltage")).transpose()?.flatten());
        let nominal =
            nominal.ok_or_else(|| object.place.error(format!("{} has no nominal voltage", object.name())))?;
        self.network.buses[bus].kv = Some(nominal * self.kv_per_unit);
        let voltage_pu = object
            .number("voltageMagnitude")?
            .filter(|&voltage| voltage > 0.0)
            .map_or(1.0, |voltage| voltage / nominal);
        self.network.supplies.push(Supply { bus, voltage_pu, capacity_kw: None });
        Ok(())
    }
}
