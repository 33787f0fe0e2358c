use crate::bench::*;
use larkspur_grid::Side::{A, B};
use larkspur_grid::{GridFile, Kind, Position, Section, Switch};
use larkspur_interlock::Authority::Automatic;
use larkspur_interlock::{Need, Request, Terms};
use larkspur_lab::Sensor;
use larkspur_switchgear::Command;

/// BB has opened and A2 is frozen, so T has asked in vain to feed b1.
pub fn stalled(file: GridFile) -> Bench {
    let mut bench = Bench::new(file);
    bench.ask(BB, Request::Open);
    bench.pass_key(BB, A, T);
    bench.frozen.push(A2);
    assert!(!bench.book(T, B, Terms::Whole));
    bench
}

/// A1 hears T, and T hears the answer if there is one.
pub fn go_round(bench: &mut Bench) {
    bench.ask(T, Request::Borrow(A));
    let Some(borrowing) = bench.locks[T].borrowing(A) else { return };
    (0..2).for_each(|_| bench.ask(A1, Request::Lend(B, borrowing)));
    bench.locks[A1].lending(B, &borrowing).into_iter().for_each(|it| bench.ask(T, Request::HearLoan(A, it)));
}

fn closed_on_loan() -> Bench {
    let mut bench = stalled(line());
    go_round(&mut bench);
    bench.ask(T, Request::Close(B, Automatic));
    assert!(bench.reading(T).sides[B].live);
    bench
}

#[test]
fn a_loan_is_counted_once_when_the_silent_switch_has_woken() {
    let mut bench = closed_on_loan();
    assert_eq!(bench.booked_kw(BA, B), 400);
    bench.frozen.clear();
    bench.settle();
    assert_eq!((bench.booked_kw(BA, B), bench.booked_kw(A2, B)), (400, 200));
}

#[test]
fn a_loan_stays_booked_while_the_woken_switch_cannot_hear_the_borrower() {
    let mut bench = closed_on_loan();
    (bench.frozen, bench.cut) = (vec![], vec![[T, A2]]);
    bench.settle();
    assert_eq!(bench.booked_kw(BA, B), 400);
}

#[test]
fn a_loan_stays_booked_when_the_lender_restarts() {
    let mut bench = closed_on_loan();
    (bench.frozen, bench.cut) = (vec![], vec![[T, A2]]);
    bench.restart(A1);
    bench.settle();
    assert!(bench.booked_kw(BA, B) >= 400);
}

/// T can't take its census, so it can't say what it draws.
fn restarted_on_loan() -> Bench {
    let mut bench = closed_on_loan();
    bench.frozen = vec![BB];
    bench.restart(T);
    bench.settle();
    bench
}

#[test]
fn a_loan_stays_booked_when_the_borrower_restarts() {
    let mut bench = restarted_on_loan();
    assert!(bench.booked_kw(BA, B) >= 400);
    bench.frozen.clear();
    bench.settle();
    assert_eq!(bench.booked_kw(BA, B), 400);
}

#[test]
fn nothing_feeds_a_restarted_borrower_until_its_draw_is_known() {
    let mut bench = restarted_on_loan();
    bench.ask(A2, Request::Open);
    assert!(!bench.books_and_closes(A2, B, Automatic));
    bench.frozen.clear();
    bench.settle();
    assert!(bench.books_and_closes(A2, B, Automatic));
}

#[test]
fn the_repayment_of_a_void_petition_strikes_off_no_later_loan() {
    let mut bench = stalled(line());
    (bench.frozen, bench.cut) = (vec![], vec![[T, A2]]);
    bench.settle();
    (0..2).for_each(|_| go_round(&mut bench));
    bench.ask(T, Request::Close(B, Automatic));
    go_round(&mut bench);
    assert_eq!(bench.booked_kw(BA, B), if bench.reading(T).sides[B].live { 400 } else { 300 });
}

#[test]
fn the_unused_part_of_a_loan_is_repaid_once_the_borrower_has_given_it_up() {
    let mut bench = stalled(line());
    let draw = bench.locks[T].draw(B, &bench.reading(T)).unwrap();
    bench.ask(T, Request::Book(B, draw.plus(Need::of_watts(400_000)), Terms::Whole));
    (0..2).for_each(|_| go_round(&mut bench));
    assert_eq!(bench.booked_kw(BA, B), 800);
    bench.ask(T, Request::Close(B, Automatic));
    bench.ask(T, Request::Unbook);
    go_round(&mut bench);
    assert!(bench.reading(T).sides[B].live);
    assert_eq!(bench.booked_kw(BA, B), 400);
}

