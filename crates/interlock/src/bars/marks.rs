//! All that bars need to outlast a restart. The driver keeps both sides' marks in one word.

use larkspur_grid::Side;

/// The top byte of the word. A word without it reads as no marks, which bars the most.
const FORMAT: u64 = 1;
const FORMAT_AT: u32 = 56;
const BITS_FOR_A_SIDE: u32 = 8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Marks {
    /// This side has been live since the switch last trapped its key.
    pub spared: bool,
    /// Since the switch opened, its other side has been shown to be free of bars.
    pub has_leave: bool,
    /// This side was dark for another cause before any hold that the switch now has.
    pub was_dark: bool,
    /// It has set off to close, and not seen voltage here since. The last opening that the driver latched may be older.
    pub awaits_voltage: bool,
    /// An operator's close may have lit this side over a hold, so no leave can come from it.
    pub warned: Warned,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Warned {
    #[default]
    No,
    /// The switch has been closed ever since, so whatever lit this side lit the other too.
    WhileClosed,
    /// It has been open since, so the other side may have been left dark.
    WhileOpen,
}

impl Marks {
    pub fn is_warned(self) -> bool {
        self.warned != Warned::No
    }

    /// The switch may have fed this side, and can't tell that no hold darkened it.
    pub fn lacks_leave(self) -> bool {
        !self.spared && !self.has_leave
    }
}

pub fn encode(marks: [Marks; 2]) -> u64 {
    let bits = |Marks { spared, has_leave, was_dark, awaits_voltage, warned }| {
        let flags = [spared, has_leave, was_dark, awaits_voltage].map(u64::from);
        flags[0] | flags[1] << 1 | flags[2] << 2 | flags[3] << 3 | (warned as u64) << 4
    };
    FORMAT << FORMAT_AT | bits(marks[Side::B]) << BITS_FOR_A_SIDE | bits(marks[Side::A])
}

/// None if no controller of this version has written the word.
pub fn decode(word: u64) -> Option<[Marks; 2]> {
    let marks = |bits: u64| {
        let [spared, has_leave, was_dark, awaits_voltage] = [0, 1, 2, 3].map(|at| bits >> at & 1 == 1);
        let warned = match bits >> 4 & 3 {
            0 => Warned::No,
            1 => Warned::WhileClosed,
            _ => Warned::WhileOpen,
        };
        Marks { spared, has_leave, was_dark, awaits_voltage, warned }
    };
    (word >> FORMAT_AT == FORMAT).then(|| [marks(word), marks(word >> BITS_FOR_A_SIDE)])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_mark_keeps_its_place_in_the_word() {
        let a = Marks { spared: true, was_dark: true, ..Marks::default() };
        let b = Marks { has_leave: true, warned: Warned::WhileOpen, ..Marks::default() };
        assert_eq!(encode([a, b]), 0x0100_0000_0000_2205);
        assert_eq!(decode(0x0100_0000_0000_2205), Some([a, b]));
    }

    #[test]
    fn a_word_of_another_format_has_no_marks() {
        assert_eq!([0, 0x0200_0000_0000_0F0F].map(decode), [None; 2]);
    }
}
