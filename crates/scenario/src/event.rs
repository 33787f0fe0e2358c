//! An action, with when it happens and how long it lasts.

use crate::action_json::ACTIONS;
use crate::object::{Item, Object};
use crate::record_field::{Field, RecordFields, VisitField};
use crate::{Action, OrderNumber, Trigger, Work};
use larkspur_grid::{Grid, InputError};
use std::borrow::Cow;

#[derive(Clone, Debug, PartialEq)]
pub struct Event {
    pub at_ms: f64,
    /// Wait from `at_ms` for the first record that matches, then for `after_ms`.
    pub on: Option<Trigger>,
    pub after_ms: f64,
    pub action: Action,
    pub work: Option<Work>,
    /// How long a condition lasts; to the end if none.
    pub for_ms: Option<f64>,
    /// How long before it comes an order was first asked.
    pub age_ms: f64,
    /// In a trace, the id that an order's answer will carry.
    pub order: Option<OrderNumber>,
}

impl RecordFields for Event {
    fn record_fields(&self, visit: &mut VisitField<'_>) {
        visit(Field::AtMs(self.at_ms));
        if let Some(trigger) = &self.on {
            visit(Field::On(Cow::Borrowed(trigger)));
        }
        if self.after_ms > 0.0 {
            visit(Field::AfterMs(self.after_ms));
        }
        self.action.record_fields(visit);
        self.work.iter().for_each(|work| work.record_fields(visit));
        if let Some(for_ms) = self.for_ms {
            visit(Field::ForMs(for_ms));
        }
        if self.age_ms > 0.0 {
            visit(Field::AgeMs(self.age_ms));
        }
        self.order.into_iter().for_each(|id| visit(Field::Order(id.get().into())));
    }
}

impl Event {
    pub fn at(at_ms: f64, action: Action) -> Event {
        Event { at_ms, on: None, after_ms: 0.0, action, work: None, for_ms: None, age_ms: 0.0, order: None }
    }

    pub fn lasting(self, for_ms: f64) -> Event {
        Event { for_ms: Some(for_ms), ..self }
    }

    pub fn on(self, trigger: Trigger, after_ms: f64) -> Event {
        Event { on: Some(trigger), after_ms, ..self }
    }

    /// Reads one event as a scenario spells it. `at_ms` may be left out, for a strike on a running cluster.
    pub fn parse(text: &str, grid: &Grid) -> Result<Event, InputError> {
        let mut object = crate::object::Document { text, first_line: 1, grid, strict: true }.object()?;
        Event::read(&mut object, Some(0.0))
    }

    pub fn to_json(&self, grid: &Grid) -> String {
        crate::field::to_json(self, grid)
    }

    pub(crate) fn read(object: &mut Object<'_>, default_at_ms: Option<f64>) -> Result<Event, InputError> {
        let verb = object.need("do")?;
        let (_, read) = verb.row("event", ACTIONS)?;
        let at_ms = match default_at_ms {
            Some(default) => object.optional("at_ms", Item::ms)?.unwrap_or(default),
            None => object.need("at_ms")?.ms()?,
        };
        let on = object.optional("on", Trigger::read)?;
        let after_ms = object.optional("after_ms", Item::ms)?.unwrap_or(0.0);
        if on.is_none() && after_ms > 0.0 {
            return Err(object
                .error("\"after_ms\" counts from the record that \"on\" waits for, and there is no \"on\""));
        }
        let action = read(object)?;
        let work = Work::read(object, action)?;
        let for_ms = if action.lasts() { object.optional("for_ms", Item::ms)? } else { None };
        let is_order = action.request(verb.grid()).is_some();
        let age_ms = if is_order { object.optional("age_ms", Item::ms)? } else { None };
        object.finish()?;
        Ok(Event { at_ms, on, after_ms, action, work, for_ms, age_ms: age_ms.unwrap_or(0.0), order: None })
    }
}
