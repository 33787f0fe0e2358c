//! The common model that every reader gives: buses, the branches between them, loads and supplies.

use crate::Place;
use crate::demand::Output;
use larkspur_grid::{Comms, Phases};
use num_complex::Complex64;

pub const SQRT_3: f64 = 1.732_050_807_568_877_2;
/// What OpenDSS, and so every CIM file exported from it, has where no one gave a rating.
pub const OPENDSS_AMPS: f64 = 400.0;
/// What OpenDSS has as a regulator's reverse threshold, where no one gave one.
pub const OPENDSS_TURNING_KW: f64 = 100.0;
/// No generator, store or load on a feeder has a limit this high, so it only fills a column.
pub const ABSURD_KW: f64 = 500_000.0;
/// A winding this near a nominal voltage is wound for it.
const NEAR: f64 = 1.12;

/// The voltage of each phase of a balanced supply.
pub const ROTATION: [Complex64; 3] =
    [Complex64::new(1.0, 0.0), Complex64::new(-0.5, -SQRT_3 / 2.0), Complex64::new(-0.5, SQRT_3 / 2.0)];

/// A line's impedances, each phase's own and between phases, in the order ABC.
pub type Matrix = [[Complex64; 3]; 3];

pub struct Network {
    pub name: String,
    pub place: Place,
    pub buses: Vec<Bus>,
    pub branches: Vec<Branch>,
    pub loads: Vec<Load>,
    pub generators: Vec<Generator>,
    pub hazards: Vec<Hazard>,
    /// The ends of each branch that a fuse protects, where the format has fault rates.
    pub fuses: Vec<[usize; 2]>,
    pub supplies: Vec<Supply>,
    pub shunts: Vec<Shunt>,
    pub capacitors: Vec<Capacitor>,
    pub earths: Vec<Earth>,
    /// The nominal voltages that the model uses, for buses that give none.
    pub levels_kv: Vec<f64>,
    /// Its ratings of [`OPENDSS_AMPS`] may be a default that a program wrote out.
    pub may_hold_default_amps: bool,
    /// Its ratings limit power, and not current, so they hold at any voltage.
    pub rates_power: bool,
    /// Its lines have their [`Branch::coupling`].
    pub has_coupling: bool,
}

impl Network {
    pub fn new(name: &str, place: &Place) -> Network {
        let (name, place) = (name.into(), place.clone());
        Network {
            name,
            place,
            buses: vec![],
            branches: vec![],
            loads: vec![],
            generators: vec![],
            hazards: vec![],
            fuses: vec![],
            supplies: vec![],
            shunts: vec![],
            capacitors: vec![],
            earths: vec![],
            levels_kv: vec![],
            may_hold_default_amps: false,
            rates_power: false,
            has_coupling: false,
        }
    }

    pub fn add_bus(&mut self, bus: Bus) -> usize {
        self.buses.push(bus);
        self.buses.len() - 1
    }
}

/// The nominal voltage that equipment of this rated voltage is made for.
pub fn level(rated_kv: f64, levels_kv: &[f64]) -> f64 {
    let apart = |kv: &f64| (kv / rated_kv).max(rated_kv / kv);
    let near = levels_kv.iter().copied().filter(|kv| *kv > 0.0 && apart(kv) < NEAR);
    near.min_by(|a, b| apart(a).total_cmp(&apart(b))).unwrap_or(rated_kv)
}

#[derive(Clone, Default)]
pub struct Bus {
    pub id: String,
    /// What tells it from another of the same name, in any export of the model.
    pub key: String,
    /// Nominal, line to line. Where it isn't given it follows from the supplies and transformers.
    pub kv: Option<f64>,
    pub xy: Option<[f64; 2]>,
    /// A point made up to stand between a switch and its line.
    pub auxiliary: bool,
    pub priority: i32,
    pub phases: Option<Phases>,
}

/// A line, a transformer or a switch; or a line or a transformer that can itself be switched.
#[derive(Clone)]
pub struct Branch {
    pub id: String,
    /// As [`Bus::key`].
    pub key: String,
    pub place: Place,
    pub ends: [usize; 2],
    pub phases: Phases,
    pub impedance: Impedance,
    /// In ohms.
    pub coupling: Option<Box<Matrix>>,
    /// A line's whole susceptance to earth, as in [`Capacitor`].
    pub charging_siemens: f64,
    /// The lowest counts.
    pub ratings: Vec<Rating>,
    pub transformer: Option<Transformer>,
    pub switch: Option<Switch>,
    /// The dead times of the protection that trips it.
    pub reclose_ms: Vec<f64>,
    /// In the normal layout.
    pub closed: bool,
    /// The model says that it is closed at present, whatever is normal.
    pub closed_now: bool,
    /// False if the model says that it can't be used. Formats that mark their ties that way only open it.
    pub available: bool,
    /// The user named it as a tie.
    pub named: bool,
}

