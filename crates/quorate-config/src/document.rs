//! The cluster document: everything that all executors share, and that `quorate apply` changes without a restart.

use quorate_api::config::public_document::{PublicDocument, PublicGroup, PublicMember};
use quorate_rules::DocumentId;
use quorate_transaction::{Limits, WatchRule};
use quorate_types::{GroupId, MAX_GROUP_COUNT, PartitionMap, Slot};
use quorate_wire::{ClusterVersion, VersionSchedule};
use serde::{Deserialize, Serialize};

use crate::certificates::{CertificateHash, format_machine_name};
use crate::client_config::parse_api_host;
use crate::cluster_id::ClusterId;
use crate::error::{ConfigError, check_destination, check_range, check_unique, check_value};
use crate::host::HostAddress;
use crate::keys::PublicKey;
use crate::tokens::{TokenHash, TokenSet};
use crate::topology::Topology;

/// The first version whose documents may have `max_period_span_s`.
const PERIOD_SPAN_VERSION: ClusterVersion = ClusterVersion(9);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterDocument {
    /// The formats that executors write.
    pub cluster_version: ClusterVersion,
    /// Requests that are pinned before this slot get the transaction bytes of the previous `cluster_version`.
    pub cluster_version_slot: Slot,
    pub cluster_id: ClusterId,
    pub version: u64,
    /// See [`quorate_rules::DocumentLineage`].
    pub ancestors: Vec<DocumentId>,
    pub groups: Vec<Group>,
    pub partition_map: PartitionMap,
    pub limits: Limits,
    /// See [`Self::find_max_period_span`]. Only a document with caps has it, and only if its parents know theirs.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_period_span_s: Option<u64>,
    pub tokens: TokenSet,
    /// `[[ledger.watch]]`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub watch_rules: Vec<WatchRule>,
}

/// Executors that vote with each other, on the keys of their own partitions.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "SerializedGroup")]
pub struct Group {
    pub name: GroupId,
    pub topology: Topology,
    /// By executor index.
    pub executors: Vec<Member>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SerializedGroup {
    name: GroupId,
    topology: Topology,
    executors: Vec<Member>,
}

impl From<SerializedGroup> for Group {
    fn from(SerializedGroup { name, topology, executors }: SerializedGroup) -> Self {
        Self { name, topology: topology.with_group(name), executors }
    }
}

/// Where others reach an executor.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MemberAddresses {
    /// Datagrams go to this address, and are accepted only from it.
    pub peer_address: HostAddress,
    pub catch_up_address: HostAddress,
    pub api_url: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    pub name: String,
    pub peer_address: HostAddress,
    pub catch_up_address: HostAddress,
    pub api_url: String,
    pub peer_public_key: PublicKey,
    pub certificate_sha256: CertificateHash,
    /// The hash of the token with which `quorate apply` calls this executor. The token follows from the CA key.
    pub apply_token_sha256: TokenHash,
}

impl Member {
    /// Returns a DNS name that only the certificates of this machine have.
    pub fn get_machine_name(&self) -> String {
        format_machine_name(self.peer_public_key)
    }

    pub fn get_addresses(&self) -> MemberAddresses {
        let Self { peer_address, catch_up_address, api_url, .. } = self.clone();
        MemberAddresses { peer_address, catch_up_address, api_url }
    }

    pub(crate) fn set_addresses(&mut self, addresses: MemberAddresses) {
        MemberAddresses {
            peer_address: self.peer_address,
            catch_up_address: self.catch_up_address,
            api_url: self.api_url,
        } = addresses;
    }
}

impl Group {
    pub fn get_region_name(&self, index: usize) -> &str {
        self.topology.get_region_name(self.topology.get_region_index(index))
    }

    fn validate(&self) -> Result<(), ConfigError> {
        let expected = self.topology.get_executor_names();
        let names: Vec<String> = self.executors.iter().map(|member| member.name.clone()).collect();
        check_value(names == expected, "executors", &names, format_args!("the topology has {expected:?}"))?;
        for Member { name, peer_address, catch_up_address, api_url, .. } in &self.executors {
            parse_api_host(&format!("executor {name}: api_url"), api_url)?;
            for (key, address) in [("peer_address", peer_address), ("catch_up_address", catch_up_address)] {
                let key = format!("executor {name}: {key}");
                address.get_socket_address().map_or(Ok(()), |address| check_destination(key, address))?;
            }
            let first = self.executors.iter().find_map(|member| member.peer_address.get_socket_address());
            let has_same_family = peer_address
                .get_socket_address()
                .zip(first)
                .is_none_or(|(own, first)| own.is_ipv4() == first.is_ipv4());
            let key = format_args!("executor {name}: peer_address");
            check_value(has_same_family, key, peer_address, "expected one IP version for all executors")?;
        }
        Ok(())
    }
}

