//! What would radios that skip a hop gain, and round which controllers?
//!
//! Each fault that a tie restores is played again with one controller dead, for each on that tie's way to its source.
//! Where that leaves more load dark, it is played once more with a reach of 2 at every switch.

use crate::planning::{Options, Outcome, Study, step_ms};
use crate::table::table;
use crate::{Contender, Error, progress, sheet, trial};
use larkspur_grid::Grid;
use larkspur_lab::Fleet;
use larkspur_scenario::{Action, Disk, Event, Scenario};
use rayon::prelude::*;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::path::Path;

/// By then nobody waits for the dead controller to reboot.
const DEAD_FOR_MS: f64 = 15_000.0;
const SHOWN: usize = 10;

/// What one controller's death costs, summed over the faults whose backup runs through it.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Death {
    pub switch: String,
    pub faults: usize,
    /// Healthy load that stays dark, and would not with this controller running.
    pub lost_kw: f64,
    /// As much of that as a reach of 2 brings back.
    pub won_kw: f64,
    /// Those of its neighbours that have a reach of 1.
    pub short_radios: Vec<String>,
}

/// The most to win first.
pub struct ReachStudy(pub Vec<Death>);

impl ReachStudy {
    pub fn new(grid: &Grid, options: &Options, study: &Study) -> Result<ReachStudy, Error> {
        let bar = progress("Killing each controller on a backup", study.outcomes.len());
        let play = |outcome| play_deaths(grid, options, outcome).inspect(|_| bar.inc(1));
        let played: Vec<Vec<Death>> = study.outcomes.par_iter().map(play).collect::<Result<_, _>>()?;
        let mut by_switch: BTreeMap<String, Death> = BTreeMap::new();
        for death in played.into_iter().flatten() {
            let none = || Death { faults: 0, lost_kw: 0.0, won_kw: 0.0, ..death.clone() };
            let sum = by_switch.entry(death.switch.clone()).or_insert_with(none);
            sum.faults += death.faults;
            sum.lost_kw += death.lost_kw;
            sum.won_kw += death.won_kw;
        }
        let mut deaths = Vec::from_iter(by_switch.into_values());
        deaths.sort_by(|a, b| b.won_kw.total_cmp(&a.won_kw).then(b.lost_kw.total_cmp(&a.lost_kw)));
        Ok(ReachStudy(deaths))
    }

    pub fn write_csv(&self, path: &Path) -> Result<(), Error> {
        let header =
            ["dead_controller", "faults", "lost_kw", "won_with_reach_2_kw", "neighbours_with_reach_1"];
        sheet::write(path, header, self.0.iter().map(Death::row))
    }
}

impl Death {
    fn row(&self) -> [String; 5] {
        let [lost, won] = [self.lost_kw, self.won_kw].map(|kw| sheet::number(kw.round()));
        [self.switch.clone(), self.faults.to_string(), lost, won, self.short_radios.join(" ")]
    }
}

fn play_deaths(grid: &Grid, options: &Options, outcome: &Outcome) -> Result<Vec<Death>, Error> {
    let feeder = grid.feeder_of(grid.section_index(&outcome.section).expect("the study is of this grid"));
    let backup_switches = on_backups(grid, feeder, outcome);
    if backup_switches.is_empty() {
        return Ok(Vec::new());
    }
    let area = if options.whole_grid { grid.clone() } else { grid.around([feeder], 1)? };
    let mut file = area.file().clone();
    file.reach = 2;
    file.switches.iter_mut().for_each(|switch| switch.reach = None);
    let reaching = Grid::new(file)?;
    let (as_it_is, reaching) = (Fleet::new(&area), Fleet::new(&reaching));

    let dark_anyway_kw = dark_kw(&as_it_is, options, outcome, None)?;
    let play = |switch: usize| {
        let id = &grid.switches()[switch].id;
        let dark_now_kw = dark_kw(&as_it_is, options, outcome, Some(id))?;
        let lost_kw = (dark_now_kw - dark_anyway_kw).max(0.0);
        let won_kw = match lost_kw > 0.0 {
            true => (dark_now_kw - dark_kw(&reaching, options, outcome, Some(id))?).min(lost_kw),
            false => 0.0,
        };
        let short = grid.neighbours(switch).into_iter().filter(|&other| grid.reach(other) < 2);
        let short_radios = short.map(|other| grid.switches()[other].id.clone()).collect();
        Ok(Death { switch: id.clone(), faults: 1, lost_kw, won_kw, short_radios })
    };
    backup_switches.into_iter().map(play).collect()
}

/// The switches between the other feeders' sources and the ties that the fault's restoration closed.
fn on_backups(grid: &Grid, faulted_feeder: usize, outcome: &Outcome) -> BTreeSet<usize> {
    let closed = outcome.closed.iter().filter_map(|id| grid.switch_index(id));
    let ends = closed.flat_map(|switch| grid.ends(switch)).filter_map(|end| end.section());
    let supplies = ends.filter(|&section| grid.feeder_of(section) != faulted_feeder);
    supplies.flat_map(|supply| grid.ancestry(supply)).map(|above| grid.normal_branch(above).switch).collect()
}

/// The healthy load that the fault leaves dark.
fn dark_kw(fleet: &Fleet, options: &Options, outcome: &Outcome, dead: Option<&str>) -> Result<f64, Error> {
    let grid = fleet.grid();
    let section = grid.section_index(&outcome.section).expect("a neighbourhood holds its own feeder");
    let kill = dead.map(|id| {
        let switch = grid.switch_index(id).expect("a neighbourhood holds its backups");
        Event::at(0.0, Action::Kill { switch, disk: Disk::Kept, clock_back_ms: 0.0 })
    });
    let scenario = Scenario {
        seed: options.seed,
        network: options.network,
        events: kill.into_iter().chain([Event::at(DEAD_FOR_MS, Action::fault(section))]).collect(),
        ..Scenario::quiet(DEAD_FOR_MS + step_ms(grid, 0..grid.switches().len()))
    };
    let report = trial::judge(Contender::Keys, fleet, &scenario, |_| ())
        .map_err(|cause| Error::Sim { run: format!("the fault on {:?}", outcome.section), cause })?;
    let darkened = report.faults.iter().flat_map(|story| &story.sections);
    Ok(darkened.filter(|it| !it.faulted && it.back_ms.is_none()).map(|it| it.load_kw).sum())
}

impl fmt::Display for ReachStudy {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.0.is_empty() {
            return writeln!(f, "\nNo fault is restored from another feeder, so there is no backup to try.");
        }
        let sum = |kw: fn(&Death) -> f64| self.0.iter().map(kw).fold(0.0, |sum, kw| sum + kw);
        writeln!(
            f,
            "\nWith each controller on a backup dead in turn, {:.0} kW more stay dark, summed over the faults. \
             A reach of 2 at every switch wins back {:.0} kW.",
            sum(|death| death.lost_kw),
            sum(|death| death.won_kw)
        )?;
        let best = Vec::from_iter(self.0.iter().filter(|death| death.won_kw > 0.0).take(SHOWN));
        if best.is_empty() {
            return Ok(());
        }
        let header = ["dead controller", "faults", "kW lost", "kW won back", "neighbours that need reach 2"];
        let rows = best.iter().map(|death| death.row().map(|cell| cell.escape_debug().to_string()));
        writeln!(f, "\n{}", table(&header, rows))
    }
}
