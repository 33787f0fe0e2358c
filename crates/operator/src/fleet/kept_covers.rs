//! A switch that hands a relay's tag on can't tell whether that relay still has it. A survey hears every panel.

use super::survey::Survey;
use crate::inquiry::{TagRow, Whose};
use larkspur_grid::{End, Holder};
use std::collections::HashSet;

impl Survey<'_> {
    /// Tells each of the section's handed-on tags that only a tag of unknown holders keeps as that tag.
    pub(super) fn name_keepers(&self, section: usize, tags: &mut [TagRow]) {
        for tag in tags.iter_mut().filter(|tag| tag.handed_on) {
            let switch = self.grid.switch_index(&tag.switch);
            if let Some(keeper) = switch.and_then(|switch| self.keeper(switch, End::Section(section))) {
                (tag.whose, tag.kept_by) = (Whose::Kept, Some(self.grid.end_id(keeper).to_owned()));
            }
        }
    }

    /// Goes up through the switches that may hand the tag on. None if one has a tag at its panel or is unheard, or
    /// unless just one section on the way has unknown holders at the switch below it.
    fn keeper(&self, switch: usize, covered: End) -> Option<End> {
        let (mut crossed, mut ways) = (HashSet::from([switch]), vec![(switch, covered)]);
        let mut keepers = HashSet::new();
        while let Some((switch, below)) = ways.pop() {
            let above = self.grid.ends(switch)[self.grid.side_at(switch, below).other()];
            for &member in self.grid.members(above) {
                let witness = self.witness(member, above).filter(|it| it.status.ready)?;
                if witness.status.reading.sides[witness.side].panel_tag {
                    return None;
                }
                if member == switch && witness.says().holders.iter().any(|it| it.holder == Holder::Unknown) {
                    keepers.insert(above);
                }
                if witness.binds(witness.side) && crossed.insert(member) {
                    ways.push((member, above));
                }
            }
        }
        keepers.iter().copied().next().filter(|_| keepers.len() == 1)
    }
}
