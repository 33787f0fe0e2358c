//! What a hold covers: the cells that lost their voltage through its switch.
//!
//! The switch that last fed a cell tells the members why it went dark. If its own supply failed in the same instant, it
//! repeats what it is told there, even after it has opened. So word of a hold follows the tree that the hold darkened,
//! however that is cut up later. An open switch bars the cell until it knows that no hold is the cause, so no part can
//! outrun the word.

use crate::Healer;
use crate::cell::{Cell, Member};
use crate::detail::State;
use crate::mechanism::Stance;
use crate::step::{Step, ms};
use larkspur_grid::{EdgeIx, Key, Position, Side, Slice};
use larkspur_mesh::{Flag, Time};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::time::Duration;

/// Fault current that has lasted this long was ended by protection, so nobody need wait for word from above.
const TRIPS_AFTER: Duration = ms(80);
/// How often the view is read for the end of a hold whose teller is gone.
const VIEW_GAP: Duration = ms(250);

/// A cell's loss of voltage, as told by the switch that fed it. Its counts are the switchgear's, so it still means
/// the same when a member hands it back after a restart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Outage {
    /// The switch's count of the cell's voltage changes once the cell was dark.
    began: u32,
    /// The same for its other cell, if the two went dark together.
    above: Option<u32>,
    /// False if the switch has restarted, and only may have fed the cell.
    certain: bool,
    cause: Cause,
    /// It is about the switch's other cell, and told here only so that these members remember it too.
    copy: bool,
}

/// From the least to the most binding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
enum Cause {
    Unknown,
    NoHold,
    Hold {
        /// If not, the cells were dark already, and it covers only those that were still joined to it.
        darkened: bool,
        hops: Reverse<u8>,
        by: Key,
    },
}

