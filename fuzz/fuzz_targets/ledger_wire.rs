//! The ledger's datagrams and feed frames.
#![no_main]

use quorate_ledger::wire::{Datagram, FRAME_HEADER_BYTES, FeedFrame, read_frame};

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let _ = Datagram::decode(data);
    let _ = read_frame(&mut &data[..], 1 << 20);
    if let Ok(frame) = FeedFrame::decode(data) {
        let bytes = frame.encode();
        assert!(bytes.len() >= FRAME_HEADER_BYTES);
        assert_eq!(FeedFrame::decode(&bytes), Ok(frame));
    }
});
