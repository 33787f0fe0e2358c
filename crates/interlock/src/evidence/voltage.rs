//! Stands in for a voltage sensor that has failed, so that every other module reads counts that follow the section.
//!
//! A failed sensor reads dead and stops counting, so what was known of one outage would be read for the next. In its
//! place, a closed switch reads its other side, the holder of a key knows that the section is dark, and any other
//! switch follows the members. The count leaps whenever the stand-in may have lost its place, which voids every
//! hint, flag and offset that was named by the old one.

use crate::evidence::interruption::{fell_together, is_darkened_by_opening};
use crate::evidence::memo::Memo;
use crate::members::LEAP;
use crate::section::Section;
use larkspur_grid::{Position, Side};
use larkspur_switchgear::{
    Age, Cause, Command, Contacts, FaultRecord, Flag, Hold, Interruption, Reading, SideReading,
};

#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct Voltages {
    sides: [Sensor; 2],
    /// Where the contacts last stood.
    closed: bool,
    /// The last reading was of a dead time.
    reclosing: bool,
    /// The fault sensor has been failed at some time since a side last showed voltage.
    pub was_blind: bool,
    /// Its hold when the contacts last stood.
    hold: Option<Hold>,
    interruption: Option<Interruption>,
    /// The counts in the switchgear's own record of that, as of when a sensor was last failed. They date nothing.
    undated: Option<Option<[u32; 2]>>,
    /// The side whose key it trapped when it first read the interruption with these counts.
    fed: Option<([u32; 2], Option<Side>)>,
}

#[derive(Clone, Copy, Debug, Default, Hash)]
struct Sensor {
    /// The count that is shown, less the sensor's own.
    skew: u32,
    /// The switchgear's record in the last reading with the contacts at rest.
    record: FaultRecord,
    /// The sensor's own count in that reading.
    changes: u32,
    stand_in: Option<StandIn>,
}

#[derive(Clone, Copy, Debug, Hash)]
struct StandIn {
    live: bool,
    changes: u32,
    /// The memo as the interlock wrote it.
    memo: u64,
    /// The switchgear's record as it last was, and the count of the outage that it is about, if that is known.
    record: FaultRecord,
    record_of: Option<u32>,
    /// The same for the last pickup, whose indicator may have yet to light.
    current_of: Option<u32>,
    /// The count at which the sensor reported its own failure, if that was in the dark and no count was lost.
    reported_at: Option<u32>,
    /// The members' epoch when the record was last dated.
    epoch: Option<u64>,
}

/// What can date a current on a side with no sensor.
#[derive(Clone, Copy)]
struct Watched {
    /// The other side's sensor serves.
    is_watched: bool,
    is_closed: bool,
    /// A member has told of the present outage, and its own driver has had time to tell of the current that began it.
    is_outage_told: bool,
    epoch: Option<u64>,
}

