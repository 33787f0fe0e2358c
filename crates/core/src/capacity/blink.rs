//! Relief above an overdue close. That may land on a fault at any moment, so no plain switch above it may open under load.
//!
//! The switch that chose the cut asks for a **blink**. The nearest breaker or recloser above it opens, the chooser opens in
//! the dark, and restoration closes that device again. All that the chooser carried is given up, so one blink is enough.
//! It then picks up what fits, as after any relief.

use crate::capacity::lately::Lately;
use crate::capacity::waits::{DARK_CUT_IS_MADE_IN, GIVEN_UP_TWICE_FOR, LOAD_FALLS_IN};
use crate::situation::{Situation, Wishes};
use larkspur_grid::{Kind, Side};
use larkspur_interlock::{Blocks, Stance};
use larkspur_mesh::{Automation, Motive};

/// The chooser's part. Generation can hold the line up after the overload has gone, so it remembers that it asked.
#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct DarkCut {
    asked: Lately,
    /// The side of its supply, from its opening in the dark until that has been back for a while.
    awaits: Option<Side>,
}

impl DarkCut {
    pub fn follow(&mut self, at: &Situation, is_held_up: bool) {
        self.asked.follow(is_held_up, DARK_CUT_IS_MADE_IN, at.clock);
        if at.stance() == Stance::Open {
            self.asked = Lately::No;
        }
        if self.is_due(at) {
            self.awaits = at.lock.feeds().map(Side::other);
        }
        self.awaits.take_if(|&mut supply| {
            let has_stood = at.is_live(supply) && at.clock.waited(at.peers[supply].changed_at, LOAD_FALLS_IN);
            has_stood || at.dark_for(supply, GIVEN_UP_TWICE_FOR)
        });
    }

    /// The blink has wiped out what the switches above had measured, so no ask would be judged by it yet.
    pub fn keeps_it_open(self) -> bool {
        self.awaits.is_some()
    }

    /// The line has gone dark for it.
    pub fn is_due(self, at: &Situation) -> bool {
        self.asked.was_so() && at.lock.feeds().is_some_and(|fed| !at.is_live(fed))
    }

    pub fn needs_blink(self, at: &Situation) -> bool {
        self.asked == Lately::Now || self.is_due(at)
    }
}

/// The part of each switch above the chooser.
#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct Blinker {
    /// It has opened for a blink. A cut that fails in the dark must not set it hunting.
    blinked: Lately,
}

impl Blinker {
    /// Returns whether it passes the ask on to its supply.
    pub fn step(&mut self, at: &Situation, wishes: &mut Wishes) -> bool {
        let asker = at.lock.feeds().filter(|&fed| is_asked(at, fed));
        let is_blinking = asker.is_some() && at.stance() == Stance::Opening;
        self.blinked.follow(is_blinking, GIVEN_UP_TWICE_FOR, at.clock);
        let Some(fed) = asker else { return false };
        if at.slice().edge().kind != Kind::Switch && !self.blinked.was_so() && could_close_again(at, fed) {
            wishes.open(at, Motive::Overload);
            return false;
        }
        !is_blinking
    }

    /// It is not to close again just yet.
    pub fn awaits_cut(self, at: &Situation) -> bool {
        let is_dark_for_cut =
            |side: Side| !at.is_live(side) && is_asked(at, side) && !at.dark_for(side, DARK_CUT_IS_MADE_IN);
        self.blinked.was_so() && Side::BOTH.into_iter().any(is_dark_for_cut)
    }
}

/// In the dark, a member's word stands until it has told of that outage.
fn is_asked(at: &Situation, fed: Side) -> bool {
    at.others(fed).any(|(_, member, peer)| {
        let stands = !at.is_live(fed) || at.section(fed).members.is_current(member);
        peer.notice.load.needs_blink && stands && !peer.is_missing()
    })
}

/// Nothing is known that would turn the blink into an outage.
fn could_close_again(at: &Situation, fed: Side) -> bool {
    at.stance() == Stance::Closed
        && at.is_live(fed)
        && at.mode() == Automation::On
        && !at.is_jammed()
        && !at.was_overdue
        && !at.reading.sides[fed.other()].voltage_failed
        && at.why_tagged().is_none()
        && at.draw(fed).is_some_and(|draw| !draw.blocks.contains(Blocks::HOT_LINE))
}
