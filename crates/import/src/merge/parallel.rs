//! Makes one link of those between the same two buses.
//!
//! Those on one phase share its load by their impedances, and are full when the first of them is. Load can't move from
//! one phase to another, so the whole is then as weak as its weakest phase.

use super::link::{Link, Regulator, phase_count, slowest};
use crate::network::{Matrix, SQRT_3};
use larkspur_grid::Phases;
use num_complex::Complex64;
use std::collections::BTreeMap;

/// Stands in for no impedance, so that such paths share the flow equally and leave none to others.
const LEAST_Z: f64 = 1e-12;

/// One of several ways to the same bus, or all of them together.
#[derive(Clone, Copy)]
pub struct Path {
    pub z: Complex64,
    /// Its voltage with no load, or its gain.
    pub pu: f64,
    pub kva: f64,
}

/// The part of the flow that each path takes.
fn shares(paths: &[Path]) -> Vec<Complex64> {
    let admittance =
        |path: &Path| if path.z.norm() < LEAST_Z { (1.0 / LEAST_Z).into() } else { path.z.inv() };
    let total: Complex64 = paths.iter().map(admittance).sum();
    paths.iter().map(|path| admittance(path) / total).collect()
}

pub fn side_by_side(paths: &[Path]) -> Path {
    let shared = || paths.iter().zip(shares(paths));
    let pu: f64 = shared().map(|(path, share)| path.pu * share.re).sum();
    let limit = |(path, share): (&Path, Complex64)| {
        // Unequal taps drive a current round the loop.
        let circling_kva =
            if path.z.norm() < LEAST_Z { 0.0 } else { (path.pu - pu).abs() / path.z.norm() * 1e3 };
        (path.kva - circling_kva).max(0.0) / share.norm()
    };
    let stiffest = shared().min_by(|a, b| a.0.z.norm().total_cmp(&b.0.z.norm()));
    let z = stiffest.map_or(Complex64::ZERO, |(path, share)| path.z * share);
    Path { z, pu, kva: shared().map(limit).fold(f64::INFINITY, f64::min) }
}

pub fn combine(members: Vec<Link>) -> Link {
    if members.len() == 1 {
        return members[0].clone();
    }
    let regulating = members.iter().find(|it| it.regulator.is_some());
    let ends = regulating.or(members.iter().find(|it| it.is_transformer)).unwrap_or(&members[0]).ends;
    let bank = Bank::new(&members);
    let gain = |member: &Link| if member.ends == ends { member.gain } else { 1.0 / member.gain };
    let whole = bank.as_one(gain, |member| member.kva);
    let stated_kw = bank.as_one(|_| 1.0, |member| member.stated_kw.unwrap_or(f64::INFINITY)).kva;
    let regulators: Vec<Regulator> = members.iter().filter_map(|it| it.regulator).collect();
    let regulator = regulators.first().map(|&first| {
        let at_limit = |member: &Link, end: usize| match member.regulator {
            Some(regulator) if member.ends == ends => regulator.gains[end],
            _ => gain(member),
        };
        Regulator {
            target_pu: regulators.iter().map(|it| it.target_pu).fold(f64::INFINITY, f64::min),
            reverse_pu: first
                .reverse_pu
                .and(regulators.iter().filter_map(|it| it.reverse_pu).reduce(f64::min)),
            band_pu: regulators.iter().map(|it| it.band_pu).fold(0.0, f64::max),
            compensation: regulators.iter().map(|it| it.compensation).sum::<Complex64>()
                / regulators.len() as f64,
            gains: [0, 1].map(|end| bank.as_one(|member| at_limit(member, end), |_| 0.0).pu),
            turning_kw: regulators.iter().map(|it| it.turning_kw).fold(0.0, f64::max),
            may_reverse: regulators.iter().all(|it| it.may_reverse),
            ..first
        }
    });
    Link {
        ends,
        phases: members.iter().fold(Phases::NONE, |all, it| all.union(it.phases)),
        z: whole.z,
        coupling: coupling(&members, whole.z),
        gain: whole.pu,
        charging_kvar: members.iter().map(|it| it.charging_kvar).sum(),
        kva: whole.kva,
        stated_kw: stated_kw.is_finite().then_some(stated_kw),
        is_transformer: members.iter().any(|it| it.is_transformer),
        wound_pu: [0, 1].map(|end| {
            let wound_pu = |it: &Link| it.wound_pu[usize::from(it.ends[1] == ends[end])];
            members.iter().map(wound_pu).fold(0.0, f64::max)
        }),
        no_load: members.iter().map(|it| it.no_load).sum(),
        shared_kva: members.iter().map(|it| it.shared_kva).sum(),
        regulator,
        reclose_ms: slowest(members.iter()),
        ..members[0].clone()
    }
}

