//! Relief above an overdue close. That may land on a fault at any moment, so no plain switch above it may open under load.
//!
//! A **blink** is a handshake. The switch that chose the cut asks up the line. The nearest breaker or recloser that could
//! close again opens, and says so down the line. The chooser opens in that darkness and in no other, and the device stays
//! open until the chooser has. All that the chooser carried is given up, so one blink is enough.
//! Another tie below that device does the same, if it had a cut to make. Its load would compete with the backup's own.
//!
//! **The device holds all that its close will need before it opens.** It keeps its allowance, and its way to the source has just
//! answered a hail. So it closes again by itself, with no ask and no plan, whether or not the cut was made. Only if that line
//! is no longer sound, or no longer fits, is it restored as after any outage.

use crate::capacity::lately::Lately;
use crate::capacity::waits::{
    BLINK_ENDS_IN, BLINK_FITS_FOR, DARK_CUT_IS_MADE_IN, GIVEN_UP_TWICE_FOR, LOAD_FALLS_IN, LOAD_STANDS_IN,
};
use crate::messages::load::Blink;
use crate::situation::{Situation, Wishes};
use crate::switching::execute::{Asking, Intent};
use larkspur_grid::{Kind, Side};
use larkspur_interlock::{Blocks, Booking, Request, Stance};
use larkspur_mesh::{Automation, Motive, Time};

/// What the switch finds of the load that it carries.
#[derive(Clone, Copy, Debug, Default)]
pub struct Strain {
    /// It has chosen a cut, and the excess has yet to end.
    pub has_cut: bool,
    /// An overdue close holds that cut up. With as much of its flow as is planned.
    pub held_up_watts: Option<u32>,
    /// The excess above it that would be left if all the load beyond it were within its plan.
    pub excess_above_watts: u32,
    /// It stands open, and the last word from above is that its allowance doesn't fit.
    pub is_overbooked: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct Blinks {
    /// As the chooser. The excess ends as the device opens, which may be before word of that comes.
    asked: Lately,
    /// The same for having a cut to make, whether or not it has asked.
    had_cut: Lately,
    /// As the chooser: the side of its supply, from the blink until that has been back for a while.
    awaits_supply: Option<Side>,
    /// As the chooser: when its mechanism refused to make the cut, if it has not opened since.
    cut_failed_at: Option<Time>,
    device: Device,
    /// As the device: the draw that was found to fit before it opened.
    left_watts: u32,
    /// As the device: what it would close onto may not fit.
    lacks_room: bool,
    /// As the device: when its last two blinks began. A third within the minute would be hunting.
    began_at: [Option<Time>; 2],
}

/// The part of a breaker or recloser, with the side that it feeds.
#[derive(Clone, Copy, Debug, Default, Hash)]
enum Device {
    #[default]
    Idle,
    /// It opens as soon as its hail is answered.
    Willing(Side),
    /// It has been told to open, and the cut has yet to be made.
    Blinking(Side),
    /// It has waited for no cut since then, and has yet to close.
    Returning(Side, Time),
}

impl Blinks {
    /// Returns its word for each side.
    pub fn step(&mut self, at: &Situation, strain: Strain, wishes: &mut Wishes) -> [Blink; 2] {
        let mut words = [Blink::None; 2];
        let own = self.as_chooser(at, strain, wishes);
        self.as_device(at, strain);
        match (self.device, at.lock.feeds()) {
            (Device::Blinking(fed), _) => words[fed] = Blink::Made,
            // In a dead time, the outage is protection's.
            (Device::Idle | Device::Returning(..), Some(fed)) if !at.reading.reclosing => {
                words[fed.other()] = own.max(heard_below(at, fed));
                words[fed] = if is_made(at, fed.other()) { Blink::Made } else { Blink::None };
            }
            _ => {}
        }
        words
    }

