//! What is really in the way of a section or an order, and whether a refusal says so.

use super::HEARING_MS;
use super::holds::may_leave_in_doubt;
use crate::world::World;
use crate::world::history::{STILL, State};
use larkspur_grid::Reason;

/// A sentence rounds its kW.
const STATED_KW: f64 = 1.0;

#[derive(Clone, Default)]
pub struct Grounds {
    reasons: Vec<Reason>,
    /// The holds, tags and automation off.
    bars: Vec<State>,
    /// The open switches that may be unable to tell who darkened their line. That is in nothing's way, and excuses nothing.
    doubts: Vec<usize>,
    /// The silent controllers for which a restart has booked a worst case. That excuses nothing either.
    pub worst_cases: Vec<usize>,
    /// Restarts have lost the evidence of why a section went dark.
    pub evidence_lost: bool,
    /// The least and the most that may be given as the shortfall.
    short_kw: Option<[f64; 2]>,
}

/// The words for each kind of bar, of which the first is how a violation names it.
const KINDS: [&[&str]; 3] =
    [&["hold", "holds", "held", "handle"], &["tag", "tags", "tagged"], &["automation", "advise"]];

/// A bar's place in [`KINDS`], and the ids by which a refusal may say where to lift it.
fn kind_and_places<'w>(world: &World<'w>, bar: State) -> (usize, Vec<&'w str>) {
    match bar {
        State::Held(switch) => (0, vec![world.switch_id(switch)]),
        State::LeftToOperator(section) => {
            (0, switches_before(world, section).map(|switch| world.switch_id(switch)).collect())
        }
        State::Tagged(section) => {
            let switches = world.boundary(section).map(|switch| world.switch_id(switch));
            (1, [world.section_id(section)].into_iter().chain(switches).collect())
        }
        State::RelayTag(switch) => (1, vec![world.switch_id(switch)]),
        State::AutomationOff(feeder) => (2, vec![world.switch_id(world.grid.feeders()[feeder].breaker)]),
        State::Unfit(switch) => (2, vec![world.switch_id(switch)]),
        _ => unreachable!("only these are bars"),
    }
}

/// The switches that an operator could close towards a section that is left to one: those that have stood open round
/// the rest of that outage.
fn switches_before(world: &World, section: usize) -> impl Iterator<Item = usize> {
    let left_since = world.history.spans(State::LeftToOperator(section)).last().map_or(STILL, |span| span[0]);
    let is_left = |side: usize| world.history.until(State::LeftToOperator(side)) > left_since;
    let is_inside =
        |switch: usize| world.grid.ends(switch).into_iter().all(|end| end.section().is_some_and(is_left));
    let rest = world.circuit.island_in(section, usize::MAX, is_inside).sections;
    let was_open =
        move |&switch: &usize| !world.circuit.closed[switch] || world.circuit.moved_at[switch] > left_since;
    rest.into_iter().flat_map(|(section, _)| world.boundary(section)).filter(was_open)
}

/// Whether the text has the word, and not only as part of a longer one.
pub fn has_word(text: &str, word: &str) -> bool {
    let is_inside = |next: Option<char>| next.is_some_and(char::is_alphanumeric);
    text.match_indices(word).any(|(at, _)| {
        !is_inside(text[..at].chars().next_back()) && !is_inside(text[at + word.len()..].chars().next())
    })
}

pub fn names_any(world: &World, text: &str, switches: &[usize]) -> bool {
    switches.iter().any(|&switch| has_word(text, world.switch_id(switch)))
}

/// A refusal's first cause, and any second one with its own reason.
pub fn causes(reason: Reason, detail: &str) -> impl Iterator<Item = (Reason, &str)> {
    let (first, rest) = detail.split_once(" Also in the way (").unwrap_or((detail, ""));
    let second = rest
        .split_once("): ")
        .and_then(|(reason, detail)| Some((serde_json::from_value(reason.into()).ok()?, detail)));
    [(reason, first)].into_iter().chain(second)
}

pub fn is_presumed(cause: &str) -> bool {
    cause.contains("The controllers can't rule out")
}

/// A tag that must be lifted before a remedy need not be on the section's own way, but it must hang.
fn untagged_section_in<'d>(world: &World, prior_steps: &'d str) -> Option<&'d str> {
    let hangs = |section| {
        let latches = world.boundary(section).map(|switch| State::HotLineLatch(switch, section));
        // A latch that goes with a replaced store lifts nothing.
        let is_being_set_again = |switch: usize| {
            let lost = world.history.spans(State::StoreLost(switch)).last();
            lost.is_some_and(|&[from, until]| {
                world.history.until(State::HotLineLatch(switch, section)) == from
                    && until > world.now - HEARING_MS
            })
        };
        world.history.obstacle(latches).until > world.now - HEARING_MS
            || world.boundary(section).any(is_being_set_again)
    };
    let named = prior_steps.split("lift its tag on ").skip(1);
    let mut ids = named.filter_map(|rest| rest.split(". ").next()).map(|id| id.trim_end_matches('.'));
    ids.find(|id| !world.grid.section_index(id).is_some_and(hangs))
}

/// The N of "N kW short".
fn stated_shortfall_kw(detail: &str) -> Option<f64> {
    let (before, _) = detail.split_once(" kW short")?;
    before.rsplit(' ').next()?.replace(',', "").parse().ok()
}

impl Grounds {
    pub fn has(&self, reason: Reason) -> bool {
        self.reasons.contains(&reason)
    }

    pub fn is_empty(&self) -> bool {
        self.reasons.is_empty() && !self.evidence_lost
    }

