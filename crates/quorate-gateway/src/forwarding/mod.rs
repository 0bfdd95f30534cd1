//! Forwards the calls for another group's keys to that group, with the caller's own token.
//!
//! The owner validates, limits and answers each call, so nothing here decides about an intent. A cluster of one group
//! has no [`Forwarder`]. `journal/static-groups.md` has the alternatives.

mod certificates;
mod channels;
mod link;
mod lookups;
mod merged_outcomes;
mod open_call;
mod relay;
mod session;
mod single_calls;

use std::collections::HashMap;
use std::fmt;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use arc_swap::ArcSwap;
use parking_lot::Mutex;
use quorate_api::{ApiError, ErrorCode};
use quorate_config::{ConfigError, ExecutorConfig, ForwardingTarget, TlsIdentity, TokenHash, read_text};
use quorate_types::{GroupId, IntentKey};
use tokio::sync::mpsc::UnboundedSender;
use tonic::transport::Channel;

pub(crate) use self::merged_outcomes::MergedReader;
use self::session::ForwardedCall;
pub(crate) use self::session::{ForwardingSession, clear_voters};
use crate::service::Service;

type RelayInbox = UnboundedSender<Vec<ForwardedCall>>;

pub struct Forwarder {
    config: ArcSwap<ExecutorConfig>,
    ca_pem: String,
    machine_identity: TlsIdentity,
    relays: Mutex<HashMap<(TokenHash, GroupId), RelayInbox>>,
    /// The connections for look-ups and outcome streams, by the target's name.
    channels: Mutex<HashMap<String, (ForwardingTarget, Channel)>>,
    /// On Solana, the newest landing that a call outside a stream has been told here. An SDK keeps its own.
    landing_slot: AtomicU64,
}

impl fmt::Debug for Forwarder {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Forwarder").finish_non_exhaustive()
    }
}

impl Forwarder {
    /// Returns `None` if the group of `config` owns every key. It opens no connection.
    pub fn from_config(config: &ExecutorConfig) -> Result<Option<Arc<Self>>, ConfigError> {
        if config.ownership.owns_all_keys() {
            return Ok(None);
        }
        Ok(Some(Arc::new(Self {
            ca_pem: read_text(&config.base_directory.join(&config.identity.ca_file))?,
            machine_identity: config.load_peer_identity()?,
            config: ArcSwap::from_pointee(config.clone()),
            relays: Mutex::default(),
            channels: Mutex::default(),
            landing_slot: AtomicU64::new(0),
        })))
    }

    /// Puts the addresses and machines of a new cluster document in force.
    pub fn set_config(&self, config: &ExecutorConfig) {
        self.config.store(Arc::new(config.clone()));
    }

    pub(crate) fn get_own_group(&self) -> GroupId {
        self.config.load().ownership.group
    }

    pub(crate) fn list_groups(&self) -> Vec<GroupId> {
        self.config.load().document.groups.iter().map(|group| group.name).collect()
    }

    pub(crate) fn list_executor_names(&self, group: GroupId) -> Vec<String> {
        let config = self.config.load();
        let groups = config.document.groups.iter().filter(|other| other.name == group);
        groups.flat_map(|group| group.topology.get_executor_names()).cloned().collect()
    }

    /// Returns the owner of `key`, unless that is this executor's group.
    pub(crate) fn find_other_owner(&self, key: IntentKey) -> Option<GroupId> {
        let config = self.config.load();
        (!config.ownership.owns_key(key)).then(|| config.document.partition_map.find_owner(key))
    }
}

/// Reads the field `group` of a request.
pub(crate) fn parse_group(service: &Service, name: &str) -> Result<GroupId, ApiError> {
    let groups = service.settings.forwarder.as_ref().map_or(vec![GroupId::FIRST], |forwarder| forwarder.list_groups());
    let report_name = || ApiError::from_field("group", format_args!("{name:?}"), format_args!("one of {groups:?}"));
    name.parse().ok().filter(|group| groups.contains(group)).ok_or_else(report_name)
}

/// Returns the error for a call that no executor of `group` has taken. An SDK would take the codes `recovering` and
/// `unreachable` for the state of this executor.
fn report_unavailable_group(group: GroupId, cause: impl fmt::Display) -> ApiError {
    ErrorCode::NoQuorum.with_message(format_args!("this executor reaches no ready executor of group {group}: {cause}"))
}
