//! Topologies, executor and client configuration, keys, tokens and cluster initialization.
//!
//! `docs/configuration.md` describes every file and key.

mod administration;
mod certificates;
mod cluster_file;
mod cluster_id;
mod executor_config;
mod fee_payers;
mod files;
mod initialize;
mod keys;
mod layout;
mod ledger;
mod previous_secrets;
mod settings;
mod shared_nodes;
mod signers;
mod summary;
mod tokens;
mod toml_update;
mod topology;
mod truncation;

pub use administration::ClusterDirectory;
pub use certificates::{CertificateHash, TlsIdentity};
pub use client_config::{ClientConfig, Endpoint};
pub use cluster_file::Machine;
pub use cluster_id::ClusterId;
pub use error::{ConfigError, check_range};
pub use executor_config::{ExecutorAddresses, ExecutorConfig, IdentityFiles, Member, TlsFiles};
pub use fee_payers::FeePayerEntry;
pub use files::{parse_toml, read_secret_text, read_text, write_toml};
pub use initialize::{ClusterPlan, ExecutorPlan, InitializedCluster, initialize_cluster};
pub use keys::{KeyAlgorithm, Keypair, PublicKey};
pub use layout::ClusterLayout;
pub use ledger::{LedgerAddresses, LedgerConfig, SendEndpoint, SolanaConfig};
pub use previous_secrets::load_previous_secrets;
use quorate_api::config::{client_config, error};
pub use settings::{Redundancy, Settings, TransportSettings};
pub use signers::KeyEntry;
pub use summary::ConfigurationSummary;
pub use tokens::{Scope, Token, TokenGrant, TokenHash, TokenRecord, TokenSet, compute_tokens_hash};
pub use topology::{Link, Region, Topology};
