//! One line of a trace.

use crate::action_json::{ACTIONS, made_safe};
use crate::field::Word;
use crate::object::{Document, Item, MAX_MS, Object};
use crate::record_field::{Field, RecordFields, Target, VisitField};
use crate::{Event, Request};
use larkspur_grid::{Grid, InputError, Position, Reason};
use std::borrow::Cow;

/// The id that ties an order's answer to its `event`. The harness counts them from 1.
pub type OrderNumber = std::num::NonZeroU32;

#[derive(Clone, Debug, PartialEq)]
pub struct Record {
    /// Milliseconds since time 0; negative during start-up.
    pub t: f64,
    pub ev: Ev,
}

/// The rare, large records are boxed so that the millions of small ones stay small.
#[derive(Clone, Debug, PartialEq)]
pub enum Ev {
    Event(Box<Event>),
    /// That event's `for_ms` ran out.
    End(Box<Event>),
    Command {
        switch: usize,
        to: Position,
    },
    Position {
        switch: usize,
        to: Position,
        cause: Cause,
    },
    /// From the plant: one of the switchgear's latches has changed.
    Latch {
        switch: usize,
        latch: Latch,
        set: bool,
    },
    /// From the plant: the hot-line tag on that section at that switch is hung or lifted.
    HotLine {
        switch: usize,
        section: usize,
        set: bool,
    },
    Ready {
        by: usize,
    },
    View {
        by: usize,
        switch: usize,
        position: Position,
        version: u64,
    },
    /// The controller now tells clients "unknown" for that switch.
    Unsure {
        by: usize,
        switch: usize,
    },
    Synced {
        by: usize,
        version: u64,
    },
    Ack {
        by: usize,
        position: Position,
        version: u64,
    },
    /// From the disk layer at a restart: the newest operation in the log that it read back, or 0 for none.
    Recovered {
        by: usize,
        version: u64,
    },
    Located {
        by: usize,
        section: usize,
    },
    /// The controller decided so `age_ms` ago, and has been frozen since.
    Cleared {
        by: usize,
        section: usize,
        age_ms: f64,
    },
    /// A client's word that the section is repaired, first given `age_ms` ago. It may be false.
    RepairReport {
        by: usize,
        section: usize,
        age_ms: f64,
    },
    Refused(Box<Refusal>),
    /// An operator's request is done.
    Served {
        by: usize,
        request: Request,
        section: Option<usize>,
        /// The id in the order's `event`, if it has one.
        order: Option<OrderNumber>,
    },
    /// From the harness: since `since_ms`, 400 ms or more ago, the first controller has sent the second at
    /// least five datagrams over a working link, and none of them has arrived.
    Lost {
        between: [usize; 2],
        since_ms: f64,
    },
    /// From the harness: the controller has been waiting for a core since `since_ms`, and now runs again.
    Starved {
        switch: usize,
        since_ms: f64,
    },
    /// From the harness: whether the section's controllers now hold different data for it.
    Provisioned {
        section: usize,
        differs: bool,
    },
    /// From the harness: a `bypass` or an `unbypass` has been accepted, and the new slices set off.
    Manual {
        switch: usize,
        set: bool,
        /// It is locked, and its protection is blocked.
        made_safe: bool,
    },
    /// From the harness: one has been refused.
    ManualRefused {
        switch: usize,
        detail: Box<str>,
    },
    Sensor(Box<SensorReport>),
    Stats(Box<Stats>),
    Done,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    Command,
    Trip,
    Hand,
    /// Protection closed it again.
    Reclose,
    /// A `trip` event opened it.
    Other,
}

impl Word for Cause {
    const WORDS: &'static [(Self, &'static str)] = &[
        (Cause::Command, "command"),
        (Cause::Trip, "trip"),
        (Cause::Hand, "hand"),
        (Cause::Reclose, "reclose"),
        (Cause::Other, "other"),
    ];
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Latch {
    Hold,
    Handle,
    /// The hold came from neither an order nor the handle.
    OpenedElsewhere,
    Reclosing,
    /// Reclosing is blocked, since the device feeds a tagged section.
    RecloseBlock,
    AutomationOff,
    /// At a breaker: holders' stops stand.
    Stopped,
    AdviseOnly,
    /// Its driver says that its relay is not fit for closing.
    Unfit,
}

