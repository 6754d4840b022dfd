#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| gridsum_fuzz::relay::run(input));
