//! The [`LedgerConnection`] to Solana. `docs/solana.md` gives the rules.
//!
//! State comes from confirmed blocks and outcomes from finalized ones, both through the JSON-RPC of one node that the
//! operator trusts. Transactions go to the leaders over QUIC, and to any further RPC endpoints.

mod blocks;
mod endpoints;
mod leaders;
mod quic;
mod rpc;
mod state;
mod tip;

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use parking_lot::Mutex;
use quorate_protocol::LedgerDelay;
use quorate_transaction::{Address, Hash, SlotWindow};
use quorate_types::{ExecutionError, Slot};
use reqwest::Url;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use self::blocks::{BlockReader, Commitment};
use self::endpoints::EndpointSender;
use self::leaders::LeaderSender;
use self::rpc::{Contextual, Node, create_error, describe_url};
use self::state::StateReader;
use self::tip::TipReceiver;
use crate::{
    Block, LedgerConnection, LedgerError, LedgerIdentity, LinkStatus, Receipt, SendFailure, SendReport, Simulation,
    Submission, Subscription,
};

/// A bank accepts a blockhash that is at most 150 blocks older than its parent. So the hash of height `h` lands up to and
/// including the height `h + 151`, which is `lastValidBlockHeight + 1`. Every refusal depends on this value.
pub const MAX_BLOCKHASH_AGE: Slot = 151;
/// `getMultipleAccounts` reads 100 accounts from one bank, and one of them holds the blockhashes.
pub const MAX_WATCHED_ACCOUNT_COUNT: usize = 99;

pub struct SolanaSettings {
    /// One node, never a load balancer.
    pub rpc_url: String,
    pub genesis_hash: Hash,
    /// No block below this height holds a transaction of the cluster.
    pub first_block_height: Slot,
    /// At most [`MAX_WATCHED_ACCOUNT_COUNT`].
    pub watched_accounts: Vec<Address>,
    /// The price of a request that names none, in micro-lamports.
    pub compute_unit_price: u64,
    /// The Ed25519 key that the leaders see. `None`: nothing is sent to them.
    pub tpu_identity_seed: Option<[u8; 32]>,
    pub send_rpc_urls: Vec<String>,
}

struct Link {
    tips: TipReceiver,
    status: LinkStatus,
    /// The processed height in the first successful poll.
    start_height: Option<Slot>,
}

pub struct SolanaConnection {
    runtime: Arc<Runtime>,
    name: String,
    identity: LedgerIdentity,
    first_block_height: Slot,
    watched_accounts: Arc<[Address]>,
    compute_unit_price: u64,
    node: Node,
    tips: TipReceiver,
    link: Mutex<Link>,
    leaders: Option<LeaderSender>,
    endpoints: Vec<Arc<EndpointSender>>,
    lost_count: Arc<AtomicU64>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct SimulationJson {
    err: Value,
    units_consumed: Option<u64>,
    logs: Option<Vec<String>>,
}

impl SolanaConnection {
    /// Starts the connection's threads; the node need not be running.
    pub fn connect(settings: &SolanaSettings) -> io::Result<Self> {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(2).thread_name("solana").enable_all().build()?;
        let _context = runtime.enter();
        let parse_url = |text: &String| Url::parse(text).map_err(io::Error::other);
        let url = parse_url(&settings.rpc_url)?;
        let name = format!("the Solana ledger (rpc_url={})", describe_url(&url));
        let node = Node::new(url, settings.genesis_hash)?;
        let (tips, lost_count) = (TipReceiver::start(node.clone()), Arc::<AtomicU64>::default());
        let start_leaders = |seed| LeaderSender::start(node.clone(), tips.clone(), seed, Arc::clone(&lost_count));
        let create_endpoint = |url| EndpointSender::new(parse_url(url)?, Arc::clone(&lost_count)).map(Arc::new);
        let identity = LedgerIdentity { genesis_hash: settings.genesis_hash, max_blockhash_age: MAX_BLOCKHASH_AGE };
        let delay = LedgerDelay { lacks_receipts: true, ..LedgerDelay::default() };
        let status = LinkStatus { delay, identity: Some(identity), ..LinkStatus::default() };
        Ok(Self {
            leaders: settings.tpu_identity_seed.as_ref().map(start_leaders).transpose()?,
            endpoints: settings.send_rpc_urls.iter().map(create_endpoint).collect::<io::Result<_>>()?,
            link: Mutex::new(Link { tips: tips.clone(), status, start_height: None }),
            runtime: Arc::new(runtime),
            name,
            identity,
            first_block_height: settings.first_block_height,
            watched_accounts: settings.watched_accounts.as_slice().into(),
            compute_unit_price: settings.compute_unit_price,
            node,
            tips,
            lost_count,
        })
    }

    /// Returns the results of `read_message`, through its first error.
    fn create_subscription<T>(
        &self,
        mut read_message: impl FnMut(&Runtime) -> Result<T, LedgerError> + Send + 'static,
    ) -> Subscription<T> {
        let (runtime, mut has_failed) = (Arc::clone(&self.runtime), false);
        let messages = std::iter::from_fn(move || {
            (!has_failed).then(|| read_message(&runtime)).inspect(|message| has_failed = message.is_err())
        });
        Subscription { identity: self.identity, messages: Box::new(messages) }
    }

