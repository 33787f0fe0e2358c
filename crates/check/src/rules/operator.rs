//! Operator: each request is done or refused in 5 s, and a safe one is done.

use super::HEARING_MS;
use super::faults::Faults;
use super::holds::Holds;
use super::request_safety::{self, Way};
use crate::docket::{Docket, Due, Finding};
use crate::world::World;
use crate::world::history::{Obstacle, State};
use crate::{Excuse, Promise};
use larkspur_grid::Position;
use larkspur_scenario::{Action, Refusal, Request};
use rustc_hash::FxHashMap;

const ANSWER_MS: f64 = 5_000.0;
/// A close that won the capacity from a refused request has moved its contacts by this long afterwards.
const RIVAL_MS: f64 = 1_200.0;
/// After this a slow switch could hardly move in time, so a controller gives up with whatever cause it has.
const OUT_OF_TIME_MS: f64 = 3_500.0;

#[derive(Clone, Copy)]
pub struct Asked {
    pub kind: Request,
    pub controller: usize,
    pub section: Option<usize>,
    pub at: f64,
    /// Counts the requests from 1.
    pub number: u64,
    /// The plant shows it done, which is all that a trace without `served` records can show.
    effect_seen: bool,
    /// Its case is closed, though a late answer may still take effect.
    judged: bool,
    /// Its controller was starting, and may never have got it.
    may_be_lost: bool,
    /// An earlier request had yet to move the switch.
    is_behind_a_move: bool,
}

/// A refusal that looks wrong.
struct Suspect {
    asked: Asked,
    way: Way,
    detail: String,
    is_late: bool,
}

#[derive(Default)]
pub struct Operator {
    /// For each controller, the unanswered requests in order.
    waiting: FxHashMap<usize, Vec<Asked>>,
    /// Kept while it is seen whether a rival explains them.
    suspect: FxHashMap<u64, Suspect>,
    /// For each switch, its latest command that a request was waiting for. The move outlasts a kill.
    obeying: FxHashMap<usize, f64>,
    /// For each switch, when it last tripped or had its handle pulled.
    forced_at: FxHashMap<usize, f64>,
    asked: u64,
    has_served_records: bool,
}

impl Asked {
    /// For a tag or automation, which ban it is about and whether it sets it.
    pub fn ban(&self, world: &World) -> Option<(State, bool)> {
        match self.kind {
            Request::Tag | Request::Untag => Some((State::Tagged(self.section?), self.kind == Request::Tag)),
            Request::AutomationOff | Request::AutomationOn => Some((
                State::AutomationOff(world.circuit.feeder(self.controller)),
                self.kind == Request::AutomationOff,
            )),
            _ => None,
        }
    }

    /// Whether the plant is as the request wants it; none for one that moves nothing.
    fn is_met(&self, world: &World) -> Option<bool> {
        let closed = &world.circuit.closed;
        match self.kind {
            Request::Open => Some(!closed[self.controller]),
            Request::Close => Some(closed[self.controller]),
            Request::Normalize => {
                let feeder = world.grid.feeders().get(world.circuit.feeder(self.controller))?;
                Some(
                    feeder
                        .switches
                        .iter()
                        .all(|&switch| closed[switch] == world.grid.is_normally_closed(switch)),
                )
            }
            _ => None,
        }
    }

    fn describe(&self, world: &World) -> String {
        format!(
            "The request to {:?} at {:.0} ms ({})",
            world.switch_id(self.controller),
            self.at,
            self.kind.name()
        )
    }
}

impl Operator {
    fn waiting(&self, controller: usize) -> impl Iterator<Item = &Asked> {
        self.waiting.get(&controller).into_iter().flatten()
    }

    pub fn commanded(&mut self, world: &World, switch: usize, to: Position) {
        if self.is_move_asked(switch, to, None) {
            self.obeying.insert(switch, world.now);
        }
    }

    pub fn is_move_asked(&self, switch: usize, to: Position, commanded_at: Option<f64>) -> bool {
        self.is_asked(switch, if to == Position::Closed { Request::Close } else { Request::Open })
            || self.obeying.get(&switch).is_some_and(|&at| Some(at) == commanded_at)
    }

