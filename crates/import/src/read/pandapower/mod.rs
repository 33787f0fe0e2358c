//! Networks saved by `pandapower.to_json`.

mod controls;
mod demand;
mod known;
mod tables;

use super::files::Allowance;
use crate::demand::{Demand, Output, at_kvar_limits};
use crate::network::{
    Branch, Bus, Capacitor, Connection, Duty, EVEN, Generator, Impedance, Load, Network, Rating, Regulation,
    Shares, Supply, Switch, Transformer,
};
use crate::{Error, Place, Report};
use demand::{Profiles, at_full_output};
use num_complex::Complex64;
use std::collections::HashMap;
use std::path::Path;
use tables::{Row, Tables, wholes};

/// A branch, and which of its two ends.
type BranchEnd = (usize, usize);

/// From the highest tap to the lowest, on a changer with the usual range of a tenth each way.
const LOWEST_TAP_SHARE: f64 = 0.9 / 1.1;

struct Reader<'a> {
    tables: &'a Tables,
    profiles: Profiles,
    network: Network,
    /// Each bus by its index, and whether it is in service.
    buses: HashMap<i64, (usize, bool)>,
    /// The branches' ends that a switch's `et`, `element` and bus may refer to.
    ends: HashMap<(&'a str, i64, usize), Vec<BranchEnd>>,
}

pub fn read(path: &Path, allowance: &mut Allowance, report: &mut Report) -> Result<Network, Error> {
    let file = Place::file(path);
    let tables = Tables::parse(allowance.text(path)?, &file, report)?;
    let network = Network::new(&super::stem(path), &file);
    let mut reader = Reader {
        tables: &tables,
        profiles: Profiles::read(&tables)?,
        network,
        buses: HashMap::new(),
        ends: HashMap::new(),
    };
    reader.read_buses(report)?;
    reader.read_lines()?;
    controls::check_set_points(&tables)?;
    reader.read_transformers(report)?;
    reader.read_switches(report)?;
    reader.read_loads(report)?;
    reader.read_generation(report)?;
    Ok(reader.network)
}

impl<'a> Reader<'a> {
    fn bus(&self, row: &Row, column: &str) -> Result<(usize, bool), Error> {
        let index = row.number(column)?;
        let bus = self.buses.get(&(index as i64)).filter(|_| index.fract() == 0.0);
        bus.copied().ok_or_else(|| row.place.error(format!("there is no bus {index}")))
    }

    fn branch(&self, row: &Row, columns: [&str; 2]) -> Result<Branch, Error> {
        let [(from, from_live), (to, to_live)] = [self.bus(row, columns[0])?, self.bus(row, columns[1])?];
        let (closed, available) = (row.is("in_service") && row.is("closed"), from_live && to_live);
        Ok(Branch {
            key: row.key(),
            closed,
            available,
            ..Branch::new(row.id(), row.place.clone(), [from, to])
        })
    }

    fn add_element(&mut self, kind: &'a str, row: &Row, branch: Branch) {
        for (side, &bus) in branch.ends.iter().enumerate() {
            self.ends.entry((kind, row.index, bus)).or_default().push((self.network.branches.len(), side));
        }
        self.network.branches.push(branch);
    }

    fn read_buses(&mut self, report: &mut Report) -> Result<(), Error> {
        for row in self.tables.rows("bus") {
            let bus = Bus {
                id: row.id(),
                key: row.key(),
                kv: Some(row.number("vn_kv")?),
                xy: row.xy(),
                ..Bus::default()
            };
            self.buses.insert(row.index, (self.network.add_bus(bus), row.is("in_service")));
            if !row.is("in_service") {
                report
                    .leave_out("Buses that are out of service, with all that is joined to them:")
                    .about(&row.place, row.id());
            }
        }
        Ok(())
    }

