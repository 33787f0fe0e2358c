//! A member that comes back with new latches has lost its tag, and nobody lifted it. The others hang it again.

use super::mode;
use crate::situation::{Situation, Wishes};
use larkspur_grid::Side;
use larkspur_interlock::{Blocks, Request, has_ordered_tag};

#[derive(Clone, Debug, Default, Hash)]
pub struct Heir {
    /// For each side, the members that had a tag when last heard, and in which incarnation.
    taggers: [Vec<(usize, Option<u64>)>; 2],
    /// None before the first reading.
    began_new: Option<bool>,
}

impl Heir {
    /// This incarnation found its own latches new.
    pub fn began_new(&self) -> bool {
        self.began_new == Some(true)
    }

    pub fn step(&mut self, at: &Situation, wishes: &mut Wishes) {
        self.began_new.get_or_insert(mode::own(at).is_none());
        for side in Side::BOTH {
            let (taggers, mut is_orphaned) = (&mut self.taggers[side], false);
            for (ix, member, peer) in at.others(side) {
                let had_tag_in = taggers.iter().find(|(tagger, _)| *tagger == ix).map(|&(_, life)| life);
                let has_tag = member.status.stake.blocks.contains(Blocks::HOT_LINE);
                let has_lost_it = !has_tag
                    && peer.notice.began_new
                    && had_tag_in.is_some_and(|life| life != member.incarnation);
                if has_lost_it && !has_ordered_tag(at.reading.sides[side]) {
                    is_orphaned = true;
                } else {
                    taggers.retain(|(tagger, _)| *tagger != ix);
                    taggers.extend(has_tag.then_some((ix, member.incarnation)));
                }
            }
            if is_orphaned && !at.is_busy() {
                wishes.request(Request::HotLine(side, true));
            }
        }
    }
}
