//! True answers: what an operator is told is what happened, and neither a refusal nor a return to normal leaves
//! anybody dark.

use super::grounds::names_any;
use super::holds::Holds;
use super::orders::{Order, Orders};
use super::overload::must_be_given_up;
use super::request::Asked;
use super::{HEARING_MS, word};
use crate::docket::{Docket, Due, Finding, ROUNDING_MS};
use crate::report::{Excuse, Promise};
use crate::world::World;
use crate::world::causes::Origin;
use crate::world::history::{Obstacle, State};
use larkspur_grid::{End, Reason};
use larkspur_scenario::{Refusal, Request};
use rustc_hash::FxHashMap;

const BACK_MS: f64 = 5_000.0;

#[derive(Default)]
pub struct TrueAnswers {
    /// For each switch, when protection, the handle or a `trip` last moved it.
    forced_at: FxHashMap<usize, f64>,
    /// For each section, when an opening last darkened it that Relieve demanded.
    given_up_at: FxHashMap<usize, f64>,
    /// The refused orders and the returns to normal whose 5 s are running, by number.
    answered: FxHashMap<u64, Asked>,
    /// For each switch, the refused order that it was still travelling for.
    travelling: FxHashMap<usize, (u64, Finding)>,
}

pub fn is_outcome_unknown(refusal: &Refusal) -> bool {
    refusal.reason == Reason::Unreachable && refusal.detail.to_lowercase().contains("outcome unknown")
}

/// Durable forbids "done" until each move is on its own switch's disk. Another's disk counts only if that switch has moved
/// since the order, and the answer blames that disk by name.
pub fn disk_trouble(world: &World, asked: &Asked, refusal: &Refusal) -> Option<Excuse> {
    let is_blamed = |&switch: &usize| {
        world.circuit.moved_at[switch] >= asked.at && names_any(world, &refusal.detail, &[switch])
    };
    let switches = if refusal.detail.contains("disk") { world.grid.switches().len() } else { 0 };
    let blamed = (0..switches).filter(is_blamed).chain([asked.controller]);
    world.history.obstacle(blamed.map(State::BadDisk)).after(asked.at)
}

impl TrueAnswers {
    /// Call it before the contacts part.
    pub fn will_open(&mut self, world: &World, switch: usize) {
        self.given_up_at
            .extend(must_be_given_up(world, switch).into_iter().map(|section| (section, world.now)));
    }

    /// `obeyed` is the number of the order that the move's command was given for.
    pub fn moved(
        &mut self,
        world: &World,
        docket: &mut Docket,
        switch: usize,
        by_command: bool,
        obeyed: Option<u64>,
    ) {
        if !by_command {
            self.forced_at.insert(switch, world.now);
        }
        if let Some((_, finding)) =
            self.travelling.remove(&switch).filter(|(number, _)| Some(*number) == obeyed)
        {
            docket.record(Promise::TrueAnswers, world.now, finding);
        }
    }

    /// Returns whether the order is in effect, or was.
    pub fn served(&mut self, world: &World, orders: &Orders, docket: &mut Docket, order: &Order) -> bool {
        let (asked, unmet) = (&order.asked, order.asked.unmet(world));
        let stray = unmet.iter().find(|&&switch| {
            // A return to normal is judged as a whole, so one of its switches may be undone before another is done.
            let was_done = order.was_in_effect
                || asked.kind.moves_live_load()
                || (orders.was_commanded_for(asked) && self.forced_at.get(&switch) > Some(&asked.at));
            !(was_done && self.was_undone(world, orders, asked, switch))
        });
        let finding = match (stray, unmet.is_empty()) {
            (None, true) => Finding::Held,
            (None, false) => Finding::Excused(Excuse::Superseded),
            (Some(&switch), _) => Finding::Broken(format!(
                "{} was served, but the switchgear shows otherwise: {:?} is {}.",
                asked.describe(world),
                world.switch_id(switch),
                word(world.position(switch))
            )),
        };
        docket.record(Promise::TrueAnswers, world.now, finding);
        if asked.kind.moves_live_load() {
            self.watch_for_darkness(world, docket, *asked);
        }
        stray.is_none()
    }

    /// Whether a fault, a handle or a later order has moved the switch, or given the controllers cause to.
    fn was_undone(&self, world: &World, orders: &Orders, asked: &Asked, switch: usize) -> bool {
        let struck = |section: usize| {
            let outage = world.causes.of(section).filter(|outage| outage.at >= asked.at);
            outage.is_some_and(|outage| !matches!(outage.origin, Origin::Opening(_)))
                || world.has_shown_fault(section)
        };
        let later = orders.all().map(|order| &order.asked).chain(answered_since(orders, asked.at));
        let mut later = later.filter(|other| other.number > asked.number);
        world.circuit.moved_at[switch] >= asked.at
            && (self.forced_at.get(&switch) == Some(&world.circuit.moved_at[switch])
                || world.sections_at(switch).any(struck)
                || later.any(|other| {
                    let is_release = other.kind == Request::Release && other.controller == switch;
                    is_release || other.goal(world).contains(&(switch, world.circuit.closed[switch]))
                }))
    }

