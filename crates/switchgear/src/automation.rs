//! The latch that holds a feeder's automation setting, and its holders' stops.

use serde::{Deserialize, Serialize};

/// What the controllers may do at this switch without an order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Automation {
    #[default]
    On,
    /// It opens to isolate a fault, and makes no other move.
    Off,
    /// It makes no move that an operator has not approved.
    AdviseOnly,
    /// The latches are new, and have yet to be given the feeder's setting. It makes no move by itself.
    Unset,
    /// It is set to on, and only advises for as long as a relay of its feeder is not fit for closing.
    AdviseWhileUnfit,
    /// Off, by an order to this very switch. For each side, whether the breaker that way has yet to hear of that.
    OffUntold([bool; 2]),
    /// The same, while a feeder of the switch only advises.
    AdviseUntold([bool; 2]),
    /// At a breaker: off only by an order to the whole fleet. No other off is ended by such an order.
    OffWithFleet,
    /// Holders' stops lie over the setting, so it closes nothing, even on an approval. Only a breaker latches a stop that
    /// leaves reclosing alone. The switches below it are just off.
    Stopped(Stop, Beneath),
}

/// What the strictest of a feeder's stops forbids.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Stop {
    Closing,
    /// Protection's reclosing too. The switchgear blocks that, as it does for a tag.
    Reclosing,
}

/// The setting that a stop lies over. Each is the [`Automation`] of the same name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Beneath {
    On,
    Off,
    AdviseOnly,
    AdviseWhileUnfit,
    OffUntold([bool; 2]),
    AdviseUntold([bool; 2]),
    OffWithFleet,
}

impl Automation {
    /// On, off, advise only or unset, however it came about.
    pub fn in_effect(self) -> Automation {
        match self.beneath() {
            Automation::AdviseWhileUnfit | Automation::AdviseUntold(_) => Automation::AdviseOnly,
            Automation::OffUntold(_) | Automation::OffWithFleet => Automation::Off,
            Automation::On if self.has_stops() => Automation::Off,
            plain => plain,
        }
    }

    pub fn stop(self) -> Option<Stop> {
        if let Automation::Stopped(stop, _) = self { Some(stop) } else { None }
    }

    pub fn has_stops(self) -> bool {
        self.stop().is_some()
    }

    pub fn blocks_reclosing(self) -> bool {
        self.stop() == Some(Stop::Reclosing)
    }

    /// The setting without any holder's stop.
    pub fn beneath(self) -> Automation {
        let Automation::Stopped(_, beneath) = self else { return self };
        match beneath {
            Beneath::On => Automation::On,
            Beneath::Off => Automation::Off,
            Beneath::AdviseOnly => Automation::AdviseOnly,
            Beneath::AdviseWhileUnfit => Automation::AdviseWhileUnfit,
            Beneath::OffUntold(sides) => Automation::OffUntold(sides),
            Beneath::AdviseUntold(sides) => Automation::AdviseUntold(sides),
            Beneath::OffWithFleet => Automation::OffWithFleet,
        }
    }

    /// The same setting under this stop, in place of any that it had. One that is not known may be advise only.
    pub fn under(self, stop: Option<Stop>) -> Automation {
        let beneath = match self {
            Automation::On => Beneath::On,
            Automation::Off => Beneath::Off,
            Automation::AdviseOnly | Automation::Unset => Beneath::AdviseOnly,
            Automation::AdviseWhileUnfit => Beneath::AdviseWhileUnfit,
            Automation::OffUntold(sides) => Beneath::OffUntold(sides),
            Automation::AdviseUntold(sides) => Beneath::AdviseUntold(sides),
            Automation::OffWithFleet => Beneath::OffWithFleet,
            Automation::Stopped(_, beneath) => beneath,
        };
        stop.map_or(self.beneath(), |stop| Automation::Stopped(stop, beneath))
    }
}
