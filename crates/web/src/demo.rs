//! What `larkspur demo` prints: a run told to someone who has never seen one.

use crate::account;
use crate::story::{self, Deed};
use crate::words::{counted, number, power, seconds};
use console::{Style, style};
use larkspur_check::{Darkened, FaultStory, Promise, Report, Verdict};
use larkspur_grid::Grid;
use larkspur_scenario::{Action, Disk, Scenario};
use std::fmt::{self, Display, Formatter};

const WIDEST: usize = 100;
const MARGIN: usize = 9;

/// Says what is about to happen.
pub fn introduction(grid: &Grid, scenario: &Scenario) -> impl Display {
    fmt::from_fn(|out| introduce(out, grid, scenario))
}

/// Tells each fault, each promise's verdict, and the sum of it.
pub fn account(grid: &Grid, report: &Report) -> impl Display {
    fmt::from_fn(|out| recount(out, grid, report))
}

fn introduce(out: &mut Formatter, grid: &Grid, scenario: &Scenario) -> fmt::Result {
    let customers = grid.sections().iter().map(|section| section.customers as usize).sum();
    heading(out, "The utility")?;
    let utility = format!(
        "{}, {} and {}, made up to fit this machine. Each of its {} switches has a controller: a real process that \
         talks only to its neighbours. There is no master.",
        counted(grid.sources().len(), "substation"),
        counted(grid.feeders().len(), "feeder"),
        counted(customers, "customer"),
        number(grid.switches().len() as u64),
    );
    hanging(out, "  ", &utility)?;
    heading(out, "The storm")?;
    let network = &scenario.network;
    let faults = scenario.events.iter().filter(|event| matches!(event.action, Action::Fault { .. }));
    let storm = format!(
        "{} will strike. The links lose {:.0}% of all messages, and delay {:.0}% by up to {} ms. Controllers are \
         killed in the middle of the work:",
        counted(faults.count(), "fault"),
        network.loss * 100.0,
        network.late_share * 100.0,
        network.late_ms,
    );
    hanging(out, "  ", &storm)?;
    for event in &scenario.events {
        let (Action::Kill { switch, disk, .. }, Some(for_ms)) = (event.action, event.for_ms) else {
            continue;
        };
        let disk = match disk {
            Disk::Kept => "its disk intact",
            Disk::Old => "an old copy of its disk",
            Disk::Empty => "an empty disk",
            Disk::Corrupt => "a corrupt disk",
        };
        let text = format!(
            "{} dies, and restarts {} later with {disk}.",
            grid.switches()[switch].id,
            seconds(for_ms)
        );
        entry(out, Style::new(), &seconds(event.at_ms), &text)?;
    }
    Ok(())
}

fn recount(out: &mut Formatter, grid: &Grid, report: &Report) -> fmt::Result {
    for (index, fault) in report.faults.iter().enumerate() {
        heading(
            out,
            &format!("Fault {}, at {} on section {}", index + 1, seconds(fault.at_ms), fault.section),
        )?;
        switching_log(out, grid, fault, &report.faults)?;
    }
    heading(out, "The promises, judged from what the switches really did")?;
    for verdict in
        report.verdicts.iter().filter(|verdict| verdict.promise != Promise::Harness || verdict.broken > 0)
    {
        promise(out, report, verdict)?;
    }
    heading(out, "In short")?;
    hanging(out, "  ", &summary(report))?;
    let ink = if report.exit_status() == 0 { Style::new().green() } else { Style::new().red() };
    writeln!(out, "  {}.", ink.bold().apply_to(account::headline(report)))?;
    if report.broken().any(|promise| promise == Promise::Harness) {
        hanging(
            out,
            "  ",
            "This machine was too busy to keep time. Try again, or with fewer --controllers.",
        )?;
    }
    Ok(())
}

fn switching_log(out: &mut Formatter, grid: &Grid, fault: &FaultStory, all: &[FaultStory]) -> fmt::Result {
    story::concealment(fault).iter().try_for_each(|text| hanging(out, "  ", text))?;
    for step in story::steps(grid, fault, all) {
        let ink = match step.kind {
            Deed::Trip => Style::new().red(),
            Deed::Locate | Deed::Open => Style::new(),
            Deed::Close => Style::new().green(),
        };
        entry(out, ink, &format!("+{}", seconds(step.after_ms)), &step.text)?;
    }
    story::left_dark(fault).iter().try_for_each(|text| entry(out, Style::new().yellow(), "Dark", text))
}

fn promise(out: &mut Formatter, report: &Report, verdict: &Verdict) -> fmt::Result {
    let (ink, word, cases) = match (verdict.broken, verdict.held) {
        (0, 0) => (Style::new(), "no case", String::new()),
        (0, held) => (Style::new().green(), "held", format!(" ({})", counted(held as usize, "case"))),
        (broken, held) => (
            Style::new().red(),
            "BROKEN",
            format!(" ({broken} of {})", counted((broken + held) as usize, "case")),
        ),
    };
    let text = format!("{}{}", account::meaning(verdict.promise), style(cases).dim());
    entry(out, ink, word, &text)?;
    for note in account::breaches(report, verdict.promise).take(3).chain(account::excuses(verdict)) {
        hanging(out, &" ".repeat(MARGIN + 4), &note)?;
    }
    Ok(())
}

fn summary(report: &Report) -> String {
    let total = |wanted: fn(&Darkened) -> bool| {
        let sections = report.faults.iter().flat_map(|fault| &fault.sections);
        power(sections.filter(|section| wanted(section)).map(|section| section.load_kw).sum())
    };
    let figures = &report.figures;
    let median = figures.time_to_restore_ms.p50().filter(|median| median.is_finite());
    let mut text = format!(
        "The faults cut off {}. The controllers brought back {}{}. Still dark are {} on faulted sections, and {} on \
         healthy ones.",
        total(|_| true),
        total(|section| section.back_ms.is_some()),
        median.map(|ms| format!(", typically in {}", seconds(ms))).unwrap_or_default(),
        total(|section| section.back_ms.is_none() && section.awaits_repair()),
        total(|section| section.back_ms.is_none() && !section.awaits_repair()),
    );
    if let Some(share) = figures.on_time_share().map(account::percent) {
        text += &format!(
            "\nOf all that a planner who knew everything could have restored, {share} was back within 5 s."
        );
    }
    let losses: Vec<String> =
        figures.lost_kw.iter().map(|(loss, &kw)| format!("{} ({})", power(kw), loss.phrase())).collect();
    if !losses.is_empty() {
        text += &format!(" The rest: {}.", losses.join(", "));
    }
    text
}

/// A line with a word or a time in the margin.
fn entry(out: &mut Formatter, ink: Style, margin: &str, text: &str) -> fmt::Result {
    hanging(out, &format!("  {:<MARGIN$}", ink.apply_to(margin)), text)
}

fn heading(out: &mut Formatter, text: &str) -> fmt::Result {
    writeln!(out, "\n{}", style(text).bold())
}

/// Wraps `text` to the terminal, with every line starting where `lead` ends.
fn hanging(out: &mut Formatter, lead: &str, text: &str) -> fmt::Result {
    let width =
        console::Term::stdout().size_checked().map_or(WIDEST, |(_, columns)| WIDEST.min(columns.into()));
    let indent = " ".repeat(console::measure_text_width(lead));
    let options = textwrap::Options::new(width)
        .initial_indent(lead)
        .subsequent_indent(&indent)
        .word_separator(textwrap::WordSeparator::AsciiSpace)
        .word_splitter(textwrap::WordSplitter::NoHyphenation);
    writeln!(out, "{}", textwrap::fill(text, options))
}
