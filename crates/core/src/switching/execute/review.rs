//! Whether a job is ready for its next step, and whether it is still worth carrying on with.

use super::closer::Closer;
use super::handover::own_reserved;
use super::job::Job;
use crate::messages::signal::{Booking, Progress, Purpose, Role};
use crate::messages::stall::Stall;
use crate::messages::why::Why;
use crate::situation::Situation;
use crate::situation::patience::slowest_move;
use crate::switching::waits::{HANDOVER_TAKES, JOB_PATIENCE, PREPARE_PATIENCE};
use crate::waits::{GRANT_PATIENCE, REJOINS_IN, ms};
use larkspur_grid::Side;
use larkspur_interlock::{Blocks, Need, Shortfall, Stance};
use std::time::Duration;

pub struct Review<'a, 's> {
    pub at: &'a Situation<'s>,
    /// The close that a plan has asked for.
    pub closer: Option<Closer>,
    /// The side that an operator's close is to feed.
    pub ordered: Option<Side>,
    /// The job's sender has sent a task since it last started.
    pub has_task_again: bool,
}

impl Review<'_, '_> {
    /// Moves the job on from preparing when it may. An error ends it, with the cause if it could not prepare.
    pub fn carry_on(&self, job: &mut Job) -> Result<(), Option<Why>> {
        if job.has_seen_its_outage_end(self.at) {
            return Err(None);
        }
        if job.heading.preparing {
            if self.has_prepared(job)? {
                (job.heading.preparing, job.since) = (false, self.at.clock.now);
            }
            return Ok(());
        }
        // A member that restarts must not be given a task that it has finished with, whose key has gone elsewhere.
        for side in Side::BOTH.into_iter().filter(|&side| self.at.section(side).ledger().is_none()) {
            let over = Some((job.heading.plan, Progress::Over));
            let is_finished = |to: u8| self.at.peers[side].all[usize::from(to)].brief.reply == over;
            job.tasks[side].retain(|(to, task)| !(task.role.takes_key() && is_finished(*to)));
        }
        if self.is_over(job) { Err(None) } else { Ok(()) }
    }

    /// Only the planner decides, and the others follow their senders.
    fn has_prepared(&self, job: &Job) -> Result<bool, Option<Why>> {
        let at = self.at;
        match (job.from, self.progress(job)) {
            (Some((near, from)), _) => {
                let sender = &at.peers[near].all[from];
                let heading =
                    sender.brief.order.filter(|heading| heading.plan == job.heading.plan && !sender.gone);
                heading.map(|heading| !heading.preparing).ok_or(None)
            }
            (None, Progress::Failed(why)) => Err(Some(why)),
            (None, _) if !at.is_live(job.side) || at.clock.waited(job.since, PREPARE_PATIENCE) => {
                Err(Some(Why::Working))
            }
            (None, progress) => Ok(progress == Progress::Ready),
        }
    }

    pub fn progress(&self, job: &Job) -> Progress {
        if !job.heading.preparing {
            return Progress::Working;
        }
        let beyond = Side::BOTH
            .into_iter()
            .flat_map(|side| job.tasks[side].iter().map(move |&(to, _)| (side, to.into())));
        let beyond =
            beyond.map(|(side, to): (Side, usize)| match job.progress_of(&self.at.peers[side].all[to]) {
                _ if self.at.peers[side].all[to].gone => Err(Why::Silent(self.at.name_of(side, to))),
                Some(Progress::Failed(why)) => Err(why),
                Some(Progress::Over) => Err(Why::Working),
                progress => Ok(progress == Some(Progress::Ready)),
            });
        match beyond.chain([self.is_ready(job)]).try_fold(true, |all, ready| Ok(all & ready?)) {
            Ok(true) => Progress::Ready,
            Ok(false) => Progress::Working,
            Err(why) => Progress::Failed(why),
        }
    }

