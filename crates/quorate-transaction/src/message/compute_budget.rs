//! Solana's rules for compute-budget instructions and fees.

use solana_address::Address;

use crate::programs::{COMPUTE_BUDGET_PROGRAM, SIGNATURE_PROGRAMS, SYSTEM_PROGRAM};
use crate::{Instruction, ValidationError};

/// The ledger's maximum compute-unit limit of one transaction.
pub const MAX_COMPUTE_UNIT_LIMIT: u32 = 1_400_000;
/// The ledger's default compute-unit limit of one instruction.
pub(crate) const COMPUTE_UNITS_PER_INSTRUCTION: u32 = 200_000;
const COMPUTE_UNITS_PER_BUILTIN_INSTRUCTION: u32 = 3_000;
/// The cost of the two compute-budget instructions that an executor adds.
pub(crate) const FRAME_COMPUTE_UNITS: u32 = 300;

const REQUEST_HEAP_FRAME_TAG: u8 = 1;
pub(crate) const SET_COMPUTE_UNIT_LIMIT_TAG: u8 = 2;
pub(super) const SET_COMPUTE_UNIT_PRICE_TAG: u8 = 3;
pub(super) const SET_LOADED_DATA_SIZE_TAG: u8 = 4;

const LAMPORTS_PER_SIGNATURE: u64 = 5_000;
const MAX_INSTRUCTION_ACCOUNT_COUNT: usize = 255;

/// Returns the ledger's fee, saturating at `u64::MAX`. `compute_unit_price` is in micro-lamports.
pub fn compute_fee_lamports(signature_count: u64, compute_unit_limit: u32, compute_unit_price: u64) -> u64 {
    let priority_fee = (u128::from(compute_unit_limit) * u128::from(compute_unit_price)).div_ceil(1_000_000);
    u64::try_from(priority_fee)
        .unwrap_or(u64::MAX)
        .saturating_add(signature_count.saturating_mul(LAMPORTS_PER_SIGNATURE))
}

pub(super) fn count_precompile_signatures(program: &Address, data: &[u8]) -> u64 {
    data.first().filter(|_| SIGNATURE_PROGRAMS.contains(program)).map_or(0, |&count| count.into())
}

pub(super) fn is_valid_heap_size(byte_count: u32) -> bool {
    byte_count.is_multiple_of(1024) && (32..=256).contains(&(byte_count / 1024))
}

/// Returns whether `instruction` sets the compute-unit price or limit.
pub(crate) fn is_price_or_limit(instruction: &Instruction) -> bool {
    instruction.program_id == COMPUTE_BUDGET_PROGRAM
        && matches!(instruction.data.first(), Some(&(SET_COMPUTE_UNIT_LIMIT_TAG | SET_COMPUTE_UNIT_PRICE_TAG)))
}

/// Returns what the ledger grants to an instruction of `program` in a transaction that sets no limit.
pub(crate) fn get_default_compute_units(program: &Address) -> u32 {
    // The ledger does not count the Secp256r1 precompile as a built-in program.
    let [ed25519, secp256k1, _] = SIGNATURE_PROGRAMS;
    if [SYSTEM_PROGRAM, COMPUTE_BUDGET_PROGRAM, ed25519, secp256k1].contains(program) {
        COMPUTE_UNITS_PER_BUILTIN_INSTRUCTION
    } else {
        COMPUTE_UNITS_PER_INSTRUCTION
    }
}

/// Returns the limit to write for a requested `limit`, so that a simulated cost plus 10% suffices whether or not the
/// simulation included the added instructions. From a cost of 3,000 on, that margin covers them.
pub(super) fn cover_frame_cost(limit: u32) -> u32 {
    limit.max((limit + FRAME_COMPUTE_UNITS).min(11 * FRAME_COMPUTE_UNITS))
}

/// The values that determine a transaction's fee and resources.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ComputeBudget {
    pub compute_unit_limit: u32,
    /// Micro-lamports per compute unit.
    pub compute_unit_price: u64,
    /// The signatures that precompiles verify. Each costs as much as a signature of the transaction.
    pub precompile_signature_count: u64,
    pub loaded_data_bytes: Option<u32>,
    pub heap_bytes: Option<u32>,
}

