//! What a bypass or new loads change outside the plant: the controllers' folders, and the operators' files.

use super::World;
use crate::error::{Error, Result};
use crate::messages::{Revised, Route};
use larkspur_files::Revisions;
use larkspur_files::folder::Folder;
use larkspur_grid::{Grid, Neighbour, Slice};
use larkspur_lab::Cue;
use larkspur_operator::{Contact, Roster};
use std::collections::BTreeMap;
use std::sync::Arc;

impl World<'_> {
    pub(super) fn push(&mut self, switch: usize, slice: Arc<Slice>, tagged_at: BTreeMap<String, u64>) {
        let link = |peer: &Neighbour| {
            let switch = self.lab.grid.switch_index(&peer.id).expect("a neighbour is in the grid");
            let route =
                Route { key: peer.key, switch, host: self.placement.host_of(switch), comms: peer.comms };
            (route, self.keyring.pair(slice.edge().key, peer.key))
        };
        let links = slice.contacts().map(link).collect();
        self.fleet.revise(Revised { switch, slice, tagged_at, links });
    }

    /// Returns every controller's folder.
    pub(super) fn revise_loads(&mut self, grid: &Grid) -> Result<Vec<Folder>> {
        let director =
            self.story.director.as_mut().ok_or_else(|| Error("the controllers are still starting".into()))?;
        let folder = |cue| {
            let Cue::Push { switch, slice, tagged_at } = cue else { return None };
            let mut folder =
                self.addresses[&self.placement.host_of(switch)].folder(switch, slice, self.keyring);
            folder.links.first_tags = tagged_at.keys().cloned().collect();
            folder.links.tagged_at = tagged_at;
            Some(folder)
        };
        let folders = director.revise_loads(grid).map_err(Error)?.into_iter().filter_map(folder).collect();
        self.write_revisions()?;
        Ok(folders)
    }

    /// `ask status` compares them with those that the controllers run.
    pub(super) fn write_revisions(&self) -> Result<()> {
        let revisions = self.story.director.iter().flat_map(|director| director.revisions());
        Ok(Revisions::expecting(revisions.collect()).write(self.lab.out)?)
    }

    pub(super) fn republish_roster(&mut self) -> Result<()> {
        let has_changed = std::mem::take(&mut self.story.has_new_grid);
        let Some(director) = self.story.director.as_ref().filter(|_| has_changed) else { return Ok(()) };
        if self.first_roster.is_none() {
            self.first_roster = Some(Roster::read(self.lab.out)?);
        }
        let grid = director.current_grid();
        let revised = |old: &Contact| {
            Some(Contact {
                sections: grid.switches()[grid.switch_index(&old.id)?].ends.clone(),
                ..old.clone()
            })
        };
        self.write_revisions()?;
        Roster::write_grid(grid, self.lab.out)?;
        let contacts = self.first_roster.iter().flat_map(Roster::contacts).filter_map(revised);
        Ok(Roster::new(contacts.collect()).write(self.lab.out)?)
    }
}
