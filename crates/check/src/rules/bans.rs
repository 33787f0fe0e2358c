//! Hot-line tags, automation off and advise only.
//!
//! A ban binds from when it is served until its end is asked for. Before and after, the controllers may rightly
//! keep to it or not, so it excuses deadlines without binding anyone.

mod stops;

use super::HEARING_MS;
use super::holds::Holds;
use super::overload::would_relieve;
use super::request::Asked;
use crate::docket::{Docket, Due, Finding};
use crate::world::World;
use crate::world::causes::Origin;
use crate::world::history::{STILL, State};
use larkspur_grid::{End, Holder, Key};
use larkspur_scenario::Request;
use rustc_hash::FxHashMap;

/// One holder's ban at one controller. Each crew lifts its own.
#[derive(Default)]
struct Ban {
    binding: bool,
    /// The numbers of the latest requests to set it and to lift it.
    set_asked: u64,
    lift_asked: u64,
    /// How many requests may have lifted it since it was last served. None if it never was.
    lifts_since_served: Option<u32>,
    /// When the latest request to set it was first asked.
    set_at: Option<f64>,
    /// How many requests to set it may have taken effect.
    claims: u32,
    /// The controller may have it with no request.
    is_unasked: bool,
    /// It is a tag that a store hung for doubt of itself, though nothing was lost.
    is_needless: bool,
    /// When its controller last may have lost its holder's name.
    doubted_at: Option<f64>,
    /// For a stop: a request has asked it to block reclosing, the number of the last such that was served, and when its last
    /// lift was.
    has_asked_block: bool,
    block_served: u64,
    block_ended_at: f64,
}

impl Ban {
    fn may_stand(&self) -> bool {
        self.binding || self.claims > 0 || self.is_unasked
    }

    fn date(&mut self, setting: &Asked) {
        self.set_at = Some(self.set_at.map_or(setting.first_at, |at| at.max(setting.first_at)));
    }

    /// A lift ends only what was asked for before it, whichever came first.
    fn is_newer_than(&self, lift: &Asked) -> bool {
        self.set_at.is_some_and(|at| lift.is_older_than(at))
    }

    fn is_being_lifted(&self) -> bool {
        (self.claims > 0 || self.is_unasked) && self.lift_asked > self.set_asked
    }
}

fn begin(world: &mut World, ban: State) {
    world.history.set(ban, true, world.now);
    if let State::Tagged(section) = ban {
        world.history.set(State::UnprovedTag(section), false, world.now);
    }
}

/// Tags that are all needless excuse no deadline.
fn follow_tags(world: &mut World, ban: State, states: &FxHashMap<(usize, Holder<Key>), Ban>) {
    if let State::Tagged(section) = ban
        && world.history.holds(ban)
    {
        let are_needless = states.values().filter(|tag| tag.may_stand()).all(|tag| tag.is_needless);
        world.history.set(State::UnprovedTag(section), are_needless, world.now);
    }
}

fn follow_lifts<'a>(world: &mut World, ban: State, mut states: impl Iterator<Item = &'a Ban>) {
    if let State::AutomationOff(feeder) = ban {
        world.history.set(State::TurningOn(feeder), states.any(Ban::is_being_lifted), world.now);
    }
}

/// One `approve`, from when it was asked to when it was answered.
struct Approval {
    window: [f64; 2],
    /// The tags and holds that bound its feeder when it was served. It is for no close that one of them forbade.
    bars: Vec<State>,
    /// The switches whose opening would have relieved an overload when it was asked.
    relief: Vec<usize>,
}

impl Approval {
    /// It was given while this obstacle stood, and had stood for long enough to be in the advice.
    fn met(&self, world: &World, obstacle: State) -> bool {
        let [from, to] = self.window;
        match obstacle {
            State::Tagged(_) | State::Held(_) => self.bars.contains(&obstacle),
            _ => world
                .history
                .within(obstacle, self.window)
                .any(|[began, ended]| began + HEARING_MS <= from && ended > to + HEARING_MS),
        }
    }
}

#[derive(Default)]
pub struct Bans {
    bans: FxHashMap<State, FxHashMap<(usize, Holder<Key>), Ban>>,
    /// When each controller's holders last may have changed.
    changed_at: FxHashMap<usize, f64>,
    /// Since when each relay that was unfit has been fit.
    fit_since: FxHashMap<usize, f64>,
    /// By feeder.
    approvals: FxHashMap<usize, Vec<Approval>>,
}

