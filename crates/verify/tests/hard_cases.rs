use larkspur_core::Healer;
use larkspur_grid::Grid;
use larkspur_lab::engine;
use larkspur_scenario::{Action, Ev, Event};
use larkspur_verify::cases;

#[test]
fn every_hard_case_keeps_the_promises_and_ends_rightly() {
    let findings = cases::run(1, engine::<Healer>(), &cases::all(), 10, || ());
    assert!(findings.trials >= 300);
    assert_eq!(findings.failed(), 0, "{findings}");
}

/// They are played on real processes too, where no run can be played again with a remedy.
#[test]
fn the_trace_alone_bears_out_every_reason_in_a_hard_case() {
    for mut case in cases::all() {
        for seed in 0..3 {
            case.trial.scenario.seed = seed;
            let records = case.trial.rehearse(engine::<Healer>()).records;
            let report = larkspur_check::check(&case.trial.grid, &case.trial.scenario, &records);
            let wrong = report.violations.iter().find(|violation| !violation.late);
            assert_eq!(wrong.map(|violation| &violation.sentence), None, "{} --seed {seed}", case.name);
        }
    }
}

#[test]
fn no_hard_case_accepts_a_trace_in_which_the_controllers_did_nothing() {
    for case in cases::all() {
        let mut records = case.trial.rehearse(engine::<Healer>()).records;
        records.retain(|record| matches!(record.ev, Ev::Event(_) | Ev::End(_)));
        assert!(case.judge(&records).is_err(), "{}", case.name);
    }
}

#[test]
fn a_case_notices_one_section_too_many_left_dark() {
    let mut case = cases::named("one-fault").unwrap();
    let switch = case.trial.grid.switch_index("BA").unwrap();
    case.trial.scenario.events.push(Event::at(0.0, Action::Jam { switch }));
    let records = case.trial.rehearse(engine::<Healer>()).records;
    assert_eq!(case.judge(&records), Err(r#"at 5500 ms the dark sections are {"a1", "a2"}"#.into()));
}

#[test]
fn the_priority_cases_end_otherwise_when_the_priorities_are_turned_round() {
    for name in ["priority-near-the-fault", "priority-at-the-far-end", "priority-of-the-larger-part"] {
        let mut case = cases::named(name).unwrap();
        let mut file = case.trial.grid.file().clone();
        file.sections.iter_mut().for_each(|section| section.priority *= -1);
        case.trial.grid = Grid::new(file).unwrap().into();
        let failure = case.run(engine::<Healer>(), 0).1.failure.expect(name);
        assert!(failure.sentence.contains("the dark sections are"), "{failure}");
    }
}
