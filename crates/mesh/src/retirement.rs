//! A bypassed controller that wakes is told so by its old neighbours, and moves nothing from then on.
//!
//! The notice is `NOTICE, from, to, revision, seal`. It counts only against an older slice, so it can't be replayed to a
//! controller that has been put back.

use crate::{Action, Dropped, Event, Secret, Time, Warning, wire};
use larkspur_grid::{Key, Slice};
use std::time::Duration;

/// In place of the wire format's number.
const NOTICE: u8 = 0x7F;
const REVISION_AT: usize = 1 + 2 * size_of::<Key>();
const NOTICE_GAP: Duration = Duration::from_millis(100);

/// The datagram that tells `to` of its bypass, if its slice is older than `revision`. `secret` is the pair's.
pub fn bypass_notice([from, to]: [Key; 2], revision: u64, secret: &Secret) -> Vec<u8> {
    let mut bytes = [&[NOTICE][..], &from.0, &to.0].concat();
    wire::append(&mut bytes, &revision);
    wire::seal(&mut bytes, secret);
    bytes
}

#[derive(Clone)]
pub struct Retirement {
    /// In the order of the slice's contacts.
    secrets: Box<[Secret]>,
    /// In the same order, or empty.
    pub spares: Box<[Option<Secret>]>,
    woken: Vec<Woken>,
    /// The latest revision in which this controller is known to be bypassed, or 0. Any older slice is out of service.
    bypassed_in: u64,
    pub has_blocked_reclosing: bool,
}

#[derive(Clone)]
struct Woken {
    contact: usize,
    told_at: Option<Time>,
    is_owed: bool,
}

impl Retirement {
    pub fn new(secrets: &[Secret]) -> Self {
        Retirement {
            secrets: secrets.into(),
            spares: Box::default(),
            woken: Vec::new(),
            bypassed_in: 0,
            has_blocked_reclosing: false,
        }
    }

    pub fn is_retired(&self, slice: &Slice) -> bool {
        self.bypassed_in > slice.revision
    }

    /// An earlier incarnation on this slice was told of its bypass.
    pub fn recall(&mut self, slice: &Slice) {
        self.bypassed_in = slice.revision.saturating_add(1);
    }

    /// A slice that was pushed before the bypass may be taken after the notice, and does not end it.
    pub fn revise(&mut self, secrets: &[Secret]) {
        *self = Retirement { bypassed_in: self.bypassed_in, ..Retirement::new(secrets) };
    }

    /// Takes a notice, or anything from a bypassed controller. Returns false for any other datagram.
    pub fn hear(
        &mut self,
        now: Time,
        slice: &Slice,
        bytes: &[u8],
        warnings: &mut Vec<Warning>,
    ) -> Result<bool, Dropped> {
        let [from, to] = wire::addresses(bytes)?;
        if bytes[0] != NOTICE && slice.retired.iter().all(|retired| retired.key != from) {
            return Ok(false);
        }
        let contact = slice.contacts().position(|contact| contact.key == from && to == slice.edge().key);
        let contact = contact.ok_or(Dropped::Stranger)?;
        if bytes[0] == NOTICE {
            wire::check_either_seal(
                bytes,
                &self.secrets[contact],
                self.spares.get(contact).copied().flatten(),
            )?;
            let (revision, _) = wire::take::<u64>(&bytes[REVISION_AT..])?;
            if revision > slice.revision && !self.is_retired(slice) {
                warnings.push(Warning::Bypassed);
            }
            self.bypassed_in = self.bypassed_in.max(revision);
        } else if let Some(woken) = self.woken.iter_mut().find(|woken| woken.contact == contact) {
            woken.is_owed = woken.told_at.is_none_or(|at| now >= at + NOTICE_GAP);
        } else {
            // One that has thawed seals with a session that is gone, so its seal can't be checked.
            self.woken.push(Woken { contact, told_at: None, is_owed: true });
        }
        Ok(true)
    }

    pub fn poll(&mut self, now: Time, slice: &Slice, actions: &mut Vec<Action>) {
        for woken in self.woken.iter_mut().filter(|woken| woken.is_owed) {
            let peer = slice.contacts().nth(woken.contact).expect("it was found in this slice");
            if woken.told_at.replace(now).is_none() {
                actions.push(Action::Event(Event::Warning(Warning::BypassedNeighbourRuns(peer.id.clone()))));
            }
            let bytes =
                bypass_notice([slice.edge().key, peer.key], slice.revision, &self.secrets[woken.contact]);
            actions.push(Action::Send { to: woken.contact, bytes });
            woken.is_owed = false;
        }
    }
}
