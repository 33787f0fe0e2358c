//! What stands between each controller and its switch in a simulated run.

use larkspur_scenario::Scenario;
use std::fmt;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Switchgear {
    /// A driver, on a relay that reports within `skew_ms`, and stamps its log up to `stamp_ms` late.
    Relays { skew_ms: u8, stamp_ms: u8 },
    /// It tells everything at once. None can be bought, so it serves only to show what the relays cost.
    Ideal,
}

impl Switchgear {
    /// The ordinary relay's. See journal/the-ordinary-relay.md.
    pub const SKEW_MS: u8 = 100;
    pub const STAMP_MS: u8 = 35;

    pub(crate) fn put_into(self, scenario: &mut Scenario) {
        (scenario.skew_ms, scenario.stamp_ms) = match self {
            Switchgear::Relays { skew_ms, stamp_ms } => (Some(skew_ms.into()), Some(stamp_ms.into())),
            Switchgear::Ideal => (None, None),
        };
    }
}

impl Default for Switchgear {
    fn default() -> Self {
        Switchgear::Relays { skew_ms: Self::SKEW_MS, stamp_ms: Self::STAMP_MS }
    }
}

impl fmt::Display for Switchgear {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Switchgear::Relays { skew_ms, stamp_ms } => {
                write!(
                    formatter,
                    "behind relays that report within {skew_ms} ms and stamp within {stamp_ms} ms"
                )
            }
            Switchgear::Ideal => formatter.write_str("with ideal switchgear"),
        }
    }
}
