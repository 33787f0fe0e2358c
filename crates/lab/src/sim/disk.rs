//! A controller's disk, as far as it can be seen through the operations log and the keeper's note.

use crate::DiskHealth;
use larkspur_keeper::Guards;
use larkspur_mesh::{Entry, SyncToken, Time};
use larkspur_scenario::Disk as Found;
use rand::Rng;
use std::sync::Arc;
use std::time::Duration;

#[derive(Default)]
pub struct Disk {
    pub health: DiskHealth,
    durable: Contents,
    at_time_zero: Contents,
    /// Each file is synced apart from the other.
    unsynced: [Option<Write>; 2],
}

/// The newest record of each file.
#[derive(Clone, Default)]
pub struct Contents {
    pub logged: Option<Entry>,
    pub noted: Option<Arc<Guards>>,
}

pub enum Record {
    Operation(SyncToken),
    Note(Arc<Guards>),
}

struct Write {
    record: Record,
    /// False if the disk was full.
    written: bool,
    /// When a healthy disk would have synced it.
    healthy_end: Time,
}

impl Disk {
    /// A sync takes a few milliseconds, and now and then some tens.
    pub fn append(&mut self, now: Time, record: Record, rng: &mut impl Rng) {
        let longest_us = if rng.random_ratio(1, 100) { 30_000 } else { 3_000 };
        let healthy_end = now + Duration::from_micros(rng.random_range(300..longest_us));
        let file = usize::from(matches!(record, Record::Note(_)));
        self.unsynced[file] = Some(Write { record, written: !self.health.full, healthy_end });
    }

    /// When the next sync ends. It moves with the disk's health, so that a slow spell leaves nothing slow behind it.
    pub fn sync_ends(&self) -> Option<Time> {
        self.unsynced.iter().flatten().map(|write| write.healthy_end + self.health.delay).min()
    }

    /// A record whose sync has ended by `now`, and whether it is durable.
    pub fn finish_sync(&mut self, now: Time) -> Option<(Record, bool)> {
        let has_ended = |write: &mut Write| write.healthy_end + self.health.delay <= now;
        let write = self.unsynced.iter_mut().find_map(|write| write.take_if(has_ended))?;
        self.keep(&write);
        Some((write.record, write.written))
    }

    fn keep(&mut self, write: &Write) {
        match &write.record {
            _ if !write.written => {}
            Record::Operation(token) => self.durable.logged = Some(token.entry()),
            Record::Note(guards) => self.durable.noted = Some(guards.clone()),
        }
    }

    /// An unsynced record may have reached the disk whole, or torn, or not at all. A log reads a torn one as absent.
    pub fn crash(&mut self, rng: &mut impl Rng) {
        for write in std::mem::take(&mut self.unsynced).iter().flatten() {
            if rng.random_ratio(1, 3) {
                self.keep(write);
            }
        }
    }

    /// None while a write is under way, since its token can't be copied.
    pub fn copy(&self) -> Option<Disk> {
        self.sync_ends().is_none().then(|| Disk {
            health: self.health,
            durable: self.durable.clone(),
            at_time_zero: self.at_time_zero.clone(),
            unsynced: Default::default(),
        })
    }

    pub fn remember_time_zero(&mut self) {
        self.at_time_zero = self.durable.clone();
    }

    /// Makes it what a restarting controller is to find.
    pub fn leave_as(&mut self, found: Found) {
        match found {
            Found::Kept => {}
            Found::Old => self.durable = self.at_time_zero.clone(),
            Found::Empty | Found::Corrupt => self.durable = Contents::default(),
        }
    }

    pub fn contents(&self) -> &Contents {
        &self.durable
    }
}
