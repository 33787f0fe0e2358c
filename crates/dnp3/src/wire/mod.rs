//! The bytes that both roles share, from the bottom up: frames, the link, segments, and a fragment's header and objects.

mod channel;
mod fragment;
mod frame;
mod layout;
mod link;
mod objects;
mod segment;

pub use channel::Noise;
pub use fragment::Iin;
pub use link::{AddressError, Addresses};
pub use objects::ParseError;

pub(crate) use channel::{Channel, Received};
pub(crate) use fragment::{Head, MAX_FRAGMENT, Sequence, function};
pub(crate) use layout::{Dating, Layout};
pub(crate) use objects::{Header, Range, Reader, group};
