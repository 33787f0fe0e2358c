//! The answers that a controller has lately had for one dark section, and for how long it has had each.
//!
//! On poor radios the answer flickers, as one neighbour after another falls silent for a moment. So a cause earns belief
//! by the time that it has shown in all, and keeps that through a short absence.

use crate::messages::jam::Jam;
use crate::messages::why::{Id, Why};
use crate::reasons::prior::PriorSteps;
use crate::reasons::waits::{RETRY_TAKES, STEADY_FOR};
use larkspur_grid::{Reason, Slice};
use larkspur_interlock::Clock;
use larkspur_mesh::{Refusal, Time};
use std::cmp::Reverse;
use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Answer {
    pub why: Why,
    pub id: Option<Id>,
    /// For a jammed switch that has said why.
    pub jam: Option<Jam>,
    pub prior: PriorSteps,
    /// Word that goes round a ring of feeders is never steady, because this grows.
    pub ties: u8,
}

impl Answer {
    pub fn of(why: Why) -> Answer {
        Answer { why, id: None, jam: None, prior: PriorSteps::default(), ties: 0 }
    }

    pub fn refusal(self, slice: &Slice) -> Refusal {
        let mut refusal = match self.jam.zip(self.id) {
            Some((jam, switch)) => Refusal { reason: self.why.reason(), detail: jam.sentence(switch) },
            None => self.why.refusal(slice, self.id),
        };
        refusal.detail += &self.prior.sentences(self.why, slice);
        refusal
    }

    pub fn without_figure(self) -> Answer {
        Answer { why: self.why.without_figure(), ..self }
    }
}

#[derive(Clone, Debug, Default, Hash)]
pub struct Sightings {
    all: Vec<Sighting>,
    /// Every answer since then has been a shortfall, though perhaps on one route after another.
    short_since: Option<Time>,
    /// How often a silence has begun.
    silences: u8,
}

#[derive(Clone, Copy, Debug, Hash)]
struct Sighting {
    answer: Answer,
    /// Its first showing, put off by the time that it has been absent.
    since: Time,
    presence: Presence,
}

#[derive(Clone, Copy, Debug, Hash)]
enum Presence {
    /// Without a break since then.
    Showing(Time),
    /// Only silences have shown in its place since then, which says nothing against it.
    Hidden(Time),
    /// It last showed then, and news has come that may have ended it.
    Displaced(Time),
}

impl Sighting {
    fn is_silence(&self) -> bool {
        self.answer.why.reason() == Reason::Unreachable
    }

    fn last_seen(&self, now: Time) -> Time {
        match self.presence {
            Presence::Showing(_) => now,
            Presence::Hidden(at) | Presence::Displaced(at) => at,
        }
    }

    fn shown_for(&self, now: Time) -> Duration {
        self.last_seen(now) - self.since
    }

    fn has_passed(&self, clock: &Clock) -> bool {
        match self.presence {
            Presence::Showing(_) => false,
            Presence::Hidden(at) => clock.waited(at, STEADY_FOR),
            Presence::Displaced(at) => clock.waited(at, RETRY_TAKES),
        }
    }
}

impl Sightings {
    /// A shortfall is also a sighting of the same with no figure.
    pub fn see(&mut self, answer: Answer, clock: &Clock) {
        let (now, plain) = (clock.now, answer.without_figure());
        self.short_since = answer.why.is_lack_of_room().then(|| self.short_since.unwrap_or(now));
        let is_silence = answer.why.reason() == Reason::Unreachable;
        let goes_on = |it: &Sighting| it.is_silence() && matches!(it.presence, Presence::Showing(_));
        self.silences = self.silences.saturating_add((is_silence && !self.all.iter().any(goes_on)).into());
        self.all.retain(|sighting| !sighting.has_passed(clock));
        for sighting in &mut self.all {
            let last_seen = sighting.last_seen(now);
            sighting.presence = match sighting.presence {
                was if is_same(sighting.answer, answer) || is_same(sighting.answer, plain) => {
                    sighting.since = sighting.since + (now - last_seen);
                    sighting.answer.id = sighting.answer.id.or(answer.id);
                    if let Presence::Showing(_) = was { was } else { Presence::Showing(now) }
                }
                Presence::Showing(_) | Presence::Hidden(_) if is_silence => Presence::Hidden(last_seen),
                _ => Presence::Displaced(last_seen),
            };
        }
        self.all.retain(|sighting| !sighting.has_passed(clock));
        for answer in [answer, plain] {
            if answer.why != Why::Working && self.find(answer).is_none() {
                self.all.push(Sighting { answer, since: now, presence: Presence::Showing(now) });
            }
        }
    }

    fn find(&self, answer: Answer) -> Option<&Sighting> {
        self.all.iter().find(|sighting| is_same(sighting.answer, answer))
    }

    /// It is showing, or has yet to pass.
    pub fn stands(&self, why: Why) -> bool {
        self.all.iter().any(|sighting| sighting.answer.why == why)
    }

    pub fn is_steadily_short(&self, clock: &Clock) -> bool {
        self.short_since.is_some_and(|since| clock.waited(since, STEADY_FOR))
    }

    /// A silence is showing, or has yet to pass.
    pub fn has_silence(&self) -> bool {
        self.all.iter().any(Sighting::is_silence)
    }

    /// A silence has come back in this outage, so the end of one is no sign that its link has mended.
    pub fn has_poor_link(&self) -> bool {
        self.silences > 1
    }

    /// Whether it has shown for so long in all.
    pub fn has_shown(&self, answer: Answer, wait: Duration, clock: &Clock) -> bool {
        self.find(answer).is_some_and(|sighting| match sighting.presence {
            Presence::Showing(_) => clock.waited(sighting.since, wait),
            _ => sighting.shown_for(clock.now) >= wait,
        })
    }

    /// Whether it has been showing for so long without a break. What a silence hid may be out of date when it shows again.
    pub fn has_lasted(&self, answer: Answer, wait: Duration, clock: &Clock) -> bool {
        let presence = self.find(answer).map(|sighting| sighting.presence);
        matches!(presence, Some(Presence::Showing(since)) if clock.waited(since, wait))
    }

    /// The cause that has shown longest, of those that no news has displaced.
    pub fn firmest(&self, now: Time) -> Option<Answer> {
        let standing = self.all.iter().filter(|it| !matches!(it.presence, Presence::Displaced(_)));
        standing.min_by_key(|it| Reverse(it.shown_for(now))).map(|it| it.answer)
    }
}

fn is_same(one: Answer, other: Answer) -> bool {
    (one.why, one.ties) == (other.why, other.ties)
}
