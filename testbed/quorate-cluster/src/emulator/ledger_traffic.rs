//! The places where the emulator looks inside the ledger's messages.

use bytes::Bytes;
use quorate_ledger::wire::{Datagram, FRAME_HEADER_BYTES, FeedFrame, get_frame_length, measure_send_stall_us};
use quorate_simulated_ledger::market::corrupt_prices;

/// A shorter stall is within the checker's margin, and is not worth four bytes in the ledger's log.
const MIN_SEND_STALL_US: u32 = 500;

/// Returns for how long the system call stalled that sent `datagram`, or zero if that was short or is unknown.
pub fn find_send_stall_us(datagram: &[u8], arrival_ns: u64) -> u32 {
    Some(measure_send_stall_us(datagram, arrival_ns)).filter(|&stall_us| stall_us >= MIN_SEND_STALL_US).unwrap_or(0)
}

/// Returns whether `bytes` starts with a ping, a pong or a probe's reply, which faults on submissions and receipts spare.
pub fn is_probe(bytes: &[u8]) -> bool {
    matches!(Datagram::decode(bytes), Ok(Datagram::Ping(_) | Datagram::Pong { .. } | Datagram::ProbeReply { .. }))
}

/// Follows the frame boundaries of a feed, so that corruption can start and stop at any time.
#[derive(Default)]
pub struct FeedRewriter {
    /// The bytes that are still to come of a frame that passes unchanged.
    unchanged_byte_count: usize,
    /// The start of a frame that will be rewritten, or an incomplete header.
    partial_frame: Vec<u8>,
}

impl FeedRewriter {
    /// Returns the bytes to forward. A frame that starts while `corrupts_prices` is true is held until it is whole.
    pub fn rewrite_bytes(&mut self, mut input: &[u8], corrupts_prices: bool) -> Bytes {
        let mut output = Vec::with_capacity(input.len());
        while !input.is_empty() {
            if self.unchanged_byte_count > 0 {
                let byte_count = self.unchanged_byte_count.min(input.len());
                output.extend_from_slice(&input[..byte_count]);
                input = &input[byte_count..];
                self.unchanged_byte_count -= byte_count;
                continue;
            }
            let expected_bytes = get_frame_length(&self.partial_frame).unwrap_or(FRAME_HEADER_BYTES);
            let byte_count = (expected_bytes - self.partial_frame.len()).min(input.len());
            self.partial_frame.extend_from_slice(&input[..byte_count]);
            input = &input[byte_count..];
            let Some(frame_bytes) = get_frame_length(&self.partial_frame) else { continue };
            if !corrupts_prices {
                self.unchanged_byte_count = frame_bytes - self.partial_frame.len();
                output.extend(std::mem::take(&mut self.partial_frame));
            } else if self.partial_frame.len() == frame_bytes {
                output.extend(corrupt_frame(std::mem::take(&mut self.partial_frame)));
            }
        }
        output.into()
    }
}

fn corrupt_frame(bytes: Vec<u8>) -> Vec<u8> {
    let Ok(mut frame) = FeedFrame::decode(&bytes) else { return bytes };
    match &mut frame {
        FeedFrame::Snapshot(snapshot) => corrupt_prices(&mut snapshot.accounts),
        FeedFrame::Update(update) => corrupt_prices(&mut update.accounts),
        _ => return bytes,
    }
    frame.encode()
}

#[cfg(test)]
mod tests {
    use quorate_ledger::wire::read_frame;
    use quorate_simulated_ledger::market::Market;
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn only_frames_sent_during_the_fault_change_however_the_stream_is_split() {
        let market = Market::new(1, 100);
        let frames: Vec<_> = (200..206).map(|slot| FeedFrame::Update(market.get_update(slot))).collect();
        for seed in 0..20 {
            let (mut random, mut rewriter) = (SmallRng::seed_from_u64(seed), FeedRewriter::default());
            let mut output = Vec::new();
            for (frames, corrupts_prices) in frames.chunks(2).zip([false, true, false]) {
                let bytes: Vec<u8> = frames.iter().flat_map(FeedFrame::encode).collect();
                for piece in bytes.chunks(random.random_range(1..=2usize << seed)) {
                    output.extend(rewriter.rewrite_bytes(piece, corrupts_prices));
                }
            }
            let mut reader = &output[..];
            for (index, frame) in frames.iter().enumerate() {
                let FeedFrame::Update(mut expected) = frame.clone() else { unreachable!() };
                if (2..4).contains(&index) {
                    corrupt_prices(&mut expected.accounts);
                    assert_ne!(FeedFrame::Update(expected.clone()), *frame);
                }
                assert_eq!(read_frame(&mut reader, usize::MAX).unwrap(), FeedFrame::Update(expected), "seed={seed}");
            }
            assert!(reader.is_empty());
        }
    }
}
