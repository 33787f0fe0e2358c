//! Generators, solar plants and stores: the most that each can give, and the most that the script lets it draw.

use super::Reader;
use super::inverter::{self, Inverters};
use super::load::{factor_of, kvar_at};
use super::script::key;
use super::settings::Settings;
use super::shape::Shape;
use crate::demand::{Demand, Output, at_kvar_limits, at_nameplate};
use crate::network::Generator;
use crate::{Error, Report};
use num_complex::Complex64;
use powerio_dist::dss::RawObject;

const STORAGE: &str = "phases bus1 kv conn kw kvar pf kva %cutin %cutout effcurve varfollowinverter kvarmax kvarmaxabs \
    wattpriority pfpriority %pminnovars %pminkvarmax kwrated %kwrated kwhrated kwhstored %stored %reserve state \
    %discharge %charge %effcharge %effdischarge %idlingkw %idlingkvar %r %x model vminpu vmaxpu balanced limitcurrent \
    yearly daily duty dispmode dischargetrigger chargetrigger timechargetrig class dynadll dynadata usermodel";
const CONTROLLER: &str =
    "element terminal monphase kwtarget kwtargetlow %kwband kwband %kwbandlow kwbandlow elementlist";
const GENERATOR: &str = "phases bus1 kv kw pf kvar model vminpu vmaxpu yearly daily duty dispmode dispvalue conn status \
    class vpu maxkvar minkvar pvfactor forceon kva mva";
const SOLAR: &str = "phases bus1 kv irradiance pmpp %pmpp temperature pf conn kvar kva %cutin %cutout effcurve p-tcurve \
    %r %x model vminpu vmaxpu balanced limitcurrent yearly daily duty tyearly tdaily tduty class usermodel userdata \
    debugtrace varfollowinverter dutystart wattpriority pfpriority %pminnovars %pminkvarmax kvarmax kvarmaxabs";
/// The `model` of a generator that holds its voltage.
const HOLDS_VOLTAGE: f64 = 3.0;

/// What OpenDSS takes where a script gives none.
const STORE_KW: f64 = 25.0;
const IDLING_PERCENT: f64 = 1.0;
const GENERATOR_KW: f64 = 1000.0;
const GENERATOR_KV: f64 = 12.47;
const GENERATOR_KVAR: f64 = 60.0;
const GENERATOR_FACTOR: f64 = 0.88;
const SOLAR_KW: f64 = 500.0;

