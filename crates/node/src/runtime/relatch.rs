//! Protections that the latches have lost, or that a change of grid would lose, are latched before the controller starts.
//!
//! A tag hangs on one side of one switch. Once a section's boundary has changed, nobody can tell which part of the old
//! line it was for. So every switch that was on that boundary hangs a tag of its own, and the same for a hold or a fault.

use crate::codec::{digest, encode_onto};
use crate::log::{Guards, OrderRecord, SideGuards};
use larkspur_grid::{CellKind, Key, Position, Reason, Side, Slice};
use larkspur_mesh::{Automation, Command, Contacts, Order, Protocol, Reading};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Loss {
    Boundary(Side),
    Tag(Side),
    Hold,
    Mode(Automation),
}

/// For each side. None for a source, which takes no tag.
#[derive(Clone, Copy)]
pub struct Boundaries([Option<[u8; 8]>; 2]);

impl Boundaries {
    pub fn of(slice: &Slice) -> Self {
        Self(slice.edge().ends.map(|cell| {
            let members = slice.domain.edges.iter().filter(|edge| edge.ends.contains(&cell));
            let keys: Vec<Key> = members.map(|edge| edge.key).collect();
            let is_source = matches!(slice.domain.cells[usize::from(cell)].kind, CellKind::Source { .. });
            (!is_source).then(|| digest(&encode_onto(Vec::new(), &keys)))
        }))
    }

    /// What was noted of the section that is now on this side, if it is still the same line.
    fn noted(self, side: Side, noted: Option<Guards>) -> Option<SideGuards> {
        noted?.sides.into_iter().find(|old| Some(old.boundary) == self.0[side])
    }

    /// What to note now. A section keeps its `last` note while the protocol can't tell.
    pub fn guards<P: Protocol>(self, protocol: &P, reading: &Reading, last: Option<Guards>) -> Guards {
        let side = |side: Side| {
            let was_guarded = self.noted(side, last).is_some_and(|last| last.is_guarded);
            SideGuards {
                boundary: self.0[side].unwrap_or_default(),
                is_guarded: self.0[side].is_some() && protocol.is_guarded(side).unwrap_or(was_guarded),
                has_tag: P::has_tag(reading.sides[side]),
            }
        };
        Guards {
            sides: Side::BOTH.map(side),
            is_held: reading.hold.is_some() && reading.contacts == Contacts::At(Position::Open),
            mode: Some(reading.automation).filter(|&mode| is_restrictive(mode)),
        }
    }

    /// `now` is what the latches hold, and `orders` are those of earlier lives.
    pub fn losses(
        self,
        noted: Guards,
        now: &Reading,
        has_tag: [bool; 2],
        orders: &[OrderRecord],
    ) -> Vec<Loss> {
        let is_gone = |old: &SideGuards| !self.0.contains(&Some(old.boundary));
        let has_left_guard = noted.sides.iter().any(|old| is_gone(old) && (old.is_guarded || old.has_tag));
        let mut losses = Vec::new();
        for side in Side::BOTH.into_iter().filter(|&side| self.0[side].is_some() && !has_tag[side]) {
            let is_about_tag = |order| matches!(order, Order::HotLine(of, _) if of == side);
            match self.noted(side, Some(noted)) {
                None if has_left_guard => losses.push(Loss::Boundary(side)),
                Some(old) if old.has_tag && !was_lifted(orders, is_about_tag) => losses.push(Loss::Tag(side)),
                _ => {}
            }
        }
        let is_about_hold = |order| matches!(order, Order::Open | Order::Close | Order::Release);
        let is_free = now.hold.is_none() && now.contacts != Contacts::At(Position::Closed);
        if noted.is_held && is_free && !was_lifted(orders, is_about_hold) {
            losses.push(Loss::Hold);
        }
        let is_about_mode = |order| matches!(order, Order::Automation(_) | Order::AdviseOnly);
        if let Some(mode) = noted.mode
            && !is_restrictive(now.automation)
            && !was_lifted(orders, is_about_mode)
        {
            losses.push(Loss::Mode(mode));
        }
        losses
    }
}

