//! A stop that blocks reclosing. Each switch of the feeder latches it with the setting, and its switchgear then blocks.
//!
//! One word from above sets the block. It ends only once every feeder of the switch has given a word without it.

use super::normal_feeder;
use crate::messages::automation::Remembered;
use crate::messages::signal::WaveKind;
use crate::messages::why::Why;
use crate::situation::Situation;
use larkspur_grid::Side;
use larkspur_mesh::{Automation, Stop};

/// For each side, whether the last word from there had a block.
#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct LastBlocks([Option<bool>; 2]);

impl LastBlocks {
    pub fn listen(&mut self, at: &Situation) {
        for side in Side::BOTH {
            self.0[side] = block_from(at, side).or(self.0[side]);
        }
    }

    /// By a tie, of its feeder on this side.
    pub fn remembered(self, at: &Situation, side: Side) -> Option<Stop> {
        block_if(self.0[side].unwrap_or(at.reading.automation.blocks_reclosing()))
    }
}

fn block_if(blocks: bool) -> Option<Stop> {
    blocks.then_some(Stop::Reclosing)
}

/// An order counts at once if it asks for a block, or turns the feeder on. No other speaks of one.
fn block_from(at: &Situation, side: Side) -> Option<bool> {
    let notice = &at.peers[side].all[normal_feeder(at, side)?].notice;
    match notice.wave.map(|wave| wave.kind) {
        Some(WaveKind::Automation(ordered)) if ordered.blocks_reclosing() => Some(true),
        Some(WaveKind::Automation(Automation::On)) => Some(false),
        _ => notice.automation.map(Automation::blocks_reclosing),
    }
}

pub fn with_own_block(at: &Situation, setting: Automation) -> Automation {
    setting.under(block_if(at.reading.automation.blocks_reclosing()))
}

/// What is to lie over this switch's setting.
pub fn stop_due(at: &Situation, LastBlocks(heard): LastBlocks) -> Option<Stop> {
    let latched = at.reading.automation;
    if at.heads_feeder() {
        return latched.stop().or(block_if(latched == Automation::Unset && is_remembered_below(at)));
    }
    let fed_sides = || Side::BOTH.into_iter().filter(|&side| normal_feeder(at, side).is_some());
    let remembers = latched.blocks_reclosing() || (at.reading.mode_is_recalled && is_remembered_below(at));
    block_if(fed_sides().any(|side| heard[side].unwrap_or(remembers)))
}

/// A tie's may be its other feeder's, which a breaker would take for a stop of its own.
fn is_remembered_below(at: &Situation) -> bool {
    let mut below = at.lock.site().normal_feed().into_iter().flat_map(|fed| at.others(fed));
    below.any(|(.., peer)| match peer.notice.remembered {
        Some(Remembered::OnFeeder(setting)) => setting.blocks_reclosing(),
        Some(Remembered::ByTie(setting)) => setting.blocks_reclosing() && !at.heads_feeder(),
        _ => false,
    })
}

/// Whether this switch has done its part of an order with this setting. A block counts once the relay has confirmed it.
pub fn confirms(at: &Situation, ordered: Automation, last_words: super::LastWords) -> Result<bool, Why> {
    let latched = at.reading.automation;
    match ordered.blocks_reclosing() {
        true if at.reading.reclose_unblocked => Err(Why::Unblocked(at.name())),
        true => Ok(latched.blocks_reclosing() && !at.reading.reclosing),
        false => Ok(!latched.blocks_reclosing() || stop_due(at, last_words.1).is_some()),
    }
}
