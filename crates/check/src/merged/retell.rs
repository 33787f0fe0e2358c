//! Puts a record in the terms of a grid that has more manual switches than the run's.

use larkspur_grid::Grid;
use larkspur_scenario::{Action, Ev, Record};
use rustc_hash::{FxHashMap, FxHashSet};

pub struct Reteller<'a> {
    real: &'a Grid,
    merged: &'a Grid,
    /// For each of the run's switches, its index in the merged grid.
    switches: Vec<Option<usize>>,
    /// For each of the run's sections, the one whose id its merged section has.
    firsts: Vec<usize>,
    /// What events have set for each part.
    load_kw: FxHashMap<usize, f64>,
    solar: FxHashMap<usize, [f64; 2]>,
    faulted: FxHashSet<usize>,
}

impl<'a> Reteller<'a> {
    pub fn new(real: &'a Grid, merged: &'a Grid) -> Self {
        let first = |id: &str| real.section_index(&merged.sections()[merged.section_holding(id)?].id);
        let firsts = real.sections().iter().map(|part| first(&part.id).expect("both grids are of one file"));
        Reteller {
            real,
            merged,
            switches: real.switches().iter().map(|switch| merged.switch_index(&switch.id)).collect(),
            firsts: firsts.collect(),
            load_kw: FxHashMap::default(),
            solar: FxHashMap::default(),
            faulted: FxHashSet::default(),
        }
    }

    /// None if it is by a manual switch's controller, or about that switch.
    pub fn retell(&mut self, record: &Record) -> Option<Record> {
        let mut record = record.clone();
        match &mut record.ev {
            // These come by the million. The rest go by way of their ids.
            Ev::View { by, switch, .. } | Ev::Unsure { by, switch } => {
                (*by, *switch) = (self.switches[*by]?, self.switches[*switch]?);
                return Some(record);
            }
            Ev::Event(event) | Ev::End(event) => {
                (event.on, event.after_ms) = (None, 0.0);
                let asked = event.action.request(self.real).map(|(_, controller)| controller);
                if let Action::Tag { switch, .. } | Action::Untag { switch, .. } = &mut event.action {
                    *switch = asked;
                }
                self.merge(&mut event.action)?;
            }
            Ev::HotLine { section, .. }
            | Ev::Located { section, .. }
            | Ev::Cleared { section, .. }
            | Ev::RepairReport { section, .. }
            | Ev::Provisioned { section, .. }
            | Ev::Served { section: Some(section), .. } => *section = self.firsts[*section],
            Ev::Refused(refusal) => refusal.sections.iter_mut().for_each(|it| *it = self.firsts[*it]),
            _ => {}
        }
        Record::parse(&record.to_json(self.real), self.merged).ok()?
    }

    /// None for a repair that leaves another part faulted.
    fn merge(&mut self, action: &mut Action) -> Option<()> {
        let parts = |section: usize| self.real.joined(section, |switch| self.switches[switch].is_none());
        match action {
            Action::Fault { section, trips: None } => _ = self.faulted.insert(*section),
            Action::Repair { section } => {
                self.faulted.remove(section);
                if parts(*section).iter().any(|part| self.faulted.contains(part)) {
                    return None;
                }
            }
            Action::Load { section, kw } => {
                self.load_kw.insert(*section, *kw);
                let drawn_kw = |part| *self.load_kw.get(&part).unwrap_or(&self.real.sections()[part].load_kw);
                *kw = parts(*section).into_iter().map(drawn_kw).sum();
            }
            Action::Solar { section, kw, island_ms } => {
                self.solar.insert(*section, [*kw, *island_ms]);
                let each = parts(*section).into_iter().filter_map(|part| self.solar.get(&part));
                [*kw, *island_ms] = each.fold([0.0; 2], |all, one| [all[0] + one[0], one[1].max(all[1])]);
            }
            _ => {}
        }
        if let Action::Fault { section, .. }
        | Action::Repair { section }
        | Action::Load { section, .. }
        | Action::Solar { section, .. }
        | Action::DeadVoltageSensor { section, .. }
        | Action::Tag { section, .. }
        | Action::Untag { section, .. } = action
        {
            *section = self.firsts[*section];
        }
        Some(())
    }
}
