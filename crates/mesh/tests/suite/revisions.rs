use crate::rig::{Rig, SECRET, grids, toy};
use larkspur_grid::{Grid, GridFile, Slice, number_slices};
use larkspur_mesh::{Dropped, Event, Secret, Time, Uptake, Warning};

/// A line of four, of which the first two have the newer grid.
fn half_upgraded(newer: GridFile) -> Rig {
    let mut slices = grids::line(4).slices();
    slices.splice(..2, Grid::new(newer).unwrap().slices_of(0..2));
    let mut rig = Rig::new(slices, 1);
    rig.start_all();
    rig.run(7_000);
    for (pole, other) in [(1, "2"), (2, "1")] {
        let warning = Event::Warning(Warning::OtherRevision(other.to_owned()));
        assert!(rig.poles[pole].events.iter().any(|(_, event)| *event == warning));
    }
    assert!(rig.agrees());
    rig
}

#[test]
fn neighbours_that_differ_on_their_cell_exchange_records_and_no_signals() {
    let rig = half_upgraded(grids::tree(&[0, 1, 2, 1], &[]));
    assert_eq!([rig.heard(1, 2), rig.heard(2, 1), rig.heard(1, 0)], [None, None, Some(0)]);
    assert!(rig.at(1).protocol().silent[rig.neighbour(1, 2)]);
}

#[test]
fn neighbours_that_differ_only_further_off_exchange_both() {
    let rig = half_upgraded(grids::tree(&[0, 1, 2, 3], &[]));
    assert_eq!([rig.heard(1, 2), rig.heard(2, 1)], [Some(0), Some(0)]);
}

fn numbered(file: GridFile, earlier: &[Slice], revision: u64) -> Vec<Slice> {
    let mut slices = Grid::new(file).unwrap().slices();
    number_slices(&mut slices, earlier, revision, false);
    slices
}

fn heavier(grid: &Grid) -> Vec<Slice> {
    let mut file = grid.file().clone();
    file.sections.iter_mut().for_each(|section| section.load_kw += 1.0);
    numbered(file, &grid.slices(), 1)
}

fn is_silent(rig: &Rig, pole: usize, other: usize) -> bool {
    rig.at(pole).protocol().silent[rig.neighbour(pole, other)]
}

#[track_caller]
fn speak_to(rig: &mut Rig, speaker: usize, listener: usize) {
    rig.order(speaker, toy::SPEAK);
    rig.within(3_000, |rig| rig.heard(listener, speaker) == Some(rig.at(speaker).protocol().count));
}

#[test]
fn new_loads_leave_every_view_and_session_as_it_was_and_an_older_slice_is_not_taken() {
    let grid = grids::line(4);
    let mut rig = Rig::settled(&grid, 1);
    for (pole, slice) in heavier(&grid).iter().enumerate() {
        assert_eq!(rig.push(pole, slice, SECRET), Uptake::Taken);
        assert!(rig.agrees());
        speak_to(&mut rig, 1, 2);
        assert_eq!(rig.push(pole, slice, SECRET), Uptake::Older);
        assert_eq!(rig.push(pole, &grid.slices()[pole], SECRET), Uptake::Older);
    }
    assert!(
        rig.poles.iter().flat_map(|pole| &pole.events).all(|(_, event)| !matches!(event, Event::Warning(_)))
    );
}

#[test]
fn a_slice_waits_for_an_alarm_to_end() {
    let grid = grids::line(3);
    let mut rig = Rig::settled(&grid, 1);
    rig.raise_alarm(1);
    rig.run(100);
    assert_eq!(rig.push(1, &heavier(&grid)[1], SECRET), Uptake::NotYet);
    rig.run(7_000);
    assert_eq!(rig.push(1, &heavier(&grid)[1], SECRET), Uptake::Taken);
}

