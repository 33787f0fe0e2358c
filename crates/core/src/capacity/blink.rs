//! Relief above an overdue close. That may land on a fault at any moment, so no plain switch above it may open under load.
//!
//! A **blink** is a handshake. The switch that chose the cut asks up the line. The nearest breaker or recloser that could
//! close again opens, and says so down the line. The chooser opens in that darkness and in no other, and the device stays
//! open until the chooser has. Restoration then closes it. All that the chooser carried is given up, so one blink is enough.
//!
//! The device keeps its allowance meanwhile, and gives back only what the cut frees. So no rival can take its own load's room.

use crate::capacity::lately::Lately;
use crate::capacity::waits::{BLINK_ENDS_IN, DARK_CUT_IS_MADE_IN, GIVEN_UP_TWICE_FOR, LOAD_FALLS_IN};
use crate::messages::load::Blink;
use crate::situation::{Situation, Wishes};
use larkspur_grid::{Kind, Side};
use larkspur_interlock::{Blocks, Booking, Request, Stance};
use larkspur_mesh::{Automation, Motive, Time};

/// What the switch finds of the load that it carries.
#[derive(Clone, Copy, Debug, Default)]
pub struct Strain {
    /// It has chosen a cut, which an overdue close holds up. With as much of its flow as is planned.
    pub held_up_watts: Option<u32>,
    /// The planned load that it carries, without bookings that are idle.
    pub booked_watts: u32,
    /// The excess above it that would be left if all the load beyond it were within its plan.
    pub excess_above_watts: u32,
    /// Word from the source may not reach it.
    pub is_unheard: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct Blinks {
    /// As the chooser. The excess ends as the device opens, which may be before word of that comes.
    asked: Lately,
    /// As the chooser: the side of its supply, from the blink until that has been back for a while.
    awaits_supply: Option<Side>,
    /// As the chooser: when its mechanism refused to make the cut, if it has not opened since.
    cut_failed_at: Option<Time>,
    device: Device,
    /// As the device: the planned load that the cut will leave it, until it has trimmed its allowance to that.
    left_watts: Option<u32>,
    /// As the device: when its last two blinks began. A third within the minute would be hunting.
    began_at: [Option<Time>; 2],
}

/// The part of a breaker or recloser, with the side that it feeds.
#[derive(Clone, Copy, Debug, Default, Hash)]
enum Device {
    #[default]
    Idle,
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
        let own = self.as_chooser(at, strain.held_up_watts, wishes);
        self.as_device(at, strain, wishes);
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

    fn as_chooser(&mut self, at: &Situation, held_up_watts: Option<u32>, wishes: &mut Wishes) -> Blink {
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
        let is_answered = self.asked.was_so() && is_made(at, fed.other());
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

    fn as_device(&mut self, at: &Situation, strain: Strain, wishes: &mut Wishes) {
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
                if !at.clock.waited(since, BLINK_ENDS_IN) =>
            {
                Device::Returning(fed, since)
            }
            _ => at
                .lock
                .feeds()
                .filter(|&fed| self.may_blink(at, fed, strain))
                .map_or(Device::Idle, Device::Willing),
        };
        if let Device::Willing(fed) = self.device {
            if let Blink::Asked { watts: freed_watts } = heard_below(at, fed) {
                self.left_watts = Some(strain.booked_watts.saturating_sub(freed_watts));
            }
            wishes.open(at, Motive::Overload);
        }
    }

    /// Its own close will need room, and an answer from the source.
    fn may_blink(&self, at: &Situation, fed: Side, strain: Strain) -> bool {
        let Blink::Asked { watts: freed_watts } = heard_below(at, fed) else { return false };
        let cooling_watts = at.layout().cooling_watts(fed, DARK_CUT_IS_MADE_IN);
        freed_watts >= strain.excess_above_watts.saturating_add(cooling_watts)
            && !strain.is_unheard
            && could_close_again(at, fed)
            && self.began_at[0].is_none_or(|began| at.clock.waited(began, GIVEN_UP_TWICE_FOR))
    }

    /// The side whose room it keeps, while it stands open for a blink.
    pub fn keeps_room_for(self, at: &Situation) -> Option<Side> {
        let (Device::Blinking(fed) | Device::Returning(fed, _)) = self.device else { return None };
        (at.stance() == Stance::Open && at.lock.booking()?.fed == fed).then_some(fed)
    }

    /// Call it once every part has made its requests.
    pub fn keep_room(&mut self, at: &Situation, wishes: &mut Wishes) {
        let Some(fed) = self.keeps_room_for(at) else { return };
        wishes.requests.retain(|request| !matches!(request, Request::Unbook));
        // Once the cut is made, the ledger has the true figure.
        let draw = at.draw(fed).filter(|_| !self.awaits_cut());
        let needed_watts = self.left_watts.take().or(draw.map(|draw| draw.watts));
        let allowed_watts = at.lock.booking().and_then(Booking::allowed).map_or(0, |has| has.watts);
        wishes.requests.extend(needed_watts.filter(|&watts| watts < allowed_watts).map(Request::Trim));
    }

    /// The blink has wiped out what the switches above had measured, so no ask would be judged by it yet.
    pub fn keeps_chooser_open(self) -> bool {
        self.awaits_supply.is_some()
    }

    /// It has opened for a blink, and the cut has yet to open.
    pub fn awaits_cut(self) -> bool {
        matches!(self.device, Device::Blinking(_))
    }
}

/// A word stands through a change of voltage, which the members don't all see at once.
fn heard<'a>(at: &Situation<'a>, side: Side) -> impl Iterator<Item = Blink> + use<'a> {
    at.others(side).filter(|(.., peer)| !peer.is_missing()).map(|(.., peer)| peer.notice.load.blink)
}

fn heard_below(at: &Situation, fed: Side) -> Blink {
    heard(at, fed).filter(|&word| word != Blink::Made).max().unwrap_or_default()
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
        && at.draw(fed).is_some_and(|draw| !draw.blocks.contains(Blocks::HOT_LINE))
}
