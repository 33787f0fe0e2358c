//! How the switches of some feeders stand, and what feeds what.

use super::HoldOrigin;
use crate::Status;
use crate::inquiry::{TagRow, Testimony};
use larkspur_grid::{End, Grid, Position, Side};
use larkspur_mesh::{Automation, Cause, Contacts, HoldCause};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SwitchFacts {
    /// Its controller has answered, is ready and runs this grid. Otherwise only `closed` is filled in, as last known.
    pub heard: bool,
    pub closed: bool,
    /// It is travelling, or its protection is about to reclose.
    pub moving: bool,
    pub held: bool,
    /// A status does not show it, so it is filled in afterwards.
    pub hold_origin: HoldOrigin,
    pub handle_down: bool,
    /// For each side, whether the switch is known not to have been feeding it when it last carried power.
    pub was_not_feeding: [bool; 2],
    /// For each side, whether a command to this switch began the outage that stands there.
    pub switched_off: [bool; 2],
    /// It is in local mode, or its driver is read-only.
    pub refuses_moves: bool,
    pub automatic: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SectionFacts {
    /// None if no sound sensor has been heard.
    pub live: Option<bool>,
    /// It is faulted or suspected, and waits for a repair report.
    pub faulted: bool,
    pub tags: Vec<TagRow>,
}

/// A plan changes a copy of it, step by step.
#[derive(Clone)]
pub struct LiveLayout<'g> {
    grid: &'g Grid,
    switches: BTreeMap<usize, SwitchFacts>,
    sections: BTreeMap<usize, SectionFacts>,
    sources_off: BTreeSet<usize>,
}

/// For each section that has supply, the switch that feeds it.
pub(super) struct Feeds<'g> {
    grid: &'g Grid,
    feed_of: BTreeMap<usize, usize>,
}

impl<'g> LiveLayout<'g> {
    /// `answers` has each switch that was asked, with its status if it gave one. Any other is taken to stand as normal.
    pub fn new<'s>(grid: &'g Grid, answers: impl IntoIterator<Item = (usize, Option<&'s Status>)>) -> Self {
        let runs_this_grid = |switch: usize, status: &Status| {
            Side::BOTH.into_iter().all(|side| has_same_end(grid, switch, side, status))
        };
        let answers: BTreeMap<usize, Option<&Status>> = (answers.into_iter())
            .map(|(switch, status)| (switch, status.filter(|status| runs_this_grid(switch, status))))
            .collect();
        let mut layout = LiveLayout::normal(grid, []);
        for (&switch, status) in &answers {
            let normal = SwitchFacts { closed: grid.is_normally_closed(switch), ..SwitchFacts::default() };
            layout.switches.insert(switch, status.map_or(normal, |status| facts_of(status, normal.closed)));
        }
        for end in BTreeSet::from_iter(answers.keys().flat_map(|&switch| grid.ends(switch))) {
            let member = |it: &usize| (grid.switches()[*it].id.as_str(), answers.get(it).copied().flatten());
            let testimony = Testimony::new(grid.end_id(end), grid.members(end).iter().map(member));
            match end {
                End::Source(source) => {
                    layout.sources_off.extend((testimony.live() == Some(false)).then_some(source))
                }
                End::Section(section) => {
                    let faulted = testimony.faulted() == Some(true) || testimony.suspect() == Some(true);
                    let facts = SectionFacts { live: testimony.live(), faulted, tags: testimony.tags() };
                    layout.sections.insert(section, facts);
                }
            }
        }
        layout
    }

    /// These switches are heard, stand as normal and have automation on.
    pub fn normal(grid: &'g Grid, switches: impl IntoIterator<Item = usize>) -> Self {
        let facts = |switch| {
            let closed = grid.is_normally_closed(switch);
            (
                switch,
                SwitchFacts {
                    heard: true,
                    closed,
                    automatic: true,
                    was_not_feeding: [!closed; 2],
                    ..SwitchFacts::default()
                },
            )
        };
        let switches = switches.into_iter().map(facts).collect();
        LiveLayout { grid, switches, sections: BTreeMap::new(), sources_off: BTreeSet::new() }
    }

