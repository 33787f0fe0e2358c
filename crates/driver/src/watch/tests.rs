//! The latches against a relay whose points are each 0, 50 or 100 ms late, in virtual time.

use super::*;
use crate::MOST_SKEW;
use crate::controls::Controls;
use crate::latches::{Reply, Travel};
use Position::{Closed, Open};
use larkspur_switchgear::{Age, FaultRecord, HoldCause};

const POLL_MS: u64 = 20;
const LAGGING_POINTS: u32 = 10;
const TIMING: Timing = Timing {
    behind: Duration::ZERO,
    skew: MOST_SKEW,
    flag_time: Duration::ZERO,
    move_due_in: Duration::from_millis(620),
    recloses: 1,
};

#[derive(Clone, Copy)]
enum Step {
    /// Current into the load side begins, or ends.
    Current(bool),
    Supply(bool),
    Trip {
        recloses: bool,
    },
    Reclose,
    /// It ends any cycle.
    Panel,
    /// A relay's `trips` may count one from the panel.
    CountTrip,
    /// The relay counts an open that is asked for at its panel.
    CountPanel,
    SetOff,
    Land(Position),
}
use Step::*;

/// What is true at the relay, from each time on.
fn truth(steps: &[(u64, Step)]) -> Vec<(u64, Sample)> {
    let mut now =
        Sample { position: Some(Closed), live: [true; 2], panel_opens: Some(0), ..Sample::default() };
    let (mut history, mut closed) = (vec![(0, now)], true);
    for &(at, step) in steps {
        let (was_closed, was_live) = (closed, now.live);
        match step {
            Current(on) => now.fault_current = on,
            Supply(on) => now.live[0] = on,
            Trip { recloses } => {
                (closed, now.reclosing, now.counters.trips) = (false, recloses, now.counters.trips + 1)
            }
            Reclose => closed = true,
            Panel => (closed, now.reclosing) = (false, false),
            CountTrip => now.counters.trips += 1,
            CountPanel => now.panel_opens = now.panel_opens.map(|count| count + 1),
            SetOff => now.position = None,
            Land(to) => closed = to == Closed,
        }
        if closed != was_closed {
            now.position = Some(if closed { Closed } else { Open });
            now.counters.openings += u16::from(was_closed);
        }
        now.live[1] = closed && now.live[0];
        now.fault_current &= now.live[1];
        if (0..2).any(|side| was_live[side] && !now.live[side]) {
            now.fault_at_loss = Some(history.last().unwrap().1.fault_current);
        }
        (0..2).for_each(|side| now.counters.changes[side] += u16::from(now.live[side] != was_live[side]));
        history.push((at, now));
    }
    history
}

struct Bench {
    history: Vec<(u64, Sample)>,
    lags_ms: [u64; 10],
    /// The side whose voltage sensor has failed and says so.
    failed: Option<Side>,
    /// The points and the heartbeat stand still between these times.
    frozen_ms: [u64; 2],
    has_loss_latch: bool,
    timing: Timing,
    poll_ms: u64,
    heartbeat_ms: u64,
    load_amps: Option<u32>,
    now_ms: u64,
    reset_ms: u64,
    latches: Latches,
    watch: Option<Watch>,
    /// Each reading that differs from the one before.
    shown: Vec<Reading>,
}

impl Bench {
    fn new(steps: &[(u64, Step)]) -> Bench {
        Bench {
            history: truth(steps),
            lags_ms: Default::default(),
            failed: None,
            frozen_ms: [0; 2],
            has_loss_latch: false,
            timing: TIMING,
            poll_ms: POLL_MS,
            heartbeat_ms: 100,
            load_amps: None,
            now_ms: 0,
            reset_ms: 0,
            latches: Latches::default(),
            watch: None,
            shown: Vec::new(),
        }
    }

    fn look(&self) -> Look {
        let [from, until] = self.frozen_ms;
        let now = if (from..until).contains(&self.now_ms) { from } else { self.now_ms };
        let seen_at = |point: usize| now.saturating_sub(self.lags_ms[point]);
        let late = |point: usize| self.history.iter().rfind(|(at, _)| *at <= seen_at(point)).unwrap().1;
        let lights =
            |&(at, then): &(u64, Sample)| then.fault_current && (self.reset_ms..=seen_at(4)).contains(&at);
        let mut sample = Sample {
            position: late(0).position,
            live: [late(1).live[0], late(8).live[1]],
            fault_current: late(3).fault_current,
            fault_towards: [false, self.history.iter().any(lights)],
            reclosing: late(5).reclosing,
            flags_failed: late(3).flags_failed,
            counters: late(2).counters,
            fault_at_loss: late(5).fault_at_loss.filter(|_| self.has_loss_latch),
            panel_opens: late(7).panel_opens,
            ..Sample::default()
        };
        (sample.counters.openings, sample.counters.trips) =
            (late(6).counters.openings, late(7).counters.trips);
        sample.counters.changes[1] = late(9).counters.changes[1];
        if let Some(side) = self.failed {
            (sample.voltage_failed[side], sample.live[side], sample.counters.changes[side]) =
                (true, false, 0);
        }
        let amps = self.load_amps.map(|amps| if late(3).live == [true; 2] { amps } else { 0 });
        let polled =
            Polled { sample, heartbeat: (now / self.heartbeat_ms) as u16, amps, ..Polled::default() };
        let at = Time(self.now_ms * 1000);
        Look { polled, began: at, ended: at }
    }

