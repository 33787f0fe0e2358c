//! What a switch may latch by itself once its driver's store has been replaced.
//!
//! An old copy counts as lost, just as a new store does. Holds, tags and modes go on binding whatever is lost. One that was lifted may come back, but only if the controller's
//! own disk or some neighbour can have missed the lift. It then excuses deadlines, and binds nobody.

use super::HEARING_MS;
use super::operator::Operator;
use crate::docket::{Docket, Finding};
use crate::report::Promise;
use crate::world::World;
use crate::world::history::{NEVER, State, link};
use larkspur_grid::End;
use larkspur_scenario::{Ev, Latch};

/// Call it for each `latch` and `hot_line` record.
pub fn latched(world: &mut World, docket: &mut Docket, operator: &mut Operator, ev: &Ev) {
    if let Ev::HotLine { switch, section, set: false } = *ev {
        return unlatched(world, docket, operator, switch, section);
    }
    if let Ev::Latch { switch, latch: Latch::Stopped, set } = *ev {
        operator.bans.follow_stop_latch(world, docket, switch, set);
        if set && was_lost_with_no_witness(world, switch) {
            operator.bans.allow_unknown_block(world, switch);
        }
        return;
    }
    let (&Ev::Latch { switch, set: true, .. } | &Ev::HotLine { switch, set: true, .. }) = ev else { return };
    let lost = world.history.spans(State::StoreLost(switch)).last().copied();
    let unproved = attended_start(world, switch).filter(|_| matches!(ev, Ev::HotLine { .. }));
    let Some([lost_at, ready_at]) = lost.into_iter().chain(unproved).max_by(|a, b| a[0].total_cmp(&b[0]))
    else {
        return tagged_for_no_cause(world, docket, operator, ev);
    };
    let is_starting = world.now <= ready_at;
    let is_back = |world: &World, bar: State| world.history.until(bar) <= lost_at;
    let mut judge = |world: &World, bar: State, what: String| {
        let lifted_at = world.history.until(bar);
        if lifted_at == NEVER || !may_have_been_missed(world, switch, [lifted_at, lost_at]) {
            let id = world.switch_id(switch);
            let sentence =
                format!("{id:?} has set {what} by itself, which no disk or neighbour had cause to keep.");
            docket.record(Promise::Restore, world.now, Finding::Late(sentence));
        }
    };
    match *ev {
        Ev::Latch { latch: Latch::Hold, .. }
            if is_back(world, State::Held(switch)) && !world.circuit.closed[switch] =>
        {
            // A driver with an old store finds in the relay's log each handle and opening since then, and holds for it.
            let has_a_past =
                world.circuit.moved_at[switch] > 0.0 || world.history.until(State::Held(switch)) > NEVER;
            let is_from_the_log = world.history.holds(State::OldStore(switch)) && has_a_past;
            // A lost store can't tell whether a hold darkened the line beside its open switch.
            let was_dark = |end: End| match end {
                End::Section(section) => world.history.until(State::Dark(section)) > lost_at,
                End::Source(source) => world.history.until(State::SourceOff(source)) > lost_at,
            };
            let is_unexplained = world.grid.ends(switch).into_iter().any(was_dark);
            let has_moved = world.circuit.moved_at[switch] >= lost_at;
            if !(is_starting && (is_from_the_log || is_unexplained || has_moved)) {
                judge(world, State::Held(switch), "its hold".into());
            }
            operator.holds.may_begin(world, switch);
        }
        // Another member's tag on the section doesn't account for this one.
        Ev::HotLine { section, .. }
            if is_back(world, State::Tagged(section)) || !operator.bans.may_have_tag(section, switch) =>
        {
            if has_witness(world, switch, section, lost_at) {
                judge(world, State::Tagged(section), format!("a tag on {:?}", world.section_id(section)));
            }
            if lost.is_some_and(|[_, lost_until]| lost_until >= lost_at) {
                operator.bans.may_stand(world, State::Tagged(section), switch);
            } else {
                operator.bans.may_stand_needlessly(world, section, switch);
            }
        }
        // A breaker whose setting nobody remembers takes the one that a new feeder starts with.
        Ev::Latch { latch: mode @ (Latch::AutomationOff | Latch::AdviseOnly), .. } => {
            let headed = world.grid.feeders().iter().position(|feeder| feeder.breaker == switch);
            // With no witness, a stop of unknown holders has turned the feeder off just before.
            let follows_stop = mode == Latch::AdviseOnly
                && world.now <= ready_at + HEARING_MS
                && was_lost_with_no_witness(world, switch);
            let is_unasked = |&feeder: &usize| follows_stop || is_back(world, State::AutomationOff(feeder));
            let Some(feeder) = headed.filter(is_unasked) else { return };
            operator.bans.may_stand(world, State::AutomationOff(feeder), switch);
            if mode == Latch::AdviseOnly {
                operator.bans.may_stand(world, State::AdviseOnly(feeder), switch);
            }
        }
        _ => {}
    }
}

