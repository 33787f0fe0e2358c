#![no_main]

#[path = "../../tests/stack/arbitrary.rs"]
mod arbitrary;
#[allow(dead_code)]
#[path = "../../tests/stack/framing.rs"]
mod framing;

libfuzzer_sys::fuzz_target!(|script: &[u8]| {
    arbitrary::run(script);
});
