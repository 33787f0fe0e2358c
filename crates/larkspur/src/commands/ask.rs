mod automation;
mod batch;
mod bypass;
mod fleet;
mod record;
mod repair;
mod work;

use crate::output::{print, text_or_json};
use larkspur_grid::{Holder, Label, Side};
use larkspur_mesh::{Order, OrderId};
use larkspur_operator::Error;
use larkspur_operator::inquiry::work::Job;
use larkspur_operator::inquiry::{Console, OrdersReport};
use larkspur_operator::{Client, Contact, FirstAsked, GivenId, OperatorName};
use miette::IntoDiagnostic;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

#[derive(clap::Args)]
#[command(
    after_help = "Exit status: 0 answered or done, 1 refused, interrupted, not agreed or incomplete, 2 no answer or bad input."
)]
pub struct Args {
    /// A running cluster's directory, a provisioned fleet's, an operator's key, or one controller's folder
    dir: PathBuf,
    #[command(subcommand)]
    what: What,
    /// Print the answer as JSON
    #[arg(long, global = true)]
    json: bool,
    /// How long to wait for each answer [default: 3000 for a question, 10000 for an order, 35000 to transfer, normalize or approve, and for each step of planned work]
    #[arg(long, global = true, value_name = "MS", value_parser = clap::value_parser!(u64).range(1..=600_000))]
    wait_ms: Option<u64>,
    /// Who gives the order, for the operations log. It is only a claim [default: the key's name, or $USER]
    #[arg(long = "as", global = true, value_name = "NAME")]
    name: Option<OperatorName>,
}

#[derive(clap::Subcommand)]
enum What {
    /// All that is wrong in the whole fleet: alarms, outages, holds, tags, and feeders that are not ready to heal
    Status,
    /// The same, and then each change as it comes, one to a line
    Watch,
    /// Every hot-line tag in the fleet, with its holder, its reference and its time
    Tags,
    /// What has happened in the whole fleet, in order: trips, verdicts, advice, moves, holds, tags and orders
    Events(record::Events),
    /// The outage report: the customers and minutes of each step, and SAIFI, SAIDI, CAIDI and MAIFI
    Report(record::Report),
    #[command(flatten)]
    Question(Question),
    #[command(flatten)]
    Order(Instruction),
    #[command(flatten)]
    Work(work::Work),
    /// Make a dead controller's switch manual, so that its two sections heal as one
    Bypass(bypass::Args),
    /// Give a bypassed switch back to its controller, which must be running
    Unbypass(bypass::Args),
    /// Make the timed calls on standard input to a running cluster, and print each with its answer
    Batch,
}

#[derive(clap::Subcommand)]
enum Question {
    /// A controller's own switch, its two sides and its links
    Switch(Switch),
    /// What a controller believes of each switch in its domain, and whose controller is silent
    View(Switch),
    /// Who feeds what, by a controller's view
    Topology(Switch),
    /// A controller's operations log: each move, why, and on whose order
    Log {
        #[command(flatten)]
        of: Switch,
        /// How many of the newest operations
        #[arg(long, default_value_t = 50, value_name = "N")]
        last: u16,
    },
    /// Whether all the controllers in a controller's domain show the same layout
    Agree(Switch),
    /// Each link's loss and round trip, the worst first
    Links,
    /// Every stop of a feeder's automation, with its holder, its reference and its time
    Stops,
    /// Why a section is dark
    Why { section: String },
}

