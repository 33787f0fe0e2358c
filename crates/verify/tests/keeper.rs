//! What docs/install.md says becomes of tags, holds and modes when a computer is replaced, behind the real driver.

use larkspur_check::Promise;
use larkspur_core::Healer;
use larkspur_grid::{Grid, GridFile, Kind, Position, Section, Source, Switch};
use larkspur_lab::engine;
use larkspur_scenario::{Ev, Latch, Scenario};
use larkspur_verify::{Outcome, Trial, cases};
use std::collections::BTreeSet;
use std::sync::Arc;

/// A protection, at a switch that has two neighbours.
struct Guard {
    switch: &'static str,
    neighbours: [&'static str; 2],
    set: &'static str,
    lift: &'static str,
    latch: &'static str,
}

const TAG: Guard = Guard {
    switch: "A2",
    neighbours: ["A1", "A3"],
    set: r#""do": "tag", "section": "a3""#,
    lift: r#""do": "untag", "section": "a3""#,
    latch: "tag",
};
const HOLD: Guard = Guard {
    switch: "T",
    neighbours: ["A3", "B2"],
    set: r#""do": "open""#,
    lift: r#""do": "release""#,
    latch: "hold",
};
/// A breaker has one neighbour.
const MODE: Guard = Guard {
    switch: "BA",
    neighbours: ["A1", "A1"],
    set: r#""do": "automation_off""#,
    lift: r#""do": "automation_on""#,
    latch: "off",
};

fn event(at_ms: u32, switch: &str, fields: &str) -> String {
    format!(r#"{{"at_ms": {at_ms}, "switch": "{switch}", {fields}}}"#)
}

fn kill([from, to]: [u32; 2], switch: &str, disk: &str) -> String {
    event(from, switch, &format!(r#""do": "kill", "disk": "{disk}", "for_ms": {}"#, to - from))
}

impl Guard {
    fn set(&self, at_ms: u32) -> String {
        event(at_ms, self.switch, self.set)
    }

    fn lift(&self, at_ms: u32) -> String {
        event(at_ms, self.switch, self.lift)
    }

    /// The computer is off for 100 ms.
    fn replace(&self, at_ms: u32, store: &str, disk: &str) -> String {
        let store = event(at_ms, self.switch, &format!(r#""do": "{store}_store""#));
        format!("{}, {store}", kill([at_ms, at_ms + 100], self.switch, disk))
    }

    fn kill_neighbours(&self, spell: [u32; 2], disk: &str) -> String {
        self.neighbours.map(|neighbour| kill(spell, neighbour, disk)).join(",")
    }

    /// They come back with no deposit on their disks, and no stub in their stores.
    fn wipe_neighbours(&self, spell: [u32; 2]) -> String {
        let stores = self.neighbours.map(|neighbour| event(spell[0], neighbour, r#""do": "old_store""#));
        format!("{}, {}", self.kill_neighbours(spell, "empty"), stores.join(","))
    }

    /// Whether its switch has it latched at the end. No promise may break.
    fn stands_after(&self, events: &[String]) -> bool {
        self.stands_at_end_of(trial(events))
    }

    fn stands_at_end_of(&self, trial: Trial) -> bool {
        let outcome = trial.run(engine::<Healer>());
        assert_eq!(outcome.failure, None, "{}", self.latch);
        self.is_latched(&trial, &outcome)
    }

    fn is_latched(&self, trial: &Trial, outcome: &Outcome) -> bool {
        let at = trial.grid.switch_index(self.switch).unwrap();
        let mut latched = BTreeSet::new();
        for record in &outcome.records {
            let (latch, set) = match record.ev {
                Ev::HotLine { switch, set, .. } if switch == at => ("tag", set),
                Ev::Latch { switch, latch: Latch::Hold, set } if switch == at => ("hold", set),
                Ev::Latch { switch, latch: Latch::AutomationOff, set } if switch == at => ("off", set),
                Ev::Latch { switch, latch: Latch::AdviseOnly, set } if switch == at => ("advise", set),
                _ => continue,
            };
            _ = if set { latched.insert(latch) } else { latched.remove(latch) };
        }
        latched.contains(self.latch)
    }
}

fn trial(events: &[String]) -> Trial {
    trial_on(cases::named("one-fault").unwrap().trial.grid, events)
}

fn trial_on(grid: Arc<Grid>, events: &[String]) -> Trial {
    let events = events.join(",");
    let text = format!(r#"{{"duration_ms": 20000, "skew_ms": 0, "stamp_ms": 4, "events": [{events}]}}"#);
    Trial { scenario: Scenario::parse(&text, &grid).unwrap(), grid }
}

#[test]
fn a_latch_goes_only_with_its_last_holder() {
    let anas = |at_ms, order| event(at_ms, TAG.switch, &format!(r#"{order}, "holder": "Ana""#));
    let events = [TAG.set(0), anas(1000, TAG.set), TAG.lift(3000), anas(4000, TAG.lift)];
    assert!(TAG.stands_after(&events[..3]));
    assert!(!TAG.stands_after(&events));
}

#[test]
fn the_controllers_own_note_is_enough_when_only_the_store_is_lost() {
    for (it, store) in [(TAG, "new"), (TAG, "old"), (HOLD, "new"), (HOLD, "old"), (MODE, "old")] {
        let events = [it.set(0), it.kill_neighbours([3000, 9000], "empty"), it.replace(3000, store, "kept")];
        assert!(it.stands_after(&events), "{} in a {store} store", it.latch);
        let events = [it.set(0), it.wipe_neighbours([3000, 9000]), it.replace(3000, store, "kept")];
        assert!(it.stands_after(&events), "{} in a {store} store, with no stubs", it.latch);
    }
}

#[test]
fn a_note_that_a_full_disk_refused_is_written_once_there_is_room() {
    let full = event(0, TAG.switch, r#""do": "disk", "state": "full", "for_ms": 2000"#);
    for forgetful in [TAG.kill_neighbours([3000, 9000], "empty"), TAG.wipe_neighbours([3000, 9000])] {
        assert!(TAG.stands_after(&[full.clone(), TAG.set(100), forgetful, TAG.replace(3000, "old", "kept")]));
    }
}

#[test]
fn the_neighbours_hand_back_what_a_new_computer_or_an_old_image_lacks() {
    for it in [TAG, HOLD, MODE] {
        for (store, disk) in [("new", "empty"), ("old", "old")] {
            assert!(it.stands_after(&[it.set(0), it.replace(3000, store, disk)]), "{}, {store}", it.latch);
        }
    }
}

#[test]
fn a_new_computer_tags_a_section_whose_other_members_have_all_restarted_until_an_operator_lifts_that() {
    let forgetful = TAG.kill_neighbours([3000, 3100], "empty");
    let lost = [TAG.set(0), forgetful, TAG.replace(3000, "new", "empty")].join(",");
    assert!(TAG.stands_after(std::slice::from_ref(&lost)));
    assert!(TAG.stands_after(&[lost.clone(), TAG.lift(14_000)]));
    let lift = event(14_000, TAG.switch, &format!(r#"{}, "unknown_holders": true"#, TAG.lift));
    assert!(!TAG.stands_after(&[lost, lift]));
    let only_that_member = kill([3000, 9000], "A3", "empty");
    assert!(TAG.stands_after(&[TAG.set(0), only_that_member, TAG.replace(3000, "new", "empty")]));
    let no_stubs = TAG.wipe_neighbours([3000, 3100]);
    assert!(TAG.stands_after(&[TAG.set(0), no_stubs, TAG.replace(3000, "new", "empty")]));
}

#[test]
fn they_do_so_after_a_restart_of_their_own() {
    for it in [TAG, HOLD, MODE] {
        let events = [it.set(0), it.kill_neighbours([3000, 6000], "kept"), it.replace(3000, "old", "old")];
        assert!(it.stands_after(&events), "{}", it.latch);
    }
}

#[test]
fn their_notes_are_enough_when_they_have_lost_their_stores() {
    let stores = HOLD.neighbours.map(|neighbour| event(3000, neighbour, r#""do": "old_store""#));
    let neighbours = [HOLD.kill_neighbours([3000, 6000], "kept"), stores.join(",")].join(",");
    assert!(HOLD.stands_after(&[HOLD.set(0), neighbours, HOLD.replace(3000, "old", "old")]));
}

#[test]
fn their_stores_are_enough_when_they_have_lost_their_disks() {
    for it in [TAG, HOLD, MODE] {
        for (back_ms, disk) in [(3050, "empty"), (6000, "empty"), (6000, "old")] {
            let events =
                [it.set(0), it.kill_neighbours([3000, back_ms], disk), it.replace(3000, "old", "old")];
            assert!(it.stands_after(&events), "{}, {disk}", it.latch);
        }
    }
}

#[test]
fn a_stub_outlasts_restarts_until_its_depositor_has_answered() {
    let twice = [TAG.kill_neighbours([3000, 3100], "empty"), TAG.kill_neighbours([5000, 5100], "kept")];
    let image = [kill([3000, 8000], TAG.switch, "old"), event(3000, TAG.switch, r#""do": "old_store""#)];
    assert!(TAG.stands_after(&[TAG.set(0), twice.join(","), image.join(",")]));
}

#[test]
fn a_stub_takes_back_no_lift_from_a_controller_that_has_run_throughout() {
    for it in [TAG, HOLD, MODE] {
        let events = [it.set(0), kill([3000, 6000], it.neighbours[1], "empty"), it.lift(4000)];
        assert!(!it.stands_after(&events), "{}", it.latch);
    }
}

#[test]
fn a_neighbour_that_missed_a_lift_and_lost_its_disk_takes_nothing_back_after_a_restart() {
    for it in [TAG, HOLD, MODE] {
        let (away, restart) =
            (kill([3000, 12_000], it.neighbours[0], "empty"), kill([9000, 9100], it.switch, "kept"));
        assert!(!it.stands_after(&[it.set(0), away, it.lift(4000), restart]), "{}", it.latch);
    }
}

#[test]
fn an_old_image_whose_watermark_has_passed_the_deposit_is_still_behind() {
    let (away, image) = (TAG.kill_neighbours([3000, 14_000], "kept"), TAG.replace(3000, "old", "old"));
    let (hold, restart) = (event(7000, "A2", HOLD.set), kill([10_000, 10_100], "A2", "kept"));
    assert!(TAG.stands_after(&[TAG.set(0), away, image, hold, restart]));
}

#[test]
fn what_every_neighbour_knows_to_be_lifted_stays_lifted() {
    for it in [TAG, HOLD, MODE] {
        for (store, disk) in [("new", "kept"), ("new", "empty"), ("old", "old")] {
            let events = [it.set(0), it.lift(2000), it.replace(6000, store, disk)];
            assert!(!it.stands_after(&events), "{}, {store}, {disk}", it.latch);
        }
    }
}

#[test]
fn a_restart_takes_back_no_lift_that_the_note_has_missed() {
    for it in [TAG, HOLD] {
        let slow =
            event(1500, it.switch, r#""do": "disk", "state": "slow", "delay_ms": 3000, "for_ms": 2000"#);
        let events = [it.set(0), slow, it.lift(2000), kill([3000, 3600], it.switch, "kept")];
        assert!(!it.stands_after(&events), "{}", it.latch);
    }
}

#[test]
fn nor_one_that_a_neighbour_has_missed_however_often_it_restarts_meanwhile() {
    let [missed, knows] = HOLD.neighbours;
    let away = [kill([1500, 14_000], missed, "kept"), kill([8500, 17_000], knows, "kept")].join(",");
    let restarts = [4000, 9000].map(|at_ms| kill([at_ms, at_ms + 100], HOLD.switch, "kept")).join(",");
    assert!(!HOLD.stands_after(&[HOLD.set(0), away, HOLD.lift(2000), restarts]));
}

#[test]
fn a_neighbour_keeps_the_deposit_until_it_is_latched_again() {
    for again_ms in (3200..3600).step_by(10) {
        let images = [3000, again_ms].map(|at_ms| TAG.replace(at_ms, "old", "old")).join(",");
        let only_one_knows = kill([3000, 9000], TAG.neighbours[0], "empty");
        assert!(TAG.stands_after(&[TAG.set(0), only_one_knows, images]), "again at {again_ms} ms");
    }
}

/// If it hears the one that missed the lift first, nothing tells it from a computer whose hold was never lifted.
#[test]
fn a_new_computer_believes_a_missed_lift_only_from_the_neighbour_that_it_hears_first() {
    let [missed, knows] = HOLD.neighbours;
    let stands = |missed_until, knows_until| {
        let away = [kill([1500, missed_until], missed, "kept"), kill([5000, knows_until], knows, "kept")];
        HOLD.stands_after(&[HOLD.set(0), HOLD.lift(2000), away.join(","), HOLD.replace(6000, "new", "empty")])
    };
    assert!(!stands(12_000, 6050));
    assert!(stands(6050, 12_000));
}

/// A hold that came back a moment after the start would pass for one that darkened nothing.
#[test]
fn all_that_a_hold_darkened_stays_dark_whether_or_not_a_neighbour_hands_it_back() {
    let it = Guard { switch: "A1", neighbours: ["BA", "A2"], ..HOLD };
    for disk in ["kept", "empty"] {
        let events = [it.set(0), it.kill_neighbours([3000, 3100], disk), it.replace(3000, "new", "empty")];
        let broken = trial(&events).run(engine::<Healer>()).report.verdict(Promise::Holds).broken;
        assert_eq!(broken, 0, "the neighbours' disks are {disk}");
    }
}

/// Only a breaker deposits its mode. The others hear theirs from above, which this one can't.
#[test]
fn an_old_image_turns_no_automation_on_at_its_switch_or_below_it() {
    let events = [MODE.set(0), kill([2000, 30_000], "A1", "kept"), TAG.replace(3000, "old", "old")];
    for switch in ["A2", "A3", "T"] {
        assert!(Guard { switch, ..MODE }.stands_at_end_of(uncounted(trial(&events))), "{switch}");
    }
}

/// The source S feeds the section a through the breaker BA. Each other switch is given with its ends.
fn grid_with(sections: &[&str], switches: &[(&str, [&str; 2], Kind, Position)]) -> Arc<Grid> {
    let mut file = GridFile::new("feeder");
    file.sources = vec![Source::new("S")];
    file.sections = ["a"].iter().chain(sections).map(|&id| Section::new(id, 100.0)).collect();
    let breaker = ("BA", ["S", "a"], Kind::Breaker, Position::Closed);
    let rated =
        |&(id, ends, kind, normal)| Switch { rating_kw: Some(900.0), ..Switch::new(id, ends, kind, normal) };
    file.switches = [breaker].iter().chain(switches).map(rated).collect();
    Arc::new(Grid::new(file).unwrap())
}

#[test]
fn an_old_image_that_another_has_borne_out_still_takes_the_stricter_mode_of_a_switch_below() {
    let switches = [("A1", ["a", "b"]), ("A2", ["b", "c"]), ("SPUR", ["b", "spur"])];
    let grid = grid_with(
        &["b", "c", "spur"],
        &switches.map(|(id, ends)| (id, ends, Kind::Switch, Position::Closed)),
    );
    let away = [kill([2000, 30_000], "BA", "kept"), kill([2000, 9000], "A2", "kept")];
    let images = ["A1", "SPUR"].map(|switch| Guard { switch, ..MODE }.replace(3000, "old", "old"));
    let events = [MODE.set(0), away.join(","), images.join(",")];
    let mut sound_runs = 0;
    for seed in 0..40 {
        let mut trial = uncounted(trial_on(grid.clone(), &events));
        trial.scenario.seed = seed;
        let outcome = trial.run(engine::<Healer>());
        for switch in ["A1", "A2", "SPUR"] {
            assert!(Guard { switch, ..MODE }.is_latched(&trial, &outcome), "seed {seed}: {switch}");
        }
        // Half the kills stop the driver too. See known-issues/provisioning/a-restart-beside-old-images-hangs-a-tag.
        let failure = outcome.failure.iter().map(|it| &it.sentence);
        for sentence in outcome.report.violations.iter().map(|it| &it.sentence).chain(failure) {
            assert!(sentence.contains(r#""A2" has set a tag on"#), "seed {seed}: {sentence}");
        }
        sound_runs += usize::from(outcome.failure.is_none());
    }
    assert!(sound_runs >= 5, "{sound_runs}");
}

#[test]
fn a_copy_that_may_be_stale_ends_no_advise_only() {
    let backup = ("BB", ["S", "b"], Kind::Breaker, Position::Closed);
    let mut file =
        grid_with(&["b"], &[backup, ("T", ["a", "b"], Kind::Switch, Position::Open)]).file().clone();
    // That makes the two breakers neighbours.
    file.sources[0].capacity_kw = Some(900.0);
    let advice = Guard { set: r#""do": "advise_only""#, latch: "advise", ..MODE };
    let restarts = [kill([4000, 4300], "BA", "kept"), kill([9000, 9300], "BA", "empty")];
    let events = [MODE.set(0), kill([1000, 15_000], "BB", "kept"), advice.set(2000), restarts.join(",")];
    assert!(advice.stands_at_end_of(trial_on(Arc::new(Grid::new(file).unwrap()), &events)));
}

/// A tie's own latch may be its other feeder's, so only the deposit tells.
#[test]
fn a_breaker_whose_only_neighbour_is_a_tie_gets_its_mode_back() {
    let backup = ("BB", ["S", "b"], Kind::Breaker, Position::Closed);
    let grid = grid_with(&["b"], &[backup, ("T", ["a", "b"], Kind::Switch, Position::Open)]);
    let counted = trial_on(grid, &[MODE.set(0), MODE.replace(3000, "old", "old")]);
    assert!(MODE.stands_at_end_of(uncounted(counted.clone())) && MODE.stands_at_end_of(counted));
}

#[test]
fn a_store_can_be_replaced_only_where_there_is_a_driver() {
    let text = format!(r#"{{"duration_ms": 1000, "events": [{}]}}"#, TAG.replace(0, "new", "kept"));
    let error = Scenario::parse(&text, &trial(&[]).grid).unwrap_err().to_string();
    assert!(error.contains("new_store needs a driver"), "{error}");
}

/// The tie is off already for its other feeder, so it answers the order before its own feeder has latched that.
#[test]
fn a_tie_that_has_answered_an_order_to_turn_off_goes_by_no_earlier_word() {
    for cut_ms in (3000..3300).step_by(5) {
        let cut = format!(r#"{{"at_ms": {cut_ms}, "do": "cut", "between": ["A3", "T"], "one_way": true}}"#);
        let other = Guard { switch: "BB", ..MODE };
        let fault = r#"{"at_ms": 14000, "do": "fault", "section": "b1"}"#.to_owned();
        let outcome =
            trial(&[other.set(0), MODE.set(3000), cut, other.lift(9000), fault]).run(engine::<Healer>());
        let is_served =
            outcome.records.iter().any(|it| matches!(it.ev, Ev::Served { .. }) && (3e3..9e3).contains(&it.t));
        let switch = trial(&[]).grid.switch_index("T").unwrap();
        let comes_on = Ev::Latch { switch, latch: Latch::AutomationOff, set: false };
        assert!(!is_served || outcome.records.iter().all(|it| it.t < 9e3 || it.ev != comes_on), "{cut_ms}");
    }
}

#[test]
fn a_note_that_has_missed_only_a_hold_still_has_every_holder() {
    for kill_ms in (5000..5600).step_by(10) {
        let slow =
            event(4900, TAG.switch, r#""do": "disk", "state": "slow", "delay_ms": 100, "for_ms": 1000"#);
        let (hold, restart) = (event(5000, TAG.switch, HOLD.set), kill([kill_ms, 6000], TAG.switch, "kept"));
        assert!(!TAG.stands_after(&[TAG.set(0), slow, hold, restart, TAG.lift(12_000)]), "{kill_ms}");
    }
}

fn lone_breaker() -> Arc<Grid> {
    let grid = r#"{"sources": [{"id": "S"}], "sections": [{"id": "a3", "load_kw": 1}],
      "switches": [{"id": "BA", "ends": ["S", "a3"], "kind": "breaker", "normal": "closed", "rating_kw": 9}]}"#;
    Arc::new(Grid::from_json(grid).unwrap())
}

/// Whether a lone breaker keeps its latch when Ada lifts her tag, after a start on a full disk and one on a sound disk.
fn outlasts_adas_lift(on_the_full_disk: &[String]) -> bool {
    let ada = |at_ms, order: &str| event(at_ms, "BA", &format!(r#"{order}, "holder": "Ada""#));
    let full = event(2000, "BA", r#""do": "disk", "state": "full", "for_ms": 10000"#);
    let starts = [6000, 11_900].map(|at_ms| kill([at_ms, at_ms + 200], "BA", "kept"));
    let events = [&[ada(500, TAG.set), full, ada(18_000, TAG.lift)][..], &starts, on_the_full_disk].concat();
    Guard { switch: "BA", ..TAG }.stands_at_end_of(trial_on(lone_breaker(), &events))
}

#[test]
fn a_lone_computers_note_that_has_missed_only_a_start_still_has_every_holder() {
    assert!(!outlasts_adas_lift(&[]));
}

#[test]
fn a_lone_computers_note_that_has_missed_a_holder_shows_its_age() {
    for at_ms in [3000, 10_000] {
        let bo = event(at_ms, "BA", &format!(r#"{}, "holder": "Bo""#, TAG.set));
        assert!(outlasts_adas_lift(&[bo]), "{at_ms}");
    }
}

/// What a breaker with no neighbours does from 6 s on, when its computer is replaced.
fn new_lone_computer(before: &[String]) -> Vec<Ev> {
    let after =
        [MODE.replace(6000, "new", "empty"), event(10_000, "BA", HOLD.set), event(12_000, "BA", CLOSE)];
    let outcome = trial_on(lone_breaker(), &[before, &after].concat()).run(engine::<Healer>());
    outcome.records.into_iter().filter(|record| record.t > 6000.0).map(|record| record.ev).collect()
}

const CLOSE: &str = r#""do": "close""#;

#[test]
fn a_new_computer_with_no_neighbours_cannot_tell_what_it_has_lost_and_so_tags_its_section() {
    let busy = [event(0, "BA", HOLD.set), event(1000, "BA", CLOSE), event(3000, "BA", TAG.set)];
    let [lost, first] = [&busy[..], &[]].map(|before| {
        let mut told = new_lone_computer(before);
        told.retain(|ev| matches!(ev, Ev::Ack { .. } | Ev::Command { .. } | Ev::HotLine { set: true, .. }));
        // Versions count on from the instant of its start, which is not the same in the two runs.
        let mut first_tick = None;
        for ev in &mut told {
            if let Ev::Ack { version, .. } = ev {
                *version -= 2 * *first_tick.get_or_insert(*version / 2);
            }
        }
        told
    });
    assert_eq!(lost, first);
    assert!(lost.iter().any(|ev| matches!(ev, Ev::Ack { .. })));
    assert!(!lost.contains(&Ev::Command { switch: 0, to: larkspur_grid::Position::Closed }), "{lost:?}");
}

/// The relays have no `store_count`.
fn uncounted(mut trial: Trial) -> Trial {
    trial.scenario.network.no_store_count = true;
    trial
}

/// Each switch that hangs a tag from 3 s on, with its section.
fn tags_hung(trial: &Trial) -> BTreeSet<String> {
    let records = trial.run(engine::<Healer>()).records.into_iter().filter(|record| record.t >= 3000.0);
    let tag = |ev| match ev {
        Ev::HotLine { switch, section, set: true } => {
            Some(format!("{} {}", trial.grid.switches()[switch].id, trial.grid.sections()[section].id))
        }
        _ => None,
    };
    records.filter_map(|record| tag(record.ev)).collect()
}

#[test]
fn old_images_of_a_switch_and_all_its_neighbours_feed_no_tagged_section() {
    let images = ["A1", "A2", "A3"].map(|switch| Guard { switch, ..TAG }.replace(3000, "old", "old"));
    let fault = r#"{"at_ms": 12000, "do": "fault", "section": "a2"}"#.to_owned();
    let counted = trial(&[TAG.set(1000), images.join(","), fault]);
    for trial in [uncounted(counted.clone()), counted] {
        assert_eq!(trial.run(engine::<Healer>()).report.verdict(Promise::Holds).broken, 0);
        assert!(tags_hung(&trial).contains("A2 a3"));
    }
}

/// Half the kills take the driver too, so each seed tries other drivers.
#[test]
fn a_loss_of_power_to_a_whole_feeder_hangs_tags_only_where_the_relays_do_not_count() {
    let blackout = ["BA", "A1", "A2", "A3", "T"].map(|switch| kill([3000, 5000], switch, "kept")).join(",");
    let mut trial = trial(&[TAG.set(0), HOLD.set(0), MODE.set(0), blackout, TAG.lift(12_000)]);
    let mut without_counts = BTreeSet::new();
    for seed in 0..8 {
        trial.scenario.seed = seed;
        assert_eq!(tags_hung(&trial), BTreeSet::new(), "seed {seed}");
        assert!(!TAG.stands_at_end_of(trial.clone()), "seed {seed}: the tag has gained no holder");
        without_counts.extend(tags_hung(&uncounted(trial.clone())));
    }
    assert!(without_counts.contains("A1 a1"), "{without_counts:?}");
}

fn feeder_with_a_spur() -> Arc<Grid> {
    grid_with(&["a3"], &[("A2", ["a", "a3"], Kind::Switch, Position::Closed)])
}

#[test]
fn a_running_neighbour_vouches_for_a_store_that_no_relay_counts_and_for_its_spur() {
    for grid in [trial(&[]).grid, feeder_with_a_spur()] {
        let image = TAG.replace(3000, "old", "old");
        assert_eq!(
            tags_hung(&uncounted(trial_on(grid.clone(), std::slice::from_ref(&image)))),
            BTreeSet::new()
        );
        assert_eq!(tags_hung(&uncounted(trial_on(grid, &[TAG.set(0), image]))), ["A2 a3".to_owned()].into());
    }
}

#[test]
fn a_tag_on_a_spur_that_no_relay_counts_is_done_only_once_the_other_section_has_heard_of_it() {
    let cut = r#"{"at_ms": 2000, "do": "cut", "between": ["BA", "A2"]}"#.to_owned();
    let counted = trial_on(feeder_with_a_spur(), &[event(0, "A2", HOLD.set), cut, TAG.set(3000)]);
    let is_done = |trial: Trial| {
        trial
            .run(engine::<Healer>())
            .records
            .iter()
            .any(|it| it.t > 3e3 && matches!(it.ev, Ev::Served { .. }))
    };
    assert!(!is_done(uncounted(counted.clone())));
    assert!(is_done(counted));
}

#[test]
fn a_store_stays_unproved_through_a_restart_until_it_has_been_made_good() {
    let away = TAG.wipe_neighbours([3000, 12_000]);
    for again_ms in [5000, 5500, 6000, 6500] {
        let again = kill([again_ms, again_ms + 100], TAG.switch, "kept");
        let images = ["A1", "A3"].map(|switch| event(3000, switch, r#""do": "new_store""#)).join(",");
        let events = [TAG.set(0), away.clone(), images, TAG.replace(3000, "new", "empty"), again];
        assert!(tags_hung(&trial(&events)).contains("A2 a3"), "again at {again_ms} ms");
    }
}

#[test]
fn old_images_in_a_row_below_a_dead_breaker_move_nothing_on_a_feeder_that_only_advises() {
    let images = ["A1", "A2", "A3"].map(|switch| Guard { switch, ..MODE }.replace(3000, "old", "old"));
    let fault = r#"{"at_ms": 10000, "do": "fault", "section": "a2"}"#.to_owned();
    let advice = event(0, "BA", r#""do": "advise_only""#);
    let switches = [("A1", ["a", "a2"]), ("A2", ["a2", "a3"]), ("A3", ["a3", "a4"])];
    let grid = grid_with(
        &["a2", "a3", "a4"],
        &switches.map(|(id, ends)| (id, ends, Kind::Switch, Position::Closed)),
    );
    let events = [advice, kill([2000, 30_000], "BA", "kept"), images.join(","), fault];
    let records = trial_on(grid, &events).run(engine::<Healer>()).records;
    assert!(records.iter().all(|it| !matches!(it.ev, Ev::Command { .. })));
}

#[test]
fn no_version_falls_with_a_computer_whose_newest_versions_no_neighbour_heard() {
    let cut = r#"{"at_ms": 0, "do": "cut", "between": ["BA", "A1"], "for_ms": 9000}"#.to_owned();
    let restarts = [1000, 3000, 5000].map(|at_ms| kill([at_ms, at_ms + 100], "BA", "kept")).join(",");
    for (store, disk) in [("new", "empty"), ("old", "old")] {
        let events = [
            cut.clone(),
            restarts.clone(),
            MODE.replace(9000, store, disk),
            MODE.replace(14_000, store, disk),
        ];
        assert_eq!(
            trial(&events).run(engine::<Healer>()).report.verdict(Promise::Versions).broken,
            0,
            "{store}"
        );
    }
}

#[test]
fn no_version_falls_with_a_new_computer_on_a_slow_link() {
    let slow = r#"{"at_ms": 5000, "do": "slow", "between": ["BA", "A1"], "delay_ms": 800}"#.to_owned();
    let mut trial = trial(&[
        event(0, "BA", HOLD.set),
        event(1000, "BA", CLOSE),
        slow,
        MODE.replace(6000, "new", "empty"),
    ]);
    for seed in 0..8 {
        trial.scenario.seed = seed;
        assert_eq!(trial.run(engine::<Healer>()).report.verdict(Promise::Versions).broken, 0, "seed {seed}");
    }
}

#[test]
fn what_this_life_has_lifted_stays_lifted_when_a_neighbour_with_an_older_deposit_is_heard_again() {
    for it in [TAG, HOLD, MODE] {
        let (switch, neighbour) = (it.switch, it.neighbours[0]);
        let cut = format!(
            r#"{{"at_ms": 2000, "do": "cut", "between": ["{switch}", "{neighbour}"], "for_ms": 13000}}"#
        );
        let restarts = [kill([3000, 3100], switch, "kept"), kill([6000, 6100], switch, "empty")].join(",");
        let events = [it.set(0), cut, restarts, it.lift(10_000)];
        assert!(it.stands_after(&events[..3]), "{}", it.latch);
        assert!(!it.stands_after(&events), "{}", it.latch);
    }
}

#[test]
fn an_old_image_isolates_a_fault_only_once_a_neighbour_has_borne_its_mode_out() {
    let opens = |mode: &str, silent: &[&str]| {
        let fault = r#"{"at_ms": 3010, "do": "fault", "section": "a4"}"#.to_owned();
        let mut events = vec![event(0, "BA", mode), fault, kill([3000, 4000], "A3", "old")];
        events.push(event(3000, "A3", r#""do": "old_store""#));
        events.extend(silent.iter().map(|switch| kill([2900, 30_000], switch, "kept")));
        let trial = trial(&events);
        let at = trial.grid.switch_index("A3").unwrap();
        let records = trial.run(engine::<Healer>()).records;
        records.iter().any(|it| matches!(it.ev, Ev::Command { switch, .. } if switch == at))
    };
    for silent in [&[][..], &["A2"], &["A2", "T"]] {
        assert!(!opens(r#""do": "advise_only""#, silent), "{silent:?}");
    }
    assert!(opens(MODE.lift, &[]) && opens(MODE.lift, &["A2"]));
}

/// The driver starts too. No mode has been ordered, so its old store has the right one.
fn reboot(at_ms: u32, switch: &'static str) -> String {
    Guard { switch, ..MODE }.replace(at_ms, "old", "kept")
}

#[test]
fn a_restarted_switch_with_nobody_below_is_borne_out_from_above_or_from_beside() {
    let grid = r#"{"sources": [{"id": "S"}], "sections": [{"id": "a", "load_kw": 1}, {"id": "b", "load_kw": 1},
        {"id": "c", "load_kw": 1}, {"id": "l", "load_kw": 1}, {"id": "m", "load_kw": 1}],
      "switches": [{"id": "BA", "ends": ["S", "a"], "kind": "breaker", "normal": "closed", "rating_kw": 90},
        {"id": "A1", "ends": ["a", "b"], "kind": "switch", "normal": "closed"},
        {"id": "A2", "ends": ["b", "c"], "kind": "recloser", "normal": "closed"},
        {"id": "L", "ends": ["c", "l"], "kind": "switch", "normal": "closed"},
        {"id": "M", "ends": ["c", "m"], "kind": "switch", "normal": "closed"}]}"#;
    let grid = std::sync::Arc::new(larkspur_grid::Grid::from_json(grid).unwrap());
    let at = grid.switch_index("L").unwrap();
    for above in [reboot(3000, "A2"), kill([3000, 3100], "A2", "kept"), kill([3000, 30_000], "A2", "kept")] {
        for (mode, may_open) in [(MODE.lift, true), (r#""do": "advise_only""#, false)] {
            let fault = r#"{"at_ms": 10000, "do": "fault", "section": "l"}"#.to_owned();
            let dead = kill([2000, 30_000], "A1", "kept");
            let image = Guard { switch: "L", ..MODE }.replace(6000, "old", "old");
            let events = [event(0, "BA", mode), dead, above.clone(), image, fault];
            let records = uncounted(trial_on(grid.clone(), &events)).run(engine::<Healer>()).records;
            let opens = records.iter().any(|it| matches!(it.ev, Ev::Command { switch, .. } if switch == at));
            assert_eq!(opens, may_open, "{mode}, {above}");
        }
    }
}

#[test]
fn a_restarted_tie_relieves_an_overload_though_its_neighbour_has_not_heard_from_above() {
    let fault = r#"{"at_ms": 0, "do": "fault", "section": "a3"}"#.to_owned();
    let rise = r#"{"at_ms": 11000, "do": "load", "section": "a4", "kw": 90000}"#.to_owned();
    let (dead, restart) = (kill([4000, 30_000], "A2", "kept"), kill([5000, 5100], "A3", "kept"));
    let trial = uncounted(trial(&[fault, dead, restart, reboot(7000, "T"), rise]));
    let opens =
        Ev::Command { switch: trial.grid.switch_index("T").unwrap(), to: larkspur_grid::Position::Open };
    assert!(trial.run(engine::<Healer>()).records.iter().any(|it| it.t > 11e3 && it.ev == opens));
}

#[test]
fn a_breaker_that_is_stopped_with_no_witness_ends_off_unless_its_feeder_only_advised() {
    for (mode, advises) in [(MODE.lift, false), (r#""do": "advise_only""#, true)] {
        let for_all = |at_ms, order| event(at_ms, "BA", &format!(r#"{order}, "all": true"#));
        let (away, image) = (kill([2000, 12_000], "A1", "kept"), MODE.replace(3000, "old", "old"));
        let fault = r#"{"at_ms": 16000, "do": "fault", "section": "a2"}"#.to_owned();
        let stop = [for_all(5000, MODE.set), event(11_000, "A2", &format!(r#"{}, "all": true"#, MODE.set))];
        let events = [event(0, "BA", mode), away, image, stop.join(","), fault, for_all(15_000, MODE.lift)];
        let moves = |events: &[String]| {
            let records = trial(events).run(engine::<Healer>()).records;
            [larkspur_grid::Position::Open, larkspur_grid::Position::Closed]
                .map(|way| records.iter().any(|it| matches!(it.ev, Ev::Command { to, .. } if to == way)))
        };
        assert_eq!(moves(&events[..5]), [!advises, false], "{mode}");
        assert_eq!(moves(&events), [!advises; 2], "{mode}");
    }
}

/// The tie's close stalls for 14 s, and the island's own switch is told to close meanwhile. Only `closer` may end up closed.
/// The seed says whether the tie's relay shows the travel, which a new store could go by.
fn assert_one_close_lands(closer: &str, meanwhile: &[String]) {
    let order = |at_ms, switch, order| event(at_ms, switch, &format!(r#""do": "{order}""#));
    let events = [
        order(0, "A3", "open"),
        event(0, "T", r#""do": "sluggish", "delay_ms": 14000"#),
        order(1000, "T", "close"),
        r#"{"at_ms": 10000, "do": "repair", "section": "a4"}"#.into(),
        order(11_000, "A3", "close"),
    ];
    let mut trial = trial(&[&events, meanwhile].concat());
    for seed in 0..4 {
        trial.scenario.seed = seed;
        let outcome = trial.run(engine::<Healer>());
        // See known-issues/interlock/a-release-is-refused-in-doubt.
        let is_in_doubt = |sentence: &str| sentence.ends_with("in doubt of what its hold darkened.");
        let violations = larkspur_check::check(&trial.grid, &trial.scenario, &outcome.records).violations;
        assert!(violations.iter().all(|it| is_in_doubt(&it.sentence)), "seed {seed}: {violations:?}");
        let closed = outcome.records.iter().filter_map(|record| match record.ev {
            Ev::Position { switch, to: Position::Closed, .. } => Some(&trial.grid.switches()[switch].id),
            _ => None,
        });
        assert_eq!(Vec::from_iter(closed), [closer], "seed {seed}: {meanwhile:?}");
    }
}

#[test]
fn an_overdue_close_keeps_its_island_through_the_loss_of_its_store() {
    for (store, disk) in [("new", "kept"), ("new", "empty"), ("old", "kept"), ("old", "old")] {
        assert_one_close_lands("T", &[HOLD.replace(4000, store, disk)]);
    }
}

#[test]
fn the_note_alone_keeps_an_overdue_close() {
    assert_one_close_lands("T", &[HOLD.replace(4000, "old", "kept"), HOLD.wipe_neighbours([4000, 4500])]);
}

#[test]
fn the_members_stores_alone_keep_an_overdue_close() {
    let forgetful = HOLD.kill_neighbours([4000, 4500], "empty");
    assert_one_close_lands("T", &[HOLD.replace(4000, "old", "old"), forgetful]);
}

#[test]
fn the_members_remember_a_close_whose_computer_was_lost_before_it_was_overdue() {
    assert_one_close_lands("T", &[HOLD.replace(1700, "new", "empty")]);
}

#[test]
fn the_handle_ends_a_close_that_a_new_store_was_told_of() {
    let (handle, release) = (event(8000, "T", r#""do": "hand_open""#), HOLD.lift(9000));
    assert_one_close_lands("A3", &[HOLD.replace(4000, "new", "empty"), handle, release]);
}

/// The seed says whether the relay shows the travel.
#[test]
fn a_new_store_holds_a_switch_whose_open_was_on_its_way() {
    let guard = Guard { switch: "A3", ..HOLD };
    for (seed, stamp_ms) in (0..20).flat_map(|seed| [(seed, None), (seed, Some(4.0))]) {
        let slow = event(0, "A3", r#""do": "sluggish", "delay_ms": 5000"#);
        let mut trial = trial(&[slow, guard.set(1000), guard.replace(1400, "new", "empty")]);
        (trial.scenario.seed, trial.scenario.stamp_ms) = (seed, stamp_ms);
        let records = trial.run(engine::<Healer>()).records;
        let is_unfit = records.iter().any(|it| matches!(it.ev, Ev::Latch { latch: Latch::Unfit, .. }));
        assert!(!is_unfit || stamp_ms.is_none(), "seed {seed}: its log is set aside");
        assert!(guard.stands_at_end_of(trial), "seed {seed}, {stamp_ms:?}");
    }
}

#[test]
fn a_suspect_for_a_lost_record_says_so_and_is_cleared_only_by_a_repair() {
    let lost = [kill([1400, 4400], "BA", "kept"), event(1400, "BA", r#""do": "new_store""#)];
    let grid = lone_breaker();
    let (source, section) = (&grid.sources()[0].id, &grid.sections()[0].id);
    let outage = format!(r#"{{"at_ms": 3600, "do": "source_off", "source": "{source}", "for_ms": 6000}}"#);
    let repair = format!(r#"{{"at_ms": 8000, "do": "repair", "section": "{section}"}}"#);
    let restart = kill([9000, 11_000], "BA", "kept");
    for (meanwhile, is_cleared) in [(None, false), (Some(restart), false), (Some(repair), true)] {
        let events = Vec::from_iter(lost.iter().chain([&outage]).chain(&meanwhile).cloned());
        let outcome = trial_on(grid.clone(), &events).run(engine::<Healer>());
        assert_eq!(outcome.failure, None, "{meanwhile:?}");
        let has = |is_it: fn(&Ev) -> bool| outcome.records.iter().any(|record| is_it(&record.ev));
        assert!(has(|ev| matches!(ev, Ev::Refused(it) if it.detail.contains("was lost"))));
        assert_eq!(has(|ev| matches!(ev, Ev::Cleared { .. })), is_cleared, "{meanwhile:?}");
    }
}

#[test]
fn an_old_store_that_lacks_a_deposit_confirms_no_open_while_its_close_may_land() {
    for (seed, disk) in (0..20).flat_map(|seed| [(seed, "kept"), (seed, "old")]) {
        let mut trial = trial(&[
            event(0, "A3", HOLD.set),
            event(2000, "A3", r#""do": "sluggish", "delay_ms": 8000"#),
            event(3000, "A3", CLOSE),
            Guard { switch: "A3", ..HOLD }.replace(3400, "old", disk),
            event(6000, "A3", HOLD.set),
        ]);
        trial.scenario.seed = seed;
        let records = trial.run(engine::<Healer>()).records;
        let lands = records.iter().find(|it| matches!(it.ev, Ev::Position { to: Position::Closed, .. }));
        let meanwhile = 6000.0..lands.expect("the close lands").t;
        let mut answers = records.iter().filter(|it| meanwhile.contains(&it.t));
        assert!(!answers.any(|it| matches!(it.ev, Ev::Served { .. })), "seed {seed}, {disk} disk");
    }
}

/// With no witness, a store that is lost during a sluggish close looks just like one that is lost at rest.
#[test]
fn a_lost_store_with_no_witness_lets_nothing_close_beside_a_move_that_it_may_have_begun() {
    // Some seeds give the relay contacts that show no travel.
    for (is_closing, seed) in (0..8).flat_map(|seed| [(false, seed), (true, seed)]) {
        let mut events = vec![
            event(0, "T", r#""do": "sluggish", "delay_ms": 12000"#),
            event(100, "A3", r#""do": "open""#),
        ];
        events.extend(is_closing.then(|| event(3000, "T", r#""do": "close""#)));
        events.push(HOLD.replace(3400, "old", "empty"));
        events.push(HOLD.kill_neighbours([3400, 3500], "empty"));
        events.push(event(10_000, "A3", r#""do": "close""#));
        let mut trial = trial(&events);
        trial.scenario.seed = seed;
        let outcome = trial.run(engine::<Healer>());
        assert_eq!(outcome.failure, None, "{is_closing} on seed {seed}");
        let closes = outcome.records.iter().filter_map(|record| match record.ev {
            Ev::Command { switch, to: Position::Closed } => Some(trial.grid.switches()[switch].id.as_str()),
            _ => None,
        });
        assert_eq!(Vec::from_iter(closes), Vec::from_iter(is_closing.then_some("T")));
        let tie = trial.grid.switch_index("T").unwrap();
        let is_tag = |ev: &Ev| matches!(*ev, Ev::HotLine { switch, set: true, .. } if switch == tie);
        assert_eq!(outcome.records.iter().filter(|record| is_tag(&record.ev)).count(), 2);
    }
}

/// The links fail once the key has reached the tie. On some seeds its close is granted by then, and on others not.
#[test]
fn nor_does_one_whose_witnesses_never_heard_whether_it_closed() {
    let mut worlds = BTreeSet::new();
    for seed in 0..96 {
        let cut_at = 3100 + 6 * (seed % 24);
        let cut =
            |it| format!(r#"{{"at_ms": {cut_at}, "do": "cut", "between": ["T", "{it}"], "for_ms": 500}}"#);
        let mut trial = trial(&[
            event(0, "T", r#""do": "sluggish", "delay_ms": 12000"#),
            event(100, "A3", r#""do": "open""#),
            event(3000, "T", r#""do": "close""#),
            HOLD.neighbours.map(cut).join(","),
            HOLD.replace(3400, "old", "empty"),
            event(10_000, "A3", r#""do": "close""#),
        ]);
        trial.scenario.seed = seed;
        let outcome = trial.run(engine::<Healer>());
        assert_eq!(outcome.failure, None, "seed {seed}");
        let closed_at = |id| {
            let close = Ev::Command { switch: trial.grid.switch_index(id).unwrap(), to: Position::Closed };
            outcome.records.iter().find(|record| record.ev == close).map(|record| record.t)
        };
        assert_eq!(closed_at("A3"), None, "seed {seed}");
        worlds.insert(closed_at("T").map(|t| t > cut_at as f64));
    }
    assert!(worlds.contains(&None) && worlds.contains(&Some(true)), "{worlds:?}");
}
