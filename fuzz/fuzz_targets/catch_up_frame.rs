//! A frame of a catch-up stream, as it is and behind a correct length.
#![no_main]

use quorate_wire::CatchUpFrame;

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let _ = CatchUpFrame::read_from(quorate_wire::ClusterVersion::NEWEST, &mut &data[..]);
    let _ = CatchUpFrame::read_from(
        quorate_wire::ClusterVersion::NEWEST,
        &mut &[&(data.len() as u32).to_le_bytes(), data].concat()[..],
    );
});
