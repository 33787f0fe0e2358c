//! Which sections are cold, and which the controllers may count as cold.

use larkspur_grid::ColdLoad;
use std::collections::BTreeMap;

/// A restoration or an order that begins now has this long to land.
const FORESIGHT_MS: f64 = 5_000.0;

/// Which sections count as cold at a moment in the past.
#[derive(Clone, Copy)]
pub enum Sight {
    /// Those that were cold, or were going to be within 5 s. That is all that a reason given then can rest on.
    Fore,
    /// Those that have been cold at some time since.
    Hind,
}

#[derive(Default)]
pub struct Cold {
    /// The sections with a cold load that have lost their supply, until they are live and warm.
    spells: BTreeMap<usize, Spell>,
    /// For each section, each stage with when that began.
    history: BTreeMap<usize, Vec<(f64, Stage)>>,
}

/// What a section's load may be multiplied by.
#[derive(Clone, Copy, PartialEq)]
struct Stage {
    now: f64,
    /// Within 5 s.
    soon: f64,
}

const WARM: Stage = Stage { now: 1.0, soon: 1.0 };

struct Spell {
    cold: ColdLoad,
    /// None while it has voltage.
    dark_since: Option<f64>,
    followed_at: f64,
    /// The voltage that it must yet have before its load falls.
    owed_ms: f64,
    /// The same, if each outage in which all its controllers restarted had been a long one.
    presumed_ms: f64,
    /// How much of its load that goes for. It is all of it, but in a merged section whose parts differ.
    share: f64,
    due: Option<f64>,
}

impl Spell {
    fn cold_at(&self) -> Option<f64> {
        self.dark_since.map(|since| since + self.cold.after_ms)
    }

    fn factor(&self) -> f64 {
        self.cold.factor - (self.cold.factor - 1.0) * (1.0 - self.share)
    }

    fn stage(&self) -> Stage {
        let now = if self.presumed_ms > 0.0 { self.factor() } else { 1.0 };
        let is_cooling = self.cold_at().is_some_and(|at| at - FORESIGHT_MS <= self.followed_at);
        Stage { now, soon: if is_cooling { self.cold.factor } else { now } }
    }

    fn follow(&mut self, now: f64, has_voltage: bool, is_forgotten: bool) {
        if self.dark_since.is_none() {
            let left = |ms: f64| (self.followed_at + ms - now).max(0.0);
            (self.owed_ms, self.presumed_ms) = (left(self.owed_ms), left(self.presumed_ms));
            self.dark_since = (!has_voltage).then_some(now);
        }
        let is_cold = self.cold_at().is_some_and(|at| at <= now);
        if is_cold {
            self.owed_ms = self.cold.for_ms;
        }
        if is_cold || is_forgotten {
            (self.presumed_ms, self.share) = (self.cold.for_ms, 1.0);
        }
        self.dark_since.take_if(|_| has_voltage);
        self.followed_at = now;
    }

    fn next_change(&self) -> Option<f64> {
        let times = match self.cold_at() {
            Some(at) => [at - FORESIGHT_MS, at],
            None => [self.owed_ms, self.presumed_ms].map(|ms| self.followed_at + ms),
        };
        times.into_iter().find(|&at| at > self.followed_at)
    }
}

impl Cold {
    pub fn watch(&mut self, section: usize, cold: ColdLoad, now: f64) {
        let warm = Spell {
            cold,
            dark_since: None,
            followed_at: now,
            owed_ms: 0.0,
            presumed_ms: 0.0,
            share: 1.0,
            due: None,
        };
        self.spells.entry(section).or_insert(warm);
    }

    /// Each with when it went dark, if it is.
    pub fn watched(&self) -> Vec<(usize, Option<f64>)> {
        self.spells.iter().map(|(&section, spell)| (section, spell.dark_since)).collect()
    }

    /// Each live section that is still cold, with when it will be warm.
    pub fn warming(&self) -> impl Iterator<Item = (usize, f64)> {
        let cold = self.spells.iter().filter(|(_, spell)| spell.dark_since.is_none() && spell.owed_ms > 0.0);
        cold.map(|(&section, spell)| (section, spell.followed_at + spell.owed_ms))
    }

    /// The section has gained a part, with that share of its cold load, that is cold until then.
    pub fn inherit(&mut self, section: usize, cold: ColdLoad, share: f64, now: f64, warm_at: f64) {
        self.watch(section, cold, now);
        let spell = self.spells.get_mut(&section).expect("it is watched");
        let cold_already = if spell.presumed_ms > 0.0 { spell.share } else { 0.0 };
        spell.share = (cold_already + share).min(1.0);
        spell.owed_ms = spell.owed_ms.max(warm_at - spell.followed_at);
        spell.presumed_ms = spell.presumed_ms.max(spell.owed_ms);
        self.history.entry(section).or_default().push((now, spell.stage()));
    }

    pub fn forget_if_warm(&mut self, section: usize) {
        if self.booked_factor(section) == 1.0 {
            self.spells.remove(&section);
        }
    }

    /// Returns when it must next be followed, if that is news.
    pub fn follow(&mut self, section: usize, now: f64, has_voltage: bool, is_forgotten: bool) -> Option<f64> {
        let spell = self.spells.get_mut(&section)?;
        let before = spell.stage();
        spell.follow(now, has_voltage, is_forgotten);
        if spell.stage() != before {
            self.history.entry(section).or_default().push((now, spell.stage()));
        }
        let due = spell.next_change()?;
        spell.due.is_none_or(|known| known <= now || due < known).then(|| *spell.due.insert(due))
    }

    pub fn real_factor(&self, section: usize) -> f64 {
        self.spells.get(&section).filter(|it| it.owed_ms > 0.0).map_or(1.0, Spell::factor)
    }

    fn stages(&self, section: usize) -> &[(f64, Stage)] {
        self.history.get(&section).map_or(&[], Vec::as_slice)
    }

    /// Whether a close that is judged at `t` must fit its cold load.
    pub fn was_cold_at(&self, section: usize, t: f64) -> bool {
        let stage = self.stages(section).iter().rfind(|(at, _)| *at <= t);
        self.real_factor(section) > 1.0 && stage.is_some_and(|(_, stage)| stage.now > 1.0)
    }

    pub fn booked_factor_before(&self, section: usize, t: f64, sight: Sight) -> f64 {
        let stages = self.stages(section);
        let (earlier, later) = stages.split_at(stages.partition_point(|(at, _)| *at < t));
        let then = earlier.last().map_or(WARM, |&(_, stage)| stage);
        match sight {
            Sight::Fore => then.soon,
            Sight::Hind => later.iter().map(|(_, stage)| stage.now).fold(then.now, f64::max),
        }
    }

    pub fn booked_factor(&self, section: usize) -> f64 {
        self.spells.get(&section).map_or(1.0, |it| it.stage().soon)
    }
}
