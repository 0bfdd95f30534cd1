//! What an executor refuses to sign, whatever a bot or a strategy asks for. A limit never changes the bytes.

mod instruction_rules;
mod settings;
mod spending;

use std::collections::BTreeMap;

use quorate_types::{RefusalReason, TokenId};
pub use settings::{DataPrefix, InstructionPrefixes, Limits, MintLimits, TokenLimits};
use solana_address::Address;
use solana_instruction::Instruction;
pub use spending::SpendingStore;
pub(crate) use spending::{PeriodCap, Spending, SpendingMeter};

use self::instruction_rules::{count_lamports, find_handover, find_token_amount};
use self::spending::Resource;
use crate::programs::COMPUTE_BUDGET_PROGRAM;
use crate::{ComputeBudget, SettingsError, ValidationError};

/// The limits that apply to the requests of one token.
#[derive(Clone, Debug)]
pub(crate) struct Policy {
    /// The cluster's limits, with the token's own values in place.
    limits: Limits,
    /// The cluster's caps and the token's. It is empty unless one is configured.
    pub period_caps: Vec<PeriodCap>,
}

/// The policy of every token.
#[derive(Clone, Debug)]
pub(crate) struct PolicyTable {
    default_policy: Policy,
    token_policies: Vec<(TokenId, Policy)>,
}

impl PolicyTable {
    pub fn new(mut limits: Limits) -> Result<Self, SettingsError> {
        if limits.period_s == 0 {
            return Err(SettingsError("limits.period_s is 0; expected at least 1".into()));
        }
        let tokens = std::mem::take(&mut limits.tokens);
        let list_caps = |token_name: Option<&str>, fee_cap, transfer_cap, mints: &BTreeMap<Address, MintLimits>| {
            let mint_caps = mints.iter().map(|(mint, own)| (Resource::Mint(*mint), own.max_amount_per_period));
            let caps = [(Resource::Fee, fee_cap), (Resource::Transfer, transfer_cap)].into_iter().chain(mint_caps);
            Vec::from_iter(caps.filter_map(|(resource, maximum)| {
                Some(PeriodCap {
                    token: token_name.map(TokenId::from_name),
                    table_name: token_name.map_or("limits".into(), |name| format!("limits.token.{name}")),
                    period_s: limits.period_s,
                    resource,
                    maximum: maximum?,
                })
            }))
        };
        let cluster_caps =
            list_caps(None, limits.max_fee_lamports_per_period, limits.max_transfer_lamports_per_period, &limits.mints);
        let token_policies = tokens.into_iter().map(|(name, own)| {
            let own_caps = list_caps(
                Some(&name),
                own.max_fee_lamports_per_period,
                own.max_transfer_lamports_per_period,
                &own.mints,
            );
            let period_caps = cluster_caps.iter().cloned().chain(own_caps).collect();
            (TokenId::from_name(&name), Policy { limits: own.apply_to(limits.clone()), period_caps })
        });
        let token_policies = token_policies.collect();
        Ok(Self { default_policy: Policy { limits, period_caps: cluster_caps }, token_policies })
    }

    pub fn get_policy(&self, token: Option<TokenId>) -> &Policy {
        let entry = self.token_policies.iter().find(|(id, _)| Some(*id) == token);
        entry.map_or(&self.default_policy, |(_, policy)| policy)
    }
}

impl Policy {
    pub fn check_authority(&self, address: &Address) -> Result<(), ValidationError> {
        if self.limits.allowed_authorities.as_ref().is_some_and(|allowed| !allowed.contains(address)) {
            let message = format!("the action needs a signature of {address}, which is not in allowed_authorities");
            return Err(ValidationError::new(RefusalReason::SignerNotAllowed, message));
        }
        Ok(())
    }

