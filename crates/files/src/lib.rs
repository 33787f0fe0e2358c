//! A controller's folder, and how the field's programs read and replace files.

pub mod codec;
mod contact;
mod error;
pub mod folder;
mod notice;
pub mod private_file;
pub mod random;
pub mod table;

pub use contact::Contact;
pub use error::{InFile, file_error};