impl Cause {
    fn held_by(self) -> Option<Key> {
        if let Cause::Hold { by, .. } = self { Some(by) } else { None }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct OutageWatch {
    /// The voltage counts at the last step.
    counts: Option<[u32; 2]>,
    /// It has yet to find out what an earlier life knew of the cell on this side.
    recalling: [bool; 2],
    /// It may have opened since, while it waited to hear from the members.
    started_closed: bool,
    /// The members remembered only an earlier outage on this side. An open switch has most likely been open since then.
    outdated: [bool; 2],
    fault_current_since: Option<Time>,
}

impl Member {
    /// What an earlier life of this member said, until the new one has taken it up.
    pub fn reminder(&self) -> Option<Outage> {
        self.outage.filter(|_| self.word.outage.is_none())
    }
}

impl Cell {
    /// The held switch that keeps this cell dark.
    pub fn held_by(&self) -> Option<Key> {
        let outages = self.members.iter().filter_map(|member| member.outage_at(self.changes));
        outages.map(|outage| outage.cause).max()?.held_by()
    }

    /// The present outage, if this switch fed the cell.
    fn own_outage(&self) -> Option<Outage> {
        self.members[self.me].outage_at(self.changes)
    }

    /// This switch bars the cell only until it learns why the supply failed.
    pub fn awaits_cause(&self) -> bool {
        self.own_outage().is_some_and(|outage| outage.cause == Cause::Unknown)
    }

    /// The present outage is known to have come through another member.
    pub(super) fn was_fed_by_another(&self) -> bool {
        let is_certain =
            |member: &Member| member.outage_at(self.changes).is_some_and(|outage| outage.certain);
        !is_certain(&self.members[self.me]) && self.members.iter().any(is_certain)
    }

    fn has_heard_all(&self) -> bool {
        self.others().all(|(_, member)| member.gone || self.is_current(member))
    }

    /// What the other members say of the outage that began at this count. A controller that is down can't teach a hold.
    fn cause_of(&self, began: u32) -> Cause {
        let told = self.others().filter_map(|(_, member)| {
            let outage = member.outage_at(began)?;
            Some((outage.certain, if member.gone { outage.cause.max(Cause::NoHold) } else { outage.cause }))
        });
        match told.max() {
            Some((_, cause)) => cause,
            None if self.has_heard_all() => Cause::NoHold,
            None => Cause::Unknown,
        }
    }
}

impl Member {
    fn outage_at(&self, own_changes: u32) -> Option<Outage> {
        self.outage.filter(|outage| !outage.copy && Some(outage.began) == self.its_count(own_changes))
    }
}

/// Whether the switch's record in the view shows no hold.
fn is_shown_released(slice: &Slice, switch: Key, gone: bool, step: &Step) -> bool {
    step.waited(step.now, VIEW_GAP);
    let edge = slice.domain.edges.iter().position(|edge| edge.key == switch);
    // A held switch that died as it opened may have left a record from before the hold.
    let record = edge.and_then(|ix| step.view.get(ix as EdgeIx));
    let record = record.filter(|record| !gone || record.position == Position::Open);
    record.is_some_and(|record| !record.detail.state.contains(State::HELD))
}

impl Healer {
    /// `was` is the stance before this reading. Call it while the switch still traps the key that it had then.
    pub(crate) fn follow_outages(&mut self, was: Stance, step: &Step) {
        self.outlive_tellers(step);
        let counts = self.cells.each_ref().map(|cell| cell.changes);
        let last = self.outage_watch.counts.replace(counts);
        self.outage_watch.started_closed |= last.is_none() && self.mechanism.stance != Stance::Open;
        let went_dark = Side::BOTH
            .map(|side| last.is_some_and(|last| last[side] != counts[side]) && !self.cells[side].live);
        // An earlier life knew nothing of an outage that began in this one.
        Side::BOTH.into_iter().for_each(|side| self.outage_watch.recalling[side] &= !went_dark[side]);
        // Both sides are looked at first, so that a guess about one is no evidence for the other.
        let news = Side::BOTH.map(|side| {
            let cell = &self.cells[side];
            let may_feed = self.feeds.map_or(was != Stance::Open, |fed| fed == side);
            if cell.bus.is_some() {
                None
            } else if went_dark[side] && may_feed {
                Some(self.witnessed(side, step))
            } else if last.is_none() || self.outage_watch.recalling[side] {
                self.recalled(side, step)
            } else if !cell.live && cell.own_outage().is_none() {
                // A member that was given up for gone can come back, and remember.
                self.reminder_of_present(side)
            } else {
                None
            }
        });
        for (side, news) in Side::BOTH.into_iter().zip(news) {
            let settled = self.cells[side].bus.is_some() || news.is_some() || self.has_heard_all();
            self.outage_watch.recalling[side] =
                (self.outage_watch.recalling[side] || last.is_none()) && !settled;
            if let Some(news) = news {
                let outdated = self.reminders(side).any(|outage| outage.began != news.began);
                self.outage_watch.outdated[side] = outdated;
                let cell = &mut self.cells[side];
                cell.members[cell.me].outage = Some(news);
            }
        }
        for side in Side::BOTH {
            let me = self.cells[side].me;
            if let Some(outage) = self.cells[side].members[me].outage.filter(|outage| !outage.copy) {
                self.cells[side].members[me].outage = Some(self.reconsidered(side, outage, step));
            }
        }
        self.copy_outage();
        let under_fault = step.reading.sides.iter().any(|side| side.live && side.flag == Some(Flag::Into));
        let since = &mut self.outage_watch.fault_current_since;
        *since = under_fault.then(|| since.unwrap_or(step.now));
    }

    /// A closed switch that restarts can guess what it fed. An open one can't.
    fn copy_outage(&mut self) {
        for side in Side::BOTH.into_iter().filter(|_| self.mechanism.stance != Stance::Closed) {
            if let (Some(outage), None) =
                (self.cells[side].own_outage(), self.cells[side.other()].own_outage())
            {
                let supply = &mut self.cells[side.other()];
                let told = &mut supply.members[supply.me].outage;
                // That cell is live again, but word of a hold may still have to cross it.
                if told.is_none_or(|told| told.copy || told.above != Some(outage.began)) {
                    *told = Some(Outage { copy: true, ..outage });
                }
            }
        }
    }

    /// A member that is gone can't take back its word of a hold, but the held switch's record comes by any road.
    fn outlive_tellers(&mut self, step: &Step) {
        let members = self.cells.iter_mut().flat_map(|cell| &mut cell.members);
        for member in members.filter(|member| member.neighbour.is_some()) {
            member.outage = member.word.outage.or(member.outage).map(|outage| {
                let held_by = outage.cause.held_by().filter(|_| member.gone && !outage.copy);
                let lapsed =
                    held_by.is_some_and(|by| is_shown_released(&self.slice, by, by == member.name, step));
                Outage { cause: if lapsed { Cause::NoHold } else { outage.cause }, ..outage }
            });
        }
    }

    fn has_heard_all(&self) -> bool {
        self.cells.iter().all(Cell::has_heard_all)
    }

    fn witnessed(&self, side: Side, step: &Step) -> Outage {
        let above = self.supply_outage(side, step);
        let certain = self.feeds.is_some() || above.is_none();
        let tripped =
            self.outage_watch.fault_current_since.is_some_and(|since| since + TRIPS_AFTER <= step.now);
        let cause = if self.mechanism.stance == Stance::Open && self.is_tagged_towards(side, step) {
            self.own_hold(true)
        } else if tripped || !certain {
            Cause::NoHold
        } else {
            Cause::Unknown
        };
        Outage { began: self.cells[side].changes, above, certain, cause, copy: false }
    }

    /// What the members of both cells hand back about the cell on this side.
    fn reminders(&self, side: Side) -> impl Iterator<Item = Outage> {
        [(side, false), (side.other(), true)].into_iter().flat_map(|(told_in, copy)| {
            let reminders = self.cells[told_in].others().filter_map(|(_, member)| member.note.reminder);
            reminders.filter(move |outage| outage.copy == copy).map(|outage| Outage { copy: false, ..outage })
        })
    }

    fn reminder_of_present(&self, side: Side) -> Option<Outage> {
        self.reminders(side).find(|outage| outage.began == self.cells[side].changes)
    }

    /// The members remember for a switch that has restarted. Failing that, it owns an outage that nobody else does.
    fn recalled(&self, side: Side, step: &Step) -> Option<Outage> {
        let cell = &self.cells[side];
        let supply = &self.cells[side.other()];
        let present = self.reminder_of_present(side);
        if present.is_some() || !self.has_heard_all() {
            return present;
        }
        let tagged = self.is_tagged_towards(side, step);
        // An earlier life that guessed didn't know which way it fed.
        let supply_outage = supply.own_outage().or(self.reminder_of_present(side.other()));
        let guessed =
            supply_outage.is_some_and(|outage| !outage.certain && outage.above == Some(cell.changes));
        // Its normal side was fed by another, so a crew may have opened it turned round, while its controller was down.
        let pulled = step.reading.handle_down
            && self.normal_feed == Some(side.other())
            && supply.was_fed_by_another()
            && cell.members.iter().all(|member| member.outage_at(cell.changes).is_none());
        let may_have_fed = guessed
            || pulled
            || tagged
            || self.outage_watch.started_closed
            || self.is_shown_to_have_fed(side, step)
            || self.normal_feed == Some(side);
        let fed_other_way = (self.reminders(side.other()).chain(supply_outage))
            .any(|outage| outage.certain && outage.above == Some(cell.changes));
        if cell.live || cell.was_fed_by_another() || !may_have_fed || fed_other_way {
            return self.reminders(side).next();
        }
        // This life would have witnessed its own opening darken the cell.
        let darkened = tagged && !self.outage_watch.started_closed;
        Some(Outage {
            began: cell.changes,
            above: self.supply_outage(side, step),
            certain: false,
            cause: if darkened { self.own_hold(true) } else { Cause::NoHold },
            copy: false,
        })
    }

    /// The count of the other cell, unless that is known to have been live since this one went dark.
    fn supply_outage(&self, side: Side, step: &Step) -> Option<u32> {
        let supply = &self.cells[side.other()];
        // Fault current flags both sides, and a side's flag lasts until it is live. A handle names the
        // normal side only if it darkened it.
        let flags = [side, side.other()].map(|side| step.reading.sides[side].flag);
        let opened_since = self.outage_watch.started_closed && self.outage_watch.recalling[side];
        let opened_first = (flags == [Some(Flag::Into), None] && !opened_since)
            || (step.reading.handle_down
                && self.is_tagged_towards(side, step)
                && self.normal_feed == Some(side));
        let live_since = supply.live || (self.mechanism.stance == Stance::Open && opened_first);
        (!live_since && supply.bus.is_none()).then_some(supply.changes)
    }

    fn own_hold(&self, darkened: bool) -> Cause {
        Cause::Hold { darkened, hops: Reverse(0), by: self.name() }
    }

    fn reconsidered(&self, side: Side, outage: Outage, step: &Step) -> Outage {
        let stance = self.mechanism.stance;
        let present = outage.began == self.cells[side].changes;
        if present && !outage.certain && self.is_ruled_out(side, step) {
            return Outage { cause: Cause::NoHold, ..outage };
        }
        let certain = outage.certain || (present && self.is_shown_to_have_fed(side, step));
        // A switch that closes again joins two islands afresh.
        let above = outage.above.filter(|_| stance != Stance::Closing || outage.cause != Cause::NoHold);
        let inherited = match above.map(|began| self.cells[side.other()].cause_of(began)) {
            Some(Cause::Unknown) => outage.cause,
            Some(Cause::NoHold) if self.is_word_lost(side.other(), outage, step) => outage.cause,
            Some(Cause::Hold { darkened, hops: Reverse(hops), by })
                if (darkened || outage.cause.held_by() == Some(by) || stance == Stance::Closed)
                    && !self.is_echo(by, hops, step) =>
            {
                Cause::Hold { darkened, hops: Reverse(hops + 1), by }
            }
            None if outage.cause == Cause::Unknown && self.is_asked_to_open() => Cause::Unknown,
            _ => Cause::NoHold,
        };
        let darkened = outage.cause == self.own_hold(true) || (above, outage.cause) == (None, Cause::Unknown);
        let own = present && self.holds_dark(side, step) && (darkened || inherited != Cause::Unknown);
        Outage {
            above,
            certain,
            cause: if own { self.own_hold(darkened).max(inherited) } else { inherited },
            ..outage
        }
    }

    /// Restarts and later outages can lose the word of a hold that was heard from above. That doesn't end it: only a member that is
    /// certain does, or the held switch's record.
    fn is_word_lost(&self, above: Side, outage: Outage, step: &Step) -> bool {
        let (Cause::Hold { darkened: true, by, .. }, Some(began)) = (outage.cause, outage.above) else {
            return false;
        };
        let others = || self.cells[above].others().map(|(_, member)| member);
        let would_see_release = || self.slice.domain.edges.iter().any(|edge| edge.key == by);
        // A guess can be checked only until that cell's next outage, which its members tell of in place of this one.
        let stands_alone = outage.certain || began != self.cells[above].changes;
        by != self.name()
            && !others().any(|member| member.outage_at(began).is_some_and(|outage| outage.certain))
            && (others().any(|member| !member.is_lined_up()) || (stands_alone && would_see_release()))
            && !is_shown_released(
                &self.slice,
                by,
                others().any(|member| member.name == by && member.gone),
                step,
            )
    }

    /// Guesses can form a ring, round which word of a hold would run on after its release.
    fn is_echo(&self, by: Key, hops: u8, step: &Step) -> bool {
        let too_far = usize::from(hops) > self.slice.domain.cells.len();
        hops == u8::MAX || (too_far && is_shown_released(&self.slice, by, false, step))
    }

    /// A flag lasts until its side is live, and so does the side that a handle names.
    fn is_shown_to_have_fed(&self, side: Side, step: &Step) -> bool {
        step.reading.sides[side].flag == Some(Flag::Into)
            || (step.reading.handle_down && self.is_tagged_towards(side, step))
    }

    /// Another member fed the cell, by its own word or by this switch's flag.
    fn is_ruled_out(&self, side: Side, step: &Step) -> bool {
        self.cells[side].was_fed_by_another()
            || (step.reading.sides[side].flag == Some(Flag::OutOf) && !self.is_tagged_towards(side, step))
    }

    /// It no longer joins this cell to the one above, and a hold is or may be what darkened it.
    pub(crate) fn guards(&self, side: Side) -> bool {
        self.mechanism.stance != Stance::Closed
            && self.cells[side].own_outage().is_some_and(|outage| outage.cause != Cause::NoHold)
    }

    /// The dark side that it was the last to feed.
    pub(super) fn last_fed(&self, step: &Step) -> Option<Side> {
        let is_certain = |&side: &Side| self.cells[side].own_outage().is_some_and(|outage| outage.certain);
        let is_likely = |&side: &Side| {
            let watch = &self.outage_watch;
            self.cells[side].own_outage().is_some()
                && !self.is_ruled_out(side, step)
                && (watch.started_closed || !watch.outdated[side] || self.is_tagged_towards(side, step))
        };
        Side::BOTH.into_iter().find(is_certain).or(self.normal_feed.filter(is_likely))
    }

    /// It last fed the cell on this side, or has restarted and can't yet tell.
    pub(super) fn may_have_fed_last(&self, side: Side, step: &Step) -> bool {
        self.last_fed(step) == Some(side) || (self.outage_watch.recalling[side] && !self.cells[side].live)
    }

    /// The cell on this side was dark already when the switch opened under its hold.
    pub(super) fn found_dark(&self, side: Side) -> bool {
        let cell = &self.cells[side];
        self.outage_watch.recalling == [false; 2]
            && cell.own_outage().map_or(!cell.live, |outage| outage.cause != self.own_hold(true))
    }

    /// It has closed since its two cells went dark, so they are not parts of one outage.
    pub(crate) fn joins_two_outages(&self) -> bool {
        Side::BOTH.into_iter().all(|side| {
            let cell = &self.cells[side];
            // A guess gives way to a member that knows, or that can account for the cell's hold.
            let stands = |outage: &Outage| {
                outage.certain || (!cell.was_fed_by_another() && outage.cause.held_by() == cell.held_by())
            };
            let above = cell.own_outage().filter(stands).and_then(|outage| outage.above);
            !self.outage_watch.recalling[side] && above != Some(self.cells[side.other()].changes)
        })
    }
}