    pub fn add_if(&mut self, is_true: bool, reason: Reason) {
        if is_true && !self.has(reason) {
            self.reasons.push(reason);
        }
    }

    /// Adds those of the states that have stood after `since`.
    pub fn add_bars(&mut self, world: &World, states: impl IntoIterator<Item = State>, since: f64) {
        for state in states.into_iter().filter(|&state| world.history.until(state) > since) {
            let (above, bar): (_, fn(usize) -> State) = match state {
                State::BehindHold(section) => (world.holds_above.get(&section), State::Held),
                State::BelowRelayTag(section) => (world.relay_tags_above.get(&section), State::RelayTag),
                _ => {
                    self.add_bar(state);
                    continue;
                }
            };
            self.add_bars(world, above.into_iter().flatten().copied().map(bar).collect::<Vec<_>>(), since);
        }
    }

    pub fn add_bar(&mut self, bar: State) {
        self.add_if(true, Reason::HeldOpen);
        if !self.bars.contains(&bar) {
            self.bars.push(bar);
        }
    }

    pub fn add_doubts(&mut self, world: &World, section: usize, since: f64) {
        self.doubts.extend(may_leave_in_doubt(world, section, since));
    }

    pub fn add_shortfall(&mut self, [least, most]: [f64; 2]) {
        self.add_if(true, Reason::NoCapacity);
        self.short_kw = Some(self.short_kw.map_or([least, most], |[a, b]| [a.min(least), b.max(most)]));
    }

    pub fn merge(&mut self, other: &Grounds) {
        other.reasons.iter().for_each(|&reason| self.add_if(true, reason));
        other.bars.iter().for_each(|&bar| self.add_bar(bar));
        other.short_kw.into_iter().for_each(|range| self.add_shortfall(range));
        self.evidence_lost |= other.evidence_lost;
    }

    /// What is wrong with a refusal's reason, as the end of a sentence. A second cause must hold too.
    pub fn flaw(&self, world: &World, reason: Reason, detail: &str) -> Option<String> {
        causes(reason, detail).find_map(|(reason, detail)| self.flaw_of_one(world, reason, detail))
    }

    fn flaw_of_one(&self, world: &World, reason: Reason, detail: &str) -> Option<String> {
        let (detail, prior_steps) = detail.split_at(detail.find(" Before that, ").unwrap_or(detail.len()));
        if let Some(id) = untagged_section_in(world, prior_steps) {
            return Some(format!("but no tag hangs on {id:?}"));
        }
        let names_doubt = |&switch: &usize| {
            detail.contains(&format!("until an operator closes {}.", world.switch_id(switch)))
        };
        if reason == Reason::HeldOpen && self.doubts.iter().any(names_doubt) {
            return None;
        }
        let blames_restarts =
            reason == Reason::Unreachable && self.evidence_lost && detail.contains("restart");
        let blames_worst_case = reason == Reason::Unreachable && names_any(world, detail, &self.worst_cases);
        if !self.has(reason) && !blames_restarts && !blames_worst_case {
            return Some(format!("which does not hold: {}", self.describe(world)));
        }
        if reason == Reason::HeldOpen && !self.is_named_in(world, detail) {
            return Some(format!(
                "which does not say what is in the way and where to lift it: {}",
                self.describe(world)
            ));
        }
        self.figure_flaw(detail)
    }

    /// What is wrong with the shortfall that a refusal states.
    fn figure_flaw(&self, detail: &str) -> Option<String> {
        let (kw, [least, most]) = (stated_shortfall_kw(detail)?, self.short_kw?);
        (kw < least - STATED_KW || kw > most + STATED_KW)
            .then(|| format!("but its own shortfall is between {least:.0} and {most:.0} kW"))
    }

    fn is_named_in(&self, world: &World, detail: &str) -> bool {
        let bars: Vec<_> = self.bars.iter().map(|&bar| kind_and_places(world, bar)).collect();
        let lower = detail.to_lowercase();
        let names = |kind: usize| KINDS[kind].iter().any(|word| has_word(&lower, word));
        let is_an_id = |kind: usize| {
            KINDS[kind]
                .iter()
                .any(|word| world.grid.switch_index(word).is_some() || world.grid.end(word).is_some())
        };
        // What is left to an operator is named by its open switch, in place of a hold.
        let is_named = |(bar, (kind, places)): (&State, &(usize, Vec<&str>))| {
            (names(*kind) || matches!(bar, State::LeftToOperator(_)))
                && (has_word(&lower, "fit") || !matches!(bar, State::Unfit(_)))
                && places.iter().any(|id| has_word(detail, id))
        };
        (0..KINDS.len()).all(|kind| !names(kind) || is_an_id(kind) || bars.iter().any(|bar| bar.0 == kind))
            && self.bars.iter().zip(&bars).any(is_named)
    }

    fn describe(&self, world: &World) -> String {
        let plain = self.reasons.iter().filter(|&&reason| reason != Reason::HeldOpen).map(Reason::to_string);
        let bars = self.bars.iter().map(|&bar| kind_and_places(world, bar));
        let all: Vec<String> =
            plain
                .chain(bars.map(|(kind, places)| {
                    format!("held_open ({} at {:?})", KINDS[kind][0], places.first().unwrap_or(&""))
                }))
                .chain(self.evidence_lost.then(|| "unreachable (evidence lost in a restart)".to_owned()))
                .chain(self.worst_cases.first().map(|&silent| {
                    format!("unreachable (room that is kept for {:?})", world.switch_id(silent))
                }))
                .collect();
        if all.is_empty() {
            "nothing was in its way".to_owned()
        } else {
            format!("what held was {}", all.join(", "))
        }
    }
}
