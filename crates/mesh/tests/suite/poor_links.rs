use crate::rig::{Rig, grids, toy::*};
use larkspur_mesh::LinkHealth;

fn health(rig: &Rig) -> LinkHealth {
    rig.at(0).link_health(larkspur_mesh::Time(rig.ms * 1000), 0)
}

#[test]
fn an_idle_link_that_loses_40_percent_is_poor_within_five_minutes_and_sound_again_once_mended() {
    for seed in 0..10 {
        let mut rig = Rig::settled(&grids::line(2), seed);
        rig.loss = 0.4;
        rig.within(300_000, |rig| health(rig).is_poor);
        assert!(health(&rig).loss_percent >= Some(25));
        rig.loss = 0.0;
        rig.within(400_000, |rig| !health(rig).is_poor);
    }
}

#[test]
fn a_storms_losses_and_late_datagrams_make_no_link_poor() {
    let mut rig = Rig::settled(&grids::line(2), 1).stormy();
    rig.order(0, ALERT);
    let mut percents = Vec::new();
    for _ in 0..600 {
        rig.flip(1);
        rig.run(500);
        assert!(!health(&rig).is_poor);
        percents.extend(health(&rig).loss_percent.map(f64::from));
    }
    let mean = percents.iter().sum::<f64>() / percents.len() as f64;
    assert!((3.0..9.0).contains(&mean), "{mean}");
}

#[test]
fn a_cut_that_has_healed_leaves_no_loss_behind() {
    let mut rig = Rig::settled(&grids::line(2), 1);
    rig.order(0, ALERT);
    rig.run(10_000);
    rig.cut(0, 1);
    rig.run(10_000);
    rig.cuts.clear();
    rig.run(2_000);
    assert_eq!((health(&rig).loss_percent, health(&rig).is_poor), (Some(0), false));
}

#[test]
fn a_link_that_takes_half_a_second_each_way_is_poor() {
    let mut rig = Rig::settled(&grids::line(2), 1);
    assert!(health(&rig).round_trip.unwrap().as_millis() < 100);
    rig.delay_ms = [500, 500];
    rig.within(300_000, |rig| health(rig).is_poor);
}
