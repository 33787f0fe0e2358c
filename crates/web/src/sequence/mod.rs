//! Turns trace records into the sequence of events.

mod entry;
mod faults;
mod layout;
mod pending;
mod sentences;

pub use entry::{Change, Entry, Line, State};
pub use sentences::subject;

use crate::chart::Item;
use crate::words::{seconds, some_of};
use faults::Faults;
use larkspur_grid::{Grid, Position};
use larkspur_scenario::{Action, Cause, Ev, Latch, Record, Refusal, Request};
use layout::Layout;
use pending::Pending;
use sentences::{begun, ended, latched, order, who};
use std::collections::{BTreeSet, HashMap, HashSet};

#[derive(Default)]
pub struct Sequence {
    layout: Layout,
    /// How many overlapping conditions hold each item in each state.
    spells: HashMap<(State, Item), u32>,
    located: HashSet<usize>,
    faults: Faults,
    pending: Pending,
    /// The switches whose last move was a commanded open.
    opened_on_command: HashSet<usize>,
    /// The sections that draw something other than their planned load.
    loads: HashMap<usize, f64>,
    /// The switches where each section's tags hang.
    tags: HashMap<usize, BTreeSet<usize>>,
    /// The last reason given for each section in its present outage.
    refusals: HashMap<usize, String>,
}

impl Sequence {
    /// Gives nothing for the controllers' bookkeeping, such as views and syncs.
    pub fn tell(&mut self, grid: &Grid, record: &Record) -> Option<Entry> {
        let t = record.t;
        let switch_id = |switch: usize| &grid.switches()[switch].id;
        let of_switch = |event, switch, text| Entry::new(t, event, Item::Switch(switch), text);
        let of_section = |event, section: usize, verb: &str| {
            let text = format!("{} {verb}", grid.sections()[section].id);
            Entry::new(t, event, Item::section(grid, section), text)
        };
        let mut entry = match record.ev {
            Ev::Event(ref event) => {
                match event.action {
                    Action::Fault { section, trips } => self.faults.strike(section, trips),
                    Action::Repair { section } => self.faults.repair(section),
                    Action::Load { section, kw } => _ = self.loads.insert(section, kw),
                    _ => {}
                }
                let entry = self.spell(begun(grid, t, event.action), event.action, true, grid);
                if protects(event.action) { entry.setting(State::Protected, true) } else { entry }
            }
            Ev::End(ref event) => self.spell(ended(grid, t, event.action), event.action, false, grid),
            Ev::Command { switch, to } => {
                let verb = if to == Position::Open { "open" } else { "close" };
                of_switch("command", switch, format!("{} is told to {verb}", switch_id(switch))).routine(true)
            }
            Ev::Position { switch, to, cause } => self.moved(grid, t, switch, to, cause),
            Ev::Latch { switch, latch: Latch::Reclosing, set: false } => {
                self.end_dead_time(grid, switch, latched(grid, t, switch, Latch::Reclosing, false))
            }
            // The switchgear can't tell an overdue open from a person's, but the trace can.
            Ev::Latch { switch, latch: Latch::OpenedElsewhere, set: true }
                if self.opened_on_command.contains(&switch) =>
            {
                let text = format!(
                    "{} has opened late, and is held until an operator closes or releases it",
                    switch_id(switch)
                );
                of_switch("latch", switch, text)
            }
            Ev::Latch { switch, latch, set } => latched(grid, t, switch, latch, set),
            Ev::HotLine { switch, section, set } => self.tag(grid, t, switch, section, set),
            Ev::Ready { by } if t > 0.0 => {
                of_switch("ready", by, format!("Controller {} is ready", switch_id(by)))
                    .setting(State::Dead, false)
            }
            Ev::Located { section, .. } => of_section("located", section, "is confirmed as faulted")
                .setting(State::Located, true)
                .routine(!self.located.insert(section)),
            Ev::Cleared { section, .. } => of_section("cleared", section, "is no longer marked as faulted")
                .setting(State::Located, false)
                .routine(!self.located.remove(&section)),
            Ev::Refused(ref refusal) => self.refused(grid, t, refusal),
            Ev::Served { by, request, section, .. } => {
                let text = format!(
                    "{} has carried out the order to {}",
                    switch_id(by),
                    order(grid, request, section)
                );
                let item = section.map_or(Item::Switch(by), |section| Item::section(grid, section));
                let entry = Entry::new(t, "served", item, text);
                if request == Request::Tag { entry.setting(State::Unconfirmed, false) } else { entry }
            }
            Ev::Sensor(ref report) => {
                let (by, of) = (switch_id(report.by), switch_id(report.switch));
                of_switch(
                    "sensor",
                    report.switch,
                    format!("{by} finds a sensor of {of} wrong: {}", report.detail),
                )
            }
            _ => return None,
        };
        let is_dead =
            |switch| self.spells.get(&(State::Dead, Item::Switch(switch))).is_some_and(|&spells| spells > 0);
        self.pending.follow(grid, &self.layout, is_dead, &record.ev, &mut entry);
        entry.line.by = record.ev.by();
        Some(entry)
    }

