//! Dark by default: the controllers feed a dark section only if its outage has a permit.
//!
//! A permit says that a fault, a lost source or the controllers' own opening caused the outage, or that its hold has
//! ended. It never turns false, so any member may keep and repeat it, and losing one costs only restoration.
//!
//! None goes round a silent switch, since a crew may have opened that just before the trip.

use crate::evidence::memo::Memo;
use crate::members::LEAP;
use larkspur_grid::{Position, Side};
use larkspur_switchgear::{Cause, Contacts, Interruption, Reading};

/// The switch's last interruption, if that is what left this side dark.
fn cause_of_outage(reading: &Reading, side: Side) -> Option<Interruption> {
    let sensed = reading.sides[side];
    let darkened = |it: &Interruption| it.cause == Cause::Supply || it.fed == Some(side);
    reading.interruption.filter(|it| !sensed.live && it.counts[side] == sensed.changes && darkened(it))
}

/// The same, if the switch had been feeding that side, or can't tell.
pub fn fed_last(reading: &Reading, side: Side) -> Option<Interruption> {
    cause_of_outage(reading, side).filter(|it| it.fed != Some(side.other()))
}

/// The switchgear can't show how this side's outage began, and nothing shows that the switch was not feeding it.
pub fn may_have_fed_undated(reading: &Reading, side: Side, memo: Memo) -> bool {
    // A driver keeps its last interruption through any that it can't make out, so an old one shows nothing.
    let fed_the_other_way = |it: Interruption| {
        it.fed == Some(side.other())
            && Side::BOTH.into_iter().any(|end| it.counts[end] == reading.sides[end].changes)
    };
    let is_unknown =
        reading.sides[side].voltage_failed || !reading.interruption.is_some_and(fed_the_other_way);
    memo.was_fed || (is_unknown && !memo.was_not_fed)
}

/// Both sides went dark in one instant and have been dark since, so a permit for either is one for both.
pub fn fell_together(reading: &Reading) -> bool {
    Side::BOTH.into_iter().all(|side| cause_of_outage(reading, side).is_some())
}

/// This side fell with the supply, which has been back since. So the loss may have been only a dip, in which the switch
/// was opened.
pub fn outlasts_supply(reading: &Reading, side: Side) -> bool {
    fed_last(reading, side).is_some_and(|it| it.cause == Cause::Supply) && !fell_together(reading)
}

/// Whether this switch, once closed, may let a close further up energize this side with no permit of its own.
/// If its own opening darkened the side, only an operator can close it while there is none, and that ends the hold.
pub fn vouches_for(reading: &Reading, side: Side) -> bool {
    fell_together(reading) || fed_last(reading, side).is_some_and(|it| it.cause != Cause::Supply)
}

/// What a switch knows beside its reading.
pub struct Evidence {
    /// Fault current flowed through it until its last interruption.
    pub carried_fault: bool,
    /// A hold is set, or a command to set one is on its way.
    pub held: bool,
    /// For each side: the present outage is no dip in supply and no dead time.
    pub stands: [bool; 2],
    /// For each side: it has been dark for as long as a lost source is ridden through.
    pub ridden_through: [bool; 2],
    pub is_source: [bool; 2],
}

/// The switch's last few interruptions, the newest first. A permit may still have to cross an old one.
#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct Interruptions([Option<Interruption>; 3]);

impl Interruptions {
    pub fn follow(&mut self, reading: &Reading) {
        if self.0[0].map(|last| last.counts) != reading.interruption.map(|now| now.counts) {
            self.0.rotate_right(1);
        }
        self.0[0] = reading.interruption;
        // A controller that was down for both has only the switchgear's word for the one before.
        if let Some(last) = reading.interruption.filter(|it| it.repeated && self.0[1].is_none()) {
            let counts = last.counts.map(|count| count.wrapping_sub(2));
            self.0[1] = Some(Interruption { counts, after_fault: false, repeated: false, ..last });
        }
    }

    /// The contacts were closed for all of the live spell that `last` ended, and of this many before it.
    pub fn has_stayed_closed(&self, last: Interruption, spells: u8) -> bool {
        let is_repeat = |spell: u8| {
            let counts = last.counts.map(|count| count.wrapping_sub(2 * u32::from(spell)));
            self.0.iter().flatten().any(|it| it.counts == counts && it.repeated)
        };
        last.repeated && (1..=spells).all(is_repeat)
    }

    pub fn issue_permits(&self, reading: &Reading, evidence: &Evidence, mut memos: [&mut Memo; 2]) {
        for (age, interruption) in self.0.into_iter().enumerate() {
            let Some(Interruption { cause, fed, counts, after_fault, .. }) = interruption else { continue };
            let is_final = |side: Side| {
                evidence.stands[side]
                    || (1..LEAP).contains(&reading.sides[side].changes.wrapping_sub(counts[side]))
            };
            let carried_fault = after_fault || (age == 0 && evidence.carried_fault);
            let darkened = Side::BOTH.into_iter().filter(|&side| cause == Cause::Supply || fed == Some(side));
            // A switch that has closed since has ended its hold and its dead time.
            let permitted = darkened.clone().any(|side| match cause {
                // One that has reclosed with no supply has not tried the line, and has not locked out.
                Cause::Protection if age == 0 && reading.contacts == Contacts::At(Position::Closed) => {
                    is_final(side)
                }
                Cause::Protection => age > 0 || !reading.reclosing,
                Cause::Command | Cause::Handle | Cause::Other => age > 0 || !evidence.held,
                Cause::Supply => {
                    memos[side].has_permit(counts[side])
                        || ((carried_fault || evidence.is_source[side]) && is_final(side))
                }
            });
            // A dip that is over has its permit at once, but what it has left dark still rides it through.
            let must_wait = |side: Side| {
                age == 0 && !carried_fault && outlasts_supply(reading, side) && !evidence.ridden_through[side]
            };
            darkened
                .filter(|&side| permitted && !must_wait(side))
                .for_each(|side| memos[side].permit(counts[side]));
        }
    }
}
