use super::*;
use crate::{NeighbourStatus, Status, watch};
use larkspur_grid::{Card, Holder, Side};
use larkspur_mesh::{Automation, Cause, Contacts, Entry, Flag, Incarnation, Interruption, LinkHealth, Tag};

const BN: usize = 0;
const N1: usize = 1;
const T: usize = 2;
const BS: usize = 3;

/// Two tied feeders, and what their controllers say.
struct Scene {
    grid: Grid,
    statuses: Vec<Option<Status>>,
    picture: Picture,
    time: Option<Time>,
}

impl Scene {
    fn normal() -> Self {
        let text = r#"{"format": 1, "name": "two", "sources": [{"id": "North"}, {"id": "South"}],
          "sections": [{"id": "n1", "load_kw": 900, "customers": 90}, {"id": "n2", "load_kw": 600}, {"id": "s1", "load_kw": 700}],
          "switches": [
            {"id": "BN", "ends": ["North", "n1"], "kind": "breaker", "normal": "closed", "rating_kw": 4000, "reclose_ms": [500]},
            {"id": "N1", "ends": ["n1", "n2"], "kind": "switch", "normal": "closed"},
            {"id": "T", "ends": ["n2", "s1"], "kind": "recloser", "normal": "open"},
            {"id": "BS", "ends": ["South", "s1"], "kind": "breaker", "normal": "closed", "rating_kw": 1500}]}"#;
        let mut scene = Self {
            grid: Grid::from_json(text).unwrap(),
            statuses: vec![None; 4],
            picture: Picture::default(),
            time: None,
        };
        [BN, N1, BS].into_iter().for_each(|switch| scene.set(switch, Position::Closed, [true; 2]));
        scene.set(T, Position::Open, [true; 2]);
        assert!(scene.turns().is_empty());
        scene
    }

    fn set(&mut self, switch: usize, position: Position, live: [bool; 2]) {
        let mut status = watch::tests::status(0, true);
        (status.reading.contacts, status.own) =
            (Contacts::At(position), Some(Entry { position, version: 2 }));
        for (side, end) in self.grid.ends(switch).into_iter().enumerate() {
            (status.sides[side].id, status.reading.sides[side].live) =
                (self.grid.end_id(end).into(), live[side]);
        }
        self.statuses[switch] = Some(status);
    }

    fn status(&mut self, switch: usize) -> &mut Status {
        self.statuses[switch].as_mut().unwrap()
    }

    fn hang_tag(&mut self, switch: usize, side: usize) {
        let side = &mut self.status(switch).sides[side];
        (side.tag, side.holders) = (Some(Tag::InForce), vec![Card::blank(Holder::Unnamed)]);
    }

    /// Each as "raised dark n1".
    fn turns(&mut self) -> Vec<String> {
        let survey =
            Survey { grid: &self.grid, statuses: self.statuses.iter().map(Option::as_ref).collect() };
        let subjects = (0..3)
            .map(Subject::Section)
            .chain((0..4).map(Subject::Switch))
            .chain([BN, BS].map(Subject::Feeder));
        let turns =
            self.picture.revise(&survey, &subjects.collect(), &Vec::from_iter(&survey.rings()), self.time);
        let words = |turn: Turn| {
            let (event, it) = match turn {
                Turn::Raised(it) => ("raised", it),
                Turn::Changed(it) => ("changed", it),
                Turn::Unknown(it) => ("unknown", it),
                Turn::Ended(it) => ("ended", it),
                other => panic!("{other}"),
            };
            format!("{event} {:?} {}", it.kind, it.id)
        };
        turns.into_iter().map(words).collect()
    }

    fn turns_of(&mut self, word: &str) -> Vec<String> {
        self.turns().into_iter().filter(|turn| turn.contains(word)).collect()
    }
}

