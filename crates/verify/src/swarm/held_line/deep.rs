//! Crews work close together on a long feeder, so word of one order is still on its way when the next comes.
//!
//! The trunk runs on below a4. The tie V joins its end to c1, and the tie L makes a loop from a2 to a5.

use super::story::{Setting, Story};
use crate::Trial;
use crate::swarm::pick::pick;
use larkspur_grid::End;
use larkspur_scenario::Action;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand_chacha::ChaCha8Rng;

const TIES: [&str; 3] = ["T", "V", "L"];

pub fn deep(seed: u64, rng: &mut ChaCha8Rng) -> Trial {
    let depth = rng.random_range(8..=14);
    let mut story = setting(depth, rng).begin(0.1, rng);
    let trunk = Vec::from_iter((1..depth).map(|number| story.switch(&format!("A{number}"))));
    let (mut at_ms, worked) =
        if story.chance(0.25) { hold_a_loop(&mut story, &trunk) } else { hold_some(&mut story, &trunk) };
    for _ in 0..story.rng.random_range(4..=9) {
        at_ms += story.pick(&[10, 100, 300, 600, 1200, 2500]);
        if story.chance(0.75) {
            add_order(&mut story, at_ms, &worked);
        } else {
            add_trouble(&mut story, at_ms, &trunk);
        }
    }
    if story.chance(0.6) {
        let (struck_ms, section) = (story.rng.random_range(500..at_ms), story.some_section(&["a1", "a2"]));
        story.add(struck_ms, Action::fault(section));
    }
    let mut trial = story.end(seed, at_ms + 9000);
    (trial.scenario.network.loss, trial.scenario.network.late_share) = (0.05, 0.02);
    trial
}

fn setting(depth: usize, rng: &mut ChaCha8Rng) -> Setting {
    let mut setting = Setting::new();
    for number in 4..depth {
        let [above, below] = [number, number + 1].map(|it| format!("a{it}"));
        setting.add_branch(&format!("A{number}"), &above, &below);
        if rng.random_bool(0.25) {
            setting.reclose(&format!("A{number}"), &[]);
        }
    }
    setting.add_tie("V", [&format!("a{depth}"), "c1"]);
    setting.add_tie("L", ["a2", "a5"]);
    // A tie with room for only a part needs a cut.
    for id in ["T", "V"] {
        setting.switch(id).rating_kw = pick(rng, &[None, None, Some(320.0), Some(620.0)]);
    }
    setting
}

/// Returns when the last hold came, and the switches that the crews work at.
fn hold_some(story: &mut Story, trunk: &[usize]) -> (u32, Vec<usize>) {
    let count = story.rng.random_range(2..=4);
    let mut held = Vec::from_iter(trunk.choose_multiple(story.rng, count).copied());
    if story.chance(0.7) {
        held.sort_unstable();
    } else {
        held.shuffle(story.rng);
    }
    let mut at_ms = 1000;
    for &switch in &held {
        at_ms += story.pick(&[20, 200, 500, 900]);
        story.hold(at_ms, switch);
    }
    (at_ms, held)
}

/// T feeds a3 and a4, and L feeds the rest round them. A1's hold darkens that, and a5 then gets its supply from a4.
fn hold_a_loop(story: &mut Story, trunk: &[usize]) -> (u32, Vec<usize>) {
    let [top, upper, lower, tie, round] = ["A1", "A2", "A4", "T", "L"].map(|id| story.switch(id));
    let inner = story.pick(&trunk[4..]);
    story.add(500, Action::Open { switch: lower });
    story.add(2000, Action::Close { switch: round });
    story.add(2000, Action::Open { switch: upper });
    story.add(3500, Action::Close { switch: tie });
    story.hold(6000, top);
    story.hold(7000, inner);
    story.add(7500, Action::Open { switch: round });
    story.add(9000, Action::Close { switch: lower });
    (11_000, vec![top, inner])
}

/// A close may have waited, in the controller or on its way there.
fn add_order(story: &mut Story, at_ms: u32, worked: &[usize]) {
    let switch = story.pick(worked);
    match story.rng.random_range(0..10) {
        0..3 => story.hold(at_ms, switch),
        3..5 => _ = story.add(at_ms, Action::Release { switch }),
        kind => {
            let switch = if kind < 8 { switch } else { story.some_switch(&TIES) };
            if story.chance(0.3) {
                let for_ms = story.rng.random_range(500..3500);
                story.add_spell(at_ms - 5, for_ms, Action::Pause { switch });
            }
            let age_ms = story.pick(&[0, 0, 0, 2500]).min(at_ms);
            story.add(at_ms, Action::Close { switch }).age_ms = age_ms.into();
        }
    }
}

fn add_trouble(story: &mut Story, at_ms: u32, trunk: &[usize]) {
    let (switch, for_ms) = (story.pick(trunk), story.rng.random_range(300..4000));
    match story.rng.random_range(0..3) {
        0 => story.kill(at_ms, for_ms.min(1500), switch),
        1 => {
            let (other, one_way) = (story.pick(&story.grid.neighbours(switch)), story.chance(0.5));
            story.add_spell(at_ms, for_ms, Action::Cut { between: [switch, other], one_way });
        }
        _ => {
            let mends_in_ms = story.chance(0.6).then_some(for_ms.into());
            for section in story.grid.ends(switch).into_iter().filter_map(End::section) {
                let sensor = Action::DeadVoltageSensor { switch, section, known: false };
                story.add(at_ms, sensor).for_ms = mends_in_ms;
            }
        }
    }
}
