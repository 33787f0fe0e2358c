//! Holds, hot-line tags and automation off.
//!
//! A hold is certain only from when it is done until its end is asked for. Before and after, the
//! controllers may rightly keep to it or not, so it excuses deadlines without binding anyone.

use super::operator::Asked;
use crate::docket::{Docket, Finding};
use crate::world::World;
use crate::world::circuit::Change;
use crate::world::history::{Obstacle, State};
use crate::{Excuse, Promise};
use larkspur_grid::End;
use rustc_hash::FxHashMap;

/// A close is decided at most this long before its command: the time allowed for a restoration.
const DECISION_MS: f64 = 5_000.0;
/// The latest datagram that the promises allow for, and a repeat or two.
const ONE_HOP_MS: f64 = 1_000.0;

#[derive(Default)]
struct Hold {
    binding_since: Option<f64>,
    handle_down: bool,
    /// The sections behind it that have stayed dark, the one that it fed first, each with the one above it.
    behind: Vec<(usize, Option<usize>)>,
    /// Its opening is what darkened them. If not, they were dark already and the hold tag names no side.
    darkened_them: bool,
    /// Word of it sets out then, which may be before it binds.
    darkened_at: f64,
    /// When the handle was pulled, if the switch was open already.
    pulled_open_at: Option<f64>,
    /// A kill took the answer to its release.
    may_have_ended: bool,
    /// When it next bound, with the switch still open. That may be a new hold, which darkened nothing.
    renewed_at: Option<f64>,
}

/// One controller's hot-line tag or automation off. Each crew lifts its own.
#[derive(Default)]
struct Ban {
    binding: bool,
    /// The numbers of the latest requests to set it and to lift it.
    set_asked: u64,
    lift_asked: u64,
    /// How many requests to set it may have taken effect.
    claims: u32,
}

#[derive(Default)]
pub struct Holds {
    holds: FxHashMap<usize, Hold>,
    /// For each section behind a hold, the held switches.
    held_by: FxHashMap<usize, Vec<usize>>,
    bans: FxHashMap<State, FxHashMap<usize, Ban>>,
}

impl Holds {
    pub fn is_handle_down(&self, switch: usize) -> bool {
        self.holds.get(&switch).is_some_and(|hold| hold.handle_down)
    }

    /// Whether even an operator's close must leave the section dark.
    pub fn is_locked_out(&self, section: usize) -> bool {
        self.held_by
            .get(&section)
            .is_some_and(|held| held.iter().any(|switch| self.holds[switch].locks_out(section)))
    }

    /// The controller may set the hold tag at any time from now.
    pub fn may_begin(&mut self, world: &mut World, switch: usize) {
        world.history.set(State::Held(switch), true, world.now);
        let fed = world.sections_at(switch).find(|&section| world.circuit.supply[section].feed == switch);
        if self.holds.entry(switch).or_default().behind.is_empty()
            && let Some(fed) = fed.filter(|&fed| !world.is_live(fed))
        {
            self.place_behind(world, switch, fed);
        }
    }

    pub fn bind(&mut self, world: &mut World, switch: usize) {
        self.may_begin(world, switch);
        let hold = self.holds.entry(switch).or_default();
        hold.binding_since.get_or_insert(world.now);
        if std::mem::take(&mut hold.may_have_ended) {
            hold.renewed_at = Some(world.now);
        }
    }

    pub fn lose_release(&mut self, switch: usize) {
        self.holds.entry(switch).and_modify(|hold| hold.may_have_ended = hold.binding_since.is_none());
    }

    pub fn pull_handle(&mut self, world: &mut World, switch: usize) {
        self.bind(world, switch);
        let hold = self.holds.entry(switch).or_default();
        if !std::mem::replace(&mut hold.handle_down, true) {
            hold.pulled_open_at = (!world.circuit.closed[switch]).then_some(world.now);
        }
    }

    pub fn raise_handle(&mut self, switch: usize) {
        self.holds.entry(switch).and_modify(|hold| hold.handle_down = false);
    }

    pub fn may_end(&mut self, switch: usize) {
        self.holds.entry(switch).and_modify(|hold| hold.binding_since = None);
    }

