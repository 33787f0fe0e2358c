//! A controller's own switch.

use super::{Console, text};
use crate::Error;
use crate::{Contact, NeighbourStatus, SideStatus, Status};
use larkspur_grid::{Position, Side};
use larkspur_mesh::{Automation, Cause, Contacts, Entry, Flag, GroupState, HoldCause, Refusal, SideReading};
use serde::Serialize;
use std::fmt;

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct SwitchReport {
    pub switch: String,
    pub release: String,
    /// Of the grid that it runs on.
    pub revision: u64,
    pub ready: bool,
    /// None until the position is in the log.
    pub position: Option<Position>,
    pub version: Option<u64>,
    pub travelling: bool,
    /// Protection has opened it, and will close it again.
    pub reclosing: bool,
    pub reclosing_blocked: bool,
    pub local: bool,
    /// Its driver writes nothing to the relay.
    pub read_only: bool,
    pub unfit_to_close: bool,
    pub battery_low: bool,
    /// None unless its map has `groups`.
    pub settings_group: Option<GroupReport>,
    pub held: bool,
    pub held_by: Option<&'static str>,
    pub handle_down: bool,
    /// While it only advises, too.
    pub automation_off: bool,
    pub advise_only: bool,
    pub move_refused: bool,
    pub fault_sensor_failed: bool,
    /// A sentence for each sensor that the controller has found wrong.
    pub wrong_sensors: Vec<String>,
    pub last_interruption: Option<InterruptionReport>,
    pub load_amps: u32,
    pub load_kw: u32,
    /// The side that those kW flow into, which is towards the source if generation beyond it exports.
    pub flows_into: Option<String>,
    pub sides: [SideReport; 2],
    pub neighbours: Vec<NeighbourReport>,
    pub log_failed: bool,
    pub ignored_datagrams: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct SideReport {
    pub section: String,
    /// It means nothing if the voltage sensor has failed.
    pub live: bool,
    pub voltage_sensor_failed: bool,
    /// Only other readings speak against that sensor, so the line may be open on its way here instead.
    pub voltage_contradicted: bool,
    pub faulted: bool,
    pub fault_flag: Option<&'static str>,
    pub hot_line_tag: bool,
    pub why_dark: Option<Refusal>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct GroupReport {
    pub number: Option<u8>,
    /// The side that it is set for feeding.
    pub feeds: Option<String>,
    pub state: GroupState,
}

impl fmt::Display for GroupReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.number, &self.feeds) {
            (None, _) => write!(f, "settings group unknown")?,
            (Some(number), None) => write!(f, "settings group {number}, for neither direction")?,
            (Some(number), Some(fed)) => {
                write!(f, "settings group {number}, for feeding {}", text::plain(fed))?
            }
        }
        f.write_str(match self.state {
            GroupState::Steady => "",
            GroupState::Changing => ", may be changing",
            GroupState::Fixed => ", can't be changed",
        })
    }
}

/// How power last stopped flowing through the switch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct InterruptionReport {
    pub cause: &'static str,
    /// The section that it had been feeding.
    pub fed: Option<String>,
    pub after_fault: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct NeighbourReport {
    pub switch: String,
    pub link: &'static str,
    pub heard_ms_ago: Option<u128>,
    pub poor: bool,
    /// Of its last 64 datagrams to this controller.
    pub loss_percent: Option<u8>,
    pub round_trip_ms: Option<u128>,
}

impl Console {
    pub fn switch(&mut self, contact: &Contact) -> Result<SwitchReport, Error> {
        Ok(SwitchReport::new(&contact.id, &self.client.status(contact)?))
    }
}

impl SwitchReport {
    pub fn new(id: &str, status: &Status) -> Self {
        let reading = status.reading;
        Self {
            switch: id.to_owned(),
            release: status.release.clone(),
            revision: status.revision,
            ready: status.ready,
            position: status.own.map(|entry| entry.position),
            version: status.own.map(|entry| entry.version),
            travelling: reading.contacts == Contacts::Travelling,
            reclosing: reading.reclosing,
            reclosing_blocked: reading.reclosing_blocked,
            local: reading.local,
            read_only: reading.read_only,
            unfit_to_close: reading.unfit_to_close,
            battery_low: reading.battery_low,
            settings_group: reading.group.map(|group| GroupReport {
                number: group.number,
                feeds: group.suits.map(|side| status.sides[side].id.clone()),
                state: group.state,
            }),
            held: reading.hold.is_some(),
            held_by: reading.hold.map(|hold| match hold.cause {
                HoldCause::Order => "order",
                HoldCause::Handle => "handle",
                HoldCause::Other => "other",
                HoldCause::NewStore => "new_store",
            }),
            handle_down: reading.handle_down,
            automation_off: reading.automation != Automation::On,
            advise_only: reading.automation.in_effect() == Automation::AdviseOnly,
            move_refused: reading.move_refused,
            fault_sensor_failed: reading.flags_failed,
            wrong_sensors: status.wrong_sensors.iter().map(|(_, sentence)| sentence.clone()).collect(),
            last_interruption: reading.interruption.map(|interruption| InterruptionReport {
                cause: match interruption.cause {
                    Cause::Supply => "supply",
                    Cause::Command => "command",
                    Cause::Protection => "protection",
                    Cause::Handle => "handle",
                    Cause::Other => "other",
                },
                fed: interruption.fed.map(|side| status.sides[side].id.clone()),
                after_fault: interruption.after_fault,
            }),
            load_amps: reading.load_amps,
            load_kw: reading.load_kw,
            flows_into: reading.flows_into.map(|side| status.sides[side].id.clone()),
            sides: Side::BOTH.map(|side| SideReport::new(&status.sides[side], reading.sides[side])),
            neighbours: status.neighbours.iter().map(NeighbourReport::new).collect(),
            log_failed: status.log_failed,
            ignored_datagrams: status.ignored_datagrams,
        }
    }
}

