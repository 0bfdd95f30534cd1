//! What an executor refuses to sign, whatever a bot or a strategy asks for. A limit never changes the bytes.

mod amounts;
mod comparison;
mod instruction_rules;
mod recipients;
mod settings;
mod token_batch;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use quorate_types::{Budget, BuildError, Cap, CapId, Charge, PeriodCaps, RefusalReason, Resource, TokenId};
pub use settings::{DataPrefix, InstructionPrefixes, Limits, MintLimits, TokenLimits};
use smallvec::SmallVec;
use solana_address::Address;
use solana_instruction::Instruction;

use self::amounts::{TokenAmount, count_amounts};
use self::instruction_rules::find_handover;
use self::recipients::Recipients;
use self::token_batch::FlatInstructions;
use crate::build_failure::BuildFailure;
use crate::programs::COMPUTE_BUDGET_PROGRAM;
use crate::{ComputeBudget, Rent, SettingsError, ValidationError};

/// The largest integer of TOML. A `max_transfer_lamports` this high stands for no limit.
const UNLIMITED_LAMPORTS: u64 = i64::MAX as u64;

/// The limits that apply to the requests of one token.
#[derive(Clone, Debug)]
pub(crate) struct Policy {
    /// The cluster's limits, with the token's own values in place.
    limits: Limits,
    /// The caps of the cluster and of the token.
    caps: BTreeMap<Resource, SmallVec<[CapId; 2]>>,
}

/// What a transaction spends if it lands.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Spending {
    pub fee_lamports: u64,
    /// Its period is not set yet.
    pub charge: Charge,
}

/// The tokens that a cluster document names.
#[derive(Clone, Debug)]
pub(crate) struct KnownTokens {
    pub valid: BTreeSet<TokenId>,
    pub revoked: BTreeSet<TokenId>,
}

/// The policy of every token.
#[derive(Clone, Debug)]
pub(crate) struct PolicyTable {
    default_policy: Policy,
    token_policies: Vec<(TokenId, Policy)>,
    /// `None` stands for a builder without a document, for which every token is valid.
    pub known_tokens: Option<KnownTokens>,
    pub period_caps: PeriodCaps,
}

impl Limits {
    /// Fails if no executor could put these limits in force.
    pub fn validate(&self) -> Result<(), SettingsError> {
        PolicyTable::new(self.clone()).map(drop)
    }
}

impl PolicyTable {
    pub fn new(mut limits: Limits) -> Result<Self, SettingsError> {
        if limits.period_s == 0 {
            return Err(SettingsError("limits.period_s is 0; expected at least 1".into()));
        }
        let (caps, tokens) = (list_all_caps(&limits), std::mem::take(&mut limits.tokens));
        let create_policy = |token: Option<TokenId>, limits: Limits| {
            let mut ids = BTreeMap::<_, SmallVec<_>>::new();
            for Cap { budget, .. } in caps.iter().filter(|cap| [None, token].contains(&cap.budget.token)) {
                ids.entry(budget.resource).or_default().push(budget.to_cap_id());
            }
            Policy { limits, caps: ids }
        };
        let token_policies = tokens
            .iter()
            .map(|(name, own)| (TokenId::from_name(name), own.apply_to(&limits)))
            .map(|(token, limits)| (token, create_policy(Some(token), limits)))
            .collect();
        let schedule = quorate_types::PeriodSchedule { period_s: limits.period_s };
        let default_policy = create_policy(None, limits);
        let period_caps = PeriodCaps { schedule, max_period_span_s: None, caps };
        Ok(Self { default_policy, token_policies, known_tokens: None, period_caps })
    }

    /// Fails unless these are the limits of `token`. Those of any other may be in an older or in a newer document, so the
    /// default policy must not stand in for them. The executor abstains until it has the newer one.
    pub fn check_token(&self, token: Option<TokenId>) -> Result<(), BuildFailure> {
        match token.zip(self.known_tokens.as_ref()).filter(|(token, known)| !known.valid.contains(token)) {
            None => Ok(()),
            Some((token, known)) if known.revoked.contains(&token) => {
                Err(ValidationError::new(RefusalReason::ActionNotAllowed, "the request's token is revoked").into())
            }
            Some(_) => Err(BuildError::SlotUnavailable.into()),
        }
    }

    /// Sets the period of `charge` by the possible times of the pinned block. Returns false if they are in several.
    pub fn date_charge(&self, charge: &mut Charge, times_ms: RangeInclusive<u64>) -> bool {
        if charge.is_empty() {
            return true;
        }
        let period = self.period_caps.schedule.find_period(times_ms.start() / 1000);
        charge.period_start_s = period.start;
        times_ms.end() / 1000 < period.end
    }

