//! A switch that hands a tag on can't tell whose that is, or whether it still hangs. Only the switches above it can.

use super::{TagRow, Testimony, Whose};
use larkspur_grid::Holder;
use std::collections::BTreeSet;

/// Where a tag that is handed on comes from.
enum Source {
    Panel,
    /// The tag of unknown holders on this section stands for a relay that has left the grid.
    Keeper(String),
    /// A controller on the way is unheard, or nobody above has a tag any more.
    NotFound,
}

impl TagRow {
    /// One that is handed on is confirmed only by the word of the switch that has it. `hear` gives any section's testimony.
    pub(crate) fn trace<'a>(&mut self, hear: &impl Fn(&str) -> Testimony<'a>) {
        if !self.handed_on {
            return;
        }
        match source(&self.switch, &self.section, hear) {
            Source::Panel => {}
            Source::Keeper(section) => (self.whose, self.kept_by) = (Whose::Kept, Some(section)),
            Source::NotFound => self.confirmed = false,
        }
    }
}

impl Testimony<'_> {
    /// The sections from which its members hand a tag on to it.
    pub(super) fn handed_on_from(&self) -> Vec<String> {
        let handing_on =
            self.witnesses.iter().filter(|witness| witness.tags().iter().any(|tag| tag.handed_on));
        handing_on.map(|witness| witness.status.sides[witness.side.other()].id.clone()).collect()
    }
}

/// Goes up through the switches that may hand the tag on.
fn source<'a>(switch: &str, covered: &str, hear: &impl Fn(&str) -> Testimony<'a>) -> Source {
    let mut ways = Vec::from_iter(hear(covered).witnesses.into_iter().find(|witness| witness.id == switch));
    let (mut crossed, mut keepers, mut is_whole) =
        (BTreeSet::from([switch.to_owned()]), BTreeSet::new(), true);
    while let Some(below) = ways.pop() {
        let above = &below.status.sides[below.side.other()].id;
        let testimony = hear(above);
        is_whole &= testimony.is_whole();
        for witness in testimony.witnesses {
            if witness.status.reading.sides[witness.side].panel_tag {
                return Source::Panel;
            }
            if witness.id == below.id
                && witness.says().holders.iter().any(|card| card.holder == Holder::Unknown)
            {
                keepers.insert(above.clone());
            }
            if witness.binds(witness.side) && crossed.insert(witness.id.to_owned()) {
                ways.push(witness);
            }
        }
    }
    keepers.pop_first().filter(|_| is_whole).map_or(Source::NotFound, Source::Keeper)
}
