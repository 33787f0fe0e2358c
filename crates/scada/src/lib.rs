//! A gateway that serves one substation to SCADA over IEC 60870-5-104 or DNP3.
//!
//! It is an operator's client like any other: the fleet heals the same without it.

mod commands;
mod conditions;
mod database;
mod dnp3;
mod event_file;
mod events;
mod gateway;
mod iec104;
mod kind;
mod masters;
mod orders;
mod outbox;
mod point_file;
mod points;
mod station;
mod substation;
#[cfg(test)]
mod tests;

pub use gateway::{Gateway, Protocol, Settings};
pub use iec104::Timers;
pub use masters::{Commander, Identity, Masters, NamedMaster};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Input(#[from] larkspur_grid::InputError),
    #[error(transparent)]
    Line(#[from] larkspur_dnp3::line::Error),
    #[error(transparent)]
    LinkAddress(#[from] larkspur_dnp3::AddressError),
    #[error("{0}")]
    Invalid(String),
    #[error("can't {doing}: {cause}")]
    System { doing: String, cause: std::io::Error },
}

impl Error {
    fn while_doing(doing: impl Into<String>) -> impl FnOnce(std::io::Error) -> Self {
        |cause| Self::System { doing: doing.into(), cause }
    }
}