    fn run_until(&mut self, ms: u64) -> Reading {
        self.watch =
            self.watch.take().or_else(|| Some(Watch::begin(&self.latches, self.look(), false, self.timing)));
        while self.now_ms + self.poll_ms <= ms {
            self.now_ms += self.poll_ms;
            let (look, watch) = (self.look(), self.watch.as_mut().unwrap());
            assert_eq!(watch.observe(&mut self.latches, look), Ok(()), "with lags of {:?}", self.lags_ms);
            let reading = watch.reading(&self.latches, &self.latches);
            if self.shown.last() != Some(&reading) {
                self.shown.push(reading);
            }
            if watch.is_at_rest()
                && look.polled.sample.only_lit().is_some()
                && !look.polled.sample.fault_current
            {
                self.reset_ms = self.now_ms;
                watch.note_reset(look.ended);
            }
        }
        *self.shown.last().unwrap()
    }

    /// The driver stops polling, and connects again then.
    fn away_until(&mut self, ms: u64, counters_last: bool) {
        let watched_until = counters_last.then_some(Time(self.now_ms * 1000));
        self.now_ms = ms;
        self.watch = Some(Watch::begin(
            &self.latches,
            self.look(),
            is_counted(watched_until, Time(ms * 1000)),
            self.timing,
        ));
    }

    fn command(&mut self, to: Position) {
        self.latches.travel = Some(Travel { to, reply: Reply::Taken, overdue: false });
    }
}

/// Every mix of lags, with the polls in a different phase for each. The steps begin at 1 s.
fn with_every_lag(steps: &[(u64, Step)], check: impl Fn(&mut Bench) -> bool) {
    for mix in 0..3_u64.pow(LAGGING_POINTS) {
        let lags_ms = std::array::from_fn(|point| mix / 3_u64.pow(point as u32) % 3 * 50);
        let mut bench = Bench { lags_ms, now_ms: mix * 7 % POLL_MS, ..Bench::new(steps) };
        bench.run_until(900);
        bench.shown.drain(..bench.shown.len() - 1);
        assert!(check(&mut bench), "with lags of {lags_ms:?}: {:?}", bench.shown.last());
    }
}

fn cause(reading: &Reading) -> Option<Cause> {
    let stands = |latch: &larkspur_switchgear::Interruption| latch.counts[1] == reading.sides[1].changes;
    reading.interruption.filter(stands).map(|latch| latch.cause)
}

fn flag(reading: &Reading) -> Option<Flag> {
    reading.sides[1].record.seen.map(|(flag, _)| flag)
}

fn is_held(reading: &Reading) -> bool {
    reading.hold.is_some_and(|hold| hold.cause == HoldCause::Other)
}

const LOCKOUT: Step = Trip { recloses: false };
const FIRST_TRIP: [(u64, Step); 2] = [(1000, Current(true)), (1080, Trip { recloses: true })];

#[test]
fn a_trip_is_told_once_with_its_flag_and_no_hold() {
    with_every_lag(&[(1000, Current(true)), (1080, LOCKOUT)], |bench| {
        let end = bench.run_until(1400);
        let is_whole =
            cause(&end) == Some(Cause::Protection) && flag(&end) == Some(Flag::Into) && end.hold.is_none();
        is_whole && bench.shown.iter().all(|it| it.interruption.is_none() == it.sides[1].live)
    });
}

#[test]
fn a_fault_that_is_cleared_from_above_leaves_its_flag() {
    with_every_lag(&[(1000, Current(true)), (1080, Supply(false))], |bench| {
        let end = bench.run_until(3000);
        (cause(&end), flag(&end), end.sides[1].flag)
            == (Some(Cause::Supply), Some(Flag::Into), Some(Flag::Into))
    });
}

#[test]
fn a_reclose_onto_a_nearer_fault_erases_no_flag() {
    let steps = [(1000, Current(true)), (1080, Supply(false)), (1380, Supply(true)), (1460, Supply(false))];
    with_every_lag(&steps, |bench| flag(&bench.run_until(3000)) == Some(Flag::Into));
}

#[test]
fn a_whole_reclosing_sequence_ends_in_a_lockout_with_every_change_counted() {
    let shot = |at: u64, recloses| [(at, Reclose), (at, Current(true)), (at + 80, Trip { recloses })];
    with_every_lag(&[&FIRST_TRIP[..], &shot(1380, true), &shot(2060, false)].concat(), |bench| {
        let (start, end) = (bench.shown[0], bench.run_until(3000));
        let is_locked_out = |it: &&Reading| it.contacts == Contacts::At(Open) && !it.reclosing;
        let is_last = |it: &Reading| it.sides[1].changes == start.sides[1].changes + 5;
        (cause(&end), flag(&end), end.hold) == (Some(Cause::Protection), Some(Flag::Into), None)
            && is_locked_out(&&end)
            && bench.shown.iter().filter(is_locked_out).all(is_last)
    });
}

#[test]
fn a_commanded_opening_is_latched_as_such_after_its_travel() {
    with_every_lag(&[(1000, SetOff), (1400, Land(Open))], |bench| {
        bench.command(Open);
        let end = bench.run_until(2000);
        (end.contacts, cause(&end), end.hold) == (Contacts::At(Open), Some(Cause::Command), None)
    });
}

#[test]
fn an_open_at_the_panel_is_held_though_the_switch_was_told_to_open() {
    let before_a_slow_motor = [(1000, CountPanel), (1400, Land(Open))];
    for steps in [before_a_slow_motor, [(1200, Panel), (1200, CountPanel)]] {
        with_every_lag(&steps, |bench| {
            bench.command(Open);
            let end = bench.run_until(2000);
            let is_right = |it: &Reading| it.contacts != Contacts::At(Open) || is_held(it);
            cause(&end) == Some(Cause::Other) && bench.shown.iter().all(is_right)
        });
    }
}

