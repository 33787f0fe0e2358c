use super::*;
use larkspur_grid::Side;

const LATE_BY: Duration = Duration::from_millis(100);
const PICKUP: Change = Change::Status(Status::FaultCurrent, true);
const DROPOUT: Change = Change::Status(Status::FaultCurrent, false);
const DARK: Change = Change::Status(Status::Live(Side::B), false);

fn ms(ms: u64) -> Time {
    Time(ms * 1000)
}

fn closed(heartbeat: u16) -> Polled {
    let sample = Sample { position: Some(Position::Closed), live: [true; 2], ..Sample::default() };
    Polled { sample, heartbeat, ..Polled::default() }
}

fn excerpt(clock_ms: u64, entries: &[(u64, Change)]) -> Excerpt {
    let entries = entries.iter().map(|&(at, change)| Entry { stamp: ms(at), change }).collect();
    Excerpt { clock: ms(clock_ms), between: [Time(0); 2], entries, mark: Mark::default() }
}

fn begin() -> Playback {
    Playback::begin(closed(0), &excerpt(1000, &[]), LATE_BY).0
}

fn play(playback: &mut Playback, clock_ms: u64, entries: &[(u64, Change)]) -> Vec<Look> {
    play_beside(closed(0), playback, clock_ms, entries)
}

/// The points of a relay to which all this has happened.
fn after(entries: &[(u64, Change)]) -> Polled {
    let mut points = Points::new(closed(0).sample);
    entries.iter().for_each(|&(_, change)| points.apply(change));
    Polled { sample: points.sample, ..closed(0) }
}

fn play_beside(
    polled: Polled,
    playback: &mut Playback,
    clock_ms: u64,
    entries: &[(u64, Change)],
) -> Vec<Look> {
    playback.take_in(polled, excerpt(clock_ms, entries)).unwrap();
    std::iter::from_fn(|| playback.next_look()).collect()
}

#[test]
fn entries_that_come_out_of_order_are_played_by_their_stamps() {
    let mut playback = begin();
    let mut looks = play(&mut playback, 1090, &[(1080, DARK)]);
    assert!(playback.has_news() && looks.iter().all(|look| look.polled.sample == closed(0).sample));
    looks.extend(play(&mut playback, 1100, &[(1001, PICKUP)]));
    looks.extend(play_beside(after(&[(1080, DARK)]), &mut playback, 1300, &[(1050, DROPOUT)]));
    let flowing = Vec::from_iter(looks.iter().filter(|look| look.polled.sample.fault_current));
    assert_eq!((flowing[0].ended, flowing[flowing.len() - 1].ended + INSTANT), (ms(1001), ms(1050)));
    let dark = looks.iter().find(|look| !look.polled.sample.live[Side::B]).unwrap();
    assert_eq!((dark.ended, dark.polled.sample.counters.changes), (ms(1080), [0, 1]));
}

#[test]
fn a_pickup_within_one_tick_is_seen() {
    let looks = play(&mut begin(), 1300, &[(1001, PICKUP), (1001, DROPOUT)]);
    assert!(looks.iter().any(|look| look.polled.sample.fault_current));
    assert!(!looks[looks.len() - 1].polled.sample.fault_current);
}

#[test]
fn a_quiet_month_is_played_at_once_and_the_polls_are_close_round_what_follows() {
    const MONTH_MS: u64 = 30 * 86_400_000;
    let looks = play(&mut begin(), MONTH_MS + 1000, &[(MONTH_MS, PICKUP), (MONTH_MS + 80, DROPOUT)]);
    let near = Vec::from_iter(looks.iter().map(|look| look.ended).filter(|&at| at >= ms(MONTH_MS - 21)));
    assert!(looks.len() < 1000 && near[0] < ms(MONTH_MS - 1));
    assert!(near.is_sorted_by(|&a, &b| b - a <= POLL_EVERY));
}

#[test]
fn an_opening_is_counted_once_whichever_contact_is_stamped_first() {
    let [opens, leaves] = [Change::Status(Status::Open, true), Change::Status(Status::Closed, false)];
    for entries in [[(1001, opens), (1003, leaves)], [(1001, leaves), (1003, opens)]] {
        let sample = play_beside(after(&entries), &mut begin(), 1300, &entries).pop().unwrap().polled.sample;
        assert_eq!((sample.position, sample.counters.openings), (Some(Position::Open), 1));
    }
}

#[test]
fn a_late_entry_a_restart_and_a_clock_set_back_are_gaps() {
    for (clock_ms, entries) in [(1320, &[(1100, PICKUP)][..]), (1320, &[(1310, Change::Start)]), (500, &[])] {
        let mut playback = begin();
        play(&mut playback, 1300, &[]);
        assert!(playback.take_in(closed(0), excerpt(clock_ms, entries)).is_err(), "{entries:?}");
    }
}

#[test]
fn points_that_disagree_with_the_log_are_a_gap_unless_they_have_frozen() {
    for (heartbeat, is_gap) in [(0, false), (1, true)] {
        let mut playback = begin();
        play(&mut playback, 1300, &[(1001, DARK)]);
        assert!(playback.check_against_points().is_ok() && playback.has_news());
        playback.take_in(closed(heartbeat), excerpt(1800, &[])).unwrap();
        assert_eq!(playback.check_against_points().is_err(), is_gap);
    }
}

