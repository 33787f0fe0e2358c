//! Controllers die and are bypassed, before, during or after a spell of trouble. Some wake, some have their handles
//! pulled, and some are put back.

use super::pick::pick;
use super::profile::Profile;
use super::script::Script;
use larkspur_grid::{End, Grid, Kind};
use larkspur_scenario::{Action, Disk, Event, Scenario};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

/// Long enough for a change of grid to settle.
const SETTLE_MS: f64 = 11_000.0;
/// From within a change of grid to well after it.
const GAPS_MS: [f64; 5] = [100.0, 500.0, 2000.0, 6000.0, 2.0 * SETTLE_MS];

pub fn story(grid: &Grid, seed: u64, rng: &mut ChaCha8Rng) -> Scenario {
    let trouble_ms = pick(rng, &[0.0, 3000.0, 4000.0, 7000.0 + SETTLE_MS, 7000.0 + SETTLE_MS]);
    let mut switches =
        Vec::from_iter((0..grid.switches().len()).filter(|&it| grid.switches()[it].kind != Kind::Breaker));
    let mut events = Vec::new();
    for _ in 0..pick(rng, &[1, 1, 2, 3]).min(switches.len()) {
        let switch = switches.swap_remove(rng.random_range(0..switches.len()));
        events.extend(life_of(grid, switch, rng));
    }
    let kinds = pick(rng, &[Profile::Faults, Profile::Operators, Profile::All, Profile::Holds]);
    let mut script = Script::new(grid, kinds, rng);
    let mut scenario = script.trouble(seed);
    scenario.events.iter_mut().for_each(|event| event.at_ms += trouble_ms);
    scenario.events.extend(events);
    script.heal(&mut scenario);
    scenario
}

fn life_of(grid: &Grid, switch: usize, rng: &mut ChaCha8Rng) -> Vec<Event> {
    let gap_ms = |rng: &mut ChaCha8Rng| (pick(rng, &GAPS_MS) * rng.random_range(0.5..1.0)).ceil();
    let section = pick(rng, &grid.ends(switch)).section().expect("it is no breaker");
    let member = pick(rng, grid.members(End::Section(section)));
    let tag = Action::Tag { section, switch: Some(member), holder: super::script::crew(section) };
    let mut events = Vec::new();
    if rng.random_bool(0.25) {
        events.push(Event::at(0.0, pick(rng, &[tag, tag, Action::Open { switch: member }])));
    }
    let dies_ms = f64::from(rng.random_range(500..4000));
    let bypass_ms = dies_ms + pick(rng, &[50.0, 1000.0, 3000.0]);
    let disk = pick(rng, &[Disk::Kept, Disk::Empty]);
    let death = pick(rng, &[Action::Pause { switch }, Action::Kill { switch, disk, clock_back_ms: 0.0 }]);
    let wakes_ms = rng.random_bool(0.6).then(|| bypass_ms + gap_ms(rng));
    events.push(Event { for_ms: wakes_ms.map(|at_ms| at_ms - dies_ms), ..Event::at(dies_ms, death) });
    let needs_crew = !grid.is_normally_closed(switch) || grid.switches()[switch].kind.trips();
    let made_safe = rng.random_bool(if needs_crew { 0.9 } else { 0.2 });
    events.push(Event::at(bypass_ms, Action::Bypass { switch, made_safe }));
    if rng.random_bool(0.2) {
        let at_ms = bypass_ms + gap_ms(rng);
        events.extend(rng.random_bool(0.5).then(|| Event::at(at_ms, tag)));
        events.push(Event::at(at_ms + gap_ms(rng), Action::HandOpen { switch }));
    }
    if rng.random_bool(0.4) {
        let at_ms = wakes_ms.unwrap_or(bypass_ms) + gap_ms(rng);
        events.push(Event::at(at_ms, Action::Unbypass { switch, made_safe: rng.random_bool(0.2) }));
    }
    events
}
