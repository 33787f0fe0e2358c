//! Loads, generators and supplies. Exports use the same classes for all three, so the settings tell them apart.

use super::rdf::Object;
use super::{Reader, ohms, phases_named};
use crate::demand::{Demand, Output, at_kvar_limits, at_nameplate};
use crate::network::{ABSURD_KW, Capacitor, Connection, EVEN, Generator, Load, Shares, Shunt, Supply};
use crate::{Error, Report};
use larkspur_grid::Phases;
use num_complex::Complex64;

const PHASE_CLASSES: [&str; 4] = [
    "EnergyConsumerPhase",
    "PowerElectronicsConnectionPhase",
    "LinearShuntCompensatorPhase",
    "NonlinearShuntCompensatorPhase",
];
const POWERS: [[&str; 2]; 3] = [["p", "q"], ["activePower", "reactivePower"], ["pfixed", "qfixed"]];

fn stated_power(object: &Object) -> Result<Option<Complex64>, Error> {
    let mut found = None;
    for [p, q] in POWERS {
        let q = object.number(q)?.unwrap_or(0.0);
        found = found.or(object.number(p)?.map(|p| Complex64::new(p, q)));
    }
    Ok(found)
}

impl<'a> Reader<'a> {
    /// The kW and kvar that it draws: as it states, by phase, or in the saved solution.
    fn power(&self, object: &Object) -> Result<Option<Complex64>, Error> {
        let sum = |parts: Vec<&Object>| -> Result<_, Error> {
            let powers = parts.into_iter().filter_map(|part| stated_power(part).transpose());
            Ok(powers.collect::<Result<Vec<_>, _>>()?.into_iter().reduce(|a, b| a + b))
        };
        let by_phase = sum(PHASE_CLASSES.iter().flat_map(|class| self.graph.parts(object, class)).collect())?;
        let solved = sum(self
            .graph
            .parts(object, "Terminal")
            .flat_map(|it| self.graph.parts(it, "SvPowerFlow"))
            .collect())?;
        let own = stated_power(object)?;
        // `pfixed` is only the part that doesn't vary.
        let power = if object.text("p").or(object.text("activePower")).is_some() {
            // Some exports write a total of 0 beside the phases' figures.
            by_phase.filter(|sum| own.is_some_and(|own| own.re >= 0.0 && sum.re > own.re)).or(own)
        } else {
            by_phase.or(solved).or(own)
        };
        let drawn = |power: Complex64| if power.re < 0.0 && is_motor(object) { -power } else { power };
        Ok(power.map(|power| drawn(power) * self.kw_per_unit()))
    }

    pub(super) fn read_load(&mut self, object: &Object, report: &mut Report) -> Result<(), Error> {
        let group = self.graph.follow(object, "LoadGroup");
        let schedules = group.into_iter().flat_map(|it| self.graph.referrers(it));
        for schedule in schedules.filter(|it| it.class.ends_with("LoadSchedule")) {
            report.not_read(&schedule.place, format!("the {}", schedule.class), object.name());
        }
        self.add_load(object, self.power(object)?, report)
    }

    fn add_load(
        &mut self,
        object: &Object,
        power: Option<Complex64>,
        report: &mut Report,
    ) -> Result<(), Error> {
        let customers = object.number("customerCount")?.unwrap_or(0.0) as u32;
        if !(self.is_available(object, report)? & self.is_connected(object)?) {
            report.out_of_service(&object.place, object.name(), power.unwrap_or_default().re);
            return Ok(());
        }
        let missing = || {
            object.place.error(format!("{} has no `p`: if that is in another file, name both", object.name()))
        };
        let (power, [bus]) = (power.ok_or_else(missing)?, self.ends(object)?);
        self.network.loads.push(Load {
            customers,
            balanced: self.is_balanced(object),
            shares: self.shares(object)?,
            ..Load::new(object.name(), object.place.clone(), bus, power)
        });
        Ok(())
    }

    fn is_balanced(&self, object: &Object) -> bool {
        let mut codes = self.graph.parts(object, "Terminal").filter_map(|terminal| terminal.choice("phases"));
        codes.all(|code| phases_named(code) == Phases::ABC)
            && PHASE_CLASSES.iter().all(|class| self.graph.parts(object, class).next().is_none())
    }

