//! The planned work that an `open`, a `close` or a `release` is a step of.

use crate::Action;
use crate::action_json::label;
use crate::object::Object;
use crate::record_field::{Field, RecordFields, VisitField};
use larkspur_grid::{End, Grid, InputError, Label, Side};

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Work {
    pub holder: Label,
    pub section: usize,
    /// The work covers both sides of the switch.
    pub other_section: Option<usize>,
}

impl Work {
    /// None unless it is for a section.
    pub fn at_sides(grid: &Grid, switch: usize, sides: [bool; 2], holder: Label) -> Option<Work> {
        let marked = Side::BOTH.into_iter().filter(|&side| sides[side]);
        let mut sections = marked.filter_map(|side| grid.ends(switch)[side].section());
        Some(Work { holder, section: sections.next()?, other_section: sections.next() })
    }

    pub fn sides(self, grid: &Grid, switch: usize) -> [bool; 2] {
        grid.ends(switch).map(|end| self.sections().any(|section| end == End::Section(section)))
    }

    fn sections(self) -> impl Iterator<Item = usize> {
        [self.section].into_iter().chain(self.other_section)
    }

    pub(crate) fn read(object: &mut Object<'_>, action: Action) -> Result<Option<Work>, InputError> {
        let (Action::Open { switch } | Action::Close { switch } | Action::Release { switch }) = action else {
            return Ok(None);
        };
        let Some(holder) = object.optional("holder", label)? else { return Ok(None) };
        let item = object.need("sections")?;
        let is_beside = |&section: &usize| item.grid().ends(switch).contains(&End::Section(section));
        let sections = item.sections()?;
        match sections[..] {
            [section, ref rest @ ..] if rest.len() < 2 && sections.iter().all(is_beside) => {
                Ok(Some(Work { holder, section, other_section: rest.first().copied() }))
            }
            _ => Err(item.expected("one or both of the sections beside the switch")),
        }
    }
}

impl RecordFields for Work {
    fn record_fields(&self, visit: &mut VisitField<'_>) {
        visit(Field::Holder(self.holder.as_str().into()));
        visit(Field::Sections(self.sections().collect()));
    }
}
