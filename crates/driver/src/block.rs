//! Whether the relay is blocked from reclosing. An answer is not enough: in local mode a relay may answer and do nothing.

use crate::relay::{Look, MOST_SKEW};
use larkspur_mesh::Time;
use larkspur_switchgear::POLL_EVERY;
use std::time::Duration;

/// How often a control that has had no effect is sent again.
pub const RETRY_EVERY: Duration = Duration::from_secs(1);

/// A controller and its neighbours have this long to start.
const RULED_OUT_WITHIN: Duration = Duration::from_secs(5);

/// The block that new latches begin with is mostly lifted at once, and it can cost a relay its shots. So the relay is
/// left as it is for a moment, while the driver is watching and could still block it before any reclose.
#[derive(Clone, Copy, Debug)]
pub struct Respite {
    until: Time,
    /// For two polls and a write, once a trip has shown.
    time_to_block: Duration,
}

impl Respite {
    pub fn new(now: Time, shortest_dead_time: Duration) -> Respite {
        let time_to_block = shortest_dead_time.saturating_sub(MOST_SKEW + POLL_EVERY);
        Respite { until: now + RULED_OUT_WITHIN, time_to_block }
    }

    fn is_ended_by(&self, look: &Look) -> bool {
        let sample = look.polled.sample;
        let is_too_slow = 3 * (look.ended - look.began) >= self.time_to_block;
        sample.fault_current || sample.reclosing || is_too_slow || look.ended >= self.until
    }
}

#[derive(Clone, Debug, Default)]
pub struct Block {
    respite: Option<Respite>,
    /// What was last sent, and when it was answered.
    sent: Option<(bool, Time)>,
    /// The relay took it, and has been in remote mode ever since.
    is_taken: bool,
    is_confirmed: bool,
    /// The control has been seen to hold a value that is written to it, so it is no mere pulse, and any but the one that
    /// blocks means a lost block.
    pub reads_back: bool,
    /// A block has been in force, and nothing has shown it to be gone.
    was_in_force: bool,
}

impl Block {
    pub fn new(respite: Option<Respite>, reads_back: bool) -> Block {
        Block { respite, reads_back, ..Block::default() }
    }

    /// An earlier connection confirmed it, and it has just been read back.
    pub fn resumed(look: &Look) -> Block {
        Block {
            sent: Some((true, look.began)),
            is_confirmed: true,
            reads_back: look.polled.reclosing_blocked.is_none(),
            was_in_force: true,
            ..Block::default()
        }
    }

    /// Whether a block that is only a precaution need not be sent yet.
    pub fn may_wait(&self) -> bool {
        self.respite.is_some()
    }

    pub fn is_due(&self, blocked: bool, now: Time) -> bool {
        let is_in_doubt = !self.is_taken && !self.is_confirmed;
        self.sent.is_none_or(|(sent, at)| sent != blocked || (is_in_doubt && now >= at + RETRY_EVERY))
    }

    pub fn note_sent(&mut self, blocked: bool, is_taken: bool, now: Time) {
        (self.respite, self.sent) = (None, Some((blocked, now)));
        (self.is_taken, self.is_confirmed) = (is_taken, false);
    }

    pub fn observe(&mut self, look: &Look) {
        self.respite.take_if(|respite| respite.is_ended_by(look));
        let Some((blocked, at)) = self.sent else { return };
        let has_shown = look.began >= at + MOST_SKEW;
        let is_contradicted = has_shown && look.polled.reclosing_blocked == Some(!blocked);
        if look.polled.sample.local || is_contradicted {
            self.is_taken = false;
        }
        // A relay may turn down a control that would change nothing.
        let reads_as_sent = look.polled.reclosing_blocked == Some(blocked) && !look.polled.sample.local;
        let is_borne_out = has_shown && (self.is_taken || reads_as_sent);
        self.is_confirmed = (self.is_confirmed && !is_contradicted) || is_borne_out;
        if self.is_confirmed {
            self.was_in_force = blocked;
        }
    }

    /// Call it only while the block is in force, or lingers.
    pub fn note_read_back(&mut self, holds_the_block: bool) {
        if self.reads_back && !holds_the_block {
            (self.is_taken, self.is_confirmed, self.was_in_force) = (false, false, false);
        }
        self.reads_back |= holds_the_block;
    }

    /// The relay has taken it, and its points have not had time to bear that out.
    pub fn awaits_showing(&self) -> bool {
        self.is_taken && !self.is_confirmed
    }

    /// The relay has not taken the control that ends its block.
    pub fn lingers(&self) -> bool {
        self.was_in_force && !self.is_taken && self.sent.is_some_and(|(blocked, _)| !blocked)
    }

    pub fn is_in_force(&self) -> bool {
        self.is_confirmed && self.sent.is_some_and(|(blocked, _)| blocked)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::relay::Polled;
    use crate::sample::Sample;

    fn look(ms: u64, local: bool, reclosing_blocked: Option<bool>) -> Look {
        let polled =
            Polled { sample: Sample { local, ..Sample::default() }, reclosing_blocked, ..Polled::default() };
        Look { polled, began: Time(ms * 1000), ended: Time(ms * 1000) }
    }

    #[test]
    fn a_precaution_waits_only_briefly_and_while_it_could_still_stop_a_reclose() {
        let quiet = look(1000, false, None);
        let showing = |sample| Look { polled: Polled { sample, ..quiet.polled }, ..quiet };
        for (dead_ms, look, may_wait) in [
            (300, quiet, true),
            (120, quiet, false),
            (300, look(5000, false, None), false),
            (300, Look { began: Time(940_000), ..quiet }, false),
            (300, showing(Sample { fault_current: true, ..Sample::default() }), false),
            (300, showing(Sample { reclosing: true, ..Sample::default() }), false),
        ] {
            let mut block = Block::new(Some(Respite::new(Time(0), Duration::from_millis(dead_ms))), false);
            block.observe(&look);
            block.observe(&quiet);
            assert_eq!((block.may_wait(), block.is_in_force()), (may_wait, false), "{dead_ms} {look:?}");
        }
    }

    #[test]
    fn a_block_that_the_relay_loses_is_sent_again_and_a_pulsed_one_is_not() {
        for (read_back, is_lost) in [([true, true], false), ([true, false], true), ([false, false], false)] {
            let mut block = Block::default();
            block.note_sent(true, true, Time(0));
            block.observe(&look(110, false, None));
            read_back.into_iter().for_each(|holds| block.note_read_back(holds));
            assert_eq!((block.is_in_force(), block.is_due(true, Time(2_000_000))), (!is_lost, is_lost));
        }
    }

    #[test]
    fn a_block_counts_only_in_remote_mode_and_if_it_reads_back_or_was_taken() {
        for (is_taken, local, read_back, counts) in [
            (true, false, None, true),
            (true, false, Some(true), true),
            (true, false, Some(false), false),
            (true, true, None, false),
            (false, false, None, false),
            (false, false, Some(true), true),
        ] {
            let mut block = Block::default();
            block.note_sent(true, is_taken, Time(0));
            block.observe(&look(90, local, None));
            assert!(!block.is_in_force(), "local mode may have yet to show");
            block.observe(&look(110, false, read_back));
            assert_eq!(block.is_in_force(), counts);
            assert!(!block.is_due(true, Time(999_000)), "the relay is not flooded");
            assert_eq!(block.is_due(true, Time(1_000_000)), !counts);
        }
    }
}
