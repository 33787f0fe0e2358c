//! Orders about a section. Any controller on its boundary can take one, and each remembers only the ids that it was
//! given. So all are first asked whether they know the id, and an order that lifts a protection goes to them all.

use super::orders::unanswered;
use super::section::Round;
use super::{Console, OrderReport, OrdersReport, TagsReport, Testimony, Witness};
use crate::Error;
use crate::wire::Boundary;
use crate::{Answer, Contact, FirstAsked, KnownOrder, Outcome, Request};
use larkspur_grid::{Holder, Key, Label, Reason, Side, Writing};
use larkspur_mesh::{Order, OrderId, Refusal, Tag};
use std::time::{Duration, Instant};

/// How long the others are waited for once the answers in hand would do. It allows for one repeat.
const STRAGGLERS_WAIT: Duration = Duration::from_millis(250);
/// The same where one of them may know the id. It outlasts the latest datagram that the promises allow for.
const REPEAT_WAIT: Duration = Duration::from_millis(1500);
/// How long a recloser has to hear that the tags are gone, and to lift its copy.
pub(super) const COPY_LIFTS_IN: Duration = Duration::from_secs(2);
pub(super) const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(50);

/// One order, and what the section's boundary said before it was given.
struct Canvass<'a> {
    section: &'a str,
    id: OrderId,
    order: &'a dyn Fn(Side) -> Order,
    asked: FirstAsked,
    round: Round,
    /// The controllers that have taken an order with this id, and that order.
    taken: Vec<(String, Order)>,
}

impl Canvass<'_> {
    /// Whether what it has taken with this id is this same order. None if the id is new to it.
    fn is_repeat_at(&self, witness: &Witness) -> Option<bool> {
        let (_, order) = self.taken.iter().find(|(id, _)| id == witness.id)?;
        Some(*order == (self.order)(witness.side))
    }

    /// A repeat only fetches the answers of those that took it. Anywhere else it would be a new order.
    fn recipients<'t>(
        &self,
        testimony: &Testimony<'t>,
        if_new: impl Fn(&Witness) -> bool,
    ) -> Vec<Witness<'t>> {
        let all = testimony.witnesses.iter().copied();
        let knowing: Vec<Witness> =
            all.clone().filter(|witness| self.is_repeat_at(witness) == Some(true)).collect();
        if knowing.is_empty() { all.filter(if_new).collect() } else { knowing }
    }

    fn has_same_boundary(&self, witness: &Witness) -> bool {
        let its_own = witness.says().members.iter().map(String::as_str).chain([witness.id]);
        Boundary::of(its_own.map(Key::of))
            == Boundary::of(self.round.contacts.iter().map(|contact| contact.key))
    }

    fn contact(&self, witness: &Witness) -> &Contact {
        self.round.contacts.iter().find(|contact| contact.id == witness.id).expect("a witness was asked")
    }

    fn order_at(&self, witness: &Witness) -> (&Contact, Order) {
        let contact = self.contact(witness);
        let side = contact.side_at(self.section).expect("the roster has it on the boundary");
        (contact, (self.order)(side))
    }

    fn report(&self, witness: &Witness, outcome: Outcome) -> OrderReport {
        OrderReport::new(self.id, witness.id, outcome)
    }
}

impl Console {
    /// Hangs one holder's tag.
    pub fn tag(
        &mut self,
        section: &str,
        at: Option<&str>,
        id: OrderId,
        holder: Holder,
        reference: Option<Label>,
    ) -> Result<OrdersReport, Error> {
        self.client.write_on_tags(Writing { name: holder.name(), reference });
        self.order_for_section(section, at, id, |side| Order::for_tag(side, true, holder.key()))
    }

    /// Lifts one holder's tag, and says whose remain.
    pub fn untag(
        &mut self,
        section: &str,
        at: Option<&str>,
        id: OrderId,
        holder: Holder,
    ) -> Result<OrdersReport, Error> {
        self.client.write_on_tags(Writing { name: holder.name(), reference: None });
        let order = |side| Order::for_tag(side, false, holder.key());
        let mut report = self.order_for_section(section, at, id, order)?;
        if report.remaining.is_none() {
            report.remaining = self.glance(section).ok().map(|it| remaining(section, &it));
        }
        Ok(report)
    }

