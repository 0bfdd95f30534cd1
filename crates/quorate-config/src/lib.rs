//! Topologies, executor and client configuration, keys, tokens and cluster initialization.
//!
//! `docs/reference/configuration.md` describes every file and key.

mod administration;
mod certificates;
mod changes;
mod client_files;
mod cluster_draft;
mod cluster_file;
mod cluster_id;
mod document;
mod executor_config;
mod executor_file;
mod fee_payers;
mod files;
mod forwarding_targets;
mod held_keys;
mod host;
mod initialize;
mod keys;
mod layout;
mod ledger;
mod machine;
mod machine_secrets;
mod previous_endpoints;
mod previous_secrets;
mod settings;
mod shared_nodes;
mod signed_document;
mod signers;
mod summary;
mod tokens;
mod toml_update;
mod topology;

pub use administration::{ClusterDirectory, PendingChanges};
pub use certificates::{CertificateHash, TlsIdentity, is_executor_certificate};
pub use changes::Change;
pub use client_config::{ClientConfig, Endpoint};
pub use client_files::replace_client_authority;
pub use cluster_draft::{ClusterDraft, SignedCluster};
pub use cluster_id::ClusterId;
pub use document::{ClusterDocument, Group, Member, MemberAddresses};
pub use error::{ConfigError, WithPath, check_range};
pub use executor_config::{ExecutorConfig, SigningKeys};
pub use executor_file::{ExecutorAddresses, ExecutorFile, IdentityFiles, Route, TlsFiles};
pub use fee_payers::FeePayerEntry;
pub use files::{parse_toml, read_secret_text, read_text, write_text, write_toml};
pub use forwarding_targets::ForwardingTarget;
pub use held_keys::HeldKey;
pub use host::{Host, HostAddress};
pub use initialize::{ClusterPlan, ExecutorPlan, GroupPlan, InitializedCluster, initialize_cluster};
pub use keys::{KeyAlgorithm, Keypair, PublicKey};
pub use layout::ClusterLayout;
pub use ledger::{LedgerAddresses, LedgerConfig, SendEndpoint, SolanaConfig};
pub use machine::Machine;
pub use previous_endpoints::load_previous_endpoints;
pub use previous_secrets::load_previous_secrets;
pub use quorate_api::config::public_document::{
    AuthorityKey, PublicDocument, PublicGroup, PublicMember, SignedPublicDocument,
};
use quorate_api::config::{client_config, error};
pub use quorate_types::{GroupId, PartitionMap};
pub use quorate_wire::ClusterVersion;
pub use settings::{Redundancy, Settings, TransportSettings};
pub use signed_document::{DocumentError, DocumentReceipt, SignedDocument};
pub use signers::KeyEntry;
pub use summary::ConfigurationSummary;
pub use tokens::{Scope, Token, TokenGrant, TokenHash, TokenRecord, TokenSet, compute_tokens_hash};
pub use topology::{Link, Region, Topology};