    fn follow_blocks(&self, commitment: Commitment, first_height: Slot) -> Subscription<Block> {
        let mut reader = BlockReader::new(self.node.clone(), self.tips.clone(), commitment, first_height);
        self.create_subscription(move |runtime| runtime.block_on(reader.read_block()))
    }

    fn read_tip(&self) -> Result<tip::Tip, LedgerError> {
        self.runtime.block_on(self.tips.clone().wait_for_tip(|_| true))
    }
}

impl LedgerConnection for SolanaConnection {
    fn get_name(&self) -> String {
        self.name.clone()
    }

    fn has_configured_identity(&self) -> bool {
        true
    }

    fn send_transactions(&self, submissions: &[Submission<'_>], clock: &dyn Fn() -> u64) -> SendReport {
        let (_context, mut report) = (self.runtime.enter(), SendReport::default());
        let connections = self.leaders.as_ref().map_or_else(Vec::new, LeaderSender::list_connections);
        for submission in submissions {
            let to_leaders = self.leaders.iter().flat_map(|leaders| {
                connections.iter().map(|connection| leaders.send_copy(connection, submission, clock))
            });
            let to_endpoints = self.endpoints.iter().map(|endpoint| endpoint.send_copy(submission, clock));
            match to_leaders.chain(to_endpoints).reduce(Result::or).unwrap_or(Err(SendFailure::NoConnection)) {
                Ok(()) => report.sent_count += 1,
                Err(failure) => report.unsent.push((submission.tag, failure)),
            }
        }
        report
    }

    fn poll_link(&self, _: &mut dyn FnMut(Receipt)) -> Result<LinkStatus, LedgerError> {
        let Link { tips, status, start_height } = &mut *self.link.lock();
        match self.runtime.block_on(tips.receive_tip()) {
            Ok(tip) => {
                // A node that replays its ledger after a restart reports a confirmed height far below its processed one.
                let start_height = *start_height.get_or_insert(tip.processed.height);
                status.newest_slot =
                    status.newest_slot.max(Some(tip.confirmed.height).filter(|&height| height >= start_height));
                status.final_slot = status.final_slot.max(tip.finalized.height);
                status.round_trip_us = Some(tip.round_trip.as_micros() as u64);
            }
            Err(LedgerError::Unavailable(_)) => status.round_trip_us = None,
            Err(error) => return Err(error),
        }
        status.accepts_submissions = self.leaders.as_ref().is_some_and(LeaderSender::is_connected)
            || self.endpoints.iter().any(|endpoint| endpoint.is_up());
        status.lost_count = self.lost_count.load(Ordering::Relaxed);
        Ok(*status)
    }

    fn subscribe_state(&self) -> Result<Subscription<SlotWindow>, LedgerError> {
        let addresses = Arc::clone(&self.watched_accounts);
        let mut reader = StateReader::new(self.node.clone(), self.tips.clone(), addresses, self.compute_unit_price);
        Ok(self.create_subscription(move |runtime| runtime.block_on(reader.read_window())))
    }

    fn subscribe_blocks(&self, from_slot: Slot) -> Result<Subscription<Block>, LedgerError> {
        let (final_height, first_height) = (self.read_tip()?.finalized.height, self.first_block_height);
        // Only a block scanner without a position may skip blocks, so a later change of the setting hides no landing.
        if from_slot > 1 || first_height <= 1 {
            return Ok(self.follow_blocks(Commitment::Finalized, from_slot));
        }
        if final_height + 1 < first_height {
            let message = format!("ledger.first_block_height is {first_height}, above the final height {final_height}");
            return Err(create_error(message));
        }
        let Subscription { identity, messages } = self.follow_blocks(Commitment::Finalized, first_height);
        let skipped = Block { slot: first_height - 1, transactions: Vec::new() };
        Ok(Subscription { identity, messages: Box::new(std::iter::once(Ok(skipped)).chain(messages)) })
    }

    fn subscribe_confirmed_blocks(&self) -> Result<Option<Subscription<Block>>, LedgerError> {
        Ok(Some(self.follow_blocks(Commitment::Confirmed, self.read_tip()?.finalized.height + 1)))
    }

    fn read_balances(&self, addresses: &[Address]) -> Result<Option<Vec<u64>>, LedgerError> {
        let mut balances = Vec::new();
        for chunk in addresses.chunks(MAX_WATCHED_ACCOUNT_COUNT) {
            let accounts = self.runtime.block_on(self.node.read_accounts(chunk))?.value;
            balances.extend(accounts.iter().map(|account| account.lamports));
        }
        Ok(Some(balances))
    }

    fn simulate_transaction(&self, unsigned_bytes: &[u8]) -> Result<Option<Simulation>, LedgerError> {
        // A simulation rejects a blockhash in the last six blocks of its life, which a leader accepts.
        let options = json!({"encoding": "base64", "commitment": "confirmed", "replaceRecentBlockhash": true});
        let call =
            self.node.call_method("simulateTransaction", json!([BASE64_STANDARD.encode(unsigned_bytes), options]));
        let Contextual::<SimulationJson> { context, value } = self.runtime.block_on(call)?;
        Ok(Some(Simulation {
            error: (!value.err.is_null()).then(|| ExecutionError::from_json(&value.err)),
            compute_units: value.units_consumed.unwrap_or(0),
            logs: value.logs.unwrap_or_default(),
            solana_slot: context.slot,
        }))
    }
}
