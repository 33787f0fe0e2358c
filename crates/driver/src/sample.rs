//! What the relay showed at one poll, and what two polls prove about the time between them.

use crate::log::{Change, Status};
use larkspur_grid::{Position, Side};
use larkspur_switchgear::Cause;
use serde::{Deserialize, Serialize};

/// A counter that seems to have risen further than this has been reset.
const MAX_RISE: u16 = 1000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sample {
    /// None between the two.
    pub position: Option<Position>,
    pub live: [bool; 2],
    /// None unless the relay has both points.
    #[serde(default)]
    pub sagged: Option<[bool; 2]>,
    pub voltage_failed: [bool; 2],
    pub fault_current: bool,
    pub fault_towards: [bool; 2],
    /// It was picked up when the voltage last went. None if the relay doesn't latch that.
    #[serde(default)]
    pub fault_at_loss: Option<bool>,
    pub flags_failed: bool,
    pub reclosing: bool,
    pub handle_down: bool,
    pub local: bool,
    pub hot_line: bool,
    pub counters: Counters,
    /// Opens that were asked for by anything but the driver or protection. None if the relay doesn't count them.
    pub panel_opens: Option<u16>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    pub changes: [u16; 2],
    /// Whatever their cause.
    pub openings: u16,
    pub trips: u16,
}

impl Counters {
    /// Counts from which nothing follows about the time since these.
    pub(crate) fn jumped(self) -> Counters {
        Counters { trips: self.trips.wrapping_add(2 * MAX_RISE), ..self }
    }
}

impl Sample {
    /// From the two auxiliary contacts.
    pub fn position(shows_open: bool, shows_closed: bool) -> Option<Position> {
        match (shows_open, shows_closed) {
            (true, false) => Some(Position::Open),
            (false, true) => Some(Position::Closed),
            _ => None,
        }
    }

    pub fn shows(&self, status: Status) -> bool {
        match status {
            Status::Closed => self.position == Some(Position::Closed),
            Status::Open => self.position == Some(Position::Open),
            Status::Local => self.local,
            Status::Live(side) => self.live[side],
            Status::Sagged(side) => self.sagged.is_some_and(|sagged| sagged[side]),
            Status::VoltageFailed(side) => self.voltage_failed[side],
            Status::FaultCurrent => self.fault_current,
            Status::FaultTowards(side) => self.fault_towards[side],
            Status::FlagsFailed => self.flags_failed,
            Status::Reclosing => self.reclosing,
            Status::HandleDown => self.handle_down,
            Status::HotLine => self.hot_line,
        }
    }

    pub fn has_the_points_of(&self, other: &Sample) -> bool {
        let optional = |it: &Sample| (it.panel_opens.is_some(), it.sagged.is_some());
        optional(self) == optional(other)
    }

    /// What a log has at least, between the two samples.
    pub fn changes_since(self, earlier: Sample) -> impl Iterator<Item = Change> {
        let turned =
            Status::ALL.into_iter().filter(move |&(_, status)| earlier.shows(status) != self.shows(status));
        turned
            .map(move |(_, status)| Change::Status(status, self.shows(status)))
            .chain((self.counters.trips != earlier.counters.trips).then_some(Change::Trip))
            .chain((self.panel_opens != earlier.panel_opens).then_some(Change::PanelOpen))
    }

    /// How far each counter has risen. None if the counters contradict the two samples.
    pub fn since(&self, earlier: &Sample) -> Option<Counters> {
        let (now, then) = (self.counters, earlier.counters);
        let has_turned = |side: Side| self.live[side] != earlier.live[side];
        let changes = |side: Side| match self.is_sound(earlier, side) {
            true => now.changes[side].wrapping_sub(then.changes[side]),
            // A failed sensor's counter means nothing.
            false => has_turned(side).into(),
        };
        let rise = Counters {
            changes: Side::BOTH.map(changes),
            openings: now.openings.wrapping_sub(then.openings),
            trips: now.trips.wrapping_sub(then.trips),
        };
        let agrees = |side: Side| (rise.changes[side] % 2 == 1) == has_turned(side);
        let is_forward = rise.changes.into_iter().chain([rise.openings, rise.trips]).all(|by| by <= MAX_RISE);
        (is_forward && Side::BOTH.into_iter().all(agrees)).then_some(rise)
    }

