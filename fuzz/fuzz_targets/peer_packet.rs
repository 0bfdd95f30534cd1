//! A sequence of packets between executors, separated by `PACKET_SEPARATOR` and each given a valid header.
#![no_main]

use quorate_rules::Incarnations;
use quorate_wire::{HeaderCodec, PacketCodec, decode_frame};

const PACKET_SEPARATOR: u8 = 0xfe;

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let (mut codec, mut frames) = (PacketCodec::new(0, 5, 1349), Vec::new());
    let _ = codec.decode_packet(1, data, &mut frames);
    for frame_bytes in data.split(|&byte| byte == PACKET_SEPARATOR) {
        let mut packet = Vec::new();
        HeaderCodec::new(&Incarnations::default()).encode_header(0, &mut packet);
        packet.extend_from_slice(frame_bytes);
        let _ = codec.decode_packet(1, &packet, &mut frames);
    }
    for frame in frames {
        let mut bytes = Vec::new();
        frame.encode(&mut bytes);
        assert_eq!(decode_frame(&mut &bytes[..], 5), Ok(frame));
    }
});
