//! CIM RDF/XML: a distribution feeder in one file, or a set of CGMES profiles.

mod injection;
mod known;
mod line;
mod rdf;
mod switch;
mod transformer;

use super::files::Allowance;
use crate::network::{Branch, Bus, Duty, Network};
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

pub fn read(paths: &[PathBuf], allowance: &mut Allowance, report: &mut Report) -> Result<Network, Error> {
    let graph = Graph::load(paths, allowance)?;
    // In volts every level is above 100, and in kV a distribution network has one below.
    let voltages = graph.objects().filter_map(|object| object.number("nominalVoltage").transpose());
    let in_volts =
        voltages.collect::<Result<Vec<_>, _>>()?.iter().all(|&voltage| voltage == 0.0 || voltage > 100.0);
    if !in_volts {
        report.assume("The base voltages are in kV, so power is in MW, as in CGMES.");
    }
    // Models in volts are mostly exported from OpenDSS.
    let network = Network {
        may_hold_default_amps: in_volts,
        ..Network::new(&super::stem(&paths[0]), &Place::file(&paths[0]))
    };
    let mut reader = Reader {
        graph: &graph,
        network,
        buses: HashMap::new(),
        kv_per_unit: if in_volts { 1e-3 } else { 1.0 },
    };
    let (mut injections, mut capacitors) = (vec![], 0);
    for object in graph.objects() {
        match object.class.as_str() {
            "ACLineSegment" | "SeriesCompensator" | "EquivalentBranch" => reader.read_line(object, report)?,
            "PowerTransformer" => reader.read_transformer(object, report)?,
            "Breaker" | "Recloser" => reader.read_switch(object, Duty::FaultBreak, report)?,
            "LoadBreakSwitch" | "Sectionaliser" | "Switch" => {
                reader.read_switch(object, Duty::LoadBreak, report)?
            }
            "Disconnector" | "Fuse" | "Jumper" | "Cut" => reader.read_switch(object, Duty::Manual, report)?,
            "EnergyConsumer" | "ConformLoad" | "NonConformLoad" | "StationSupply" | "AsynchronousMachine" => {
                reader.read_load(object, report)?
            }
            "EnergySource"
            | "ExternalNetworkInjection"
            | "EquivalentInjection"
            | "SynchronousMachine"
            | "PowerElectronicsConnection" => injections.push(object),
            "LinearShuntCompensator" | "NonlinearShuntCompensator" | "StaticVarCompensator" => {
                capacitors += usize::from(!reader.read_shunt(object, report)?)
            }
            "Ground" | "GroundDisconnector" => reader.read_earth(object)?,
            "ConnectivityNode" | "TopologicalNode" | "BusbarSection" | "Junction" => {}
            class
                if graph
                    .parts(object, "Terminal")
                    .any(|it| it.text("ConductingEquipment") == Some(&object.id)) =>
            {
                report.unknown_equipment(&object.place, format_args!("{class} {}", object.name()));
            }
            _ => {}
        }
    }
    reader.read_injections(&injections, report)?;
    graph.check_repeats()?;
    known::audit(&graph, report);
    report.capacitors(capacitors);
    Ok(reader.network)
}

/// From a code such as `ABN`. The two halves of a secondary, `s12`, have no phase of their own.
fn phases_named(code: &str) -> Phases {
    Phases("ABC".chars().zip(0..).filter(|&(letter, _)| code.contains(letter)).map(|(_, bit)| 1 << bit).sum())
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
        let new =
            || self.network.add_bus(Bus { id: node.name().into(), key: node.id.clone(), ..Bus::default() });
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

    fn branch(
        &mut self,
        object: &Object,
        phase_class: &str,
        phase_field: &str,
        report: &mut Report,
    ) -> Result<Branch, Error> {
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
            key: object.id.clone(),
            phases: if codes.is_empty() { Phases::ABC } else { phases_named(&codes) },
            ratings: self.limits(object, &self.graph.parts(object, "Terminal").collect::<Vec<_>>())?,
            available: self.is_available(object, report)?,
            closed: self.is_connected(object)?,
            ..Branch::new(object.name(), object.place.clone(), self.ends(object)?)
        })
    }

    fn is_on_neutral(&self, object: &Object) -> bool {
        self.graph.parts(object, "Terminal").any(|terminal| terminal.choice("phases") == Some("N"))
    }

    fn is_connected(&self, object: &Object) -> Result<bool, Error> {
        self.graph
            .parts(object, "Terminal")
            .try_fold(true, |all, it| Ok(all & (it.flag("connected")? != Some(false))))
    }

    fn is_in_service_now(&self, object: &Object) -> Result<bool, Error> {
        let mut states = self.graph.parts(object, "SvStatus").chain([object]);
        states.try_fold(true, |all, it| Ok(all & (it.flag("inService")? != Some(false))))
    }

    /// CIM has equipment that is out of service treated as if it were not in the model.
    fn is_available(&self, object: &Object, report: &mut Report) -> Result<bool, Error> {
        let now = self.is_in_service_now(object)?;
        let normally = object.flag("normallyInService")?.unwrap_or(now);
        if normally && !now {
            report
                .assume("These are normally in service, though not at present:")
                .about(&object.place, object.name());
        }
        Ok(normally)
    }
}
