//! Each holder's tag, as the controllers round a section tell of it.

use super::{Testimony, Witness, text};
use jiff::Timestamp;
use larkspur_grid::{Card, Holder, Label, Side};
use larkspur_mesh::Tag;
use serde::Serialize;
use std::fmt;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Whose {
    Named,
    Unnamed,
    Unknown,
    /// A relay's own, set at its panel here or further up.
    Relay,
    /// No relay above has one, but a tag of unknown holders stands for one that may have left the grid.
    Kept,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct TagRow {
    pub section: String,
    /// Where it hangs.
    pub switch: String,
    pub whose: Whose,
    pub holder: Option<Label>,
    pub reference: Option<Label>,
    pub since: Option<Timestamp>,
    pub confirmed: bool,
    /// It is the tag of a relay further up, and `switch` only hands it on.
    pub handed_on: bool,
    /// The section whose tag of unknown holders keeps it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub kept_by: Option<String>,
}

impl Testimony<'_> {
    pub fn tags(&self) -> Vec<TagRow> {
        self.witnesses.iter().flat_map(Witness::tags).collect()
    }
}

impl Witness<'_> {
    /// A controller on another revision of the grid, as after a bypass, may know the section by another name. Its tags
    /// are on this line all the same, though the boundary has not confirmed them.
    pub(crate) fn tags_under_another_name(&self, section: &str) -> Vec<TagRow> {
        let has_other_name = self.status.sides.iter().all(|side| side.id != section);
        let tags = has_other_name.then(|| self.tags()).into_iter().flatten();
        tags.map(|tag| TagRow { section: section.to_owned(), confirmed: false, ..tag }).collect()
    }

    /// Its switch has a tag on that side, or hands one on.
    pub(crate) fn binds(&self, side: Side) -> bool {
        self.status.sides[side].tag.is_some_and(|tag| tag != Tag::Copy)
    }

    pub(crate) fn tags(&self) -> Vec<TagRow> {
        let says = self.says();
        let row = |whose, card: Card| TagRow {
            section: says.id.clone(),
            switch: self.id.to_owned(),
            whose,
            holder: card.writing.name,
            reference: card.writing.reference,
            since: card.hung_ms.and_then(|ms| Timestamp::from_second((ms / 1000) as i64).ok()),
            confirmed: says.confirms(card.holder),
            handed_on: false,
            kept_by: None,
        };
        let mut rows = Vec::from_iter(says.holders.iter().map(|&card| match card.holder {
            Holder::Named(_) => row(Whose::Named, card),
            Holder::Unnamed => row(Whose::Unnamed, card),
            Holder::Unknown => row(Whose::Unknown, card),
        }));
        let binds = Side::BOTH.map(|side| self.binds(side));
        let is_at_panel = self.status.reading.sides[self.side].panel_tag;
        let is_listed = match is_at_panel {
            // One that covers neither side, as at a tie, is listed on both.
            true => binds[self.side] || !binds[self.side.other()],
            false => binds[self.side] && says.holders.is_empty(),
        };
        if is_listed {
            rows.push(TagRow { handed_on: !is_at_panel, ..row(Whose::Relay, Card::blank(Holder::Unknown)) });
        }
        rows
    }
}

impl TagRow {
    /// One phrase for them all.
    pub fn list(rows: &[TagRow]) -> String {
        Vec::from_iter(rows.iter().map(TagRow::to_string)).join("; ")
    }
}

