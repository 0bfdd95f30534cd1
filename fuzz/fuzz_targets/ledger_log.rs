//! A frame of the ledger's arrival log. The input follows a valid frame's prefix, under a correct checksum.
#![no_main]

use quorate_simulated_ledger::store::LogFrame;

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let _ = LogFrame::decode(data, 0);
    let mut bytes = Vec::new();
    LogFrame { slot: 0, slot_ended_at_ns: None, arrivals: Vec::new() }.encode(0, &mut bytes);
    let length = (bytes.len() + data.len()) as u32;
    bytes.truncate(bytes.len() - 4);
    bytes.extend_from_slice(data);
    bytes[8..12].copy_from_slice(&length.to_le_bytes());
    bytes.extend_from_slice(&crc32fast::hash(&bytes).to_le_bytes());
    let _ = LogFrame::decode(&bytes, 0);
});
