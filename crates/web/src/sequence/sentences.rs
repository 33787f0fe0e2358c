//! The wording of the scenario's events, operators' orders and the switchgear's latches.

use super::entry::{Entry, State};
use crate::chart::{Item, node_of};
use crate::words::{counted, load, power, some_of};
use larkspur_grid::{End, Grid, Holder};
use larkspur_scenario::{Action, Disk, DiskState, Latch, Request};
use std::collections::HashMap;

pub fn subject(grid: &Grid, action: Action) -> Item {
    match action {
        Action::Fault { section, .. }
        | Action::Load { section, .. }
        | Action::Solar { section, .. }
        | Action::Repair { section }
        | Action::Tag { section, .. }
        | Action::Untag { section, .. } => Item::section(grid, section),
        Action::SourceOff { source } => Item::Node(node_of(grid, End::Source(source))),
        _ => Item::Switch(action.subject()),
    }
}

pub fn begun(grid: &Grid, t: f64, action: Action) -> Entry {
    let item = subject(grid, action);
    let id = item.id(grid);
    let entry = |text| Entry::new(t, action.name(), item, text);
    if let Some((request, asked)) = action.request(grid) {
        let section = match action {
            Action::Tag { section, .. } | Action::Untag { section, .. } => Some(section),
            _ => None,
        };
        let (asked, order) = (&grid.switches()[asked].id, order(grid, request, section));
        let order = match action.holder() {
            Some(Holder::Named(name)) => format!("{order}, for {:?}", name.as_str()),
            Some(Holder::Unknown) => format!("{order}, for its unknown holders"),
            _ if let Action::Transfer { to, .. } = action => {
                format!("hand its load to {}", grid.switches()[to].id)
            }
            _ => order,
        };
        return entry(format!("An operator asks {asked} to {order}"));
    }
    match action {
        Action::Fault { trips: Some(trips), .. } => {
            let lasts = counted(trips as usize, "trip");
            entry(format!("A temporary fault strikes {id}, and will last {lasts}"))
                .setting(State::Faulted, true)
        }
        Action::Fault { .. } => entry(format!("A fault strikes {id}")).setting(State::Faulted, true),
        Action::Repair { .. } => entry(format!("A crew repairs {id}")).setting(State::Faulted, false),
        Action::SourceOff { .. } => entry(format!("Source {id} loses supply")),
        Action::HandOpen { .. } => entry(format!("A crew pulls the handle of {id}")),
        // In the sequence of events, `trip` is protection's.
        Action::Trip { .. } => {
            Entry::new(t, "other_trip", item, format!("Its panel or another scheme tells {id} to open"))
        }
        Action::RelayTag { .. } => entry(format!("A crew sets the hot-line tag at the relay of {id}")),
        Action::Local { .. } => entry(format!("{id} is put in local mode, and takes no remote moves")),
        Action::Blind { known, .. } => {
            entry(format!("The fault sensor of {id} fails{}", unless_known(known)))
        }
        Action::DeadVoltageSensor { section, known, .. } => {
            let side = &grid.sections()[section].id;
            entry(format!("The voltage sensor of {id} towards {side} fails{}", unless_known(known)))
        }
        Action::FlagReset { .. } => entry(format!("The fault flags of {id} reset by themselves")),
        Action::Load { kw, .. } => entry(format!("{id} now draws {}", power(kw))).drawing(kw),
        Action::Solar { kw, .. } => entry(format!("{id} now generates {}", power(kw))),
        Action::Store { is_old: false, .. } => entry(format!("The driver of {id} gets a new store")),
        Action::Store { is_old: true, .. } => {
            entry(format!("The driver of {id} gets an old copy of its store"))
        }
        Action::Jam { .. } => entry(format!("{id} jams")),
        Action::Sluggish { .. } => entry(format!("{id} becomes slow to move")),
        Action::Kill { disk, .. } => {
            let disk = match disk {
                Disk::Kept => "",
                Disk::Old => ", and its disk is put back to an old copy",
                Disk::Empty => ", and its disk is wiped",
                Disk::Corrupt => ", and its disk is corrupted",
            };
            entry(format!("Controller {id} is killed{disk}"))
        }
        Action::Pause { .. } => entry(format!("Controller {id} freezes")),
        Action::Cut { between, one_way } => {
            entry(format!("{} is cut{}", link(grid, between), if one_way { " one way" } else { "" }))
        }
        Action::Lossy { between, loss, .. } => {
            entry(format!("{} loses {:.0}%", link(grid, between), 100.0 * loss))
        }
        Action::Slow { between, delay_ms } => {
            entry(format!("{} slows to {delay_ms} ms", link(grid, between)))
        }
        Action::Disk { state: DiskState::Slow, .. } => entry(format!("The disk of {id} slows down")),
        Action::Disk { state: DiskState::Full, .. } => entry(format!("The disk of {id} is full")),
        _ => entry(format!("{} at {id}", action.name())),
    }
}

