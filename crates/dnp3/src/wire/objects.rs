//! Object headers, which say what follows and for which indexes.

use crate::Stamp;

/// The groups that hold no point's value.
pub mod group {
    pub const ATTRIBUTE: u8 = 0;
    pub const CONTROL: u8 = 12;
    pub const TIME: u8 = 50;
    pub const COMMON_TIME: u8 = 51;
    pub const DELAY: u8 = 52;
    pub const CLASS: u8 = 60;
    pub const INDICATIONS: u8 = 80;
    pub const AUTHENTICATION: u8 = 120;

    /// The variation of [`ATTRIBUTE`].
    pub const SERIAL_NUMBER: u8 = 248;
    /// The index in [`INDICATIONS`].
    pub const RESTART_BIT: u8 = 7;
}

/// Why the rest of a fragment can't be read. Objects carry no length, so nothing after the flaw can be found.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ParseError {
    /// The bytes ran out.
    #[error("the message ends in the middle of an object")]
    Truncated,
    /// The object is outside the subset, or has no place in this message.
    #[error("group {group} variation {variation} is not supported")]
    UnknownObject { group: u8, variation: u8 },
    /// The qualifier is outside the subset, or makes no sense for the object.
    #[error("qualifier {qualifier:#04x} is not supported for group {group} variation {variation}")]
    BadQualifier { group: u8, variation: u8, qualifier: u8 },
    /// A range stops before it starts.
    #[error("the range of indexes from {start} to {stop} runs backwards")]
    BackwardRange { start: u16, stop: u16 },
    /// A relative time has nothing to be relative to.
    #[error("an event has a relative time, but no common time (group 51) comes before it")]
    NoCommonTime,
    /// An object belongs to Secure Authentication.
    #[error("the message uses Secure Authentication (group 120), which is not supported")]
    SecureAuthentication,
}

pub struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    pub fn take(&mut self, length: usize) -> Result<&'a [u8], ParseError> {
        self.0.split_off(..length).ok_or(ParseError::Truncated)
    }

    pub fn byte(&mut self) -> Result<u8, ParseError> {
        Ok(self.take(1)?[0])
    }

    pub fn unsigned(&mut self, length: usize) -> Result<u64, ParseError> {
        Ok(self.take(length)?.iter().rev().fold(0, |number, &byte| number << 8 | u64::from(byte)))
    }

    pub fn stamp(&mut self) -> Result<Stamp, ParseError> {
        self.unsigned(Stamp::BYTES).map(Stamp)
    }

    /// None at the end of the fragment.
    pub fn header(&mut self) -> Result<Option<Header>, ParseError> {
        if self.0.is_empty() {
            return Ok(None);
        }
        let (group, variation, qualifier) = (self.byte()?, self.byte()?, self.byte()?);
        if group == group::AUTHENTICATION {
            return Err(ParseError::SecureAuthentication);
        }
        let mut field = |length: u8| self.unsigned(length.into()).map(|number| number as u16);
        let range = match (qualifier >> 4, qualifier & 0x0f) {
            (0, code @ (0 | 1)) => match (field(code + 1)?, field(code + 1)?) {
                (start, stop) if start <= stop => Range::Span { start, stop },
                (start, stop) => return Err(ParseError::BackwardRange { start, stop }),
            },
            (0, 6) => Range::All,
            (0, code @ (7 | 8)) => Range::Count(field(code - 6)?),
            // 0x18 and 0x27 are unusual, but some outstations send them.
            (index_bytes @ (1 | 2), code @ (7 | 8)) => {
                Range::Indexed { count: field(code - 6)?, index_bytes }
            }
            (code @ (4 | 5), 0x0b) => Range::Sized { count: field(1)?, size_bytes: code - 3 },
            _ => return Err(ParseError::BadQualifier { group, variation, qualifier }),
        };
        Ok(Some(Header { group, variation, qualifier, range }))
    }

    /// Calls `read` for each of a header's objects, with its index.
    pub fn each(
        &mut self,
        header: Header,
        mut read: impl FnMut(u16, &mut Self) -> Result<(), ParseError>,
    ) -> Result<(), ParseError> {
        match header.range {
            Range::All | Range::Sized { .. } => Err(header.bad_qualifier()),
            Range::Span { start, stop } => (start..=stop).try_for_each(|index| read(index, self)),
            Range::Count(count) => (0..count).try_for_each(|index| read(index, self)),
            Range::Indexed { count, index_bytes } => {
                (0..count).try_for_each(|_| read(self.unsigned(index_bytes.into())? as u16, self))
            }
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Header {
    pub group: u8,
    pub variation: u8,
    qualifier: u8,
    pub range: Range,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Range {
    All,
    Span {
        start: u16,
        stop: u16,
    },
    Count(u16),
    /// Each object has its index in front of it.
    Indexed {
        count: u16,
        index_bytes: u8,
    },
    /// Each object has its size in front of it.
    Sized {
        count: u16,
        size_bytes: u8,
    },
}

impl Header {
    pub fn unknown(self) -> ParseError {
        ParseError::UnknownObject { group: self.group, variation: self.variation }
    }

    pub fn bad_qualifier(self) -> ParseError {
        ParseError::BadQualifier { group: self.group, variation: self.variation, qualifier: self.qualifier }
    }
}

impl Stamp {
    pub(crate) const BYTES: usize = 6;

    pub(crate) fn write(self, out: &mut Vec<u8>) {
        out.extend(&self.0.to_le_bytes()[..Stamp::BYTES]);
    }
}
