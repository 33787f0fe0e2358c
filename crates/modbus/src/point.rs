//! Where one value lies in a relay, and how it is coded.

use larkspur_driver::{MapPoint, Role, Way, check_fields, never_null};
use serde::Deserialize;
use std::collections::BTreeMap;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Table {
    Coil,
    DiscreteInput,
    InputRegister,
    HoldingRegister,
}

/// What one poll read. A coil or an input is 0 or 1.
pub type Image = BTreeMap<(Table, u16), u16>;

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields, expecting = "a point: an object with a table and an address")]
pub struct Point {
    pub table: Table,
    /// As it is sent, from 0.
    pub address: u16,
    pub bit: Option<u8>,
    pub invert: Option<bool>,
    pub coding: Option<Coding>,
    pub low_word_first: Option<bool>,
    #[serde(default, deserialize_with = "never_null")]
    pub scale: Option<f64>,
    pub value: Option<u16>,
    pub positive: Option<Way>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Coding {
    U16,
    I16,
    U32,
    I32,
    F32,
}

impl Point {
    fn is_signed(&self) -> bool {
        matches!(self.coding, Some(Coding::I16 | Coding::I32 | Coding::F32))
    }

    fn words(&self) -> u16 {
        if matches!(self.coding, Some(Coding::U32 | Coding::I32 | Coding::F32)) { 2 } else { 1 }
    }

    pub fn places(self) -> impl Iterator<Item = (Table, u16)> {
        (0..self.words()).map(move |word| (self.table, self.address + word))
    }

    pub fn written(&self) -> u16 {
        self.value.unwrap_or(1)
    }

    pub fn raw(&self, image: &Image) -> u32 {
        let raw = self.places().fold(0, |raw, place| raw << 16 | u32::from(image[&place]));
        if self.low_word_first == Some(true) { raw.rotate_left(16) } else { raw }
    }
}

impl MapPoint for Point {
    type Image = Image;

    const NEEDS_COUNTERS: bool = true;

    fn check(&self, role: Role) -> Result<(), String> {
        let is_register = matches!(self.table, Table::InputRegister | Table::HoldingRegister);
        check_fields(&[
            ("bit", self.bit.is_some(), role == Role::Status && is_register),
            ("invert", self.invert.is_some(), role == Role::Status),
            ("coding", self.coding.is_some(), matches!(role, Role::Counter | Role::Measurement)),
            ("low_word_first", self.low_word_first.is_some(), self.words() == 2),
            ("scale", self.scale.is_some(), role == Role::Measurement),
            ("positive", self.positive.is_some(), role == Role::Measurement && self.is_signed()),
            ("value", self.value.is_some(), role == Role::Control),
        ])?;
        let cause = match role {
            Role::Status if is_register && self.bit.is_none_or(|bit| bit > 15) => {
                "a status in a register needs a `bit` from 0 to 15"
            }
            Role::Counter | Role::Measurement if !is_register => "a number must lie in a register",
            Role::Measurement if self.scale.is_some_and(|scale| scale <= 0.0) => "`scale` must be above 0",
            Role::Counter if self.coding == Some(Coding::F32) => "a counter is a whole number",
            _ if self.address.checked_add(self.words() - 1).is_none() => {
                "its second register would lie past address 65535"
            }
            Role::Control if matches!(self.table, Table::DiscreteInput | Table::InputRegister) => {
                "only a coil or a holding register can be written"
            }
            Role::Control if is_register && self.value.is_none() => "a control in a register needs a `value`",
            Role::Control if !is_register && self.written() > 1 => "a coil's `value` is 0 or 1",
            _ => return Ok(()),
        };
        Err(cause.into())
    }

    /// Points may share a place only as different bits, as different values written, or as a control and its status.
    fn clashes(&self, role: Role, other: &Point, other_role: Role) -> bool {
        let shares_a_place = self.places().any(|place| other.places().any(|theirs| theirs == place));
        shares_a_place
            && match (role, other_role) {
                (Role::Status, Role::Status) => self.bit == other.bit,
                (Role::Control, Role::Control) => self.written() == other.written(),
                (Role::Status, Role::Control) | (Role::Control, Role::Status) => false,
                _ => true,
            }
    }

