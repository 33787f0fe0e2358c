//! The start of an application fragment: its control byte, its function and, in a response, the internal indications.

use super::objects::{ParseError, Reader};
use crate::Class;
use std::fmt;
use std::ops::{BitOr, BitOrAssign};

pub const MAX_FRAGMENT: usize = 2048;

pub mod function {
    pub const CONFIRM: u8 = 0;
    pub const READ: u8 = 1;
    pub const WRITE: u8 = 2;
    pub const SELECT: u8 = 3;
    pub const OPERATE: u8 = 4;
    pub const DIRECT_OPERATE: u8 = 5;
    pub const ENABLE_UNSOLICITED: u8 = 20;
    pub const DISABLE_UNSOLICITED: u8 = 21;
    pub const MEASURE_DELAY: u8 = 23;
    pub const RECORD_TIME: u8 = 24;
    pub const AUTHENTICATE: u8 = 32;
    pub const AUTHENTICATE_UNANSWERED: u8 = 33;
    pub const RESPONSE: u8 = 129;
    pub const UNSOLICITED_RESPONSE: u8 = 130;
    pub const AUTHENTICATE_RESPONSE: u8 = 131;

    /// These are a direct operate, three freezes and an authentication error. Not even a refusal may be sent.
    pub fn forbids_an_answer(function: u8) -> bool {
        matches!(function, 6 | 8 | 10 | 12 | AUTHENTICATE_UNANSWERED)
    }
}

/// It has four bits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Sequence(u8);

impl Sequence {
    pub fn next(self) -> Sequence {
        Sequence((self.0 + 1) & 0x0f)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Head {
    pub is_first: bool,
    pub is_final: bool,
    pub wants_confirm: bool,
    pub is_unsolicited: bool,
    pub sequence: Sequence,
    pub function: u8,
}

impl Head {
    /// Of a message in one fragment.
    pub fn new(function: u8, sequence: Sequence) -> Head {
        Head {
            is_first: true,
            is_final: true,
            wants_confirm: false,
            is_unsolicited: false,
            sequence,
            function,
        }
    }

    /// Of the confirm of this fragment.
    pub fn confirm(self) -> Head {
        Head { is_unsolicited: self.is_unsolicited, ..Head::new(function::CONFIRM, self.sequence) }
    }

    pub fn read(reader: &mut Reader) -> Result<Head, ParseError> {
        let (control, function) = (reader.byte()?, reader.byte()?);
        let [is_first, is_final, wants_confirm, is_unsolicited] =
            [7, 6, 5, 4].map(|bit| control >> bit & 1 == 1);
        Ok(Head {
            is_first,
            is_final,
            wants_confirm,
            is_unsolicited,
            sequence: Sequence(control & 0x0f),
            function,
        })
    }

    pub fn bytes(self) -> [u8; 2] {
        let bits = [self.is_first, self.is_final, self.wants_confirm, self.is_unsolicited];
        [bits.into_iter().fold(0, |all, bit| all << 1 | u8::from(bit)) << 4 | self.sequence.0, self.function]
    }
}

/// The internal indications that every response carries. IIN1 is the low byte.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Iin(pub u16);

impl Iin {
    pub const NONE: Iin = Iin(0);
    /// Any class has events that are not in this response.
    pub const EVENTS_WAITING: Iin = Iin(0x000e);
    pub const NEED_TIME: Iin = Iin(0x0010);
    pub const LOCAL_CONTROL: Iin = Iin(0x0020);
    pub const DEVICE_TROUBLE: Iin = Iin(0x0040);
    pub const RESTART: Iin = Iin(0x0080);
    pub const NO_SUCH_FUNCTION: Iin = Iin(0x0100);
    pub const NO_SUCH_OBJECT: Iin = Iin(0x0200);
    pub const BAD_PARAMETER: Iin = Iin(0x0400);
    pub const OVERFLOW: Iin = Iin(0x0800);
    pub const CONFIGURATION_CORRUPT: Iin = Iin(0x2000);
    /// Any of the three that turn a request down.
    pub const REJECTED: Iin = Iin(0x0700);

    /// Whether any of these bits is set.
    pub fn has(self, bits: Iin) -> bool {
        self.0 & bits.0 != 0
    }

    pub(crate) fn events_of(class: Class) -> Iin {
        Iin(2 << class as u16)
    }
}

impl BitOr for Iin {
    type Output = Iin;
    fn bitor(self, other: Iin) -> Iin {
        Iin(self.0 | other.0)
    }
}

impl BitOrAssign for Iin {
    fn bitor_assign(&mut self, other: Iin) {
        self.0 |= other.0;
    }
}

impl fmt::Display for Iin {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        const MEANINGS: [&str; 14] = [
            "broadcast received",
            "class 1 events",
            "class 2 events",
            "class 3 events",
            "time needed",
            "local control",
            "device trouble",
            "restart",
            "function not supported",
            "object unknown",
            "parameter error",
            "event overflow",
            "already executing",
            "configuration corrupt",
        ];
        let set = MEANINGS.iter().enumerate().filter(|(bit, _)| self.has(Iin(1 << bit)));
        let named: Vec<_> =
            set.map(|(bit, meaning)| format!("{meaning} (IIN{}.{})", bit / 8 + 1, bit % 8)).collect();
        if named.is_empty() { out.write_str("no indication") } else { out.write_str(&named.join(", ")) }
    }
}