#[test]
fn an_open_at_the_panel_holds_a_switch_that_has_just_opened() {
    let mut bench = Bench::new(&[(1400, Land(Open)), (1700, CountPanel)]);
    bench.run_until(1000);
    bench.command(Open);
    assert!(!is_held(&bench.run_until(1690)));
    assert!(is_held(&bench.run_until(2000)));
}

#[test]
fn a_panel_s_counter_that_is_reset_or_new_to_the_map_holds_nothing() {
    for (before, after) in [(Some(3), Some(0)), (None, Some(3))] {
        let mut bench = Bench::new(&[(1400, Land(Open))]);
        (bench.history[0].1.panel_opens, bench.history[1].1.panel_opens) = (before, after);
        bench.run_until(1000);
        bench.command(Open);
        assert_eq!(bench.run_until(2000).hold, None);
    }
}

#[test]
fn a_trip_at_the_panel_is_held_from_the_moment_that_it_shows() {
    let in_reset_time = [&FIRST_TRIP[..], &[(1380, Reclose), (3000, Panel)]].concat();
    let in_dead_time = [&FIRST_TRIP[..], &[(3000, Panel)]].concat();
    for steps in [in_reset_time, in_dead_time, vec![(3000, Panel), (3000, CountTrip)]] {
        with_every_lag(&steps, |bench| {
            let before = bench.run_until(2990);
            bench.shown.clear();
            let end = bench.run_until(4000);
            let is_right = |it: &Reading| it.basis() == before.basis() || (is_held(it) && !it.reclosing);
            before.hold.is_none() && is_held(&end) && bench.shown.iter().all(is_right)
        });
    }
}

#[test]
fn a_failed_voltage_sensor_neither_hides_a_trip_nor_keeps_an_old_flag() {
    for side in Side::BOTH {
        let steps = [&FIRST_TRIP[..], &[(1380, Reclose), (4000, Current(true)), (4080, LOCKOUT)]].concat();
        let mut bench = Bench { failed: Some(side), ..Bench::new(&steps) };
        assert_eq!(bench.run_until(3900).sides.map(|side| side.record.seen), [None; 2]);
        let latched = bench.run_until(5000).interruption.unwrap();
        assert_eq!((latched.cause, latched.fed), (Cause::Protection, Some(Side::B)));
        assert_eq!(latched.counts, bench.latches.counts);
    }
}

#[test]
fn a_close_is_never_over_on_points_that_stand_still_nor_after_any_time() {
    let mut bench = Bench { frozen_ms: [2000, 3200], ..Bench::new(&[(500, Panel), (9000, Land(Closed))]) };
    bench.run_until(2000);
    bench.command(Closed);
    for (ms, overdue) in [(3100, None), (3500, Some(Closed)), (8900, Some(Closed))] {
        let reading = bench.run_until(ms);
        assert_eq!((reading.contacts, reading.overdue), (Contacts::Travelling, overdue), "at {ms} ms");
    }
    assert_eq!(bench.run_until(9200).contacts, Contacts::At(Closed));
}

#[test]
fn a_move_that_was_never_answered_shows_as_overdue_after_a_gap() {
    for (steps, to) in [(&[(500, Panel)][..], Closed), (&[], Open)] {
        let (mut bench, mut controls) = (Bench::new(steps), Controls::default());
        bench.run_until(2000);
        controls.obey(
            Time(bench.now_ms * 1000),
            bench.watch.as_mut().unwrap(),
            &mut bench.latches,
            Command::Move(to),
        );
        assert!(controls.unsent.take().is_some());
        bench.away_until(2500, true);
        assert_eq!(bench.run_until(5000).overdue, Some(to));
    }
}

#[test]
fn a_close_that_waits_long_for_the_disk_is_refused_and_an_open_is_not() {
    for (steps, to) in [(&[(500, Panel)][..], Closed), (&[], Open)] {
        let (mut bench, mut controls) = (Bench::new(steps), Controls::default());
        bench.run_until(2000);
        let (watch, latches) = (bench.watch.as_mut().unwrap(), &mut bench.latches);
        controls.obey(watch.look.began, watch, latches, Command::Move(to));
        let refusals = [3_200_000, 3_300_000].map(|us| {
            controls.refuse_late_close(Time(us), latches);
            latches.move_refused
        });
        assert_eq!(refusals, [false, to == Closed]);
        assert_eq!((controls.unsent.is_some(), latches.travel.is_some()), (to == Open, to == Open));
    }
}

#[test]
fn an_open_that_lands_while_the_relay_is_out_of_reach_is_no_hold() {
    for away_ms in [1500, 60_000] {
        let mut bench = Bench::new(&[(1000, SetOff), (1400, Land(Open))]);
        bench.run_until(1000);
        bench.command(Open);
        bench.away_until(1000 + away_ms, true);
        let reading = bench.run_until(2000 + away_ms);
        assert_eq!((reading.contacts, reading.hold), (Contacts::At(Open), None));
    }
}

#[test]
fn a_switch_that_was_reclosing_and_is_found_open_is_held() {
    let mut bench = Bench::new(&[&FIRST_TRIP[..], &[(2580, Reclose), (4000, Panel)]].concat());
    assert!(bench.run_until(1500).reclosing);
    bench.away_until(5000, false);
    assert!(is_held(&bench.run_until(6000)));
}