    fn read_lines(&mut self) -> Result<(), Error> {
        for row in self.tables.rows("line") {
            let per_km = Complex64::new(row.number("r_ohm_per_km")?, row.number("x_ohm_per_km")?);
            let farads = row.optional("c_nf_per_km").unwrap_or(0.0) * row.number("length_km")? / 1e9;
            let line = Branch {
                charging_siemens: std::f64::consts::TAU * self.tables.hertz * farads * row.factor("parallel"),
                impedance: Impedance::Ohms(per_km * row.number("length_km")? / row.factor("parallel")),
                ratings: Vec::from_iter(
                    row.optional("max_i_ka")
                        .filter(|&ka| ka > 0.0)
                        .map(|ka| Rating::Amps(ka * 1e3 * usable(row))),
                ),
                ..self.branch(row, ["from_bus", "to_bus"])?
            };
            self.add_element("l", row, line);
        }
        Ok(())
    }

    fn read_transformers(&mut self, report: &mut Report) -> Result<(), Error> {
        for row in self.tables.rows("trafo") {
            let branch = self.winding(row, "lv", row.number("sn_mva")?, ["vk_percent", "vkr_percent"])?;
            self.add_element("t", row, branch);
        }
        for row in self.tables.rows("trafo3w") {
            // pandapower names the short-circuit voltage from high to medium `hv`, and from high to low `lv`. Each
            // is on the smaller winding's rating.
            let high_mva = row.number("sn_hv_mva")?;
            let medium = self.winding(
                row,
                "mv",
                high_mva.min(row.number("sn_mv_mva")?),
                ["vk_hv_percent", "vkr_hv_percent"],
            )?;
            let low = self.winding(
                row,
                "lv",
                high_mva.min(row.number("sn_lv_mva")?),
                ["vk_lv_percent", "vkr_lv_percent"],
            )?;
            [medium, low].into_iter().for_each(|branch| self.add_element("t3", row, branch));
            report.shared_winding(&row.place, &row.id(), high_mva * 1e3);
        }
        Ok(())
    }

    fn winding(&self, row: &Row, side: &str, mva: f64, [vk, vkr]: [&str; 2]) -> Result<Branch, Error> {
        let (z, r) = (row.number(vk)? / 100.0, row.number(vkr)? / 100.0);
        let per_unit = Complex64::new(r, (z * z - r * r).max(0.0).sqrt()) / (mva * row.factor("parallel"));
        let rated_kv = [row.number("vn_hv_kv")?, row.number(&format!("vn_{side}_kv"))?];
        let tap = raised(row, side) / raised(row, "hv");
        // With no ratio of its own, a transformer with a tap changer is a regulator, whatever it is set to.
        let has_taps = row.optional("tap_step_percent").is_some_and(|percent| percent != 0.0);
        let controls = controls::of_transformer(self.tables, row);
        controls::check_side(self.tables, &controls, row, side)?;
        let regulates = row.says("oltc") || (has_taps && rated_kv[0] == rated_kv[1]) || !controls.is_empty();
        let branch = self.branch(row, ["hv_bus", &format!("{side}_bus")])?;
        let bus_kv = self.network.buses[branch.ends[1]].kv.unwrap_or(rated_kv[1]);
        let regulation = match controls::band_pu(&controls, side) {
            // The control may take the taps down from where they were saved. It gets no credit for raising them.
            Some([foot_pu, top_pu]) => Regulation {
                target_pu: (foot_pu + top_pu) / 2.0 * bus_kv / rated_kv[1],
                band_pu: (top_pu - foot_pu) * bus_kv / rated_kv[1],
                taps: [tap * LOWEST_TAP_SHARE, tap],
                side_is_known: true,
                ..Regulation::held_at(tap)
            },
            None => Regulation::held_at(tap),
        };
        let first_kva = row.optional("sn_hv_mva").map(|mva| mva * 1e3);
        let kw = row.optional("pfe_kw").unwrap_or(0.0).max(0.0);
        let kva = row.optional("i0_percent").unwrap_or(0.0) / 100.0 * first_kva.unwrap_or(mva * 1e3);
        let no_load = Complex64::new(kw, (kva * kva - kw * kw).max(0.0).sqrt()) * row.factor("parallel");
        let transformer = Transformer {
            regulation: regulates.then_some(regulation),
            no_load: if side == "mv" { Complex64::ZERO } else { no_load },
            shared_kva: first_kva,
            ..Transformer::new(rated_kv, tap)
        };
        Ok(Branch {
            impedance: Impedance::PerUnit(per_unit * raised(row, side).powi(2)),
            ratings: vec![Rating::Kva(mva * 1e3 * usable(row))],
            transformer: Some(transformer),
            ..branch
        })
    }

