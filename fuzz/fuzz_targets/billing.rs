#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| gridsum_fuzz::billing::run(input));
