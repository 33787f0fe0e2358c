//! Where one more controller or tie saves the most. Each is weighed alone, against today's grid.

use super::fault::{Fault, Harm};
use super::{Worth, as_built, by_section, holding};
use crate::planning::{self, Load, Outcome};
use crate::{Error, progress};
use larkspur_grid::{End, Grid, InputError};
use rayon::prelude::*;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Change {
    /// A controller on a manual switch. This is simulated.
    Automate,
    /// A new switch that halves a section's load and faults. This is an estimate.
    Split,
    /// A new tie from a section to a backup with room for all. So is this.
    Tie,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Candidate {
    pub change: Change,
    /// The switch or the section.
    pub place: String,
    pub feeder: String,
    /// Saved in a year.
    pub customer_minutes: f64,
    pub interruptions: f64,
    pub kwh: f64,
}

pub struct Candidates {
    /// The most customer-minutes first, and then the most kWh. Those that save nothing are left out.
    pub ranked: Vec<Candidate>,
    /// The manual switches that would make the grid invalid if they alone had a controller.
    pub refused: Vec<(String, InputError)>,
}

impl Worth<'_> {
    pub fn candidates(&self) -> Result<Candidates, Error> {
        let switches = as_built(self.grid).switches();
        let manual: Vec<usize> = (0..switches.len()).filter(|&switch| switches[switch].manual).collect();
        let bar = progress("Automating each manual switch", manual.len());
        let tried: Vec<_> = manual.par_iter().map(|&it| self.automate(it)).inspect(|_| bar.inc(1)).collect();
        let (mut ranked, mut refused) = (Vec::new(), Vec::new());
        for (switch, tried) in manual.into_iter().zip(tried) {
            match tried {
                Err(Error::Input(why)) => refused.push((switches[switch].id.clone(), why)),
                other => ranked.push(other?),
            }
        }
        ranked.extend(self.faults.iter().flatten().map(|fault| self.split(fault)));
        ranked.extend(self.faults.iter().flat_map(|faults| self.ties(faults)));
        ranked.retain(|it| it.customer_minutes.max(it.kwh) > 1e-6);
        ranked
            .sort_by(|a, b| b.customer_minutes.total_cmp(&a.customer_minutes).then(b.kwh.total_cmp(&a.kwh)));
        Ok(Candidates { ranked, refused })
    }

    fn automate(&self, switch: usize) -> Result<Candidate, Error> {
        let built = as_built(self.grid);
        let mut file = built.file().clone();
        file.switches[switch].manual = false;
        let changed = Grid::new(file)?;
        let parts = built.ends(switch).into_iter().filter_map(End::section).map(|it| &built.sections()[it]);
        let feeders: BTreeSet<_> =
            parts.map(|part| [self.grid, &changed].map(|grid| grid.feeder_of(holding(grid, part)))).collect();
        let mut after = Vec::new();
        for &[today, then] in &feeders {
            let (_, outcomes) = planning::fault_feeder(&changed, then, self.options, || ())?;
            let outcomes = by_section(&outcomes);
            after.extend(self.faults[today].iter().map(|fault| {
                let section = &changed.sections()[holding(&changed, fault.part)];
                (fault, fault.after(outcomes[section.id.as_str()]))
            }));
        }
        let [feeder, _] = *feeders.first().expect("a manual switch is between two sections");
        Ok(self.candidate(Change::Automate, &built.switches()[switch].id, feeder, &after))
    }

    /// The near half comes back after a fault on the far one. The far half does if its far end has a backup.
    fn split(&self, fault: &Fault) -> Candidate {
        let section = holding(self.grid, fault.part);
        let half = Load { kw: fault.part.load_kw / 2.0, customers: u64::from(fault.part.customers / 2) };
        let closed = fault.outcome.closed.iter().filter_map(|id| self.grid.switch_index(id));
        let switches = self.grid.members(End::Section(section)).iter().copied().chain(closed);
        let mut ties = switches.filter(|&switch| !self.grid.is_normally_closed(switch));
        let mut dark = left_dark(self.grid, fault.outcome);
        dark.insert(section);
        let share = if ties.any(|tie| backs_up(self.grid, tie, &dark, section, half.kw)) { 1.0 } else { 0.5 };
        let helped = Fault { per_year: fault.per_year * share, ..fault.clone() };
        let after = [(&helped, helped.relieved_of(half, helped.beyond_crews(|_| true) - half))];
        self.candidate(Change::Split, &fault.part.id, self.grid.feeder_of(section), &after)
    }

    /// A tie at a section brings back what it can feed of the healthy island that each fault leaves it in.
    fn ties(&self, faults: &[Fault]) -> Vec<Candidate> {
        let grid = self.grid;
        let mut helped: BTreeMap<usize, Vec<(&Fault, Harm)>> = BTreeMap::new();
        for fault in faults {
            let mut dark = left_dark(grid, fault.outcome);
            // One above the fault may hide a second fault, whatever feeds it. The others only lie behind such a one.
            for above in grid.ancestry(holding(grid, fault.part)) {
                if fault.outcome.unsafe_sections.contains(&grid.sections()[above].id) {
                    dark.remove(&above);
                }
            }
            let dark_kw: f64 = dark.iter().map(|&it| grid.sections()[it].load_kw).sum();
            let mut waiting = dark.clone();
            while let Some(&first) = waiting.first() {
                let fed = fed_from(grid, first, &dark);
                let load = fed.iter().fold(Load::default(), |sum, &it| sum + Load::of(&grid.sections()[it]));
                let after =
                    fault.relieved_of(load, fault.beyond_crews(|it| !fed.contains(&holding(grid, it))));
                // Sections that can feed one another can feed the same, unless a rating between them may bind.
                let feeds_both = |switch| {
                    can_carry(grid, switch, dark_kw)
                        && grid
                            .ends(switch)
                            .into_iter()
                            .filter_map(End::section)
                            .all(|end| can_feed(grid, switch, end))
                };
                for section in reached(grid, first, |switch, next| fed.contains(&next) && feeds_both(switch))
                {
                    waiting.remove(&section);
                    helped.entry(section).or_default().push((fault, after));
                }
            }
        }
        let candidate = |(section, after): (usize, Vec<_>)| {
            self.candidate(Change::Tie, &grid.sections()[section].id, grid.feeder_of(section), &after)
        };
        helped.into_iter().map(candidate).collect()
    }

    fn candidate(&self, change: Change, place: &str, feeder: usize, after: &[(&Fault, Harm)]) -> Candidate {
        let today: Harm = after.iter().map(|(fault, _)| fault.after(fault.outcome)).sum();
        let then: Harm = after.iter().map(|&(_, harm)| harm).sum();
        Candidate {
            change,
            place: place.to_owned(),
            feeder: self.breaker(feeder).to_owned(),
            customer_minutes: today.interruptions.minutes - then.interruptions.minutes,
            interruptions: today.interruptions.sustained - then.interruptions.sustained,
            kwh: today.kwh - then.kwh,
        }
    }
}