    fn as_chooser(&mut self, at: &Situation, strain: Strain, wishes: &mut Wishes) -> Blink {
        let Strain { has_cut, held_up_watts, .. } = strain;
        self.had_cut.follow(has_cut, LOAD_STANDS_IN, at.clock);
        self.awaits_supply.take_if(|&mut supply| {
            let has_stood = at.is_live(supply) && at.clock.waited(at.peers[supply].changed_at, LOAD_FALLS_IN);
            (has_stood && !is_made(at, supply)) || at.dark_for(supply, GIVEN_UP_TWICE_FOR)
        });
        self.cut_failed_at = at.failed_at.filter(|_| self.asked.was_so()).or(self.cut_failed_at);
        self.cut_failed_at.take_if(|&mut failed| {
            at.stance() == Stance::Open || at.clock.waited(failed, GIVEN_UP_TWICE_FOR)
        });
        // An open that is late would keep the device open, and its feeder dark, for as long. One that fails ends no overload.
        let can_cut = !at.is_jammed() && !at.was_overdue && self.cut_failed_at.is_none();
        let Some(fed) = at.lock.feeds().filter(|_| can_cut) else {
            self.asked = Lately::No;
            return Blink::None;
        };
        let is_answered = (self.asked.was_so() || self.had_cut.was_so()) && is_made(at, fed.other());
        self.asked.follow(held_up_watts.is_some() || is_answered, DARK_CUT_IS_MADE_IN, at.clock);
        if is_answered {
            self.awaits_supply = Some(fed.other());
            if !at.is_live(fed) {
                wishes.open(at, Motive::Overload);
            }
        }
        match held_up_watts {
            Some(watts) => Blink::Asked { watts },
            _ if self.asked.was_so() => Blink::CutIsOwed,
            _ => Blink::None,
        }
    }

    fn as_device(&mut self, at: &Situation, strain: Strain) {
        let draw_watts = |fed: Side| at.draw(fed).map_or(u32::MAX, |draw| draw.watts);
        let fits = self.keeps_room_for(at).is_some_and(|fed| draw_watts(fed) <= self.left_watts);
        // Word from above is slow to forget the excess that the blink has ended, and stands if its sender dies.
        let is_known_to_fit =
            fits && self.began_at[1].is_some_and(|began| !at.clock.waited(began, BLINK_FITS_FOR));
        self.lacks_room = strain.is_overbooked && !is_known_to_fit;
        let ends_in = if self.lacks_room && !fits { LOAD_STANDS_IN } else { BLINK_ENDS_IN };
        self.device = match (self.device, at.stance()) {
            (Device::Willing(fed), Stance::Opening) => {
                self.began_at = [self.began_at[1], Some(at.clock.now)];
                Device::Blinking(fed)
            }
            (Device::Blinking(fed), Stance::Opening | Stance::Open) => {
                let is_over = heard_below(at, fed) == Blink::None || at.dark_for(fed, DARK_CUT_IS_MADE_IN);
                if is_over { Device::Returning(fed, at.clock.now) } else { Device::Blinking(fed) }
            }
            (Device::Returning(fed, since), Stance::Opening | Stance::Open)
                if !at.clock.waited(since, ends_in) =>
            {
                Device::Returning(fed, since)
            }
            _ => at
                .lock
                .feeds()
                .filter(|&fed| self.may_blink(at, fed, strain))
                .map_or(Device::Idle, Device::Willing),
        };
        if let Device::Willing(fed) = self.device
            && let Blink::Asked { watts: freed_watts } = heard_below(at, fed)
        {
            // If all the excess is beyond it, its planned load fits even if the cut fails.
            let must_go_watts = if strain.excess_above_watts > 0 { freed_watts } else { 0 };
            self.left_watts = draw_watts(fed).saturating_sub(must_go_watts);
        }
    }

    /// Its own close will need room.
    fn may_blink(&self, at: &Situation, fed: Side, strain: Strain) -> bool {
        let Blink::Asked { watts: freed_watts } = heard_below(at, fed) else { return false };
        let cooling_watts = at.layout().cooling_watts(fed, DARK_CUT_IS_MADE_IN);
        freed_watts >= strain.excess_above_watts.saturating_add(cooling_watts)
            && could_close_again(at, fed)
            && self.began_at[0].is_none_or(|began| at.clock.waited(began, GIVEN_UP_TWICE_FOR))
    }

    /// The side whose room it keeps, while it stands open for a blink.
    fn keeps_room_for(self, at: &Situation) -> Option<Side> {
        let (Device::Blinking(fed) | Device::Returning(fed, _)) = self.device else { return None };
        (at.stance() == Stance::Open && at.lock.booking()?.fed == fed).then_some(fed)
    }