impl Reader<'_> {
    pub(super) fn read_generation(&mut self, report: &mut Report) -> Result<(), Error> {
        let (script, inverters) = (self.script, Inverters::read(self.script)?);
        for (class, names) in
            [("generator", GENERATOR), ("windgen", GENERATOR), ("pvsystem", SOLAR), ("storage", STORAGE)]
        {
            for unit in script.raw.of_class(class) {
                let settings = Settings::of(script, unit, names);
                for code in ["usermodel", "dynadll"].into_iter().filter(|it| settings.get(it).is_some()) {
                    report.not_read(&script.place(unit), format!("`{code}`"), &key(unit));
                }
                let demand = Demand::of_unit(&match class {
                    "storage" => self.of_store(unit, &settings, &inverters, report)?,
                    "pvsystem" => Self::of_solar(unit, &settings, &inverters)?,
                    _ => self.of_generator(&settings)?,
                });
                if let Some(power) = demand.drawn {
                    report.taken_as_load(&script.place(unit), &unit.name);
                    self.add_load(unit, power, report);
                }
                let held_kv = if names == GENERATOR { held_kv(&settings)? } else { None };
                self.add_generator(unit, demand.output, held_kv);
            }
        }
        Ok(())
    }

    pub(super) fn add_generator(&mut self, unit: &RawObject, output: Output, held_kv: Option<f64>) {
        if output != Output::default() && self.is_closed(unit) {
            let (bus, shares, place) = (self.bus_of(unit), self.shares(unit), self.script.place(unit));
            let unit = Generator::new(&unit.name, &place, bus, shares, output);
            self.network.generators.extend(unit.map(|unit| Generator { held_kv, ..unit }));
        }
    }

    fn of_generator(&self, settings: &Settings) -> Result<Vec<Complex64>, Error> {
        let Dispatch { output, factor, limits_kvar } = Dispatch::replay(settings)?;
        let mut states = vec![-output];
        if !settings.starts("status", 'f') {
            // A study of peak load turns generation down, which lowers nothing that it can do.
            for output in [output, output * self.script.history.options.generator_multiplier] {
                let shapes = self.shapes.followed(settings);
                let shaped = shapes.into_iter().flat_map(|shape| shape.states(output, 0.0));
                states.extend(shaped.chain([output]).map(|given| -given));
            }
        }
        // Its `kw` is only how it is run at present.
        let rated_kva = settings.number("kva")?.or(settings.number("mva")?.map(|mva| mva * 1e3));
        if let Some(kva) = rated_kva.filter(|_| output.re >= 0.0) {
            let run = factor.map_or(Complex64::ZERO, |factor| -Complex64::new(1.0, kvar_at(1.0, factor)));
            states.extend(at_nameplate(run, kva.abs()));
        }
        if settings.number("model")? == Some(HOLDS_VOLTAGE) {
            states.extend(at_kvar_limits(output.re, limits_kvar.map(Some)));
        }
        Ok(states)
    }

    /// However bright its shape, it gives no more than `%Pmpp` and its inverter allow.
    fn of_solar(
        plant: &RawObject,
        settings: &Settings,
        inverters: &Inverters,
    ) -> Result<Vec<Complex64>, Error> {
        let share = settings.number("%pmpp")?.map_or(1.0, |percent| percent / 100.0).max(1.0);
        let panels_kw = settings.number("pmpp")?.unwrap_or(SOLAR_KW).abs() * share;
        let kw = panels_kw.min(settings.number("kva")?.unwrap_or(f64::INFINITY).abs());
        inverters.states((plant, settings), [-kw, -panels_kw], panels_kw.max(SOLAR_KW))
    }

    fn of_store(
        &self,
        store: &RawObject,
        settings: &Settings,
        inverters: &Inverters,
        report: &mut Report,
    ) -> Result<Vec<Complex64>, Error> {
        let (mut rated_kw, mut charging_share, mut is_charging) = (STORE_KW, 1.0, false);
        for (name, value) in &settings.list {
            let number = || settings.parse(name, value);
            match name.as_str() {
                "kwrated" => rated_kw = number()?.abs(),
                "%charge" => charging_share = number()? / 100.0,
                "state" => is_charging = value.text.starts_with(['c', 'C']),
                "kw" if number()? < 0.0 => (is_charging, charging_share) = (true, -number()? / rated_kw),
                "kw" => is_charging = false,
                _ => {}
            }
        }
        let is_set = |name| settings.number(name).map(|level| level.is_some_and(|level| level != 0.0));
        // Either trigger also arms the clock, which starts a charge each night.
        let is_triggered = is_set("chargetrigger")? | is_set("dischargetrigger")?;
        let followed =
            self.shapes.followed(settings).into_iter().filter(|_| settings.starts("dispmode", 'f'));
        let lowest = |shape: &Shape| -shape.p[0];
        let share = followed
            .map(lowest)
            .chain((is_charging || is_triggered).then_some(charging_share))
            .chain((self.has_controller(store) || settings.starts("dispmode", 'e')).then_some(1.0))
            .fold(0.0, f64::max);
        let most_kw = settings.number("kva")?.unwrap_or(rated_kw);
        let kw = (rated_kw * share).min(most_kw.max(rated_kw));
        if kw == 0.0 && self.is_closed(store) {
            report.idle_store(&self.script.place(store), &store.name);
        }
        let at = |kw: f64| inverters.states((store, settings), [kw; 2], rated_kw.max(STORE_KW));
        let idle_kw = self.idle_kw(store, settings, [rated_kw, most_kw], report)?;
        // Only its power factor's kvar come with that. Its other states have those that are set or controlled.
        let lagging = |kw| Ok::<_, Error>(at(kw)?.iter().map(|state| state.im).fold(0.0, f64::max));
        let idle = Complex64::new(idle_kw, (lagging(idle_kw)? - lagging(0.0)?).max(0.0));
        Ok([at(kw)?, at(-rated_kw)?, vec![idle]].concat())
    }

    /// What a store loses while it is idle, and what its inverter loses in supplying that.
    fn idle_kw(
        &self,
        store: &RawObject,
        settings: &Settings,
        [rated_kw, kva]: [f64; 2],
        report: &mut Report,
    ) -> Result<f64, Error> {
        let kw = rated_kw * settings.number("%idlingkw")?.unwrap_or(IDLING_PERCENT).max(0.0) / 100.0;
        let Some(curve) = settings.get("effcurve").filter(|_| kw > 0.0) else { return Ok(kw) };
        let efficiency = inverter::curve_at(self.script, curve, kw / kva).filter(|&it| it > 0.0);
        if efficiency.is_none() {
            report.not_read(&self.script.place(store), "`effcurve`".into(), &key(store));
        }
        Ok(kw / efficiency.unwrap_or(1.0))
    }

    /// A controller may charge each of its stores at its full rating.
    fn has_controller(&self, store: &RawObject) -> bool {
        let script = self.script;
        script.raw.of_class("storagecontroller").filter(|it| script.is_enabled(it)).any(|controller| {
            inverter::may_name(script, Settings::of(script, controller, CONTROLLER).get("elementlist"), store)
        })
    }
}

/// Its set point is on its own rated voltage.
fn held_kv(settings: &Settings) -> Result<Option<f64>, Error> {
    let kv = settings.number("vpu")?.unwrap_or(1.0) * settings.number("kv")?.unwrap_or(GENERATOR_KV);
    Ok((settings.number("model")? == Some(HOLDS_VOLTAGE)).then_some(kv))
}

/// What a generator is set to give.
struct Dispatch {
    output: Complex64,
    /// What it keeps when its `kw` is raised. None if it gives kvar alone, and so keeps those.
    factor: Option<f64>,
    limits_kvar: [f64; 2],
}

impl Dispatch {
    /// Each of `kw`, `pf` and `kvar` changes another, and the limits, so their order counts.
    fn replay(settings: &Settings) -> Result<Dispatch, Error> {
        let (mut kw, mut kvar, mut factor) = (GENERATOR_KW, GENERATOR_KVAR, GENERATOR_FACTOR);
        let mut limits_kvar = [-2.0 * kvar, 2.0 * kvar];
        for (name, value) in &settings.list {
            let number = || settings.parse(name, value);
            match name.as_str() {
                "kw" => kw = number()?,
                "pf" => factor = number()?,
                "kvar" => kvar = number()?,
                "minkvar" => limits_kvar[0] = number()?,
                "maxkvar" => limits_kvar[1] = number()?,
                _ => {}
            }
            if crate::read::lists("kw pf kvar", name) {
                if name == "kvar" {
                    factor = if kvar == 0.0 { 1.0 } else { factor_of(kw, kvar) };
                } else if factor != 0.0 {
                    kvar = kvar_at(kw, factor);
                }
                limits_kvar = [-2.0 * kvar, 2.0 * kvar];
            }
        }
        Ok(Dispatch {
            output: Complex64::new(kw, kvar),
            factor: (factor != 0.0).then_some(factor),
            limits_kvar,
        })
    }
}