impl StandIn {
    /// The switchgear can't age a record of a side whose voltage it doesn't see, so an old one would pass for new.
    fn date(
        &mut self,
        raw: FaultRecord,
        Watched { is_watched, is_closed, is_outage_told, epoch }: Watched,
    ) -> FaultRecord {
        let before = std::mem::replace(&mut self.record, raw);
        let is_news = before.seen != raw.seen;
        let outage = self.changes.wrapping_add(self.live.into());
        if std::mem::replace(&mut self.epoch, epoch) != epoch {
            // A restart lines the counts up afresh, so no member will now tell of the live spell that this one awaited.
            for dated in [&mut self.record_of, &mut self.current_of] {
                *dated = dated.map(|it| if it == outage.wrapping_add(2) { outage } else { it });
            }
        }
        let has_picked_up = raw.missed_into.is_some() && raw.missed_into != before.missed_into;
        self.current_of = match (raw.flowing, before.flowing) {
            _ if is_watched || (self.live && raw.flowing) => Some(outage),
            // Current that begins in the dark is in a live spell that the members have yet to tell of. Or else the sensors
            // died before the outage that it begins.
            (true, false) => Some(outage.wrapping_add(2 * u32::from(is_outage_told))),
            (true, true) => self.current_of,
            // A slow indicator may give an earlier pickup its direction, which makes that no newer.
            _ if (has_picked_up || (is_news && before.missed_into.is_none())) && !before.flowing => {
                Some(outage)
            }
            _ => self.current_of,
        };
        if is_watched || is_news || raw.flowing {
            self.record_of = self.current_of;
        }
        // Current that left through an open switch may have ended with the side still live, and nothing shows how long ago.
        self.record_of.take_if(|_| (self.live || is_news) && !is_closed && raw.seen(Flag::OutOf).is_some());
        if self.record_of.is_some_and(|outage| outage.wrapping_sub(self.changes) <= 2) {
            return raw;
        }
        // One that can't be dated is only a doubt, which is as new as any other record.
        let doubt = |way: Flag| raw.seen(way).or(raw.missed(way)).map(|_| Age::default());
        FaultRecord { seen: None, missed_into: doubt(Flag::Into), missed_out_of: doubt(Flag::OutOf), ..raw }
    }

    /// The switch energized the side and darkened it again between two readings, which its own record has followed.
    fn add_shots(&mut self, changes: u32) {
        let (before, after) = (self.changes, self.changes.wrapping_add(changes));
        for outage in
            [&mut self.record_of, &mut self.current_of].into_iter().filter(|it| **it == Some(before))
        {
            *outage = Some(after);
        }
        self.changes = after;
    }

    fn turn(&mut self, live: bool) {
        (self.changes, self.live) = (self.changes.wrapping_add(u32::from(self.live != live)), live);
    }
}