impl Branch {
    /// A closed three-phase branch with no impedance.
    pub fn new(id: impl Into<String>, place: Place, ends: [usize; 2]) -> Branch {
        Branch {
            id: id.into(),
            key: String::new(),
            place,
            ends,
            phases: Phases::ABC,
            impedance: Impedance::Ohms(Complex64::ZERO),
            coupling: None,
            charging_siemens: 0.0,
            ratings: vec![],
            transformer: None,
            switch: None,
            reclose_ms: vec![],
            closed: true,
            closed_now: false,
            available: true,
            named: false,
        }
    }
}

/// That of the balanced three-phase branch with the same drop and losses for the same total power.
#[derive(Clone, Copy)]
pub enum Impedance {
    Ohms(Complex64),
    /// On a base of 1 MVA, and for a transformer its second winding's rated voltage.
    PerUnit(Complex64),
}

impl Impedance {
    /// From the phase impedance matrix of a line, in ohms.
    ///
    /// Equal currents 120° apart see the self impedance less half of each mutual one. On n phases the same
    /// power takes 3/n times the current.
    pub fn of_line(phases: usize, entry: impl Fn(usize, usize) -> Complex64) -> Impedance {
        let pairs = (0..phases).flat_map(|row| (0..phases).map(move |column| (row, column)));
        let sum: Complex64 = pairs.map(|(i, j)| entry(i, j) * if i == j { 1.0 } else { -0.5 }).sum();
        Impedance::Ohms(sum * 3.0 / (phases * phases).max(1) as f64)
    }

