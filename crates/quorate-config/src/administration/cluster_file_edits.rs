//! Keeps `cluster.toml` in step with the commands that change tokens and machines. The operator's comments stay, and so do
//! edits that have not been applied yet.

use toml::{Table, Value};

use super::ClusterDirectory;
use crate::error::{ConfigError, WithPath};
use crate::executor_config::ExecutorConfig;
use crate::files::{parse_toml, read_text, write_toml};
use crate::tokens::TokenGrant;

impl ClusterDirectory {
    /// Replaces the `[[token]]` of `name` by `grant`, or removes it.
    pub(super) fn set_token_entry(&self, name: &str, grant: Option<&TokenGrant>) -> Result<(), ConfigError> {
        // A file without entries stands for the default tokens, which one new entry would replace.
        let present_entries = Value::try_from(self.get_document().tokens.list_grants()).expect("a grant is a table");
        self.edit_cluster_file(|file| {
            let entries = file.entry("token").or_insert(present_entries).as_array_mut()?;
            entries.retain(|entry| entry.get("name").and_then(Value::as_str) != Some(name));
            entries.extend(grant.map(|grant| Value::try_from(grant).expect("a grant is a table")));
            Some(())
        })
    }

    /// Replaces the entry of each machine of `configs`. It skips one that the file lacks, which `quorate apply` reports.
    pub(super) fn set_machine_entries(&self, configs: &[ExecutorConfig]) -> Result<(), ConfigError> {
        self.edit_cluster_file(|file| {
            for config in configs {
                let (region_name, number) = config.topology.find_listing(config.get_own_index());
                let region = file.get_mut("regions")?.get_mut(region_name)?;
                let group = config.ownership.group.to_string();
                let is_in_group =
                    |entry: &&mut Value| entry.get("group").and_then(Value::as_str).unwrap_or("g0") == group;
                let entry = region.get_mut("machines")?.as_array_mut()?.iter_mut().filter(is_in_group).nth(number)?;
                *entry = Value::try_from(config.describe_machine()).expect("a machine is a table");
            }
            Some(())
        })
    }

    fn edit_cluster_file(&self, edit: impl FnOnce(&mut Table) -> Option<()>) -> Result<(), ConfigError> {
        let path = self.layout.get_cluster_file_path();
        let mut file: Table = parse_toml(&read_text(&path)?).with_path(&path)?;
        edit(&mut file).map_or(Ok(()), |()| write_toml(&path, &file))
    }
}
