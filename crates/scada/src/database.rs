//! The points' values, which changes the masters must be told, and which commands are taken.

use crate::commands::{Command, Commands, Control, Instruction, Rejection, Step};
use crate::kind::{Kind, Point, Progress, Verb};
use crate::points::PointList;
use jiff::Timestamp;
use larkspur_files::notice;
use larkspur_grid::Position;
use larkspur_mesh::Time;
use larkspur_operator::watch::{self, Moment, Termination, position_code};
use std::collections::{BTreeMap, BTreeSet};

/// A current is told again once it has moved by this share of what was last told, and by 2 A or more.
const DEADBAND_PERCENT: u32 = 5;

pub struct Database {
    pub points: PointList,
    pub commands: Commands,
    /// A point is missing until its first poll is over.
    values: BTreeMap<Point, Known>,
    /// Points that a master was given as invalid only because their first poll was not over.
    asked_early: BTreeSet<Point>,
    /// What an earlier gateway last told of each point that has yet to be polled.
    recalled: BTreeMap<Point, Value>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Value {
    /// 0 or 1 for a single point, 0 to 3 for a double one, a code, or amperes.
    pub code: u32,
    pub valid: bool,
}

/// What the masters must be told.
#[derive(Clone, Copy, Debug)]
pub struct Change {
    pub point: Point,
    pub value: Value,
    /// None for a first value. Nothing has happened, so it is no event.
    pub moment: Option<Moment>,
    /// It is the position that a command under way asked for.
    pub is_commanded: bool,
}

#[derive(Clone, Copy)]
struct Known {
    present: Value,
    /// None if the newest time tag that was sent may have another value: a move is dated only once it is logged.
    told: Option<Value>,
    /// The least and the most that a master has been given since, on request.
    given: [u32; 2],
    newest_tag: Timestamp,
}

impl Database {
    pub fn new(points: PointList) -> Self {
        let own = Vec::from_iter(points.iter().filter_map(|(_, point)| match point.kind {
            Kind::Watched(watch::Kind::EventsLost) => Some((point, 0)),
            Kind::Outcome(_) => Some((point, Progress::NoneGiven as u32)),
            _ => None,
        }));
        let (values, asked_early, recalled, commands) = Default::default();
        let mut database = Self { points, values, asked_early, recalled, commands };
        for (point, code) in own {
            database.set(point, Some(code), Moment::now());
        }
        database
    }

    /// Takes up an earlier gateway's events, oldest first. Returns the controls that had commands, each with whether
    /// the last was left under way.
    pub fn recall(&mut self, changes: impl Iterator<Item = Change>) -> Vec<(Control, bool)> {
        let last = BTreeMap::from_iter(changes.map(|change| (change.point, change.value)));
        let mut outcomes = Vec::new();
        for (point, value) in last {
            match point.kind {
                _ if !self.points.serves(point) => {}
                Kind::Outcome(verb) => {
                    self.set(point, Some(value.code), Moment::now());
                    outcomes.push(((point.of, verb), value.code == Progress::UnderWay as u32));
                }
                _ => _ = self.recalled.insert(point, value),
            }
        }
        outcomes
    }

    /// A point that is no longer known keeps its value, marked invalid.
    pub fn set(&mut self, point: Point, code: Option<u32>, moment: Moment) -> Option<Change> {
        if !self.points.serves(point) {
            return None;
        }
        let (old, recalled) = (self.values.get(&point).copied(), self.recalled.remove(&point));
        let code_kept = old.map(|old| old.present).or(recalled).unwrap_or_default().code;
        let present = Value { code: code.unwrap_or(code_kept), valid: code.is_some() };
        let told = old.filter(|old| !old.has_drifted(point.kind, present)).and_then(|old| old.told);
        let given = [present.code; 2];
        let known = match old {
            Some(old) if told.is_some() => Known { present, ..old },
            Some(old) if old.present != present && moment.at < old.newest_tag => {
                Known { present, told: None, given, ..old }
            }
            _ => Known { present, told: Some(present), given, newest_tag: moment.at },
        };
        self.values.insert(point, known);
        let was_asked = self.asked_early.remove(&point);
        let moment = match old {
            // It changed while no gateway ran.
            None if recalled.is_some_and(|last| last != present) => Some(Moment { valid: false, ..moment }),
            None if was_asked && present.valid => None,
            Some(_) if told.is_none() => Some(moment),
            _ => return None,
        };
        Some(Change { point, value: present, moment, is_commanded: self.is_commanded(point, code) })
    }