impl fmt::Display for TagRow {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.whose, self.holder) {
            (_, Some(name)) => write!(f, "{:?}", name.as_str()),
            (Whose::Named, None) => f.write_str("a holder whose name was not sent"),
            (Whose::Unnamed, _) => f.write_str("an unnamed holder"),
            (Whose::Unknown, _) => f.write_str("UNKNOWN HOLDERS"),
            (Whose::Relay, _) if self.handed_on && !self.confirmed => {
                f.write_str("a switch further up that has not been found, whose tag is handed on")
            }
            (Whose::Relay, _) if self.handed_on => {
                f.write_str("a relay further up, whose own tag is handed on")
            }
            (Whose::Relay, _) => f.write_str("a relay's own panel"),
            (Whose::Kept, _) => {
                let section = text::plain(self.kept_by.as_deref().unwrap_or_default());
                write!(f, "the unknown holders of {section}, whose tag is handed on")
            }
        }?;
        write!(f, " at {}", text::plain(&self.switch))?;
        self.reference.iter().try_for_each(|it| write!(f, ", reference {:?}", it.as_str()))?;
        self.since.iter().try_for_each(|since| write!(f, ", since {since}"))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct TagsReport {
    pub tags: Vec<TagRow>,
    /// Where more tags may hang.
    pub unknown: Vec<Unheard>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Unheard {
    pub section: String,
    pub switches: Vec<String>,
    pub cause: Cause,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    Silent,
    Starting,
    OtherRevision,
    Unasked,
}

impl TagsReport {
    /// That switch was heard, and this holder has no tag there.
    pub fn rules_out(&self, holder: Holder, switch: &str) -> bool {
        let is_its = |row: &TagRow| match holder {
            Holder::Named(name) => row.whose == Whose::Named && row.holder.is_none_or(|it| it == name),
            Holder::Unnamed => row.whose == Whose::Unnamed,
            Holder::Unknown => row.whose == Whose::Unknown,
        };
        self.unknown.iter().flat_map(|unheard| &unheard.switches).all(|id| id != switch)
            && !self.tags.iter().any(|row| row.switch == switch && is_its(row))
    }

    pub fn add(&mut self, section: &str, testimony: &Testimony) {
        self.tags.extend(testimony.tags());
        let starting = testimony.witnesses.iter().filter(|it| !it.status.ready).map(|it| &it.id);
        let silent = testimony.silent.iter().filter(|id| !testimony.of_other_revision.contains(id));
        let causes = [
            (Cause::Silent, Vec::from_iter(silent)),
            (Cause::Starting, starting.collect()),
            (Cause::OtherRevision, testimony.of_other_revision.iter().collect()),
            (Cause::Unasked, testimony.unasked.iter().collect()),
        ];
        for (cause, ids) in causes.into_iter().filter(|(_, ids)| !ids.is_empty()) {
            let switches = ids.into_iter().map(|&id| id.to_owned()).collect();
            self.unknown.push(Unheard { section: section.to_owned(), switches, cause });
        }
    }
}

impl fmt::Display for Unheard {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (section, switches) = (text::plain(&self.section), text::list(&self.switches));
        let (tags, cause) = match self.cause {
            Cause::Silent => ("tags", ""),
            Cause::Starting => ("more tags", ", where a controller has yet to catch up since its start"),
            Cause::OtherRevision => ("more tags", ", where a controller runs another revision of the grid"),
            Cause::Unasked => ("tags", ", which a controller has on its boundary and this roster hasn't"),
        };
        write!(f, "It is unknown whether {section} has {tags} at {switches}{cause}.")
    }
}

impl fmt::Display for TagsReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for tag in &self.tags {
            let doubt = if tag.confirmed { "" } else { " It is NOT CONFIRMED." };
            writeln!(f, "{} is tagged by {tag}.{doubt}", text::plain(&tag.section))?;
        }
        for unheard in &self.unknown {
            writeln!(f, "{unheard}")?;
        }
        if self.tags.iter().any(|tag| tag.whose == Whose::Unknown) {
            writeln!(
                f,
                "Once every crew is clear, `untag --unknown-holders` lifts a tag of unknown holders."
            )?;
        }
        if self.tags.is_empty() && self.unknown.is_empty() {
            writeln!(f, "No tag hangs.")?;
        }
        Ok(())
    }
}
