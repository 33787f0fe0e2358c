//! What a scenario can make happen.

use crate::field::Word;
use crate::record_field::{Field, RecordFields, Target, VisitField};
use larkspur_grid::{End, Grid, Holder, Label};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    /// With `trips` it is temporary, and is gone after that many.
    Fault {
        section: usize,
        trips: Option<u32>,
    },
    Repair {
        section: usize,
    },
    SourceOff {
        source: usize,
    },
    Open {
        switch: usize,
    },
    Close {
        switch: usize,
    },
    Release {
        switch: usize,
    },
    HandOpen {
        switch: usize,
    },
    /// Something other than protection or the handle opens it, and it is held.
    Trip {
        switch: usize,
    },
    /// Its flags miss any fault current. With `known`, the switchgear reports the sensor as failed.
    Blind {
        switch: usize,
        known: bool,
    },
    FlagReset {
        switch: usize,
    },
    /// The section really draws this from now on.
    Load {
        section: usize,
        kw: f64,
    },
    /// The section generates this from now on. When its supply goes, its island keeps its voltage for `island_ms`.
    Solar {
        section: usize,
        kw: f64,
        island_ms: f64,
    },
    /// The switch's voltage sensor on that section's side reads dead. With `known`, it is reported as failed.
    DeadVoltageSensor {
        switch: usize,
        section: usize,
        known: bool,
    },
    /// The switchgear is in local mode, and refuses moves.
    Local {
        switch: usize,
    },
    /// A crew sets the relay's own hot-line tag.
    RelayTag {
        switch: usize,
    },
    /// An operator makes the switch manual. With `made_safe`, a crew has locked it and blocked its protection.
    Bypass {
        switch: usize,
        made_safe: bool,
    },
    /// With `made_safe`, a crew has found it in its normal position.
    Unbypass {
        switch: usize,
        made_safe: bool,
    },
    /// For a breaker: its feeder's switches make no move until it is approved.
    AdviseOnly {
        switch: usize,
    },
    Approve {
        switch: usize,
    },
    Normalize {
        switch: usize,
    },
    /// The load beyond `switch` is to be fed through `to`, an open switch.
    Transfer {
        switch: usize,
        to: usize,
    },
    /// `switch` is the boundary controller asked; see [`Action::request`] for the default.
    Tag {
        section: usize,
        switch: Option<usize>,
        holder: Holder,
    },
    Untag {
        section: usize,
        switch: Option<usize>,
        holder: Holder,
    },
    /// With `all` it is one controller's part of an order to every feeder, which leaves advise only as it is.
    AutomationOff {
        switch: usize,
        all: bool,
    },
    AutomationOn {
        switch: usize,
        all: bool,
    },
    /// An `automation_off` with a holder.
    Stop {
        switch: usize,
        holder: Label,
        no_reclose: bool,
    },
    /// An `automation_on` that lifts the stop of one holder, or of the unknown ones.
    Unstop {
        switch: usize,
        holder: Holder,
    },
    Jam {
        switch: usize,
    },
    /// A move that is commanded meanwhile lands this much later.
    Sluggish {
        switch: usize,
        delay_ms: f64,
    },
    Kill {
        switch: usize,
        disk: Disk,
        clock_back_ms: f64,
    },
    /// The driver stops, and its store is replaced: by a new one, or by a copy from time 0.
    Store {
        switch: usize,
        is_old: bool,
    },
    Pause {
        switch: usize,
    },
    Cut {
        between: [usize; 2],
        one_way: bool,
    },
    Slow {
        between: [usize; 2],
        delay_ms: f64,
    },
    /// In place of the network's `loss` and `burst_ms`.
    Lossy {
        between: [usize; 2],
        loss: f64,
        burst_ms: f64,
    },
    Disk {
        switch: usize,
        state: DiskState,
        delay_ms: f64,
    },
}

/// What a killed controller finds on its disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Disk {
    #[default]
    Kept,
    Old,
    Empty,
    Corrupt,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskState {
    Slow,
    Full,
}