/// An unfit relay has these stand, as an unknown holder at its own switch.
fn bans_of_unfit(world: &World, switch: usize) -> Vec<State> {
    let feeders = world.grid.feeders_of(switch).iter();
    feeders.flat_map(|&feeder| [State::AutomationOff(feeder), State::AdviseOnly(feeder)]).collect()
}

/// The bans that a request is about, each with whether it sets it.
fn effects(world: &World, asked: &Asked) -> Vec<(State, bool)> {
    let feeder = world.circuit.feeder(asked.controller);
    let automation =
        |off, advise| vec![(State::AutomationOff(feeder), off), (State::AdviseOnly(feeder), advise)];
    match (asked.kind, asked.section) {
        (Request::Tag | Request::Untag, Some(section)) => {
            vec![(State::Tagged(section), asked.kind == Request::Tag)]
        }
        _ if asked.feeder(world).is_none() => Vec::new(),
        (Request::AutomationOn | Request::AutomationOff, _) if holder_of(asked) != Holder::Unnamed => {
            vec![(State::AutomationOff(feeder), asked.kind == Request::AutomationOff)]
        }
        (Request::AutomationOn, _) => automation(false, false),
        (Request::AutomationOff, _) => automation(true, false),
        (Request::AdviseOnly, _) => automation(true, true),
        _ => Vec::new(),
    }
}

/// Whose ban a request sets or lifts. An order to the whole fleet has its own, and ends no other.
fn holder_of(asked: &Asked) -> Holder<Key> {
    match (asked.holder, asked.section) {
        _ if asked.is_for_all => stops::whole_fleet(),
        (Holder::Unknown, None) => stops::unknown_holders(),
        (holder, _) => holder,
    }
}

/// The holders whose bans a request sets, or lifts. A feeder's own order lifts the fleet's too.
fn holders_of(asked: &Asked, ban: State, sets: bool) -> Vec<Holder<Key>> {
    let lifts_both = matches!(ban, State::AutomationOff(_)) && !sets && holder_of(asked) == Holder::Unnamed;
    let fleets = holder_of(&Asked { is_for_all: true, ..*asked });
    [holder_of(asked)].into_iter().chain(lifts_both.then_some(fleets)).collect()
}

/// Each of the bans that a request is about, with its holder and whether the request sets it.
fn effects_by_holder(world: &World, asked: &Asked) -> Vec<(State, Holder<Key>, bool)> {
    let by_holder =
        |(ban, sets)| holders_of(asked, ban, sets).into_iter().map(move |holder| (ban, holder, sets));
    effects(world, asked).into_iter().flat_map(by_holder).collect()
}

impl Bans {
    pub fn asked(&mut self, world: &mut World, asked: &Asked) {
        self.note_holders(world, asked);
        if asked.kind == Request::Approve {
            let switches = asked.feeder(world).into_iter().flat_map(|feeder| feeder.switches.iter().copied());
            let relief = switches.filter(|&switch| would_relieve(world, switch)).collect();
            self.approvals.entry(world.circuit.feeder(asked.controller)).or_default().push(Approval {
                window: [world.now, STILL],
                bars: Vec::new(),
                relief,
            });
        }
        if asked.kind == Request::AutomationOff && asked.is_for_all && asked.feeder(world).is_none() {
            // The switch tells its breakers, once it can.
            for &feeder in world.grid.feeders_of(asked.controller) {
                let (ban, breaker) = (State::AutomationOff(feeder), world.grid.feeders()[feeder].breaker);
                self.bans
                    .entry(ban)
                    .or_default()
                    .entry((breaker, holder_of(asked)))
                    .or_default()
                    .is_unasked = true;
                begin(world, ban);
            }
        }
        if let (Holder::Unknown, Some(section)) = (asked.holder, asked.section) {
            // Any holder whose name may have been lost is among the unknown ones.
            let is_inherited = world.is_manual(asked.controller);
            for tag in self.tags_at(section, asked.controller).filter(|tag| tag.is_unasked || is_inherited) {
                (tag.lift_asked, tag.binding) = (asked.number, false);
            }
        }
        self.lift_unknown_stops(world, asked);
        for (ban, holder, set) in effects_by_holder(world, asked) {
            let state = self.bans.entry(ban).or_default().entry((asked.controller, holder)).or_default();
            if set {
                (state.set_asked, state.claims) = (asked.number, state.claims + 1);
                state.date(asked);
                state.has_asked_block |= asked.no_reclose;
                begin(world, ban);
            } else if !state.is_newer_than(asked) {
                state.lifts_since_served.iter_mut().for_each(|lifts| *lifts += 1);
                (state.lift_asked, state.binding) = (asked.number, false);
            }
            follow_lifts(world, ban, self.bans[&ban].values());
        }
    }