impl Word for Latch {
    const WORDS: &'static [(Self, &'static str)] = &[
        (Latch::Hold, "hold"),
        (Latch::Handle, "handle"),
        (Latch::OpenedElsewhere, "opened_elsewhere"),
        (Latch::Reclosing, "reclosing"),
        (Latch::RecloseBlock, "reclose_block"),
        (Latch::AutomationOff, "automation_off"),
        (Latch::Stopped, "stopped"),
        (Latch::AdviseOnly, "advise_only"),
        (Latch::Unfit, "unfit"),
    ];
}

#[derive(Clone, Debug, PartialEq)]
pub struct Refusal {
    pub by: usize,
    /// Those left dark; empty for an operator's request.
    pub sections: Vec<usize>,
    pub reason: Reason,
    pub detail: String,
    /// The operator's request that is refused, if any.
    pub request: Option<Request>,
    /// The id in that order's `event`, if it has one.
    pub order: Option<OrderNumber>,
}

/// A controller reports a sensor of that switch as wrong.
#[derive(Clone, Debug, PartialEq)]
pub struct SensorReport {
    pub by: usize,
    pub switch: usize,
    pub detail: String,
}

/// What the harness measured from time 0 on. Zero stands for "not measured".
#[derive(Clone, Debug, Default, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct Stats {
    pub datagrams: u64,
    /// Sent over radio by all controllers, headers included.
    pub radio_bytes: u64,
    /// The same for the busiest controller.
    pub radio_bytes_max: u64,
    pub dropped_by_accident: u64,
    pub delayed_by_accident: u64,
    /// Summed over the controllers.
    pub memory_kib: u64,
    pub memory_kib_max: u64,
    /// Summed over the controllers.
    pub cpu_ms: u64,
    pub cpu_ms_max: u64,
    /// The harness's own admission that it fell behind, as a sentence.
    pub fell_behind: Option<String>,
    /// Likewise, that controllers were starved of a core.
    pub starved: Option<String>,
}

type CountField = fn(u64) -> Field<'static>;

impl Stats {
    fn counts(&mut self) -> [(CountField, &mut u64); 9] {
        [
            (Field::Datagrams, &mut self.datagrams),
            (Field::RadioBytes, &mut self.radio_bytes),
            (Field::RadioBytesMax, &mut self.radio_bytes_max),
            (Field::DroppedByAccident, &mut self.dropped_by_accident),
            (Field::DelayedByAccident, &mut self.delayed_by_accident),
            (Field::MemoryKib, &mut self.memory_kib),
            (Field::MemoryKibMax, &mut self.memory_kib_max),
            (Field::CpuMs, &mut self.cpu_ms),
            (Field::CpuMsMax, &mut self.cpu_ms_max),
        ]
    }
}

