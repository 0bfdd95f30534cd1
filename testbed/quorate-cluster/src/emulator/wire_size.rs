//! What payloads take on a link, with their IP, UDP and TCP headers.

const MTU_BYTES: usize = 1500;
const IP_HEADER_BYTES: usize = 20;
const UDP_HEADER_BYTES: usize = 8;
/// The IP header, and the TCP header with the timestamp option.
pub const SEGMENT_HEADER_BYTES: usize = IP_HEADER_BYTES + 32;
pub const MAX_SEGMENT_BYTES: usize = MTU_BYTES - SEGMENT_HEADER_BYTES;

/// Returns the number of IP packets of a datagram, which is above 1 if it is fragmented, and their total size.
pub fn measure_datagram(payload_bytes: usize) -> (usize, usize) {
    let packet_count = (payload_bytes + UDP_HEADER_BYTES).div_ceil(MTU_BYTES - IP_HEADER_BYTES);
    (packet_count, payload_bytes + UDP_HEADER_BYTES + packet_count * IP_HEADER_BYTES)
}