impl ComputeBudget {
    /// Reads each instruction's program, account count and data. Fails if no leader accepts the list.
    pub(super) fn from_instructions<'a>(
        instructions: impl Iterator<Item = (&'a Address, usize, &'a [u8])>,
    ) -> Result<Self, ValidationError> {
        let (mut default_limit, mut limit, mut compute_unit_price) = (0u32, None, 0);
        let (mut precompile_signature_count, mut tag_indexes) = (0, [None; 5]);
        let (mut loaded_data_bytes, mut heap_bytes) = (None, None);
        for (index, (program, account_count, data)) in instructions.enumerate() {
            let reject = |cause| Err(ValidationError::from_invalid_action(format!("instructions[{index}] {cause}")));
            if account_count > MAX_INSTRUCTION_ACCOUNT_COUNT {
                return reject(format!("has {account_count} accounts; the maximum is {MAX_INSTRUCTION_ACCOUNT_COUNT}"));
            }
            default_limit = default_limit.saturating_add(get_default_compute_units(program));
            precompile_signature_count += count_precompile_signatures(program, data);
            if *program != COMPUTE_BUDGET_PROGRAM {
                continue;
            }
            // The ledger ignores bytes after the value.
            let (tag, value) = data.split_first().map_or((0, data), |(tag, value)| (*tag, value));
            match (tag, value.first_chunk().copied().map(u32::from_le_bytes), value.first_chunk()) {
                (REQUEST_HEAP_FRAME_TAG, Some(size), _) if !is_valid_heap_size(size) => {
                    return reject(format!(
                        "requests a heap of {size} bytes; expected a multiple of 1024 from 32768 to 262144"
                    ));
                }
                (SET_LOADED_DATA_SIZE_TAG, Some(0), _) => {
                    return reject("sets the loaded accounts data size limit to 0; expected at least 1".into());
                }
                (REQUEST_HEAP_FRAME_TAG, Some(size), _) => heap_bytes = Some(size),
                (SET_LOADED_DATA_SIZE_TAG, Some(size), _) => loaded_data_bytes = Some(size),
                (SET_COMPUTE_UNIT_LIMIT_TAG, Some(units), _) => limit = Some(units),
                (SET_COMPUTE_UNIT_PRICE_TAG, _, Some(price)) => compute_unit_price = u64::from_le_bytes(*price),
                _ => {
                    let length = data.len();
                    return reject(format!("is not a valid compute-budget instruction: tag={tag}, length={length}"));
                }
            }
            if let Some(first_index) = tag_indexes[usize::from(tag)].replace(index) {
                return reject(format!("repeats the compute-budget tag {tag} of instructions[{first_index}]"));
            }
        }
        let compute_unit_limit = limit.unwrap_or(default_limit).min(MAX_COMPUTE_UNIT_LIMIT);
        Ok(Self { compute_unit_limit, compute_unit_price, precompile_signature_count, loaded_data_bytes, heap_bytes })
    }

    /// Returns the highest price at which the fee is at most `max_fee_lamports`, or zero if there is none.
    pub(super) fn compute_max_price(&self, signer_count: usize, max_fee_lamports: u64) -> u64 {
        let base_fee_lamports = Self { compute_unit_price: 0, ..*self }.compute_fee_lamports(signer_count);
        let max_micro_lamports = u128::from(max_fee_lamports.saturating_sub(base_fee_lamports)) * 1_000_000;
        u64::try_from(max_micro_lamports / u128::from(self.compute_unit_limit.max(1))).unwrap_or(u64::MAX)
    }

    pub fn compute_fee_lamports(&self, signer_count: usize) -> u64 {
        let signature_count = signer_count as u64 + self.precompile_signature_count;
        compute_fee_lamports(signature_count, self.compute_unit_limit, self.compute_unit_price)
    }
}
