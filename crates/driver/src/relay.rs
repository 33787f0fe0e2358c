//! What the driver needs of a relay, whatever protocol reaches it.

use crate::error::Failure;
use crate::fitness::{Lack, MOST_STAMP_ERROR};
use crate::group::Groups;
use crate::lease::Lease;
use crate::log::{Excerpt, Mark, Salvage};
use crate::sample::Sample;
use larkspur_grid::{Edge, InputError, Position, Side};
use larkspur_mesh::Time;
use larkspur_switchgear::Watts;
use serde::{Deserialize, Serialize};
use std::fmt::Display;
use std::time::Duration;

/// The most that one of a relay's points may lag another.
pub const MOST_SKEW: Duration = Duration::from_millis(100);

/// The way to one relay. It is displayed as its address.
pub trait Connect: Display {
    type Relay: Relay;

    /// Reads the point map, and checks that it serves this switch. It comes first, and again after each provisioning.
    fn read_model(&mut self, switch: &Edge) -> Result<Model, InputError>;

    /// The connection renews the lease with each answer.
    fn connect(&self) -> Result<(Self::Relay, Lease), Failure>;
}

/// One connection to a relay.
pub trait Relay {
    fn poll(&mut self) -> Result<Look, Failure>;

    /// Reads the clock, and then all the entries after that one. With no mark it only finds the log's end. It is asked
    /// only of a model that has a `stamp_error`, and fails with [`Failure::Gap`] if any entry is lost or badly dated.
    fn read_log(&mut self, after: Option<Mark>) -> Result<Excerpt, Failure>;

    /// Reads each entry that may have come after that one and is still there, whatever is lost or badly dated.
    fn salvage_log(&mut self, after: Mark) -> Result<Salvage, Failure>;

    /// A control that the map lacks is one that this relay doesn't need. In local mode a relay may refuse in any way.
    fn write(&mut self, control: Control, is_local: bool) -> Result<Answer, Failure>;

    /// Whether the control holds the value that is written to it. None if that can't be told.
    fn read_back(&mut self, control: Control) -> Result<Option<bool>, Failure>;
}

/// What a point map says of its model of relay.
#[derive(Clone, Debug, Default)]
pub struct Model {
    pub name: String,
    /// The most that one of its points lags another, or an entry of its log lags its stamp.
    pub skew: Duration,
    /// The most that a stamp in its log errs. None if it has no log.
    pub stamp_error: Option<Duration>,
    /// Why its log is not to be read, though it has one. It is a whole sentence.
    pub unread_log: Option<&'static str>,
    /// The names of all its points but the controls.
    pub inputs: Vec<&'static str>,
    pub has_serial: bool,
    /// It counts the opens that neither the driver nor overcurrent protection asked for.
    pub has_panel_opens: bool,
    pub omitted: Omitted,
    /// What the map's author has agreed to close without.
    pub accepted: Vec<Lack>,
    /// Its counters keep their values when it restarts.
    pub counters_outlast_restart: bool,
    pub can_block_reclosing: bool,
    pub groups: Option<Groups>,
}

/// What a map leaves out, and the driver makes up for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Omitted {
    /// The terminal that has no voltage sensor.
    pub sensor: Option<Side>,
    /// The opens at its panel are counted from its log alone.
    pub panel_count: bool,
}

impl Model {
    /// What keeps it from closing with nobody's say.
    pub fn unaccepted(&self) -> impl Iterator<Item = Lack> {
        let has = |point| self.inputs.contains(&point);
        let lacks_sag = |side, point| self.omitted.sensor != Some(side) && !has(point);
        let lacks = [
            (Lack::NoSerial, !self.has_serial),
            (Lack::NoPanelOpens, !self.has_panel_opens),
            (Lack::NoHandle, !has("handle_down")),
            (Lack::NoHotLine, !has("hot_line")),
            (Lack::OneSided, self.omitted.sensor.is_some()),
            (Lack::NoSags, lacks_sag(Side::A, "source_sagged") || lacks_sag(Side::B, "load_sagged")),
            (Lack::NoLog, self.stamp_error.is_none()),
            (Lack::CoarseStamps, self.stamp_error > Some(MOST_STAMP_ERROR)),
        ];
        lacks
            .into_iter()
            .filter(|(lack, is_so)| *is_so && !(lack.may_be_accepted() && self.accepted.contains(lack)))
            .map(|(lack, _)| lack)
    }
}