impl Voltages {
    /// `feeds` is the side whose key the switch traps, and `is_closing` that it has yet to see its close land.
    pub fn correct(
        &mut self,
        raw: &Reading,
        sections: &[Section; 2],
        feeds: Option<Side>,
        is_closing: bool,
    ) -> Reading {
        let was_closed = self.closed;
        self.was_blind = raw.flags_failed || (self.was_blind && sections.iter().all(|section| !section.live));
        let was_reclosing = std::mem::replace(&mut self.reclosing, raw.reclosing);
        let has_new_current = Side::BOTH.map(|side| {
            let (into, before) = (raw.sides[side].record.seen(Flag::Into), self.sides[side].record);
            // A slow indicator may only be giving an earlier pickup its direction.
            into.is_some_and(Age::is_present)
                && into != before.seen(Flag::Into)
                && before.missed_into.is_none()
        });
        let may_have_fed = |fed: Side| {
            let sensor = self.sides[fed];
            let read_dark = sensor.stand_in.is_some_and(|stand_in| !stand_in.live);
            // A sound sensor may have counted that current's spell while the contacts were travelling.
            let has_counted = sensor.stand_in.is_none() && raw.sides[fed].changes != sensor.changes;
            let has_reclosed = was_reclosing && has_new_current[fed] && !has_counted;
            is_closing || has_reclosed || (was_closed && read_dark && raw.sides[fed.other()].live)
        };
        let tripped_unseen =
            feeds.filter(|&fed| may_have_fed(fed) && self.has_drawn_current_unseen(raw, fed, &sections[fed]));
        let fed_unseen = feeds.filter(|&fed| self.has_fed_unseen(raw, fed, is_closing));
        let is_held_by_hand = raw.hold.is_some_and(|it| it.cause.is_uncommanded());
        let was_opened_by_hand =
            is_held_by_hand && raw.hold != self.hold && raw.contacts == Contacts::At(Position::Open);
        if let Contacts::At(position) = raw.contacts {
            self.hold = raw.hold;
            self.closed = position == Position::Closed;
            for (sensor, sensed) in self.sides.iter_mut().zip(raw.sides) {
                (sensor.record, sensor.changes) = (sensed.record, sensed.changes);
            }
        }
        for side in Side::BOTH {
            let has_missed = [tripped_unseen, fed_unseen].contains(&Some(side))
                || self.has_missed_a_spell(raw, side, sections, was_closed);
            self.judge_sensor(side, raw, sections, has_missed);
        }
        let mut has_opened = was_closed && !self.closed;
        let failed = self.sides.map(|sensor| sensor.stand_in.is_some());
        // An opening is latched whatever the sensors, and a sound one dates it.
        let is_dated = |it: &Interruption| {
            let agrees = |side: Side| failed[side] || it.counts[side] == raw.sides[side].changes;
            it.cause != Cause::Supply && failed.contains(&false) && Side::BOTH.into_iter().all(agrees)
        };
        // One that doesn't explain a person's hold is older than that, unless the fed side's own count says otherwise.
        let is_last = |it: &Interruption| {
            let is_persons = matches!(it.cause, Cause::Handle | Cause::Other);
            is_persons || !is_held_by_hand || it.fed.is_some_and(|fed| !failed[fed])
        };
        let opening = raw.interruption.filter(is_dated).filter(is_last);
        let mut reading = *raw;
        for side in Side::BOTH {
            let (other, section) = (raw.sides[side.other()], &sections[side]);
            let missed = other.changes.wrapping_add(self.sides[side.other()].skew);
            let missed = missed.wrapping_sub(sections[side.other()].changes());
            if let Some(stand_in) = &mut self.sides[side].stand_in {
                if self.closed && !failed[side.other()] {
                    stand_in.turn(other.live);
                    if was_closed && missed < LEAP {
                        stand_in.changes = stand_in.changes.wrapping_add(missed & !1);
                    } else if !was_closed && missed == 1 && !other.live && has_new_current[side] {
                        // The current shows that the supply fell after the close.
                        stand_in.add_shots(2);
                    } else if !was_closed && (u32::from(other.live) + 1..LEAP).contains(&missed) {
                        // Nothing shows which of the other side's changes came before the close.
                        stand_in.changes = stand_in.changes.wrapping_add(2 * LEAP);
                    }
                } else if !self.closed && (feeds == Some(side) || section.has_free_key()) {
                    // With the key here, only this switch can have energized it. A driver may show no shot at all.
                    let may_have_been_supplied = was_closed && (missed > 0 || failed[side.other()]);
                    let may_have_been_live = !stand_in.live && (is_closing || may_have_been_supplied);
                    let shots = match section.members.lead() {
                        _ if tripped_unseen == Some(side) || (was_opened_by_hand && may_have_been_live) => 2,
                        // One shot's record can be just like the last one's.
                        _ if was_reclosing && other.live && has_run_out_of_shots(raw) => 2,
                        // It was closed through any dips that it has missed on its other side.
                        _ if was_closed && stand_in.live && missed < LEAP => missed & !1,
                        _ if is_closing || raw.reclosing => 0,
                        (lead, false) if !stand_in.live && stand_in.changes == section.changes() => lead & !1,
                        _ => 0,
                    };
                    stand_in.turn(false);
                    stand_in.add_shots(shots);
                    has_opened |= shots > 0;
                } else if has_opened && opening.is_some_and(|it| it.fed == Some(side)) {
                    stand_in.turn(false);
                } else if stand_in.changes == section.changes() {
                    follow_members(stand_in, section);
                }
            }
        }
        if let [Some(a), Some(b)] = self.sides.each_mut().map(|sensor| sensor.stand_in.as_mut())
            && was_closed
            && self.closed
        {
            share_voltage([a, b], sections);
        }
        for side in Side::BOTH {
            // A side that its own opening darkened shows nothing of the other's outage.
            let is_watched =
                self.closed && !failed[side.other()] && !is_darkened_by_opening(raw, side.other());
            let members = &sections[side].members;
            let is_outage_told = (members.len() == 1
                || members.others().any(|(_, it)| !members.is_out_of_date(it)))
                && (!raw.is_late || sections[side].have_flags_shown());
            let watched =
                Watched { is_watched, is_closed: self.closed, is_outage_told, epoch: members.epoch() };
            reading.sides[side] = self.sides[side].show(raw.sides[side], watched);
            // A tag on a source would stop every other feeder from reclosing or closing.
            reading.sides[side].panel_tag &= sections[side].bus.is_none();
        }

        let raw_counts = raw.interruption.map(|it| it.counts);
        if self.undated.is_none() && self.interruption.is_none() {
            self.interruption = raw.interruption;
        }
        if failed.contains(&true) {
            let counts = reading.sides.map(|side| side.changes);
            let has_fallen = |side: Side| {
                !reading.sides[side].live
                    && (1..LEAP).contains(&counts[side].wrapping_sub(sections[side].changes()))
            };
            let fell = was_closed
                && self.closed
                && failed.contains(&false)
                && Side::BOTH.into_iter().all(has_fallen);
            let supply = Interruption {
                cause: Cause::Supply,
                fed: feeds,
                counts,
                after_fault: false,
                repeated: false,
            };
            // A driver may never show the contacts closed in a shot, but the fed side's own count dates that.
            let opening = opening
                .filter(|it| it.fed.is_some_and(|fed| has_fallen(fed) && (has_opened || !failed[fed])))
                .map(|it| Interruption { counts, ..it });
            self.interruption = opening.or(fell.then_some(supply)).or(self.interruption);
            self.undated = Some(raw_counts);
        } else if self.undated != Some(raw_counts) {
            let shift =
                |counts: [u32; 2]| Side::BOTH.map(|side| counts[side].wrapping_add(self.sides[side].skew));
            self.interruption = raw.interruption.map(|it| Interruption { counts: shift(it.counts), ..it });
            self.undated = None;
        }
        Reading { interruption: self.directed(feeds), ..reading }
    }

