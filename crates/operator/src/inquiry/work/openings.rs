//! A job's opening may darken only what its sheet said.
//!
//! A fault or another operator can bring other load onto the line at any time, and an `open` darkens whatever its switch then
//! feeds. So the layout is read just before each opening, and again just after it, for load that came in between.

use super::layout::LiveLayout;
use super::sheet::{Load, Sheet};
use super::{Job, find_switch};
use crate::Error;
use crate::inquiry::Console;
use larkspur_grid::{Grid, Side};
use std::collections::BTreeSet;

/// What one job knows from one opening to the next.
pub(super) struct Openings<'g> {
    grid: &'g Grid,
    /// The sections that the job may darken.
    allowed: BTreeSet<usize>,
    /// The first look covers all the job's switches, so that a sheet which is already out of date darkens nobody.
    unlooked: Vec<usize>,
    /// Those that were silent, or did not come to rest. A second wait for one would make the others' answers old.
    passed_over: BTreeSet<usize>,
}

impl<'g> Openings<'g> {
    pub fn of(grid: &'g Grid, job: &Job, sheet: &Sheet) -> Result<Openings<'g>, Error> {
        let dropped = sheet.stays_dark.sections.iter().filter_map(|id| grid.section_index(id));
        let allowed = job.sections(grid)?.into_iter().chain(dropped).collect();
        let passed_over = sheet.silent.iter().map(|id| find_switch(grid, id)).collect::<Result<_, _>>()?;
        Ok(Openings { grid, allowed, unlooked: job.switches(grid)?, passed_over })
    }

    /// The layout just before this switch is opened, or why it must not be.
    pub fn look_before(&mut self, console: &mut Console, switch: usize) -> Result<LiveLayout<'g>, String> {
        let mut switches = std::mem::take(&mut self.unlooked);
        switches.push(switch);
        let layout = self.look(console, &switches);
        let unplanned = self.unplanned(fed_through(&layout, &switches));
        if unplanned.is_empty() {
            return Ok(layout);
        }
        Err(format!("The layout has changed, and the next steps would darken {} too.", unplanned.briefly()))
    }

    /// Why the job must stop, now that this switch has been opened.
    pub fn look_after(
        &mut self,
        console: &mut Console,
        switch: usize,
        before: &LiveLayout,
    ) -> Option<String> {
        let after = self.look(console, &[switch]);
        let (unplanned, id) = (self.unplanned(switched_off(before, &after, switch)), after.switch_id(switch));
        (!unplanned.is_empty()).then(|| {
            format!(
                "Load came onto {id} just before it opened, so its hold has DARKENED {}.",
                unplanned.briefly()
            )
        })
    }

    fn look(&mut self, console: &mut Console, switches: &[usize]) -> LiveLayout<'g> {
        loop {
            let unasked = self.passed_over.iter().copied().filter(|it| !switches.contains(it)).collect();
            let layout = console.layout_at_rest(self.grid, switches, &unasked);
            let was_awaited = |&switch: &usize| !layout.switch(switch).heard || layout.switch(switch).moving;
            let known = self.passed_over.len();
            self.passed_over.extend(layout.asked().filter(was_awaited));
            if self.passed_over.len() == known {
                return layout;
            }
        }
    }

    fn unplanned(&self, darkened: BTreeSet<usize>) -> Load {
        Load::of(self.grid, &darkened - &self.allowed)
    }
}

fn fed_through(layout: &LiveLayout, switches: &[usize]) -> BTreeSet<usize> {
    let feeds = layout.feeds();
    feeds.sections().filter(|&it| feeds.way_up(it).any(|(_, feed)| switches.contains(&feed))).collect()
}

/// The sections that a command to this switch has darkened between two looks.
pub(super) fn switched_off(before: &LiveLayout, after: &LiveLayout, switch: usize) -> BTreeSet<usize> {
    let is_new =
        |side: Side| after.switch(switch).switched_off[side] && !before.switch(switch).switched_off[side];
    if !Side::BOTH.into_iter().any(is_new) {
        return BTreeSet::new();
    }
    let mut undone = after.clone();
    undone.switch_mut(switch).closed = true;
    &BTreeSet::from_iter(undone.feeds().sections()) - &BTreeSet::from_iter(after.feeds().sections())
}
