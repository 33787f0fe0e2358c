//! What the dossier in a driver's store keeps. Two keepers run in step here, so that any copy can be kept or held back.

use larkspur_grid::{Grid, Holder, Key, NeighbourIx, Position, Side, Slice};
use larkspur_keeper::{Found, Guards, Keeper, Notes, Warden, relatches_at_start};
use larkspur_mesh::{
    Action, Asked, Automation, Boot, Command, Contacts, Controller, Dossier, Effect, Event, Hold, HoldCause,
    Incarnation, Inputs, Order, OrderId, Outage, Pace, Protocol, Reading, Refusal, Secret, SideReading, Time,
};
use std::collections::BTreeMap;
use std::sync::Arc;

const GRID: &str = r#"{"sources": [{"id": "S"}], "sections": [{"id": "a", "load_kw": 1}, {"id": "b", "load_kw": 1}],
  "switches": [{"id": "B", "ends": ["S", "a"], "kind": "breaker", "normal": "closed", "rating_kw": 9},
    {"id": "W", "ends": ["a", "b"], "kind": "switch", "normal": "closed"}]}"#;

/// By then a controller no longer waits for its neighbours' records.
const NOW: Time = Time(10_000_000);

const COLD: u64 = 2;

/// It latches a tag, and answers once that shows.
#[derive(Default)]
struct Tagger(Option<(OrderId, bool)>);

impl Protocol for Tagger {
    type Signal = ();
    type Detail = ();
    fn start(_: Arc<Slice>, _: Incarnation, _: Time) -> Self {
        Tagger::default()
    }
    fn hear(&mut self, _: NeighbourIx, _: Incarnation, (): ()) {}
    fn order(&mut self, _: Time, id: OrderId, order: Order, _: Asked) {
        self.0 = Some((id, order != Order::HotLine(Side::A, false)));
    }
    fn step(&mut self, inputs: &Inputs<'_, ()>, effects: &mut Vec<Effect>) -> Pace {
        match self.0.take_if(|&mut (_, hang)| Self::has_tag(inputs.reading.sides[Side::A]) == hang) {
            Some((id, _)) => effects.push(Effect::Served(id, Ok(()))),
            None => {
                effects.extend(self.0.map(|(_, hang)| Effect::Command(Command::SetHotLine(Side::A, hang))))
            }
        }
        Pace { wake: Some(inputs.now), ..Pace::default() }
    }
    fn signal(&self, _: NeighbourIx) {}
    fn detail(&self) {}
    fn why_dark(&self, _: Side) -> Option<Refusal> {
        None
    }
    fn has_tag(sensed: SideReading) -> bool {
        sensed.hot_line
    }
    fn suspect_memo(_: Side, _: &Reading, is_firm: bool) -> Option<u64> {
        Some(is_firm.into())
    }
    fn cold_memo(sensed: SideReading, is_witnessed: bool) -> u64 {
        if is_witnessed { sensed.memo } else { COLD }
    }
}

/// The driver's latches, watermark and dossier.
type Store = (Reading, u64, Dossier);

struct Computer {
    controller: Controller<Keeper<Tagger>>,
    warden: Warden,
    notes: Notes,
    life: Incarnation,
    store: Store,
    unsaved: Vec<Command>,
    unsaved_dossier: Option<Dossier>,
    is_saving: bool,
    is_disk_full: bool,
    orders_served: usize,
}

impl Computer {
    fn start(
        switch: usize,
        life: u64,
        (reading, watermark, dossier): Store,
        noted: Option<Guards>,
    ) -> Computer {
        let slice = Arc::new(Grid::from_json(GRID).unwrap().slices().swap_remove(switch));
        let (life, reading) = (Incarnation(life), Reading { commands_taken: 0, ..reading });
        let boot = Boot { era: 0, incarnation: life, watermark, logged: None };
        let mut controller = Controller::start(slice, &[Secret([0; 32])], boot, Time(0));
        let tagged_at = &BTreeMap::new();
        let found = Found {
            reading: &reading,
            dossier: &dossier,
            watermark,
            noted,
            first_tags: &[],
            tagged_at,
            adopted_at: tagged_at,
            joined_at: 0,
        };
        let warden = Warden::start(&mut controller, found);
        let (notes, store) = (Notes::new(noted), (reading, watermark, dossier));
        Computer {
            controller,
            warden,
            notes,
            life,
            store,
            unsaved: Vec::new(),
            unsaved_dossier: None,
            is_saving: true,
            is_disk_full: false,
            orders_served: 0,
        }
    }

