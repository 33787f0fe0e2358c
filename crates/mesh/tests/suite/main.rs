//! The links and the view under a toy protocol, in virtual time.

mod bad_bytes;
mod bypasses;
mod cost;
mod durability;
mod orders;
mod poor_links;
mod radio;
mod restarts;
mod revisions;
mod rig;
mod signals;
mod silence;
mod spreading;
mod wire_format;
