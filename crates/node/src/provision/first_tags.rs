//! The tags that a folder asks its controller to hang. Each stays listed, since the field may not have the change yet.

use super::Writer;
use larkspur_files::folder::Folder;
use larkspur_grid::{CellKind, Side};

impl Writer<'_> {
    pub(super) fn list_first_tags(&self, switch: usize, Folder { slice, links }: &mut Folder, revision: u64) {
        let cells = slice.edge().ends.map(|cell| &slice.domain.cells[usize::from(cell)]);
        let is_new = self.is_new(&links.id);
        for side in
            Side::BOTH.into_iter().filter(|&side| matches!(cells[side].kind, CellKind::Section { .. }))
        {
            let id = &cells[side].id;
            let listing = |name: &String| {
                let earlier = self.earlier[switch].as_ref().filter(|it| it.first_tags.contains(name))?;
                Some([&earlier.tagged_at, &earlier.adopted_at].map(|dates| dates.get(name).copied()))
            };
            let listed = listing(id);
            let is_heir = self.heirs.contains(id);
            let is_asked = is_heir || self.tagged.contains(id);
            if is_asked || listed.is_some() {
                let [tagged_at, adopted_at] = listed.unwrap_or_default();
                let dated = |is_now: bool, before| Some((id.clone(), is_now.then_some(revision).or(before)?));
                links.first_tags.push(id.clone());
                links.tagged_at.extend(dated(is_asked || is_new, tagged_at));
                links.adopted_at.extend(dated(is_heir, adopted_at));
            }
        }
    }
}
