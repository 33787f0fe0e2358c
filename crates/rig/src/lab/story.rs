//! Makes the trace's records, and shows each to whoever waits for it: the muster before time 0, the director after.

use super::attendance::{Finding, Mishap};
use super::placement::Placement;
use super::protections::Protections;
use super::scribe::Sheaf;
use crate::host::SLOW_SYNC;
use crate::messages::Stamped;
use crate::tally::TOLERATED_PLANT_LAG;
use crossbeam_channel::Sender;
use larkspur_grid::{Grid, Key};
use larkspur_lab::{Director, Muster, refused, trace_ms};
use larkspur_mesh::{Entry, Time};
use larkspur_node::events::Report;
use larkspur_scenario::{Action, DiskState, Ev, Event, Record, Scenario, SensorReport, Stats};
use rustc_hash::FxHashMap;

pub const NEVER: Time = Time(u64::MAX);

pub struct Story<'a> {
    grid: &'a Grid,
    switch_of: FxHashMap<Key, usize>,
    section_of: FxHashMap<Key, usize>,
    pub muster: Muster,
    pub protections: Protections,
    /// There from time 0 on.
    pub director: Option<Director<'a>>,
    /// Views come by the million, so the director is shown them only if an event may be waiting for one.
    views_awaited: bool,
    /// A bypass has been made or ended since the operators' files were written.
    pub has_new_grid: bool,
    /// Why the latest one was refused.
    pub objection: Option<String>,
    pub zero: Time,
    /// Later records are left out.
    pub end: Time,
    records: Vec<(Time, Ev)>,
    scribe: Sender<Sheaf>,
}

