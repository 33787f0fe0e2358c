//! The times in which a controller could not log all that happened.

use super::{Event, Period, event};
use crate::watch::Offset;
use crate::{Annals, LONGEST_UNLOGGED_LAPSE, What};
use jiff::{SignedDuration, Timestamp};

/// A controller logs its start, and within this long what it has found changed, if anything.
const FIRST_LOOK_WITHIN: SignedDuration = SignedDuration::from_secs(5);

pub(super) struct Lapse {
    pub from: Timestamp,
    pub to: Timestamp,
    cause: Cause,
}

enum Cause {
    /// It ended in a start. Nothing shows when it began, so it runs from the event before.
    Down,
    Unwatched,
    SourceUnseen,
}

impl Lapse {
    /// Why the period may lack events. A start is judged apart, since that takes the whole fleet's logs.
    pub fn gap(&self, period: Period) -> Option<String> {
        let what = match self.cause {
            Cause::Down => return None,
            Cause::Unwatched => "it was not watching",
            Cause::SourceUnseen => "it could not see its source",
        };
        let end = if self.to == Timestamp::MAX { "now".into() } else { format!("{:.0}", self.to) };
        (self.from < period.to && self.to > period.from)
            .then(|| format!("{what} from {:.0} until {end}", self.from))
    }
}

/// `events` are those of these annals.
pub(super) fn of(offset: Offset, annals: &Annals, events: &[Event]) -> Vec<Lapse> {
    let (mut lapses, mut unseen_since) = (Vec::new(), None);
    for happening in &annals.happenings {
        let to = event::date(offset, happening.at_us);
        if let What::Unwatched { since_us } = happening.what {
            lapses.push(Lapse { from: event::date(offset, since_us), to, cause: Cause::Unwatched });
        }
        if happening.standing.source_unseen {
            unseen_since.get_or_insert(to);
        } else if let Some(from) = unseen_since.take() {
            lapses.push(Lapse { from, to, cause: Cause::SourceUnseen });
        }
    }
    lapses.extend(unseen_since.map(|from| Lapse { from, to: Timestamp::MAX, cause: Cause::SourceUnseen }));
    let found_at = annals.found_at_us().into_iter().map(|at_us| event::date(offset, at_us));
    // Each lapse must end at an event, since only those are played. A find makes none if what it undid was not fetched.
    let found_at = Vec::from_iter(found_at.filter(|&at| events.iter().any(|it| it.at == at)));
    for start in events.iter().filter(|it| it.is_start()) {
        let before = events.iter().map(|it| it.at).filter(|&at| at < start.at).max();
        // If it found a change, its word from before the start is not to count meanwhile.
        let is_first_look =
            |at: &Timestamp| *at > start.at && at.duration_since(start.at) <= FIRST_LOOK_WITHIN;
        let to = found_at.iter().copied().find(is_first_look).unwrap_or(start.at);
        lapses.push(Lapse { from: before.unwrap_or(Timestamp::MIN), to, cause: Cause::Down });
    }
    lapses
}

/// Whether a lapse too short to be logged may have put this event's stamp past the end of the period that it came in.
pub(super) fn may_belong_to(period: Period, event: &Event) -> bool {
    let is_just_after =
        event.at >= period.to && event.at.duration_since(period.to).unsigned_abs() <= LONGEST_UNLOGGED_LAPSE;
    is_just_after && !event.timed
}
