//! One fault told as a switching log. The report and the demo both tell it this way.

use crate::words::{counted, load, power, seconds};
use larkspur_check::{Darkened, FaultStory, Move, Turn};
use larkspur_grid::{End, Grid, Kind, Position};
use larkspur_scenario::Cause;
use serde::Serialize;
use std::collections::BTreeMap;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Deed {
    Trip,
    Locate,
    Open,
    Close,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Step {
    pub after_ms: f64,
    pub kind: Deed,
    pub text: String,
}

/// The time that a story's delays count from.
pub fn onset(story: &FaultStory) -> f64 {
    story.first_current_ms.unwrap_or(story.at_ms)
}

/// The story in a few words.
pub fn outcome(story: &FaultStory) -> String {
    if story.first_current_ms.is_none() {
        return "Drew no current".to_owned();
    }
    if let Some(outcome) = before_lockout(story) {
        return outcome;
    }
    let healthy = story.sections.iter().filter(|section| !section.faulted);
    let (back, dark): (Vec<_>, Vec<_>) = healthy.partition(|section| section.back_ms.is_some());
    let last_ms = back.iter().filter_map(|section| section.back_ms).reduce(f64::max);
    let back = last_ms.map(|ms| format!("{} back in {}", power(kw(&back)), seconds(ms - onset(story))));
    let dark = (!dark.is_empty()).then(|| format!("{} of healthy load still dark", power(kw(&dark))));
    let parts: Vec<String> = back.into_iter().chain(dark).collect();
    if parts.is_empty() { "No healthy section went dark".to_owned() } else { parts.join("; ") }
}

/// A story lists sections only from the trip that locks out, but each dead time is an outage too.
fn before_lockout(story: &FaultStory) -> Option<String> {
    let trip =
        story.moves.iter().find(|moved| moved.cause == Cause::Trip).filter(|_| story.sections.is_empty())?;
    let last = story.moves.iter().rfind(|moved| matches!(moved.cause, Cause::Trip | Cause::Reclose))?;
    Some(match last.cause {
        Cause::Reclose => {
            format!("Supply was interrupted for {}, until a reclose", seconds(last.t_ms - trip.t_ms))
        }
        _ => format!("{} tripped, and did not reclose", last.switch),
    })
}

/// Why the fault drew no current when it struck, if it didn't.
pub fn concealment(story: &FaultStory) -> Option<String> {
    let unseen = "It struck a line with no supply";
    match story.first_current_ms {
        None => Some(format!("{unseen} and never drew current, so no controller could know of it.")),
        Some(ms) if ms > story.at_ms => {
            Some(format!("{unseen}, and first drew current at {}. Times count from then.", seconds(ms)))
        }
        Some(_) => None,
    }
}

/// What tripped, what the controllers did and who came back, in order of time. `all` is every fault of the run.
pub fn steps(grid: &Grid, story: &FaultStory, all: &[FaultStory]) -> Vec<Step> {
    let step = |t: f64, kind, text| Step { after_ms: t - onset(story), kind, text };
    let (mut returns, drops) = (story.returns(), story.drops());
    let mut lost: Vec<&Darkened> = story.sections.iter().collect();
    let mut steps = Vec::new();
    for moved in &story.moves {
        let is_its_doing =
            |turn: &Turn| turn.t_ms == moved.t_ms && turn.switch.is_none_or(|id| id == moved.switch);
        if drops.iter().any(is_its_doing) {
            continue;
        }
        let device = device(grid, &moved.switch);
        let (kind, text) = match (moved.cause, moved.to) {
            (Cause::Trip, _) if lost.is_empty() => (Deed::Trip, format!("{device} trips.")),
            (Cause::Trip, _) => {
                (Deed::Trip, format!("{device} trips, cutting off {}.", who(&std::mem::take(&mut lost))))
            }
            (_, Position::Open) if bounds(grid, moved, story) => {
                (Deed::Open, format!("{device} opens, to isolate it."))
            }
            (_, Position::Open) => (Deed::Open, format!("{device} opens, to split the dark area.")),
            (Cause::Reclose, _) if !returns.iter().any(is_its_doing) => {
                (Deed::Close, format!("{device} recloses."))
            }
            (_, Position::Closed) => {
                let back = returns.extract_if(.., |turn| is_its_doing(turn)).next();
                let uncovered = |other: &&FaultStory| {
                    other.first_current_ms == Some(moved.t_ms) && other.at_ms < moved.t_ms
                };
                let text = match (back, all.iter().find(uncovered)) {
                    (Some(back), _) => restoration(grid, &back),
                    (None, Some(hidden)) => {
                        format!("{device} closes, and uncovers the fault hidden on {}.", hidden.section)
                    }
                    (None, None) => format!("{device} closes."),
                };
                (Deed::Close, text)
            }
        };
        steps.push(step(moved.t_ms, kind, text));
    }
    // The rest came back by a close that the checker counts as an operator's, or another fault's.
    steps.extend(returns.iter().map(|back| step(back.t_ms, Deed::Close, restoration(grid, back))));
    steps.extend(drops.iter().map(|drop| {
        let device = device(grid, drop.switch.unwrap_or_default());
        step(drop.t_ms, Deed::Open, format!("{device} opens, cutting off {} again.", who(&drop.sections)))
    }));
    steps.extend(story.located_ms.map(|t| step(t, Deed::Locate, "The controllers locate the fault.".into())));
    steps.sort_by(|a, b| a.after_ms.total_cmp(&b.after_ms));
    steps
}

/// Who is still dark at the end and why, a sentence for each reason.
pub fn left_dark(story: &FaultStory) -> Vec<String> {
    let mut groups: BTreeMap<(bool, &str), Vec<&Darkened>> = BTreeMap::new();
    for section in story.sections.iter().filter(|section| section.back_ms.is_none()) {
        let why = match &section.detail {
            _ if section.awaits_repair() => "Faulted, and waiting for a crew.",
            Some(detail) => detail,
            None if section.repaired => "Its fault is gone, and no controller said why it is dark.",
            None => "No controller said why.",
        };
        groups.entry((!section.awaits_repair(), why)).or_default().push(section);
    }
    groups.iter().map(|((_, why), group)| format!("{}. {why}", who(group))).collect()
}

/// "Breaker B1", "Tie T4".
fn device(grid: &Grid, id: &str) -> String {
    let noun = grid.switch_index(id).map_or("Switch", |switch| match grid.switches()[switch].kind {
        Kind::Breaker => "Breaker",
        _ if !grid.is_normally_closed(switch) => "Tie",
        Kind::Recloser => "Recloser",
        Kind::Switch => "Switch",
    });
    format!("{noun} {id}")
}

fn bounds(grid: &Grid, moved: &Move, story: &FaultStory) -> bool {
    let places = grid.switch_index(&moved.switch).zip(grid.section_index(&story.section));
    places.is_some_and(|(switch, section)| grid.ends(switch).contains(&End::Section(section)))
}

fn restoration(grid: &Grid, Turn { switch, sections: back, .. }: &Turn) -> String {
    let Some(id) = switch else { return format!("Supply returns to {}.", who(back)) };
    let home = grid.section_index(&back[0].section).map(|section| grid.feeder_of(section));
    let other = |tie| grid.feeders_of(tie).iter().copied().find(|&feeder| Some(feeder) != home);
    let backup = grid.switch_index(id).and_then(other).map(|feeder| grid.feeders()[feeder].breaker);
    let backup = backup.map(|breaker| &grid.switches()[breaker].id).filter(|breaker| breaker != id);
    let onto = backup.map(|breaker| format!(" to feeder {breaker}"));
    format!("{} closes{}, restoring {}.", device(grid, id), onto.unwrap_or_default(), who(back))
}

fn kw(sections: &[&Darkened]) -> f64 {
    sections.iter().map(|section| section.load_kw).sum()
}

/// "n2 (600 kW)", "3 sections (900 kW, 120 customers)".
fn who(sections: &[&Darkened]) -> String {
    let name = match sections {
        [only] => only.section.clone(),
        _ => counted(sections.len(), "section"),
    };
    let customers = sections.iter().map(|section| section.customers as usize).sum();
    format!("{name} ({})", load(kw(sections), customers))
}
