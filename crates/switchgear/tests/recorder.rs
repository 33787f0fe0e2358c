use larkspur_grid::Side::{A, B};
use larkspur_switchgear::{Age, FaultRecord, Flag, Lags, Length, Poll, Recorder};
use std::ops::Range;
use std::time::Duration;

const POLL_MS: u64 = 5;
const SKEW: Duration = Duration::from_millis(100);

/// When each point of a closed switch's relay shows, in ms. Its fault current goes towards side B.
#[derive(Default)]
struct Points {
    dark: Vec<Range<u64>>,
    pickup: Vec<Range<u64>>,
    indicator_from: Option<u64>,
    flag_time: Duration,
    blind: Range<u64>,
    sagged: Option<Range<u64>>,
}

fn play(skew: Duration, points: &Points, until_ms: u64) -> Recorder {
    let mut recorder = Recorder::new(Lags { skew, indicator: points.flag_time }, Default::default());
    for ms in (0..=until_ms).step_by(POLL_MS as usize) {
        let within = |spans: &[Range<u64>]| spans.iter().any(|span| span.contains(&ms));
        let is_shown = |from| ms == from || (ms > from && within(&points.pickup));
        let poll = Poll {
            live: [!within(&points.dark); 2],
            closed: true,
            pickup: within(&points.pickup),
            towards: points.indicator_from.is_some_and(is_shown).then_some(B),
            blind: points.blind.contains(&ms),
            sagged: points.sagged.as_ref().map(|span| [span.contains(&ms); 2]),
            ..Poll::default()
        };
        recorder.observe(Duration::from_millis(ms), poll);
    }
    recorder
}

/// One current, and then these outages.
fn faulted(pickup: Range<u64>, dark: &[(u64, u64)]) -> Points {
    let dark = dark.iter().map(|&(from, to)| from..to).collect();
    Points { indicator_from: Some(pickup.start), pickup: vec![pickup], dark, ..Points::default() }
}

fn age_into(recorder: &Recorder) -> Age {
    let [a, b] = recorder.records().map(|record| record.seen.expect("there is a record"));
    assert_eq!((a.0, b.0, a.1), (Flag::OutOf, Flag::Into, b.1));
    b.1
}

#[test]
fn a_current_lasts_to_its_trip_whichever_points_are_late() {
    let lags = [0, 50, 100];
    for (voltage, pickup, indicator) in
        lags.iter().flat_map(|v| lags.iter().flat_map(move |p| lags.map(|i| (v, p, i))))
    {
        // A trip, a reclose and a second trip.
        let points = Points {
            dark: vec![1080 + voltage..1500 + voltage, 1580 + voltage..9000],
            pickup: vec![1000 + pickup..1080 + pickup, 1500 + pickup..1580 + pickup],
            indicator_from: Some(1000 + indicator),
            ..Points::default()
        };
        for until_ms in [1400, 3000] {
            let recorder = play(SKEW, &points, until_ms);
            let age = age_into(&recorder);
            assert_eq!((age.spells, age.least_ms), (0, 0), "{voltage} {pickup} {indicator}");
            assert_eq!(recorder.records()[B].missed_into, None, "{voltage} {pickup} {indicator}");
        }
    }
}

#[test]
fn a_current_that_a_nearer_fault_took_over_is_older_than_the_outage() {
    let age = age_into(&play(Duration::ZERO, &faulted(1000..1040, &[(1080, 9000)]), 2000));
    assert!((30..=40).contains(&age.least_ms) && (40..=50).contains(&age.most_ms), "{age:?}");
}

#[test]
fn a_shot_onto_a_nearer_fault_ages_a_record_and_does_not_end_it() {
    let recorder = play(SKEW, &faulted(1000..1080, &[(1080, 1500), (1580, 9000)]), 3000);
    assert_eq!(age_into(&recorder).spells, 1);
}

#[test]
fn voltage_that_stands_ends_the_record_of_current_in_before_that_of_current_out() {
    let points = faulted(1000..1080, &[(1080, 1500)]);
    let are_kept = |until_ms| play(SKEW, &points, until_ms).records().map(|record| record.seen.is_some());
    assert_eq!([1795, 1800, 2050].map(are_kept), [[true, true], [true, false], [false, false]]);
    assert_eq!(play(SKEW, &points, 1600).next_end(), Some(Duration::from_millis(1800)));
}

