//! The verbs of a driver, whatever protocol its relay speaks.

use crate::output::print_line;
use larkspur_driver::{Connect, Driver, Settings, check, commission, end_move, trust_log};
use larkspur_node::Launch;
use miette::IntoDiagnostic;
use std::marker::PhantomData;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

/// One protocol's options, which say how to reach the relay and which relay it must be.
pub trait LinkArgs: clap::Args {
    /// Where the latches are kept by default.
    const STATE: &'static str;

    /// The driver sends no control over a `read_only` link, and the link must write nothing of its own.
    fn link(self, map: PathBuf, state: &Path, read_only: bool) -> miette::Result<impl Connect>;
}

#[derive(clap::Args)]
pub struct Args<L: LinkArgs> {
    #[command(subcommand)]
    action: Action<L>,
}

#[derive(clap::Subcommand)]
enum Action<L: LinkArgs> {
    /// Decode every point, and test the relay and its wiring against the grid. It writes nothing to the relay
    Check {
        #[command(flatten)]
        place: Place<L>,
        #[command(flatten)]
        wiring: Wiring<L>,
        /// How long to watch the relay. Each event that comes meanwhile is tested against its points
        #[arg(long, value_name = "S", default_value_t = 2, value_parser = clap::value_parser!(u64).range(2..=86_400))]
        watch_s: u64,
        /// Print the report as JSON
        #[arg(long)]
        json: bool,
    },
    /// Make a new switch's latches: no hold, no tag, and automation as it finds it on its feeder
    Commission(Place<L>),
    /// With the driver stopped and the mechanism made safe, forget a move that it never finished, and hold the switch
    EndMove(Place<L>),
    /// With the driver stopped and the cause mended, take up a log that the relay's points have contradicted
    TrustLog(Place<L>),
    /// Work the relay for the controller. It has been tried only on simulated relays
    Run {
        #[command(flatten)]
        place: Place<L>,
        #[command(flatten)]
        wiring: Wiring<L>,
        // It shows what the fleet would do, at no risk of a move. It is off because nothing is then healed, and no tag
        // blocks reclosing. Turn it on for a pilot's first stage. See journal/a-log-on-trial.md.
        /// Write nothing to the relay. The controllers locate faults and advise, and refuse to move the switch
        #[arg(long)]
        read_only: bool,
        /// Let a new switch start though its power flows towards its normal supply, as on a feeder that exports
        #[arg(long)]
        power_flows_back: bool,
        /// The switchgear port
        #[arg(long, value_name = "PAGE", default_value_os_t = Launch::new(PathBuf::new()).switchgear)]
        switchgear: PathBuf,
    },
}

#[derive(clap::Args)]
struct Place<L: LinkArgs> {
    /// The controller's folder, written by `larkspur provision`
    folder: PathBuf,
    /// Where the latches are kept. It must outlast a loss of supply
    #[arg(long, value_name = "DIR", default_value = L::STATE)]
    state: PathBuf,
    #[arg(skip)]
    protocol: PhantomData<L>,
}

#[derive(clap::Args)]
struct Wiring<L: LinkArgs> {
    /// The point map for this model of relay
    #[arg(long, value_name = "FILE")]
    map: PathBuf,
    #[command(flatten)]
    link: L,
    /// The section or source at the relay's source terminal
    #[arg(long, value_name = "ID")]
    source_side: String,
}

pub fn run<L: LinkArgs>(args: Args<L>) -> miette::Result<ExitCode> {
    match args.action {
        Action::Check {
            place: Place { folder, state, .. },
            wiring: Wiring { map, link, source_side },
            watch_s,
            json,
        } => {
            let link = link.link(map, &state, true)?;
            let report =
                check(&folder, &source_side, Duration::from_secs(watch_s), link).into_diagnostic()?;
            let text = if json {
                serde_json::to_string_pretty(&report).into_diagnostic()?
            } else {
                report.to_string()
            };
            print_line(format_args!("{text}"))?;
            return Ok(ExitCode::from(u8::from(report.has_failure())));
        }
        Action::Commission(Place { folder, state, .. }) => {
            commission(&folder, &state).into_diagnostic()?;
            print_line(format_args!("Made the latches in {}", state.display()))?;
        }
        Action::EndMove(Place { folder, state, .. }) => match end_move(&folder, &state).into_diagnostic()? {
            true => print_line(format_args!("The move is forgotten, and the switch is held"))?,
            false => print_line(format_args!("No move was under way"))?,
        },
        Action::TrustLog(Place { folder, state, .. }) => {
            match trust_log(&folder, &state).into_diagnostic()? {
                true => print_line(format_args!("The driver will follow the log again"))?,
                false => print_line(format_args!("The log had not been set aside"))?,
            }
        }
        Action::Run {
            place: Place { folder, state, .. },
            wiring: Wiring { map, link, source_side },
            read_only,
            power_flows_back,
            switchgear: page,
        } => {
            let link = link.link(map, &state, read_only)?;
            let settings =
                Settings { folder, state: state.clone(), source_side, power_flows_back, read_only, page };
            let Err(error) = Driver::new(settings, link).and_then(Driver::run);
            return Err(error).into_diagnostic();
        }
    }
    Ok(ExitCode::SUCCESS)
}
