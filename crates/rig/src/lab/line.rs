//! The lab's connection to one host.

use crate::channel::Closer;
use crate::messages::{Addresses, Outbox, ToHost};
use larkspur_operator::Contact;

/// A host that has all its folders and no controller running.
pub struct Line {
    /// Tells this connection's messages from those of the host's earlier ones.
    pub number: u32,
    pub outbox: Outbox<ToHost>,
    /// What leaves after the plant's next step.
    pub waiting: Vec<ToHost>,
    pub disks_kept: bool,
    pub cores: usize,
    pub addresses: Addresses,
    pub contacts: Vec<Contact>,
    pub _closer: Closer,
}
