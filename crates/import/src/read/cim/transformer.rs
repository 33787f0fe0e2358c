//! A CIM transformer, whether it is described by its ends or tank by tank.

use super::rdf::Object;
use super::{Reader, phases_named};
use crate::network::{Branch, Impedance, OPENDSS_TURNING_KW, Rating, Regulation, SQRT_3, Transformer};
use crate::{Error, Report};
use larkspur_grid::Phases;
use num_complex::Complex64;

struct Winding<'a> {
    end: &'a Object,
    /// What holds its ratings: the end itself, or a catalogue entry.
    data: &'a Object,
}

impl Winding<'_> {
    fn code(&self) -> Option<&str> {
        self.end.choice("orderedPhases").or(self.end.choice("phases"))
    }

    fn is_between_phases(&self) -> bool {
        self.code().is_some_and(|code| code.len() == 2 && phases_named(code).0.count_ones() == 2)
    }

    fn kva(&self, kw_per_unit: f64) -> Result<Option<f64>, Error> {
        Ok(self.data.number("ratedS")?.filter(|&power| power > 0.0).map(|power| power * kw_per_unit))
    }
}

impl<'a> Reader<'a> {
    pub(super) fn read_transformer(
        &mut self,
        transformer: &'a Object,
        report: &mut Report,
    ) -> Result<(), Error> {
        let graph = self.graph;
        let ends = graph.numbered(transformer, "PowerTransformerEnd", "endNumber");
        if ends.len() < 2 && graph.parts(transformer, "TransformerTank").next().is_none() {
            return Err(transformer
                .place
                .error(format!("{} has no two ends and no tank", transformer.name())));
        }
        self.add_windings(
            transformer,
            ends.into_iter().map(|end| Winding { end, data: end }).collect(),
            report,
        )?;
        for tank in graph.parts(transformer, "TransformerTank") {
            let catalogue = (graph
                .follow(tank, "TransformerTankInfo")
                .or(graph.follow(tank, "AssetDatasheet")))
            .or_else(|| graph.parts(tank, "Asset").find_map(|asset| graph.follow(asset, "AssetInfo")))
            .ok_or_else(|| {
                tank.place.error(format!("{} has no TransformerTankInfo to give its voltages", tank.name()))
            })?;
            let ends = graph.numbered(tank, "TransformerTankEnd", "endNumber");
            let data = graph.numbered(catalogue, "TransformerEndInfo", "endNumber");
            self.add_windings(
                tank,
                ends.into_iter().zip(data).map(|(end, data)| Winding { end, data }).collect(),
                report,
            )?;
        }
        Ok(())
    }

    fn add_windings(
        &mut self,
        unit: &Object,
        windings: Vec<Winding<'a>>,
        report: &mut Report,
    ) -> Result<(), Error> {
        let [first, others @ ..] = windings.as_slice() else { return Ok(()) };
        let rated = |winding: &Winding| {
            let volts = winding.data.number("ratedU")?.filter(|&volts| volts > 0.0);
            volts.ok_or_else(|| winding.data.place.error(format!("{} has no ratedU", winding.data.name())))
        };
        let phases = first.code().map_or(Phases::ABC, phases_named);
        let bank = self.graph.follow(unit, "PowerTransformer");
        let available =
            self.is_available(unit, report)? & bank.map_or(Ok(true), |it| self.is_available(it, report))?;
        let mut reached = vec![];
        for other in others {
            let ends = [self.bus_of_end(first.end)?, self.bus_of_end(other.end)?];
            // Both halves of a centre-tapped winding end at one bus.
            if reached.contains(&ends) {
                continue;
            }
            reached.push(ends);
            let first_kva = first.kva(self.kw_per_unit())?;
            let kva = [first_kva, other.kva(self.kw_per_unit())?];
            let mut ratings: Vec<Rating> = kva.into_iter().flatten().map(Rating::Kva).collect();
            if let (2, Some(kva)) = (reached.len(), first_kva) {
                report.shared_winding(&unit.place, unit.name(), kva);
            }
            let rated_kv = [rated(first)? * self.kv_per_unit, rated(other)? * self.kv_per_unit];
            let mut closed = true;
            for (winding, kv) in [first, other].into_iter().zip(rated_kv) {
                let terminals = Vec::from_iter(self.graph.follow(winding.end, "Terminal"));
                closed &= terminals[0].flag("connected")? != Some(false);
                let per_amp = kv * if phases == Phases::ABC { SQRT_3 } else { 1.0 };
                ratings.extend(self.limits(unit, &terminals)?.into_iter().map(|limit| match limit {
                    Rating::Amps(amps) => Rating::Kva(amps * per_amp),
                    power => power,
                }));
            }
            let ohms = self.leakage_ohms(first, other, rated_kv[0] / rated_kv[1])?;
            // A regulator holds the second end of its branch.
            let order = if self.is_sensed(first.end, other.end)? { [1, 0] } else { [0, 1] };
            let sides = order.map(|side| [first, other][side]);
            let transformer = Transformer {
                no_load: if reached.len() == 1 { self.no_load(&windings)? } else { Complex64::ZERO },
                shared_kva: first_kva.filter(|_| others.len() > 1),
                ..self.taps(sides.map(|it| it.end), order.map(|side| rated_kv[side]), report)?
            };
            self.network.branches.push(Branch {
                key: unit.id.clone(),
                phases,
                impedance: Impedance::PerUnit(ohms / rated_kv[0].powi(2)),
                ratings,
                transformer: Some(transformer.connected(sides.map(Winding::is_between_phases))),
                available,
                closed,
                ..Branch::new(unit.name(), unit.place.clone(), order.map(|side| ends[side]))
            });
        }
        Ok(())
    }