    pub fn get_policy(&self, token: Option<TokenId>) -> &Policy {
        let entry = self.token_policies.iter().find(|(id, _)| Some(*id) == token);
        entry.map_or(&self.default_policy, |(_, policy)| policy)
    }
}

/// Returns the caps of the cluster and of every token.
pub fn list_all_caps(limits: &Limits) -> Vec<Cap> {
    let token_caps =
        limits.tokens.iter().flat_map(|(name, own)| list_caps(Some(name), &own.apply_to(&Limits::default())));
    list_caps(None, limits).into_iter().chain(token_caps).collect()
}

/// Returns the caps that the table of `token_name`, or else of the cluster, sets.
fn list_caps(token_name: Option<&str>, limits: &Limits) -> Vec<Cap> {
    let table_name = token_name.map_or("limits".into(), |name| format!("limits.token.{name}"));
    let create_cap = |key: &str, resource, maximum: Option<u64>| {
        let budget = Budget { token: token_name.map(TokenId::from_name), resource };
        maximum.map(|maximum| Cap { name: format!("{table_name}.{key}"), budget, maximum })
    };
    let mut caps =
        Vec::from_iter(create_cap("max_fee_lamports_per_period", Resource::Fee, limits.max_fee_lamports_per_period));
    caps.extend(create_cap(
        "max_transfer_lamports_per_period",
        Resource::Transfer,
        limits.max_transfer_lamports_per_period,
    ));
    for (mint, mint_limits) in &limits.mints {
        let key = format!("mint.{mint}.max_amount_per_period");
        caps.extend(create_cap(&key, Resource::Mint(mint.to_bytes()), mint_limits.max_amount_per_period));
    }
    caps
}

impl Policy {
    pub fn get_max_fee_lamports(&self) -> u64 {
        self.limits.max_fee_lamports
    }

    /// Fails if a built-in strategy's action always calls `program_id`, and may not.
    pub fn check_program(&self, program_id: &Address) -> Result<(), ValidationError> {
        if !self.limits.allowed_programs.contains(program_id) {
            let message = format!("the action calls {program_id}, which is not in allowed_programs");
            return Err(ValidationError::new(RefusalReason::ProgramNotAllowed, message));
        }
        Ok(())
    }

    /// Fails if a bot may not send the compute-budget instruction that its option `name` stands for.
    pub fn check_option(&self, name: &str, tag: u8, value: &[u8]) -> Result<(), ValidationError> {
        if !self.limits.allowed_instructions.contains_key(&COMPUTE_BUDGET_PROGRAM) {
            return Ok(());
        }
        let instruction = Instruction::new_with_bytes(COMPUTE_BUDGET_PROGRAM, &[&[tag], value].concat(), Vec::new());
        self.check_instruction(&instruction, &[], &|_| false).map_err(|cause| {
            let message = format!("{name} adds an instruction of {COMPUTE_BUDGET_PROGRAM}: {cause}");
            ValidationError::new(RefusalReason::ProgramNotAllowed, message)
        })
    }

    pub fn check_action(&self, name: &str) -> Result<(), ValidationError> {
        if self.limits.allowed_actions.as_ref().is_some_and(|allowed| !allowed.iter().any(|each| each == name)) {
            let message = format!("the action is {name:?}, which is not in allowed_actions");
            return Err(ValidationError::new(RefusalReason::ActionNotAllowed, message));
        }
        Ok(())
    }

    pub fn check_authority(&self, address: &Address) -> Result<(), ValidationError> {
        if self.limits.allowed_authorities.as_ref().is_some_and(|allowed| !allowed.contains(address)) {
            let message = format!("the action needs a signature of {address}, which is not in allowed_authorities");
            return Err(ValidationError::new(RefusalReason::SignerNotAllowed, message));
        }
        Ok(())
    }