#[test]
fn a_sensor_that_had_failed_leaves_a_doubt_that_outlasts_its_recovery() {
    let points = Points {
        blind: 500..2000,
        indicator_from: None,
        pickup: Vec::new(),
        ..faulted(0..0, &[(1080, 9000)])
    };
    assert_eq!(play(SKEW, &points, 1000).records(), [FaultRecord::default(); 2]);
    for record in play(SKEW, &points, 3000).records() {
        assert!(record.missed_into.is_some() && record.missed_out_of.is_some());
    }
}

#[test]
fn a_pickup_with_no_direction_may_have_gone_either_way() {
    let points = Points { indicator_from: None, ..faulted(1000..1080, &[(1080, 9000)]) };
    let record = play(SKEW, &points, 2000).records()[A];
    assert!(record.seen.is_none() && record.missed_into.is_some() && record.missed_out_of.is_some());
}

#[test]
fn a_gap_leaves_a_record_only_on_a_side_that_stayed_dark() {
    let mut recorder = play(SKEW, &faulted(1000..1080, &[(1080, 9000)]), 2000);
    recorder.resume([false; 2], [false, true]);
    let [a, b] = recorder.records();
    assert!(a.seen.is_none() && a.missed_out_of.is_some() && a.missed_into.is_none());
    assert!(b.seen.is_some() && b.missed_into.is_none());
}

#[test]
fn either_voltage_sensor_of_a_closed_switch_ends_both_records() {
    let mut recorder = play(SKEW, &faulted(1000..1080, &[(1080, 9000)]), 2000);
    for ms in [3000, 4000] {
        recorder.observe(
            Duration::from_millis(ms),
            Poll { live: [false, true], closed: true, ..Poll::default() },
        );
    }
    assert_eq!(recorder.records(), [FaultRecord::default(); 2]);
}

#[test]
fn a_failed_sensor_may_have_missed_a_current_in_a_live_spell_that_no_poll_saw() {
    let mut recorder = Recorder::new(Lags { skew: SKEW, ..Lags::default() }, Default::default());
    recorder.observe(Duration::ZERO, Poll { changed: [2; 2], closed: true, blind: true, ..Poll::default() });
    assert!(recorder.records().iter().all(|record| record.missed_into.is_some_and(Age::is_fresh)));
}

/// The record of a switch with a slow indicator, which lights long after the trip at 1080 ms.
fn lit_late(skew: Duration, pickup: Range<u64>) -> Age {
    let flag_time = Duration::from_millis(400);
    let points = Points { indicator_from: Some(1400), flag_time, ..faulted(pickup, &[(1080, 9000)]) };
    age_into(&play(skew, &points, 2000))
}

#[test]
fn a_current_that_only_a_late_indicator_showed_may_be_any_short_one_and_no_long_one() {
    let unseen = lit_late(Duration::ZERO, 1001..1004);
    let [short, long] = [1000..1004, 1000..1080].map(|pickup| lit_late(Duration::ZERO, pickup));
    assert!(!unseen.is_dated() && short.is_dated() && !short.is_fresh() && long.is_fresh());
    assert!(short.lasted_as_long_as(unseen) && unseen.lasted_as_long_as(short));
    assert!(!long.lasted_as_long_as(unseen) && !unseen.lasted_as_long_as(long));
    assert!(!lit_late(SKEW, 1001..1004).lasted_as_long_as(lit_late(SKEW, 1000..1080)));
}

#[test]
fn an_indicator_that_lights_after_its_trip_is_no_new_current() {
    let lags = Lags { indicator: Duration::from_millis(400), ..Lags::default() };
    let mut recorder = Recorder::new(lags, Default::default());
    recorder.observe(Duration::from_millis(80), Poll { tripped: Some(B), ..Poll::default() });
    let tripped = recorder.records();
    recorder.observe(Duration::from_millis(400), Poll { towards: Some(B), ..Poll::default() });
    assert_eq!(recorder.records(), tripped);
}

