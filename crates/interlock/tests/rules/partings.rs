use crate::bench::*;
use larkspur_grid::Side::{A, B};
use larkspur_grid::{Kind, Position, Switch};
use larkspur_interlock::Authority::Operator;
use larkspur_interlock::{Request, Stance, Terms};

/// Whether it commands the open, once the members have had their say.
fn opens(bench: &mut Bench, by: usize) -> bool {
    bench.step(by, &[Request::Open]);
    bench.settle();
    bench.step(by, &[Request::Open]);
    bench.locks[by].stance() == Stance::Opening
}

fn land(bench: &mut Bench, by: usize) {
    bench.settle();
    bench.plant(|circuit, grid, reach| circuit.land(grid, by, reach));
    bench.settle();
}

#[test]
fn an_open_waits_until_a_close_above_or_below_has_had_time_to_trip() {
    for (closer, opener) in [(BA, A2), (A2, A1)] {
        let mut bench = Bench::new(line());
        bench.ask(closer, Request::Open);
        bench.idle(1000);
        assert!(bench.books_and_closes(closer, B, Operator));
        assert!(!opens(&mut bench, opener));
        land(&mut bench, closer);
        assert!(!opens(&mut bench, opener));
        bench.idle(160);
        assert!(opens(&mut bench, opener));
    }
}

#[test]
fn an_open_waits_for_the_trip_of_a_close_whose_controller_has_restarted() {
    let mut bench = Bench::new(line());
    bench.ask(A2, Request::Open);
    bench.idle(1000);
    assert!(bench.books_and_closes(A2, B, Operator));
    bench.take_commands_up_to_a_move(A2);
    bench.frozen.push(T);
    bench.restart(A2);
    assert!(!opens(&mut bench, A1));
    land(&mut bench, A2);
    assert!(!opens(&mut bench, A1));
    bench.idle(160);
    assert!(opens(&mut bench, A1));
}

#[test]
fn a_close_waits_until_an_open_above_or_below_has_landed() {
    for (closer, opener) in [(BA, A2), (A2, A1)] {
        let mut bench = Bench::new(line());
        bench.ask(closer, Request::Open);
        bench.idle(1000);
        assert!(bench.book(closer, B, Terms::Whole));
        assert!(opens(&mut bench, opener));
        bench.settle();
        assert!(!bench.closes(closer, B, Operator));
        land(&mut bench, opener);
        assert!(!bench.locks[closer].is_held_back(B));
    }
}

#[test]
fn an_operators_open_waits_for_no_close() {
    let mut bench = Bench::new(line());
    bench.ask(A2, Request::Open);
    assert!(bench.books_and_closes(A2, B, Operator));
    bench.ask(A1, Request::Hold);
    assert!(opens(&mut bench, A1));
}

#[test]
fn a_key_brings_a_notice_that_its_next_holder_has_yet_to_hear() {
    const U: usize = BB + 1;
    let mut file = line();
    file.switches.push(Switch::new("U", ["b1", "a1"], Kind::Switch, Position::Open));
    let mut bench = Bench::new(file);
    bench.ask(BA, Request::Open);
    let need = bench.locks[BA].draw(B, &bench.reading(BA)).unwrap();
    bench.ask(U, Request::Book(B, bench.locks[U].site().carry(B, need), Terms::Whole));
    bench.step(A1, &[Request::GiveNotice(A, true)]);
    bench.tell(A1, BA);
    let heir =
        bench.locks[BA].sections()[B].members.iter().position(|it| it.name == bench.locks[U].site().name);
    bench.step(BA, &[Request::PassKey(B, heir.unwrap())]);
    bench.tell(BA, U);
    assert!(!bench.closes(U, B, Operator));
    bench.ask(A1, Request::GiveNotice(A, false));
    assert!(bench.closes(U, B, Operator));
}

/// A1 sets off with no wait, and all that it says from then on is late in reaching BA.
#[test]
fn a_close_on_word_of_a_repair_waits_for_an_isolation_that_it_has_not_heard_begin() {
    let mut bench = Bench::new(line());
    bench.fault("a1");
    bench.idle(400);
    bench.delayed.push([A1, BA]);
    bench.step(A1, &[Request::Open]);
    assert_eq!(bench.locks[A1].stance(), Stance::Opening);
    bench.idle(600);
    bench.ask(BA, Request::Repaired(B));
    assert!(!bench.books_and_closes(BA, B, Operator));
    bench.delayed.clear();
    land(&mut bench, A1);
    assert!(bench.books_and_closes(BA, B, Operator));
}
