//! The `kill` and `pause` records, and their ends, that wait for a host to say when they really happened.

use crate::messages::HostIx;
use larkspur_mesh::Time;
use larkspur_scenario::Ev;
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Receipts {
    unsigned: BTreeMap<u64, Unsigned>,
    issued: u64,
}

struct Unsigned {
    host: HostIx,
    switch: usize,
    not_before: Time,
    ev: Ev,
}

impl Receipts {
    pub fn issue(&mut self, host: HostIx, switch: usize, now: Time, ev: Ev) -> u64 {
        self.issued += 1;
        self.unsigned.insert(self.issued, Unsigned { host, switch, not_before: now, ev });
        self.issued
    }

    /// A command is recorded when it reaches the plant, and must still come before the kill that followed it.
    pub fn note_command(&mut self, switch: usize, now: Time) {
        let later = self.unsigned.values_mut().filter(|unsigned| unsigned.switch == switch);
        later.for_each(|unsigned| unsigned.not_before = now);
    }

    pub fn sign(&mut self, receipt: u64, at: Time) -> Option<(Time, Ev)> {
        self.unsigned.remove(&receipt).map(|Unsigned { not_before, ev, .. }| (at.max(not_before), ev))
    }

    /// Those that a host was issued before `until`, each with its time of issue.
    pub fn withdraw(&mut self, host: HostIx, until: Time) -> impl Iterator<Item = (Time, Ev)> {
        let withdrawn = self
            .unsigned
            .extract_if(.., move |_, unsigned| unsigned.host == host && unsigned.not_before < until);
        withdrawn.map(|(_, unsigned)| (unsigned.not_before, unsigned.ev))
    }

    /// No record that is still unsigned will be dated before this.
    pub fn earliest(&self) -> Option<Time> {
        self.unsigned.values().map(|unsigned| unsigned.not_before).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_kill_is_not_dated_before_its_controllers_last_command() {
        let mut receipts = Receipts::default();
        let [commanded, quiet] = [7, 8].map(|switch| receipts.issue(0, switch, Time(10), Ev::Done));
        receipts.note_command(7, Time(30));
        assert_eq!(receipts.sign(commanded, Time(20)), Some((Time(30), Ev::Done)));
        assert_eq!(receipts.sign(quiet, Time(20)), Some((Time(20), Ev::Done)));
    }
}
