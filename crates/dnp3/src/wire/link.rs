//! The link layer. It sends only unconfirmed data and requests for status, and answers whatever a peer may ask of a secondary station.

use super::frame::Frame;

const FROM_MASTER: u8 = 0x80;
const PRIMARY: u8 = 0x40;
const FRAME_COUNT: u8 = 0x20;
const FUNCTION: u8 = 0x0f;

const RESET: u8 = 0;
const TEST: u8 = 2;
const CONFIRMED_DATA: u8 = 3;
const UNCONFIRMED_DATA: u8 = 4;
const REQUEST_STATUS: u8 = 9;

const ACK: u8 = 0;
const STATUS: u8 = 11;
const NOT_SUPPORTED: u8 = 15;

const FIRST_RESERVED: u16 = 0xfff0;
pub const FIRST_BROADCAST: u16 = 0xfffd;

/// The link addresses of both ends. Anyone can claim one, so they grant nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Addresses {
    master: u16,
    outstation: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AddressError {
    /// The standard keeps the highest addresses for broadcasts and other special uses.
    #[error("link address {0} is reserved: the highest is 65519")]
    Reserved(u16),
    /// On a line that echoes, a station would take its own frames for its peer's.
    #[error("the master and the outstation both have link address {0}")]
    Same(u16),
}

impl Addresses {
    pub fn new(master: u16, outstation: u16) -> Result<Addresses, AddressError> {
        match master.max(outstation) {
            highest @ FIRST_RESERVED.. => Err(AddressError::Reserved(highest)),
            _ if master == outstation => Err(AddressError::Same(master)),
            _ => Ok(Addresses { master, outstation }),
        }
    }
}

pub struct Link {
    pub local: u16,
    pub remote: u16,
    direction: u8,
    /// The frame count bit of the next new confirmed frame. Until a reset either is taken, because some outstations
    /// reset the link only once in their lives, and would never be heard again after the master had restarted.
    next_count: Option<bool>,
}

/// What to do about a frame from the peer.
pub struct Reaction {
    pub reply: Option<Frame>,
    pub has_new_data: bool,
}

impl Link {
    pub fn of_master(Addresses { master, outstation }: Addresses) -> Link {
        Link { local: master, remote: outstation, direction: FROM_MASTER, next_count: None }
    }

    pub fn of_outstation(Addresses { master, outstation }: Addresses) -> Link {
        Link { local: outstation, remote: master, direction: 0, next_count: None }
    }

    pub fn forget(&mut self) {
        self.next_count = None;
    }

    pub fn data_frame(&self, data: Vec<u8>) -> Frame {
        self.frame(PRIMARY | UNCONFIRMED_DATA, data)
    }

    pub fn status_request(&self) -> Frame {
        self.frame(PRIMARY | REQUEST_STATUS, Vec::new())
    }

    pub fn is_status(control: u8) -> bool {
        control & (PRIMARY | FUNCTION) == STATUS
    }

    fn frame(&self, control: u8, data: Vec<u8>) -> Frame {
        Frame { control: self.direction | control, destination: self.remote, source: self.local, data }
    }

    pub fn react(&mut self, control: u8) -> Reaction {
        let (reply, has_new_data) = match control & FUNCTION {
            _ if control & PRIMARY == 0 => (None, false),
            UNCONFIRMED_DATA => (None, true),
            RESET => {
                self.next_count = Some(true);
                (Some(ACK), false)
            }
            function @ (TEST | CONFIRMED_DATA) => {
                let count = control & FRAME_COUNT != 0;
                let is_new = self.next_count.is_none_or(|expected| count == expected);
                self.next_count = Some(!count);
                (Some(ACK), is_new && function == CONFIRMED_DATA)
            }
            REQUEST_STATUS => (Some(STATUS), false),
            _ => (Some(NOT_SUPPORTED), false),
        };
        Reaction { reply: reply.map(|function| self.frame(function, Vec::new())), has_new_data }
    }
}
