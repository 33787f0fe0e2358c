//! What an open switch tells planners that it could give its dark side: its backup's room, less what denials have shown.

use crate::Healer;
use crate::closer::Closer;
use crate::mechanism::Stance;
use crate::need::{Need, Shortfall};
use crate::signal::Room;
use crate::step::{Step, ms};
use crate::why::Why;
use larkspur_grid::Side;
use larkspur_mesh::Time;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

/// A backup that has said nothing for this long is taken to be out of reach.
const ANSWER_PATIENCE: Duration = ms(2900);
/// How long a setback lasts, the first and second time. The first may only have crossed news of more room.
/// After that it lasts until there is more room, or a switch moves.
const SETBACK_LASTS: [Duration; 2] = [ms(300), ms(3000)];

/// A denial that the view and the room did not foresee. Asking for less each time finds what does fit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Setback {
    most_watts: u32,
    sags: bool,
    /// More room than this means that the backup's load has fallen, and the denial is out of date.
    room_then: u32,
    at: Time,
    layout_then: u64,
    /// The island was larger than the view showed, so the backup is not to blame, and the setback never lasts.
    misjudged: bool,
    repeats: usize,
    lapsed: bool,
}

impl Healer {
    /// The room that there is for the cell on this side. A backup that has stalled is waited for while there is time.
    fn room_for(&self, fed: Side, step: &Step) -> Option<Room> {
        match self.cells[fed.other()].room() {
            _ if self.has_asked_for(ANSWER_PATIENCE, step) => Some(Room::Unreachable),
            Some(Room::Stalled) => self.cells[fed].urgent.then_some(Room::Unreachable),
            room => room,
        }
    }

    /// Its ask has been with a live supply for this long.
    pub(crate) fn has_asked_for(&self, wait: Duration, step: &Step) -> bool {
        self.closer.is_some_and(|closer| {
            let supply = &self.cells[closer.intent.fed.other()];
            closer.ask.is_some() && supply.live && step.waited(closer.asked_at.max(supply.changed_at), wait)
        })
    }

    pub(crate) fn is_asking_in_vain(&self, fed: Side, step: &Step) -> bool {
        self.closer.is_some_and(|closer| closer.ask.is_some())
            && self.room_for(fed, step) == Some(Room::Unreachable)
    }

    pub(crate) fn offer(&self, step: &Step) -> Option<Room> {
        let supply = Side::BOTH.into_iter().find(|&side| self.cells[side].own_word().curious)?;
        match (self.room_for(supply.other(), step), self.setback_in_force()) {
            _ if self.mechanism.stance != Stance::Open => None,
            (Some(Room::Watts(room)), Some(setback)) => Some(Room::Watts(room.min(setback.most_watts))),
            (None, Some(setback)) if self.cells[supply].live => Some(Room::Watts(setback.most_watts)),
            (room, _) => room,
        }
    }

    /// It has been denied for voltage.
    pub(crate) fn sags(&self) -> bool {
        self.setback_in_force().is_some_and(|setback| setback.sags)
    }

    fn setback_in_force(&self) -> Option<Setback> {
        self.setback.filter(|setback| !setback.lapsed)
    }

    /// What its live side says that it could draw, if it has said.
    pub(crate) fn room_watts(&self) -> Option<u32> {
        let room = self.cells.iter().find(|cell| cell.live)?.room();
        if let Some(Room::Watts(watts)) = room { Some(watts) } else { None }
    }

    /// Differs whenever a switch of the domain has moved or can no longer be moved, or a neighbour has gone or come back.
    fn layout_stamp(&self, step: &Step) -> u64 {
        let mut hasher = DefaultHasher::new();
        let layout = self.layout(step);
        layout.closed.hash(&mut hasher);
        layout.details.iter().for_each(|detail| detail.fixed_watts.hash(&mut hasher));
        for cell in &self.cells {
            // The count shows a switch that moved and moved back while this controller was not looking.
            cell.changes.hash(&mut hasher);
            cell.members.iter().for_each(|member| member.gone.hash(&mut hasher));
        }
        hasher.finish()
    }

    pub(crate) fn outlive_setback(&mut self, step: &Step) {
        let (room, is_needed) = (self.room_watts(), self.cells.iter().any(|cell| !cell.live));
        self.setback.take_if(|setback| {
            !is_needed || room > Some(setback.room_then.saturating_add(setback.most_watts / 100))
        });
        let Some(setback) = self.setback else { return };
        let has_news = || self.layout_stamp(step) != setback.layout_then;
        let lapsed = match SETBACK_LASTS.get(setback.repeats) {
            Some(&lasts) => step.waited(setback.at, lasts) || (setback.misjudged && has_news()),
            None => has_news(),
        };
        self.setback = Some(Setback { lapsed, ..setback });
    }

    pub(crate) fn note_setback(&mut self, closer: Closer, estimate: Need, step: &mut Step) {
        let Some((asked, Why::Short(_, lack))) = closer.failure else { return };
        let tried = asked.watts.min(estimate.watts);
        // The room leaves out the losses that an ask would add, so it can dip while the ask is booked and then mislead again.
        let (most_watts, may_have_crossed) = match (lack, self.room_for(closer.intent.fed, step)) {
            (Shortfall::Watts(_), Some(Room::Watts(room))) if room < asked.watts && !asked.has_losses() => {
                return;
            }
            (Shortfall::Watts(short), _) => {
                (asked.watts.saturating_sub(short).min(tried.saturating_sub(1)), true)
            }
            _ => (tried / 5 * 4, false),
        };
        step.mark("a denial was not foreseen");
        let repeats = self
            .setback
            .map_or(usize::from(!may_have_crossed), |last| last.repeats + usize::from(last.lapsed));
        let misjudged = !asked.is_about(estimate);
        let repeats = if misjudged { repeats.min(1) } else { repeats };
        let (sags, room_then) =
            (lack == Shortfall::Voltage, self.room_watts().max(closer.room_when_asked).unwrap_or(most_watts));
        self.setback = Some(Setback {
            most_watts,
            sags,
            room_then,
            at: step.now,
            layout_then: self.layout_stamp(step),
            misjudged,
            repeats,
            lapsed: false,
        });
    }
}