#[test]
fn after_a_long_gap_nothing_names_the_present_outage() {
    for (away_ms, is_known) in [(1900, true), (2100, false)] {
        let mut bench = Bench::new(&[(1000, Supply(false))]);
        let before = bench.run_until(2000);
        bench.away_until(2000 + away_ms, true);
        let after = bench.run_until(6000);
        assert_eq!((after.basis() == before.basis(), after.interruption.is_some()), (is_known, is_known));
    }
}

#[test]
fn an_indicator_that_lit_unwatched_is_only_a_doubt() {
    let mut bench = Bench::new(&[(1000, Current(true)), (1080, Current(false)), (2000, Supply(false))]);
    bench.run_until(900);
    bench.away_until(2500, true);
    let record = bench.run_until(3000).sides[1].record;
    assert_eq!((record.seen, record.missed_into.is_some()), (None, true));
}

#[test]
fn an_unlit_indicator_clears_nothing_if_the_counters_show_that_the_relay_was_down() {
    for was_down in [false, true] {
        let mut bench = Bench::new(&[(2000, Supply(false))]);
        bench.run_until(1000);
        if was_down {
            bench.history[1].1.counters = bench.history[0].1.counters;
        }
        bench.away_until(4000, true);
        let doubts = bench.run_until(5000).sides.map(|side| side.record.missed_out_of.is_some());
        assert_eq!(doubts, [was_down; 2]);
    }
}

#[test]
fn a_closed_switch_may_have_passed_a_current_in_a_long_gap_in_the_dark() {
    for (away_ms, is_doubted) in [(1900, false), (2100, true)] {
        let mut bench = Bench::new(&[(1000, Supply(false))]);
        bench.run_until(2000);
        bench.away_until(2000 + away_ms, true);
        let record = bench.run_until(5000).sides[0].record;
        assert_eq!((record.missed_out_of.is_some(), record.missed_into), (is_doubted, None));
    }
}

#[test]
fn a_dead_time_bears_out_trips_whose_pickups_and_indicator_slow_polls_missed() {
    let steps = [(1010, Trip { recloses: true }), (1160, Reclose), (1240, LOCKOUT)];
    let reading = Bench { poll_ms: 120, ..Bench::new(&steps) }.run_until(3000);
    assert_eq!((cause(&reading), reading.hold), (Some(Cause::Protection), None));
}

#[test]
fn a_trip_is_latched_though_the_switch_has_reclosed_in_the_dark_before_its_points_rest() {
    with_every_lag(&[&FIRST_TRIP[..], &[(1160, Supply(false)), (1230, Reclose)]].concat(), |bench| {
        let end = bench.run_until(2000);
        cause(&end) == Some(Cause::Protection) && end.interruption.unwrap().fed == Some(Side::B)
    });
}

#[test]
fn shots_that_run_together_are_no_chatter_and_chatter_ends_the_connection() {
    let shot = |at: u64, recloses| [(at, Reclose), (at, Current(true)), (at + 80, Trip { recloses })];
    let steps = [&FIRST_TRIP[..], &shot(1180, true), &shot(1360, true), &shot(1540, false)].concat();
    let mut bench =
        Bench { lags_ms: [0, 10, 20, 30, 40, 50, 60, 70, 85, 100], poll_ms: 5, ..Bench::new(&steps) };
    let end = bench.run_until(2500);
    assert_eq!((cause(&end), end.hold), (Some(Cause::Protection), None));

    let mut watch = bench.watch.take().unwrap();
    let lost_at = (2520..5000).step_by(20).find(|&ms| {
        bench.now_ms = ms;
        let mut look = bench.look();
        look.polled.sample.flags_failed = ms % 40 == 0;
        watch.observe(&mut bench.latches, look).is_err()
    });
    assert_eq!(lost_at, Some(4020));
}

#[test]
fn new_latches_doubt_every_dark_side() {
    let reading = Bench::new(&[(0, Panel)]).run_until(1000);
    assert_eq!(reading.sides.map(|side| side.record.missed_into.is_some()), [false, true]);
}

#[test]
fn points_that_lag_too_far_are_waited_for_while_they_disagree() {
    let mut bench = Bench {
        lags_ms: [0, 150, 150, 0, 0, 0, 0, 0, 150, 150],
        ..Bench::new(&[(1000, Current(true)), (1080, LOCKOUT)])
    };
    assert_eq!(cause(&bench.run_until(2000)), Some(Cause::Protection));
}

#[test]
fn a_move_shows_within_half_a_second_though_the_points_never_agree_and_the_heartbeat_is_slow() {
    let flicker = [(1100, Current(true)), (1140, Current(false)), (1400, Land(Open))];
    for (steps, to) in [(&flicker[..], Open), (&[(0, Panel), (1400, Land(Closed))], Closed)] {
        let mut bench = Bench { lags_ms: [100; 10], heartbeat_ms: 1000, ..Bench::new(steps) };
        if to == Closed {
            // The load side's sensor is dead, and doesn't say so.
            let dead = bench.history[1].1;
            let last = &mut bench.history[2].1;
            (last.live, last.counters) = (dead.live, dead.counters);
        }
        bench.run_until(1300);
        bench.command(to);
        assert_eq!(bench.run_until(1860).contacts, Contacts::At(to));
    }
}