    /// An operator's open was refused, so a hold that only it would have begun is off.
    pub fn withdraw(&mut self, world: &mut World, switch: usize) {
        if self.holds.get(&switch).is_some_and(|hold| hold.binding_since.is_none() && !hold.darkened_them) {
            self.end(world, switch);
        }
    }

    pub fn end(&mut self, world: &mut World, switch: usize) {
        if !self.is_handle_down(switch) {
            self.free_all(world, switch);
            self.holds.remove(&switch);
            world.history.set(State::Held(switch), false, world.now);
        }
    }

    /// Call it when a switch has opened, `on_purpose` or by a trip.
    pub fn opened(&mut self, world: &mut World, switch: usize, change: &Change, on_purpose: bool) {
        if !self.holds.contains_key(&switch) {
            return;
        }
        match world.sections_at(switch).find(|section| change.darkened.contains(section)) {
            Some(fed) => {
                self.free_all(world, switch);
                self.place_behind(world, switch, fed);
                let hold = self.holds.entry(switch).or_default();
                (hold.darkened_them, hold.darkened_at) = (on_purpose, world.now);
                (hold.may_have_ended, hold.renewed_at) = (false, None);
            }
            None => self.may_begin(world, switch),
        }
    }

    fn place_behind(&mut self, world: &mut World, switch: usize, fed: usize) {
        let mut behind = vec![(fed, None)];
        let mut next = 0;
        while let Some(&(section, _)) = behind.get(next) {
            let onward =
                world.boundary(section).filter(|&onward| onward != world.circuit.supply[section].feed);
            for onward in onward.filter(|&onward| world.circuit.closed[onward]) {
                let below = world.grid.across(onward, End::Section(section)).section();
                let below = below.filter(|&below| world.circuit.supply[below].feed == onward);
                behind.extend(below.map(|below| (below, Some(section))));
            }
            world.history.begin(State::BehindHold(section), world.now);
            self.held_by.entry(section).or_default().push(switch);
            next += 1;
        }
        self.holds.entry(switch).or_default().behind = behind;
    }

    fn free(&mut self, world: &mut World, switch: usize, section: usize) {
        let Some(held) = self.held_by.get_mut(&section) else { return };
        for _ in held.extract_if(.., |held| *held == switch) {
            world.history.end(State::BehindHold(section), world.now);
        }
    }

    fn free_all(&mut self, world: &mut World, switch: usize) {
        let Some(hold) = self.holds.get_mut(&switch) else { return };
        hold.darkened_them = false;
        for (section, _) in std::mem::take(&mut hold.behind) {
            self.free(world, switch, section);
        }
    }

    /// A section that is live again is behind no hold, and a hold whose own section is live names no side.
    pub fn circuit_changed(&mut self, world: &mut World, change: &Change) {
        for &section in &change.darkened {
            // A switch that never got to open may still have its hold tag set.
            let feed = world.circuit.supply[section].feed;
            if self.holds.contains_key(&feed) {
                self.may_begin(world, feed);
            }
        }
        for &section in &change.lit {
            for switch in self.held_by.get(&section).cloned().unwrap_or_default() {
                match self.holds[&switch].behind.first() {
                    Some(&(fed, _)) if fed == section => self.free_all(world, switch),
                    _ => self.free(world, switch, section),
                }
            }
        }
    }

    pub fn ban_asked(&mut self, world: &mut World, asked: &Asked) {
        let Some((ban, set)) = asked.ban(world) else { return };
        let (state, number) =
            (self.bans.entry(ban).or_default().entry(asked.controller).or_default(), asked.number);
        if set {
            (state.set_asked, state.claims) = (number, state.claims + 1);
            world.history.set(ban, true, world.now);
        } else {
            (state.lift_asked, state.binding) = (number, false);
        }
    }

    /// The request was done, or refused.
    pub fn ban_answered(&mut self, world: &mut World, asked: &Asked, done: bool) {
        let Some((ban, set)) = asked.ban(world) else { return };
        let states = self.bans.entry(ban).or_default();
        let (state, number) = (states.entry(asked.controller).or_default(), asked.number);
        match (set, done) {
            (true, true) => {
                state.binding |= number > state.lift_asked;
                state.claims = state.claims.max(1);
            }
            (true, false) => state.claims = state.claims.saturating_sub(1),
            (false, true) if number > state.set_asked => (state.claims, state.binding) = (0, false),
            (false, _) => {}
        }
        if let State::AutomationOff(feeder) = ban
            && set != done
        {
            world.history.set(State::AutomationInDoubt(feeder), set, world.now);
        }
        world.history.set(ban, states.values().any(|state| state.binding || state.claims > 0), world.now);
    }