    fn disk(&self) -> Option<Guards> {
        self.notes.newest()
    }

    fn poll(&mut self) {
        let ((reading, watermark, dossier), mut actions) = (&mut self.store, Vec::new());
        let polled = self.warden.poll(
            &mut self.controller,
            (NOW, *reading),
            *watermark,
            &mut self.notes,
            &mut actions,
        );
        *watermark = polled.watermark.unwrap_or(*watermark);
        self.unsaved_dossier = polled.dossier.or(self.unsaved_dossier.take());
        if self.is_saving {
            self.warden.hear_saved(*watermark);
            *dossier = self.unsaved_dossier.take().unwrap_or(dossier.clone());
            reading.store.saved_edition = dossier.edition;
        }
        if self.notes.begin_write(NOW).is_some() {
            self.notes.end_write(NOW, !self.is_disk_full);
        }
        for action in actions {
            match action {
                Action::Command(command) => self.unsaved.push(command),
                Action::Event(Event::Served(_, Ok(()))) => self.orders_served += 1,
                Action::Append(token) => self.controller.handle_synced(token),
                _ => {}
            }
        }
        for command in self.unsaved.extract_if(.., |_| self.is_saving) {
            reading.commands_taken += 1;
            if let Command::SetHotLine(side, hang) = command {
                reading.sides[side].hot_line = hang;
            }
        }
    }

    fn hear(&mut self, other: &Computer) {
        self.controller.protocol_mut().hear(0, other.life, other.controller.protocol().signal(0));
    }
}

struct Pair {
    member: Computer,
    tagger: Computer,
}

impl Pair {
    fn new() -> Pair {
        let reading = Reading::resting(Contacts::At(Position::Closed), true);
        let first = ((Reading { automation: Automation::On, ..reading }, 100, Dossier::default()), None);
        Pair::start(1, first.clone(), first)
    }

    fn start(life: u64, member: (Store, Option<Guards>), tagger: (Store, Option<Guards>)) -> Pair {
        let mut pair = Pair {
            member: Computer::start(0, life, member.0, member.1),
            tagger: Computer::start(1, life, tagger.0, tagger.1),
        };
        pair.settle();
        pair
    }

    fn settle(&mut self) {
        for _ in 0..20 {
            self.tagger.poll();
            self.member.hear(&self.tagger);
            self.member.poll();
            self.tagger.hear(&self.member);
        }
    }

    fn order(&mut self, hang: bool) {
        let (id, order) = (OrderId(self.tagger.orders_served as u64), Order::HotLine(Side::A, hang));
        self.tagger.controller.handle_order(NOW, id, order, Asked::at(NOW));
        self.settle();
        assert_eq!(self.has_tag(), hang);
    }

    fn order_as_bo(&mut self, hang: bool) {
        let order = Order::TagOf(Side::A, hang, Holder::Named(Key::of("Bo")));
        self.tagger.controller.handle_order(NOW, OrderId(70 + u64::from(hang)), order, Asked::at(NOW));
        self.settle();
    }

    /// Each holder, and whether its tag is confirmed.
    fn holders(&self) -> Vec<(Holder<Key>, bool)> {
        let holders = &self.tagger.controller.protocol().holders[Side::A];
        holders
            .cards()
            .iter()
            .map(|card| (card.holder, !holders.unconfirmed().contains(&card.holder)))
            .collect()
    }

    fn has_tag(&self) -> bool {
        Tagger::has_tag(self.tagger.store.0.sides[Side::A])
    }
}