    fn note_holders(&mut self, world: &World, asked: &Asked) {
        if asked.section.is_some() || asked.holder != Holder::Unnamed {
            self.changed_at.insert(asked.controller, world.now);
        }
    }

    /// The request was done, or refused.
    pub fn answered(&mut self, world: &mut World, asked: &Asked, done: bool) {
        self.note_holders(world, asked);
        self.close_approval(world, asked);
        let may_advise = world.history.holds(State::AdviseOnly(world.circuit.feeder(asked.controller)));
        let may_be_skipped = asked.kind == Request::AutomationOn && asked.is_for_all && may_advise;
        let done = done && !may_be_skipped;
        if done && matches!(asked.kind, Request::AutomationOff | Request::AdviseOnly) {
            self.void_approvals(world, asked);
        }
        for (ban, holder, set) in effects_by_holder(world, asked) {
            let states = self.bans.entry(ban).or_default();
            let (state, number) = (states.entry((asked.controller, holder)).or_default(), asked.number);
            match (set, done) {
                (true, true) => {
                    state.binding |= number > state.lift_asked;
                    state.lifts_since_served = state.binding.then_some(0);
                    state.claims = state.claims.max(1);
                    state.block_served = state.block_served.max(if asked.no_reclose { number } else { 0 });
                    // The controller has the name again.
                    state.is_unasked &= state.doubted_at.is_none_or(|at| asked.at <= at);
                }
                (true, false) => state.claims = state.claims.saturating_sub(1),
                (false, true) if number > state.set_asked && !state.is_newer_than(asked) => {
                    (state.claims, state.binding, state.is_unasked) = (0, false, false);
                    state.block_ended_at = world.now;
                }
                (false, false) if number > state.set_asked && !state.is_newer_than(asked) => {
                    state.lifts_since_served.iter_mut().for_each(|lifts| *lifts = lifts.saturating_sub(1))
                }
                (false, _) => {}
            }
            follow_lifts(world, ban, states.values());
            if done && !set && asked.holder == Holder::Unnamed && !matches!(ban, State::Tagged(_)) {
                states.retain(|&(_, holder), _| holder != Holder::Unknown);
            }
            world.history.set(ban, states.values().any(Ban::may_stand), world.now);
            follow_tags(world, ban, states);
        }
    }

    /// The controller has set it with no request, and has it until one lifts it.
    pub fn may_stand(&mut self, world: &mut World, ban: State, controller: usize) {
        let holder = if matches!(ban, State::Tagged(_)) { Holder::Unknown } else { Holder::Unnamed };
        let state = self.bans.entry(ban).or_default().entry((controller, holder)).or_default();
        (state.is_unasked, state.is_needless) = (true, false);
        self.changed_at.insert(controller, world.now);
        begin(world, ban);
    }

    /// The same for a tag that stands for no loss. Answers may name it, but it excuses no Restore.
    pub fn may_stand_needlessly(&mut self, world: &mut World, section: usize, controller: usize) {
        let ban = State::Tagged(section);
        self.may_stand(world, ban, controller);
        let tags = self.bans.entry(ban).or_default();
        tags.entry((controller, Holder::Unknown)).or_default().is_needless = true;
        follow_tags(world, ban, tags);
    }

    /// Whether anything accounts for a tag on the section at this controller.
    pub fn may_have_tag(&mut self, section: usize, controller: usize) -> bool {
        self.tags_at(section, controller).any(|tag| tag.may_stand())
    }

    pub fn follow_fitness(&mut self, world: &mut World, docket: &mut Docket, switch: usize, is_unfit: bool) {
        world.history.set(State::Unfit(switch), is_unfit, world.now);
        if !is_unfit {
            self.fit_since.insert(switch, world.now);
            return docket.schedule(world.now + 2.0 * HEARING_MS, Due::FitAgain { switch, since: world.now });
        }
        self.fit_since.remove(&switch);
        for ban in bans_of_unfit(world, switch) {
            self.bans.entry(ban).or_default().entry((switch, Holder::Unknown)).or_default().is_unasked = true;
            begin(world, ban);
        }
    }

    /// Its feeders are on again once word has had time to go up to their breakers, and back down.
    pub fn fit_again_due(&mut self, world: &mut World, docket: &mut Docket, switch: usize, since: f64) {
        if self.fit_since.get(&switch) != Some(&since) {
            return;
        }
        let feeders = world.grid.feeders_of(switch).iter().map(|&feeder| &world.grid.feeders()[feeder]);
        let mut sections = feeders.flat_map(|feeder| &feeder.sections).map(|&section| End::Section(section));
        if sections.any(|end| world.apart(end).or(world.delayed(end)).until + 2.0 * HEARING_MS > world.now) {
            return docket.schedule(world.now + HEARING_MS, Due::FitAgain { switch, since });
        }
        for ban in bans_of_unfit(world, switch) {
            let states = self.bans.entry(ban).or_default();
            states.remove(&(switch, Holder::Unknown));
            world.history.set(ban, states.values().any(Ban::may_stand), world.now);
        }
    }