    /// By its records for each phase, or else by its terminal's phases. Records with no power have equal parts.
    fn shares(&self, load: &Object) -> Result<Shares, Error> {
        if self.is_balanced(load) {
            return Ok(EVEN);
        }
        let is_delta = load.choice("phaseConnection") == Some("D");
        let (mut parts, mut equal_parts) = ([Complex64::ZERO; 3], [Complex64::ZERO; 3]);
        for record in PHASE_CLASSES.iter().flat_map(|class| self.graph.parts(load, class)) {
            let Some(phase) = ["A", "B", "C"].iter().position(|&it| record.choice("phase") == Some(it))
            else {
                continue;
            };
            let size = record.number("p")?.or(record.number("bPerSection")?).unwrap_or(0.0);
            parts[phase] += Complex64::new(size, record.number("q")?.unwrap_or(0.0));
            equal_parts[phase] = Complex64::ONE;
        }
        if let Some(parts) =
            [parts, equal_parts].into_iter().find(|parts| parts.iter().any(|it| it.re != 0.0))
        {
            return Ok(Connection::shares_of_parts(parts, is_delta));
        }
        let codes = self.graph.parts(load, "Terminal").filter_map(|terminal| terminal.choice("phases"));
        Ok(Connection {
            phases: codes.map(phases_named).fold(Phases::NONE, Phases::union),
            spans_phases: is_delta,
        }
        .shares())
    }

    /// Returns whether the shunt draws power. If not, it is a capacitor.
    pub(super) fn read_shunt(&mut self, object: &Object, report: &mut Report) -> Result<bool, Error> {
        let admittance = |holder: &Object, [g, b]: [&str; 2]| -> Result<Complex64, Error> {
            Ok(Complex64::new(holder.number(g)?.unwrap_or(0.0), holder.number(b)?.unwrap_or(0.0)))
        };
        let stated = [object.number("sections")?, object.number("normalSections")?];
        let sections = stated.into_iter().flatten().reduce(f64::max).or(object.number("maximumSections")?);
        let each = admittance(object, ["gPerSection", "bPerSection"])?;
        let mut siemens = each * sections.unwrap_or(1.0);
        let mut leading =
            each.im * object.number("maximumSections")?.unwrap_or(1.0).max(sections.unwrap_or(0.0));
        for point in self.graph.parts(object, "NonlinearShuntCompensatorPoint") {
            let step = admittance(point, ["g", "b"])?;
            leading += step.im.max(0.0);
            if point.number("sectionNumber")? <= sections.or(Some(f64::INFINITY)) {
                siemens += step;
            }
        }
        leading += object.number("capacitiveRating")?.filter(|&ohms| ohms > 0.0).map_or(0.0, f64::recip);
        let siemens = Complex64::new(siemens.re.max(0.0), siemens.im.min(0.0));
        if (siemens == Complex64::ZERO && leading <= 0.0) || !self.is_available(object, report)? {
            return Ok(false);
        }
        let ([bus], shares) = (self.ends(object)?, self.shares(object)?);
        // A control may connect it.
        self.network.capacitors.push(Capacitor { bus, shares, siemens: leading });
        if siemens == Complex64::ZERO || !self.is_connected(object)? {
            return Ok(false);
        }
        self.network.shunts.push(Shunt {
            id: object.name().into(),
            place: object.place.clone(),
            bus,
            shares,
            siemens,
        });
        Ok(true)
    }

