//! The receive window of a session: it discards replays and duplicates, and measures loss.

use crate::wire::DataHeader;

/// 0.7 s of reordering at 30 MB/s. An older datagram is discarded.
const WINDOW_LENGTH: u64 = 1 << 14;

/// A longer gap is an outage or a full socket buffer. Duplicates would not help, so it does not count as loss.
const MAX_RANDOM_GAP_LENGTH: u64 = 64;

/// The copies of a datagram that have arrived.
type Arrival = u8;
const MISSING: Arrival = 0;
const ORIGINAL: Arrival = 1;
const COPY: Arrival = 2;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct LossSample {
    pub sequence_count: u64,
    /// Datagrams whose first copy was lost.
    pub lost_count: u64,
    /// Datagrams whose second copy arrived.
    pub copy_count: u64,
    /// Datagrams of which only the second copy arrived.
    pub repaired_count: u64,
}

pub struct ReceiveWindow {
    arrivals: Box<[Arrival]>,
    /// One more than the highest accepted sequence.
    end_sequence: u64,
    /// The sequences that the next sample covers.
    unsampled: std::ops::Range<u64>,
}

impl Default for ReceiveWindow {
    fn default() -> Self {
        let arrivals = vec![MISSING; WINDOW_LENGTH as usize].into();
        Self { arrivals, end_sequence: 0, unsampled: 0..0 }
    }
}

impl ReceiveWindow {
    /// Returns the sequence with the given low bits that is closest to the expected one.
    pub fn expand_sequence(&self, truncated_sequence: u32) -> u64 {
        let modulus = 1 << DataHeader::SEQUENCE_BITS;
        let lowest = self.end_sequence.saturating_sub(modulus / 2);
        lowest + u64::from(truncated_sequence).wrapping_sub(lowest) % modulus
    }

    pub fn is_new(&self, sequence: u64) -> bool {
        sequence >= self.end_sequence || self.is_in_window(sequence) && self.arrivals[to_index(sequence)] == MISSING
    }

    /// Records another copy of a sequence that is not new.
    pub fn record_duplicate(&mut self, sequence: u64, is_copy: bool) {
        if self.is_in_window(sequence) {
            self.arrivals[to_index(sequence)] |= if is_copy { COPY } else { ORIGINAL };
        }
    }

    /// Records a new, authenticated sequence. Returns how many sequences it skipped, or `None` if it fills a gap.
    pub fn record_arrival(&mut self, sequence: u64, is_copy: bool) -> Option<u64> {
        let gap_length = sequence.checked_sub(self.end_sequence);
        if let Some(gap_length) = gap_length {
            for skipped in sequence - gap_length.min(WINDOW_LENGTH)..sequence {
                self.arrivals[to_index(skipped)] = MISSING;
            }
            if gap_length > MAX_RANDOM_GAP_LENGTH || self.end_sequence == 0 {
                self.unsampled = sequence..sequence;
            }
            self.end_sequence = sequence + 1;
        }
        self.arrivals[to_index(sequence)] = if is_copy { COPY } else { ORIGINAL };
        gap_length
    }

    /// Adds the sequences that were known at the previous call to `sample`. The delay of one call tolerates reordering.
    pub fn collect_sample(&mut self, sample: &mut LossSample) {
        for sequence in self.unsampled.start.max(self.end_sequence.saturating_sub(WINDOW_LENGTH))..self.unsampled.end {
            let arrival = self.arrivals[to_index(sequence)];
            sample.sequence_count += 1;
            sample.lost_count += u64::from(arrival & ORIGINAL == 0);
            sample.copy_count += u64::from(arrival & COPY != 0);
            sample.repaired_count += u64::from(arrival == COPY);
        }
        self.unsampled = self.unsampled.end..self.end_sequence;
    }

    fn is_in_window(&self, sequence: u64) -> bool {
        sequence + WINDOW_LENGTH >= self.end_sequence
    }
}

fn to_index(sequence: u64) -> usize {
    (sequence % WINDOW_LENGTH) as usize
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn window_matches_a_set_of_all_sequences(
            steps in prop::collection::vec(prop_oneof![-3..4i64, -20_000..20_000i64, Just(16_384), Just(-16_384)], 0..400),
        ) {
            let (mut window, mut accepted) = (ReceiveWindow::default(), HashSet::new());
            let (mut sequence, mut highest) = (0u64, 0);
            for step in steps {
                sequence = sequence.saturating_add_signed(step);
                let expected = !accepted.contains(&sequence) && sequence + WINDOW_LENGTH > highest;
                prop_assert_eq!(window.is_new(sequence), expected, "sequence={}", sequence);
                if expected {
                    window.record_arrival(sequence, false);
                    accepted.insert(sequence);
                    highest = highest.max(sequence);
                }
            }
        }
    }

    #[test]
    fn truncated_sequences_expand_across_the_wraparound() {
        let mut window = ReceiveWindow::default();
        assert_eq!(window.expand_sequence(0xff_ffff), 0xff_ffff);
        window.record_arrival(0x1ff_fffe, false);
        assert_eq!(window.expand_sequence(1), 0x200_0001);
        window.record_arrival(0x200_0001, false);
        assert_eq!(window.expand_sequence(0xff_ffff), 0x1ff_ffff);
    }
}
