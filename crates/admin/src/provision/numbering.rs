//! Each provisioning that changes anything is a new revision, and a folder bears the number of the last that changed it.

use super::{Writer, folder_of};
use crate::Error;
use crate::keys::old_computer;
use larkspur_files::codec::{digest, encode_onto};
use larkspur_files::folder::{Folder, read_slice};
use larkspur_grid::{Slice, number_slices};
use rayon::prelude::*;
use std::collections::HashMap;
use std::sync::{Arc, Mutex};

impl Writer<'_> {
    /// In the order of the grid's switches. `newest` is the highest number that the fleet has a note of.
    pub(super) fn numbered_folders(&self, newest: u64, chosen: Option<u64>) -> Result<Vec<Folder>, Error> {
        let earlier = self.earlier_slices();
        let newest = earlier.iter().map(|slice| slice.revision).fold(newest, u64::max);
        let revision = chosen.unwrap_or(newest.saturating_add(1));
        if revision <= newest {
            return Err(Error::Invalid(format!(
                "the revision must be above {newest}, which this fleet has reached"
            )));
        }
        let mut slices = self.grid.slices();
        // One that comes back must still tell the neighbours that are bypassed themselves.
        let returning = self.grid.switches().iter().filter(|switch| self.is_new(&switch.id));
        let returning =
            Vec::from_iter(returning.filter_map(|it| read_slice(&folder_of(self.fleet, &it.id)).ok()));
        self.grid.retire(&mut slices, returning.iter().chain(&earlier));
        for (switch, slice) in slices.iter_mut().enumerate() {
            slice.retired.retain(|retired| self.earlier_link(switch, &retired.id).is_some());
        }
        number_slices(&mut slices, &earlier, revision, self.has_unfinished_shapes);
        let revisions: HashMap<_, _> =
            earlier.iter().map(|slice| (&slice.edge().id, slice.revision)).collect();
        let computer_at = |id: &String| {
            old_computer(self.earlier[self.grid.switch_index(id)?].as_ref()?, *revisions.get(id)?)
        };
        let folder = |(switch, slice): (usize, Slice)| {
            let mut folder = self.folder(switch, slice, revision);
            if chosen.is_some() || self.earlier[switch].as_ref() != Some(&folder.links) {
                Arc::make_mut(&mut folder.slice).revision = revision;
            }
            if folder.slice.revision == revision
                && let (Some(links), Some(&last)) = (&self.earlier[switch], revisions.get(&folder.links.id))
            {
                folder.links.note_inherited_secrets(links, last);
            }
            for link in &mut folder.links.neighbours {
                if self.earlier_link(switch, &link.id).is_none_or(|old| old.secret != link.secret) {
                    link.made_for = computer_at(&link.id);
                }
            }
            folder
        };
        Ok(slices.into_par_iter().enumerate().map(folder).collect())
    }

    /// Those of the last provisioning that can still be read. They share their domains, as new ones do.
    fn earlier_slices(&self) -> Vec<Slice> {
        let ids: Vec<&String> = match &self.roster {
            Some(roster) => roster.contacts().iter().map(|contact| &contact.id).collect(),
            None => self.grid.switches().iter().map(|switch| &switch.id).collect(),
        };
        let domains = Mutex::new(HashMap::new());
        let read = |id: &String| {
            let mut slice =
                read_slice(&folder_of(self.fleet, id)).ok().filter(|slice| slice.edge().id == *id)?;
            let name = digest(&encode_onto(Vec::new(), &slice.domain));
            slice.domain = domains.lock().ok()?.entry(name).or_insert(slice.domain).clone();
            Some(slice)
        };
        ids.into_par_iter().filter_map(read).collect()
    }
}