    /// Checks the action's `instructions` and the fee, and returns what the transaction spends. `is_own_key` tells
    /// whether an address is a configured fee payer or authority.
    pub fn check_transaction(
        &self,
        instructions: &[Instruction],
        budget: &ComputeBudget,
        signer_count: usize,
        is_own_key: &dyn Fn(&Address) -> bool,
    ) -> Result<Spending, ValidationError> {
        let Limits { max_fee_lamports, max_transfer_lamports, .. } = self.limits;
        let mut transfer_lamports = 0u128;
        for (index, instruction) in instructions.iter().enumerate() {
            self.check_instruction(instruction, &instructions[index + 1..], is_own_key).map_err(|cause| {
                let message = format!("instructions[{index}].program_id is {}: {cause}", instruction.program_id);
                ValidationError::new(RefusalReason::ProgramNotAllowed, message)
            })?;
            transfer_lamports += u128::from(count_lamports(instruction, is_own_key));
        }
        if transfer_lamports > u128::from(max_transfer_lamports) {
            let message = format!(
                "the transfers sum to {transfer_lamports} lamports; max_transfer_lamports is {max_transfer_lamports}"
            );
            return Err(ValidationError::new(RefusalReason::TransferLimitExceeded, message));
        }
        let fee_lamports = budget.compute_fee_lamports(signer_count);
        if fee_lamports > max_fee_lamports {
            let ComputeBudget { compute_unit_limit, compute_unit_price, .. } = budget;
            let signature_count = signer_count as u64 + budget.precompile_signature_count;
            let message = format!(
                "the fee is {fee_lamports} lamports (compute_unit_limit={compute_unit_limit}, \
                 compute_unit_price={compute_unit_price}, signature_count={signature_count}); \
                 max_fee_lamports is {max_fee_lamports}"
            );
            return Err(ValidationError::new(RefusalReason::FeeLimitExceeded, message));
        }
        let mint_amounts = if self.limits.mints.is_empty() { BTreeMap::new() } else { self.check_mints(instructions)? };
        Ok(Spending { fee_lamports, transfer_lamports: transfer_lamports as u64, mint_amounts })
    }

    /// Returns the sum of `instructions` for each mint that has limits, unless one exceeds its `max_amount`.
    fn check_mints(&self, instructions: &[Instruction]) -> Result<BTreeMap<Address, u64>, ValidationError> {
        let create_error = |message| ValidationError::new(RefusalReason::TransferLimitExceeded, message);
        let mut sums = BTreeMap::<Address, u64>::new();
        for (index, instruction) in instructions.iter().enumerate() {
            let token_amount = find_token_amount(instruction).map_err(|cause| {
                create_error(format!("instructions[{index}] cannot be checked against limits.mint: {cause}"))
            })?;
            if let Some((mint, amount)) = token_amount
                && let Some(MintLimits { max_amount, .. }) = self.limits.mints.get(&mint)
            {
                let (sum, max_amount) = (sums.entry(mint).or_default(), max_amount.unwrap_or(u64::MAX));
                *sum = sum.checked_add(amount).filter(|sum| *sum <= max_amount).ok_or_else(|| {
                    let sum = u128::from(*sum) + u128::from(amount);
                    create_error(format!(
                        "the amounts of the mint {mint} sum to {sum} at instructions[{index}]; max_amount is {max_amount}"
                    ))
                })?;
            }
        }
        Ok(sums)
    }

    fn check_instruction(
        &self,
        instruction: &Instruction,
        later_instructions: &[Instruction],
        is_own_key: &dyn Fn(&Address) -> bool,
    ) -> Result<(), String> {
        let (limits, Instruction { program_id, data, .. }) = (&self.limits, instruction);
        // The fee limit covers everything that a compute-budget instruction can do.
        if *program_id == COMPUTE_BUDGET_PROGRAM {
            return Ok(());
        }
        if !limits.allowed_programs.contains(program_id) {
            return Err("it is not in allowed_programs".into());
        }
        let is_named = |table: &InstructionPrefixes| {
            table.get(program_id).map(|prefixes| prefixes.iter().any(|prefix| data.starts_with(&prefix.0)))
        };
        if is_named(&limits.allowed_instructions) == Some(false) {
            let start = hex::encode(&data[..data.len().min(8)]);
            return Err(format!("its data starts with {start:?}, which matches no entry of allowed_instructions"));
        }
        match find_handover(instruction, later_instructions, &limits.allowed_programs, is_own_key) {
            Some(cause) if is_named(&limits.allowed_control_instructions) != Some(true) => {
                Err(format!("{cause}, and allowed_control_instructions does not name it"))
            }
            _ => Ok(()),
        }
    }
}
