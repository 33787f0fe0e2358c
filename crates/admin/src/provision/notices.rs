//! A bypassed controller that wakes calls only its old neighbours. Where one of those has left service too, the controllers
//! that are now nearest send its notice for it. They get it ready sealed, so they learn no secret.

use super::folder_of;
use larkspur_files::folder::{Folder, Notice};
use larkspur_grid::{Grid, Key};
use larkspur_mesh::bypass_notice;
use std::collections::BTreeSet;
use std::path::Path;

/// What each of the grid's switches is to send, in their order.
pub fn notices(grid: &Grid, fleet: &Path) -> Vec<Vec<Notice>> {
    let mut all = vec![Vec::new(); grid.switches().len()];
    for id in grid.file().switches.iter().filter(|switch| switch.manual).map(|switch| &switch.id) {
        let folder = Folder::read(&folder_of(fleet, id)).ok().filter(|folder| folder.links.id == *id);
        let Some(Folder { slice, links }) = folder else { continue };
        let members = grid.site(id).into_iter().flat_map(|site| site.members).flatten();
        let senders = BTreeSet::from_iter(members.map(|(member, _)| member));
        for gone in links.neighbours.iter().filter(|link| grid.switch_index(&link.id).is_none()) {
            // Any folder that puts it back has at least this revision.
            let revision = slice.revision.saturating_add(1);
            let datagram = bypass_notice([Key::of(&gone.id), slice.edge().key], revision, &gone.secret);
            let notice = Notice { to: links.listen, datagram };
            senders.iter().for_each(|&sender| all[sender].push(notice.clone()));
        }
    }
    all
}