#[test]
fn a_move_that_failed_is_not_shown_as_overdue_while_its_end_is_being_saved() {
    let mut bench = Bench::new(&[]);
    bench.run_until(1000);
    bench.latches.travel = Some(Travel { to: Open, reply: Reply::Failed, overdue: false });
    let saved = bench.latches;
    while bench.latches.travel.is_some() {
        bench.run_until(bench.now_ms + bench.poll_ms);
    }
    let reading = bench.watch.as_ref().unwrap().reading(&bench.latches, &saved);
    assert_eq!((reading.contacts, reading.overdue), (Contacts::Travelling, None));
}

#[test]
fn contacts_that_never_come_to_rest_are_overdue_and_a_missing_load_is_unknown() {
    let mut bench = Bench::new(&[(1000, SetOff)]);
    assert_eq!(bench.run_until(1500).overdue, None);
    let reading = bench.run_until(2500);
    assert!(reading.overdue.is_some() && reading.amps_unknown && reading.kw_unknown);
}

#[test]
fn an_indicator_that_lit_while_the_points_stood_still_is_only_a_doubt_if_the_line_has_been_live_since() {
    let steps = [(1000, Current(true)), (1080, Supply(false)), (1380, Supply(true)), (2000, Supply(false))];
    let record = Bench { frozen_ms: [950, 2200], ..Bench::new(&steps) }.run_until(3000).sides[1].record;
    assert_eq!((record.seen, record.missed_into.is_some()), (None, true));
}

#[test]
fn an_open_in_a_dead_time_is_under_way_until_the_relay_has_locked_out() {
    let mut bench = Bench::new(&[&FIRST_TRIP[..], &[(2000, Panel)]].concat());
    bench.run_until(1900);
    bench.command(Open);
    assert_eq!(bench.run_until(2050).contacts, Contacts::Travelling);
    let reading = bench.run_until(3000);
    assert_eq!((reading.contacts, reading.reclosing, reading.hold), (Contacts::At(Open), false, None));
}

#[test]
fn an_open_that_meets_a_reclose_leaves_the_position_in_doubt_and_then_shows_the_reclose() {
    for opens_at in [1930, 2000, 2400] {
        with_every_lag(&[&FIRST_TRIP[..], &[(1890, Reclose), (opens_at, Panel)]].concat(), |bench| {
            let dead_time = bench.run_until(1880);
            bench.command(Open);
            let meanwhile = bench.run_until(2300);
            (opens_at < 2300 || meanwhile.contacts_in_doubt) && {
                let end = bench.run_until(3500);
                end.has_closed_and_opened(&dead_time) && !end.contacts_in_doubt
            }
        });
    }
}

#[test]
fn an_open_that_meets_a_reclose_with_no_supply_shows_the_reclose_too() {
    let steps = [(1500, Supply(false)), (1890, Reclose), (2000, Panel)];
    with_every_lag(&[&FIRST_TRIP[..], &steps].concat(), |bench| {
        let dead_time = bench.run_until(1880);
        bench.command(Open);
        bench.run_until(3500).has_closed_and_opened(&dead_time)
    });
}

#[test]
fn a_trip_just_after_a_dip_is_protection_s() {
    let steps = [(1000, Supply(false)), (1100, Supply(true)), (1100, Current(true)), (1180, LOCKOUT)];
    with_every_lag(&steps, |bench| cause(&bench.run_until(2000)) == Some(Cause::Protection));
}

#[test]
fn a_blind_trip_just_before_a_dip_may_have_left_either_side() {
    let mut bench = Bench::new(&[(1080, LOCKOUT), (1110, Supply(false))]);
    bench.history.iter_mut().for_each(|(_, sample)| sample.flags_failed = true);
    let end = bench.run_until(2000);
    assert!(end.sides.iter().all(|side| side.record.missed_out_of.is_some()), "{end:?}");
}

#[test]
fn a_blind_trip_just_after_a_dip_leaves_a_doubt() {
    let mut bench = Bench::new(&[(1000, Supply(false)), (1060, Supply(true)), (1140, LOCKOUT)]);
    bench.history.iter_mut().for_each(|(_, sample)| sample.flags_failed = true);
    assert!(bench.run_until(2000).sides[1].record.missed_into.is_some_and(Age::is_fresh));
}

#[test]
fn a_trip_as_the_supply_returns_is_protection_s() {
    let steps = [(500, Supply(false)), (1000, Supply(true)), (1000, Current(true)), (1080, LOCKOUT)];
    with_every_lag(&steps, |bench| cause(&bench.run_until(2000)) == Some(Cause::Protection));
}

#[test]
fn a_current_whose_indicator_a_reset_may_have_wiped_is_a_doubt() {
    let mut bench = Bench { poll_ms: 100, ..Bench::new(&[(1010, Current(true)), (1090, Supply(false))]) };
    bench.run_until(1000);
    bench.reset_ms = 1050;
    bench.watch.as_mut().unwrap().note_reset(Time(1_050_000));
    assert!(bench.run_until(2000).sides[1].record.missed_into.is_some());
}

#[test]
fn a_trip_after_a_dead_time_or_with_a_failed_fault_sensor_needs_no_other_witness() {
    let mut bench = Bench::new(&[&FIRST_TRIP[..], &[(2000, Reclose), (2080, LOCKOUT)]].concat());
    let reading = bench.run_until(3000);
    assert_eq!((cause(&reading), reading.hold), (Some(Cause::Protection), None));
    let mut bench = Bench::new(&[(1000, LOCKOUT)]);
    bench.history.iter_mut().for_each(|(_, sample)| sample.flags_failed = true);
    assert_eq!(cause(&bench.run_until(2000)), Some(Cause::Protection));
}

