//! Our figures beside an ideal controller's, on the same storms.

use super::case::Inputs;
use crate::table::{percent, seconds, table};
use larkspur_check::{Figures, Report};
use larkspur_roofline::{Curve, instant, roofline};
use larkspur_scenario::Record;

/// Of one storm, or added up over many. What the ideal controllers don't model stays empty.
#[derive(Default)]
pub(super) struct Roofline {
    ours: Curve,
    instant: Curve,
    ideal: Curve,
    ideal_report: Report,
}

impl Roofline {
    pub fn of(inputs: &Inputs, positions: &[Record]) -> Roofline {
        let Inputs { grid, scenario, .. } = inputs;
        let Some(instant) = instant(grid, scenario) else { return Roofline::default() };
        let mut found =
            Roofline { ours: Curve::of(grid, scenario, positions), instant, ..Roofline::default() };
        if let Some(records) = roofline(grid, scenario) {
            found.ideal = Curve::of(grid, scenario, &records);
            found.ideal_report.pool(&larkspur_check::check(grid, scenario, &records));
        }
        found
    }

    pub fn add(&mut self, other: &Roofline) {
        self.ours.add(&other.ours);
        self.instant.add(&other.instant);
        self.ideal.add(&other.ideal);
        self.ideal_report.pool(&other.ideal_report);
    }

    fn line(&self, name: String, figures: &Figures, curve: &Curve) -> Option<Vec<String>> {
        let (shares, dark_s) = curve.beside(&self.instant)?;
        let times = &figures.time_to_restore_ms;
        let first = [name, percent(figures.on_time_share()), seconds(times.p50()), seconds(times.p99())];
        Some(first.into_iter().chain(shares.map(Some).map(percent)).chain([format!("{dark_s:.2}")]).collect())
    }
}

pub(super) fn beside_the_roofline<'a>(
    rows: impl IntoIterator<Item = (String, &'a Figures, &'a Roofline)>,
) -> String {
    let lines = |(name, figures, it): (String, &Figures, &Roofline)| {
        let ideal = it.line(format!("{name}, roofline"), &it.ideal_report.figures, &it.ideal);
        it.line(name, figures, &it.ours).into_iter().chain(ideal.filter(|_| it.ideal_report.runs > 0))
    };
    let header = ["storm", "on time", "p50", "p99", "curve: 1 s", "1.5 s", "2.5 s", "5 s", "dark seconds"];
    table(&header, rows.into_iter().flat_map(lines)).to_string()
}