type ReadEv = fn(&mut Object<'_>, f64) -> Result<Option<Ev>, InputError>;

pub(crate) const RECORDS: &[(&str, ReadEv)] = &[
    ("view", |o, _| {
        let (by, switch, position) = (by(o)?, switch(o)?, o.need("position")?.word()?);
        Ok(Some(Ev::View { by, switch, position, version: version(o)? }))
    }),
    ("repair_report", |o, _| {
        let (section, age_ms) = (section(o)?, age_ms(o)?);
        Ok(Some(Ev::RepairReport { by: by(o)?, section, age_ms }))
    }),
    ("event", |o, t| Ok(event(o, t)?.map(Ev::Event))),
    ("end", |o, t| Ok(event(o, t)?.map(Ev::End))),
    ("command", |o, _| Ok(Some(Ev::Command { switch: switch(o)?, to: o.need("to")?.word()? }))),
    ("position", |o, _| {
        Ok(Some(Ev::Position {
            switch: switch(o)?,
            to: o.need("to")?.word()?,
            cause: o.need("cause")?.word()?,
        }))
    }),
    ("latch", |o, _| {
        Ok(Some(Ev::Latch {
            switch: switch(o)?,
            latch: o.need("latch")?.word()?,
            set: o.need("set")?.flag()?,
        }))
    }),
    ("hot_line", |o, _| {
        Ok(Some(Ev::HotLine { switch: switch(o)?, section: section(o)?, set: o.need("set")?.flag()? }))
    }),
    ("ready", |o, _| Ok(Some(Ev::Ready { by: by(o)? }))),
    ("unsure", |o, _| Ok(Some(Ev::Unsure { by: by(o)?, switch: switch(o)? }))),
    ("synced", |o, _| Ok(Some(Ev::Synced { by: by(o)?, version: version(o)? }))),
    ("ack", |o, _| {
        Ok(Some(Ev::Ack { by: by(o)?, position: o.need("position")?.word()?, version: version(o)? }))
    }),
    ("recovered", |o, _| Ok(Some(Ev::Recovered { by: by(o)?, version: version(o)? }))),
    ("located", |o, _| Ok(Some(Ev::Located { by: by(o)?, section: section(o)? }))),
    ("cleared", |o, _| Ok(Some(Ev::Cleared { by: by(o)?, section: section(o)?, age_ms: age_ms(o)? }))),
    ("refused", |o, _| refusal(o).map(|refusal| Some(Ev::Refused(Box::new(refusal))))),
    ("served", |o, _| {
        let (by, request) = (by(o)?, o.need("do")?.word()?);
        Ok(Some(Ev::Served { by, request, section: o.optional("section", Item::section)?, order: order(o)? }))
    }),
    ("lost", |o, _| {
        let between = o.need("between")?.pair(Item::switch)?;
        Ok(Some(Ev::Lost { between, since_ms: o.need("since_ms")?.number()? }))
    }),
    ("starved", |o, _| Ok(Some(Ev::Starved { switch: switch(o)?, since_ms: o.need("since_ms")?.number()? }))),
    ("provisioned", |o, _| {
        Ok(Some(Ev::Provisioned { section: section(o)?, differs: o.need("differs")?.flag()? }))
    }),
    ("manual", |o, _| {
        Ok(Some(Ev::Manual { switch: switch(o)?, set: o.need("set")?.flag()?, made_safe: made_safe(o)? }))
    }),
    ("manual_refused", |o, _| Ok(Some(Ev::ManualRefused { switch: switch(o)?, detail: detail(o)?.into() }))),
    ("sensor", |o, _| {
        Ok(Some(Ev::Sensor(Box::new(SensorReport { by: by(o)?, switch: switch(o)?, detail: detail(o)? }))))
    }),
    ("stats", |o, _| stats(o).map(|stats| Some(Ev::Stats(Box::new(stats))))),
    ("done", |_, _| Ok(Some(Ev::Done))),
];

fn by(object: &mut Object<'_>) -> Result<usize, InputError> {
    object.need("by")?.switch()
}

fn switch(object: &mut Object<'_>) -> Result<usize, InputError> {
    object.need("switch")?.switch()
}

fn section(object: &mut Object<'_>) -> Result<usize, InputError> {
    object.need("section")?.section()
}

fn age_ms(object: &mut Object<'_>) -> Result<f64, InputError> {
    Ok(object.optional("age_ms", Item::ms)?.unwrap_or(0.0))
}

fn version(object: &mut Object<'_>) -> Result<u64, InputError> {
    object.need("version")?.count()
}

fn order(object: &mut Object<'_>) -> Result<Option<OrderNumber>, InputError> {
    let number = |item: &Item<'_>| {
        let number = u32::try_from(item.count()?).ok().and_then(OrderNumber::new);
        number.ok_or_else(|| item.expected("a whole number from 1 to 4294967295"))
    };
    object.optional("order", number)
}

fn detail(object: &mut Object<'_>) -> Result<String, InputError> {
    Ok(object.optional("detail", Item::text)?.unwrap_or_default().into_owned())
}

