//! All that the port promises and a relay doesn't keep. It latches only what the relay's counters prove: a missing
//! interruption keeps a line dark, but an invented one could feed a crew.

use crate::sample::{Counters, Sample};
use larkspur_grid::{Position, Side};
use larkspur_mesh::{
    Automation, Cause, Command, Contacts, Flag, Hold, HoldCause, Interruption, Reading, SideReading, Time,
};
use serde::{Deserialize, Serialize};

/// Added to the counts when changes may have been missed, so that nothing kept of an earlier outage names this one.
const LEAP: u32 = 1 << 16;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Latches {
    pub last: Sample,
    /// The last sample with the contacts at rest.
    rest: Sample,
    /// The counters can't be compared with those of `rest`.
    lost_count: bool,
    counts: [u32; 2],
    flags: [Option<Flag>; 2],
    interruption: Option<Interruption>,
    /// See [`Interruption::repeated`].
    closed_since_fall: bool,
    flags_failed_at_interruption: bool,
    hold: Option<HoldCause>,
    hold_number: u8,
    hot_line: [bool; 2],
    automation: Automation,
    memos: [u64; 2],
    pub travel: Option<Travel>,
    pub move_refused: bool,
    pub watermark: u64,
}

/// A move that the relay may have been told to make.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Travel {
    pub to: Position,
    pub from: Time,
    pub until: Time,
}

impl Latches {
    /// Takes in a new sample. Without `counted`, the relay may have restarted its counters since the last.
    /// Returns false if the counts have leapt.
    pub fn observe(&mut self, sample: Sample, now: Time, counted: bool) -> bool {
        let last = std::mem::replace(&mut self.last, sample);
        let rise = sample.since(&last).filter(|_| counted && last != Sample::default());
        for side in Side::BOTH {
            let leap = LEAP + u32::from(sample.live[side] != last.live[side]);
            self.counts[side] =
                self.counts[side].wrapping_add(rise.map_or(leap, |rise| rise.changes[side].into()));
        }
        if rise.is_none() {
            (self.interruption, self.lost_count) = (None, true);
        }
        self.follow_flags(&last, rise);
        if sample.handle_down && !last.handle_down {
            self.set_hold(HoldCause::Handle);
        }
        // The clock starts again with the computer.
        self.travel.take_if(|travel| !(travel.from..=travel.until).contains(&now));
        if sample.position.is_some() {
            self.follow_contacts();
        }
        if let Some(interruption) = &mut self.interruption {
            // Only protection's own trip is known to have ended the current, and its flag may show late.
            let is_flagged = |fed: Side| {
                self.flags[fed] == Some(Flag::Into) && interruption.counts[fed] == self.counts[fed]
            };
            interruption.after_fault |=
                interruption.cause == Cause::Protection && interruption.fed.is_some_and(is_flagged);
        }
        rise.is_some()
    }

    /// The flags are kept here, so a timer that resets the relay's indicator loses nothing.
    fn follow_flags(&mut self, last: &Sample, rise: Option<Counters>) {
        let now = self.last;
        let is_lit = |side: &Side| now.fault_towards[*side];
        let newly_lit = Side::BOTH.into_iter().filter(is_lit).find(|&side| !last.fault_towards[side]);
        let only_lit = Side::BOTH.into_iter().filter(is_lit).find(|side| !is_lit(&side.other()));
        for side in Side::BOTH {
            let flag = |into: Side| if into == side { Flag::Into } else { Flag::OutOf };
            // It has been live unseen, so only the relay knows whether the fault came back.
            let was_live_unseen = rise.is_some_and(|rise| rise.changes[side] > 1);
            if now.live[side] && !now.fault_current {
                self.flags[side] = None;
            } else if let Some(into) = newly_lit.or(only_lit.filter(|_| now.fault_current)) {
                self.flags[side] = Some(flag(into));
            } else if was_live_unseen && now.fault_towards != [true; 2] {
                self.flags[side] = only_lit.map(flag);
            }
        }
    }

