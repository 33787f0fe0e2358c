use crate::clock::Offset;
use jiff::{SignedDuration, Timestamp};

const MOVED_MS: i64 = 1_800_000_000_000;

/// Polls a second apart, each with the ms that its call and its reply took. Returns the error of a move's tag, if valid.
fn error_ms(clock_ahead_ms: i64, polls: &[(i64, i64)]) -> Option<i64> {
    let stamp = |ms: i64| ((ms + clock_ahead_ms) * 1000) as u64;
    let offsets = polls.iter().zip(1..).map(|(&(call_ms, reply_ms), second)| {
        let read_ms = MOVED_MS + 1000 * second;
        let heard = Timestamp::from_millisecond(read_ms + reply_ms).unwrap();
        Offset::of_poll(SignedDuration::from_millis(call_ms + reply_ms), heard, stamp(read_ms))
    });
    let moment = offsets.reduce(|earlier, newer| newer.narrowed_by(earlier))?.date(stamp(MOVED_MS))?;
    moment.valid.then(|| moment.at.as_millisecond() - MOVED_MS)
}

#[test]
fn a_late_reply_does_not_shift_a_valid_time_tag() {
    assert_eq!(error_ms(0, &[(1, 300)]), Some(0), "a clock that is right is believed");
    assert_eq!(error_ms(-86_400_000, &[(10, 10), (10, 800)]).map(i64::abs).map(|ms| ms <= 1), Some(true));
    assert_eq!(error_ms(86_400_000, &[(1, 300), (1, 300)]), None, "the delay may have been the call's");
}
