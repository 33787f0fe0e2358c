use larkspur_grid::{Grid, NotRadial};

const GRID: &str = r#"{
  "min_voltage_pu": 0.97,
  "sources": [{"id": "S", "kv": 10, "voltage_pu": 1.02}, {"id": "U", "kv": 10}],
  "sections": [
    {"id": "a", "load_kw": 1000, "load_kvar": 400}, {"id": "b", "load_kw": 800, "load_kvar": -100},
    {"id": "c", "load_kw": 500, "load_kvar": 300}, {"id": "d", "load_kw": 900}
  ],
  "switches": [
    {"id": "B", "ends": ["S", "a"], "kind": "breaker", "normal": "closed", "rating_kw": 9000, "r_ohm": 1, "x_ohm": 2},
    {"id": "ab", "ends": ["b", "a"], "kind": "switch", "normal": "closed", "r_ohm": 3, "x_ohm": 1},
    {"id": "ac", "ends": ["a", "c"], "kind": "switch", "normal": "closed", "r_ohm": 0.5, "x_ohm": 0.5},
    {"id": "cd", "ends": ["c", "d"], "kind": "switch", "normal": "open", "r_ohm": 2},
    {"id": "C", "ends": ["d", "U"], "kind": "breaker", "normal": "closed", "rating_kw": 9000, "r_ohm": 10},
    {"id": "bc", "ends": ["b", "c"], "kind": "switch", "normal": "open"}
  ]
}"#;

#[test]
fn one_resistive_line_matches_the_closed_form() {
    // V² - V + rP / kV² = 0 has the root 0.9, so 100 A·√3 flow and 100 kW are lost.
    let grid = Grid::from_json(GRID).unwrap();
    let branch = grid.normal_branch(grid.section_index("d").unwrap());
    assert!((branch.voltage_pu - 0.9).abs() < 1e-9 && (branch.kw - 1000.0).abs() < 1e-6, "{branch:?}");
    assert!((grid.normal_flow(1).losses_kw(&grid) - 100.0).abs() < 1e-6);
    assert_eq!([grid.floor_pu(0), grid.floor_pu(3)], [0.97, branch.voltage_pu]);
}

#[test]
fn after_a_restoration_ohms_law_holds_on_every_line_and_power_balances_at_every_section() {
    let grid = Grid::from_json(GRID).unwrap();
    let flow = grid.flow(0, |switch| switch < 4).unwrap();
    assert_eq!((flow.branches.len(), flow.collapsed), (4, false));
    for (index, branch) in flow.branches.iter().enumerate() {
        let (line, load) = (&grid.switches()[branch.switch], &grid.sections()[branch.section]);
        let volts = 1e4 * branch.parent.map_or(1.02, |parent| flow.branches[parent].voltage_pu);
        let current = [branch.kw, -branch.kvar].map(|power| 1e3 * power / volts);
        let far = [
            volts - (line.r_ohm * current[0] - line.x_ohm * current[1]),
            -(line.r_ohm * current[1] + line.x_ohm * current[0]),
        ];
        assert!((far[0].hypot(far[1]) / 1e4 - branch.voltage_pu).abs() < 1e-9);
        let children = || flow.branches.iter().filter(|child| child.parent == Some(index));
        let kw = (far[0] * current[0] + far[1] * current[1]) / 1e3;
        let kvar = (far[1] * current[0] - far[0] * current[1]) / 1e3;
        assert!((kw - load.load_kw - children().map(|child| child.kw).sum::<f64>()).abs() < 1e-5);
        assert!((kvar - load.load_kvar - children().map(|child| child.kvar).sum::<f64>()).abs() < 1e-5);
    }
}

#[test]
fn a_load_that_the_line_cannot_carry_collapses() {
    let grid = Grid::from_json(GRID).unwrap();
    let flow = grid.flow(4, |switch| (1..=4).contains(&switch)).unwrap();
    assert!(flow.collapsed && flow.branches.iter().all(|branch| branch.voltage_pu == 0.0));
    assert_eq!(flow.kw(), 3200.0);
}

#[test]
fn a_layout_that_is_not_a_tree_has_no_flow() {
    let grid = Grid::from_json(GRID).unwrap();
    assert_eq!(grid.flow(0, |switch| switch != 5), Err(NotRadial::TwoFeeds(vec![4, 3, 2, 0])));
    assert_eq!(grid.flow(0, |switch| switch != 3), Err(NotRadial::Loop(vec![1, 5, 2])));
    assert_eq!(grid.flow(0, |_| false).unwrap().branches, []);
}

#[test]
fn a_ratio_raises_the_second_end_and_lowers_the_first_with_no_change_in_losses() {
    for (ends, pu) in [(r#"["U", "d"]"#, 0.9 * 1.1), (r#"["d", "U"]"#, 0.9 / 1.1)] {
        let grid =
            Grid::from_json(&GRID.replace(r#"["d", "U"]"#, &format!(r#"{ends}, "ratio": 1.1"#))).unwrap();
        let branch = grid.normal_branch(grid.section_index("d").unwrap());
        assert!((branch.voltage_pu - pu).abs() < 1e-9 && (branch.kw - 1000.0).abs() < 1e-6, "{branch:?}");
    }
}

#[test]
fn flow_that_runs_backwards_matches_opendss() {
    // By OpenDSSDirect.py 0.9.4, with the same lines, constant-power loads, and generators at b and d.
    let kw_kvar_pu = [
        [-3544.454, 934.858, 1.039400],
        [-2346.975, -48.992, 1.107814],
        [-2326.632, 325.543, 1.049104],
        [-2852.176, 0.0, 1.103477],
    ];
    let (grid, net_kw) = (Grid::from_json(GRID).unwrap(), [1000.0, -2500.0, 500.0, -3000.0]);
    let flow = grid.flow_with_loads(0, |switch| switch < 4, |section| net_kw[section]).unwrap();
    assert_eq!(flow.branches.len(), 4);
    for branch in flow.branches {
        let [kw, kvar, pu] = kw_kvar_pu[branch.section];
        assert!((branch.kw - kw).abs() < 0.01 && (branch.kvar - kvar).abs() < 0.01, "{branch:?}");
        assert!((branch.voltage_pu - pu).abs() < 1e-6, "{branch:?}");
    }
}
