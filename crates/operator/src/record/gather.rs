//! Fetches each controller's logs, and measures its clock.

use super::{Clock, Event, Gap, Kind, Period, Record, event, lapses};
use crate::watch::Offset;
use crate::{Annals, Answer, Client, Contact, Error, Request, Roster, What};
use jiff::{SignedDuration, Timestamp};
use std::collections::HashSet;
use std::time::Duration;

/// The first also fetches a ticket, and any may be slow.
const LOOKS_AT_A_CLOCK: usize = 3;
/// The logs of a new fleet begin within this long of each other.
pub(super) const FLEET_STARTS_IN: SignedDuration = SignedDuration::from_secs(60);

impl Record {
    pub fn gather(roster: &Roster, period: Period, patience: Duration) -> Result<Record, Error> {
        let mut client = Client::new(roster.contacts(), patience)?;
        let offsets = measure_clocks(&mut client, roster.contacts());
        let number = larkspur_files::random::number();
        let heard = roster.contacts().iter().zip(&offsets);
        let calls = Vec::from_iter(heard.filter_map(|(contact, offset)| {
            Some((
                contact,
                Request::Annals { since_us: offset.as_ref()?.earliest_stamp_us(period.from), number },
            ))
        }));
        let mut answers = client.ask_each_within(&calls, patience).into_iter();
        let told = roster.contacts().iter().zip(offsets).map(|(contact, offset)| {
            match offset.map(|offset| (offset, answers.next().flatten())) {
                Some((offset, Some(Answer::Annals(annals)))) => (contact, Some((offset, annals))),
                _ => (contact, None),
            }
        });
        Ok(Record::merge(period, Timestamp::now(), told))
    }

    pub(super) fn merge<'a>(
        period: Period,
        asked_at: Timestamp,
        told: impl Iterator<Item = (&'a Contact, Option<(Offset, Annals)>)>,
    ) -> Record {
        let (events, lapses, clocks, gaps, partly_lost) = Default::default();
        let mut record = Record { period, asked_at, events, lapses, clocks, gaps, partly_lost };
        let told = Vec::from_iter(told);
        let names = event::Names::of(told.iter().map(|(contact, _)| *contact));
        for (contact, told) in told {
            let gap = |why: &str| Gap { switch: contact.id.clone(), why: why.to_owned() };
            let Some((offset, annals)) = told else {
                record.gaps.push(gap("its controller does not answer"));
                continue;
            };
            let [ahead_ms, error_ms] = [-offset.best_us(), offset.error_us()].map(|us| us as f64 / 1000.0);
            record.clocks.push(Clock { switch: contact.id.clone(), ahead_ms, error_ms });
            let events = event::of(contact, &names, offset, &annals);
            let is_to_come = |it: &Event| it.at.duration_since(asked_at).as_secs_f64() * 1000.0 > it.error_ms;
            if !annals.operations.is_sorted_by_key(|it| it.at_us) || events.iter().any(is_to_come) {
                record.gaps.push(gap("its clock has been set back, so the times from before that are wrong"));
            }
            let lost = events.iter().find(|it| it.event == Kind::Lost && it.at >= period.from);
            let mut losses = annals.troubles.clone();
            losses.extend(lost.map(|_| "its disk did not keep up".into()));
            let restarts = annals.happenings.iter().filter(|it| it.what == What::LogLost);
            for at in restarts.map(|it| event::date(offset, it.at_us)).filter(|&at| at >= period.from) {
                losses.push(format!("it restarted without its log at {at:.0}"));
            }
            if !losses.is_empty() {
                record.partly_lost.insert(contact.id.clone());
            }
            record.gaps.extend(losses.iter().map(|why| gap(why)));
            if let Some(late) = events.iter().find(|it| lapses::may_belong_to(period, it)) {
                record
                    .gaps
                    .push(gap(&format!("what it found at {:.0} may have come within the period", late.at)));
            }
            let lapses = lapses::of(offset, &annals, &events);
            record.gaps.extend(lapses.iter().filter_map(|lapse| lapse.gap(period)).map(|why| gap(&why)));
            record.lapses.insert(contact.id.clone(), lapses);
            record.events.extend(events);
        }
        record.events.sort_by_key(|event| event.at);
        record.gaps.extend(restarts(&record.events, period));
        record
    }
}

/// A controller logs nothing while it is down, and may come back with an old or empty disk. A log that begins with the
/// others, before any switch has moved, is taken for that of a new fleet.
fn restarts(events: &[Event], period: Period) -> Vec<Gap> {
    let (mut seen, mut has_any_moved, mut gaps) = (HashSet::new(), false, Vec::new());
    let mut first_at = None;
    for event in events.iter().filter(|event| event.position.is_some()) {
        let is_start = event.is_start();
        let is_late = event.at.duration_since(*first_at.get_or_insert(event.at)) > FLEET_STARTS_IN;
        let is_fleets_start = seen.insert(&event.switch) && !has_any_moved;
        let gap = |what| Gap { switch: event.switch.clone(), why: format!("{what} at {:.0}", event.at) };
        if is_start && !is_fleets_start && event.at >= period.from {
            gaps.push(gap("it restarted"));
        } else if is_fleets_start && (is_late || event.at >= period.to) {
            gaps.push(gap("its log begins only"));
        }
        has_any_moved |= !is_start || event.at < period.from;
    }
    gaps
}

/// None for a controller that does not answer.
fn measure_clocks(client: &mut Client, contacts: &[Contact]) -> Vec<Option<Offset>> {
    let mut offsets: Vec<Option<Offset>> = vec![None; contacts.len()];
    let mut asked = Vec::from_iter(0..contacts.len());
    for _ in 0..LOOKS_AT_A_CLOCK {
        let answers =
            client.ask_timed(&Vec::from_iter(asked.iter().map(|&it| (&contacts[it], Request::Clock))));
        for (&place, answer) in asked.iter().zip(answers) {
            if let Some((Answer::Clock(clock_us), [called, heard])) = answer {
                let offset = Offset::of_poll(heard.duration_since(called), heard, clock_us);
                offsets[place] = Some(offsets[place].map_or(offset, |earlier| offset.narrowed_by(earlier)));
            }
        }
        asked.retain(|&place| offsets[place].is_some());
    }
    offsets
}
