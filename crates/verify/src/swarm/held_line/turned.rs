//! A switch in held line is turned round, and controllers beside it restart or fall silent.

use super::story::Setting;
use crate::Trial;
use larkspur_scenario::Action;
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

const MAY_RESTART: [&str; 8] = ["A1", "A2", "X", "Z", "L", "BA", "Y", "A3"];

pub fn turned(seed: u64, rng: &mut ChaCha8Rng) -> Trial {
    if rng.random_bool(0.25) { by_a_census(seed, rng) } else { by_a_close(seed, rng) }
}

/// A2 has long had no key, and its links heal while generation holds up the line behind A1's hold.
fn by_a_census(seed: u64, rng: &mut ChaCha8Rng) -> Trial {
    const HELD_AT_MS: u32 = 8000;
    let mut setting = Setting::new();
    setting.section("a2").der_kw = 100.0;
    let mut story = setting.begin(0.0, rng);
    story.add(0, Action::Solar { section: story.section("a2"), kw: 100.0, island_ms: 1900.0 });
    let [held, switch] = ["A1", "A2"].map(|id| story.switch(id));
    for (id, heals_after_ms) in [("A1", 100..900), ("Y", 100..900), ("A3", 500..1700)] {
        let cut = Action::Cut { between: [switch, story.switch(id)], one_way: false };
        let heals_ms = HELD_AT_MS + story.rng.random_range(heals_after_ms);
        story.add_spell(500, heals_ms - 500, cut);
    }
    let restarts_ms = story.pick(&[1000, 4000, 5300]);
    story.kill(restarts_ms, 200, switch);
    story.hold(HELD_AT_MS, held);
    let [restarts_ms, silent_ms] =
        [0..300, 1300..2000].map(|after_ms| HELD_AT_MS + story.rng.random_range(after_ms));
    story.kill(restarts_ms, 200, held);
    story.kill_or_pause(silent_ms, 12_000, switch);
    story.end(seed, 18_000)
}

/// An operator closes a loop's tie in the dark.
fn by_a_close(seed: u64, rng: &mut ChaCha8Rng) -> Trial {
    let mut setting = Setting::new();
    setting.add_tie("L", ["x", if rng.random() { "a3" } else { "a2" }]);
    setting.add_branch("Z", "a1", "z");
    let mut story = setting.begin(0.3, rng);
    let [breaker, spur, tie] = ["BA", "X", "L"].map(|id| story.switch(id));
    story.hold(1000, breaker);
    if story.chance(0.5) {
        story.add(2000, Action::Open { switch: spur });
    }
    story.add(4000, Action::Close { switch: tie });
    // The earliest restarts come while generation may still be holding the line up.
    let (from_ms, count) = (story.pick(&[800, 1100, 4100, 4400, 6000]), story.rng.random_range(2..=4));
    for id in Vec::from_iter(MAY_RESTART.choose_multiple(story.rng, count)) {
        let (at_ms, switch) = (from_ms + story.rng.random_range(0..=300), story.switch(id));
        let for_ms = story.pick(&[300, 300, 12_000]);
        story.kill(at_ms, for_ms, switch);
        if for_ms < 1000 && story.chance(0.3) {
            let silent_ms = at_ms + story.pick(&[700, 1500, 3000]);
            story.kill_or_pause(silent_ms, 12_000, switch);
        }
    }
    story.end(seed, 22_000)
}