#[derive(clap::Subcommand)]
enum Instruction {
    /// Open a switch and hold it open
    Open(SwitchOrder),
    /// Close a switch if that is safe, which ends its hold
    Close(SwitchOrder),
    /// End a hold. If that darkened line, close the switch too, or change nothing
    Release(SwitchOrder),
    /// Move live load: book the room, open one switch and close another. If it is refused, nothing has moved
    Transfer {
        /// The closed switch that feeds the load now
        open: String,
        /// The open switch that is to feed it
        close: String,
        #[command(flatten)]
        trial: work::Trial,
        #[command(flatten)]
        id: Id,
    },
    /// Put a breaker's feeder back in its normal layout
    Normalize(SwitchOrder),
    /// Say what the switches of a breaker's feeder may do by themselves
    Automation(automation::Args),
    /// Carry out the switching that a breaker's feeder advises
    Approve(SwitchOrder),
    /// Hang a hot-line tag on a section, which blocks every close into it
    Tag {
        #[command(flatten)]
        of: SectionOrder,
        /// The crew or person whose tag it is [default: the unnamed holder]
        #[arg(long, value_name = "NAME")]
        holder: Option<Label>,
        /// Its work order or permit
        #[arg(long = "ref", value_name = "TEXT")]
        reference: Option<Label>,
    },
    /// Lift one holder's hot-line tag. The section is blocked until the last is lifted
    Untag {
        #[command(flatten)]
        of: SectionOrder,
        /// Whose tag to lift [default: the unnamed holder]
        #[arg(long, value_name = "NAME")]
        holder: Option<Label>,
        /// Lift the tag whose holders have been lost. Every crew that may have held it must be clear
        #[arg(long, conflicts_with = "holder")]
        unknown_holders: bool,
    },
    /// Report that a faulted section is repaired. That can put it back in service within a second
    Repaired {
        #[command(flatten)]
        of: SectionOrder,
        /// At a terminal, don't ask first
        #[arg(long)]
        yes: bool,
    },
}

#[derive(clap::Args)]
struct Switch {
    /// May be left out if DIR is one controller's folder
    switch: Option<String>,
}

#[derive(clap::Args)]
struct SwitchOrder {
    #[command(flatten)]
    to: Switch,
    #[command(flatten)]
    id: Id,
}

#[derive(clap::Args)]
struct SectionOrder {
    section: String,
    /// The controller on its boundary to ask
    #[arg(long, value_name = "SWITCH")]
    at: Option<String>,
    #[command(flatten)]
    id: Id,
}

#[derive(clap::Args)]
struct Id {
    /// An order that is repeated with the same id acts once [default: random]
    #[arg(long)]
    id: Option<GivenId>,
}

impl Id {
    fn or_fresh(&self) -> OrderId {
        self.id.map_or_else(Client::fresh_order_id, |given| given.id)
    }

    /// A repeat keeps its first asking.
    fn date(&self, console: Console) -> Console {
        let console = console.repeating(self.id.is_some());
        match self.id.and_then(|given| given.asked) {
            Some(asked) => console.dated(asked),
            None => console,
        }
    }
}

