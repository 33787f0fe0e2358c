//! Planned work: the commands that give a sequence of orders, and their switching sheets.

use crate::output::text_or_json;
use larkspur_grid::Label;
use larkspur_operator::Error;
use larkspur_operator::inquiry::Console;
use larkspur_operator::inquiry::work::{Job, Leeway};

#[derive(clap::Subcommand)]
pub enum Work {
    /// Take sections out for work: move the load beyond them, open and hold every switch round them, and tag them
    Isolate {
        #[arg(required = true, value_name = "SECTION")]
        sections: Vec<String>,
        /// The crew or person whose tags they are
        #[arg(long, value_name = "NAME")]
        holder: Label,
        /// Their work order or permit
        #[arg(long = "ref", value_name = "TEXT")]
        reference: Option<Label>,
        #[command(flatten)]
        choices: Choices,
        #[command(flatten)]
        trial: Trial,
    },
    /// Lift a holder's tags. Where no other hangs, energize the sections and return their feeders to normal
    Return {
        #[arg(required = true, value_name = "SECTION")]
        sections: Vec<String>,
        /// Whose tags to lift
        #[arg(long, value_name = "NAME")]
        holder: Label,
        /// Report their repair too
        #[arg(long)]
        repaired: bool,
        #[command(flatten)]
        trial: Trial,
    },
    /// Move all the load off a feeder's breaker, another switch or a whole source, and then open and hold it
    Unload {
        #[arg(required = true, value_name = "SWITCH_OR_SOURCE")]
        names: Vec<String>,
        #[command(flatten)]
        choices: Choices,
        #[command(flatten)]
        trial: Trial,
    },
}

#[derive(clap::Args)]
pub struct Choices {
    /// Leave dark the load that no other supply can take. Without this, such a job is refused
    #[arg(long)]
    drop: bool,
    /// Move no load to this open switch. It may be given more than once
    #[arg(long, value_name = "SWITCH")]
    avoid: Vec<String>,
}

#[derive(clap::Args)]
pub struct Trial {
    /// Print the steps, who would blink and who would stay dark, and change nothing
    #[arg(long)]
    pub dry_run: bool,
}

impl Work {
    pub fn run(self, console: Console, json: bool) -> Result<(String, bool), Error> {
        let leeway = |Choices { drop, avoid }| Leeway { drop, avoid };
        let (job, trial) = match self {
            Work::Isolate { sections, holder, reference, choices, trial } => {
                (Job::Isolate { sections, holder, reference, leeway: leeway(choices) }, trial)
            }
            Work::Return { sections, holder, repaired, trial } => {
                (Job::Return { sections, holder, repaired }, trial)
            }
            Work::Unload { names, choices, trial } => (Job::Unload { names, leeway: leeway(choices) }, trial),
        };
        run(console, &job, trial.dry_run, json)
    }
}

pub fn run(mut console: Console, job: &Job, is_dry_run: bool, json: bool) -> Result<(String, bool), Error> {
    let grid = console.read_grid()?;
    let mut report = console.dry_run(&grid, job)?;
    if !is_dry_run {
        report = console.carry_out(&grid, job, report.sheet)?;
    }
    Ok((text_or_json(&report, json), report.went_well()))
}