#[test]
fn currents_that_left_are_brief_only_if_together_they_were_shorter_than_any_shot_can_look() {
    let most = |pickup: &[(u64, u64)]| {
        let pickup = pickup.iter().map(|&(from, to)| from..to).collect();
        let points = Points { pickup, ..faulted(1000..1030, &[(1080, 9000)]) };
        match play(SKEW, &points, 2000).records()[A].seen(Flag::OutOf).unwrap().length {
            Length::Brief { most, .. } => Some(most),
            _ => None,
        }
    };
    assert_eq!(most(&[(1000, 1030)]), Some(36));
    assert_eq!(most(&[(1000, 1010), (1040, 1050)]), Some(31));
    assert_eq!(most(&[(1000, 1020), (1040, 1060)]), None);
    assert_eq!(most(&[(1000, 1030), (1040, 1080)]), None);
    assert_eq!(most(&[(1000, 1065)]), None);
    assert_eq!(most(&[(1000, 1050)]), None, "a scan of 50 ms can show a whole shot so");
}

#[test]
fn a_record_comes_back_if_the_voltage_that_ended_it_may_have_been_an_island() {
    for (falls_at, comes_back) in [(1580, true), (3080, true), (3800, false)] {
        let points = faulted(1000..1080, &[(falls_at, 9000)]);
        assert_eq!(play(Duration::ZERO, &points, 1575).records()[B].seen, None);
        let recorder = play(Duration::ZERO, &points, 4000);
        assert_eq!(recorder.records().map(|record| record.seen.is_some()), [comes_back; 2]);
        if comes_back {
            assert!((falls_at - 1080).abs_diff(age_into(&recorder).least_ms.into()) <= POLL_MS);
        }
    }
}

#[test]
fn voltage_beyond_open_contacts_is_no_quiet_before_the_next_shot() {
    let mut recorder = Recorder::new(Lags::default(), Default::default());
    for ms in (0..=2000).step_by(POLL_MS as usize) {
        // An island outlasts the dead time, and falls after the second shot.
        let pickup = (1000..1080).contains(&ms) || (1500..1580).contains(&ms);
        let (live, closed) = ([true, ms < 1700], ms < 1000 || pickup);
        let poll = Poll { live, closed, pickup, towards: pickup.then_some(B), ..Poll::default() };
        recorder.observe(Duration::from_millis(ms), poll);
    }
    assert_eq!(recorder.records()[B].quiet_ms, None);
    assert!(recorder.records()[B].live_ms <= 200);
}

#[test]
fn sagged_voltage_ends_no_record_however_long_it_lasts() {
    let points = Points { sagged: Some(1000..6000), ..faulted(1000..1080, &[]) };
    let is_kept = |until_ms| play(Duration::ZERO, &points, until_ms).records()[B].seen.is_some();
    assert_eq!([6195, 6200].map(is_kept), [true, false]);
}

#[test]
fn a_slow_indicator_gives_its_direction_to_a_pickup_that_an_island_has_outlasted() {
    let (indicator_from, flag_time) = (Some(1400), Duration::from_millis(400));
    let points = Points { indicator_from, flag_time, ..faulted(1000..1080, &[(2000, 9000)]) };
    let recorder = play(Duration::ZERO, &points, 3000);
    assert!(age_into(&recorder).is_dated());
    assert_eq!(recorder.records()[B].missed_into, None);
}

#[test]
fn full_voltage_ends_a_record_of_current_in_for_good() {
    let points = Points { sagged: Some(0..0), ..faulted(1000..1080, &[(2000, 9000)]) };
    let records = play(Duration::ZERO, &points, 3000).records();
    assert_eq!(records.map(|record| record.seen.map(|(flag, _)| flag)), [Some(Flag::OutOf), None]);
}

