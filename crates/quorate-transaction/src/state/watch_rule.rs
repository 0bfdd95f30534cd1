//! An entry of `[[ledger.watch]]`: the accounts of one program that executors stream.

use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as};
use solana_address::Address;

use super::Account;
use crate::SettingsError;

const MAX_RULE_COUNT: usize = 64;
/// Both are limits of `getProgramAccounts` and of Yellowstone.
const MAX_FILTER_COUNT: usize = 4;
const MAX_COMPARED_BYTES: usize = 128;

#[serde_as]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WatchRule {
    #[serde_as(as = "DisplayFromStr")]
    pub owner: Address,
    /// An account must pass all of them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub filters: Vec<AccountFilter>,
}

/// A filter of `getProgramAccounts`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "snake_case")]
pub enum AccountFilter {
    #[serde(alias = "dataSize")]
    DataSize(u64),
    Memcmp {
        offset: u32,
        #[serde(with = "base58")]
        bytes: Vec<u8>,
    },
}

impl WatchRule {
    pub fn is_match(&self, account: &Account) -> bool {
        let passes_filter = |filter: &AccountFilter| match filter {
            AccountFilter::DataSize(size) => account.data.len() as u64 == *size,
            AccountFilter::Memcmp { offset, bytes } => {
                account.data.get(*offset as usize..).is_some_and(|data| data.starts_with(bytes))
            }
        };
        account.lamports > 0 && account.owner == self.owner && self.filters.iter().all(passes_filter)
    }

    pub fn validate_rules(rules: &[Self]) -> Result<(), SettingsError> {
        if rules.len() > MAX_RULE_COUNT {
            let count = rules.len();
            return Err(SettingsError(format!("ledger.watch has {count} entries; expected at most {MAX_RULE_COUNT}")));
        }
        rules.iter().try_for_each(|rule| {
            rule.check_filters()
                .map_err(|cause| SettingsError(format!("ledger.watch with owner={}: filters {cause}", rule.owner)))
        })
    }

    fn check_filters(&self) -> Result<(), String> {
        if self.filters.len() > MAX_FILTER_COUNT {
            return Err(format!("has {} entries; expected at most {MAX_FILTER_COUNT}", self.filters.len()));
        }
        if self.filters.iter().filter(|filter| matches!(filter, AccountFilter::DataSize(_))).count() > 1 {
            return Err("has several data_size entries; expected at most one".into());
        }
        self.filters.iter().try_for_each(|filter| match filter {
            AccountFilter::Memcmp { bytes, .. } if !(1..=MAX_COMPARED_BYTES).contains(&bytes.len()) => {
                Err(format!("has a memcmp of {} bytes; expected 1 to {MAX_COMPARED_BYTES}", bytes.len()))
            }
            _ => Ok(()),
        })
    }
}

mod base58 {
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&bs58::encode(bytes).into_string())
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<u8>, D::Error> {
        let bytes = bs58::decode(String::deserialize(deserializer)?).into_vec();
        bytes.map_err(|error| D::Error::custom(format_args!("memcmp.bytes is not base58: {error}")))
    }
}