/// The kind of an operator's request, as `served` and `refused` name it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Request {
    Open,
    Close,
    Release,
    Normalize,
    Transfer,
    Tag,
    Untag,
    AutomationOff,
    AutomationOn,
    AdviseOnly,
    Approve,
}

impl Word for Disk {
    const WORDS: &'static [(Self, &'static str)] =
        &[(Disk::Kept, "kept"), (Disk::Old, "old"), (Disk::Empty, "empty"), (Disk::Corrupt, "corrupt")];
}

impl Word for DiskState {
    const WORDS: &'static [(Self, &'static str)] = &[(DiskState::Slow, "slow"), (DiskState::Full, "full")];
}

impl Word for Request {
    const WORDS: &'static [(Self, &'static str)] = &[
        (Request::Open, "open"),
        (Request::Close, "close"),
        (Request::Release, "release"),
        (Request::Normalize, "normalize"),
        (Request::Transfer, "transfer"),
        (Request::Tag, "tag"),
        (Request::Untag, "untag"),
        (Request::AutomationOff, "automation_off"),
        (Request::AutomationOn, "automation_on"),
        (Request::AdviseOnly, "advise_only"),
        (Request::Approve, "approve"),
    ];
}

impl Request {
    pub fn name(self) -> &'static str {
        self.word()
    }

    /// It has 30 s, and later requests may overtake it.
    pub fn moves_live_load(self) -> bool {
        matches!(self, Request::Normalize | Request::Transfer)
    }
}

impl Action {
    /// A fault that lasts until its repair.
    pub fn fault(section: usize) -> Action {
        Action::Fault { section, trips: None }
    }