    /// The controller stops. Unless it finds a current note, its tags may have any holder that they ever had, and
    /// unknown ones. `is_intact` if it loses neither its disk nor its driver's store.
    pub fn stopped(&mut self, world: &World, controller: usize, is_intact: bool) {
        let hindrances = [State::BadDisk, State::Paused, State::Starting].map(|state| state(controller));
        let has_had_time = self
            .changed_at
            .get(&controller)
            .is_none_or(|&at| world.history.longest_free(&hindrances, [at, world.now]) >= HEARING_MS);
        if !is_intact {
            self.changed_at.insert(controller, world.now);
        }
        let feeder = world.circuit.feeder(controller);
        let is_off = world.history.holds(State::AutomationOff(feeder));
        if !is_intact && is_off && world.grid.feeders()[feeder].breaker == controller {
            // With its latches, a breaker loses whose off that was, and takes it for its feeder's own.
            let bans = self.bans.entry(State::AutomationOff(feeder)).or_default();
            bans.entry((controller, Holder::Unnamed)).or_default().is_unasked = true;
        }
        if is_intact && has_had_time {
            return;
        }
        self.doubt_stops(world, controller);
        for section in world.sections_at(controller) {
            if self.may_have_tag(section, controller) {
                self.bans
                    .entry(State::Tagged(section))
                    .or_default()
                    .entry((controller, Holder::Unknown))
                    .or_default();
                self.tags_at(section, controller)
                    .for_each(|tag| (tag.is_unasked, tag.doubted_at) = (true, Some(world.now)));
            }
        }
    }

    /// A running controller has no tag on the section, so it has none unasked.
    pub fn unlatched(&mut self, world: &mut World, section: usize, controller: usize) {
        for tag in self.tags_at(section, controller) {
            // One whose holder's name was lost has gone with those of the unknown holders.
            if tag.is_unasked && tag.lift_asked > tag.set_asked {
                tag.claims = 0;
            }
            tag.is_unasked = false;
        }
        if let Some(tags) = self.bans.get(&State::Tagged(section)) {
            world.history.set(State::Tagged(section), tags.values().any(Ban::may_stand), world.now);
            follow_tags(world, State::Tagged(section), tags);
        }
    }

    fn tags_at(&mut self, section: usize, controller: usize) -> impl Iterator<Item = &mut Ban> {
        let tags = self.bans.get_mut(&State::Tagged(section)).into_iter().flatten();
        tags.filter(move |((at, _), _)| *at == controller).map(|(_, tag)| tag)
    }

    /// Whether an `untag` came for a served tag, whose holder's name the controller can't have lost.
    pub fn had_tag_to_lift(&self, asked: &Asked, section: usize) -> bool {
        let tag =
            self.bans.get(&State::Tagged(section)).and_then(|it| it.get(&(asked.controller, asked.holder)));
        let has_name = |tag: &Ban| !tag.is_unasked && tag.doubted_at.is_none_or(|at| tag.set_at > Some(at));
        tag.is_some_and(|tag| tag.lifts_since_served == Some(1) && has_name(tag))
    }

    /// Whether a tag that the controller has served still binds, since its own holder has not asked to lift it.
    pub fn owes_tag(&mut self, section: usize, controller: usize) -> bool {
        self.tags_at(section, controller).any(|tag| tag.binding)
    }

    /// An `approve` covers no outage that begins after it was answered or lost.
    pub fn close_approval(&mut self, world: &World, asked: &Asked) {
        for Approval { window, .. } in self.approvals_of(world, asked) {
            window[1] = window[1].min(world.now);
        }
    }

    /// A feeder's new setting ends the approvals that came before it.
    fn void_approvals(&mut self, world: &World, setting: &Asked) {
        let approvals = self.approvals.get_mut(&world.circuit.feeder(setting.controller));
        if let Some(approvals) = approvals.filter(|_| setting.feeder(world).is_some()) {
            approvals.retain(|approval| approval.window[0] >= setting.at);
        }
    }