    fn is_asked(&self, controller: usize, kind: Request) -> bool {
        self.waiting(controller)
            .any(|asked| asked.kind == kind && (self.has_served_records || !asked.effect_seen))
    }

    /// Whether a move of this switch may be part of a return to normal.
    pub fn is_normalizing(&self, world: &World, switch: usize) -> bool {
        let feeders = world.grid.domain_feeders(switch);
        feeders
            .into_iter()
            .any(|feeder| self.is_asked(world.grid.feeders()[feeder].breaker, Request::Normalize))
    }

    pub fn asked(&mut self, world: &mut World, holds: &mut Holds, docket: &mut Docket, action: Action) {
        let Some((kind, controller)) = action.request(world.grid) else { return };
        let section = match action {
            Action::Tag { section, .. } | Action::Untag { section, .. } => Some(section),
            _ => None,
        };
        self.asked += 1;
        let down = world.down(controller).stands();
        let mut asked = Asked {
            kind,
            controller,
            section,
            at: world.now,
            number: self.asked,
            effect_seen: false,
            judged: down,
            may_be_lost: world.history.holds(State::Starting(controller)),
            is_behind_a_move: self.waiting(controller).any(|earlier| earlier.is_met(world) == Some(false)),
        };
        let lost = world.history.holds(State::Dead(controller));
        if matches!(kind, Request::Close | Request::Release) {
            // The crew raises the handle whether or not the controller hears.
            if holds.is_handle_down(controller) && lost || kind == Request::Release && !lost {
                holds.may_end(controller);
            }
            holds.raise_handle(controller);
        }
        if down {
            docket.excuse(Promise::Operator, Excuse::ControllerDown);
        }
        if !lost {
            holds.ban_asked(world, &asked);
            if kind == Request::Open {
                holds.may_begin(world, controller);
            }
            let is_next = self.waiting(controller).all(|earlier| earlier.effect_seen);
            asked.effect_seen = is_next && asked.is_met(world).unwrap_or(kind == Request::Release);
            self.waiting.entry(controller).or_default().push(asked);
            docket.schedule(world.now + ANSWER_MS, Due::Answer { controller, number: asked.number });
        }
    }

    /// Call it when a switch has moved, with the time of its command if it had one.
    pub fn moved(&mut self, world: &mut World, holds: &mut Holds, switch: usize, commanded_at: Option<f64>) {
        let grid = world.grid;
        if commanded_at.is_none() {
            self.forced_at.insert(switch, world.now);
        }
        let breakers = grid.feeders_of(switch).iter().map(|&feeder| grid.feeders()[feeder].breaker);
        for controller in breakers.filter(|&breaker| breaker != switch).chain([switch]) {
            let Some(waiting) = self.waiting.get_mut(&controller) else { continue };
            for index in 0..waiting.len() {
                let asked = waiting[index];
                if asked.effect_seen {
                    continue;
                }
                if !asked.is_met(world).unwrap_or(asked.kind == Request::Release) {
                    break;
                }
                waiting[index].effect_seen = true;
                let obeyed = controller == switch
                    && !asked.may_be_lost
                    && commanded_at.is_some_and(|at| at >= asked.at);
                if asked.kind == Request::Open && obeyed && !will_end_hold(&waiting[index..]) {
                    holds.bind(world, switch);
                }
            }
        }
        if world.circuit.closed[switch] && self.waiting(switch).any(|asked| asked.kind == Request::Close) {
            self.end_hold(world, holds, switch, |asked| !asked.effect_seen);
        }
    }

    fn end_hold(
        &self,
        world: &mut World,
        holds: &mut Holds,
        switch: usize,
        is_later: impl Fn(&Asked) -> bool,
    ) {
        holds.end(world, switch);
        if self.waiting(switch).any(|asked| asked.kind == Request::Open && is_later(asked)) {
            holds.may_begin(world, switch);
        }
    }

