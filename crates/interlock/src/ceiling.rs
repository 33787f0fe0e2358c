//! A bound on a live section's whole need, which the switch that feeds it keeps in its memo.
//!
//! The ledger dies in a restart, and beside a silent member no census can replace it. The worst case for that member
//! could fill a source. So wherever a source has a capacity, the holder latches this bound while no ask waits, and
//! grants nothing until the driver has shown that it is gone.

/// Watts and vars alike, in steps of at most a sixteenth, up to 65 MW.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Ceiling(pub(crate) u8);

impl Ceiling {
    /// None if that is more than it can hold.
    pub(crate) fn above(size: u32) -> Option<Ceiling> {
        (0..=u8::MAX).map(Ceiling).find(|ceiling| ceiling.size() >= size)
    }

    pub(crate) fn size(self) -> u32 {
        let (exponent, mantissa) = (self.0 / 16, u32::from(self.0 % 16));
        if self.0 == 0 { 0 } else { (64 * (16 + mantissa)) << exponent }
    }
}
