use crate::rig::{Rig, grids, toy::*};

fn is_silent(rig: &Rig) -> bool {
    rig.at(0).protocol().silent[0]
}

fn alert_pair() -> Rig {
    let mut rig = Rig::settled(&grids::line(2), 1);
    rig.order(0, ALERT);
    rig.run(1_000);
    rig
}

#[test]
fn an_alert_controller_finds_a_dead_neighbour_silent_within_a_second() {
    let mut rig = alert_pair();
    rig.kill(1);
    assert!(rig.within(1_000, is_silent) >= 400);
    rig.start(1);
    rig.within(150, |rig| !is_silent(rig));
}

#[test]
fn an_idle_controller_finds_it_within_seven() {
    let mut rig = Rig::settled(&grids::line(2), 1);
    rig.kill(1);
    rig.within(7_000, is_silent);
}

#[test]
fn a_neighbour_that_talks_but_cannot_hear_is_silent() {
    let mut rig = alert_pair();
    rig.order(1, ALERT);
    rig.cuts.insert([0, 1]);
    rig.within(2_500, is_silent);
}

#[test]
fn a_lossy_link_is_not_taken_for_a_dead_one() {
    let mut rig = alert_pair().stormy();
    for _ in 0..120_000 {
        rig.run(1);
        assert!(!is_silent(&rig));
    }
}

#[test]
fn a_link_that_takes_800_ms_is_silent_only_until_its_first_answer() {
    let mut rig = alert_pair();
    rig.delay_ms = [800, 800];
    rig.run(2_100);
    for _ in 0..20_000 {
        rig.run(1);
        assert!(!is_silent(&rig));
    }
}

#[test]
fn behind_a_long_queue_a_neighbour_is_not_silent_and_a_change_is_seldom_sent_twice() {
    let mut rig = alert_pair();
    rig.delay_ms = [1_500, 1_500];
    rig.run(10_000);
    let before = rig.sent.len();
    for _ in 0..30 {
        rig.flip(0);
        rig.run(1_000);
        assert!(!is_silent(&rig));
    }
    let sent = rig.sent[before..].iter().filter(|sent| sent.from == 0).count();
    assert!(sent <= 2 * 30, "{sent}");
    rig.delay_ms = [10, 40];
    rig.within(5_000, Rig::agrees);
}
