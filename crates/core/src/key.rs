//! Keys, which keep sources apart.
//!
//! Each cell has at most one key, and every switch that is closed or closing traps the key of the cell that it feeds.
//! A connected group of n cells and s sources needs n + s - 1 closed switches and has only n keys, so s is at most 1,
//! and where it is 1 the group is a tree. A source's "key" only carries its ledger, and is never trapped.
//!
//! A key lives in memory alone. Any restart changes the cell's roster, which voids a key in flight. Each member then
//! says whether it had the key on entering the new roster, and if none did, the clerk makes a new one.

use crate::cell::Cell;
use crate::need::{Bars, Need};
use crate::signal::{Draw, Grant, Word};
use crate::step::Step;
use larkspur_mesh::Flag;
use serde::{Deserialize, Serialize};
use std::borrow::Cow;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CellKey {
    /// How often it has been handed on, so that no member takes one handover twice.
    pub moves: u32,
    /// It was made while a member was flagged into the cell, so its holder must judge the cell as that member would.
    pub suspect: bool,
    /// One entry for each member.
    pub ledger: Vec<Entry>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Entry {
    /// The member's newest word that has been booked.
    pub number: u32,
    pub granted: Grant,
    /// None if it can't be drawing, so that nobody has to wait for its report.
    pub draw: Option<Need>,
    pub bars: Bars,
}

impl Entry {
    /// What the member's earlier life drew stands until its new life knows better.
    pub fn begin_life(&mut self) {
        (self.number, self.granted) = (0, Grant::default());
    }

    pub fn watts(&self) -> u32 {
        self.draw.map_or(0, |draw| draw.watts)
    }

    pub fn allow(&mut self, need: Need) {
        self.draw = Some(self.draw.map_or(need, |draw| draw.or(need)));
    }

    fn book(&mut self, word: &Word) {
        if word.number <= self.number {
            return;
        }
        (self.number, self.bars) = (word.number, word.stake.bars);
        match word.stake.draw {
            Draw::Nothing => self.draw = None,
            Draw::UpTo(need) => self.draw = Some(need.unless_known(self.draw)),
            Draw::Unsure { flagged_onward, at_most } => {
                let draw =
                    self.draw.into_iter().chain(at_most).min_by_key(|draw| draw.watts).unwrap_or_default();
                self.draw = Some(if flagged_onward { draw.barred(Bars::FAULT) } else { draw });
            }
        }
        self.granted.need.take_if(|_| word.asks.iter().all(|ask| ask.id > self.granted.id));
        self.granted.need.into_iter().for_each(|need| self.allow(need));
    }
}

impl Cell {
    /// Takes a key that a member has handed over, and forgets a handover that has arrived.
    pub fn exchange_keys(&mut self) {
        for from in 0..self.members.len() {
            let member = &self.members[from];
            if !self.in_roster(member) {
                continue;
            }
            self.handover.take_if(|(to, key)| *to == from && member.note.taken >= key.moves);
            let Some(key) = &member.note.handover else { continue };
            if key.moves > member.taken && key.ledger.len() == self.members.len() {
                self.key = Some(key.clone());
                self.members[from].taken = key.moves;
            }
        }
    }

    /// Books every member's newest word, this controller's own included.
    pub fn keep_ledger(&mut self) {
        let Some(key) = &mut self.key else { return };
        for (entry, member) in key.ledger.iter_mut().zip(&self.members) {
            entry.book(&member.word);
            if self.live {
                // The switchgear forgets a hold's side once it is live, even if its controller is dead.
                entry.bars &= Bars::HOT_LINE;
            } else if member.is_current(self.changes) && member.word.number == entry.number {
                entry.bars = member.word.stake.bars;
            }
        }
        key.suspect &= !self.live;
    }

    /// The clerk makes a new key once every member has said that it has none, and at most one claims it.
    pub fn take_census(&mut self, step: &mut Step) {
        let unheld = |member| self.in_roster(member) && !member.word.key_found;
        if self.me != 0 || self.key_found || !self.members.iter().all(unheld) {
            return;
        }
        let mut claimants = (0..self.members.len())
            .filter(|&ix| matches!(self.members[ix].word.stake.draw, Draw::Unsure { at_most: None, .. }));
        let claimant = claimants.next();
        if claimants.next().is_some() || (claimant.is_some() && self.bus.is_some()) {
            return;
        }
        let flagged = self.members.iter().position(|member| member.word.stake.flag == Some(Flag::Into));
        let ledger = vec![Entry::default(); self.members.len()];
        self.key = Some(Box::new(CellKey { moves: 0, suspect: flagged.is_some(), ledger }));
        self.key_found = true;
        self.keep_ledger();
        if flagged.is_some() {
            step.mark("a census made the key of a flagged cell");
        }
        if let Some(claimant) = claimant.filter(|&claimant| claimant != self.me) {
            self.hand_over(claimant);
        }
    }

    /// Hands on a free key, unless the cell may be faulted or the member has stopped answering.
    pub fn pass_key(&mut self, to: usize) {
        let member = &self.members[to];
        if self.condition.is_sound() && self.in_roster(member) && !member.is_silent() {
            self.keep_ledger();
            if let Some(key) = &mut self.key {
                key.suspect = false;
            }
            self.hand_over(to);
        }
    }

    fn hand_over(&mut self, to: usize) {
        if let Some(mut key) = self.key.take() {
            key.moves += 1;
            self.handover = Some((to, key));
            self.claims.clear();
        }
    }

    /// The cell's load with all that `ledger` lets its members draw, and whatever bars energizing it.
    pub fn need_with(&self, ledger: &[Entry]) -> Need {
        let booked = |entry: &Entry| entry.draw.unwrap_or_default().barred(entry.bars);
        let need = ledger.iter().map(booked).fold(self.load, Need::plus);
        if self.live {
            need.unbarred(!Bars::HOT_LINE)
        } else if self.condition.may_be_faulted() {
            need.barred(Bars::FAULT)
        } else {
            need
        }
    }

    /// The holder's own hold bars nothing above it, because it is opening. Any other does, until it has opened.
    pub fn need_seen_from_above(&self) -> Option<Need> {
        let mut ledger = Cow::from(&self.key.as_ref()?.ledger);
        if ledger[self.me].bars.contains(Bars::HELD) {
            ledger.to_mut()[self.me].bars -= Bars::HELD;
        }
        Some(self.need_with(&ledger))
    }

    /// Known only to the holder of the key.
    pub fn need(&self) -> Option<Need> {
        self.key.as_ref().map(|key| self.need_with(&key.ledger))
    }
}