    /// A relay can't tell which way it was feeding when its supply went. The key that it then trapped can.
    fn directed(&mut self, feeds: Option<Side>) -> Option<Interruption> {
        let interruption = self.interruption?;
        let known = self.fed.filter(|&(counts, _)| counts == interruption.counts);
        let (_, fed) = *self.fed.insert(known.unwrap_or((interruption.counts, feeds)));
        Some(Interruption { fed: interruption.fed.or(fed), ..interruption })
    }

    /// The contacts are open again with a new record, though that side's count has not moved.
    fn has_drawn_current_unseen(&self, raw: &Reading, side: Side, section: &Section) -> bool {
        let (sensed, sensor) = (raw.sides[side], self.sides[side]);
        let is_news = sensed.record != sensor.record && !sensed.record.is_empty();
        let is_uncounted =
            sensor.stand_in.is_some() || sensed.changes.wrapping_add(sensor.skew) == section.changes();
        raw.contacts == Contacts::At(Position::Open) && is_news && is_uncounted
    }

    /// It stands closed, and a current has gone in since the last reading, in a live spell that only its supply has counted.
    fn has_fed_unseen(&self, raw: &Reading, fed: Side, is_closing: bool) -> bool {
        let (record, sensor) = (raw.sides[fed].record, self.sides[fed]);
        let moved = |side: Side| raw.sides[side].changes.wrapping_sub(self.sides[side].changes);
        // A close sets off from a supply that is live already.
        let spell = if is_closing { 1 } else { 2 };
        raw.contacts == Contacts::At(Position::Closed)
            && (is_closing || self.closed)
            && sensor.stand_in.is_none()
            && record != sensor.record
            && record.seen(Flag::Into).or(record.missed_into).is_some_and(|age| age.spells == 0)
            && moved(fed) == 0
            && (spell..LEAP).contains(&moved(fed.other()))
    }

