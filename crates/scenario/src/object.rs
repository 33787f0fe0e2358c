//! Reads one JSON object field by field, turning ids into indices and keeping the place for errors.

use crate::field::Word;
use larkspur_grid::json::{explain, unknown};
use larkspur_grid::{Grid, InputError};
use serde::de::{Deserialize, Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;
use std::borrow::Cow;

/// A year: far above any run, and still exact in microseconds.
pub(crate) const MAX_MS: f64 = 365.0 * 86_400_000.0;

#[derive(serde::Deserialize)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

struct Entries<'a>(Vec<(Cow<'a, str>, &'a RawValue)>);

impl<'de> Deserialize<'de> for Entries<'de> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Entries(Vec::with_capacity(8)))
    }
}

impl<'de> Visitor<'de> for Entries<'de> {
    type Value = Self;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut map: A) -> Result<Self, A::Error> {
        while let Some((Text(name), value)) = map.next_entry()? {
            self.0.push((name, value));
        }
        Ok(self)
    }
}

/// The text that values are borrowed from, which gives each its line.
#[derive(Clone, Copy)]
pub(crate) struct Document<'a> {
    pub text: &'a str,
    pub first_line: usize,
    pub grid: &'a Grid,
    /// Unknown fields are errors in a scenario, and ignored in a trace.
    pub strict: bool,
}

/// One value, with its place.
pub(crate) struct Item<'a> {
    document: Document<'a>,
    json: &'a str,
    parent: Cow<'a, str>,
    name: &'static str,
}

pub(crate) struct Object<'a> {
    item: Item<'a>,
    entries: Vec<(Cow<'a, str>, &'a RawValue)>,
    asked: Vec<&'static str>,
}

impl<'a> Document<'a> {
    pub fn object(self) -> Result<Object<'a>, InputError> {
        let item = Item { document: self, json: self.text, parent: Cow::Borrowed(""), name: "" };
        let Entries(entries) =
            serde_json::from_str(self.text).map_err(|error| explain(&error, self.first_line, ""))?;
        Ok(Object { item, entries, asked: Vec::new() })
    }
}

impl<'a> Object<'a> {
    pub fn get(&mut self, name: &'static str) -> Option<Item<'a>> {
        let document = self.item.document;
        if document.strict {
            self.asked.push(name);
        }
        let (_, value) = self.entries.iter().find(|(key, value)| key == name && value.get() != "null")?;
        Some(Item { document, json: value.get(), parent: self.item.path(), name })
    }

    /// The field's value if it is there.
    pub fn optional<T>(
        &mut self,
        name: &'static str,
        read: impl FnOnce(&Item<'a>) -> Result<T, InputError>,
    ) -> Result<Option<T>, InputError> {
        self.get(name).as_ref().map(read).transpose()
    }

    pub fn need(&mut self, name: &'static str) -> Result<Item<'a>, InputError> {
        self.get(name).ok_or_else(|| {
            let misspelt = self.entries.iter().map(|(key, _)| key).find(|key| {
                *key != name
                    && !self.asked.contains(&key.as_ref())
                    && strsim::jaro(&key.to_lowercase(), name) > 0.8
            });
            match misspelt {
                Some(key) if self.item.document.strict => self.error(unknown("field", key, [name])),
                _ => self.error(format!("the field {name:?} is missing")),
            }
        })
    }

    pub fn error(&self, cause: impl ToString) -> InputError {
        self.item.error(cause)
    }

    /// Fails on a field that nothing asked for, or that is given twice.
    pub fn finish(&self) -> Result<(), InputError> {
        if !self.item.document.strict {
            return Ok(());
        }
        for (index, (key, value)) in self.entries.iter().enumerate() {
            let error = |cause| {
                Item { json: value.get(), parent: self.item.path(), name: "", ..self.item }.error(cause)
            };
            if !self.asked.contains(&key.as_ref()) {
                return Err(error(unknown("field", key, self.asked.iter().copied())));
            }
            if self.entries[..index].iter().any(|(earlier, _)| earlier == key) {
                return Err(error(format!("the field {key:?} is given twice")));
            }
        }
        Ok(())
    }
}

impl<'a> Item<'a> {
    fn path(&self) -> Cow<'a, str> {
        match (self.parent.as_ref(), self.name) {
            ("", name) => Cow::Borrowed(name),
            (_, "") => self.parent.clone(),
            (parent, name) => Cow::Owned(format!("{parent}.{name}")),
        }
    }

    pub fn error(&self, cause: impl ToString) -> InputError {
        let cause = cause.to_string();
        let Document { text, first_line, .. } = self.document;
        let offset = self.json.as_ptr().addr() - text.as_ptr().addr();
        let line = first_line + text[..offset].matches('\n').count();
        match self.path().as_ref() {
            "" => InputError::new(format!("line {line}"), cause),
            path => InputError::new(format!("line {line}, {path}"), cause),
        }
    }

    pub fn expected(&self, what: &str) -> InputError {
        self.error(format!("expected {what}, found {}", self.json.chars().take(60).collect::<String>()))
    }

    fn parse<T: Deserialize<'a>>(&self, what: &str) -> Result<T, InputError> {
        serde_json::from_str(self.json).map_err(|_| self.expected(what))
    }

    pub fn object(&self) -> Result<Object<'a>, InputError> {
        let Entries(entries) = self.parse("an object")?;
        Ok(Object { item: Item { parent: self.parent.clone(), ..*self }, entries, asked: Vec::new() })
    }

