//! The transport function, which cuts a fragment into segments that each fit a frame.

use super::channel::Noise;
use super::fragment::MAX_FRAGMENT;
use super::frame::MAX_DATA;

const FINAL: u8 = 0x80;
const FIRST: u8 = 0x40;
const SEQUENCE: u8 = 0x3f;

#[derive(Default)]
pub struct Cutter {
    sequence: u8,
}

impl Cutter {
    pub fn cut(&mut self, fragment: &[u8]) -> impl Iterator<Item = Vec<u8>> {
        let pieces = fragment.chunks(MAX_DATA - 1);
        let count = pieces.len();
        pieces.enumerate().map(move |(n, piece)| {
            let header =
                self.sequence | if n == 0 { FIRST } else { 0 } | if n + 1 == count { FINAL } else { 0 };
            self.sequence = (self.sequence + 1) & SEQUENCE;
            [&[header], piece].concat()
        })
    }
}

#[derive(Default)]
pub struct Joiner {
    partial: Option<Partial>,
}

struct Partial {
    fragment: Vec<u8>,
    next_sequence: u8,
}

impl Joiner {
    /// Gives the fragment that this segment ends. After an error, the whole fragment is gone.
    pub fn join(&mut self, segment: &[u8]) -> Result<Option<Vec<u8>>, Noise> {
        let Some((&header, piece)) = segment.split_first() else { return Ok(None) };
        let mut fragment = match self.partial.take() {
            _ if header & FIRST != 0 => Vec::new(),
            Some(partial) if partial.next_sequence == header & SEQUENCE => partial.fragment,
            _ => return Err(Noise::MissingSegment),
        };
        if fragment.len() + piece.len() > MAX_FRAGMENT {
            return Err(Noise::LongFragment);
        }
        fragment.extend(piece);
        if header & FINAL != 0 {
            return Ok(Some(fragment));
        }
        self.partial = Some(Partial { fragment, next_sequence: header.wrapping_add(1) & SEQUENCE });
        Ok(None)
    }
}
