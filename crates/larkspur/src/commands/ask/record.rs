//! The questions about what has happened.

use crate::output::{print, text_or_json};
use larkspur_operator::Roster;
use larkspur_operator::record::{Grids, Instant, MOMENTARY_MINUTES, Period, Record};
use miette::IntoDiagnostic;
use std::io::Write;
use std::path::Path;
use std::process::ExitCode;
use std::time::Duration;

#[derive(clap::Args)]
struct Between {
    /// The period's start, such as 2027-01-08T14:00-05:00 [default: a day before its end]
    #[arg(long, value_name = "TIME", value_parser = instant)]
    from: Option<Instant>,
    /// Its end [default: now]
    #[arg(long, value_name = "TIME", value_parser = instant)]
    to: Option<Instant>,
}

#[derive(clap::Args)]
pub struct Events {
    #[command(flatten)]
    period: Between,
    /// Print them for a spreadsheet
    #[arg(long, conflicts_with = "json")]
    csv: bool,
}

#[derive(clap::Args)]
pub struct Report {
    #[command(flatten)]
    period: Between,
    /// The longest interruption that your regulator counts as momentary
    #[arg(long, value_name = "SECONDS", default_value_t = (MOMENTARY_MINUTES * 60.0) as u16)]
    momentary_s: u16,
}

fn instant(text: &str) -> Result<Instant, &'static str> {
    text.parse().or(Err(
        "give a date, a time and its offset from UTC, as in 2027-01-08T14:00-05:00 or 2027-01-08T19:00Z",
    ))
}

impl Between {
    fn period(&self) -> miette::Result<Period> {
        Period::new(self.from, self.to).into_diagnostic()
    }

    fn gather(&self, dir: &Path, patience: Duration) -> miette::Result<Record> {
        Record::gather(&Roster::read(dir).into_diagnostic()?, self.period()?, patience).into_diagnostic()
    }
}

fn status(is_whole: bool) -> ExitCode {
    ExitCode::from(u8::from(!is_whole))
}

impl Events {
    pub fn run(&self, dir: &Path, patience: Duration, json: bool) -> miette::Result<ExitCode> {
        let record = self.period.gather(dir, patience)?;
        if self.csv {
            print(record.sequence().csv())?;
            record
                .gaps()
                .iter()
                .try_for_each(|gap| writeln!(std::io::stderr(), "{gap}"))
                .into_diagnostic()?;
        } else {
            print(text_or_json(&record.sequence(), json))?;
        }
        Ok(status(record.gaps().is_empty()))
    }
}

impl Report {
    pub fn run(&self, dir: &Path, patience: Duration, json: bool) -> miette::Result<ExitCode> {
        let grids = Grids::read(dir, self.period.period()?).into_diagnostic()?;
        let mut record = self.period.gather(dir, patience)?;
        if self.period.from.is_none() {
            record = record.since_its_start();
        }
        let report = record.outage_report(&grids, self.momentary_s.into());
        print(text_or_json(&report, json))?;
        Ok(status(report.gaps.is_empty() && report.total.known))
    }
}
