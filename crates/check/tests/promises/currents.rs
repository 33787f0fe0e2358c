use crate::script::bench;
use larkspur_check::Promise::{Capacity, Relieve, VoltageAndPhases};

/// It takes BS to 4,000 kW, which at 12.47 kV are 185.2 A.
const TRANSFER: &str = "1000 opens N1; 2000 closes T";

#[test]
fn kvar_count_against_rating_kva() {
    let lagging = || bench().set("n2", "load_kvar", 3000);
    lagging().set("BS", "rating_kva", 5000).keeps(Capacity, TRANSFER);
    lagging().set("BS", "rating_kva", 4999).breaks(Capacity, TRANSFER, "\"BS\" carries 5000.0 kVA");
}

#[test]
fn a_current_is_judged_at_the_solved_voltage() {
    bench().set("BS", "rating_amps", 186).keeps(Capacity, TRANSFER);
    bench().set("BS", "rating_amps", 185).breaks(Capacity, TRANSFER, "\"BS\" carries 185.2 A");
    bench().set("BS", "rating_amps", 186).set("BS", "ratio", 0.95).breaks(Capacity, TRANSFER, "194.9 A");
}

#[test]
fn export_is_judged_by_export_kw_where_there_is_one() {
    let exporting = || bench().set("n2", "der_kw", 3000).set("T", "rating_kw", 2500);
    exporting().breaks(Capacity, TRANSFER, "the export through \"T\"");
    exporting().set("T", "export_kw", 3000).keeps(Capacity, TRANSFER);
    exporting().set("T", "export_kw", 2999).breaks(Capacity, TRANSFER, "1.0 kW above");
}

#[test]
fn a_section_is_judged_by_its_own_floor() {
    let sagging = || bench().set("T", "r_ohm", 2).set("BS", "rating_kw", 9000);
    sagging().keeps(VoltageAndPhases, TRANSFER);
    sagging().set("n2", "min_voltage_pu", 0.99).breaks(VoltageAndPhases, TRANSFER, "below 0.9900");
}

#[test]
fn load_above_its_plan_is_owed_relief_at_a_rating_in_amperes_or_kva() {
    let script = |kw: u32| format!("{TRANSFER}; 3000 load n2 kw={kw}");
    for (field, rating, carried) in [("rating_kva", 4100, "4200.0 kVA"), ("rating_amps", 190, "194.5 A")] {
        let rated = || bench().set("BS", "rating_kw", 9000).set("BS", field, rating);
        assert_eq!(rated().judge(&script(1100)).verdict(Relieve).broken, 0);
        rated().breaks(Relieve, &script(1200), carried);
    }
}
