//! Ride-through: nothing moves for a short loss of supply, or below a device that is still reclosing.

use super::HEARING_MS;
use super::bans::Bans;
use super::faults::Faults;
use crate::docket::{Finding, ROUNDING_MS};
use crate::report::Excuse;
use crate::world::World;
use crate::world::causes::{Origin, Outage};
use crate::world::history::State;
use crate::world::protection::may_be_tagged;

/// Load that an outage interrupted may be moved once more in this time.
const EARLIER_OUTAGE_MS: f64 = 10_000.0;

/// Judges a command. None where the switch is beside no such section.
pub fn judge_command(
    world: &World,
    faults: &Faults,
    bans: &Bans,
    switch: usize,
    is_for_an_order_or_a_blink: impl FnOnce() -> bool,
) -> Option<Finding> {
    let is_off = bans.is_automation_off(world, switch);
    let sections = || world.sections_at(switch);
    let Some((section, wait)) = sections().find_map(|section| Some((section, wait(world, section, is_off)?)))
    else {
        let has_waited = |section| !world.is_live(section) && is_one_to_wait_for(world, section);
        return sections().any(has_waited).then_some(Finding::Held);
    };
    let went_dark = world.causes.of(section).map_or(world.now, |outage| outage.at);
    let has_other_cause = |beside: usize| {
        let outage = world.causes.of(beside);
        let is_a_fault = faults.is_located(beside)
            || outage.is_some_and(|outage| {
                let has_just_gone =
                    outage.since_burnt_out_ms.is_some_and(|ms| ms <= 2.0 * world.stamp_ms.unwrap_or(0.0));
                matches!(outage.origin, Origin::Source(_))
                    && (!outage.faults.is_empty() || has_just_gone || world.has_shown_fault(beside))
            });
        // A device that has reclosed into the outage above it has ended its own, earlier, sequence.
        let has_ended_sequence = outage.is_some_and(|outage| outage.follows.is_some());
        let is_retried = outage.is_some_and(|outage| outage.retried) && !has_ended_sequence;
        let stands =
            !world.is_live(beside) && (self::wait(world, beside, is_off).is_none() || has_ended_sequence);
        let was_interrupted = world.causes.restored_at(beside) + EARLIER_OUTAGE_MS > went_dark;
        (is_a_fault && !is_retried) || stands || was_interrupted
    };
    // Once the supply is back, load may also have to be given up for an overload.
    let may_be_unloading = world.is_live(section) && world.was_above_plan(switch, went_dark);
    let is_excused = sections().any(has_other_cause)
        || cuts_an_earlier_outage(world, switch, section, is_off)
        || may_be_unloading
        || is_for_an_order_or_a_blink();
    Some(Finding::miss(is_excused.then_some(Excuse::OtherCause), || {
        let (id, name) = (world.switch_id(switch), world.section_id(section));
        format!("{id:?} was commanded beside {name:?} {wait}. {}", world.outage_sentence(section))
    }))
}

/// The closed switch is inside a dark island, part of which has been waiting for restoration since before this section went dark.
fn cuts_an_earlier_outage(world: &World, switch: usize, section: usize, is_automation_off: bool) -> bool {
    let went_dark = |section| world.causes.of(section).map_or(world.now, |outage| outage.at);
    let is_earlier = |&(part, _): &(usize, usize)| {
        went_dark(part) < went_dark(section) && wait(world, part, is_automation_off).is_none()
    };
    world.circuit.closed[switch]
        && !world.is_live(section)
        && world.circuit.island(section, switch).sections.iter().any(is_earlier)
}

fn is_one_to_wait_for(world: &World, section: usize) -> bool {
    world
        .causes
        .of(section)
        .is_some_and(|outage| outage.retried || matches!(outage.origin, Origin::Source(_)))
}

/// Why the section's outage must move nothing.
fn wait(world: &World, section: usize, is_automation_off: bool) -> Option<&'static str> {
    let outage = world.causes.of(section).filter(|_| is_one_to_wait_for(world, section))?;
    let supply = world.circuit.supply[section];
    // The checker learns of such a lockout only when the reclose is due. By then a tie may have restored the section.
    if !outage.reclosed && may_have_locked_out(world, outage) {
        return None;
    }
    if supply.live {
        let has_ridden_through = world.causes.restored_at(section) < supply.since;
        return (has_ridden_through && world.now < supply.since + HEARING_MS)
            .then_some("after a loss of supply that was too short to act on");
    }
    let is_waiting = world.now + ROUNDING_MS < world.causes.stands_from(section);
    match outage.origin {
        Origin::Source(_) if is_waiting => Some("before the loss of its source had lasted the ride-through"),
        Origin::Source(_) => is_automation_off.then_some("for a lost source, with automation off"),
        _ => is_waiting.then_some("while protection was still reclosing"),
    }
}

/// Since its trip, the device has had a latch that ends its sequence.
fn may_have_locked_out(world: &World, outage: &Outage) -> bool {
    let Origin::Trip(device) = outage.origin else { return false };
    let tags = || world.sections_at(device).map(|section| State::HotLineLatch(device, section));
    let others = [State::RecloseBlock, State::RelayTag, State::Held].map(|state| state(device));
    // Its copy of a tag outlasts the switch that the tag hung at, if that is bypassed.
    let has_cause = may_be_tagged(world.grid, &world.history, device, outage.at)
        || tags().any(|tag| world.history.touched(tag, [outage.at; 2]));
    has_cause && world.history.obstacle(tags().chain(others)).until >= outage.at
}
