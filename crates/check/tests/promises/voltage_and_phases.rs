use crate::script::bench;
use larkspur_check::Promise::VoltageAndPhases;

const TRANSFER: &str = "1000 opens N2; 2000 closes T";

#[test]
fn a_close_may_not_take_a_section_below_the_floor() {
    bench().set("T", "r_ohm", 20).breaks(VoltageAndPhases, TRANSFER, "takes \"n3\" to 0.84");
    bench().set("T", "r_ohm", 10).keeps(VoltageAndPhases, TRANSFER);
}

#[test]
fn a_close_may_not_drag_down_the_backup_s_own_sections() {
    bench().set("S1", "r_ohm", 10).breaks(VoltageAndPhases, TRANSFER, "takes \"s2\"");
}

#[test]
fn a_section_that_is_normally_low_may_be_as_low_again() {
    bench().set("N2", "r_ohm", 20).keeps(VoltageAndPhases, "1000 opens N2; 2000 closes N2");
}

#[test]
fn every_switch_on_the_way_must_have_a_section_s_phases() {
    let bench = || bench().set("T", "phases", "A").set("n3", "phases", "A");
    bench().keeps(VoltageAndPhases, TRANSFER);
    bench().breaks(VoltageAndPhases, "1000 opens N1; 2000 closes T", "feeds \"n2\" through \"T\"");
}

#[test]
fn a_one_way_switch_is_never_fed_backwards_and_no_such_path_is_owed() {
    let one_way = bench().set("N2", "one_way", true);
    let isolated = "1000 fault n1; 1080 trips BN; 1520 opens N1";
    one_way.breaks(VoltageAndPhases, &format!("{isolated}; 2000 closes T"), "backwards through \"N2\"");
    let report = one_way.judge(&format!(
        "{isolated}; 1110 located BN n1; 1600 opens N2; 2000 closes T; 2100 refused N1 no_path n2"
    ));
    assert_eq!((report.exit_status(), report.figures.on_time_share()), (0, Some(1.0)), "{report}");
}

#[test]
fn every_section_on_the_way_must_have_them_too() {
    let narrow = bench().set("n3", "phases", "A");
    narrow.keeps(VoltageAndPhases, TRANSFER);
    narrow.breaks(VoltageAndPhases, "1000 opens N1; 2000 closes T", "feeds \"n2\" through");
}
