//! One run in the simulator, and its judgement.

use larkspur_check::{Promise, Report, Violation, check};
use larkspur_grid::{Grid, InputError};
use larkspur_lab::{Engine, Fleet, Observer, Player, SimError};
use larkspur_scenario::{Record, Scenario};
use std::cell::Cell;
use std::collections::BTreeMap;
use std::panic::{self, AssertUnwindSafe};
use std::path::Path;
use std::sync::{Arc, Once};
use std::{fmt, fs, io};

#[derive(Clone, Debug)]
pub struct Trial {
    pub grid: Arc<Grid>,
    pub scenario: Scenario,
}

/// The kind of thing that went wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Flaw {
    Panic,
    NoStart,
    Spin,
    /// By more than lateness.
    Broke(Promise),
    Late(Promise),
    /// Every promise held, but the end is not the right one.
    Outcome,
}

/// The gravest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Gravity {
    Always,
    FalseAnswer,
    Deadline,
}

impl Flaw {
    fn of(violation: &Violation) -> Flaw {
        let is_late = violation.late && violation.promise.is_deadline();
        if is_late { Flaw::Late(violation.promise) } else { Flaw::Broke(violation.promise) }
    }

    pub fn gravity(self) -> Gravity {
        match self {
            Flaw::Late(_) => Gravity::Deadline,
            Flaw::Broke(promise) if promise.is_deadline() => Gravity::FalseAnswer,
            Flaw::Outcome => Gravity::FalseAnswer,
            Flaw::Broke(_) | Flaw::Panic | Flaw::NoStart | Flaw::Spin => Gravity::Always,
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Failure {
    pub flaw: Flaw,
    pub sentence: String,
}

#[derive(Debug, Default)]
pub struct Outcome {
    pub records: Vec<Record>,
    pub marks: BTreeMap<&'static str, u64>,
    /// When each controller sent, wrote, commanded or reported something.
    pub acts: Vec<(f64, usize)>,
    pub wake_ups: u64,
    pub syncs: u64,
    pub report: Report,
    pub failure: Option<Failure>,
}

impl Observer for Outcome {
    fn record(&mut self, record: Record) {
        self.records.push(record);
    }

    fn mark(&mut self, name: &'static str) {
        *self.marks.entry(name).or_default() += 1;
    }

    fn acts(&mut self, t: f64, by: usize) {
        self.acts.push((t, by));
    }

    fn wakes(&mut self) {
        self.wake_ups += 1;
    }

    fn syncs(&mut self) {
        self.syncs += 1;
    }
}

impl Trial {
    pub const GRID_FILE: &str = "grid.json";
    pub const SCENARIO_FILE: &str = "scenario.json";

    pub fn read(grid: &Path, scenario: &Path) -> Result<Trial, InputError> {
        let grid = Grid::load(grid)?;
        Ok(Trial { scenario: Scenario::read(scenario, &grid)?, grid: Arc::new(grid) })
    }

    pub fn write(&self, dir: &Path) -> io::Result<()> {
        fs::create_dir_all(dir)?;
        fs::write(dir.join(Trial::GRID_FILE), self.grid.file().to_json())?;
        fs::write(dir.join(Trial::SCENARIO_FILE), self.scenario.to_json(&self.grid))
    }

    /// Runs it without checking the promises.
    pub fn rehearse(&self, engine: Engine) -> Outcome {
        self.rehearse_on(&|scenario, observer| (engine.run)(&Fleet::new(&self.grid), scenario, observer))
    }

    pub(crate) fn rehearse_on(&self, player: &Player) -> Outcome {
        let mut outcome = Outcome::default();
        let ran = catch(|| player(&self.scenario, &mut outcome));
        outcome.failure = ran.map_or_else(Some, |ran| {
            ran.err().map(|error| Failure {
                flaw: if matches!(error, SimError::Spins(_)) { Flaw::Spin } else { Flaw::NoStart },
                sentence: error.to_string(),
            })
        });
        outcome
    }

    /// The failure is the first of the gravest.
    pub fn run(&self, engine: Engine) -> Outcome {
        self.judge(self.rehearse(engine), engine)
    }

    pub(crate) fn judge(&self, mut outcome: Outcome, engine: Engine) -> Outcome {
        if outcome.failure.is_none() {
            match catch(|| check(&self.grid, &self.scenario, &outcome.records)) {
                Ok(mut report) => {
                    crate::remedy::try_presumed_reasons(self, engine, &mut report);
                    let worst =
                        report.violations.iter().min_by_key(|violation| Flaw::of(violation).gravity());
                    outcome.failure = worst.map(|violation| Failure {
                        flaw: Flaw::of(violation),
                        sentence: format!("at {:.1} ms: {}", violation.t_ms, violation.sentence),
                    });
                    outcome.report = report;
                }
                Err(panic) => outcome.failure = Some(panic),
            }
        }
        outcome
    }

    /// Smaller ones are easier to read.
    pub fn size(&self) -> usize {
        self.grid.switches().len() + 2 * self.scenario.events.len()
    }
}

impl fmt::Display for Flaw {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Flaw::Panic => "Panic",
            Flaw::NoStart => "No start",
            Flaw::Spin => "Spin",
            Flaw::Broke(promise) | Flaw::Late(promise) => promise.title(),
            Flaw::Outcome => "Wrong outcome",
        })
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.flaw, self.sentence)
    }
}

/// Starts up once for all the runs that `play` makes with the seed and network of `like`. If the start-up panics, each
/// run meets that for itself.
pub(crate) fn after_start_up<T>(engine: Engine, like: &Trial, play: impl FnOnce(&Player) -> T) -> T {
    let (fleet, mut play, mut result) = (Fleet::new(&like.grid), Some(play), None);
    let mut once = |player: &Player| result = play.take().map(|play| play(player));
    let caught = catch(|| (engine.after_start_up)(&fleet, &like.scenario, &mut once));
    match (result, play) {
        (Some(result), _) => result,
        (None, Some(play)) => play(&|scenario, observer| (engine.run)(&fleet, scenario, observer)),
        (None, None) => panic!("{caught:?}"),
    }
}

/// Turns a panic into a failure, unprinted: a million runs may meet the same one.
fn catch<T>(work: impl FnOnce() -> T) -> Result<T, Failure> {
    thread_local! {
        /// Some while this thread is catching.
        static CAUGHT: Cell<Option<String>> = const { Cell::new(None) };
    }
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let print = panic::take_hook();
        panic::set_hook(Box::new(move |info| match CAUGHT.take() {
            Some(_) => CAUGHT.set(Some(info.to_string().replace('\n', " "))),
            None => print(info),
        }));
    });
    let outer = CAUGHT.replace(Some(String::new()));
    let result = panic::catch_unwind(AssertUnwindSafe(work));
    let sentence = CAUGHT.replace(outer).unwrap_or_default();
    result.map_err(|_| Failure { flaw: Flaw::Panic, sentence })
}
