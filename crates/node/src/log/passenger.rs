//! An event nearly always comes with a record of an order or a note, which has room to spare and is synced at once.
//! So a copy of the event rides in that record's slot, and the events log can leave its own sync for later. A start puts
//! back what a power cut has then taken from it.

use super::ring::{Contents, Record, has_room_for};
use larkspur_files::codec::{CHECKSUM_BYTES, digest, encode_onto};
use larkspur_grid::Key;
use larkspur_operator::Happening;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::fs::File;

/// Of an event. It says where the next belongs, even if the clock has been set or the log numbered afresh.
type Mark = [u8; CHECKSUM_BYTES];

/// The events' format, the mark of the event before, and the event. They are packed, so that a change of that format
/// can't spoil the slot that they ride in.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Passenger([[u8; 16]; 5]);

impl Passenger {
    fn pack(follows: Mark, happening: &Happening) -> Option<Self> {
        let mut packed = Self(Default::default());
        postcard::to_slice(&(Happening::FORMAT, follows, happening), packed.0.as_flattened_mut()).ok()?;
        Some(packed)
    }

    fn unpack(&self) -> Option<(Mark, Happening)> {
        let (format, follows, happening): (u8, _, _) = postcard::from_bytes(self.0.as_flattened()).ok()?;
        (format == Happening::FORMAT).then_some((follows, happening))
    }
}

/// The same format as `R`'s own: the zeros that fill a slot read as no passenger, and a reader of `R` stops before it.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Carrying<R>(pub R, pub Option<Passenger>);

impl<R: Record> Record for Carrying<R> {
    const FILE: &str = R::FILE;
    const FORMAT: u8 = R::FORMAT;
    const SLOTS: u64 = R::SLOTS;
    const SLOT_BYTES: usize = R::SLOT_BYTES;
    const SUPERSEDES: bool = R::SUPERSEDES;

    fn scan_former(file: &File, owner: Key) -> Option<Contents<Self>> {
        Some(R::scan_former(file, owner)?.map(|record| Carrying(record, None)))
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Way {
    Undecided,
    Carried,
    Alone,
}

/// The events that their log has yet to take, oldest first.
#[derive(Default)]
pub struct Platform {
    waiting: VecDeque<(Happening, Way)>,
    /// Of the newest in the log.
    last: Mark,
    is_sync_due: bool,
}

fn mark(happening: &Happening) -> Mark {
    digest(&encode_onto(Vec::new(), happening))
}

impl Platform {
    /// It begins with those `passengers` of earlier lives that follow the `newest` event in the log.
    pub fn new(newest: Option<&Happening>, passengers: &[Passenger]) -> Self {
        let mut platform = Self { last: newest.map(mark).unwrap_or_default(), ..Self::default() };
        let (mut found, mut last) = (Vec::from_iter(passengers), platform.last);
        let follower = |found: &[&Passenger], last: Mark| {
            let mut all = found.iter().enumerate().rev().filter_map(|(at, it)| Some((at, it.unpack()?)));
            all.find(|(_, (follows, _))| *follows == last)
        };
        while let Some((at, (_, lost))) = follower(&found, last) {
            found.remove(at);
            last = mark(&lost);
            platform.waiting.push_back((lost, Way::Alone));
        }
        platform
    }

    pub fn events(&self) -> impl DoubleEndedIterator<Item = &Happening> + ExactSizeIterator {
        self.waiting.iter().map(|(happening, _)| happening)
    }

    pub fn push(&mut self, happening: Happening) {
        self.waiting.push_back((happening, Way::Undecided));
    }

    pub fn pop_newest(&mut self) -> Option<Happening> {
        self.waiting.pop_back().map(|(happening, _)| happening)
    }

    /// For a record that is about to be written and synced. It takes the first event that fits.
    pub fn board<R: Record>(&mut self, record: R) -> Carrying<R> {
        let mut follows = self.last;
        for (happening, way) in &mut self.waiting {
            let passenger = Passenger::pack(follows, happening).filter(|_| *way == Way::Undecided);
            if passenger.is_some() && has_room_for(&Carrying(record, passenger)) {
                *way = Way::Carried;
                return Carrying(record, passenger);
            }
            follows = mark(happening);
        }
        Carrying(record, None)
    }

    /// The copies can't be relied on: a carrier has failed, or its slot will soon be used again.
    pub fn distrust_carriers(&mut self) {
        self.waiting.iter_mut().for_each(|(_, way)| *way = Way::Alone);
        self.is_sync_due = true;
    }

    pub fn take_sync_due(&mut self) -> bool {
        std::mem::take(&mut self.is_sync_due)
    }

    /// The next to be written, and whether a copy of it is carried.
    pub fn begin_write(&mut self) -> Option<(Happening, bool)> {
        let (happening, way) = self.waiting.front_mut()?;
        Some((*happening, std::mem::replace(way, Way::Alone) == Way::Carried))
    }

    pub fn note_written(&mut self) {
        self.last = self.waiting.pop_front().map_or(self.last, |(happening, _)| mark(&happening));
        if self.waiting.is_empty() {
            self.waiting.shrink_to_fit();
        }
    }
}