#[test]
fn an_outage_whose_controllers_fall_silent_is_unknown_and_is_not_told_as_over() {
    let mut scene = Scene::normal();
    scene.set(BN, Position::Open, [true, false]);
    scene.set(N1, Position::Open, [false, true]);
    assert_eq!(scene.turns_of("n1"), ["raised Dark n1"]);
    assert_eq!(FleetReport::new(&scene.grid, &scene.picture).dark.customers, 90);

    (scene.statuses[BN], scene.statuses[N1]) = (None, None);
    assert_eq!(scene.turns_of("n1"), ["raised Unknown n1", "unknown Dark n1"]);
    let report = FleetReport::new(&scene.grid, &scene.picture);
    assert_eq!((report.dark.customers, report.unknown.customers, report.answered), (0, 90, 2));
    assert!(scene.turns().is_empty());

    scene.set(BN, Position::Closed, [true; 2]);
    assert_eq!(scene.turns_of("n1"), ["ended Unknown n1", "ended Dark n1"]);
}

#[test]
fn a_tag_does_not_end_when_the_controller_that_has_it_falls_silent() {
    let mut scene = Scene::normal();
    scene.hang_tag(N1, 1);
    assert_eq!(scene.turns(), ["raised Tagged n2", "raised NotReady BN"]);
    scene.statuses[N1] = None;
    assert_eq!(scene.turns(), ["unknown Tagged n2", "raised Silent N1", "changed NotReady BN"]);
}

#[test]
fn a_tag_does_not_end_when_its_computer_is_replaced_beside_a_silent_controller() {
    let mut scene = Scene::normal();
    scene.hang_tag(N1, 1);
    scene.turns();
    scene.statuses[T] = None;
    (scene.status(N1).sides[1].tag, scene.status(N1).life) = (None, larkspur_mesh::Incarnation(2));
    assert_eq!(scene.turns_of("Tagged"), ["unknown Tagged n2"]);
    scene.set(T, Position::Open, [true; 2]);
    assert_eq!(scene.turns_of("Tagged"), ["ended Tagged n2"]);
}

#[test]
fn a_lifted_tag_ends_beside_a_silent_controller_unless_that_had_one_too() {
    for (other, turn) in [(None, "ended Tagged n2"), (Some(Tag::InForce), "unknown Tagged n2")] {
        let mut scene = Scene::normal();
        scene.hang_tag(N1, 1);
        other.into_iter().for_each(|_| scene.hang_tag(T, 0));
        assert_eq!(scene.turns(), ["raised Tagged n2", "raised NotReady BN"]);
        scene.statuses[T] = None;
        scene.turns();
        scene.status(N1).sides[1].tag = None;
        assert_eq!(scene.turns(), [turn, "changed NotReady BN"]);
        assert!(scene.turns().is_empty());
    }
}

#[test]
fn a_tag_is_not_confirmed_under_an_unblocked_breaker_though_the_switch_between_is_silent() {
    for (unblocked, confirmed, kind) in [(BN, false, Kind::TagUnconfirmed), (BS, true, Kind::Tagged)] {
        let mut scene = Scene::normal();
        scene.status(T).sides[0].tag = Some(Tag::InForce);
        scene.status(T).sides[0].holders = vec![Card::blank(Holder::Unnamed)];
        scene.status(unblocked).reading.reclose_unblocked = true;
        scene.statuses[N1] = None;
        assert_eq!(scene.turns_of("Tag"), [format!("raised {kind:?} n2")]);
        let statuses = scene.statuses.iter().map(Option::as_ref).collect();
        assert_eq!(Survey { grid: &scene.grid, statuses }.tags().tags[0].confirmed, confirmed);
    }
}

