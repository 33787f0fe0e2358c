//! Makes up the layouts that storms could end in, for other programs to judge.
//!
//! `storms GRID SEED COUNT` prints one line for each storm: the ids of its closed switches. Up to six sections are
//! faulted, and what they cut off is fed again in a random order, for as long as the grid's limits allow.

use larkspur_grid::{End, Flow, Grid};
use rand::seq::{IteratorRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::BTreeSet;

const MOST_FAULTS: usize = 6;
const ROUNDING: f64 = 1e-6;

fn tree_fits(grid: &Grid, flow: &Flow) -> bool {
    let export_kw = flow.exports_kw(grid);
    flow.branches.iter().enumerate().all(|(index, branch)| {
        let (switch, section) = (&grid.switches()[branch.switch], &grid.sections()[branch.section]);
        let is_within =
            |kw: f64, limit_kw: Option<f64>| limit_kw.is_none_or(|limit_kw| kw <= limit_kw + ROUNDING);
        is_within(branch.kw, switch.rating_kw)
            && is_within(export_kw[index], switch.export_limit(grid.kv(branch.switch)).map(|it| it.0))
            && !grid.heats(flow, branch).any(|heat| heat.is_above(1.0))
            && branch.voltage_pu + ROUNDING >= grid.floor_pu(branch.section)
            && !(switch.one_way && grid.ends(branch.switch)[0] == End::Section(branch.section))
            && flow.path_up(index).all(|up| grid.phases_through(up.switch).contains(section.phases))
    })
}

fn source_fits(grid: &Grid, closed: &BTreeSet<usize>, source: usize) -> bool {
    let flows = grid.members(End::Source(source)).iter().map(|&it| grid.flow(it, |it| closed.contains(&it)));
    let flows: Vec<Flow> = flows.map(|flow| flow.expect("each section has one feed")).collect();
    let sections = flows.iter().flat_map(|flow| &flow.branches).map(|it| &grid.sections()[it.section]);
    let kw = f64::max(flows.iter().map(Flow::kw).sum(), sections.map(|it| it.der_kw).sum());
    flows.iter().all(|flow| tree_fits(grid, flow))
        && grid.sources()[source].capacity_kw.is_none_or(|capacity_kw| kw <= capacity_kw + ROUNDING)
}

fn storm(grid: &Grid, dice: &mut impl Rng) -> BTreeSet<usize> {
    let (sections, count) = (0..grid.sections().len(), dice.random_range(1..=MOST_FAULTS));
    let faults = sections.clone().choose_multiple(dice, count);
    let is_live = |section: usize| grid.ancestry(section).all(|above| !faults.contains(&above));
    let source = |section: usize| grid.feeders()[grid.feeder_of(section)].source;
    let mut sources: Vec<Option<usize>> =
        sections.clone().map(|it| is_live(it).then(|| source(it))).collect();
    let mut closed: BTreeSet<usize> =
        sections.filter(|&it| is_live(it)).map(|it| grid.normal_branch(it).switch).collect();
    let mut untried: Vec<usize> = (0..grid.switches().len()).filter(|it| !closed.contains(it)).collect();
    loop {
        untried.shuffle(dice);
        let offer = |near: End, far: End| {
            let fed = far.section().filter(|it| sources[*it].is_none() && !faults.contains(it))?;
            Some((near.source().or_else(|| sources[near.section()?])?, fed))
        };
        let offers =
            untried.iter().map(|&switch| grid.ends(switch)).map(|[a, b]| offer(a, b).or(offer(b, a)));
        let Some((at, (source, fed))) = offers.enumerate().find_map(|(at, it)| Some((at, it?))) else {
            return closed;
        };
        let switch = untried.swap_remove(at);
        closed.insert(switch);
        if source_fits(grid, &closed, source) {
            sources[fed] = Some(source);
        } else {
            closed.remove(&switch);
        }
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [path, seed, count] = &arguments[..] else { return Err("usage: storms GRID SEED COUNT".into()) };
    let (grid, mut dice) = (Grid::load(path)?, ChaCha8Rng::seed_from_u64(seed.parse()?));
    for _ in 0..count.parse()? {
        let closed = storm(&grid, &mut dice).into_iter().map(|switch| &grid.switches()[switch].id);
        println!("{}", serde_json::json!(Vec::from_iter(closed)));
    }
    Ok(())
}
