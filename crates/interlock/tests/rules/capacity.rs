use crate::bench::*;
use larkspur_grid::Side::{A, B};
use larkspur_grid::{GridFile, Kind, Position, Section, Switch};
use larkspur_interlock::Authority::Automatic;
use larkspur_interlock::{Need, Request, Terms};

fn transfers(change: impl Fn(&mut GridFile)) -> bool {
    let mut file = line();
    change(&mut file);
    let mut bench = Bench::new(file);
    bench.ask(A1, Request::Open);
    bench.pass_key(A1, B, A2);
    bench.ask(A2, Request::Turn);
    bench.pass_key(A2, B, T);
    bench.books_and_closes(T, A, Automatic)
}

#[test]
fn nothing_is_fed_backwards_through_a_regulator() {
    assert!(transfers(|_| ()));
    assert!(!transfers(|file| file.switches[A2].one_way = true));
}

#[test]
fn a_tap_that_is_fed_backwards_counts_against_the_voltage() {
    let tap =
        |ratio| move |file: &mut GridFile| (file.switches[A2].ratio, file.min_voltage_pu) = (ratio, 0.95);
    assert!(transfers(tap(1.04)));
    assert!(!transfers(tap(1.06)));
}

#[test]
fn an_allowance_for_less_than_the_island_closes_nothing() {
    let mut bench = ready_to_transfer(line());
    bench.ask(T, Request::Book(A, Need::of_watts(99_000), Terms::Whole));
    assert!(bench.locks[T].booking().unwrap().allowed().is_some());
    assert!(!bench.closes(T, A, Automatic));
    assert!(bench.books_and_closes(T, A, Automatic));
}

#[test]
fn a_switch_that_opens_keeps_its_allowance_unless_a_capacitor_may_be_missing() {
    for (load_kvar, keeps) in [(0.0, true), (-50.0, false)] {
        let mut file = line();
        file.sections[2].load_kvar = load_kvar;
        let mut bench = Bench::new(file);
        bench.ask(A1, Request::Open);
        assert_eq!(bench.closes(A1, B, Automatic), keeps);
    }
}

#[test]
fn a_grant_stays_booked_while_it_is_on_its_way() {
    let mut bench = ready_to_transfer(line());
    bench.cut.push([BB, T]);
    assert!(!bench.book(T, A, Terms::Whole));
    assert_eq!(bench.booked_kw(BB, A), 200);
    bench.ask(T, Request::HotLine(B, true));
    assert_eq!(bench.booked_kw(BB, A), 200);
}

fn with_a_stalled_census() -> Bench {
    let mut bench = Bench::new(line());
    bench.frozen.push(A2);
    bench.restart(A1);
    bench.restart(BA);
    bench.settle();
    bench.ask(BA, Request::Presume);
    bench.ask(A1, Request::Presume);
    bench
}

#[test]
fn a_switch_that_cannot_take_its_census_answers_with_all_that_could_lie_beyond() {
    assert!(with_a_stalled_census().booked_kw(BA, B) >= 300);
}

#[test]
fn a_source_grants_nothing_while_one_of_its_breakers_is_unsure() {
    let mut file = line();
    file.sources[1].capacity_kw = Some(250.0);
    file.sections.extend(["c1", "c2"].map(|id| Section::new(id, 50.0)));
    let breaker = Switch::new("BC", ["South", "c1"], Kind::Breaker, Position::Closed);
    file.switches.push(Switch { rating_kw: Some(1000.0), ..breaker });
    file.switches.push(Switch::new("C1", ["c1", "c2"], Kind::Switch, Position::Closed));
    let mut bench = ready_to_transfer(file);
    bench.frozen.push(BB + 2);
    bench.restart(BB);
    bench.restart(BB + 1);
    bench.settle();
    bench.pass_key(BB + 1, A, BB);
    assert!(!bench.books_and_closes(T, A, Automatic));
}

#[test]
fn a_grant_to_one_incarnation_is_none_to_the_next() {
    let mut bench = ready_to_transfer(line());
    let ask = Request::Book(A, bench.locks[T].draw(A, &bench.reading(T)).unwrap(), Terms::Whole);
    bench.step(T, &[ask]);
    bench.tell(T, BB);
    bench.restart(T);
    bench.step(T, &[ask]);
    bench.tell(BB, T);
    assert_eq!(bench.locks[T].booking().unwrap().allowed(), None);
}

#[test]
fn a_switch_that_opens_keeps_no_allowance_for_a_worst_case() {
    let mut bench = with_a_stalled_census();
    bench.ask(BA, Request::Open);
    assert!(bench.locks[BA].booking().is_none());
}

#[test]
fn no_breaker_closes_onto_a_dead_bus() {
    for is_on in [true, false] {
        let mut bench = Bench::new(line());
        bench.ask(BA, Request::Open);
        bench.plant(|circuit, grid, reach| circuit.set_supplied(grid, 0, is_on, reach));
        assert_eq!(bench.books_and_closes(BA, B, Automatic), is_on);
    }
}

#[test]
fn load_in_its_normal_place_counts_against_ratings_too() {
    let mut file = line();
    file.switches[A1].rating_kw = Some(1000.0);
    let mut bench = Bench::new(file);
    bench.ask(A2, Request::Open);
    bench.ask(A2, Request::Unbook);
    bench.ask(A2, Request::Book(B, Need::of_watts(1_000_000), Terms::Whole));
    assert_eq!(bench.locks[A2].booking().unwrap().allowed(), None);
    assert!(bench.books_and_closes(A2, B, Automatic));
}

#[test]
fn an_ask_that_fits_within_a_worst_case_still_goes_above() {
    let mut file = line();
    file.sections.push(Section::new("spur", 0.0));
    file.switches.push(Switch::new("S", ["a2", "spur"], Kind::Switch, Position::Closed));
    let (mut bench, spur) = (Bench::new(file), BB + 1);
    bench.ask(spur, Request::Open);
    bench.ask(spur, Request::Unbook);
    bench.frozen.push(T);
    bench.restart(A2);
    bench.restart(A1);
    bench.settle();
    bench.ask(A1, Request::Presume);
    bench.ask(A2, Request::Presume);
    bench.cut.push([A1, BA]);
    assert!(!bench.book(spur, B, Terms::Whole));
}