fn is_restrictive(mode: Automation) -> bool {
    matches!(mode, Automation::Off | Automation::AdviseOnly)
}

/// The note follows the latches by one sync. An order is logged before it acts, so it shows a lift that the note missed.
fn was_lifted(orders: &[OrderRecord], is_about: impl Fn(Order) -> bool) -> bool {
    let mut refused = Vec::new();
    for &record in orders.iter().rev() {
        match record {
            OrderRecord::Served(id, Err(reason)) if reason != Reason::Unreachable => refused.push(id),
            OrderRecord::Taken(id, order) if is_about(order) && !refused.contains(&id) => {
                return !order.is_guard();
            }
            _ => {}
        }
    }
    false
}

impl Loss {
    pub fn commands<P: Protocol>(self, reading: &Reading) -> Vec<Command> {
        match self {
            Loss::Boundary(side) | Loss::Tag(side) => P::tag_commands(side, reading.sides[side]),
            Loss::Hold => vec![Command::Hold],
            Loss::Mode(mode) => vec![Command::SetAutomation(mode)],
        }
    }

    pub fn warning(self, slice: &Slice) -> String {
        let section = |side: Side| &slice.domain.cells[usize::from(slice.edge().ends[side])].id;
        let again = |what: &str| {
            format!("the switchgear's latches are old or new, and lacked {what}; it is set again")
        };
        match self {
            Loss::Boundary(side) => format!(
                "the boundary of {0:?} has changed while a tag, a hold or a fault stood on that line, so a tag now hangs \
                 on it. Untag {0:?} once it may be energized",
                section(side)
            ),
            Loss::Tag(side) => again(&format!("the tag on {:?}", section(side))),
            Loss::Hold => again("its hold"),
            Loss::Mode(_) => again("its automation setting"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use larkspur_mesh::OrderId;

    const SAME: Boundaries = Boundaries([Some([1; 8]), Some([2; 8])]);
    const BLANK: Reading = Reading::resting(Contacts::At(Position::Open), true);

    fn noted(is_guarded: bool, has_tag: bool) -> Guards {
        let free = SideGuards { boundary: [1; 8], is_guarded: false, has_tag: false };
        Guards {
            sides: [free, SideGuards { boundary: [2; 8], is_guarded, has_tag }],
            is_held: false,
            mode: None,
        }
    }

    #[test]
    fn a_guard_follows_its_section_when_the_ends_are_swapped_and_becomes_a_tag_when_its_boundary_changes() {
        let losses = |boundaries: [u8; 2], noted| {
            Boundaries(boundaries.map(|it| Some([it; 8]))).losses(noted, &BLANK, [false; 2], &[])
        };
        assert_eq!(losses([2, 1], noted(true, true)), [Loss::Tag(Side::A)]);
        assert_eq!(losses([2, 1], noted(true, false)), []);
        assert_eq!(losses([1, 3], noted(true, false)), [Loss::Boundary(Side::B)]);
        assert_eq!(losses([3, 2], noted(true, false)), []);
        assert_eq!(losses([1, 3], noted(false, false)), []);
    }

    #[test]
    fn nothing_is_set_again_that_an_order_may_have_lifted_just_before_the_restart() {
        let all = Guards { is_held: true, mode: Some(Automation::Off), ..noted(true, true) };
        let lifts = [Order::HotLine(Side::B, false), Order::Release, Order::Automation(true)];
        let taken =
            Vec::from_iter((0..).zip(lifts).map(|(id, order)| OrderRecord::Taken(OrderId(id), order)));
        assert_eq!(SAME.losses(all, &BLANK, [false; 2], &taken), []);
        let refusals = (0..3).map(|id| OrderRecord::Served(OrderId(id), Err(Reason::HeldOpen)));
        assert_eq!(
            SAME.losses(all, &BLANK, [false; 2], &Vec::from_iter(taken.into_iter().chain(refusals))),
            [Loss::Tag(Side::B), Loss::Hold, Loss::Mode(Automation::Off)]
        );
    }
}
