//! Lets operators reach many controllers through one address, as on a lab's host.

use crate::Contact;
use crate::wire::{self, CALL, Call, REPLY, Reply};
use larkspur_grid::Key;
use std::collections::HashMap;
use std::net::SocketAddr;

/// A call is forgotten after at least this many newer ones. Its next repeat brings it back.
const REMEMBERED_CALLS: usize = 1 << 14;

/// It passes on only what is sealed with the controller's secret, and passes it unchanged.
#[derive(Default)]
pub struct Forwarder {
    /// Who made each call: the newer ones, and the older.
    callers: [HashMap<u64, SocketAddr>; 2],
}

impl Forwarder {
    /// The controller that a call is for.
    pub fn call<'a>(
        &mut self,
        datagram: &[u8],
        from: SocketAddr,
        contact_of: impl FnOnce(Key) -> Option<&'a Contact>,
    ) -> Option<SocketAddr> {
        let contact = contact_of(wire::controller_of(datagram)?)?;
        let call: Call = wire::open(CALL, contact.key, &contact.secret, datagram)?;
        if self.callers[0].len() == REMEMBERED_CALLS {
            self.callers[1] = std::mem::take(&mut self.callers[0]);
        }
        self.callers[0].entry(call.id).or_insert(from);
        Some(contact.address)
    }

    /// The operator that a reply is for.
    pub fn reply<'a>(
        &self,
        datagram: &[u8],
        contact_of: impl FnOnce(Key) -> Option<&'a Contact>,
    ) -> Option<SocketAddr> {
        let contact = contact_of(wire::controller_of(datagram)?)?;
        let reply: Reply = wire::open(REPLY, contact.key, &contact.secret, datagram)?;
        self.callers.iter().find_map(|callers| callers.get(&reply.id).copied())
    }
}
