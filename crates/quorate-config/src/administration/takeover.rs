//! What this directory must keep when it takes over from another copy: the upgrade, the replacements and the keys.

use super::{ClusterDirectory, PendingChanges};
use crate::document::{ClusterDocument, Member};
use crate::error::ConfigError;
use crate::held_keys::HeldKey;
use crate::keys::{KeyAlgorithm, Keypair, PublicKey};

impl ClusterDirectory {
    /// Gives `pending` what no successor of `foreign` may undo. The logs already have the formats of its `cluster_version`,
    /// and a machine that it has replaced may be compromised or have an old disk. Returns the new machines.
    pub fn adopt_irreversible_changes(
        &self,
        pending: &mut PendingChanges,
        foreign: &ClusterDocument,
    ) -> Result<Vec<Member>, ConfigError> {
        let content = &mut pending.content;
        (content.cluster_version, content.cluster_version_slot) =
            (content.cluster_version, content.cluster_version_slot)
                .max((foreign.cluster_version, foreign.cluster_version_slot));
        let (replaced_names, mut new_members) = (self.read_replaced_machine_names()?, Vec::new());
        for (member, other) in content.iter_members_mut().zip(foreign.iter_members()) {
            if member.peer_public_key != other.peer_public_key && !replaced_names.contains(&other.get_machine_name()) {
                let addresses = member.get_addresses();
                member.clone_from(other);
                member.set_addresses(addresses);
                new_members.push(other.clone());
            }
            if member == other {
                pending.moved_executors.retain(|name| *name != member.name);
            }
        }
        Ok(new_members)
    }

    /// Returns the public key in the peer key file of executor `name`. It differs from the document's if the operator has
    /// fetched the files of a machine that another copy of the directory has installed.
    pub fn read_peer_public_key(&self, name: &str) -> Result<PublicKey, ConfigError> {
        let config = &self.configs[self.find_executor(name)?];
        let path = config.base_directory.join(&config.identity.peer_key_file);
        Ok(Keypair::load(KeyAlgorithm::X25519, &path)?.get_public_key())
    }

    /// Returns those of `keys`, which executor `name` runs with, that this directory neither lists for it nor has retired.
    pub fn list_missing_keys<'a>(&self, name: &str, keys: &'a [HeldKey]) -> Result<Vec<&'a HeldKey>, ConfigError> {
        let own_keys = self.configs[self.find_executor(name)?].list_keys();
        let is_known = |key: &HeldKey| {
            let is_listed = own_keys.iter().any(|own| {
                let has_default = key.default_from_slot.is_none_or(|slot| own.default_from_slot == Some(slot));
                (&own.role, own.address) == (&key.role, key.address) && has_default
            });
            is_listed || self.layout.get_retired_key_path(&key.role, key.address).exists()
        };
        Ok(keys.iter().filter(|key| !is_known(key)).collect())
    }
}