#[test]
fn a_loan_respects_the_silent_switchs_rating() {
    for (rating_kw, fits) in [(199.0, false), (200.0, true)] {
        let mut file = line();
        file.switches[A2].rating_kw = Some(rating_kw);
        let mut bench = stalled(file);
        go_round(&mut bench);
        assert_eq!(bench.closes(T, B, Automatic), fits);
    }
}

#[test]
fn a_switch_that_wakes_does_not_locate_a_fault_beyond_the_borrower() {
    let mut bench = closed_on_loan();
    bench.fault("b1");
    (bench.frozen, bench.cut) = (vec![], vec![[T, A2]]);
    bench.settle();
    bench.ask(T, Request::Open);
    go_round(&mut bench);
    assert!(bench.has_located(T, B) && !bench.has_located(A2, B));
}

#[test]
fn a_switch_that_wakes_with_no_sensor_on_its_supply_does_not_locate_a_fault_beyond_the_borrower() {
    let mut bench = closed_on_loan();
    bench.fault("b1");
    bench.plant(|circuit, grid, reach| circuit.pull_handle(grid, A2, reach));
    bench.plant(|circuit, _, reach| circuit.set_voltage_sensor(A2, A, Sensor::Failed { known: true }, reach));
    (bench.frozen, bench.cut) = (vec![], vec![[T, A2], [A1, A2]]);
    bench.settle();
    assert!(bench.has_located(T, B) && !bench.has_located(A2, B));
}

#[test]
fn a_borrower_that_reads_its_opening_with_the_outage_stays_in_debt() {
    let mut bench = closed_on_loan();
    bench.fault("b1");
    bench.plant(|circuit, grid, reach| circuit.open_otherwise(grid, T, reach));
    bench.settle();
    go_round(&mut bench);
    (bench.frozen, bench.cut) = (vec![], vec![[T, A2]]);
    bench.settle();
    assert!(bench.has_located(T, B) && !bench.has_located(A2, B));
}

const LATERAL: usize = BB + 1;

fn with_a_lateral(from: &str) -> GridFile {
    let mut file = line();
    file.sections.push(Section::new("x", 0.0));
    file.switches.push(Switch::new("X", [from, "x"], Kind::Switch, Position::Closed));
    file
}

fn petitions(bench: &Bench) -> bool {
    bench.locks[T].borrowing(A).is_some_and(|borrowing| borrowing.petition.is_some())
}

#[test]
fn a_petition_waits_until_whoever_may_get_the_key_has_heard_it() {
    let mut bench = stalled(with_a_lateral("a3"));
    bench.frozen.push(LATERAL);
    bench.ask(T, Request::Borrow(A));
    assert!(!petitions(&bench));
    bench.frozen.pop();
    bench.settle();
    assert!(petitions(&bench));
}

#[test]
fn neither_party_acts_before_its_switchgear_has_latched_the_loan() {
    let mut bench = stalled(line());
    bench.step(T, &[Request::Borrow(A)]);
    assert!(!petitions(&bench));
    bench.settle();
    let borrowing = bench.locks[T].borrowing(A).unwrap();
    bench.step(A1, &[Request::Lend(B, borrowing)]);
    bench.settle();
    assert_eq!(bench.locks[A1].lending(B, &borrowing), None);
    bench.ask(A1, Request::Lend(B, borrowing));
    assert!(bench.locks[A1].lending(B, &borrowing).is_some());
}

#[test]
fn a_petition_is_void_once_the_silent_switch_begins_its_audit() {
    let mut bench = stalled(line());
    go_round_without_an_answer(&mut bench);
    assert!(petitions(&bench));
    (bench.frozen, bench.cut) = (vec![], vec![[T, A2]]);
    bench.settle();
    assert!(!petitions(&bench));
}

fn go_round_without_an_answer(bench: &mut Bench) {
    bench.ask(T, Request::Borrow(A));
    bench.ask(A1, Request::Lend(B, bench.locks[T].borrowing(A).unwrap()));
}

#[test]
fn a_switch_under_audit_is_granted_nothing() {
    let mut bench = closed_on_loan();
    (bench.frozen, bench.cut) = (vec![], vec![[T, A2]]);
    bench.settle();
    let has_allowance = |bench: &Bench| bench.locks[A2].booking().unwrap().allowed().is_some();
    bench.ask(A2, Request::Book(B, Need::of_watts(300_000), Terms::Whole));
    assert!(!has_allowance(&bench));
    bench.cut.clear();
    bench.settle();
    assert!(has_allowance(&bench));
}

