//! `report.html` and the sequence of events as CSV.

mod excerpt;
mod findings;
mod spreadsheet;

use crate::sequence::{Entry, Sequence};
use crate::{Error, account, page};
use excerpt::Excerpt;
use larkspur_check::Report;
use larkspur_grid::Grid;
use larkspur_scenario::Record;
use serde::Serialize;
use std::path::Path;

pub const REPORT_FILE: &str = "report.html";
pub const CSV_FILE: &str = "events.csv";

/// `Run` in pages/js/types.d.ts.
#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct Run<'g> {
    held: bool,
    headline: String,
    figures: Vec<(&'static str, String)>,
    promises: Vec<findings::PromiseRow>,
    stories: Vec<findings::Story>,
    dark_kw: Vec<(f64, f64)>,
    end_ms: f64,
    #[serde(flatten)]
    excerpt: Excerpt<'g>,
}

/// Takes a trace's records in order, and then writes [`REPORT_FILE`] and [`CSV_FILE`].
pub struct ReportWriter<'g> {
    grid: &'g Grid,
    sequence: Sequence,
    entries: Vec<Entry>,
    end_ms: f64,
}

impl<'g> ReportWriter<'g> {
    pub fn new(grid: &'g Grid) -> Self {
        ReportWriter { grid, sequence: Sequence::default(), entries: Vec::new(), end_ms: 1.0 }
    }

    pub fn observe(&mut self, record: &Record) {
        self.end_ms = self.end_ms.max(record.t);
        self.entries.extend(self.sequence.tell(self.grid, record));
    }

    pub fn write(self, dir: &Path, report: &Report) -> Result<(), Error> {
        let ReportWriter { grid, entries, end_ms, sequence } = self;
        let path = dir.join(CSV_FILE);
        spreadsheet::write(&path, grid, &entries).map_err(|cause| Error::Write { path, cause })?;

        let mut excerpt = Excerpt::new(grid, entries);
        excerpt.omissions.extend(findings::untold(grid, report, &sequence.dark_sections(grid)));
        let run = Run {
            held: report.exit_status() == 0,
            headline: account::headline(report),
            figures: findings::figures(report),
            promises: findings::promises(report),
            stories: findings::stories(grid, report, &mut excerpt),
            dark_kw: findings::dark_kw(&report.dark, end_ms),
            end_ms,
            excerpt,
        };
        let path = dir.join(REPORT_FILE);
        let json = serde_json::to_string(&run).map_err(std::io::Error::from);
        json.and_then(|json| std::fs::write(&path, page::report(&json)))
            .map_err(|cause| Error::Write { path, cause })
    }
}
