//! What the view shows to be in the way of a dark section. A search is costly, so each is kept for a while.

use crate::messages::presumption::Counted;
use crate::messages::record::{Beyond, Detail};
use crate::messages::why::{Id, Why};
use crate::plan::Clear;
use crate::reasons::waits::{DIAGNOSE_AFTER, LOOK_BEYOND_AFTER};
use crate::situation::{Condition, Situation};
use crate::waits::{ADVISE_AFTER, DIAGNOSIS_GAP};
use larkspur_grid::Side;
use larkspur_mesh::{Automation, Time};

#[derive(Clone, Copy, Debug, Hash)]
pub struct Search {
    /// With the ties that word of it has crossed.
    pub found: Option<(Why, u8)>,
    /// As a tie: what this side has to offer the other.
    pub beyond: Option<Beyond>,
    pub shortage: Shortage,
    at: Time,
    basis: Basis,
}

/// What goes with the sentence of a shortfall.
#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct Shortage {
    counted: Counted,
    pub breaker_to_normalize: Option<Id>,
}

impl Shortage {
    pub fn sentences(&self) -> String {
        let way_home = self.breaker_to_normalize.map(|breaker| {
            format!(" Its own feeder is sound, but another supply still feeds part of it, so try `normalize {breaker}`.")
        });
        self.counted.sentences() + &way_home.unwrap_or_default()
    }
}

/// All that a search depends on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Basis {
    view_changes: u64,
    own: Detail,
    clear: Clear,
    may_advise: bool,
}

impl Basis {
    fn of(at: &Situation, clear: Clear) -> Basis {
        // The wait is timed only where there is advice, so that no other outage is woken for it.
        let may_advise = at.mode() != Automation::AdviseOnly
            || Side::BOTH.into_iter().any(|side| at.dark_for(side, ADVISE_AFTER));
        Basis { view_changes: at.view.changes(), own: at.detail, clear, may_advise }
    }
}

impl Search {
    /// None while nobody needs one. With [`Clear::Offered`], a route that only may be clear doesn't hide the next best.
    pub fn renew(
        last: Option<Search>,
        at: &Situation,
        side: Side,
        is_healthy: bool,
        clear: Clear,
    ) -> Option<Search> {
        let for_itself = is_healthy && at.dark_for(side, DIAGNOSE_AFTER);
        let for_others = at.is_tie()
            && at.condition(side.other()) != Condition::Faulted
            && at.dark_for(side.other(), LOOK_BEYOND_AFTER);
        if !for_itself && !for_others {
            return None;
        }
        let basis = Basis::of(at, clear);
        let will_do = |last: &Search| {
            (last.found.is_some(), last.beyond.is_some()) == (for_itself, for_others)
                && (last.basis == basis || !at.clock.waited(last.at, DIAGNOSIS_GAP))
        };
        if let Some(last) = last.filter(will_do) {
            return Some(last);
        }
        let layout = at.layout();
        let beyond = for_others.then(|| layout.look_beyond(side, at.is_live(side)));
        let best =
            for_itself.then(|| layout.diagnose(side, Clear::Any)).map(|found| match basis.may_advise {
                true => layout.past_approval(side, Clear::Any, found),
                false => found,
            });
        let next_best =
            best.filter(|&(why, _)| why == Why::Working && clear == Clear::Offered).and_then(|_| {
                let offered = Some(layout.diagnose(side, Clear::Offered));
                offered.filter(|(why, _)| why.is_of_one_route()).or_else(|| {
                    Some((layout.awaited_opening(side).or_else(|| layout.bar_within_island(side))?, 0))
                })
            });
        let found = next_best.or(best);
        // A route looks clear during each new try, and the last shortfall is still told meanwhile.
        let shortage = match found {
            Some((why, _)) if why.is_lack_of_room() => Shortage {
                counted: layout.counted(),
                breaker_to_normalize: layout
                    .breaker_to_normalize(side)
                    .and_then(|key| Id::in_slice(at.slice(), key)),
            },
            _ => last.map_or_else(Shortage::default, |last| last.shortage),
        };
        Some(Search { found, beyond, shortage, at: at.clock.now, basis })
    }

    pub fn is_out_of_date(&self, at: &Situation) -> bool {
        self.basis != Basis::of(at, self.basis.clear)
    }
}

impl Situation<'_> {
    /// Between two feeders, neither of whose domains holds the other.
    pub(super) fn is_tie(&self) -> bool {
        self.slice().edge().feeders.len() > 1
    }
}
