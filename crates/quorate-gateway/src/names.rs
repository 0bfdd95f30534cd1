//! The names of the API tokens and the addresses of the fee payers that outcomes refer to by id.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use quorate_api::format_unnamed_id;
use quorate_api::proto::StoredOutcome;
use quorate_storage::OutcomeStore;
use quorate_transaction::Address;
use quorate_types::{FeePayerId, Outcome, TokenId};

const TOKEN_PREFIX: &str = "token ";
const FEE_PAYER_PREFIX: &str = "fee_payer ";

/// Every token and fee payer that this executor has had since its outcome store was created.
#[derive(Default)]
pub(crate) struct Names {
    lines: BTreeSet<String>,
    tokens: HashMap<TokenId, String>,
    fee_payers: HashMap<FeePayerId, String>,
}

impl Names {
    fn from_lines(lines: BTreeSet<String>) -> Self {
        let list_values = |prefix: &'static str| lines.iter().filter_map(move |line| line.strip_prefix(prefix));
        let tokens = list_values(TOKEN_PREFIX).map(|name| (TokenId::from_name(name), name.to_owned())).collect();
        let parse_address = |text: &str| Some(FeePayerId::from_address(text.parse::<Address>().ok()?.as_array()));
        let fee_payers = list_values(FEE_PAYER_PREFIX).filter_map(|text| Some((parse_address(text)?, text.to_owned())));
        Self { tokens, fee_payers: fee_payers.collect(), lines }
    }

    pub fn list_token_names(&self) -> Vec<String> {
        self.lines.iter().filter_map(|line| line.strip_prefix(TOKEN_PREFIX)).map(str::to_owned).collect()
    }

    /// An id without a name appears as `#` and eight hex digits.
    pub fn describe_outcome(&self, outcome: &Outcome, executor_names: &[String]) -> StoredOutcome {
        let format_name = |name: Option<&String>, id| name.cloned().unwrap_or_else(|| format_unnamed_id(id));
        StoredOutcome {
            token: outcome.get_final_token().map(|id| format_name(self.tokens.get(&id), id.0)),
            fee_payer: outcome.details.fee_payer.map(|id| format_name(self.fee_payers.get(&id), id.0)),
            ..StoredOutcome::from_outcome(outcome, executor_names)
        }
    }

    /// Blocking. Returns these names with the given ones, and stores them if any is new.
    pub fn add_names(self: &Arc<Self>, tokens: &[String], fee_payers: &[Address], store: &OutcomeStore) -> Arc<Self> {
        let tokens = tokens.iter().map(|name| format!("{TOKEN_PREFIX}{name}"));
        let fee_payers = fee_payers.iter().map(|address| format!("{FEE_PAYER_PREFIX}{address}"));
        let lines: BTreeSet<_> = tokens.chain(fee_payers).collect();
        // The store also gets the names of the peers.
        if lines.is_subset(&self.lines) && store.get_name_count() <= self.lines.len() {
            return self.clone();
        }
        let all_lines = &lines | &self.lines;
        let result = store.merge_names(all_lines.clone());
        let result = result.inspect_err(|error| tracing::error!(%error, "cannot store the names of the tokens"));
        Arc::new(Self::from_lines(result.unwrap_or(all_lines)))
    }
}