    fn follow_contacts(&mut self) {
        let (now, rest) = (self.last, std::mem::replace(&mut self.rest, self.last));
        let rise = now.since(&rest).filter(|_| !self.lost_count);
        self.lost_count = false;
        let was_closed = rest.position == Some(Position::Closed);
        let openings = rise.map_or(0, |rise| rise.openings);
        let mut interrupted =
            rise.is_some_and(|rise| now.lost_supply(&rest, rise)).then_some((Cause::Supply, None));
        if now.position == Some(Position::Open) && (was_closed || openings > 0) {
            let is_commanded = !now.local && self.travel.is_some_and(|travel| travel.to == Position::Open);
            let cause = match rise {
                _ if now.handle_down => Cause::Handle,
                Some(rise) if rise.trips == openings.max(1) => Cause::Protection,
                _ if is_commanded && openings <= 1 => Cause::Command,
                _ => Cause::Other,
            };
            if cause == Cause::Other {
                self.set_hold(HoldCause::Other);
            }
            interrupted =
                rise.and_then(|rise| now.darkened_by_opening(&rest, rise)).map(|fed| (cause, Some(fed)));
        }
        self.closed_since_fall &= rise.is_some()
            && openings == 0
            && now.position == Some(Position::Closed)
            && now.voltage_failed == [false; 2];
        if let Some((cause, fed)) = interrupted.filter(|_| now.voltage_failed == [false; 2]) {
            let was_last = |last: Interruption| last.counts.map(|count| count.wrapping_add(2)) == self.counts;
            let repeated = self.closed_since_fall && self.interruption.is_some_and(was_last);
            self.interruption =
                Some(Interruption { cause, fed, counts: self.counts, after_fault: false, repeated });
            self.closed_since_fall = cause == Cause::Supply;
            self.flags_failed_at_interruption = now.flags_failed || rest.flags_failed;
        }
        self.travel.take_if(|travel| now.position == Some(travel.to) || openings > 0);
    }

    fn set_hold(&mut self, cause: HoldCause) {
        (self.hold, self.hold_number) = (Some(cause), self.hold_number.wrapping_add(1));
    }

    /// Carries out a command that moves nothing.
    pub fn obey(&mut self, command: Command) {
        match command {
            Command::Hold if self.hold.is_none() => self.set_hold(HoldCause::Order),
            Command::Release(number) if number == self.hold_number && !self.last.handle_down => {
                self.hold = None
            }
            Command::ResetFlag(side, count) if count == self.counts[side] => self.flags[side] = None,
            Command::Move(_) | Command::Hold | Command::Release(_) | Command::ResetFlag(..) => {}
            Command::Remember(side, memo) => self.memos[side] = memo,
            Command::SetHotLine(side, hung) => self.hot_line[side] = hung,
            Command::SetAutomation(automation) => self.automation = automation,
        }
    }

    pub fn blocks_reclosing(&self) -> bool {
        self.hold.is_some() || self.hot_line != [false; 2]
    }

    /// The relay's indicator still shows a fault that is done with, and would hide the next.
    pub fn indicator_is_spent(&self) -> bool {
        self.last.fault_towards != [false; 2] && self.flags == [None; 2] && !self.last.fault_current
    }

    pub fn contacts(&self) -> Contacts {
        self.last.position.filter(|_| self.travel.is_none()).map_or(Contacts::Travelling, Contacts::At)
    }

    pub fn reading(&self, load_amps: u32, load_kw: u32) -> Reading {
        let sample = self.last;
        let side = |side: Side| SideReading {
            live: sample.live[side],
            changes: self.counts[side],
            voltage_failed: sample.voltage_failed[side],
            flag: self.flags[side],
            hot_line: self.hot_line[side],
            panel_tag: sample.hot_line,
            memo: self.memos[side],
        };
        Reading {
            contacts: self.contacts(),
            // A relay may stay in its cycle for a while after a reclose has held.
            reclosing: sample.reclosing && sample.position != Some(Position::Closed),
            handle_down: sample.handle_down,
            local: sample.local,
            hold: self.hold.map(|cause| Hold { cause, number: self.hold_number }),
            automation: self.automation,
            interruption: self.interruption,
            flags_failed: sample.flags_failed || self.flags_failed_at_interruption,
            load_amps,
            load_kw,
            sides: Side::BOTH.map(side),
            commands_taken: 0,
            move_refused: self.move_refused,
            ..Reading::resting(Contacts::Travelling, false)
        }
    }
}

#[cfg(test)]
mod tests;
