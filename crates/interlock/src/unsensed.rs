//! A second fault behind a manual switch.
//!
//! Current that leaves a section clears only the parts that it crossed. A fault in any other part would have drawn a
//! current of its own through the same entry, and every sensor would read the same.

use crate::evidence::fault::newest;
use crate::members::Members;
use larkspur_grid::Joints;
use larkspur_switchgear::Flag;

/// Whether a section that the reports show as sound has a part which they say nothing of.
pub fn may_hide_fault(members: &Members, joints: &Joints) -> bool {
    if joints.is_empty() {
        return false;
    }
    let entries = [newest(members, |it| it.seen(Flag::Into)), newest(members, |it| it.missed_into)];
    entries.into_iter().flatten().any(|(entry, into)| {
        let is_exit = |&member: &usize| {
            let out = members[member].status.stake.record.and_then(|it| it.seen(Flag::OutOf));
            members.is_current(&members[member]) && out.is_some_and(|out| out.lasted_as_long_as(into))
        };
        !joints.are_all_crossed(entry, (0..members.len()).filter(is_exit))
    })
}
