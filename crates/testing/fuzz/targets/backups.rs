#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| kore_fuzzers::backups::run(bytes));
