//! A controller's folder, and how the field's programs read and replace files.

mod badge;
pub mod codec;
mod contact;
mod durable;
mod error;
pub mod folder;
pub mod notice;
mod past_grids;
pub mod private_file;
pub mod random;
mod revisions;
pub mod revocation;
pub mod table;

pub use badge::{Badge, Role};
pub use contact::Contact;
pub use durable::{Readers, make_private_folder, replace};
pub use error::{InFile, file_error};
pub use past_grids::PastGrid;
pub use revisions::{Edition, Revisions};
