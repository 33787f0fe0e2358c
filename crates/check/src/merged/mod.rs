//! Judges a run in which controllers were bypassed, where deadlines and answers are owed on the merged sections.
//!
//! Each set of manual switches makes an **era**. The trace is told again in the terms of that era's grid, and a checker on
//! that grid counts the cases that end in the era. The other promises stay as they were judged on the real switches.

mod retell;

use crate::checker::Checker;
use crate::docket::Docket;
use crate::report::{Excuse, Promise, Report, Verdict};
use crate::rules::HEARING_MS;
use crate::world::bypasses::SETTLING_MS;
use crate::world::history::STILL;
use larkspur_grid::{End, Grid, Position};
use larkspur_scenario::{Action, Ev, Record, Scenario};
use retell::Reteller;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// The whole trace, which only a run with bypasses keeps.
#[derive(Default)]
pub struct Kept {
    pub records: Vec<Record>,
    /// The places of the `hot_line` records of tags that a change of boundary accounts for, each with whether it was
    /// hung in the time that such a change may take.
    pub inherited_tags: BTreeMap<usize, bool>,
    /// By the place of each `manual` record: the real sections that were cold then, and when they would be warm.
    pub warming: BTreeMap<usize, Vec<(usize, f64)>>,
}

struct Era {
    records: Range<usize>,
    manual: BTreeSet<usize>,
}

/// A time in which a switch's domain has yet to learn of a change, or in which the switch is not where they take it to be.
struct Unsettled {
    switch: usize,
    window: [f64; 2],
    /// The switches whose deadlines it concerns.
    reach: Vec<usize>,
    is_off_normal: bool,
}

fn is_owed_on_merged_sections(promise: Promise) -> bool {
    matches!(promise, Promise::RideThrough | Promise::TrueAnswers)
        || (promise.is_deadline() && promise != Promise::Restart)
}

pub fn judge(grid: &Grid, scenario: &Scenario, kept: &Kept, mut report: Report) -> Report {
    let eras = eras(&kept.records);
    if eras.len() == 1 {
        return report;
    }
    let early_moves = report.violations.iter().filter(|violation| violation.promise == Promise::RideThrough);
    let false_answers =
        report.violations.iter().filter(|violation| violation.promise == Promise::TrueAnswers);
    let false_answers_at = Vec::from_iter(false_answers.map(|violation| violation.t_ms));
    let early_moves_at = Vec::from_iter(early_moves.map(|violation| violation.t_ms));
    report.violations.retain(|violation| !is_owed_on_merged_sections(violation.promise));
    forget(&mut report, is_owed_on_merged_sections);
    let (unsettled, mistold) = (unsettled(grid, &kept.records), mistold(grid, &kept.records));
    let scenario = Scenario { events: Vec::new(), ..*scenario };
    let is_fault =
        |record: &Record| matches!(&record.ev, Ev::Event(it) if matches!(it.action, Action::Fault { .. }));
    let faults = Vec::from_iter((0..kept.records.len()).filter(|&place| is_fault(&kept.records[place])));
    for era in eras {
        let ids = Vec::from_iter(era.manual.iter().map(|&switch| grid.switches()[switch].id.as_str()));
        let mut docket = Docket::default();
        match grid.with_manual(&ids, true) {
            Ok(merged) => docket.report = era.judge(grid, &merged, &scenario, kept),
            Err(objection) => {
                let at = kept.records[era.records.start].t;
                docket.broken(Promise::Harness, at, format!("A bypass was made, though {objection}."))
            }
        }
        for violation in docket.report.violations.clone() {
            // A merged section seems live though a crew has cut it, so the real switches must bear out an early move.
            let is_unconfirmed =
                violation.promise == Promise::RideThrough && !early_moves_at.contains(&violation.t_ms);
            // For the same reason they must bear out a false answer, while a manual switch is out of its place.
            let is_unconfirmed_answer =
                violation.promise == Promise::TrueAnswers && !false_answers_at.contains(&violation.t_ms);
            // A reason is dated when it was given, which may be before the change that it is now judged after.
            let judged_at = violation.t_ms.max(kept.records[era.records.start].t);
            let tagged = era.tagged_sections(grid, kept, judged_at);
            let covers = |spell: &&Unsettled| spell.covers(grid, judged_at, &violation.sentence, &tagged);
            let mut spells = unsettled.iter().filter(covers);
            let is_pardonable = violation.promise.is_deadline() || is_unconfirmed;
            if spells.any(|spell| is_pardonable || (is_unconfirmed_answer && spell.is_off_normal))
                || (is_unconfirmed_answer && mistold.iter().any(|spell| covers(&spell)))
            {
                docket.pardon(&violation, Excuse::DataDiffers);
            }
        }
        let figures = std::mem::take(&mut docket.report.figures);
        if era.records.end == kept.records.len() && faults.iter().all(|fault| era.records.contains(fault)) {
            (report.figures, report.faults) = (figures, std::mem::take(&mut docket.report.faults));
        }
        report.pool(&Report { runs: 0, ..docket.report });
    }
    report.violations.sort_by(|a, b| a.t_ms.total_cmp(&b.t_ms));
    report
}