fn event(object: &mut Object<'_>, t: f64) -> Result<Option<Box<Event>>, InputError> {
    let name = object.need("do")?.text()?;
    let known = ACTIONS.iter().any(|(known, _)| *known == name);
    let order = order(object)?;
    known.then(|| Event::read(object, Some(t)).map(|event| Box::new(Event { order, ..event }))).transpose()
}

fn refusal(object: &mut Object<'_>) -> Result<Refusal, InputError> {
    Ok(Refusal {
        by: by(object)?,
        sections: object.optional("sections", Item::sections)?.unwrap_or_default(),
        reason: object.need("reason")?.word()?,
        detail: detail(object)?,
        request: object.get("do").and_then(|item| item.word().ok()),
        order: order(object)?,
    })
}

fn stats(object: &mut Object<'_>) -> Result<Stats, InputError> {
    let mut stats = Stats::default();
    for (field, count) in stats.counts() {
        *count = object.get(field(0).name()).and_then(|item| item.count().ok()).unwrap_or(0);
    }
    stats.fell_behind = object.get("fell_behind").and_then(|item| item.text().ok()).map(Cow::into_owned);
    stats.starved = object.get("starved").and_then(|item| item.text().ok()).map(Cow::into_owned);
    Ok(stats)
}

impl Ev {
    /// The record's `ev`.
    pub fn name(&self) -> &'static str {
        match self {
            Ev::Event(_) => "event",
            Ev::End(_) => "end",
            Ev::Command { .. } => "command",
            Ev::Position { .. } => "position",
            Ev::Latch { .. } => "latch",
            Ev::HotLine { .. } => "hot_line",
            Ev::Ready { .. } => "ready",
            Ev::View { .. } => "view",
            Ev::Unsure { .. } => "unsure",
            Ev::Synced { .. } => "synced",
            Ev::Ack { .. } => "ack",
            Ev::Recovered { .. } => "recovered",
            Ev::Located { .. } => "located",
            Ev::Cleared { .. } => "cleared",
            Ev::RepairReport { .. } => "repair_report",
            Ev::Refused(_) => "refused",
            Ev::Served { .. } => "served",
            Ev::Lost { .. } => "lost",
            Ev::Starved { .. } => "starved",
            Ev::Provisioned { .. } => "provisioned",
            Ev::Manual { .. } => "manual",
            Ev::ManualRefused { .. } => "manual_refused",
            Ev::Sensor(_) => "sensor",
            Ev::Stats(_) => "stats",
            Ev::Done => "done",
        }
    }

    /// The controller that wrote it, if one did.
    pub fn by(&self) -> Option<usize> {
        match *self {
            Ev::Ready { by }
            | Ev::View { by, .. }
            | Ev::Unsure { by, .. }
            | Ev::Synced { by, .. }
            | Ev::Ack { by, .. }
            | Ev::Recovered { by, .. }
            | Ev::Located { by, .. }
            | Ev::Cleared { by, .. }
            | Ev::RepairReport { by, .. }
            | Ev::Served { by, .. } => Some(by),
            Ev::Refused(ref refusal) => Some(refusal.by),
            Ev::Sensor(ref report) => Some(report.by),
            _ => None,
        }
    }
}