#[test]
fn a_lockout_that_comes_too_soon_or_unwatched_is_held() {
    for is_away in [false, true] {
        let mut bench = Bench::new(&[&FIRST_TRIP[..], &[(1140, Panel)]].concat());
        bench.run_until(900);
        if is_away {
            bench.away_until(1500, true);
        }
        assert!(is_held(&bench.run_until(3000)), "{is_away}");
    }
}

#[test]
fn a_known_fault_outlasts_a_long_gap() {
    let mut bench = Bench::new(&[(1000, Current(true)), (1080, LOCKOUT)]);
    bench.run_until(2000);
    bench.away_until(60_000, true);
    let reading = bench.run_until(61_000);
    assert_eq!((flag(&reading), reading.hold), (Some(Flag::Into), None));
}

/// Whether the record says that the current lasted until the outage.
fn is_fresh(reading: &Reading) -> bool {
    let is_fresh = |(_, age): (Flag, Age)| age.is_fresh();
    reading.sides.iter().all(|side| side.record.seen.is_some_and(is_fresh))
}

#[test]
fn a_current_in_the_last_shot_is_dated_to_that_shot() {
    let shot = |at: u64| [(at, Supply(true)), (at, Current(true)), (at + 80, Supply(false))];
    for poll_ms in [20, 60] {
        for dead_ms in [150, 180, 300] {
            let steps = [&[(1000, Current(true)), (1080, Supply(false))][..], &shot(1080 + dead_ms)].concat();
            with_every_lag(&steps, |bench| {
                bench.poll_ms = poll_ms;
                is_fresh(&bench.run_until(1800 + dead_ms))
            });
        }
    }
}

#[test]
fn a_current_after_a_short_dip_is_dated_to_it_or_may_be() {
    let steps = [(1000, Supply(false)), (1100, Supply(true)), (1100, Current(true)), (1180, Supply(false))];
    with_every_lag(&steps, |bench| {
        let end = bench.run_until(2000);
        is_fresh(&end) || end.sides[1].record.missed_into.is_some_and(Age::is_fresh)
    });
}

#[test]
fn a_current_before_a_short_dead_time_is_never_dated_after_it() {
    let steps = [(1000, Current(true)), (1080, Supply(false)), (1180, Supply(true)), (1260, Supply(false))];
    with_every_lag(&steps, |bench| {
        bench.run_until(2000).sides[1].record.seen.is_some_and(|(_, age)| !age.is_fresh())
    });
}

#[test]
fn a_current_that_the_last_shot_lacked_is_dated_earlier() {
    for dead_ms in [300, 1000] {
        let shot = [(1080 + dead_ms, Supply(true)), (1160 + dead_ms, Supply(false))];
        let steps = [[(1000, Current(true)), (1080, Supply(false))], shot].concat();
        with_every_lag(&steps, |bench| !is_fresh(&bench.run_until(1800 + dead_ms)));
    }
}

#[test]
fn a_record_ages_by_one_for_each_shot_whichever_points_are_late() {
    let shot = |at: u64| [(at, Supply(true)), (at + 70, Supply(false))];
    for last_at in [1550, 2000] {
        let steps = [[(1000, Current(true)), (1080, Supply(false))], shot(1400), shot(last_at)].concat();
        with_every_lag(&steps, |bench| {
            let ages = bench.run_until(2600).sides.map(|side| side.record.seen.map(|(_, age)| age.spells));
            ages == [Some(2); 2]
        });
    }
}

#[test]
fn an_open_that_lands_as_the_supply_returns_is_the_command_s() {
    with_every_lag(&[(500, Supply(false)), (1000, Supply(true)), (1060, Land(Open))], |bench| {
        bench.command(Open);
        cause(&bench.run_until(2000)) == Some(Cause::Command)
    });
}

#[test]
fn a_supply_that_goes_while_a_switch_opens_is_latched_only_if_no_person_opened_it() {
    let lost = [(1000, SetOff), (1260, Supply(false)), (1400, Land(Open))];
    let just_after = [(1000, SetOff), (1400, Land(Open)), (1400, Supply(false))];
    let back = [&lost[..], &[(1420, Supply(true))]].concat();
    let latched = |bench: &mut Bench| bench.run_until(2200).interruption.map(|it| (it.cause, it.counts));
    for steps in [&lost[..], &just_after, &back] {
        with_every_lag(steps, |bench| {
            let fallen = bench.shown[0].sides.map(|side| side.changes + 1);
            bench.command(Open);
            latched(bench) == Some((Cause::Supply, fallen))
        });
    }
    assert_eq!(latched(&mut Bench::new(&lost)), None, "a person opened it");
    let mut ordered = Bench::new(&lost);
    ordered.run_until(900);
    ordered.latches.obey(Command::Hold);
    ordered.command(Open);
    assert_eq!(latched(&mut ordered), None, "its hold may be what darkened the line");
}

#[test]
fn a_shot_that_a_lit_indicator_and_slow_polls_hid_is_a_doubt_beside_the_record() {
    let shot = [(1210, Supply(true)), (1210, Current(true)), (1290, Supply(false))];
    let steps = [&[(1010, Current(true)), (1090, Supply(false))][..], &shot].concat();
    let record = Bench { poll_ms: 100, ..Bench::new(&steps) }.run_until(2000).sides[0].record;
    assert!(record.seen.is_some() && record.missed_out_of.is_some_and(Age::is_fresh), "{record:?}");
}

