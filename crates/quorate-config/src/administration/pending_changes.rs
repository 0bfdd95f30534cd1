//! Turns the edits of `cluster.toml` into the next cluster document.

use std::collections::BTreeMap;

use serde_json::Value;

use super::ClusterDirectory;
use crate::changes::{Change, flatten_value};
use crate::cluster_file::{ClusterFile, is_initial_key};
use crate::document::ClusterDocument;
use crate::error::{ConfigError, WithPath, check_unique, check_value};
use crate::executor_file::{ExecutorAddresses, ExecutorFile};
use crate::files::{parse_toml, read_text};
use crate::ledger::LedgerConfig;
use crate::machine::Machine;
use crate::signed_document::SignedDocument;
use crate::tokens::{Token, TokenGrant, TokenSet};

/// What `cluster.toml` has and the directory's document lacks.
#[derive(Debug)]
pub struct PendingChanges {
    pub changes: Vec<Change>,
    /// The keys that remove or raise a limit.
    pub increases: Vec<String>,
    /// The executors whose own files change, so that they need a copy and a restart.
    pub moved_executors: Vec<String>,
    pub content: ClusterDocument,
    files: Vec<ExecutorFile>,
    new_tokens: Vec<(String, Token)>,
}

impl PendingChanges {
    pub fn find_listen_addresses(&self, name: &str) -> Option<ExecutorAddresses> {
        self.files.iter().find(|file| file.name == name).map(|file| file.listen)
    }
}

impl ClusterDirectory {
    /// Reads `cluster.toml`, and writes nothing.
    pub fn read_pending_changes(&self) -> Result<PendingChanges, ConfigError> {
        let path = self.layout.get_cluster_file_path();
        self.plan_changes(&read_text(&path)?).with_path(&path)
    }

    /// Signs `pending` as a successor of the directory's document and of `superseded`, unless nothing would change.
    pub fn save_changes(&mut self, pending: PendingChanges, superseded: &[SignedDocument]) -> Result<(), ConfigError> {
        let PendingChanges { content, files, new_tokens, .. } = pending;
        let is_unchanged = content == ***self.get_document() && superseded.is_empty();
        let document =
            if is_unchanged { self.get_document().clone() } else { self.sign_successor(content, superseded)? };
        let configs = files.into_iter().enumerate().map(|(index, file)| self.create_config(index, file, &document));
        let configs = configs.collect::<Result<Vec<_>, _>>()?;
        for (member, new_member) in self.get_document().iter_members().zip(document.iter_members()) {
            if member.peer_public_key != new_member.peer_public_key {
                self.revoke_machine(&self.load_authority()?, member)?;
            }
        }
        self.retain_present_endpoints(&document)?;
        new_tokens.iter().try_for_each(|(name, token)| self.write_client_files(name, token, &document).map(drop))?;
        configs.into_iter().try_for_each(|config| self.save_moved_config(config))?;
        if is_unchanged { Ok(()) } else { self.save_document(document) }
    }

