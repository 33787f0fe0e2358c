//! The switching that a feeder on advise only would carry out: in words, and as this switch's own part in it.

use crate::messages::record::Detail;
use crate::messages::why::Why;
use crate::plan::Advice;
use crate::situation::Situation;
use crate::waits::DIAGNOSIS_GAP;
use larkspur_grid::Side;
use larkspur_interlock::Stance;
use larkspur_mesh::{Refusal, Time};

/// An answer has to fit in a datagram.
const MOST_LETTERS: usize = 200;

/// For the section on one side.
#[derive(Clone, Debug, Default, Hash)]
pub struct Advisor {
    /// What follows the reason why the section is dark.
    pub sentences: String,
    has_moves: bool,
    /// The section is live, and is to be given up for an overload once that is approved.
    pub relief: Option<Refusal>,
    /// The view's count of changes when that was written, and the time.
    basis: Option<(u64, Time)>,
}

impl Advisor {
    pub fn moves(&self) -> Option<&str> {
        let relief = self.relief.as_ref().map(|relief| relief.detail.as_str());
        relief.or(self.has_moves.then(|| self.sentences.trim_start()))
    }

    pub fn advise_relief(&mut self, at: &Situation, side: Side, is_advised: bool) {
        self.relief = (is_advised && at.lock.feeds() == Some(side)).then(|| {
            let mut advice = at.refusal(at.layout().why_automation_off(at.slice().own.into()));
            advice.detail = format!(
                "Its supply is overloaded. {} Its controllers would open {}, which cuts it off.",
                advice.detail,
                at.slice().edge().id
            );
            advice
        });
    }

    pub fn step(&mut self, at: &Situation, side: Side, why: Option<Why>) {
        let Some(Why::AdviseOnly(breaker)) = why else { return *self = Advisor::default() };
        let changes = at.view.changes();
        if self.basis.is_some_and(|(last, when)| last == changes || !at.clock.waited(when, DIAGNOSIS_GAP)) {
            return;
        }
        let Advice { opens, closes, mut also_advising, leaves_dark } = at.layout().advise(side);
        // A plan that feeds other sections is listed under those.
        let is_for_others = leaves_dark && !closes.is_empty();
        let list = |verb: &str, edges: Vec<usize>| {
            let ids = edges.iter().map(|&edge| at.slice().domain.edges[edge].id.as_str());
            (!edges.is_empty()).then(|| format!("{verb} {}", listed(ids.collect())))
        };
        let steps: Vec<String> = [list("open", opens), list("close", closes)].into_iter().flatten().collect();
        self.has_moves = !steps.is_empty() && !is_for_others;
        self.sentences = match steps.is_empty() {
            true => " Its controllers have no move to advise.".into(),
            false => format!(" Its controllers would {}.", steps.join(", then ")),
        };
        if leaves_dark && !steps.is_empty() {
            self.sentences.insert_str(0, " The advice leaves this section dark.");
        }
        also_advising.retain(|&other| other != breaker);
        for other in also_advising {
            self.sentences += &format!(" {}", at.refusal(Why::AlsoAdvises(other)).detail);
        }
        self.basis = Some((changes, at.clock.now));
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct OwnClose {
    /// Since when the advice has been to close this switch.
    pub advised_since: Option<Time>,
    /// While it is open beside a dark section: the view's count of changes and its own record when it last looked, and the time.
    basis: Option<((u64, Detail), Time)>,
}

impl OwnClose {
    /// `is_pressing` while an approval is on its way.
    pub fn watch(&mut self, at: &Situation, is_pressing: bool) {
        let dark =
            || Side::BOTH.into_iter().filter(|&side| !at.is_live(side) && at.section(side).bus.is_none());
        if at.stance() != Stance::Open || dark().next().is_none() {
            return *self = OwnClose::default();
        }
        let basis = (at.view.changes(), at.detail);
        let will_do = |(last, when)| last == basis || (!is_pressing && !at.clock.waited(when, DIAGNOSIS_GAP));
        if self.basis.is_some_and(will_do) {
            return;
        }
        let layout = at.layout();
        let is_advised = dark().any(|side| layout.advise(side).closes.contains(&layout.own));
        self.advised_since = is_advised.then(|| self.advised_since.unwrap_or(at.clock.now));
        self.basis = Some((basis, at.clock.now));
    }

    pub fn watches_view(&self) -> bool {
        self.basis.is_some()
    }
}

fn listed(mut ids: Vec<&str>) -> String {
    ids.sort_unstable();
    let fits = |count: usize| ids[..count].iter().map(|id| id.len() + 2).sum::<usize>() <= MOST_LETTERS;
    let shown = (1..=ids.len()).take_while(|&count| fits(count)).count();
    match ids.split_last() {
        _ if shown < ids.len() => format!("{} and {} more", ids[..shown].join(", "), ids.len() - shown),
        Some((last, rest)) if !rest.is_empty() => format!("{} and {last}", rest.join(", ")),
        _ => ids.concat(),
    }
}
