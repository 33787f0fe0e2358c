//! Parsing a response.

use crate::wire::{Head, Layout, ParseError, Range, Reader, function, group};
use crate::{Control, Iin, Measurement, Stamp, Status};
use std::time::Duration;

pub struct Response {
    pub head: Head,
    pub iin: Iin,
    /// All that came before the flaw.
    pub objects: Objects,
    pub flaw: Option<ParseError>,
}

#[derive(Default)]
pub struct Objects {
    pub events: Vec<Measurement>,
    /// How many objects were passed over that may have waited in the queue of events.
    pub unused_events: usize,
    pub values: Vec<Measurement>,
    pub controls: Vec<(Control, Status)>,
    pub serial_number: Option<String>,
    pub clock: Option<Stamp>,
    /// How long the outstation took to answer.
    pub delay: Option<Duration>,
}

impl Response {
    /// None if it is no response at all.
    pub fn parse(fragment: &[u8]) -> Option<Response> {
        let mut reader = Reader(fragment);
        let head = Head::read(&mut reader).ok()?;
        let iin = Iin(reader.unsigned(2).ok()? as u16);
        let mut objects = Objects::default();
        let flaw = match (head.function, head.is_unsolicited) {
            (function::RESPONSE, false) | (function::UNSOLICITED_RESPONSE, true) => {
                objects.read(&mut reader).err()
            }
            (function::AUTHENTICATE_RESPONSE, _) => Some(ParseError::SecureAuthentication),
            _ => return None,
        };
        Some(Response { head, iin, objects, flaw })
    }
}

impl Objects {
    fn read(&mut self, reader: &mut Reader) -> Result<(), ParseError> {
        let mut common_time = None;
        while let Some(header) = reader.header()? {
            // Files and data sets say how long each object is.
            if let Range::Sized { count, size_bytes } = header.range {
                if Layout::kind_of(header.group).is_some() {
                    return Err(header.bad_qualifier());
                }
                for _ in 0..count {
                    let size = reader.unsigned(size_bytes.into())?;
                    reader.take(size as usize)?;
                }
                self.unused_events += usize::from(count);
                continue;
            }
            if let Some(layout) = Layout::find(header.group, header.variation) {
                let into = if layout.is_event { &mut self.events } else { &mut self.values };
                layout.read(header, reader, common_time, into)?;
                continue;
            }
            reader.each(header, |index, reader| {
                match (header.group, header.variation) {
                    (group::ATTRIBUTE, group::SERIAL_NUMBER) => {
                        let (_data_type, length) = (reader.byte()?, reader.byte()?);
                        self.serial_number =
                            Some(String::from_utf8_lossy(reader.take(length.into())?).into());
                    }
                    (group::CONTROL, 1) => self.controls.push(Control::read(index, reader)?),
                    (group::TIME, 1) => self.clock = Some(reader.stamp()?),
                    // A schedule, which some outstations put in class 0. It is no point's value.
                    (group::TIME, 4) => _ = reader.take(11)?,
                    // Only differences between stamps are used, so a clock that was never set (2) is as good.
                    (group::COMMON_TIME, 1 | 2) => common_time = Some(reader.stamp()?),
                    (group::DELAY, 1) => self.delay = Some(Duration::from_secs(reader.unsigned(2)?)),
                    (group::DELAY, 2) => self.delay = Some(Duration::from_millis(reader.unsigned(2)?)),
                    (group, variation) => {
                        reader.take(unused_length(group, variation).ok_or(header.unknown())?)?;
                        self.unused_events += usize::from(matches!(group, 13 | 33 | 43 | 111 | 113));
                    }
                }
                Ok(())
            })?;
        }
        Ok(())
    }
}

/// The length of a standard object that a poll may bring, and that the master has no use for. One that couldn't be
/// passed over would never be confirmed, and so would come in every poll.
fn unused_length(group: u8, variation: u8) -> Option<usize> {
    let by_variation: &[usize] = match group {
        // Events of binary commands.
        13 => &[1, 7],
        // Frozen analogs.
        31 => &[5, 3, 11, 9, 4, 2, 5, 9],
        // Their events, and those of analog commands.
        33 | 43 => &[5, 3, 11, 9, 5, 9, 11, 15],
        // Deadbands.
        34 => &[2, 4, 4],
        // Octet strings, virtual terminals, and their events.
        110..=113 if variation > 0 => return Some(variation.into()),
        _ => &[],
    };
    by_variation.get(usize::from(variation).checked_sub(1)?).copied()
}
