//! People open switches round a recloser's trips and shots.

use super::story::{LINE, SECTIONS, Setting, Story, TIES};
use crate::Trial;
use larkspur_scenario::Action;
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

const DEAD_TIMES_MS: [&[f64]; 4] = [&[500.0, 2000.0], &[500.0, 2000.0], &[300.0, 1000.0, 3000.0], &[2000.0]];
const FAULT_AT_MS: u32 = 4000;
const TRIP_TAKES_MS: u32 = 80;

pub fn dead_times(seed: u64, rng: &mut ChaCha8Rng) -> Trial {
    let (mut setting, dead_times) = (Setting::new(), crate::swarm::pick::pick(rng, &DEAD_TIMES_MS));
    setting.reclose("BA", dead_times);
    if rng.random_bool(0.6) {
        setting.reclose(if rng.random() { "A1" } else { "A2" }, dead_times);
    }
    let mut story = setting.begin(0.2, rng);
    let (section, trips) = (story.some_section(&SECTIONS), story.pick(&[None, Some(1), Some(1), Some(2)]));
    story.add(FAULT_AT_MS, Action::Fault { section, trips });
    let mut shots_ms = vec![FAULT_AT_MS];
    for &dead_ms in dead_times {
        shots_ms.push(shots_ms[shots_ms.len() - 1] + TRIP_TAKES_MS + dead_ms as u32);
    }
    let count = story.rng.random_range(1..=3);
    for id in Vec::from_iter(LINE.choose_multiple(story.rng, count)) {
        let (at_ms, switch) = (near_one_of(&shots_ms, &mut story), story.switch(id));
        story.hold(at_ms, switch);
        if story.chance(0.6) {
            let release = Action::Release { switch };
            let end = story.pick(&[release, release, Action::Close { switch }]);
            let held_ms = story.pick(&[300, 1500, 5000, 9000]);
            story.add(at_ms + held_ms, end);
        }
    }
    if story.chance(0.25) {
        let (at_ms, switch) = (story.rng.random_range(4000..14_000), story.some_switch(&TIES));
        story.add(at_ms, Action::Close { switch });
    }
    for _ in 0..story.rng.random_range(0..=3) {
        let at_ms = near_one_of(&shots_ms, &mut story);
        add_trouble(&mut story, at_ms);
    }
    story.end(seed, 30_000)
}

fn near_one_of(times_ms: &[u32], story: &mut Story) -> u32 {
    let (at_ms, spread_ms) = (story.pick(times_ms), story.pick(&[100, 100, 400, 1500]));
    story.rng.random_range(at_ms - spread_ms..=at_ms + spread_ms)
}

fn add_trouble(story: &mut Story, at_ms: u32) {
    let switch = story.some_switch(&LINE);
    match story.rng.random_range(0..7) {
        0..3 => {
            let for_ms = story.pick(&[300, 800, 3000]);
            story.kill_or_pause(at_ms, for_ms, switch);
        }
        3..5 => {
            let at_ms = story.pick(&[500, at_ms]);
            story.fail_sensors(at_ms, switch);
        }
        5 => {
            let between = [switch, story.pick(&story.grid.neighbours(switch))];
            let delay_ms = story.pick(&[300.0, 800.0, 2000.0]);
            story.add_spell(at_ms - 500, 4000, Action::Slow { between, delay_ms });
        }
        _ => {
            let (section, later_ms) = (story.some_section(&SECTIONS), story.pick(&[0, 3000]));
            story.add(at_ms + later_ms, Action::Fault { section, trips: Some(1) });
        }
    }
}