pub fn run(args: Args) -> miette::Result<ExitCode> {
    let patience = |usual_ms| Duration::from_millis(args.wait_ms.unwrap_or(usual_ms));
    let console = |usual_ms| Console::open(&args.dir, patience(usual_ms)).into_diagnostic();
    let answer = match args.what {
        What::Batch => return batch::run(&args.dir, operator(args.name)),
        What::Status => return fleet::status(&args.dir, args.json),
        What::Tags => return fleet::tags(&args.dir, args.json),
        What::Events(events) => return events.run(&args.dir, patience(3000), args.json),
        What::Report(report) => return report.run(&args.dir, patience(3000), args.json),
        What::Watch => return fleet::watch(&args.dir, args.json),
        What::Bypass(ref of) => return bypass::run(&args.dir, console(3000)?, of, true, args.json),
        What::Unbypass(ref of) => return bypass::run(&args.dir, console(3000)?, of, false, args.json),
        What::Question(question) => ask(console(3000)?, question, args.json),
        What::Order(instruction) => {
            if let Instruction::Automation(args) = &instruction {
                args.check()?;
            }
            // A whole feeder's switching may take 30 s.
            let is_long = matches!(
                instruction,
                Instruction::Normalize(_) | Instruction::Transfer { .. } | Instruction::Approve(_)
            );
            let mut asked = FirstAsked::now();
            let console = console(if is_long { 35_000 } else { 10_000 })?;
            if let Instruction::Repaired { of, yes } = &instruction {
                console.boundary(&of.section).into_diagnostic()?;
                repair::warn(&of.section, *yes)?;
                asked = FirstAsked::now();
            }
            give(signed(console, args.name).dated(asked), instruction, args.json)
        }
        What::Work(work) => work.run(signed(console(35_000)?, args.name).dated(FirstAsked::now()), args.json),
    };
    let (text, went_well) = answer.into_diagnostic()?;
    print(text)?;
    Ok(if went_well { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn signed(console: Console, given: Option<OperatorName>) -> Console {
    let name = if console.has_key() { given.unwrap_or_default() } else { operator(given) };
    console.signed(name)
}

fn operator(given: Option<OperatorName>) -> OperatorName {
    given.or_else(|| std::env::var("USER").ok()?.parse().ok()).unwrap_or_default()
}

impl Switch {
    fn contact(&self, console: &Console) -> Result<Contact, Error> {
        console.contact(self.switch.as_deref())
    }
}

/// The answer as it is printed, and whether it is good news.
fn ask(mut console: Console, question: Question, json: bool) -> Result<(String, bool), Error> {
    let text = match question {
        Question::Switch(of) => text_or_json(&console.switch(&of.contact(&console)?)?, json),
        Question::View(of) => text_or_json(&console.view(&of.contact(&console)?)?, json),
        Question::Topology(of) => {
            let topology = console.topology(&of.contact(&console)?)?;
            return Ok((text_or_json(&topology, json), topology.meshes.is_empty()));
        }
        Question::Log { of, last } => text_or_json(&console.log(&of.contact(&console)?, last)?, json),
        Question::Links => text_or_json(&console.links(), json),
        Question::Stops => {
            let report = console.stops();
            return Ok((text_or_json(&report, json), report.is_sure()));
        }
        Question::Why { section } => text_or_json(&console.why(&section)?, json),
        Question::Agree(of) => {
            let agreement = console.agreement(&of.contact(&console)?)?;
            return Ok((text_or_json(&agreement, json), agreement.agrees));
        }
    };
    Ok((text, true))
}

fn give(console: Console, instruction: Instruction, json: bool) -> Result<(String, bool), Error> {
    let report = match instruction {
        Instruction::Open(of) => of.give(console, Order::Open),
        Instruction::Close(of) => of.give(console, Order::Close),
        Instruction::Release(of) => of.give(console, Order::Release),
        Instruction::Transfer { open, close, trial, .. } if trial.dry_run => {
            return work::run(console, &Job::Transfer { open, close }, true, json);
        }
        Instruction::Transfer { open, close, id, .. } => {
            id.date(console).transfer(&open, &close, id.or_fresh())
        }
        Instruction::Normalize(of) => of.give(console, Order::Normalize),
        Instruction::Automation(args) => return args.give(console, json),
        Instruction::Approve(of) => of.give(console, Order::Approve),
        Instruction::Tag { of, holder, reference } => {
            let (mut console, holder) = (of.id.date(console), holder.map_or(Holder::Unnamed, Holder::Named));
            console.tag(&of.section, of.at.as_deref(), of.id.or_fresh(), holder, reference)
        }
        Instruction::Untag { of, holder, unknown_holders } => {
            let holder = Holder::chosen(holder, unknown_holders).expect("the two options exclude each other");
            let mut console = of.id.date(console);
            console.untag(&of.section, of.at.as_deref(), of.id.or_fresh(), holder)
        }
        Instruction::Repaired { of, .. } => of.give(console, Order::Repaired),
    }?;
    Ok((text_or_json(&report, json), report.done))
}

impl SwitchOrder {
    fn give(&self, console: Console, order: Order) -> Result<OrdersReport, Error> {
        let contact = self.to.contact(&console)?;
        self.id.date(console).order(&contact, self.id.or_fresh(), order)
    }
}

impl SectionOrder {
    fn give(&self, console: Console, order: fn(Side) -> Order) -> Result<OrdersReport, Error> {
        self.id.date(console).order_for_section(&self.section, self.at.as_deref(), self.id.or_fresh(), order)
    }
}
