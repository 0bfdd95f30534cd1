//! Adding, rotating and revoking API tokens.
//!
//! A change reads the token's records in the first executor's file, and writes its result to every file, that one last.

use std::path::PathBuf;

use super::ClusterDirectory;
use crate::error::{ConfigError, WithPath, check_name, check_value};
use crate::executor_config::ExecutorConfig;
use crate::files::get_directory;
use crate::initialize::{write_client_directory, write_token_file};
use crate::previous_secrets::retain_current_secret;
use crate::tokens::{Scope, Token, TokenGrant, TokenHash, TokenRecord, TokenSet};

impl ClusterDirectory {
    /// Returns the tokens that any executor accepts.
    pub fn list_tokens(&self) -> Result<Vec<TokenRecord>, ConfigError> {
        let mut records = Vec::new();
        for record in self.load_token_sets()?.into_iter().flat_map(|tokens| tokens.records) {
            if !records.contains(&record) {
                records.push(record);
            }
        }
        Ok(records)
    }

    /// Generates a token. Returns the path of its client configuration, which lies beside the only copy of the token.
    pub fn add_token(&self, grant: &TokenGrant) -> Result<PathBuf, ConfigError> {
        let mut tokens = self.configs[0].load_tokens()?;
        let token = tokens.issue_token(grant)?;
        let record = tokens.records.pop().expect("issue_token() appended a record");
        let path = self.write_client_files(&grant.name, &token)?;
        self.save_token_records(&grant.name, &[record])?;
        Ok(path)
    }

    /// Gives the token `name` a new secret, and keeps the previous one valid. Returns the path of its client configuration.
    pub fn rotate_token(&self, name: &str) -> Result<PathBuf, ConfigError> {
        let records = self.find_token_records(name)?;
        let requirement = "revoke its previous secret first, with `quorate token revoke NAME --previous`";
        check_value(records.iter().all(|record| !record.is_previous), "token name", name, requirement)?;
        let (token, path) = (Token::generate(), self.layout.get_client_config_path(name));
        let previous = TokenRecord { is_previous: true, ..records[0].clone() };
        let newer = TokenRecord { sha256: TokenHash::from_token(token.expose_secret()), ..records[0].clone() };
        if path.exists() {
            if newer.scopes.contains(&Scope::Admin) {
                retain_current_secret(&path)?;
            }
            write_token_file(get_directory(&path), &token)?;
        } else {
            self.write_client_files(name, &token)?;
        }
        self.save_token_records(name, &[previous, newer])?;
        Ok(path)
    }

    /// Removes every secret of `name` but the one that its last rotation has created.
    pub fn revoke_previous_secret(&self, name: &str) -> Result<(), ConfigError> {
        let mut current = self.find_token_records(name)?;
        current.retain(|record| !record.is_previous);
        let is_current = |record: &TokenRecord| current.iter().any(|current| current.sha256 == record.sha256);
        let mut all_records = self.list_tokens()?;
        all_records.retain(|record| record.name == name);
        let is_interrupted = all_records.iter().any(|record| record.is_previous && is_current(record));
        let requirement = "its rotation was interrupted; repeat `quorate token rotate NAME` first";
        check_value(!is_interrupted, "token name", name, requirement)?;
        check_value(!all_records.iter().all(is_current), "token name", name, "it has no previous secret")?;
        self.save_token_records(name, &current)
    }

    /// Removes the hashes of the token's secrets, and its client directory.
    pub fn revoke_token(&self, name: &str) -> Result<(), ConfigError> {
        check_name("token name", name)?;
        let path = self.layout.get_client_config_path(name);
        let directory = get_directory(&path);
        let is_interrupted = directory.exists() && self.configs[0].load_tokens()?.revoked_names.contains(name);
        if !is_interrupted {
            select_records(self.list_tokens()?, name)?;
        }
        self.save_token_records(name, &[])?;
        if directory.exists() { std::fs::remove_dir_all(directory).with_path(directory) } else { Ok(()) }
    }

    /// Returns at least one record of the first executor's file.
    fn find_token_records(&self, name: &str) -> Result<Vec<TokenRecord>, ConfigError> {
        check_name("token name", name)?;
        select_records(self.configs[0].load_tokens()?.records, name)
    }

    fn write_client_files(&self, name: &str, token: &Token) -> Result<PathBuf, ConfigError> {
        let path = self.layout.get_client_config_path(name);
        write_client_directory(&path, &self.configs[0], token, &self.read_client_ca_pem()?)?;
        Ok(path)
    }

    fn load_token_sets(&self) -> Result<Vec<TokenSet>, ConfigError> {
        self.configs.iter().map(ExecutorConfig::load_tokens).collect()
    }

    /// Makes `records` the only ones of `name` in every executor's file. Without a record, `name` counts as revoked.
    fn save_token_records(&self, name: &str, records: &[TokenRecord]) -> Result<(), ConfigError> {
        self.load_token_sets()?.iter_mut().zip(&self.configs).rev().try_for_each(|(tokens, config)| {
            let index = tokens.records.iter().take_while(|record| record.name != name).count();
            tokens.records.retain(|record| record.name != name);
            tokens.records.splice(index..index, records.iter().cloned());
            if records.is_empty() {
                tokens.revoked_names.insert(name.to_owned());
            } else {
                tokens.revoked_names.remove(name);
            }
            tokens.save(&config.get_tokens_path())
        })
    }
}

/// Returns those of `records` that have `name`, and fails if none has.
fn select_records(mut records: Vec<TokenRecord>, name: &str) -> Result<Vec<TokenRecord>, ConfigError> {
    let names: Vec<_> = records.iter().map(|record| record.name.clone()).collect();
    records.retain(|record| record.name == name);
    check_value(!records.is_empty(), "token name", name, format_args!("expected one of {names:?}"))?;
    Ok(records)
}
