//! What a switch measures beyond the plan, once that has stood.

use crate::capacity::waits::{LOAD_FALLS_IN, LOAD_STANDS_IN, LOAD_UNEXPLAINED_FOR};
use crate::situation::Situation;
use crate::situation::patience::slowest_move;
use crate::waits::ms;
use larkspur_mesh::Time;

/// A booking is a bound, and the flow that it stands for may be this much less.
const SLACK_IS_ONE_IN: u32 = 50;

#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct Unplanned {
    pub watts: u32,
    /// The flow when it was set.
    flow_watts: u32,
    /// What the ledger last showed to be flowing.
    booked_watts: u32,
    /// Since when the measure has been above it, and below.
    since: [Option<Time>; 2],
    /// The highest measure since it has been below, and the flow then.
    highest: (u32, u32),
    /// A further fall, with the same bookings: since when the measure has been below that one too, and its highest since.
    further: Option<(Time, (u32, u32))>,
    /// The flow has fallen with the measure, even if a close has raised it since.
    pub has_fallen: bool,
}

impl Unplanned {
    /// A new booking hides it as a fall in load would, so it is slow to fall unless the flow has, and
    /// quickest if nothing else has changed.
    pub fn follow(&mut self, at: &Situation, flow_watts: u32, booked_watts: u32, has_unheard_booking: bool) {
        let watts = flow_watts.saturating_sub(booked_watts);
        // A close that lands as the load falls shows no fall, but the flow has then risen to all that is booked.
        let is_all_flowing = flow_watts >= booked_watts - booked_watts / SLACK_IS_ONE_IN;
        let has_caught_up = flow_watts > self.flow_watts && is_all_flowing;
        let had_fallen = self.has_fallen;
        self.has_fallen = watts < self.watts && (had_fallen || flow_watts < self.flow_watts || has_caught_up);
        let booked_then = self.flow_watts.saturating_sub(self.watts);
        let falls_in = match self.has_fallen {
            // Less flows than is booked, as while moved load waits for its close.
            true if !is_all_flowing => LOAD_FALLS_IN.max(LOAD_STANDS_IN + slowest_move(at.slice())),
            true if booked_watts == booked_then => LOAD_STANDS_IN,
            true => LOAD_FALLS_IN,
            false => LOAD_UNEXPLAINED_FOR,
        };
        let [above, below] = &mut self.since;
        // The flow also falls when a switch opens, and then one booking after another could hide it for the whole wait.
        let was_booked = std::mem::replace(&mut self.booked_watts, booked_watts);
        // Its bound on losses moves a little whenever a switch beyond changes its own figure, and that is no new booking.
        let has_new_booking = booked_watts.saturating_sub(was_booked) > was_booked / SLACK_IS_ONE_IN;
        below.take_if(|_| self.has_fallen && was_booked < booked_then && has_new_booking);
        below.take_if(|_| has_caught_up && (!had_fallen || has_new_booking));
        // A silent member's booking may never have flowed, and can hide it for any length of time.
        let may_fall = self.has_fallen || !has_unheard_booking;
        if below.is_none() || watts >= self.highest.0 {
            self.highest = (watts, flow_watts);
        }
        let falls_further = watts < self.highest.0 && booked_watts == was_booked;
        self.further = falls_further.then(|| match self.further {
            Some((since, highest)) => (since, highest.max((watts, flow_watts))),
            None => (at.clock.now, (watts, flow_watts)),
        });
        if at.clock.lasted(watts > self.watts, above, LOAD_STANDS_IN)
            | at.clock.lasted(watts < self.watts && may_fall, below, falls_in)
            | (watts == self.watts)
        {
            // It falls only as far as has stood for the whole wait. A booking may have come just now.
            let ((watts, flow_watts), further) = (self.highest, self.further);
            *self = Unplanned { watts, flow_watts, booked_watts, ..Unplanned::default() };
            // The wait for the further fall has been running meanwhile, and is looked at straight away.
            if let Some((since, highest)) = further {
                (self.since, self.highest) = ([None, Some(since)], highest);
                at.clock.waited(at.clock.now, ms(1));
            }
        }
    }
}
