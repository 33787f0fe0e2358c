//! Live load is moved from switch to switch, while other trouble strikes the moves.

use super::network;
use super::pick::pick;
use super::profile::Profile;
use super::script::Script;
use larkspur_grid::{End, Grid};
use larkspur_scenario::{Action, Event, Scenario};
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

/// A transfer has 30 s, and its load is looked at 5 s after its answer.
const LAST_ANSWER_MS: f64 = 36_000.0;

pub fn story(grid: &Grid, seed: u64, rng: &mut ChaCha8Rng) -> Scenario {
    let kinds = pick(
        rng,
        &[
            Profile::Faults,
            Profile::Reboots,
            Profile::Failures,
            Profile::Operators,
            Profile::All,
            Profile::Switchgear,
        ],
    );
    let (network, struck_share) = (network::draw(kinds, rng), pick(rng, &[0.0, 0.3, 0.8]));
    let mut script = Script::new(grid, kinds, rng);
    // The layout if every transfer so far was done. Where one was not, later ones are bad orders, which is a test too.
    let mut closed = Vec::from_iter((0..grid.switches().len()).map(|it| grid.is_normally_closed(it)));
    let (mut events, mut at_ms) = (Vec::new(), 500.0);
    for _ in 0..script.rng.random_range(1..=5) {
        let Some((switch, to)) = choose(grid, &closed, script.rng) else { break };
        (closed[switch], closed[to]) = (false, true);
        events.push(Event::at(at_ms, Action::Transfer { switch, to }));
        while script.rng.random_bool(struck_share * 0.75) {
            let offset_ms = f64::from(script.rng.random_range(-400..1400));
            let target = pick(script.rng, &[switch, to]);
            events.extend(script.aimed_at(at_ms + offset_ms, target));
        }
        at_ms += pick(script.rng, &[100.0, 1500.0, 4000.0, 10_000.0]);
    }
    let mut scenario = Scenario { seed, duration_ms: at_ms, network, skew_ms: None, stamp_ms: None, events };
    script.heal(&mut scenario);
    scenario.duration_ms = scenario.duration_ms.max(at_ms + LAST_ANSWER_MS);
    scenario
}

/// An open switch, and a closed one on the way from one of its ends to the source.
pub(super) fn choose(grid: &Grid, closed: &[bool], rng: &mut ChaCha8Rng) -> Option<(usize, usize)> {
    let open = Vec::from_iter((0..closed.len()).filter(|&switch| !closed[switch]));
    let to = *open.choose(rng)?;
    let ends = Vec::from_iter(grid.ends(to).into_iter().filter(|end| end.section().is_some()));
    let way = way_up(grid, closed, *ends.choose(rng)?, &mut vec![false; closed.len()])?;
    Some((*way.choose(rng)?, to))
}

fn way_up(grid: &Grid, closed: &[bool], from: End, crossed: &mut [bool]) -> Option<Vec<usize>> {
    if from.section().is_none() {
        return Some(Vec::new());
    }
    grid.members(from).iter().find_map(|&switch| {
        if !closed[switch] || std::mem::replace(&mut crossed[switch], true) {
            return None;
        }
        let mut way = way_up(grid, closed, grid.across(switch, from), crossed)?;
        way.push(switch);
        Some(way)
    })
}
