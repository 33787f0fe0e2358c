//! What dead controllers cost. The checker's divisor shrinks as they die, so these figures have one that doesn't.

use super::case::Inputs;
use super::misses::Moves;
use crate::{Contender, Error, trial};
use larkspur_grid::{End, Grid, Position};
use larkspur_lab::Fleet;
use larkspur_roofline::Curve;
use larkspur_scenario::{Action, Ev, Event, Record, Scenario};
use std::collections::BTreeSet;

/// A controller that is down for longer than a restoration may take is as good as dead.
const DEAD_AFTER_MS: f64 = 5000.0;

/// Of one storm, or added up over many.
#[derive(Clone, Copy, Default)]
pub(super) struct Damage {
    /// The kW restorable in the same storm with nobody dead.
    pub unhurt_kw: f64,
    /// Of that, what was then on time.
    pub unhurt_on_time_kw: f64,
    /// The outages of the sections that are never faulted, less the time in which orders want them off.
    pub dark_kw_s: f64,
    /// The same with nobody dead.
    pub unhurt_dark_kw_s: f64,
    /// Load that is dark at the end, if all has been repaired by then.
    pub dark_kw: Option<f64>,
    /// Of that, the load with a path to a live section through switches that are bypassed or whose controllers run, whether it fits or not.
    pub stranded_kw: f64,
    /// Of that, the load whose path crosses no dark section that has a tag, or a dead controller on its boundary.
    pub unbarred_kw: f64,
}

impl Damage {
    /// Runs the storm again with nobody dead, unless nobody is.
    pub fn of(inputs: &Inputs, positions: &[Record]) -> Result<Damage, Error> {
        let Inputs { grid, scenario, .. } = inputs;
        let mut unhurt = scenario.clone();
        unhurt.events.retain(|event| !is_damage(event));
        if unhurt.events.len() == scenario.events.len() {
            return Ok(Damage::default());
        }
        let mut moves = Moves::default();
        let figures = trial::judge(Contender::Keys, &Fleet::new(grid), &unhurt, |record| moves.watch(record))
            .map_err(|cause| Error::Sim { run: format!("seed {} with nobody dead", scenario.seed), cause })?
            .figures;
        let left = ends_repaired(scenario).then(|| left_dark(grid, scenario, positions));
        Ok(Damage {
            unhurt_kw: figures.restorable_kw,
            unhurt_on_time_kw: figures.on_time_kw,
            dark_kw_s: Curve::of(grid, scenario, positions).dark_kw_s,
            unhurt_dark_kw_s: Curve::of(grid, &unhurt, moves.records()).dark_kw_s,
            dark_kw: left.map(|[dark_kw, ..]| dark_kw),
            stranded_kw: left.map_or(0.0, |[_, stranded_kw, _]| stranded_kw),
            unbarred_kw: left.map_or(0.0, |[.., unbarred_kw]| unbarred_kw),
        })
    }

    pub fn add(&mut self, other: Damage) {
        self.unhurt_kw += other.unhurt_kw;
        self.unhurt_on_time_kw += other.unhurt_on_time_kw;
        self.dark_kw_s += other.dark_kw_s;
        self.unhurt_dark_kw_s += other.unhurt_dark_kw_s;
        self.dark_kw = self.dark_kw.into_iter().chain(other.dark_kw).reduce(|a, b| a + b);
        self.stranded_kw += other.stranded_kw;
        self.unbarred_kw += other.unbarred_kw;
    }
}

fn is_damage(event: &Event) -> bool {
    match event.action {
        Action::Kill { .. } => event.for_ms.is_none_or(|ms| ms > DEAD_AFTER_MS),
        Action::Bypass { .. } => true,
        _ => false,
    }
}

fn ends_repaired(scenario: &Scenario) -> bool {
    let mut faulted = BTreeSet::new();
    for event in &scenario.events {
        match event.action {
            Action::Fault { section, .. } => faulted.insert(section),
            Action::Repair { section } => faulted.remove(&section),
            _ => continue,
        };
    }
    faulted.is_empty()
}