    /// Lifts one holder's tag at each of these switches in turn.
    pub fn untag_at_each(
        &mut self,
        section: &str,
        switches: &[String],
        id: OrderId,
        holder: Holder,
    ) -> Vec<Result<OrdersReport, Error>> {
        if switches.len() > 1
            && let Ok(round) = self.glance(section)
            && let Some(refusal) = refuse_two_permits(section, id, holder.key(), &round)
        {
            return vec![Ok(refusal)];
        }
        switches.iter().map(|at| self.untag(section, Some(at), id, holder)).collect()
    }

    /// A dead member must not hold up the answer to an order that has been carried out.
    fn glance(&mut self, section: &str) -> Result<Round, Error> {
        let contacts = self.boundary(section)?;
        let calls = Vec::from_iter(contacts.iter().map(|contact| (contact, Request::Status)));
        let status = |answer| if let Some(Answer::Status(status)) = answer { Some(*status) } else { None };
        let statuses = self.client.ask_each_within(&calls, REPEAT_WAIT).into_iter().map(status).collect();
        Ok(Round { contacts, statuses })
    }

    /// Gives an order about a section to the controller `at`, or else to its boundary.
    pub fn order_for_section(
        &mut self,
        section: &str,
        at: Option<&str>,
        id: OrderId,
        order: impl Fn(Side) -> Order,
    ) -> Result<OrdersReport, Error> {
        self.client.expect_boundary(self.roster.boundary(section));
        if at.is_some() {
            let (contact, side) = self.member(section, at)?;
            return self.order(&contact, id, order(side));
        }
        match order(Side::A).tag() {
            // That counts a member with nothing to lift as done, whatever it answers. A viewer must get its refusal.
            Some((_, false, holder)) if self.roster.may_order() => self.untag_everywhere(section, id, holder),
            _ => self.order_any_member(section, id, &order),
        }
    }

    fn member(&mut self, section: &str, at: Option<&str>) -> Result<(Contact, Side), Error> {
        let contact = self.contact(at)?;
        let outside =
            || Error::Invalid(format!("switch {:?} is not on the boundary of {section:?}", contact.id));
        let side = contact.side_at(section).ok_or_else(outside)?;
        Ok((contact, side))
    }

    /// It is done if any member has done it.
    fn order_any_member(
        &mut self,
        section: &str,
        id: OrderId,
        order: &dyn Fn(Side) -> Order,
    ) -> Result<OrdersReport, Error> {
        let canvass = self.canvass(section, id, order, false)?;
        let testimony = canvass.round.testimony(section);
        // Only the switch that has a holder's permit can refuse that holder a second.
        let is_judge = |witness: &Witness| match order(witness.side).tag() {
            Some((_, true, holder)) => permit_of(holder, witness).is_some(),
            _ => false,
        };
        let first = *testimony
            .witnesses
            .iter()
            .min_by_key(|witness| {
                (!canvass.has_same_boundary(witness), !is_judge(witness), !witness.status.ready)
            })
            .ok_or_else(|| self.unheard(&canvass.round, section, &canvass.round.contacts[0].id))?;
        let is_known = testimony.witnesses.iter().any(|witness| canvass.is_repeat_at(witness) == Some(true));
        let unheard = testimony.silent.iter().chain(&testimony.unasked).next();
        if let Some(unheard) =
            unheard.filter(|_| self.client.may_repeat && !is_known && !order(first.side).is_guard())
        {
            return Err(Error::Invalid(format!(
                "nothing was sent: {unheard:?} was not heard, and may have taken id {} before. If this is a new order, \
                 leave out --id or use --at",
                id.0
            )));
        }
        let recipients = canvass.recipients(&testimony, |witness| match order(witness.side) {
            // One whose sensor reads dark by mistake would keep the word for the next fault.
            Order::Repaired(_) => testimony.live() != Some(true) || witness.voltage() == Some(true),
            _ => witness.id == first.id,
        });
        let outcomes =
            self.give(&canvass, &recipients, |answers| answers.contains(&Some(Answer::Order(Outcome::Done))));
        let rank = |(_, outcome): &(&Witness, Option<Outcome>)| match outcome {
            Some(Outcome::Done) => 0,
            None => 1,
            Some(Outcome::Interrupted) => 2,
            Some(Outcome::Refused(refusal)) if refusal.reason == Reason::Unreachable => 3,
            Some(Outcome::Refused(_)) => 4,
        };
        let mut answers: Vec<_> = recipients.iter().zip(outcomes).collect();
        answers.sort_by_key(rank);
        let done = answers.iter().take_while(|(_, outcome)| *outcome == Some(Outcome::Done)).count();
        answers.truncate(done.max(1));
        if done > 0 && !is_known && order(first.side).is_guard() {
            self.tell_the_others(&canvass, &testimony, &first);
        }
        let report = |(witness, outcome): (&Witness, Option<Outcome>)| {
            Ok(canvass.report(witness, outcome.ok_or_else(|| self.lost_at(&canvass, witness))?))
        };
        Ok(OrdersReport::of(answers.into_iter().map(report).collect::<Result<_, Error>>()?))
    }

