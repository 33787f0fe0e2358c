//! What a controller has heard from the other members of its two cells.

use crate::words::{Draw, Poll, PollId, Reply, Standing, Word};
use larkspur_grid::{Cell, CellKind, Edge, NeighbourIx, Side, Slice};
use larkspur_mesh::{Flag, SideReading, Time};
use std::sync::Arc;
use std::time::Duration;

/// How long a poll waits for a silent member, whose link may be only slow. In a dark cell a member speaks unasked, so
/// its word takes one crossing. In a live one it only answers, which takes two.
const GONE_AFTER: Duration = Duration::from_millis(450);
const GONE_IF_LIVE_AFTER: Duration = Duration::from_millis(1_300);

#[derive(Clone, Debug)]
pub struct Cells {
    pub slice: Arc<Slice>,
    members: [Vec<Member>; 2],
}

#[derive(Clone, Debug)]
struct Member {
    neighbour: NeighbourIx,
    word: Option<Word>,
    /// Its count of voltage changes less ours, taken while nothing moves at start-up.
    offset: Option<u32>,
    /// When a silent member is given up.
    gone_at: Option<Time>,
    gone: bool,
}

impl Member {
    /// Its word, if that is about the outage that `own` shows.
    fn word_on_outage(&self, own: SideReading) -> Option<&Word> {
        self.word.as_ref().filter(|word| Some(word.changes.wrapping_sub(own.changes)) == self.offset)
    }
}

impl Cells {
    pub fn new(slice: Arc<Slice>) -> Self {
        let members = Side::BOTH.map(|side| {
            let sharing = slice.neighbours.iter().enumerate().filter(|(_, neighbour)| neighbour.shares[side]);
            sharing
                .map(|(neighbour, _)| Member {
                    neighbour,
                    word: None,
                    offset: None,
                    gone_at: None,
                    gone: false,
                })
                .collect()
        });
        Self { slice, members }
    }

    pub fn edge(&self) -> &Edge {
        self.slice.edge()
    }

    pub fn cell(&self, side: Side) -> &Cell {
        &self.slice.domain.cells[usize::from(self.edge().ends[side])]
    }

    pub fn is_source(&self, side: Side) -> bool {
        matches!(self.cell(side).kind, CellKind::Source { .. })
    }

    pub fn capacity_kw(&self, side: Side) -> Option<f64> {
        match self.cell(side).kind {
            CellKind::Source { capacity_kw, .. } => capacity_kw,
            _ => None,
        }
    }

    /// The member with the lowest key keeps a source's books. None if that is this controller.
    pub fn clerk(&self, side: Side) -> Option<NeighbourIx> {
        let first = self.members[side].first().map(|member| member.neighbour);
        first.filter(|&first| self.slice.neighbours[first].key < self.edge().key)
    }

    /// Whether no member with a lower key is there to speak for the cell.
    pub fn speaks_for(&self, side: Side) -> bool {
        let is_before = |member: &&Member| self.slice.neighbours[member.neighbour].key < self.edge().key;
        self.members[side].iter().take_while(is_before).all(|member| member.gone)
    }

    pub fn hear(&mut self, from: NeighbourIx, words: Vec<Word>) {
        for word in words {
            let Some(side) = Side::BOTH.into_iter().find(|&side| self.cell(side).key == word.cell) else {
                continue;
            };
            if let Some(member) = self.members[side].iter_mut().find(|member| member.neighbour == from) {
                member.word = Some(word);
            }
        }
    }

    pub fn observe(&mut self, now: Time, sides: &[SideReading; 2], silent: &[bool]) {
        for (members, own) in self.members.iter_mut().zip(sides) {
            for member in members {
                let due = now + if own.live { GONE_IF_LIVE_AFTER } else { GONE_AFTER };
                member.gone_at =
                    silent[member.neighbour].then(|| member.gone_at.map_or(due, |at| at.min(due)));
                member.gone = member.gone_at.is_some_and(|at| at <= now);
                let alike = member.word.as_ref().filter(|word| word.live == own.live);
                member.offset = member.offset.or(alike.map(|word| word.changes.wrapping_sub(own.changes)));
            }
        }
    }