#[test]
fn a_loan_stands_until_the_ledger_above_has_booked_the_audit() {
    let mut bench = stalled(with_a_lateral("a2"));
    go_round(&mut bench);
    bench.ask(T, Request::Close(B, Automatic));
    bench.ask(A1, Request::Open);
    bench.pass_key(A1, B, LATERAL);
    (bench.frozen, bench.cut) = (vec![], vec![[A2, LATERAL]]);
    bench.settle();
    assert_eq!(bench.booked_kw(LATERAL, A), 300);
}

#[test]
fn a_repair_at_a_switch_that_wakes_does_not_free_a_fault_beyond_the_borrower() {
    // No repair counts in the first second of an outage.
    for ms in [0, 1000, 3000] {
        let mut bench = closed_on_loan();
        bench.fault("b1");
        (bench.frozen, bench.cut) = (vec![], vec![[T, A2]]);
        bench.idle(ms);
        bench.ask(A2, Request::Repaired(B));
        assert!(!bench.books_and_closes(BA, B, Automatic), "{ms}");
    }
}

#[test]
fn a_switch_under_audit_borrows_nothing() {
    let mut bench = closed_on_loan();
    (bench.frozen, bench.cut) = (vec![], vec![[T, A2]]);
    bench.settle();
    bench.ask(A2, Request::Book(B, Need::of_watts(300_000), Terms::Whole));
    bench.ask(A2, Request::Borrow(A));
    assert_eq!(bench.locks[A2].borrowing(A), None);
}

#[test]
fn a_loan_is_struck_off_though_the_section_has_gained_a_member_since() {
    let lent = closed_on_loan().reading(A1).sides[B].memo;
    // What 0.4.0 stored for each place among the members.
    let by_place = [1, 2, 3].map(|place: u64| place << 56);
    for (memo, name) in
        by_place.into_iter().chain([lent]).flat_map(|it| ["X", "Y", "Z"].map(|name| (it, name)))
    {
        let mut file = with_a_lateral("a2");
        file.switches[LATERAL].id = name.into();
        let mut bench = Bench::new(file);
        bench.plant(|circuit, _, reach| circuit.command(A1, Command::Remember(B, memo), reach));
        (bench.frozen, bench.cut) = (vec![], vec![[T, A2]]);
        bench.restart(A1);
        bench.settle();
        let awaits_audit = |bench: &Bench| bench.locks[A1].sections()[B].members.own().stake.audit.is_some();
        assert!(awaits_audit(&bench), "{memo:#x} {name}: the loan is forgotten");
        bench.cut.clear();
        bench.settle();
        assert!(!awaits_audit(&bench), "{memo:#x} {name}");
    }
}

fn set_faulted(bench: &mut Bench, section: &str, is_faulted: bool) {
    bench.plant(|circuit, grid, reach| {
        circuit.set_faulted(grid, grid.section_index(section).unwrap(), is_faulted, reach)
    });
}

#[test]
fn a_switch_that_carries_fault_current_lends_nothing() {
    let mut bench = stalled(line());
    set_faulted(&mut bench, "a3", true);
    go_round(&mut bench);
    assert!(!bench.closes(T, B, Automatic));
    set_faulted(&mut bench, "a3", false);
    bench.idle(1000);
    go_round(&mut bench);
    assert!(bench.closes(T, B, Automatic));
}

#[test]
fn no_loan_feeds_a_close_from_a_section_whose_verdict_the_silent_switch_has_yet_to_take_back() {
    let mut bench = Bench::new(line());
    bench.ask(BB, Request::Open);
    bench.pass_key(BB, A, T);
    set_faulted(&mut bench, "a3", true);
    bench.plant(|circuit, grid, reach| circuit.set_supplied(grid, 0, false, reach));
    bench.idle(1000);
    assert!(bench.has_located(A2, B));
    bench.frozen.push(A2);
    set_faulted(&mut bench, "a3", false);
    bench.plant(|circuit, grid, reach| circuit.set_supplied(grid, 0, true, reach));
    bench.idle(1000);
    bench.book(T, B, Terms::Whole);
    go_round(&mut bench);
    assert!(!bench.closes(T, B, Automatic));
    bench.frozen.clear();
    bench.idle(1000);
    assert!(bench.books_and_closes(T, B, Automatic));
}
