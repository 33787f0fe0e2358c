//! An operator closes a loop's tie in held line, which turns switches round, and controllers beside it restart.

use super::story::Setting;
use crate::Trial;
use larkspur_scenario::Action;
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

const MAY_RESTART: [&str; 8] = ["A1", "A2", "X", "Z", "L", "BA", "Y", "A3"];

pub fn turned(seed: u64, rng: &mut ChaCha8Rng) -> Trial {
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
