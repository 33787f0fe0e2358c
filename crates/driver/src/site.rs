//! What the driver is told, and what follows from that and from the controller's folder.

use crate::error::Error;
use crate::latches::{Latches, Place, Terminals};
use crate::store::Store;
use larkspur_files::folder::Folder;
use larkspur_grid::walk::normal_feeders;
use larkspur_grid::{Edge, InputError, Key, Side};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

pub struct Settings {
    /// The controller's provisioned folder.
    pub folder: PathBuf,
    /// Where the latches are kept.
    pub state: PathBuf,
    /// The id of the section or source at the relay's source terminal.
    pub source_side: String,
    /// Its power may flow towards its normal supply as it is first started.
    pub power_flows_back: bool,
    /// It sends the relay no control.
    pub read_only: bool,
    pub page: PathBuf,
}

/// Makes a new switch's latches: no hold, no tag, and no automation setting until it hears its feeder's.
pub fn commission(folder: &Path, state: &Path) -> Result<(), Error> {
    Ok(Store::create(state, &Folder::read(folder)?.links.id)?)
}

/// Whether the folder has the latches of this switch.
pub fn has_store(state: &Path, switch: &str) -> Result<bool, InputError> {
    Store::is_of(state, switch)
}

/// Forgets a move that was never finished, and holds the switch. Returns false if there was none.
pub fn end_move(folder: &Path, state: &Path) -> Result<bool, Error> {
    amend(folder, state, Latches::end_move)
}

/// Forgets that the relay's points have contradicted its log. Returns false if they had not.
pub fn trust_log(folder: &Path, state: &Path) -> Result<bool, Error> {
    amend(folder, state, |latches| std::mem::take(&mut latches.has_false_log))
}

fn amend(folder: &Path, state: &Path, change: impl FnOnce(&mut Latches) -> bool) -> Result<bool, Error> {
    let mut store = Store::open(state, &Folder::read(folder)?.links.id)?;
    let mut latches = store.latches();
    let has_changed = change(&mut latches);
    store.save(latches, &store.dossier(), store.bookmark())?;
    Ok(has_changed)
}

/// All that the driver uses of the folder.
#[derive(Clone, Debug, PartialEq)]
pub struct Site {
    pub switch: Edge,
    /// The ids of its sections or sources.
    pub ends: [String; 2],
    pub places: [Place; 2],
    /// The end that it feeds in the normal layout.
    pub normal_feed: Option<Side>,
    pub listen: SocketAddr,
}

impl Site {
    pub fn read(folder: &Path) -> Result<Site, Error> {
        let Folder { slice, links } = Folder::read(folder)?;
        let switch = slice.edge().clone();
        let cells = switch.ends.map(|end| &slice.domain.cells[usize::from(end)]);
        let places = cells.map(|cell| {
            let members =
                cell.members.iter().map(|&member| slice.domain.edges[usize::from(member)].id.as_str());
            Place { name: Key::of(&cell.id), boundary: Key::of(&Vec::from_iter(members).join("\n")) }
        });
        let feeders = normal_feeders(&slice.domain);
        let normal_feed =
            Side::BOTH.into_iter().find(|&side| feeders[usize::from(switch.ends[side])] == Some(slice.own));
        Ok(Site {
            switch,
            normal_feed,
            ends: cells.map(|cell| cell.id.clone()),
            places,
            listen: links.listen,
        })
    }

    /// `given` is the source side, and `before` is how it was wired when the driver last ran.
    pub fn terminals(&self, given: &str, before: Option<Terminals>) -> Result<Terminals, InputError> {
        find_terminals(self.places, given, before).ok_or_else(|| {
            let (id, [a, b]) = (&self.switch.id, &self.ends);
            let cause = match given == a || given == b {
                false => format!("{id:?} joins {a:?} and {b:?}, not {given:?}"),
                true => format!(
                    "both sections of {id:?} have changed, and {given:?} is now at its other end. Correct \
                     --source-side, or if it is right, swap the switch's `ends` in the grid"
                ),
            };
            InputError::new("the source side", cause)
        })
    }

    pub fn shortest_dead_time(&self) -> Option<Duration> {
        self.switch.reclose_ms.iter().map(|ms| Duration::from_secs_f64(ms / 1e3)).min()
    }
}