    /// Both sides fell together, and only the other has counted a live spell since, though the switch has stayed closed.
    fn has_missed_a_spell(
        &self,
        raw: &Reading,
        side: Side,
        sections: &[Section; 2],
        was_closed: bool,
    ) -> bool {
        let (sensed, other) = (raw.sides[side], raw.sides[side.other()]);
        let Some(fall) = raw.interruption.filter(|it| it.cause == Cause::Supply) else { return false };
        let is_news =
            other.changes.wrapping_add(self.sides[side.other()].skew) != sections[side.other()].changes();
        let is_first = sections[side].members.own().number == 0;
        // An earlier incarnation that saw the other side's present count also saw whether the switch stayed closed.
        let is_unjudged = is_first && Memo::decode(other.memo).changes != other.changes;
        raw.contacts == Contacts::At(Position::Closed)
            && (is_unjudged || (was_closed && is_news))
            && sensed.changes == fall.counts[side]
            && (2..LEAP).contains(&other.changes.wrapping_sub(fall.counts[side.other()]))
    }

    /// A sensor that has failed is trusted again once it reads live. One that only reported a failure is also trusted
    /// when it takes that back, if the free key or the other side shows that it has missed nothing.
    fn judge_sensor(&mut self, side: Side, raw: &Reading, sections: &[Section; 2], missed_voltage: bool) {
        let section = &sections[side];
        let is_watched = self.closed && self.sides[side.other()].stand_in.is_none();
        let (sensed, other, sensor) = (raw.sides[side], raw.sides[side.other()], &mut self.sides[side]);
        if sensed.live && !sensed.voltage_failed {
            if let Some(stand_in) = sensor.stand_in.take() {
                sensor.skew = stand_in.changes.wrapping_add(2 * LEAP).wrapping_sub(sensed.changes);
            }
            return;
        }
        let changes = sensed.changes.wrapping_add(sensor.skew);
        let is_mended =
            !sensed.voltage_failed && (is_watched || section.has_free_key()) && !section.is_behind();
        sensor.stand_in.take_if(|it| is_mended && it.reported_at == Some(changes) && it.changes == changes);
        // A closed switch has one voltage, so what the members on either side have seen, this sensor has missed.
        let joined = || {
            let is_joined = raw.contacts == Contacts::At(Position::Closed) && !other.live;
            [section].into_iter().chain(is_joined.then_some(&sections[side.other()]))
        };
        let heard_live = joined().any(|it| it.members.heard_live() == Some(true));
        let was_live_unseen =
            section.was_live_unseen() || (fell_together(raw) && joined().any(Section::was_live_unseen));
        let has_just_failed = sensed.voltage_failed
            || missed_voltage
            || (raw.contacts == Contacts::At(Position::Closed) && sensed.record.flowing)
            || (raw.contacts == Contacts::At(Position::Closed) && other.live && !other.voltage_failed);
        let stored = Memo::read(sensed).at(sensed.changes);
        let is_first = section.members.own().number == 0;
        let has_current = raw.sides.iter().any(|it| it.record.seen.is_some());
        let has_missed_changes = || match has_current || self.was_blind {
            // Lining the counts up afresh would make its current, or its lack of any doubt, as new as the spell that it missed.
            true => {
                section.since_change.is_left_behind
                    || (self.closed && sections[side.other()].since_change.is_left_behind)
            }
            false => !self.closed && section.since_change.is_left_behind,
        };
        // An open manual switch may lie between it and the members. Their voltage must not end the record of a fault.
        let may_be_cut_off = has_current && joined().any(Section::has_manual_switches);
        let has_lost_count = match is_first {
            true => has_just_failed || stored.sensor_failed,
            false if changes == section.changes() => {
                !may_be_cut_off && (heard_live || has_missed_changes() || was_live_unseen)
            }
            false => has_just_failed && changes.wrapping_sub(section.changes()) >= 2,
        };
        if sensor.stand_in.is_none() && (has_just_failed || has_lost_count) {
            let (live, changes) = match has_lost_count {
                true => (heard_live, changes.wrapping_add(2 * LEAP)),
                false => (section.live, section.changes()),
            };
            let missed_nothing = stored.missed_nothing && !has_lost_count;
            let memo = Memo { changes, missed_nothing, ..stored }.encode();
            let record_of = (!has_lost_count).then_some(changes.wrapping_add(live.into()));
            let reported_at = (sensed.voltage_failed && !live && !has_lost_count).then_some(changes);
            let record = FaultRecord { flowing: false, ..sensed.record };
            sensor.stand_in = Some(StandIn {
                live,
                changes,
                memo,
                record,
                record_of,
                current_of: record_of,
                reported_at,
                epoch: section.members.epoch(),
            });
            let is_copied = has_lost_count && !is_first && sensed.record.seen.is_some();
            if let Some(copy) = self.sides[side.other()].stand_in.as_mut().filter(|_| is_copied) {
                // It has been reading this sensor, so it has lost its place too.
                copy.changes = copy.changes.wrapping_add(2 * LEAP);
            }
        }
    }

