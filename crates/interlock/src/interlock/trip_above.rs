//! Word of a trip, round a silent controller. A driver vouches only for its own relay's trip, so a switch learns what
//! darkened its line by asking up that line, and no question passes a silent switch.
//!
//! The holder of the section above can say that protection darkened that, and no hold. That leaves the silent switch
//! itself, whose handle may have been pulled. The switch below takes the word as its own sight of the trip on one of two
//! grounds:
//!
//! - the silent controller told of this very trip, with no hold, before it fell silent;
//! - it had long been silent, and the trip came within [`TRIP_FOLLOWS_IN`] of this switch's last voltage. That is the
//!   second exception to Holds. The first section behind it stays dark, since its key is with the silent switch.

use crate::bars::watch::sees_voltage;
use crate::evidence::interruption::fell_together;
use crate::evidence::timing::scene::Moment;
use crate::evidence::timing::waits::{DRIVER_TELLS_IN, TRIP_GIVES_LEAVE_FOR, ms};
use crate::interlock::Interlock;
use crate::ledger::Entry;
use crate::lockout::{LockedOut, LockoutQuestion};
use crate::members::{LEAP, Member, Members};
use crate::switch::Stance;
use larkspur_grid::Side;
use larkspur_switchgear::{Reading, Time};
use std::time::Duration;

const TRIP_FOLLOWS_IN: Duration = ms(1000);
/// A controller that has answered nothing for this long is taken to be down or cut off.
const LONG_SILENCE: Duration = ms(2000);
/// A frozen controller can't tell when its voltage went, so below a silent switch it looks this often.
const LOOK_GAP: Duration = ms(100);

/// Which grounds are tried, by the environment's `LARKSPUR_TRY`. Each adds to the one before.
#[derive(Clone, Copy)]
enum Trial {
    /// Only the first.
    Told,
    /// The second too. It breaks Holds where the silent controller is up, and its links are only slow.
    Timed,
    /// As if a driver dated each fall, and any silence would do. It is unsafe for a frozen controller as well.
    Dated,
}

static TRIAL: std::sync::LazyLock<Trial> =
    std::sync::LazyLock::new(|| match std::env::var("LARKSPUR_TRY").as_deref() {
        Ok("timed") => Trial::Timed,
        Ok("dated") => Trial::Dated,
        _ => Trial::Told,
    });

#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct TripAbove {
    feeder: Option<Feeder>,
    /// For each side: the outage that it knows to be a trip's, and when it learned that.
    known_trips: [Option<(u32, Time)>; 2],
}

/// The member that fed this switch when it last saw its line live.
#[derive(Clone, Copy, Debug, Hash)]
struct Feeder {
    supply: Side,
    member: usize,
    silent_since: Option<Time>,
    /// It had long been silent then, and has stayed so.
    was_long_silent: bool,
    /// The supply's count of changes at the last look, which still stood at that time.
    look: (u32, Time),
    /// The supply's last change came after this.
    changed_after: Option<Time>,
    word: Word,
}

/// What has come of its question in the present outage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Word {
    Awaited,
    /// The trip came at least this long before this step.
    Heard(Duration),
    Believed(Time),
    Spent,
}

impl Interlock {
    /// Protection began its present outage, by the word of the switch above a silent one.
    pub(super) fn has_heard_of_trip(&self) -> bool {
        self.trip_above.feeder.is_some_and(|it| matches!(it.word, Word::Believed(_)))
    }

    /// What it asks of the holder beyond a silent member of this side.
    pub fn lockout_question(&self, side: Side) -> Option<LockoutQuestion> {
        let (section, slice) = (&self.sections[side], &self.site.slice);
        let is_awaited = self.trip_above.feeder.is_some_and(|it| {
            (it.supply, it.word) == (side, Word::Awaited)
                && self.lacks_leave(side.other())
                && !self.has_leave_in_hand(side.other())
                && (it.was_long_silent || has_told_of_trip(&section.members, it.member))
        });
        if is_awaited {
            LockoutQuestion::round_holder(section, slice)
        } else {
            LockoutQuestion::about(section, slice)
        }
    }

    /// Its answer for the section on this side, which is above the silent switch.
    pub fn answer_lockout(
        &self,
        side: Side,
        question: LockoutQuestion,
        now: Time,
        reading: &Reading,
    ) -> Option<LockedOut> {
        let section = &self.sections[side];
        let is_unbarred = section.ledger().is_some_and(|it| !it.iter().any(Entry::stops_questions))
            && !section.memo.tag_is_heir;
        let has_leave =
            self.conducts_to(side, reading) && (self.has_leave_in_hand(side) || self.saw_trip(reading));
        let is_unheld = is_unbarred && (section.has_free_key() || has_leave);
        let (_, learned_at) =
            self.trip_above.known_trips[side].filter(|_| is_unheld && is_up_to_date(reading))?;
        Some(question.answer(section)?.of_unheld_trip(now - learned_at))
    }

    pub(super) fn hear_lockout(&mut self, side: Side, answer: LockedOut) {
        let is_asked = self.lockout_question(side) == Some(answer.question());
        answer.give_hint(&mut self.sections[side], &self.site.slice);
        let feeder =
            self.trip_above.feeder.as_mut().filter(|it| (it.supply, it.word) == (side, Word::Awaited));
        if let Some((feeder, age)) = feeder.zip(answer.unheld_trip_age()).filter(|_| is_asked) {
            feeder.word = Word::Heard(age);
        }
    }

