//! The published figures. Each part returns Markdown, and writes it into the output folder too.

mod case;
mod damage;
mod goals;
mod limits;
mod misses;
mod plot;
mod pool;
mod program;
mod quick;
mod real;
mod remedies;
mod roofline;
mod scale;
mod storms;
mod summary;

pub use case::Case;
pub use limits::limits;
pub use quick::{Quick, inputs, quick};
pub use real::real;
pub use scale::scale;
pub use storms::storms;

use crate::{Error, Switchgear};
use larkspur_generate::{UtilitySpec, utility};
use larkspur_grid::Grid;
use std::path::PathBuf;

#[derive(Clone, Debug)]
pub struct Bench {
    /// The first storm's. Each further storm takes the next seed, for its grid too.
    pub seed: u64,
    pub controllers: usize,
    /// The rows of `storms` and `quick`.
    pub cases: Vec<Case>,
    /// For all but `real` and `scale`, which have ideal switchgear.
    pub switchgear: Switchgear,
    /// Also run the textbook protocol, and its one-pass form.
    pub rival: bool,
    /// Also run the ideal controllers.
    pub roofline: bool,
    pub out: PathBuf,
}

pub struct Findings {
    pub markdown: String,
    /// By the field program's protocol, not the rival's.
    pub broke_a_promise: bool,
}

impl Bench {
    fn seed_of(&self, storm: usize) -> u64 {
        self.seed.wrapping_add(storm as u64)
    }

    fn grid(&self, storm: usize) -> Result<Grid, Error> {
        Ok(utility(&UtilitySpec::new(self.controllers, self.seed_of(storm)))?)
    }

    fn publish(&self, name: &str, markdown: String, broke_a_promise: bool) -> Result<Findings, Error> {
        crate::write(&self.out.join(format!("{name}.md")), &markdown)?;
        Ok(Findings { markdown, broke_a_promise })
    }
}