    pub fn dark_sections(&self, grid: &Grid) -> Vec<usize> {
        self.layout.dark_sections(grid)
    }

    fn moved(&mut self, grid: &Grid, t: f64, switch: usize, to: Position, cause: Cause) -> Entry {
        let (event, verb) = match (cause, to) {
            (Cause::Trip, _) => ("trip", "trips"),
            (Cause::Reclose, _) => ("closed", "recloses"),
            (Cause::Other, _) => ("opened", "opens with no fault or order"),
            (Cause::Hand, _) => ("opened", "opens by hand"),
            (Cause::Command, Position::Open) => ("opened", "opens"),
            (Cause::Command, Position::Closed) => ("closed", "closes"),
        };
        match (cause, to) {
            (Cause::Command, Position::Open) => self.opened_on_command.insert(switch),
            _ => self.opened_on_command.remove(&switch),
        };
        let sections = self.layout.move_switch(grid, switch, to);
        let effect = match to {
            _ if sections.is_empty() => String::new(),
            Position::Open => format!(", cutting off {}", who(grid, &self.loads, &sections)),
            Position::Closed => format!(", restoring {}", who(grid, &self.loads, &sections)),
        };
        let text = format!("{} {verb}{effect}", grid.switches()[switch].id);
        let entry = Entry::new(t, event, Item::Switch(switch), text).naming(grid, &sections);
        let mut entry = entry.setting(State::Open, to == Position::Open);
        self.forget_refusals(grid, &sections, &mut entry);
        match (cause, to) {
            (Cause::Trip, _) => self.faults.trip(grid, &self.layout, switch, &sections),
            (Cause::Reclose, _) => return self.end_dead_time(grid, switch, entry),
            // Only a device that has locked out needs a command to close.
            (_, Position::Closed) => self.faults.lock_out(switch),
            (_, Position::Open) => {}
        }
        entry
    }

    fn end_dead_time(&mut self, grid: &Grid, device: usize, mut entry: Entry) -> Entry {
        for section in self.faults.end_dead_time(device) {
            let item = Item::section(grid, section);
            entry.change(State::Faulted, item, false, Vec::new());
            entry.line.text += &format!(". The fault on {} is gone", item.id(grid));
        }
        entry
    }

    /// For sections whose outage has ended, or has only now begun.
    fn forget_refusals(&mut self, grid: &Grid, sections: &[usize], entry: &mut Entry) {
        for section in sections.iter().filter(|section| self.refusals.remove(section).is_some()) {
            entry.change(State::Refused, Item::section(grid, *section), false, Vec::new());
        }
    }

