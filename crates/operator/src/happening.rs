//! One line of a controller's events log, which has all that is worth recording but the switch's moves.

use crate::{Operation, OperatorName};
use arrayvec::ArrayString;
use larkspur_grid::{Key, Reason, Writing};
use larkspur_mesh::{Order, OrderId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::time::Duration;

/// A controller reads its sensors every second. If it goes longer than this without, it logs [`What::Unwatched`].
pub const LONGEST_UNLOGGED_LAPSE: Duration = Duration::from_secs(2);
/// As much as a record has room for.
const ADVICE_BYTES: usize = 400;

/// These types are stored, so new variants go at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Happening {
    /// Microseconds since 1970, on the controller's clock.
    pub at_us: u64,
    /// Just afterwards. Each difference from the line before is an event too.
    pub standing: Standing,
    pub what: What,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    pub held: bool,
    pub handle_down: bool,
    pub local: bool,
    pub automation_off: bool,
    pub advise_only: bool,
    pub sensor_failed: bool,
    pub battery_low: bool,
    pub relay_tag: bool,
    /// A breaker's last sound reading of its source had no voltage.
    pub source_off: bool,
    /// A breaker has no sound reading of its source.
    pub source_unseen: bool,
    /// The section on each side, if a tag is in force there.
    pub tagged: [Option<Key>; 2],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "a record is copied into a slot of fixed size")]
pub enum What {
    /// The standing has just changed.
    Changed,
    /// It changed at some time before, while the controller was not watching. So did the switch, if an operation has
    /// this very stamp.
    Found,
    Located(Key),
    Cleared(Key),
    Advised(ArrayString<ADVICE_BYTES>),
    Ordered {
        id: OrderId,
        order: Order,
        section: Option<Key>,
        by: OperatorName,
        writing: Writing,
    },
    Ended(OrderId, Ending),
    /// This many are missing here, since the disk did not keep up.
    Lost(u32),
    /// Things may have come and gone unseen since this stamp.
    Unwatched {
        since_us: u64,
    },
    /// The switch has had a controller before, and this one found none of its moves on the disk.
    LogLost,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending {
    Done,
    Refused(Reason),
    Unknown,
}

impl What {
    pub fn advised(advice: &str) -> Option<What> {
        let kept = advice.floor_char_boundary(ADVICE_BYTES - '…'.len_utf8());
        let cut = format!("{}{}", &advice[..kept], if kept < advice.len() { "…" } else { "" });
        ArrayString::from(&cut).ok().map(What::Advised)
    }
}

/// A controller's two logs from some time on, oldest first. Each begins with its last line before then, if it has one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Annals {
    pub operations: Vec<Operation>,
    pub happenings: Vec<Happening>,
    /// Why lines may be missing.
    pub troubles: Vec<String>,
}

impl Annals {
    /// The stamps of all that happened at some earlier time, while the controller was not watching.
    pub fn found_at_us(&self) -> BTreeSet<u64> {
        self.happenings.iter().filter(|it| it.what == What::Found).map(|it| it.at_us).collect()
    }
}