#[test]
fn a_close_that_trips_the_supply_above_is_latched_as_a_loss_of_supply() {
    let steps = [(0, Panel), (1000, Land(Closed)), (1000, Current(true)), (1080, Supply(false))];
    with_every_lag(&steps, |bench| {
        bench.run_until(980);
        bench.command(Closed);
        cause(&bench.run_until(2000)) == Some(Cause::Supply)
    });
}

#[test]
fn a_trip_is_latched_though_the_supply_goes_just_after_it() {
    for after_ms in [10, 60, 170] {
        with_every_lag(
            &[(1000, Current(true)), (1080, LOCKOUT), (1080 + after_ms, Supply(false))],
            |bench| {
                let end = bench.run_until(2000);
                cause(&end) == Some(Cause::Protection) && end.interruption.unwrap().fed == Some(Side::B)
            },
        );
    }
}

#[test]
fn a_lockout_with_shots_left_is_held_and_the_last_shot_s_is_not() {
    let shot = [(2000, Reclose), (2000, Current(true)), (2080, LOCKOUT)];
    for (recloses, is_early) in [(1, false), (2, true)] {
        with_every_lag(&[&FIRST_TRIP[..], &shot].concat(), |bench| {
            bench.watch.as_mut().unwrap().timing.recloses = recloses;
            is_held(&bench.run_until(3000)) == is_early
        });
    }
}

#[test]
fn each_trip_makes_a_record_though_no_count_or_indicator_tells_it_from_the_last() {
    let mut bench = Bench::new(&[(1000, LOCKOUT), (2000, Land(Closed)), (4000, LOCKOUT)]);
    bench.history.iter_mut().for_each(|(_, sample)| sample.flags_failed = true);
    bench.failed = Some(Side::B);
    let flags = [1900, 3900, 5000].map(|ms| flag(&bench.run_until(ms)));
    assert_eq!(flags, [Some(Flag::Into), None, Some(Flag::Into)]);
}

#[test]
fn no_load_is_shown_before_its_voltage() {
    with_every_lag(&[(0, Supply(false)), (1000, Supply(true))], |bench| {
        bench.load_amps = Some(20);
        bench.run_until(2000).load_amps == 20
            && bench.shown.iter().all(|it| it.sides[1].live || it.load_amps == 0)
    });
}

#[test]
fn a_load_that_is_held_back_for_its_voltage_is_an_untold_event() {
    let mut bench = Bench::new(&[(0, Supply(false))]);
    bench.run_until(1000);
    let dark = bench.look();
    let mut watch = bench.watch.unwrap();
    for (after_ms, is_shown) in [(20, false), (100, false), (140, true)] {
        let at = dark.ended + Duration::from_millis(after_ms);
        let look = Look { polled: Polled { amps: Some(20), ..dark.polled }, began: at, ended: at };
        watch.observe(&mut bench.latches, look).unwrap();
        let reading = watch.reading(&bench.latches, &bench.latches);
        assert_eq!((reading.has_load(), reading.event_untold), (is_shown, !is_shown), "{after_ms} ms");
    }
}

#[test]
fn currents_are_counted_in_each_live_spell_whichever_points_are_late() {
    let first = [(1000, Current(true)), (1080, Current(false))];
    let twice = [&first[..], &[(1150, Current(true)), (1230, LOCKOUT)]].concat();
    with_every_lag(&twice, |bench| bench.run_until(2000).sides[1].record.pickups == 2);
    for at in [1230, 1380] {
        let shots =
            [(1080, Supply(false)), (at, Supply(true)), (at, Current(true)), (at + 80, Supply(false))];
        with_every_lag(&[&first[..], &shots].concat(), |bench| {
            bench.run_until(2500).sides.iter().all(|side| side.record.pickups <= 1)
        });
    }
}

#[test]
fn an_upgrade_s_gap_keeps_both_flags_of_a_dark_switch_and_a_later_gap_only_the_one_into_a_side() {
    let mut bench = Bench::new(&[(1000, Current(true)), (1080, Supply(false))]);
    bench.run_until(2000);
    bench.latches.are_records_inherited = true;
    for (back_ms, out_of) in [(60_000, true), (120_000, false)] {
        bench.away_until(back_ms, true);
        let are_seen = bench.run_until(back_ms + 1000).sides.map(|side| side.record.seen.is_some());
        assert_eq!(are_seen, [out_of, true]);
    }
}

#[test]
fn shots_that_an_earlier_fault_used_count_until_the_relay_must_have_reset() {
    for (at, is_early) in [(5000, false), (200_000, true)] {
        let first = [(1500, Reclose), (at, Current(true)), (at + 80, Trip { recloses: true })];
        let last = [(at + 1000, Reclose), (at + 1000, Current(true)), (at + 1080, LOCKOUT)];
        let mut bench = Bench::new(&[&FIRST_TRIP[..], &first, &last].concat());
        let between = bench.history.iter_mut().filter(|(ms, _)| (1500..at + 80).contains(ms));
        between.for_each(|(_, sample)| sample.reclosing = false);
        bench.run_until(900);
        bench.watch.as_mut().unwrap().timing.recloses = 2;
        assert_eq!(is_held(&bench.run_until(at + 2000)), is_early);
    }
}

#[test]
fn a_flicker_that_another_relay_may_have_missed_counts_only_on_the_way_out() {
    let flicker = [(995, Current(true)), (1005, Current(false))];
    let steps = [flicker, [(1150, Current(true)), (1230, Supply(false))]].concat();
    assert_eq!(Bench::new(&steps).run_until(2000).sides.map(|side| side.record.pickups), [2, 1]);
}

