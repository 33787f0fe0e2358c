//! All that bars need to outlast a restart. The driver keeps it in one word.
//!
//! | bits | what |
//! | --- | --- |
//! | 0 to 7, 8 to 15 | the marks of side A, and of side B |
//! | 16 to 18, 19 to 21 | on watch: the first three marks that each side has in hand. Otherwise three more of its own, which only an open switch has |
//! | 22, 23 | it saw the last voltage; it is on watch |
//! | 24 to 55 | on watch: a hash of the driver's counts. Otherwise, with bit 22, its count of spells of load. Without, 24 and 27 go with 16 to 21, as a fourth mark |
//! | 56 to 63 | the format |

use larkspur_grid::Side;

/// A word of any other format reads as no marks, which bars the most.
const FORMAT: u64 = 1;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Saved {
    pub marks: [Marks; 2],
    pub watch: SavedWatch,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum SavedWatch {
    #[default]
    None,
    /// It is closed, and saw voltage in this spell of load. So it can still tell a trip that comes while it is down.
    Live { load_spells: u32 },
    /// The watch goes on after a restart, if the driver has counted no voltage and no load meanwhile.
    Dark { counts_hash: u32, in_hand: [Marks; 2], saw_the_last_voltage: bool },
}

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
    /// It has stood open while a hold kept this side dark, and no roll call since has shown that none of that was fed.
    pub owes_roll_call: bool,
    /// Part of the line that went dark with this side has been fed again, or a close has given warning that it will be.
    pub may_be_part_fed: bool,
    /// This side is live, and that was so of its last outage. It says nothing of the next.
    pub was_part_fed: bool,
    /// That was so of some outage since the switch opened.
    pub was_once_part_fed: bool,
    /// Its own opening darkened this side. The driver has no record of that, if generation held the side up.
    pub began_outage: bool,
    /// This side's voltage has outlasted the opening by more than any island could.
    pub was_supplied: bool,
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

    /// These marks, with those that the switch had in hand.
    pub fn or(self, in_hand: Marks) -> Marks {
        Marks {
            spared: self.spared || in_hand.spared,
            has_leave: self.has_leave || in_hand.has_leave,
            was_dark: self.was_dark || in_hand.was_dark,
            ..self
        }
    }

    fn bits(self) -> u64 {
        let flags = [self.spared, self.has_leave, self.was_dark, self.awaits_voltage].map(u64::from);
        let of_held_line = u64::from(self.owes_roll_call) << 6 | u64::from(self.may_be_part_fed) << 7;
        flags[0] | flags[1] << 1 | flags[2] << 2 | flags[3] << 3 | (self.warned as u64) << 4 | of_held_line
    }

    fn from_bits(bits: u64) -> Marks {
        let [spared, has_leave, was_dark, awaits_voltage] = [0, 1, 2, 3].map(|at| bits >> at & 1 == 1);
        let warned = match bits >> 4 & 3 {
            0 => Warned::No,
            1 => Warned::WhileClosed,
            _ => Warned::WhileOpen,
        };
        let [owes_roll_call, may_be_part_fed] = [6, 7].map(|at| bits >> at & 1 == 1);
        Marks {
            spared,
            has_leave,
            was_dark,
            awaits_voltage,
            warned,
            owes_roll_call,
            may_be_part_fed,
            ..Marks::default()
        }
    }

    fn open_bits(self) -> u64 {
        let flags =
            [self.was_part_fed, self.began_outage, self.was_supplied, self.was_once_part_fed].map(u64::from);
        flags[0] | flags[1] << 1 | flags[2] << 2 | flags[3] << 8
    }

    fn with_open_bits(self, bits: u64) -> Marks {
        let [was_part_fed, began_outage, was_supplied, was_once_part_fed] =
            [0, 1, 2, 8].map(|at| bits >> at & 1 == 1);
        Marks { was_part_fed, began_outage, was_supplied, was_once_part_fed, ..self }
    }
}

impl Saved {
    pub fn encode(self) -> u64 {
        let watch = match self.watch {
            SavedWatch::None => self.marks[Side::A].open_bits() << 16 | self.marks[Side::B].open_bits() << 19,
            SavedWatch::Live { load_spells } => 1 << 22 | u64::from(load_spells) << 24,
            SavedWatch::Dark { counts_hash, in_hand, saw_the_last_voltage } => {
                let [a, b] = in_hand.map(|marks| marks.bits() & 7);
                a << 16
                    | b << 19
                    | u64::from(saw_the_last_voltage) << 22
                    | 1 << 23
                    | u64::from(counts_hash) << 24
            }
        };
        self.marks[Side::A].bits() | self.marks[Side::B].bits() << 8 | watch | FORMAT << 56
    }

    /// None if no controller of this version has written the word.
    pub fn decode(word: u64) -> Option<Saved> {
        let (count, saw_the_last_voltage) = ((word >> 24) as u32, word >> 22 & 1 == 1);
        let in_hand = [16, 19].map(|at| Marks::from_bits(word >> at & 7));
        let watch = match word >> 23 & 1 == 1 {
            true => SavedWatch::Dark { counts_hash: count, in_hand, saw_the_last_voltage },
            false if saw_the_last_voltage => SavedWatch::Live { load_spells: count },
            false => SavedWatch::None,
        };
        let open = if watch == SavedWatch::None { word } else { 0 };
        let marks =
            [(0, 16), (8, 19)].map(|(at, more)| Marks::from_bits(word >> at).with_open_bits(open >> more));
        (word >> 56 == FORMAT).then_some(Saved { marks, watch })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_mark_keeps_its_place_in_the_word() {
        let a = Marks { spared: true, was_dark: true, ..Marks::default() };
        let b = Marks { has_leave: true, warned: Warned::WhileOpen, ..Marks::default() };
        let in_hand = [Marks::default(), a];
        let watch = SavedWatch::Dark { counts_hash: 0xDEAD_BEEF, in_hand, saw_the_last_voltage: true };
        let saved = Saved { marks: [a, b], watch };
        assert_eq!(saved.encode(), 0x01DE_ADBE_EFE8_2205);
        assert_eq!(Saved::decode(saved.encode()), Some(saved));
        let live = Saved { watch: SavedWatch::Live { load_spells: 7 }, ..saved };
        assert_eq!((live.encode(), Saved::decode(live.encode())), (0x0100_0000_0740_2205, Some(live)));
        let marks = [Marks { owes_roll_call: true, ..a }, Marks { may_be_part_fed: true, ..b }];
        let held = Saved { marks, watch: SavedWatch::None };
        assert_eq!((held.encode(), Saved::decode(held.encode())), (0x0100_0000_0000_A245, Some(held)));
        let open =
            Saved { marks: [Marks { was_part_fed: true, ..a }, Marks { began_outage: true, ..b }], ..held };
        assert_eq!((open.encode(), Saved::decode(open.encode())), (0x0100_0000_0011_2205, Some(open)));
        let stood = Saved {
            marks: [Marks { was_supplied: true, ..a }, Marks { was_once_part_fed: true, ..b }],
            ..held
        };
        assert_eq!((stood.encode(), Saved::decode(stood.encode())), (0x0100_0000_0804_2205, Some(stood)));
    }

    #[test]
    fn a_word_of_another_format_has_no_marks() {
        assert_eq!([0, 0x0200_0000_0000_0F0F].map(Saved::decode), [None; 2]);
    }
}
