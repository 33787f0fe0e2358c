//! IEC 60870-5-104.

pub mod asdu;
mod link;
pub mod station;

pub use link::Timers;

use crate::gateway::Door;
use crate::kind::Kind;
use crate::masters::Master;
use crate::points::Numbering;
use crate::station::Terms;
use larkspur_dnp3::line::Stream;

pub const NUMBERING: Numbering = Numbering {
    protocol: "IEC 60870-5-104",
    // An information object address has three bytes.
    addresses: 1..=0xFF_FFFF,
    series: |_| "",
    type_names,
    served_as: |kind| vec![kind],
};

fn type_names(kind: Kind) -> [String; 2] {
    let names = kind.form().map(|form| asdu::types(form).map(|id| format!("{id:?}")));
    names.unwrap_or(["C_DC_NA_1".into(), String::new()])
}

pub struct Port {
    pub timers: Timers,
}

impl Door for Port {
    type Station = station::Station;

    async fn serve(&self, stream: Box<dyn Stream>, master: Master, terms: Terms<Self::Station>) {
        link::Link::serve(stream, master, terms, self.timers).await;
    }
}
