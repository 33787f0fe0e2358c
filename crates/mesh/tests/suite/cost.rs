//! What the links leave unsent.

use crate::rig::{Rig, grids, toy::*};

fn sent_by(rig: &Rig, pole: usize, since_ms: u64) -> usize {
    rig.sent.iter().filter(|sent| sent.from == pole && sent.ms > since_ms).count()
}

#[test]
fn at_rest_a_link_carries_one_probe_and_its_answer_whoever_spoke_last() {
    for last in 0..2 {
        let mut rig = Rig::settled(&grids::line(2), 1);
        rig.flip(last);
        rig.run(13_000);
        let began = rig.ms;
        rig.run(60_000);
        let sent = [0, 1].map(|pole| sent_by(&rig, pole, began));
        assert!(sent.iter().all(|sent| (10..=12).contains(sent)), "{sent:?} after {last}");
    }
}

#[test]
fn on_a_busy_link_one_answer_serves_for_several_routine_changes() {
    // Pole 0 has the whole line beyond it, so its changes have the least spare time.
    let mut rig = Rig::settled(&grids::line(29), 1);
    rig.delay_ms = [25, 25];
    let began = rig.ms;
    for _ in 0..100 {
        rig.flip(0);
        rig.run(120);
    }
    let answers = rig.sent.iter().filter(|sent| (sent.from, sent.to) == (1, 0) && sent.ms > began).count();
    assert!(answers <= 55, "{answers}");
}

#[test]
fn a_lost_change_goes_again_as_soon_as_the_neighbour_speaks_without_it() {
    let mut rig = Rig::settled(&grids::line(2), 1);
    rig.delay_ms = [25, 25];
    rig.cuts.insert([0, 1]);
    rig.flip(0);
    rig.run(100);
    rig.cuts.clear();
    rig.order(1, SPEAK);
    rig.within(60, Rig::agrees);
}

#[test]
fn a_neighbour_that_only_answers_is_seldom_taken_for_silent() {
    let mut rig = Rig::settled(&grids::line(12), 1).stormy();
    let (mut alarms, mut was_silent) = (0, false);
    for ms in 0..600_000 {
        if ms % 100 == 0 {
            rig.flip(0);
        }
        rig.run(1);
        let is_silent = (0..12).any(|pole| rig.at(pole).protocol().silent.contains(&true));
        alarms += u32::from(is_silent && !was_silent);
        was_silent = is_silent;
    }
    assert!(alarms <= 15, "{alarms}");
}