    /// Checks the action's `instructions` and the fee, and returns what the transaction spends. `own_keys` are the
    /// configured fee payers and authorities.
    pub fn check_transaction(
        &self,
        instructions: &[Instruction],
        (budget, signer_count): (&ComputeBudget, usize),
        rent: Rent,
        own_keys: &[Address],
    ) -> Result<Spending, ValidationError> {
        let is_own_key = &|address: &Address| own_keys.contains(address);
        let Limits { max_fee_lamports, max_transfer_lamports, .. } = self.limits;
        let flat = FlatInstructions::new(instructions).map_err(|index| {
            let message = format!("instructions[{index}] is a Token batch that is malformed or holds a batch");
            ValidationError::new(RefusalReason::ProgramNotAllowed, message)
        })?;
        for (index, instruction) in flat.instructions.iter().enumerate() {
            self.check_instruction(instruction, &flat.instructions[index + 1..], is_own_key).map_err(|cause| {
                let message =
                    format!("{}.program_id is {}: {cause}", flat.describe_index(index), instruction.program_id);
                ValidationError::new(RefusalReason::ProgramNotAllowed, message)
            })?;
        }
        if let Some(allowed) = &self.limits.allowed_recipients {
            let recipients = Recipients { allowed, own_keys, instructions: &flat.instructions };
            for index in 0..flat.instructions.len() {
                recipients.check_instruction(index).map_err(|cause| {
                    ValidationError::new(
                        RefusalReason::RecipientNotAllowed,
                        format!("{} {cause}", flat.describe_index(index)),
                    )
                })?;
            }
        }
        let (mut transfer_lamports, mut mint_amounts) = (0u128, BTreeMap::new());
        for (index, instruction) in flat.instructions.iter().enumerate() {
            let amounts = count_amounts(instruction, rent, is_own_key);
            transfer_lamports += u128::from(amounts.lamports);
            let lamports_result = if amounts.has_unstated_lamports { self.check_unstated_lamports() } else { Ok(()) };
            lamports_result.and_then(|()| self.add_token_amount(amounts.tokens, &mut mint_amounts)).map_err(
                |cause| {
                    ValidationError::new(
                        RefusalReason::TransferLimitExceeded,
                        format!("{} {cause}", flat.describe_index(index)),
                    )
                },
            )?;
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
        let amounts = [(Resource::Fee, fee_lamports), (Resource::Transfer, transfer_lamports as u64)].into_iter();
        let mint_amounts = mint_amounts.iter().map(|(mint, &amount)| (Resource::Mint(mint.to_bytes()), amount));
        let mut charge = Charge::default();
        for (resource, amount) in amounts.chain(mint_amounts).filter(|&(_, amount)| amount > 0) {
            charge.amounts.extend(self.caps.get(&resource).into_iter().flatten().map(|&cap| (cap, amount)));
        }
        charge.amounts.sort_unstable();
        Ok(Spending { fee_lamports, charge })
    }

    fn check_unstated_lamports(&self) -> Result<(), String> {
        let Limits { max_transfer_lamports, max_transfer_lamports_per_period, .. } = self.limits;
        if max_transfer_lamports < UNLIMITED_LAMPORTS || max_transfer_lamports_per_period.is_some() {
            return Err(format!(
                "can pay an unstated amount of lamports to a key that is no configured fee payer or authority; that needs \
                 max_transfer_lamports = {UNLIMITED_LAMPORTS} and no max_transfer_lamports_per_period"
            ));
        }
        Ok(())
    }

    /// Adds `tokens` to the `sums` of each mint, unless that could exceed a limit.
    fn add_token_amount(&self, tokens: TokenAmount, sums: &mut BTreeMap<Address, u64>) -> Result<(), String> {
        let mints = &self.limits.mints;
        match tokens {
            TokenAmount::UnknownMint(cause) if !mints.is_empty() => {
                Err(format!("cannot be checked against limits.mint: {cause}"))
            }
            TokenAmount::Unstated(mint) if mints.contains_key(&mint) => {
                Err(format!("cannot be checked against limits.mint.{mint}: it does not state its amount"))
            }
            TokenAmount::Stated(mint, amount) if mints.contains_key(&mint) => {
                let (sum, max_amount) = (sums.entry(mint).or_default(), mints[&mint].max_amount.unwrap_or(u64::MAX));
                let new_sum = u128::from(*sum) + u128::from(amount);
                *sum = sum.saturating_add(amount);
                if new_sum > u128::from(max_amount) {
                    return Err(format!(
                        "brings the amounts of the mint {mint} to {new_sum}; max_amount is {max_amount}"
                    ));
                }
                Ok(())
            }
            _ => Ok(()),
        }
    }

    fn check_instruction(
        &self,
        instruction: &Instruction,
        later_instructions: &[Instruction],
        is_own_key: &dyn Fn(&Address) -> bool,
    ) -> Result<(), String> {
        let (limits, Instruction { program_id, data, .. }) = (&self.limits, instruction);
        // The fee limit covers everything that a compute-budget instruction can do.
        if *program_id != COMPUTE_BUDGET_PROGRAM && !limits.allowed_programs.contains(program_id) {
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
