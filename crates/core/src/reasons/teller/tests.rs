use super::*;
use crate::waits::ms;
use larkspur_grid::Key;
use larkspur_interlock::Shortfall;

const BUSY: Why = Why::Working;

fn no_path() -> Why {
    Why::NoPath { fault: Some(Key::of("n1")) }
}

fn silent(id: &str) -> Why {
    Why::Silent(Key::of(id))
}

fn short(watts: u32) -> Why {
    Why::BackupShort { via: Key::of("B"), at: Key::of("B"), lack: Shortfall::Watts(watts) }
}

/// Shows each answer for its milliseconds, and returns what was told and when.
fn told_beside(told_by_others: &[Why], fate_of_told: Fate, answers: &[(Why, u64)]) -> Vec<(u64, Why)> {
    let (mut teller, mut sightings, mut told) = (Teller::default(), Sightings::default(), Vec::new());
    told_by_others.iter().for_each(|&why| teller.hear(why, Time(0)));
    let steps = answers.iter().flat_map(|&(why, for_ms)| std::iter::repeat_n(why, for_ms as usize / 50));
    for (at_ms, why) in (0..).step_by(50).zip(steps) {
        let (clock, answer) = (Clock::new(Time(0) + ms(at_ms)), Answer::of(why));
        sightings.see(answer, &clock);
        let evidence =
            Evidence { answer, fate_of_told, sightings: &sightings, told_by_others, speaks_first: true };
        if let Some(Answer { why, .. }) = teller.due(&evidence, &clock) {
            teller.tell(why, clock.now);
            told.push((at_ms, why));
        }
    }
    told
}

fn told(answers: &[(Why, u64)]) -> Vec<(u64, Why)> {
    told_beside(&[], Fate::Unknown, answers)
}

#[test]
fn a_cause_that_silences_keep_hiding_is_steady_by_its_time_in_all() {
    let flicker = [(no_path(), 1000), (silent("A"), 200), (silent("B"), 200)];
    assert_eq!(told(&flicker.repeat(10)), [(3700, no_path())]);
}

#[test]
fn a_cause_stays_through_short_silences() {
    let flicker = [(silent("A"), 1500), (silent("B"), 500), (no_path(), 200)].repeat(10);
    assert_eq!(told(&[&[(no_path(), 3000)], &flicker[..]].concat()), [(2800, no_path())]);
}

#[test]
fn a_silence_that_lasts_replaces_what_it_hides() {
    assert_eq!(told(&[(no_path(), 3000), (silent("A"), 9000)]), [(2800, no_path()), (5800, silent("A"))]);
}

#[test]
fn a_cause_that_one_silence_after_another_hides_is_replaced_within_6_s() {
    let answers = [(short(9), 3000), (silent("A"), 2500), (silent("B"), 2700), (no_path(), 3000)];
    assert_eq!(told_beside(&[], Fate::Stands, &answers)[..2], [(2800, short(9)), (7600, silent("B"))]);
}

#[test]
fn a_verdict_that_passes_at_once_takes_no_cause_back() {
    let tag = Why::Tagged(Key::of("n1"));
    assert_eq!(told(&[(tag, 7000), (Why::Faulted, 50), (tag, 3000)]), [(2800, tag)]);
}

#[test]
fn a_silence_is_not_taken_back_while_another_route_only_looks_clear() {
    assert_eq!(told(&[(silent("A"), 3000), (BUSY, 3000), (silent("A"), 9000)]), [(2800, silent("A"))]);
}

#[test]
fn a_silence_that_has_come_back_before_is_taken_back_later_than_one_that_has_not() {
    let again = [(silent("A"), 3000), (BUSY, 1000), (silent("A"), 1000)];
    assert_eq!(told(&[&again[..], &[(BUSY, 15_000)]].concat()), [(2800, silent("A")), (15_700, BUSY)]);
    assert_eq!(told(&[(silent("A"), 5000), (BUSY, 15_000)]), [(2800, silent("A")), (9200, BUSY)]);
}

#[test]
fn a_cause_that_news_has_ended_is_taken_back_within_a_second() {
    assert_eq!(
        told_beside(&[], Fate::Lifted, &[(no_path(), 3000), (BUSY, 9000)]),
        [(2800, no_path()), (4000, BUSY)]
    );
}

#[test]
fn a_route_that_looks_clear_never_takes_back_a_cause_that_is_seen_to_stand() {
    let answers = [(no_path(), 3000), (BUSY, 9000), (no_path(), 9000)];
    assert_eq!(told_beside(&[], Fate::Stands, &answers), [(2800, no_path())]);
}

