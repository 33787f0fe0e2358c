//! A CIM transformer, whether it is described by its ends or tank by tank.

use super::rdf::Object;
use super::{Reader, is_in_service, phases_named};
use crate::Error;
use crate::network::{Branch, Impedance, Rating, Regulation, Transformer};
use larkspur_grid::Phases;
use num_complex::Complex64;

struct Winding<'a> {
    end: &'a Object,
    /// What holds its ratings: the end itself, or a catalogue entry.
    data: &'a Object,
}

impl<'a> Reader<'a> {
    pub(super) fn read_transformer(&mut self, transformer: &'a Object) -> Result<(), Error> {
        let graph = self.graph;
        let ends = graph.numbered(transformer, "PowerTransformerEnd", "endNumber");
        self.add_windings(transformer, ends.into_iter().map(|end| Winding { end, data: end }).collect())?;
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
            )?;
        }
        Ok(())
    }

    fn add_windings(&mut self, unit: &Object, windings: Vec<Winding<'a>>) -> Result<(), Error> {
        let [first, others @ ..] = windings.as_slice() else { return Ok(()) };
        let rated = |winding: &Winding| {
            let volts = winding.data.number("ratedU")?.filter(|&volts| volts > 0.0);
            volts.ok_or_else(|| winding.data.place.error(format!("{} has no ratedU", winding.data.name())))
        };
        let phases = first
            .end
            .choice("orderedPhases")
            .or(first.end.choice("phases"))
            .map_or(Phases::ABC, phases_named);
        let bank = self.graph.follow(unit, "PowerTransformer");
        let mut reached = vec![];
        for other in others {
            let ends = [self.bus_of_end(first.end)?, self.bus_of_end(other.end)?];
            // Both halves of a centre-tapped winding end at one bus.
            if reached.contains(&ends) {
                continue;
            }
            reached.push(ends);
            let (kv, turns) = (rated(first)? * self.kv_per_unit, rated(first)? / rated(other)?);
            let (tap, regulation) = self.tap_changer(other.end)?;
            let transformer = Transformer { turns, tap: tap / self.tap_changer(first.end)?.0, regulation };
            self.network.branches.push(Branch {
                phases,
                impedance: Impedance::PerUnit(self.leakage_ohms(first, other, turns)? / (kv * kv)),
                rating: other.data.number("ratedS")?.map(|power| Rating::Kva(power * self.kw_per_unit())),
                transformer: Some(transformer),
                available: is_in_service(unit) && bank.is_none_or(is_in_service),
                ..Branch::new(unit.name(), unit.place.clone(), ends)
            });
        }
        Ok(())
    }

    fn bus_of_end(&mut self, end: &Object) -> Result<usize, Error> {
        let terminal = self.graph.follow(end, "Terminal");
        self.bus_at(terminal.ok_or_else(|| end.place.error(format!("{} has no Terminal", end.name())))?)
    }

    /// As seen from the first winding.
    fn leakage_ohms(&self, first: &Winding, other: &Winding, turns: f64) -> Result<Complex64, Error> {
        let is_between =
            |test: &&Object| self.graph.parts(other.data, &test.class).any(|same| same.id == test.id);
        if let Some(mesh) = self.graph.parts(first.data, "TransformerMeshImpedance").find(is_between) {
            return super::ohms(mesh);
        }
        let own = super::ohms(first.data)? + super::ohms(other.data)? * turns * turns;
        let test = self.graph.parts(first.data, "ShortCircuitTest").find(is_between);
        Ok(match test.map(|test| test.number("leakageImpedance")).transpose()?.flatten() {
            Some(z) => Complex64::new(own.re, (z * z - own.re * own.re).max(0.0).sqrt()),
            None => own,
        })
    }

    /// How far an end's tap raises it, and the setting of the tap's control.
    fn tap_changer(&self, end: &Object) -> Result<(f64, Option<Regulation>), Error> {
        let Some(changer) = self.graph.parts(end, "RatioTapChanger").next() else { return Ok((1.0, None)) };
        let or_zero = |object: &Object, field| object.number(field).map(|number| number.unwrap_or(0.0));
        let neutral = or_zero(changer, "neutralStep")?;
        let steps = changer.number("step")?.or(changer.number("normalStep")?).unwrap_or(neutral) - neutral;
        let tap = 1.0 + steps * or_zero(changer, "stepVoltageIncrement")? / 100.0;

        // Without the instrument ratios the target's units are unknown, and the saved tap stands in for it.
        let control =
            self.graph.follow(changer, "TapChangerControl").filter(|it| it.flag("enabled") != Some(false));
        let (Some(control), Some(ratio), Some(amps), Some(volts)) =
            (control, changer.number("ptRatio")?, changer.number("ctRating")?, changer.number("neutralU")?)
        else {
            return Ok((tap, None));
        };
        let compensation_ohms =
            Complex64::new(or_zero(control, "lineDropR")?, or_zero(control, "lineDropX")?) * ratio / amps;
        let reversible = control.flag("reversible") == Some(true);
        let regulation =
            |target| Regulation { target_pu: target * ratio / volts, compensation_ohms, reversible };
        Ok((tap, control.number("targetValue")?.map(regulation)))
    }
}
