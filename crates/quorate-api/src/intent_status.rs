//! An executor's answer about one intent, and its Protobuf and JSON forms.

use std::borrow::Cow;
use std::num::NonZeroU32;

use bytes::Bytes;
use quorate_types::{Answer, Execution, ExecutorSet, Outcome, OutcomeStatus, RequestMetadata, Signature, Slot};
use serde_json::{Value, json};

use crate::error::{ApiError, ErrorCode};
use crate::proto;
use crate::proto::intent_answer::Status;

/// No token's name and no address starts with it.
pub const UNNAMED_ID_PREFIX: char = '#';

/// Reasons are the codes of `docs/reference/refusals.md`. They are text, so that an older client passes on a newer
/// code.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum IntentStatus {
    /// Final: the ledger accepted the transaction.
    Submitted {
        signature: Signature,
        /// `None` if the executor knows the intent only from a block.
        pinned_slot: Option<Slot>,
        slot: Slot,
        voters: ExecutorSet,
        /// The action that ran differs from this request's. `None` after a read or a settlement, and if `pinned_slot` is.
        is_conflict: Option<bool>,
        /// If the ledger executed the transaction with an error: the JSON text of Solana's `meta.err`.
        execution_error: Option<String>,
        fee_lamports: Option<u64>,
        /// On Solana, where `slot` is the block height.
        solana_slot: Option<Slot>,
    },
    /// Final: the intent never lands, and the action may be fired under a new id.
    Refused {
        reason: Cow<'static, str>,
        /// For a dry run, the values behind `reason`; `explain` has those of other intents. For `ledger_timeout`, why
        /// an endpoint did not take the transaction.
        detail: Option<String>,
    },
    /// Not final. Ask again, and never fire the action under a new id.
    Pending { reason: Cow<'static, str> },
    /// Final for a dry run: a quorum built equal bytes, and nothing was sent.
    Certified {
        pinned_slot: Slot,
        voters: ExecutorSet,
        /// On Solana: what the transaction would do.
        simulation: Option<Box<proto::Simulation>>,
    },
}