    /// All the section's controllers must answer, since any of them may have this holder's tag.
    fn untag_everywhere(
        &mut self,
        section: &str,
        id: OrderId,
        holder: Holder<Key>,
    ) -> Result<OrdersReport, Error> {
        let order = |side| Order::for_tag(side, false, holder);
        let canvass = self.canvass(section, id, &order, true)?;
        let before = canvass.round.testimony(section);
        if let Some(unheard) = before.silent.iter().chain(&before.unasked).next() {
            let error = self.unheard(&canvass.round, section, unheard);
            return Err(Error::Invalid(format!(
                "{error}; it may hold a tag, so say with --at which to lift"
            )));
        }
        let is_repeat = |witness: &Witness| canvass.is_repeat_at(witness) == Some(true);
        if !before.witnesses.iter().any(is_repeat)
            && let Some(refusal) = refuse_two_permits(section, id, holder, &canvass.round)
        {
            return Ok(refusal);
        }
        let has_holders = |witness: &Witness| !witness.says().holders.is_empty();
        let has_holder = |witness: &Witness| witness.says().holders.iter().any(|card| card.holder == holder);
        // A relay's own tag has no holders, and its controller says why it stays.
        let has_only_relays = |it: &Witness| !has_holders(it) && !it.tags().is_empty();
        let is_concerned = |it: &Witness| has_holder(it) || has_only_relays(it);
        // A member with no tag would say "done", and a repeat would take that for a lift.
        let has_only_others = !before.tags().is_empty() && !before.witnesses.iter().any(has_holder);
        let recipients = canvass.recipients(&before, |it| match has_only_others {
            true => !it.tags().is_empty(),
            // Its refusal would pass for that of the whole order.
            false => !has_only_relays(it),
        });
        let is_awaited = |it: &Witness| is_concerned(it) || has_only_others || is_repeat(it);
        let reclosers = self.blocked_in_local(section);
        // Otherwise a member with no tag only has to remember the id.
        let mut outcomes = self.give(&canvass, &recipients, |answers| {
            recipients.iter().zip(answers).all(|(witness, answer)| answer.is_some() || !is_awaited(witness))
        });
        let round = self.await_copies(section)?;
        let after = round.testimony(section);
        // One that has been given a tag since was not waited for, and its answer matters after all.
        for (witness, outcome) in recipients.iter().zip(&mut outcomes) {
            let has_tag = after.witnesses.iter().any(|now| now.id == witness.id && is_concerned(now));
            if outcome.is_none() && has_tag && !is_concerned(witness) {
                *outcome = self.give(&canvass, &[*witness], |_| false).remove(0);
            }
        }
        // A misspelt or forgotten name must not pass for a lift.
        let was_turned_down = recipients.iter().zip(&outcomes).all(|(witness, outcome)| {
            is_repeat(witness)
                && matches!(outcome, Some(Outcome::Refused(it)) if it.reason == Reason::HeldOpen)
        });
        let is_in_vain = !before.witnesses.iter().any(|it| has_holder(it) || is_repeat(it));
        let (mut reports, mut lifted_at) = (Vec::new(), Vec::new());
        let is_done_anywhere = outcomes.contains(&Some(Outcome::Done));
        // A member that has no memory of it may have lifted the tag, and come back on an old disk.
        let forgetful = before.witnesses.iter().find(|it| !is_repeat(it) && self.client.is_dated_repeat());
        if let Some(forgetful) = forgetful.filter(|_| has_only_others && !is_done_anywhere) {
            let detail = "Outcome unknown: that holder has no tag on the section now, and this controller doesn't remember \
                          the order's first try. Check the name against the tags that remain.";
            let report =
                OrdersReport::of(vec![canvass.report(forgetful, refused(Reason::Unreachable, detail))]);
            return Ok(OrdersReport { remaining: Some(remaining(section, &round)), ..report });
        }
        for witness in &before.witnesses {
            let now = after.witnesses.iter().find(|now| now.id == witness.id);
            let now = now.ok_or_else(|| self.lost_at(&canvass, witness))?;
            let answer =
                recipients.iter().position(|it| it.id == witness.id).map(|place| outcomes[place].clone());
            // A repeat fetches an old answer, and the holder may have tagged there since.
            let had_only_others = answer == Some(Some(Outcome::Refused(Refusal::nothing_lifted(witness.id))));
            let has_had_own = match is_done_anywhere {
                true if had_only_others => false,
                true => has_holder(witness) || has_holder(now),
                false => is_concerned(witness) || is_concerned(now),
            };
            // A tag that came only after the order had acted is no ground to refuse it.
            let met_another = has_only_others || has_holders(witness) || had_only_others && !is_done_anywhere;
            if has_holder(witness) && answer == Some(Some(Outcome::Done)) {
                lifted_at.push(witness.id.to_owned());
            }
            reports.push(match answer {
                Some(None) if has_had_own || is_repeat(witness) => return Err(self.lost_at(&canvass, witness)),
                Some(Some(Outcome::Done)) if is_concerned(now) => {
                    let detail = "The section is still tagged here, by a later order or at a relay's own panel.";
                    OrderReport { detail: Some(detail.to_owned()), ..canvass.report(witness, Outcome::Done) }
                }
                Some(Some(outcome)) if (has_had_own || was_turned_down) && outcome != Outcome::Done => canvass.report(witness, outcome),
                // The holder may be off its list, and still on its disk.
                Some(Some(Outcome::Refused(refusal))) if refusal.is_outcome_unknown() && has_holders(now) => {
                    canvass.report(witness, Outcome::Refused(refusal))
                }
                None if has_holder(now) => {
                    let detail = "This order was first given without this controller, so its tag still hangs.";
                    canvass.report(witness, refused(Reason::HeldOpen, detail))
                }
                _ if is_in_vain && met_another && has_holders(now) => {
                    let detail = "Nothing was lifted, since that holder is not among those of the section's tags.";
                    canvass.report(witness, refused(Reason::HeldOpen, detail))
                }
                _ if now.says().tag.is_some() && has_only_copies(&after) => {
                    let detail = "Outcome unknown: no tag is left at the other switches, but this one has not heard that. \
                                  It keeps its copy, and won't reclose, until it does.";
                    canvass.report(witness, refused(Reason::Unreachable, detail))
                }
                // With no tag of its own it had nothing to do, whatever it answered.
                _ => canvass.report(witness, Outcome::Done),
            });
        }
        reports.iter_mut().for_each(|report| report.allow_for_lifts(&lifted_at));
        if let Some(place) = before.witnesses.iter().position(|it| lifted_at.iter().any(|id| id == it.id))
            && let Some(recloser) = self.left_blocked(&reclosers).first()
        {
            let detail = format!(
                "Outcome unknown: the tag is lifted, but {} is in local mode and stays blocked for it. It won't \
                 reclose until it is back in remote.",
                super::text::plain(&recloser.id)
            );
            reports[place] = canvass.report(&before.witnesses[place], refused(Reason::Unreachable, &detail));
        }
        reports.sort_by_key(OrderReport::is_done);
        Ok(OrdersReport { remaining: Some(remaining(section, &round)), ..OrdersReport::of(reports) })
    }