    /// A counter that has fallen to 0 has only been reset. One that has fallen to more may have counted since.
    pub fn has_panel_open_since(&self, earlier: &Sample) -> bool {
        match (earlier.panel_opens, self.panel_opens) {
            (Some(then), Some(0)) => then == u16::MAX,
            (Some(then), Some(now)) => now != then,
            _ => false,
        }
    }

    fn is_sound(&self, earlier: &Sample, side: Side) -> bool {
        !self.voltage_failed[side] && !earlier.voltage_failed[side]
    }

    /// A switch that is going to reclose has not opened.
    pub fn has_reached(&self, position: Position) -> bool {
        self.position == Some(position) && !(position == Position::Open && self.reclosing)
    }

    /// Local mode, the relay's own tag and a sag are no part of an event, and are never waited for.
    pub fn tells_the_same(&self, other: &Sample) -> bool {
        *self == Sample { local: self.local, hot_line: self.hot_line, sagged: self.sagged, ..*other }
    }

    /// The side whose indicator has lit since `earlier`.
    pub fn newly_lit(&self, earlier: &Sample) -> Option<Side> {
        Side::BOTH.into_iter().find(|&side| self.fault_towards[side] && !earlier.fault_towards[side])
    }

    pub fn only_lit(&self) -> Option<Side> {
        Side::BOTH.into_iter().find(|&side| self.fault_towards[side] && !self.fault_towards[side.other()])
    }

    /// It is more likely that a point has yet to follow than that this is the whole event since `rest`.
    pub fn is_half_told(&self, rest: &Sample, saw_current: bool, told_to_close: bool) -> bool {
        let Some(rise) = self.since(rest) else { return true };
        let voltage_changed = rise.changes != [0; 2];
        let lacks_trip = saw_current && rise.trips < rise.openings;
        if lacks_trip || rise.trips > rise.openings {
            return true;
        }
        match self.position {
            None => false,
            Some(Position::Closed) => {
                let sides_differ =
                    self.live[Side::A] != self.live[Side::B] && self.voltage_failed == [false; 2];
                let is_news = voltage_changed || rest.position != self.position;
                (sides_differ && is_news) || (rise.openings > 0 && !voltage_changed)
            }
            Some(Position::Open) if rest.position == Some(Position::Closed) => {
                self.live == [true; 2] || rise.openings == 0 || (self.reclosing && rise.trips == 0)
            }
            // What looks like a lockout may be the reclose setting off.
            Some(Position::Open) if rest.reclosing && !self.reclosing => rise.openings == 0,
            Some(Position::Open) => {
                (rest.reclosing || told_to_close) && voltage_changed && self.live == [true; 2]
            }
        }
    }

    /// Both sides last fell together, with the contacts closed all along.
    pub fn lost_supply(&self, earlier: &Sample, rise: Counters) -> bool {
        let [a, b] = rise.changes;
        [self.position, earlier.position] == [Some(Position::Closed); 2]
            && Side::BOTH.into_iter().all(|side| self.is_sound(earlier, side))
            && rise.openings == 0
            && self.live == [false; 2]
            && a == b
            && a > 0
    }

    /// The switch has closed, and both sides have since fallen together. This holds only if nothing else can have fed
    /// the side that it closed into, as while it traps that section's key.
    pub fn closed_and_lost_supply(&self, earlier: &Sample, rise: Counters) -> bool {
        [earlier.position, self.position] == [Some(Position::Open), Some(Position::Closed)]
            && Side::BOTH.into_iter().all(|side| self.is_sound(earlier, side) && rise.changes[side] > 0)
            && rise.openings == 0
            && earlier.live != [true; 2]
            && self.live == [false; 2]
    }