/// Which end is at the source terminal. `before` is how it was wired when the driver last ran.
fn find_terminals(ends: [Place; 2], source_side: &str, before: Option<Terminals>) -> Option<Terminals> {
    let given = Key::of(source_side);
    let straight = Terminals { sections: ends, crossed: false, given };
    let crossed = straight.reversed();
    let named = [straight, crossed].into_iter().find(|it| it.sections[Side::A].name == given);
    // If the option is as it was, only the grid can have changed, and the name may no longer mean what it did.
    let Some(before) = before.filter(|before| before.given == given) else { return named };
    // A name that had left the switch may come back, and the order of the ends then bears it out.
    let has_come_back =
        |it: &Terminals| it.crossed == before.crossed && before.sections.iter().all(|end| end.name != given);
    [straight, crossed].into_iter().find(|it| it.is_wired_as(&before)).or(named.filter(has_come_back))
}

#[cfg(test)]
mod tests {
    use super::*;
    use larkspur_switchgear::Command;

    /// Each end is its name, a space, and the switches round it.
    fn find(ends: [&str; 2], source_side: &str, before: Option<Terminals>) -> Option<Terminals> {
        let place = |end: &str| {
            let (name, boundary) = end.split_once(' ').unwrap();
            Place { name: Key::of(name), boundary: Key::of(boundary) }
        };
        find_terminals(ends.map(place), source_side, before)
    }

    const ENDS: [&str; 2] = ["n1 B,N", "n2 N,T"];

    #[test]
    fn the_source_terminal_is_followed_through_swaps_new_names_and_splits_and_never_guessed() {
        let before = find(ENDS, "n1", None);
        for (ends, crossed) in [
            (["n2 N,T", "n1 B,N"], Some(true)),
            (["north B,N", "south N,T"], Some(false)),
            (["n0 B,N", "n1 N,T"], Some(false)),
            (["n2 B,N", "n1 N,T"], Some(false)),
            (["n1b X,N", "n2 N,Y"], Some(false)),
            (["n2 N,Y", "n1 X,N"], Some(true)),
            (["n2 X,N", "n3 N,Y"], None),
            (["n0 X,N", "n1 N,Y"], None),
            (["n1b X,N", "n2a N,Y"], None),
        ] {
            let after = find(ends, "n1", before);
            assert_eq!(after.map(|it| it.crossed), crossed, "{ends:?}");
            let Some(after) = after else { continue };
            assert_eq!(find(ends, "n1", Some(after)), Some(after), "and at the next start");
            let mut latches = Latches::default();
            latches.connect(before.unwrap());
            assert!(!latches.connect(after), "each latch stays at its terminal");
        }
    }

    #[test]
    fn a_name_that_comes_back_is_taken_only_at_the_source_terminal_s_end() {
        let before = find(["n0 A,N", "n2 N,T"], "n1", find(ENDS, "n1", None));
        assert_eq!(find(["n1 Z,N", "n2a N,Y"], "n1", before).map(|it| it.crossed), Some(false));
        assert_eq!(find(["m Z,N", "n1 N,Y"], "n1", before), None);
    }

    #[test]
    fn a_tag_stays_at_its_terminal_when_the_source_side_is_given_the_other_end_s_old_name() {
        let (mut latches, before) = (Latches::default(), find(ENDS, "n1", None));
        latches.connect(before.unwrap());
        assert!(!latches.connect(find(["n2 X,N", "n3 N,Y"], "n2", before).unwrap()));
    }

    #[test]
    fn a_tag_stays_on_its_section_when_the_source_side_is_corrected() {
        let (mut latches, wrong) = (Latches::default(), find(ENDS, "n2", None));
        latches.connect(wrong.unwrap());
        latches.obey(Command::SetHotLine(Side::A, true));
        latches.connect(find(ENDS, "n1", wrong).unwrap());
        assert_eq!(latches.reading(&latches).sides.map(|side| side.hot_line), [false, true]);
    }
}

#[cfg(test)]
mod unit_tests {
    /// `trust-log` and `end-move` need a driver that stays stopped, and that unit restarts for as long as it does.
    #[test]
    fn the_controllers_unit_starts_no_driver() {
        let unit = include_str!("../../../examples/larkspur-node.service");
        let named: Vec<_> =
            unit.lines().filter(|line| line.contains("larkspur-switchgear.service")).collect();
        assert!(matches!(named[..], [line] if line.starts_with("After=")), "{named:?}");
    }

    #[test]
    fn each_drivers_unit_starts_it_read_only() {
        for unit in [
            include_str!("../../../examples/larkspur-dnp3.service"),
            include_str!("../../../examples/larkspur-modbus.service"),
        ] {
            assert!(unit.lines().any(|line| !line.starts_with('#') && line.contains("--read-only")));
        }
    }
}
