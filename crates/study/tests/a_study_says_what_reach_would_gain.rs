use larkspur_grid::Grid;
use larkspur_study::planning::{Options, study};
use larkspur_study::reach::{Death, ReachStudy};

/// Only a fault on n1 needs the backup, which runs through BS, S1 and S2.
const GRID: &str = r#"{
  "sources": [{"id": "North"}, {"id": "South"}],
  "sections": [
    {"id": "n1", "load_kw": 900}, {"id": "n2", "load_kw": 600},
    {"id": "s1", "load_kw": 700}, {"id": "s2", "load_kw": 700}, {"id": "s3", "load_kw": 700}
  ],
  "switches": [
    {"id": "BN", "ends": ["North", "n1"], "kind": "breaker", "normal": "closed", "rating_kw": 1500},
    {"id": "N1", "ends": ["n1", "n2"], "kind": "switch", "normal": "closed"},
    {"id": "T", "ends": ["n2", "s3"], "kind": "switch", "normal": "open"},
    {"id": "S2", "ends": ["s2", "s3"], "kind": "switch", "normal": "closed"},
    {"id": "S1", "ends": ["s1", "s2"], "kind": "switch", "normal": "closed"},
    {"id": "BS", "ends": ["South", "s1"], "kind": "breaker", "normal": "closed", "rating_kw": 5000}
  ]
}"#;

/// What the death of S1's controller costs, where these switches have a reach of 2.
fn death_of_s1(reaching: &[&str]) -> Death {
    let mut file = Grid::from_json(GRID).unwrap().file().clone();
    for switch in file.switches.iter_mut().filter(|switch| reaching.contains(&switch.id.as_str())) {
        switch.reach = Some(2);
    }
    let (grid, options) = (Grid::from_json(&file.to_json()).unwrap(), Options::default());
    let ReachStudy(deaths) = ReachStudy::new(&grid, &options, &study(&grid, &options).unwrap()).unwrap();
    deaths.into_iter().find(|death| death.switch == "S1").unwrap()
}

#[test]
fn it_names_the_radios_that_win_the_load_back_and_those_are_enough() {
    let Death { faults, lost_kw, won_kw, short_radios, .. } = death_of_s1(&[]);
    assert_eq!((faults, lost_kw, won_kw), (1, 600.0, 600.0));
    assert_eq!(short_radios, ["S2", "BS"]);

    assert_eq!(death_of_s1(&["S2", "BS"]).lost_kw, 0.0);
}

#[test]
fn one_radio_that_reaches_is_not_enough() {
    let Death { lost_kw, short_radios, .. } = death_of_s1(&["S2"]);
    assert_eq!((lost_kw, short_radios), (600.0, vec!["BS".to_owned()]));
}