    /// The switch has opened, and its supply went before or after the contacts parted. Returns each side's changes
    /// since the fall: the supply may be back, but the side that it fed is still dark.
    pub fn lost_supply_while_opening(&self, earlier: &Sample, rise: Counters) -> Option<[u16; 2]> {
        let together = rise.changes[Side::A].min(rise.changes[Side::B]);
        let has_stayed_dark = |side: Side| rise.changes[side] == together && !self.live[side];
        let has_fallen = earlier.position == Some(Position::Closed)
            && earlier.live[Side::A] == earlier.live[Side::B]
            && Side::BOTH.into_iter().all(|side| self.is_sound(earlier, side))
            && together > 0
            && Side::BOTH.into_iter().any(has_stayed_dark);
        has_fallen.then(|| rise.changes.map(|changes| changes - together))
    }

    /// The side whose every change is explained by this switch's own moves, of which the last left it dark. One sensor
    /// is enough: the switch fed the side that fell, or else the side opposite the one that stood.
    pub fn darkened_by_opening(&self, earlier: &Sample, rise: Counters, cause: Cause) -> Option<Side> {
        let moves = (2 * rise.openings).checked_sub((earlier.position == Some(Position::Closed)).into())?;
        let was_closed = earlier.position == Some(Position::Closed);
        // A closed switch has one voltage, which shows up a sensor that reads dead and reports nothing. So does a trip
        // that has followed a close, since its current took voltage on both sides.
        let closed_and_tripped = !was_closed && cause == Cause::Protection;
        let is_blind = |side: Side| {
            let reads_dead = !earlier.live[side] && !self.live[side] && rise.changes[side] == 0;
            let was_joined_to_live = (was_closed || closed_and_tripped) && earlier.live[side.other()];
            !self.is_sound(earlier, side) || (was_joined_to_live && reads_dead)
        };
        let stood = |side: Side| !is_blind(side) && self.live[side] && rise.changes[side] == 0;
        let fell = |side: Side| !is_blind(side) && !self.live[side] && rise.changes[side] == moves;
        // The supply came back just before a trip, or before an open that was under way.
        let opened_on_return = |fed: Side| {
            let has_returned = was_closed && earlier.live == [false; 2] && rise.changes[fed.other()] == 1;
            has_returned
                && matches!(cause, Cause::Protection | Cause::Command)
                && rise.changes[fed] == moves + 1
        };
        // It closed in the dark, and tripped when the supply came.
        let tripped_on_arrival = |fed: Side| {
            let has_arrived = earlier.live == [false; 2] && rise.changes[fed.other()] == 1;
            has_arrived && cause == Cause::Protection && self.position == Some(Position::Open) && fell(fed)
        };
        let by_voltages = Side::BOTH.into_iter().filter(|_| moves > 0).find(|&fed| {
            let supply = fed.other();
            // The side that stood may be an island, so one sensor doesn't overrule the indicator.
            let is_contradicted = cause == Cause::Protection && self.only_lit() == Some(supply);
            opened_on_return(fed)
                || tripped_on_arrival(fed)
                || (stood(supply) && (fell(fed) || (is_blind(fed) && !is_contradicted)))
                || (is_blind(supply) && fell(fed))
        });
        // A trip's own current shows which side it fed, whatever has since become of the supply.
        let has_tripped = cause == Cause::Protection && moves > 0 && !self.flags_failed;
        // It has trapped that side's key all along, so only a dip in its own supply can have added changes there.
        let fell_after_dips = |fed: Side| {
            let has_opened = was_closed && self.position == Some(Position::Open);
            let with_dips = moves..=moves + rise.changes[fed.other()];
            has_opened && !is_blind(fed) && !self.live[fed] && with_dips.contains(&rise.changes[fed])
        };
        by_voltages.or(self.only_lit().filter(|&fed| has_tripped && (fell(fed) || fell_after_dips(fed))))
    }
}
