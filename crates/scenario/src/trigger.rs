//! An event's `on`: the field values that it waits for.

use crate::Record;
use crate::field::{Fields, Value, Visit};
use crate::object::Item;
use crate::record_field::{FIELDS, Field};
use larkspur_grid::InputError;

/// An `on` may name the `on` of an event's record, which is read by recursion.
const MAX_NESTING: usize = 8;

#[derive(Clone, Debug, PartialEq)]
pub struct Trigger {
    /// Kept apart so that most records are turned away by one comparison.
    ev: Option<&'static str>,
    fields: Vec<(&'static str, Value<'static>)>,
}

impl Trigger {
    /// Waits for any record with this `ev`.
    pub fn ev(name: &'static str) -> Trigger {
        Trigger { ev: Some(name), fields: Vec::new() }
    }

    /// Narrows it, as in `Trigger::ev("command").with("switch", Value::Switch(3))`.
    pub fn with(mut self, name: &'static str, value: Value<'static>) -> Trigger {
        self.fields.push((name, value));
        self.fields.sort_by_key(|(name, _)| FIELDS.iter().position(|(known, _)| known == name));
        self
    }

    /// The `ev` that it waits for, if it names one.
    pub fn ev_name(&self) -> Option<&'static str> {
        self.ev
    }

    /// The value that it wants in a field other than `ev`.
    pub fn field(&self, name: &str) -> Option<&Value<'static>> {
        self.fields.iter().find(|(wanted, _)| *wanted == name).map(|(_, value)| value)
    }

    pub fn matches(&self, record: &Record) -> bool {
        if self.ev.is_some_and(|name| name != record.ev.name()) {
            return false;
        }
        let mut matched = 0;
        record.fields(&mut |name, value| {
            matched += self.fields.iter().filter(|wanted| wanted.0 == name && wanted.1 == value).count();
        });
        matched == self.fields.len()
    }

    pub(crate) fn read(item: &Item<'_>) -> Result<Trigger, InputError> {
        if item.nesting() > MAX_NESTING {
            return Err(item.error(format!("\"on\" is nested more than {MAX_NESTING} deep")));
        }
        let (mut object, mut ev, mut fields) = (item.object()?, None, Vec::new());
        for (name, read) in FIELDS {
            match object.optional(name, read)? {
                Some(Field::Ev(kind)) => ev = Some(kind),
                field => fields.extend(field.map(|field| (*name, field.value()))),
            }
        }
        object.finish()?;
        Ok(Trigger { ev, fields })
    }
}

impl Fields for Trigger {
    fn fields(&self, visit: &mut Visit<'_>) {
        if let Some(name) = self.ev {
            visit("ev", Value::word(name));
        }
        for (name, value) in &self.fields {
            visit(name, value.clone());
        }
    }
}
