//! The answer to an order. It is worked out from what the order was seen to change, and foretells nothing.
//!
//! An order is done once its effect has been read back, and refused only if nothing has moved or latched. Any other
//! outcome is unknown, and its answer lists what did change.

use super::pending::Pending;
use super::travel::Travel;
use super::{close, normal};
use crate::messages::presumption::Presumption;
use crate::messages::why::Why;
use crate::plan::Fate;
use crate::situation::{Situation, Wishes};
use larkspur_grid::{Position, Reason, Side};
use larkspur_interlock::has_ordered_tag;
use larkspur_mesh::{Automation, Effect, Order, Refusal};

const MOST_CHANGES_TOLD: usize = 4;

/// Something that an order which is not done has changed, or may have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change<'a> {
    /// Whether a tag now hangs at this switch. Others have yet to confirm that.
    Tag(bool),
    /// This switch's setting. Others have yet to confirm it.
    Setting(Automation),
    /// The setting was latched, and an order to stop has since reached this switch.
    Overtaken,
    /// A mechanism has taken a command, and has not come to rest.
    MoveUnfinished,
    /// The switch has closed, and its hold has yet to end.
    Closed,
    /// The switch may have closed and opened again between two readings.
    CloseUnseen,
    /// This switch was asked to open, so that a close would make no ring.
    CutAsked(&'a str),
    /// This switch has moved, and now stands so.
    Moved(&'a str, Position),
    /// A transfer has darkened the line beyond this switch, which a person then opened.
    LeftDark(&'a str),
    /// The order has gone out to switches that have not all replied.
    RepliesMissing,
}

impl Pending {
    /// `moves` are those that the view has shown while a return to normal was being served.
    pub fn answer(&self, outcome: Result<(), Why>, moves: &[Change], at: &Situation, wishes: &mut Wishes) {
        let refusal = |why| {
            let mut refusal = self.cause(why, at);
            let changes = [&self.own_changes(why, refusal.reason, at), moves].concat();
            if changes.iter().any(|change| change.is_unconfirmed_latch()) {
                refusal.reason = Reason::Unreachable;
            }
            refusal.detail += &tell(&changes);
            refusal
        };
        wishes.effects.push(Effect::Served(self.id, outcome.map_err(refusal)));
    }

    /// What stopped the order, and what its giver can do about that.
    fn cause(&self, why: Why, at: &Situation) -> Refusal {
        let newer = self.newer.filter(|newer| newer.why == why);
        if newer.is_some_and(|newer| newer.is_for_restart) && !at.reading.handle_down {
            return at.refusal(Why::Restarted(at.name()));
        }
        // A jam or a blind switch nearby need not stop a close, so it is named only once nothing else has explained a whole wait.
        let dark = Side::BOTH.into_iter().filter(|&side| !at.is_live(side));
        let mut unexplained = dark.filter(|_| why == Why::Unanswered && self.order == Order::Close);
        let failure = unexplained.find_map(|side| at.layout().failure_in_island(side));
        // What a hold darkened waits for a newer order, even once that hold has ended.
        let has_ended =
            newer.is_some() && why != Why::Held(at.name()) && at.layout().fate_of(why) == Fate::Lifted;
        if has_ended && self.order == Order::Close {
            return self.cause(Why::AwaitsClose(at.name()), at);
        }
        let mut refusal = at.refusal(failure.unwrap_or(why));
        // A plain `close` would overrule the hold that has stopped the job, so it is not advised.
        if self.work.is_some() && why == Why::OnlyByClose(at.name()) {
            refusal.detail = format!(
                "{} is still held, and the job has left it so. The line beside it is dark, perhaps for another hold. \
                 Ask `why` for that section, and then give the job again.",
                at.slice().edge().id
            );
        }
        if newer.is_some() {
            refusal.detail +=
                " That may be newer than this order, so find out who set it before you order again.";
        }
        if newer.is_some()
            && self.order == Order::Close
            && !self.is_release
            && self.work.is_none()
            && !at.reading.handle_down
        {
            refusal.detail +=
                &Presumption::of_newer_hold(&format!("close {}", at.slice().edge().id)).sentences();
        }
        if self.order == Order::Close && matches!(why, Why::AwaitsClose(_)) {
            refusal.detail += &format!(
                " This order may be older than that outage, so find out what caused it before you give a new `close {}`.",
                at.slice().edge().id
            );
        }
        refusal.detail += match self.order {
            Order::Close => close::way_round(at, why, self.is_too_old),
            Order::Normalize => normal::way_round(at, why),
            _ => "",
        };
        refusal
    }

    fn own_changes<'a>(&self, why: Why, reason: Reason, at: &'a Situation) -> Vec<Change<'a>> {
        let mut changes = Vec::new();
        match self.order {
            Order::HotLine(side, _) if self.has_latched => {
                changes.push(Change::Tag(has_ordered_tag(at.reading.sides[side])));
            }
            order if order.sets_mode() && self.has_latched && why == Why::AutomationOff(at.name()) => {
                changes.push(Change::Overtaken);
            }
            order if order.sets_mode() && self.has_latched => {
                changes.push(Change::Setting(at.reading.automation.in_effect()));
            }
            Order::Close if self.travel == Travel::Landed => changes.push(Change::Closed),
            Order::Normalize if reason == Reason::Unreachable => changes.push(Change::RepliesMissing),
            _ => {}
        }
        if matches!(why, Why::Overdue(_)) {
            changes.push(Change::MoveUnfinished);
        }
        // A mechanism may be quicker than its figure, and on a dead line a close leaves no trace.
        let is_dead = Side::BOTH.into_iter().all(|side| !at.is_live(side));
        if why == Why::CloseUnlogged || (self.travel == Travel::Failed(Why::Held(at.name())) && is_dead) {
            changes.push(Change::CloseUnseen);
        }
        let cuts = at.slice().neighbours.iter().filter(|it| self.cuts.contains(&Some(it.key)));
        changes.extend(cuts.map(|cut| Change::CutAsked(&cut.id)));
        changes
    }
}