#[test]
fn a_tag_is_shown_at_a_controller_that_a_bypass_has_not_reached() {
    let mut scene = Scene::normal();
    let side = &mut scene.status(T).sides[0];
    (side.tag, side.holders) = (Some(Tag::InForce), vec![Card::blank(Holder::Unnamed)]);
    let grid = scene.grid.with_manual(&["N1"], true).unwrap();
    let survey = Survey { grid: &grid, statuses: [BN, T, BS].map(|it| scene.statuses[it].as_ref()).into() };
    assert_eq!(
        survey.tags().to_string(),
        "n1 is tagged by an unnamed holder at T. It is NOT CONFIRMED.\n\
         It is unknown whether n1 has more tags at T, where a controller runs another revision of the grid.\n"
    );
    let shown = survey.conditions(Subject::Section(0));
    assert_eq!(Vec::from_iter(shown.iter().map(|it| (it.kind, it.tags.len()))), [(Kind::TagUnconfirmed, 1)]);
}

#[test]
fn a_cover_that_no_panel_has_is_told_as_the_tag_of_unknown_holders_that_keeps_it() {
    let kept = "n2 is tagged by the unknown holders of n1, whose tag is handed on at N1.";
    let relays = "n2 is tagged by a relay further up, whose own tag is handed on at N1.";
    let unheard =
        "n2 is tagged by a switch further up that has not been found, whose tag is handed on at N1.";
    for (panel_above, told) in [(Some(false), kept), (Some(true), relays), (None, unheard)] {
        let mut scene = Scene::normal();
        scene.status(N1).sides.iter_mut().for_each(|side| side.tag = Some(Tag::InForce));
        scene.status(N1).sides[0].holders = vec![Card::blank(Holder::Unknown)];
        match panel_above {
            Some(is_set) => scene.status(BN).reading.sides[1].panel_tag = is_set,
            None => scene.statuses[BN] = None,
        }
        let statuses = scene.statuses.iter().map(Option::as_ref).collect();
        let survey = Survey { grid: &scene.grid, statuses };
        assert!(survey.tags().to_string().contains(told), "{}", survey.tags());
        let shown = survey.conditions(Subject::Section(1));
        assert!(shown.iter().any(|it| it.detail.contains(&told["n2 ".len()..])), "{shown:?}");
        let why = crate::inquiry::SectionReport::new("n2", &|id| survey.testimony(id)).unwrap();
        assert!(why.to_string().contains(&told["n2 ".len()..]), "{why}");
    }
}

#[test]
fn a_parallel_stands_until_one_of_its_switches_is_known_to_be_open() {
    let mut scene = Scene::normal();
    scene.set(T, Position::Closed, [true; 2]);
    assert_eq!(scene.turns_of("Parallel"), ["raised Parallel T"]);
    scene.statuses[BS] = None;
    assert_eq!(scene.turns_of("Parallel"), ["unknown Parallel T"]);
    scene.set(N1, Position::Open, [true; 2]);
    assert_eq!(scene.turns_of("Parallel"), ["ended Parallel T"]);
}

#[test]
fn a_break_in_a_line_is_an_alarm_and_an_outage_beyond_it() {
    let mut scene = Scene::normal();
    scene.set(N1, Position::Closed, [false; 2]);
    scene.set(T, Position::Open, [false, true]);
    let beyond = scene.status(N1);
    (beyond.sides[0].is_contradicted, beyond.reading.sides[0].voltage_failed, beyond.reading.load_amps) =
        (true, true, 0);
    assert_eq!(scene.turns(), ["raised LineOpen n1", "raised Dark n2"]);

    scene.statuses[BN] = None;
    assert_eq!(scene.turns_of("LineOpen"), ["unknown LineOpen n1"]);
    scene.set(N1, Position::Closed, [true; 2]);
    assert_eq!(scene.turns_of("LineOpen"), ["ended LineOpen n1"]);
}

#[test]
fn a_feeder_that_is_not_ready_gives_each_cause_with_its_switches() {
    let mut scene = Scene::normal();
    [BN, N1, T].into_iter().for_each(|switch| scene.status(switch).reading.automation = Automation::Off);
    scene.status(N1).reading.flags_failed = true;
    assert_eq!(scene.turns(), ["raised SensorFailed N1", "raised NotReady BN", "raised NotReady BS"]);
    let causes = [BN, BS].map(|breaker| &*scene.picture.of(Subject::Feeder(breaker))[0].detail);
    assert_eq!(
        causes,
        ["A sensor has failed at N1. Automation is off at every switch.", "Automation is off at T."]
    );
}

