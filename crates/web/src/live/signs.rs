//! Turns the fleet's picture into the changes and lines that the page draws.

use crate::chart::Item;
use crate::sequence::{Change, Line, State};
use larkspur_grid::{Grid, Position, Side};
use larkspur_mesh::{Automation, HoldCause};
use larkspur_operator::GuardsGiven;
use larkspur_operator::fleet::{Condition, Event, Kind, Look, Picture, Subject, Survey, Turn};
use larkspur_operator::inquiry::TagRow;
use std::collections::HashMap;
use std::time::UNIX_EPOCH;

/// The states that are on, each with its [`Change::texts`].
type States = Vec<(State, Vec<String>)>;

#[derive(Default)]
pub struct Signs {
    /// What the page has been told of each item.
    told: HashMap<Item, (States, Vec<Condition>)>,
    /// What was shown before the last provisioning, until the new page has been told of that item.
    inherited: HashMap<Item, States>,
    /// Each switch's last word.
    guards_given: HashMap<usize, GuardsGiven>,
}

impl Signs {
    /// For the page of a new revision of the grid.
    pub fn successor(self, old: &Grid, new: &Grid) -> Signs {
        let shown = self.told.into_iter().map(|(item, (states, _))| (item, states)).chain(self.inherited);
        let inherited = shown.filter_map(|(item, states)| Some((item.carried(old, new)?, states))).collect();
        Signs { inherited, ..Signs::default() }
    }

    pub fn tell(&mut self, survey: &Survey, picture: &Picture, look: Look) -> (Vec<Change>, Vec<Line>) {
        let (grid, t) = (survey.grid, UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as f64);
        let mut changes = Vec::new();
        for subject in look.subjects {
            let item = item_of(grid, subject);
            if let Subject::Switch(switch) = subject {
                let guarded = self.newly_guarded(survey, switch).into_iter();
                changes.extend(guarded.map(|item| Change::new(t, State::Protected, item, true)));
            }
            let inherited = self.inherited.remove(&item);
            let (shown, noted) = self.told.entry(item).or_insert_with(|| (normal(grid, item), Vec::new()));
            let (states, conditions) = match item {
                Item::Node(_) => (of_node(picture.of(subject)), picture.of(subject).to_vec()),
                Item::Switch(switch) => (
                    of_switch(survey, switch, inherited.as_ref().unwrap_or(shown)),
                    [Subject::Switch(switch), Subject::Feeder(switch)].map(|it| picture.of(it)).concat(),
                ),
            };
            let ended = shown.iter().filter(|(state, _)| states.iter().all(|(other, _)| other != state));
            changes.extend(ended.map(|&(state, _)| Change::new(t, state, item, false)));
            let begun = states.iter().filter(|state| !shown.contains(state));
            changes.extend(
                begun.cloned().map(|(state, texts)| Change { texts, ..Change::new(t, state, item, true) }),
            );
            if tags_of(&conditions) != tags_of(noted) {
                changes.push(Change::new(t, State::Protected, item, true));
            }
            if conditions != *noted {
                let change = Change::new(t, State::Noted, item, !conditions.is_empty());
                changes.push(Change {
                    notes: conditions.iter().map(|it| (it.kind.title(), it.clone())).collect(),
                    ..change
                });
            }
            (*shown, *noted) = (states, conditions);
        }
        (changes, look.events.iter().filter_map(|event| line(grid, event)).collect())
    }

    /// What has been given a tag or a mode at this switch since its last word, even one that it had already.
    fn newly_guarded(&mut self, survey: &Survey, switch: usize) -> Vec<Item> {
        let Some(status) = survey.statuses[switch] else { return Vec::new() };
        let now = status.guards_given;
        let before = self.guards_given.insert(switch, now).unwrap_or(now);
        // A restart begins the counts again.
        let has_risen = |now: u32, before: u32| now != before && now != 0;
        let tagged = Side::BOTH.into_iter().filter(|&side| has_risen(now.tags[side], before.tags[side]));
        let sections = tagged.filter_map(|side| survey.grid.section_index(&status.sides[side].id));
        let feeder = has_risen(now.modes, before.modes).then_some(Item::Switch(switch));
        sections.map(|section| Item::section(survey.grid, section)).chain(feeder).collect()
    }
}

/// They differ when a tag is hung, renewed or lifted, even at a switch that has one before and after.
fn tags_of(conditions: &[Condition]) -> Vec<TagRow> {
    let tags = conditions.iter().flat_map(|condition| &condition.tags);
    tags.map(|tag| TagRow { confirmed: true, ..tag.clone() }).collect()
}