impl Change<'_> {
    /// What is lacking then is other controllers' word, whatever keeps that away.
    fn is_unconfirmed_latch(self) -> bool {
        matches!(self, Change::Tag(_) | Change::Setting(_))
    }

    fn clause(self) -> String {
        match self {
            Change::Tag(true) => "the tag hangs here until it is lifted, but it is not confirmed".into(),
            Change::Tag(false) => "no tag hangs here now, but that is not confirmed".into(),
            Change::Setting(setting) => {
                let setting = match setting {
                    Automation::On => "on",
                    Automation::Off => "off",
                    _ => "on advise only",
                };
                format!(
                    "automation is now {setting} at this switch, but the whole feeder has not confirmed that"
                )
            }
            Change::Overtaken => {
                "this order had begun to take effect when an order to stop reached this switch".into()
            }
            Change::MoveUnfinished => "that command has not been taken back".into(),
            Change::Closed => "the switch did close, and may still be held".into(),
            Change::CloseUnseen => "it may have closed for an instant".into(),
            Change::CutAsked(id) => {
                format!("{id} was first asked to open, to avoid a ring, and may stand open")
            }
            Change::Moved(id, Position::Open) => format!("{id} has moved and is open"),
            Change::Moved(id, Position::Closed) => format!("{id} has moved and is closed"),
            Change::LeftDark(id) => {
                format!("the line beyond {id} has lost its supply, and may still be dark")
            }
            Change::RepliesMissing => "not every switch of the feeder has said where it stands".into(),
        }
    }
}

/// Nothing, for a refusal.
fn tell(changes: &[Change]) -> String {
    if changes.is_empty() {
        return String::new();
    }
    let mut clauses = Vec::from_iter(changes.iter().take(MOST_CHANGES_TOLD).map(|change| change.clause()));
    if changes.len() > MOST_CHANGES_TOLD {
        clauses.push(format!("{} more switches have moved", changes.len() - MOST_CHANGES_TOLD));
    }
    let advice = match changes.iter().any(|change| change.is_unconfirmed_latch()) {
        true => "Don't rely on it until a new order is done.",
        false => "Look at the switches before you order again.",
    };
    format!(" Outcome unknown: {}. {advice}", clauses.join("; "))
}
