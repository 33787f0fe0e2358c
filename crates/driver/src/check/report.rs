//! What a check has found, as it is printed.

use serde::Serialize;
use std::fmt;

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub switch: String,
    pub model: String,
    pub points: Vec<Decoded>,
    pub tests: Vec<Finding>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Decoded {
    pub point: &'static str,
    pub value: String,
}

#[derive(Clone, Debug, Serialize)]
pub struct Finding {
    pub test: &'static str,
    pub verdict: Verdict,
    pub detail: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    Passed,
    Failed,
    Untested,
}

impl Report {
    pub fn has_failure(&self) -> bool {
        self.count(Verdict::Failed) > 0
    }

    fn count(&self, verdict: Verdict) -> usize {
        self.tests.iter().filter(|finding| finding.verdict == verdict).count()
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "The relay of {:?}, read as the {:?}:", self.switch, self.model)?;
        self.points.iter().try_for_each(|Decoded { point, value }| writeln!(f, "  {point:22} {value}"))?;
        writeln!(f)?;
        for Finding { test, verdict, detail } in &self.tests {
            let verdict = match verdict {
                Verdict::Passed => "passed",
                Verdict::Failed => "FAILED",
                Verdict::Untested => "not tested",
            };
            writeln!(f, "{verdict:10}  {test:11}  {detail}")?;
        }
        let [passed, failed, untested] =
            [Verdict::Passed, Verdict::Failed, Verdict::Untested].map(|it| self.count(it));
        write!(f, "\n{passed} passed, {failed} failed, and {untested} could not be tested.")
    }
}
