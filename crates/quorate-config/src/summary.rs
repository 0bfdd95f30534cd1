//! The parts of a configuration that decide whether an executor signs, in a form that executors can compare.

use std::collections::BTreeMap;

use quorate_transaction::StrategyRegistry;
use serde_json::Value;
use sha2::{Digest, Sha256};

use crate::executor_config::ExecutorConfig;
use crate::keys::PublicKey;

/// Nothing in it depends on file names, or on the order of the lists in the file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ConfigurationSummary {
    pub limits_hash: [u8; 4],
    /// The bounds on the amounts of one transaction, by their keys.
    pub transaction_limits: BTreeMap<String, u64>,
    /// Each key with its role.
    pub keys: Vec<(PublicKey, String)>,
    /// The fee payers among `keys`, each with the slot from which it is the default.
    pub fee_payers: Vec<(PublicKey, Option<u64>)>,
    /// Each is `NAME/VERSION`.
    pub strategies: Vec<String>,
    /// Covers the fields above.
    pub hash: [u8; 4],
}

impl ConfigurationSummary {
    pub fn new(config: &ExecutorConfig, registry: &StrategyRegistry) -> Self {
        let limits = serde_json::to_value(&config.document.limits).expect("limits are JSON");
        let mut transaction_limits = list_numbers("limits", &limits);
        transaction_limits.retain(|key, _| !key.ends_with("_per_period") && key != "limits.period_s");
        let limits_hash = hash_text(&format_canonical(limits));
        let fee_payers = config.fee_payers.iter().map(|entry| {
            let schedule = entry.default_from_slot.map(|slot| format!(", default from slot {slot}"));
            (entry.address, format!("fee payer{}", schedule.unwrap_or_default()))
        });
        let authorities = config.authorities.iter().map(|entry| (entry.address, "authority".to_owned()));
        let signer_secret = config.signer_secret.iter().map(|entry| (entry.address, "signer secret".to_owned()));
        let mut keys: Vec<_> = fee_payers.chain(authorities).chain(signer_secret).collect();
        keys.sort_by_key(|(address, role)| (address.0, role.clone()));
        let mut strategies: Vec<_> =
            registry.list_strategies().map(|(name, version)| format!("{name}/{version}")).collect();
        strategies.sort();
        let key_lines: String = keys.iter().map(|(address, role)| format!("{address} {role}\n")).collect();
        let hash = hash_text(&format!("{}\n{key_lines}{}", hex::encode(limits_hash), strategies.join("\n")));
        let mut fee_payers: Vec<_> =
            config.fee_payers.iter().map(|entry| (entry.address, entry.default_from_slot)).collect();
        fee_payers.sort_by_key(|(address, _)| address.0);
        Self { limits_hash, transaction_limits, keys, fee_payers, strategies, hash }
    }
}

/// Returns the numbers in `value`, which has the key `path`, by their dotted keys.
fn list_numbers(path: &str, value: &Value) -> BTreeMap<String, u64> {
    match value.as_object() {
        Some(table) => table.iter().flat_map(|(key, value)| list_numbers(&format!("{path}.{key}"), value)).collect(),
        None => value.as_u64().map(|number| (path.to_owned(), number)).into_iter().collect(),
    }
}

fn hash_text(text: &str) -> [u8; 4] {
    *Sha256::digest(text).first_chunk().expect("a SHA-256 digest has 32 bytes")
}

/// Returns equal text for values that differ only in the order of their members.
fn format_canonical(value: Value) -> String {
    let mut members: Vec<String> = match value {
        Value::Array(items) => items.into_iter().map(format_canonical).collect(),
        Value::Object(fields) => {
            fields.into_iter().map(|(key, value)| format!("{key:?}:{}", format_canonical(value))).collect()
        }
        scalar => return scalar.to_string(),
    };
    members.sort();
    format!("[{}]", members.join(","))
}
