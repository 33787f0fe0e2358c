//! A member is given up whenever it can't be worked with. It is called silent only if some link to it has no answer.

use crate::messages::why::{Impairment, Why};
use crate::reasons::account::{accounts, silent_member};
use crate::situation::Situation;
use crate::situation::liveness::Peer;
use larkspur_grid::{Key, Side};
use larkspur_interlock::Member;

/// A member that has restarted between positions has no record, so only the members hear that its move is overdue.
pub fn unrecorded_jam(at: &Situation, side: Side) -> Option<Key> {
    let has_no_record = |member: &Member| {
        let edge = member.neighbour.and_then(|neighbour| at.slice().neighbours[neighbour].edge);
        edge.is_some_and(|edge| at.view.get(edge).is_none())
    };
    let says_so = |peer: &Peer| peer.notice.impairment == Impairment::OverdueMove && !peer.is_silent();
    at.others(side)
        .find(|(_, member, peer)| says_so(peer) && has_no_record(member))
        .map(|(_, member, _)| member.name)
}

impl Situation<'_> {
    /// For a record. Its readers can't see this switch's links, so it calls no member silent that answers.
    pub(super) fn at_first_hand(&self, why: Why) -> Why {
        match why {
            Why::Silent(named) if self.is_member(named) && !self.has_silent_link_to(named) => {
                let sensor = self.answers_without_sensor(named).then_some(Why::VoltageSensor(named));
                self.silence_beside(named).or(sensor).unwrap_or(Why::OutOfStep(named))
            }
            why => why,
        }
    }

    /// In place of `Silent`, what is really known of the member whose word is lacking.
    pub(super) fn witnessed(&self, why: Why) -> Why {
        if why == Why::NoAnswerThrough(self.name()) {
            // A breaker knows which of its source's other breakers it waits for.
            let source = Side::BOTH.into_iter().find(|&side| self.section(side).bus.is_some());
            return source.and_then(|source| self.why_stranded(source)).unwrap_or(why);
        }
        let Why::Silent(named) = why else { return why };
        let edges = &self.slice().domain.edges;
        // Only another domain can have seen it.
        let Some(edge) = edges.iter().position(|edge| edge.key == named) else { return why };
        let layout = self.layout();
        let edge = layout.silent_beside(edge).unwrap_or(edge);
        let (named, why) = (edges[edge].key, Why::Silent(edges[edge].key));
        if let Some(silence) = self.silence_beside(named) {
            silence
        } else if layout.unheard[edge] && self.hears_of_unrecorded_jam(named) {
            Why::Jammed(named)
        } else if self.answers_without_sensor(named) {
            Why::VoltageSensor(named)
        } else if self.has_silent_link_to(named) {
            why
        } else if layout.has_old_reading(edge) {
            Why::OutOfStep(named)
        } else if layout.has_silent_link(edge) {
            why
        } else if accounts(self).any(|account| account.bar == Some(Why::VoltageSensor(named))) {
            Why::VoltageSensor(named)
        } else if self.is_member(named) || layout.is_only_out_of_step(edge) || layout.unheard[edge] {
            Why::OutOfStep(named)
        } else {
            // The controller that said so has the link, and its record may be still on its way.
            why
        }
    }

    /// Whose word keeps this section's key out of reach. A census can stall though every member answers.
    pub fn why_stranded(&self, side: Side) -> Option<Why> {
        let member = self.peers[side].stranded_by(self.section(side))?;
        let name = self.name_of(side, member);
        Some(if self.peers[side].all[member].gone { Why::Silent(name) } else { Why::OutOfStep(name) })
    }

    fn is_member(&self, named: Key) -> bool {
        Side::BOTH
            .into_iter()
            .any(|side| self.section(side).members.iter().any(|member| member.name == named))
    }

    /// It answers, and another member of its section doesn't. The records may not show that yet.
    fn silence_beside(&self, named: Key) -> Option<Why> {
        Side::BOTH.into_iter().find_map(|side| {
            let answers =
                self.others(side).any(|(_, it, peer)| it.name == named && peer.gone && !peer.is_silent());
            silent_member(self, side, |_, peer| answers && peer.is_silent() && peer.is_missing())
        })
    }

    pub(super) fn hears_of_unrecorded_jam(&self, named: Key) -> bool {
        Side::BOTH.into_iter().any(|side| unrecorded_jam(self, side) == Some(named))
            || accounts(self).any(|account| account.unrecorded_jam == Some(named))
    }

    fn answers_without_sensor(&self, named: Key) -> bool {
        Side::BOTH.into_iter().any(|side| {
            let members = &self.section(side).members;
            members.iter().zip(&self.peers[side].all).any(|(member, peer)| {
                let is_out_of_line = peer.gone || member.neighbour.is_none() || !members.is_current(member);
                let says_so = peer.notice.impairment == Impairment::VoltageSensor;
                let has_failed = says_so || (member.status.sensor_failed && is_out_of_line);
                member.name == named && has_failed && !peer.is_silent()
            })
        })
    }

    fn has_silent_link_to(&self, named: Key) -> bool {
        let mut members = Side::BOTH.into_iter().flat_map(|side| self.others(side));
        members.any(|(_, member, peer)| member.name == named && (peer.is_silent() || peer.link.is_slow()))
    }
}
