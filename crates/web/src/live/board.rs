//! The cluster's present state, kept so that a page can catch up from any point in bounded memory.

use crate::chart::Item;
use crate::sequence::{Change, Line, Sequence, State};
use larkspur_grid::Grid;
use larkspur_scenario::Record;
use serde::Serialize;
use std::collections::{BTreeMap, HashMap, VecDeque};
use std::time::{Duration, Instant, UNIX_EPOCH};

/// The largest storm that is promised makes about half as many. `KEPT_LINES` in pages/js/feed.js.
const KEPT_LINES: usize = 50_000;

/// A picture that is further behind the plant is not live.
const LIVE_WITHIN_MS: u64 = 1800;

pub struct Board {
    sequence: Sequence,
    /// Counts the changes and lines so far. It starts above 0, so that a new page's first update is news.
    cursor: u64,
    /// The cursor that it began with. An earlier one is of another revision of the grid.
    first_cursor: u64,
    /// Only the newest change of each state of each item, by its cursor.
    changes: BTreeMap<u64, Change>,
    newest: HashMap<(State, Item), u64>,
    lines: VecDeque<(u64, Row)>,
    /// The trace's time 0 in milliseconds since 1970, going by the record that arrived soonest.
    zero_ms: f64,
    began: Instant,
    /// Up to when, by [`Board::clock_ms`], it has every record. None if they come as they happen.
    complete_ms: Option<u64>,
    /// The controllers have yet to be heard.
    is_blank: bool,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Update {
    cursor: u64,
    first_cursor: u64,
    zero_ms: f64,
    clock_ms: u64,
    picture_ms: u64,
    is_live: bool,
    changes: Vec<Change>,
    lines: Vec<Row>,
}

/// `Line` in pages/js/types.d.ts.
#[derive(Clone, Serialize)]
struct Row {
    t: f64,
    event: &'static str,
    text: String,
    /// None if it is about the whole fleet, or about something that has left the grid.
    item: Option<Item>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    more: Vec<String>,
}

impl Board {
    pub fn new() -> Board {
        let (changes, newest, lines) = Default::default();
        Board {
            sequence: Sequence::default(),
            cursor: 1,
            first_cursor: 1,
            is_blank: false,
            changes,
            newest,
            lines,
            zero_ms: f64::INFINITY,
            began: Instant::now(),
            complete_ms: None,
        }
    }

    /// One for a new revision of the grid, whose cursor, clock and lines go on from this one's.
    pub fn successor(&self, old: &Grid, new: &Grid) -> Board {
        let carried = |(cursor, row): &(u64, Row)| {
            (*cursor, Row { item: row.item.and_then(|item| item.carried(old, new)), ..row.clone() })
        };
        let (cursor, lines) = (self.cursor + 1, self.lines.iter().map(carried).collect());
        Board { cursor, first_cursor: cursor, lines, began: self.began, ..Board::new() }
    }

    /// Its times count from 1970, and it is not live until it has caught up once.
    pub fn for_field(self) -> Board {
        Board { zero_ms: 0.0, is_blank: true, ..self }
    }

    pub fn first_cursor(&self) -> u64 {
        self.first_cursor
    }

    pub fn cursor(&self) -> u64 {
        self.cursor
    }

    pub fn clock_ms(&self) -> u64 {
        self.began.elapsed().as_millis() as u64
    }

    pub fn catch_up(&mut self, age: Duration) {
        self.cursor += u64::from(std::mem::take(&mut self.is_blank));
        self.complete_ms = Some(self.began.elapsed().saturating_sub(age).as_millis() as u64);
    }

    pub fn picture_ms(&self) -> u64 {
        self.complete_ms.unwrap_or_else(|| self.clock_ms())
    }

    pub fn is_live(&self) -> bool {
        !self.is_blank && self.clock_ms().saturating_sub(self.picture_ms()) <= LIVE_WITHIN_MS
    }

    /// Whether a preview made at `cursor` may be out of date, on the item's feeders or those tied to them.
    pub fn has_changed_near(&self, grid: &Grid, item: Item, cursor: u64) -> bool {
        let near = item.feeders_near(grid);
        let is_near = |feeder: &usize| near.contains(feeder);
        let mut changes = self.changes.range(cursor.saturating_add(1)..).map(|(_, change)| change);
        cursor < self.first_cursor
            || changes
                .any(|change| change.state.bears_on_supply() && change.item.feeders(grid).iter().any(is_near))
    }

    pub fn observe(&mut self, grid: &Grid, record: &Record) {
        let Some(entry) = self.sequence.tell(grid, record) else { return };
        let now_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64() * 1000.0;
        self.zero_ms = self.zero_ms.min(now_ms - record.t);
        self.post(entry.changes, Some(entry.line).filter(|line| !line.routine));
    }

    pub fn post(&mut self, changes: Vec<Change>, lines: impl IntoIterator<Item = Line>) {
        for change in changes {
            self.cursor += 1;
            if let Some(replaced) = self.newest.insert((change.state, change.item), self.cursor) {
                self.changes.remove(&replaced);
            }
            self.changes.insert(self.cursor, change);
        }
        for Line { t, event, text, item, more, .. } in lines {
            self.add(Row { t, event, text, item: Some(item), more });
        }
    }

    /// Adds a line that comes from neither the trace nor the picture.
    pub fn note(&mut self, t: f64, event: &'static str, text: String, item: Option<Item>) {
        self.add(Row { t, event, text, item, more: Vec::new() });
    }

    fn add(&mut self, row: Row) {
        self.cursor += 1;
        self.lines.push_back((self.cursor, row));
        if self.lines.len() > KEPT_LINES {
            self.lines.pop_front();
        }
    }

    pub fn since(&self, cursor: u64) -> Update {
        let changes = self.changes.range(cursor.saturating_add(1)..).map(|(_, change)| change.clone());
        let lines = self.lines.range(self.lines.partition_point(|(at, _)| *at <= cursor)..);
        Update {
            cursor: self.cursor,
            first_cursor: self.first_cursor,
            zero_ms: self.zero_ms,
            clock_ms: self.clock_ms(),
            picture_ms: self.picture_ms(),
            is_live: self.is_live(),
            changes: changes.collect(),
            lines: lines.map(|(_, line)| line.clone()).collect(),
        }
    }
}