#[test]
fn a_low_battery_is_an_alarm_and_so_is_a_block_on_reclosing_that_no_tag_calls_for() {
    let mut scene = Scene::normal();
    [BN, N1].into_iter().for_each(|switch| scene.status(switch).reading.reclosing_blocked = true);
    scene.status(N1).reading.battery_low = true;
    assert_eq!(scene.turns(), ["raised RecloseBlocked BN", "raised BatteryLow N1", "raised NotReady BN"]);
    scene.status(BN).reading.reclose_block = true;
    assert_eq!(scene.turns(), ["ended RecloseBlocked BN"]);
}

#[test]
fn a_watcher_is_not_alarmed_by_a_block_that_outlasts_its_tag_by_a_moment() {
    let mut scene = Scene::normal();
    let mut look = |ms, is_blocked| {
        scene.time = Some(Time(0) + Duration::from_millis(ms));
        scene.status(BN).reading.reclosing_blocked = is_blocked;
        (scene.turns().concat(), scene.picture.take_unsettled())
    };
    for (ms, is_blocked) in [(0, true), (400, false), (5000, true), (7999, true)] {
        assert_eq!(look(ms, is_blocked), (String::new(), Vec::from_iter(is_blocked.then_some(BN))));
    }
    assert_eq!(look(8000, true), ("raised RecloseBlocked BN".into(), vec![]));
    assert_eq!(look(8001, false), ("ended RecloseBlocked BN".into(), vec![]));
}

#[test]
fn a_relay_is_not_called_unfit_because_its_driver_only_reads_it() {
    let mut scene = Scene::normal();
    [BN, N1].into_iter().for_each(|switch| scene.status(switch).reading.unfit_to_close = true);
    scene.status(N1).reading.read_only = true;
    assert_eq!(scene.turns(), ["raised NotReady BN"]);
    assert_eq!(
        scene.picture.of(Subject::Feeder(BN))[0].detail,
        "The driver only reads its relay at N1. The relay is not fit for unattended closing at BN."
    );
}

#[test]
fn an_outage_is_not_said_to_have_no_customers_where_the_grid_does_not_count_them() {
    let mut scene = Scene::normal();
    scene.set(N1, Position::Open, [true, false]);
    scene.set(T, Position::Open, [false, true]);
    scene.turns();
    assert_eq!(FleetReport::new(&scene.grid, &scene.picture).dark.to_string(), "1 section, 600 kW");
    scene.set(BN, Position::Open, [true, false]);
    scene.set(N1, Position::Open, [false; 2]);
    scene.turns();
    let dark = FleetReport::new(&scene.grid, &scene.picture).dark;
    assert_eq!(dark.to_string(), "2 sections, 1500 kW, 90 customers");
}

#[test]
fn a_silent_controller_is_listed_with_what_its_bypass_would_win_back() {
    let mut scene = Scene::normal();
    (scene.statuses[N1], scene.statuses[BS]) = (None, None);
    scene.turns();
    let [switch, breaker] = [N1, BS].map(|it| &scene.picture.of(Subject::Switch(it))[0].detail);
    assert!(
        switch.contains("fault there. If it stays dead, a bypass would win back up to 600 kW"),
        "{switch}"
    );
    assert!(!breaker.contains("bypass"), "{breaker}");
}

#[test]
fn a_hold_of_unknown_cause_may_be_an_overdue_commands() {
    let mut scene = Scene::normal();
    scene.status(T).reading.hold =
        Some(larkspur_mesh::Hold { cause: larkspur_mesh::HoldCause::Other, number: 1 });
    scene.turns();
    assert!(
        scene.picture.of(Subject::Switch(T))[0].detail.contains("a command whose move was seen too late")
    );
}