/// Whether the switch has the direction for this end of it, and all the phases that it needs.
fn can_feed(grid: &Grid, switch: usize, section: usize) -> bool {
    let is_backwards = grid.switches()[switch].one_way && grid.ends(switch)[0] == End::Section(section);
    let needed = grid.phases_through(grid.normal_branch(section).switch);
    !is_backwards && grid.phases_through(switch).contains(needed)
}

fn can_carry(grid: &Grid, switch: usize, kw: f64) -> bool {
    grid.switches()[switch].rating_kw.is_none_or(|rating_kw| kw <= rating_kw)
}

fn left_dark(grid: &Grid, outcome: &Outcome) -> BTreeSet<usize> {
    outcome.dark_sections.iter().filter_map(|id| grid.section_index(id)).collect()
}

/// Whether a tie at a section, or beyond it, has a supply and can bring `kw` from there to the section.
fn backs_up(grid: &Grid, tie: usize, dark: &BTreeSet<usize>, section: usize, kw: f64) -> bool {
    let has_supply = |&end: &End| grid.across(tie, end).section().is_none_or(|it| !dark.contains(&it));
    grid.ends(tie).into_iter().filter(has_supply).filter_map(End::section).any(|end| {
        let switches = grid.ancestry(end).map(|below| grid.normal_branch(below).switch);
        let steps = [tie].into_iter().chain(switches).zip(grid.ancestry(end));
        let carried_kw = |fed| {
            let between = grid.ancestry(fed).take_while(|&it| it != section);
            kw + between.map(|it| grid.sections()[it].load_kw).sum::<f64>()
        };
        let passes =
            |&(switch, fed): &_| can_feed(grid, switch, fed) && can_carry(grid, switch, carried_kw(fed));
        steps.take_while(passes).any(|(_, fed)| fed == section)
    })
}

/// The dark sections that a supply at `first` feeds. Where a rating won't take all, the most urgent and then the largest go first.
fn fed_from(grid: &Grid, first: usize, dark: &BTreeSet<usize>) -> BTreeSet<usize> {
    // Each section, with the rated switches on its way.
    let mut waiting = vec![(first, Vec::new())];
    let (mut fed, mut carried_kw) = (BTreeSet::new(), BTreeMap::<usize, f64>::new());
    while let Some((section, way)) = waiting.pop() {
        let (here, kw) = (End::Section(section), grid.sections()[section].load_kw);
        if !way.iter().all(|&switch| can_carry(grid, switch, kw + carried_kw.get(&switch).unwrap_or(&0.0))) {
            continue;
        }
        fed.insert(section);
        way.iter().for_each(|&switch| *carried_kw.entry(switch).or_default() += kw);
        for &switch in grid.members(here).iter().filter(|&&it| grid.is_normally_closed(it)) {
            let next =
                grid.across(switch, here).section().filter(|it| dark.contains(it) && !fed.contains(it));
            if let Some(next) = next.filter(|&next| can_feed(grid, switch, next)) {
                let rated = grid.switches()[switch].rating_kw.map(|_| switch);
                waiting.push((next, way.iter().copied().chain(rated).collect()));
            }
        }
        waiting.sort_by(|a, b| {
            let [a, b] = [a.0, b.0].map(|it| &grid.sections()[it]);
            a.priority.cmp(&b.priority).then(a.load_kw.total_cmp(&b.load_kw))
        });
    }
    fed
}

/// `first`, and the sections that normally closed switches lead to from it. `passes` takes each with the next section.
fn reached(grid: &Grid, first: usize, passes: impl Fn(usize, usize) -> bool) -> BTreeSet<usize> {
    let (mut reached, mut waiting) = (BTreeSet::from([first]), vec![first]);
    while let Some(here) = waiting.pop().map(End::Section) {
        for &switch in grid.members(here).iter().filter(|&&it| grid.is_normally_closed(it)) {
            let next = grid.across(switch, here).section();
            waiting.extend(next.filter(|&next| passes(switch, next) && reached.insert(next)));
        }
    }
    reached
}
