//! A study as the terminal shows it.

use super::{Outcome, Study};
use crate::table::{percent, seconds, table};
use larkspur_check::Samples;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

const WEAK_SPOTS_SHOWN: usize = 10;
const WARNINGS_SHOWN: usize = 5;

impl Study {
    pub fn broke_a_promise(&self) -> bool {
        self.outcomes.iter().any(|outcome| !outcome.violations.is_empty())
    }

    fn totals(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let sum = |kw: fn(&Outcome) -> f64| self.outcomes.iter().map(kw).fold(0.0, |sum, kw| sum + kw);
        let (restored, best) = (sum(|outcome| outcome.restored.kw), sum(|outcome| outcome.best_kw));
        let whole = self.outcomes.iter().filter(|outcome| outcome.dark_sections.is_empty()).count();
        writeln!(
            f,
            "{} faults, one at a time. After {whole} of them, every healthy section is live.",
            self.outcomes.len()
        )?;
        write!(
            f,
            "Summed over the faults, {restored:.0} kW come back, of the {best:.0} kW that this grid file allows"
        )?;
        let share = percent((best > 0.0).then(|| restored / best));
        match self.outcomes.iter().filter(|outcome| !outcome.best_is_exact).count() {
            0 => writeln!(f, " ({share}).")?,
            bounded => writeln!(f, " ({share}; that is only an upper bound for {bounded} faults).")?,
        }
        writeln!(
            f,
            "The file's ratings and voltages err on the safe side, so the real network may allow more."
        )?;
        let times = Samples(self.outcomes.iter().filter_map(|outcome| outcome.restored_ms).collect());
        let [p50, p99, max] = [times.p50(), times.p99(), times.max()].map(seconds);
        writeln!(f, "Time until the last of it is back: median {p50}, p99 {p99}, longest {max}.")
    }

    fn assumed_ratings(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut resting: Vec<&Outcome> =
            self.outcomes.iter().filter(|outcome| !outcome.assumed_ratings.is_empty()).collect();
        if resting.is_empty() {
            return Ok(());
        }
        resting.sort_by(|a, b| b.assumed_kw.total_cmp(&a.assumed_kw));
        writeln!(
            f,
            "\nShortfalls that rest on a rating which the import assumed ({} in all). Enter the true ones.",
            resting.len()
        )?;
        resting.iter().take(WARNINGS_SHOWN).try_for_each(|outcome| {
            let Outcome { section, assumed_kw, assumed_ratings, .. } = outcome;
            let ids = Vec::from_iter(assumed_ratings.iter().take(WARNINGS_SHOWN).map(|id| format!("{id:?}"))).join(", ");
            writeln!(f, "  After a fault on {section:?}, {assumed_kw:.0} kW more would come back with more room at {ids}.")
        })
    }

    fn refusing_figures(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut faults: BTreeMap<(&str, &str, &str, bool), BTreeSet<&str>> = BTreeMap::new();
        for outcome in &self.outcomes {
            for (tie, figure) in outcome.refusals.iter().filter_map(|it| Some((&it.tie, it.figure.as_ref()?)))
            {
                faults
                    .entry((tie, figure.field, &figure.of, figure.is_guessed))
                    .or_default()
                    .insert(&outcome.section);
            }
        }
        if faults.is_empty() {
            return Ok(());
        }
        let mut ranked = Vec::from_iter(faults);
        ranked.sort_by_key(|(_, faults)| Reverse(faults.len()));
        let rows = ranked.iter().take(WEAK_SPOTS_SHOWN).map(|&((tie, field, of, is_guessed), ref faults)| {
            let [tie, of] = [tie, of].map(|id| id.escape_debug().to_string());
            [
                tie,
                field.to_owned(),
                of,
                if is_guessed { "yes" } else { "no" }.to_owned(),
                faults.len().to_string(),
            ]
        });
        let figures = table(&["tie", "refused by", "of", "guessed by the import", "faults"], rows);
        writeln!(f, "\nThe figures that most often stop a tie from feeding more:\n\n{figures}")
    }