    fn canvass<'a>(
        &mut self,
        section: &'a str,
        id: OrderId,
        order: &'a dyn Fn(Side) -> Order,
        needs_all: bool,
    ) -> Result<Canvass<'a>, Error> {
        let (asked, contacts) = (self.client.first_asked(), self.boundary(section)?);
        let calls: Vec<_> = contacts.iter().map(|contact| (contact, Request::Canvass(id))).collect();
        let rest_within =
            (!needs_all).then_some(if self.client.may_repeat { REPEAT_WAIT } else { STRAGGLERS_WAIT });
        let mut statuses = Vec::new();
        let mut known: Vec<(String, KnownOrder)> = Vec::new();
        for (contact, answer) in contacts.iter().zip(self.client.ask_each(&calls, asked, |_| rest_within)) {
            let Some(Answer::Canvass(status, its_order)) = answer else {
                statuses.push(None);
                continue;
            };
            statuses.push(Some(*status));
            known.extend(its_order.map(|it| (contact.id.clone(), it)));
        }
        // One that was only told of the order answers for it while the one that took it is silent.
        let is_taken = known.iter().any(|(_, it)| it.was_taken && Side::BOTH.map(order).contains(&it.order));
        let taken = known.into_iter().filter(|(_, it)| it.was_taken || !is_taken);
        let taken = taken.map(|(id, it)| (id, it.order)).collect();
        Ok(Canvass { section, id, order, asked, round: Round { contacts, statuses }, taken })
    }

    fn give(
        &mut self,
        canvass: &Canvass,
        to: &[Witness],
        would_do: impl Fn(&[Option<Answer>]) -> bool,
    ) -> Vec<Option<Outcome>> {
        let call = |witness| {
            let (contact, order) = canvass.order_at(witness);
            (contact, Request::Order(canvass.id, order))
        };
        let answers =
            self.client.ask_each(&to.iter().map(call).collect::<Vec<_>>(), canvass.asked, |answers| {
                would_do(answers).then_some(STRAGGLERS_WAIT)
            });
        let outcome = |answer| if let Some(Answer::Order(outcome)) = answer { Some(outcome) } else { None };
        answers.into_iter().map(outcome).collect()
    }

    /// A tag hangs at one member. The others learn its id, so that they know a repeat while that one is down.
    fn tell_the_others(&mut self, canvass: &Canvass, testimony: &Testimony, done_by: &Witness) {
        let others = testimony.witnesses.iter().filter(|witness| witness.id != done_by.id);
        let call = |witness| {
            let (contact, order) = canvass.order_at(witness);
            (contact, Request::DoneElsewhere(canvass.id, order))
        };
        self.client.ask_each_within(&others.map(call).collect::<Vec<_>>(), REPEAT_WAIT);
    }

    fn await_copies(&mut self, section: &str) -> Result<Round, Error> {
        let began = Instant::now();
        loop {
            let round = self.fresh_round(section)?;
            if !has_only_copies(&round.testimony(section)) || began.elapsed() >= COPY_LIFTS_IN {
                return Ok(round);
            }
            std::thread::sleep(LOOK_AGAIN_AFTER);
        }
    }

    fn lost_at(&self, canvass: &Canvass, witness: &Witness) -> Error {
        let error = unanswered(self.client.silence(canvass.contact(witness)), canvass.id, canvass.asked);
        match (canvass.order)(witness.side) {
            Order::HotLine(_, false) | Order::TagOf(_, false, _) => error,
            // The others may never have heard of it.
            _ => Error::Unanswered(format!("{error} --at {}", witness.id.escape_debug())),
        }
    }
}

