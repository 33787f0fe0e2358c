//! A seed picks a small grid, the network's rates and a spell of trouble. Then the trouble ends, wholly or in part,
//! and the deadlines bind again.

mod aim;
mod script;

use crate::findings::EXAMPLES;
use crate::{Findings, Trial};
use larkspur_generate::small_grid;
use larkspur_grid::Grid;
use larkspur_lab::Engine;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use std::ops::Range;
use std::sync::Arc;

/// What a seed may pick from. Each profile adds to the one before, so that bugs can be taken simplest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Profile {
    /// Faults and repairs, on a network that the deadlines allow for.
    Faults,
    /// Kills with every kind of disk, and pauses.
    Reboots,
    /// Jams, lost sources, cut and slow links, slow and full disks.
    Failures,
    /// Every request, and the crews' handles.
    Operators,
    /// Loss up to 30%, bursts, long delays and slow radios.
    All,
    /// The same, with opens, handles and mass kills in every seed, and holds often left standing.
    Holds,
}

impl Profile {
    pub const NAMES: [(&str, Profile); 6] = [
        ("faults", Profile::Faults),
        ("reboots", Profile::Reboots),
        ("failures", Profile::Failures),
        ("operators", Profile::Operators),
        ("all", Profile::All),
        ("holds", Profile::Holds),
    ];
}

pub struct Swarm {
    pub engine: Engine,
    pub profile: Profile,
    /// Strike this grid, in place of a small one for each seed.
    pub grid: Option<Arc<Grid>>,
}

impl Swarm {
    /// Every kind of trouble, on small grids.
    pub fn new(engine: Engine) -> Swarm {
        Swarm { engine, profile: Profile::All, grid: None }
    }

    /// The trial of one seed. Some of its events are aimed by rehearsing it, so it depends on the protocol too.
    pub fn draw(&self, seed: u64) -> Trial {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let grid = self.grid.clone().unwrap_or_else(|| Arc::new(small_grid(seed)));
        let mut script = script::Script::new(&grid, self.profile, &mut rng);
        let mut scenario = script.trouble(seed);
        aim::add_aimed_events(self.engine, &grid, &mut scenario, &mut script);
        script.heal(&mut scenario);
        Trial { grid, scenario }
    }

    /// Runs on every thread of the current rayon pool, and calls `progress` after each seed.
    pub fn run(&self, seeds: Range<u64>, progress: impl Fn() + Sync) -> Findings {
        self.run_keeping(EXAMPLES, seeds, progress)
    }

    /// The same, with up to `keep` examples of each kind of failure.
    pub fn run_keeping(&self, keep: usize, seeds: Range<u64>, progress: impl Fn() + Sync) -> Findings {
        let try_seed = |seed| {
            let trial = self.draw(seed);
            let outcome = trial.run(self.engine);
            progress();
            Findings::of(format!("seed-{seed}"), trial, outcome)
        };
        Findings::gather(seeds.par_bridge().map(try_seed), keep)
    }
}
