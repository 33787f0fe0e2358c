//! A controller's disk, as far as it can be seen through the operations log.

use crate::DiskHealth;
use larkspur_mesh::{Entry, SyncToken, Time};
use larkspur_scenario::Disk as Found;
use rand::Rng;
use std::time::Duration;

#[derive(Default)]
pub struct Disk {
    pub health: DiskHealth,
    durable: Option<Entry>,
    at_time_zero: Option<Entry>,
    unsynced: Option<Write>,
}

struct Write {
    token: SyncToken,
    /// False if the disk was full.
    written: bool,
    /// When a healthy disk would have synced it.
    healthy_end: Time,
}

impl Disk {
    /// A sync takes a few milliseconds, and now and then some tens.
    pub fn append(&mut self, now: Time, token: SyncToken, rng: &mut impl Rng) {
        let longest_us = if rng.random_ratio(1, 100) { 30_000 } else { 3_000 };
        let healthy_end = now + Duration::from_micros(rng.random_range(300..longest_us));
        self.unsynced = Some(Write { token, written: !self.health.full, healthy_end });
    }

    /// It moves with the disk's health, so that a slow spell leaves nothing slow behind it.
    pub fn sync_ends(&self) -> Option<Time> {
        self.unsynced.as_ref().map(|write| write.healthy_end + self.health.delay)
    }

    /// The append's token, and whether its entry is now durable.
    pub fn finish_sync(&mut self) -> Option<(SyncToken, bool)> {
        let Write { token, written, .. } = self.unsynced.take()?;
        if written {
            self.durable = Some(token.entry());
        }
        Some((token, written))
    }

    /// An unsynced entry may have reached the disk whole, or torn, or not at all. The log reads a torn one as absent.
    pub fn crash(&mut self, rng: &mut impl Rng) {
        if rng.random_ratio(1, 3) {
            self.finish_sync();
        }
        self.unsynced = None;
    }

    /// None while a write is under way, since its token can't be copied.
    pub fn copy(&self) -> Option<Disk> {
        self.unsynced.is_none().then_some(Disk { unsynced: None, ..*self })
    }

    pub fn remember_time_zero(&mut self) {
        self.at_time_zero = self.durable;
    }

    /// The log's last entry, as a starting controller finds it.
    pub fn recover(&mut self, found: Found) -> Option<Entry> {
        self.durable = match found {
            Found::Kept => self.durable,
            Found::Old => self.at_time_zero,
            Found::Empty | Found::Corrupt => None,
        };
        self.durable
    }
}
