//! Ratings, phases, voltages and fault currents on the grid as it is built, whose manual switches the controllers know nothing of.

use super::World;
use super::limits::Limits;
use larkspur_grid::{Built, End, Flow};

impl World<'_> {
    /// What a breaker really feeds, with each section within its plan or cold. None if the grid has no manual switch.
    fn built_flow(&self, breaker: usize, is_cold: impl Fn(usize) -> bool) -> Option<(&Built, Flow)> {
        let built = self.grid.built()?;
        let is_closed = |switch: usize| match built.switches[switch] {
            Some(controlled) => self.circuit.closed[controlled],
            None => built.grid.is_normally_closed(switch),
        };
        let load_kw = |part: usize| {
            let whole = built.sections[part];
            let share = self.circuit.loads.within_plan_kw(whole) / self.load_kw(whole).max(f64::MIN_POSITIVE);
            let cold = built.grid.cold_load(part).filter(|_| is_cold(whole));
            built.grid.sections()[part].load_kw * cold.map_or(share, |cold| cold.factor)
        };
        let breaker = built.grid.switch_index(self.switch_id(breaker))?;
        Some((built, built.grid.flow_with_loads(breaker, is_closed, load_kw).ok()?))
    }

    /// For a section that has just gone dark: the outage's current came in and left again, and some part lay off its way.
    /// With a second fault in that part, every sensor would have read the same.
    pub fn may_hide_fault(&self, section: usize) -> bool {
        let watched = self.grid.built().filter(|_| !self.grid.file().accept_hidden_faults);
        let Some((Built { grid, .. }, outage)) = watched.zip(self.causes.of(section)) else { return false };
        let part_at = |switch: usize| {
            let side = self.grid.side_at(switch, End::Section(section));
            grid.ends(grid.switch_index(self.switch_id(switch))?)[side].section()
        };
        let carriers = self.boundary(section).filter(|switch| outage.carriers.contains(switch));
        let sensed = Vec::from_iter(carriers.filter_map(part_at));
        let is_joint = |switch: usize| grid.switches()[switch].manual && grid.is_normally_closed(switch);
        // The parts make a tree, so the current missed one only if it missed a leaf.
        let is_leaf =
            |part: usize| grid.members(End::Section(part)).iter().filter(|&&it| is_joint(it)).count() == 1;
        sensed.len() >= 2
            && grid
                .joined(sensed[0], is_joint)
                .into_iter()
                .any(|part| is_leaf(part) && !sensed.contains(&part))
    }

    pub fn built_overload(&self, breaker: usize) -> Option<String> {
        let (Built { grid, .. }, flow) = self.built_flow(breaker, |_| false)?;
        let limits = Limits::new(grid);
        if let Some(heated) = limits.overheating(&flow, |_| true) {
            return Some(heated);
        }
        let loads = flow.branches.iter().map(|it| (it.switch, it.kw - limits.rating_kw(it.switch)));
        let (switch, kw) = loads.chain(limits.export_excess(&flow)).find(|&(_, kw)| kw > 0.0)?;
        Some(format!("{:?} can carry {kw:.1} kW above its rating", grid.switches()[switch].id))
    }

    /// The same with cold load, for the switches on the way to the sections that a close has `lit`.
    pub fn built_cold_overload(
        &self,
        breaker: usize,
        lit: &[usize],
        is_cold: impl Fn(usize) -> bool,
    ) -> Option<String> {
        let (Built { grid, sections, .. }, flow) = self.built_flow(breaker, is_cold)?;
        let limits = Limits::new(grid);
        let lit = (0..flow.branches.len()).filter(|&it| lit.contains(&sections[flow.branches[it].section]));
        let worst = lit.flat_map(|it| flow.path_up(it)).find(|it| it.kw > limits.rating_kw(it.switch))?;
        Some(format!("{:?} carries {:.1} kW, above its rating", grid.switches()[worst.switch].id, worst.kw))
    }

    pub fn built_voltage_or_phases(&self, breaker: usize) -> Option<String> {
        let (Built { grid, .. }, flow) = self.built_flow(breaker, |_| false)?;
        let limits = Limits::new(grid);
        flow.branches.iter().enumerate().find_map(|(index, branch)| {
            let id = &grid.sections()[branch.section].id;
            let narrow = limits.lacks_phase(&flow, index).map(|narrow| &grid.switches()[narrow].id);
            let low =
                || limits.is_low(branch).then(|| format!("takes {id:?} to {:.4} p.u.", branch.voltage_pu));
            narrow
                .map(|it| format!("feeds {id:?} through {it:?}, which lacks one of its phases"))
                .or_else(low)
        })
    }
}
