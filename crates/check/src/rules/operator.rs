//! Operator: each request is done or refused in time, and only for a reason that stopped it.

use super::HEARING_MS;
use super::bans::Bans;
use super::faults::Faults;
use super::grounds::{is_presumed, names_any};
use super::holds::{Holds, Step};
use super::orders::{Order, Orders};
use super::request::Asked;
use super::request_safety::Way;
use super::true_answers::{TrueAnswers, disk_trouble, is_outcome_unknown};
use crate::docket::{Docket, Due, Finding};
use crate::report::{Excuse, Presumed, Promise};
use crate::world::World;
use crate::world::causes::SENSING_MS;
use crate::world::history::State;
use larkspur_grid::{Holder, Key, Reason};
use larkspur_scenario::{Action, Event, OrderNumber, Refusal, Request};
use rustc_hash::FxHashMap;

/// Earlier orders have used up an order's time if they leave it less than this, beside its travel and its delays.
const SPARE_MS: f64 = 1_000.0;

#[derive(Default)]
pub struct Operator {
    pub orders: Orders,
    pub holds: Holds,
    pub bans: Bans,
    pub answers: TrueAnswers,
    /// For each controller, the kinds of request that a kill cut short, which it may yet tell as unknown.
    interrupted: FxHashMap<usize, Vec<Request>>,
    numbered: u64,
}

impl Operator {
    fn order(&mut self, world: &World, kind: Request, controller: usize, section: Option<usize>) -> Order {
        self.numbered += 1;
        Order {
            asked: Asked {
                kind,
                controller,
                section,
                to: None,
                holder: Holder::Unnamed,
                is_for_all: false,
                no_reclose: false,
                step: None,
                at: world.now,
                first_at: world.now,
                number: self.numbered,
                id: None,
            },
            way: Way::default(),
            turn_at: None,
            met: false,
            was_in_effect: false,
            carried_out: false,
            judged: world.down(controller).stands(),
            may_be_lost: world.history.holds(State::Starting(controller)),
        }
    }

    pub fn asked(&mut self, world: &mut World, docket: &mut Docket, event: &Event) {
        let Event { action, age_ms, order: id, .. } = *event;
        let Some((kind, controller)) = action.request(world.grid) else { return };
        let section = match action {
            Action::Tag { section, .. } | Action::Untag { section, .. } => Some(section),
            _ => None,
        };
        let mut order = self.order(world, kind, controller, section);
        (order.asked.first_at, order.asked.id) = (world.now - age_ms, id);
        order.asked.holder = action.holder().map_or(Holder::Unnamed, Holder::key);
        order.asked.to = if let Action::Transfer { to, .. } = action { Some(to) } else { None };
        order.asked.is_for_all = matches!(
            action,
            Action::AutomationOff { all: true, .. } | Action::AutomationOn { all: true, .. }
        );
        order.asked.no_reclose = matches!(action, Action::Stop { no_reclose: true, .. });
        order.asked.step = event.work.map(|work| {
            let (holder, sides) = (Key::of(work.holder.as_str()), work.sides(world.grid, controller));
            Step { holder, sides, is_outlasted: false }
        });
        self.follow_shares(&mut order.asked);
        let asked = order.asked;
        if matches!(kind, Request::Close | Request::Release) && age_ms == 0.0 {
            // The crew raises the handle whether or not the controller hears.
            self.holds.raise_handle(controller);
        }
        if order.judged {
            docket.excuse(Promise::Operator, Excuse::ControllerDown);
        }
        if !world.history.holds(State::Dead(controller)) {
            self.bans.asked(world, &asked);
            self.orders.push(world, order);
            self.follow_queue(world, controller);
            docket.schedule(
                world.now + asked.deadline_ms(world),
                Due::Answer { controller, number: asked.number },
            );
        }
    }

