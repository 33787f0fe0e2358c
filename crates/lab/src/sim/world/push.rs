//! A new slice, from when it is on a controller's disk.

use super::World;
use crate::sim::folder::Folder;
use larkspur_grid::Slice;
use larkspur_mesh::{Offer, Protocol, Time};
use larkspur_scenario::Disk;
use std::collections::BTreeMap;
use std::sync::Arc;

impl<P: Protocol> World<'_, P> {
    /// Any start from now on finds the slice, and a running controller is offered it at each poll.
    pub(super) fn push(&mut self, slice: Arc<Slice>, tagged_at: BTreeMap<String, u64>) {
        let folder = Arc::new(Folder::pushed(self.fleet.grid, slice, tagged_at));
        let (switch, machine) = (folder.switch, &mut self.machines[folder.switch]);
        if folder.slice.revision <= machine.folder.slice.revision {
            return;
        }
        if let Some(process) = &mut machine.process {
            process.offer = Some(Box::new(Offer {
                slice: folder.slice.clone(),
                secrets: folder.secrets(),
                since: Time(self.now.0 + process.skew_us),
                needs_new_life: folder.tagged_at != process.folder.tagged_at,
            }));
        }
        machine.folder = folder;
        // What a start has latched so far was for the old slice.
        if machine.starting.is_some() { self.start(switch, Disk::Kept) } else { self.stir(switch, None) }
    }
}