fn remaining(section: &str, round: &Round) -> TagsReport {
    let mut report = TagsReport::default();
    report.add(section, &round.testimony(section));
    report.tags.extend(round.tags_under_other_names(section));
    report
}

/// What is written on that holder's tag at this switch.
fn permit_of(holder: Holder<Key>, witness: &Witness) -> Option<Writing> {
    Some(witness.says().holders.iter().find(|card| card.holder == holder)?.writing)
}

/// Each switch compares only its own tags, so one holder may have a permit at each of two. One lift must not end both.
fn refuse_two_permits(
    section: &str,
    id: OrderId,
    holder: Holder<Key>,
    round: &Round,
) -> Option<OrdersReport> {
    let witnesses = round.testimony(section).witnesses;
    let mut permits = witnesses.iter().filter_map(|witness| Some((witness.id, permit_of(holder, witness)?)));
    let (at, permit) = permits.next()?;
    let (other_at, other) = permits.find(|&(_, other)| other.reference != permit.reference)?;
    let quoted = |it: Writing| it.reference.map_or("none".to_owned(), |it| format!("{:?}", it.as_str()));
    let detail = format!(
        "That holder's tags hang under the references {} at {at} and {} at {other_at}, so they may be two crews'. \
         Lift each with `untag --at` once its crew is clear.",
        quoted(permit),
        quoted(other)
    );
    let report = OrdersReport::of(vec![OrderReport::new(id, at, refused(Reason::HeldOpen, &detail))]);
    Some(OrdersReport { remaining: Some(remaining(section, round)), ..report })
}

fn has_only_copies(testimony: &Testimony) -> bool {
    let mut tags = testimony.witnesses.iter().filter_map(|witness| witness.says().tag).peekable();
    tags.peek().is_some() && tags.all(|tag| tag == Tag::Copy)
}

fn refused(reason: Reason, detail: &str) -> Outcome {
    Outcome::Refused(Refusal { reason, detail: detail.to_owned() })
}
