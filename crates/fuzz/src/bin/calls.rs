#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| echelon_fuzz::calls(input));
