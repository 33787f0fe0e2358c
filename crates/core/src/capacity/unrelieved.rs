//! An overload that the controllers may not end by themselves, and of which an operator must be told.

use crate::situation::Situation;
use larkspur_grid::{Key, Position, Side};
use larkspur_interlock::Member;

/// Why picked-up load that flows through this switch has not been given up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Unrelieved {
    /// Its feeder only advises, and this switch is the cut.
    Advised,
    /// An overdue close keeps it from opening under load, and no device above has blinked.
    HeldUp,
    /// It is the cut, and can't rule out that a feeder only advises.
    LacksSetting,
    /// No word passes this tie, and a cut above it would give up the backup's own load.
    SilentTie(Key),
}

/// A tie on this side whose last word was that it drew from the section, or had room to.
pub fn silent_tie(at: &Situation, fed: Side) -> Option<Key> {
    let is_tie = |member: &Member| {
        let edge = member.neighbour.and_then(|ix| at.slice().neighbours[ix].edge);
        edge.is_some_and(|edge| at.slice().domain.edges[usize::from(edge)].normal == Position::Open)
    };
    let ledger = at.section(fed).ledger()?;
    let mut silent = at.others(fed).filter(|(.., peer)| peer.gone && peer.is_silent());
    silent.find(|&(ix, member, _)| is_tie(member) && ledger[ix].watts() > 0).map(|(_, tie, _)| tie.name)
}
