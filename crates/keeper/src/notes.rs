//! Which note is to be written next. One is written at a time, and only the newest counts.

use crate::guards::Guards;
use larkspur_grid::{Key, Side};
use larkspur_mesh::Time;
use std::sync::Arc;
use std::time::Duration;

const RETRY_GAP: Duration = Duration::from_millis(250);

/// A note as it is written. Unpacked, it has room for every card and neighbour: over a page, which each controller
/// would keep from its first fault on.
type Packed = Arc<[u8]>;

fn pack(guards: &Guards) -> Packed {
    postcard::to_stdvec(guards).expect("plain data always encodes").into()
}

fn unpack(note: &[u8]) -> Guards {
    postcard::from_bytes(note).expect("a note reads as it was written")
}

#[derive(Clone)]
pub struct Notes {
    newest: Option<Packed>,
    synced: Option<Packed>,
    pen: Pen,
}

#[derive(Clone)]
enum Pen {
    Idle,
    Writing(Packed),
    /// The write may have left either note on the disk, so the newest is written even if it was synced before.
    Failed {
        retry_at: Time,
    },
}

impl Notes {
    pub fn new(on_disk: Option<Guards>) -> Self {
        let newest = on_disk.as_ref().map(pack);
        Self { synced: newest.clone(), newest, pen: Pen::Idle }
    }

    pub fn newest(&self) -> Option<Guards> {
        self.newest.as_deref().map(unpack)
    }

    pub(crate) fn set(&mut self, guards: Guards) {
        // Most controllers never have any, and need no file.
        if self.newest().map_or_else(|| !guards.is_empty(), |newest| newest != guards) {
            self.newest = Some(pack(&guards));
        }
    }

    /// A restart would find the newest note.
    pub fn is_synced(&self) -> bool {
        matches!(self.pen, Pen::Idle) && self.newest == self.synced
    }

    /// When [`Notes::begin_write`] will have a note.
    pub fn next_wake(&self) -> Option<Time> {
        match self.pen {
            Pen::Idle => (self.newest != self.synced).then_some(Time(0)),
            Pen::Writing(_) => None,
            Pen::Failed { retry_at } => Some(retry_at),
        }
    }

    /// The note to write and sync now, if any. Call [`Notes::end_write`] when that is over.
    pub fn begin_write(&mut self, now: Time) -> Option<Guards> {
        self.next_wake().filter(|&due| due <= now)?;
        let note = self.newest.clone()?;
        let guards = unpack(&note);
        self.pen = Pen::Writing(note);
        Some(guards)
    }

    pub fn end_write(&mut self, now: Time, is_synced: bool) {
        let Pen::Writing(note) = std::mem::replace(&mut self.pen, Pen::Idle) else {
            panic!("only a write that has begun can end");
        };
        if is_synced {
            self.synced = Some(note);
        } else {
            self.pen = Pen::Failed { retry_at: now + RETRY_GAP };
        }
    }

    /// The newest note differs from the disk's in what this switch has latched, or knows of a fault or an order.
    /// Otherwise its sync can wait. The store has the neighbours' deposits too, and a life that finds lower claims
    /// or no `cleared_at` only doubts more.
    pub fn has_own_news(&self) -> bool {
        let own = |mut guards: Guards| {
            (guards.kept, guards.claims, guards.cleared_at) = Default::default();
            guards.sides.iter_mut().for_each(|side| side.is_guarded &= side.outage.is_some());
            guards
        };
        let Some(newest) = self.newest() else { return false };
        let Some(last) = self.synced.as_deref().map(unpack) else { return !own(newest).is_empty() };
        let still_stands = |(key, was): (Key, u64)| {
            newest.claims.into_iter().flatten().any(|(of, claim)| of == key && claim >= was)
        };
        own(last) != own(newest) || !last.claims.into_iter().flatten().all(still_stands)
    }

    /// The newest note has a repair report on this side, and so has the disk.
    pub fn is_repair_synced(&self, side: Side) -> bool {
        let repaired = |note: &Option<Packed>| unpack(note.as_ref()?).sides[side].repaired();
        repaired(&self.newest).is_some() && repaired(&self.newest) == repaired(&self.synced)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_note_that_could_not_be_written_is_tried_again_after_a_while() {
        let mut guards: Guards = postcard::from_bytes(&[0; 4096]).unwrap();
        guards.sides[0].has_tag = true;
        let mut notes = Notes::new(None);
        notes.set(guards);
        assert!(notes.begin_write(Time(0)).is_some());
        notes.end_write(Time(0), false);
        assert_eq!([Time(1), Time(0) + RETRY_GAP].map(|at| notes.begin_write(at)), [None, Some(guards)]);
    }

    #[test]
    fn only_a_note_that_has_changed_in_its_copies_and_doubts_may_wait_for_its_sync() {
        use crate::{Deposit, Kept, KeptOrder, Mechanism};
        use larkspur_mesh::{Automation, Incarnation, Order, OrderId, Outage};
        const OWNER: Key = Key(*b"switch");
        let mut last: Guards = postcard::from_bytes(&[0; 4096]).unwrap();
        last.claims[0] = Some((OWNER, 8));
        let is_news = |on_disk: Option<Guards>, change: fn(&mut Guards)| {
            let (mut notes, mut newest) = (Notes::new(on_disk), last);
            newest.sides[1].is_guarded = true;
            change(&mut newest);
            notes.set(newest);
            assert!(!notes.is_synced());
            notes.has_own_news()
        };
        let copies: [fn(&mut Guards); 3] = [
            |it| {
                let deposit = Deposit { watermark: 4, latched: Default::default() };
                it.kept[0] = Some(Kept { owner: OWNER, life: Incarnation(1), deposit })
            },
            |it| it.claims[0] = Some((OWNER, 12)),
            |it| it.cleared_at[1] = Some(3),
        ];
        let own: [fn(&mut Guards); 5] = [
            |it| it.mechanism = Mechanism::Held,
            |it| it.sides[0].has_tag = true,
            |it| it.mode = Some(Automation::Off),
            |it| it.sides[1].outage = Some(Outage { changes: 1, entry: (OWNER, 1), is_repaired: false }),
            |it| {
                let (life, id) = (Incarnation(1), OrderId(1));
                it.kept_orders[0] = Some(KeptOrder { owner: OWNER, life, id, order: Order::Open })
            },
        ];
        for on_disk in [None, Some(last)] {
            assert_eq!(copies.map(|change| is_news(on_disk, change)), [false; 3]);
            assert_eq!(own.map(|change| is_news(on_disk, change)), [true; 5]);
        }
        assert!(is_news(Some(last), |it| it.claims[0] = Some((OWNER, 4))));
        assert!(is_news(Some(Guards { mechanism: Mechanism::Held, ..last }), |_| ()));
    }

    #[test]
    fn the_note_of_a_fault_takes_a_small_part_of_a_page() {
        let mut guards: Guards = postcard::from_bytes(&[0; 4096]).unwrap();
        guards.sides[0].is_guarded = true;
        let mut notes = Notes::new(None);
        notes.set(guards);
        assert!(size_of_val(&*notes.newest.clone().unwrap()) < 256);
        assert!(notes.begin_write(Time(0)).is_some_and(|written| written.sides == guards.sides));
    }
}
