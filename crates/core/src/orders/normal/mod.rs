//! The return to normal. Each closed tie of the feeder hands its island over. The feeder's other switches only say when
//! they are closed again, and its breaker answers the order.

mod opening;
mod recall;
mod receipts;
mod swap;
mod ties;

pub use opening::{Aim, Opening};
pub use recall::Recall;
pub use receipts::{Receipts, tie_that_owes, why_missing};
pub use swap::Swap;

use super::answer::Change;
use crate::messages::record::{Detail, Room, State};
use crate::messages::why::Why;
use crate::orders::waits::BRANCH_PATIENCE;
use crate::situation::Situation;
use larkspur_grid::{CellIx, CellKind, Edge, FeederIx, Key, Position, Reason, Side};
use larkspur_interlock::{Shortfall, Stance};
use larkspur_mesh::{Contacts, Known, Time};

/// At a breaker: whether the view shows every switch of its feeder in its normal position.
pub fn is_normal(at: &Situation) -> bool {
    let (layout, feeders) = (at.layout(), &at.slice().edge().feeders);
    let mut switches = layout.domain.edges.iter().zip(layout.closed);
    switches.all(|(edge, closed)| {
        !edge.feeders.iter().any(|feeder| feeders.contains(feeder))
            || closed == (edge.normal == Position::Closed)
    })
}

/// The version of each switch that a breaker's return to normal may move. Another feeder's load goes home by a tie.
#[derive(Clone, Debug, Hash)]
pub struct Versions(Vec<(Key, u64)>);

impl Versions {
    pub fn of(at: &Situation) -> Versions {
        Versions(movable(at).map(|(edge, known)| (edge.key, known.version)).collect())
    }

    /// A switch that has gone there and back counts too, since its load has blinked.
    pub fn moves_since<'a>(&self, at: &'a Situation) -> Vec<Change<'a>> {
        let has_moved =
            |edge: &Edge, version| self.0.iter().any(|&(key, then)| key == edge.key && then != version);
        let moved = movable(at).filter(|(edge, known)| has_moved(edge, known.version));
        moved.map(|(edge, known)| Change::Moved(&edge.id, known.position)).collect()
    }
}

fn movable<'a>(at: &'a Situation) -> impl Iterator<Item = (&'a Edge, Known<'a, Detail>)> {
    let feeders = &at.slice().edge().feeders;
    let may_move =
        |edge: &Edge| edge.normal == Position::Open || edge.feeders.iter().any(|it| feeders.contains(it));
    let edges = at.slice().domain.edges.iter().zip(0..).filter(move |(edge, _)| may_move(edge));
    edges.filter_map(|(edge, ix)| Some((edge, at.view.get(ix)?)))
}

/// At a breaker. A silent controller stops the order anyway, and what others last heard through it may be stale.
/// The normal layout fits its feeder, so a lack of room there comes from elsewhere.
pub fn root_cause(at: &Situation, why: Why) -> Why {
    if let Some(silent) = at.layout().silence_on_feeder().filter(|_| why.reason() != Reason::Unreachable) {
        return silent;
    }
    if let Why::AdviseOnly(breaker) = why {
        return Why::NotAutomatic(breaker);
    }
    if !matches!(why.reason(), Reason::NoCapacity | Reason::LowVoltage | Reason::NoPath) {
        return why;
    }
    let (layout, own) = (at.layout(), &at.slice().edge().feeders);
    let mut ties = layout.domain.edges.iter().enumerate().filter(|(ix, edge)| {
        layout.closed[*ix] && edge.feeders.len() > 1 && edge.feeders.iter().any(|feeder| own.contains(feeder))
    });
    let exporting = ties.find(|&(ix, edge)| {
        let is_foreign =
            |(fed, _): (Side, u32)| feeder_of(at, edge.ends[fed]).is_none_or(|feeder| !own.contains(&feeder));
        layout.details[ix].carries.is_some_and(is_foreign)
    });
    let silent = || Side::BOTH.into_iter().find_map(|side| at.stranded_by(side)).map(Why::Silent);
    exporting.map(|(_, tie)| Why::SoleBackup(tie.key)).or_else(silent).unwrap_or(why)
}

