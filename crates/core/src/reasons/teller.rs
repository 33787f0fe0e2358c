//! Decides when a dark section's reason goes on record. Each one is an alarm in a control room.
//!
//! A cause is told once it is steady, and stays for as long as it keeps showing. Where the section is owed a word and no
//! cause is steady, one that has outlasted a late datagram is told, or else `busy`. An unsteady shortfall or silence
//! waits for the last call, and so does any unsteady cause while the obstacle that was told is seen to stand.
//!
//! A route that looks clear takes no reason back, since the view may have yet to show what stops it. Only word from the
//! place that the reason named does.

use crate::messages::why::Why;
use crate::plan::Fate;
use crate::reasons::sightings::{Answer, Sightings};
use crate::reasons::waits::{
    BUSY_AFTER, FIRM_AFTER, LAST_CALL, MEMBERS_WAIT, OUTLASTS_A_DELAY, POOR_LINK_MENDS_IN, STEADY_FOR,
};
use larkspur_grid::Reason;
use larkspur_interlock::Clock;
use larkspur_mesh::Time;
use std::time::Duration;

#[derive(Clone, Debug, Default, Hash)]
pub struct Teller {
    standing: Standing,
    told: Option<Why>,
    /// Since when other answers have shown in place of what it told.
    unseen_since: Option<Time>,
    /// Since when it has been dark and not faulted.
    owed_since: Option<Time>,
    /// How much of that is a lost source's ride-through.
    pub ride_through: Duration,
    has_been_busy: bool,
}

/// What the operators have for the section, from any member.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Standing {
    #[default]
    Nothing,
    Cause,
    /// The cause has passed since then, or the member that told it is out of touch.
    Lapsed(Time),
    Busy(Time),
}

pub struct Evidence<'a> {
    pub answer: Answer,
    /// What has become of the cause that this switch told, once it no longer shows.
    pub fate_of_told: Fate,
    pub sightings: &'a Sightings,
    /// The last word of each member that is in touch.
    pub told_by_others: &'a [Why],
    /// The holder of the key speaks first. Where it can't be reached, nobody waits for it.
    pub speaks_first: bool,
}

impl Teller {
    pub fn told(&self) -> Option<Why> {
        self.told
    }

    /// For what may be the same outage, or a new one: a word that was owed is owed no later.
    pub fn still_owed(&self) -> Teller {
        let owed_since = self.owed_since.filter(|_| self.standing == Standing::Nothing);
        Teller { owed_since, ride_through: self.ride_through, ..Teller::default() }
    }

    /// The controller has been frozen, so it takes nothing back, and calls nothing busy, before it has had time to look.
    pub fn thaw(&mut self, now: Time) {
        (self.owed_since, self.unseen_since) = (None, None);
        if let Standing::Lapsed(since) = &mut self.standing {
            *since = now;
        }
    }

    /// The cause that this switch has told, while it stands.
    pub fn cause(&self) -> Option<Why> {
        self.told.filter(|_| self.standing == Standing::Cause)
    }

    /// A route has looked clear for longer than a restoration takes, so its looks are no longer enough.
    pub fn doubts_clear_routes(&self, clock: &Clock) -> bool {
        self.has_been_busy
            || matches!(self.standing, Standing::Lapsed(since) if clock.waited(since, STEADY_FOR))
    }

    /// It has been busy for so long that a member may have fallen silent unnoticed.
    pub fn seeks_cause(&self, clock: &Clock) -> bool {
        matches!(self.standing, Standing::Busy(since) if clock.waited(since, STEADY_FOR) && !clock.waited(since, STEADY_FOR * 2))
    }

    pub fn tell(&mut self, why: Why, now: Time) {
        self.told = Some(why);
        self.hear(why, now);
    }

    /// Another member's `busy` takes back what this one has said. This one's own `busy` is for itself to replace, since
    /// it may have been the later word.
    pub fn hear(&mut self, why: Why, now: Time) {
        self.has_been_busy |= why == Why::Working;
        self.standing = match self.standing {
            busy @ Standing::Busy(_) if why == Why::Working || self.told == Some(Why::Working) => busy,
            _ if why == Why::Working => Standing::Busy(now),
            _ => Standing::Cause,
        };
    }