    fn is_commanded(&self, point: Point, code: Option<u32>) -> bool {
        let asked = self.commands.under_way((point.of, Verb::Command));
        let asked = asked.map(|on| position_code(if on { Position::Closed } else { Position::Open }));
        point.kind == Kind::POSITION && asked.is_some() && asked == code
    }

    /// A point's value, for a master that has asked. None if it has never had one.
    pub fn give(&mut self, point: Point) -> Option<Value> {
        let value = self.values.get_mut(&point).map(Known::give);
        if value.is_none() {
            self.asked_early.insert(point);
        }
        value
    }

    /// Judges a select or an operate, and logs it.
    pub fn command(&mut self, now: Time, command: Command) -> Result<Option<Instruction>, Rejection> {
        let Command { from, control, step, state: asked, .. } = command;
        let state = match asked {
            _ if !from.may_command => Err(Rejection::NotPermitted),
            _ if control.1.has_holder() && from.shares_holder => Err(Rejection::SharedHolder),
            Ok(false) if !control.1.has_off() => Err(Rejection::Unsupported),
            Ok(_) if !self.is_reachable(control) => Err(Rejection::Unreachable),
            state => state,
        };
        let verdict = self.commands.handle(now, Command { state, ..command });
        let step = if step == Step::Select { "selects" } else { "operates" };
        let state = asked.map_or("it", |on| if on { "on" } else { "off" });
        let answer = verdict.map_or_else(|why| format!("Rejected: {why}"), |_| "Accepted".into());
        self.log(control, &format!("{from} {step} {state}. {answer}"));
        verdict
    }

    pub fn finish(&mut self, control: Control, termination: Termination) {
        self.commands.finish(control);
        let word = match termination {
            Termination::Done => "done",
            Termination::Refused => "refused",
            Termination::Unknown => "outcome unknown",
        };
        self.log(control, word);
    }

    pub fn log(&self, (of, verb): Control, what: &str) {
        notice!(
            "{:.3} `{}` of {:?}: {what}.",
            Timestamp::now(),
            Kind::Control(verb).name(),
            self.points.id(of)
        );
    }

    /// These two points are valid just while a controller answers for them.
    fn is_reachable(&self, (of, verb): Control) -> bool {
        let sign = if Verb::OF_SECTION.contains(&verb) { watch::Kind::Refusal } else { watch::Kind::Held };
        self.values.get(&Point { of, kind: sign.into() }).is_some_and(|known| known.present.valid)
    }
}

impl Known {
    fn give(&mut self) -> Value {
        let ([least, most], code) = (self.given, self.present.code);
        self.given = [least.min(code), most.max(code)];
        self.present
    }

    /// Whether any master holds a value that is too far from this one.
    fn has_drifted(&self, kind: Kind, present: Value) -> bool {
        let Some(told) = self.told else { return true };
        let given = self.given.map(|code| Value { code, ..told });
        given.into_iter().chain([told]).any(|held| is_change(kind, held, present))
    }
}

fn is_change(kind: Kind, told: Value, present: Value) -> bool {
    if kind != Kind::CURRENT || told.valid != present.valid || present.code == 0 {
        return told != present;
    }
    told.code.abs_diff(present.code) >= (told.code / (100 / DEADBAND_PERCENT)).max(2)
}
