//! The tags that a folder asks its controller to hang. Each stays listed, since the field may not have the change yet.

use super::{Writer, folder_of};
use larkspur_files::folder::Folder;
use larkspur_grid::{CellKind, Grid, Side};
use larkspur_operator::Roster;
use std::path::Path;

/// The sections that take over line whose only controller leaves, and may never have taken the folder that made it an heir.
/// `inspected` is a leaver with the revision that it is known to have run.
pub fn heirs_of_leavers(
    roster: &Roster,
    grid: &Grid,
    fleet: &Path,
    inspected: Option<(&str, u64)>,
) -> Vec<String> {
    let mut heirs = Vec::new();
    for leaver in roster.contacts().iter().filter(|it| grid.switch_index(&it.id).is_none()) {
        let Ok(Folder { slice, links }) = Folder::read(&folder_of(fleet, &leaver.id)) else { continue };
        for side in Side::BOTH.into_iter().filter(|&side| slice.neighbours.iter().all(|it| !it.shares[side]))
        {
            let [section, other] = [side, side.other()].map(|side| &leaver.sections[side]);
            let Some(heir) = grid.section_holding(section).or(grid.section_holding(other)) else { continue };
            let may_owe = match inspected.filter(|(id, _)| *id == leaver.id) {
                Some((_, reached)) => links.adopted_at.get(section) > Some(&reached),
                None => {
                    let bypassed = slice.retired.iter().filter_map(|it| grid.manual_switch(&it.id));
                    links.first_tags.contains(section)
                        || bypassed.flat_map(|it| &it.ends).any(|end| grid.lies_beyond(&leaver.id, side, end))
                }
            };
            heirs.extend(may_owe.then(|| grid.sections()[heir].id.clone()));
        }
    }
    heirs
}

/// The name that the section on this side had, if it has a new one. The ends may have been swapped too.
fn former_name<'a>(before: &'a [String; 2], now: [&String; 2], side: Side) -> Option<&'a String> {
    let is_swapped = before[side] == *now[side.other()];
    (!before.contains(now[side])).then(|| &before[if is_swapped { side.other() } else { side }])
}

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
            let before = self.roster.as_ref().and_then(|roster| roster.find(&links.id));
            let former = before.and_then(|it| former_name(&it.sections, cells.map(|cell| &cell.id), side));
            // Only its date can tell the controller that it has hung that tag under the old name.
            let listed =
                listing(id).or(former.and_then(listing).filter(|[tagged_at, _]| tagged_at.is_some()));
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
