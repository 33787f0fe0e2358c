//! Decides when a dark section's reason goes on record. Each one is an alarm in a control room.
//!
//! A cause is told once it is steady, and stays for as long as it keeps showing. Where the section is owed a word and no
//! cause is steady, the best that can be believed is told, or else `busy`.

use crate::messages::why::Why;
use crate::reasons::sightings::{Answer, Sightings};
use crate::reasons::waits::{BUSY_AFTER, FIRM_AFTER, FRESH_FOR, MEMBERS_WAIT, OUTLASTS_A_DELAY, STEADY_FOR};
use larkspur_grid::Reason;
use larkspur_interlock::Clock;
use larkspur_mesh::Time;
use std::time::Duration;

#[derive(Clone, Debug, Default, Hash)]
pub struct Teller {
    standing: Standing,
    told: Option<Why>,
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
    /// That answer is about another route than the best.
    pub is_next_best: bool,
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

    /// The cause that this switch has told, while it stands.
    pub fn cause(&self) -> Option<Why> {
        self.told.filter(|_| self.standing == Standing::Cause)
    }

    /// The outage has outlasted an ordinary restoration with no cause.
    pub fn has_been_busy(&self) -> bool {
        self.has_been_busy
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
            (self.standing, self.told) = (Standing::Nothing, None);
            // A fault that is found late may have been repaired long ago, so only one that stands stops the clock.
            if sightings.has_shown(answer, OUTLASTS_A_DELAY, clock) {
                *self = Teller::default();
            }
            return None;
        }
        let owed_since = *self.owed_since.get_or_insert(clock.now);
        self.follow_cause(evidence, clock.now);
        let turn = if evidence.speaks_first { Duration::ZERO } else { MEMBERS_WAIT };
        let is_steady = || sightings.has_shown(answer, STEADY_FOR + turn, clock);
        let believed = |is_pressed: bool| {
            let mut showing = [answer, answer.without_figure()].into_iter();
            showing.find(|&cause| evidence.is_believed(cause, is_pressed, turn, clock))
        };
        let busy = Answer { why: Why::Working, id: None, ties: 0 };
        match self.standing {
            Standing::Cause => (self.is_news(evidence) && is_steady()).then_some(answer),
            _ if is_steady() => Some(answer),
            Standing::Nothing => clock.waited(owed_since, self.ride_through + BUSY_AFTER + turn).then(|| {
                let mut recent = sightings.recent(FRESH_FOR, clock.now);
                recent
                    .find(|&cause| evidence.is_believed(cause, false, Duration::ZERO, clock))
                    .unwrap_or(busy)
            }),
            Standing::Lapsed(since) => believed(false).or_else(|| {
                let wait = if self.told.is_some_and(may_return) { STEADY_FOR } else { FIRM_AFTER };
                (answer.why == Why::Working && clock.waited(since, wait + turn)).then_some(busy)
            }),
            Standing::Busy(since) => believed(clock.waited(since, OUTLASTS_A_DELAY)),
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

/// A route may also look clear until word comes that the same silence stops it too, or that an approval has failed.
fn may_return(why: Why) -> bool {
    is_tried_again(why) || why.reason() == Reason::Unreachable || matches!(why, Why::AdviseOnly(_))
}

impl Evidence<'_> {
    /// For a word that is owed. It `is_pressed` once the section has been busy for a while.
    fn is_believed(&self, cause: Answer, is_pressed: bool, turn: Duration, clock: &Clock) -> bool {
        let wait = match cause.why.reason() {
            // It must say where to lift it.
            Reason::HeldOpen if cause.id.is_none() => return false,
            // It may be from a view that is still moving.
            _ if cause != cause.without_figure() => STEADY_FOR,
            _ if self.is_next_best => OUTLASTS_A_DELAY,
            _ if is_pressed && cause.why.is_of_one_route() => Duration::ZERO,
            // These rest on many records, of which one may be behind, or count room that is only booked.
            Reason::NoCapacity | Reason::LowVoltage | Reason::NoPath => OUTLASTS_A_DELAY,
            Reason::Unreachable if !is_pressed => OUTLASTS_A_DELAY,
            _ => FIRM_AFTER,
        };
        self.sightings.has_shown(cause, wait + turn, clock)
    }
}

#[cfg(test)]
mod tests;
