//! The token that says that a close meets no known or suspected fault, and no island that generation still holds up.

use crate::evidence::fault::{Verdict, has_holder_reported};
use crate::need::{Blocks, Need};
use crate::request::Authority;
use crate::section::Section;
use larkspur_grid::Side;
use larkspur_switchgear::Reading;

/// Only this module can make one.
pub struct NoFault(());

impl NoFault {
    /// `draw` is what the island on the `fed` side would draw. Every fault and suspect in it has a block there.
    pub fn check(
        reading: &Reading,
        sections: &[Section; 2],
        fed: Side,
        draw: Need,
        authority: Authority,
        is_join: bool,
    ) -> Option<NoFault> {
        let (section, supply) = (&sections[fed], &sections[fed.other()]);
        let is_ordered = authority == Authority::Operator;
        // A join of two dark sections energizes nothing, so only the section beside it counts.
        let is_island_sound = match is_join {
            true => section.verdict == Verdict::Sound,
            false => !draw.blocks.contains(Blocks::FAULT),
        };
        // If both came live at once and protection tripped, nothing would show which of the two was faulted.
        let awaits_trial = section.memo.is_untried && !supply.since_change.supply_stood && !is_ordered;
        // Word of the supply's voltage may be out of date, and a fault found there since.
        let is_supply_seen = supply.bus.is_some() || !reading.sides[fed.other()].voltage_failed;
        let is_clear =
            is_island_sound && !awaits_trial && is_dead(section, draw) && is_supply_seen && is_sound(supply);
        is_clear.then_some(NoFault(()))
    }
}

/// It is dark, no member has seen a later outage, and no generation can be holding it up.
fn is_dead(section: &Section, draw: Need) -> bool {
    !section.live && !section.is_behind() && !section.awaits_fall(draw)
}

/// A grant through a dark supply has come from beyond it, so a chain of switches can close together.
fn is_sound(supply: &Section) -> bool {
    if supply.live {
        return supply.is_live_and_sound();
    }
    supply.bus.is_none() && supply.verdict == Verdict::Sound && has_holder_reported(&supply.members)
}
