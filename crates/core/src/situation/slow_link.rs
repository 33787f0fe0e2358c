//! A link that answers, but so slowly that the newest word from it may have stopped being true.

use crate::situation::waits::{BURST, LATE_AFTER, LATE_FOR};
use larkspur_interlock::Clock;
use larkspur_mesh::Time;
use std::time::Duration;

#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct SlowLink {
    /// The longest that a datagram which has just come can have been on its way.
    new_delay: Option<Duration>,
    /// When the last datagram came, if that was late, and lately.
    late_at: Option<Time>,
    is_slow: bool,
}

impl SlowLink {
    pub fn hear(&mut self, delay: Duration) {
        self.new_delay = Some(delay);
    }

    /// A controller that has been frozen finds one burst of late datagrams too, but no silence before it.
    pub fn watch(&mut self, was_silent: bool, clock: &Clock) {
        if let Some(delay) = self.new_delay.take() {
            self.is_slow |= was_silent || self.late_at.is_some_and(|at| clock.now - at > BURST);
            self.late_at = (delay > LATE_AFTER).then_some(clock.now);
        }
        self.late_at.take_if(|at| clock.waited(*at, LATE_FOR));
        self.is_slow &= self.late_at.is_some();
    }

    pub fn is_slow(&self) -> bool {
        self.is_slow
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::waits::ms;

    /// Each datagram is when it came, and how late.
    fn is_slow_at(at_ms: u64, datagrams: &[(u64, u64)]) -> bool {
        let mut link = SlowLink::default();
        for &(came_ms, delay_ms) in datagrams {
            link.hear(ms(delay_ms));
            link.watch(false, &Clock::new(Time(0) + ms(came_ms)));
        }
        link.watch(false, &Clock::new(Time(0) + ms(at_ms)));
        link.is_slow()
    }

    #[test]
    fn the_datagrams_that_waited_out_a_freeze_show_no_slow_link() {
        assert!(!is_slow_at(5100, &[(5000, 4000), (5001, 3000)]));
    }

    #[test]
    fn a_link_is_slow_from_its_second_late_datagram_until_one_is_prompt_or_none_has_come_for_a_while() {
        let late = [(5000, 3000), (6000, 3000)];
        assert!(is_slow_at(9000, &late));
        assert!(!is_slow_at(10_100, &late));
        assert!(!is_slow_at(7000, &[late[0], late[1], (6500, 40)]));
    }
}
