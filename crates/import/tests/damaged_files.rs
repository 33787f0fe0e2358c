mod common;

use common::{assert_near, import_files, import_text, text};
use larkspur_import::Options;
use proptest::prelude::*;

const MODELS: [&str; 5] =
    ["two_feeders.m", "ring.json", "feeder.xml", "opendss/master.dss", "tables/switches.csv"];
const DAMAGE: [&str; 14] =
    ["", "0", "-1", "1e999", "NaN", "9999999999", "\n", "(", "]", ";", ",", "é", "\"", "."];

proptest! {
    #![proptest_config(ProptestConfig { cases: 2000, failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn a_damaged_model_is_refused_or_has_all_its_load_accounted_for(
        model in prop::sample::select(&MODELS[..]),
        edits in prop::collection::vec((any::<prop::sample::Index>(), prop::sample::select(&DAMAGE[..])), 1..4),
    ) {
        let whole = text(model).replace("Redirect parts\\LINES.DSS", &text("opendss/Parts/Lines.dss"));
        let mut words: Vec<String> = whole.split_inclusive(|c: char| !c.is_alphanumeric()).map(String::from).collect();
        for (index, damage) in edits {
            let word = index.get_mut(&mut words);
            *word = format!("{damage}{}", word.trim_start_matches(char::is_alphanumeric));
        }
        let (damaged, sections) = (words.concat(), text("tables/sections.csv"));
        let mut files = vec![(model.rsplit('/').next().unwrap(), damaged.as_bytes())];
        files.extend(model.ends_with(".csv").then_some(("sections.csv", sections.as_bytes())));
        if let Ok(imported) = import_files(&files, &Options::default()) {
            let totals = imported.report.totals;
            let parts = totals.sections_kw + totals.substation_kw + totals.unfed_kw + totals.negative_kw;
            prop_assert!((parts - totals.model_kw).abs() <= 1e-3 + 1e-9 * totals.model_kw.abs(), "{totals:?}");
        }
    }
}

/// The property above once found this, with the `1e3` of its last line damaged.
#[test]
fn the_watt_that_a_section_with_kvar_is_given_is_not_counted_as_the_models_load() {
    let damaged = text("two_feeders.m").replace("/ 1e3;", "/ 9999999999;");
    let imported = import_text("two_feeders.m", &damaged).unwrap();
    let totals = &imported.report.totals;
    assert_near(totals.model_kw, 0.000215, 1e-9);
    assert_near(totals.sections_kw + totals.negative_kw, totals.model_kw, 1e-9);
    assert_near(imported.grid.sections().iter().map(|section| section.load_kw).sum(), 0.003, 1e-9);
}