    /// The event's `do`.
    pub fn name(&self) -> &'static str {
        match self {
            Action::Fault { .. } => "fault",
            Action::Repair { .. } => "repair",
            Action::SourceOff { .. } => "source_off",
            Action::Open { .. } => "open",
            Action::Close { .. } => "close",
            Action::Release { .. } => "release",
            Action::HandOpen { .. } => "hand_open",
            Action::Normalize { .. } => "normalize",
            Action::Transfer { .. } => "transfer",
            Action::Tag { .. } => "tag",
            Action::Untag { .. } => "untag",
            Action::AutomationOff { .. } | Action::Stop { .. } => "automation_off",
            Action::AutomationOn { .. } | Action::Unstop { .. } => "automation_on",
            Action::AdviseOnly { .. } => "advise_only",
            Action::Approve { .. } => "approve",
            Action::Trip { .. } => "trip",
            Action::Blind { .. } => "blind",
            Action::FlagReset { .. } => "flag_reset",
            Action::Load { .. } => "load",
            Action::Solar { .. } => "solar",
            Action::DeadVoltageSensor { .. } => "dead_voltage_sensor",
            Action::Local { .. } => "local",
            Action::RelayTag { .. } => "relay_tag",
            Action::Bypass { .. } => "bypass",
            Action::Unbypass { .. } => "unbypass",
            Action::Jam { .. } => "jam",
            Action::Sluggish { .. } => "sluggish",
            Action::Kill { .. } => "kill",
            Action::Store { is_old: false, .. } => "new_store",
            Action::Store { is_old: true, .. } => "old_store",
            Action::Pause { .. } => "pause",
            Action::Cut { .. } => "cut",
            Action::Slow { .. } => "slow",
            Action::Lossy { .. } => "lossy",
            Action::Disk { .. } => "disk",
        }
    }

    /// The section, source or switch that it acts on; for a link, the first switch.
    pub fn subject(&self) -> usize {
        use Action::*;
        match *self {
            Load { section, .. }
            | Solar { section, .. }
            | Fault { section, .. }
            | Repair { section }
            | Tag { section, .. }
            | Untag { section, .. } => section,
            SourceOff { source } => source,
            Cut { between, .. } | Slow { between, .. } | Action::Lossy { between, .. } => between[0],
            Open { switch }
            | Close { switch }
            | Release { switch }
            | HandOpen { switch }
            | Transfer { switch, .. }
            | Normalize { switch } => switch,
            AutomationOff { switch, .. }
            | AutomationOn { switch, .. }
            | Action::Stop { switch, .. }
            | Action::Unstop { switch, .. }
            | Jam { switch }
            | Pause { switch } => switch,
            AdviseOnly { switch }
            | Approve { switch }
            | Trip { switch }
            | FlagReset { switch }
            | RelayTag { switch }
            | Local { switch } => switch,
            Blind { switch, .. }
            | DeadVoltageSensor { switch, .. }
            | Sluggish { switch, .. }
            | Kill { switch, .. }
            | Store { switch, .. }
            | Bypass { switch, .. }
            | Unbypass { switch, .. }
            | Disk { switch, .. } => switch,
        }
    }

    /// Whose tag or stop it sets or lifts.
    pub fn holder(&self) -> Option<Holder> {
        match *self {
            Action::Tag { holder, .. } | Action::Untag { holder, .. } | Action::Unstop { holder, .. } => {
                Some(holder)
            }
            Action::Stop { holder, .. } => Some(Holder::Named(holder)),
            _ => None,
        }
    }

    /// Whether it is a condition, which `for_ms` can end.
    pub fn lasts(&self) -> bool {
        use Action::{Blind, Cut, DeadVoltageSensor, Disk, Jam, Kill, Local, Pause, Slow, SourceOff};
        matches!(
            self,
            SourceOff { .. }
                | Jam { .. }
                | Action::Sluggish { .. }
                | Blind { .. }
                | DeadVoltageSensor { .. }
                | Local { .. }
                | Action::RelayTag { .. }
                | Kill { .. }
                | Pause { .. }
                | Cut { .. }
                | Slow { .. }
                | Action::Lossy { .. }
                | Disk { .. }
        )
    }

    /// Whether it can happen only where the scenario puts a driver before each controller.
    pub fn needs_driver(&self) -> bool {
        matches!(self, Action::Store { .. })
    }

    /// For an operator's request, its kind and the controller that is asked.
    pub fn request(&self, grid: &Grid) -> Option<(Request, usize)> {
        let lowest_id = |section| {
            let boundary = grid.members(End::Section(section));
            boundary.iter().copied().min_by_key(|&switch| &grid.switches()[switch].id)
        };
        Some(match *self {
            Action::Open { switch } => (Request::Open, switch),
            Action::Close { switch } => (Request::Close, switch),
            Action::Release { switch } => (Request::Release, switch),
            Action::Normalize { switch } => (Request::Normalize, switch),
            Action::Transfer { switch, .. } => (Request::Transfer, switch),
            Action::Tag { section, switch, .. } => (Request::Tag, switch.or_else(|| lowest_id(section))?),
            Action::Untag { section, switch, .. } => (Request::Untag, switch.or_else(|| lowest_id(section))?),
            Action::AutomationOff { switch, .. } | Action::Stop { switch, .. } => {
                (Request::AutomationOff, switch)
            }
            Action::AutomationOn { switch, .. } | Action::Unstop { switch, .. } => {
                (Request::AutomationOn, switch)
            }
            Action::AdviseOnly { switch } => (Request::AdviseOnly, switch),
            Action::Approve { switch } => (Request::Approve, switch),
            _ => return None,
        })
    }

    /// A `tag` or an `untag` for a bypassed controller goes to the lowest id round the merged section.
    pub fn past_bypasses(mut self, grid: &Grid, is_bypassed: impl Fn(usize) -> bool) -> Action {
        if self.request(grid).is_some_and(|(_, asked)| is_bypassed(asked))
            && let Action::Tag { section, switch, .. } | Action::Untag { section, switch, .. } = &mut self
        {
            let members = |part| grid.members(End::Section(part)).iter().map(move |&member| (part, member));
            let round = grid.joined(*section, &is_bypassed).into_iter().flat_map(members);
            let in_service = round.filter(|&(_, member)| !is_bypassed(member));
            if let Some((part, member)) = in_service.min_by_key(|&(_, member)| &grid.switches()[member].id) {
                (*section, *switch) = (part, Some(member));
            }
        }
        self
    }
}