/// The kW that are dark at the end, those of them that have a path, and those whose path is unbarred.
fn left_dark(grid: &Grid, scenario: &Scenario, positions: &[Record]) -> [f64; 3] {
    let mut closed: Vec<bool> =
        (0..grid.switches().len()).map(|switch| grid.is_normally_closed(switch)).collect();
    let mut usable = vec![true; closed.len()];
    for event in &scenario.events {
        if let (Action::Kill { switch, .. }, None) = (&event.action, event.for_ms) {
            usable[*switch] = false;
        }
    }
    let mut dead = BTreeSet::from_iter((0..usable.len()).filter(|&switch| !usable[switch]));
    let mut tags = BTreeSet::new();
    for record in positions {
        match record.ev {
            Ev::Position { switch, to, .. } => closed[switch] = to == Position::Closed,
            Ev::Manual { switch, set, .. } => {
                usable[switch] = set && closed[switch];
                mark(&mut dead, switch, !set);
            }
            Ev::HotLine { switch, section, set } => mark(&mut tags, (switch, End::Section(section)), set),
            _ => {}
        }
    }
    let live = reached(grid, (0..grid.sources().len()).map(End::Source).collect(), &closed);
    let has_path = reached(grid, live.clone(), &usable);
    let barred = dead.iter().flat_map(|&switch| grid.ends(switch)).chain(tags.iter().map(|&(_, end)| end));
    for end in barred.filter(|end| !live.contains(end)) {
        grid.members(end).iter().for_each(|&switch| usable[switch] = false);
    }
    let unbarred = reached(grid, live.clone(), &usable);
    let kw_outside = |ends: &BTreeSet<End>| -> f64 {
        let outside = grid.sections().iter().enumerate().filter(|&(at, _)| !ends.contains(&End::Section(at)));
        outside.fold(0.0, |kw, (_, section)| kw + section.load_kw)
    };
    let dark_kw = kw_outside(&live);
    [dark_kw, dark_kw - kw_outside(&has_path), dark_kw - kw_outside(&unbarred)]
}

fn mark<T: Ord>(set: &mut BTreeSet<T>, item: T, is_in: bool) {
    if is_in {
        set.insert(item);
    } else {
        set.remove(&item);
    }
}

fn reached(grid: &Grid, mut ends: BTreeSet<End>, passes: &[bool]) -> BTreeSet<End> {
    let mut rest = Vec::from_iter(ends.iter().copied());
    while let Some(end) = rest.pop() {
        let beyond = grid
            .members(end)
            .iter()
            .filter(|&&switch| passes[switch])
            .map(|&switch| grid.across(switch, end));
        rest.extend(beyond.filter(|&other| ends.insert(other)));
    }
    ends
}

#[test]
fn dark_load_is_stranded_only_if_its_path_has_no_dead_controller() {
    let grid = Grid::from_json(
        r#"{"format": 1, "sources": [{"id": "S"}],
            "sections": [{"id": "a", "load_kw": 1}, {"id": "b", "load_kw": 20}, {"id": "c", "load_kw": 300}],
            "switches": [{"id": "B", "ends": ["S", "a"], "kind": "breaker", "normal": "closed", "rating_kw": 999},
                         {"id": "X", "ends": ["a", "b"], "kind": "switch", "normal": "closed"},
                         {"id": "Y", "ends": ["b", "c"], "kind": "switch", "normal": "closed"}]}"#,
    )
    .unwrap();
    let events = r#"{"format": 1, "duration_ms": 9, "events": [{"at_ms": 0, "do": "kill", "switch": "Y"}]}"#;
    let scenario = Scenario::parse(events, &grid).unwrap();
    let (switch, cause) = (grid.switch_index("X").unwrap(), larkspur_scenario::Cause::Command);
    let opened = Record { t: 1.0, ev: Ev::Position { switch, to: Position::Open, cause } };
    assert_eq!(left_dark(&grid, &scenario, &[]), [0.0; 3]);
    assert_eq!(left_dark(&grid, &scenario, std::slice::from_ref(&opened)), [320.0, 20.0, 0.0]);
    let bypassed = Record { t: 2.0, ev: Ev::Manual { switch: switch + 1, set: true, made_safe: true } };
    let tagged = Record { t: 3.0, ev: Ev::HotLine { switch, section: 1, set: true } };
    let records = [opened, bypassed, tagged];
    assert_eq!(left_dark(&grid, &scenario, &records[..2]), [320.0; 3]);
    assert_eq!(left_dark(&grid, &scenario, &records), [320.0, 320.0, 0.0]);
}