/// One poll, and when its first request was sent and its last answered.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Look {
    pub polled: Polled,
    pub began: Time,
    pub ended: Time,
}

/// One poll: the sample, and what changes all the time.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Polled {
    pub sample: Sample,
    pub heartbeat: u16,
    pub amps: Option<u32>,
    pub power: Option<Power>,
    pub reclosing_blocked: Option<bool>,
    #[serde(default)]
    pub battery_low: Option<bool>,
    #[serde(default)]
    pub settings_group: Option<u8>,
    /// How often it has taken [`Control::CountStore`].
    #[serde(default)]
    pub store_count: Option<u16>,
    /// The relay's own settings, where the map has them.
    #[serde(default)]
    pub dead_times_ms: [Option<u32>; 4],
    /// The sample's counters mean nothing, so they are counted from the log alone.
    #[serde(default)]
    pub lacks_counters: bool,
    #[serde(default)]
    pub omitted: Omitted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Power {
    TowardsLoad(Watts),
    /// The map doesn't say which way is positive.
    EitherWay(Watts),
}

impl Power {
    pub fn size_kw(self) -> u32 {
        let (Power::TowardsLoad(watts) | Power::EitherWay(watts)) = self;
        watts.size_kw()
    }
}

impl Polled {
    /// Nothing counted for a relay that lacks counters, so its counts jump from the `last`, as if they had been reset.
    pub fn after_gap(mut self, last: &Sample) -> Polled {
        if self.lacks_counters {
            self.sample.counters = last.counters.jumped();
        }
        // Nor can anything show that nobody asked for an open meanwhile.
        if self.omitted.panel_count {
            self.sample.panel_opens = Some(last.panel_opens.map_or(0, |count| count.wrapping_add(1)));
        }
        self
    }

    /// A relay with no counters of its own is taken to have counted as its log does.
    pub(crate) fn counted_as(&self, logged: &Sample) -> Sample {
        let counters = if self.lacks_counters { logged } else { &self.sample }.counters;
        let panel_opens = if self.omitted.panel_count { logged } else { &self.sample }.panel_opens;
        Sample { counters, panel_opens, ..self.sample }
    }

    pub(crate) fn is_loaded(&self) -> bool {
        self.amps > Some(0) || self.power.map(Power::size_kw) > Some(0)
    }

    pub(crate) fn flows_into(&self) -> Option<Side> {
        match self.power.filter(|power| power.size_kw() > 0)? {
            Power::TowardsLoad(watts) => Some(if watts > Watts(0) { Side::B } else { Side::A }),
            Power::EitherWay(_) => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Control {
    Move(Position),
    ResetFlags,
    /// Adds one to a counter that outlasts a loss of power.
    CountStore,
    BlockReclosing(bool),
    /// The settings group for feeding this terminal.
    SelectGroup(Side),
}

impl Control {
    /// Its name in a point map.
    pub fn name(self) -> &'static str {
        match self {
            Control::Move(Position::Open) => "do_open",
            Control::Move(Position::Closed) => "do_close",
            Control::ResetFlags => "reset_flags",
            Control::CountStore => "count_store",
            Control::BlockReclosing(true) => "block_reclosing",
            Control::BlockReclosing(false) => "allow_reclosing",
            Control::SelectGroup(Side::A) => "group_towards_source",
            Control::SelectGroup(Side::B) => "group_towards_load",
        }
    }
}

/// What a relay says to a control.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answer {
    Taken,
    Refused,
    /// It tried, and may have got some way.
    Failed,
    /// It may act on it or not.
    Unsure,
}
