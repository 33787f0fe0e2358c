//! The id that an unanswered order is repeated with. It carries the first asking, so that the repeat of an order which no
//! controller knows still ends nothing newer.

use crate::FirstAsked;
use larkspur_mesh::OrderId;
use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;

/// An order's id has at most this many digits. Any before them are its first asking, in milliseconds since 1970.
const ID_DIGITS: usize = 20;

/// It is written as one number, so that no script or person copies the id without its date.
#[derive(Clone, Copy, Debug)]
pub struct GivenId {
    pub id: OrderId,
    pub asked: Option<FirstAsked>,
}

impl fmt::Display for GivenId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.asked {
            Some(asked) => write!(f, "{}{:0ID_DIGITS$}", asked.wall_ms(), self.id.0),
            None => write!(f, "{}", self.id.0),
        }
    }
}

impl FromStr for GivenId {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, ParseIntError> {
        let (ms, id) = text.split_at(text.floor_char_boundary(text.len().saturating_sub(ID_DIGITS)));
        let asked = if ms.is_empty() { None } else { Some(FirstAsked::from_wall_ms(ms.parse()?)) };
        Ok(Self { id: OrderId(id.parse()?), asked })
    }
}
