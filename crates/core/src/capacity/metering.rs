//! A section's own load is what flows in, less what flows out. Its members tell their readings only to those of them
//! that have a share of a manual switch's rating, since nothing else measures that switch.

use crate::capacity::waits::{LOAD_STANDS_IN, READINGS_APART};
use crate::messages::load::Metered;
use crate::situation::Situation;
use crate::situation::liveness::Peer;
use crate::waits::ms;
use larkspur_grid::{Key, Side};
use larkspur_interlock::Stance;
use larkspur_mesh::Time;

fn metered(at: &Situation, side: Side) -> Option<Metered> {
    if at.stance() == Stance::Open {
        return Some(Metered::default());
    }
    let fed = at.lock.feeds().filter(|_| !at.reading.kw_unknown)?;
    let kw = i32::try_from(at.reading.power_into(fed).0 / 1000).ok()?;
    if fed != side {
        return Some(Metered { inflow_kw: -kw, kept_watts: 0 });
    }
    let (draw, ledger) = (at.draw(fed).filter(|draw| !draw.guessed)?, at.section(fed).ledger()?);
    let passed_on = at.others(fed).map(|(ix, ..)| ledger[ix].watts());
    Some(Metered { inflow_kw: kw, kept_watts: passed_on.fold(draw.watts, u32::saturating_sub) })
}

/// What this switch tells of its reading on one side, and since when. A reading may change at every poll.
#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct Meter {
    told: Option<(Metered, Time)>,
}

impl Meter {
    pub fn follow(&mut self, at: &Situation, side: Side) {
        let is_wanted = at.others(side).any(|(.., peer)| wants_readings(peer));
        let read = if is_wanted && at.is_live(side) { metered(at, side) } else { None };
        let stands = |&(told, since): &(Metered, Time)| {
            read.is_some_and(|read| read == told || !at.clock.waited(since, READINGS_APART))
        };
        self.told = self.told.filter(stands).or(read.map(|read| (read, at.clock.now)));
    }

    pub fn to_tell(self, peer: &Peer) -> Option<Metered> {
        self.told.filter(|_| wants_readings(peer)).map(|(told, _)| told)
    }
}

fn wants_readings(peer: &Peer) -> bool {
    peer.notice.load.section_excess_watts.is_some()
}

/// The readings all round a live section.
pub struct Balance {
    /// What each of the other members takes out.
    pub outflows: Vec<(Key, i64)>,
    /// The section's own load, if its generation is giving all that it can.
    pub most_load_watts: i64,
    /// How far that load is seen to be above its plan.
    pub excess_watts: u32,
}

impl Balance {
    /// None unless every member's reading is at hand.
    pub fn of(at: &Situation, side: Side) -> Option<Self> {
        let section = at.section(side);
        let mut all = vec![metered(at, side).filter(|_| at.is_live(side))?];
        let mut outflows = Vec::new();
        for (_, member, peer) in at.others(side) {
            let is_heard = section.members.is_current(member) && !peer.is_missing();
            let told = peer.brief.metered.filter(|_| is_heard)?;
            outflows.push((member.name, -1000 * i64::from(told.inflow_kw)));
            all.push(told);
        }
        let net_watts: i64 = all.iter().map(|it| 1000 * i64::from(it.inflow_kw)).sum();
        let excess_watts = net_watts - all.iter().map(|it| i64::from(it.kept_watts)).sum::<i64>();
        // A reading is in whole kW, and the fractions that it leaves out must not pass for load.
        let is_real = excess_watts >= 1000 * outflows.len() as i64;
        Some(Self {
            outflows,
            most_load_watts: net_watts.max(0) + i64::from(section.load.export_watts),
            excess_watts: if is_real { excess_watts.try_into().unwrap_or(u32::MAX) } else { 0 },
        })
    }
}

/// The members' words don't come at one instant, so a rise or a fall counts only as far as it has stood.
#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct SectionExcess {
    /// None until its first measure, which may have stood since before this controller started.
    stood_watts: Option<u32>,
    /// Since when the measure has been on one side of that, and the nearest that it has come.
    change: Option<(Time, u32)>,
}

impl SectionExcess {
    /// None unless this switch has a share of a rating on that side.
    pub fn follow(&mut self, at: &Situation, side: Side) -> Option<u32> {
        at.slice().shares.as_ref().filter(|shares| !shares.sides[side].is_empty())?;
        // Only readings end an excess. A silence doesn't.
        let Some(Balance { excess_watts: watts, .. }) = Balance::of(at, side) else {
            self.change = None;
            return Some(self.stood_watts.unwrap_or(0));
        };
        loop {
            let stood = self.stood_watts.unwrap_or(watts);
            let towards = |nearest: u32| nearest.clamp(stood.min(watts), stood.max(watts));
            let change = self.change.map(|(since, nearest)| (since, towards(nearest)));
            let (since, nearest) = change.filter(|it| it.1 != stood).unwrap_or((at.clock.now, watts));
            self.change = (nearest != stood).then_some((since, nearest));
            if self.stood_watts.is_some() && (nearest == stood || !at.clock.waited(since, LOAD_STANDS_IN)) {
                return self.stood_watts;
            }
            self.stood_watts = Some(nearest);
            // The shares follow at the next step.
            at.clock.waited(at.clock.now, ms(1));
        }
    }
}