    /// From each phase's own impedance, in ohms, with none between phases.
    pub fn uncoupled(phases: usize, own: Complex64) -> Impedance {
        Impedance::of_line(phases, |i, j| if i == j { own } else { Complex64::ZERO })
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Rating {
    /// In each phase.
    Amps(f64),
    Kva(f64),
    /// Given in the grid's own terms, so never adjusted.
    Kw(f64),
}

#[derive(Clone, Copy)]
pub struct Transformer {
    /// The windings' rated voltages: both line to line, or both to neutral.
    pub rated_kv: [f64; 2],
    /// How far the taps raise the second end.
    pub tap: f64,
    pub regulation: Option<Regulation>,
    /// It is one unit of a bank, with a winding from one phase to another.
    pub spans_phases: bool,
    /// The kW and kvar that it draws with no load.
    pub no_load: Complex64,
    /// The rating of its first winding, if that also feeds a third.
    pub shared_kva: Option<f64>,
}

impl Transformer {
    pub fn new(rated_kv: [f64; 2], tap: f64) -> Transformer {
        let no_load = Complex64::ZERO;
        Transformer { rated_kv, tap, regulation: None, spans_phases: false, no_load, shared_kva: None }
    }

    /// For a single-phase unit: whether each winding lies between two phases, and not from one to neutral.
    pub fn connected(mut self, between_phases: [bool; 2]) -> Transformer {
        self.spans_phases = between_phases.contains(&true);
        for (kv, is_between) in self.rated_kv.iter_mut().zip(between_phases) {
            if self.spans_phases && !is_between {
                *kv *= SQRT_3;
            }
        }
        self
    }
}

/// An automatic tap changer's setting, for the second end.
#[derive(Clone, Copy)]
pub struct Regulation {
    /// These two are on the second winding's rated voltage.
    pub target_pu: f64,
    pub band_pu: f64,
    /// The line whose drop it makes up for.
    pub compensation_ohms: Complex64,
    /// The least and the most that [`Transformer::tap`] can be.
    pub taps: [f64; 2],
    /// What it holds the first end at when it is fed from the second, if it notices.
    pub reverse_pu: Option<f64>,
    /// The flow that makes it notice a change of direction. Infinite if none does, and 0 if its taps never move.
    pub turning_kw: f64,
    /// The user lets it be fed from the second end.
    pub may_reverse: bool,
    /// If not, it is taken to hold the end that it normally feeds.
    pub side_is_known: bool,
}

impl Regulation {
    /// A regulator whose setting isn't known, or isn't in use.
    pub fn held_at(tap: f64) -> Regulation {
        Regulation {
            target_pu: 1.0,
            band_pu: 0.0,
            compensation_ohms: Complex64::ZERO,
            taps: [tap; 2],
            reverse_pu: None,
            turning_kw: 0.0,
            may_reverse: false,
            side_is_known: false,
        }
    }
}

#[derive(Clone, Copy, Default)]
pub struct Switch {
    pub duty: Duty,
    pub operate_ms: Option<f64>,
    pub comms: Option<Comms>,
    /// The model forbids moving it.
    pub locked: bool,
    /// The model has no switches, and this one stands for a whole line.
    pub implied: bool,
    /// The user named it with `--manual`.
    pub kept: bool,
}

impl Switch {
    pub fn of(duty: Duty) -> Option<Switch> {
        Some(Switch { duty, ..Switch::default() })
    }

    pub fn implied() -> Option<Switch> {
        Some(Switch { implied: true, ..Switch::default() })
    }
}

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Duty {
    /// A fuse, jumper or disconnector, which no controller can work under load.
    Manual,
    #[default]
    LoadBreak,
    /// A breaker or recloser.
    FaultBreak,
}

pub struct Load {
    pub id: String,
    pub place: Place,
    pub bus: usize,
    /// kW and kvar.
    pub power: Complex64,
    pub customers: u32,
    /// It draws the same on all three phases.
    pub balanced: bool,
    pub shares: Shares,
}

/// The part of something's power that each phase carries. What these leave is spread over its bus's phases.
pub type Shares = [Complex64; 3];
/// Of something that is on all the phases of its bus alike.
pub const EVEN: Shares = [Complex64::ZERO; 3];

/// The phases that a load is on.
#[derive(Clone, Copy)]
pub struct Connection {
    pub phases: Phases,
    /// It lies between two of them, and not from each to neutral.
    pub spans_phases: bool,
}

impl Connection {
    /// Of a load that has this much from each phase to neutral or, in delta, from each phase to the next.
    pub fn shares_of_parts(parts: [Complex64; 3], is_delta: bool) -> Shares {
        let (whole, mut shares) = (parts.iter().sum::<Complex64>(), [Complex64::ZERO; 3]);
        for (phase, part) in parts.into_iter().enumerate().filter(|_| whole != Complex64::ZERO) {
            let phases = Phases(1 << phase | u8::from(is_delta) << ((phase + 1) % 3));
            let own = Connection { phases, spans_phases: is_delta }.shares();
            shares.iter_mut().zip(own).for_each(|(share, own)| *share += own * part / whole);
        }
        shares
    }

    /// The part of its power that each phase gives. Between two phases, the one current leads one voltage and lags the other.
    pub fn shares(self) -> Shares {
        let on: Vec<usize> = (0..3).filter(|phase| self.phases.contains(Phases(1 << phase))).collect();
        let mut shares = [Complex64::ZERO; 3];
        match on[..] {
            [a, b] if self.spans_phases => {
                let across = ROTATION[a] - ROTATION[b];
                (shares[a], shares[b]) = (ROTATION[a] / across, -ROTATION[b] / across);
            }
            _ => on.iter().for_each(|&phase| shares[phase] = (1.0 / on.len() as f64).into()),
        }
        shares
    }
}

/// Whether one phase carries more than another, beyond the rounding of a model's figures.
pub fn is_uneven(shares: Shares) -> bool {
    shares.iter().any(|share| (share - shares[0]).norm() > 1e-3)
}

impl Load {
    /// Balanced, with no count of customers.
    pub fn new(id: impl Into<String>, place: Place, bus: usize, power: Complex64) -> Load {
        Load { id: id.into(), place, bus, power, customers: 0, balanced: true, shares: EVEN }
    }
}

/// Anything that can give power, or whose kvar come and go as a generator's do.
pub struct Generator {
    pub id: String,
    pub place: Place,
    pub bus: usize,
    pub shares: Shares,
    pub output: Output,
    /// It absorbs kvar only to bring its bus down to this voltage, line to line.
    pub held_kv: Option<f64>,
}

impl Generator {
    /// None if it has no output.
    pub fn new(id: &str, place: &Place, bus: usize, shares: Shares, output: Output) -> Option<Generator> {
        let (id, place) = (id.into(), place.clone());
        (output != Output::default()).then_some(Generator { id, place, bus, shares, output, held_kv: None })
    }
}

/// Something that has lasting faults. It lies between two buses, or at one.
pub struct Hazard {
    pub ends: [usize; 2],
    pub per_year: f64,
    pub repair_hours: Option<f64>,
}

/// A reactor or a resistor from the phases to earth.
pub struct Shunt {
    pub id: String,
    pub place: Place,
    pub bus: usize,
    pub shares: Shares,
    /// Of each phase of the balanced shunt that draws the same.
    pub siemens: Complex64,
}

/// A bank with all its steps in. It may be on or off.
pub struct Capacitor {
    pub bus: usize,
    pub shares: Shares,
    /// Of each phase of the balanced bank that gives the same.
    pub siemens: f64,
}

/// A bus whose phases are joined to earth.
pub struct Earth {
    pub id: String,
    pub place: Place,
    pub bus: usize,
    /// Not only at present, or for a study.
    pub is_normal: bool,
}

pub struct Supply {
    pub bus: usize,
    pub voltage_pu: f64,
    pub capacity_kw: Option<f64>,
    /// The model's own limit. Infinite if it has none.
    pub kva: f64,
    /// What lies between its set voltage and its bus.
    pub ohms: Complex64,
}

impl Supply {
    /// With no limit and no impedance.
    pub fn new(bus: usize, voltage_pu: f64) -> Supply {
        Supply { bus, voltage_pu, capacity_kw: None, kva: f64::INFINITY, ohms: Complex64::ZERO }
    }
}
