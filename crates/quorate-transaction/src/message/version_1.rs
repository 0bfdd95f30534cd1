//! The version 1 format (SIMD-0385), which has no lookup tables, and its compute budget in a header.
//!
//! | field | bytes |
//! | --- | --- |
//! | prefix `0x81`; the counts of signers, read-only signers and other read-only keys | 1; 3 |
//! | mask of the configuration's fields; blockhash | 4; 32 |
//! | counts of instructions and of keys; keys | 2; 32 each |
//! | [`TransactionConfig`] | 4 per bit of the mask |
//! | per instruction: program index, account count, data length | 1, 1, 2 |
//! | per instruction: account indexes, data | |
//! | signatures | 64 each |

use super::ComputeBudget;
use super::compute_budget::{MAX_COMPUTE_UNIT_LIMIT, compute_fee_lamports};
use crate::wire::Reader;

pub const MAX_VERSION_1_BYTES: usize = 4096;
pub(super) const KEYS_OFFSET: usize = 42;
pub(super) const INSTRUCTION_HEADER_BYTES: usize = 4;
pub(super) const MAX_SIGNER_COUNT: usize = 12;
/// What the other formats get by default. In this one the default is zero, with which a transaction lands and fails.
const MAX_LOADED_DATA_BYTES: u32 = 64 << 20;

const PRIORITY_FEE_BITS: u32 = 0b11;
/// The bits of the limit, the loaded data's size and the heap's size.
const WORD_BITS: [u32; 3] = [0b100, 0b1000, 0b1_0000];
const KNOWN_BITS: u32 = 0b1_1111;

/// The ledger takes these values, and ignores compute-budget instructions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TransactionConfig {
    pub priority_fee_lamports: Option<u64>,
    pub compute_unit_limit: Option<u32>,
    pub loaded_data_bytes: Option<u32>,
    pub heap_bytes: Option<u32>,
}

impl TransactionConfig {
    /// Returns the values that give the fee and the resources of `budget`.
    pub(super) fn from_budget(budget: &ComputeBudget) -> Self {
        Self {
            priority_fee_lamports: Some(compute_fee_lamports(0, budget.compute_unit_limit, budget.compute_unit_price)),
            compute_unit_limit: Some(budget.compute_unit_limit),
            loaded_data_bytes: Some(budget.loaded_data_bytes.unwrap_or(u32::MAX).min(MAX_LOADED_DATA_BYTES)),
            heap_bytes: budget.heap_bytes,
        }
    }

    /// The price is rounded down, so only `priority_fee_lamports` gives the exact fee.
    pub(super) fn to_budget(self, precompile_signature_count: u64) -> ComputeBudget {
        let Self { priority_fee_lamports, compute_unit_limit, loaded_data_bytes, heap_bytes } = self;
        let compute_unit_limit = compute_unit_limit.unwrap_or(0).min(MAX_COMPUTE_UNIT_LIMIT);
        let price = u128::from(priority_fee_lamports.unwrap_or(0)) * 1_000_000 / u128::from(compute_unit_limit.max(1));
        let compute_unit_price = price.try_into().unwrap_or(u64::MAX);
        ComputeBudget {
            compute_unit_limit,
            compute_unit_price,
            precompile_signature_count,
            loaded_data_bytes,
            heap_bytes,
        }
    }

    /// Returns `None` if `mask` is invalid or the input ends.
    pub(super) fn read(reader: &mut Reader<'_>, mask: u32) -> Option<Self> {
        if mask & !KNOWN_BITS != 0 || ![0, PRIORITY_FEE_BITS].contains(&(mask & PRIORITY_FEE_BITS)) {
            return None;
        }
        let priority_fee_lamports = if mask & PRIORITY_FEE_BITS == 0 { None } else { Some(reader.read_u64()?) };
        let [limit, loaded_data_bytes, heap_bytes] = WORD_BITS.map(|bit| match mask & bit {
            0 => Some(None),
            _ => reader.read_array().map(|bytes| Some(u32::from_le_bytes(*bytes))),
        });
        Some(Self {
            priority_fee_lamports,
            compute_unit_limit: limit?,
            loaded_data_bytes: loaded_data_bytes?,
            heap_bytes: heap_bytes?,
        })
    }

    pub(super) fn get_mask(&self) -> u32 {
        let word_bits = self.list_words().into_iter().zip(WORD_BITS).filter_map(|(word, bit)| word.map(|_| bit));
        self.priority_fee_lamports.map_or(0, |_| PRIORITY_FEE_BITS) | word_bits.sum::<u32>()
    }

    pub(super) fn write_values(&self, bytes: &mut Vec<u8>) {
        bytes.extend(self.priority_fee_lamports.into_iter().flat_map(u64::to_le_bytes));
        bytes.extend(self.list_words().into_iter().flatten().flat_map(u32::to_le_bytes));
    }

    fn list_words(&self) -> [Option<u32>; 3] {
        [self.compute_unit_limit, self.loaded_data_bytes, self.heap_bytes]
    }
}
