//! Nobody measures a manual switch. Each switch that has a share of its rating works out what else crosses it, from what
//! the members of the merged section tell each other.
//!
//! A share bounds what may be booked, so that closes need not know of each other. Only the real rating makes load be given up.

use super::metering::{Balance, is_spur};
use super::overload::{own_notice, stated_watts};
use crate::situation::Situation;
use larkspur_grid::{Key, SharedRating, Side};

fn watts(kw: f64) -> i64 {
    (kw * 1e3) as i64
}

fn clamped(watts: i64) -> u32 {
    watts.clamp(0, u32::MAX.into()) as u32
}

/// Whether this switch's supply comes through that manual switch, or may.
fn is_fed_through(at: &Situation, supply: Side, shared: &SharedRating<Key>) -> bool {
    let members = &at.section(supply).members;
    members.holder().is_none_or(|holder| shared.before.contains(&members[holder].name))
}

/// The load above its plan that crosses the manual switch, and not this one. What no member accounts for may lie beyond it.
fn unplanned_beside(at: &Situation, supply: Side, shared: &SharedRating<Key>, own_watts: u32) -> i64 {
    let holder = at.section(supply).members.holder();
    // A light member hides load from the difference, but that still works where one is silent or measures no kW.
    let mut by_difference = -i64::from(own_watts);
    let mut beyond = i64::from(own_notice(at, supply).section_excess_watts.unwrap_or(0));
    for (ix, member, peer) in at.others(supply) {
        let told = i64::from(peer.notice.load.unplanned_watts);
        if Some(ix) == holder {
            by_difference += told;
        } else if !shared.before.contains(&member.name) {
            beyond += told;
        } else if !peer.is_missing() {
            by_difference -= told;
        }
    }
    by_difference.max(beyond)
}

/// The cold load that crosses the manual switch and no switch with a share. It is booked, so nobody tells of it as unplanned.
fn cold_beside(at: &Situation, supply: Side, shared: &SharedRating<Key>) -> i64 {
    let spurs = at.others(supply).filter(|(_, member, _)| is_spur(shared, member.name));
    let in_use = spurs.map(|(_, member, peer)| {
        i64::from(stated_watts(member.status.stake.draw).saturating_sub(peer.notice.load.idle_watts))
    });
    cold_in_section(at, supply, shared) + (in_use.sum::<i64>() - watts(shared.spur_load_kw)).max(0)
}

fn cold_in_section(at: &Situation, supply: Side, shared: &SharedRating<Key>) -> i64 {
    if at.section(supply).is_cold() { watts(shared.cold_kw) } else { 0 }
}

/// What crosses the manual switch and not this one, by the members' readings. The section's own load crosses as far as
/// that is planned, and with all that it has above its plan.
fn measured_beside(at: &Situation, supply: Side, shared: &SharedRating<Key>) -> Option<i64> {
    let balance = Balance::of(at, supply)?;
    let planned = watts(shared.other_load_kw - shared.spur_load_kw) + cold_in_section(at, supply, shared);
    let beyond = balance.outflows.iter().filter(|(name, _)| !shared.before.contains(name));
    let in_section = (planned + i64::from(balance.excess_watts)).min(balance.most_load_watts);
    Some(in_section + beyond.map(|(_, watts)| watts).sum::<i64>())
}

/// The same by their bookings, for when a reading is lacking.
fn booked_beside(at: &Situation, supply: Side, shared: &SharedRating<Key>, own_watts: u32) -> i64 {
    let in_use = |other: &Sharer| (other.booked_watts - other.idle_watts).max(0);
    watts(shared.other_load_kw)
        + other_sharers(at, supply, shared).iter().map(in_use).sum::<i64>()
        + unplanned_beside(at, supply, shared, own_watts)
        + cold_beside(at, supply, shared)
}

/// Another switch with a share.
struct Sharer {
    share_watts: i64,
    booked_watts: i64,
    idle_watts: i64,
}

fn other_sharers(at: &Situation, supply: Side, shared: &SharedRating<Key>) -> Vec<Sharer> {
    let sharers = at.others(supply).filter_map(|(_, member, peer)| {
        let &(_, share_kw) = shared.shares.iter().find(|share| share.0 == member.name)?;
        Some(Sharer {
            share_watts: watts(share_kw),
            booked_watts: stated_watts(member.status.stake.draw).into(),
            idle_watts: peer.notice.load.idle_watts.into(),
        })
    });
    sharers.collect()
}

/// How much of its rating it can't book, because other load has taken that from a manual switch which supplies it.
/// `own_watts` is what it carries beyond the plan itself.
pub fn taken_watts(at: &Situation, fed: Side, own_watts: u32) -> u32 {
    let supply = fed.other();
    let Some(shares) = at.slice().shares.as_ref().filter(|_| at.is_live(supply)) else { return 0 };
    let rating_watts = i64::from(at.lock.site().lines[fed].rating_watts);
    let taken = |shared: &SharedRating<Key>| {
        let &(_, share_kw) = shared.shares.iter().find(|share| share.0 == at.name())?;
        let count = shared.shares.len() as i64;
        let from_each = (unplanned_beside(at, supply, shared, own_watts) + count - 1) / count;
        let overdrawn = |other: &Sharer| (other.booked_watts - (other.share_watts - from_each)).max(0);
        let lost = from_each + other_sharers(at, supply, shared).iter().map(overdrawn).sum::<i64>();
        (lost > 0).then(|| clamped(rating_watts - (watts(share_kw) - lost)))
    };
    let crossed = shares.sides[supply].iter().filter(|shared| is_fed_through(at, supply, shared));
    crossed.filter_map(taken).max().unwrap_or(0)
}

/// The most that an open switch may close onto, if other load has made that less than its rating.
pub fn left_watts(at: &Situation, fed: Side) -> Option<u32> {
    let taken_watts = taken_watts(at, fed, 0);
    (taken_watts > 0).then(|| at.lock.site().lines[fed].rating_watts.saturating_sub(taken_watts))
}

/// The flow above which it overloads itself, or a manual switch.
pub fn most_flow_watts(at: &Situation, fed: Side, own_watts: u32) -> u32 {
    let Some(shares) = &at.slice().shares else { return at.lock.site().lines[fed].rating_watts };
    let supply = fed.other();
    let left = |shared: &SharedRating<Key>| {
        let beside = measured_beside(at, supply, shared);
        watts(shared.rating_kw) - beside.unwrap_or_else(|| booked_beside(at, supply, shared, own_watts))
    };
    let above = shares.sides[supply].iter().filter(|shared| is_fed_through(at, supply, shared)).map(left);
    let below = shares.sides[fed].iter().map(|shared| watts(shared.rating_kw));
    let limit = above.chain(below).chain(shares.own_rating_kw.map(watts)).min().map_or(u32::MAX, clamped);
    // Bookings are upper bounds, and must not make what it was free to book look like an overload.
    limit.max(at.lock.site().lines[fed].rating_watts.saturating_sub(taken_watts(at, fed, own_watts)))
}
