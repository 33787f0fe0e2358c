//! Room that the ledgers' bounds on losses hide from the normal layout.
//!
//! A source judges a part of the normal layout by its load alone, since the whole is known to fit. The room that it
//! offers is what is left beside the bounds, which may be too little for the last sections of that layout.

use crate::messages::record::Room;
use crate::situation::Situation;
use larkspur_grid::{CellKind, Side};
use larkspur_interlock::{Draw, Member, Need};

/// A section's own line loses less than this share of its load.
const LOSS_IS_ONE_IN: u32 = 20;

/// What a breaker passes down for the section on this side, where its source has offered `room`.
pub fn with_hidden_room(at: &Situation, fed: Side, room: Room) -> Room {
    match room {
        Room::Watts(watts) => Room::Watts(watts.saturating_add(hidden_watts(at, fed).unwrap_or(0))),
        silent => silent,
    }
}

/// No more than its own feeder lacks of its normal load, so a whole feeder offers its ties nothing that they can't have.
fn hidden_watts(at: &Situation, fed: Side) -> Option<u32> {
    let source = at.section(fed.other());
    let is_limited = source.bus?.capacity_watts < u32::MAX;
    if !is_limited || at.lock.forecast(fed.other()).unplanned_watts > 0 {
        return None;
    }
    let losses = |member: &Member| match member.status.stake.draw {
        Draw::Nothing => Some(0),
        Draw::UpTo(need) => need.normal_losses(),
        Draw::Unsure { .. } => None,
    };
    let bounds = source.members.iter().try_fold(0_u32, |sum, it| Some(sum.saturating_add(losses(it)?)))?;
    let draw = at.draw(fed).filter(|_| bounds > 0)?;
    let lacking = normal_watts(at).saturating_sub(draw.watts.saturating_sub(draw.normal_losses()?));
    Some(bounds.min(lacking.saturating_add(lacking / LOSS_IS_ONE_IN)))
}

/// The load of this breaker's feeder in the normal layout.
fn normal_watts(at: &Situation) -> u32 {
    let own = &at.slice().edge().feeders;
    let kinds = at.slice().domain.cells.iter().map(|cell| &cell.kind);
    let sections =
        kinds.filter(|kind| matches!(kind, CellKind::Section { feeder, .. } if own.contains(feeder)));
    sections.map(|kind| Need::of(kind).watts).fold(0, u32::saturating_add)
}
