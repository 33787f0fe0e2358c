//! The regulator's report: the customers and minutes of each step of each outage, and the indices of IEEE 1366.

use super::outages::{Spell, spells};
use super::{Event, Gap, Kind, Period, Record};
use crate::inquiry::text;
use jiff::{SignedDuration, Timestamp};
use larkspur_grid::{Grid, Position};
use larkspur_reliability::Interruptions;
use serde::Serialize;
use std::collections::{BTreeMap, HashSet};
use std::fmt;

/// Supply that fails again within this long was not restored. It covers a delayed trip after a close onto a fault.
const SUPPLY_HOLDS_AFTER_S: f64 = 10.0;

#[derive(Serialize)]
pub struct OutageReport<'a> {
    #[serde(flatten)]
    pub period: Period,
    pub momentary_s: f64,
    pub total: Indices,
    /// By the breaker that normally feeds the customers. Only those with an interruption.
    pub feeders: BTreeMap<&'a str, Indices>,
    pub outages: Vec<Outage<'a>>,
    /// Their interruption began before the period, so it is not counted.
    pub dark_at_start: Vec<&'a str>,
    pub gaps: Vec<Gap>,
}

/// SAIDI and CAIDI are in minutes.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Indices {
    pub customers: f64,
    pub ci: f64,
    pub cmi: f64,
    pub saifi: Option<f64>,
    pub saidi: Option<f64>,
    pub caidi: Option<f64>,
    pub maifi: Option<f64>,
}

/// All that one event darkened.
#[derive(Serialize)]
pub struct Outage<'a> {
    pub began: &'a Event,
    pub steps: Vec<Step<'a>>,
}

/// The part of an outage that one event ended.
#[derive(Default, Serialize)]
pub struct Step<'a> {
    /// None while it lasts. Its minutes are then those so far.
    pub ended: Option<&'a Event>,
    /// Otherwise it rests on a silent controller's switch, which is taken to have stood in its normal position.
    pub known: bool,
    pub minutes: f64,
    pub sustained: bool,
    pub customers: u64,
    pub kw: f64,
    pub sections: Vec<&'a str>,
}

impl Record {
    /// An interruption belongs, whole, to the period in which it began. One of at most `momentary_s` is momentary.
    pub fn outage_report<'a>(&'a self, grid: &'a Grid, momentary_s: f64) -> OutageReport<'a> {
        let (all, limit) = (self.interruptions(grid, momentary_s, None), momentary_s / 60.0);
        // A close never takes supply away, so these two bound all that silent controllers may have done.
        let is_any_silent = !all.is_empty() && grid.switches().iter().any(|switch| self.is_silent(switch));
        let bounds = [Position::Open, Position::Closed].into_iter().filter(|_| is_any_silent);
        let bounds: Vec<HashSet<Spell>> = bounds
            .map(|silent| self.interruptions(grid, momentary_s, Some(silent)).into_iter().collect())
            .collect();
        let mut steps: BTreeMap<usize, BTreeMap<(usize, bool), Step>> = BTreeMap::new();
        let mut feeders: BTreeMap<usize, Interruptions> = BTreeMap::new();
        let mut last_end = None;
        for spell in &all {
            let Some(began) = spell.began.filter(|&it| self.period.has(self.events[it].at)) else { continue };
            last_end = last_end.max(Some(self.end_of(spell)));
            let minutes = seconds(self.events[began].at, self.end_of(spell)) / 60.0;
            let section = &grid.sections()[spell.section];
            let known = bounds.iter().all(|bound| bound.contains(spell));
            let step = steps
                .entry(began)
                .or_default()
                .entry((spell.ended.unwrap_or(usize::MAX), known))
                .or_default();
            (step.ended, step.known, step.minutes, step.sustained) =
                (spell.ended.map(|it| &self.events[it]), known, minutes, minutes > limit);
            step.customers += u64::from(section.customers);
            step.kw += section.load_kw;
            step.sections.push(&section.id);
            let sum = feeders.entry(grid.feeder_of(spell.section)).or_default();
            *sum = *sum + Interruptions::momentary_up_to(limit, section.customers.into(), minutes);
        }
        let customers = |section: &usize| f64::from(grid.sections()[*section].customers);
        let of_feeder = |(&feeder, &sum): (&usize, &Interruptions)| {
            let feeder = &grid.feeders()[feeder];
            (
                &*grid.switches()[feeder.breaker].id,
                Indices::new(sum, feeder.sections.iter().map(customers).sum()),
            )
        };
        let is_early = |place: usize| self.events[place].at < self.period.from;
        let standing =
            all.iter().filter(|it| it.began.is_none_or(is_early) && !it.ended.is_some_and(is_early));
        let outage = |(began, steps): (usize, BTreeMap<_, Step<'a>>)| Outage {
            began: &self.events[began],
            steps: steps.into_values().collect(),
        };
        OutageReport {
            period: self.period,
            momentary_s,
            total: Indices::new(
                feeders.values().copied().sum(),
                (0..grid.sections().len()).map(|it| customers(&it)).sum(),
            ),
            feeders: feeders.iter().map(of_feeder).collect(),
            outages: steps.into_iter().map(outage).collect(),
            dark_at_start: standing.map(|spell| &*grid.sections()[spell.section].id).collect(),
            gaps: self.gaps_until(last_end),
        }
    }