#[test]
fn a_current_whose_indicator_a_reset_wiped_is_still_counted() {
    let steps = [(1000, Current(true)), (1080, Current(false)), (1210, Current(true)), (1290, LOCKOUT)];
    let mut bench = Bench::new(&steps);
    bench.run_until(1205);
    bench.reset_ms = 1215;
    assert_eq!(bench.run_until(2000).sides[1].record.pickups, 2);
}

#[test]
fn the_relays_latch_tells_a_current_that_a_nearer_fault_took_from_one_that_lasted() {
    let age = |steps: &[(u64, Step)], has_loss_latch| {
        let reading = Bench { has_loss_latch, ..Bench::new(steps) }.run_until(2000);
        reading.sides[1].record.seen(Flag::Into).unwrap()
    };
    let lasted = [(1000, Current(true)), (1080, Supply(false))];
    let taken = [(1000, Current(true)), (1050, Current(false)), (1080, Supply(false))];
    assert!(age(&taken, false).lasted_as_long_as(age(&lasted, false)), "polls alone can't tell");
    assert!(!age(&taken, true).lasted_as_long_as(age(&lasted, true)));
    assert!(age(&lasted, true).is_fresh() && age(&lasted, true).lasted_as_long_as(age(&lasted, false)));
}

#[test]
fn the_count_of_spells_of_load_jumps_over_a_gap() {
    let mut bench = Bench { load_amps: Some(5), ..Bench::new(&[]) };
    let before = bench.run_until(500).load_spells;
    assert_eq!(bench.run_until(900).load_spells, before);
    bench.away_until(1000, true);
    assert_ne!(bench.run_until(1500).load_spells, before);
}

/// In the first world a recloser trips, and the trunk above it faults 120 ms later. In the second the trunk is healthy
/// after a passing fault, and one below the recloser then trips both devices.
#[test]
fn a_second_fault_on_the_trunk_can_give_both_relays_the_polls_of_one_that_tripped_both() {
    let polls = |steps: &[(u64, Step)], lags_ms| {
        Vec::from_iter(
            (0..2000).map(|now_ms| Bench { now_ms, lags_ms, ..Bench::new(steps) }.look().polled.sample),
        )
    };
    let breaker = |at: u64| {
        [(at, Current(true)), (at + 80, Current(false)), (at + 200, Current(true)), (at + 280, LOCKOUT)]
    };
    assert_eq!(polls(&breaker(1000), [0; 10]), polls(&breaker(900), [100; 10]));

    let recloser = |at: u64, dark_at| [(at, Current(true)), (at + 80, LOCKOUT), (dark_at, Supply(false))];
    let lags =
        |supply, others| std::array::from_fn(|point| if matches!(point, 1 | 2) { supply } else { others });
    assert_eq!(polls(&recloser(1000, 1280), lags(0, 100)), polls(&recloser(1100, 1180), lags(100, 0)));
}

/// The records of a relay whose log is played.
fn logged_records(steps: &[(u64, Step)]) -> [FaultRecord; 2] {
    let timing = Timing { behind: MOST_SKEW, skew: Duration::from_millis(4), ..TIMING };
    Bench { timing, poll_ms: 2, ..Bench::new(steps) }.run_until(3000).sides.map(|side| side.record)
}

#[test]
fn a_trip_just_after_its_current_has_ended_is_no_second_current() {
    for late_ms in (2..=140).step_by(2) {
        let (ends, parts) = (1080, 1080 + late_ms);
        let [_, breaker] = logged_records(&[(1000, Current(true)), (ends, Current(false)), (parts, LOCKOUT)]);
        let [recloser, _] = logged_records(&[(1000, Current(true)), (ends, LOCKOUT), (parts, Supply(false))]);
        let (into, out) = (breaker.seen(Flag::Into).unwrap(), recloser.seen(Flag::OutOf).unwrap());
        assert!(
            out.lasted_as_long_as(into) && breaker.missed_into.is_none(),
            "{late_ms}: {breaker:?} {out:?}"
        );
    }
}

#[test]
fn a_trip_long_after_the_last_pickup_is_a_current_that_the_sensor_missed() {
    let [_, record] = logged_records(&[(1000, Current(true)), (1080, Current(false)), (1230, LOCKOUT)]);
    assert!(record.seen(Flag::Into).is_some_and(Age::is_present), "{record:?}");
    assert_eq!(record.pickups, 0, "that makes it no more than a suspect");
}

/// With both voltage sensors dead a current moves no count, so a reset's count can't show that it is the older.
#[test]
fn a_reset_that_comes_just_as_a_current_is_told_leaves_its_record() {
    let mut bench = Bench::new(&[(1000, Current(true)), (1080, LOCKOUT)]);
    for (_, sample) in &mut bench.history {
        (sample.live, sample.counters.changes) = ([false; 2], [0; 2]);
    }
    let told_ms = (1000..3000).step_by(20).find(|&ms| flag(&bench.run_until(ms)).is_some()).unwrap();
    for (after_ms, left) in [(0, Some(Flag::Into)), (1000, None)] {
        bench.run_until(told_ms + after_ms);
        let reset = Command::ResetFlag(Side::B, bench.latches.counts[Side::B]);
        let watch = bench.watch.as_mut().unwrap();
        watch.obey(&mut bench.latches, reset);
        assert_eq!(flag(&watch.reading(&bench.latches, &bench.latches)), left, "after {after_ms} ms");
    }
}
