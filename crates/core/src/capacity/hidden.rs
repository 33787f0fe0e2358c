//! Load above its plan that a silent member's booking may have hidden.
//!
//! That booking may have stopped flowing, and then the measure falls though the load has not. No harm comes of it while
//! the booking stands, since that takes up as much room. But the member gives it up or uses it as soon as it is back,
//! and closes can follow one another before the load has stood again. So the old figure counts until it could have.

use crate::capacity::lately::Lately;
use crate::capacity::unexplained::grant_shows_in;
use crate::situation::Situation;

#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct Hidden {
    /// The most that has stood lately. A silence may be found only after the fall that it caused.
    most_watts: u32,
    stood: Lately,
    silence: Lately,
}

impl Hidden {
    /// Returns what to count, now that the member is back. `stood_watts` is the measure as it has stood.
    pub fn follow(&mut self, at: &Situation, stood_watts: u32, has_unheard_booking: bool) -> u32 {
        self.most_watts = self.most_watts.max(stood_watts);
        if self.most_watts == 0 {
            return 0;
        }
        self.stood.follow(stood_watts == self.most_watts, grant_shows_in(at), at.clock);
        self.silence.follow(has_unheard_booking, grant_shows_in(at), at.clock);
        if !self.stood.was_so() && !self.silence.was_so() {
            (self.most_watts, self.stood) = (stood_watts, Lately::Now);
        }
        if self.silence.was_so() && !has_unheard_booking { self.most_watts } else { 0 }
    }
}