impl ClusterDocument {
    /// Returns the first document of a cluster, whose `groups` are `g0`, `g1` and so on, and own equal shares.
    pub(crate) fn new(cluster_id: ClusterId, groups: Vec<Group>, limits: Limits, tokens: TokenSet) -> Self {
        Self {
            cluster_version: ClusterVersion::NEWEST,
            cluster_version_slot: 0,
            cluster_id,
            version: 1,
            ancestors: Vec::new(),
            partition_map: PartitionMap::from_group_count(groups.len()),
            groups,
            max_period_span_s: limits.has_caps().then_some(limits.period_s),
            limits,
            tokens,
            watch_rules: Vec::new(),
        }
    }

    pub(crate) fn validate(&self) -> Result<(), ConfigError> {
        check_range("number of groups", self.groups.len(), 1..=MAX_GROUP_COUNT)?;
        check_unique("group", self.groups.iter().map(|group| group.name))?;
        self.groups.iter().try_for_each(Group::validate)?;
        check_unique("name of an executor", self.iter_members().map(|member| &member.name))?;
        check_unique("peer_address", self.iter_members().map(|member| &member.peer_address))?;
        check_unique("peer_public_key", self.iter_members().map(|member| member.peer_public_key))?;
        check_unique("certificate_sha256", self.iter_members().map(|member| member.certificate_sha256))?;
        for owner in self.partition_map.get_ranges().iter().map(|range| range.group) {
            let is_known = self.groups.iter().any(|group| group.name == owner);
            check_value(is_known, "partition_map.group", owner, "the document has no such group")?;
        }
        WatchRule::validate_rules(&self.watch_rules).map_err(ConfigError::from_message)?;
        self.tokens.validate()?;
        self.tokens.check_limits(&self.limits)?;
        self.limits.validate().map_err(ConfigError::from_message)
    }

    /// See [`quorate_types::PeriodCaps::max_period_span_s`]. It is zero without caps.
    pub fn find_max_period_span(&self) -> Option<u64> {
        let span_s = if self.limits.has_caps() { self.max_period_span_s } else { Some(0) };
        span_s.filter(|_| self.cluster_version >= PERIOD_SPAN_VERSION)
    }

    /// Sets `max_period_span_s` for a successor of `parents`.
    pub(crate) fn inherit_period_span<'a>(&mut self, mut parents: impl Iterator<Item = &'a Self>) {
        let period_s = self.limits.period_s;
        let span_s = parents.try_fold(period_s, |max_span_s, parent| {
            let added_s = if parent.limits.period_s == period_s { 0 } else { period_s };
            Some(max_span_s.max(parent.find_max_period_span()?.saturating_add(added_s)))
        });
        self.max_period_span_s =
            span_s.filter(|_| self.limits.has_caps() && self.cluster_version >= PERIOD_SPAN_VERSION);
    }

    pub fn get_versions(&self) -> VersionSchedule {
        VersionSchedule { active: self.cluster_version, first_slot: self.cluster_version_slot }
    }

    pub fn find_group(&self, executor_name: &str) -> Option<&Group> {
        self.groups.iter().find(|group| group.topology.find_executor(executor_name).is_some())
    }

    pub fn iter_members(&self) -> impl Iterator<Item = &Member> {
        self.groups.iter().flat_map(|group| &group.executors)
    }

    /// Returns the executors by group and then by executor index, as [`Self::iter_members`] does.
    pub(crate) fn iter_members_mut(&mut self) -> impl Iterator<Item = &mut Member> {
        self.groups.iter_mut().flat_map(|group| &mut group.executors)
    }

    pub(crate) fn to_public(&self) -> PublicDocument {
        let convert_group = |group: &Group| {
            let convert_member = |(index, member): (usize, &Member)| PublicMember {
                name: member.name.clone(),
                region: group.get_region_name(index).to_owned(),
                url: member.api_url.clone(),
                machine_name: member.get_machine_name(),
            };
            let executors = group.executors.iter().enumerate().map(convert_member).collect();
            PublicGroup { name: group.name, executors }
        };
        PublicDocument {
            cluster_id: self.cluster_id.to_string(),
            version: self.version,
            cluster_version: self.cluster_version.0,
            groups: self.groups.iter().map(convert_group).collect(),
            partition_map: self.partition_map.clone(),
        }
    }
}