    /// The switches that are fuses, each with its amperes.
    fn fuses(&self) -> Result<HashMap<i64, Option<f64>>, Error> {
        let mut fuses = HashMap::new();
        for row in self.tables.rows("protection") {
            let unreadable = || row.place.error("this protection's `object` names no switch");
            let (class, device) = row.object().ok_or_else(unreadable)?;
            if class == "Fuse" {
                let switch = wholes(&device["switch_index"]).pop().ok_or_else(unreadable)?;
                fuses.insert(switch, device["rated_i_a"].as_f64());
            }
        }
        Ok(fuses)
    }

    fn read_switches(&mut self, report: &mut Report) -> Result<(), Error> {
        let fuses = self.fuses()?;
        let rows = self.tables.rows("switch");
        if rows.is_empty() {
            report
                .assume("The model has no switches, so every line is one, and one out of service is a tie.");
            let lines = self.network.branches.iter_mut().filter(|branch| branch.transformer.is_none());
            lines.for_each(|line| line.switch = Switch::implied());
        }
        for row in rows {
            let branch = match row.text("et") {
                "b" => {
                    let (ohms, angle) =
                        (row.optional("z_ohm").unwrap_or(0.0), 1_f64.atan2(self.tables.switch_rx_ratio));
                    let impedance = Impedance::Ohms(Complex64::from_polar(ohms.max(0.0), angle));
                    Branch { impedance, ..self.branch(row, ["bus", "element"])? }
                }
                _ => self.cut_in(row)?,
            };
            let duty = match row.text("type") {
                _ if fuses.contains_key(&row.index) => Duty::Manual,
                "CB" => Duty::FaultBreak,
                "DS" => Duty::Manual,
                "LBS" | "LS" | "" => Duty::LoadBreak,
                other => {
                    report.not_read(
                        &row.place,
                        format!("the type {other:?}, taken as load-break,"),
                        &row.id(),
                    );
                    Duty::LoadBreak
                }
            };
            let amps = [row.optional("in_ka").map(|ka| ka * 1e3), fuses.get(&row.index).copied().flatten()];
            self.network.branches.push(Branch {
                switch: Switch::of(duty),
                key: row.key(),
                ratings: amps.into_iter().flatten().filter(|&amps| amps > 0.0).map(Rating::Amps).collect(),
                ..branch
            });
        }
        Ok(())
    }

    /// Makes room for a switch before its line or transformer, after any other that is there.
    fn cut_in(&mut self, row: &'a Row) -> Result<Branch, Error> {
        let ((bus, _), element) = (self.bus(row, "bus")?, row.number("element")? as i64);
        let ends = self.ends.get(&(row.text("et"), element, bus));
        let ends = ends
            .ok_or_else(|| row.place.error(format!("element {element} doesn't end at this switch's bus")))?;
        let (first, side) = ends[0];
        let Branch { id, key, ends: was, available, .. } = self.network.branches[first].clone();
        let point = self.network.add_bus(Bus { id, key, auxiliary: true, ..self.network.buses[bus].clone() });
        ends.iter().for_each(|&(branch, side)| self.network.branches[branch].ends[side] = point);
        let available = available || ends.iter().any(|&(branch, _)| self.network.branches[branch].available);
        Ok(Branch {
            closed: row.is("closed"),
            available,
            ..Branch::new(row.id(), row.place.clone(), [was[side], point])
        })
    }

