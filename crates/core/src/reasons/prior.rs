//! What has to be done before any order can end a hold. A reason that names the hold says that too.

use crate::messages::record::State;
use crate::messages::why::Why;
use crate::situation::Situation;
use larkspur_grid::{EdgeIx, Key, Position, Side, Slice};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct PriorSteps {
    is_handle_down: bool,
    /// For each section of the held switch. These go only with a presumed hold, whose remedy is promised to work.
    is_tagged: [bool; 2],
    is_in_doubt: [bool; 2],
}

impl PriorSteps {
    /// By the held switch's own record. None are known for one in another domain.
    pub fn of(at: &Situation, why: Why) -> PriorSteps {
        let (Why::Held(held) | Why::MayBeHeld(held)) = why else { return PriorSteps::default() };
        let Some(edge) = edge_of(at.slice(), held) else { return PriorSteps::default() };
        let locks = State::locks(Side::A) | State::locks(Side::B);
        let is_locked = at.view.get(edge as EdgeIx).is_some_and(|known| known.detail.state.intersects(locks));
        let is_handle_down = if held == at.name() { at.reading.handle_down } else { is_locked };
        if why == Why::Held(held) {
            return PriorSteps { is_handle_down, ..PriorSteps::default() };
        }
        let layout = at.layout();
        let cells = layout.domain.edges[edge].ends.map(usize::from);
        PriorSteps {
            is_handle_down,
            is_tagged: cells.map(|cell| layout.has_ordered_tag(cell)),
            is_in_doubt: cells.map(|cell| layout.needs_patrol(cell)),
        }
    }

    pub fn sentences(self, why: Why, slice: &Slice) -> String {
        let Some(edge) = why.place().and_then(|held| edge_of(slice, held)) else { return String::new() };
        let (edge, mut sentences) = (&slice.domain.edges[edge], String::new());
        // Its `release` and its `close` would both have to carry that line, which a tie may have no room for.
        if matches!(why, Why::MayBeHeld(_)) && edge.normal == Position::Open {
            sentences += &format!(" If {} can't carry that line, close another switch that can.", edge.id);
        }
        if self.is_handle_down {
            sentences += &format!(" {}'s lockout handle is down, and must be raised first.", edge.id);
        }
        for side in Side::BOTH {
            let section = &slice.domain.cells[usize::from(edge.ends[side])].id;
            if self.is_tagged[side] {
                sentences += &format!(" Before that, each holder must lift its tag on {section}.");
            }
            if self.is_in_doubt[side] {
                sentences += &format!(" Before that, a crew must patrol and report repaired {section}.");
            }
        }
        sentences
    }
}

fn edge_of(slice: &Slice, switch: Key) -> Option<usize> {
    slice.domain.edges.iter().position(|edge| edge.key == switch)
}