impl RecordFields for Record {
    fn record_fields(&self, visit: &mut VisitField<'_>) {
        visit(Field::T(self.t));
        visit(Field::Ev(self.ev.name()));
        if let Some(by) = self.ev.by() {
            visit(Field::By(by));
        }
        match self.ev {
            Ev::Event(ref event) | Ev::End(ref event) => event.record_fields(visit),
            Ev::Command { switch, to } => {
                visit(Field::Switch(switch));
                visit(Field::To(Target::Position(to)));
            }
            Ev::Position { switch, to, cause } => {
                visit(Field::Switch(switch));
                visit(Field::To(Target::Position(to)));
                visit(Field::Cause(cause));
            }
            Ev::Latch { switch, latch, set } => {
                visit(Field::Switch(switch));
                visit(Field::Latch(latch));
                visit(Field::Set(set));
            }
            Ev::HotLine { switch, section, set } => {
                visit(Field::Switch(switch));
                visit(Field::Section(section));
                visit(Field::Set(set));
            }
            Ev::View { switch, position, version, .. } => {
                visit(Field::Switch(switch));
                visit(Field::Position(position));
                visit(Field::Version(version));
            }
            Ev::Unsure { switch, .. } => visit(Field::Switch(switch)),
            Ev::Synced { version, .. } | Ev::Recovered { version, .. } => visit(Field::Version(version)),
            Ev::Ack { position, version, .. } => {
                visit(Field::Position(position));
                visit(Field::Version(version));
            }
            Ev::Located { section, .. } => visit(Field::Section(section)),
            Ev::Cleared { section, age_ms, .. } => {
                visit(Field::Section(section));
                if age_ms > 0.0 {
                    visit(Field::AgeMs(age_ms));
                }
            }
            Ev::Refused(ref refusal) => {
                visit(Field::Sections(Cow::Borrowed(&refusal.sections)));
                visit(Field::Reason(refusal.reason));
                visit(Field::Detail(Cow::Borrowed(&refusal.detail)));
                if let Some(request) = refusal.request {
                    visit(Field::Do(request.name()));
                }
                refusal.order.into_iter().for_each(|id| visit(Field::Order(id.get().into())));
            }
            Ev::Served { request, section, order, .. } => {
                visit(Field::Do(request.name()));
                if let Some(section) = section {
                    visit(Field::Section(section));
                }
                order.into_iter().for_each(|id| visit(Field::Order(id.get().into())));
            }
            Ev::RepairReport { section, age_ms, .. } => {
                visit(Field::Section(section));
                visit(Field::AgeMs(age_ms));
            }
            Ev::Lost { between, since_ms } => {
                visit(Field::Between(between));
                visit(Field::SinceMs(since_ms));
            }
            Ev::Starved { switch, since_ms } => {
                visit(Field::Switch(switch));
                visit(Field::SinceMs(since_ms));
            }
            Ev::Provisioned { section, differs } => {
                visit(Field::Section(section));
                visit(Field::Differs(differs));
            }
            Ev::Manual { switch, set, made_safe } => {
                visit(Field::Switch(switch));
                visit(Field::Set(set));
                visit(Field::MadeSafe(made_safe));
            }
            Ev::ManualRefused { switch, ref detail } => {
                visit(Field::Switch(switch));
                visit(Field::Detail(Cow::Borrowed(detail)));
            }
            Ev::Sensor(ref report) => {
                visit(Field::Switch(report.switch));
                visit(Field::Detail(Cow::Borrowed(&report.detail)));
            }
            Ev::Stats(ref stats) => {
                for (field, count) in stats.clone().counts() {
                    visit(field(*count));
                }
                if let Some(sentence) = &stats.fell_behind {
                    visit(Field::FellBehind(Cow::Borrowed(sentence)));
                }
                if let Some(sentence) = &stats.starved {
                    visit(Field::Starved(Cow::Borrowed(sentence)));
                }
            }
            Ev::Ready { .. } | Ev::Done => {}
        }
    }
}

impl Record {
    /// Reads one line of a trace. A record of an unknown kind gives none, and unknown fields are ignored.
    pub fn parse(line: &str, grid: &Grid) -> Result<Option<Record>, InputError> {
        Record::parse_line(line, 1, grid)
    }

    pub(crate) fn parse_line(
        text: &str,
        first_line: usize,
        grid: &Grid,
    ) -> Result<Option<Record>, InputError> {
        let mut object = Document { text, first_line, grid, strict: false }.object()?;
        let name = object.need("ev")?.text()?;
        let Some((_, read)) = RECORDS.iter().find(|(known, _)| *known == name) else { return Ok(None) };
        let t = object.need("t")?.within(-MAX_MS, 2.0 * MAX_MS)?;
        Ok(read(&mut object, t)?.map(|ev| Record { t, ev }))
    }

    /// Its line in a trace, without the line end.
    pub fn to_json(&self, grid: &Grid) -> String {
        crate::field::to_json(self, grid)
    }
}
