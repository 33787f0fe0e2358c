//! A switch in held line misses the voltage that an operator brings back, and may then take leave from a later outage.
//!
//! BA is held, and A2 opens behind it. While A2 is away, an operator feeds a2, and that goes dark again.

use super::story::{Setting, Story};
use crate::Trial;
use larkspur_scenario::Action;
use rand::Rng;
use rand_chacha::ChaCha8Rng;

/// Those on the boundary of a2.
const WITNESSES: [&str; 3] = ["A2", "A1", "Y"];
const HELD_AT_MS: u32 = 1000;
const FED_AT_MS: u32 = 7000;

pub fn missed_spells(seed: u64, rng: &mut ChaCha8Rng) -> Trial {
    let mut setting = Setting::new();
    if rng.random() {
        ["BA", "BC"].into_iter().for_each(|id| setting.reclose(id, &[500.0, 2000.0]));
    }
    for id in ["a1", "a2", "x", "y"].into_iter().filter(|_| rng.random_bool(0.15)) {
        setting.section(id).load_kw = 0.0;
    }
    let mut story = setting.begin(0.1, rng);
    let (opens_ms, back_ms) =
        (story.pick(&[1050, 1500, 2000, 3500, 6600]), story.pick(&[11_000, 13_000, 16_000]));
    let [breaker, switch] = ["BA", "A2"].map(|id| story.switch(id));
    story.hold(HELD_AT_MS, breaker);
    story.hold(opens_ms, switch);
    let released_ms = story.pick(&[opens_ms + 450, opens_ms + 1000, opens_ms + 1000, 19_000]);
    story.add(released_ms, Action::Release { switch });
    blind_witnesses(&mut story);
    let goes_ms = story.pick(&[500, opens_ms + 50, opens_ms + 300, opens_ms + 500, 5000]);
    send_away(&mut story, switch, goes_ms, back_ms);
    if story.chance(0.25) {
        let (other, goes_ms) = (story.some_switch(&WITNESSES[1..]), story.pick(&[5000, FED_AT_MS + 200]));
        send_away(&mut story, other, goes_ms, back_ms);
    }
    feed_and_darken(&mut story, back_ms);
    for id in WITNESSES {
        if story.chance(0.35) {
            let times_ms = [back_ms + 100, back_ms + 1000, 6000, 9000, back_ms - 1500, back_ms - 200];
            let at_ms = story.pick(if id == "A2" { &times_ms[..2] } else { &times_ms });
            let for_ms = story.pick(&[300, 300, 5000]);
            story.kill_or_pause(at_ms, for_ms, story.switch(id));
        }
    }
    story.end(seed, 28_000)
}

fn blind_witnesses(story: &mut Story) {
    let (section, is_reported) = (story.section("a2"), story.chance(0.3));
    let others = story.pick(&[0.3, 0.5, 1.0]);
    for (id, share) in WITNESSES.into_iter().zip([0.95, others, others]) {
        if story.chance(share) {
            let (dies_ms, known) = (story.pick(&[200, 1500, 3500, 6000]), is_reported && story.chance(0.7));
            let mends_ms = story.pick(&[None, None, None, None, None, None, Some(12_500), Some(15_000)]);
            let sensor = Action::DeadVoltageSensor { switch: story.switch(id), section, known };
            story.add(dies_ms, sensor).for_ms = mends_ms.map(|mends_ms: u32| (mends_ms - dies_ms).into());
        }
    }
}

/// It is down or frozen, or its links to the other witnesses are cut or slow.
fn send_away(story: &mut Story, switch: usize, goes_ms: u32, back_ms: u32) {
    let for_ms = back_ms - goes_ms;
    if story.chance(0.5) {
        return story.kill_or_pause(goes_ms, for_ms, switch);
    }
    let delay_ms = story.pick(&[None, None, Some(3000.0), Some(6000.0)]);
    for other in WITNESSES.map(|id| story.switch(id)).into_iter().filter(|&other| other != switch) {
        let between = [switch, other];
        let cut = Action::Cut { between, one_way: false };
        story.add_spell(goes_ms, for_ms, delay_ms.map_or(cut, |delay_ms| Action::Slow { between, delay_ms }));
    }
}

fn feed_and_darken(story: &mut Story, back_ms: u32) {
    let (via, source, struck) = story.pick(&[("BA", "North", "a1"), ("U", "East", "c1"), ("U", "East", "y")]);
    story.add(FED_AT_MS, Action::Close { switch: story.switch(via) });
    let (section, falls_ms) = (story.section(struck), story.pick(&[7300, 7900, 8500, 10_000, 12_000]));
    match story.rng.random_range(0..4) {
        0 => story.add_spell(falls_ms, 20_000, Action::SourceOff { source: story.source(source) }),
        1 => {
            let at_ms = back_ms - story.pick(&[100, 300, 1000]);
            story.add(at_ms, Action::Fault { section, trips: Some(2) });
        }
        _ => _ = story.add(falls_ms, Action::fault(section)),
    }
}
