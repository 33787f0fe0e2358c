//! Which note is to be written next. One is written at a time, and only the newest counts.

use crate::guards::Guards;
use larkspur_grid::Side;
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

    pub fn set(&mut self, guards: Guards) {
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

    /// The newest note has something that the disk's lacks, and that a start could not get back. Otherwise its sync can
    /// wait: the driver's store has the neighbours' deposits too, and the members say again whether a section is guarded.
    pub fn has_own_news(&self) -> bool {
        let own = |mut guards: Guards| {
            (guards.kept, guards.cleared_at) = Default::default();
            guards.sides.iter_mut().for_each(|side| side.is_guarded &= side.outage.is_some());
            guards
        };
        let (Some(newest), last) = (self.newest(), self.synced.as_deref().map(unpack)) else { return false };
        // One that has gone is still true of the outage that it names.
        let is_newly_cleared = |side: Side| {
            newest.cleared_at[side]
                .is_some_and(|at| last.is_none_or(|last| last.cleared_at[side] != Some(at)))
        };
        Side::BOTH.into_iter().any(is_newly_cleared) || last.is_none_or(|last| own(last) != own(newest))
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
    fn only_a_note_whose_news_a_start_can_get_back_may_wait_for_its_sync() {
        use crate::{Deposit, Kept, KeptOrder, Mechanism};
        use larkspur_grid::Key;
        use larkspur_mesh::{Automation, Incarnation, Order, OrderId, Outage};
        const OWNER: Key = Key(*b"switch");
        let mut last: Guards = postcard::from_bytes(&[0; 4096]).unwrap();
        last.cleared_at[0] = Some(3);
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
            |it| it.cleared_at[0] = None,
            |_| (),
        ];
        let own: [fn(&mut Guards); 8] = [
            |it| it.mechanism = Mechanism::Held,
            |it| it.sides[0].has_tag = true,
            |it| it.mode = Some(Automation::Off),
            |it| it.sides[1].outage = Some(Outage { changes: 1, entry: (OWNER, 1), is_repaired: false }),
            |it| {
                let (life, id) = (Incarnation(1), OrderId(1));
                it.kept_orders[0] = Some(KeptOrder { owner: OWNER, life, id, order: Order::Open })
            },
            |it| it.claims[0] = Some((OWNER, 12)),
            |it| it.cleared_at[0] = Some(5),
            |it| it.cleared_at[1] = Some(3),
        ];
        assert_eq!(copies.map(|change| is_news(Some(last), change)), [false; 3]);
        assert_eq!(own.map(|change| is_news(Some(last), change)), [true; 8]);
        assert!(is_news(Some(Guards { mechanism: Mechanism::Held, ..last }), |_| ()));
        // A first note has the sections' boundaries.
        assert!(is_news(None, |it| it.cleared_at[0] = None));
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
