use crate::script::bench;
use larkspur_check::Promise::{Holds, Operator};

const ANA: &str = r#"holder=Ana sections=["n2"]"#;
const BY_HAND: &str = "2000 open N1; 2010 served N1 open";

fn taken_out() -> String {
    format!("1000 open N1 {ANA}; 1005 latch N1 hold; 1410 opens N1; 1420 served N1 open")
}

#[test]
fn a_jobs_close_ends_no_hold_that_is_also_somebody_elses() {
    let closed = |work: &str| format!("4000 close N1 {work}; 4500 closes N1; 4510 served N1 close");
    let (taken_out, words) = (taken_out(), "also somebody else's");
    bench().keeps(Holds, &format!("{taken_out}; {}", closed(ANA)));
    bench().keeps(Holds, &format!("{taken_out}; {BY_HAND}; {}", closed("")));
    bench().breaks(Holds, &format!("{taken_out}; {BY_HAND}; {}", closed(ANA)), words);
    bench().breaks(Holds, &format!("{taken_out}; {}", closed(&ANA.replace("Ana", "Bo"))), words);
}

#[test]
fn a_job_that_leaves_a_shared_hold_leaves_it_standing() {
    let left = |between: &str| {
        format!("{}; {BY_HAND}; 4000 release N1 {ANA}; {between}; 4010 served N1 release", taken_out())
    };
    bench().keeps(Holds, &left(""));
    bench().breaks(Holds, &left("4005 latch N1 hold set=false"), "also somebody else's");
    bench().breaks(Holds, &format!("{}; 6000 closes N1", left("")), "while it was held open");
}

#[test]
fn a_jobs_close_feeds_nothing_that_another_hold_darkened() {
    let work = r#"holder=Bo sections=["n3"]"#;
    let closed = |by: &str| {
        format!("{}; 2000 open T {work}; 2010 served T open; 5000 close T {by}; 5500 closes T", taken_out())
    };
    bench().keeps(Holds, &closed(""));
    bench().breaks(Holds, &closed(work), "behind the hold on \"N1\"");
}

#[test]
fn a_step_for_the_only_share_is_not_refused_as_held() {
    let refused = format!("4000 close N1 {ANA}; 4010 refused N1 held_open do=close detail=N1~is~held.");
    bench().keeps(Operator, &format!("{}; {BY_HAND}; {refused}", taken_out()));
    bench().breaks(Operator, &format!("{}; {refused}", taken_out()), "was not done");
}