    /// An interruption is counted until its supply has held, so a lapse after the period may have changed its length.
    fn gaps_until(&self, last_end: Option<Timestamp>) -> Vec<Gap> {
        let held = last_end.map(|end| end + SignedDuration::from_secs_f64(SUPPLY_HOLDS_AFTER_S));
        let mut gaps = self.gaps.clone();
        let Some(to) = held.filter(|&held| held > self.period.to) else { return gaps };
        for (switch, lapses) in BTreeMap::from_iter(&self.lapses) {
            let later = lapses.iter().filter(|lapse| lapse.from >= self.period.to);
            let causes = later.filter_map(|lapse| lapse.gap(Period { to, ..self.period }));
            gaps.extend(causes.map(|why| Gap { switch: switch.clone(), why }));
        }
        gaps
    }

    /// Spells with only failed closes between them are one interruption, if together they outlast `momentary_s`.
    /// Otherwise each is a momentary one.
    fn interruptions(&self, grid: &Grid, momentary_s: f64, silent: Option<Position>) -> Vec<Spell> {
        let goes_on = |spell: &Spell, next: &Spell| {
            let Some(cause) = next.began.map(|it| &self.events[it]) else { return false };
            spell.section == next.section
                && matches!(cause.event, Kind::Tripped | Kind::SourceOff)
                && seconds(self.end_of(spell), cause.at) <= SUPPLY_HOLDS_AFTER_S.min(momentary_s)
        };
        let mut all = Vec::new();
        for run in spells(grid, self, silent).chunk_by(goes_on) {
            let whole = Spell { ended: run[run.len() - 1].ended, ..run[0] };
            let first_known = run.iter().find_map(|spell| spell.began);
            if first_known.is_some_and(|it| seconds(self.events[it].at, self.end_of(&whole)) > momentary_s) {
                all.push(whole);
            } else {
                all.extend(run);
            }
        }
        all
    }

    fn end_of(&self, spell: &Spell) -> Timestamp {
        spell.ended.map_or(self.asked_at, |it| self.events[it].at)
    }
}

fn seconds(from: Timestamp, to: Timestamp) -> f64 {
    to.duration_since(from).as_secs_f64().max(0.0)
}

impl Indices {
    fn new(sum: Interruptions, customers: f64) -> Self {
        Indices {
            customers,
            ci: sum.sustained,
            cmi: sum.minutes,
            saifi: sum.saifi(customers),
            saidi: sum.saidi(customers),
            caidi: sum.caidi(),
            maifi: sum.maifi(customers),
        }
    }

    fn row(self, name: &str) -> [String; 8] {
        let [customers, ci, cmi] = [self.customers, self.ci, self.cmi].map(|it| format!("{it:.0}"));
        let [saifi, saidi, caidi, maifi] = [self.saifi, self.saidi, self.caidi, self.maifi]
            .map(|it| it.map_or("-".into(), |it| format!("{it:.4}")));
        [name.to_owned(), customers, ci, cmi, saifi, saidi, caidi, maifi]
    }
}

impl fmt::Display for OutageReport<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let when = |it: &Event| {
            let (switch, what) =
                (text::plain(&it.switch), it.event.to_string().replace("source_", "saw its source go "));
            format!("{switch} {what} at {:.3}{}", it.at, if it.timed { "" } else { " OR BEFORE" })
        };
        for Outage { began, steps } in &self.outages {
            writeln!(f, "{}:", when(began))?;
            for Step { ended, known, minutes, sustained, customers, kw, .. } in steps {
                let length =
                    if *sustained { format!("{minutes:.2} min") } else { format!("{:.1} s", minutes * 60.0) };
                let (doubt, lasts) =
                    if *known { ("", "and STILL DARK") } else { ("NOT KNOWN: ", "and perhaps still dark") };
                let end = ended.map_or(lasts.into(), |it| format!("until {}", when(it)));
                writeln!(f, "  {doubt}{customers} customers ({kw:.0} kW) for {length}, {end}")?;
            }
        }
        let Period { from, to } = self.period;
        writeln!(
            f,
            "From {from:.0} to {to:.0}, with interruptions of over {} s as sustained:",
            self.momentary_s
        )?;
        let header = ["feeder", "customers", "CI", "CMI", "SAIFI", "SAIDI, min", "CAIDI, min", "MAIFI"];
        let rows = self.feeders.iter().map(|(name, indices)| indices.row(name));
        text::table(
            f,
            [header.map(String::from)].into_iter().chain(rows).chain([self.total.row("whole grid")]),
        )?;
        let steps = || self.outages.iter().flat_map(|outage| &outage.steps);
        if steps().any(|step| step.known && step.ended.is_none()) {
            writeln!(f, "Some are still dark, so these figures are not final.")?;
        }
        if steps().any(|step| !step.known) {
            writeln!(
                f,
                "These figures are not final: what is NOT KNOWN is counted as if no silent controller's switch had left its normal position."
            )?;
        }
        if !self.dark_at_start.is_empty() {
            let sections = text::plain(&self.dark_at_start.join(", "));
            writeln!(f, "Outages that began before the period or the logs are not counted: {sections}.")?;
        }
        self.gaps.iter().try_for_each(|gap| writeln!(f, "{gap}"))
    }
}