#[test]
fn a_switch_leaves_and_comes_back_and_only_the_members_of_its_sections_start_afresh() {
    for (seed, reach) in (0..20).zip([1, 2].into_iter().cycle()) {
        let file = |parents: &[usize]| GridFile { reach, ..grids::tree(parents, &[]) };
        let (whole, cut_short) = (file(&[0, 1, 2, 3, 4]), file(&[0, 1, 2, 3]));
        let grid = Grid::new(whole.clone()).unwrap();
        let mut rig = Rig::settled(&grid, seed).stormy();
        rig.replay = 0.2;
        let without = numbered(cut_short, &grid.slices(), 1);
        let with = numbered(whole, &without, 2);
        for slices in [without, with] {
            for (pole, slice) in slices.iter().enumerate() {
                // It has slept through the change, and its keys may be stale.
                assert!(pole < 5 || is_silent(&rig, 4, 5));
                if pole >= 4 {
                    // It first stores that its new neighbours can't vouch for its view.
                    assert_eq!(rig.push(pole, slice, SECRET), Uptake::NotYet);
                    rig.run(2);
                }
                let expected = if pole < 4 { Uptake::Taken } else { Uptake::NeedsNewLife };
                assert_eq!(rig.push(pole, slice, SECRET), expected, "seed {seed}, pole {pole}");
                rig.flip(if pole == 4 { 0 } else { 5 });
                rig.run(if pole == 4 { 4_000 } else { 10 + 30 * seed });
            }
        }
        rig.within(8_000, Rig::agrees);
        (0..5).for_each(|pole| speak_to(&mut rig, pole, pole + 1));
    }
}

#[test]
fn a_pair_has_no_link_while_only_one_has_their_new_secret() {
    let grid = grids::line(2);
    let (mut rig, slices) = (Rig::settled(&grid, 1), heavier(&grid));
    assert_eq!(rig.push(0, &slices[0], Secret([8; 32])), Uptake::Taken);
    rig.within(3_000, |rig| is_silent(rig, 0, 1));
    assert_eq!(rig.push(1, &slices[1], Secret([8; 32])), Uptake::Taken);
    speak_to(&mut rig, 1, 0);
}

#[test]
fn a_pair_that_accepts_a_spare_keeps_its_session_while_it_changes_its_secret() {
    let (grid, new) = (grids::line(2), Secret([8; 32]));
    let mut rig = Rig::settled(&grid, 1);
    let mut under_the_old = Vec::new();
    for (revision, (secret, spare)) in (1..).zip([(SECRET, Some(new)), (new, Some(SECRET)), (new, None)]) {
        for pole in [0, 1] {
            let slice = Slice { revision, ..grid.slices().swap_remove(pole) };
            assert_eq!(rig.push(pole, &slice, secret), Uptake::Taken);
            rig.poles[pole].controller.as_mut().unwrap().accept_spares(&[spare]);
            assert!(rig.at(pole).link_health(Time::NEVER, 0).incarnation.is_some(), "the session has ended");
            speak_to(&mut rig, 0, 1);
            speak_to(&mut rig, 1, 0);
        }
        if secret == SECRET {
            under_the_old = rig.sent.iter().rfind(|sent| sent.to == 0).unwrap().bytes.clone();
        }
    }
    assert_eq!(rig.deliver(0, &under_the_old), Err(Dropped::Forged));
}

#[test]
fn a_controller_that_comes_back_with_an_older_slice_counts_as_silent_until_it_has_caught_up() {
    let grid = grids::line(3);
    let (mut rig, slices) = (Rig::settled(&grid, 1), heavier(&grid));
    let old_image = rig.poles[1].slice.clone();
    assert_eq!(rig.push(1, &slices[1], SECRET), Uptake::Taken);
    rig.run(1_000);
    rig.poles[1].slice = old_image;
    rig.start(1);
    rig.run(5_000);
    assert!(is_silent(&rig, 0, 1) && is_silent(&rig, 1, 0) && rig.heard(1, 0).is_none());
    assert_eq!(rig.push(1, &slices[1], SECRET), Uptake::Taken);
    speak_to(&mut rig, 1, 0);
    assert!(!is_silent(&rig, 0, 1) && !is_silent(&rig, 1, 0));
}