#[test]
fn a_tag_is_not_done_until_the_members_store_has_saved_its_deposit() {
    let mut pair = Pair::new();
    pair.member.is_saving = false;
    pair.order(true);
    assert_eq!(pair.tagger.orders_served, 0);
    pair.member.is_saving = true;
    pair.settle();
    assert_eq!(pair.tagger.orders_served, 1);
}

#[test]
fn a_tag_that_a_full_disk_lacks_is_done_once_the_store_has_saved_its_holder() {
    let mut pair = Pair::new();
    pair.order(true);
    (pair.tagger.is_disk_full, pair.tagger.is_saving) = (true, false);
    pair.order_as_bo(true);
    assert_eq!(pair.tagger.orders_served, 1);
    pair.tagger.is_saving = true;
    pair.settle();
    assert_eq!(pair.tagger.orders_served, 2);
}

#[test]
fn an_untag_is_done_once_the_store_has_saved_it_whatever_the_disk_does() {
    for (is_saving, served) in [(true, 3), (false, 2)] {
        let mut pair = Pair::new();
        pair.order(true);
        pair.order_as_bo(true);
        (pair.tagger.is_disk_full, pair.tagger.is_saving) = (true, is_saving);
        pair.order_as_bo(false);
        assert_eq!(pair.tagger.orders_served, served);
    }
}

#[test]
fn an_earlier_tag_on_a_members_old_disk_does_not_hide_the_loss_of_a_later_one() {
    let mut pair = Pair::new();
    pair.order(true);
    let old_disk = pair.member.disk();
    pair.order(false);
    let image = (pair.tagger.store.clone(), pair.tagger.disk());
    assert!(!Pair::start(2, (pair.member.store.clone(), old_disk), image.clone()).has_tag());
    pair.order(true);
    assert!(Pair::start(2, (pair.member.store.clone(), old_disk), image).has_tag());
}

#[test]
fn a_member_that_was_only_down_for_the_lift_takes_nothing_back() {
    let mut pair = Pair::new();
    pair.order(true);
    let member = (pair.member.store.clone(), pair.member.disk());
    pair.order(false);
    assert!(!Pair::start(2, member, (pair.tagger.store.clone(), pair.tagger.disk())).has_tag());
}

#[test]
fn a_lift_outlasts_a_restart_whichever_of_the_members_copies_has_missed_it() {
    let mut pair = Pair::new();
    pair.order(true);
    let (old_store, old_disk) = (pair.member.store.clone(), pair.member.disk());
    pair.order(false);
    let (store, disk) = (pair.member.store.clone(), pair.member.disk());
    for member in [(old_store.clone(), disk), (old_store, None), (store, old_disk)] {
        assert!(!Pair::start(2, member, (pair.tagger.store.clone(), pair.tagger.disk())).has_tag());
    }
}

#[test]
fn the_holders_are_the_stores_whatever_disk_is_found() {
    let mut pair = Pair::new();
    pair.order_as_bo(true);
    let old_disk = pair.tagger.disk();
    pair.order(true);
    pair.order_as_bo(false);
    for disk in [old_disk, None] {
        let restarted = Pair::start(
            2,
            (pair.member.store.clone(), pair.member.disk()),
            (pair.tagger.store.clone(), disk),
        );
        assert_eq!(restarted.holders(), [(Holder::Unnamed, true)]);
    }
}

#[test]
fn no_name_from_an_old_image_is_confirmed_until_its_tag_is_hung_again() {
    let (mut pair, bo) = (Pair::new(), Holder::Named(Key::of("Bo")));
    pair.order_as_bo(true);
    let image = (pair.tagger.store.clone(), pair.tagger.disk());
    pair.order(true);
    pair.order_as_bo(false);
    let mut pair = Pair::start(2, (pair.member.store.clone(), pair.member.disk()), image);
    assert_eq!(pair.holders(), [(bo, false), (Holder::Unknown, true)]);
    pair.order_as_bo(true);
    assert_eq!(pair.holders(), [(bo, true), (Holder::Unknown, true)]);
}