#[test]
fn a_shortfall_outlasts_the_tries_against_it_and_is_taken_back_once_it_has_gone() {
    let tries = [(short(9), 3000), (BUSY, 2000)].repeat(3);
    assert_eq!(told(&[&tries[..], &[(BUSY, 9000)]].concat()), [(2800, short(9)), (17_200, BUSY)]);
}

#[test]
fn a_figure_that_moves_is_left_out_until_it_rests() {
    let moving = Vec::from_iter((1..=7).map(|watts| (short(watts), 1000)));
    let answers = [&moving[..], &[(short(9), 4000)]].concat();
    assert_eq!(told(&answers), [(5500, short(1).without_figure()), (9800, short(9))]);
}

#[test]
fn busy_comes_as_late_as_it_may_and_only_a_cause_that_outlasts_a_late_datagram_replaces_it() {
    assert_eq!(told(&[(BUSY, 7000), (no_path(), 800), (BUSY, 2000)]), [(5500, BUSY)]);
    assert_eq!(told(&[(BUSY, 7000), (no_path(), 1000)]), [(5500, BUSY), (7900, no_path())]);
}

#[test]
fn a_shortfall_that_is_not_steady_waits_for_the_last_call() {
    assert_eq!(told(&[(BUSY, 4000), (short(9), 2500), (BUSY, 3000)]), [(5500, BUSY)]);
    assert_eq!(told(&[(BUSY, 7000), (short(9), 2500)]), [(5500, BUSY), (9000, short(9).without_figure())]);
}

#[test]
fn only_a_lifted_obstacle_gives_way_to_a_cause_that_passes() {
    let jam = Why::Jammed(Key::of("T"));
    let answers = [(no_path(), 3000), (jam, 2000), (no_path(), 200)];
    assert_eq!(told_beside(&[], Fate::Stands, &answers), [(2800, no_path())]);
    let replaced = [(2800, no_path()), (3900, jam)];
    assert_eq!(told_beside(&[], Fate::Lifted, &answers), replaced);
}

#[test]
fn a_cause_that_a_silence_hid_is_not_told_as_soon_as_it_shows_again() {
    let answers = [(no_path(), 2700), (silent("A"), 2000), (no_path(), 500), (BUSY, 1000)];
    assert_eq!(told(&answers), [(5500, BUSY)]);
}

#[test]
fn a_member_with_no_cause_of_its_own_leaves_anothers_standing() {
    assert_eq!(told_beside(&[no_path()], Fate::Unknown, &[(BUSY, 9000)]), []);
    assert_eq!(told_beside(&[no_path()], Fate::Unknown, &[(silent("A"), 9000)]), [(2800, silent("A"))]);
}

#[test]
fn a_shortfall_that_shows_between_two_silences_is_not_told_even_at_the_last_call() {
    let answers = [(BUSY, 9000), (silent("A"), 200), (short(9), 600), (silent("A"), 400)];
    assert_eq!(told(&answers), [(5500, BUSY), (10_100, silent("A"))]);
}

#[test]
fn a_shortfall_or_a_silence_that_passes_is_not_told_even_in_place_of_a_lifted_obstacle() {
    for passing in [short(9), silent("A")] {
        let answers = [(no_path(), 3000), (BUSY, 100), (passing, 2000), (BUSY, 1000)];
        assert_eq!(told_beside(&[], Fate::Lifted, &answers), [(2800, no_path()), (5100, BUSY)]);
    }
}

#[test]
fn a_silence_of_a_second_is_not_told_just_because_a_word_is_owed() {
    assert_eq!(told(&[(BUSY, 4500), (silent("A"), 1200), (BUSY, 2000)]), [(5500, BUSY)]);
    assert_eq!(told(&[(BUSY, 4500), (silent("A"), 4000)]), [(5500, BUSY), (7300, silent("A"))]);
}

#[test]
fn a_shortfall_that_moves_from_route_to_route_replaces_busy_as_a_steady_one_does() {
    let through = |id| Why::ShortThrough(Key::of(id), Shortfall::Losses);
    let answers =
        [(BUSY, 5600), (through("A"), 1000), (through("B"), 1000), (through("C"), 1000), (BUSY, 2000)];
    assert_eq!(told(&answers), [(5500, BUSY), (8400, through("C"))]);
}