    pub fn grid(&self) -> &'g Grid {
        self.grid
    }

    pub fn switch(&self, switch: usize) -> SwitchFacts {
        let unasked =
            || SwitchFacts { closed: self.grid.is_normally_closed(switch), ..SwitchFacts::default() };
        self.switches.get(&switch).copied().unwrap_or_else(unasked)
    }

    pub fn switch_mut(&mut self, switch: usize) -> &mut SwitchFacts {
        let facts = self.switch(switch);
        self.switches.entry(switch).or_insert(facts)
    }

    pub fn section(&self, section: usize) -> &SectionFacts {
        static UNASKED: SectionFacts = SectionFacts { live: None, faulted: false, tags: Vec::new() };
        self.sections.get(&section).unwrap_or(&UNASKED)
    }

    pub fn section_mut(&mut self, section: usize) -> &mut SectionFacts {
        self.sections.entry(section).or_default()
    }

    pub(super) fn is_closed(&self, switch: usize) -> bool {
        self.switch(switch).closed
    }

    pub(super) fn is_source_on(&self, source: usize) -> bool {
        !self.sources_off.contains(&source)
    }

    pub(super) fn switch_id(&self, switch: usize) -> &'g str {
        &self.grid.switches()[switch].id
    }

    pub(super) fn section_id(&self, section: usize) -> &'g str {
        &self.grid.sections()[section].id
    }

    pub(super) fn boundary(&self, section: usize) -> impl Iterator<Item = usize> + use<'g> {
        self.grid.members(End::Section(section)).iter().copied()
    }

    pub(super) fn sections_at(&self, switch: usize) -> impl Iterator<Item = usize> + use<> {
        self.grid.ends(switch).into_iter().filter_map(End::section)
    }

    pub(super) fn asked(&self) -> impl Iterator<Item = usize> {
        self.switches.keys().copied()
    }

    pub(super) fn silent(&self) -> Vec<String> {
        let silent = self.asked().filter(|&switch| !self.switch(switch).heard);
        silent.map(|switch| self.switch_id(switch).to_owned()).collect()
    }

    /// The sections that closed switches join to this one, short of one switch.
    pub(super) fn island(&self, first: usize, short_of: usize) -> Vec<usize> {
        let (mut island, mut seen, mut next) = (vec![first], BTreeSet::from([first]), 0);
        while let Some(&section) = island.get(next) {
            let joining =
                self.boundary(section).filter(|&switch| switch != short_of && self.is_closed(switch));
            let beyond =
                joining.filter_map(|switch| self.grid.across(switch, End::Section(section)).section());
            island.extend(beyond.filter(|&beyond| seen.insert(beyond)));
            next += 1;
        }
        island
    }

    pub(super) fn feeds(&self) -> Feeds<'g> {
        let grid = self.grid;
        let feeders = BTreeSet::from_iter(self.asked().flat_map(|switch| grid.feeders_of(switch)));
        let heads = feeders.into_iter().map(|&feeder| &grid.feeders()[feeder]);
        let heads = heads.filter(|feeder| self.is_closed(feeder.breaker) && self.is_source_on(feeder.source));
        let mut unwalked = Vec::from_iter(heads.map(|feeder| (feeder.breaker, End::Source(feeder.source))));
        let mut feed_of = BTreeMap::new();
        while let Some((switch, from)) = unwalked.pop() {
            let fed = grid.across(switch, from).section().filter(|section| !feed_of.contains_key(section));
            let Some(section) = fed else { continue };
            feed_of.insert(section, switch);
            let onward = self.boundary(section).filter(|&next| next != switch && self.is_closed(next));
            unwalked.extend(onward.map(|next| (next, End::Section(section))));
        }
        Feeds { grid, feed_of }
    }

    /// Why no order can move this switch just now.
    pub(super) fn why_immovable(&self, switch: usize) -> Option<String> {
        let (facts, id) = (self.switch(switch), self.switch_id(switch));
        if !facts.heard {
            Some(format!(
                "The controller of {id} does not answer, is starting, or runs another revision of the grid."
            ))
        } else if facts.refuses_moves {
            Some(format!("{id} is in local mode, or its driver is read-only."))
        } else {
            facts.moving.then(|| format!("{id} is moving or reclosing."))
        }
    }

    /// Why nothing may close onto this section, or beside it.
    pub(super) fn why_barred(&self, section: usize) -> Option<String> {
        let (facts, id) = (self.section(section), self.section_id(section));
        match facts.tags.is_empty() {
            true => {
                facts.faulted.then(|| format!("{id} is faulted or suspected, and waits for a repair report."))
            }
            false => Some(format!("{id} is tagged by {}.", TagRow::list(&facts.tags))),
        }
    }
}

impl Feeds<'_> {
    pub fn has(&self, section: usize) -> bool {
        self.feed_of.contains_key(&section)
    }

    pub fn sections(&self) -> impl Iterator<Item = usize> {
        self.feed_of.keys().copied()
    }

    /// The section and each above it, with the switch that feeds it. The last is a breaker.
    pub fn way_up(&self, section: usize) -> impl Iterator<Item = (usize, usize)> {
        let with_feed = |section: usize| Some((section, *self.feed_of.get(&section)?));
        std::iter::successors(with_feed(section), move |&(section, feed)| {
            with_feed(self.grid.across(feed, End::Section(section)).section()?)
        })
    }

    /// The section that this switch feeds.
    pub fn fed_by(&self, switch: usize) -> Option<usize> {
        let mut sections = self.grid.ends(switch).into_iter().filter_map(End::section);
        sections.find(|section| self.feed_of.get(section) == Some(&switch))
    }
}

fn has_same_end(grid: &Grid, switch: usize, side: Side, status: &Status) -> bool {
    let (end, said) = (grid.ends(switch)[side], &status.sides[side]);
    let is_member = |id: &String| grid.switch_index(id).is_some_and(|it| grid.members(end).contains(&it));
    said.id == grid.end_id(end) && said.members.iter().all(is_member)
}

fn facts_of(status: &Status, is_normally_closed: bool) -> SwitchFacts {
    let reading = &status.reading;
    let position = match reading.contacts {
        Contacts::At(position) => Some(position),
        _ => None,
    };
    let last_known = position.or(status.own.map(|own| own.position));
    SwitchFacts {
        heard: status.ready && !reading.is_old(),
        closed: last_known.map_or(is_normally_closed, |position| position == Position::Closed),
        moving: position.is_none() || reading.reclosing || reading.overdue.is_some(),
        held: reading.hold.is_some(),
        hold_origin: HoldOrigin::Other,
        handle_down: reading.handle_down,
        was_not_feeding: Side::BOTH.map(|side| match reading.interruption {
            _ if reading.hold.is_some_and(|hold| hold.cause == HoldCause::NewStore) => false,
            Some(last) => last.fed == Some(side.other()),
            None => !is_normally_closed,
        }),
        switched_off: Side::BOTH.map(|side| {
            reading.interruption.is_some_and(|last| {
                let is_this_outage = last.counts[side] == reading.sides[side].changes;
                last.cause == Cause::Command && last.fed == Some(side) && is_this_outage
            })
        }),
        refuses_moves: reading.local || reading.read_only,
        automatic: reading.automation.in_effect() == Automation::On,
    }
}