    pub fn is_caught_up(&self) -> bool {
        let mut sections = Side::BOTH.into_iter().filter(|&side| !self.is_source(side));
        sections.all(|side| self.members[side].iter().all(|member| member.offset.is_some()))
    }

    /// The verdict on a cell, from the reports about its present outage. None while one that matters is missing.
    pub fn verdict(&self, side: Side, own: SideReading) -> Option<Standing> {
        if own.live {
            return Some(Standing::Sound);
        } else if self.is_source(side) {
            return Some(Standing::Lost);
        }
        let report = |member: &Member| member.word_on_outage(own).map(|word| word.flag);
        let flags = || self.members[side].iter().map(report).chain([Some(own.flag)]);
        if flags().any(|flag| flag == Some(Some(Flag::OutOf))) {
            Some(Standing::Sound)
        } else if flags().any(|flag| flag.is_none()) {
            None
        } else if flags().any(|flag| flag == Some(Some(Flag::Into))) {
            Some(Standing::Lost)
        } else {
            Some(Standing::Sound)
        }
    }

    pub fn is_said_repaired(&self, side: Side, own: SideReading) -> bool {
        self.members[side].iter().filter_map(|member| member.word_on_outage(own)).any(|word| word.repaired)
    }

    pub fn is_apart(&self, side: Side) -> bool {
        self.members[side].iter().any(|member| member.gone_at.is_some())
    }

    /// Whether a poll of the island would end at a member that doesn't answer.
    pub fn has_lost_a_member(&self, side: Side) -> bool {
        self.members[side].iter().any(|member| member.gone)
    }

    /// The member that a poll of the backup goes to next. None at the top.
    pub fn next_up(&self, side: Side) -> Option<NeighbourIx> {
        if self.is_source(side) { self.capacity_kw(side).and(self.clerk(side)) } else { self.feeder(side) }
    }

    /// Whether a poll of the backup would end at a member that doesn't answer.
    pub fn is_cut_off(&self, side: Side) -> bool {
        let next = self.next_up(side);
        self.members[side].iter().any(|member| member.gone && Some(member.neighbour) == next)
    }

    pub fn wakes(&self) -> impl Iterator<Item = Time> {
        self.members.iter().flatten().filter_map(|member| member.gone_at)
    }

    fn words(&self, side: Side) -> impl Iterator<Item = (NeighbourIx, &Word)> {
        self.members[side].iter().filter_map(|member| Some((member.neighbour, member.word.as_ref()?)))
    }

    /// The cell's own load and all that its other members draw from it.
    pub fn members_kw(&self, side: Side) -> Draw {
        let own_kw = crate::picture::load_kw(self.cell(side));
        let draws = self.members[side]
            .iter()
            .map(|member| member.word.as_ref().map_or(Draw::Unknown, |word| word.draw));
        draws.fold(Draw::Kw(own_kw), |sum, draw| match (sum, draw) {
            (Draw::Source, _) | (_, Draw::Source) => Draw::Source,
            (Draw::Kw(sum), Draw::Kw(kw)) => Draw::Kw(sum + kw),
            _ => Draw::Unknown,
        })
    }

    /// What a closed switch has beyond it on this side.
    pub fn beyond(&self, side: Side) -> Draw {
        if self.is_source(side) { Draw::Source } else { self.members_kw(side) }
    }

    fn feeder(&self, side: Side) -> Option<NeighbourIx> {
        self.words(side).find(|(_, word)| word.draw == Draw::Source).map(|(neighbour, _)| neighbour)
    }

    pub fn polls(&self, side: Side) -> impl Iterator<Item = (NeighbourIx, &Poll)> {
        self.words(side).flat_map(|(neighbour, word)| word.polls.iter().map(move |poll| (neighbour, poll)))
    }

    /// The replies of the members, or of one of them. None stands for one that has yet to come.
    pub fn replies(
        &self,
        side: Side,
        only: Option<NeighbourIx>,
        id: PollId,
    ) -> impl Iterator<Item = Option<Reply>> {
        let asked =
            self.members[side].iter().filter(move |member| only.is_none_or(|only| only == member.neighbour));
        asked.map(move |member| {
            member.word.as_ref()?.replies.iter().find(|reply| reply.0 == id).map(|reply| reply.1)
        })
    }
}