#[test]
fn an_entry_is_a_gap_if_it_is_ahead_of_a_clock_that_was_read_after_it() {
    for (next_clock_ms, is_gap) in [(1320, true), (3300, false)] {
        let mut playback = begin();
        // The driver may have stalled between the clock and the log.
        play(&mut playback, 1300, &[(3300, DARK)]);
        assert_eq!(playback.take_in(closed(0), excerpt(next_clock_ms, &[])).is_err(), is_gap);
    }
}

fn picked_up(heartbeat: u16) -> Polled {
    let polled = closed(heartbeat);
    Polled { sample: Sample { fault_current: true, ..polled.sample }, ..polled }
}

#[test]
fn a_pickup_that_the_log_lacks_is_found_out_though_it_is_soon_over() {
    for (entries, is_gap) in [(&[][..], true), (&[(1010, PICKUP), (1030, DROPOUT)], false)] {
        let mut playback = begin();
        playback.take_in(picked_up(0), excerpt(1020, &[])).unwrap();
        play(&mut playback, 1100, entries);
        assert!(playback.check_against_points().is_ok() && playback.has_news());
        playback.take_in(closed(1), excerpt(1800, &[])).unwrap();
        assert_eq!(playback.check_against_points().is_err(), is_gap);
    }
}

#[test]
fn nothing_is_played_of_a_log_that_tells_another_story_than_the_points() {
    let mut playback = begin();
    let lit = Polled { sample: Sample { fault_towards: [false, true], ..closed(0).sample }, ..closed(0) };
    let swapped = Change::Status(Status::FaultTowards(Side::A), true);
    playback.take_in(lit, excerpt(1300, &[(1001, PICKUP), (1001, swapped), (1080, DROPOUT)])).unwrap();
    assert!(playback.next_look().is_none());
}

#[test]
fn the_log_must_account_for_what_changed_while_the_driver_was_away() {
    for (entries, is_played) in [(&[(5000, PICKUP)], true), (&[(5000, DARK)], false)] {
        let mut playback = begin();
        playback.resume();
        playback.take_in(picked_up(1), excerpt(60_000, entries)).unwrap();
        assert_eq!(playback.next_look().is_some(), is_played);
    }
}

/// Polls a relay every 20 ms. Returns whether any entry was played, and whether the log was found out.
fn try_log(truth: &[(u64, Change)], log: &[(u64, Change)]) -> (bool, bool) {
    let (mut playback, mut is_played) = (begin(), false);
    for now in (1020..2000).step_by(20) {
        let within = |entries: &[(u64, Change)], from: u64| {
            Vec::from_iter(entries.iter().copied().filter(|(at, _)| (from..now).contains(at)))
        };
        let polled = Polled { heartbeat: now as u16, ..after(&within(truth, 0)) };
        let looks = play_beside(polled, &mut playback, now, &within(log, now - 20));
        is_played |= looks.iter().any(|look| look.polled.sample != closed(0).sample);
        if playback.check_against_points().is_err() {
            return (is_played, true);
        }
    }
    (is_played, false)
}

/// Until an event comes, a broken log reads just as a sound one does. So the first must rest on nothing false.
#[test]
fn nothing_is_played_of_a_first_trip_whose_log_lacks_inverts_or_adds_any_one_entry() {
    let trip = [
        (1001, PICKUP),
        (1001, Change::Status(Status::FaultTowards(Side::B), true)),
        (1050, Change::Trip),
        (1081, DROPOUT),
        (1081, DARK),
    ];
    assert_eq!(try_log(&trip, &trip), (true, false));
    for place in 0..trip.len() {
        let mut log = trip.to_vec();
        let (at, change) = log.remove(place);
        assert_eq!(try_log(&trip, &log), (false, true), "{log:?}");
        if let Change::Status(status, is_on) = change {
            log.insert(place, (at, Change::Status(status, !is_on)));
            assert_eq!(try_log(&trip, &log), (false, true), "{log:?}");
        }
    }
    let turns =
        Status::ALL.into_iter().flat_map(|(_, it)| [true, false].map(|is_on| Change::Status(it, is_on)));
    for change in turns.chain([Change::Trip]).filter(|&change| !is_reset(change)) {
        for truth in [&trip[..], &[]] {
            let log = [truth, &[(1001, change)]].concat();
            if after(&[(1001, change)]).sample != closed(0).sample && truth.iter().all(|it| it.1 != change) {
                assert_eq!(try_log(truth, &log), (false, true), "{log:?}");
            }
        }
    }
}

#[test]
fn a_load_is_held_back_unless_it_went_with_the_voltage() {
    let fall = Side::BOTH.map(|side| (1100, Change::Status(Status::Live(side), false)));
    // The poll at 1200 ms is the first to show what became of the load.
    let last_amps = |entries: &[(u64, Change)], then: u32| {
        let mut playback = begin();
        play_beside(Polled { amps: Some(9), ..closed(0) }, &mut playback, 1090, &[]);
        let looks = play_beside(Polled { amps: Some(then), ..after(entries) }, &mut playback, 1200, entries);
        looks.last().unwrap().polled.amps
    };
    assert_eq!(last_amps(&fall, 0), Some(0));
    assert_eq!([last_amps(&fall, 5), last_amps(&fall[..1], 0), last_amps(&[], 0)], [Some(9); 3]);
}
