//! The link and the transport function together: bytes on one side, whole fragments on the other.

use super::fragment::MAX_FRAGMENT;
use super::frame::{self, Flaw, Frame};
use super::link::{Addresses, FIRST_BROADCAST, Link};
use super::segment::{Cutter, Joiner};

/// Past this, what would be sent is dropped, as a line might have lost it.
const MAX_UNSENT: usize = 8 * MAX_FRAGMENT;

/// Something on the line that was thrown away. It is the best clue to why a peer seems silent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Noise {
    /// A CRC was wrong, or the bytes were no frame at all.
    #[error("bytes came that are no sound DNP3 frame: check the line's speed, and whether it uses TLS")]
    Damage,
    /// A sound frame was from or for somebody else.
    #[error("a frame came from link address {from} for link address {to}")]
    OtherStation { from: u16, to: u16 },
    /// A fragment's segments didn't follow on.
    #[error("a message came with a part missing")]
    MissingSegment,
    /// A fragment was over 2,048 bytes.
    #[error("a message came that is over {MAX_FRAGMENT} bytes: lower the sender's fragment size")]
    LongFragment,
}

pub enum Received {
    Fragment(Vec<u8>),
    Broadcast,
    LinkStatus,
}

pub struct Channel {
    link: Link,
    /// The next frame for this station names its peer.
    awaits_peer: bool,
    cutter: Cutter,
    joiner: Joiner,
    /// The start of a frame.
    unread: Vec<u8>,
    unsent: Vec<u8>,
    /// The first since it was last taken. What follows is often only its consequence.
    noise: Option<Noise>,
}

impl Channel {
    pub fn of_master(addresses: Addresses) -> Channel {
        Channel::new(Link::of_master(addresses))
    }

    pub fn of_outstation(addresses: Addresses) -> Channel {
        Channel::new(Link::of_outstation(addresses))
    }

    fn new(link: Link) -> Channel {
        let (cutter, joiner) = Default::default();
        Channel {
            link,
            awaits_peer: false,
            cutter,
            joiner,
            unread: Vec::new(),
            unsent: Vec::new(),
            noise: None,
        }
    }

    /// Nothing of one connection may reach the next.
    pub fn reset(&mut self) {
        self.link.forget();
        self.joiner = Joiner::default();
        self.unread.clear();
        self.unsent.clear();
        self.noise = None;
    }

    pub fn await_any_peer(&mut self) {
        self.awaits_peer = true;
    }

    pub fn knows_peer(&self) -> bool {
        !self.awaits_peer
    }

    pub fn request_status(&mut self) {
        self.link.status_request().write(&mut self.unsent);
    }

    pub fn receive(&mut self, bytes: &[u8]) -> Vec<Received> {
        let all = [&self.unread, bytes].concat();
        let (mut rest, mut received) = (&all[..], Vec::new());
        loop {
            match frame::take(&mut rest).map(|frame| self.take_in(frame)) {
                Ok(Ok(whole)) => received.extend(whole),
                Ok(Err(noise)) => self.noise = self.noise.or(Some(noise)),
                Err(Flaw::Damaged) => self.noise = self.noise.or(Some(Noise::Damage)),
                Err(Flaw::Incomplete) => break,
            }
        }
        self.unread = rest.to_vec();
        received
    }

    fn take_in(&mut self, frame: Frame) -> Result<Option<Received>, Noise> {
        if self.awaits_peer
            && frame.destination == self.link.local
            && Addresses::new(frame.source, frame.destination).is_ok()
        {
            (self.link.remote, self.awaits_peer) = (frame.source, false);
        }
        if frame.source == self.link.remote && frame.destination >= FIRST_BROADCAST {
            return Ok(Some(Received::Broadcast));
        }
        if (frame.source, frame.destination) != (self.link.remote, self.link.local) {
            return Err(Noise::OtherStation { from: frame.source, to: frame.destination });
        }
        if Link::is_status(frame.control) {
            return Ok(Some(Received::LinkStatus));
        }
        let reaction = self.link.react(frame.control);
        if let Some(reply) = reaction.reply.filter(|_| self.unsent.len() < MAX_UNSENT) {
            reply.write(&mut self.unsent);
        }
        if !reaction.has_new_data {
            return Ok(None);
        }
        Ok(self.joiner.join(&frame.data)?.map(Received::Fragment))
    }

    pub fn send(&mut self, fragment: &[u8]) {
        assert!(fragment.len() <= MAX_FRAGMENT);
        if self.unsent.len() < MAX_UNSENT {
            for segment in self.cutter.cut(fragment) {
                self.link.data_frame(segment).write(&mut self.unsent);
            }
        }
    }

    pub fn take_unsent(&mut self) -> Option<Vec<u8>> {
        Some(std::mem::take(&mut self.unsent)).filter(|bytes| !bytes.is_empty())
    }

    pub fn take_noise(&mut self) -> Option<Noise> {
        self.noise.take()
    }
}
