//! What a grid may leave to a guess in the lab, and not in the field. See journal/safe-defaults.md.

use super::folder_of;
use larkspur_files::folder::read_slice;
use larkspur_grid::{Edge, Grid, InputError, Kind, json};
use larkspur_operator::GRID_FILE;
use serde::Deserialize;
use std::path::Path;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Guess {
    AssumedRatings,
    UnstatedFlagMs,
    UnstatedRecloseMs,
}

impl Guess {
    pub const ALL: [Guess; 3] = [Guess::AssumedRatings, Guess::UnstatedFlagMs, Guess::UnstatedRecloseMs];

    pub fn name(self) -> &'static str {
        match self {
            Guess::AssumedRatings => "assumed-ratings",
            Guess::UnstatedFlagMs => "unstated-flag-ms",
            Guess::UnstatedRecloseMs => "unstated-reclose-ms",
        }
    }

    fn refusal(self, ids: &[&str]) -> String {
        let named = super::named(ids);
        let trouble = match self {
            Guess::AssumedRatings => format!(
                "The import guessed the rating of {named}. If it is too high, a close can overload the line. Put in the \
                 true one and delete its `rating_assumed` or `capacity_assumed`"
            ),
            Guess::UnstatedFlagMs => format!(
                "No `flag_ms` is given for {named}. If a fault indicator is slower than that says, a tie can close onto \
                 a fault. State it for each switch, even as 0"
            ),
            Guess::UnstatedRecloseMs => format!(
                "No `reclose_ms` is given for {named}. The driver would block reclosing there, so every passing fault \
                 would become an outage. State the dead times of each breaker and recloser, or [] if it does not reclose"
            ),
        };
        format!("{trouble}, or give --accept {}.", self.name())
    }
}

/// A [`Grid`] can't tell a `flag_ms` of 0 or an empty `reclose_ms` from none, so `path` is the file that it was read from.
pub fn refuse_guesses(grid: &Grid, path: &Path, fleet: &Path, accepted: &[Guess]) -> Result<(), InputError> {
    #[derive(Deserialize)]
    struct Stated {
        switches: Vec<StatedSwitch>,
    }
    #[derive(Deserialize)]
    struct StatedSwitch {
        id: String,
        kind: Kind,
        flag_ms: Option<f64>,
        reclose_ms: Option<Vec<f64>>,
        /// No controller reads its fault indicator.
        #[serde(default)]
        manual: bool,
    }
    let Stated { switches } = json::read(path, json::MAX_GRID_MIB)?;
    // A fleet's own copy of its grid leaves out each 0 and [], which was stated or accepted when that switch was provisioned.
    let is_own_copy = path.ends_with(GRID_FILE);
    let was_settled = |id: &str, is_same: fn(&Edge) -> bool| {
        is_own_copy && read_slice(&folder_of(fleet, id)).is_ok_and(|slice| is_same(slice.edge()))
    };
    let controlled = || switches.iter().filter(|it| !it.manual);
    let refusal = |guess: Guess| {
        let ids: Vec<&str> = match guess {
            Guess::AssumedRatings => grid.assumed_ratings().collect(),
            Guess::UnstatedFlagMs => {
                let unstated = controlled().filter(|it| it.flag_ms.is_none()).map(|it| it.id.as_str());
                unstated.filter(|id| !was_settled(id, |edge| edge.flag_ms == 0.0)).collect()
            }
            Guess::UnstatedRecloseMs => {
                let unstated = controlled().filter(|it| it.kind.trips() && it.reclose_ms.is_none());
                let unstated = unstated.map(|it| it.id.as_str());
                unstated.filter(|id| !was_settled(id, |edge| edge.reclose_ms.is_empty())).collect()
            }
        };
        (!ids.is_empty() && !accepted.contains(&guess)).then(|| guess.refusal(&ids))
    };
    let refusals: Vec<String> = Guess::ALL.into_iter().filter_map(refusal).collect();
    if refusals.is_empty() { Ok(()) } else { Err(InputError::new("", refusals.join("\n")).in_file(path)) }
}
