//! The switch's part in bars. `crate::bars` has the rules, and nothing outside this module can touch their state.
//!
//! `marking` keeps the marks, `leave` and `ways` ask and answer for leave, and `dating` and `calls` tell how old a bar is.
//! `joins` follows the closes that land in the dark.

mod calls;
mod dating;
mod joins;
mod leave;
mod marking;
mod ways;

use crate::bars::OpenFor;
use crate::bars::dates::{Dates, Dating, Overrules};
use crate::bars::ended::EndedBars;
use crate::bars::hand_feed::HandFeed;
use crate::bars::joins::Joins;
use crate::bars::last_words::LastWords;
use crate::bars::leave::Inquiry;
use crate::bars::marks::{Marks, spell_of};
use crate::bars::silences::Silences;
use crate::bars::watch::{Watch, hash_counts};
use crate::bars::way::{Way, WayAnswer, WayQuestion};
use crate::members::Members;
use crate::message::{Answers, Query};
use crate::switch::Stance;
use larkspur_grid::Side;
use larkspur_switchgear::{Reading, Time};

#[derive(Clone, Debug, Default, Hash)]
pub struct Bars {
    marks: [Marks; 2],
    watch: Watch,
    /// For each side: it opened on watch under a hold, behind a relay that is late, and has yet to have that borne out.
    seemed_dark: [bool; 2],
    /// When it first heard, meanwhile, that the supply of that side was back.
    supply_said_live_at: [Option<Time>; 2],
    open_for: OpenFor,
    /// Its last look at its own opening, until the supply has had time to come and go. `open_for` leaves out a freeze.
    was_opening_at: Option<Time>,
    /// For each side, the questions that it asks and answers there.
    inquiries: [Inquiry; 2],
    ways: [Way; 2],
    last_words: [LastWords; 2],
    /// It started with no marks, and has stood open and held since.
    has_forgotten: bool,
    joins: [Joins; 2],
    /// Each side's count of voltage changes at its last look.
    changes_seen: [Option<u32>; 2],
    /// Each side's spell by the driver's own count. A stand-in's would not outlast a restart.
    spells: [u8; 2],
    /// The count of openings when it last saw its own dead time, with no hold.
    openings_in_dead_time: Option<u8>,
    /// For each side: the other side's count of voltage changes when the switch last joined the two, or last had leave.
    supply_counts: [Option<u32>; 2],
    dates: Dates,
    silences: [Silences; 2],
    /// For each side: it stands open with no leave, and has heard of a bar above.
    is_bound: [bool; 2],
    /// Each side's marks before the switch last closed or turned. They come back if it opens with that side still unfed.
    marks_before: [Marks; 2],
    /// For each side: it has set off to close with no leave for it, and has had neither leave nor voltage since.
    set_off_barred: [bool; 2],
    ended_bars: [EndedBars; 2],
    hand_feeds: [HandFeed; 2],
    /// It has trapped the key of a side that the driver may still show as spared. Nothing may rest on that key yet.
    has_unsaved_trap: bool,
    /// A census on live line has turned it round, as one in an island may. With when it first looked since.
    unproved_turn: Option<Option<Time>>,
}

impl Bars {
    pub fn marks(&self) -> [Marks; 2] {
        self.marks
    }

    pub fn watch(&self) -> &Watch {
        &self.watch
    }

    pub fn open_for(&self) -> OpenFor {
        self.open_for
    }

    pub fn has_unsaved_trap(&self) -> bool {
        self.has_unsaved_trap
    }

    pub fn question(&self, side: Side, members: &Members) -> Option<Query> {
        self.inquiries[side].query(members)
    }

    pub fn answers_to(&self, side: Side, member: usize) -> Answers {
        self.inquiries[side].given_to(member)
    }

    /// What it asks of these members, which are on this side.
    pub fn way_question(&self, side: Side, members: &Members) -> Option<WayQuestion> {
        self.ways[side.other()].question(members)
    }

    pub fn way_answer_to(&self, side: Side, member: usize) -> Option<WayAnswer> {
        self.ways[side].given_to(member)
    }

    pub fn was_free(&self, side: Side, members: &Members, member: usize) -> bool {
        self.last_words[side].was_free(members, member)
    }

    pub fn joins(&self, side: Side) -> Vec<u32> {
        self.joins[side].ids().to_vec()
    }

    pub fn dating(&self, side: Side, ends_line: bool) -> Dating {
        self.dates.sides[side].say(ends_line)
    }

    /// Call it with each of the driver's own readings.
    pub fn note_counts(&mut self, raw: &Reading) {
        self.watch.counts_hash = hash_counts(raw);
        self.spells = raw.sides.map(|side| spell_of(side.changes));
    }

    pub fn note_open_for(&mut self, open_for: OpenFor) {
        self.open_for = self.open_for.max(open_for);
    }

    /// An `open` has come for a switch that is held already.
    pub fn renew_hold(&mut self) {
        self.dates.is_hold_asked_again = true;
    }

    pub fn overrules(&self) -> Overrules {
        self.dates.overrules
    }

    /// For the operator's closes that follow.
    pub fn let_overrule(&mut self, overrules: Overrules) {
        self.dates.overrules = overrules;
    }

    pub fn assert_invariants(&self, stance: Stance, feeds: Option<Side>) {
        for side in Side::BOTH {
            let marks = self.marks[side];
            assert!(feeds != Some(side) || !marks.spared, "a switch spares the side that it feeds");
            assert!(stance == Stance::Open || !marks.has_leave, "leave outlasts a close");
            assert!(!(marks.is_left && marks.has_leave), "line that is left to an operator has leave");
            assert!(!(marks.is_left && marks.spared), "line that has been live is left to an operator");
            assert!(!self.is_bound[side] || stance == Stance::Open, "a closed switch waits for leave");
        }
    }

    fn is_silent(&self, side: Side, member: usize) -> bool {
        self.silences[side].has(member)
    }

    /// The marks that this side would get back if the switch opened now.
    fn marks_in_hand(&self, side: Side) -> Marks {
        let before = if self.watch.unfed[side] { self.marks_before[side] } else { Marks::default() };
        let has_leave = before.has_leave || self.inquiries[side.other()].is_dark_above();
        Marks { has_leave: has_leave && !self.marks[side].is_left, ..before }
    }

    /// Call it before a close or a turn takes this side's marks off.
    fn put_marks_by(&mut self, side: Side) {
        let (in_hand, marks) = (self.marks_in_hand(side), self.marks[side]);
        self.marks_before[side] = marks.or(in_hand);
        self.watch.unfed[side] = true;
    }
}