#[test]
fn a_located_fault_outlasts_an_old_store_until_it_is_repaired() {
    let mut pair = Pair::new();
    pair.order(true);
    let slice = Grid::from_json(GRID).unwrap().slices().swap_remove(1);
    let latched = |is_repaired, is_reset| {
        let ((mut reading, watermark, ref dossier), mut noted) =
            (pair.tagger.store.clone(), pair.tagger.disk().unwrap());
        noted.sides[Side::B].is_guarded = true;
        noted.sides[Side::B].outage = Some(Outage { changes: 1, entry: (Key::of("W"), 1), is_repaired });
        (reading.sides[Side::B].live, reading.sides[Side::B].record.is_reset) = (false, is_reset);
        let (reading, noted, tagged_at) = (&reading, Some(noted), &BTreeMap::new());
        let found = Found {
            reading,
            dossier,
            watermark,
            noted,
            first_tags: &[],
            tagged_at,
            adopted_at: tagged_at,
            joined_at: 0,
        };
        Vec::from_iter(relatches_at_start::<Tagger>(&slice, found).into_iter().flat_map(|it| it.commands))
    };
    assert_eq!(latched(false, false), [Command::Remember(Side::B, 1)]);
    assert_eq!([latched(true, false), latched(false, true)], [[]; 2]);
}

#[test]
fn a_section_that_gains_line_as_its_tie_is_bypassed_counts_as_cold() {
    let grid = |is_bypassed: bool| {
        let text = format!(
            r#"{{"sources": [{{"id": "S"}}], "cold_load": {{"after_ms": 1000, "factor": 2, "for_ms": 9000}},
              "sections": [{{"id": "a", "load_kw": 1}}, {{"id": "b", "load_kw": 1}}], "switches": [
                {{"id": "B", "ends": ["S", "a"], "kind": "breaker", "normal": "closed", "rating_kw": 9}},
                {{"id": "C", "ends": ["S", "b"], "kind": "breaker", "normal": "closed", "rating_kw": 9}},
                {{"id": "W", "ends": ["a", "b"], "kind": "switch", "normal": "open", "manual": {is_bypassed}}}]}}"#
        );
        Grid::from_json(&text).unwrap()
    };
    let mut slices = grid(true).slices();
    grid(true).retire(&mut slices, &grid(false).slices());
    let (reading, watermark, dossier) = Pair::new().member.store;
    let is_cold = |tagged_at: &BTreeMap<String, u64>| {
        let found = Found {
            reading: &reading,
            watermark,
            dossier: &dossier,
            noted: None,
            first_tags: &[],
            tagged_at,
            adopted_at: tagged_at,
            joined_at: 0,
        };
        let mut commands =
            relatches_at_start::<Tagger>(&slices[0], found).into_iter().flat_map(|it| it.commands);
        commands.any(|command| command == Command::Remember(Side::B, COLD))
    };
    assert_eq!([is_cold(&[].into()), is_cold(&[("a".into(), 2)].into())], [false, true]);
}

#[test]
fn new_latches_hold_a_switch_that_they_find_open_beside_a_dark_line() {
    let slice = Grid::from_json(GRID).unwrap().slices().swap_remove(1);
    let holds = |automation, is_live| {
        let reading = Reading { automation, ..Reading::resting(Contacts::At(Position::Open), is_live) };
        let store = (reading, 0, Dossier::default());
        let relatches = relatches_at_start::<Tagger>(&slice, found_in(&store, None));
        relatches.iter().any(|it| it.commands == [Command::HoldNewStore])
    };
    assert!(
        holds(Automation::Unset, false) && !holds(Automation::Unset, true) && !holds(Automation::On, false)
    );
}

fn found_in((reading, watermark, dossier): &Store, noted: Option<Guards>) -> Found<'_> {
    let tagged_at = const { &BTreeMap::new() };
    let (watermark, first_tags) = (*watermark, &[]);
    Found { reading, watermark, dossier, noted, first_tags, tagged_at, adopted_at: tagged_at, joined_at: 0 }
}

