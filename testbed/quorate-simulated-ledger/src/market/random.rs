//! Random access to seeded values: any slot's state is computed without its predecessors.

use std::ops::RangeInclusive;

use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The independent uses of the seed.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Stream {
    Asset,
    PriceTrend,
    PriceNoise,
    FeeEstimate,
    AssetChoice,
    Balances,
    Action,
    Tip,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Random {
    pub seed: u64,
}

impl Random {
    pub fn create_sequence(self, stream: Stream, coordinates: [u64; 2]) -> Sequence {
        let words = [stream as u64, coordinates[0], coordinates[1]].map(u64::to_le_bytes);
        Sequence { key: xxh3_64_with_seed(words.as_flattened(), self.seed), counter: 0 }
    }
}

pub(crate) struct Sequence {
    key: u64,
    counter: u64,
}

impl Sequence {
    pub fn draw_value(&mut self, range: RangeInclusive<u64>) -> u64 {
        self.counter += 1;
        range.start() + xxh3_64_with_seed(&self.counter.to_le_bytes(), self.key) % (range.end() - range.start() + 1)
    }
}
