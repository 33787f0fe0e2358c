use crate::script::{Bench, ISOLATED, bench};
use larkspur_check::Promise::{Capacity, Isolate, Locate, OneSource, Operator, Relieve, Restore};

/// It holds its island up for 2 s.
const SOLAR: &str = "100 solar n3 kw=500 island_ms=2000";
const TRIPPED: &str = "1000 fault n1; 1080 trips BN";

fn sunny() -> Bench {
    bench().set("n3", "der_kw", 500)
}

#[test]
fn no_close_meets_an_island_that_generation_still_holds_live() {
    let closes = |at: u32| format!("{SOLAR}; {ISOLATED}; {at} closes T");
    sunny().breaks(OneSource, &closes(3079), "generation still held live");
    sunny().keeps(OneSource, &closes(3081));
    sunny().keeps(OneSource, &closes(2000).replace("kw=500", "kw=0"));
}

#[test]
fn an_opening_leaves_voltage_only_on_the_side_that_generates() {
    let parted = format!("{SOLAR}; 1000 opens N1; 1500 opens N2");
    sunny().keeps(OneSource, &format!("{parted}; 2000 closes N1"));
    sunny().breaks(OneSource, &format!("{parted}; 2000 closes T"), "\"n3\"");
    sunny().keeps(OneSource, &format!("{parted}; 2000 closes N2; 2500 closes T"));
}

#[test]
fn generation_that_has_been_dark_holds_nothing_up() {
    let again = |back_at: u32| {
        format!("{SOLAR}; 1000 source_off North for_ms={}; 5000 opens N2; 5500 closes T", back_at - 1000)
    };
    sunny().breaks(OneSource, &again(2900), "generation");
    sunny().keeps(OneSource, &again(3100));
}

#[test]
fn deadlines_run_from_when_the_voltage_falls() {
    sunny().keeps(Locate, &format!("{SOLAR}; {TRIPPED}; 4080 located BN n1"));
    sunny().breaks(Locate, &format!("{SOLAR}; {TRIPPED}; 4081 located BN n1"), "from 3080 ms");
    sunny().keeps(Isolate, &format!("{SOLAR}; {TRIPPED}; 8080 opens N1"));
    sunny().breaks(Isolate, &format!("{SOLAR}; {TRIPPED}; 8081 opens N1"), "still closed");
    sunny().keeps(Restore, &format!("{SOLAR}; {ISOLATED}; 8080 closes T"));
    sunny().breaks(Restore, &format!("{SOLAR}; {ISOLATED}; 8081 closes T"), "since 3080 ms");
}

#[test]
fn so_does_that_of_a_fault_whose_current_a_nearer_one_took() {
    let taken_over = format!("{SOLAR}; 990 fault n3; {TRIPPED}; 3100 located BN n1");
    sunny().keeps(Locate, &format!("{taken_over}; 4080 located N2 n3"));
    sunny().breaks(Locate, &format!("{taken_over}; 4081 located N2 n3"), "from 3080 ms");
}

#[test]
fn a_ride_through_is_counted_from_when_the_voltage_falls() {
    sunny().breaks(Restore, &format!("{SOLAR}; 1000 source_off North"), "since 4000 ms");
}

#[test]
fn a_close_may_be_refused_while_generation_holds_its_island() {
    let refused = |at: u32| format!("{SOLAR}; {ISOLATED}; {at} close T; {} refused T unsafe", at + 100);
    sunny().keeps(Operator, &refused(3000));
    sunny().breaks(Operator, &refused(3100), "does not hold");
}

#[test]
fn generation_earns_a_close_no_credit_and_its_export_must_fit() {
    let restored = format!("100 solar n3 kw=500; {ISOLATED}; 2000 closes T");
    sunny().set("BS", "rating_kw", 3999).breaks(Capacity, &restored, "above its rating");
    let exporting = |kw: u32| bench().set("T", "rating_kw", 2500).set("n3", "der_kw", kw);
    exporting(2500).keeps(Capacity, &restored);
    exporting(2501).breaks(Capacity, &restored, "export through \"T\"");
    exporting(2500).breaks(Restore, ISOLATED, "\"n3\"");
    assert_eq!(exporting(2501).judge(ISOLATED).verdict(Restore).broken, 0);
}

#[test]
fn the_export_of_all_a_source_s_breakers_must_fit_its_capacity() {
    let restored = format!("{ISOLATED}; 2000 closes T");
    let exporting = |kw: u32| {
        let switches = "BN North n1; N1 n1 n2; T n2 s1; BS South s1; BX South x";
        let bench = Bench::of("North South", "n1 n2 s1 x", switches).set("South", "capacity_kw", 4000);
        bench.set("x", "der_kw", 2000).set("n2", "der_kw", kw)
    };
    exporting(2000).keeps(Capacity, &restored);
    exporting(2001).breaks(Capacity, &restored, "export into \"South\"");
    exporting(2000).breaks(Restore, ISOLATED, "\"n2\"");
    assert_eq!(exporting(2001).judge(ISOLATED).verdict(Restore).broken, 0);
}

#[test]
fn relieve_goes_by_the_net_flow() {
    let high = |kw: u32| format!("100 solar s2 kw={kw}; {ISOLATED}; 2000 closes T; 3000 load s1 kw=1400");
    let sunny = || bench().set("s2", "der_kw", 500);
    assert_eq!(sunny().judge(&high(400)).verdict(Relieve).broken, 0);
    sunny().breaks(Relieve, &high(399), "4001.0 kW");
}

#[test]
fn a_handle_is_in_the_way_of_a_close_from_an_island_only_until_that_has_fallen() {
    let refused = |at: u32| {
        let answer = "refused N1 held_open do=close detail=The~handle~of~BN~is~down.";
        format!("{SOLAR}; 1000 hand_open BN; 1000 drops BN; 1500 opens N1; {at} close N1; 4000 {answer}")
    };
    sunny().keeps(Operator, &refused(2000));
    sunny().breaks(Operator, &refused(3500), "does not hold");
}
