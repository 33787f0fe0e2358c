//! A closed switch with no voltage sensor dates a fault current by its load current, which ends with the voltage.

use super::scene::Scene;
use super::waits::{DRIVER_TELLS_IN, SHOT_SHOWS_FOR};
use crate::switch::Stance;
use larkspur_grid::Side;
use larkspur_switchgear::{Age, Time};
use std::time::Duration;

/// What the load has done since the last fault current.
#[derive(Clone, Copy, Debug, Default, Hash)]
pub enum LoadSince {
    #[default]
    Unknown,
    Flowing {
        since: Time,
        until: Time,
    },
    Ended {
        after: Duration,
    },
}

impl LoadSince {
    pub fn follow(&mut self, at: &Scene) {
        let (sides, now) = (at.reading.sides, at.clock.now);
        let has_no_sensor = sides.iter().all(|side| side.voltage_failed);
        let has_ended_current = sides.iter().any(|side| side.record.seen.is_some() && !side.record.flowing);
        *self = match (*self, at.reading.has_load()) {
            _ if !(has_no_sensor && has_ended_current) => LoadSince::Unknown,
            (LoadSince::Flowing { since, .. }, true) => LoadSince::Flowing { since, until: now },
            (LoadSince::Flowing { since, .. }, false) => LoadSince::Ended { after: now - since },
            // A later live spell with no current leaves that one no newer.
            (LoadSince::Ended { after }, _) if after > SHOT_SHOWS_FOR => LoadSince::Ended { after },
            (_, true) if at.stance == Stance::Closed => LoadSince::Flowing { since: now, until: now },
            (before, _) => before,
        };
    }

    /// The switchgear shows any current as having lasted until the outage. Load that lags by less than a shot shows nothing.
    pub fn date(self, current: Age) -> Age {
        let outlasted_by = match self {
            LoadSince::Unknown => Duration::ZERO,
            LoadSince::Flowing { since, until } => until - since,
            LoadSince::Ended { after } => after,
        };
        let least_ms = u16::try_from(outlasted_by.as_millis()).unwrap_or(u16::MAX);
        match outlasted_by > SHOT_SHOWS_FOR {
            true => Age { least_ms, most_ms: least_ms.saturating_add(1), ..current },
            false => current,
        }
    }
}

/// With dead voltage sensors, only current shows that a line which reads dark still has its supply.
#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct LastLoad {
    /// The count of spells of load, and whether any current was flowing.
    seen: Option<(u32, bool)>,
    ended_at: Option<Time>,
    was_reclosing: bool,
    reclosed_at: Option<Time>,
}

impl LastLoad {
    pub fn follow(&mut self, at: &Scene) {
        let flows = at.reading.has_load() || Side::BOTH.into_iter().any(|side| has_unseen_shot(at, side));
        let now = (at.reading.load_spells, flows);
        let has_ended = self.seen.replace(now).is_some_and(|before| before != now) && !flows;
        if has_ended && at.sections.iter().all(|section| !section.live) {
            self.ended_at = Some(at.clock.now);
        }
        if std::mem::replace(&mut self.was_reclosing, at.reading.reclosing) && !at.reading.reclosing {
            self.reclosed_at = Some(at.clock.now);
        }
    }

    /// Only its load can show whether its own reclose has held, and a driver tells of that last.
    pub fn awaits_load_of_reclose(self, at: &Scene) -> bool {
        let has_no_sensor = at.reading.sides.iter().all(|side| side.voltage_failed);
        let is_blind = at.reading.is_late && at.stance == Stance::Closed && has_no_sensor;
        is_blind && self.reclosed_at.is_some_and(|then| !at.clock.waited(then, DRIVER_TELLS_IN))
    }

    pub fn is_older_than(self, at: &Scene, wait: Duration) -> bool {
        !self.seen.is_some_and(|(_, flows)| flows)
            && self.ended_at.is_none_or(|then| at.clock.waited(then, wait))
    }
}

/// A member reads the section as dark while fault current flows, so protection is about to trip.
pub fn has_unseen_shot(at: &Scene, side: Side) -> bool {
    let others = at.answering(side).map(|member| &member.status);
    let mut records =
        others.chain([at.sections[side].members.own()]).filter_map(|status| status.stake.record);
    records.any(|record| record.flowing)
}