    fn read_loads(&mut self, report: &mut Report) -> Result<(), Error> {
        for table in ["load", "asymmetric_load", "motor", "ward", "xward"] {
            for row in self.tables.rows(table) {
                let (states, (bus, is_live)) = (self.profiles.states(row)?, self.bus(row, "bus")?);
                let (power, output) = Demand::of_load(&states);
                if !(row.is("in_service") && is_live) {
                    report.out_of_service(&row.place, &row.id(), states[0].re);
                } else {
                    report.raised(&row.place, &row.id(), states[0].re, power.re);
                    self.add_load(row, bus, power);
                    self.add_generator(row, bus, output);
                }
            }
        }
        self.read_shunts(report)
    }

    fn read_shunts(&mut self, report: &mut Report) -> Result<(), Error> {
        let mut capacitors = 0;
        for row in self.tables.rows("shunt").iter().filter(|row| row.is("in_service")) {
            let (bus, is_live) = self.bus(row, "bus")?;
            let [mw, mvar] = ["p_mw", "q_mvar"].map(|column| row.optional(column).unwrap_or(0.0));
            let rated_pu =
                row.optional("vn_kv").zip(self.network.buses[bus].kv).map_or(1.0, |(own, kv)| own / kv);
            let power =
                Complex64::new(mw.max(0.0), mvar.max(0.0)) * 1e3 * row.factor("step") / rated_pu.powi(2);
            if mvar < 0.0 {
                capacitors += 1;
                let kv = self.network.buses[bus].kv.unwrap_or(1.0) * rated_pu;
                let steps = row.factor("step").max(row.factor("max_step"));
                self.network.capacitors.push(Capacitor {
                    bus,
                    shares: EVEN,
                    siemens: -mvar * steps / kv.powi(2),
                });
            }
            if is_live && power != Complex64::ZERO {
                report.taken_as_load(&row.place, &row.id());
                self.add_load(row, bus, power);
            }
        }
        report.capacitors(capacitors);
        Ok(())
    }

    fn add_load(&mut self, row: &Row, bus: usize, power: Complex64) {
        let balanced = !row.table.starts_with("asymmetric");
        self.network.loads.push(Load {
            balanced,
            shares: shares(row),
            ..Load::new(row.id(), row.place.clone(), bus, power)
        });
    }

    fn add_generator(&mut self, row: &Row, bus: usize, output: Output) {
        self.network.generators.extend(Generator::new(&row.id(), &row.place, bus, shares(row), output));
    }

    fn read_unit(&mut self, row: &Row, bus: usize, report: &mut Report) -> Result<(), Error> {
        // Storage counts what it draws, and the others what they give.
        let is_store = &*row.table == "storage";
        let sign = if is_store { 1.0 } else { -1.0 };
        let mut states: Vec<Complex64> =
            self.profiles.states(row)?.iter().map(|state| state * sign).collect();
        states.extend(at_full_output(row, unscaled_mva(row)? * 1e3 * sign));
        if &*row.table == "gen" || row.says("controllable") {
            report.free_kvar(&row.place, &row.id());
            let columns = if is_store { ["max_q_mvar", "min_q_mvar"] } else { ["min_q_mvar", "max_q_mvar"] };
            let limits_kvar = columns.map(|column| Some(row.optional(column)? * 1e3 * -sign));
            states.extend(at_kvar_limits(Demand::of_unit(&states).output.kw, limits_kvar));
        }
        let Demand { drawn, output } = Demand::of_unit(&states);
        if &*row.table == "asymmetric_sgen" && shares(row) == EVEN {
            report
                .assume("These give nothing as they were saved, and are taken to be balanced. Save each with its output on its own phases:")
                .about(&row.place, row.id());
        }
        if let Some(power) = drawn {
            report.taken_as_load(&row.place, &row.id());
            self.add_load(row, bus, power);
        } else if is_store {
            report.idle_store(&row.place, &row.id());
        }
        self.add_generator(row, bus, output);
        Ok(())
    }

