use crate::bench::*;
use larkspur_grid::Kind;
use larkspur_grid::Side::{A, B};
use larkspur_interlock::{LockedOut, LockoutQuestion, Request};

/// A1 is frozen, and BA has tripped for a3 with a reclose to come.
fn tripped(a1_reclose_ms: &[f64]) -> Bench {
    let mut file = line();
    file.switches[BA].reclose_ms = vec![9000.0];
    if !a1_reclose_ms.is_empty() {
        (file.switches[A1].kind, file.switches[A1].reclose_ms) = (Kind::Recloser, a1_reclose_ms.into());
    }
    let mut bench = Bench::new(file);
    bench.frozen = vec![A1];
    bench.fault("a3");
    bench.idle(1000);
    bench
}

fn fail_a_shot(bench: &mut Bench) {
    bench.plant_for(0, |circuit, grid, reach| circuit.reclose(grid, BA, reach));
    bench.fault("a3");
    bench.idle(1000);
}

fn question(bench: &Bench) -> Option<LockoutQuestion> {
    LockoutQuestion::about(&bench.locks[A2].sections()[A], &bench.locks[A2].site().slice)
}

fn answer(bench: &Bench, question: LockoutQuestion) -> Option<LockedOut> {
    question.answer(&bench.locks[BA].sections()[B])
}

#[test]
fn only_an_answer_about_the_last_shot_shows_a_lockout() {
    let mut bench = tripped(&[]);
    let early = question(&bench).unwrap();
    assert_eq!(answer(&bench, early), None);
    fail_a_shot(&mut bench);
    for (question, is_believed) in [(early, false), (question(&bench).unwrap(), true)] {
        bench.ask(A2, Request::HearLockout(A, answer(&bench, question).unwrap()));
        assert_eq!(bench.locks[A2].sections()[B].outage_stands(), is_believed);
    }
}

#[test]
fn nobody_is_asked_about_a_silent_reclosers_lockout() {
    assert_eq!(question(&tripped(&[9000.0])), None);
}
