//! The timestamps of the blocks that a receipt can name.

use std::collections::VecDeque;

use anyhow::Result;
use quorate_ledger::get_unix_time_ns;
use quorate_types::Slot;

use crate::store::{History, to_time_ms};

pub struct BlockTimes {
    open_slot: Slot,
    /// Indexed by age; the first is the open slot's.
    times_ms: VecDeque<u64>,
}

impl BlockTimes {
    /// Reads those of the open slot and the `max_blockhash_age` slots before it.
    pub fn load(history: &History, max_blockhash_age: u16) -> Result<Self> {
        let open_slot = history.get_newest_slot() + 1;
        let times_ms = (0..=max_blockhash_age.into()).map(|age| history.read_time_ms(open_slot.saturating_sub(age)));
        Ok(Self { open_slot, times_ms: times_ms.collect::<Result<_>>()? })
    }

    pub fn get_time_ms(&self, slot: Slot) -> u64 {
        self.times_ms[(self.open_slot - slot) as usize]
    }

    /// Returns the present time, or the open slot's start if the clock has stepped back before it.
    pub fn get_slot_end_ns(&self) -> u64 {
        get_unix_time_ns().max(self.times_ms[0] * 1_000_000)
    }

    pub fn end_slot(&mut self, ended_at_ns: u64) {
        self.open_slot += 1;
        self.times_ms.pop_back();
        self.times_ms.push_front(to_time_ms(ended_at_ns));
    }
}