impl<'a> Story<'a> {
    pub fn new(grid: &'a Grid, scribe: Sender<Sheaf>) -> Story<'a> {
        Story {
            grid,
            switch_of: grid.switches().iter().map(|switch| Key::of(&switch.id)).zip(0..).collect(),
            section_of: grid.sections().iter().map(|section| Key::of(&section.id)).zip(0..).collect(),
            muster: Muster::new(grid),
            protections: Protections::default(),
            director: None,
            views_awaited: false,
            has_new_grid: false,
            objection: None,
            zero: Time(0),
            end: NEVER,
            records: Vec::new(),
            scribe,
        }
    }

    pub fn begin(&mut self, scenario: &Scenario, zero: Time) {
        self.views_awaited = scenario.events.iter().any(may_await_view);
        self.director = Some(Director::new(self.grid, scenario, zero));
        (self.zero, self.end) = (zero, zero + larkspur_lab::millis(scenario.duration_ms));
    }

    /// Makes an event happen now, unless it is too early for that.
    pub fn strike(&mut self, now: Time, event: Event) {
        self.views_awaited |= may_await_view(&event);
        if let Some(director) = &mut self.director {
            director.inject(now, Event { at_ms: trace_ms(now, self.zero), ..event });
        }
    }

    pub fn has_begun(&self) -> bool {
        self.director.is_some()
    }

    pub fn record(&mut self, at: Time, ev: Ev) {
        self.protections.observe(at, &ev);
        match &ev {
            Ev::Manual { .. } => self.has_new_grid = true,
            Ev::ManualRefused { detail, .. } => self.objection = Some(detail.to_string()),
            _ => {}
        }
        let record = Record { t: trace_ms(at, self.zero), ev };
        match &mut self.director {
            Some(director) if at >= self.zero => {
                if self.views_awaited || !is_view(&record.ev) {
                    director.observe(at, &record);
                }
            }
            _ => {
                self.muster.observe(&record.ev);
                if is_view(&record.ev) || matches!(record.ev, Ev::Recovered { .. }) {
                    return;
                }
            }
        }
        if at <= self.end {
            self.records.push((at, record.ev));
        }
    }

    pub fn hear(&mut self, Stamped { at, by, mut reports }: Stamped) {
        // A wait for a core is measured at the end of a step, and came before all that the step did.
        reports.sort_by_key(|report| !matches!(report, Report::Starved(_)));
        for report in reports {
            if let Some(ev) = self.narrate(at, by, report) {
                self.record(at, ev);
            }
        }
    }

    /// Writes what befell a host as events for each of its controllers, or each of its links.
    pub fn tell(&mut self, finding: Finding, placement: &Placement) {
        let (mishap, began, at, wrap): (_, _, _, fn(_) -> Ev) = match finding {
            Finding::Began { mishap, at } => (mishap, at, at, Ev::Event),
            Finding::Ended { mishap, began, at } => (mishap, began, at, Ev::End),
        };
        let each = |host, action: &dyn Fn(usize) -> Action| {
            placement.switches_on(host).iter().map(|&switch| action(switch)).collect()
        };
        let actions: Vec<Action> = match mishap {
            Mishap::Down(host, disk) => {
                each(host, &|switch| Action::Kill { switch, disk, clock_back_ms: 0.0 })
            }
            Mishap::Frozen(host) => each(host, &|switch| Action::Pause { switch }),
            Mishap::SlowDisk(host) => each(host, &|switch| Action::Disk {
                switch,
                state: DiskState::Slow,
                delay_ms: SLOW_SYNC.as_secs_f64() * 1e3,
            }),
            Mishap::Cut(hosts) => placement
                .links(self.grid, hosts)
                .map(|between| Action::Cut { between, one_way: true })
                .collect(),
        };
        let at_ms = trace_ms(began.max(self.zero), self.zero);
        for action in actions {
            self.record(at.max(self.zero), wrap(Box::new(Event::at(at_ms, action))));
        }
    }

    /// No record before `settled` is still to come. False if the trace can't be written.
    pub fn hand_over(&mut self, settled: Time) -> bool {
        let settled = self.has_begun().then_some((self.zero, settled));
        self.scribe.send(Sheaf { records: std::mem::take(&mut self.records), settled }).is_ok()
    }

    /// A run that was cut short has no `stats` and no `done`.
    pub fn close(&mut self, now: Time, stats: Option<Stats>) {
        let zero = if self.has_begun() { self.zero } else { now };
        self.records.extend(
            stats.into_iter().flat_map(|stats| [Ev::Stats(stats.into()), Ev::Done]).map(|ev| (self.end, ev)),
        );
        let _ = self
            .scribe
            .send(Sheaf { records: std::mem::take(&mut self.records), settled: Some((zero, NEVER)) });
    }

    fn narrate(&mut self, at: Time, by: usize, report: Report) -> Option<Ev> {
        let switch = |key| self.switch_of.get(&key).copied();
        let section = |key| self.section_of.get(&key).copied();
        Some(match report {
            Report::View(key, Entry { position, version }) => {
                Ev::View { by, switch: switch(key)?, position, version }
            }
            Report::Unsure(key) => Ev::Unsure { by, switch: switch(key)? },
            Report::Ready => Ev::Ready { by },
            Report::Recovered(last) => Ev::Recovered { by, version: last.map_or(0, |entry| entry.version) },
            Report::Synced(Entry { version, .. }) => Ev::Synced { by, version },
            Report::Ack(Entry { position, version }) => Ev::Ack { by, position, version },
            Report::Located(key) => Ev::Located { by, section: section(key)? },
            Report::Cleared(key) => Ev::Cleared { by, section: section(key)?, age_ms: 0.0 },
            Report::Sensor(detail) => Ev::Sensor(Box::new(SensorReport { by, switch: by, detail })),
            Report::Refused(keys, refusal) => {
                refused(by, keys.into_iter().filter_map(section).collect(), refusal, None)
            }
            Report::Taken(id, order, age) => {
                let age_ms = age.as_micros().max(1) as f64 / 1e3;
                self.director.as_mut()?.overhear(by, id, order, trace_ms(at, self.zero), age_ms)?
            }
            Report::Served(id, outcome) => self.director.as_ref()?.served(by, id, outcome)?,
            Report::Starved(wait) if wait > TOLERATED_PLANT_LAG && self.has_begun() => Ev::Starved {
                switch: by,
                since_ms: trace_ms(Time(at.0.saturating_sub(wait.as_micros() as u64)), self.zero),
            },
            Report::Started { .. }
            | Report::Provisioned(_)
            | Report::Starved(_)
            | Report::Mark(_)
            | Report::Watermark(_)
            | Report::Warning(_) => {
                return None;
            }
        })
    }
}

fn is_view(ev: &Ev) -> bool {
    matches!(ev, Ev::View { .. } | Ev::Unsure { .. })
}

fn may_await_view(event: &Event) -> bool {
    event.on.as_ref().is_some_and(|trigger| matches!(trigger.ev_name(), None | Some("view" | "unsure")))
}