    /// Whether this switch could do its part if the island went dark now.
    fn is_ready(&self, job: &Job) -> Result<bool, Why> {
        let at = self.at;
        let (moves, closes) =
            (!matches!(job.role, Role::Pass | Role::Turn), matches!(job.role, Role::Close { .. }));
        let is_tagged = at.draw(job.side).is_some_and(|draw| draw.blocks.contains(Blocks::HOT_LINE));
        // The operator's order is authority enough for a tie to open, whatever its other feeder's setting.
        let needs_authority = closes || (moves && job.heading.purpose != Purpose::ReturnToNormal);
        let lacks_group = job.role.takes_key() && at.lacks_group(job.side);
        let obstacle = (needs_authority.then(|| at.why_held()).flatten())
            .or((moves && at.is_jammed()).then_some(Why::Jammed(at.name())))
            .or(lacks_group.then_some(Why::Short(at.name(), Shortfall::Group)))
            .or(closes.then(|| at.why_tagged()).flatten())
            .or_else(|| is_tagged.then(|| at.layout().why_blocked(job.side, true)))
            .or_else(|| Side::BOTH.into_iter().find_map(|side| at.stranded_by(side)).map(Why::Silent));
        obstacle.map_or(Ok(()), Err)?;
        // Load that has joined the island since the planner's view has nowhere to go.
        let is_outgrown = |draw: Need| match job.heading.purpose {
            // The losses of its present route may be far above those of the new one.
            Purpose::Transfer => draw.spare_within(job.booked_beyond().watts).is_none(),
            _ => !draw.is_about(job.booked_beyond()),
        };
        if matches!(job.heading.purpose, Purpose::Cession | Purpose::Transfer)
            && job.role == Role::Cut
            && at.draw(job.side).is_none_or(is_outgrown)
        {
            return Err(Why::Working);
        }
        let Role::Close { estimate, booking, .. } = job.role else {
            return Ok(at.stance() == Stance::Closed);
        };
        let Some(closer) = self.closer.filter(|closer| closer.intent.fed == job.side) else {
            return Ok(false);
        };
        match (closer.failure, booking) {
            (None, _) if closer.booking(at).is_some() && !at.lock.has_group_for(job.side, at.reading) => {
                Ok(false)
            }
            (None, Booking::BehindDark) | (_, Booking::OnTrust) => Ok(true),
            _ if !at.is_live(job.side.other()) => Err(Why::NoSupply),
            (_, Booking::OnceDark) => Ok(true),
            (Some((_, why)), _) => Err(why),
            (None, Booking::ForDark(_)) if !at.leads(job.side) || at.must_stay_dark(job.side) => Ok(false),
            (None, Booking::AheadIfItFits(_) | Booking::ForDark(_))
                if let Some(ask) = closer.booking(at).and_then(|it| it.ask) =>
            {
                let supply = job.side.other();
                Stall::at(at, supply).and_then(Stall::cause).map_or(Ok(()), Err)?;
                Ok(own_reserved(at, supply).contains(&ask.id))
            }
            (None, _) => Ok(closer.covers(at, estimate)),
        }
    }

    fn is_over(&self, job: &Job) -> bool {
        let (at, side) = (self.at, job.side);
        let is_close = matches!(job.role, Role::Close { .. });
        if job.heading.purpose == Purpose::Reclose {
            return !self.may_reclose(side);
        }
        if is_close && at.stance() != Stance::Open {
            return at.stance() != Stance::Closing;
        }
        let key_to_come = job.role.takes_key() && at.section(side).ledger().is_none();
        let is_asking = self.closer.is_some_and(|closer| closer.is_asking(at)) && !key_to_come;
        let is_stranded = job.role.takes_key()
            && at.stance() == Stance::Closed
            && Side::BOTH.into_iter().any(|side| at.stranded_by(side).is_some());
        // The key can't come free, and the plan's ties would keep capacity from others while they waited for it.
        let is_jammed = !job.role.takes_key() && at.lock.feeds() == Some(side) && at.is_jammed();
        // Where only a part of a live island moves, no outage comes to end the jobs above that part.
        let is_finished = |side: Side| {
            job.tasks[side]
                .iter()
                .all(|&(to, _)| job.progress_of(&at.peers[side].all[usize::from(to)]) == Some(Progress::Over))
        };
        // An operator's close takes the key, and the plan's bookings would count the same load against it.
        let is_overruled = (job.role.takes_key()
            || (job.heir(side).is_some() && at.section(side).has_free_key()))
            && (at.key_requester(side).is_some() || self.ordered == Some(side));
        is_stranded || is_overruled || (job.role == Role::Pass && at.is_live(side) && Side::BOTH.into_iter().all(is_finished))
            || is_jammed
            // No key leaves a section that has been given up, and no close feeds it.
            || ((key_to_come || is_close) && at.is_unusable(side))
            || (key_to_come && job.heading.purpose == Purpose::Cession && self.has_lost_its_way(job))
            || (is_close && (at.why_held().is_some() || at.has_unread_supply()))
            || ((key_to_come || job.role == Role::Pass || job.role.is_for_dark()) && self.is_withdrawn(job))
            || Side::BOTH.into_iter().any(|key| at.leads(key) && self.is_stalled(job, key))
            || self.has_outlasted(job, if is_asking { GRANT_PATIENCE } else { JOB_PATIENCE })
    }

