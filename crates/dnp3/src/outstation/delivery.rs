//! Sending events and values, in answer to a read or unsolicited. An event leaves its queue only on a confirm.
//!
//! Events are never in both kinds of response at once, or the master could get them twice and out of order. So a read
//! waits for an unsolicited response's confirm, and an unsolicited response waits for the end of a read.

use super::database::Told;
use super::pack::{Answer, Item};
use super::read::Selection;
use super::request::Request;
use super::{Output, Outstation, response};
use crate::wire::{Head, function};
use crate::{Iin, Time};

/// A fragment that awaits its confirm.
pub(super) struct Unconfirmed {
    head: Head,
    fragment: Vec<u8>,
    told: Told,
    deadline: Time,
}

/// The answer to a read, part way through.
pub(super) struct Series {
    request: Request,
    rejection: Iin,
    rest: Answer,
    sent: Unconfirmed,
}

/// What the master has asked of unsolicited responses. It outlasts a connection.
#[derive(Default)]
pub(super) struct Subscription {
    pub is_enabled: [bool; 3],
    /// The empty response that tells of the restart has been confirmed.
    has_announced: bool,
    sequence: crate::wire::Sequence,
}

impl Series {
    /// The fragment to send again, if this is its request repeated. A fresh answer could have more events, and they
    /// would be lost to the confirm of the first.
    pub fn repeat_for(&self, request: &Request) -> Option<&[u8]> {
        (self.sent.head.is_first && self.request.is_same_as(request)).then_some(&self.sent.fragment)
    }
}

impl Outstation {
    pub(super) fn handle_confirm(&mut self, now: Time, confirm: Head) {
        let Some(session) = &mut self.session else { return };
        if let Some(sent) = session.unsolicited.take_if(|sent| sent.head.confirm() == confirm) {
            self.subscription.has_announced = true;
            self.database.confirmed(&sent.told);
        } else if let Some(series) = session.series.take_if(|series| series.sent.head.confirm() == confirm) {
            let Series { request, rejection, rest, sent } = series;
            self.database.confirmed(&sent.told);
            if !sent.head.is_final {
                let head = Head { is_first: false, sequence: sent.head.sequence.next(), ..sent.head };
                self.continue_series(now, head, request, rejection, rest);
            }
        }
    }

    pub(super) fn give_up_on_confirms(&mut self, now: Time) {
        let Some(session) = &mut self.session else { return };
        session.series.take_if(|series| series.sent.deadline <= now);
        let Some(sent) = session.unsolicited.take_if(|sent| sent.deadline <= now) else { return };
        let is_still_wanted =
            sent.told.events.iter().all(|id| self.subscription.is_enabled[id.class as usize]);
        // Events go again unchanged, so that the master can tell a repeat. The empty response is made afresh.
        if !sent.told.events.is_empty() && is_still_wanted && session.waiting_read.is_none() {
            self.channel.send(&sent.fragment);
            session.unsolicited = Some(Unconfirmed { deadline: now + self.config.confirm_timeout, ..sent });
        }
    }

    /// When the read that is waiting can be answered.
    fn read_due_at(&self) -> Option<Time> {
        let session = self.session.as_ref()?;
        let has_events_out = session.unsolicited.as_ref().is_some_and(|sent| !sent.told.events.is_empty());
        (session.waiting_read.is_some() && !has_events_out).then_some(self.next_read_at)
    }

    fn has_unsolicited_due(&self) -> bool {
        let is_free = self.session.as_ref().is_some_and(|session| {
            session.series.is_none() && session.unsolicited.is_none() && session.waiting_read.is_none()
        });
        let Subscription { is_enabled, has_announced, .. } = self.subscription;
        self.config.unsolicited
            && is_free
            && (!has_announced || self.database.events(is_enabled).next().is_some())
    }

    pub(super) fn delivery_due_at(&self) -> Option<Time> {
        let session = self.session.as_ref()?;
        let unconfirmed = session.series.iter().map(|series| &series.sent).chain(&session.unsolicited);
        let unsolicited_at = self.has_unsolicited_due().then_some(Time(0));
        unconfirmed.map(|sent| sent.deadline).chain(self.read_due_at()).chain(unsolicited_at).min()
    }

    pub(super) fn deliver(&mut self, now: Time) {
        if self.read_due_at().is_some_and(|at| at <= now)
            && let Some(request) = self.session().waiting_read.take()
        {
            self.answer_read(now, request);
        }
        if self.has_unsolicited_due() {
            self.send_unsolicited(now);
        }
    }

    fn answer_read(&mut self, now: Time, request: Request) {
        self.next_read_at = now + self.config.read_spacing;
        let mut selection =
            Selection::new(&self.database, self.config.serial_number.as_deref(), self.indications(&[]));
        let refusal = selection.add_all(&request.objects).err();
        let answer = selection.into_answer();
        self.outputs.extend(refusal.map(Output::Refused));
        let rejection = refusal.map_or(Iin::NONE, |refusal| refusal.indication());
        self.continue_series(
            now,
            Head::new(function::RESPONSE, request.head.sequence),
            request,
            rejection,
            answer,
        );
    }

    fn continue_series(&mut self, now: Time, head: Head, request: Request, rejection: Iin, mut rest: Answer) {
        let (objects, events) = rest.pack(self.room());
        let (iin, is_final) = (self.indications(&events) | rejection, rest.is_all_packed());
        let wants_confirm = !is_final || !events.is_empty() || iin.has(Iin::OVERFLOW);
        let sent = self.send(
            now,
            Head { is_final, wants_confirm, ..head },
            iin,
            &objects,
            self.database.telling(events),
        );
        self.session().series = wants_confirm.then_some(Series { request, rejection, rest, sent });
    }

    fn send_unsolicited(&mut self, now: Time) {
        let Subscription { is_enabled, has_announced, sequence } = self.subscription;
        self.subscription.sequence = sequence.next();
        // No event takes under three bytes.
        let at_most = if has_announced { self.room() / 3 } else { 0 };
        let items = self.database.events(is_enabled).take(at_most).map(Item::from).collect();
        let (objects, events) = Answer::new(Vec::new(), items).pack(self.room());
        let head = Head::new(function::UNSOLICITED_RESPONSE, sequence);
        let head = Head { wants_confirm: true, is_unsolicited: true, ..head };
        let sent = self.send(now, head, self.indications(&events), &objects, self.database.telling(events));
        self.session().unsolicited = Some(sent);
    }

    fn send(&mut self, now: Time, head: Head, iin: Iin, objects: &[u8], told: Told) -> Unconfirmed {
        let fragment = response(head, iin, objects);
        self.channel.send(&fragment);
        Unconfirmed { head, fragment, told, deadline: now + self.config.confirm_timeout }
    }
}
