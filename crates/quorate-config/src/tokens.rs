//! API tokens. Executors store only their SHA-256.

use std::collections::BTreeSet;

pub use quorate_api::config::Token;
use quorate_transaction::Limits;
use quorate_types::{Priority, TokenId};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::error::{ConfigError, check_name, check_range, check_unique, check_value};

/// Scopes are independent: `admin` implies neither of the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Scope {
    /// Fire intents.
    Submit,
    /// Read outcomes, status and explanations.
    Read,
    /// Apply and lift the emergency stop.
    Admin,
}

impl Scope {
    pub const ALL: [Self; 3] = [Self::Submit, Self::Read, Self::Admin];

    pub fn to_name(self) -> &'static str {
        match self {
            Self::Submit => "submit",
            Self::Read => "read",
            Self::Admin => "admin",
        }
    }
}

impl std::str::FromStr for Scope {
    type Err = ConfigError;

    fn from_str(name: &str) -> Result<Self, ConfigError> {
        let scope = Self::ALL.into_iter().find(|scope| scope.to_name() == name);
        scope.ok_or_else(|| ConfigError::from_value("scope", name, "expected submit, read or admin"))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TokenHash(#[serde(with = "hex")] pub [u8; 32]);

impl TokenHash {
    pub fn from_token(token: &str) -> Self {
        Self(Sha256::digest(token).into())
    }
}

/// What a new token permits.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TokenGrant {
    pub name: String,
    #[serde(default = "TokenGrant::get_default_scopes")]
    pub scopes: Vec<Scope>,
    #[serde(default = "TokenGrant::get_default_rate")]
    pub max_requests_per_s: u32,
    #[serde(default, skip_serializing_if = "Priority::is_default")]
    pub max_priority: Priority,
}

impl TokenGrant {
    pub fn new(name: impl Into<String>, scopes: impl Into<Vec<Scope>>, max_requests_per_s: u32) -> Self {
        Self { name: name.into(), scopes: scopes.into(), max_requests_per_s, max_priority: Priority::default() }
    }

    pub fn get_default_scopes() -> Vec<Scope> {
        vec![Scope::Submit, Scope::Read]
    }

    pub fn get_default_rate() -> u32 {
        50_000
    }
}

/// A token as an executor stores it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TokenRecord {
    pub name: String,
    pub sha256: TokenHash,
    pub scopes: Vec<Scope>,
    /// The limit at each executor.
    pub max_requests_per_s: u32,
    #[serde(default, skip_serializing_if = "Priority::is_default")]
    pub max_priority: Priority,
    /// A rotation has given `name` a newer secret. The limits, their use and the outcomes go by the name.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_previous: bool,
}

/// The tokens of a cluster document.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TokenSet {
    /// The names of revoked tokens, whose limits may stay in the configuration.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub revoked_names: BTreeSet<String>,
    #[serde(default, rename = "token")]
    pub records: Vec<TokenRecord>,
}

impl TokenRecord {
    pub fn to_grant(&self) -> TokenGrant {
        let Self { name, scopes, max_requests_per_s, max_priority, .. } = self.clone();
        TokenGrant { name, scopes, max_requests_per_s, max_priority }
    }
}

impl TokenSet {
    pub fn validate(&self) -> Result<(), ConfigError> {
        self.records.iter().try_for_each(validate_record)?;
        for is_previous in [false, true] {
            let records = self.records.iter().filter(|record| record.is_previous == is_previous);
            check_unique("token.name", records.map(|record| &record.name))?;
        }
        check_unique("the hash of token.name", self.list_names().into_iter().map(TokenId::from_name))?;
        check_unique("token.sha256", self.records.iter().map(|record| record.sha256))
    }

    /// Returns one grant for each name.
    pub fn list_grants(&self) -> Vec<TokenGrant> {
        self.records.iter().filter(|record| !record.is_previous).map(TokenRecord::to_grant).collect()
    }

    pub fn list_names(&self) -> BTreeSet<&str> {
        self.records.iter().map(|record| record.name.as_str()).collect()
    }

    /// Fails if `limits` has a table for a token that never existed: a misspelled name would leave its token unlimited.
    pub fn check_limits(&self, limits: &Limits) -> Result<(), ConfigError> {
        let names = self.list_names();
        limits.tokens.keys().try_for_each(|name| {
            let is_known = names.contains(name.as_str()) || self.revoked_names.contains(name);
            check_value(is_known, "the name in [limits.token.NAME]", name, format_args!("expected one of {names:?}"))
        })
    }

    /// Generates a token for `grant` and records its hash.
    pub fn issue_token(&mut self, grant: &TokenGrant) -> Result<Token, ConfigError> {
        let TokenGrant { name, scopes, max_requests_per_s, max_priority } = grant.clone();
        let is_new = self.records.iter().all(|record| TokenId::from_name(&record.name) != TokenId::from_name(&name));
        check_value(is_new, "token.name", &name, "a token with this name exists, or one whose name has the same hash")?;
        // The new token would take over the rows and the spending of the revoked one.
        let has_same_hash = |other: &&String| **other != name && TokenId::from_name(other) == TokenId::from_name(&name);
        if let Some(other) = self.revoked_names.iter().find(has_same_hash) {
            check_value(false, "token.name", &name, format_args!("the revoked token {other:?} has the same hash"))?;
        }
        let token = Token::generate();
        let sha256 = TokenHash::from_token(token.expose_secret());
        let record = TokenRecord { name, sha256, scopes, max_requests_per_s, max_priority, is_previous: false };
        validate_record(&record)?;
        self.revoked_names.remove(&record.name);
        self.records.push(record);
        Ok(token)
    }

    pub fn find_record(&self, token: &str) -> Option<&TokenRecord> {
        let hash = TokenHash::from_token(token);
        self.records.iter().find(|record| record.sha256 == hash)
    }
}

/// Returns equal values for `records` that permit the same, in any order.
pub fn compute_tokens_hash<'a>(records: impl Iterator<Item = &'a TokenRecord>) -> u32 {
    let format_record = |TokenRecord { name, sha256, scopes, max_requests_per_s, max_priority, .. }: &TokenRecord| {
        let scopes: BTreeSet<_> = scopes.iter().map(|scope| scope.to_name()).collect();
        let (hash, scopes) = (hex::encode(sha256.0), Vec::from_iter(scopes).join(","));
        format!("{name} {hash} {scopes} {max_requests_per_s} {}\n", max_priority.to_name())
    };
    let lines: BTreeSet<_> = records.map(format_record).collect();
    u32::from_be_bytes(*Sha256::digest(String::from_iter(lines)).first_chunk().expect("a SHA-256 digest has 32 bytes"))
}

fn validate_record(TokenRecord { name, scopes, max_requests_per_s, .. }: &TokenRecord) -> Result<(), ConfigError> {
    check_name("token.name", name)?;
    check_value(!scopes.is_empty(), format_args!("token {name}: scopes"), scopes, "expected at least one scope")?;
    check_range(format_args!("token {name}: max_requests_per_s"), *max_requests_per_s, 1..=100_000_000)
}