    /// Puts the switchgear's own counts back into a command.
    pub fn translate(&mut self, command: &mut Command) {
        match command {
            Command::ResetFlag(side, changes) => *changes = changes.wrapping_sub(self.sides[*side].skew),
            Command::Remember(side, word) => {
                let (sensor, memo) = (&mut self.sides[*side], Memo::decode(*word));
                if let Some(stand_in) = &mut sensor.stand_in {
                    stand_in.memo = *word;
                }
                *word = Memo { changes: memo.changes.wrapping_sub(sensor.skew), ..memo }.encode();
            }
            _ => {}
        }
    }
}

impl Sensor {
    fn show(&mut self, raw: SideReading, watched: Watched) -> SideReading {
        if let Some(stand_in) = &mut self.stand_in {
            let (record, StandIn { live, changes, memo, .. }) =
                (stand_in.date(raw.record, watched), *stand_in);
            self.skew = changes.wrapping_sub(raw.changes);
            return SideReading {
                live,
                changes,
                memo,
                record,
                flag: record.flag(live),
                voltage_failed: true,
                ..raw
            };
        }
        let memo = Memo::read(raw);
        let memo = Memo { changes: memo.changes.wrapping_add(self.skew), ..memo }.encode();
        SideReading { changes: raw.changes.wrapping_add(self.skew), memo, ..raw }
    }
}

/// It has locked out with nothing to block a reclose.
fn has_run_out_of_shots(raw: &Reading) -> bool {
    let is_tagged = raw.sides.iter().any(|side| side.hot_line || side.panel_tag);
    let is_blocked =
        raw.hold.is_some() || raw.reclose_block || raw.automation.blocks_reclosing() || is_tagged;
    raw.contacts == Contacts::At(Position::Open) && !raw.reclosing && !is_blocked
}

fn follow_members(stand_in: &mut StandIn, section: &Section) {
    match (section.members.lead(), section.members.heard_live()) {
        ((lead @ 1.., live), _) => {
            (stand_in.changes, stand_in.live) = (stand_in.changes.wrapping_add(lead), live)
        }
        (_, Some(live)) if live != stand_in.live && (live || !section.members.is_said_live()) => {
            (stand_in.changes, stand_in.live) = (stand_in.changes.wrapping_add(2 * LEAP), live);
        }
        _ => {}
    }
}

/// A closed switch has one voltage, so what the members on one side have just seen holds for the other side too.
fn share_voltage(mut stand_ins: [&mut StandIn; 2], sections: &[Section; 2]) {
    let moved = Side::BOTH.map(|side| stand_ins[side].changes.wrapping_sub(sections[side].changes()));
    let Some(told) = Side::BOTH.into_iter().find(|&side| moved[side] != 0 && moved[side.other()] == 0) else {
        return;
    };
    let (live, untold) = (stand_ins[told].live, told.other());
    stand_ins[untold].turn(live);
    if moved[told] < LEAP {
        stand_ins[untold].changes = stand_ins[untold].changes.wrapping_add(moved[told] & !1);
    }
}
