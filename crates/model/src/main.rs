use clap::Parser;
use larkspur_model::{Bound, Grids, Menu, aim, search, walk};
use std::process::ExitCode;

/// Model-checks the interlock on small grids, under arbitrary requests. Exits with 1 if a promise is broken.
#[derive(Parser)]
struct Args {
    #[command(subcommand)]
    method: Method,
    /// A built-in grid, "random", or a grid file of up to 32 switches [default: the built-in grids and "random"]
    #[arg(long, global = true)]
    grid: Vec<String>,
    /// The first seed. A seed picks a walk, and the grid's labels and timings
    #[arg(long, global = true, default_value_t = 0)]
    seed: u32,
    /// Kinds of event to leave out, such as blind,kill
    #[arg(long, global = true, value_delimiter = ',', value_parser = Menu::OPTIONAL)]
    without: Vec<String>,
    /// Stop at the first grid on which a promise is broken, and tell no runs
    #[arg(long, global = true)]
    brief: bool,
}

#[derive(clap::Subcommand)]
enum Method {
    /// Every run with at most this many choices, and deviations from the usual order
    Search {
        #[arg(long, default_value_t = 2)]
        choices: u8,
        #[arg(long, default_value_t = 0)]
        deviations: u8,
        /// How many delays and conditions may end before all is calm [default: any number]
        #[arg(long)]
        early_ends: Option<u8>,
        /// Start where the seed's walk has got to after this many moves
        #[arg(long, default_value_t = 0)]
        after: u16,
        /// How many searches on each grid
        #[arg(long, default_value_t = 1)]
        seeds: u32,
    },
    /// Long random runs, one for each seed
    Walk {
        /// How many on each grid
        #[arg(long, default_value_t = 1000)]
        seeds: u32,
    },
    /// Random runs in which a switch in held line misses a spell of voltage, whatever --without leaves out
    Aim {
        /// How many on each grid
        #[arg(long, default_value_t = 200)]
        seeds: u32,
    },
}

fn main() -> ExitCode {
    match run(Args::parse()) {
        Ok(true) => ExitCode::SUCCESS,
        Ok(false) => ExitCode::from(1),
        Err(error) => {
            eprintln!("error: {error}");
            ExitCode::from(2)
        }
    }
}

/// Returns whether every promise held.
fn run(args: Args) -> Result<bool, String> {
    let names: Vec<&str> = match &args.grid[..] {
        [] => Grids::built_in().chain([Grids::RANDOM]).collect(),
        given => given.iter().map(String::as_str).collect(),
    };
    let menu = &Menu { without: args.without };
    let all: Vec<_> =
        names.iter().map(|name| Grids::named(name, menu.has("reclose"))).collect::<Result<_, _>>()?;
    let range = |seeds: u32| u64::from(args.seed)..u64::from(args.seed) + u64::from(seeds);
    let mut is_clean = true;
    for grids in &all {
        let findings = match args.method {
            Method::Search { choices, deviations, early_ends, after, seeds } => {
                search(grids, menu, range(seeds), after.into(), Bound { choices, deviations, early_ends })
            }
            Method::Walk { seeds } => walk(grids, menu, range(seeds)),
            Method::Aim { seeds } => aim(grids, menu, range(seeds)),
        };
        println!("{}: {findings}", grids.name);
        is_clean &= findings.is_clean();
        if args.brief && !is_clean {
            break;
        }
        print!("{}", findings.stories(grids));
    }
    Ok(is_clean)
}
