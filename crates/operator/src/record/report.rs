//! The regulator's report: the customers and minutes of each step of each outage, and the indices of IEEE 1366.

use super::gather::FLEET_STARTS_IN;
use super::grids::{Era, Grids};
use super::outages::{Spell, spells};
use super::{Event, Gap, Kind, Period, Record};
use crate::inquiry::text;
use jiff::{SignedDuration, Timestamp};
use larkspur_grid::{Grid, Position};
use larkspur_reliability::Interruptions;
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet, HashSet};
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
    /// Why the figures are not known, if they aren't.
    pub not_known: Vec<String>,
    pub gaps: Vec<Gap>,
}

/// SAIDI and CAIDI are in minutes.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Indices {
    /// Otherwise they count only what is on record, and whole outages may be missing.
    pub known: bool,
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
    /// The order that its switch opened for, as `events` words it.
    pub ordered: Option<&'a str>,
    pub steps: Vec<Step<'a>>,
}

/// The part of an outage that one event ended.
#[derive(Default, Serialize)]
pub struct Step<'a> {
    /// None while it lasts. Its minutes are then those so far.
    pub ended: Option<&'a Event>,
    /// Otherwise it rests on a silent controller's switch, which is taken to have stood in its normal position, or it
    /// outlasted a change of the grid's switches.
    pub known: bool,
    pub minutes: f64,
    pub sustained: bool,
    pub customers: u64,
    pub kw: f64,
    pub sections: Vec<&'a str>,
}

/// What the eras of a period add up to.
#[derive(Default)]
struct Tally<'a> {
    /// By the places of the events that began and ended them, and whether they are known.
    steps: BTreeMap<usize, BTreeMap<(usize, bool), Step<'a>>>,
    /// By breaker, with the customers that it had last.
    feeders: BTreeMap<&'a str, (Interruptions, f64)>,
    last_end: Option<Timestamp>,
}

impl Record {
    /// An interruption belongs, whole, to the period in which it began, and has the sections and customers of that
    /// day's grid. One of at most `momentary_s` is momentary.
    pub fn outage_report<'a>(&'a self, grids: &'a Grids, momentary_s: f64) -> OutageReport<'a> {
        let (eras, mut tally, mut dark_at_start) = (grids.eras(self.period), Tally::default(), None);
        // By breaker, the feeders with a controller whose log can't be fetched whole.
        let (mut unfetched, mut blind_feeders) = (BTreeSet::new(), BTreeSet::new());
        for era in &eras {
            let all = self.interruptions(era.grid, momentary_s, None);
            dark_at_start.get_or_insert_with(|| self.dark_at_start(era.grid, &all));
            self.count(era, &all, momentary_s, &mut tally);
            for (place, switch) in era.grid.switches().iter().enumerate() {
                if self.is_silent(switch) {
                    unfetched.insert(&*switch.id);
                } else if !self.partly_lost.contains(&switch.id) {
                    continue;
                }
                blind_feeders
                    .extend(era.grid.feeders_of(place).iter().map(|&feeder| breaker_of(era.grid, feeder)));
            }
        }
        let mut not_known = self.unrecorded_times(grids);
        let is_period_known = not_known.is_empty();
        if !unfetched.is_empty() {
            let switches = text::list(&Vec::from_iter(unfetched.iter().map(|&id| id.to_owned())));
            not_known.push(format!(
                "no log can be fetched from {switches}, so an outage that began there is missing"
            ));
        }
        if !self.partly_lost.is_empty() {
            let switches = text::list(&Vec::from_iter(self.partly_lost.iter().cloned()));
            not_known.push(format!(
                "part of the log of {switches} is lacking, so an outage that began there may be missing"
            ));
        }
        let mut gaps = self.gaps_until(tally.last_end);
        let departed =
            Vec::from_iter(unfetched.iter().filter(|&&id| gaps.iter().all(|gap| gap.switch != id)));
        gaps.extend(
            departed
                .into_iter()
                .map(|&id| Gap { switch: id.into(), why: "it has been bypassed or removed".into() }),
        );
        let last = eras.last().expect("a period is never empty").grid;
        let customers = last.sections().iter().map(|it| f64::from(it.customers)).sum();
        let of_feeder = |(&breaker, &(sum, customers)): (&&'a str, &(Interruptions, f64))| {
            (breaker, Indices::new(sum, customers, is_period_known && !blind_feeders.contains(breaker)))
        };
        let outage = |(began, steps): (usize, BTreeMap<_, Step<'a>>)| Outage {
            began: &self.events[began],
            ordered: self.order_behind(began),
            steps: steps.into_values().collect(),
        };
        OutageReport {
            period: self.period,
            momentary_s,
            total: Indices::new(tally.feeders.values().map(|it| it.0).sum(), customers, not_known.is_empty()),
            feeders: tally.feeders.iter().map(of_feeder).collect(),
            outages: tally.steps.into_iter().map(outage).collect(),
            dark_at_start: dark_at_start.unwrap_or_default(),
            not_known,
            gaps,
        }
    }

    fn order_behind(&self, place: usize) -> Option<&str> {
        let Event { switch, order, .. } = &self.events[place];
        let mut earlier = order.map(|_| self.events[..place].iter().rev())?;
        let ordered =
            earlier.find(|it| it.event == Kind::Ordered && (&it.switch, &it.order) == (switch, order))?;
        Some(&ordered.detail)
    }

