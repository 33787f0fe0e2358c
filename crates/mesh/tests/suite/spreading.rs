use crate::rig::{Rig, grids, toy::*};
use larkspur_mesh::Event;

#[test]
fn a_change_crosses_thirty_of_the_slowest_hops_in_two_seconds() {
    let mut rig = Rig::settled(&grids::line(31), 1).stormy();
    rig.delay_ms = [40, 40];
    for _ in 0..200 {
        rig.flip(0);
        rig.within(2_000, Rig::agrees);
    }
}

#[test]
fn a_change_goes_round_a_dead_controller() {
    let mut rig = Rig::settled(&grids::ring(20), 1).stormy();
    rig.kill(5);
    rig.flip(4);
    rig.within(2_000, Rig::agrees);
}

#[test]
fn a_cell_mate_passes_on_what_a_cut_link_loses() {
    let mut rig = Rig::settled(&grids::star(4), 1);
    rig.cut(0, 1);
    rig.flip(0);
    rig.within(500, Rig::agrees);
}

#[test]
fn views_agree_within_two_seconds_of_a_link_healing() {
    for seed in 0..20 {
        let mut rig = Rig::settled(&grids::line(31), seed).stormy();
        rig.cut(0, 1);
        rig.flip(0);
        rig.run(1_000 * seed * seed / 8 + 500);
        assert!(!rig.agrees());
        rig.cuts.clear();
        rig.within(2_000, Rig::agrees);
    }
}

#[test]
fn a_detail_spreads_with_no_sync_and_no_new_version() {
    let mut rig = Rig::settled(&grids::line(5), 1);
    let (began, logged) = (rig.ms, rig.poles[0].disk.len());
    rig.order(0, CHANGE_DETAIL);
    rig.within(200, |rig| rig.at(4).protocol().details[usize::from(rig.edge(4, 0))] == Some(1));
    assert_eq!(rig.poles[0].disk.len(), logged);
    let mut events = rig.poles.iter().flat_map(|pole| &pole.events);
    assert!(!events.any(|(ms, event)| *ms > began && matches!(event, Event::View { .. })));
}

#[test]
fn a_domain_of_six_hundred_starts_and_agrees() {
    let parents: Vec<_> = (0..599).map(|i| i / 2).collect();
    let mut rig =
        Rig::new(larkspur_grid::Grid::new(grids::tree(&parents, &[])).unwrap().slices(), 1).stormy();
    rig.start_all();
    rig.run(6_700);
    assert!(rig.agrees());
}

#[test]
fn a_routine_change_goes_the_long_way_round_in_time_where_a_short_one_was_expected() {
    let mut rig = Rig::settled(&grids::ring(32), 1).stormy();
    rig.delay_ms = [40, 40];
    rig.kill(0);
    rig.kill(5);
    for _ in 0..100 {
        rig.flip(4);
        rig.within(2_000, Rig::agrees);
    }
}

#[test]
fn routine_changes_share_datagrams_and_urgent_ones_do_not_wait() {
    let cost = |is_urgent: bool| {
        let mut rig = Rig::settled(&grids::line(6), 1);
        if is_urgent {
            rig.raise_alarm(0);
        }
        let before = rig.sent.len();
        for _ in 0..50 {
            rig.flip(0);
            rig.run(70);
        }
        (rig.sent.len() - before, rig.within(2_000, Rig::agrees))
    };
    let [(routine_datagrams, _), (urgent_datagrams, urgent_ms)] = [false, true].map(cost);
    assert!(2 * routine_datagrams < urgent_datagrams, "{routine_datagrams} and {urgent_datagrams}");
    assert!(urgent_ms <= 5 * 40, "{urgent_ms}");
}
