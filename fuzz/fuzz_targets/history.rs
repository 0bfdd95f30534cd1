//! A record of a client's history, and a timeline of faults.
#![no_main]

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    if let Some(bytes) = data.first_chunk() {
        let _ = quorate_bench::load::history::Record::from_bytes(bytes);
    }
    if let Ok(text) = str::from_utf8(data) {
        let _ = quorate_bench::checker::Timeline::parse(text);
    }
});
