//! The administrator's list of revocations is merged with each controller's. No folder is pushed for that.

use super::Signer;
use crate::Error;
use crate::push::{Behind, Cause, Pushed};
use larkspur_files::revocation::{Revocation, RevocationList, digest_of};
use larkspur_operator::wire::push::Holding;
use larkspur_operator::{Answer, Client, Contact, Request};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A controller that answers gets this many rounds, this far apart, to have the whole list on its disk.
const ROUNDS: (usize, Duration) = (25, Duration::from_millis(200));

/// The controllers that have answered so far, and the others.
pub struct Spread<'a> {
    client: Client,
    patience: Duration,
    answering: Vec<&'a Contact>,
    silent: Vec<&'a Contact>,
}

impl<'a> Spread<'a> {
    /// A controller that is silent for `patience` is asked no more.
    pub fn to(contacts: &'a [Contact], patience: Duration) -> Result<Self, Error> {
        let client = Client::new(contacts, patience).map_err(|cause| Error::Invalid(cause.to_string()))?;
        Ok(Self { client, patience, answering: contacts.iter().collect(), silent: Vec::new() })
    }

    /// It waits for nothing first, so these bind at once.
    pub fn tell(&mut self, revocations: &[Revocation]) {
        let calls = self
            .answering
            .iter()
            .flat_map(|&to| revocations.iter().map(move |&it| (to, Request::Revoke(it))));
        let answers = self.client.ask_each_within(&Vec::from_iter(calls), self.patience);
        let has_answered =
            answers.chunks(revocations.len().max(1)).map(|its| its.iter().any(Option::is_some));
        let silent = self.answering.iter().zip(has_answered).filter(|(_, has_answered)| !has_answered);
        self.give_up(silent.map(|(&contact, _)| contact).collect());
    }

    fn give_up(&mut self, silent: Vec<&'a Contact>) {
        let keys = BTreeSet::from_iter(silent.iter().map(|contact| contact.key));
        self.answering.retain(|contact| !keys.contains(&contact.key));
        self.silent.extend(silent);
    }

    fn holdings(&mut self, contacts: &[&'a Contact], list: &RevocationList) -> Vec<(&'a Contact, Holding)> {
        let (mut holdings, mut silent) = (Vec::new(), Vec::new());
        for (&contact, answer) in
            contacts.iter().zip(self.client.ask_all(contacts, Request::Revocations(digest_of(list))))
        {
            match answer {
                Some(Answer::Revocations(holding)) => holdings.push((contact, holding)),
                _ => silent.push(contact),
            }
        }
        self.give_up(silent);
        holdings
    }

    /// The serials that the controllers have from another copy of the fleet. A stolen controller could name any, so one
    /// that lacks this fleet's signature counts only if most of them have it.
    pub fn learn(&mut self, signer: &Signer) -> BTreeSet<u64> {
        let holdings = self.holdings(&self.answering.clone(), &signer.list());
        let (authority, mut learned, mut votes) =
            (signer.authority(), BTreeSet::new(), BTreeMap::<u64, usize>::new());
        for (&serial, &signature) in holdings.iter().flat_map(|(_, holding)| &holding.other_list).flatten() {
            if signer.revoked().contains(&serial) || learned.contains(&serial) {
                continue;
            }
            let votes = votes.entry(serial).or_default();
            *votes += 1;
            let is_signed =
                || signature.is_some_and(|signature| authority.has_signed(Revocation { serial, signature }));
            if *votes * 2 > holdings.len() || is_signed() {
                learned.insert(serial);
            }
        }
        learned
    }

    /// Gives each controller what it lacks, and waits until that is on its disk. Only those that `count` are reported.
    pub fn finish(mut self, signer: &Signer, counts: impl Fn(&str) -> bool) -> Pushed {
        let (list, mut unfinished) = (signer.list(), self.answering.clone());
        for round in 0..ROUNDS.0 {
            if unfinished.is_empty() {
                break;
            }
            if round > 0 {
                std::thread::sleep(ROUNDS.1);
            }
            let mut calls = Vec::new();
            for (contact, Holding { other_list, is_saved }) in
                self.holdings(&std::mem::take(&mut unfinished), &list)
            {
                let lacked = other_list.map(|theirs| lacked(&list, &theirs)).unwrap_or_default();
                if !is_saved || !lacked.is_empty() {
                    unfinished.push(contact);
                }
                calls.extend(lacked.into_iter().map(|it| (contact, Request::Revoke(it))));
            }
            self.client.ask_each_within(&calls, self.patience);
        }
        let unsaved = |contact: &&Contact| Behind {
            switch: contact.id.clone(),
            cause: Cause::Unfinished,
            detail: "It has not said that every revocation is on its disk.".into(),
        };
        let in_force = self.answering.iter().filter(|it| counts(&it.id)).count();
        let mut pushed = Pushed { in_force, ..Pushed::default() };
        pushed.count_as_behind(unfinished.iter().filter(|it| counts(&it.id)).map(unsaved));
        pushed.behind.extend(self.silent.iter().filter(|it| counts(&it.id)).map(|it| Behind::silent(it)));
        pushed.behind.sort_by(|one, other| one.switch.cmp(&other.switch));
        pushed
    }
}

fn lacked(own: &RevocationList, theirs: &RevocationList) -> Vec<Revocation> {
    let lacked = own.iter().filter(|&(serial, signature)| theirs.get(serial) != Some(signature));
    lacked.filter_map(|(&serial, signature)| Some(Revocation { serial, signature: (*signature)? })).collect()
}
