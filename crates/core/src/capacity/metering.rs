//! A section's own load is what flows in, less what flows out. Its members tell their readings only to those of them
//! that have a share of a manual switch's rating, since nothing else measures that switch.

use crate::capacity::overload::stated_watts;
use crate::capacity::waits::{LOAD_STANDS_IN, READINGS_APART};
use crate::messages::load::Metered;
use crate::situation::Situation;
use crate::situation::liveness::Peer;
use crate::waits::ms;
use larkspur_grid::{Key, SharedRating, Side};
use larkspur_interlock::{Draw, Member, Stance};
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

/// It lies beyond the manual switch, and has no share.
pub fn is_spur(shared: &SharedRating<Key>, name: Key) -> bool {
    !shared.before.contains(&name) && shared.shares.iter().all(|share| share.0 != name)
}

/// The readings that are at hand round a live section.
struct Readings<'a> {
    /// What each of the other members takes out.
    outflows: Vec<(Key, i64)>,
    lacking: Vec<&'a Member>,
    net_watts: i64,
    kept_watts: i64,
}

impl<'a> Readings<'a> {
    fn of(at: &Situation<'a>, side: Side) -> Option<Self> {
        let mut all = vec![metered(at, side).filter(|_| at.is_live(side))?];
        let (mut outflows, mut lacking) = (Vec::new(), Vec::new());
        for (_, member, peer) in at.others(side) {
            let is_heard = at.section(side).members.is_current(member) && !peer.is_missing();
            match peer.brief.metered.filter(|_| is_heard) {
                Some(told) => {
                    outflows.push((member.name, -1000 * i64::from(told.inflow_kw)));
                    all.push(told);
                }
                None => lacking.push(member),
            }
        }
        let net_watts = all.iter().map(|it| 1000 * i64::from(it.inflow_kw)).sum();
        Some(Self {
            outflows,
            lacking,
            net_watts,
            kept_watts: all.iter().map(|it| i64::from(it.kept_watts)).sum(),
        })
    }

    /// How far the section's own load is above its plan, if the members that are lacking take this much out.
    fn excess_watts(&self, unread_watts: i64) -> u32 {
        let watts = self.net_watts - unread_watts - self.kept_watts;
        // A reading is in whole kW, and the fractions that it leaves out must not pass for load.
        if watts >= 1000 * self.outflows.len() as i64 { watts.try_into().unwrap_or(u32::MAX) } else { 0 }
    }

    /// The most of that which can be left uncounted on a manual switch. A member that is lacking may have lost all its
    /// load, and be exporting. But a spur's planned load crosses too, and is counted wherever it is drawn.
    fn most_excess_watts(&self, at: &Situation, side: Side, ratings: &[SharedRating<Key>]) -> Option<u32> {
        let members = &at.section(side).members;
        let feeder = members[members.holder()?].name;
        let export = |member: &&Member| match member.status.stake.draw {
            _ if member.name == feeder => None,
            Draw::Nothing => Some(0),
            Draw::UpTo(need) => Some(i64::from(need.export_watts)),
            Draw::Unsure { .. } => None,
        };
        let export_watts = self.lacking.iter().map(export).sum::<Option<i64>>()?;
        let planned = |shared: &SharedRating<Key>| {
            let is_read = |name: Key| self.outflows.iter().any(|it| it.0 == name);
            let read = members.iter().filter(|it| is_spur(shared, it.name) && is_read(it.name));
            let booked_watts: i64 = read.map(|it| i64::from(stated_watts(it.status.stake.draw))).sum();
            ((shared.spur_load_kw * 1e3) as i64 - booked_watts).max(0)
        };
        Some(self.excess_watts(ratings.iter().map(planned).min()? - export_watts))
    }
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
        let readings = Readings::of(at, side).filter(|it| it.lacking.is_empty())?;
        Some(Self {
            most_load_watts: readings.net_watts.max(0) + i64::from(at.section(side).load.export_watts),
            excess_watts: readings.excess_watts(0),
            outflows: readings.outflows,
        })
    }
}

/// The members' words don't come at one instant, so a rise or a fall counts only as far as it has stood.
#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct SectionExcess {
    /// None until its first measure, which may have stood since before this controller started.
    stood_watts: Option<u32>,
    /// What had stood, and not ended, when it last had every reading.
    whole_watts: u32,
    /// Since when the measure has been on one side of that, and the nearest that it has come.
    change: Option<(Time, u32)>,
}

impl SectionExcess {
    /// None unless this switch has a share of a rating on that side.
    pub fn follow(&mut self, at: &Situation, side: Side) -> Option<u32> {
        let ratings = Some(&at.slice().shares.as_ref()?.sides[side]).filter(|it| !it.is_empty())?;
        match Readings::of(at, side) {
            Some(all) if all.lacking.is_empty() => {
                let watts = all.excess_watts(0);
                self.settle(at, watts);
                self.whole_watts = self.whole_watts.min(watts).max(self.stood_watts.unwrap_or(0));
            }
            // Only readings end an excess. A silence doesn't.
            some if self.stood_watts.is_some() => {
                let most_watts = some.and_then(|some| some.most_excess_watts(at, side, ratings));
                self.settle(at, self.whole_watts.min(most_watts.unwrap_or(u32::MAX)));
            }
            _ => {}
        }
        Some(self.stood_watts.unwrap_or(0))
    }

    fn settle(&mut self, at: &Situation, watts: u32) {
        loop {
            let stood = self.stood_watts.unwrap_or(watts);
            let towards = |nearest: u32| nearest.clamp(stood.min(watts), stood.max(watts));
            let change = self.change.map(|(since, nearest)| (since, towards(nearest)));
            let (since, nearest) = change.filter(|it| it.1 != stood).unwrap_or((at.clock.now, watts));
            self.change = (nearest != stood).then_some((since, nearest));
            if self.stood_watts.is_some() && (nearest == stood || !at.clock.waited(since, LOAD_STANDS_IN)) {
                return;
            }
            self.stood_watts = Some(nearest);
            // The shares follow at the next step.
            at.clock.waited(at.clock.now, ms(1));
        }
    }
}
