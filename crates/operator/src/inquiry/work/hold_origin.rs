//! Who set a hold. The switchgear keeps no holder, but the events log has every `open`, and those of an `isolate` name one.

use crate::{Ending, Happening, What};
use larkspur_mesh::Order;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum HoldOrigin {
    /// An `isolate` set it, and nothing else has ordered the switch open since.
    Isolate,
    /// The log shows no `isolate`, or can't be read.
    #[default]
    Other,
    /// An `isolate` relies on it, and so may somebody else.
    Both,
}

impl HoldOrigin {
    /// Of the hold that stands at the end of this log. A crew that pulls the handle of a held switch changes nothing.
    pub(super) fn of(log: &[Happening]) -> HoldOrigin {
        let last_end = log.windows(2).rposition(|pair| pair[0].standing.held && !pair[1].standing.held);
        let since = &log[last_end.map_or(0, |place| place + 1)..];
        let was_refused =
            |id| since.iter().any(|it| matches!(it.what, What::Ended(of, Ending::Refused(_)) if of == id));
        let (mut by_isolate, mut by_other) = (false, false);
        for line in since {
            match line.what {
                What::Ordered { id, order: Order::Open, writing, .. } if !was_refused(id) => {
                    by_other |= writing.name.is_none() || (line.standing.held && !by_isolate);
                    by_isolate |= writing.name.is_some();
                }
                What::Lost(_) => by_other = true,
                _ => {}
            }
        }
        match (by_isolate, by_other) {
            (true, false) => HoldOrigin::Isolate,
            (true, true) => HoldOrigin::Both,
            (false, _) => HoldOrigin::Other,
        }
    }
}
