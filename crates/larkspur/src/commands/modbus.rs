use crate::output::print_line;
use larkspur_driver::{Driver, Settings, commission, end_move};
use larkspur_modbus::Link;
use larkspur_node::Launch;
use miette::IntoDiagnostic;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make a new switch's latches: no hold, no tag, and automation as it finds it on its feeder
    Commission(Place),
    /// With the driver stopped and the mechanism made safe, forget a move that it never finished, and hold the switch
    EndMove(Place),
    /// Work the relay for the controller. It has been tried only on simulated relays
    Run {
        #[command(flatten)]
        place: Place,
        /// The point map for this model of relay
        #[arg(long, value_name = "FILE")]
        map: PathBuf,
        #[arg(long, value_name = "IP:PORT")]
        relay: SocketAddr,
        /// The relay's Modbus unit identifier. Some relays answer only to 255
        #[arg(long, default_value_t = 1, value_name = "N", value_parser = unit)]
        unit: u8,
        /// What this switch's relay has at the map's `serial` point
        #[arg(long, value_name = "N")]
        serial: Option<u32>,
        /// The section or source at the relay's source terminal
        #[arg(long, value_name = "ID")]
        source_side: String,
        /// Let a new switch start though its power flows towards its normal supply, as on a feeder that exports
        #[arg(long)]
        power_flows_back: bool,
        /// The switchgear port
        #[arg(long, value_name = "PAGE", default_value_os_t = Launch::new(PathBuf::new()).switchgear)]
        switchgear: PathBuf,
    },
}

#[derive(clap::Args)]
struct Place {
    /// The controller's folder, written by `larkspur provision`
    folder: PathBuf,
    /// Where the latches are kept. It must outlast a loss of supply
    #[arg(long, value_name = "DIR", default_value = "/var/lib/larkspur-modbus")]
    state: PathBuf,
}

fn unit(text: &str) -> Result<u8, String> {
    match text.parse() {
        Ok(0) => Err("unit 0 is the broadcast, which would work every relay behind a gateway".into()),
        parsed => parsed.map_err(|_| "a unit is a number from 1 to 255".into()),
    }
}

pub fn run(args: Args) -> miette::Result<ExitCode> {
    match args.action {
        Action::Commission(Place { folder, state }) => {
            commission(&folder, &state).into_diagnostic()?;
            print_line(format_args!("Made the latches in {}", state.display()))?;
            Ok(ExitCode::SUCCESS)
        }
        Action::EndMove(Place { folder, state }) => {
            match end_move(&folder, &state).into_diagnostic()? {
                true => print_line(format_args!("The move is forgotten, and the switch is held"))?,
                false => print_line(format_args!("No move was under way"))?,
            }
            Ok(ExitCode::SUCCESS)
        }
        Action::Run {
            place: Place { folder, state },
            map,
            relay,
            unit,
            serial,
            source_side,
            power_flows_back,
            switchgear: page,
        } => {
            let settings = Settings { folder, state, source_side, power_flows_back, page };
            let Err(error) = Driver::new(settings, Link::new(relay, unit, serial, map)).and_then(Driver::run);
            Err(error).into_diagnostic()
        }
    }
}
