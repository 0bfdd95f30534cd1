//! Adding, rotating and revoking API tokens.

use std::path::PathBuf;

use super::ClusterDirectory;
use crate::error::{ConfigError, WithPath, check_name, check_value};
use crate::executor_config::ExecutorConfig;
use crate::files::{get_directory, read_text};
use crate::initialize::write_client_directory;
use crate::tokens::{Token, TokenGrant, TokenHash, TokenRecord, TokenSet};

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
        let mut all_tokens = TokenSet::default();
        all_tokens.records = self.list_tokens()?;
        let token = all_tokens.issue_token(grant)?;
        let record = all_tokens.records.pop().expect("issue_token() appended a record");
        let path = self.write_client_files(&grant.name, &token)?;
        self.change_token_sets(|tokens| {
            tokens.revoked_names.remove(&record.name);
            tokens.records.push(record.clone());
        })?;
        Ok(path)
    }

    /// Gives the token `name` a new secret, and keeps the previous one valid. Returns the path of its client configuration.
    pub fn rotate_token(&self, name: &str) -> Result<PathBuf, ConfigError> {
        let records = self.find_token_records(name)?;
        let requirement = "revoke its previous secret first, with `quorate token revoke NAME --previous`";
        check_value(records.iter().all(|record| !record.is_previous), "token name", name, requirement)?;
        let token = Token::generate();
        let newer = TokenRecord { sha256: TokenHash::from_token(token.expose_secret()), ..records[0].clone() };
        let path = self.write_client_files(name, &token)?;
        self.change_token_sets(|tokens| {
            tokens.records.iter_mut().filter(|record| record.name == name).for_each(|record| record.is_previous = true);
            tokens.records.push(newer.clone());
        })?;
        Ok(path)
    }

    /// Removes the secret that the last rotation of `name` has replaced.
    pub fn revoke_previous_secret(&self, name: &str) -> Result<(), ConfigError> {
        let has_previous = self.find_token_records(name)?.iter().any(|record| record.is_previous);
        check_value(has_previous, "token name", name, "it has no previous secret")?;
        self.change_token_sets(|tokens| tokens.records.retain(|record| record.name != name || !record.is_previous))
    }

    /// Removes the hashes of the token's secrets, and its client directory.
    pub fn revoke_token(&self, name: &str) -> Result<(), ConfigError> {
        self.find_token_records(name)?;
        self.change_token_sets(|tokens| {
            tokens.records.retain(|record| record.name != name);
            tokens.revoked_names.insert(name.to_owned());
        })?;
        let path = self.layout.get_client_config_path(name);
        let directory = get_directory(&path);
        if directory.exists() { std::fs::remove_dir_all(directory).with_path(directory) } else { Ok(()) }
    }

    /// Returns at least one record.
    fn find_token_records(&self, name: &str) -> Result<Vec<TokenRecord>, ConfigError> {
        check_name("token name", name)?;
        let mut records = self.list_tokens()?;
        let names: Vec<_> = records.iter().map(|record| record.name.clone()).collect();
        records.retain(|record| record.name == name);
        check_value(!records.is_empty(), "token name", name, format_args!("expected one of {names:?}"))?;
        Ok(records)
    }

    fn write_client_files(&self, name: &str, token: &Token) -> Result<PathBuf, ConfigError> {
        let path = self.layout.get_client_config_path(name);
        write_client_directory(&path, &self.configs[0], token, &read_text(&self.layout.get_ca_certificate_path())?)?;
        Ok(path)
    }

    fn load_token_sets(&self) -> Result<Vec<TokenSet>, ConfigError> {
        self.configs.iter().map(ExecutorConfig::load_tokens).collect()
    }

    fn change_token_sets(&self, change: impl Fn(&mut TokenSet)) -> Result<(), ConfigError> {
        self.load_token_sets()?.iter_mut().zip(&self.configs).try_for_each(|(tokens, config)| {
            change(tokens);
            tokens.save(&config.get_tokens_path())
        })
    }
}