impl IntentStatus {
    pub const NAMES: [&'static str; 4] = ["submitted", "refused", "pending", "certified"];

    /// Returns `None` for [`Answer::Unknown`] and [`Answer::OutsideRetention`], which are errors.
    pub fn from_answer(answer: Answer) -> Option<Self> {
        Some(match answer {
            Answer::Final {
                outcome: Outcome { status, slot, pinned_slot, action_hash, voters, is_migrated, details, .. },
                is_conflict,
            } => {
                match status {
                    OutcomeStatus::Submitted { signature } => {
                        let Execution { error, fee_lamports, solana_slot } = details.execution;
                        let execution_error = error.map(|error| error.to_string());
                        // The hash of an earlier release may include the compute-unit price and limit.
                        let is_comparable = !(is_conflict && is_migrated);
                        Self::Submitted {
                            signature,
                            // A block names neither the pin nor the action.
                            pinned_slot: action_hash.and(pinned_slot),
                            slot,
                            voters,
                            is_conflict: action_hash.and(pinned_slot).and(is_comparable.then_some(is_conflict)),
                            execution_error,
                            fee_lamports,
                            solana_slot,
                        }
                    }
                    OutcomeStatus::Refused { reason } => {
                        Self::Refused { reason: reason.to_code().into(), detail: None }
                    }
                }
            }
            Answer::DryRunCertified { pinned_slot, voters } => {
                Self::Certified { pinned_slot, voters, simulation: None }
            }
            Answer::Pending(reason) => Self::Pending { reason: reason.to_code().into() },
            Answer::Unknown | Answer::OutsideRetention => return None,
        })
    }

    pub fn is_final(&self) -> bool {
        !matches!(self, Self::Pending { .. })
    }

    /// Returns whether the transaction landed, and the ledger executed it with an error.
    pub fn has_failed(&self) -> bool {
        matches!(self, Self::Submitted { execution_error: Some(_), .. })
    }

    /// Returns the index of this status in [`Self::NAMES`].
    pub fn to_index(&self) -> usize {
        match self {
            Self::Submitted { .. } => 0,
            Self::Refused { .. } => 1,
            Self::Pending { .. } => 2,
            Self::Certified { .. } => 3,
        }
    }

    /// Returns the body of the HTTP API's answer.
    pub fn to_json(&self, intent_id: &str, executor_names: &[String]) -> Value {
        let mut json = match self {
            Self::Submitted {
                signature,
                pinned_slot,
                slot,
                voters,
                is_conflict,
                execution_error,
                fee_lamports,
                solana_slot,
            } => json!({
                "signature": format_signature(signature),
                "pinned_slot": pinned_slot,
                "slot": slot,
                "voters": list_names(*voters, executor_names),
                "conflict": is_conflict,
                "has_failed": execution_error.is_some(),
                "execution_error": execution_error,
                "fee_lamports": fee_lamports,
                "solana_slot": solana_slot,
            }),
            Self::Refused { reason, detail: Some(detail) } => json!({"reason": reason, "detail": detail}),
            Self::Refused { reason, detail: None } | Self::Pending { reason } => json!({"reason": reason}),
            Self::Certified { pinned_slot, voters, simulation } => {
                json!({"pinned_slot": pinned_slot, "voters": list_names(*voters, executor_names), "simulation": simulation})
            }
        };
        json["intent_id"] = intent_id.into();
        json["status"] = Self::NAMES[self.to_index()].into();
        json
    }
}

/// Returns the signature in base58, the form that the ledger's JSON-RPC takes.
pub fn format_signature(signature: &Signature) -> String {
    let mut text = [0; five8::BASE58_ENCODED_64_MAX_LEN];
    let length = five8::encode_64(&signature.0, &mut text);
    str::from_utf8(&text[..usize::from(length)]).expect("base58 is ASCII").to_owned()
}

/// Returns the names of `executors`. `executor_names` is in the order of the cluster's configuration.
pub fn list_names(executors: ExecutorSet, executor_names: &[String]) -> Vec<String> {
    executors.iter().filter_map(|index| executor_names.get(index).cloned()).collect()
}

/// Returns what stands for a token or a fee payer whose name an executor does not know.
pub fn format_unnamed_id(id: NonZeroU32) -> String {
    format!("{UNNAMED_ID_PREFIX}{id:08x}")
}

impl proto::StoredOutcome {
    /// The caller fills in the names of the token and the fee payer.
    pub fn from_outcome(outcome: &Outcome, executor_names: &[String]) -> Self {
        let (status, reason) = match outcome.status {
            OutcomeStatus::Submitted { .. } => ("submitted", None),
            OutcomeStatus::Refused { reason } => ("refused", Some(reason.to_string())),
        };
        let metadata = if outcome.is_provisional { &RequestMetadata::default() } else { &outcome.details.metadata };
        let Execution { error, fee_lamports, solana_slot } = outcome.details.execution;
        Self {
            intent_key: outcome.key.to_string(),
            status: status.to_owned(),
            signature: outcome.get_signature().map(format_signature),
            slot: (reason.is_none() || !outcome.is_migrated).then_some(outcome.slot),
            pinned_slot: outcome.pinned_slot,
            voters: list_names(outcome.voters, executor_names),
            reason,
            time_ms: outcome.details.time_ms.map(u64::from),
            token: None,
            fee_payer: None,
            intent_id: metadata.get_intent_id().map(str::to_owned),
            label: metadata.get_label().map(str::to_owned),
            strategy: metadata.get_strategy().map(str::to_owned),
            is_provisional: outcome.is_provisional,
            has_lost_request: outcome.has_lost_request(),
            has_failed: error.is_some(),
            execution_error: error.map(|error| error.to_string()),
            fee_lamports,
            solana_slot,
        }
    }
}

impl From<IntentStatus> for proto::IntentAnswer {
    fn from(status: IntentStatus) -> Self {
        let status = match status {
            IntentStatus::Submitted {
                signature,
                pinned_slot,
                slot,
                voters,
                is_conflict,
                execution_error,
                fee_lamports,
                solana_slot,
            } => Status::Submitted(proto::Submitted {
                signature: Bytes::copy_from_slice(&signature.0),
                pinned_slot,
                slot,
                voter_mask: voters.0.into(),
                conflict: is_conflict,
                has_failed: execution_error.is_some(),
                execution_error,
                fee_lamports,
                solana_slot,
            }),
            IntentStatus::Refused { reason, detail } => {
                Status::Refused(proto::Refused { reason: reason.into_owned(), detail })
            }
            IntentStatus::Pending { reason } => Status::Pending(proto::Pending { reason: reason.into_owned() }),
            IntentStatus::Certified { pinned_slot, voters, simulation } => {
                let simulation = simulation.map(|simulation| *simulation);
                Status::Certified(proto::Certified { pinned_slot, voter_mask: voters.0.into(), simulation })
            }
        };
        Self { status: Some(status) }
    }
}

impl TryFrom<proto::IntentAnswer> for IntentStatus {
    type Error = ApiError;

    fn try_from(answer: proto::IntentAnswer) -> Result<Self, ApiError> {
        let report_malformed = || ErrorCode::Unreachable.with_message("the executor's answer is malformed");
        let decode_voters = |mask: u32| mask.try_into().map(ExecutorSet).map_err(|_| report_malformed());
        Ok(match answer.status.ok_or_else(report_malformed)? {
            Status::Submitted(submitted) => Self::Submitted {
                signature: Signature(submitted.signature[..].try_into().map_err(|_| report_malformed())?),
                pinned_slot: submitted.pinned_slot,
                slot: submitted.slot,
                voters: decode_voters(submitted.voter_mask)?,
                is_conflict: submitted.conflict,
                execution_error: submitted.execution_error,
                fee_lamports: submitted.fee_lamports,
                solana_slot: submitted.solana_slot,
            },
            Status::Refused(refused) => Self::Refused { reason: refused.reason.into(), detail: refused.detail },
            Status::Pending(pending) => Self::Pending { reason: pending.reason.into() },
            Status::Certified(certified) => Self::Certified {
                pinned_slot: certified.pinned_slot,
                voters: decode_voters(certified.voter_mask)?,
                simulation: certified.simulation.map(Box::new),
            },
        })
    }
}