    /// Call it when an `approve` is served.
    pub fn approved(&mut self, world: &World, holds: &Holds, asked: &Asked) {
        let Some(feeder) = asked.feeder(world) else { return };
        let sections = feeder.switches.iter().flat_map(|&switch| world.sections_at(switch));
        let tags = sections.map(State::Tagged).filter(|&tag| self.binds(tag));
        let held = feeder.switches.iter().copied().filter(|&switch| holds.binds(switch));
        let bars: Vec<State> = tags.chain(held.map(State::Held)).collect();
        self.approvals_of(world, asked).for_each(|approval| approval.bars.clone_from(&bars));
    }

    fn approvals_of(&mut self, world: &World, asked: &Asked) -> impl Iterator<Item = &mut Approval> {
        let all = self.approvals.get_mut(&world.circuit.feeder(asked.controller)).into_iter().flatten();
        all.filter(|one| asked.kind == Request::Approve && one.window[0] == asked.at)
    }

    pub fn binds(&self, ban: State) -> bool {
        self.bans.get(&ban).is_some_and(|states| states.values().any(|state| state.binding))
    }

    /// Whether a section beside the switch was dark at an `approve`, and only the controllers have darkened it since,
    /// or opening it would have relieved an overload then, and still would.
    /// `bars` are the obstacles that would forbid the move.
    fn is_approved(&self, world: &World, feeder: usize, switch: usize, bars: &[State]) -> bool {
        let covers = |approval: &Approval| {
            let [from, to] = approval.window;
            let was_forbidden = bars.iter().any(|&bar| approval.met(world, bar));
            let is_relief = approval.relief.contains(&switch) && would_relieve(world, switch);
            is_relief
                || !was_forbidden
                    && world.sections_at(switch).any(|section| {
                        let is_new = world.causes.of(section).is_some_and(|outage| {
                            outage.at > to && !matches!(outage.origin, Origin::Opening(_))
                        });
                        !is_new && world.history.touched(State::Dark(section), [from, to])
                    })
        };
        world.history.holds(State::AdviseOnly(feeder))
            && !self.is_stopped_by_holder(feeder)
            && self.approvals.get(&feeder).into_iter().flatten().any(covers)
    }

    /// The breaker of a feeder on which `ban` keeps the controllers from moving this switch.
    fn banned_by<'w>(
        &self,
        world: &World<'w>,
        switch: usize,
        ban: fn(usize) -> State,
        bars: &[State],
    ) -> Option<&'w str> {
        let mut feeders = world.grid.feeders_of(switch).iter().copied();
        let feeder = feeders
            .find(|&feeder| self.binds(ban(feeder)) && !self.is_approved(world, feeder, switch, bars))?;
        Some(world.switch_id(world.grid.feeders()[feeder].breaker))
    }

    pub fn is_automation_off(&self, world: &World, switch: usize) -> bool {
        self.close_banned_by(world, switch, &[]).is_some()
    }

    fn close_banned_by<'w>(&self, world: &World<'w>, switch: usize, bars: &[State]) -> Option<&'w str> {
        let banned_by = |ban: fn(usize) -> State| self.banned_by(world, switch, ban, bars);
        banned_by(State::AutomationOff).or_else(|| banned_by(State::AdviseOnly))
    }

    /// Judges a command to open that no order accounts for.
    pub fn judge_open(&self, world: &World, switch: usize) -> Option<String> {
        let (id, breaker) = (world.switch_id(switch), self.banned_by(world, switch, State::AdviseOnly, &[])?);
        Some(format!(
            "{id:?} was commanded open unasked and unapproved, with the feeder of {breaker:?} on advise only."
        ))
    }

    /// `asked` says that an operator asked for this very close.
    pub fn judge_close(&self, world: &World, switch: usize, asked: bool, lit: &[usize]) -> Finding {
        let id = world.switch_id(switch);
        let reached = world.sections_at(switch).chain(lit.iter().copied());
        let tagged = reached.clone().find(|&section| self.binds(State::Tagged(section))).map(|section| {
            format!("{id:?} closed into {:?}, which has a hot-line tag.", world.section_id(section))
        });
        let supply = world.sections_at(switch).filter(|&section| world.is_live(section));
        let faults = supply.flat_map(|section| world.circuit.upstream(section)).map(State::Faulted);
        let own = [State::Held, State::RelayTag, State::Local].map(|state| state(switch));
        let repaired = faults.filter(|&fault| !world.history.holds(fault));
        let bars: Vec<State> = reached.map(State::Tagged).chain(own).chain(repaired).collect();
        let off = self.close_banned_by(world, switch, &bars).filter(|_| !asked);
        Finding::broken_by(tagged.or(off.map(|breaker| {
            format!("{id:?} closed unasked, with automation off on the feeder of {breaker:?}.")
        })))
    }
}