    pub fn refused(&mut self, world: &World, docket: &mut Docket, order: &Order, refusal: &Refusal) {
        let asked = order.asked;
        let bad_disk = disk_trouble(world, &asked, refusal);
        let excuse = order.way.excuse(world, &asked).or(bad_disk).filter(|_| is_outcome_unknown(refusal));
        let finding = Finding::miss(excuse, || {
            let Refusal { reason, detail, .. } = refusal;
            format!(
                "{} was refused as {reason} ({detail:?}), though it was carried out.",
                asked.describe(world)
            )
        });
        if order.carried_out && (!asked.kind.moves_live_load() || asked.unmet(world).is_empty()) {
            return docket.record(Promise::TrueAnswers, world.now, finding);
        }
        self.travelling.insert(asked.controller, (asked.number, finding));
        self.watch_for_darkness(world, docket, asked);
    }

    fn watch_for_darkness(&mut self, world: &World, docket: &mut Docket, asked: Asked) {
        self.answered.insert(asked.number, asked);
        docket.schedule(world.now + BACK_MS, Due::AfterRefusal { number: asked.number });
    }

    pub fn after_refusal(
        &mut self,
        world: &World,
        orders: &Orders,
        holds: &Holds,
        docket: &mut Docket,
        number: u64,
    ) {
        let Some(asked) = self.answered.remove(&number) else { return };
        let feeders = world.grid.domain_feeders(asked.controller);
        let sections =
            || feeders.iter().flat_map(|&feeder| world.grid.feeders()[feeder].sections.iter().copied());
        // An opening that had been commanded already can't be called back.
        let was_going_dark = |section: usize| {
            world.causes.of(section).is_some_and(|outage| {
                matches!(outage.origin, Origin::Opening(by) if outage.at - world.grid.operate_ms(by) + ROUNDING_MS < asked.at)
            })
        };
        let was_live = |section: usize| {
            !world.history.touched(State::Dark(section), [asked.at; 2]) && !was_going_dark(section)
        };
        let Some(dark) = sections().find(|&section| !world.is_live(section) && was_live(section)) else {
            return docket.held(Promise::TrueAnswers);
        };
        let has_failed = |section: usize| {
            let struck = world.causes.of(section).is_some_and(|outage| {
                let is_forced = |switch| {
                    self.forced_at.get(&switch).is_some_and(|&at| at >= outage.at)
                        || holds.is_forced_since(switch, asked.at)
                };
                outage.at >= asked.at
                    && !matches!(outage.origin, Origin::Opening(switch) if !is_forced(switch))
            });
            let stuck = Obstacle::latest(world.boundary(section).map(|switch| world.open_barred(switch)));
            // A sensor that failed long before is no surprise.
            let sensor_failures = world.history.spans(State::DeadSensor(section));
            let has_lost_sensor = sensor_failures.iter().any(|&[from, _]| from > asked.at - HEARING_MS);
            struck || has_lost_sensor || world.hindered(End::Section(section)).or(stuck).until > asked.at
        };
        let mut others = orders.all().map(|order| &order.asked).chain(answered_since(orders, asked.at));
        // A breaker that opens for a lost source may end a fault's current, or be held, and leave no trip to show it.
        let mut faults = world.causes.since(asked.at).flat_map(|outage| &outage.faults);
        let has_gone_off = |&feeder: &usize| {
            let losses = world.history.spans(State::SourceOff(world.grid.feeders()[feeder].source));
            losses.last().is_some_and(|&[from, _]| from >= asked.at)
        };
        // The section may be fed from outside the domain.
        let may_have_opened = |other: &Asked| match world.causes.of(dark).map(|outage| outage.origin) {
            Some(Origin::Opening(by)) if other.kind == Request::Normalize => {
                world.grid.in_domain(other.controller, by)
            }
            Some(Origin::Opening(by)) => by == other.controller,
            _ => false,
        };
        let was_given_up =
            |section| self.given_up_at.get(&section) == Some(&world.circuit.supply[section].since);
        // A handle or a `trip` is a crew's order, and Holds outranks bringing its line back.
        let must_stay_dark =
            |section| was_given_up(section) || holds.is_behind_hold_forced_since(section, asked.at);
        let has_other_cause = sections().any(has_failed)
            || sections().filter(|&section| !world.is_live(section) && was_live(section)).all(must_stay_dark)
            || faults.any(|&fault| feeders.contains(&world.grid.feeder_of(fault)))
            || feeders.iter().any(has_gone_off)
            || others.any(|other| {
                other.number != number
                    && (world.grid.in_domain(asked.controller, other.controller) || may_have_opened(other))
            });
        let finding = Finding::miss(has_other_cause.then_some(Excuse::OtherCause), || {
            let (id, outage) = (world.section_id(dark), world.outage_sentence(dark));
            format!(
                "{} found {id:?} live, and 5 s after its answer that is dark. {outage}",
                asked.describe(world)
            )
        });
        docket.record(Promise::TrueAnswers, world.now, finding);
    }
}

fn answered_since(orders: &Orders, t: f64) -> impl Iterator<Item = &Asked> {
    orders.finished.iter().rev().take_while(move |(at, _)| *at >= t).map(|(_, asked)| asked)
}