    pub(super) fn follow_trip_above(&mut self, moment: Moment, reading: &Reading) {
        // Switchgear that is never late may take a person's open for a trip. An island would hide when the supply went.
        if !reading.is_late || self.site.slice.has_generation {
            self.trip_above = TripAbove::default();
            return;
        }
        let now = moment.clock.now;
        for (known, section) in self.trip_above.known_trips.iter_mut().zip(&self.sections) {
            let earlier = known.filter(|&(changes, _)| changes == section.changes());
            *known = section.was_tripped().then(|| earlier.unwrap_or((section.changes(), now)));
        }
        if Side::BOTH.into_iter().any(|side| reading.sides[side].live) {
            self.note_feeder(reading);
        }
        let Some(mut feeder) = self.trip_above.feeder.take() else { return };
        let section = &mut self.sections[feeder.supply];
        if section.members.holder() != Some(feeder.member) || reading.sides[feeder.supply].voltage_failed {
            return;
        }
        feeder.follow_silence(&section.members, section.live, moment);
        feeder.look(section.changes(), now, reading);
        feeder.weigh_word(&section.members, moment, reading);
        section.since_change.has_hint |= matches!(feeder.word, Word::Believed(_));
        if feeder.was_long_silent && (section.live || !section.outage_stands()) {
            moment.clock.waited(now, LOOK_GAP);
        }
        self.trip_above.feeder = Some(feeder);
    }

    /// Every other member must have told of this voltage, or one of them might have the key by now.
    fn note_feeder(&mut self, reading: &Reading) {
        let earlier = self.trip_above.feeder.take();
        let Some(supply) = self.feeds().map(Side::other) else { return };
        let members = &self.sections[supply].members;
        let Some(member) = members.holder() else { return };
        let is_only_feeder = members.others().all(|(ix, it)| {
            ix == member || (members.is_current(it) && !it.holds_key() && !it.status.presumes_to_feed)
        });
        // A relay may show one side's fall a poll before the other's.
        let earlier = earlier.filter(|it| (it.supply, it.member) == (supply, member));
        if self.stance() != Stance::Closed || self.sections[supply].bus.is_some() {
            return;
        }
        self.trip_above.feeder = match sees_voltage(reading, supply) {
            true if is_only_feeder => earlier.or(Some(Feeder {
                supply,
                member,
                silent_since: None,
                was_long_silent: false,
                look: (self.sections[supply].changes(), Time(0)),
                changed_after: None,
                word: Word::Awaited,
            })),
            true => earlier.filter(|_| members.others().any(|(_, it)| members.is_ahead(it))),
            false => earlier,
        };
    }
}

impl Feeder {
    fn follow_silence(&mut self, members: &Members, is_live: bool, moment: Moment) {
        let is_silent = members[self.member].neighbour.is_some_and(|neighbour| moment.silent[neighbour]);
        let is_long = moment.clock.lasted(is_silent, &mut self.silent_since, LONG_SILENCE);
        self.was_long_silent = match *TRIAL {
            Trial::Told => false,
            Trial::Timed => is_long && (is_live || self.was_long_silent),
            Trial::Dated => is_silent,
        };
    }

    fn look(&mut self, changes: u32, now: Time, reading: &Reading) {
        let (before, stood_at) = self.look;
        if changes != before {
            let stood_at = match *TRIAL {
                Trial::Dated => now.before(reading.behind() + DRIVER_TELLS_IN),
                _ => stood_at,
            };
            self.changed_after = (changes.wrapping_sub(before) < LEAP).then_some(stood_at);
            (self.look, self.word) = ((changes, stood_at), Word::Awaited);
        }
        if !reading.event_untold {
            self.look.1 = now.before(reading.behind() + DRIVER_TELLS_IN);
        }
    }

    fn weigh_word(&mut self, members: &Members, moment: Moment, reading: &Reading) {
        let now = moment.clock.now;
        self.word = match self.word {
            Word::Heard(age) => {
                let has_followed = self.was_long_silent
                    && self.changed_after.is_some_and(|after| now.before(age) <= after + TRIP_FOLLOWS_IN);
                let is_plain = members[self.member].status.stake.blocks.is_empty()
                    && members[self.member].status.cover.is_none();
                let is_shown = has_followed || has_told_of_trip(members, self.member);
                if is_shown && is_plain && fell_together(reading) { Word::Believed(now) } else { Word::Spent }
            }
            Word::Believed(at) if reading.has_load() || moment.clock.waited(at, TRIP_GIVES_LEAVE_FOR) => {
                Word::Spent
            }
            word => word,
        };
    }
}

fn has_told_of_trip(members: &Members, member: usize) -> bool {
    let feeder: &Member = &members[member];
    let said = &feeder.status;
    members.is_current(feeder) && said.tripped && !(said.live || said.is_unsettled || said.stake.awaits_leave)
}

fn is_up_to_date(reading: &Reading) -> bool {
    !reading.event_untold && reading.behind() <= DRIVER_TELLS_IN
}
