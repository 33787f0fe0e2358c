//! The findings so far, and the deadlines still to come.

use crate::report::{Excuse, Presumed, Promise, Report, Violation};
use std::cmp::Reverse;
use std::collections::BTreeMap;

/// Far below a microsecond: what adding up times in floating point can be out by.
pub const ROUNDING_MS: f64 = 1e-4;

/// Something to judge at a set time. Each carries what it needs to tell that it is out of date.
#[derive(Clone, Copy, Debug)]
pub enum Due {
    Locate { section: usize, since: f64 },
    Isolate { section: usize, since: f64 },
    FitAgain { switch: usize, since: f64 },
    OwnSwitch { switch: usize },
    Agree { switch: usize, since: f64 },
    AgreeAfterHeal { controller: usize, since: f64 },
    AgreeAfterDoubt { by: usize, switch: usize, since: f64 },
    Restore { section: usize, spell: u64 },
    Refuse { section: usize, spell: u64 },
    Answer { controller: usize, number: u64 },
    Busy { section: usize, since: f64 },
    FellBack { section: usize, since: f64 },
    Reason { number: u64 },
    AfterRefusal { number: u64 },
    Reclose { device: usize, since: f64 },
    Overload { breaker: usize, since: f64 },
    Blink { device: usize, since: f64 },
    Restart { controller: usize, since: f64 },
    Trip { section: usize, since: f64 },
    Move { switch: usize, since: f64 },
    Moved { section: usize, since: f64 },
    Fall,
    Gather { fault: usize },
    Plan { group: usize },
}

#[derive(Default)]
pub struct Docket {
    pub report: Report,
    /// By time in nanoseconds, then by order of arrival.
    agenda: BTreeMap<(i64, u64), (f64, Due)>,
    scheduled: u64,
}

impl Docket {
    pub fn schedule(&mut self, at: f64, due: Due) {
        self.scheduled += 1;
        self.agenda.insert(((at * 1e6) as i64, self.scheduled), (at, due));
    }

    /// The next that is due before `t`. What happens exactly at a deadline is in time.
    pub fn next_before(&mut self, t: f64) -> Option<(f64, Due)> {
        let first = self.agenda.first_entry()?;
        (first.get().0 + ROUNDING_MS < t).then(|| first.remove())
    }

    pub fn held(&mut self, promise: Promise) {
        self.all_held(promise, 1);
    }

    pub fn all_held(&mut self, promise: Promise, cases: usize) {
        self.report.verdicts[promise as usize].held += cases as u64;
    }

    pub fn excuse(&mut self, promise: Promise, excuse: Excuse) {
        *self.report.verdicts[promise as usize].excused.entry(excuse).or_default() += 1;
    }

    pub fn broken(&mut self, promise: Promise, t_ms: f64, sentence: String) {
        self.file(Violation { promise, t_ms, sentence, late: false, presumed: None });
    }

    /// Counts as excused a case that was taken for broken.
    pub fn pardon(&mut self, violation: &Violation, excuse: Excuse) {
        self.report.pardon(violation, excuse);
    }

    /// A reason that the trace doesn't bear out, and that was given as presumed.
    pub fn presumed(&mut self, t_ms: f64, finding: Finding, presumed: Presumed) {
        let late = matches!(finding, Finding::Late(_));
        let (Finding::Late(sentence) | Finding::Broken(sentence)) = finding else { return };
        let promise = if presumed.order.is_some() { Promise::Operator } else { Promise::Refuse };
        self.file(Violation { promise, t_ms, sentence, late, presumed: Some(presumed) });
    }

    fn file(&mut self, violation: Violation) {
        let verdict = &mut self.report.verdicts[violation.promise as usize];
        verdict.broken += 1;
        verdict.late += u64::from(violation.late);
        self.report.list(&violation);
    }

    pub fn record(&mut self, promise: Promise, t_ms: f64, finding: Finding) {
        match finding {
            Finding::Held => self.held(promise),
            Finding::Excused(excuse) => self.excuse(promise, excuse),
            Finding::Late(sentence) => {
                self.file(Violation { promise, t_ms, sentence, late: true, presumed: None })
            }
            Finding::Broken(sentence) => self.broken(promise, t_ms, sentence),
        }
    }
}

/// The outcome of one case of a promise.
#[derive(Clone, Debug, PartialEq)]
pub enum Finding {
    Held,
    Excused(Excuse),
    /// Broken, in a way that slowness alone can bring about.
    Late(String),
    Broken(String),
}

impl Finding {
    /// A miss, which is broken unless there is an excuse.
    pub fn miss(excuse: Option<Excuse>, sentence: impl FnOnce() -> String) -> Finding {
        excuse.map_or_else(|| Finding::Broken(sentence()), Finding::Excused)
    }

    /// A miss of a deadline.
    pub fn overdue(excuse: Option<Excuse>, sentence: impl FnOnce() -> String) -> Finding {
        excuse.map_or_else(|| Finding::Late(sentence()), Finding::Excused)
    }

    pub fn is_broken(&self) -> bool {
        matches!(self, Finding::Late(_) | Finding::Broken(_))
    }

    pub fn broken_by(sentence: Option<String>) -> Finding {
        sentence.map_or(Finding::Held, Finding::Broken)
    }

    /// The gravest of them, and of equals the first.
    pub fn worst(findings: impl IntoIterator<Item = Finding>) -> Finding {
        let gravity = |finding: &Finding| match finding {
            Finding::Held => 0,
            Finding::Excused(_) => 1,
            Finding::Late(_) => 2,
            Finding::Broken(_) => 3,
        };
        findings.into_iter().min_by_key(|finding| Reverse(gravity(finding))).unwrap_or(Finding::Held)
    }
}