    /// A spot that fails often matters more than one that leaves more dark and seldom fails.
    fn weak_spots_in_a_year(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let weak =
            || self.outcomes.iter().filter(|outcome| outcome.dark.kw > 0.0 || outcome.dark.customers > 0);
        let mut ranked: Vec<(&Outcome, f64)> =
            weak().filter_map(|outcome| Some((outcome, outcome.faults_per_year?))).collect();
        let unknown = weak().count() - ranked.len();
        if ranked.is_empty() {
            return Ok(());
        }
        let yearly = |&(outcome, rate): &(&Outcome, f64)| {
            [outcome.dark.customers as f64, outcome.dark.kw].map(|it| it * rate)
        };
        ranked.sort_by(|a, b| {
            yearly(b)[0].total_cmp(&yearly(a)[0]).then(yearly(b)[1].total_cmp(&yearly(a)[1]))
        });
        let row = |spot @ &(outcome, rate): &(&Outcome, f64)| {
            let [customers, kw] = yearly(spot);
            let until_repair =
                |amount: f64| outcome.repair_hours.map_or(String::new(), |it| format!("{:.0}", amount * it));
            let section = outcome.section.escape_debug().to_string();
            [
                section,
                format!("{rate:.3}"),
                format!("{customers:.1}"),
                until_repair(customers),
                until_repair(kw),
            ]
        };
        let header = ["fault on", "faults", "customers dark", "customer-hours", "kWh"];
        let spots = table(&header, ranked.iter().take(WEAK_SPOTS_SHOWN).map(row));
        writeln!(f, "\nThe weakest spots, by healthy load left dark in a year:\n\n{spots}")?;
        if unknown > 0 {
            writeln!(f, "Weak spots with no faults_per_year are not in that table: {unknown} in all.")?;
        }
        Ok(())
    }

    fn weak_spots(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let by_customers: Vec<&Outcome> =
            self.outcomes.iter().filter(|outcome| outcome.dark.customers > 0).collect();
        let mut by_kw: Vec<&Outcome> = self.outcomes.iter().filter(|outcome| outcome.dark.kw > 0.0).collect();
        by_kw.sort_by(|a, b| b.dark.kw.total_cmp(&a.dark.kw));
        let row = |outcome: &&Outcome| {
            [
                outcome.section.escape_debug().to_string(),
                outcome.feeder.escape_debug().to_string(),
                outcome.dark.customers.to_string(),
                format!("{:.0}", outcome.dark.kw),
                outcome.reason_names().join(", ")
                    + if outcome.assumed_ratings.is_empty() { "" } else { " (assumed rating)" },
            ]
        };
        for (measure, ranked) in [("customers", by_customers), ("kW", by_kw)] {
            if !ranked.is_empty() {
                let header = ["fault on", "feeder", "customers dark", "kW dark", "why"];
                let spots = table(&header, ranked.iter().take(WEAK_SPOTS_SHOWN).map(row));
                writeln!(f, "\nThe weakest spots, by healthy {measure} left dark:\n\n{spots}")?;
            }
        }
        Ok(())
    }
}

impl fmt::Display for Study {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.totals(f)?;
        self.weak_spots_in_a_year(f)?;
        self.weak_spots(f)?;
        self.refusing_figures(f)?;
        self.assumed_ratings(f)?;
        for alike in self.warnings.chunk_by(|a, b| a.concern == b.concern) {
            writeln!(f, "\nWarning: {} ({} in all).", alike[0].concern.phrase(), alike.len())?;
            alike
                .iter()
                .take(WARNINGS_SHOWN)
                .try_for_each(|warning| writeln!(f, "  {}", warning.sentence))?;
        }
        let broken: Vec<&Outcome> =
            self.outcomes.iter().filter(|outcome| !outcome.violations.is_empty()).collect();
        if broken.is_empty() {
            return writeln!(f, "\nNo promise was broken.");
        }
        writeln!(f, "\nA promise was BROKEN after {} of the faults:", broken.len())?;
        broken.iter().take(WARNINGS_SHOWN).try_for_each(|outcome| {
            let first = &outcome.violations[0];
            writeln!(f, "  {:?}: {}: {}", outcome.section, first.promise.title(), first.sentence)
        })
    }
}
