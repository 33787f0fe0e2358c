//! Frames and segments.

use crate::framing::{MASTER, OUTSTATION, frame, frames, hex};
use crate::scripted::Scripted;
use larkspur_dnp3::master::Error;
use larkspur_dnp3::{AddressError, Addresses, Noise, Station};
use proptest::prelude::*;

#[test]
fn the_link_answers_a_reset_a_test_and_a_request_for_status() {
    let mut outstation = Scripted::outstation(|_| {});
    for (asked, answer) in [(0xc0, 0x00), (0xf2, 0x00), (0xc9, 0x0b), (0xc1, 0x0f)] {
        outstation.station.handle_bytes(outstation.now, &frame(asked, OUTSTATION, MASTER, &[]));
        assert_eq!(
            outstation.station.poll_transmit(outstation.now),
            Some(frame(answer, MASTER, OUTSTATION, &[]))
        );
    }
}

#[test]
fn confirmed_frames_are_taken_once_each_with_no_reset_before_them() {
    for first_count in [0x00, 0x20] {
        let mut master = Scripted::started();
        master.next_request();
        let start = frame(0x53 | first_count, MASTER, OUTSTATION, &hex("40 e2 81 0000"));
        let middle = frame(0x73 ^ first_count, MASTER, OUTSTATION, &hex("01 020117 01"));
        let end = frame(0x53 | first_count, MASTER, OUTSTATION, &hex("82 05 81"));
        master.station.handle_bytes(master.now, &[&start[..], &middle, &middle, &end].concat());
        assert_eq!(
            master.station.poll_transmit(master.now),
            Some(frame(0x80, OUTSTATION, MASTER, &[]).repeat(4))
        );
        assert_eq!(master.news().reports[0].events.len(), 1);
    }
}

#[test]
fn a_master_that_gets_no_answer_says_what_it_heard_instead() {
    let long = frames(MASTER, &[hex("c2 81 0000"), vec![0; 2045]].concat());
    let cases = [
        (vec![], None),
        (b"HTTP/1.1 400".to_vec(), Some(Noise::Damage)),
        (frame(0x44, 3, 4, &hex("c0 c2 81 0000")), Some(Noise::OtherStation { from: 4, to: 3 })),
        (frame(0x44, MASTER, 4, &hex("c0 c2 81 0000")), Some(Noise::OtherStation { from: 4, to: MASTER })),
        ([&long[0][..], &long[8]].concat(), Some(Noise::MissingSegment)),
        (long.concat(), Some(Noise::LongFragment)),
    ];
    for (bytes, noise) in cases {
        let mut master = Scripted::started();
        master.next_request();
        master.station.handle_bytes(master.now, &bytes);
        master.wait_ms(5000);
        assert_eq!(master.news().failures, [Error::NoAnswer { noise }]);
    }
}

#[test]
fn reserved_and_equal_addresses_are_refused() {
    assert_eq!(Addresses::new(1, 0xffff), Err(AddressError::Reserved(0xffff)));
    assert_eq!(Addresses::new(4, 4), Err(AddressError::Same(4)));
}

#[test]
fn a_request_is_found_behind_a_frame_cut_short_anywhere() {
    let long = frames(OUTSTATION, &[0x55; 249]).concat();
    for kept in 0..long.len() {
        let mut outstation = Scripted::outstation(|_| {});
        outstation.station.handle_bytes(outstation.now, &long[..kept]);
        outstation.answers("c1 01 3c0206", "c1 81 0000");
    }
}

proptest! {
    #[test]
    fn a_request_is_found_behind_any_noise_however_it_is_split(noise: Vec<u8>, piece in 1..40usize) {
        let mut outstation = Scripted::outstation(|_| {});
        let bytes = [noise, frames(OUTSTATION, &hex("c1 01 3c0206")).concat()].concat();
        bytes.chunks(piece).for_each(|piece| outstation.station.handle_bytes(outstation.now, piece));
        outstation.sends(&["c1 81 0000"]);
    }
}
