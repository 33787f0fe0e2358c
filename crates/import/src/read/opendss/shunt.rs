//! What leads from a bus to earth.

use super::{Reader, impedance};
use crate::network::{Capacitor, Earth, Impedance, Shunt};
use num_complex::Complex64;
use powerio_dist::dss::RawObject;

/// That of a reactor with no settings: 100 kvar at 12.47 kV.
const DEFAULT_OHMS: Complex64 = Complex64::new(0.0, 1555.0);
/// That of a capacitor with no settings.
const DEFAULT_KVAR: f64 = 1200.0;

fn is_delta(object: &RawObject) -> bool {
    object.get("conn").is_some_and(|it| it.text.starts_with(['d', 'D']) || it.text == "ll")
}

impl Reader<'_> {
    pub(super) fn ends_on_earth(&self, object: &RawObject, terminal: &str) -> bool {
        self.nodes(object, terminal).iter().all(|&node| node == 0)
    }

    /// The bus at a terminal, unless the object is open or touches no phase there.
    fn live_bus(&mut self, object: &RawObject, terminal: &str) -> Option<usize> {
        let name = object.get(terminal)?.to_bus_spec().name;
        let has_phase = !self.live_conductors(object, &self.nodes(object, terminal)).is_empty();
        (has_phase && self.is_closed(object)).then(|| self.bus(&name))
    }

    fn add_earth(&mut self, object: &RawObject, terminal: &str, is_normal: bool) {
        let Some(bus) = self.live_bus(object, terminal) else { return };
        let (id, place) = (object.name.clone(), self.script.place(object));
        self.network.earths.push(Earth { id, place, bus, is_normal });
    }

    /// Returns whether the line is one.
    pub(super) fn read_earth_switch(&mut self, line: &RawObject) -> bool {
        let terminals = [["bus1", "bus2"], ["bus2", "bus1"]];
        let Some([near, _]) = terminals.into_iter().find(|[_, far]| self.ends_on_earth(line, far)) else {
            return false;
        };
        self.add_earth(line, near, true);
        true
    }

    pub(super) fn read_faults(&mut self) {
        self.script.raw.of_class("fault").for_each(|fault| self.add_earth(fault, "bus1", false));
    }

    pub(super) fn read_capacitor(&mut self, bank: &RawObject) {
        // A control may close one that is open.
        let Some(name) = bank.get("bus1").filter(|_| self.script.is_enabled(bank)) else { return };
        let (script, phases) = (self.script, self.nodes(bank, "bus1").len());
        let steps = |name| bank.get(name)?.to_vector(Some(&script.raw.vars)).ok();
        let siemens = match impedance::last_of(bank, &["kvar", "cuf", "cmatrix"]) {
            Some(name @ ("cuf" | "cmatrix")) => {
                let microfarads = match name {
                    "cuf" => steps(name).unwrap_or_default().iter().sum::<f64>() * phases as f64,
                    _ => {
                        let rows = bank.get(name).and_then(|it| it.to_rows(Some(&script.raw.vars)).ok());
                        rows.unwrap_or_default().concat().iter().map(|cell| cell.abs()).sum()
                    }
                };
                let each = std::f64::consts::TAU * script.history.options.hertz * microfarads / 1e6;
                if is_delta(bank) { each } else { each / 3.0 }
            }
            _ => {
                let kvar = steps("kvar").map_or(DEFAULT_KVAR, |steps| steps.iter().sum());
                let is_to_neutral = phases == 1 && !is_delta(bank) && self.is_earthed(bank);
                let kv = script.number(bank, "kv").unwrap_or(12.47);
                kvar / 1e3 / kv.powi(2) / if is_to_neutral { 3.0 } else { 1.0 }
            }
        };
        let bus = self.bus(&name.to_bus_spec().name);
        self.network.capacitors.push(Capacitor { bus, shares: self.shares(bank), siemens });
    }

    fn is_earthed(&self, bank: &RawObject) -> bool {
        bank.get("bus2").is_none() || self.ends_on_earth(bank, "bus2")
    }

    pub(super) fn read_shunt_reactor(&mut self, reactor: &RawObject) {
        let Some(bus) = self.live_bus(reactor, "bus1") else { return };
        let ohms = match impedance::of_reactor(self.script, reactor, self.nodes(reactor, "bus1").len()) {
            Some(Impedance::Ohms(ohms)) => ohms,
            _ => DEFAULT_OHMS,
        };
        // A three-phase size in kvar is the whole reactor's, however it is connected.
        let is_whole = impedance::is_given_in_kvar(reactor) && self.nodes(reactor, "bus1").len() > 1;
        let siemens = if is_delta(reactor) && !is_whole { 3.0 / ohms } else { 1.0 / ohms };
        let (id, place) = (reactor.name.clone(), self.script.place(reactor));
        self.network.shunts.push(Shunt { id, place, bus, shares: self.shares(reactor), siemens });
    }
}