    /// Whether a tap changer on either of these ends is controlled by the voltage at the bus of the first.
    fn is_sensed(&mut self, end: &Object, other: &Object) -> Result<bool, Error> {
        let graph = self.graph;
        let changers = [end, other].into_iter().flat_map(|it| graph.parts(it, "RatioTapChanger"));
        let controls = changers.filter_map(|changer| graph.follow(changer, "TapChangerControl"));
        let bus = self.bus_of_end(end)?;
        let mut terminals = controls.filter_map(|control| graph.follow(control, "Terminal"));
        Ok(terminals.any(|terminal| self.bus_at(terminal).is_ok_and(|sensed| sensed == bus)))
    }

    /// The kW and kvar that the core draws.
    fn no_load(&self, windings: &[Winding]) -> Result<Complex64, Error> {
        let mut power = Complex64::ZERO;
        for winding in windings {
            let kv = winding.data.number("ratedU")?.unwrap_or(0.0) * self.kv_per_unit;
            let cores = self.graph.related(winding.end, "CoreAdmittance", "TransformerCoreAdmittance");
            let core = cores.first().copied().unwrap_or(winding.end);
            let [g, b] = [core.number("g")?, core.number("b")?].map(|it| it.unwrap_or(0.0).abs());
            power += Complex64::new(g, b) * kv * kv * 1e3;
            if let Some(test) = self.graph.parts(winding.data, "NoLoadTest").next() {
                let kw = test.number("loss")?.unwrap_or(0.0).abs();
                let share = test.number("excitingCurrent")?.unwrap_or(0.0) / 100.0;
                let kva = share * winding.kva(self.kw_per_unit())?.unwrap_or(0.0);
                power += Complex64::new(kw, (kva * kva - kw * kw).max(0.0).sqrt());
            }
        }
        Ok(power)
    }

    fn bus_of_end(&mut self, end: &Object) -> Result<usize, Error> {
        let terminal = self.graph.follow(end, "Terminal");
        let bus =
            self.bus_at(terminal.ok_or_else(|| end.place.error(format!("{} has no Terminal", end.name())))?)?;
        self.network.levels_kv.extend(
            self.base_voltage(end)?
                .map(|voltage| voltage * self.kv_per_unit)
                .filter(|kv| !self.network.levels_kv.contains(kv)),
        );
        Ok(bus)
    }

    /// As seen from the first winding.
    fn leakage_ohms(&self, first: &Winding, other: &Winding, turns: f64) -> Result<Complex64, Error> {
        let own = super::ohms(first.data)? + super::ohms(other.data)? * turns * turns;
        let is_between =
            |test: &&Object| self.graph.parts(other.data, &test.class).any(|same| same.id == test.id);
        if let Some(mesh) = self.graph.parts(first.data, "TransformerMeshImpedance").find(is_between) {
            return super::ohms(mesh);
        }
        let test = self.graph.parts(first.data, "ShortCircuitTest").find(is_between);
        Ok(match test.map(|test| test.number("leakageImpedance")).transpose()?.flatten() {
            Some(z) => Complex64::new(own.re, (z * z - own.re * own.re).max(0.0).sqrt()),
            None => own,
        })
    }

