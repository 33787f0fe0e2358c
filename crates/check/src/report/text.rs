//! The report in plain words. Ids and controllers' sentences are escaped, so that they can't forge a line.

use super::{Darkened, FaultStory, Figures, MAX_VIOLATIONS_SHOWN, Report, Samples, Verdict};
use larkspur_grid::Position;
use larkspur_scenario::Cause;
use std::fmt::{Display, Formatter, Result};

const SLOW_MS: f64 = 2_500.0;
const MAX_IDS_SHOWN: usize = 6;

/// The verdicts, the violations and the figures. Each of [`Report::faults`] tells its own story.
impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        writeln!(f, "{:<22} {:<8} {:>10} {:>7} {:>8}", "promise", "verdict", "held", "broken", "excused")?;
        for verdict in &self.verdicts {
            let (title, excused) = (verdict.promise.title(), verdict.excused_total());
            writeln!(
                f,
                "{title:<22} {:<8} {:>10} {:>7} {excused:>8}",
                word(verdict),
                verdict.held,
                verdict.broken
            )?;
        }
        if self.verdicts.iter().any(|verdict| !verdict.excused.is_empty()) {
            writeln!(f, "\nExcused")?;
        }
        for verdict in &self.verdicts {
            for (excuse, count) in &verdict.excused {
                writeln!(f, "  {:<22} {count:>6}  {}", verdict.promise.title(), excuse.phrase())?;
            }
        }
        write!(f, "\nFigures\n{}", self.figures)?;
        if !self.violations.is_empty() {
            writeln!(
                f,
                "\nBroken (of each promise, at most {MAX_VIOLATIONS_SHOWN} late cases and as many others)"
            )?;
        }
        for violation in &self.violations {
            writeln!(
                f,
                "  {:>9.1} ms  {}: {}",
                violation.t_ms,
                violation.promise.title(),
                violation.sentence
            )?;
        }
        if self.ignored_records > 0 {
            writeln!(f, "\nRecords of unknown kinds, which were ignored: {}", self.ignored_records)?;
        }
        let broken: Vec<&str> = self.broken().map(|promise| promise.title()).collect();
        match self.exit_status() {
            0 => writeln!(f, "\nEvery promise held."),
            1 => writeln!(f, "\nBroken: {}.", broken.join(", ")),
            _ => writeln!(f, "\nThe harness broke its own rules or fell behind, so this run shows nothing."),
        }
    }
}

fn word(verdict: &Verdict) -> &'static str {
    match (verdict.broken, verdict.held) {
        (1.., _) => "BROKEN",
        (0, 1..) => "held",
        (0, 0) => "untested",
    }
}

impl Display for Figures {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        let mut row = |name: &str, value: String| writeln!(f, "  {name:<22} {value}");
        row(
            "Faults",
            format!(
                "{}, of which {} had load restored through a tie",
                self.faults, self.faults_restored_through_a_tie
            ),
        )?;
        if self.temporary_faults > 0 {
            row("", format!("{} more were temporary, and cleared by a reclose", self.temporary_faults))?;
        }
        if self.faults_cut_short > 0 {
            row(
                "",
                format!(
                    "{} left out of the figures: the run ended before their 5 s did",
                    self.faults_cut_short
                ),
            )?;
        }
        if let Some(share) = self.on_time_share() {
            let exactness = if self.bounded_kw > 0.0 {
                format!("{:.0} kW of it an upper bound", self.bounded_kw)
            } else {
                "exact".to_owned()
            };
            row(
                "On-time share",
                format!(
                    "{:.2}%: {:.0} of {:.0} kW restorable ({exactness})",
                    100.0 * share,
                    self.on_time_kw,
                    self.restorable_kw
                ),
            )?;
        }
        for (loss, kw) in &self.lost_kw {
            row("", format!("{kw:.0} kW lost: {}", loss.phrase()))?;
        }
        for (name, samples, unit) in [
            ("Time to restore", &self.time_to_restore_ms, " ms"),
            ("Net time to restore", &self.net_time_to_restore_ms, " ms"),
            ("Floor", &self.floor_ms, " ms"),
            ("Time to locate", &self.time_to_locate_ms, " ms"),
            ("Time to agree", &self.time_to_agree_ms, " ms"),
            ("Operations per fault", &self.operations_per_fault, ""),
        ] {
            if !samples.0.is_empty() {
                row(name, spread(samples, unit))?;
            }
        }
        if let Some(share) = self.time_to_restore_ms.share_over(SLOW_MS) {
            row("Restored after 2.5 s", format!("{:.2}% of faults", 100.0 * share))?;
        }
        row("Closes onto faults", self.closes_onto_faults.to_string())?;
        let (interrupted, untouched) = (self.blinked_interrupted_kw, self.blinked_untouched_kw);
        row(
            "Blinked",
            format!(
                "{interrupted:.0} kW that an outage had just interrupted, {untouched:.0} kW that none had"
            ),
        )?;
        row("Dropped", format!("{:.0} kW", self.dropped_kw))?;
        row(
            "Position records",
            format!(
                "{}, of which {} in the ten seconds from the first fault",
                self.positions, self.storm_positions
            ),
        )?;
        let (stats, each) = (&self.harness, |total: u64| total as f64 / self.controllers.max(1) as f64);
        if let Some(kbps) = self.radio_kbps() {
            let (mean, most) = (each(stats.radio_bytes), stats.radio_bytes_max);
            row(
                "Radio per controller",
                format!("mean {mean:.0} bytes ({kbps:.2} kbit/s), max {most} bytes"),
            )?;
        }
        for (name, total, most, unit) in [
            ("Memory per controller", stats.memory_kib, stats.memory_kib_max, "KiB"),
            ("CPU per controller", stats.cpu_ms, stats.cpu_ms_max, "ms"),
        ] {
            if total > 0 {
                row(name, format!("mean {:.0} {unit}, max {most} {unit}", each(total)))?;
            }
        }
        if stats.datagrams > 0 {
            let (dropped, delayed) = (stats.dropped_by_accident, stats.delayed_by_accident);
            row(
                "Datagrams",
                format!(
                    "{}, of which the harness dropped {dropped} and delayed {delayed} by accident",
                    stats.datagrams
                ),
            )?;
        }
        Ok(())
    }
}