    /// A move of live load first waits for another switch to open, which may be far slower than this one.
    fn has_outlasted(&self, job: &Job, patience: Duration) -> bool {
        let at = self.at;
        if !job.heading.purpose.moves_live_load() {
            at.clock.waited(job.since, patience + at.operate_time())
        } else if at.is_live(job.side) {
            at.clock.waited(job.since, patience + slowest_move(at.slice()))
        } else {
            at.clock.waited(job.since.max(at.peers[job.side].changed_at), patience + at.operate_time())
        }
    }

    /// The supply that was booked for moved load has gone dark. Saying so early keeps the key where it can be used.
    fn has_lost_its_way(&self, job: &Job) -> bool {
        match job.role {
            Role::Close { booking, .. } => booking == Booking::Ahead && !self.at.is_live(job.side.other()),
            _ => job.heir(job.side.other()).is_none(),
        }
    }

    fn is_withdrawn(&self, job: &Job) -> bool {
        let (at, Some((near, from))) = (self.at, job.from) else { return false };
        let (sender, members) = (&at.peers[near].all[from], &at.section(near).members);
        let is_dropped = sender.brief.order.is_none_or(|heading| heading.plan != job.heading.plan);
        // A sender that has restarted is about to be given the same task again.
        let is_catching_up = || {
            !self.has_task_again && sender.heard_at.is_none_or(|heard| !at.clock.waited(heard, REJOINS_IN))
        };
        // A census has made the key afresh at a member that is not on the plan's way.
        let is_bypassed = !members[from].holds_key()
            && members.others().any(|(_, other)| other.holds_key() && members.in_epoch(other));
        sender.gone || (is_dropped && !is_catching_up()) || (is_bypassed && job.role.takes_key())
    }

    /// Whether the free key on this side has nowhere to go.
    fn is_stalled(&self, job: &Job, key: Side) -> bool {
        let at = self.at;
        if let Some(heir) = job.heir(key) {
            let heir = &at.peers[key].all[heir];
            return heir.gone || job.progress_of(heir) == Some(Progress::Over);
        }
        match job.role {
            Role::Close { supply_wait_ms, .. } if key == job.side => {
                let supply = key.other();
                // A section that is dark for no known cause is likely on its way back, and is worth a longer wait.
                let is_hopeless = at.section(supply).bus.is_some()
                    || at.notices(supply).any(|notice| notice.why.is_some_and(|why| why != Why::Working));
                let wait = ms(supply_wait_ms.into()) * if is_hopeless { 1 } else { 2 };
                // Word that a bar is down may be behind the key. A new plan would give up the room that is booked for moved load.
                let is_passing = |why: Why| {
                    why == Why::Working
                        && job.heading.purpose.moves_live_load()
                        && !at.dark_for(key, HANDOVER_TAKES)
                };
                let has_failed = |closer: Closer| closer.failure.is_some_and(|(_, why)| !is_passing(why));
                // The supply's key is with an operator's join, whose ask waits behind this close.
                let is_in_the_way =
                    at.lock.has_asks_queued() && matches!(Stall::at(at, supply), Some(Stall::Behind(_)));
                (!at.is_live(supply)
                    && (at.is_unusable(supply) || is_in_the_way || at.clock.waited(job.since, wait)))
                    || self.closer.is_some_and(|closer| has_failed(closer) || closer.is_asking_in_vain(at))
                    || at.failed_since(job.since)
                    || at.stance() != Stance::Open
            }
            Role::Turn if key == job.side => at.stance() != Stance::Closed,
            // It has opened, and the key that it frees is another job's business.
            Role::Close { .. } | Role::Cut if key != job.side => false,
            _ => at.clock.waited(job.since, ms(100) * job.yield_tenths.into()),
        }
    }

    fn may_reclose(&self, fed: Side) -> bool {
        let at = self.at;
        let Some(closer) = self.closer else { return false };
        let fits = |draw: Need| match draw.blocks.contains(Blocks::FAULT) {
            true => closer.covers(at, Need::default()),
            false => draw.blocks.is_empty() && closer.covers(at, draw),
        };
        // A member that froze under fault current goes on saying so.
        at.is_live(fed.other())
            && (at.section(fed.other()).is_live_and_sound() || at.stranded_by(fed.other()).is_none())
            && !at.is_unusable(fed)
            && !at.is_jammed()
            && at.why_held().or(at.why_tagged()).is_none()
            && closer.failure.is_none()
            && at.draw(fed).is_some_and(fits)
    }
}