    fn taps(
        &self,
        ends: [&Object; 2],
        rated_kv: [f64; 2],
        report: &mut Report,
    ) -> Result<Transformer, Error> {
        let changers = ends.map(|end| self.graph.parts(end, "RatioTapChanger").next());
        let mut raised = [1.0; 2];
        for (side, changer) in changers.iter().enumerate() {
            raised[side] = changer.map_or(Ok(1.0), |changer| self.ratio_at(changer, self.step(changer)?))?;
        }
        let tap = raised[1] / raised[0];
        let mut regulation = None;
        for (side, changer) in changers.into_iter().enumerate() {
            let Some(changer) = changer else { continue };
            // With no ratio of its own, a transformer with a tap changer is a regulator, whatever it is set to.
            regulation = regulation.or((rated_kv[0] == rated_kv[1]).then_some(Regulation::held_at(tap)));
            let Some(control) = self.voltage_control(changer, "TapChangerControl")? else { continue };
            let mut taps = [tap; 2];
            for (limit, field) in taps.iter_mut().zip(["lowStep", "highStep"]) {
                let moved = changer
                    .number(field)?
                    .map_or(Ok(raised[side]), |step| self.ratio_at(changer, Some(step)))?
                    / raised[side];
                *limit *= if side == 1 { moved } else { 1.0 / moved };
            }
            taps.sort_by(f64::total_cmp);
            match self.regulation(changer, control, rated_kv[1], taps)? {
                Some(setting) => regulation = Some(setting),
                None => report.assume("These keep their saved taps, since their targets aren't voltages of the second winding:").about(&changer.place, changer.name()),
            }
        }
        Ok(Transformer { regulation, ..Transformer::new(rated_kv, tap) })
    }

    fn step(&self, changer: &Object) -> Result<Option<f64>, Error> {
        let solved =
            self.graph.parts(changer, "SvTapStep").next().map(|it| it.number("position")).transpose()?;
        Ok(changer.number("step")?.or(solved.flatten()).or(changer.number("normalStep")?))
    }

    /// How far a step raises the changer's winding.
    fn ratio_at(&self, changer: &Object, step: Option<f64>) -> Result<f64, Error> {
        let (neutral, percent) =
            (changer.number("neutralStep")?.unwrap_or(0.0), changer.number("stepVoltageIncrement")?);
        let table = self.graph.follow(changer, "RatioTapChangerTable");
        for point in table.into_iter().flat_map(|table| self.graph.parts(table, "RatioTapChangerTablePoint"))
        {
            if let Some(ratio) =
                point.number("ratio")?.filter(|_| point.number("step").is_ok_and(|it| it == step))
            {
                return Ok(ratio);
            }
        }
        Ok(1.0 + (step.unwrap_or(neutral) - neutral) * percent.unwrap_or(0.0) / 100.0)
    }

    /// None if the target is not for the second winding, or its units aren't known.
    fn regulation(
        &self,
        changer: &Object,
        control: &Object,
        rated_kv: f64,
        taps: [f64; 2],
    ) -> Result<Option<Regulation>, Error> {
        let ratio = changer.number("ptRatio")?;
        let full = match ratio.zip(changer.number("neutralU")?) {
            Some((ratio, volts)) => volts / ratio,
            None => rated_kv / self.kv_per_unit,
        };
        let per_unit =
            |field| Ok::<_, Error>(self.target_voltage(control, field)?.map(|voltage| voltage / full));
        let Some(target_pu) = per_unit("targetValue")?.filter(|pu| (0.8..=1.2).contains(pu)) else {
            return Ok(None);
        };
        let [r, x] =
            [control.number("lineDropR")?, control.number("lineDropX")?].map(Option::unwrap_or_default);
        let ohms_per_volt = ratio.zip(changer.number("ctRating")?).map_or(1.0, |(ratio, amps)| ratio / amps);
        let is_on = control.flag("lineDropCompensation")? != Some(false);
        let compensation_ohms = if is_on { Complex64::new(r, x) * ohms_per_volt } else { Complex64::ZERO };
        let reverse_pu = per_unit("reverseTargetValue")?.or(Some(target_pu));
        let turns =
            control.flag("reversible")? == Some(true) && control.flag("reverseToNeutral")? != Some(true);
        let reverse_pu = reverse_pu.filter(|_| turns);
        // Some programs write watts here, so kW is the cautious reading.
        let threshold_kw = control.number("reversingPowerThreshold")?.unwrap_or(OPENDSS_TURNING_KW);
        let turning_kw = if turns { threshold_kw } else { f64::INFINITY };
        let band_pu = per_unit("targetDeadband")?.unwrap_or(0.0);
        let (may_reverse, side_is_known) = (false, control.text("Terminal").is_some());
        Ok(Some(Regulation {
            target_pu,
            band_pu,
            compensation_ohms,
            taps,
            reverse_pu,
            turning_kw,
            may_reverse,
            side_is_known,
        }))
    }
}
