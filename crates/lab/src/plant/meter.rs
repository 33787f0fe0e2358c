//! What a switch measures of its load.

use larkspur_switchgear::{Reading, Watts};

#[derive(Clone, Copy, Default)]
pub struct Meter {
    amps: u32,
    /// From side A to side B.
    power: Watts,
    spells: u32,
}

impl Meter {
    pub fn measure(&mut self, amps: u32, power: Watts) {
        let was_loaded = self.is_loaded();
        (self.amps, self.power) = (amps, power);
        if self.is_loaded() && !was_loaded {
            self.spells = self.spells.wrapping_add(1);
        }
    }

    fn is_loaded(self) -> bool {
        self.amps > 0 || self.power.size_kw() > 0
    }

    pub fn show(self, reading: Reading) -> Reading {
        Reading { load_amps: self.amps, load_spells: self.spells, ..reading.with_power(self.power) }
    }
}