    pub(super) fn read_injections(&mut self, all: &[&'a Object], report: &mut Report) -> Result<(), Error> {
        let mut holds = all.iter().map(|it| holds_voltage(it)).collect::<Result<Vec<_>, _>>()?;
        if !holds.contains(&true)
            && let Some(index) = self.likeliest_supply(all)?
        {
            holds[index] = true;
            report
                .assume("Nothing in the model is set to hold a voltage, so the supply is:")
                .about(&all[index].place, all[index].name());
        }
        for (&object, holds) in all.iter().zip(holds) {
            let kw = self.power(object)?.unwrap_or_default().re;
            let is_live = self.is_available(object, report)?
                & self.is_connected(object)?
                & self.is_in_service_now(object)?;
            match holds {
                true if is_live => self.read_supply(object)?,
                true => report.dead_supply(&object.place, object.name()),
                false if is_motor(object) => {
                    report.taken_as_load(&object.place, object.name());
                    self.read_load(object, report)?
                }
                // Exports differ on the sign of a machine's or an inverter's output.
                false if kw > 0.0 && !crate::read::lists(super::known::OFF, &object.class) => {
                    report.taken_as_load(&object.place, object.name());
                    self.read_load(object, report)?
                }
                false => self.read_generator(object, report)?,
            }
        }
        Ok(())
    }

    /// A machine or an inverter. Exports differ on the sign of its `p`, so only a battery's state shows that it draws.
    fn read_generator(&mut self, object: &Object, report: &mut Report) -> Result<(), Error> {
        let (graph, power) = (self.graph, self.power(object)?.unwrap_or_default());
        let mut units: Vec<&Object> =
            graph.referrers(object).filter(|it| it.class.ends_with("Unit")).collect();
        units.extend(
            ["PowerElectronicsUnit", "GeneratingUnit"].iter().filter_map(|it| graph.follow(object, it)),
        );
        units.sort_by_key(|unit| &unit.id);
        units.dedup_by_key(|unit| &unit.id);
        let limit_kw = |holder: &Object, field| -> Result<_, Error> {
            let kw = holder.number(field)?.map(|power| power.abs() * self.kw_per_unit());
            Ok(kw.filter(|&kw| kw > 0.0 && kw < ABSURD_KW))
        };
        let rated_kw = limit_kw(object, "ratedS")?;
        let (mut units_kw, mut charging_kw) = (None, None);
        for unit in &units {
            let most_kw = limit_kw(unit, "maxP")?.or(limit_kw(unit, "maxOperatingP")?);
            units_kw = most_kw.into_iter().chain(units_kw).reduce(|a, b| a + b);
            let state = unit.choice("batteryState");
            if unit.class != "BatteryUnit" {
                continue;
            } else if state != Some("charging") && (state.is_some() || power.re == 0.0) {
                report.idle_store(&unit.place, unit.name());
                continue;
            }
            // Beside another unit, the inverter's `p` is not the battery's.
            let own_kw = Some(power.re.abs()).filter(|&kw| kw > 0.0 && units.len() == 1);
            let unknown = || {
                unit.place.error(format!("{} is charging, and has no `p`, `minP` or `ratedS`", unit.name()))
            };
            let kw = own_kw.or(limit_kw(unit, "minP")?).or(rated_kw).or(most_kw).ok_or_else(unknown)?;
            *charging_kw.get_or_insert(0.0) += kw;
        }
        if let Some(kw) = charging_kw {
            report.taken_as_load(&object.place, object.name());
            self.add_load(object, Some(Complex64::new(kw, power.im.abs())), report)?;
        } else if units.is_empty() && power.re > 0.0 {
            report
                .assume("These have a `p` above 0 and no unit, and are taken to generate. Make a load of each that draws:")
                .about(&object.place, object.name());
        }
        let kw =
            [units_kw, rated_kw].into_iter().flatten().reduce(f64::min).unwrap_or(0.0).max(power.re.abs());
        let mut output = self.output(object, power, kw, report)?;
        if charging_kw.is_some() {
            // Its load has these already.
            output.absorbed_kvar = (output.absorbed_kvar - power.im.abs()).max(0.0);
        }
        // One that is joined to nothing gives nothing.
        if output != Output::default()
            && self.is_available(object, report)? & self.is_connected(object)?
            && let Ok([bus]) = self.ends(object)
        {
            let shares = self.shares(object)?;
            self.network.generators.extend(Generator::new(object.name(), &object.place, bus, shares, output));
        }
        Ok(())
    }

    /// Of a unit that can give `kw`. A `p` below 0 shows that its figures are drawn. Any other `q` may go either way.
    fn output(
        &self,
        object: &Object,
        saved: Complex64,
        kw: f64,
        report: &mut Report,
    ) -> Result<Output, Error> {
        let readings = if saved.re < 0.0 { vec![saved] } else { vec![-saved, -saved.conj()] };
        let mut states: Vec<Complex64> = readings.iter().flat_map(|&it| at_nameplate(it, kw)).collect();
        states.extend(readings);
        if self.voltage_control(object, "RegulatingControl")?.is_some() {
            report.free_kvar(&object.place, object.name());
            let limits = [object.number("minQ")?, object.number("maxQ")?];
            states.extend(at_kvar_limits(kw, limits.map(|limit| Some(limit? * self.kw_per_unit()))));
        }
        Ok(Demand::of_unit(&states).output)
    }

    /// The reference of the saved solution, or else the only one that stands for a network.
    fn likeliest_supply(&self, all: &[&Object]) -> Result<Option<usize>, Error> {
        let islands = self.graph.objects().filter(|it| it.class == "TopologicalIsland");
        let references: Vec<&str> = islands
            .filter_map(|it| self.graph.follow(it, "AngleRefTopologicalNode"))
            .map(|it| &*it.id)
            .collect();
        for (index, object) in all.iter().enumerate() {
            let mut nodes = self.graph.parts(object, "Terminal").filter_map(|it| it.text("TopologicalNode"));
            if object.number("referencePriority")? > Some(0.0) || nodes.any(|node| references.contains(&node))
            {
                return Ok(Some(index));
            }
        }
        let networks: Vec<usize> =
            (0..all.len()).filter(|&it| !crate::read::lists(super::known::OFF, &all[it].class)).collect();
        Ok(networks.first().copied().filter(|_| networks.len() == 1))
    }

    fn read_supply(&mut self, object: &Object) -> Result<(), Error> {
        let ([bus], graph) = (self.ends(object)?, self.graph);
        let nodes = graph
            .parts(object, "Terminal")
            .flat_map(|it| ["TopologicalNode", "ConnectivityNode"].map(|node| graph.follow(it, node)));
        let mut nominal = object.number("nominalVoltage")?.filter(|&voltage| voltage > 0.0);
        for holder in [object].into_iter().chain(nodes.flatten()) {
            nominal = nominal.or(self.base_voltage(holder)?);
        }
        let nominal =
            nominal.ok_or_else(|| object.place.error(format!("{} has no nominal voltage", object.name())))?;
        self.network.buses[bus].kv = Some(nominal * self.kv_per_unit);

        let mut set = object.number("voltageMagnitude")?.or(object.number("regulationTarget")?);
        if let Some(control) = self.voltage_control(object, "RegulatingControl")? {
            set = self.target_voltage(control, "targetValue")?.or(set);
        }
        if set.is_none_or(|voltage| voltage <= 0.0) {
            let nodes = graph.parts(object, "Terminal").filter_map(|it| graph.follow(it, "TopologicalNode"));
            let solved = nodes.flat_map(|node| graph.parts(node, "SvVoltage")).next();
            set = solved.map(|it| it.number("v")).transpose()?.flatten();
        }
        let voltage_pu = set.filter(|&voltage| voltage > 0.0).map_or(1.0, |voltage| voltage / nominal);
        if !(0.5..=1.5).contains(&voltage_pu) {
            return Err(object
                .place
                .error(format!("{} is set to {voltage_pu:.3} times its nominal voltage", object.name())));
        }
        let ohms = if object.class == "EnergySource" { ohms(object)? } else { Complex64::ZERO };
        let unit = graph.follow(object, "GeneratingUnit").map(|it| it.number("maxOperatingP")).transpose()?;
        let limits = [object.number("maxP")?, object.number("ratedS")?, unit.flatten()].into_iter().flatten();
        let kva = limits.filter(|&limit| limit > 0.0).fold(f64::INFINITY, f64::min) * self.kw_per_unit();
        self.network.supplies.push(Supply { ohms, kva, ..Supply::new(bus, voltage_pu) });
        Ok(())
    }

    /// Its own, or that of the voltage level that holds it.
    pub(super) fn base_voltage(&self, object: &Object) -> Result<Option<f64>, Error> {
        let graph = self.graph;
        let holder = |it: &&Object| {
            ["EquipmentContainer", "ConnectivityNodeContainer", "VoltageLevel"]
                .iter()
                .find_map(|field| graph.follow(it, field))
        };
        let base = std::iter::successors(Some(object), holder)
            .take(4)
            .find_map(|it| graph.follow(it, "BaseVoltage"));
        Ok(base.map(|it| it.number("nominalVoltage")).transpose()?.flatten().filter(|&voltage| voltage > 0.0))
    }

    /// The object's control, if that is on and holds a voltage.
    pub(super) fn voltage_control(&self, object: &Object, field: &str) -> Result<Option<&'a Object>, Error> {
        let is_on = object.flag("controlEnabled")? != Some(false);
        let Some(control) = self.graph.follow(object, field).filter(|_| is_on) else { return Ok(None) };
        let holds = control.choice("mode").is_none_or(|mode| mode == "voltage");
        Ok((holds & (control.flag("enabled")? != Some(false))).then_some(control))
    }