    pub fn list(&self) -> Result<Vec<Item<'a>>, InputError> {
        let (values, path) = (self.parse::<Vec<&RawValue>>("a list")?, self.path());
        let item = |(index, value): (usize, &'a RawValue)| Item {
            document: self.document,
            json: value.get(),
            parent: Cow::Owned(format!("{path}[{index}]")),
            name: "",
        };
        Ok(values.into_iter().enumerate().map(item).collect())
    }

    pub fn pair<T>(&self, read: impl Fn(&Item<'a>) -> Result<T, InputError>) -> Result<[T; 2], InputError> {
        match self.list()?.as_slice() {
            [first, second] => Ok([read(first)?, read(second)?]),
            _ => Err(self.expected("a list of two")),
        }
    }

    pub fn text(&self) -> Result<Cow<'a, str>, InputError> {
        self.parse("text in quotes").map(|Text(text)| text)
    }

    pub fn flag(&self) -> Result<bool, InputError> {
        self.parse("true or false")
    }

    pub fn count(&self) -> Result<u64, InputError> {
        // Tools whose only numbers are floats write 7 as 7.0.
        let digits = self.json.strip_suffix(".0").unwrap_or(self.json);
        digits.parse().map_err(|_| self.expected("a whole number from 0 to 2^64 - 1"))
    }

    pub fn number(&self) -> Result<f64, InputError> {
        self.parse("a number")
    }

    pub fn within(&self, low: f64, high: f64) -> Result<f64, InputError> {
        let number = self.number()?;
        if (low..=high).contains(&number) {
            Ok(number)
        } else {
            Err(self.expected(&format!("a number from {low} to {high}")))
        }
    }

    pub fn ms(&self) -> Result<f64, InputError> {
        self.within(0.0, MAX_MS)
    }

    pub fn share(&self) -> Result<f64, InputError> {
        self.within(0.0, 1.0)
    }

    pub fn word<W: Word>(&self) -> Result<W, InputError> {
        let text = self.text()?;
        let found = W::WORDS.iter().find(|(_, word)| *word == text).map(|(value, _)| *value);
        found.ok_or_else(|| self.error(unknown("value", &text, W::WORDS.iter().map(|(_, word)| *word))))
    }

    /// The row of the table that it names.
    pub fn row<'t, T>(
        &self,
        what: &str,
        table: &'t [(&'static str, T)],
    ) -> Result<&'t (&'static str, T), InputError> {
        let text = self.text()?;
        let found = table.iter().find(|(name, _)| *name == text);
        found.ok_or_else(|| self.error(unknown(what, &text, table.iter().map(|(name, _)| *name))))
    }

    /// How many fields of its own name it is in, counting itself.
    pub fn nesting(&self) -> usize {
        self.path().split('.').filter(|name| *name == self.name).count()
    }

    pub fn grid(&self) -> &'a Grid {
        self.document.grid
    }

    pub fn switch(&self) -> Result<usize, InputError> {
        let (id, grid) = (self.text()?, self.grid());
        let ids = grid.switches().iter().map(|switch| switch.id.as_str());
        if grid.manual_switch(&id).is_some() {
            return Err(self.error(format!(
                "{id:?} is manual in the grid file, so it stands as it is for the whole run"
            )));
        }
        grid.switch_index(&id).ok_or_else(|| self.error(unknown("switch", &id, ids)))
    }

    pub fn section(&self) -> Result<usize, InputError> {
        let (id, grid) = (self.text()?, self.grid());
        let ids = grid.sections().iter().map(|section| section.id.as_str());
        let cause = || match grid.section_holding(&id).map(|whole| &grid.sections()[whole].id) {
            Some(whole) => format!("manual switches make {id:?} part of {whole:?}; name that"),
            None => unknown("section", &id, ids),
        };
        grid.section_index(&id).ok_or_else(|| self.error(cause()))
    }

    pub fn source(&self) -> Result<usize, InputError> {
        let (id, grid) = (self.text()?, self.grid());
        let ids = grid.sources().iter().map(|source| source.id.as_str());
        grid.source_index(&id).ok_or_else(|| self.error(unknown("source", &id, ids)))
    }

    pub fn sections(&self) -> Result<Vec<usize>, InputError> {
        self.list()?.iter().map(Item::section).collect()
    }
}