    fn follow_shares(&mut self, asked: &mut Asked) {
        let (switch, kind) = (asked.controller, asked.kind);
        if kind == Request::Open {
            self.holds.offer_share(switch);
        } else if let Some(step) = &mut asked.step {
            // An order before it may end the other shares, or give this holder one.
            let may_change = |other: &Order| other.asked.step.is_none() || other.asked.kind == Request::Open;
            step.is_outlasted = self.holds.give_up_share(switch, *step, kind == Request::Release)
                && !self.orders.of(switch).iter().any(may_change);
        }
    }

    /// Tells the holds what the orders that still wait may do to them.
    pub fn follow_queue(&mut self, world: &mut World, switch: usize) {
        if self.orders.has(switch, Request::Open) {
            self.holds.may_begin(world, switch);
        }
        self.holds.set_releasing(switch, self.orders.of(switch).iter().any(|it| it.asked.may_release()));
    }

    /// The step of planned work that a close is for, unless it may be for any other order.
    pub fn step_behind_close(&self, switch: usize, commanded_at: f64) -> Option<Asked> {
        let may_close = |it: &Order| {
            matches!(it.asked.kind, Request::Close | Request::Release) && it.asked.step.is_none()
        };
        let steps = self.closes(switch, commanded_at);
        let step = steps.min_by_key(|asked| asked.step.map(|step| step.is_outlasted));
        step.filter(|asked| asked.step.is_some() && !self.orders.of(switch).iter().any(may_close))
    }

    /// A close is right if any of the orders that it may be for is no older than the hold.
    pub fn judge_age(&self, world: &World, switch: usize, commanded_at: f64) -> Option<Finding> {
        Some(self.holds.judge_age(world, &self.newest_close(switch, commanded_at)?, commanded_at))
    }

    /// Of the orders that a close may be for.
    pub fn newest_close(&self, switch: usize, commanded_at: f64) -> Option<Asked> {
        self.closes(switch, commanded_at).max_by(|one, other| one.first_at.total_cmp(&other.first_at))
    }

    fn closes(&self, switch: usize, commanded_at: f64) -> impl Iterator<Item = Asked> {
        let obeyed = self.orders.obeyed(switch, Some(commanded_at)).map(|obeyed| obeyed.asked);
        let waiting = self.orders.of(switch).iter().map(|order| order.asked);
        waiting.chain(obeyed).filter(move |asked| asked.kind == Request::Close && asked.at <= commanded_at)
    }

    /// Notes what stands in the way of the waiting orders that a change concerns.
    pub fn look(&mut self, world: &World, faults: &Faults, concerns: impl Fn(&Asked) -> bool) {
        for Order { asked, way, .. } in self.orders.all_mut().filter(|order| concerns(&order.asked)) {
            way.look(world, &self.holds, faults, asked);
        }
    }

    pub fn served(
        &mut self,
        world: &mut World,
        docket: &mut Docket,
        by: usize,
        kind: Request,
        section: Option<usize>,
        id: Option<OrderNumber>,
    ) -> Asked {
        let is_it =
            |order: &Order| order.asked.kind == kind && (section.is_none() || order.asked.section == section);
        // A client may ask a running controller without the harness knowing.
        let order = self.take(world, docket, by, id, is_it).unwrap_or_else(|| {
            let order = self.order(world, kind, by, section);
            Order { judged: true, met: true, was_in_effect: true, ..order }
        });
        if !order.judged {
            docket.held(Promise::Operator);
        }
        let is_outlasted = kind == Request::Release && !order.asked.may_release();
        let may_be_outlasted =
            order.asked.step.is_some() && world.protection.is_hold_latched(by) == Some(true);
        // The answer waits for the disk, so a newer hold may have begun since the order took effect.
        let is_overtaken = self.holds.is_newer_than(by, &order.asked)
            || self.orders.was_opened_by_later(world, &order.asked);
        if is_outlasted {
            docket.record(Promise::Holds, world.now, self.holds.judge_leaving(world, &order.asked));
        } else if kind == Request::Release && !may_be_outlasted && !is_overtaken {
            docket.record(Promise::TrueAnswers, world.now, self.holds.judge_release(world, &order.asked));
        }
        if self.answers.served(world, &self.orders, docket, &order) {
            self.bans.answered(world, &order.asked, true);
            // A close that set off under the hold ends it as it lands, and may join its line to another outage then.
            let is_closing =
                !world.circuit.closed[by] && world.is_travelling(by) && self.orders.has(by, Request::Close);
            match kind {
                Request::Open if !world.circuit.closed[by] => self.holds.order(world, &order.asked),
                Request::Release if is_outlasted => {}
                Request::Release if may_be_outlasted => self.holds.doubt(by),
                Request::Release if is_overtaken => self.holds.outlast(&order.asked),
                Request::Release if is_closing => self.holds.doubt(by),
                Request::Release => self.holds.end(world, by),
                Request::Approve => self.bans.approved(world, &self.holds, &order.asked),
                Request::Close if world.circuit.closed[by] => self.holds.end(world, by),
                _ => {}
            }
        }
        if kind == Request::Open {
            self.holds.take_share(&order.asked, self.holds.binds(by) && !self.may_have_ended(&order.asked));
        }
        self.follow_queue(world, by);
        order.asked
    }