fn forget(report: &mut Report, is_forgotten: impl Fn(Promise) -> bool) {
    let blanks = Report::default().verdicts.into_iter().filter(|blank| is_forgotten(blank.promise));
    blanks.for_each(|blank| report.verdicts[blank.promise as usize].clone_from(&blank));
}

/// The changes of one instant begin one era.
fn eras(records: &[Record]) -> Vec<Era> {
    let mut eras = vec![Era { records: 0..records.len(), manual: BTreeSet::new() }];
    for (place, record) in records.iter().enumerate() {
        let Ev::Manual { switch, set, .. } = record.ev else { continue };
        let mut era = eras.pop().expect("there is always one");
        if eras.is_empty() || records[era.records.start].t < record.t {
            eras.push(Era { records: era.records.start..place, manual: era.manual.clone() });
            era.records.start = place;
        }
        _ = if set { era.manual.insert(switch) } else { era.manual.remove(&switch) };
        eras.push(era);
    }
    eras
}

impl Era {
    /// The ids of every part of the sections on which a tag was latched at `t`, or too lately for word of its lifting to
    /// have spread. A manual switch's latches are nobody's any more.
    fn tagged_sections<'g>(&self, grid: &'g Grid, kept: &Kept, t: f64) -> BTreeSet<&'g str> {
        let mut latches = BTreeSet::new();
        for (place, record) in kept.records.iter().enumerate().take_while(|(_, record)| record.t <= t) {
            let Ev::HotLine { switch, section, set } = record.ev else { continue };
            if self.manual.contains(&switch) || kept.inherited_tags.contains_key(&place) {
                continue;
            }
            if set {
                latches.insert((switch, section));
            } else if record.t <= t - HEARING_MS {
                latches.remove(&(switch, section));
            }
        }
        let parts = |(_, section)| grid.joined(section, |switch| self.manual.contains(&switch));
        latches.into_iter().flat_map(parts).map(|part| grid.sections()[part].id.as_str()).collect()
    }

    fn judge(&self, real: &Grid, merged: &Grid, scenario: &Scenario, kept: &Kept) -> Report {
        let (mut checker, mut reteller) = (Checker::new(merged, scenario), Reteller::new(real, merged));
        let mut before = Report::default().verdicts;
        for (place, record) in kept.records[..self.records.end].iter().enumerate() {
            if place == self.records.start {
                let so_far = checker.report_at(record.t);
                so_far.violations.clear();
                before.clone_from(&so_far.verdicts);
                for &(part, warm_at) in kept.warming.get(&place).into_iter().flatten() {
                    let section = merged.section_holding(&real.sections()[part].id);
                    let factor = real.cold_load(part).map_or(1.0, |cold| cold.factor);
                    let more_kw = (factor - 1.0) * real.sections()[part].load_kw;
                    checker.inherit_cold(
                        record.t,
                        section.expect("both grids are of one file"),
                        more_kw,
                        warm_at,
                    );
                }
            }
            let Some(record) = reteller.retell(record) else { continue };
            checker.push(&record);
            if let Ev::HotLine { switch, section, .. } = record.ev
                && let Some(&is_in_time) = kept.inherited_tags.get(&place)
            {
                checker.inherit_tag(switch, section, is_in_time);
            }
        }
        let mut report = match kept.records.get(self.records.end) {
            Some(next) => std::mem::take(checker.report_at(next.t)),
            None => checker.finish(),
        };
        report.verdicts.iter_mut().zip(&before).for_each(|(verdict, before)| subtract(verdict, before));
        report.violations.retain(|violation| is_owed_on_merged_sections(violation.promise));
        forget(&mut report, |promise| !is_owed_on_merged_sections(promise));
        report
    }
}

fn subtract(verdict: &mut Verdict, before: &Verdict) {
    verdict.held -= before.held;
    for (excuse, count) in &mut verdict.excused {
        *count -= before.excused.get(excuse).unwrap_or(&0);
    }
    verdict.excused.retain(|_, count| *count > 0);
    // An earlier case may have been pardoned since.
    verdict.broken = verdict.broken.saturating_sub(before.broken);
    verdict.late = verdict.late.saturating_sub(before.late);
}

