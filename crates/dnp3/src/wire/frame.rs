//! Link frames: a header of 8 bytes, then up to 250 bytes of data in blocks of 16, each with its own CRC.

use crc::{CRC_16_DNP, Crc, Table};

pub const MAX_DATA: usize = 250;
const START: [u8; 2] = [0x05, 0x64];
const HEADER: usize = 8;
const BLOCK: usize = 16;
const CHECK: usize = 2;
/// The length byte also counts the control byte and the addresses.
const COUNTED_HEADER: usize = 5;

static CRC: Crc<u16, Table<16>> = Crc::<u16, Table<16>>::new(&CRC_16_DNP);

#[derive(Debug, PartialEq, Eq)]
pub struct Frame {
    pub control: u8,
    pub destination: u16,
    pub source: u16,
    pub data: Vec<u8>,
}

impl Frame {
    pub fn write(&self, out: &mut Vec<u8>) {
        assert!(self.data.len() <= MAX_DATA);
        let ([to_low, to_high], [from_low, from_high]) =
            (self.destination.to_le_bytes(), self.source.to_le_bytes());
        let length = (COUNTED_HEADER + self.data.len()) as u8;
        let header = [START[0], START[1], length, self.control, to_low, to_high, from_low, from_high];
        for block in [&header[..]].into_iter().chain(self.data.chunks(BLOCK)) {
            out.extend(block);
            out.extend(CRC.checksum(block).to_le_bytes());
        }
    }
}

#[derive(Debug, PartialEq, Eq)]
pub enum Flaw {
    Incomplete,
    Damaged,
}

/// Takes a frame from the front of `bytes`.
///
/// Damage costs one byte, not the length that the header claims, since a whole frame may begin inside one that was cut
/// short. Each block is checked as soon as it is there, so that such a frame is not held back either.
pub fn take(bytes: &mut &[u8]) -> Result<Frame, Flaw> {
    let mut rest = *bytes;
    let frame = read(&mut rest);
    match frame {
        Ok(_) => *bytes = rest,
        Err(Flaw::Damaged) => *bytes = &bytes[1..],
        Err(Flaw::Incomplete) => {}
    }
    frame
}

fn read(bytes: &mut &[u8]) -> Result<Frame, Flaw> {
    if bytes.iter().zip(START).any(|(&byte, start)| byte != start) {
        return Err(Flaw::Damaged);
    }
    let header = checked_block(bytes, HEADER)?;
    let length = usize::from(header[2]).checked_sub(COUNTED_HEADER).ok_or(Flaw::Damaged)?;
    let mut data = Vec::with_capacity(length);
    while data.len() < length {
        data.extend(checked_block(bytes, BLOCK.min(length - data.len()))?);
    }
    let address = |at: usize| u16::from_le_bytes([header[at], header[at + 1]]);
    Ok(Frame { control: header[3], destination: address(4), source: address(6), data })
}

fn checked_block<'a>(bytes: &mut &'a [u8], length: usize) -> Result<&'a [u8], Flaw> {
    let (block, check) = bytes.split_off(..length + CHECK).ok_or(Flaw::Incomplete)?.split_at(length);
    if CRC.checksum(block).to_le_bytes() == check { Ok(block) } else { Err(Flaw::Damaged) }
}