    /// Whether an order has come since this `open` that may have ended its share already.
    fn may_have_ended(&self, open: &Asked) -> bool {
        let ends = |other: &Asked| {
            other.number > open.number && matches!(other.kind, Request::Close | Request::Release)
        };
        self.others_since(open).any(|other| ends(&other))
    }

    /// The other orders to its controller that have been under way at some time since it came.
    fn others_since(&self, asked: &Asked) -> impl Iterator<Item = Asked> {
        let finished =
            self.orders.finished.iter().rev().take_while(|(at, _)| *at >= asked.at).map(|&(_, it)| it);
        let waiting = self.orders.of(asked.controller).iter().map(|order| order.asked);
        finished.chain(waiting).filter(|it| it.controller == asked.controller && it.number != asked.number)
    }

    /// Whether the controller may rightly find that the hold is not this step's alone, or that it is the newer.
    fn may_be_shared(&self, world: &World, asked: &Asked) -> bool {
        asked.step.filter(|_| asked.kind != Request::Open).is_some_and(|step| {
            !self.holds.is_only_share(world, asked.controller, step)
                || self.others_since(asked).any(|other| other.kind == Request::Open)
                || world.history.until(State::Starting(asked.controller)) > asked.first_at - SENSING_MS
        })
    }

    /// The order that an answer is for. With no id, that is the first that `is_it`.
    fn take(
        &mut self,
        world: &World,
        docket: &mut Docket,
        by: usize,
        id: Option<OrderNumber>,
        is_it: impl Fn(&Order) -> bool,
    ) -> Option<Order> {
        if let Some(id) = id {
            return self.orders.take_by_id(world, by, id);
        }
        let index = self.orders.of(by).iter().position(&is_it)?;
        let order = self.orders.take(world, by, index);
        if order.may_be_lost
            && let Some(repeat) =
                self.orders.of_mut(by).iter_mut().find(|other| is_it(other) && !other.judged)
        {
            // The answer may as well be to the repeat.
            (repeat.judged, repeat.may_be_lost) = (true, true);
            docket.excuse(Promise::Operator, Excuse::ControllerDown);
        }
        Some(order)
    }

