use crate::rig::{Rig, grids, toy::*};
use larkspur_grid::Grid;

fn bits_from(rig: &Rig, pole: usize, since_ms: u64) -> u64 {
    let sent = rig.sent.iter().filter(|sent| sent.from == pole && sent.ms > since_ms);
    sent.map(|sent| 8 * (sent.bytes.len() as u64 + 28)).sum()
}

#[test]
fn an_idle_controller_with_eight_neighbours_one_dead_sends_under_4_kbit_s() {
    let mut rig = Rig::settled(&grids::star(9), 1).stormy();
    rig.kill(8);
    rig.run(40_000);
    let began = rig.ms;
    rig.run(60_000);
    assert!(bits_from(&rig, 1, began) / 60 < 4_000, "{}", bits_from(&rig, 1, began) / 60);
}

#[test]
fn on_a_slow_radio_a_signal_does_not_queue_behind_a_whole_view() {
    let parents: Vec<_> = (0..299).map(|i| i / 2).collect();
    let mut rig = Rig::new(Grid::new(grids::tree(&parents, &[])).unwrap().slices(), 1);
    rig.radio_kbps = 50;
    rig.start_all();
    rig.run(30_000);
    assert!(rig.agrees());
    let began = rig.ms;
    rig.start(3);
    rig.start(4);
    rig.run(400);
    rig.raise_alarm(1);
    rig.order(1, SPEAK);
    rig.within(45, |rig| rig.heard(0, 1) == Some(1));
    assert!(!rig.agrees(), "the views were still on their way");
    let queued_ms = (bits_from(&rig, 1, began) / 50).saturating_sub(rig.ms - began);
    assert!(queued_ms < 120, "{queued_ms}");
}

#[test]
fn a_change_overtakes_a_whole_view() {
    let parents: Vec<_> = (0..599).map(|i| i / 2).collect();
    let mut rig = Rig::settled(&Grid::new(grids::tree(&parents, &[])).unwrap(), 1);
    rig.start(1);
    rig.run(120);
    rig.order(0, CHANGE_DETAIL);
    rig.within(130, |rig| rig.at(1).protocol().details[usize::from(rig.edge(1, 0))] == Some(1));
    assert!(rig.at(1).protocol().details.contains(&None), "the view was still on its way");
}

/// Every member of the largest section has far more to say than its radio can carry, and the first `running` are up.
fn babble(rig: &mut Rig, running: usize, ms: u64, mut watch: impl FnMut(&Rig)) {
    for round in 0..ms / 20 {
        for pole in 0..running {
            rig.raise_alarm(pole);
            rig.order(pole, SPEAK);
        }
        rig.order(round as usize % running, CHANGE_DETAIL);
        rig.run(20);
        watch(rig);
    }
}

#[test]
fn a_swamped_radio_is_not_taken_for_a_dead_one_and_a_dead_one_is_still_found() {
    let mut rig = Rig::settled(&grids::star(32), 1).stormy();
    (0..32).for_each(|pole| rig.order(pole, ALERT));
    babble(&mut rig, 32, 5_000, |rig| {
        let blames = |&pole: &usize| rig.at(pole).protocol().silent.contains(&true);
        assert_eq!((0..32).find(blames), None, "at {} ms", rig.ms);
    });
    rig.kill(31);
    babble(&mut rig, 31, 2_500, |_| {});
    assert!(rig.at(1).protocol().silent[rig.neighbour(1, 31)]);
}
