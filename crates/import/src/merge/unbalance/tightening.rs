//! The grid's floors and ratings, as they are tightened to refuse the layouts that fail on one phase.

use super::hours::Hour;
use super::trials::Trial;
use crate::Report;
use crate::merge::draft::{round, turn_round};
use crate::merge::ratings::UNLIMITED_KW;
use larkspur_grid::{Grid, GridFile};
use std::fmt::Display;

/// A figure goes this far past the layout that it is to refuse, and so refuses those that are much like it too.
const FLOOR_STEP_PU: f64 = 0.002;
const RATING_STEP: f64 = 0.98;
const ROUNDING: f64 = 1e-6;

#[derive(Clone, Copy, PartialEq)]
enum Field {
    Floor,
    Rating,
    Export,
    /// Of a tie from one of its sides, at twice its index plus the side: 1 if it may feed so, and 0 if not.
    Way,
}

/// A limit on a section or a switch. Each is an upper one, so a floor and the voltage that it limits are negated.
#[derive(Clone, Copy)]
struct Figure {
    now: f64,
    at_first: f64,
    /// The normal layout needs this.
    tightest: f64,
}

/// For each field, a figure for each section or switch.
pub struct Limits([Vec<Figure>; 4]);

/// All that the limits are held against, each with its section or switch. The far ends of the tree come first.
fn readings(trial: &Trial) -> impl Iterator<Item = (Field, usize, f64)> {
    let ways = trial.ties.iter().map(|&(tie, side)| (Field::Way, 2 * tie + side, 1.0));
    let figures = trial.branches.iter().zip(&trial.exports_kw).rev().flat_map(|(branch, &export_kw)| {
        [
            (Field::Floor, branch.section, -branch.voltage_pu),
            (Field::Rating, branch.switch, branch.kw),
            (Field::Export, branch.switch, export_kw),
        ]
    });
    figures.chain(ways)
}

impl Limits {
    pub fn new(grid: &Grid, is_stated: &dyn Fn(usize) -> bool, keeps_floors: bool) -> Limits {
        let figure = |now, tightest| Figure { now, at_first: now, tightest };
        let (sections, switches) = (0..grid.sections().len(), 0..grid.switches().len());
        let highest_pu =
            |it: usize| if keeps_floors { grid.floor_pu(it) } else { grid.normal_branch(it).voltage_pu };
        let floors = sections.clone().map(|it| figure(-grid.floor_pu(it), -highest_pu(it)));
        let of_switch = |switch: usize, kw: Option<f64>| {
            figure(kw.unwrap_or(UNLIMITED_KW), if is_stated(switch) { f64::INFINITY } else { 0.0 })
        };
        let export_kw =
            |switch: usize| grid.switches()[switch].export_limit(grid.kv(switch)).map(|(kw, _)| kw);
        let mut ratings: Vec<Figure> =
            switches.clone().map(|it| of_switch(it, grid.switches()[it].rating_kw)).collect();
        let mut exports: Vec<Figure> = switches.map(|it| of_switch(it, export_kw(it))).collect();
        for section in sections {
            let branch = grid.normal_branch(section);
            ratings[branch.switch].tightest += branch.kw;
            exports[branch.switch].tightest += grid.normal_export_kw(section);
        }
        let ways = (0..2 * ratings.len()).map(|way| of_switch(way / 2, Some(1.0)));
        Limits([floors.collect(), ratings, exports, ways.collect()])
    }

    pub fn admit(&self, trial: &Trial) -> bool {
        readings(trial).all(|(field, at, reading)| reading <= self.0[field as usize][at].now + ROUNDING)
    }

    /// Tightens the one figure that refuses `failed` and the least load of the `sound` trials. False if none can.
    pub fn refuse<'a>(&mut self, failed: &Trial, hour: Hour, sound: impl Iterator<Item = &'a Trial>) -> bool {
        let choice = |(field, at, reading): (Field, usize, f64)| {
            let past = match field {
                Field::Floor => round(reading - FLOOR_STEP_PU, 4),
                Field::Way => 0.0,
                Field::Rating | Field::Export => (reading * RATING_STEP).floor(),
            };
            let can_refuse = past >= self.0[field as usize][at].tightest && past + ROUNDING < reading;
            (can_refuse && (field != Field::Export || hour.exports)).then_some((field, at, past))
        };
        let choices: Vec<(Field, usize, f64)> = readings(failed).filter_map(choice).collect();
        // For each figure: where it would go, and the load that would be refused with it.
        let mut losses = self.0.each_ref().map(|figures| vec![(f64::INFINITY, 0.0); figures.len()]);
        choices.iter().for_each(|&(field, at, past)| losses[field as usize][at].0 = past);
        for trial in sound.filter(|trial| self.admit(trial)) {
            for (field, at, reading) in readings(trial) {
                let (past, lost_kw) = &mut losses[field as usize][at];
                *lost_kw += if reading > *past { trial.added_kw } else { 0.0 };
            }
        }
        let lost_kw = |&(field, at, _): &(Field, usize, f64)| losses[field as usize][at].1;
        let Some((field, at, past)) = choices.into_iter().min_by(|a, b| lost_kw(a).total_cmp(&lost_kw(b)))
        else {
            return false;
        };
        self.0[field as usize][at].now = past;
        true
    }

    pub fn write(&self, mut file: GridFile, report: &mut Report) -> GridFile {
        let mut note = |id: &str, field: &str, figure: &dyn Display| {
            let text = "These figures were tightened, since a transfer that they allowed passes 1.1 p.u., or fails on one phase:";
            report.assume(text).items.push(format!("{id}: {field} {figure}"));
        };
        let [floors, ratings, exports, ways] = &self.0;
        for (section, floor) in file.sections.iter_mut().zip(floors).filter(|(_, it)| it.now != it.at_first) {
            section.min_voltage_pu = Some(-floor.now);
            note(&section.id, "min_voltage_pu", &-floor.now);
        }
        for ((switch, rating), export) in file.switches.iter_mut().zip(ratings).zip(exports) {
            if rating.now != rating.at_first {
                (switch.rating_kw, switch.rating_assumed) = (Some(rating.now), false);
                note(&switch.id, "rating_kw", &rating.now);
            }
            if export.now != export.at_first {
                note(&switch.id, "export_kw", &export.now);
            }
            if export.now != export.at_first || rating.now != rating.at_first {
                let is_implied = export.now == rating.now && !switch.limits_kva();
                switch.export_kw = (!is_implied).then_some(export.now);
            }
        }
        for (tie, ways) in file.switches.iter_mut().zip(ways.chunks(2)) {
            let is_barred = [ways[0].now == 0.0, ways[1].now == 0.0];
            if is_barred[0] && (is_barred[1] || tie.one_way) {
                (tie.rating_kw, tie.export_kw) = (Some(0.0), None);
                note(&tie.id, "rating_kw", &0);
            } else if is_barred.contains(&true) {
                if is_barred[0] {
                    turn_round(tie);
                }
                tie.one_way = true;
                note(&tie.id, "one_way towards", &tie.ends[1]);
            }
        }
        file
    }
}