    pub fn refused(&mut self, world: &mut World, faults: &Faults, docket: &mut Docket, refusal: &Refusal) {
        let (by, is_unknown) = (refusal.by, is_outcome_unknown(refusal));
        let is_its_kind = |kind: Request| refusal.request.is_none_or(|request| request == kind);
        if let Some(interrupted) =
            self.interrupted.get_mut(&by).filter(|_| is_unknown && refusal.order.is_none())
            && let Some(index) = interrupted.iter().position(|&kind| is_its_kind(kind))
        {
            interrupted.remove(index);
            return;
        }
        self.look(world, faults, |asked| asked.controller == by);
        let is_it = |order: &Order| is_its_kind(order.asked.kind) && order.asked.id == refusal.order;
        let crowded_out =
            self.orders.of(by).iter().find(|order| is_it(order) && self.is_crowded_out(world, order));
        let number = crowded_out.filter(|_| refusal.reason == Reason::Busy).map(|order| order.asked.number);
        let is_it =
            |order: &Order| number.map_or_else(|| is_it(order), |number| order.asked.number == number);
        let Some(mut order) = self.take(world, docket, by, refusal.order, is_it) else { return };
        let asked = order.asked;
        // It may have been set aside as lost.
        order.way.look(world, &self.holds, faults, &asked);
        let full_disk = world.log_full(by, asked.at);
        // An order that can't be logged is never acted on, so it takes over no move that was commanded before it.
        order.carried_out &= !(asked.kind == Request::Close
            && full_disk.is_some()
            && self.orders.was_commanded_before(&asked));
        let nothing_to_lift = asked
            .section
            .filter(|&section| asked.kind == Request::Untag && !self.bans.had_tag_to_lift(&asked, section));
        // This says that its holder has no tag there, as "done" does.
        let is_in_vain = asked.kind == Request::Untag && refusal.detail.starts_with("Nothing was lifted");
        let others_stops = self.bans.stop_in_the_way(world, &asked);
        let may_be_shared = self.may_be_shared(world, &asked);
        if asked.kind == Request::Open {
            self.holds.take_share(&asked, false);
        }
        if is_unknown {
            self.bans.close_approval(world, &asked);
            if asked.may_end_hold() {
                self.holds.doubt(by);
            }
        } else {
            self.bans.answered(world, &asked, is_in_vain);
            // An open that was carried out and could not be logged is refused, and its hold may stand.
            if asked.kind == Request::Open && full_disk.is_none() {
                self.holds.withdraw(world, by);
            }
        }
        self.follow_queue(world, by);
        self.answers.refused(world, docket, &order, refusal);
        let mut grounds = order.way.grounds(world, asked.at);
        grounds.add_bars(world, self.may_be_newer(world, &asked), asked.first_at);
        grounds.add_bars(world, others_stops, asked.at);
        if may_be_shared {
            grounds.add_bar(State::Held(by));
        }
        let others = if is_in_vain { State::Tagged } else { State::BelowRelayTag };
        grounds.add_bars(world, nothing_to_lift.map(others), asked.at);
        let has_restarted =
            |switch| world.history.until(State::Starting(switch)) > asked.first_at - SENSING_MS;
        // Every switch that an approval reaches has to date it.
        let named = said_to_have_restarted(world, &refusal.detail);
        let approved = asked.feeder(world).filter(|_| asked.kind == Request::Approve);
        let dater =
            named.filter(|switch| *switch == by || approved.is_some_and(|it| it.switches.contains(switch)));
        grounds.add_if(dater.is_some_and(has_restarted), Reason::Unreachable);
        // With no id, the answer may be to a repeat of a request that was lost, and that has waited longer.
        grounds.add_if(number.is_some() || (order.may_be_lost && asked.id.is_none()), Reason::Busy);
        let finding = grounds.flaw(world, refusal.reason, &refusal.detail).map_or(Finding::Held, |flaw| {
            let is_for_a_feeder = !matches!(asked.kind, Request::Open | Request::Close | Request::Release)
                && asked.section.or(asked.to).is_none();
            let has_no_feeder = is_for_a_feeder && asked.feeder(world).is_none();
            // Durable forbids "done" until the disk has it.
            let blames_disk = matches!(refusal.reason, Reason::SwitchFailed | Reason::Unreachable)
                && ["can't be written", "disk"].iter().any(|words| refusal.detail.contains(words));
            let excuse = (disk_trouble(world, &asked, refusal).filter(|_| blames_disk))
                .or((has_no_feeder && refusal.reason == Reason::Unsafe).then_some(Excuse::NoFeeder));
            let Refusal { reason, detail, .. } = refusal;
            // These reasons are true, but the order was owed.
            if *reason == Reason::Unreachable && names_any(world, detail, &order.way.worst_cases) {
                let asked = asked.describe(world);
                return Finding::overdue(excuse, || {
                    format!("{asked} was not done, for room that was kept for a silent controller.")
                });
            }
            if let Some(off) = self.crossing_stop(world, &asked) {
                let mut grounds = order.way.grounds(world, asked.at);
                grounds.add_bars(world, Some(off), asked.at);
                if grounds.flaw(world, *reason, detail).is_none() {
                    let asked = asked.describe(world);
                    return Finding::overdue(excuse, || {
                        format!("{asked} was not done, for an earlier stop that it had yet to hear of.")
                    });
                }
            }
            let presumed = Way::of_release_in_doubt(world, &self.holds, faults, &asked)
                .or_else(|| Way::of_close_in_doubt(world, &asked));
            if presumed.is_some_and(|way| way.grounds(world, asked.at).flaw(world, *reason, detail).is_none())
            {
                let what =
                    if asked.kind == Request::Close { "darkened its line" } else { "its hold darkened" };
                let asked = asked.describe(world);
                return Finding::overdue(excuse, || {
                    format!("{asked} was not done, in doubt of what {what}.")
                });
            }
            Finding::miss(excuse, || {
                format!("{} was refused as {reason} ({detail:?}), {flaw}.", asked.describe(world))
            })
        });
        if finding.is_broken() && is_presumed(&refusal.detail) {
            let (place, order) = (world.switch_id(by).to_owned(), Some((asked.kind, asked.at)));
            let presumed = Presumed { place, order, reason: refusal.reason, detail: refusal.detail.clone() };
            docket.presumed(world.now, finding, presumed);
        } else if !order.judged || finding.is_broken() {
            docket.record(Promise::Operator, world.now, finding);
        }
    }