/// A lost store's sections may wait for an operator, unless another member has been in touch throughout.
fn has_witness(world: &World, switch: usize, section: usize, lost_at: f64) -> bool {
    world.boundary(section).any(|other| {
        let between = link([switch, other]);
        let away = [State::Paused(other), State::Cut(between), State::Slow(between)];
        let lossy = [[switch, other], [other, switch]].map(State::Lossy);
        let has_kept_running = other != switch && world.history.until(State::Starting(other)) <= 0.0;
        let back_at = world.history.obstacle(away.into_iter().chain(lossy)).until;
        has_kept_running && back_at <= (lost_at - HEARING_MS).max(0.0)
    })
}

fn was_lost_with_no_witness(world: &World, switch: usize) -> bool {
    world.history.spans(State::StoreLost(switch)).last().is_some_and(|&[lost_at, _]| {
        world.sections_at(switch).all(|section| !has_witness(world, switch, section, lost_at))
    })
}

/// A tag that a driver hangs as it starts really stands, so answers may name it. With no loss and no person, it is a flaw.
fn tagged_for_no_cause(world: &mut World, docket: &mut Docket, operator: &mut Operator, ev: &Ev) {
    let &Ev::HotLine { switch, section, .. } = ev else { return };
    let is_starting = world.has_drivers && world.history.holds(State::Starting(switch));
    // A device that recloses latches a copy of its fellow members' tags.
    let is_copy = world.grid.dead_times_ms(switch) > 0.0
        && world.boundary(section).any(|other| other != switch && operator.bans.may_have_tag(section, other));
    if is_starting && !is_copy && !operator.bans.may_have_tag(section, switch) {
        let (id, name) = (world.switch_id(switch), world.section_id(section));
        let sentence = format!("{id:?} has set a tag on {name:?} by itself, though it lost no store.");
        docket.record(Promise::Restore, world.now, Finding::Late(sentence));
        operator.bans.may_stand_needlessly(world, section, switch);
    }
}

/// The last start, if a person was at the relay during it. That store can't be proved, so it may hang tags. Answers
/// may name those, but nothing was lost, so the line that they keep dark counts against Restore.
fn attended_start(world: &World, switch: usize) -> Option<[f64; 2]> {
    let start = *world.history.spans(State::Starting(switch)).last()?;
    let was_opened =
        world.history.spans(State::Held(switch)).iter().any(|held| (start[0]..start[1]).contains(&held[0]));
    (was_opened || world.history.touched(State::Local(switch), start)).then_some(start)
}

/// A latch that goes with a replaced store lifts nothing: its tag still binds. Otherwise it goes only with its last holder.
fn unlatched(world: &mut World, docket: &mut Docket, operator: &mut Operator, switch: usize, section: usize) {
    if world.history.holds(State::StoreLost(switch)) {
        return;
    }
    if operator.bans.owes_tag(section, switch) {
        let (id, section) = (world.switch_id(switch), world.section_id(section));
        let sentence = format!("{id:?} has lifted a tag on {section:?} whose holder had not asked for that.");
        docket.record(Promise::Holds, world.now, Finding::broken_by(Some(sentence)));
    }
    operator.bans.unlatched(world, section, switch);
}

/// The switches round the section whose stores were replaced in an outage of it that lasted past `since`. Their drivers
/// can't rule out a fault there, nor that a hold of theirs darkened it.
pub fn doubters(world: &World, section: usize, since: f64) -> impl Iterator<Item = usize> {
    world.boundary(section).filter(move |&switch| {
        let mut outages = world.history.within(State::Dark(section), [since, world.now]);
        outages.any(|outage| world.history.touched(State::StoreLost(switch), outage))
    })
}

pub fn is_doubted(world: &World, section: usize, since: f64) -> bool {
    doubters(world, section, since).next().is_some()
}

/// Whether the switch's disk or one of its neighbours had no time to hear of anything in the window.
fn may_have_been_missed(world: &World, switch: usize, window: [f64; 2]) -> bool {
    let own = [State::Starting(switch), State::Paused(switch)];
    let had_no_time =
        |apart: &[State]| world.history.longest_free(&[&own, apart].concat(), window) < HEARING_MS;
    let has_missed = |other: usize| {
        let between = link([switch, other]);
        let down = [State::Starting(other), State::Paused(other), State::BadDisk(other)];
        had_no_time(&[&down[..], &[State::Cut(between), State::Slow(between)]].concat())
    };
    had_no_time(&[State::BadDisk(switch)]) || world.grid.neighbours(switch).into_iter().any(has_missed)
}
