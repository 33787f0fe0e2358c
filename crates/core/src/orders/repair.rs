//! A crew's word that a section is repaired. It waits behind no other order.

use crate::liveness::Peers;
use larkspur_grid::Reason;
use larkspur_interlock::Section;
use larkspur_mesh::{Asked, Refusal, SideReading};

/// The word counts only for an outage that was under way when it was first given. Returns whether there is one.
/// `sensed` is newer than `section` and `peers`.
pub fn judge_repair(
    asked: Asked,
    sensed: SideReading,
    section: &Section,
    peers: &Peers,
) -> Result<bool, Refusal> {
    if sensed.live {
        return Ok(false);
    }
    if section.changes() != sensed.changes || asked.earliest < peers.changed_at {
        let detail = "The section may have gone dark after this report was first given, so the report was not used. \
                      Look at the section before you report again.";
        return Err(Refusal { reason: Reason::Unsafe, detail: detail.to_owned() });
    }
    Ok(true)
}