pub fn ended(grid: &Grid, t: f64, action: Action) -> Entry {
    let item = subject(grid, action);
    let id = item.id(grid);
    let text = match action {
        Action::SourceOff { .. } => format!("The loss of supply at {id} ends"),
        Action::RelayTag { .. } => format!("The hot-line tag at the relay of {id} is taken off"),
        Action::Local { .. } => format!("{id} is put back in remote mode"),
        Action::Blind { .. } => format!("The fault sensor of {id} works again"),
        Action::DeadVoltageSensor { .. } => format!("The voltage sensor of {id} works again"),
        Action::Jam { .. } => format!("The jam of {id} ends"),
        Action::Kill { .. } => format!("Controller {id} restarts"),
        Action::Pause { .. } => format!("Controller {id} resumes"),
        Action::Cut { between, .. } | Action::Lossy { between, .. } => {
            format!("{} is mended", link(grid, between))
        }
        Action::Slow { between, .. } => format!("{} is quick again", link(grid, between)),
        _ => format!("The {} trouble at {id} ends", action.name()),
    };
    Entry::new(t, "end", item, text)
}

fn link(grid: &Grid, [from, to]: [usize; 2]) -> String {
    format!("The link from {} to {}", grid.switches()[from].id, grid.switches()[to].id)
}

fn unless_known(known: bool) -> &'static str {
    if known { "" } else { ", and the switchgear doesn't know" }
}

/// "n1 and n2 (1,500 kW, 150 customers)".
pub fn who(grid: &Grid, loads: &HashMap<usize, f64>, sections: &[usize]) -> String {
    let kw =
        sections.iter().map(|section| loads.get(section).unwrap_or(&grid.sections()[*section].load_kw)).sum();
    let sections = sections.iter().map(|&section| &grid.sections()[section]);
    let customers = sections.clone().map(|section| section.customers as usize).sum();
    format!("{} ({})", some_of(sections.map(|section| &section.id)), load(kw, customers))
}

pub fn order(grid: &Grid, request: Request, section: Option<usize>) -> String {
    let deed = match request {
        Request::Open => "open and hold",
        Request::Close => "close",
        Request::Release => "end its hold",
        Request::Normalize => "return its feeder to normal",
        Request::Transfer => "hand its load to another switch",
        Request::Tag => "hang a hot-line tag",
        Request::Untag => "lift a hot-line tag",
        Request::AutomationOff => "turn automation off",
        Request::AutomationOn => "turn automation on",
        Request::AdviseOnly => "only advise",
        Request::Approve => "carry out what is advised",
    };
    section.map_or(deed.into(), |section| format!("{deed} on {}", grid.sections()[section].id))
}

pub fn latched(grid: &Grid, t: f64, switch: usize, latch: Latch, set: bool) -> Entry {
    let (state, [if_set, if_reset]) = match latch {
        Latch::Hold => (State::Held, ["is held open", "is no longer held"]),
        Latch::Handle => (State::Handle, ["has its handle down", "has its handle up"]),
        Latch::OpenedElsewhere => (
            State::OpenedElsewhere,
            ["is held until an operator closes or releases it", "is no longer held for that opening"],
        ),
        Latch::Reclosing => (State::Reclosing, ["will reclose", "has no reclose to come"]),
        Latch::RecloseBlock | Latch::Unfit => {
            let deed = match (latch, set) {
                (Latch::Unfit, true) => "has a relay that is not fit for closing",
                (Latch::Unfit, false) => "has a relay that is fit for closing again",
                (_, true) => "won't reclose while it feeds a tagged section",
                (_, false) => "feeds no tagged section",
            };
            return Entry::new(
                t,
                "latch",
                Item::Switch(switch),
                format!("{} {deed}", grid.switches()[switch].id),
            );
        }
        Latch::Stopped => {
            let deed = if set { "is stopped by a holder" } else { "has no holder's stop left" };
            let text = format!("The feeder of {} {deed}", grid.switches()[switch].id);
            return Entry::new(t, "latch", Item::Switch(switch), text).routine(true);
        }
        Latch::AutomationOff => (State::Manual, ["has automation off", "no longer has automation off"]),
        Latch::AdviseOnly => (State::Advising, ["only advises", "no longer only advises"]),
    };
    let text = format!("{} {}", grid.switches()[switch].id, if set { if_set } else { if_reset });
    // The others repeat what an event, a move or an order's outcome has just said.
    let routine = !matches!(latch, Latch::Reclosing | Latch::OpenedElsewhere);
    Entry::new(t, "latch", Item::Switch(switch), text).setting(state, set).routine(routine)
}
