//! Parsing the requests that are not reads.

use super::{Refusal, Stage};
use crate::wire::{Head, Range, Reader, function, group};
use crate::{Class, Control, Iin, ParseError, Status};

pub struct Request {
    pub head: Head,
    pub objects: Vec<u8>,
}

impl Request {
    /// None if it is no request, or only part of one.
    pub fn parse(fragment: &[u8]) -> Option<Request> {
        let mut reader = Reader(fragment);
        let head = Head::read(&mut reader).ok()?;
        let is_request = head.function < function::RESPONSE && head.is_first && head.is_final;
        is_request.then(|| Request { head, objects: reader.0.to_vec() })
    }

    pub fn is_same_as(&self, other: &Request) -> bool {
        self.head == other.head && self.objects == other.objects
    }

    pub fn stage(&self) -> Option<Stage> {
        match self.head.function {
            function::SELECT => Some(Stage::Select),
            function::OPERATE => Some(Stage::Operate),
            function::DIRECT_OPERATE => Some(Stage::DirectOperate),
            _ => None,
        }
    }

    /// The classes that unsolicited responses are turned on or off for.
    pub fn classes(&self) -> Result<Vec<Class>, Refusal> {
        let (mut reader, mut classes) = (Reader(&self.objects), Vec::new());
        while let Some(header) = reader.header()? {
            let class = Class::of_variation(header.variation).filter(|_| header.group == group::CLASS);
            classes.push(class.ok_or(header.unknown())?);
            if header.range != Range::All {
                return Err(header.bad_qualifier().into());
            }
        }
        Ok(classes)
    }

    /// The only write that is taken clears the restart bit.
    pub fn check_write(&self) -> Result<(), Refusal> {
        let mut reader = Reader(&self.objects);
        let header = reader.header()?.ok_or(ParseError::Truncated)?;
        if (header.group, header.variation) != (group::INDICATIONS, 1) {
            return Err(header.unknown().into());
        }
        let restart_bit = Range::Span { start: group::RESTART_BIT.into(), stop: group::RESTART_BIT.into() };
        let clears_it = header.range == restart_bit && reader.byte()? & 1 == 0;
        if clears_it && reader.0.is_empty() { Ok(()) } else { Err(Refusal::Indication) }
    }

    /// There is at least one.
    pub fn controls(&self) -> Result<Controls, Refusal> {
        let (mut reader, mut found) = (Reader(&self.objects), Vec::new());
        while let Some(header) = reader.header()? {
            match (header.group, header.variation, header.range) {
                (group::CONTROL, 1, Range::Indexed { .. }) => reader.each(header, |index, reader| {
                    let (control, _) = Control::read(index, reader)?;
                    found.push((control, self.objects.len() - reader.0.len() - 1));
                    Ok(())
                })?,
                (group::CONTROL, 1, _) => return Err(header.bad_qualifier().into()),
                _ => return Err(header.unknown().into()),
            }
        }
        let (&(first, _), count) = (found.first().ok_or(ParseError::Truncated)?, found.len());
        Ok(Controls { first, count, status_places: found.into_iter().map(|(_, place)| place).collect() })
    }

    /// The objects as they came, with every control's status set.
    pub fn echo(&self, controls: &Controls, status: Status) -> Vec<u8> {
        let mut echo = self.objects.clone();
        controls.status_places.iter().for_each(|&place| echo[place] = status.0);
        echo
    }
}

pub struct Controls {
    pub first: Control,
    pub count: usize,
    status_places: Vec<usize>,
}

impl Refusal {
    /// How the master is told.
    pub(super) fn indication(self) -> Iin {
        match self {
            Refusal::Function(_) | Refusal::SecureAuthentication => Iin::NO_SUCH_FUNCTION,
            Refusal::Request(ParseError::UnknownObject { .. }) => Iin::NO_SUCH_OBJECT,
            Refusal::Request(_)
            | Refusal::NoSuchPoint { .. }
            | Refusal::ReadTooLarge
            | Refusal::Indication => Iin::BAD_PARAMETER,
            Refusal::Control { .. } | Refusal::Broadcast => Iin::NONE,
        }
    }
}
