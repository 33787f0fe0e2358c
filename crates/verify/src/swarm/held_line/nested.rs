//! Holds inside holds, with closes and releases among them, some of which come late.

use super::story::{LINE, SECTIONS, Setting, Story, TIES};
use crate::Trial;
use larkspur_scenario::Action;
use rand::Rng;
use rand_chacha::ChaCha8Rng;

#[derive(Clone, Copy)]
enum Step {
    Hold,
    HoldAgain,
    CloseTie,
    Close,
    Release,
}

const STEPS: [Step; 8] = {
    use Step::{Close, CloseTie, Hold, HoldAgain, Release};
    [Hold, Hold, HoldAgain, CloseTie, Close, Close, Release, Release]
};

pub fn nested(seed: u64, rng: &mut ChaCha8Rng) -> Trial {
    let mut story = Setting::new().begin(0.3, rng);
    let (mut at_ms, mut held) = (1000, Vec::new());
    for number in 0..story.rng.random_range(5..=10) {
        let step = if number < 2 || held.is_empty() { Step::Hold } else { story.pick(&STEPS) };
        take_step(&mut story, step, at_ms, &mut held);
        at_ms += story.pick(&[100, 500, 1000, 2000, 3000]);
    }
    for _ in 0..story.rng.random_range(0..=4) {
        let when = story.rng.random_range(500..at_ms);
        add_trouble(&mut story, when);
    }
    for (place, switch) in (0..).zip(held) {
        story.add(at_ms + 8000 + 500 * place, Action::Release { switch });
    }
    story.end(seed, at_ms + 20_000)
}

/// `held` are the switches whose holds nobody has asked to end.
fn take_step(story: &mut Story, step: Step, at_ms: u32, held: &mut Vec<usize>) {
    let one_held = story.rng.random_range(0..held.len().max(1));
    let close = match step {
        Step::Hold => {
            let is_high = held.is_empty() && story.chance(0.7);
            let switch = story.some_switch(if is_high { &LINE[..2] } else { &LINE });
            held.push(switch);
            return story.hold(at_ms, switch);
        }
        Step::HoldAgain => return story.hold(at_ms, held[one_held]),
        Step::CloseTie => Action::Close { switch: story.some_switch(&TIES) },
        Step::Close => Action::Close { switch: held.remove(one_held) },
        Step::Release => Action::Release { switch: held.remove(one_held) },
    };
    let age_ms = story.pick(&[0, 0, 0, 0, 2500, 5000]).min(at_ms);
    story.add(at_ms, close).age_ms = age_ms.into();
}

fn add_trouble(story: &mut Story, at_ms: u32) {
    let switch = story.some_switch(&[&LINE[..], &TIES].concat());
    match story.rng.random_range(0..7) {
        0..3 => {
            let for_ms = story.pick(&[300, 3000, 8000]);
            story.kill_or_pause(at_ms, for_ms, switch);
        }
        3 => story.fail_sensors(at_ms, switch),
        4 => {
            let (source, for_ms) = (story.pick(&["North", "North", "South"]), story.pick(&[300, 4000]));
            story.add_spell(at_ms, for_ms, Action::SourceOff { source: story.source(source) });
        }
        5 => {
            let between = [switch, story.pick(&story.grid.neighbours(switch))];
            story.add_spell(at_ms, 6000, Action::Cut { between, one_way: false });
        }
        _ => {
            let section = story.some_section(&SECTIONS);
            story.add(at_ms, Action::fault(section));
            story.add(at_ms + 4000, Action::Repair { section });
        }
    }
}
