use crate::output::{print, print_line, text_or_json};
use larkspur_admin::Fleet;
use larkspur_admin::keys::{Goal, Keys, ROTATION_IS_DUE};
use larkspur_admin::push::Pushed;
use larkspur_grid::Label;
use larkspur_operator::Role;
use miette::IntoDiagnostic;
use serde::Serialize;
use std::fmt;
use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Args)]
#[command(after_help = "Exit status: 0 done, 1 some controller is behind, 2 bad input.")]
pub struct Args {
    /// A provisioned fleet's directory
    dir: PathBuf,
    #[command(subcommand)]
    verb: Verb,
    /// Print the outcome as JSON
    #[arg(long, global = true)]
    json: bool,
}

#[derive(clap::Subcommand)]
enum Verb {
    /// Make a key, and print its folder, which `ask`, `console` and `gateway` take as DIR
    Issue {
        name: Label,
        /// `viewer` may only ask questions, and `operator` may give orders too
        #[arg(long)]
        role: Role,
    },
    /// Every key that has been issued
    List,
    /// Have every controller shut an operator's key out
    Revoke { name: Label },
    /// Shut out the computer that is at this switch now, and write a folder for its replacement
    RevokeController { switch: String },
    /// Put new secrets into use everywhere. The old ones still count until --finish
    Rotate {
        /// End the old secrets, once everyone has the new copy of their key
        #[arg(long)]
        finish: bool,
    },
    /// Bring the revocations and the secrets to controllers that were behind
    Push,
}

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    pushed: Pushed,
    /// What holds once nobody is behind.
    #[serde(skip)]
    done: &'static str,
    /// The verb that carries on until then.
    #[serde(skip)]
    again: &'static str,
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Pushed { in_force, behind, .. } = &self.pushed;
        if behind.is_empty() {
            return writeln!(f, "All {in_force} controllers have the change. {}", self.done);
        }
        writeln!(
            f,
            "{in_force} controllers have the change. These are BEHIND, and may still honour the old secrets:"
        )?;
        behind.iter().try_for_each(|behind| behind.fmt(f))?;
        writeln!(f, "To carry on, run `larkspur keys DIR {}`.", self.again)
    }
}

pub fn run(Args { dir, verb, json }: Args) -> miette::Result<ExitCode> {
    let fleet = Fleet::lock(&dir).into_diagnostic()?;
    let keys = Keys::open(&fleet).into_diagnostic()?;
    if keys.is_rotation_due() && !matches!(verb, Verb::Rotate { .. }) {
        eprintln!("{ROTATION_IS_DUE}");
    }
    let (pushed, done, again) = match verb {
        Verb::Issue { name, role } => {
            let folder = keys.issue(name, role).into_diagnostic()?.display().to_string();
            print_line(if json { serde_json::json!({"folder": folder}).to_string() } else { folder })?;
            return Ok(ExitCode::SUCCESS);
        }
        Verb::List => return print(text_or_json(&keys.ledger, json)).map(|_| ExitCode::SUCCESS),
        Verb::Revoke { name } => (keys.revoke(name), "The key is revoked.", "push"),
        Verb::RevokeController { switch } => (
            keys.revoke_controller(&switch),
            "That computer is shut out. Install its replacement from its folder, hand out each key again, and restart each gateway.",
            "push",
        ),
        Verb::Rotate { finish: false } => (
            keys.rotate(Goal::UseNew),
            "Hand out each key's folder again, restart each gateway, and then rotate with --finish.",
            "rotate",
        ),
        Verb::Rotate { finish: true } => (
            keys.rotate(Goal::ForgetOld),
            "Only the newest secrets count. Back up the fleet's directory.",
            "rotate --finish",
        ),
        Verb::Push => (keys.push(), "Nobody is behind.", "push"),
    };
    let report = Report { pushed: pushed.into_diagnostic()?, done, again };
    print(text_or_json(&report, json))?;
    Ok(if report.pushed.behind.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
