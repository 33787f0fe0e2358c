//! Rules that the model's random walks also reach. Here each has a test that no seed decides.

use crate::bench::*;
use larkspur_grid::Side::{A, B};
use larkspur_grid::{GridFile, Phases, Position};
use larkspur_interlock::Authority::{Automatic, Operator};
use larkspur_interlock::{Need, Request, Terms};

fn transfers(change: impl Fn(&mut GridFile)) -> bool {
    let mut file = line();
    change(&mut file);
    ready_to_transfer(file).books_and_closes(T, A, Automatic)
}

#[test]
fn only_an_operator_closes_a_held_switch() {
    let mut bench = Bench::new(line());
    bench.ask(A2, Request::Open);
    bench.ask(A2, Request::Hold);
    assert!(!bench.books_and_closes(A2, B, Automatic));
    assert!(bench.closes(A2, B, Operator));

    let mut bench = ready_to_transfer(line());
    bench.ask(T, Request::Hold);
    assert!(!bench.books_and_closes(T, A, Automatic));
    assert!(bench.closes(T, A, Operator));
}

#[test]
fn nothing_closes_on_the_boundary_of_a_tagged_section() {
    for (side, is_tagged) in [(A, true), (B, true), (B, false)] {
        let mut bench = ready_to_transfer(line());
        assert!(bench.book(T, A, Terms::Whole));
        bench.ask(T, Request::HotLine(side, is_tagged));
        assert_eq!(bench.closes(T, A, Operator), !is_tagged);
    }
}

#[test]
fn a_tag_is_not_in_force_while_a_switch_on_its_boundary_is_closing() {
    let mut bench = ready_to_transfer(line());
    assert!(bench.books_and_closes(T, A, Automatic));
    bench.ask(A2, Request::HotLine(B, true));
    assert!(!bench.locks[A2].is_tag_in_force(B));
    bench.ask(T, Request::Unbook);
    assert!(bench.locks[A2].is_tag_in_force(B));
}

#[test]
fn a_switch_does_not_open_under_fault_current() {
    for is_faulted in [true, false] {
        let mut bench = Bench::new(line());
        bench.plant(|circuit, grid, reach| circuit.set_faulted(grid, 2, is_faulted, reach));
        bench.ask(A1, Request::Open);
        assert_eq!(bench.circuit.position(A1) == Position::Closed, is_faulted);
    }
}

#[test]
fn a_verdict_waits_for_a_close_that_is_on_its_way() {
    let mut bench = Bench::new(line());
    bench.ask(BB, Request::Open);
    bench.pass_key(BB, A, T);
    assert!(bench.books_and_closes(T, B, Automatic));
    bench.fault("a3");
    // They talk, and T's command has yet to reach its mechanism.
    for _ in 0..10 {
        bench.wait(30);
        for [one, other] in [[BA, A1], [A1, A2], [A2, T]] {
            bench.tell(one, other);
            bench.tell(other, one);
        }
    }
    // No driver has saved anything either, so the lack of an announcement would show nothing.
    assert!(matches!(bench.locks[A2].sections()[B].verdict, larkspur_interlock::Verdict::Awaiting(_)));
    // T's sensor may have died as it set off, so its report is given time to change.
    bench.idle(700);
    assert!(bench.has_located(A2, B) || bench.has_located(T, A));
}

#[test]
fn a_switch_feeds_only_the_phases_that_it_has() {
    assert!(transfers(|_| ()));
    assert!(!transfers(|file| file.switches[T].phases = Phases(0b001)));
}

#[test]
fn the_losses_must_fit_too() {
    let with_rating = |kw| {
        move |file: &mut GridFile| {
            (file.switches[T].r_ohm, file.switches[BB].rating_kw) = (10.0, Some(kw));
        }
    };
    assert!(transfers(with_rating(220.0)));
    assert!(!transfers(with_rating(200.1)));
}

#[test]
fn a_member_that_is_granted_a_part_does_not_close_on_the_whole() {
    let mut file = line();
    file.switches[BB].rating_kw = Some(150.0);
    let mut bench = ready_to_transfer(file);
    assert!(!bench.book(T, A, Terms::Part(10_000)));
    assert_eq!(bench.locks[T].booking().unwrap().allowed().map(|it| it.watts), Some(50_000));
    assert!(!bench.closes(T, A, Automatic));
}

#[test]
fn a_holder_passes_on_no_more_than_it_was_granted() {
    let mut bench = Bench::new(line());
    bench.frozen.push(BA);
    let small = Need::of_watts(40_000);
    bench.ask(T, Request::Book(B, small, Terms::Whole));
    bench.cut.push([A2, A1]);
    let mut exporting = small;
    exporting.export_watts = 900_000;
    bench.ask(T, Request::Book(B, exporting, Terms::Whole));
    bench.frozen.clear();
    bench.settle();
    assert_eq!(bench.locks[T].booking().unwrap().allowed(), None);
}

/// Both feeders are dark, and T has the key of b1.
fn in_the_dark(file: GridFile) -> Bench {
    let mut bench = Bench::new(file);
    bench.ask(BA, Request::Open);
    bench.ask(BB, Request::Open);
    bench.pass_key(BB, A, T);
    bench
}

#[test]
fn no_join_that_would_overload_a_switch_is_granted_below_a_close() {
    for (rating_kw, fits) in [(200.0, true), (150.0, false)] {
        let mut file = line();
        file.switches[A2].rating_kw = Some(rating_kw);
        let mut bench = in_the_dark(file);
        // The breaker has room for the join, and is already closing.
        bench.ask(BA, Request::Book(B, Need::of_watts(900_000), Terms::Whole));
        assert!(bench.closes(BA, B, Operator));
        assert_eq!(bench.book(T, B, Terms::InTheDark), fits);
    }
}

#[test]
fn a_closed_switch_grants_no_join_without_asking_the_breaker_above_it() {
    for is_heard in [true, false] {
        let mut bench = in_the_dark(line());
        bench.frozen.extend((!is_heard).then_some(BA));
        assert_eq!(bench.book(T, B, Terms::InTheDark), is_heard);
    }
}

/// A2 has opened and handed the key of a3 over, and T has not heard that.
fn with_a_key_in_flight() -> Bench {
    let mut bench = Bench::new(line());
    bench.ask(A2, Request::Open);
    bench.cut = vec![[A2, T], [T, A2]];
    bench.pass_key(A2, B, T);
    bench
}

fn keys_of_a3(bench: &Bench) -> [bool; 2] {
    [(A2, B), (T, A)].map(|(by, side)| bench.locks[by].sections()[side].has_free_key())
}

#[test]
fn a_handover_that_is_heard_again_gives_no_second_key() {
    let mut bench = with_a_key_in_flight();
    bench.tell(A2, T);
    assert_eq!(keys_of_a3(&bench), [false, true]);
    bench.pass_key(T, A, A2);
    bench.tell(A2, T);
    assert_eq!(keys_of_a3(&bench), [false, false]);
}

#[test]
fn a_key_that_was_in_flight_before_a_restart_is_void() {
    let mut bench = with_a_key_in_flight();
    bench.restart(T);
    bench.tell(A2, T);
    assert_eq!(keys_of_a3(&bench), [false, false]);
    bench.cut.clear();
    bench.settle();
    assert_eq!(keys_of_a3(&bench).into_iter().filter(|&has| has).count(), 1);
}
