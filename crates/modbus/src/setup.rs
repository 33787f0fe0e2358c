//! What the driver is told, and what follows from that and from the controller's folder.

use crate::error::Error;
use crate::latches::Terminals;
use crate::map::Map;
use crate::store::Store;
use crate::watch::Timing;
use larkspur_grid::{Edge, InputError, Key, Side};
use larkspur_node::folder::Folder;
use larkspur_switchgear::{Command, Reading, move_due_in};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

pub struct Settings {
    /// The controller's provisioned folder.
    pub folder: PathBuf,
    /// Where the latches are kept.
    pub state: PathBuf,
    pub map: PathBuf,
    pub relay: SocketAddr,
    pub unit: u8,
    /// What this switch's relay has at the map's `serial` point.
    pub serial: Option<u32>,
    /// The id of the section or source at the relay's source terminal.
    pub source_side: String,
    pub page: PathBuf,
}

/// Makes a new switch's latches: no hold, no tag, automation on.
pub fn commission(folder: &Path, state: &Path) -> Result<(), Error> {
    Ok(Store::create(state, &Folder::read(folder)?.links.id)?)
}

/// Forgets a move that was never finished, and holds the switch. Returns false if there was none.
pub fn end_move(folder: &Path, state: &Path) -> Result<bool, Error> {
    let mut store = Store::open(state, &Folder::read(folder)?.links.id)?;
    let mut latches = store.latches();
    let was_travelling = latches.end_move();
    store.save(latches)?;
    Ok(was_travelling)
}

/// All that the driver uses of the folder.
#[derive(Clone, Debug, PartialEq)]
pub struct Site {
    pub switch: Edge,
    /// The ids of its sections or sources.
    pub ends: [String; 2],
    pub listen: SocketAddr,
}

impl Site {
    pub fn read(folder: &Path) -> Result<Site, Error> {
        let Folder { slice, links } = Folder::read(folder)?;
        let switch = slice.edge().clone();
        let ends = switch.ends.map(|end| slice.domain.cells[usize::from(end)].id.clone());
        Ok(Site { switch, ends, listen: links.listen })
    }
}

pub struct Setup {
    pub site: Site,
    pub map: Map,
    pub terminals: Terminals,
}

impl Setup {
    pub fn timing(&self) -> Timing {
        let operate_time = Duration::from_secs_f64(self.site.switch.operate_ms / 1e3);
        Timing { skew: self.map.skew(), move_due_in: move_due_in(operate_time) }
    }

    /// The controllers wait out only the dead times that the grid gives them.
    pub fn may_reclose(&self) -> bool {
        !self.site.switch.reclose_ms.is_empty()
    }

    fn cross(&self, side: Side) -> Side {
        if self.terminals.crossed { side.other() } else { side }
    }

    pub fn to_port(&self, mut reading: Reading) -> Reading {
        reading.sides = Side::BOTH.map(|side| reading.sides[self.cross(side)]);
        if let Some(interruption) = &mut reading.interruption {
            interruption.counts = Side::BOTH.map(|side| interruption.counts[self.cross(side)]);
            interruption.fed = interruption.fed.map(|side| self.cross(side));
        }
        reading
    }

    pub fn to_relay(&self, mut command: Command) -> Command {
        if let Command::ResetFlag(side, _) | Command::Remember(side, _) | Command::SetHotLine(side, _) =
            &mut command
        {
            *side = self.cross(*side);
        }
        command
    }
}

/// Which end is at the source terminal. `before` is how it was wired when the driver last ran.
pub fn find_terminals(
    switch: &str,
    ends: &[String; 2],
    source_side: &str,
    before: Option<Terminals>,
) -> Result<Terminals, InputError> {
    let (keys, given) = (ends.each_ref().map(|id| Key::of(id)), Key::of(source_side));
    let wired = |crossed: bool| {
        let sections = if crossed { [keys[1], keys[0]] } else { keys };
        Terminals { sections, crossed, given }
    };
    let both_ways = [wired(false), wired(true)];
    let as_named = both_ways.into_iter().find(|it| it.sections[Side::A] == given);
    let refusal = |why: &str| {
        let cause = format!("{switch:?} joins {:?} and {:?}, {why}", ends[0], ends[1]);
        InputError::new("the source side", cause)
    };
    let unknown = || refusal(&format!("not {source_side:?}"));
    let Some(before) = before.filter(|before| before.given == given) else {
        return as_named.ok_or_else(unknown);
    };
    // The option is as it was, so only the grid can have changed.
    let in_place = wired(before.crossed);
    let keeps_a_name = Side::BOTH.into_iter().any(|side| in_place.sections[side] == before.sections[side]);
    match both_ways.into_iter().find(|it| it.sections == before.sections) {
        Some(same) => Ok(same),
        None if keeps_a_name => Ok(in_place),
        None if as_named.is_none() => Err(unknown()),
        None => Err(refusal(&format!(
            "and {source_side:?} has changed ends while the other was renamed. If the name has passed to another \
             section, correct --source-side. If not, provision the new name and the new order one after the other"
        ))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::latches::Latches;

    fn find(ends: [&str; 2], source_side: &str, before: Option<Terminals>) -> Option<Terminals> {
        find_terminals("N1", &ends.map(String::from), source_side, before).ok()
    }

    #[test]
    fn the_source_terminal_is_followed_through_a_swap_or_one_new_name_and_never_guessed() {
        let before = find(["n1", "n2"], "n1", None);
        for (ends, crossed) in [
            (["n2", "n1"], Some(true)),
            (["north", "n2"], Some(false)),
            (["n1", "south"], Some(false)),
            (["north", "south"], None),
            (["n2", "n3"], None),
            (["n0", "n1"], None),
        ] {
            let after = find(ends, "n1", before);
            assert_eq!(after.map(|it| it.crossed), crossed, "{ends:?}");
            assert!(after.is_none() || find(ends, "n1", after) == after, "and at the next start");
        }
    }

    #[test]
    fn a_tag_stays_on_its_section_when_the_source_side_is_corrected() {
        let (mut latches, wrong) = (Latches::default(), find(["n1", "n2"], "n2", None));
        latches.connect(wrong.unwrap());
        latches.obey(Command::SetHotLine(Side::A, true));
        latches.connect(find(["n1", "n2"], "n1", wrong).unwrap());
        assert_eq!(latches.reading(&latches).sides.map(|side| side.hot_line), [false, true]);
    }
}
