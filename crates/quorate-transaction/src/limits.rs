//! What an executor refuses to sign, whatever a bot or a strategy asks for.

use quorate_types::RefusalReason;
use serde::{Deserialize, Serialize};
use solana_address::Address;
use solana_instruction::Instruction;

use crate::builtin::{EXCHANGE_PROGRAM, LENDING_PROGRAM};
use crate::programs::{
    COMPUTE_BUDGET_PROGRAM, MEMO_PROGRAM, SIGNATURE_PROGRAMS, SYSTEM_PROGRAM, parse_transfer_lamports,
};
use crate::{ComputeBudget, ValidationError};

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
    /// Allows the built-in strategies, memos, signature precompiles, a fee of 0.001 SOL and transfers of 1 SOL.
    fn default() -> Self {
        Self {
            allowed_programs: [LENDING_PROGRAM, EXCHANGE_PROGRAM, SYSTEM_PROGRAM, MEMO_PROGRAM]
                .into_iter()
                .chain(SIGNATURE_PROGRAMS)
                .collect(),
            max_fee_lamports: 1_000_000,
            max_transfer_lamports: 1_000_000_000,
        }
    }
}

impl Limits {
    /// Checks the action's `instructions`, and the fee that results from `budget`.
    pub(crate) fn check_transaction(
        &self,
        instructions: &[Instruction],
        budget: &ComputeBudget,
    ) -> Result<(), ValidationError> {
        let mut transfer_lamports = 0u128;
        for (index, Instruction { program_id, data, .. }) in instructions.iter().enumerate() {
            let reject = |reason, cause: &str| {
                ValidationError::new(reason, format!("instructions[{index}].program_id is {program_id}: {cause}"))
            };
            // The fee limit covers everything that a compute-budget instruction can do.
            if !self.allowed_programs.contains(program_id) && *program_id != COMPUTE_BUDGET_PROGRAM {
                return Err(reject(RefusalReason::ProgramNotAllowed, "it is not in allowed_programs"));
            }
            if *program_id == SYSTEM_PROGRAM {
                // Assign, Allocate and the account creation instructions would bypass the transfer limit.
                let lamports = parse_transfer_lamports(data).ok_or_else(|| {
                    reject(RefusalReason::ProgramNotAllowed, "Transfer is its only allowed instruction")
                })?;
                transfer_lamports += u128::from(lamports);
            }
        }
        if transfer_lamports > u128::from(self.max_transfer_lamports) {
            let message = format!(
                "the transfers sum to {transfer_lamports} lamports; max_transfer_lamports is {}",
                self.max_transfer_lamports
            );
            return Err(ValidationError::new(RefusalReason::TransferLimitExceeded, message));
        }
        let fee_lamports = budget.compute_fee_lamports(1);
        if fee_lamports > self.max_fee_lamports {
            let ComputeBudget { compute_unit_limit, compute_unit_price, .. } = budget;
            let signature_count = 1 + budget.precompile_signature_count;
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
