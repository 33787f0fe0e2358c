//! Only the member that a fault's current went in by has its record. That member may leave the section, or lose its latches.
//! So a start that can't rule a lost record out makes the dark section a suspect.

use crate::guards::{Guards, SideGuards};
use crate::relatch::{Boundaries, Loss};
use crate::warden::Found;
use larkspur_grid::{Key, Side, Slice};
use larkspur_mesh::Automation;

/// A driver's gap adds a multiple of this to its counts.
const COUNT_LEAP: u32 = 1 << 16;

#[derive(Clone, Copy)]
pub struct Suspect {
    pub side: Side,
    /// Otherwise a member may yet rule the fault out.
    pub is_firm: bool,
}

impl Suspect {
    pub fn warning(self, slice: &Slice) -> String {
        let section = &slice.domain.cells[usize::from(slice.edge().ends[self.side])].id;
        let unless = if self.is_firm { "" } else { ", unless the switch that fed it rules that out" };
        format!(
            "the record of a fault in {section:?} may have been lost, so it waits for a repair report{unless}"
        )
    }
}

/// `losses` are what the start latches besides.
pub fn suspects(slice: &Slice, boundaries: Boundaries, found: Found, losses: &[Loss]) -> Vec<Suspect> {
    let suspect = |side: Side| {
        if losses.iter().any(|loss| loss.inheriting_side() == Some(side)) {
            on_a_new_boundary(slice, boundaries, found, side)
        } else {
            let record = found.reading.sides[side].record;
            let noted = found.noted.filter(|&noted| !is_older_than_latches(noted, found));
            let had_record =
                boundaries.noted(side, noted).and_then(SideGuards::locator) == Some(slice.edge().key);
            (had_record && record.is_empty() && !record.is_reset).then_some(Suspect { side, is_firm: true })
        }
    };
    Side::BOTH.into_iter().filter(|&side| !found.reading.sides[side].live).filter_map(suspect).collect()
}

/// Release 0.6.0 noted no watermark with a fault, and a page may keep its watermark while its store is replaced.
fn is_older_than_latches(noted: Guards, found: Found) -> bool {
    (1..found.watermark).contains(&noted.watermark) && found.reading.automation != Automation::Unset
}

fn on_a_new_boundary(slice: &Slice, boundaries: Boundaries, found: Found, side: Side) -> Option<Suspect> {
    let is_member = |key: Key| {
        key == slice.edge().key || slice.neighbours.iter().any(|it| it.key == key && it.shares[side])
    };
    let old_lines = found.noted.into_iter().flat_map(|noted| noted.sides).filter(|old| !boundaries.has(old));
    let has_locator_left = old_lines.filter_map(SideGuards::locator).any(|key| !is_member(key));
    if has_locator_left || has_strange_line(slice, boundaries, found, side) {
        return Some(Suspect { side, is_firm: true });
    }
    let count = found.reading.sides[side].changes;
    let was_cleared = found.noted.is_some_and(|noted| was_cleared(noted, boundaries, count));
    (!was_cleared).then_some(Suspect { side, is_firm: false })
}

/// Since its last start, line has come that no member has ever sensed.
fn has_strange_line(slice: &Slice, boundaries: Boundaries, found: Found, side: Side) -> bool {
    let section = &slice.domain.cells[usize::from(slice.edge().ends[side])].id;
    let was_served = |&at: &u64| {
        let hung = found.noted.into_iter().flat_map(|noted| noted.tagged_at);
        found.tagged_at.get(section) > Some(&at) && hung.max() >= Some(at)
    };
    // Release 0.6.0 did not say what a tag was for. Only beside a bypass can it be for anything else.
    let is_adopted = found.adopted_at.get(section).map_or(slice.retired.is_empty(), |at| !was_served(at));
    is_adopted && boundaries.is_listed(side, found.first_tags, found.noted)
}

/// Each line that has changed was noted as clear of faults or as repaired, in the outage that has this count.
fn was_cleared(noted: Guards, boundaries: Boundaries, count: u32) -> bool {
    let changed = Vec::from_iter(Side::BOTH.into_iter().filter(|&then| !boundaries.has(&noted.sides[then])));
    let is_now = |at: u32| count.wrapping_sub(at).is_multiple_of(COUNT_LEAP);
    let cleared_at =
        |then: Side| noted.cleared_at[then].or(noted.sides[then].repaired().map(|it| it.changes));
    !changed.is_empty() && changed.into_iter().all(|then| cleared_at(then).is_some_and(is_now))
}
