//! A master ends only a hold that it had been told of when it selected.
//!
//! A select may have waited in the network, so its arrival doesn't date the dispatcher's decision. What the master had
//! acknowledged before it does. A close can also feed line behind another switch's hold, so every hold counts.

use crate::commands::{Control, Instruction};
use crate::events::{Event, EventNumber};
use crate::kind::{Kind, Verb};
use larkspur_mesh::Time;
use larkspur_operator::watch::{self, Field};
use std::collections::BTreeMap;

pub struct Holds {
    /// How many of the field's watches are the substation's own.
    watches: usize,
    /// The newest event that showed a hold, or may hide one.
    newest: EventNumber,
    /// The first event that each control's last selector had not acknowledged.
    lacked_at_select: BTreeMap<Control, EventNumber>,
    /// These wait for polls that begin after that time, since a hold may have come that the gateway has yet to hear of.
    waiting: Vec<(Instruction, Time)>,
}

pub enum Finding {
    Informed(Instruction),
    Uninformed(Control),
}

impl Holds {
    pub fn new(watches: usize) -> Self {
        Self { watches, newest: 0, lacked_at_select: BTreeMap::new(), waiting: Vec::new() }
    }

    pub fn may_be_shown_by(event: &Event) -> bool {
        event
            .change()
            .is_none_or(|it| it.point.kind == Kind::Watched(watch::Kind::Held) && it.value.code == 1)
    }

    pub fn note_shown(&mut self, event: EventNumber) {
        self.newest = event;
    }

    pub fn note_select(&mut self, control: Control, first_unacknowledged: EventNumber) {
        self.lacked_at_select.insert(control, first_unacknowledged);
    }

    /// Gives an instruction back if it can end no hold. Any other comes out of [`Holds::look`].
    pub fn screen(&mut self, now: Time, instruction: Instruction) -> Option<Instruction> {
        if !(instruction.on && Verb::OF_SWITCH.contains(&instruction.control.1)) {
            return Some(instruction);
        }
        self.waiting.push((instruction, now));
        None
    }

    /// All of the field's news must have been told first.
    pub fn look(&mut self, field: &mut Field) -> Vec<Finding> {
        let watches = self.watches;
        let is_ready = |&mut (_, since): &mut (Instruction, Time)| {
            (0..watches).filter(|&watch| !field.refresh(watch, since)).count() == 0
        };
        let judge =
            |(instruction, _): (Instruction, Time)| match self.lacked_at_select.get(&instruction.control) {
                Some(&lacked) if self.newest < lacked => Finding::Informed(instruction),
                _ => Finding::Uninformed(instruction.control),
            };
        self.waiting.extract_if(.., is_ready).map(judge).collect()
    }
}
