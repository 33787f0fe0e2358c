pub mod trial;

use larkspur_lab::{Fleet, Recorder};
use larkspur_rig::{TRACE_FILE, check_results, claim};
use larkspur_study::Contender;
use miette::{IntoDiagnostic, WrapErr, miette};
use std::fs::File;
use std::process::ExitCode;
use trial::{Trial, conclude};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    trial: Trial,
    /// The protocol that the controllers run
    #[arg(long, value_enum, default_value_t)]
    protocol: Contender,
    /// Print each change in this controller's reading and signals; repeat it for more, or give '*' for all
    #[arg(long, value_name = "SWITCH")]
    watch: Vec<String>,
}

pub fn run(args: Args) -> miette::Result<ExitCode> {
    let (grid, scenario) = args.trial.load()?;
    let mut watched = Vec::new();
    for id in &args.watch {
        match grid.switch_index(id) {
            Some(switch) => watched.push(switch),
            None if id == "*" => watched.extend(0..grid.switches().len()),
            None => return Err(miette!("--watch: {} has no switch {id:?}", args.trial.grid.display())),
        }
    }
    let _locked = claim(&args.trial.out)?;
    check_results(&args.trial.out)?;
    let path = args.trial.out.join(TRACE_FILE);
    let cannot_write = || format!("cannot write {}", path.display());
    let file = File::create(&path).into_diagnostic().wrap_err_with(cannot_write)?;
    let mut recorder = Recorder::new(&grid, file, watched, std::io::stdout().lock());
    let outcome = (args.protocol.engine().run)(&Fleet::new(&grid), &scenario, &mut recorder);
    recorder.finish().into_diagnostic().wrap_err_with(cannot_write)?;
    outcome.into_diagnostic()?;
    conclude(&grid, &scenario, &args.trial.out)
}
