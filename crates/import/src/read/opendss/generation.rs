//! Generators, solar plants and stores: the most that each can give, and the most that the script lets it draw.

use super::Reader;
use super::load::kvar_at;
use super::script::key;
use super::settings::Settings;
use super::shape::Shape;
use crate::demand::Demand;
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
const GENERATOR: &str =
    "phases bus1 kv kw pf kvar model vminpu vmaxpu yearly daily duty dispmode dispvalue conn status kva";

/// What OpenDSS takes where a script gives none.
const STORE_KW: f64 = 25.0;
const GENERATOR_KW: f64 = 1000.0;
const SOLAR_KW: f64 = 500.0;

impl Reader<'_> {
    pub(super) fn read_generation(&mut self, report: &mut Report) -> Result<(), Error> {
        let script = self.script;
        for class in ["generator", "windgen", "pvsystem", "storage"] {
            for unit in script.raw.of_class(class) {
                let settings =
                    Settings::of(script, unit, if class == "storage" { STORAGE } else { GENERATOR });
                for code in ["usermodel", "dynadll"].into_iter().filter(|it| settings.get(it).is_some()) {
                    report.not_read(&script.place(unit), format!("`{code}`"), &key(unit));
                }
                let demand = Demand::over(&match class {
                    "storage" => self.of_store(unit, &settings, report)?,
                    "pvsystem" => of_solar(&settings)?,
                    _ => self.of_generator(&settings)?,
                });
                if let Some(power) = demand.drawn.filter(|power| power.re != 0.0) {
                    report.taken_as_load(&script.place(unit), &unit.name);
                    self.add_load(unit, power, report);
                }
                self.add_generator(unit, demand.given_kw);
            }
        }
        Ok(())
    }

    pub(super) fn add_generator(&mut self, unit: &RawObject, kw: f64) {
        if kw > 0.0 && self.is_closed(unit) {
            let bus = self.bus_of(unit);
            self.network.generators.push(Generator { bus, kw });
        }
    }

    fn of_generator(&self, settings: &Settings) -> Result<Vec<Complex64>, Error> {
        let kw = settings.number("kw")?.unwrap_or(GENERATOR_KW);
        let at_factor = kvar_at(kw, settings.number("pf")?.unwrap_or(0.88));
        let output = Complex64::new(kw, settings.number("kvar")?.unwrap_or(at_factor));
        // Its `kw` is only how it is run at present.
        let rated_kw = settings.number("kva")?.or(settings.number("mva")?.map(|mva| mva * 1e3));
        let at_rating = rated_kw.filter(|_| kw >= 0.0).map(|kw| Complex64::from(-kw.abs()));
        if settings.starts("status", 'f') {
            return Ok(at_rating.into_iter().chain([-output]).collect());
        }
        let output = output * self.script.history.options.generator_multiplier;
        let shaped = self.shapes.followed(settings).into_iter().flat_map(|shape| shape.states(output, 0.0));
        Ok(shaped.chain([output]).map(|given| -given).chain(at_rating).collect())
    }

    fn of_store(
        &self,
        store: &RawObject,
        settings: &Settings,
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
        let kvar = match settings.list.iter().rfind(|(name, _)| name == "kvar" || name == "pf") {
            Some((name, value)) if name == "kvar" => -settings.parse(name, value)?,
            Some((name, value)) => kvar_at(kw, settings.parse(name, value)?),
            None => 0.0,
        };
        Ok(vec![Complex64::new(kw, kvar), (-rated_kw).into()])
    }

    /// A controller that lists no stores takes them all. It may charge each at its full rating.
    fn has_controller(&self, store: &RawObject) -> bool {
        let script = self.script;
        let is_this =
            |name: &String| name.rsplit('.').next().is_some_and(|it| it.eq_ignore_ascii_case(&store.name));
        script.raw.of_class("storagecontroller").filter(|it| script.is_enabled(it)).any(|controller| {
            let fleet = Settings::of(script, controller, CONTROLLER).get("elementlist");
            // A list that is kept in a file may name any store.
            let fleet = fleet.filter(|list| !list.text.contains('='));
            fleet.is_none_or(|list| list.to_string_list(Some(&script.raw.vars)).iter().any(is_this))
        })
    }
}

/// However bright its shape, it gives no more than `%Pmpp` and its inverter allow.
fn of_solar(settings: &Settings) -> Result<Vec<Complex64>, Error> {
    let share = settings.number("%pmpp")?.map_or(1.0, |percent| percent / 100.0).max(1.0);
    let kw = settings.number("pmpp")?.unwrap_or(SOLAR_KW).abs() * share;
    Ok(vec![(-kw.min(settings.number("kva")?.unwrap_or(f64::INFINITY).abs())).into()])
}
