//! Adding, rotating and revoking API tokens. Each signs a document that differs in that token alone.

use std::path::PathBuf;

use super::ClusterDirectory;
use crate::client_files::{write_client_directory, write_token_file};
use crate::document::ClusterDocument;
use crate::error::{ConfigError, WithPath, check_name, check_value};
use crate::files::get_directory;
use crate::previous_endpoints::save_previous_endpoints;
use crate::previous_secrets::retain_current_secret;
use crate::tokens::{Scope, Token, TokenGrant, TokenHash, TokenRecord};

impl ClusterDirectory {
    pub fn get_tokens(&self) -> &[TokenRecord] {
        &self.get_document().tokens.records
    }

    /// Generates a token. Returns the path of its client configuration, which lies beside the only copy of the token.
    pub fn add_token(&mut self, grant: &TokenGrant) -> Result<PathBuf, ConfigError> {
        let mut content = self.copy_content();
        let token = content.tokens.issue_token(grant)?;
        let document = self.sign_successor(content, &[])?;
        self.set_token_entry(&grant.name, Some(grant))?;
        let path = self.write_client_files(&grant.name, &token, &document)?;
        self.save_document(document)?;
        Ok(path)
    }

    /// Gives the token `name` a new secret, and keeps the previous one valid. Returns the path of its client configuration.
    pub fn rotate_token(&mut self, name: &str) -> Result<PathBuf, ConfigError> {
        let index = self.find_token_index(name)?;
        let requirement = format_args!(
            "its last rotation is signed, and clients/{name} has the new secret. Run `quorate apply`, and start the bot with \
             that secret. For a further rotation, then revoke its previous secret first, with \
             `quorate token revoke {name} --previous`"
        );
        check_value(!self.has_previous_secret(name), "token name", name, requirement)?;
        let (token, path, mut content) =
            (Token::generate(), self.layout.get_client_config_path(name), self.copy_content());
        let record = &mut content.tokens.records[index];
        let newer = TokenRecord { sha256: TokenHash::from_token(token.expose_secret()), ..record.clone() };
        record.is_previous = true;
        if path.exists() {
            if newer.scopes.contains(&Scope::Admin) {
                retain_current_secret(&path)?;
            }
            write_token_file(get_directory(&path), &token)?;
        } else {
            self.write_client_files(name, &token, self.get_document())?;
        }
        content.tokens.records.insert(index + 1, newer);
        self.save_successor(content)?;
        Ok(path)
    }

    /// Removes the secret of `name` that its last rotation has replaced.
    pub fn revoke_previous_secret(&mut self, name: &str) -> Result<(), ConfigError> {
        self.find_token_index(name)?;
        check_value(self.has_previous_secret(name), "token name", name, "it has no previous secret")?;
        let mut content = self.copy_content();
        content.tokens.records.retain(|record| record.name != name || !record.is_previous);
        self.save_successor(content)
    }

    /// Removes the hashes of the token's secrets, and its client directory.
    pub fn revoke_token(&mut self, name: &str) -> Result<(), ConfigError> {
        check_name("token name", name)?;
        let (path, mut content) = (self.layout.get_client_config_path(name), self.copy_content());
        let directory = get_directory(&path);
        let is_interrupted = directory.exists() && content.tokens.revoked_names.contains(name);
        if !is_interrupted {
            self.find_token_index(name)?;
            content.tokens.records.retain(|record| record.name != name);
            content.tokens.revoked_names.insert(name.to_owned());
            self.set_token_entry(name, None)?;
            self.save_successor(content)?;
        }
        if directory.exists() { std::fs::remove_dir_all(directory).with_path(directory) } else { Ok(()) }
    }

    pub(super) fn write_client_files(
        &self,
        name: &str,
        token: &Token,
        document: &ClusterDocument,
    ) -> Result<PathBuf, ConfigError> {
        let path = self.layout.get_client_config_path(name);
        write_client_directory(&path, document, token, &self.read_client_ca_pem()?)?;
        save_previous_endpoints(&path, &self.load_previous_endpoints()?)?;
        Ok(path)
    }

    fn has_previous_secret(&self, name: &str) -> bool {
        self.get_tokens().iter().any(|record| record.name == name && record.is_previous)
    }

    fn find_token_index(&self, name: &str) -> Result<usize, ConfigError> {
        self.get_tokens().iter().position(|record| record.name == name).ok_or_else(|| {
            let names = Vec::from_iter(self.get_document().tokens.list_names());
            ConfigError::from_value("token name", name, format_args!("expected one of {names:?}"))
        })
    }
}
