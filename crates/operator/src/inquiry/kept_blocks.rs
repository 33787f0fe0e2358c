//! A recloser in local mode takes no control, so its block outlasts the tag that it was for.

use super::Console;
use super::section_orders::{COPY_LIFTS_IN, LOOK_AGAIN_AFTER};
use crate::{Answer, Contact, Request};
use larkspur_mesh::Reading;
use std::time::{Duration, Instant};

/// No order waits longer for a recloser that is silent.
const RECLOSERS_WAIT: Duration = Duration::from_millis(500);

fn is_blocked_on_purpose(reading: &Reading) -> bool {
    reading.reclose_block
        || reading.automation.blocks_reclosing()
        || reading.hold.is_some()
        || reading.sides.iter().any(|side| side.is_tagged())
}

impl Console {
    /// The reclosers that could feed the section, and are in local mode with a block that is still wanted.
    pub(super) fn blocked_in_local(&mut self, section: &str) -> Vec<Contact> {
        let Some(grid) = self.grid() else { return Vec::new() };
        let Some(end) = grid.end(section) else { return Vec::new() };
        let near = grid.members(end).iter().flat_map(|&member| grid.domain_switches(member));
        let reclosers = near.filter(|&switch| grid.dead_times_ms(switch) > 0.0);
        let ids = Vec::from_iter(reclosers.map(|switch| &grid.switches()[switch].id));
        let contacts =
            Vec::from_iter(self.roster.contacts().iter().filter(|it| ids.contains(&&it.id)).cloned());
        self.those_that(&contacts, |reading| reading.local && is_blocked_on_purpose(reading))
    }

    /// Those of them whose block stays, once it is no longer wanted.
    pub(super) fn left_blocked(&mut self, reclosers: &[Contact]) -> Vec<Contact> {
        let began = Instant::now();
        loop {
            let is_left = |it: &Reading| it.local && it.reclosing_blocked && !is_blocked_on_purpose(it);
            let left = self.those_that(reclosers, is_left);
            if left.len() == reclosers.len() || began.elapsed() >= COPY_LIFTS_IN {
                return left;
            }
            std::thread::sleep(LOOK_AGAIN_AFTER);
        }
    }

    fn those_that(&mut self, contacts: &[Contact], shows: impl Fn(&Reading) -> bool) -> Vec<Contact> {
        if contacts.is_empty() {
            return Vec::new();
        }
        let calls = Vec::from_iter(contacts.iter().map(|contact| (contact, Request::Status)));
        let answers = contacts.iter().zip(self.client.ask_each_within(&calls, RECLOSERS_WAIT));
        answers
            .filter(|(_, answer)| matches!(answer, Some(Answer::Status(status)) if shows(&status.reading)))
            .map(|(contact, _)| contact.clone())
            .collect()
    }
}
