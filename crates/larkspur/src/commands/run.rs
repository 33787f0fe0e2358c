use super::sim::trial::{Trial, conclude};
use indicatif::{ProgressBar, ProgressStyle};
use larkspur_rig::{AccessKey, Hosts, Lab, Progress, Settings, Stop, Summary};
use miette::{IntoDiagnostic, miette};
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::PathBuf;
use std::process::ExitCode;

const SUMMARY_FILE: &str = "harness.json";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    trial: Trial,
    #[command(flatten)]
    machines: Machines,
}

#[derive(clap::Args)]
pub struct Machines {
    /// Spread the controllers over these machines, each running `larkspur host`
    #[arg(long, value_name = "NAME:PORT,...", value_delimiter = ',', value_parser = resolve, requires = "key")]
    hosts: Vec<SocketAddr>,
    /// The hosts' key file
    #[arg(long, value_name = "FILE", requires = "hosts")]
    key: Option<PathBuf>,
}

impl Machines {
    pub fn settings(&self) -> miette::Result<Settings> {
        let hosts = self.key.as_ref().map(|path| Hosts::new(self.hosts.clone(), AccessKey::read(path)?));
        Ok(Settings { hosts: hosts.transpose()?, stop: Stop::on_signals()? })
    }
}

pub fn run(args: Args) -> miette::Result<ExitCode> {
    let (grid, scenario) = args.trial.load()?;
    let settings = args.machines.settings()?;
    let lab = Lab::open(&grid, &scenario, &args.trial.out, &settings)?;
    let summary = play(&lab)?;
    let path = args.trial.out.join(SUMMARY_FILE);
    std::fs::write(&path, serde_json::to_string_pretty(&summary).into_diagnostic()? + "\n")
        .map_err(|cause| miette!("cannot write {}: {cause}", path.display()))?;
    larkspur_files::notice!("{summary}");
    conclude(&grid, &scenario, &args.trial.out)
}

/// Runs it on real processes, with a progress bar if there is a terminal.
pub fn play(lab: &Lab) -> miette::Result<Summary> {
    let style = ProgressStyle::with_template("{bar:40} {msg}").expect("the template is valid");
    let bar = ProgressBar::new(1).with_style(style);
    let outcome = lab.run(&|progress| show(&bar, progress), |_| {});
    bar.finish_and_clear();
    Ok(outcome?)
}

fn show(bar: &ProgressBar, progress: Progress) {
    let (done, total, message) = match progress {
        Progress::Starting { ready, total } => {
            (ready as u64, total as u64, format!("{ready} of {total} controllers ready"))
        }
        Progress::Running { t_ms, duration_ms } => {
            (t_ms as u64, duration_ms as u64, format!("{:.1} s of {:.1} s", t_ms / 1e3, duration_ms / 1e3))
        }
        Progress::Stopping => (1, 1, "stopping the controllers".into()),
    };
    bar.set_length(total);
    bar.set_position(done);
    bar.set_message(message);
}

pub fn resolve(name: &str) -> std::io::Result<SocketAddr> {
    let addresses = name.to_socket_addrs()?.min_by_key(SocketAddr::is_ipv6);
    addresses.ok_or_else(|| std::io::Error::other("the name has no address"))
}
