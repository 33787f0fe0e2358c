//! When a hold ends, its switch calls the roll of the line that it darkened: "Has no part of you been fed?"
//!
//! Word of an operator's close can be cut off, so its absence shows nothing. The switch goes on barring the line until the
//! answer has come from all of it that another supply could have reached. So does each switch that stands open
//! inside the line, once it has its leave, since an operator may close the held switch with no roll call.
//! If the line above it is live again by then, it also calls round through that, to the other branches. No other answer is
//! needed if the switches up to a source all saw that source's loss darken the line.
//!
//! A call can also go up the line, to date the holds that darkened it. `super::dates` has its answers.

use larkspur_grid::{CellKind, Key, Side, Slice};
use serde::{Deserialize, Serialize};

/// A member takes part in no more calls than this at once, which keeps its status short. The others wait.
pub const MOST_CALLS: usize = 8;

/// What a member says of roll calls in one section.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RollCall {
    /// Its own call, and those that it passes on from its other side.
    pub calls: Vec<Call>,
    /// The calls to which it answers that nothing has been fed, here or beyond it.
    pub answered: Vec<u32>,
    /// The calls round the line that it settles, whatever the others would answer.
    pub settled: Vec<(u32, Finding)>,
    /// A silent controller beyond it, for which a call is waiting.
    pub awaited: Option<Key>,
    /// It stands open, and no held line runs on through it. A call needs no answer from it.
    pub ends_line: bool,
    pub part_fed: PartFed,
}

/// The newest outage of which an open switch knows that part was fed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum PartFed {
    #[default]
    Never,
    /// So a call round the line needs its answer, even if it ends the line.
    LastOutage,
    Once,
}

/// Of a section's last outage, unless it says otherwise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Finding {
    PartWasFed,
    /// So no hold darkened it.
    FellWithSource,
    /// In any outage. That settles the call only if its line has gone dark again since the hold.
    PartWasOnceFed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Call {
    pub id: u32,
    /// The switches that it has crossed. In a ring, only the caller with the fewest calls a section.
    pub hops: u8,
    pub way: Way,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Way {
    Down,
    Up,
    /// Both ways, through all the line that went dark together.
    Round,
}

/// The ids of the calls that a switch makes before it stops barring one side.
#[derive(Clone, Copy, Debug, Hash)]
pub struct OwnCalls {
    pub down: u32,
    /// It starts on the other side.
    pub round: Option<u32>,
}

/// The last calls that a switch has passed on to one side, each with the fewest hops that it has had.
#[derive(Clone, Debug, Default, Hash)]
pub struct PassedOn(Vec<Call>);

impl PassedOn {
    /// A call that comes with more hops than before has gone round a ring, and could go round for ever after its end.
    pub fn admit(&mut self, call: Call) -> bool {
        if let Some(earlier) = self.0.iter_mut().find(|earlier| earlier.id == call.id) {
            earlier.hops = earlier.hops.min(call.hops);
            return call == *earlier;
        }
        self.0.insert(0, call);
        self.0.truncate(2 * MOST_CALLS);
        true
    }
}

/// The members of the section on this side that lead to no source, except through that section. Nothing beyond them can be
/// fed while it is dark.
pub fn dead_ends(slice: &Slice, side: Side) -> Vec<Key> {
    let (domain, section) = (&slice.domain, slice.edge().ends[side]);
    let ends_of = |edge| domain.edges[usize::from(edge)].ends;
    let leads_to_source = |member| {
        let (mut is_seen, mut ahead) = (vec![false; domain.cells.len()], Vec::from(ends_of(member)));
        is_seen[usize::from(section)] = true;
        while let Some(next) = ahead.pop().map(usize::from) {
            if std::mem::replace(&mut is_seen[next], true) {
                continue;
            }
            let cell = &domain.cells[next];
            if !matches!(cell.kind, CellKind::Section { .. }) {
                return true;
            }
            ahead.extend(cell.members.iter().copied().flat_map(ends_of));
        }
        false
    };
    let members = domain.cells[usize::from(section)].members.iter().copied();
    members.filter(|&member| !leads_to_source(member)).map(|it| domain.edges[usize::from(it)].key).collect()
}
