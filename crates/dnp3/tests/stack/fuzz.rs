//! A short seeded run of what `cargo fuzz` runs for as long as it is let. It damages sound messages.

use crate::framing::hex;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

/// Each is an action of `arbitrary.rs`, and its bytes.
const STEPS: [(u8, &str); 24] = [
    (0x00, "c1 01 3c0206 3c0306 3c0406 3c0106"),
    (0x00, "c1 01 020306 200407 05 010100 0007 1e0428 0200 0000 ffff 030106 00f800 0000"),
    (0x00, "c1 00"),
    (0x00, "d0 00"),
    (0x00, "c2 14 3c0206 3c0306"),
    (0x00, "c2 02 500100 0707 00"),
    (0x00, "c3 03 0c0128 0100 0700 41 01 00000000 00000000 00"),
    (0x00, "c4 04 0c0128 0100 0700 41 01 00000000 00000000 00"),
    (0xc4, "0000"),
    (0xc4, "8008 340207 01 1000 00f800 0000 01 02 4142"),
    (0xc4, "0000 0c0128 0100 0700 41 01 00000000 00000000 00"),
    (0xa4, "0200 330107 01 e80300000000 020328 0200 0000 81 0100 0100 01 0200"),
    (0xe4, "0000 020217 01 00 81 ffffffffffff 200717 01 00 01 0000c07f 010000000000"),
    (0x44, "0000 010100 000f ffff 030100 0003 1b 1e0601 ffff ffff 01 0000000000000000"),
    (0x08, "f0 82 8000 020117 01 05 81"),
    (0x09, "73 c0 c1 01 3c0106"),
    (0x0a, "0564 05 c0"),
    (0x0b, ""),
    (0x2b, ""),
    (0xfb, ""),
    (0x8d, "20 21 2a 31 7f ff 38 3f 46 c8"),
    (0x0e, ""),
    (0x5e, ""),
    (0x8f, ""),
];

#[test]
fn damaged_messages_break_no_promise() {
    let mut accepted = 0;
    for seed in 0..10_000 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut script = Vec::new();
        for _ in 0..60 {
            let (action, data) = STEPS.choose(&mut random).unwrap();
            let mut data = hex(data);
            while !data.is_empty() && random.random_bool(0.4) {
                let at = random.random_range(0..data.len());
                match random.random_range(0..5) {
                    0 => data[at] = random.random(),
                    1 => data[at] ^= 1 << random.random_range(0..8),
                    2 => data[at] = *[0, 1, 0xff].choose(&mut random).unwrap(),
                    3 => data.truncate(at),
                    _ => data.extend_from_within(at..),
                }
            }
            data.truncate(255);
            script.extend([*action, data.len() as u8].into_iter().chain(data));
        }
        let run = std::panic::catch_unwind(|| crate::arbitrary::run(&script));
        accepted += run.unwrap_or_else(|_| panic!("seed {seed} failed"));
    }
    assert!(accepted > 10_000, "only {accepted} objects got past the parsers");
}
