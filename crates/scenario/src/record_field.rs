//! Every field that a trace record can have. A record can be written only from these, and an event's `on` reads
//! them all, so there is no field that `on` can't name.

use crate::action_json::ACTIONS;
use crate::field::{Fields, Value, Visit, Word};
use crate::object::Item;
use crate::record::RECORDS;
use crate::{Cause, Disk, DiskState, Latch, Trigger};
use larkspur_grid::{InputError, Position, Reason};
use std::borrow::Cow;

pub(crate) type VisitField<'v> = dyn FnMut(Field<'_>) + 'v;

/// A record, or a part of one.
pub(crate) trait RecordFields {
    fn record_fields(&self, visit: &mut VisitField<'_>);
}

impl<T: RecordFields> Fields for T {
    fn fields(&self, visit: &mut Visit<'_>) {
        self.record_fields(&mut |field| visit(field.name(), field.value()));
    }
}

type ReadField = fn(&Item<'_>) -> Result<Field<'static>, InputError>;

/// A row gives a field's name, its variant, how it is read and how it becomes a [`Value`].
macro_rules! fields {
    ($($name:literal $variant:ident($type:ty), $read:expr, $value:expr;)*) => {
        pub(crate) enum Field<'a> {
            $($variant($type)),*
        }

        pub(crate) const FIELDS: &[(&str, ReadField)] = &[$(($name, |item| $read(item).map(Field::$variant))),*];

        impl<'a> Field<'a> {
            pub fn name(&self) -> &'static str {
                match self {
                    $(Field::$variant(_) => $name),*
                }
            }

            pub fn value(self) -> Value<'a> {
                match self {
                    $(Field::$variant(inner) => $value(inner)),*
                }
            }
        }
    };
}

fields! {
    "ev" Ev(&'static str), record_name, Value::word;
    "do" Do(&'static str), action_name, Value::word;
    "by" By(usize), Item::switch, Value::Switch;
    "switch" Switch(usize), Item::switch, Value::Switch;
    "section" Section(usize), Item::section, Value::Section;
    "sections" Sections(Cow<'a, [usize]>), sections, Value::Sections;
    "source" Source(usize), Item::source, Value::Source;
    "between" Between([usize; 2]), link, Value::Link;
    "to" To(Target), target, Target::value;
    "position" Position(Position), Item::word, Word::value;
    "cause" Cause(Cause), Item::word, Word::value;
    "latch" Latch(Latch), Item::word, Word::value;
    "set" Set(bool), Item::flag, Value::Flag;
    "reason" Reason(Reason), Item::word, Word::value;
    "disk" Disk(Disk), Item::word, Word::value;
    "state" State(DiskState), Item::word, Word::value;
    "version" Version(u64), Item::count, Value::Count;
    "order" Order(u64), Item::count, Value::Count;
    "detail" Detail(Cow<'a, str>), text, Value::Text;
    "holder" Holder(Cow<'a, str>), text, Value::Text;
    "unknown_holders" UnknownHolders(bool), Item::flag, Value::Flag;
    "one_way" OneWay(bool), Item::flag, Value::Flag;
    "all" All(bool), Item::flag, Value::Flag;
    "no_reclose" NoReclose(bool), Item::flag, Value::Flag;
    "known" Known(bool), Item::flag, Value::Flag;
    "made_safe" MadeSafe(bool), Item::flag, Value::Flag;
    "trips" Trips(u64), Item::count, Value::Count;
    "kw" Kw(f64), Item::number, Value::Number;
    "t" T(f64), Item::number, Value::Number;
    "at_ms" AtMs(f64), Item::number, Value::Number;
    "on" On(Cow<'a, Trigger>), trigger, Value::Trigger;
    "after_ms" AfterMs(f64), Item::number, Value::Number;
    "age_ms" AgeMs(f64), Item::number, Value::Number;
    "for_ms" ForMs(f64), Item::number, Value::Number;
    "island_ms" IslandMs(f64), Item::number, Value::Number;
    "delay_ms" DelayMs(f64), Item::number, Value::Number;
    "clock_back_ms" ClockBackMs(f64), Item::number, Value::Number;
    "loss" Loss(f64), Item::share, Value::Number;
    "burst_ms" BurstMs(f64), Item::number, Value::Number;
    "since_ms" SinceMs(f64), Item::number, Value::Number;
    "differs" Differs(bool), Item::flag, Value::Flag;
    "datagrams" Datagrams(u64), Item::count, Value::Count;
    "radio_bytes" RadioBytes(u64), Item::count, Value::Count;
    "radio_bytes_max" RadioBytesMax(u64), Item::count, Value::Count;
    "dropped_by_accident" DroppedByAccident(u64), Item::count, Value::Count;
    "delayed_by_accident" DelayedByAccident(u64), Item::count, Value::Count;
    "memory_kib" MemoryKib(u64), Item::count, Value::Count;
    "memory_kib_max" MemoryKibMax(u64), Item::count, Value::Count;
    "cpu_ms" CpuMs(u64), Item::count, Value::Count;
    "cpu_ms_max" CpuMsMax(u64), Item::count, Value::Count;
    "fell_behind" FellBehind(Cow<'a, str>), text, Value::Text;
    "starved" Starved(Cow<'a, str>), text, Value::Text;
}

/// Where a switch is to move, or the switch that is to take over its load.
pub(crate) enum Target {
    Position(Position),
    Switch(usize),
}

impl Target {
    fn value(self) -> Value<'static> {
        match self {
            Target::Position(position) => position.value(),
            Target::Switch(switch) => Value::Switch(switch),
        }
    }
}

fn target(item: &Item<'_>) -> Result<Target, InputError> {
    item.word().map(Target::Position).or_else(|error| item.switch().map(Target::Switch).map_err(|_| error))
}

fn record_name(item: &Item<'_>) -> Result<&'static str, InputError> {
    item.row("record", RECORDS).map(|(name, _)| *name)
}

fn action_name(item: &Item<'_>) -> Result<&'static str, InputError> {
    item.row("event", ACTIONS).map(|(name, _)| *name)
}

fn sections(item: &Item<'_>) -> Result<Cow<'static, [usize]>, InputError> {
    item.sections().map(Cow::Owned)
}

fn link(item: &Item<'_>) -> Result<[usize; 2], InputError> {
    item.pair(Item::switch)
}

fn text(item: &Item<'_>) -> Result<Cow<'static, str>, InputError> {
    item.text().map(|text| Cow::Owned(text.into_owned()))
}

fn trigger(item: &Item<'_>) -> Result<Cow<'static, Trigger>, InputError> {
    Trigger::read(item).map(Cow::Owned)
}