    fn is_inverted(&self) -> bool {
        self.invert == Some(true)
    }

    fn positive(&self) -> Option<Way> {
        self.positive
    }

    fn counter(&self, image: &Image) -> u16 {
        self.raw(image) as u16
    }

    fn status(&self, image: &Image) -> bool {
        (self.counter(image) >> self.bit.unwrap_or(0) & 1 == 1) != self.is_inverted()
    }

    /// None for the codes with which meters say "not available".
    fn number(&self, image: &Image) -> Option<f64> {
        let raw = self.raw(image);
        let number = match self.coding.unwrap_or(Coding::U16) {
            Coding::U16 if raw == 0xFFFF => return None,
            Coding::I16 if raw == 0x8000 => return None,
            Coding::U32 if raw == 0xFFFF_FFFF => return None,
            Coding::I32 if raw == 0x8000_0000 => return None,
            Coding::U16 | Coding::U32 => f64::from(raw),
            Coding::I16 => f64::from(raw as i16),
            Coding::I32 => f64::from(raw as i32),
            Coding::F32 => f64::from(f32::from_bits(raw)),
        };
        number.is_finite().then(|| number * self.scale.unwrap_or(1.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use larkspur_driver::Power;
    use larkspur_switchgear::Watts;

    fn read(fields: &str, words: [u16; 2]) -> (Point, Image) {
        let point = format!(r#"{{"table": "input_register", "address": 7, {fields}}}"#);
        let image = (7..).zip(words).map(|(address, word)| ((Table::InputRegister, address), word));
        (serde_json::from_str(&point).unwrap(), image.collect())
    }

    #[test]
    fn each_coding_gives_the_size_of_its_number() {
        for (fields, words, size) in [
            (r#""scale": 0.1"#, [1239, 0], 123),
            (r#""coding": "i16""#, [0xFFFE, 0], 2),
            (r#""coding": "u32""#, [1, 2], 65_538),
            (r#""coding": "i32", "low_word_first": true"#, [0xFFFD, 0xFFFF], 3),
            (r#""coding": "f32", "scale": 1000"#, [0x3FC0, 0], 1500),
        ] {
            let (point, image) = read(fields, words);
            assert_eq!(point.measurement(&image), Some(size), "{fields}");
        }
    }

    #[test]
    fn power_has_a_direction_only_if_the_map_says_which_way_is_positive() {
        for (way, power) in [
            ("", Power::EitherWay(Watts(-2000))),
            (r#", "positive": "towards_load""#, Power::TowardsLoad(Watts(-2000))),
            (r#", "positive": "towards_source""#, Power::TowardsLoad(Watts(2000))),
        ] {
            let (point, image) = read(&format!(r#""coding": "i16"{way}"#), [0xFFFE, 0]);
            assert_eq!(point.power(&image), Some(power));
        }
        assert!(read(r#""positive": "towards_load""#, [0; 2]).0.check(Role::Measurement).is_err());
    }

    #[test]
    fn a_code_for_not_available_is_no_load() {
        for (coding, word) in [("u16", 0xFFFF), ("i16", 0x8000), ("i32", 0x8000), ("f32", 0x7FC0)] {
            let (point, image) = read(&format!(r#""coding": "{coding}", "scale": 0.0001"#), [word, 0]);
            assert_eq!(point.measurement(&image), None, "{coding}");
        }
    }

    #[test]
    fn a_counter_of_32_bits_is_read_whole() {
        let (point, image) = read(r#""coding": "u32""#, [1, 2]);
        assert_eq!(
            (point.check(Role::Counter), point.places().count(), point.counter(&image)),
            (Ok(()), 2, 2)
        );
    }

    #[test]
    fn a_status_is_one_bit_of_its_register() {
        for (fields, status) in
            [(r#""bit": 2"#, true), (r#""bit": 1"#, false), (r#""bit": 2, "invert": true"#, false)]
        {
            let (point, image) = read(fields, [0b101, 0]);
            assert_eq!(point.status(&image), status, "{fields}");
        }
    }
}
