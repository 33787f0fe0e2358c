//! What a read asks for. It is all copied at once, so a long answer shows one moment, and later changes are events.

use super::Refusal;
use super::database::Database;
use super::pack::{Answer, Item};
use crate::wire::{Header, Layout, Range, Reader, group};
use crate::{Class, Iin, Kind, Measurement};

/// A header that asks for events.
struct Wish {
    class: Option<Class>,
    kind: Option<Kind>,
    layout: Option<Layout>,
    at_most: usize,
}

pub struct Selection<'a> {
    database: &'a Database,
    serial_number: Option<&'a str>,
    iin: Iin,
    wishes: Vec<Wish>,
    values: Vec<Item>,
    preamble: Vec<u8>,
}

impl<'a> Selection<'a> {
    pub fn new(database: &'a Database, serial_number: Option<&'a str>, iin: Iin) -> Selection<'a> {
        Selection {
            database,
            serial_number,
            iin,
            wishes: Vec::new(),
            values: Vec::new(),
            preamble: Vec::new(),
        }
    }

    /// A header that can't be served doesn't stop the others, as long as they can be found. The first refusal is given.
    pub fn add_all(&mut self, objects: &[u8]) -> Result<(), Refusal> {
        let (mut reader, mut verdict) = (Reader(objects), Ok(()));
        while let Some(header) = reader.header()? {
            if let Range::Sized { .. } = header.range {
                return Err(header.bad_qualifier().into());
            }
            let mut indexes = Vec::new();
            if let Range::Indexed { .. } = header.range {
                reader.each(header, |index, _| {
                    indexes.push(index);
                    Ok(())
                })?;
            }
            verdict = verdict.and(self.add(header, &indexes));
            if self.values.len() > 2 * self.database.all_values().len() {
                self.values.clear();
                return Err(Refusal::ReadTooLarge);
            }
        }
        verdict
    }

    fn add(&mut self, header: Header, indexes: &[u16]) -> Result<(), Refusal> {
        let unknown = Refusal::from(header.unknown());
        match (header.group, header.variation) {
            (group::CLASS, 1) if header.range == Range::All => {
                self.add_values(self.database.all_values(), None)
            }
            (group::CLASS, 1) => return Err(header.bad_qualifier().into()),
            (group::CLASS, variation) => {
                let class = Some(Class::of_variation(variation).ok_or(unknown)?);
                self.wishes.push(Wish { class, kind: None, layout: None, at_most: limit(header)? });
            }
            // The smallest fragment has room for one of these, so the last that is asked for is served.
            (group::ATTRIBUTE, group::SERIAL_NUMBER) => {
                const VISIBLE_STRING: u8 = 1;
                let text = self.serial_number.ok_or(unknown)?.as_bytes();
                let head =
                    [group::ATTRIBUTE, group::SERIAL_NUMBER, 0x00, 0, 0, VISIBLE_STRING, text.len() as u8];
                self.preamble = [&head, text].concat();
            }
            (group::INDICATIONS, 1) => {
                self.preamble =
                    [&[group::INDICATIONS, 1, 0x00, 0, 15][..], &self.iin.0.to_le_bytes()].concat();
            }
            (group, variation) => {
                let (kind, is_event) = Layout::kind_of(group).ok_or(unknown)?;
                let layout =
                    if variation == 0 { None } else { Some(Layout::find(group, variation).ok_or(unknown)?) };
                if !is_event {
                    return self.add_points(header, indexes, kind, layout);
                }
                self.wishes.push(Wish { class: None, kind: Some(kind), layout, at_most: limit(header)? });
            }
        }
        Ok(())
    }

    fn add_points(
        &mut self,
        header: Header,
        indexes: &[u16],
        kind: Kind,
        layout: Option<Layout>,
    ) -> Result<(), Refusal> {
        let spans = match header.range {
            Range::All => vec![(0, u16::MAX)],
            Range::Span { start, stop } => vec![(start, stop)],
            Range::Count(count) => count.checked_sub(1).map(|stop| (0, stop)).into_iter().collect(),
            Range::Sized { .. } => return Err(header.bad_qualifier().into()),
            Range::Indexed { .. } => indexes.iter().map(|&index| (index, index)).collect(),
        };
        let mut verdict = Ok(());
        for (start, stop) in spans {
            let found = self.database.values(kind, start, stop);
            if header.range != Range::All && found.len() <= usize::from(stop - start) {
                verdict = Err(Refusal::NoSuchPoint { group: header.group });
            }
            self.add_values(found, layout);
        }
        verdict
    }

    fn add_values(&mut self, values: impl Iterator<Item = Measurement>, layout: Option<Layout>) {
        self.values.extend(values.map(|measurement| {
            let layout = layout.unwrap_or_else(|| Layout::usual(measurement.value.kind()));
            Item { layout: layout.honest_about(&measurement), measurement, event: None, is_timed: true }
        }));
    }

    /// Events come first and in the order in which they happened, whatever the order of the headers.
    pub fn into_answer(mut self) -> Answer {
        let classes = Class::ALL
            .map(|class| self.wishes.iter().any(|wish| wish.class.is_none_or(|only| only == class)));
        let mut items = Vec::new();
        for event in self.database.events(classes) {
            let wants_it = |wish: &&mut Wish| {
                let is_of_class = wish.class.is_none_or(|class| class == event.id.class);
                wish.at_most > 0 && is_of_class && wish.kind.is_none_or(|kind| kind == event.layout.kind)
            };
            if let Some(wish) = self.wishes.iter_mut().find(wants_it) {
                wish.at_most -= 1;
                items.push(Item { layout: wish.layout.unwrap_or(event.layout), ..event.into() });
            }
        }
        items.append(&mut self.values);
        Answer::new(self.preamble, items)
    }
}

fn limit(header: Header) -> Result<usize, Refusal> {
    match header.range {
        Range::All => Ok(usize::MAX),
        Range::Count(count) => Ok(count.into()),
        Range::Span { .. } | Range::Indexed { .. } | Range::Sized { .. } => {
            Err(header.bad_qualifier().into())
        }
    }
}
