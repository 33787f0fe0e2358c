//! Turns responses into one unbroken history: each event once, and a gap wherever some may be missing.

use super::clock::ClockWatch;
use super::repeats::{Repeats, Sifted};
use super::response::Response;
use super::stuck::Stuck;
use super::{Gap, Report, StampBounds};
use crate::{Iin, Measurement, ParseError, PointId, Stamp, Time};
use std::collections::BTreeSet;
use std::time::Duration;

/// No relay is taken to restart in less.
const RESTART_TAKES: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Continuity {
    /// The points' values must be read before the events mean anything.
    Broken,
    /// An integrity poll has been sent since it broke.
    Mending,
    Whole,
}

pub struct History {
    continuity: Continuity,
    repeats: Repeats,
    clock: ClockWatch,
    stuck: Stuck,
    /// Gaps that no response has shown, for the next report.
    untold: Vec<Gap>,
    /// The restart bit is set, and has been told since the last break in the answers.
    has_told_restart: bool,
    last_answer_at: Time,
    /// The last answer has been confirmed. Otherwise whatever comes again is surely a repeat.
    has_just_confirmed: bool,
    /// The outstation has sent events without asking for a confirm.
    drops_events_when_sent: bool,
}

/// The poll that a fragment answers.
#[derive(Clone, Copy)]
pub struct Poll {
    pub asked_at: Time,
    pub is_integrity: bool,
}

impl History {
    pub fn new(stamps: StampBounds, already_saved: &[Measurement]) -> History {
        let mut repeats = Repeats::default();
        repeats.remember(already_saved);
        History {
            continuity: Continuity::Broken,
            repeats,
            clock: ClockWatch::new(stamps),
            stuck: Stuck::default(),
            untold: Vec::new(),
            has_told_restart: false,
            last_answer_at: Time(0),
            has_just_confirmed: false,
            drops_events_when_sent: false,
        }
    }

    pub fn tell_time_by(&mut self, points: BTreeSet<PointId>) {
        self.clock.proved = Some(points);
    }

    pub fn is_whole(&self) -> bool {
        self.continuity == Continuity::Whole
    }

    pub fn clock_at_least(&self, now: Time) -> Option<Stamp> {
        self.clock.at_least(now)
    }

    pub fn integrity_poll_sent(&mut self) {
        self.continuity = Continuity::Mending;
    }

    pub fn confirm_sent(&mut self) {
        self.has_just_confirmed = true;
    }

    pub fn clock_set(&mut self) {
        self.clock.forget();
        self.note(Gap::ClockStep);
    }

    /// Something that the outstation sent may have gone unheard.
    pub fn answer_lost(&mut self) {
        self.has_told_restart = false;
        self.continuity = Continuity::Broken;
        if self.drops_events_when_sent {
            self.note(Gap::AnswerLost);
        }
    }

    fn note(&mut self, gap: Gap) {
        self.continuity = Continuity::Broken;
        if !self.untold.contains(&gap) {
            self.untold.push(gap);
        }
    }

    pub fn take_in(&mut self, now: Time, response: &mut Response, poll: Option<Poll>) -> Report {
        let Response { head, iin: shown, flaw, .. } = *response;
        let is_sound = flaw.is_none() && !shown.has(Iin::REJECTED);
        let is_whole_poll = poll.is_some() && is_sound && head.is_first && head.is_final;
        let queued = response.objects.events.len() + response.objects.unused_events;
        let iin = self.stuck.sift(shown, poll.is_some(), is_whole_poll.then_some(queued));
        // A bit that was set already can't show another restart, and a serial line has no connection for one to end.
        self.has_told_restart &= now - std::mem::replace(&mut self.last_answer_at, now) < RESTART_TAKES;
        self.note_indications(iin);
        if let Some(flaw) = flaw.filter(|&flaw| flaw != ParseError::SecureAuthentication) {
            self.note(Gap::Unreadable(flaw));
        }
        let sent = &response.objects.events;
        self.drops_events_when_sent |= !sent.is_empty() && !head.wants_confirm;

        if !is_sound && poll.is_some() {
            self.continuity = Continuity::Broken;
        }
        let ended = poll.filter(|_| head.is_final && is_sound);
        let emptied_at = ended.filter(|_| !iin.has(Iin::EVENTS_WAITING)).map(|poll| poll.asked_at);
        let Sifted { new: events, is_in_doubt } = self.repeats.sift(sent, emptied_at.is_some());
        // A change with the stamp of the last would be in the very next answer.
        if std::mem::take(&mut self.has_just_confirmed) && is_in_doubt {
            self.note(Gap::MayBeRepeats);
        }
        for event in &events {
            if self.clock.shows_step(now, event) {
                self.note(Gap::ClockStep);
            }
        }
        if let Some(at) = emptied_at {
            self.clock.found_queue_empty(at);
        }
        let ends_integrity =
            ended.is_some_and(|poll| poll.is_integrity) && self.continuity == Continuity::Mending;
        if ends_integrity {
            self.continuity = Continuity::Whole;
        }
        Report {
            gaps: std::mem::take(&mut self.untold),
            repeats: sent.len() - events.len(),
            events,
            values: std::mem::take(&mut response.objects.values),
            awaits_confirm: head.wants_confirm,
            iin: shown,
            ends_integrity,
            whole_until: emptied_at.filter(|_| self.is_whole()),
        }
    }

    fn note_indications(&mut self, iin: Iin) {
        if iin.has(Iin::RESTART) && !self.has_told_restart {
            self.clock.forget();
            self.note(Gap::Restart);
        }
        self.has_told_restart = iin.has(Iin::RESTART);
        // Every time, since the bit doesn't show whether more have been lost since it was last seen.
        if iin.has(Iin::OVERFLOW) {
            self.note(Gap::Overflow);
        }
    }
}
