//! The logical clock that versions and records are stamped from. It stays above every stamp that the controller has
//! held, and the switchgear's watermark stays above it, so order outlasts the disk with no real clock.

use crate::{Action, Boot};

/// The watermark is kept this far ahead, or up to twice that, so that it is seldom written.
const RESERVE: u64 = 64;
/// A start skips this many ticks. That covers a saved watermark that lags, and as a rule it also passes the watermarks
/// of those that start at the same time, so that the first record proves itself to them.
const START_SKIP: u64 = 4 * RESERVE;
/// How far the saved watermark may lag the one in use.
pub const WATERMARK_MAY_LAG: u64 = 2 * START_SKIP;
/// These leave room to count upward from the wildest watermark or disk, and from the wildest neighbour.
pub const HIGHEST_AT_START: u64 = 1 << 60;
pub const HIGHEST_HEARD: u64 = 1 << 62;

/// A store that replaces another can't know how far the counter had come. So its versions lie this much higher for each
/// count that its relay had made by then. The stamps don't, since they would carry that to every other controller.
pub const ERA: u64 = 1 << 34;

/// The era that one of a switch's own versions is counted in, now that its store has this one.
pub fn era_of(version: u64, own_era: u16) -> u16 {
    u64::from(own_era).min(version / ERA) as u16
}

/// It is 0 for a version of an earlier era.
pub fn tick_of(version: u64, era: u16) -> u64 {
    version.saturating_sub(u64::from(era) * ERA) / 2
}

#[derive(Clone, Debug)]
pub struct Counter {
    highest: u64,
    /// The watermark's tick.
    reserved: u64,
    /// The highest tick that the log or the watermark had at the start.
    recovered: u64,
    has_watermark: bool,
    /// The watermark's lowest bit: a record has come over a bypass that the neighbours may not hold.
    is_ahead: bool,
    /// The last watermark that the switchgear has saved.
    pub saved: u64,
}

impl Counter {
    pub fn new(boot: &Boot) -> Self {
        let reserved = (boot.watermark / 2).min(HIGHEST_AT_START);
        let tick = |version: u64| tick_of(version, era_of(version, boot.era)).min(HIGHEST_AT_START);
        let logged = boot.logged.map_or(0, |entry| tick(entry.version));
        let recovered = reserved.max(logged);
        let highest = if recovered > 0 { recovered + START_SKIP } else { 0 };
        let has_watermark = reserved > 0 && reserved >= logged;
        Self {
            highest,
            reserved,
            recovered,
            has_watermark,
            is_ahead: boot.watermark % 2 == 1,
            saved: u64::MAX,
        }
    }

    pub fn is_ahead(&self) -> bool {
        self.is_ahead
    }

    /// The watermark was there at the start, and the log doesn't show it to be out of date.
    pub fn has_watermark(&self) -> bool {
        self.has_watermark
    }

    pub fn recovered(&self) -> u64 {
        self.recovered
    }

    pub fn highest(&self) -> u64 {
        self.highest
    }

    /// The next start would begin above this version, whatever is lost.
    pub fn covers(&self, version: u64) -> bool {
        version <= self.saved.saturating_add(WATERMARK_MAY_LAG)
    }

    /// False from a leap until the switchgear has saved it. It may not tick meanwhile.
    pub fn is_covered(&self) -> bool {
        self.covers(2 * (self.highest + RESERVE))
    }

    pub fn hear(&mut self, stamp: u64) {
        self.highest = self.highest.max(stamp.min(HIGHEST_HEARD));
    }

    /// An earlier incarnation wrote this stamp, and perhaps a few more that nobody here has heard of.
    pub fn pass(&mut self, stamp: u64) {
        self.hear(stamp.saturating_add(START_SKIP));
    }

    pub fn tick(&mut self) -> u64 {
        self.highest += 1;
        self.highest
    }

    /// For the record that follows one with the stamp `last`. Until a leap is saved, it counts on from there.
    pub fn stamp_after(&mut self, last: u64) -> Option<u64> {
        let next = last.saturating_add(1);
        if self.is_covered() {
            return Some(self.tick().max(next));
        }
        self.covers(next.saturating_mul(2)).then_some(next)
    }

    /// What must be stored before anything that has been heard or stamped is shown or sent.
    pub fn reserve(&mut self, is_ahead: bool) -> Option<Action> {
        let runs_out = self.highest > 0 && self.highest + RESERVE > self.reserved;
        (runs_out || is_ahead != self.is_ahead).then(|| {
            (self.reserved, self.is_ahead) = ((self.highest + 2 * RESERVE).max(self.reserved + 1), is_ahead);
            Action::Watermark(2 * self.reserved + u64::from(is_ahead))
        })
    }
}
