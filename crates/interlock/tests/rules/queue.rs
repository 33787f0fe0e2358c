use crate::bench::*;
use larkspur_grid::Side::{A, B};
use larkspur_grid::{Kind, Position, Switch};
use larkspur_interlock::{Need, Request, Terms};

/// The close waits at BA for room that is only booked. The plan doesn't fit beside it at A1, so BA never hears of the plan.
#[test]
fn a_close_gives_up_its_place_for_a_plan_that_waits_further_down() {
    let mut file = line();
    (file.switches[BA].rating_kw, file.switches[A1].rating_kw) = (Some(450.0), Some(320.0));
    let ties = [("Idle", "a1"), ("Ordered", "a2")];
    file.switches.extend(ties.map(|(id, from)| Switch::new(id, [from, "b1"], Kind::Switch, Position::Open)));
    let (mut bench, idle, ordered) = (Bench::new(file), BB + 1, BB + 2);
    let allowed = |bench: &Bench, by: usize| bench.locks[by].booking().unwrap().allowed().map(|it| it.watts);

    bench.ask(idle, Request::Book(B, Need::of_watts(100_000), Terms::Whole));
    bench.ask(ordered, Request::Book(B, Need::of_watts(100_000), Terms::InTurn));
    assert!(bench.locks[ordered].booking().unwrap().ask.is_some());
    bench.ask(T, Request::Book(B, Need::of_watts(40_000), Terms::Part(40_000)));
    assert_eq!([allowed(&bench, T), allowed(&bench, ordered)], [Some(40_000), None]);
}

/// A controller that has nothing queued may not step again for seconds.
#[test]
fn a_holder_stops_relaying_an_ask_in_the_step_in_which_it_hears_it_withdrawn() {
    let mut bench = Bench::new(line());
    bench.frozen.push(BA);
    bench.ask(T, Request::Book(B, Need::of_watts(40_000), Terms::InTurn));
    let relayed = |bench: &Bench| bench.locks[A1].sections()[A].members.own().asks.len();
    assert_eq!(relayed(&bench), 1);

    bench.step(T, &[Request::Unbook]);
    bench.tell(T, A2);
    bench.tell(A2, A1);
    assert_eq!(relayed(&bench), 0);
}
