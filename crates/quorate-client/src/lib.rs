//! The Rust SDK. `docs/bots/rust-sdk.md` is the manual.
//!
//! ```no_run
//! use quorate_client::{Action, Address, Client, ClientOptions, Intent, IntentStatus};
//!
//! # async fn run(position: Address) -> Result<(), Box<dyn std::error::Error>> {
//! let client = Client::connect(ClientOptions::load("client.toml".as_ref())?).await?;
//! let intent = Intent::new("liquidate/alice/7", Action::Liquidation { version: 1, position });
//! match client.submit(&intent).await?.status {
//!     IntentStatus::Submitted { slot, .. } => println!("landed in slot {slot}"),
//!     status => println!("{status:?}"),
//! }
//! # Ok(())
//! # }
//! ```

mod batching;
mod certificates;
mod client;
mod clocks;
mod datagrams;
mod directory;
mod discovery;
mod driver;
mod executor_client;
mod groups;
mod options;
mod price_ladder;
mod results;
pub mod router;
mod subscription;

#[doc(hidden)]
pub use certificates::MachineVerifier;
pub use client::{Client, FireOptions, Fired};
pub use discovery::ExecutorGroup;
pub use executor_client::{ExecutorClient, OutcomeSubscription};
pub use options::{BackupTransport, ClientOptions, Connection, Connector, DatagramSender};
pub use quorate_api::config::public_document::{PublicDocument, PublicGroup, PublicMember};
pub use quorate_api::config::{Endpoint, Token};
pub use quorate_api::{ApiError, ErrorCode, Intent, IntentStatus, format_signature, parse_instruction_json, proto};
pub use quorate_types::{AccountMeta, Action, Address, Instruction, Priority, TargetWeight, TransactionOptions};
pub use results::{ClientError, FinalAnswer, Observer, Statistics};
pub use subscription::{ClusterPage, ClusterSubscription};