    /// One of a control's voltages, in the model's units.
    pub(super) fn target_voltage(&self, control: &Object, field: &str) -> Result<Option<f64>, Error> {
        let scale = if control.choice("targetValueUnitMultiplier") == Some("k") {
            1.0 / self.kv_per_unit
        } else {
            1.0
        };
        Ok(control.number(field)?.map(|value| value * scale))
    }
}

fn is_motor(object: &Object) -> bool {
    object.class == "SynchronousMachine"
        && object.choice("operatingMode").or(object.choice("type")) == Some("motor")
}

fn holds_voltage(object: &Object) -> Result<bool, Error> {
    let is_idle = stated_power(object)?.is_none();
    Ok(match object.class.as_str() {
        "ExternalNetworkInjection" => {
            // One that is neither a reference nor controlled gives a set power.
            let is_controlled = object.flag("controlEnabled")? != Some(false);
            is_idle || is_controlled || object.number("referencePriority")? != Some(0.0)
        }
        "EnergySource" => is_idle || object.number("voltageMagnitude")? > Some(0.0),
        "EquivalentInjection" => {
            let is_on = object.flag("regulationStatus")?;
            object.flag("regulationCapability")?.or(is_on).unwrap_or(is_idle) && is_on != Some(false)
        }
        _ => false,
    })
}
