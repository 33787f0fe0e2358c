//! What a switch says of load that exceeds its plan.

use larkspur_grid::Key;
use serde::{Deserialize, Serialize};

/// All of it is zero but `idle_watts`, `generated_watts` and the last, unless some load exceeds its plan, a breaker has just restarted
/// or the section has a manual switch with a rating.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LoadNotice {
    /// To its supply: the part of its draw that is booked and not flowing.
    pub idle_watts: u32,
    /// To its supply: the part of the rest that generation beyond it may be giving.
    pub generated_watts: u32,
    /// To its supply. It goes down too, so that a member which has died is found to be silent.
    pub unplanned_watts: u32,
    /// To its supply: the furthest switch that carries most of that, and how much.
    pub heaviest: Option<(Key, u32)>,
    /// To a source's other breakers.
    pub unexplained_watts: u32,
    pub flow: Flow,
    /// To the section that it feeds: a switch at or above it measures load beyond the plan, or may and can't say so.
    pub above_plan: bool,
    /// That word may be kept away by a controller above, even one that may yet be back or be got round.
    pub unheard: bool,
    /// What has been booked there no longer fits some limit above, or may not.
    pub overbooked: bool,
    /// The same, for what is flowing, by this much.
    pub excess_watts: u32,
    /// The switch at or beyond that section which is to open, or to choose a cut beyond itself.
    pub give_up: Option<Key>,
    pub blink: Blink,
    /// From a switch with a share of a rating in the section: how far the section's own load has stood above its plan.
    pub section_excess_watts: Option<u32>,
    /// For the members to keep.
    pub given_up: Option<GivenUpLoad>,
    /// For them to keep too: its setting lets it give up load unasked. None while it has no setting.
    pub is_free_to_give_up: Option<bool>,
}

/// A switch's part in making a cut in the dark. Of several words from below, the greatest goes on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Blink {
    #[default]
    None,
    /// To its supply: a switch at or beyond it has lately asked, and has yet to open.
    CutIsOwed,
    /// To its supply: that switch carries an excess now, with this much planned load.
    Asked { watts: u32 },
    /// To the section that it feeds: a device at or above it has opened for that.
    Made,
}

/// "Is everybody from here to the source awake?"
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Hail {
    pub id: u32,
    /// The allowances of the closes that wait for the answer.
    pub watts: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HailWord {
    pub hail: Option<Hail>,
    /// The id of the receiver's last hail that the sender has answered.
    pub answer: Option<u32>,
}

/// Load that a switch has opened to give up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GivenUpLoad {
    /// It is on the switch's other side.
    pub is_beyond: bool,
    /// What it drew beyond its plan.
    pub watts: u32,
    /// How often running it was given up as soon as it was picked up. Twice shows that the figure is wrong.
    pub prompt_times: u8,
    /// The least that had passed since, when this was first said.
    pub age_s: u16,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Metered {
    /// What the switch brings into the section. It is negative for what it takes out.
    pub inflow_kw: i32,
    /// From the switch that feeds the section: what it has booked for the section's own load, and for losses.
    pub kept_watts: u32,
}

/// What a breaker measures. It is sent as one number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "u64", into = "u64")]
pub struct Flow {
    pub watts: u32,
    /// Its census has stalled, so it has no ledger to compare that with.
    pub is_stalled: bool,
    /// It is more than its ledger shows, even if that has yet to stand.
    pub is_above_plan: bool,
}

impl From<Flow> for u64 {
    fn from(flow: Flow) -> u64 {
        u64::from(flow.is_above_plan) << 33 | u64::from(flow.is_stalled) << 32 | u64::from(flow.watts)
    }
}

impl From<u64> for Flow {
    fn from(word: u64) -> Flow {
        Flow { watts: word as u32, is_stalled: word >> 32 & 1 == 1, is_above_plan: word >> 33 & 1 == 1 }
    }
}

impl LoadNotice {
    pub fn is_overbooked(self) -> bool {
        self.overbooked
    }
}
