//! What the controllers round a section say of it, taken together. It goes by their names, and what is unheard is unknown.

use crate::{SideStatus, Status};
use larkspur_grid::{Position, Reason, Side};
use larkspur_mesh::{Contacts, Tag};

/// A controller on the section's boundary that has answered.
#[derive(Clone, Copy)]
pub struct Witness<'a> {
    pub id: &'a str,
    pub status: &'a Status,
    /// Where it has the section itself.
    pub side: Side,
}

impl<'a> Witness<'a> {
    pub fn says(&self) -> &'a SideStatus {
        &self.status.sides[self.side]
    }

    /// None if its sensor has failed or is in doubt, or reads dark while the switch carries load, or its reading is old.
    pub fn voltage(&self) -> Option<bool> {
        let reading = &self.status.reading;
        let side = reading.sides[self.side];
        let is_belied = !side.live && reading.load_amps > 0 && !reading.amps_unknown;
        (!side.voltage_failed && !self.says().is_unproven && !is_belied && !reading.is_old())
            .then_some(side.live)
    }

    /// Its switch is closed and measures no current, and both its voltage sensors read dead and report no failure.
    pub fn is_dead_throughout(&self) -> bool {
        let Status { reading, sides, .. } = self.status;
        let reads_dead = |side: Side| {
            !reading.sides[side].live && (!reading.sides[side].voltage_failed || sides[side].is_contradicted)
        };
        let has_no_current = reading.load_amps == 0 && !reading.amps_unknown;
        reading.contacts == Contacts::At(Position::Closed)
            && has_no_current
            && Side::BOTH.into_iter().all(reads_dead)
    }
}

pub struct Testimony<'a> {
    pub witnesses: Vec<Witness<'a>>,
    /// Those that were asked, and gave no answer about this section.
    pub silent: Vec<&'a str>,
    /// Those among them that answered, but know no section by this name.
    pub of_other_revision: Vec<&'a str>,
    /// Those that a witness has on the boundary, and the roster hasn't.
    pub unasked: Vec<&'a str>,
}

impl<'a> Testimony<'a> {
    /// `boundary` is the roster's: each switch's id, with its status if it answered.
    pub fn new(section: &str, boundary: impl IntoIterator<Item = (&'a str, Option<&'a Status>)>) -> Self {
        let (mut witnesses, mut silent, mut of_other_revision) = (Vec::new(), Vec::new(), Vec::new());
        for (id, status) in boundary {
            let side_of =
                |status: &Status| Side::BOTH.into_iter().find(|&side| status.sides[side].id == section);
            match status.zip(status.and_then(side_of)) {
                Some((status, side)) => witnesses.push(Witness { id, status, side }),
                None => {
                    silent.push(id);
                    of_other_revision.extend(status.map(|_| id));
                }
            }
        }
        let named = witnesses.iter().flat_map(|witness| &witness.says().members).map(String::as_str);
        let was_asked = |id: &str| silent.contains(&id) || witnesses.iter().any(|witness| witness.id == id);
        let mut unasked: Vec<&str> = named.filter(|id| !was_asked(id)).collect();
        unasked.sort_unstable();
        unasked.dedup();
        Self { witnesses, silent, of_other_revision, unasked }
    }

    /// A failed sensor may read dead unawares, so one that sees voltage is believed over those that don't.
    pub fn live(&self) -> Option<bool> {
        self.witnesses.iter().filter_map(Witness::voltage).max()
    }

    /// Whether a member doubts a sensor here, or gives a failure elsewhere as why it is dark. An open point looks like
    /// that: the doubt spreads from it by one section every few seconds.
    pub fn blames_equipment(&self) -> bool {
        self.witnesses.iter().map(Witness::says).any(|side| {
            side.is_contradicted
                || side.why_dark.as_ref().is_some_and(|why| why.reason == Reason::SwitchFailed)
        })
    }

    /// Only one member may have the verdict.
    pub fn faulted(&self) -> Option<bool> {
        if self.witnesses.iter().any(|witness| witness.says().faulted) {
            return Some(true);
        }
        (self.live() == Some(true) || self.is_whole()).then_some(false)
    }

    /// Whether it waits for a repair report with no verdict. Only one member may know of that.
    pub fn suspect(&self) -> Option<bool> {
        if self.live() == Some(true) || self.faulted() == Some(true) {
            return Some(false);
        }
        let words = Vec::from_iter(self.witnesses.iter().map(|witness| witness.says().suspect));
        if words.contains(&Some(true)) {
            return Some(true);
        }
        (self.is_whole() && !words.contains(&None)).then_some(false)
    }

    /// Whether a hot-line tag is in force. One that hangs and is not confirmed makes it unknown.
    pub fn tagged(&self) -> Option<bool> {
        let mut tags = self.witnesses.iter().filter_map(|witness| witness.says().tag);
        if tags.clone().any(|tag| tag == Tag::InForce) {
            return Some(true);
        }
        (tags.next().is_none() && self.is_whole()).then_some(false)
    }

    /// Every member has answered, and has caught up since its start.
    pub fn is_whole(&self) -> bool {
        let is_anyone_unheard =
            self.witnesses.is_empty() || !self.silent.is_empty() || !self.unasked.is_empty();
        !is_anyone_unheard && self.witnesses.iter().all(|witness| witness.status.ready)
    }
}