    fn read_generation(&mut self, report: &mut Report) -> Result<(), Error> {
        for table in ["ext_grid", "gen", "sgen", "asymmetric_sgen", "storage"] {
            for row in self.tables.rows(table) {
                let (bus, bus_is_live) = self.bus(row, "bus")?;
                match (table == "ext_grid" || row.says("slack"), row.is("in_service") && bus_is_live) {
                    (true, true) => {
                        let limits =
                            ["max_p_mw", "sn_mva"].into_iter().filter_map(|column| row.optional(column));
                        let kva = limits.filter(|&mva| mva > 0.0).fold(f64::INFINITY, f64::min) * 1e3;
                        self.network.supplies.push(Supply { kva, ..Supply::new(bus, row.factor("vm_pu")) });
                    }
                    (true, false) => report.dead_supply(&row.place, &row.id()),
                    (false, true) => self.read_unit(row, bus, report)?,
                    (false, false) => {}
                }
            }
        }
        Ok(())
    }
}

/// How many times one circuit's rating the branch may carry.
fn usable(row: &Row) -> f64 {
    row.factor("df") * row.factor("parallel")
}

/// How far a transformer's tap changers raise one winding.
fn raised(row: &Row, side: &str) -> f64 {
    let by = |changer: &str| {
        let column = |name: &str| format!("{changer}_{name}");
        // From version 3, a tap changer with no type does nothing. An ideal one only shifts the phase.
        let changes_ratio = match row.cell(&column("changer_type")) {
            Some(kind) => kind == "Ratio" || kind == "Symmetrical",
            None => row.cell(&column("phase_shifter")).map_or(changer == "tap", |shifts| shifts != true),
        };
        let steps = row.optional(&column("pos"))? - row.optional(&column("neutral"))?;
        let angle = row.optional(&column("step_degree")).unwrap_or(0.0).to_radians();
        let added = Complex64::from_polar(steps * row.optional(&column("step_percent"))? / 100.0, angle);
        (changes_ratio && row.text(&column("side")) == side).then(|| (1.0 + added).norm())
    };
    ["tap", "tap2"].into_iter().filter_map(by).product()
}

/// What a load draws, or a generator gives.
fn power_kva(row: &Row) -> Result<Complex64, Error> {
    Ok(unscaled_mva(row)? * 1e3 * row.factor("scaling"))
}

fn shares(row: &Row) -> Shares {
    let part = |phase: &str| {
        let [mw, mvar] =
            [format!("p_{phase}_mw"), format!("q_{phase}_mvar")].map(|it| row.optional(&it).unwrap_or(0.0));
        Complex64::new(mw, mvar)
    };
    Connection::shares_of_parts(["a", "b", "c"].map(part), row.text("type") == "delta")
}

fn unscaled_mva(row: &Row) -> Result<Complex64, Error> {
    let power = |p: &str, q: &str| Ok(Complex64::new(row.number(p)?, row.optional(q).unwrap_or(0.0)));
    match &*row.table {
        "asymmetric_load" | "asymmetric_sgen" => {
            ["a", "b", "c"].iter().map(|x| power(&format!("p_{x}_mw"), &format!("q_{x}_mvar"))).sum()
        }
        "ward" | "xward" => Ok(power("ps_mw", "qs_mvar")? + power("pz_mw", "qz_mvar")?),
        "motor" => {
            let mw = row.number("pn_mech_mw")? * row.number("loading_percent")?
                / row.number("efficiency_percent")?;
            Ok(Complex64::new(mw, mw * row.number("cos_phi")?.acos().tan()))
        }
        _ => power("p_mw", "q_mvar"),
    }
}