    /// Adds those of `all` that began in this era.
    fn count<'a>(&'a self, era: &Era<'a>, all: &[Spell], momentary_s: f64, tally: &mut Tally<'a>) {
        let (grid, limit) = (era.grid, momentary_s / 60.0);
        // A close never takes supply away, so these two bound all that silent controllers may have done.
        let is_any_silent = !all.is_empty() && grid.switches().iter().any(|switch| self.is_silent(switch));
        let bounds = [Position::Open, Position::Closed].into_iter().filter(|_| is_any_silent);
        let bounds: Vec<HashSet<Spell>> = bounds
            .map(|silent| self.interruptions(grid, momentary_s, Some(silent)).into_iter().collect())
            .collect();
        for spell in all {
            let Some(began) = spell.began.filter(|&it| era.period.has(self.events[it].at)) else { continue };
            let (section, end) = (&grid.sections()[spell.section], self.end_of(spell));
            tally.last_end = tally.last_end.max(Some(end));
            let minutes = seconds(self.events[began].at, end) / 60.0;
            let known =
                bounds.iter().all(|bound| bound.contains(spell)) && era.rewired_at.is_none_or(|at| end <= at);
            let step = tally
                .steps
                .entry(began)
                .or_default()
                .entry((spell.ended.unwrap_or(usize::MAX), known))
                .or_default();
            (step.ended, step.known, step.minutes, step.sustained) =
                (spell.ended.map(|it| &self.events[it]), known, minutes, minutes > limit);
            step.customers += u64::from(section.customers);
            step.kw += section.load_kw;
            step.sections.push(&section.id);
            let feeder = grid.feeder_of(spell.section);
            let (sum, customers) = tally.feeders.entry(breaker_of(grid, feeder)).or_default();
            *sum = *sum + Interruptions::momentary_up_to(limit, section.customers.into(), minutes);
            *customers = grid.feeders()[feeder]
                .sections
                .iter()
                .map(|&it| f64::from(grid.sections()[it].customers))
                .sum();
        }
    }

    fn dark_at_start<'a>(&self, grid: &'a Grid, all: &[Spell]) -> Vec<&'a str> {
        let is_early = |place: usize| self.events[place].at < self.period.from;
        let standing =
            all.iter().filter(|it| it.began.is_none_or(is_early) && !it.ended.is_some_and(is_early));
        standing.map(|spell| &*grid.sections()[spell.section].id).collect()
    }

    /// The parts of the period that no log, or no grid, is on record for.
    fn unrecorded_times(&self, grids: &Grids) -> Vec<String> {
        let (mut unrecorded, start) = (Vec::new(), self.late_start().unwrap_or(self.period.from));
        if start.duration_since(self.period.from) > FLEET_STARTS_IN {
            unrecorded.push(format!("the logs begin only at {start:.0}"));
        }
        if start < grids.known_from() {
            let from = grids.known_from();
            unrecorded.push(format!(
                "no grid from before {from:.0} is on record, so the grid of that day stands in for it"
            ));
        }
        unrecorded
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

fn breaker_of(grid: &Grid, feeder: usize) -> &str {
    &grid.switches()[grid.feeders()[feeder].breaker].id
}

fn seconds(from: Timestamp, to: Timestamp) -> f64 {
    to.duration_since(from).as_secs_f64().max(0.0)
}

impl Indices {
    fn new(sum: Interruptions, customers: f64, known: bool) -> Self {
        Indices {
            known,
            customers,
            ci: sum.sustained,
            cmi: sum.minutes,
            saifi: sum.saifi(customers),
            saidi: sum.saidi(customers),
            caidi: sum.caidi(),
            maifi: sum.maifi(customers),
        }
    }

    fn row(self, name: &str) -> [String; 9] {
        let [customers, ci, cmi] = [self.customers, self.ci, self.cmi].map(|it| format!("{it:.0}"));
        let [saifi, saidi, caidi, maifi] = [self.saifi, self.saidi, self.caidi, self.maifi]
            .map(|it| it.map_or("-".into(), |it| format!("{it:.4}")));
        [
            name.to_owned(),
            customers,
            ci,
            cmi,
            saifi,
            saidi,
            caidi,
            maifi,
            if self.known { "" } else { "NOT KNOWN" }.into(),
        ]
    }
}

impl fmt::Display for OutageReport<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let when = |it: &Event| {
            let (switch, what) =
                (text::plain(&it.switch), it.event.to_string().replace("source_", "saw its source go "));
            format!("{switch} {what} at {:.3}{}", it.at, if it.timed { "" } else { " OR BEFORE" })
        };
        for Outage { began, ordered, steps } in &self.outages {
            let order = ordered.map(|order| format!(", on an order ({})", text::plain(order)));
            writeln!(f, "{}{}:", when(began), order.unwrap_or_default())?;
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
        let header = ["feeder", "customers", "CI", "CMI", "SAIFI", "SAIDI, min", "CAIDI, min", "MAIFI", ""];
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
                "These figures are not final: what is NOT KNOWN is counted as if no silent controller's switch had left its normal position, and the grid had not changed."
            )?;
        }
        for why in &self.not_known {
            writeln!(f, "NOT KNOWN: {}. The figures count only what is on record.", text::plain(why))?;
        }
        if !self.dark_at_start.is_empty() {
            let sections = text::plain(&self.dark_at_start.join(", "));
            writeln!(f, "Outages that began before the period or the logs are not counted: {sections}.")?;
        }
        self.gaps.iter().try_for_each(|gap| writeln!(f, "{gap}"))
    }
}