    fn plan_changes(&self, text: &str) -> Result<PendingChanges, ConfigError> {
        let file = ClusterFile::parse(text, matches!(self.configs[0].ledger, LedgerConfig::Solana(_)))?;
        self.check_initial_keys(text)?;
        let (topologies, mut content) = (file.build_topologies()?, self.copy_content());
        let requirement = "a cluster keeps the groups and executors that `quorate init` gave it";
        let (group_count, expected) = (topologies.len(), content.groups.len());
        check_value(
            group_count == expected,
            "number of groups",
            group_count,
            format_args!("expected {expected}; {requirement}"),
        )?;
        for (group, topology) in content.groups.iter_mut().zip(topologies) {
            let (names, expected) = (topology.get_executor_names(), group.topology.get_executor_names());
            check_value(
                names == expected,
                "the executors of [regions]",
                names,
                format_args!("expected {expected:?}; {requirement}"),
            )?;
            group.topology = topology;
        }
        let (mut files, mut moved_executors) = (Vec::new(), Vec::new());
        let machines = self.get_document().groups.iter().flat_map(|group| file.get_machines(group.name));
        for (index, (machine, member)) in machines.zip(content.iter_members_mut()).enumerate() {
            self.check_machine_group(index, machine)?;
            let (own_file, addresses) = self.plan_addresses(index, machine);
            if own_file != self.configs[index].file || addresses.api_url != member.api_url {
                moved_executors.push(member.name.clone());
            }
            member.set_addresses(addresses);
            files.push(own_file);
        }
        // A file without entries stands for the default tokens, unless `quorate token revoke` has removed the last one.
        let grants = if content.tokens.records.is_empty() { file.tokens.clone() } else { file.list_grants() };
        let new_tokens = update_tokens(&mut content.tokens, &grants)?;
        (content.limits, content.watch_rules) = (file.limits, file.ledger.watch);
        files.iter().try_for_each(|file| file.ledger.check_stream(&file.name, &content.watch_rules))?;
        content.validate()?;
        let document = self.get_document();
        let (changes, increases) = (document.list_changes(&content), document.list_increases(&content));
        Ok(PendingChanges { changes, increases, moved_executors, content, files, new_tokens })
    }

    /// Two machines that exchange their `group` leave every name as it is, and would pass for two moves.
    fn check_machine_group(&self, index: usize, machine: &Machine) -> Result<(), ConfigError> {
        let [peer_address, ..] = machine.get_public_addresses();
        let members = self.configs.iter().zip(self.get_document().iter_members());
        let mut others = members.filter(|(config, _)| config.ownership.group != self.configs[index].ownership.group);
        others.find(|(_, member)| member.peer_address == peer_address).map_or(Ok(()), |(config, _)| {
            let requirement = format_args!("the machine is {}, and an executor cannot change its group", config.name);
            Err(ConfigError::from_value(format_args!("machine {peer_address}: group"), machine.group, requirement))
        })
    }

    /// The input of `quorate init` may serve as `cluster.toml`, but an edit of a key that only `init` reads has no effect.
    fn check_initial_keys(&self, text: &str) -> Result<(), ConfigError> {
        let list_values = |text: &str| {
            let mut values = BTreeMap::new();
            flatten_value("", &parse_toml::<Value>(text)?, &mut values);
            Ok::<_, ConfigError>(values)
        };
        let path = self.layout.get_initial_file_path();
        let initial_values = if path.exists() { list_values(&read_text(&path)?)? } else { BTreeMap::new() };
        let is_edited = |(key, value): &(String, Value)| is_initial_key(key) && initial_values.get(key) != Some(value);
        list_values(text)?.into_iter().find(is_edited).map_or(Ok(()), |(key, _)| {
            Err(ConfigError::from_message(format_args!(
                "{key}: only `quorate init` reads this key; remove it, and change it in each executors/NAME/executor.toml"
            )))
        })
    }
}

/// Gives `tokens` the settings of `grants`. Returns the name and the secret of each new token.
fn update_tokens(tokens: &mut TokenSet, grants: &[TokenGrant]) -> Result<Vec<(String, Token)>, ConfigError> {
    check_unique("token.name", grants.iter().map(|grant| &grant.name))?;
    for record in &mut tokens.records {
        // The secret of a revoked token cannot be restored, so a file that is cut short must not revoke one.
        let grant = grants.iter().find(|grant| grant.name == record.name).ok_or_else(|| {
            let name = &record.name;
            ConfigError::from_message(format_args!(
                "no [[token]] has the name {name:?}; restore it, or run `quorate token revoke {name}`"
            ))
        })?;
        (record.scopes, record.max_requests_per_s) = (grant.scopes.clone(), grant.max_requests_per_s);
        record.max_priority = grant.max_priority;
    }
    let new_grants = Vec::from_iter(grants.iter().filter(|grant| !tokens.list_names().contains(grant.name.as_str())));
    new_grants.into_iter().map(|grant| Ok((grant.name.clone(), tokens.issue_token(grant)?))).collect()
}