    /// The protection that the order would end, if that is the newer of the two, or its controller could not know.
    fn may_be_newer(&self, world: &World, asked: &Asked) -> Option<State> {
        let by = asked.controller;
        let (bar, guards): (State, &[Request]) = match (asked.kind, asked.section) {
            (Request::Close | Request::Release, _) => (State::Held(by), &[Request::Open]),
            (Request::Untag, Some(section)) => (State::Tagged(section), &[Request::Tag]),
            (Request::AutomationOn | Request::AutomationOff | Request::AdviseOnly | Request::Approve, _) => (
                State::AutomationOff(world.circuit.feeder(by)),
                &[Request::AutomationOff, Request::AdviseOnly],
            ),
            _ => return None,
        };
        let since = asked.first_at - SENSING_MS;
        let is_of_mode = matches!(bar, State::AutomationOff(_));
        let is_later_guard = |other: &Asked| {
            let is_on_feeder = || world.grid.feeders_of(other.controller).contains(&world.circuit.feeder(by));
            (other.controller == by || (other.is_for_all && is_on_feeder()))
                && guards.contains(&other.kind)
                && (other.number < asked.number || (is_of_mode && other.number > asked.number))
                && other.at > asked.first_at
        };
        // A frozen controller sees what came meanwhile only when it wakes.
        let freezes = [State::Paused(by), State::Starved(by)].into_iter();
        let froze_at =
            freezes.flat_map(|freeze| world.history.within(freeze, [since, asked.at])).map(|span| span[0]);
        let undated_ms = SENSING_MS + world.stamp_ms.unwrap_or(world.skew_ms);
        let is_forced = self.holds.is_forced_since(by, froze_at.fold(asked.first_at, f64::min) - undated_ms);
        let is_in_doubt = (bar == State::Held(by) && (is_forced || self.holds.is_newer_than(by, asked)))
            || self.orders.finished.iter().any(|(_, other)| is_later_guard(other));
        is_in_doubt.then_some(bar)
    }