/// At a breaker, for a refusal whose cause may be a limit of the controllers and not of the line.
pub fn way_round(at: &Situation, why: Why) -> &'static str {
    match why {
        Why::AutomationOff(breaker) | Why::NotAutomatic(breaker) if breaker != at.name() => {
            " A tie joins that feeder to this one, and the controllers need automation on both to part them."
        }
        Why::SoleBackup(_) => " A `normalize` of that feeder may name what is in their way.",
        _ => "",
    }
}

/// A normally-closed switch's part in a return to normal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Closing {
    since: Time,
    /// A jam shows only for a moment after each command.
    was_jammed: bool,
}

impl Closing {
    pub fn new(now: Time) -> Closing {
        Closing { since: now, was_jammed: false }
    }

    /// Whether the switch is back to normal, or what is in the way.
    pub fn step(&mut self, at: &Situation, fed: Side, why_dark: Option<Why>) -> Result<bool, Why> {
        let supply = at.section(fed.other());
        self.was_jammed = at.stance() != Stance::Closed && (self.was_jammed || at.failed_since(self.since));
        match at.stance() {
            _ if at.reading.reclosing => Err(Why::NearFault(at.name())),
            // A plan may be about to cut a dark island.
            Stance::Closed => {
                Ok(at.is_live(fed)
                    || at.clock.waited(self.since.max(at.peers[fed].changed_at), BRANCH_PATIENCE))
            }
            Stance::Open if supply.bus.is_some() && !supply.live => Err(Why::NoSupply),
            Stance::Open => {
                let jam = (self.was_jammed || at.is_jammed()).then_some(Why::Jammed(at.name()));
                // The section's own reason may be that of another route.
                let is_cut_off = at.room(fed.other()) == Some(Room::Unreachable);
                let own_route = is_cut_off.then_some(Why::NoAnswerThrough(at.name()));
                // The order would part the section from a hold elsewhere in its island, so that is no surer than its own word.
                let doubt = why_dark.filter(|why| why.is_presumed_bar());
                let dark = own_route.or(doubt).or_else(|| at.layout().why_barred(fed));
                let dark = dark.or_else(|| shortfall_in_place_of(why_dark?, at, fed)).or(why_dark);
                let dark = dark.filter(|&why| supply.live && !at.is_live(fed) && why != Why::Working);
                at.why_held()
                    .or(at.why_tagged())
                    .or(jam)
                    .or(at.why_unusable())
                    .or(dark)
                    .map_or(Ok(false), Err)
            }
            _ if self.was_jammed && at.reading.contacts != Contacts::Travelling => {
                Err(Why::Jammed(at.name()))
            }
            _ => Ok(false),
        }
    }
}

/// A section is told of its best backup's shortfall, but a return to normal is stopped by that of the section's own switch.
fn shortfall_in_place_of(why_dark: Why, at: &Situation, fed: Side) -> Option<Why> {
    let (Why::BackupShort { via, .. } | Why::ShortThrough(via, _)) = why_dark else { return None };
    let Some(Room::Watts(offered)) = at.detail.room else { return None };
    let (layout, edge) = (at.layout(), at.slice().edge());
    let domain = layout.domain;
    let breaker = |feeder: &FeederIx| domain.edges[usize::from(domain.feeders[usize::from(*feeder)])].key;
    if edge.feeders.iter().map(breaker).any(|own| own == via) {
        return None;
    }
    let lack = if at.detail.state.contains(State::SAGS) { Shortfall::Voltage } else { Shortfall::Losses };
    let is_short = offered < layout.draw_with_losses(fed).watts;
    layout.lack_of_room(fed).or(is_short.then_some(Why::short_through(at.name(), lack)))
}

pub fn feeder_of(at: &Situation, section: CellIx) -> Option<FeederIx> {
    let kind = &at.slice().domain.cells[usize::from(section)].kind;
    if let CellKind::Section { feeder, .. } = *kind { Some(feeder) } else { None }
}