#[test]
fn a_record_outlasts_a_nearer_fault_whose_sag_shows_late_or_never() {
    for sagged in [Some(0..0), Some(1080..1100), Some(1000..1100), None] {
        // The nearer fault takes the current after 20 ms, and trips the breaker 80 ms later.
        let points = Points { sagged: sagged.clone(), ..faulted(1000..1020, &[(1100, 9000)]) };
        let records = play(Duration::ZERO, &points, 2000).records();
        let flags = records.map(|record| record.seen.map(|(flag, _)| flag));
        assert_eq!(flags, [Some(Flag::OutOf), Some(Flag::Into)], "{sagged:?}");
    }
}

#[test]
fn a_failed_sensor_leaves_a_doubt_at_its_own_opening_only_if_its_supply_went_too() {
    for has_supply in [true, false] {
        let mut recorder = Recorder::new(Lags::default(), Default::default());
        let closed = Poll { live: [true; 2], closed: true, blind: true, ..Poll::default() };
        recorder.observe(Duration::ZERO, closed);
        recorder.observe(
            Duration::from_millis(POLL_MS),
            Poll { live: [has_supply, false], closed: false, ..closed },
        );
        assert_eq!(recorder.records().map(|record| record.is_empty()), [has_supply; 2]);
    }
}

#[test]
fn a_blind_switch_that_loses_its_supply_just_after_it_has_opened_doubts_both_its_sides() {
    for (lost_ms, is_doubted) in [(10, true), (200, true), (300, false)] {
        let mut recorder = Recorder::new(Lags::default(), Default::default());
        for ms in (0..=lost_ms).step_by(POLL_MS as usize) {
            let (live, closed) = ([ms < lost_ms, ms == 0], ms == 0);
            let poll = Poll { live, closed, blind: true, sagged: Some([false; 2]), ..Poll::default() };
            recorder.observe(Duration::from_millis(ms), poll);
        }
        let doubts = recorder.records().map(|it| [it.missed_into, it.missed_out_of].map(|it| it.is_some()));
        assert_eq!(doubts, [[is_doubted; 2]; 2], "{lost_ms} ms");
    }
}

#[test]
fn in_an_island_a_prompt_indicator_shortens_a_current_in_or_lengthens_a_current_out() {
    // The lengths out of side A and into side B, of a pickup that shows for 80 ms.
    let lengths = |skew_ms, lit_ms, flag_ms, dark_ms| {
        let points = Points {
            indicator_from: Some(lit_ms),
            flag_time: Duration::from_millis(flag_ms),
            sagged: Some(1000..dark_ms),
            ..faulted(1000..1085, &[(dark_ms, 9000)])
        };
        let records = play(Duration::from_millis(skew_ms), &points, 3000).records();
        records.map(|record| record.seen.unwrap().1.length.least().unwrap())
    };
    assert_eq!(lengths(35, 1020, 0, 1500), [80, 60]);
    assert_eq!(lengths(35, 980, 0, 1500), [100, 80]);
    // No stamp is taken that is further out than the error, or of a slow indicator, or of polls that lag.
    for (skew_ms, lit_ms, flag_ms) in [(35, 1040, 0), (35, 960, 0), (35, 1020, 50), (100, 1020, 0)] {
        assert_eq!(lengths(skew_ms, lit_ms, flag_ms, 1500), [80, 80], "{skew_ms} {lit_ms} {flag_ms}");
    }
    // The fall dates a current that lasted until it.
    assert_eq!(lengths(35, 1020, 0, 1085), [80, 80]);
}

#[test]
fn the_instant_before_a_logs_entry_takes_nothing_off_a_current_out() {
    let [began, ended] = [1000, 1080].map(Duration::from_millis);
    let mut recorder =
        Recorder::new(Lags { skew: Duration::from_millis(35), ..Lags::default() }, Default::default());
    let quiet = Poll { live: [true; 2], closed: true, ..Poll::default() };
    let flowing = Poll { pickup: true, towards: Some(B), ..quiet };
    let instant = Duration::from_micros(1);
    for (at, poll) in [(began - instant, quiet), (began, flowing), (ended - instant, flowing), (ended, quiet)]
    {
        recorder.observe(at, poll);
    }
    assert_eq!(
        recorder.records()[A].seen.map(|(flag, age)| (flag, age.length)),
        Some((Flag::OutOf, Length::AtLeast(80)))
    );
}