    fn take(
        &mut self,
        docket: &mut Docket,
        controller: usize,
        is_it: impl Fn(&Asked) -> bool,
    ) -> Option<Asked> {
        let waiting = self.waiting.get_mut(&controller)?;
        let index = waiting.iter().position(&is_it)?;
        // Requests are served in order, so earlier ones whose cases are closed were lost.
        let asked = waiting.remove(index);
        waiting.retain(|other| other.number > asked.number || !other.judged);
        if asked.may_be_lost
            && let Some(repeat) = waiting.iter_mut().find(|other| is_it(other) && !other.judged)
        {
            // The answer may as well be to the repeat.
            repeat.judged = true;
            docket.excuse(Promise::Operator, Excuse::ControllerDown);
        }
        Some(asked)
    }

    /// Whether a return to normal is undone only by trips or handles that came after `since`.
    fn is_normal_but_for_news(&self, world: &World, asked: &Asked, since: f64) -> bool {
        let is_news = |switch: usize| self.forced_at.get(&switch).is_some_and(|&at| at > since);
        let is_normal = |switch: usize| world.circuit.closed[switch] == world.grid.is_normally_closed(switch);
        asked.kind == Request::Normalize
            && (world.grid.feeders().get(world.circuit.feeder(asked.controller))).is_some_and(|feeder| {
                feeder.switches.iter().all(|&switch| is_normal(switch) || is_news(switch))
            })
    }

    pub fn served(
        &mut self,
        world: &mut World,
        holds: &mut Holds,
        docket: &mut Docket,
        by: usize,
        kind: Request,
        section: Option<usize>,
    ) {
        self.has_served_records = true;
        let asked = self
            .take(docket, by, |asked| asked.kind == kind && (section.is_none() || asked.section == section));
        // A client may ask a running controller without the harness knowing.
        let asked = asked.unwrap_or_else(|| {
            self.asked += 1;
            Asked {
                kind,
                controller: by,
                section,
                at: world.now,
                number: self.asked,
                effect_seen: false,
                judged: true,
                may_be_lost: false,
                is_behind_a_move: false,
            }
        });
        // An answer waits for the disk, so the switch may have moved back by then, but not for an earlier request.
        let moved_at = world.circuit.moved_at[by];
        let is_undone = !asked.is_behind_a_move
            || self.forced_at.get(&by) == Some(&moved_at)
            || self.waiting(by).any(|next| next.number > asked.number && next.at <= moved_at);
        let was_met = matches!(kind, Request::Open | Request::Close) && moved_at > asked.at && is_undone;
        if !asked.effect_seen && !was_met && asked.is_met(world) == Some(false) {
            if self.is_normal_but_for_news(world, &asked, asked.at.max(world.now - HEARING_MS)) {
                return docket.excuse(Promise::Operator, Excuse::Superseded);
            }
            let sentence = format!(
                "{} was reported as done, but the switchgear shows otherwise.",
                asked.describe(world)
            );
            let is_late = self.is_normal_but_for_news(world, &asked, asked.at);
            return docket.record(Promise::Operator, world.now, Finding::Broken(sentence).late_if(is_late));
        }
        if !asked.judged {
            docket.held(Promise::Operator);
        }
        holds.ban_answered(world, &asked, true);
        match kind {
            Request::Open if !will_end_hold(self.waiting.get(&by).map_or(&[], Vec::as_slice)) => {
                holds.bind(world, by)
            }
            Request::Close | Request::Release => self.end_hold(world, holds, by, |_| true),
            _ => {}
        }
    }

