//! What an executor refuses to sign, whatever a bot or a strategy asks for.

use quorate_types::RefusalReason;
use serde::{Deserialize, Serialize};
use solana_address::Address;
use solana_instruction::Instruction;

use crate::ValidationError;
use crate::builtin::{EXCHANGE_PROGRAM, LENDING_PROGRAM};
use crate::programs::{
    COMPUTE_BUDGET_PROGRAM, MEMO_PROGRAM, MEMO_PROGRAMS, REQUEST_HEAP_FRAME_TAG, SET_LOADED_DATA_SIZE_TAG,
    SIGNATURE_PROGRAMS, SYSTEM_PROGRAM, parse_transfer_lamports,
};

/// The ledger's maximum compute-unit limit of one transaction.
pub const MAX_COMPUTE_UNIT_LIMIT: u32 = 1_400_000;
const LAMPORTS_PER_SIGNATURE: u64 = 5_000;
const INTENT_KEY_DIGIT_COUNT: usize = 32;

/// Limits per transaction. They decide whether an executor signs, and never change the bytes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// The programs that an action's instructions may call.
    #[serde(with = "base58_addresses")]
    pub allowed_programs: Vec<Address>,
    /// The maximum of signature fees plus priority fee.
    pub max_fee_lamports: u64,
    /// The maximum sum of System Program transfers.
    pub max_transfer_lamports: u64,
}

impl Default for Limits {
    /// Allows the built-in strategies, memos, a fee of 0.001 SOL and transfers of 1 SOL.
    fn default() -> Self {
        Self {
            allowed_programs: vec![LENDING_PROGRAM, EXCHANGE_PROGRAM, SYSTEM_PROGRAM, MEMO_PROGRAM],
            max_fee_lamports: 1_000_000,
            max_transfer_lamports: 1_000_000_000,
        }
    }
}

/// Returns the ledger's fee, saturating at `u64::MAX`. `compute_unit_price` is in micro-lamports.
pub fn compute_fee_lamports(signature_count: u64, compute_unit_limit: u32, compute_unit_price: u64) -> u64 {
    let priority_fee = (u128::from(compute_unit_limit) * u128::from(compute_unit_price)).div_ceil(1_000_000);
    u64::try_from(priority_fee)
        .unwrap_or(u64::MAX)
        .saturating_add(signature_count.saturating_mul(LAMPORTS_PER_SIGNATURE))
}

impl Limits {
    /// Checks a transaction that has `instructions` between its compute budget and its memo.
    pub(crate) fn check_transaction(
        &self,
        instructions: &[Instruction],
        compute_unit_limit: u32,
        compute_unit_price: u64,
    ) -> Result<(), ValidationError> {
        let mut transfer_lamports = 0u128;
        let mut signature_count = 1;
        for (index, Instruction { program_id, data, .. }) in instructions.iter().enumerate() {
            let reject = |reason, cause: &str| {
                ValidationError::new(reason, format!("instructions[{index}].program_id is {program_id}: {cause}"))
            };
            // A price or a limit set here would bypass the fee limit.
            if *program_id == COMPUTE_BUDGET_PROGRAM
                && !matches!(data[..], [REQUEST_HEAP_FRAME_TAG | SET_LOADED_DATA_SIZE_TAG, _, _, _, _])
            {
                let cause = "set the request's compute_unit_limit and compute_unit_price instead";
                return Err(reject(RefusalReason::ProgramNotAllowed, cause));
            }
            if !self.allowed_programs.contains(program_id) {
                return Err(reject(RefusalReason::ProgramNotAllowed, "it is not in allowed_programs"));
            }
            if *program_id == SYSTEM_PROGRAM {
                // Assign, Allocate and the account creation instructions would bypass the transfer limit.
                let lamports = parse_transfer_lamports(data).ok_or_else(|| {
                    reject(RefusalReason::ProgramNotAllowed, "Transfer is its only allowed instruction")
                })?;
                transfer_lamports += u128::from(lamports);
            } else if MEMO_PROGRAMS.contains(program_id) && contains_intent_key(data) {
                let cause = "a memo must not contain 32 consecutive hex digits, the form of an intent key";
                return Err(reject(RefusalReason::ReservedMemo, cause));
            } else if SIGNATURE_PROGRAMS.contains(program_id) {
                signature_count += data.first().copied().map_or(0, u64::from);
            }
        }
        if transfer_lamports > u128::from(self.max_transfer_lamports) {
            let message = format!(
                "the transfers sum to {transfer_lamports} lamports; max_transfer_lamports is {}",
                self.max_transfer_lamports
            );
            return Err(ValidationError::new(RefusalReason::TransferLimitExceeded, message));
        }
        let fee_lamports = compute_fee_lamports(signature_count, compute_unit_limit, compute_unit_price);
        if fee_lamports > self.max_fee_lamports {
            let message = format!(
                "the fee is {fee_lamports} lamports (compute_unit_limit={compute_unit_limit}, \
                 compute_unit_price={compute_unit_price}, signature_count={signature_count}); max_fee_lamports is {}",
                self.max_fee_lamports
            );
            return Err(ValidationError::new(RefusalReason::FeeLimitExceeded, message));
        }
        Ok(())
    }
}

/// RPC nodes join a transaction's memos into one string, so a key anywhere in a memo would match a search for it.
fn contains_intent_key(memo: &[u8]) -> bool {
    memo.split(|byte| !byte.is_ascii_hexdigit()).any(|digits| digits.len() >= INTENT_KEY_DIGIT_COUNT)
}

mod base58_addresses {
    use serde::{Deserialize, Deserializer, Serializer, de};
    use solana_address::Address;

    pub fn serialize<S: Serializer>(addresses: &[Address], serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(addresses.iter().map(Address::to_string))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Address>, D::Error> {
        let parse_address = |text: &String| {
            text.parse().map_err(|_| de::Error::custom(format!("allowed_programs: {text:?} is not a base58 address")))
        };
        Vec::<String>::deserialize(deserializer)?.iter().map(parse_address).collect()
    }
}