/// Release 0.7.0 wrote the note and the words, on a bench where Ana and Bo had tagged n2 at N1, which was held open.
#[test]
fn the_holders_lines_and_deposits_of_release_0_7_0_are_taken_up_whole() {
    let grid = Grid::from_json(include_str!("../../../examples/two-feeders.grid.json")).unwrap();
    let start = |id: &str, store: &Store, noted| {
        let slice = Arc::new(grid.slices().swap_remove(grid.switch_index(id).unwrap()));
        assert!(relatches_at_start::<Tagger>(&slice, found_in(store, noted)).is_empty(), "{id}");
        let boot = Boot { era: 0, incarnation: Incarnation(1), watermark: store.1, logged: None };
        let mut controller = Controller::<Keeper<Tagger>>::start(slice, &[Secret([0; 32]); 2], boot, Time(0));
        Warden::start(&mut controller, found_in(store, noted));
        controller
    };
    let words = |lines, slots: &[u64]| {
        Dossier::of_former_words(lines, std::array::from_fn(|at| *slots.get(at).unwrap_or(&0)))
    };
    let free = Reading::resting(Contacts::At(Position::Open), true);
    let mut tagged = Reading { hold: Some(Hold { cause: HoldCause::Order, number: 1 }), ..free };
    tagged.sides[Side::B].hot_line = true;
    let noted = postcard::from_bytes(include_bytes!("note-0.7.0.bin")).ok();
    let holders = |watermark| {
        let n1 = start(
            "N1",
            &(tagged, watermark, words(15609828158900060161, &[53061125597453, 33623041])),
            noted,
        );
        let holders = &n1.protocol().holders[Side::B];
        let names = holders.cards().iter().map(|card| card.writing.name.map(|name| name.as_str().to_owned()));
        (Vec::from_iter(names), holders.unconfirmed().len(), holders.has_been_in_force())
    };
    let [ana, bo] = ["Ana", "Bo"].map(|name| Some(name.to_owned()));
    assert_eq!(holders(1179932), (vec![ana.clone(), bo.clone()], 0, true));
    assert_eq!(holders(2_000_000), (vec![ana, bo, None], 2, false), "that note would have missed a holder");

    let tie = start(
        "T",
        &(free, 65812, words(5840465037187170309, &[197994795539145, 67179553, 90830868626789, 302062603])),
        None,
    );
    let n1s = tie.protocol().kept::<2>().into_iter().flatten().find(|kept| kept.owner == Key::of("N1"));
    let latched = n1s.unwrap().deposit.latched;
    assert!(latched.mechanism.is_held() && latched.tags[Side::B].unwrap().section == Key::of("n2"));
}

#[test]
fn a_breaker_with_no_witness_doubts_its_stops_unless_its_store_is_its_first_or_from_before_stops() {
    let lone = r#"{"sources": [{"id": "S"}], "sections": [{"id": "a", "load_kw": 1}],
      "switches": [{"id": "B", "ends": ["S", "a"], "kind": "breaker", "normal": "closed", "rating_kw": 9}]}"#;
    let slice = Arc::new(Grid::from_json(lone).unwrap().slices().swap_remove(0));
    let doubts_stops = |automation, is_unproved, dossier| {
        let mut reading = Reading { automation, ..Reading::resting(Contacts::At(Position::Closed), true) };
        (reading.store.is_unproved, reading.store.is_uncounted) = (is_unproved, true);
        let (store, mut notes) = ((reading, 100, dossier), Notes::new(None));
        let boot = Boot { era: 0, incarnation: Incarnation(1), watermark: store.1, logged: None };
        let mut controller = Controller::<Keeper<Tagger>>::start(slice.clone(), &[], boot, Time(0));
        let mut warden = Warden::start(&mut controller, found_in(&store, None));
        for _ in 0..5 {
            let _ = warden.poll(&mut controller, (NOW, reading), store.1, &mut notes, &mut Vec::new());
        }
        controller.protocol().stops.blockers() == [Holder::Unknown]
    };
    assert!(doubts_stops(Automation::Unset, true, Dossier::default()));
    assert!(doubts_stops(Automation::On, true, Dossier::default()));
    assert!(!doubts_stops(Automation::Unset, false, Dossier::default()), "a first start");
    assert!(!doubts_stops(Automation::On, true, Dossier::of_former_words(0, [0; 16])), "an upgrade");
}
