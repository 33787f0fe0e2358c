//! Holds. The tag on the switchgear is the record; word of it spreads through the dark island so that no part of
//! that island breaks away to find a supply of its own.

use super::Progress;
use crate::Healer;
use crate::cell::Cell;
use crate::mechanism::Stance;
use crate::step::Step;
use crate::why::Why;
use larkspur_grid::{Key, Side};
use larkspur_mesh::{Command, Hold};

/// The held switch that keeps a cell dark, and how many switches away it is.
pub type HoldWord = (Key, u8);

/// What a switch remembers in order to tell which sections a hold covers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Holding {
    /// The side that it last brought voltage to, until something else does.
    pub last_fed: Option<Side>,
    /// It has closed, but no voltage has come through it yet. It opens again if that joins an island to a held one.
    pub unproven: bool,
    /// The side from which word of a hold came before it opened.
    pub hold_came_from: Option<Side>,
}

impl Cell {
    /// The nearest held switch that keeps this cell dark, and how many switches away it is.
    pub fn behind_hold(&self) -> Option<(Key, u8)> {
        self.hold_heard_of().into_iter().chain(self.own_word().behind_hold).min_by_key(|&(_, hops)| hops)
    }

    pub fn held_by(&self) -> Option<Key> {
        self.behind_hold().map(|(by, _)| by)
    }

    fn hold_heard_of(&self) -> Option<(Key, u8)> {
        self.current_words().filter_map(|word| word.behind_hold).min_by_key(|&(_, hops)| hops)
    }
}

impl Healer {
    pub(crate) fn note_close(&mut self) {
        self.holding.unproven = true;
    }

    /// For a switch that has restarted closed, as it seeks its key.
    pub(crate) fn recall_fed_side(&mut self) {
        self.holding.last_fed =
            self.feeds.filter(|&fed| self.cells[fed].live || self.normal_feed == Some(fed));
    }

    pub(super) fn keep_hold(&mut self, step: &mut Step) {
        let heard =
            |side: &Side| self.cells[*side].hold_heard_of().is_some() && !self.cells[side.other()].live;
        self.holding.hold_came_from = match self.mechanism.stance {
            Stance::Open => {
                let tag_points_away =
                    step.reading.hold.and_then(|hold| hold.fed).map(Side::other).filter(heard);
                self.holding
                    .hold_came_from
                    .or(tag_points_away)
                    .filter(|_| self.cells.iter().all(|cell| !cell.live))
            }
            // Only a switch that was closed when the island was held is part of that island.
            Stance::Moving => None,
            _ if self.holding.unproven => None,
            _ => Side::BOTH.into_iter().find(heard),
        };
        // A tag on a closed switch is left from an order that was cut short.
        if self.mechanism.stance == Stance::Closed && step.reading.hold.is_some() && !self.is_ordered_open() {
            self.mechanism.latch(step, Command::SetHold(None));
        }
    }

    /// A switch that has closed or turned round in the dark has yet to feed anything, so holding it keeps nothing dark.
    pub(crate) fn side_to_hold(&self) -> Option<Side> {
        self.feeds.filter(|_| self.feeds == self.holding.last_fed)
    }

    /// A handle that is pulled in the dark names no side. Returns true while this switch is naming the one that it fed.
    pub(crate) fn is_naming_held_side(&mut self, step: &mut Step) -> bool {
        let unnamed = step.reading.handle_down && step.reading.hold.is_none_or(|hold| hold.fed.is_none());
        let fed = self.side_to_hold().filter(|&fed| unnamed && !self.cells[fed].live);
        if fed.is_some() {
            self.mechanism.latch(step, Command::SetHold(Some(Hold { fed })));
        }
        fed.is_some()
    }

    pub(super) fn release(&mut self, step: &mut Step) -> Progress {
        if step.reading.handle_down {
            Progress::Over(Err(Why::Held(self.name())))
        } else if step.reading.hold.is_none() {
            Progress::Over(Ok(()))
        } else {
            self.mechanism.send(step, Command::SetHold(None));
            Progress::Committed
        }
    }

    /// What this switch tells the cell on this side. It keeps passing the word on if it opens inside a held island.
    pub(crate) fn word_of_hold(&self, side: Side, step: &Step) -> Option<(Key, u8)> {
        if self.cells[side].live || self.cells[side].bus.is_some() {
            None
        } else if step.reading.hold.is_some_and(|hold| hold.fed == Some(side)) {
            Some((self.name(), 0))
        } else if (self.mechanism.stance != Stance::Open && !self.holding.unproven)
            || self.holding.hold_came_from == Some(side.other())
        {
            let (by, hops) = self.cells[side.other()].hold_heard_of()?;
            Some((by, hops.checked_add(1)?))
        } else {
            None
        }
    }
}