fn spread(samples: &Samples, unit: &str) -> String {
    let show = |value: Option<f64>| {
        value
            .filter(|value| value.is_finite())
            .map_or("never".to_owned(), |value| format!("{value:.0}{unit}"))
    };
    format!(
        "p50 {}, p90 {}, p99 {}, max {}, over {}",
        show(samples.p50()),
        show(samples.p90()),
        show(samples.p99()),
        show(samples.max()),
        samples.0.len()
    )
}

impl Display for FaultStory {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        writeln!(f, "Fault in {} at {:.0} ms", self.section.escape_debug(), self.at_ms)?;
        let Some(start) = self.first_current_ms else {
            return writeln!(f, "  It was in a dark section, and never drew current.");
        };
        let mut steps: Vec<(f64, String)> = Vec::new();
        steps.extend(self.located_ms.map(|at| (at, "located".to_owned())));
        for one in &self.moves {
            let did = match (one.cause, one.to) {
                (Cause::Trip, _) => "tripped",
                (Cause::Reclose, _) => "reclosed",
                (_, Position::Open) => "opened",
                (_, Position::Closed) => "closed",
            };
            steps.push((one.t_ms, format!("{} {did}", one.switch.escape_debug())));
        }
        steps.extend(self.repaired_ms.map(|at| (at, "repaired".to_owned())));
        steps
            .extend(self.returns().iter().map(|turn| (turn.t_ms, format!("back: {}", list(&turn.sections)))));
        steps.extend(self.drops().iter().map(|turn| {
            let by = turn.switch.unwrap_or_default().escape_debug();
            (turn.t_ms, format!("dropped by {by}: {}", list(&turn.sections)))
        }));
        let mut dark: Vec<&Darkened> = self.sections.iter().filter(|one| one.back_ms.is_none()).collect();
        let fate = |one: &Darkened| (!one.awaits_repair(), one.reason, one.detail.clone());
        dark.sort_by_cached_key(|one| fate(one));
        steps.sort_by(|a, b| a.0.total_cmp(&b.0));
        for (at, step) in steps {
            writeln!(f, "  {:>+8.0} ms  {step}", at - start)?;
        }
        for alike in dark.chunk_by(|a, b| fate(a) == fate(b)) {
            let why = match (alike[0].awaits_repair(), alike[0].reason, alike[0].detail.as_deref()) {
                (true, ..) => "faulted".to_owned(),
                (_, Some(reason), detail) => {
                    format!("{reason}: {:?}", detail.unwrap_or_default())
                }
                _ => "no reason was given".to_owned(),
            };
            writeln!(f, "  {:>11}  {}: {why}", "still dark", list(alike))?;
        }
        Ok(())
    }
}

fn list(sections: &[&Darkened]) -> String {
    let mut ids: Vec<String> =
        sections.iter().take(MAX_IDS_SHOWN).map(|one| one.section.escape_debug().to_string()).collect();
    ids.extend((sections.len() > MAX_IDS_SHOWN).then(|| format!("{} more", sections.len() - MAX_IDS_SHOWN)));
    format!("{} ({:.0} kW)", ids.join(", "), sections.iter().map(|one| one.load_kw).sum::<f64>())
}