impl SideReport {
    fn new(status: &SideStatus, reading: SideReading) -> Self {
        Self {
            section: status.id.clone(),
            live: reading.live,
            voltage_sensor_failed: reading.voltage_failed,
            voltage_contradicted: status.is_contradicted,
            faulted: status.faulted,
            fault_flag: reading.flag.map(|flag| if flag == Flag::Into { "into" } else { "out_of" }),
            hot_line_tag: reading.is_tagged(),
            why_dark: status.why_dark.clone(),
        }
    }
}

impl NeighbourReport {
    pub(super) fn new(neighbour @ NeighbourStatus { id, health }: &NeighbourStatus) -> Self {
        let link = match health {
            _ if health.other_revision => "other_revision",
            _ if neighbour.is_up() => "up",
            _ => "silent",
        };
        Self {
            switch: id.clone(),
            link,
            heard_ms_ago: health.quiet_for.map(|quiet| quiet.as_millis()),
            poor: health.is_poor,
            loss_percent: health.loss_percent,
            round_trip_ms: health.round_trip.map(|trip| trip.as_millis()),
        }
    }

    pub(super) fn state(&self) -> String {
        if self.poor && self.link == "up" { "POOR".into() } else { self.link.replace('_', " ") }
    }
}

/// Each remark that holds, with a comma before it.
fn remarks<const N: usize>(candidates: [(bool, &str); N]) -> String {
    candidates.into_iter().filter(|(holds, _)| *holds).map(|(_, remark)| format!(", {remark}")).collect()
}

impl fmt::Display for SwitchReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let entry = self.position.zip(self.version).map(|(position, version)| Entry { position, version });
        let state = remarks([
            (self.travelling, "travelling"),
            (self.reclosing, "WILL RECLOSE"),
            (self.reclosing_blocked, "reclosing blocked"),
            (self.local, "in local mode"),
            (self.read_only, "read-only"),
            (self.unfit_to_close && !self.read_only, "its relay is not fit for closing"),
            (self.battery_low, "BATTERY LOW"),
            (self.held, &format!("held ({})", self.held_by.unwrap_or_default())),
            (self.handle_down, "lockout handle down"),
            (self.automation_off, if self.advise_only { "advise only" } else { "automation off" }),
            (self.move_refused, "the switchgear refused its last move"),
            (self.fault_sensor_failed, "fault sensor failed"),
            (!self.ready, "not ready"),
            (self.log_failed, "its log can't be written"),
        ]);
        let Self { load_amps, load_kw, flows_into, .. } = self;
        let into = flows_into.as_ref().map(|side| format!(" into {}", text::plain(side))).unwrap_or_default();
        writeln!(
            f,
            "{}: {}, {load_amps} A, {load_kw} kW{into}{state}",
            text::plain(&self.switch),
            text::entry(entry)
        )?;
        self.settings_group.iter().try_for_each(|group| writeln!(f, "  {group}"))?;
        self.wrong_sensors.iter().try_for_each(|sentence| writeln!(f, "  {}", text::plain(sentence)))?;
        let interruption =
            self.last_interruption.iter().map(|InterruptionReport { cause, fed, after_fault }| {
                let cause = format!("by {cause}{}", remarks([(*after_fault, "after fault current")]));
                ["  last cut off".into(), fed.clone().unwrap_or_default(), cause]
            });
        let sides = self.sides.iter().map(|side| {
            let state = remarks([
                (side.faulted, "confirmed faulted"),
                (side.fault_flag == Some("into"), "fault current went into it"),
                (side.fault_flag == Some("out_of"), "fault current came out of it"),
                (side.hot_line_tag, "hot-line tag"),
            ]);
            let why = side.why_dark.as_ref().map(|why| format!(": {}", why.detail)).unwrap_or_default();
            let voltage = match side {
                SideReport { voltage_contradicted: true, .. } => "voltage sensor failed, or line open",
                SideReport { voltage_sensor_failed: true, .. } => "voltage sensor failed",
                SideReport { live: true, .. } => "live",
                _ => "dark",
            };
            ["  side".into(), side.section.clone(), format!("{voltage}{state}{why}")]
        });
        let neighbours = self.neighbours.iter().map(|neighbour| {
            let heard =
                neighbour.heard_ms_ago.map_or("never heard".into(), |ago| format!("heard {ago} ms ago"));
            ["  neighbour".into(), neighbour.switch.clone(), format!("{}, {heard}", neighbour.state())]
        });
        let release =
            ["  release".into(), self.release.clone(), format!("on revision {} of the grid", self.revision)];
        text::table(f, sides.chain(interruption).chain(neighbours).chain([release]))
    }
}
