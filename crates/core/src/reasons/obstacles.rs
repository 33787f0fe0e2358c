//! A section can have a bar of its own, and an obstacle on its best route. Both are told.

use crate::messages::origin::Origin;
use crate::messages::why::Why;
use crate::reasons::sightings::Answer;
use crate::reasons::waits::{OUTLASTS_A_DELAY, STEADY_FOR};
use larkspur_grid::Reason;
use larkspur_interlock::Clock;
use larkspur_mesh::Time;

/// A cause, with the ties that word of it has crossed.
pub type Cause = (Why, u8);

/// The cause that gives the reason, and any other. The bar comes first, unless it is only presumed and no order could
/// mend the route anyway. `is_vouched` if the bar is a hold whose switch last fed this very section.
pub fn in_order(bar: Option<Origin>, is_vouched: bool, obstacle: Option<Cause>) -> (Cause, Option<Cause>) {
    let obstacle = obstacle.filter(|&(why, _)| why != Why::Working);
    let Some(bar) = bar.filter(|bar| bar.is_traced() || bar.why() != Why::Working) else {
        return (obstacle.unwrap_or((Why::Working, 0)), None);
    };
    let own = (bar.told(), 0);
    // The search meets the section's own bar too.
    let obstacle = obstacle.filter(|&(why, _)| why != bar.why() && why != bar.told());
    let is_presumed = bar.why().is_doubt() || !(bar.is_traced() || is_vouched);
    // A tag on the section itself is always told.
    let hangs_here = matches!((bar.why(), bar.hops()), (Why::Tagged(_), 0));
    let Some(route @ (why, _)) = obstacle.filter(|_| bar.why() != Why::Working) else { return (own, None) };
    match (bar.why(), why.reason()) {
        // Whatever word is lacking, it could not bring the section back.
        (Why::Silent(_) | Why::OutOfStep(_) | Why::VoltageSensor(_), Reason::NoPath) => (route, None),
        // Its remedy would not bring the section back, and the doubt may end with the obstacle. If not, it is told then.
        (_, Reason::NoPath | Reason::Unreachable) if is_presumed && !hangs_here => (route, None),
        (_, Reason::NoPath | Reason::Unreachable) if is_presumed => (route, Some(own)),
        (_, Reason::NoPath | Reason::Unreachable) => (own, Some(route)),
        // A presumed bar lists the patrols that its own remedy waits for.
        _ if !is_presumed && why.is_doubt_on_route() => (own, Some(route)),
        // Line behind a presumed bar may hold a fault that nobody has isolated, and then no mode is in the way.
        _ if !is_presumed && matches!(why, Why::AdviseOnly(_) | Why::AutomationOff(_)) => (own, Some(route)),
        // The search hides anything lighter than the bar on the routes that it bars, so this may be a worse route's.
        _ => (own, None),
    }
}

/// The other cause. Its coming is no alarm, but what has gone on record is taken back once it has passed.
#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct Second {
    showing: Option<(Option<Answer>, Time)>,
    /// It has outlasted a late datagram.
    pub firm: Option<Answer>,
    told: Option<Answer>,
    unseen_since: Option<Time>,
    pub has_passed: bool,
}

impl Second {
    pub fn see(&mut self, answer: Option<Answer>, clock: &Clock) {
        let since = self.showing.filter(|&(last, _)| last == answer).map_or(clock.now, |(_, since)| since);
        self.showing = Some((answer, since));
        self.firm = answer.filter(|_| clock.waited(since, OUTLASTS_A_DELAY));
        let is_unseen = self.told.is_some() && self.told != answer;
        self.has_passed = clock.lasted(is_unseen, &mut self.unseen_since, STEADY_FOR);
    }

    pub fn tell(&mut self) {
        (self.told, self.unseen_since, self.has_passed) = (self.firm, None, false);
    }
}
