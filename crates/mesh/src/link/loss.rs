//! How many of a neighbour's latest datagrams never came. Each carries a serial number, so a gap is a loss.

const WINDOW: u8 = u64::BITS as u8;
/// Fewer than this give no figure.
const LEAST_COUNTED: u8 = 16;
/// A longer gap is an outage, which shows as silence, and says nothing of the link that has come back.
const LONGEST_GAP: u8 = 8;
/// At the 5% loss that the deadlines allow, fewer than one window in ten million has this many.
const POOR_FROM: u32 = 16;
const SOUND_UP_TO: u32 = 8;

#[derive(Clone, Debug, Default)]
pub struct Loss {
    newest: Option<u8>,
    /// Bit n is set if the nth datagram before the newest has not come.
    missing: u64,
    counted: u8,
    is_poor: bool,
}

impl Loss {
    pub fn forget_peer(&mut self) {
        self.newest = None;
    }

    pub fn hear(&mut self, serial: u8, is_newest: bool) {
        if is_newest { self.hear_newest(serial) } else { self.hear_overtaken(serial) }
    }

    fn hear_newest(&mut self, serial: u8) {
        let step = self.newest.replace(serial).map_or(1, |before| serial.wrapping_sub(before));
        let gap = step.checked_sub(1).filter(|&gap| gap <= LONGEST_GAP).unwrap_or(0);
        self.missing = self.missing << (gap + 1) | ((1 << gap) - 1) << 1;
        self.counted = (self.counted + gap + 1).min(WINDOW);
        let lost = self.missing.count_ones();
        self.is_poor = if self.is_poor { lost > SOUND_UP_TO } else { lost >= POOR_FROM };
    }

    /// It was only late, or is a copy.
    fn hear_overtaken(&mut self, serial: u8) {
        let place = self.newest.map_or(WINDOW, |newest| newest.wrapping_sub(serial));
        self.missing &= !1u64.checked_shl(place.into()).unwrap_or(0);
    }

    pub fn percent(&self) -> Option<u8> {
        (self.counted >= LEAST_COUNTED)
            .then(|| (100 * self.missing.count_ones() / u32::from(self.counted)) as u8)
    }

    pub fn is_poor(&self) -> bool {
        self.is_poor
    }
}
