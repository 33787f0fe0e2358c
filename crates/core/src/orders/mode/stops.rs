//! The orders that set or lift a holder's stop. The keeper has the holders, and the breaker's latch says only that some stand.

use crate::messages::signal::WaveKind;
use crate::messages::why::Why;
use crate::orders::mode;
use crate::orders::pending::{Pending, Turn};
use crate::orders::wave::Waves;
use crate::situation::{Situation, Wishes};
use larkspur_grid::Holder;
use larkspur_interlock::Request;
use larkspur_mesh::{Automation, Order, Stop, Stopping};

pub fn advance(
    pending: &mut Pending,
    stopping: Stopping,
    at: &Situation,
    waves: &Waves,
    wishes: &mut Wishes,
) -> Turn {
    let latched = at.reading.automation;
    let to = match stopping {
        // Other holders' stops keep the latch.
        Stopping::Lift => return Turn::Over(Ok(())),
        Stopping::Set(stop) if matches!(pending.order, Order::StopOf(_, Holder::Unknown)) => {
            return set_again(stop, at, wishes);
        }
        // To latch anything would pass an old copy's setting off as the feeder's.
        _ if at.mode() == Automation::Unset && mode::own(at).is_some() => {
            return Turn::Waiting(Why::Unanswered);
        }
        Stopping::Set(stop) => mode::once_unstopped(at).under(latched.stop().max(Some(stop))),
        Stopping::Unblock if latched.has_stops() => latched.under(Some(Stop::Closing)),
        Stopping::Unblock => return Turn::Over(Ok(())),
        Stopping::LiftLast if latched == Automation::Unset => return Turn::Waiting(Why::Unanswered),
        // A misspelt name must not pass for a lift.
        Stopping::LiftLast if !pending.has_latched && !latched.has_stops() && at.mode() != Automation::On => {
            return Turn::Over(Err(why_not_on(at)));
        }
        Stopping::LiftLast if !latched.has_stops() => latched,
        Stopping::LiftLast => match mode::once_unstopped(at) {
            Automation::On if mode::unfit(at).is_some() => Automation::AdviseWhileUnfit,
            setting => setting,
        },
    };
    latch_and_lead(pending, to, at, waves, wishes)
}

/// The keeper has found the stops lost. It leads no wave, since the members hear nothing until all that was lost is back.
fn set_again(stop: Stop, at: &Situation, wishes: &mut Wishes) -> Turn {
    let latched = at.reading.automation;
    if latched.stop() >= Some(stop) {
        return Turn::Over(Ok(()));
    }
    // A breaker that has lost its setting takes the off that lasts longer.
    let setting = if at.mode() == Automation::Unset { Automation::Off } else { mode::once_unstopped(at) };
    wishes.request(Request::Automation(setting.under(Some(stop))));
    Turn::Committed
}

/// Any other order about automation, while stops stand. It sets what the feeder will be once they are lifted.
pub fn advance_beneath(pending: &mut Pending, at: &Situation, waves: &Waves, wishes: &mut Wishes) -> Turn {
    let is_stopped = Turn::Over(Err(Why::AutomationOff(at.name())));
    let to = match (pending.order, at.reading.automation.beneath()) {
        (Order::Stop | Order::Resume, _) if at.mode() == Automation::Unset => {
            return Turn::Waiting(Why::Unanswered);
        }
        (Order::Automation(true), Automation::On) if !pending.has_latched => return is_stopped,
        (Order::Automation(true), _) | (Order::Resume, Automation::OffWithFleet) => {
            match mode::why_not_on(at) {
                Some(why) => return Turn::Over(Err(why)),
                None => Automation::On,
            }
        }
        (Order::Automation(false), _) => Automation::Off,
        (Order::AdviseOnly, _) => Automation::AdviseOnly,
        (Order::Stop, Automation::On) => Automation::OffWithFleet,
        (Order::Stop, setting) => setting,
        (Order::Resume, _) => return Turn::Over(Ok(())),
        _ => return is_stopped,
    };
    latch_and_lead(pending, to.under(at.reading.automation.stop()), at, waves, wishes)
}

fn latch_and_lead(
    pending: &mut Pending,
    to: Automation,
    at: &Situation,
    waves: &Waves,
    wishes: &mut Wishes,
) -> Turn {
    pending.has_latched = true;
    if at.reading.automation == to && !at.reading.mode_is_recalled {
        // Only the order that asks for a block waits for the relays to confirm it.
        let block = pending.order.blocks_reclosing().then_some(Stop::Reclosing);
        return pending.lead(WaveKind::Automation(word_for(to).under(block)), at, waves);
    }
    wishes.request(Request::Automation(to));
    Turn::Committed
}

/// A feeder that advises for an unfit relay is to come on by itself, so it is not told to advise only.
fn word_for(setting: Automation) -> Automation {
    if setting == Automation::AdviseWhileUnfit { setting } else { setting.in_effect() }
}

fn why_not_on(at: &Situation) -> Why {
    if at.mode() == Automation::Off { Why::AutomationOff(at.name()) } else { Why::AdviseOnly(at.name()) }
}

/// Whether it is for holders' stops that this order has changed nothing.
pub fn are_in_the_way(pending: &Pending, at: &Situation) -> bool {
    at.reading.automation.has_stops()
        && !pending.has_latched
        && pending.newer.is_none()
        && !mode::is_stopped_below(at)
}

/// The last lift leaves the latch to a stop that is waiting, so that the feeder is not on in between.
pub fn yield_to_later(pending: &mut Pending, waiting: impl Iterator<Item = Order>, at: &Situation) {
    let stops =
        waiting.filter_map(
            |later| if let Order::StopOf(Stopping::Set(stop), _) = later { Some(stop) } else { None },
        );
    if let Order::StopOf(stopping @ (Stopping::LiftLast | Stopping::Unblock), _) = &mut pending.order
        && !pending.has_latched
        && let Some(stop) = stops.max()
    {
        *stopping =
            if at.reading.automation.stop() > Some(stop) { Stopping::Unblock } else { Stopping::Lift };
    }
}
