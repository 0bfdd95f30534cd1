//! A workload file.
#![no_main]

use std::path::Path;

libfuzzer_sys::fuzz_target!(|text: &str| {
    // A workload may name a topology file. Without a separator or an escape, that stays in the base directory.
    if !text.contains(['/', '\\']) {
        let _ = quorate_bench::load::workload::Workload::parse(text, Path::new(env!("CARGO_MANIFEST_DIR")));
    }
});