    fn binds(&self, ban: State) -> bool {
        self.bans.get(&ban).is_some_and(|states| states.values().any(|state| state.binding))
    }

    /// Call it before [`Holds::circuit_changed`]. `asked` says that an operator asked for this very close.
    pub fn judge_close(
        &self,
        world: &World,
        docket: &mut Docket,
        switch: usize,
        asked: bool,
        commanded_at: f64,
        change: &Change,
    ) {
        let id = world.switch_id(switch);
        let mut findings = Vec::new();
        if let Some(hold) = self.holds.get(&switch)
            && let Some(since) = hold.binding_since
            && (hold.handle_down || !asked)
        {
            let under_way = (commanded_at < since).then_some(Excuse::CommandedBefore);
            findings.push(Finding::miss(under_way, || format!("{id:?} closed while it was held open.")));
        }
        for section in world.sections_at(switch).chain(change.lit.iter().copied()) {
            if self.binds(State::Tagged(section)) {
                let name = world.section_id(section);
                findings
                    .push(Finding::Broken(format!("{id:?} closed into {name:?}, which has a hot-line tag.")));
            }
        }
        for &feeder in world.grid.feeders_of(switch) {
            if !asked && self.binds(State::AutomationOff(feeder)) {
                let breaker = world.switch_id(world.grid.feeders()[feeder].breaker);
                findings.push(Finding::Broken(format!(
                    "{id:?} closed unasked, with automation off on the feeder of {breaker:?}."
                )));
            }
        }
        for &section in &change.lit {
            for &held in self.held_by.get(&section).into_iter().flatten().filter(|&&held| held != switch) {
                let hold = &self.holds[&held];
                if let Some(since) =
                    hold.binding_since.filter(|_| hold.darkened_them && (hold.locks_out(section) || !asked))
                {
                    let excuse = hold.unlearnable(
                        world,
                        section,
                        since.min(hold.darkened_at).max(commanded_at - DECISION_MS),
                    );
                    let mut news = hold.pulled_open_at.filter(|_| asked).into_iter().chain(hold.renewed_at);
                    let unheard = news.find_map(|at| unheard(world, section, at, commanded_at));
                    let excuse = excuse.or(unheard);
                    findings.push(Finding::miss(excuse, || {
                        let (name, held) = (world.section_id(section), world.switch_id(held));
                        format!(
                            "The close of {id:?} energized {name:?}, which is behind the hold on {held:?}."
                        )
                    }));
                }
            }
        }
        docket.record(Promise::Holds, world.now, Finding::worst(findings));
    }
}

impl Hold {
    /// With the handle down, not even an operator may feed the section that the switch fed.
    fn locks_out(&self, section: usize) -> bool {
        self.handle_down && self.behind.first().is_some_and(|&(fed, _)| fed == section)
    }

    /// The section that the switch fed has no excuse. One further on has, if the way to it was broken.
    fn unlearnable(&self, world: &World, section: usize, since: f64) -> Option<Excuse> {
        let above = |section: &usize| self.behind.iter().find(|(behind, _)| behind == section)?.1;
        above(&section)?;
        let way = std::iter::successors(Some(section), above).map(End::Section);
        let broken = Obstacle::latest(way.map(|end| world.apart(end).or(world.delayed(end)))).after(since);
        broken.or(world.harsh_network()).map(|_| Excuse::HoldNotLearnable)
    }
}

/// A hold on a switch that is open already changes no voltage, so it can stop a close only if word of it arrives before
/// the command. So it is with a handle that is pulled after an `open`, which had let an operator feed the section.
fn unheard(world: &World, section: usize, held_at: f64, commanded_at: f64) -> Option<Excuse> {
    if commanded_at <= held_at {
        return Some(Excuse::CommandedBefore);
    }
    let end = End::Section(section);
    let hindered = world.apart(end).or(world.delayed(end)).after(held_at.max(commanded_at - ONE_HOP_MS));
    (commanded_at <= held_at + ONE_HOP_MS || hindered.or(world.harsh_network()).is_some())
        .then_some(Excuse::HoldNotLearnable)
}