fn item_of(grid: &Grid, subject: Subject) -> Item {
    match subject {
        Subject::Source(source) => Item::Node(source),
        Subject::Section(section) => Item::section(grid, section),
        Subject::Switch(switch) | Subject::Feeder(switch) => Item::Switch(switch),
    }
}

/// A page begins with the normal layout.
fn normal(grid: &Grid, item: Item) -> States {
    let is_tie = matches!(item, Item::Switch(switch) if !grid.is_normally_closed(switch));
    Vec::from_iter(is_tie.then_some((State::Open, Vec::new())))
}

/// A fault or a tag stays on the map while it is only the last word. Darkness does not.
fn of_node(conditions: &[Condition]) -> States {
    let (mut states, mut tags) = (Vec::new(), Vec::new());
    for condition in conditions {
        let on: &[State] = match condition.kind {
            Kind::Dark | Kind::SourceOff if !condition.known => &[],
            Kind::Dark => {
                let texts =
                    [condition.detail.clone()].into_iter().chain(condition.reason.map(|it| it.to_string()));
                states.push((State::Refused, texts.collect()));
                &[State::Dark]
            }
            Kind::SourceOff => &[State::Off, State::Dark],
            Kind::Unknown => &[State::Unknown],
            Kind::Faulted => &[State::Faulted, State::Located],
            Kind::TagUnconfirmed => &[State::Unconfirmed],
            Kind::Tagged if !condition.known => &[State::Unconfirmed],
            _ => &[],
        };
        states.extend(on.iter().map(|&state| (state, Vec::new())));
        if matches!(condition.kind, Kind::Tagged | Kind::TagUnconfirmed) {
            tags.extend(condition.switches.iter().cloned());
        }
    }
    tags.sort();
    tags.dedup();
    states.extend((!tags.is_empty()).then_some((State::Tagged, tags)));
    states
}

/// A silent controller's switch keeps what was `shown` of it, marked as unsure.
fn of_switch(survey: &Survey, switch: usize, shown: &States) -> States {
    let Some(status) = survey.statuses[switch] else {
        let silence = [State::Dead, State::Unsure].map(|state| (state, Vec::new()));
        return shown.iter().filter(|state| !silence.contains(state)).chain(&silence).cloned().collect();
    };
    let (reading, position) = (&status.reading, survey.position(switch));
    let was_open = shown.iter().any(|(state, _)| *state == State::Open);
    let candidates = [
        (State::Open, position.map_or(was_open, |position| position == Position::Open)),
        (State::Unsure, position.is_none()),
        (State::Handle, reading.handle_down),
        (State::OpenedElsewhere, reading.hold.is_some_and(|hold| hold.cause == HoldCause::Other)),
        (State::Reclosing, reading.reclosing),
        (State::Local, reading.local),
        (State::Jammed, reading.move_refused || reading.overdue.is_some()),
        (State::FaultSensor, reading.flags_failed),
        (
            State::VoltageSensor,
            reading
                .sides
                .iter()
                .zip(&status.sides)
                .any(|(it, side)| it.voltage_failed && !side.is_contradicted),
        ),
        (State::Manual, matches!(reading.automation.in_effect(), Automation::Off | Automation::Unset)),
        (State::Advising, reading.automation.in_effect() == Automation::AdviseOnly),
    ];
    // The number makes a renewed hold a change, at which a selection lapses.
    let held = reading.hold.map(|hold| (State::Held, vec![hold.number.to_string()]));
    candidates.into_iter().filter_map(|(state, on)| on.then_some((state, Vec::new()))).chain(held).collect()
}

fn line(grid: &Grid, Event { at, turn }: &Event) -> Option<Line> {
    let (event, item) = match turn {
        Turn::Moved { id, position } => (
            if *position == Position::Open { "opened" } else { "closed" },
            Item::Switch(grid.switch_index(id)?),
        ),
        Turn::Found(_) | Turn::Watching => return None,
        Turn::Raised(it) | Turn::Changed(it) | Turn::Unknown(it) | Turn::Ended(it) => {
            let event = match (it.kind, turn) {
                // Its move has a line.
                (Kind::OffNormal, _) => return None,
                (_, Turn::Ended(_)) => "cleared",
                (Kind::Faulted | Kind::Suspect | Kind::PossibleFault, _) => "located",
                (Kind::Dark, _) if it.reason.is_some() => "refused",
                (Kind::Dark, Turn::Changed(_)) => return None,
                (Kind::Silent | Kind::Unknown, _) => "silent",
                _ if it.alarm => "alarm",
                _ => "condition",
            };
            (event, item_of(grid, it.subject))
        }
    };
    Some(Line {
        t: at.as_millisecond() as f64,
        event,
        text: turn.to_string(),
        item,
        more: Vec::new(),
        by: None,
        routine: false,
    })
}