    /// What is to be told now.
    pub fn due(&mut self, evidence: &Evidence, clock: &Clock) -> Option<Answer> {
        let Evidence { answer, sightings, .. } = *evidence;
        if answer.why == Why::Faulted {
            if !self.told.is_some_and(|told| sightings.stands(told)) {
                (self.standing, self.told) = (Standing::Nothing, None);
            }
            // A fault that is found late may have been repaired long ago, so only one that stands stops the clock.
            if sightings.has_shown(answer, OUTLASTS_A_DELAY, clock) {
                *self = Teller::default();
            }
            return None;
        }
        let owed_since = *self.owed_since.get_or_insert(clock.now);
        self.follow_cause(evidence, clock.now);
        // A cause that silences hide lapses late, though it may have ended as they began.
        let is_unseen = self.told.is_some_and(|told| told.without_figure() != answer.why.without_figure());
        let is_overdue = clock.lasted(is_unseen, &mut self.unseen_since, BUSY_AFTER - OUTLASTS_A_DELAY);
        let turn = if evidence.speaks_first { Duration::ZERO } else { MEMBERS_WAIT };
        let lasting = |wait: Duration| {
            // A figure may be from a view that is still moving.
            let is_steady = sightings.has_shown(answer, STEADY_FOR, clock);
            let cause = if is_steady { answer } else { answer.without_figure() };
            let lacks_place = cause.why.reason() == Reason::HeldOpen && cause.id.is_none();
            (sightings.has_lasted(cause.without_figure(), wait, clock) && (is_steady || !lacks_place))
                .then_some(cause)
        };
        let steady =
            || sightings.has_shown(answer, STEADY_FOR + turn, clock).then(|| lasting(OUTLASTS_A_DELAY))?;
        let busy = Answer::of(Why::Working);
        // All through a restoration room is taken and given back, and a full radio is silent for a moment.
        let (is_short, is_silence) =
            (answer.why.is_lack_of_room(), answer.why.reason() == Reason::Unreachable);
        let comes_and_goes =
            (is_short || is_silence) && !sightings.has_shown(answer.without_figure(), STEADY_FOR, clock);
        // What was booked across a silence is given back only after it.
        if comes_and_goes && is_short && sightings.has_silence() && self.standing != Standing::Nothing {
            return None;
        }
        let can_wait = (comes_and_goes || evidence.fate_of_told == Fate::Stands) && !is_overdue;
        let was_silence = self.told.is_some_and(|told| told.reason() == Reason::Unreachable);
        let may_stay_busy = |since| !clock.waited(since, LAST_CALL) && !sightings.is_steadily_short(clock);
        match self.standing {
            Standing::Cause => self.is_news(evidence).then(steady)?,
            Standing::Nothing => steady().or_else(|| {
                let is_owed = clock.waited(owed_since, self.ride_through + BUSY_AFTER + turn);
                is_owed.then(|| lasting(OUTLASTS_A_DELAY).filter(|_| !comes_and_goes).unwrap_or(busy))
            }),
            Standing::Lapsed(since) if can_wait && !clock.waited(since, LAST_CALL) => steady(),
            Standing::Busy(since) if comes_and_goes && may_stay_busy(since) => steady(),
            Standing::Lapsed(since) => lasting(OUTLASTS_A_DELAY + turn).or_else(|| {
                let wait = match evidence.fate_of_told {
                    Fate::Stands => return None,
                    Fate::Lifted => FIRM_AFTER,
                    Fate::Unknown if was_silence && sightings.has_poor_link() => POOR_LINK_MENDS_IN,
                    Fate::Unknown => LAST_CALL,
                };
                let is_clear = answer.why == Why::Working;
                clock.waited(since, wait + turn).then(|| lasting(FIRM_AFTER).or(is_clear.then_some(busy)))?
            }),
            Standing::Busy(since) if may_stay_busy(since) => lasting(OUTLASTS_A_DELAY + turn),
            Standing::Busy(_) => {
                lasting(if answer.why.is_of_one_route() { Duration::ZERO } else { FIRM_AFTER })
            }
        }
    }

    fn follow_cause(&mut self, evidence: &Evidence, now: Time) {
        let is_told_by_another = evidence.told_by_others.iter().any(|&why| why != Why::Working);
        let stands = self.told.map_or(is_told_by_another, |told| evidence.sightings.stands(told));
        self.standing = match self.standing {
            Standing::Cause if !stands => Standing::Lapsed(now),
            Standing::Lapsed(_) if stands => Standing::Cause,
            standing => standing,
        };
    }

    /// Whether the answer adds to a cause that stands: as its figure, or as another kind than the members have told.
    fn is_news(&self, evidence: &Evidence) -> bool {
        let why = evidence.answer.why;
        match self.told {
            Some(told) => told != why && told == why.without_figure(),
            None => !evidence.told_by_others.iter().any(|told| told.is_like(why)),
        }
    }
}

/// The controllers keep trying against such a cause, so a route that looks clear for a while doesn't show that it has gone.
pub fn is_tried_again(why: Why) -> bool {
    why.is_lack_of_room() || matches!(why, Why::Jammed(_))
}

#[cfg(test)]
mod tests;