/// An `open` latches its hold first, and a driver whose disk has stalled moves nothing.
#[test]
fn a_hold_is_not_said_to_keep_a_switch_open_while_it_is_closed() {
    let hold = Some(larkspur_mesh::Hold { cause: larkspur_mesh::HoldCause::Order, number: 1 });
    let mut scene = Scene::normal();
    let mut told = |position, live| {
        scene.set(N1, position, live);
        scene.status(N1).reading.hold = hold;
        scene.turns();
        let conditions = scene.picture.of(Subject::Switch(N1));
        conditions.iter().find(|it| it.kind == Kind::Held).unwrap().detail.clone()
    };
    assert_eq!(
        told(Position::Closed, [true; 2]),
        "It has a hold, but is CLOSED, so it keeps nothing dark. It may open at any time."
    );
    assert_eq!(told(Position::Open, [true, false]), "An operator's order holds it open.");
}

#[test]
fn advice_is_raised_by_the_controllers_word_and_not_by_words_in_a_sentence() {
    let mut scene = Scene::normal();
    scene.set(BN, Position::Open, [true, false]);
    scene.set(N1, Position::Open, [false, true]);
    let detail = "Its controllers would is held open.".to_owned();
    scene.status(BN).sides[1].why_dark =
        Some(larkspur_mesh::Refusal { reason: larkspur_grid::Reason::HeldOpen, detail });
    assert!(scene.turns_of("Advice").is_empty());
    scene.status(BN).sides[1].has_advice = true;
    assert_eq!(scene.turns_of("Advice"), ["raised Advice n1"]);
}

#[test]
fn a_suspect_outlasts_a_tag_a_silence_a_push_and_a_restart() {
    let mut scene = Scene::normal();
    scene.set(N1, Position::Open, [true, false]);
    scene.set(T, Position::Open, [false, true]);
    scene.status(N1).sides[1].suspect = Some(true);
    assert_eq!(scene.turns_of("Suspect"), ["raised Suspect n2"]);
    scene.status(N1).sides[1].tag = Some(Tag::InForce);
    assert!(scene.turns_of("Suspect").is_empty());
    scene.statuses[N1] = None;
    assert_eq!(scene.turns_of("Suspect"), ["unknown Suspect n2"]);
    scene.picture = std::mem::take(&mut scene.picture).carried_to(&scene.grid);
    scene.set(N1, Position::Open, [true, false]);
    scene.status(N1).sides[1].suspect = None;
    assert!(scene.turns_of("Suspect").is_empty());
    scene.status(N1).sides[1].suspect = Some(false);
    assert_eq!(scene.turns_of("Suspect"), ["ended Suspect n2"]);
}

#[test]
fn a_switch_that_has_ignored_a_command_leaves_its_feeder_not_ready() {
    let mut scene = Scene::normal();
    scene.status(N1).move_ignored = true;
    assert_eq!(scene.turns(), ["raised NotReady BN"]);
}

#[test]
fn a_controller_is_behind_if_another_copy_of_the_fleet_made_its_revision() {
    let mut scene = Scene::normal();
    let revisions = serde_json::from_str(
        r#"{"format": 1, "newest": 2, "controllers": {"BN": 2, "N1": 2}, "stamps": {"2": 7}}"#,
    );
    for (switch, revision, stamp) in [(BN, 2, 7), (N1, 2, 8), (T, 3, 9)] {
        (scene.status(switch).revision, scene.status(switch).stamp) = (revision, Some(stamp));
    }
    let survey = Survey { grid: &scene.grid, statuses: scene.statuses.iter().map(Option::as_ref).collect() };
    let revisions = revisions.unwrap();
    // A key's folder may be older than the push of revision 3.
    for (is_key, expected) in [(false, &["N1", "T"][..]), (true, &["N1"])] {
        let mut behind = Vec::new();
        survey.add_upkeep(&revisions, is_key, &mut behind);
        assert_eq!(Vec::from_iter(behind.iter().map(|it| &*it.id)), expected);
    }
}

