use larkspur_model::{Bound, Feat, Findings, Grids, Menu, aim, search, walk};

fn assert_holds(name: &str, check: impl Fn(&Grids, &Menu) -> Findings) -> Findings {
    assert_holds_without(&["blind", "flag_reset", "dead_voltage_sensor"], name, check)
}

fn assert_holds_without(kinds: &[&str], name: &str, check: impl Fn(&Grids, &Menu) -> Findings) -> Findings {
    let grids = Grids::named(name, true).unwrap();
    let without = kinds.iter().copied().map(String::from).collect();
    let findings = check(&grids, &Menu { without });
    assert!(findings.is_clean(), "{}", findings.stories(&grids));
    findings
}

#[test]
fn by_any_two_choices() {
    let bound = Bound { choices: 2, deviations: 0, early_ends: None };
    let findings = assert_holds("one-tie", |grids, menu| search(grids, menu, 0..1, 0, bound));
    assert!(findings.reached(Feat::Close) > 0);
}

#[test]
fn in_the_first_walks() {
    for name in Grids::built_in().chain([Grids::RANDOM]) {
        let findings = assert_holds(name, |grids, menu| walk(grids, menu, 0..200));
        for feat in [Feat::Close, Feat::DarkClose, Feat::Cut, Feat::Turn, Feat::Escrow, Feat::Cleared] {
            assert!(findings.reached(feat) >= 10, "{name} has too few of {feat:?}: {findings}");
        }
    }
}

#[test]
fn with_dead_voltage_sensors_and_islands_that_generation_holds_up() {
    let without = ["fault", "blind", "flag_reset"];
    let findings = assert_holds_without(&without, Grids::RANDOM, |grids, menu| walk(grids, menu, 0..400));
    assert!(findings.reached(Feat::CloseOverBar) >= 10, "{findings}");
}

#[test]
fn when_a_switch_in_held_line_misses_a_spell_of_voltage() {
    for name in ["one-tie", "junction", "chain"] {
        let findings = assert_holds_without(&["fault", "blind", "flag_reset"], name, |grids, menu| {
            aim(grids, menu, 0..100)
        });
        assert!(findings.reached(Feat::Left) >= 50, "{findings}");
    }
    // Every sensor on the supply's boundary is dead.
    for (name, seed) in
        [("three-islands", 168), ("three-islands", 1200), ("one-tie", 2006), ("one-tie", 2755)]
    {
        assert_holds_without(&["fault", "blind", "flag_reset"], name, |grids, menu| {
            aim(grids, menu, seed..seed + 1)
        });
    }
}

#[test]
fn when_a_tie_s_sensor_dies_as_it_closes_onto_a_fault() {
    assert_holds_without(&[], "junction", |grids, menu| walk(grids, menu, 9_450_058..9_450_059));
}

#[test]
fn when_a_fault_overtakes_an_open_that_waits() {
    for (name, seed) in [("parallel", 16_260), ("three-islands", 1829), (Grids::RANDOM, 3319)] {
        assert_holds(name, |grids, menu| walk(grids, menu, seed..seed + 1));
    }
}

#[test]
fn in_walks_that_once_broke() {
    for (name, seed) in [
        ("ring", 3099),
        ("parallel", 2165),
        ("parallel", 5469),
        ("parallel", 14_001),
        ("parallel", 18_195),
        ("one-tie", 772),
        ("recloser", 10_239),
        ("recloser", 18_242),
        ("recloser", 18_897),
        ("thin-backup", 7395),
        ("thin-backup", 18_608),
        ("two-ties", 3811),
        ("two-ties", 4_200_681),
        ("junction", 7_100_572),
    ] {
        assert_holds(name, |grids, menu| walk(grids, menu, seed..seed + 1));
    }
    for (name, seed) in [
        ("two-ties", 4107),
        ("recloser", 517),
        ("recloser", 934),
        ("weak-lines", 4100),
        ("chain", 4_200_050),
        ("junction", 4_201_343),
    ] {
        let without = ["fault", "blind", "flag_reset"];
        assert_holds_without(&without, name, |grids, menu| walk(grids, menu, seed..seed + 1));
    }
    let without = ["second_fault", "reclose", "source_off", "dead_voltage_sensor"];
    assert_holds_without(&without, Grids::RANDOM, |grids, menu| walk(grids, menu, 1663..1664));
    for (name, seed) in
        [("chain", 998), ("recloser", 1866), ("two-ties", 2100), ("two-ties", 2189), ("parallel", 2665)]
    {
        assert_holds_without(&[], name, |grids, menu| walk(grids, menu, seed..seed + 1));
    }
}