    /// It needs an answer from its way to the source, for a close that has no allowance yet.
    pub fn hails_ahead(self) -> bool {
        matches!(self.device, Device::Willing(_) | Device::Blinking(_))
    }

    /// `is_answered` if that answer has come.
    pub fn begin(self, at: &Situation, is_answered: bool, wishes: &mut Wishes) {
        if is_answered && matches!(self.device, Device::Willing(_)) {
            wishes.open(at, Motive::Overload);
        }
    }

    /// The close that ends its blink. While there is one, nothing is planned for that line.
    pub fn close(self, at: &Situation) -> Option<Intent> {
        let fed = self.keeps_room_for(at)?;
        let allowed = at.lock.booking()?.allowed()?;
        let is_covered =
            at.draw(fed).is_some_and(|draw| allowed.covers(draw.unblocked(Blocks::AWAITS_RELAY)));
        (self.awaits_cut() || is_covered).then_some(Intent {
            fed,
            motive: Motive::Restoration,
            ask: Asking::Never,
        })
    }

    /// Call it once every part has made its requests.
    pub fn keep_room(self, at: &Situation, wishes: &mut Wishes) {
        let Some(fed) = self.keeps_room_for(at) else { return };
        wishes.requests.retain(|request| !matches!(request, Request::Unbook));
        let allowed_watts = at.lock.booking().and_then(Booking::allowed).map_or(0, |has| has.watts);
        let needed_watts = at.draw(fed).map(|draw| draw.watts);
        wishes.requests.extend(needed_watts.filter(|&watts| watts < allowed_watts).map(Request::Trim));
    }

    /// The blink has wiped out what the switches above had measured, so no ask would be judged by it yet.
    pub fn keeps_chooser_open(self) -> bool {
        self.awaits_supply.is_some()
    }

    /// It has opened for a blink, and the cut has yet to open, or the room that it has kept doesn't fit.
    pub fn keeps_device_open(self, at: &Situation) -> bool {
        self.awaits_cut() || (self.lacks_room && self.keeps_room_for(at).is_some())
    }

    fn awaits_cut(self) -> bool {
        matches!(self.device, Device::Blinking(_))
    }
}

/// A word stands through a change of voltage, which the members don't all see at once.
fn heard<'a>(at: &Situation<'a>, side: Side) -> impl Iterator<Item = Blink> + use<'a> {
    at.others(side).filter(|(.., peer)| !peer.is_missing()).map(|(.., peer)| peer.notice.load.blink)
}

/// An ask goes no further if a tag on the line that is to come back would stop the device's close.
fn heard_below(at: &Situation, fed: Side) -> Blink {
    let word = heard(at, fed).filter(|&word| word != Blink::Made).max().unwrap_or_default();
    if word > Blink::CutIsOwed && is_tagged_short_of_cuts(at, fed) { Blink::CutIsOwed } else { word }
}

/// A member that asks has looked at the line beyond it for itself.
fn is_tagged_short_of_cuts(at: &Situation, fed: Side) -> bool {
    let Some(ledger) = at.section(fed).ledger() else { return true };
    ledger.iter().zip(&at.peers[fed].all).any(|(entry, peer)| {
        let beyond = entry.draw.filter(|_| !matches!(peer.notice.load.blink, Blink::Asked { .. }));
        (entry.blocks | beyond.unwrap_or_default().blocks).contains(Blocks::HOT_LINE)
    })
}

fn is_made(at: &Situation, supply: Side) -> bool {
    heard(at, supply).any(|word| word == Blink::Made)
}

/// It can break fault current, and nothing is known that would turn the blink into an outage.
fn could_close_again(at: &Situation, fed: Side) -> bool {
    at.slice().edge().kind != Kind::Switch
        && at.stance() == Stance::Closed
        && !at.reading.reclosing
        && at.is_live(fed)
        && at.mode() == Automation::On
        && !at.is_jammed()
        && !at.was_overdue
        && !at.reading.sides[fed.other()].voltage_failed
        && at.why_tagged().is_none()
}