fn unsettled(grid: &Grid, records: &[Record]) -> Vec<Unsettled> {
    let (mut spells, mut manual, mut changed_at) = (Vec::<Unsettled>::new(), BTreeSet::new(), 0.0);
    for &Record { t, ref ev } in records {
        match *ev {
            Ev::Manual { switch, set, .. } => {
                _ = if set { manual.insert(switch) } else { manual.remove(&switch) };
                let own = spells.iter_mut().filter(|spell| spell.switch == switch);
                own.for_each(|spell| spell.window[1] = spell.window[1].min(t));
                spells.push(Unsettled::in_domain(grid, switch, [t, t + SETTLING_MS]));
                changed_at = t;
            }
            // A controller was down or out of touch, and has its slice only now.
            Ev::Provisioned { section, differs: false } if t > changed_at + SETTLING_MS / 2.0 => {
                let window = [changed_at, t + SETTLING_MS];
                spells.extend(
                    grid.members(End::Section(section))
                        .iter()
                        .map(|&switch| Unsettled::in_domain(grid, switch, window)),
                );
            }
            Ev::Position { switch, to, .. }
                if manual.contains(&switch) && to == grid.switches()[switch].normal =>
            {
                let own =
                    spells.iter_mut().filter(|spell| spell.switch == switch && spell.window[1] == STILL);
                own.for_each(|spell| spell.window[1] = t + SETTLING_MS);
            }
            Ev::Position { switch, .. } if manual.contains(&switch) => {
                spells.push(Unsettled::off_normal(grid, switch, t))
            }
            _ => {}
        }
    }
    spells
}

/// An era is told without its manual switches' moves. So a switch that opened while one of those stood open may seem to have
/// darkened line that was dark already, and from that bypass on only the real switches show what its hold is owed.
fn mistold(grid: &Grid, records: &[Record]) -> Vec<Unsettled> {
    let (mut spells, mut stand_open, mut stood_open_first) = (Vec::new(), BTreeSet::new(), BTreeSet::new());
    for &Record { t, ref ev } in records {
        match *ev {
            Ev::Position { switch, to: Position::Open, .. } => {
                let shares_a_feeder = |other: &&usize| {
                    grid.feeders_of(**other).iter().any(|it| grid.feeders_of(switch).contains(it))
                };
                stood_open_first.extend(stand_open.iter().filter(shares_a_feeder).copied());
                stand_open.insert(switch);
            }
            Ev::Position { switch, .. } => _ = stand_open.remove(&switch),
            Ev::Manual { switch, set: true, .. } if stood_open_first.contains(&switch) => {
                spells.push(Unsettled::off_normal(grid, switch, t))
            }
            _ => {}
        }
    }
    spells
}

impl Unsettled {
    fn in_domain(grid: &Grid, switch: usize, window: [f64; 2]) -> Unsettled {
        Unsettled {
            switch,
            window,
            reach: grid.domain_switches(switch).into_iter().collect(),
            is_off_normal: false,
        }
    }

    /// Only line on its own feeder, or a way through that, is other than it seems.
    fn off_normal(grid: &Grid, switch: usize, since: f64) -> Unsettled {
        let feeders = grid.feeders_of(switch).iter().map(|&feeder| &grid.feeders()[feeder]);
        let reach = feeders.flat_map(|feeder| feeder.switches.iter().copied()).collect();
        Unsettled { switch, window: [since, STILL], reach, is_off_normal: true }
    }

    /// A sentence quotes the ids of the switches and sections that it is about. A reason also names what is in its way,
    /// which seems no obstacle if it lies in line that an open manual switch has darkened. That goes only for a tag that
    /// really hangs, on one of the `tagged` sections.
    fn covers(&self, grid: &Grid, t: f64, sentence: &str, tagged: &BTreeSet<&str>) -> bool {
        let is_named = |id: &str| {
            sentence.contains(&format!("{id:?}"))
                || (self.is_off_normal
                    && tagged.contains(id)
                    && sentence.contains(&format!("A hot-line tag hangs on {id}. ")))
        };
        let is_about = |switch: usize| {
            is_named(&grid.switches()[switch].id)
                || grid.ends(switch).iter().any(|&end| is_named(grid.end_id(end)))
        };
        (self.window[0]..=self.window[1]).contains(&t) && self.reach.iter().copied().any(is_about)
    }
}
