//! The tests' own framing, so that they can say exactly what is on the line.

use larkspur_dnp3::Addresses;

pub const MASTER: u16 = 1;
pub const OUTSTATION: u16 = 10;

pub fn addresses() -> Addresses {
    Addresses::new(MASTER, OUTSTATION).unwrap()
}

pub fn frame(control: u8, to: u16, from: u16, data: &[u8]) -> Vec<u8> {
    const CRC: crc::Crc<u16> = crc::Crc::<u16>::new(&crc::CRC_16_DNP);
    let header =
        [[0x05, 0x64], [5 + data.len() as u8, control], to.to_le_bytes(), from.to_le_bytes()].concat();
    let blocks = [&header[..]].into_iter().chain(data.chunks(16));
    blocks.flat_map(|block| [block, &CRC.checksum(block).to_le_bytes()].concat()).collect()
}

/// A fragment's frames.
pub fn frames(to: u16, fragment: &[u8]) -> Vec<Vec<u8>> {
    let (control, from) = if to == MASTER { (0x44, OUTSTATION) } else { (0xc4, MASTER) };
    let count = fragment.len().div_ceil(249);
    let segment = |(n, piece): (usize, &[u8])| {
        let header = n as u8 | u8::from(n == 0) << 6 | u8::from(n + 1 == count) << 7;
        frame(control, to, from, &[&[header], piece].concat())
    };
    fragment.chunks(249).enumerate().map(segment).collect()
}

/// The fragments in bytes that are known to be sound.
pub fn fragments(mut bytes: &[u8]) -> Vec<Vec<u8>> {
    let mut fragments: Vec<Vec<u8>> = Vec::new();
    while !bytes.is_empty() {
        let length = usize::from(bytes[2]) - 5;
        let whole = bytes.split_off(..10 + length + 2 * length.div_ceil(16)).unwrap();
        let data: Vec<u8> =
            whole[10..].chunks(18).flat_map(|block| &block[..block.len() - 2]).copied().collect();
        match data.split_first() {
            Some((header, piece)) if header & 0x40 != 0 => fragments.push(piece.into()),
            Some((_, piece)) => fragments.last_mut().unwrap().extend(piece),
            None => {}
        }
    }
    fragments
}

pub fn hex(text: &str) -> Vec<u8> {
    let digits = text.replace(' ', "");
    (0..digits.len()).step_by(2).map(|at| u8::from_str_radix(&digits[at..at + 2], 16).unwrap()).collect()
}
