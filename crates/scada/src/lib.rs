//! A gateway that serves one substation to SCADA over IEC 60870-5-104.
//!
//! It is an operator's client like any other: the fleet heals the same without it.

mod asdu;
mod commands;
mod gateway;
mod link;
mod outbox;
mod point_file;
mod points;
mod station;
#[cfg(test)]
mod tests;

pub use gateway::{Gateway, Settings};
pub use larkspur_operator::watch::{Kind, Point};
pub use link::Timers;
pub use points::PointList;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Input(#[from] larkspur_grid::InputError),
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