#[test]
fn a_position_that_is_not_on_disk_is_listed_as_unknown() {
    let mut scene = Scene::normal();
    scene.set(N1, Position::Open, [true; 2]);
    let logged = scene.status(N1).own.take();
    assert_eq!(scene.turns_of("N1"), ["raised Unknown N1"]);
    scene.status(N1).own = logged;
    assert_eq!(scene.turns_of("N1"), ["raised OffNormal N1", "ended Unknown N1"]);
}

#[test]
fn a_switch_whose_position_is_unknown_is_listed_so_and_a_watch_leaves_out_a_brief_move() {
    let mut scene = Scene::normal();
    scene.set(N1, Position::Open, [true; 2]);
    scene.status(N1).reading.behind_ms = 600;
    assert_eq!(scene.turns_of("N1"), ["raised Unknown N1"]);
    scene.status(N1).reading.behind_ms = 100;
    assert_eq!(scene.turns_of("N1"), ["raised OffNormal N1", "ended Unknown N1"]);

    scene.status(T).reading.contacts = Contacts::Travelling;
    scene.time = Some(Time(0));
    assert!(scene.turns_of(" T").is_empty());
    scene.time = Some(Time(1_000_000));
    assert_eq!(scene.turns_of(" T"), ["raised Unknown T"]);
}

impl Scene {
    fn details(&self, kind: Kind) -> Vec<(&str, &str)> {
        self.picture.all().filter(|it| it.kind == kind).map(|it| (&*it.id, &*it.detail)).collect()
    }

    /// BN has opened for this cause, and all beyond it is dark.
    fn with_breaker_open(cause: Cause) -> Self {
        let mut scene = Scene::normal();
        scene.set(BN, Position::Open, [true, false]);
        scene.set(N1, Position::Closed, [false; 2]);
        scene.set(T, Position::Open, [false, true]);
        let (fed, counts) = (Some(Side::B), [0, 1]);
        scene.status(BN).reading.interruption =
            Some(Interruption { cause, fed, counts, after_fault: true, repeated: false });
        scene
    }
}

#[test]
fn a_trip_beside_a_silent_controller_names_each_section_that_may_have_the_fault() {
    for (cause, silent, flag_at_n1, wanted) in [
        (Cause::Protection, N1, None, &["n1", "n2"][..]),
        (Cause::Command, N1, None, &[]),
        (Cause::Protection, BN, None, &["n1"]),
        (Cause::Protection, T, Some(Flag::OutOf), &["n2"]),
        (Cause::Protection, T, None, &[]),
    ] {
        let mut scene = Scene::with_breaker_open(cause);
        scene.status(N1).reading.sides[Side::A].flag = flag_at_n1;
        scene.statuses[silent] = None;
        scene.turns();
        let found = scene.details(Kind::PossibleFault);
        assert_eq!(Vec::from_iter(found.iter().map(|it| it.0)), wanted, "{cause:?} {silent}");
    }
}

#[test]
fn a_possible_fault_ends_once_a_fault_is_located() {
    let mut scene = Scene::with_breaker_open(Cause::Protection);
    let back = scene.statuses[N1].take();
    scene.turns();
    scene.statuses[N1] = back;
    scene.status(N1).sides[Side::A].faulted = true;
    scene.turns();
    assert_eq!(scene.details(Kind::PossibleFault), []);
}

#[test]
fn a_controller_that_a_neighbour_still_hears_is_not_told_as_dead() {
    let mut scene = Scene::normal();
    scene.statuses[N1] = None;
    for (silent, said) in
        [(false, "may be running: BN still heard it"), (true, "does not answer. Its position")]
    {
        let health = LinkHealth { incarnation: Some(Incarnation(1)), silent, ..Default::default() };
        scene.status(BN).neighbours = vec![NeighbourStatus { id: "N1".into(), health }];
        scene.turns();
        assert!(scene.details(Kind::Silent)[0].1.contains(said));
    }
}
