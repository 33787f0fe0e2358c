//! Runs a cluster, or starts a copy of this program that does.

use crate::commands::run::{Machines, resolve};
use larkspur_grid::Grid;
use larkspur_operator::Roster;
use larkspur_rig::cluster::{Answer, Desk, Request, ask};
use larkspur_rig::{Handle, Lab, Progress, Stop};
use larkspur_scenario::Scenario;
use larkspur_web::LivePage;
use miette::{IntoDiagnostic, bail, miette};
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, ExitCode, Stdio};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

const LOOK_EVERY: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub struct Args {
    /// The grid file
    grid: PathBuf,
    /// The folder that the other cluster commands, `ask` and `gateway` are then given
    dir: PathBuf,
    /// Take the network's conditions, the seed and any events from this scenario file
    #[arg(long, value_name = "FILE")]
    scenario: Option<PathBuf>,
    /// Where to serve the live page
    #[arg(long, value_name = "NAME:PORT", default_value = "127.0.0.1:0", value_parser = resolve)]
    web: SocketAddr,
    /// Serve no page
    #[arg(long, conflicts_with = "web")]
    no_web: bool,
    /// Stay in the foreground until Ctrl-C
    #[arg(long)]
    foreground: bool,
    #[command(flatten)]
    machines: Machines,
}

pub fn run(args: Args, announce: impl Fn(&Answer) -> miette::Result<()> + Sync) -> miette::Result<ExitCode> {
    if args.foreground { serve(&args, announce) } else { detach(&args, announce) }
}

/// What the cluster says of itself, once it is ready.
fn greeting(args: &Args) -> Option<Answer> {
    let answer = ask(&args.dir, &Request::Status).ok()?;
    (answer.status.t_ms.is_some() && (args.no_web || answer.page.is_some())).then_some(answer)
}

fn detach(args: &Args, announce: impl Fn(&Answer) -> miette::Result<()>) -> miette::Result<ExitCode> {
    if ask(&args.dir, &Request::Status).is_ok() {
        bail!("a cluster is already running in {}; `larkspur cluster down` stops it", args.dir.display());
    }
    let stop = Stop::on_signals()?;
    let mut copy = Command::new(std::env::current_exe().into_diagnostic()?);
    copy.args(["cluster", "up", "--foreground"]);
    copy.args(std::env::args_os().skip_while(|word| word != "up").skip(1));
    // A process group alone would be orphaned when this program exits, and the kernel would hang up on its paused members.
    // SAFETY: it is one bare system call.
    unsafe { copy.pre_exec(|| Ok(rustix::process::setsid().map(drop)?)) };
    let mut copy =
        copy.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::piped()).spawn().into_diagnostic()?;
    while copy.try_wait().into_diagnostic()?.is_none() {
        if stop.is_raised() {
            copy.kill().and_then(|()| copy.wait()).into_diagnostic()?;
            bail!("interrupted; every controller has been stopped");
        }
        if let Some(answer) = greeting(args) {
            return announce(&answer).map(|()| ExitCode::SUCCESS);
        }
        std::thread::sleep(LOOK_EVERY);
    }
    let complaint = copy.wait_with_output().into_diagnostic()?.stderr;
    larkspur_files::notice!("{}", String::from_utf8_lossy(&complaint).trim_end());
    Ok(ExitCode::from(2))
}

fn serve(args: &Args, announce: impl Fn(&Answer) -> miette::Result<()> + Sync) -> miette::Result<ExitCode> {
    let grid = Arc::new(Grid::load(&args.grid).into_diagnostic()?);
    let scenario =
        args.scenario.as_ref().map(|path| Scenario::read(path, &grid)).transpose().into_diagnostic()?;
    let scenario = Scenario { duration_ms: f64::INFINITY, ..scenario.unwrap_or(Scenario::quiet(0.0)) };
    let settings = args.machines.settings()?;
    let lab = Lab::open(&grid, &scenario, &args.dir, &settings)?;
    let (desk, page, stop) = (Desk::open(&args.dir)?, OnceLock::new(), &settings.stop);
    // The first record comes at time 0, when the controllers can be asked.
    let follow = |record: &_| match page.get_or_init(|| serve_page(args, &grid, lab.handle(), &desk)) {
        Ok(page) => page.iter().for_each(|page| page.observe(record)),
        Err(_) => stop.raise(),
    };
    let behind = |age| {
        if let Some(Ok(Some(page))) = page.get() {
            page.caught_up(age);
        }
    };
    std::thread::scope(|scope| {
        scope.spawn(|| desk.serve(&grid, &lab.handle(), stop));
        scope.spawn(|| {
            while !stop.is_raised() && greeting(args).map(|answer| announce(&answer)).is_none() {
                std::thread::sleep(LOOK_EVERY);
            }
        });
        let outcome = lab.run_live(&|_: Progress| {}, follow, &behind);
        stop.raise();
        // Until time 0, whoever started it is still there to be told.
        if let (Err(failure), Some(_)) = (&outcome, page.get()) {
            desk.failure.get_or_init(|| failure.to_string());
        }
        outcome
    })?;
    page.into_inner().transpose().map(|_| ExitCode::SUCCESS)
}

fn serve_page(args: &Args, grid: &Arc<Grid>, lab: Handle, desk: &Desk) -> miette::Result<Option<LivePage>> {
    if args.no_web {
        return Ok(None);
    }
    let strike =
        Box::new(move |event, asked| lab.strike_dated(event, Some(asked)).map_err(|error| error.to_string()));
    let roster = Roster::read(&args.dir).into_diagnostic()?;
    let page = LivePage::start(args.web, grid.clone(), roster, strike).map_err(|error| miette!("{error}"))?;
    desk.page.get_or_init(|| page.url().to_owned());
    Ok(Some(page))
}
