//! How each variation lays out a point's value. One table serves for reading and for writing.

use super::objects::{Header, ParseError, Range, Reader};
use crate::{Flags, Kind, Measurement, Stamp, Value};

/// Each kind's group for present values, and for events.
const GROUPS: [(Kind, u8, u8); 7] = [
    (Kind::Binary, 1, 2),
    (Kind::DoubleBit, 3, 4),
    (Kind::BinaryOutput, 10, 11),
    (Kind::Counter, 20, 22),
    (Kind::FrozenCounter, 21, 23),
    (Kind::Analog, 30, 32),
    (Kind::AnalogOutput, 40, 42),
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Number {
    /// In the top of the flags, or packed with its neighbours if there are none.
    State,
    U16,
    U32,
    I16,
    I32,
    F32,
    F64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Dating {
    Undated,
    Absolute,
    /// Milliseconds after the last common time in the fragment.
    Relative,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Layout {
    pub group: u8,
    pub variation: u8,
    pub kind: Kind,
    pub is_event: bool,
    pub dating: Dating,
    has_flags: bool,
    number: Number,
}

impl Layout {
    /// The kind that a group holds, and whether as events.
    pub fn kind_of(group: u8) -> Option<(Kind, bool)> {
        let (kind, _, events) =
            GROUPS.into_iter().find(|&(_, values, events)| group == values || group == events)?;
        Some((kind, group == events))
    }

    pub fn find(group: u8, variation: u8) -> Option<Layout> {
        use {Dating::*, Number::*};
        let (kind, is_event) = Layout::kind_of(group)?;
        let (has_flags, number, dating) = match (group, variation) {
            (1 | 3 | 10, 1) => (false, State, Undated),
            (1 | 3 | 10, 2) | (2 | 4 | 11, 1) => (true, State, Undated),
            (2 | 4 | 11, 2) => (true, State, Absolute),
            (2 | 4, 3) => (true, State, Relative),
            (20..=23, 1) => (true, U32, Undated),
            (20..=23, 2) => (true, U16, Undated),
            (20, 5) | (21, 9) => (false, U32, Undated),
            (20, 6) | (21, 10) => (false, U16, Undated),
            (21..=23, 5) => (true, U32, Absolute),
            (21..=23, 6) => (true, U16, Absolute),
            (30 | 32 | 40 | 42, 1) => (true, I32, Undated),
            (30 | 32 | 40 | 42, 2) => (true, I16, Undated),
            (30, 3) => (false, I32, Undated),
            (30, 4) => (false, I16, Undated),
            (30 | 32 | 42, 5) | (40, 3) => (true, F32, Undated),
            (30 | 32 | 42, 6) | (40, 4) => (true, F64, Undated),
            (32 | 42, 3) => (true, I32, Absolute),
            (32 | 42, 4) => (true, I16, Absolute),
            (32 | 42, 7) => (true, F32, Absolute),
            (32 | 42, 8) => (true, F64, Absolute),
            _ => return None,
        };
        Some(Layout { group, variation, kind, is_event, dating, has_flags, number })
    }

    /// For a present value, when the master names no variation: with flags, and 32 bits for a number.
    pub fn usual(kind: Kind) -> Layout {
        let variation = if state_bits(kind) > 0 { 2 } else { 1 };
        Layout::find(GROUPS[kind as usize].1, variation).expect("every kind has this variation")
    }

    pub fn of_event(kind: Kind, variation: u8) -> Option<Layout> {
        Layout::find(GROUPS[kind as usize].2, variation)
    }

    /// A variation with no flags says that the point is good. For one that isn't, this gives a variation with flags.
    pub fn honest_about(self, measurement: &Measurement) -> Layout {
        if self.has_flags || (measurement.flags.is_good() && self.holds(measurement.value.number())) {
            return self;
        }
        match self.number {
            Number::U16 | Number::I16 => {
                Layout::find(self.group, 2).expect("every number has 16 bits with flags")
            }
            _ => Layout::usual(self.kind),
        }
    }

    /// Counters roll over, so they always fit.
    fn holds(self, number: f64) -> bool {
        match self.number {
            Number::I16 => f64::from(number.round() as i16) == number.round(),
            Number::I32 => f64::from(number.round() as i32) == number.round(),
            Number::F32 => (number as f32).is_finite(),
            Number::F64 => number.is_finite(),
            Number::State | Number::U16 | Number::U32 => true,
        }
    }

    fn is_packed(self) -> bool {
        self.number == Number::State && !self.has_flags
    }

    fn number_bytes(self) -> usize {
        match self.number {
            Number::State => 0,
            Number::U16 | Number::I16 => 2,
            Number::U32 | Number::I32 | Number::F32 => 4,
            Number::F64 => 8,
        }
    }

    /// The size of one object, without its index.
    pub fn bits(self) -> usize {
        let time_bytes = match self.dating {
            Dating::Undated => 0,
            Dating::Absolute => Stamp::BYTES,
            Dating::Relative => 2,
        };
        match self.is_packed() {
            true => state_bits(self.kind),
            false => 8 * (usize::from(self.has_flags) + self.number_bytes() + time_bytes),
        }
    }

    /// Reads all the objects under a header.
    pub fn read(
        self,
        header: Header,
        reader: &mut Reader,
        common_time: Option<Stamp>,
        into: &mut Vec<Measurement>,
    ) -> Result<(), ParseError> {
        match header.range {
            // Nothing would say whose events they are.
            Range::Count(_) if self.is_event => return Err(header.bad_qualifier()),
            Range::Indexed { .. } if self.is_packed() => return Err(header.bad_qualifier()),
            _ => {}
        }
        let (mut byte, mut bits_left) = (0, 0);
        reader.each(header, |index, reader| {
            if !self.is_packed() {
                into.push(self.read_one(index, reader, common_time)?);
                return Ok(());
            }
            if bits_left == 0 {
                (byte, bits_left) = (reader.byte()?, 8);
            }
            let bits = self.bits();
            let value = Value::from_number(self.kind, (byte & ((1 << bits) - 1)).into());
            (byte, bits_left) = (byte >> bits, bits_left - bits);
            into.push(Measurement { index, value, flags: Flags::ONLINE, stamp: None });
            Ok(())
        })
    }

    fn read_one(
        self,
        index: u16,
        reader: &mut Reader,
        common_time: Option<Stamp>,
    ) -> Result<Measurement, ParseError> {
        let first = if self.has_flags { reader.byte()? } else { Flags::ONLINE.0 };
        let raw = reader.unsigned(self.number_bytes())?;
        let number = match self.number {
            Number::State => (first >> (8 - state_bits(self.kind))).into(),
            Number::U16 | Number::U32 => raw as f64,
            Number::I16 => (raw as i16).into(),
            Number::I32 => (raw as i32).into(),
            Number::F32 => f32::from_bits(raw as u32).into(),
            Number::F64 => f64::from_bits(raw),
        };
        let stamp = match self.dating {
            Dating::Undated => None,
            Dating::Absolute => Some(reader.stamp()?),
            Dating::Relative => {
                Some(Stamp(common_time.ok_or(ParseError::NoCommonTime)?.0 + reader.unsigned(2)?))
            }
        };
        let flags = Flags(first & (0xff >> state_bits(self.kind)));
        Ok(Measurement { index, value: Value::from_number(self.kind, number), flags, stamp })
    }

    /// Writes the object that is `nth` under its header. A relative time must be within 16 bits after `common_time`.
    pub fn write(self, measurement: &Measurement, nth: usize, common_time: Stamp, out: &mut Vec<u8>) {
        let (number, bits) = (measurement.value.number(), state_bits(self.kind));
        if self.is_packed() {
            match (nth * bits % 8, out.last_mut()) {
                (shift @ 1.., Some(shared)) => *shared |= (number as u8) << shift,
                _ => out.push(number as u8),
            }
            return;
        }
        if self.has_flags {
            let state = if bits > 0 { (number as u8) << (8 - bits) } else { 0 };
            let flags =
                if self.holds(number) { measurement.flags } else { measurement.flags | Flags::OVER_RANGE };
            out.push(state | flags.0 & (0xff >> bits));
        }
        match self.number {
            Number::State => {}
            Number::U16 => out.extend((number as u32 as u16).to_le_bytes()),
            Number::U32 => out.extend((number as u32).to_le_bytes()),
            Number::I16 => out.extend((number.round() as i16).to_le_bytes()),
            Number::I32 => out.extend((number.round() as i32).to_le_bytes()),
            Number::F32 => out.extend((number as f32).to_le_bytes()),
            Number::F64 => out.extend(number.to_le_bytes()),
        }
        let stamp = measurement.stamp.unwrap_or(Stamp(0));
        match self.dating {
            Dating::Undated => {}
            Dating::Absolute => stamp.write(out),
            Dating::Relative => out.extend(((stamp.0 - common_time.0) as u16).to_le_bytes()),
        }
    }
}

fn state_bits(kind: Kind) -> usize {
    match kind {
        Kind::Binary | Kind::BinaryOutput => 1,
        Kind::DoubleBit => 2,
        Kind::Counter | Kind::FrozenCounter | Kind::Analog | Kind::AnalogOutput => 0,
    }
}