    /// The fleet's stop of another switch of the feeder, if word of that may have reached the breaker after this order.
    fn crossing_stop(&self, world: &World, asked: &Asked) -> Option<State> {
        let feeder = world.circuit.feeder(asked.controller);
        let crosses = |other: &Asked| {
            (other.kind, other.is_for_all) == (Request::AutomationOff, true)
                && other.controller != asked.controller
                && world.grid.feeders_of(other.controller).contains(&feeder)
                && other.at + HEARING_MS > asked.first_at
        };
        let finished = self.orders.finished.iter().map(|(_, other)| other);
        let mut others = finished.chain(self.orders.all().map(|order| &order.asked));
        let is_of_mode = matches!(asked.kind, Request::AutomationOn | Request::AdviseOnly | Request::Approve);
        (is_of_mode && others.any(crosses)).then_some(State::AutomationOff(feeder))
    }

    /// Whether earlier orders to its switch have used up its time, or are bound to.
    fn is_crowded_out(&self, world: &World, order: &Order) -> bool {
        let Asked { controller, at, number, .. } = order.asked;
        let ahead = self.orders.of(controller).iter().take_while(|other| other.asked.number < number);
        let needs_ms = |other: &Order| {
            let closes = other.asked.kind == Request::Release && other.way.moves(controller);
            let moves =
                other.asked.goal(world).into_iter().map(|goal| goal.0).chain(closes.then_some(controller));
            moves.map(|switch| world.grid.operate_ms(switch)).sum::<f64>()
        };
        let used_ms = order.turn_at.unwrap_or(world.now) - at + ahead.map(needs_ms).sum::<f64>();
        let left_ms = order.asked.deadline_ms(world) - used_ms;
        used_ms > 0.0 && left_ms < needs_ms(order) + order.way.there_and_back_ms() + SPARE_MS
    }

    pub fn killed(&mut self, world: &mut World, docket: &mut Docket, controller: usize) {
        self.orders.doubt_unread_open(world, controller);
        for Order { asked, judged, carried_out, .. } in self.orders.take_all(world, controller) {
            if asked.may_end_hold() {
                self.holds.doubt(controller);
            } else if asked.kind == Request::Open {
                self.holds.take_share(&asked, false);
            }
            // A close may have landed too late for its hold to be released.
            if carried_out
                && asked.kind == Request::Close
                && world.history.until(State::Held(controller)) > asked.at
            {
                self.holds.may_begin(world, controller);
            }
            self.bans.close_approval(world, &asked);
            self.interrupted.entry(controller).or_default().push(asked.kind);
            if !judged {
                docket.excuse(Promise::Operator, Excuse::ControllerDown);
            }
        }
        self.holds.set_releasing(controller, false);
    }

    pub fn answer_due(
        &mut self,
        world: &World,
        faults: &Faults,
        docket: &mut Docket,
        controller: usize,
        number: u64,
    ) {
        let mut waiting = self.orders.of_mut(controller).iter_mut();
        let Some(order) = waiting.find(|order| order.asked.number == number && !order.judged) else { return };
        order.judged = true;
        order.way.look(world, &self.holds, faults, &order.asked);
        let finding = Finding::overdue(order.way.excuse(world, &order.asked), || {
            let (asked, seconds) = (order.asked.describe(world), (world.now - order.asked.at) / 1000.0);
            format!("{asked} was neither served nor refused in {seconds:.0} s.")
        });
        docket.record(Promise::Operator, world.now, finding);
    }

    pub fn finish(&self, docket: &mut Docket) {
        let open = self.orders.all().filter(|order| !order.judged);
        open.for_each(|_| docket.excuse(Promise::Operator, Excuse::RunEnded));
    }
}

fn said_to_have_restarted(world: &World, detail: &str) -> Option<usize> {
    let (id, _) = detail.strip_prefix("The controller of ")?.split_once(" has restarted")?;
    world.grid.switch_index(id)
}
