//! The switching that a feeder on advise only would carry out: in words, and as this switch's own part in it.

use crate::capacity::unrelieved::Unrelieved;
use crate::messages::record::Detail;
use crate::messages::why::Why;
use crate::plan::Advice;
use crate::situation::Situation;
use crate::waits::{ADVISE_AFTER, DIAGNOSIS_GAP};
use larkspur_grid::{Reason, Side};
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
    /// The section is live, and its supply has an overload that only an operator can end.
    pub relief: Option<Refusal>,
    /// An approval would end it.
    is_relief_advised: bool,
    /// The view's count of changes when that was written, and the time.
    basis: Option<(u64, Time)>,
}

impl Advisor {
    pub fn moves(&self) -> Option<&str> {
        let relief =
            self.relief.as_ref().filter(|_| self.is_relief_advised).map(|relief| relief.detail.as_str());
        relief.or(self.has_moves.then(|| self.sentences.trim_start()))
    }

    pub fn advise_relief(&mut self, at: &Situation, side: Side, unrelieved: Option<Unrelieved>) {
        self.is_relief_advised = unrelieved == Some(Unrelieved::Advised);
        self.relief =
            unrelieved.filter(|_| at.lock.feeds() == Some(side)).map(|why| tell_of_overload(at, why));
    }

    pub fn step(&mut self, at: &Situation, side: Side, why: Option<Why>) {
        let Some(Why::AdviseOnly(breaker)) = why else { return *self = Advisor::default() };
        if !at.dark_for(side, ADVISE_AFTER) {
            return;
        }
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
        if !is_pressing && !dark().any(|side| at.dark_for(side, ADVISE_AFTER)) {
            return;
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

fn tell_of_overload(at: &Situation, why: Unrelieved) -> Refusal {
    let id = &at.slice().edge().id;
    let (reason, detail) = match why {
        Unrelieved::Advised => {
            let ban = at.refusal(at.layout().why_automation_off(at.slice().own.into()));
            (ban.reason, format!("{} Its controllers would open {id}, which cuts it off.", ban.detail))
        }
        Unrelieved::HeldUp => (
            Reason::NoCapacity,
            format!(
                "A close beyond {id} is overdue. The controllers can't rule out that it lands on a fault as {id} opens, \
                 and no breaker or recloser above can blink. `open {id}` cuts the load off, at that risk."
            ),
        ),
        Unrelieved::LacksSetting => (
            Reason::NoCapacity,
            format!("{id} can't rule out that its feeder only advises. `open {id}` cuts the load off."),
        ),
        Unrelieved::SilentTie(tie) => (
            Reason::Unreachable,
            format!(
                "{} It may be feeding another feeder from here. Have a crew open it, or `open {id}`, which cuts this \
                 section off too.",
                at.refusal(Why::Silent(tie)).detail
            ),
        ),
    };
    Refusal { reason, detail: format!("Its supply is overloaded. {detail}") }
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
