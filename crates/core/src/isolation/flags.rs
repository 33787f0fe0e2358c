//! The waits that make up for a sensor which fails to show a fault current, or the voltage that ends its record.

use crate::clock::Clock;
use crate::isolation::waits::{LONGEST_SHOT, RECLOSE_MARGIN, SUPPLY_STANDS_IN};
use crate::situation::{Situation, Wishes};
use crate::waits::{CONTRADICTED_FOR, ms};
use larkspur_grid::walk::{Visit, across, is_section, walk};
use larkspur_grid::{CellKind, Side};
use larkspur_interlock::{Interlock, Member, Request, Stance, fed_last};
use larkspur_mesh::{Cause, Flag, Reading, Time};

/// For the section on one side.
#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct Flags {
    live_at: Option<Time>,
    /// It is at the head of an outage that may have ended a current which it didn't see, and it may close again at once.
    awaits_members: bool,
    /// It opened within a shot of coming live, so no wait rules that out.
    opened_on_blip: bool,
    /// When the live section last had a record of current going in, or may have had before this start. An outage that
    /// follows within a dead time renews it, since a recloser that closes in the dark has not tried its line.
    current_at: Option<Time>,
    /// That was so shortly before the outage that a recloser at or beyond a member may since have closed onto its fault.
    awaits_reclosers: bool,
    /// Since when a stand-in has read live, with a record and no current.
    unproved_since: Option<Time>,
}

impl Flags {
    /// Call it before the interlock has stepped on `reading`.
    pub fn follow(&mut self, side: Side, reading: &Reading, lock: &Interlock, clock: &Clock) {
        let section = &lock.sections()[side];
        let sensed = reading.sides[side];
        let is_start = section.members.own().number == 0;
        if is_start || (sensed.live && sensed.record.seen(Flag::Into).is_some()) {
            self.current_at = Some(clock.now);
        }
        if sensed.changes == section.changes() {
            return;
        }
        let dead_ms = lock.site().slice.domain.longest_dead_ms.ceil() as u64;
        let dead_time = ms(dead_ms) + RECLOSE_MARGIN;
        if !section.live {
            self.live_at = Some(clock.now);
            self.current_at = self.current_at.map(|_| clock.now);
        }
        self.current_at.take_if(|at| clock.now >= *at + dead_time);
        self.awaits_reclosers = dead_ms > 0 && !sensed.live && self.current_at.is_some();
        let was_brief = self.live_at.is_some_and(|at| clock.now < at + LONGEST_SHOT);
        let cause = fed_last(reading, side).map(|it| it.cause);
        self.awaits_members = cause.is_some_and(|cause| match cause {
            Cause::Protection => false,
            Cause::Supply => lock.sections()[side.other()].bus.is_some(),
            Cause::Command | Cause::Handle | Cause::Other => was_brief || reading.flags_failed,
        });
        self.opened_on_blip = was_brief && cause != Some(Cause::Supply) && !is_start;
        self.unproved_since = None;
    }

    pub fn are_in_doubt(&self) -> bool {
        self.awaits_members || self.awaits_reclosers
    }

    /// It needs to know that the members whose word its stand-in follows are still there.
    pub fn is_proving(&self) -> bool {
        self.unproved_since.is_some()
    }

    pub fn settle(&mut self, at: &Situation, side: Side, wishes: &mut Wishes) {
        if self.has_supply_stood(at, side) {
            wishes.request(Request::SupplyStands(side));
        }
        if !self.are_in_doubt() || at.is_live(side) {
            return;
        }
        let (section, is_overdue) = (at.section(side), at.dark_for(side, CONTRADICTED_FOR));
        let is_unheard = |ix: usize| {
            section.ledger().is_some_and(|ledger| ledger[ix].draw.is_some())
                && !section.members.is_current(&section.members[ix])
        };
        // With no key yet, it can't tell who draws.
        let may_draw_unheard = |member: &Member| at.lock.is_unsure() && !section.members.is_current(member);
        self.awaits_reclosers = self.awaits_reclosers
            && at.others(side).any(|(ix, member, _)| {
                (is_unheard(ix) || may_draw_unheard(member)) && may_lead_to_recloser(at, side, member)
            });
        self.awaits_members &= at
            .others(side)
            .any(|(ix, _, peer)| is_unheard(ix) && (self.opened_on_blip || !(is_overdue || peer.gone)));
    }

    fn has_supply_stood(&mut self, at: &Situation, side: Side) -> bool {
        let (sensed, other) = (at.reading.sides[side], side.other());
        if !sensed.voltage_failed {
            self.unproved_since = None;
            let has_opened = fed_last(at.reading, other).is_some_and(|it| it.cause != Cause::Supply);
            let has_stood = |side: Side| at.clock.waited(at.peers[side].changed_at, SUPPLY_STANDS_IN);
            let is_tried = || at.section(side).is_untried() && Side::BOTH.into_iter().all(has_stood);
            return sensed.live && ((has_opened && at.dark_for(other, SUPPLY_STANDS_IN)) || is_tried());
        }
        let is_seen_live = |side: Side| {
            at.others(side).any(|(_, member, peer)| {
                let is_current = at.section(side).members.is_current(member);
                is_current && member.status.live && !member.status.sensor_failed && !peer.is_silent()
            })
        };
        let is_vouched_for = is_seen_live(side) || (at.stance() == Stance::Closed && is_seen_live(other));
        let is_unproved =
            sensed.live && !sensed.record.is_empty() && !sensed.record.flowing && is_vouched_for;
        at.clock.lasted(is_unproved, &mut self.unproved_since, CONTRADICTED_FOR)
    }
}

/// Whether this member, or a switch that it could feed in any layout, may close again by itself.
fn may_lead_to_recloser(at: &Situation, side: Side, member: &Member) -> bool {
    let (slice, here) = (at.slice(), usize::from(at.section(side).index));
    let Some(edge) = member.neighbour.and_then(|ix| slice.neighbours[ix].edge) else { return true };
    let (domain, edge) = (&slice.domain, usize::from(edge));
    let kind = |cell: usize| &domain.cells[cell].kind;
    let may_reclose = |edge: usize, from: usize| match kind(across(&domain.edges[edge], from)) {
        CellKind::Source { .. } => false,
        CellKind::Outside => true,
        CellKind::Section { .. } => !domain.edges[edge].reclose_ms.is_empty(),
    };
    let first = Visit { cell: across(&domain.edges[edge], here), edge, from: None };
    let mut seen = vec![false; domain.cells.len()];
    seen[here] = true;
    let has_recloser = |Visit { cell, .. }| {
        domain.cells[cell].members.iter().any(|&onward| may_reclose(onward.into(), cell))
    };
    may_reclose(edge, here)
        || (is_section(&domain.cells[first.cell])
            && walk(domain, first, &mut seen, |_, _| true).into_iter().any(has_recloser))
}
