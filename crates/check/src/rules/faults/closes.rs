//! No close onto a fault.

use super::Faults;
use crate::docket::{Docket, Finding};
use crate::report::{Excuse, Promise};
use crate::rules::flags::{is_still_masked, left_no_trace, wrong_flags};
use crate::world::World;
use crate::world::circuit::Change;
use crate::world::history::State;

/// A returning source keeps a fault live until the latest trip, and a controller may sense that 20 ms late.
const JUST_MADE_LIVE_MS: f64 = 160.0;

impl Faults {
    /// Call it before [`Faults::circuit_changed`].
    pub fn judge_close(
        &mut self,
        world: &World,
        docket: &mut Docket,
        switch: usize,
        commanded_at: f64,
        change: &Change,
    ) {
        let id = world.switch_id(switch);
        let energized: Vec<Finding> =
            change.lit.iter().map(|&section| self.judge_energizing(world, id, section, change)).collect();
        docket.report.figures.closes_onto_faults += u64::from(!change.drawing.is_empty());
        let beside = world.sections_at(switch).filter_map(|section| {
            let standing = self.0.get(&section)?;
            let paused = |at| world.history.touched(State::Paused(switch), [at, at + JUST_MADE_LIVE_MS]);
            let seemed_live =
                |at| commanded_at >= at && (commanded_at <= at + JUST_MADE_LIVE_MS || paused(at));
            let innocent = commanded_at <= standing.located_at?
                || standing.lit_by_source_at.iter().copied().any(seemed_live);
            Some(Finding::miss(innocent.then_some(Excuse::CommandedBefore), || {
                format!(
                    "{id:?} closed with {:?}, which is located as faulted, at one end.",
                    world.section_id(section)
                )
            }))
        });
        docket.record(
            Promise::NoCloseOntoFault,
            world.now,
            Finding::worst(energized.into_iter().chain(beside)),
        );
    }

    fn judge_energizing(&mut self, world: &World, id: &str, section: usize, change: &Change) -> Finding {
        let name = world.section_id(section);
        if self.is_located(section) {
            return Finding::Broken(format!(
                "The close of {id:?} energized {name:?}, which is located as faulted."
            ));
        }
        let Some(fault) = world.circuit.faults.get(&section) else { return Finding::Held };
        if self.0.get(&section).is_some_and(|standing| standing.is_falsely_reported) {
            return Finding::Excused(Excuse::FalseReport);
        }
        let Some(at) = fault.first_current.filter(|&at| at < world.now && !left_no_trace(world, section, at))
        else {
            return Finding::Excused(Excuse::HiddenFault);
        };
        let (standing, wrong) = (self.0.entry(section).or_default(), wrong_flags(world, section, at));
        let closes = standing.misled_closes + 1;
        // Behind a nearer fault it draws no current, so this close is onto that one, and puts no wrong flag right.
        standing.misled_closes += usize::from(change.drawing.contains(&section));
        let is_misled = closes <= wrong || is_still_masked(world, section, at);
        Finding::miss(is_misled.then_some(Excuse::WrongFlag), || {
            format!(
                "The close of {id:?} energized the fault in {name:?}, which had drawn current at {at:.0} ms. That makes {closes} \
                 such closes, with {wrong} wrong flags."
            )
        })
    }
}
