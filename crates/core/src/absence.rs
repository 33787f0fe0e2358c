//! When a member that doesn't answer is given up. It is first silent, then missing, and then gone.

use crate::cell::{Cell, Member};
use crate::step::{Step, ms};
use larkspur_grid::Key;
use larkspur_mesh::Time;
use std::time::Duration;

/// Added to the links' own patience, this outlasts the latest datagram that the promises allow for.
const MISSING_AFTER: Duration = ms(450);
/// A restart splits the roster for a round trip, and word of an outage takes a hop. A member that is behind for longer
/// than this is no use for now, even if its datagrams keep coming.
const ESTRANGED_AFTER: Duration = ms(1200);
/// A missing member is most likely rebooting. After this it is given up even where nothing is waiting for it.
const GONE_AFTER: Duration = ms(2000);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Absence {
    pub silent_since: Option<Time>,
    estranged_since: Option<Time>,
    missing_since: Option<Time>,
}

impl Absence {
    pub fn is_missing(&self) -> bool {
        self.missing_since.is_some()
    }
}

impl Cell {
    /// Finds out who is no longer to be waited for.
    pub fn watch_members(&mut self, silent: &[bool], urgent: bool, step: &Step) {
        self.urgent = urgent;
        let unheld = self.key.is_none() && self.holder().is_none();
        self.keyless = step.lasted(unheld, &mut self.keyless_since, ESTRANGED_AFTER) && self.urgent;
        for member in &mut self.members {
            let Some(neighbour) = member.neighbour else { continue };
            let lagging = member.is_lined_up() && !member.is_current(self.changes);
            let estranged = lagging || self.roster.is_none() || member.word.roster != self.roster;
            let missing = step.lasted(silent[neighbour], &mut member.absence.silent_since, MISSING_AFTER)
                | step.lasted(estranged, &mut member.absence.estranged_since, ESTRANGED_AFTER);
            member.gone = step.lasted(missing, &mut member.absence.missing_since, GONE_AFTER)
                || (self.urgent && (missing || silent[neighbour]));
        }
    }

    /// Nobody that can be reached holds the key, and someone who can't be is why.
    pub fn stranded_by(&self) -> Option<Key> {
        self.out_of_reach(|member| member.gone).or(self.keyless.then_some(self.members[0].name))
    }

    /// The same, though whoever is missing may yet be back in time.
    pub fn is_stalled(&self) -> bool {
        self.out_of_reach(|member| member.absence.is_missing()).is_some()
    }

    fn out_of_reach(&self, is_away: impl Fn(&Member) -> bool) -> Option<Key> {
        if self.key.is_some() || self.others().any(|(_, member)| member.word.holds_key && !is_away(member)) {
            return None;
        }
        let away = self.members.iter().filter(|member| is_away(member));
        away.max_by_key(|member| (member.is_silent(), member.word.holds_key)).map(|member| member.name)
    }
}