fn visit_holder(holder: Holder, visit: &mut VisitField<'_>) {
    match holder {
        Holder::Named(name) => visit(Field::Holder(name.as_str().into())),
        Holder::Unknown => visit(Field::UnknownHolders(true)),
        Holder::Unnamed => {}
    }
}

impl RecordFields for Action {
    fn record_fields(&self, visit: &mut VisitField<'_>) {
        visit(Field::Do(self.name()));
        match *self {
            Action::Fault { section, trips } => {
                visit(Field::Section(section));
                if let Some(trips) = trips {
                    visit(Field::Trips(trips.into()));
                }
            }
            Action::Load { section, kw } => {
                visit(Field::Section(section));
                visit(Field::Kw(kw));
            }
            Action::Solar { section, kw, island_ms } => {
                visit(Field::Section(section));
                visit(Field::Kw(kw));
                visit(Field::IslandMs(island_ms));
            }
            Action::Bypass { switch, made_safe } | Action::Unbypass { switch, made_safe } => {
                visit(Field::Switch(switch));
                visit(Field::MadeSafe(made_safe));
            }
            Action::AutomationOff { switch, all } | Action::AutomationOn { switch, all } => {
                visit(Field::Switch(switch));
                if all {
                    visit(Field::All(true));
                }
            }
            Action::Blind { switch, known } => {
                visit(Field::Switch(switch));
                visit(Field::Known(known));
            }
            Action::DeadVoltageSensor { switch, section, known } => {
                visit(Field::Switch(switch));
                visit(Field::Section(section));
                visit(Field::Known(known));
            }
            Action::Transfer { switch, to } => {
                visit(Field::Switch(switch));
                visit(Field::To(Target::Switch(to)));
            }
            Action::Repair { section } => visit(Field::Section(section)),
            Action::SourceOff { source } => visit(Field::Source(source)),
            Action::Open { switch }
            | Action::Close { switch }
            | Action::Release { switch }
            | Action::HandOpen { switch }
            | Action::Normalize { switch }
            | Action::AdviseOnly { switch }
            | Action::Approve { switch }
            | Action::Trip { switch }
            | Action::FlagReset { switch }
            | Action::Local { switch }
            | Action::RelayTag { switch }
            | Action::Jam { switch }
            | Action::Store { switch, .. }
            | Action::Pause { switch } => visit(Field::Switch(switch)),
            Action::Stop { switch, holder, no_reclose } => {
                visit(Field::Switch(switch));
                visit_holder(Holder::Named(holder), visit);
                if no_reclose {
                    visit(Field::NoReclose(true));
                }
            }
            Action::Unstop { switch, holder } => {
                visit(Field::Switch(switch));
                visit_holder(holder, visit);
            }
            Action::Tag { section, switch, holder } | Action::Untag { section, switch, holder } => {
                visit(Field::Section(section));
                visit_holder(holder, visit);
                if let Some(switch) = switch {
                    visit(Field::Switch(switch));
                }
            }
            Action::Kill { switch, disk, clock_back_ms } => {
                visit(Field::Switch(switch));
                visit(Field::Disk(disk));
                if clock_back_ms > 0.0 {
                    visit(Field::ClockBackMs(clock_back_ms));
                }
            }
            Action::Cut { between, one_way } => {
                visit(Field::Between(between));
                visit(Field::OneWay(one_way));
            }
            Action::Sluggish { switch, delay_ms } => {
                visit(Field::Switch(switch));
                visit(Field::DelayMs(delay_ms));
            }
            Action::Slow { between, delay_ms } => {
                visit(Field::Between(between));
                visit(Field::DelayMs(delay_ms));
            }
            Action::Lossy { between, loss, burst_ms } => {
                visit(Field::Between(between));
                visit(Field::Loss(loss));
                visit(Field::BurstMs(burst_ms));
            }
            Action::Disk { switch, state, delay_ms } => {
                visit(Field::Switch(switch));
                visit(Field::State(state));
                if state == DiskState::Slow || delay_ms > 0.0 {
                    visit(Field::DelayMs(delay_ms));
                }
            }
        }
    }
}
