//! Load that a switch has opened to give up. Nobody can measure it while it is dark, so the members of both its sections
//! keep a copy of the figure, and hand that back after a restart. No close is made without word from them.

use crate::capacity::waits::{GIVEN_UP_FOR, GIVEN_UP_TWICE_FOR, LOAD_STANDS_IN, PICKED_UP_FOR};
use crate::messages::load::GivenUpLoad;
use crate::situation::Situation;
use larkspur_grid::Side;
use larkspur_interlock::Stance;
use larkspur_mesh::Time;
use std::time::Duration;

/// The word, and when this controller made or heard it.
#[derive(Clone, Copy, Debug, Hash)]
pub struct Dated {
    pub load: GivenUpLoad,
    pub at: Time,
}

impl Dated {
    fn is_older_than(&self, at: &Situation, age: Duration) -> bool {
        at.clock.waited(self.at, age.saturating_sub(Duration::from_secs(self.load.age_s.into())))
    }

    fn as_of(&self, now: Time) -> GivenUpLoad {
        let since_s = (now - self.at).as_secs().try_into().unwrap_or(u16::MAX);
        GivenUpLoad { age_s: self.load.age_s.saturating_add(since_s), ..self.load }
    }
}

/// This switch's own.
#[derive(Clone, Copy, Debug, Hash)]
pub struct GivenUp {
    pub word: Dated,
    fed: Side,
    /// Since when it has been live, and either within its plan or carried by this switch.
    back_since: Option<Time>,
    /// This switch was the cut, so `prompt_times` has counted that overload.
    pub is_counted: bool,
}

impl GivenUp {
    pub fn new(at: &Situation, fed: Side, watts: u32, prompt_times: u8) -> Self {
        let load = GivenUpLoad { is_beyond: false, watts, prompt_times, age_s: 0 };
        GivenUp { word: Dated { load, at: at.clock.now }, fed, back_since: None, is_counted: true }
    }

    /// For load that another switch is to cut off, and that this one may have to pick up.
    pub fn in_case(at: &Situation, fed: Side, watts: u32, last: Option<Self>) -> Self {
        let is_counted = last.is_some_and(|last| last.is_counted && last.is_of_this_spell(at));
        let prompt_times = last.map_or(0, |last| last.word.load.prompt_times);
        GivenUp { is_counted, ..GivenUp::new(at, fed, watts, prompt_times) }
    }

    /// It was noted since that side's voltage last changed.
    pub fn is_of_this_spell(&self, at: &Situation) -> bool {
        self.word.at >= at.peers[self.fed].changed_at
    }

    /// The newest that a member has kept from an earlier life.
    pub fn recall(at: &Situation) -> Option<Self> {
        let kept = |side| at.others(side).filter_map(move |(.., peer)| Some((side, peer.brief.given_up?)));
        let (side, load) = Side::BOTH.into_iter().flat_map(kept).min_by_key(|(_, load)| load.age_s)?;
        let fed = if load.is_beyond { side.other() } else { side };
        Some(GivenUp { word: Dated { load, at: at.clock.now }, fed, back_since: None, is_counted: true })
    }

    pub fn to_tell(self, side: Side) -> GivenUpLoad {
        GivenUpLoad { is_beyond: side != self.fed, ..self.word.load }
    }

    /// That it fits on another supply doesn't show that it has fallen.
    pub fn is_out_of_date(&mut self, at: &Situation) -> bool {
        let is_above_plan = at.notices(self.fed).any(|notice| notice.load.above_plan);
        let is_back = at.is_live(self.fed) && (at.lock.feeds() == Some(self.fed) || !is_above_plan);
        at.clock.lasted(is_back, &mut self.back_since, PICKED_UP_FOR)
            || self.word.is_older_than(at, GIVEN_UP_FOR)
    }

    /// As this switch picks it up again. It need not stand before it is told, since a rival would take its room meanwhile.
    /// `measured_watts` is what flows beyond the plan now, which a relay may show later than the voltage.
    pub fn returning_watts(&self, at: &Situation, measured_watts: u32) -> u32 {
        let is_fed = at.lock.feeds() == Some(self.fed) && at.stance() != Stance::Open;
        if !is_fed || !at.is_live(self.fed.other()) {
            0
        } else if at.is_live(self.fed) && at.clock.waited(at.peers[self.fed].changed_at, LOAD_STANDS_IN) {
            self.word.load.watts.min(measured_watts)
        } else {
            self.word.load.watts
        }
    }

    pub fn kept_back_watts(&self, at: &Situation) -> u32 {
        if at.is_live(self.fed) {
            0
        } else if self.word.load.prompt_times >= 2 && !self.word.is_older_than(at, GIVEN_UP_TWICE_FOR) {
            u32::MAX
        } else {
            self.word.load.watts
        }
    }
}

/// The members' words, by side and place.
#[derive(Clone, Debug, Hash)]
pub struct Copies {
    loads: [Vec<Option<Kept>>; 2],
    was_free: [Vec<bool>; 2],
}

#[derive(Clone, Copy, Debug, Hash)]
struct Kept {
    word: Dated,
    /// The member's last life to be heard, and what is handed back to it if the word is an earlier one's.
    life: Option<u64>,
    handed_back: Option<GivenUpLoad>,
}

impl Copies {
    pub fn new(members: [usize; 2]) -> Self {
        let loads = members.map(|count| vec![None; count]);
        Copies { loads, was_free: members.map(|count| vec![false; count]) }
    }

    /// Returns whether the member has lost a setting that let it give up load unasked.
    pub fn follow_setting(&mut self, at: &Situation, side: Side, member: usize) -> bool {
        let (kept, said) =
            (&mut self.was_free[side][member], at.peers[side].all[member].notice.load.is_free_to_give_up);
        *kept = said.unwrap_or(*kept);
        *kept && said.is_none()
    }

    /// Follows one member's word, and returns what to hand back to it.
    pub fn follow(&mut self, at: &Situation, side: Side, member: usize) -> Option<GivenUpLoad> {
        let (copy, life) = (&mut self.loads[side][member], at.section(side).members[member].incarnation);
        if let Some(load) = at.peers[side].all[member].notice.load.given_up {
            let known = copy.filter(|kept| kept.word.load == load).map(|kept| kept.word);
            let word = known.unwrap_or(Dated { load, at: at.clock.now });
            *copy = Some(Kept { word, life, handed_back: None });
            return None;
        }
        if let Some(kept) = copy.as_mut().filter(|kept| kept.life != life) {
            (kept.life, kept.handed_back) = (life, Some(kept.word.as_of(at.clock.now)));
        }
        copy.take_if(|kept| kept.handed_back.is_none() || kept.word.is_older_than(at, GIVEN_UP_FOR));
        copy.as_ref()?.handed_back
    }
}
