mod up;

use larkspur_rig::cluster::{Answer, Request, ask};
use miette::IntoDiagnostic;
use serde_json::json;
use std::path::PathBuf;
use std::process::ExitCode;

const MOST_LISTED: usize = 12;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    verb: Verb,
    /// Print the cluster's status as JSON
    #[arg(long, global = true)]
    json: bool,
}

#[derive(clap::Subcommand)]
enum Verb {
    /// Start a grid's controllers and leave them running
    Up(up::Args),
    /// Put a permanent fault on a section
    Fault { dir: PathBuf, section: String },
    /// Take a fault away, and have the crew report it. The section is back in service within a second
    Repair { dir: PathBuf, section: String },
    /// Kill a controller, and start it again later
    Kill {
        dir: PathBuf,
        switch: String,
        #[arg(long, value_name = "MS", default_value_t = 5000)]
        for_ms: u64,
        /// What it finds on its disk
        #[arg(long, default_value = "kept", value_parser = ["kept", "old", "empty", "corrupt"])]
        disk: String,
    },
    /// Cut the link between two neighbours for a while
    Cut {
        dir: PathBuf,
        first: String,
        second: String,
        #[arg(long, value_name = "MS", default_value_t = 10_000)]
        for_ms: u64,
        /// Only from the first to the second
        #[arg(long)]
        one_way: bool,
    },
    /// Make any scenario event happen now, such as '{"do": "jam", "switch": "T", "for_ms": 3000}'
    Event { dir: PathBuf, event: String },
    /// Give every controller the loads of this grid file. Exits with 1 if any is left behind
    Push { dir: PathBuf, grid: PathBuf },
    /// Show what is faulted, dark and dead
    Status { dir: PathBuf },
    /// Stop every controller
    Down { dir: PathBuf },
}

pub fn run(args: Args) -> miette::Result<ExitCode> {
    let strike = |event: serde_json::Value| Request::Strike(event.to_string());
    let (dir, request) = match args.verb {
        Verb::Up(up) => return up::run(up, |answer| print(answer, describe(answer), args.json)),
        Verb::Fault { dir, section } => (dir, strike(json!({"do": "fault", "section": section}))),
        Verb::Repair { dir, section } => (dir, strike(json!({"do": "repair", "section": section}))),
        Verb::Kill { dir, switch, for_ms, disk } => {
            (dir, strike(json!({"do": "kill", "switch": switch, "for_ms": for_ms, "disk": disk})))
        }
        Verb::Cut { dir, first, second, for_ms, one_way } => (
            dir,
            strike(json!({"do": "cut", "between": [first, second], "for_ms": for_ms, "one_way": one_way})),
        ),
        Verb::Event { dir, event } => (dir, Request::Strike(event)),
        Verb::Push { dir, grid } => (dir, Request::Push(std::path::absolute(grid).into_diagnostic()?)),
        Verb::Status { dir } => (dir, Request::Status),
        Verb::Down { dir } => (dir, Request::Down),
    };
    let answer = ask(&dir, &request)?;
    let text = match request {
        Request::Strike(_) => format!("Done at {:.1} s.", answer.status.t_ms.unwrap_or(0.0) / 1e3),
        Request::Push(_) => {
            answer.pushed.iter().map(|pushed| pushed.to_string().trim_end().to_owned()).collect()
        }
        Request::Status => describe(&answer),
        Request::Down => format!("Stopped {} controllers.", answer.status.controllers),
    };
    print(&answer, text, args.json)?;
    let is_whole = answer.pushed.is_none_or(|pushed| pushed.behind.is_empty());
    Ok(if is_whole { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn print(answer: &Answer, text: String, json: bool) -> miette::Result<()> {
    use std::io::Write;
    let text = if json { serde_json::to_string(answer).into_diagnostic()? } else { text };
    // A reader may close the pipe once it has seen enough.
    let _ = writeln!(std::io::stdout(), "{text}");
    Ok(())
}

fn describe(Answer { page, status, .. }: &Answer) -> String {
    let Some(t_ms) = status.t_ms else { return format!("{} controllers are starting.", status.controllers) };
    let mut lines = vec![format!(
        "{} controllers, up for {:.1} s. {:.0} kW is dark.",
        status.controllers,
        t_ms / 1e3,
        status.dark_kw
    )];
    let lists = [
        ("Faulted", &status.faulted),
        ("Dark", &status.dark),
        ("Not in the normal position", &status.off_normal),
        ("Dead", &status.dead),
        ("Paused", &status.paused),
        ("On a host that is out of reach", &status.out_of_reach),
    ];
    for (title, ids) in lists.into_iter().filter(|(_, ids)| !ids.is_empty()) {
        let shown: Vec<String> =
            ids.iter().take(MOST_LISTED).map(|id| id.escape_debug().to_string()).collect();
        let rest = if ids.len() > MOST_LISTED {
            format!(" and {} more", ids.len() - MOST_LISTED)
        } else {
            String::new()
        };
        lines.push(format!("{title}: {}{rest}", shown.join(", ")));
    }
    lines.extend(page.iter().map(|url| format!("Live page: {url}")));
    lines.join("\n")
}
