//! The files of a data directory. Each block also gets a correct checksum, so that its fields are parsed.
#![no_main]

use quorate_storage::format::{
    ControlRecord, FRAME_HEADER_BYTES, FrameHeader, PAGE_BYTES, Page, RECORD_BYTES, RUN_HEADER_BYTES, RunHeader,
    SEGMENT_HEADER_BYTES, VerifiedRecord, decode_segment_header, take_record,
};

/// Returns a block of `length` bytes at address zero that starts with `data`.
fn create_block(data: &[u8], length: usize) -> Vec<u8> {
    let mut block = data.to_vec();
    block.resize(length - 4, 0);
    block.extend_from_slice(&crc32fast::hash(&block).to_le_bytes());
    block
}

fn decode_block(block: &[u8]) {
    let _ = ControlRecord::<5>::decode(block, *b"QRLG");
    let _ = RunHeader::decode(block);
    let _ = VerifiedRecord::decode(block, 0).map(|record| record.to_outcome(block, 0));
    let _ = decode_segment_header(block, 0);
    if let Ok(header) = FrameHeader::decode(block, 0, 0) {
        let _ = header.decode_payload(block);
    }
    if let Ok(page) = Page::decode(block, 0) {
        assert!(page.iterate_from(0).count() < PAGE_BYTES);
    }
}

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let mut input = data;
    while take_record(&mut input).is_some() {}
    decode_block(data);
    for length in [FRAME_HEADER_BYTES, PAGE_BYTES, RECORD_BYTES, RUN_HEADER_BYTES, SEGMENT_HEADER_BYTES, data.len() + 4]
    {
        decode_block(&create_block(data, length));
    }
});