    fn tag(&mut self, grid: &Grid, t: f64, switch: usize, section: usize, set: bool) -> Entry {
        let (item, holders) = (Item::section(grid, section), self.tags.entry(section).or_default());
        let is_first = set && holders.is_empty();
        if set {
            holders.insert(switch);
        } else {
            holders.remove(&switch);
        }
        let holders: Vec<String> = holders.iter().map(|&holder| grid.switches()[holder].id.clone()).collect();
        let (id, at) = (item.id(grid), &grid.switches()[switch].id);
        let text = match &holders[..] {
            _ if set => format!("A hot-line tag hangs on {id}, at {at}"),
            [] => format!("The tag on {id} at {at} is lifted"),
            _ => {
                format!("The tag on {id} at {at} is lifted, but it is still tagged at {}", some_of(&holders))
            }
        };
        let mut entry = Entry::new(t, "latch", item, text);
        if is_first || holders.is_empty() {
            entry.change(State::Unconfirmed, item, is_first, Vec::new());
        }
        entry.change(State::Tagged, item, !holders.is_empty(), holders);
        entry
    }

    fn refused(&mut self, grid: &Grid, t: f64, refusal: &Refusal) -> Entry {
        let Refusal { by, sections, detail, request, reason, .. } = refusal;
        let id = &grid.switches()[*by].id;
        let Some(&first) = sections.first() else {
            let order = request.map_or("obey".into(), |request| order(grid, request, None));
            return Entry::new(t, "refused", Item::Switch(*by), format!("{id} refuses to {order}: {detail}"));
        };
        let dark = some_of(sections.iter().map(|&section| grid.sections()[section].id.as_str()));
        let text = format!("{id} leaves {dark} dark: {detail}");
        // It is an echo if each section's other controllers have already given this reason.
        let mut entry =
            Entry::new(t, "refused", Item::section(grid, first), text).routine(true).naming(grid, sections);
        for &section in sections {
            if self.refusals.insert(section, detail.clone()).as_ref() != Some(detail) {
                let said = format!("At {}, {id} said: {detail}", seconds(t));
                entry.change(
                    State::Refused,
                    Item::section(grid, section),
                    true,
                    vec![said, reason.to_string()],
                );
                entry.line.routine = false;
            }
        }
        entry
    }

    /// Adds the start or the end of a condition, which lasts until the last that overlaps it ends.
    fn spell(&mut self, mut entry: Entry, action: Action, begins: bool, grid: &Grid) -> Entry {
        let state = match action {
            Action::SourceOff { .. } => State::Off,
            Action::Jam { .. } => State::Jammed,
            Action::Pause { .. } => State::Frozen,
            Action::Kill { .. } => State::Dead,
            Action::Cut { .. } => State::Cut,
            Action::Local { .. } => State::Local,
            Action::Blind { .. } => State::FaultSensor,
            Action::DeadVoltageSensor { .. } => State::VoltageSensor,
            _ => return entry,
        };
        let items = match action {
            Action::Cut { between, .. } => between.map(Item::Switch).to_vec(),
            _ => vec![subject(grid, action)],
        };
        let mut lasts = true;
        for item in items {
            let spells = self.spells.entry((state, item)).or_default();
            *spells = if begins { *spells + 1 } else { spells.saturating_sub(1) };
            lasts &= *spells > 0;
            // A controller stays dead on the map until it is ready.
            if begins || state != State::Dead {
                entry.change(state, item, *spells > 0, Vec::new());
            }
        }
        if let Action::SourceOff { source } = action {
            let sections = self.layout.set_source(grid, source, lasts);
            self.forget_refusals(grid, if lasts { &[] } else { &sections }, &mut entry);
        }
        if lasts && !begins {
            let (name, id) = (action.name(), entry.line.item.id(grid));
            entry.line.text = format!("One {name} at {id} ends, but another goes on");
        }
        entry
    }
}

fn protects(action: Action) -> bool {
    matches!(
        action,
        Action::Open { .. }
            | Action::HandOpen { .. }
            | Action::Trip { .. }
            | Action::Tag { .. }
            | Action::Fault { .. }
            | Action::AutomationOff { .. }
            | Action::Stop { .. }
            | Action::AdviseOnly { .. }
    )
}
