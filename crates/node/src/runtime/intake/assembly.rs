//! A parcel's pieces, as a controller gathers them.

use larkspur_files::folder::MAX_PARCEL_BYTES;
use larkspur_mesh::Time;
use larkspur_operator::wire::push::Piece;
use std::time::Duration;

const ABANDONED_AFTER: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Assembly {
    packing: u64,
    bytes: Vec<u8>,
    heard_at: Option<Time>,
}

impl Assembly {
    /// Returns the parcel once it is whole. A piece that is out of turn is ignored.
    pub fn add(&mut self, now: Time, packing: u64, piece: Option<Piece>) -> Option<Vec<u8>> {
        if std::mem::replace(&mut self.packing, packing) != packing {
            self.bytes.clear();
        }
        self.heard_at = Some(now);
        let piece = piece.filter(|piece| piece.offset == self.wanted() && piece.total <= MAX_PARCEL_BYTES)?;
        self.bytes.extend(piece.bytes);
        (self.bytes.len() >= piece.total).then(|| std::mem::take(&mut self.bytes))
    }

    pub fn wanted(&self) -> usize {
        self.bytes.len()
    }

    pub fn is_abandoned(&self, now: Time) -> bool {
        self.heard_at.is_some_and(|heard_at| now - heard_at > ABANDONED_AFTER)
    }
}
