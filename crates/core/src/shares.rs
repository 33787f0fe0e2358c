//! A source's capacity as standing shares, which its breakers lend each other with no clerk.
//!
//! Each breaker owns an equal part. A lender books a loan before it says so, and a borrower gives one up before it says
//! so. Restarts can lose a loan, so a breaker draws no more until it has heard every other say that its share covers it.

use crate::Healer;
use crate::cell::Cell;
use crate::signal::Draw;
use larkspur_grid::{NeighbourIx, Side};
use larkspur_mesh::Life;
use serde::{Deserialize, Serialize};

/// What one breaker says to another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Terms {
    /// A numbered request. None until the sender knows what it draws.
    wants: Option<(u32, u32)>,
    has: u32,
    /// The request that it answers, and the loan.
    lends: (u32, u32),
    spare: u32,
    covered: bool,
    settled: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Peer {
    neighbour: NeighbourIx,
    said: Terms,
    told: Terms,
    was_covered: bool,
    heard: bool,
    silent: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Shares {
    capacity: u32,
    peers: Vec<Peer>,
    last_request: u32,
    /// What its first ask would bring its draw to.
    pub sought: u32,
}

impl Shares {
    pub fn new(capacity: u32, neighbours: impl Iterator<Item = NeighbourIx>, life: Life) -> Shares {
        let (said, told) = Default::default();
        let peer =
            |neighbour| Peer { neighbour, said, told, was_covered: false, heard: false, silent: false };
        Shares { capacity, peers: neighbours.map(peer).collect(), last_request: life.0 as u32, sought: 0 }
    }

    pub fn hear(&mut self, from: NeighbourIx, said: Terms) {
        let Some(peer) = self.peers.iter_mut().find(|peer| peer.neighbour == from) else { return };
        (peer.said, peer.heard) = (said, true);
        peer.was_covered |= said.covered;
        // An earlier life may have made the loan, and a borrower's new life may not know yet that it needs it.
        let lent = peer.told.lends.1;
        peer.told.lends.1 = said.wants.map_or(lent, |(_, watts)| lent.min(watts)).max(said.has);
        if peer.told.wants.is_none() {
            peer.told.has = said.lends.1;
        }
        if let Some((_, watts)) = peer.told.wants.filter(|&(id, _)| id == said.lends.0) {
            peer.told.has = peer.told.has.max(watts.min(said.lends.1));
        }
    }

    pub fn terms_for(&self, to: NeighbourIx) -> Option<Terms> {
        self.peers.iter().find(|peer| peer.neighbour == to).map(|peer| peer.told)
    }

    /// Its own part less what it has lent.
    fn kept(&self) -> u32 {
        let lent: u32 = self.peers.iter().map(|peer| peer.told.lends.1).sum();
        (self.capacity / (self.peers.len() as u32 + 1)).saturating_sub(lent)
    }

    fn share(&self) -> u32 {
        self.kept() + self.peers.iter().map(|peer| peer.told.has).sum::<u32>()
    }

    fn is_settled(&self) -> bool {
        self.peers.iter().all(|peer| peer.was_covered)
    }

    /// The most that it could draw, with all that it could borrow.
    pub fn reach(&self) -> u32 {
        self.share() + self.peers.iter().filter(|peer| !peer.silent).map(|peer| peer.said.spare).sum::<u32>()
    }

    pub fn covers(&self, watts: u32) -> bool {
        let is_sound = |peer: &Peer| peer.told.has == 0 || peer.said.settled;
        self.is_settled() && self.peers.iter().all(is_sound) && watts <= self.share()
    }

    fn trade(&mut self, draw: Option<u32>, silent: &[bool]) {
        self.peers.iter_mut().for_each(|peer| peer.silent = silent[peer.neighbour]);
        let Some(draw) = draw else { return };
        let target = draw.max(self.sought);
        // What it has borrowed is never lent on.
        let may_lend = self.peers.iter().all(|peer| peer.heard);
        let mut spare = if may_lend { self.kept().saturating_sub(target) } else { 0 };
        for peer in &mut self.peers {
            let Some((id, watts)) = peer.said.wants else { continue };
            let more = watts.saturating_sub(peer.told.lends.1).min(spare);
            peer.told.lends = (id, peer.told.lends.1 + more);
            spare -= more;
        }
        let mut lacks = target.saturating_sub(self.kept());
        for peer in &mut self.peers {
            peer.told.has = peer.told.has.min(lacks);
            lacks -= peer.told.has;
        }
        let (covered, settled) =
            (self.peers.iter().all(|peer| peer.heard) && draw <= self.share(), self.is_settled());
        let mut richest: Vec<&mut Peer> = self.peers.iter_mut().filter(|peer| peer.heard).collect();
        richest.sort_by_key(|peer| std::cmp::Reverse(peer.said.spare));
        for peer in richest {
            let more = if peer.silent { 0 } else { peer.said.spare.min(lacks) };
            lacks -= more;
            let watts = peer.told.has + more;
            if peer.told.wants.is_none_or(|(_, wanted)| wanted != watts) {
                self.last_request = self.last_request.wrapping_add(1);
                peer.told.wants = Some((self.last_request, watts));
            }
            peer.told = Terms { spare, covered, settled, ..peer.told };
        }
    }
}

impl Cell {
    /// For a source: the most that this breaker could draw.
    pub fn capacity_watts(&self) -> u32 {
        self.shares.as_ref().map_or(u32::MAX, |shares| shares.reach())
    }
}

impl Healer {
    /// Returns whether its share, or what it could borrow, has changed.
    pub(crate) fn trade_shares(&mut self, side: Side, silent: &[bool]) -> bool {
        let cell = &mut self.cells[side];
        let is_sure = !matches!(cell.own_word().stake.draw, Draw::Unsure { .. });
        let draw = cell.need().filter(|_| is_sure).map(|need| need.watts);
        let Some(shares) = &mut cell.shares else { return false };
        let before = (shares.share(), shares.reach());
        shares.trade(draw, silent);
        before != (shares.share(), shares.reach())
    }
}
