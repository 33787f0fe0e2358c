//! Finding a fault. Fault current entered the faulted section, and left by none of its members.
//!
//! Every verdict is worked out afresh from the members' reports about the present outage.

use crate::ledger::{Draw, Report};
use crate::members::{Member, Members};
use crate::memo::Memo;
use crate::message::Papers;
use crate::permit::{fed_last, fell_together};
use larkspur_grid::Side;
use larkspur_switchgear::{Cause, Flag, Reading};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Verdict {
    Sound,
    /// Fault current may have gone in, and this member's report is still to come.
    Awaiting(usize),
    /// This member's sensor has failed, so the fault may be here or on its other side.
    Doubtful(usize),
    /// Only a member that holds the ledger, or has heard from everyone, is certain.
    Faulted {
        certain: bool,
    },
}

/// The verdict on a dark section.
pub fn judge(members: &Members, papers: Option<&Papers>) -> Verdict {
    let flagged = |member: &Member| member.status.stake.report.may_be_into();
    let reporter = |is: fn(Report) -> bool| {
        members.iter().position(|member| members.is_current(member) && is(member.status.stake.report))
    };
    let in_doubt = match papers {
        Some(papers) if papers.suspect => {
            // The census heard a flag, in a status that may not have reached this holder yet.
            let is_unheard = |&ix: &usize| papers.ledger[ix].number > members[ix].status.number;
            if let Some(unheard) = (0..members.len()).find(is_unheard) {
                return Verdict::Awaiting(unheard);
            }
            members.iter().any(flagged)
        }
        Some(_) => flagged(&members[members.me()]),
        None => reporter(Report::may_be_into).is_some(),
    };
    if !in_doubt {
        return Verdict::Sound;
    }
    // A member with no allowance can't have been closed, so it can't have carried fault current.
    let may_draw = |ix: usize, member: &Member| match papers {
        Some(papers) => papers.ledger[ix].draw.is_some(),
        None => {
            member.incarnation.is_none()
                || member.status.stake.draw != Draw::Nothing
                || !member.status.asks.is_empty()
        }
    };
    let has_reported = |m: &Member| members.is_current(m) && m.status.stake.report != Report::Pending;
    // One that has seen the voltage return no longer says what it carried, and this outage is over.
    let is_awaited = |&(ix, member): &(usize, &Member)| {
        !has_reported(member) && (may_draw(ix, member) || flagged(member) || members.is_ahead(member))
    };
    // Its own report may be waiting for another's.
    let mut all = members.others().chain([(members.me(), &members[members.me()])]);
    if let Some((awaited, _)) = all.find(is_awaited) {
        Verdict::Awaiting(awaited)
    } else if reporter(Report::is_out_of).is_some() {
        Verdict::Sound
    } else if let Some(closing) = members.iter().position(|member| member.status.close_pending) {
        Verdict::Awaiting(closing)
    } else if let Some(blind) = reporter(|report| matches!(report, Report::MaybeInto | Report::MaybeOutOf)) {
        Verdict::Doubtful(blind)
    } else {
        Verdict::Faulted { certain: papers.is_some() || members.iter().all(has_reported) }
    }
}

/// Whether fault current flowed through this switch until its last interruption. Protection's trip shows that even if
/// the flags missed it, and so does current that left the section which it fed.
pub fn carried_fault(reading: &Reading, members: [&Members; 2]) -> bool {
    let left_by_another = |side: Side| {
        let left = |(_, member): (usize, &Member)| {
            members[side].is_current(member)
                && member.status.stake.report == Report::OutOf { to_the_last: true }
        };
        fed_last(reading, side).is_some_and(|it| it.fed.is_some()) && members[side].others().any(left)
    };
    reading.interruption.is_some_and(|it| it.after_fault || it.cause == Cause::Protection)
        || Side::BOTH.into_iter().any(left_by_another)
}

/// The flag that a switch which [`carried_fault`] should show on this side.
pub fn implied_flag(reading: &Reading, side: Side) -> Option<Flag> {
    let (interruption, sensed) = (reading.interruption?, reading.sides[side]);
    let flag = if interruption.fed? == side { Flag::Into } else { Flag::OutOf };
    let darkened = flag == Flag::Into || interruption.cause == Cause::Supply;
    (darkened && interruption.counts[side] == sensed.changes).then_some(flag)
}

/// Its failed sensor hid nothing, because no fault current entered the section that fed it.
pub fn is_cleared_from_above(reading: &Reading, supply: &Members) -> bool {
    fell_together(reading) && supply.current().any(|status| status.stake.report == Report::FedCleanly)
}

/// This switch's report to the section on one side. `may_be_blind` is for a failed sensor that nothing has cleared.
pub fn report(
    reading: &Reading,
    side: Side,
    memo: Memo,
    carried: bool,
    flags_shown: bool,
    may_be_blind: bool,
) -> Report {
    let sensed = reading.sides[side];
    let interrupted = implied_flag(reading, side);
    match if sensed.live { sensed.flag } else { memo.flag } {
        Some(Flag::Into) => Report::Into,
        // It may be left from an earlier fault, with a newer flag about to show.
        Some(Flag::OutOf) if !sensed.live && !flags_shown => Report::Pending,
        Some(Flag::OutOf) => Report::OutOf { to_the_last: carried && interrupted == Some(Flag::OutOf) },
        // Voltage that has not yet stood may be feeding that fault, through a sensor that has failed.
        None if sensed.live && memo.located => Report::MaybeInto,
        None if sensed.live || memo.absolved => Report::Nothing,
        None if !flags_shown => Report::Pending,
        None if may_be_blind && (fed_last(reading, side).is_some() || memo.located) => Report::MaybeInto,
        None if memo.was_blind || (may_be_blind && interrupted == Some(Flag::OutOf)) => Report::MaybeOutOf,
        None if interrupted == Some(Flag::Into) => Report::FedCleanly,
        None => Report::Nothing,
    }
}