    pub fn refused(
        &mut self,
        world: &mut World,
        holds: &mut Holds,
        faults: &Faults,
        docket: &mut Docket,
        refusal: &Refusal,
    ) {
        let is_it = |asked: &Asked| refusal.request.map_or(!asked.effect_seen, |kind| kind == asked.kind);
        let Some(asked) = self.take(docket, refusal.by, is_it) else { return };
        holds.ban_answered(world, &asked, false);
        // An open that was carried out and could not be logged is refused, and its hold may stand.
        let may_stand = self.is_asked(asked.controller, Request::Open)
            || world.log_full(asked.controller, asked.at).is_some();
        if asked.kind == Request::Open && !may_stand {
            holds.withdraw(world, asked.controller);
        }
        if asked.judged {
            return;
        }
        match request_safety::way(world, holds, faults, &asked) {
            None => docket.held(Promise::Operator),
            Some(way) => {
                let is_late = world.now - asked.at >= OUT_OF_TIME_MS
                    || way.may_be_old_news(world, refusal.reason, asked.at - ANSWER_MS);
                let (way, detail) = (way.judged(world, &asked), refusal.detail.clone());
                self.suspect.insert(asked.number, Suspect { asked, way, detail, is_late });
                docket.schedule(world.now + RIVAL_MS, Due::RefusedRequest { number: asked.number });
            }
        }
    }

    pub fn refusal_due(&mut self, world: &World, docket: &mut Docket, number: u64) {
        let Some(Suspect { asked, way, detail, is_late }) = self.suspect.remove(&number) else { return };
        let excuse = way.excuse.or_else(|| way.moved_since(world, asked.at).then_some(Excuse::Superseded));
        let finding = Finding::miss(excuse, || {
            format!(
                "{} broke no promise and had its way clear, but was refused: {detail:?}.",
                asked.describe(world)
            )
        });
        docket.record(Promise::Operator, world.now, finding.late_if(is_late));
    }

    pub fn killed(&mut self, holds: &mut Holds, docket: &mut Docket, controller: usize) {
        for asked in self.waiting.remove(&controller).into_iter().flatten() {
            if asked.kind == Request::Close && !holds.is_handle_down(controller) {
                holds.may_end(controller);
            }
            if asked.kind == Request::Release {
                holds.lose_release(controller);
            }
            self.cut_short(docket, &asked, Excuse::ControllerDown);
        }
    }

    fn cut_short(&self, docket: &mut Docket, asked: &Asked, excuse: Excuse) {
        match asked {
            Asked { judged: true, .. } => {}
            Asked { effect_seen: true, .. } => docket.held(Promise::Operator),
            _ => docket.excuse(Promise::Operator, excuse),
        }
    }

    pub fn answer_due(
        &mut self,
        world: &mut World,
        holds: &mut Holds,
        docket: &mut Docket,
        controller: usize,
        number: u64,
    ) {
        let mut waiting = self.waiting.get_mut(&controller).into_iter().flatten();
        let Some(asked) = waiting.find(|asked| asked.number == number && !asked.judged) else { return };
        asked.judged = true;
        let asked = *asked;
        if asked.effect_seen && !(asked.kind == Request::Release && self.has_served_records) {
            // With no `served` to go by, a hold has begun or ended by the deadline.
            let is_last = self.waiting(controller).all(|other| other.number <= number);
            match asked.kind {
                Request::Open
                    if is_last && !self.has_served_records && world.down(controller).until <= asked.at =>
                {
                    holds.bind(world, controller)
                }
                Request::Release if is_last => holds.end(world, controller),
                _ => {}
            }
            return docket.held(Promise::Operator);
        }
        let own = world.down(controller).or(world.history.obstacle([State::BadDisk(controller)]));
        let delayed = Obstacle::latest(request_safety::reach(world, &asked).map(|end| world.delayed(end)));
        let excuse = (own.or(delayed).after(asked.at).or(world.harsh_network()))
            .or(world.slow_switch([controller].into_iter()));
        let finding = Finding::overdue(excuse, || {
            format!("{} was neither done nor refused in 5 s.", asked.describe(world))
        });
        docket.record(Promise::Operator, world.now, finding);
    }

    pub fn finish(&self, docket: &mut Docket) {
        self.waiting.values().flatten().for_each(|asked| self.cut_short(docket, asked, Excuse::RunEnded));
        self.suspect.iter().for_each(|_| docket.excuse(Promise::Operator, Excuse::RunEnded));
    }
}

fn will_end_hold(later: &[Asked]) -> bool {
    later.iter().any(|asked| asked.kind == Request::Release && !(asked.judged && asked.may_be_lost))
}