/// Lines side by side are taken to be coupled as the first is. Those on different phases are not coupled at all.
fn coupling(members: &[Link], z: Complex64) -> Option<Box<Matrix>> {
    let first = &members[0];
    let is_alike = first.z != Complex64::ZERO && members.iter().all(|it| it.phases == first.phases);
    let matrix = first.coupling.as_ref().filter(|_| is_alike)?;
    Some(Box::new(matrix.map(|row| row.map(|it| it * z / first.z))))
}

/// The members on each phase, and those whose windings span each pair of phases.
struct Bank<'a> {
    along: BTreeMap<u8, Vec<&'a Link>>,
    across: BTreeMap<u8, Vec<&'a Link>>,
    phases: f64,
}

impl<'a> Bank<'a> {
    fn new(members: &'a [Link]) -> Bank<'a> {
        let (mut along, mut across) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
        for member in members {
            if member.spans_phases {
                across.entry(member.phases.0).or_default().push(member);
                continue;
            }
            // A secondary may have no phase of its own.
            let is_on =
                |&phase: &u8| member.phases.contains(Phases(phase)) || (member.phases.0, phase) == (0, 1);
            [1, 2, 4]
                .into_iter()
                .filter(is_on)
                .for_each(|phase| along.entry(phase).or_default().push(member));
        }
        let phases = members.iter().fold(Phases::NONE, |all, it| all.union(it.phases));
        Bank { along, across, phases: phase_count(phases) }
    }

    fn as_one(&self, gain: impl Fn(&Link) -> f64, limit: impl Fn(&Link) -> f64) -> Path {
        // Each strand is given as the whole bank would be if all were like it.
        let strand = |members: &[&Link], scales: &dyn Fn(&Link) -> [f64; 2]| {
            let path = |member: &&Link| {
                let [z, kva] = scales(member);
                Path { z: member.z * z, pu: gain(member), kva: limit(member) * kva }
            };
            side_by_side(&members.iter().map(path).collect::<Vec<_>>())
        };
        let on_one_phase = |member: &Link| {
            let times = self.phases / phase_count(member.phases);
            [1.0 / times, times]
        };
        let in_delta = |_: &Link| match self.across.len() {
            1 => [1.0, 1.0],
            2 => [2.0 / 3.0, SQRT_3],
            _ => [1.0 / 3.0, 3.0],
        };
        let along: Vec<Path> = self.along.values().map(|members| strand(members, &on_one_phase)).collect();
        let across: Vec<Path> = self.across.values().map(|members| strand(members, &in_delta)).collect();
        let all = || along.iter().chain(&across);
        // An open delta sets all three voltages between phases, though its common phase is a jumper.
        let setting = across.iter().chain(along.iter().filter(|_| across.len() < 2));
        Path {
            z: all().map(|it| it.z).reduce(larger).unwrap_or_default(),
            pu: setting.map(|it| it.pu).fold(f64::INFINITY, f64::min),
            kva: all().map(|it| it.kva).fold(f64::INFINITY, f64::min),
        }
    }
}

/// The larger resistance, with the larger reactance.
pub fn larger(a: Complex64, b: Complex64) -> Complex64 {
    Complex64::new(a.re.max(b.re), a.im.max(b.im))
}
