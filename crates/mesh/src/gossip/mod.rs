//! How the switches' records spread through a domain.

mod author;
mod depth;
mod freshness;
mod outbox;
mod record;
mod table;

pub use depth::hops_to_furthest;
pub use outbox::{Need, Outbox};
pub use table::Table;

use crate::link::{Batch, Link};
use crate::links::Links;
use crate::own::Own;
use crate::pacing::{OVERDUE_AFTER, SPARE, START_UP};
use crate::{Dropped, Life, Time, packing};
use freshness::Freshness;
use larkspur_grid::{EdgeIx, NeighbourIx, Slice};
use record::{Carried, UNIT, Vouch};
use serde::{Serialize, de::DeserializeOwned};

#[derive(Clone, Debug)]
pub struct Gossip<D> {
    pub table: Table<D>,
    freshness: Freshness,
    born: Time,
    /// The highest rank that a neighbour has shown for the own switch, from an earlier life.
    inherited: (u64, u32),
    ready_from: Time,
}

impl<D: Copy + Default + PartialEq + Serialize + DeserializeOwned> Gossip<D> {
    pub fn new(slice: &Slice, life: Life, now: Time) -> Self {
        Self {
            table: Table::new(slice.domain.clone(), slice.own, now),
            freshness: Freshness::new((life.0 >> 32) as u32),
            born: now,
            inherited: (0, 0),
            ready_from: Time::NEVER,
        }
    }

    pub fn hear<S: PartialEq + Serialize>(
        &mut self,
        now: Time,
        from: NeighbourIx,
        batch: Batch<'_>,
        links: &mut Links<S>,
        own: &mut Own,
    ) -> Result<(), Dropped> {
        if batch.sender_age < OVERDUE_AFTER {
            own.meet_newcomer();
        }
        for carried in packing::values(batch.records) {
            let carried: Carried<D> = carried?;
            let named = links.all()[from].outbox.edge_named(carried.name, &self.table.domain);
            let Some(edge) = named else { continue };
            // An owner's earlier lives told the neighbour directly, and not from beyond.
            let counts = edge != self.table.own && links.all()[from].takes_signals();
            if counts || carried.vouch == Vouch::Proved {
                links.one_mut(from).outbox.hear_vouch(edge, carried.vouch);
            }
            if edge == self.table.own {
                self.hear_own(carried.record, own);
            } else {
                self.merge(now, from, edge, &carried, &batch, links);
            }
        }
        if links.all().iter().all(|link| link.peer().is_some()) {
            self.freshness.expect_vouches(self.born);
        }
        Ok(())
    }

    fn merge<S>(
        &mut self,
        now: Time,
        from: NeighbourIx,
        edge: EdgeIx,
        carried: &Carried<D>,
        batch: &Batch<'_>,
        links: &mut Links<S>,
    ) {
        let held = *self.table.record(edge);
        let was_proved = self.table.is_proved(edge);
        let is_newer = carried.record.rank() > held.rank();
        if is_newer {
            let spare = (UNIT * u32::from(carried.spare)).saturating_sub(batch.late_by);
            // What a starting controller first hears is old as a rule, and nobody is owed it through us yet.
            let is_catching_up = held.version == 0 && now < self.born + START_UP;
            let hurry_at = now + if is_catching_up { spare.max(SPARE) } else { spare };
            self.table.replace(edge, carried.record, hurry_at);
            if let Some(ask) = carried.record.ask.filter(|&ask| Some(ask) != held.ask) {
                self.freshness.heard_ask(ask);
            }
            let is_change = held.version > 0 && carried.record.differs_from(&held);
            let onward = if is_change { Need::First } else { Need::InTurn };
            let shares = links.all()[from].outbox.shares();
            links.update(|to, link| {
                let need = if link.outbox.is_cell_mate_of(shares) { Need::Backstop } else { onward };
                to != from && link.outbox.owe(now, edge, hurry_at, need)
            });
        }
        let has_position = carried.record.version > 0;
        if let Some(sent_after) = batch.sent_after.filter(|_| has_position) {
            self.table.date(edge, carried.age, sent_after);
        }
        if has_position && !self.table.is_proved(edge) {
            if links.all().iter().all(|link| link.outbox.has_vouched(edge)) {
                self.table.prove(edge);
            } else if is_newer {
                self.freshness.heard_unproved(now, self.born);
            }
        }
        if carried.record.rank() >= held.rank() && !links.all()[from].outbox.may_want_vouch(edge) {
            links.one_mut(from).outbox.settle(edge);
        }
        if has_position && !was_proved {
            self.vouch(now, edge, links);
        }
    }

    /// Vouches for the switch to each neighbour once everyone who is not a cell mate of that one has.
    fn vouch<S>(&self, now: Time, edge: EdgeIx, links: &mut Links<S>) {
        let missing = |shares| {
            let lacks = |link: &Link<S>| link.outbox.shares() == shares && !link.outbox.has_vouched(edge);
            !self.table.is_proved(edge) && links.all().iter().any(lacks)
        };
        let missing = [missing([true, false]), missing([false, true])];
        let hurry_at = self.table.hurry_at(edge).max(now + SPARE);
        links.update(|_, link| {
            let is_covered = (0..2).all(|side| link.outbox.shares()[side] || !missing[side]);
            is_covered && link.outbox.vouch(now, edge, hurry_at)
        });
    }
}
