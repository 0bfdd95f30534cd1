//! Keeps QUIC connections to the coming leaders, and writes transactions to the current and the next one.

use std::collections::HashMap;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use futures::FutureExt;
use itertools::Itertools;
use parking_lot::Mutex;
use quinn::{Connection, Endpoint, VarInt};
use quorate_transaction::Address;
use quorate_types::Slot;
use serde::Deserialize;
use serde_json::json;
use tokio::task::JoinHandle;

use super::quic::create_client_config;
use super::rpc::{Base58, Node};
use super::tip::TipReceiver;
use crate::{LedgerError, SendFailure, Submission};

/// A leader has four consecutive slots, so this many after the newest processed one belong to the current and the next.
const TARGET_SLOT_COUNT: usize = 5;
/// A connection is opened this many slots before its leader's turn.
const CONNECTED_SLOT_COUNT: usize = 20;
const SCHEDULE_SLOT_COUNT: usize = 256;
const ADDRESS_REFRESH_INTERVAL: Duration = Duration::from_secs(10);
const RECONNECT_DELAY: Duration = Duration::from_secs(1);
/// A validator accepts eight connections per minute from one IP address, so an unused one stays open for this long.
const UNUSED_CONNECTION_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct ContactJson {
    pubkey: Base58<Address>,
    tpu_quic: Option<SocketAddr>,
}

struct Link {
    /// Holds a connection while one is open.
    connection: Arc<Mutex<Option<Connection>>>,
    task: JoinHandle<()>,
    needed_at: Instant,
}

impl Drop for Link {
    fn drop(&mut self) {
        self.task.abort();
    }
}

#[derive(Default)]
struct Links {
    by_address: HashMap<SocketAddr, Link>,
    targets: Vec<SocketAddr>,
}

pub(super) struct LeaderSender {
    links: Arc<Mutex<Links>>,
    lost_count: Arc<AtomicU64>,
}

impl LeaderSender {
    /// Starts on the current runtime. `lost_count` counts the streams that are reset at their deadline.
    pub fn start(
        node: Node,
        tips: TipReceiver,
        identity_seed: &[u8; 32],
        lost_count: Arc<AtomicU64>,
    ) -> io::Result<Self> {
        let mut endpoint = Endpoint::client((Ipv4Addr::UNSPECIFIED, 0).into())?;
        endpoint.set_default_client_config(create_client_config(identity_seed)?);
        let links = Arc::<Mutex<Links>>::default();
        tokio::spawn(follow_leaders(Schedule::new(node), tips, endpoint, Arc::clone(&links)));
        Ok(Self { links, lost_count })
    }

    /// Returns the open connections to the current and the next leader.
    pub fn list_connections(&self) -> Vec<Connection> {
        let links = self.links.lock();
        links.targets.iter().filter_map(|address| links.by_address.get(address)?.connection.lock().clone()).collect()
    }

    pub fn is_connected(&self) -> bool {
        self.links.lock().by_address.values().any(|link| link.connection.lock().is_some())
    }

    /// Writes `submission` to a new stream, if that needs no wait. A stream that the leader has not acknowledged by the
    /// deadline is reset, which ends its retransmission. It must run inside the runtime's context.
    pub fn send_copy(
        &self,
        connection: &Connection,
        submission: &Submission<'_>,
        clock: &dyn Fn() -> u64,
    ) -> Result<(), SendFailure> {
        let stream = connection.open_uni().now_or_never().ok_or(SendFailure::NoCapacity)?;
        let mut stream = stream.map_err(|_| SendFailure::NoConnection)?;
        let result =
            submission.deadline_us.checked_sub(clock()).ok_or(SendFailure::DeadlinePassed).and_then(|remaining_us| {
                let written = stream.write_all(submission.bytes).now_or_never().ok_or(SendFailure::NoCapacity)?;
                written.map(|()| Duration::from_micros(remaining_us)).map_err(|_| SendFailure::NoConnection)
            });
        // Dropping the stream would finish it, with whatever part was written.
        let remaining = result.inspect_err(|_| drop(stream.reset(VarInt::default())))?;
        stream.finish().map_err(|_| SendFailure::NoConnection)?;
        let (deadline, lost_count) = (tokio::time::Instant::now() + remaining, Arc::clone(&self.lost_count));
        tokio::spawn(async move {
            if tokio::time::timeout_at(deadline, stream.stopped()).await.is_err() {
                let _ = stream.reset(VarInt::default());
                lost_count.fetch_add(1, Ordering::Relaxed);
            }
        });
        Ok(())
    }
}

/// The leaders of a range of slots, and their addresses.
struct Schedule {
    node: Node,
    first_slot: Slot,
    leaders: Vec<Base58<Address>>,
    addresses: HashMap<Address, SocketAddr>,
    next_refresh_at: Instant,
}

impl Schedule {
    fn new(node: Node) -> Self {
        Self { node, first_slot: 0, leaders: Vec::new(), addresses: HashMap::new(), next_refresh_at: Instant::now() }
    }

    /// Returns the leader's address, if it has one, for each of the slots from `slot` that need a connection.
    async fn list_addresses(&mut self, slot: Slot) -> Result<Vec<Option<SocketAddr>>, LedgerError> {
        if slot < self.first_slot || (slot - self.first_slot) as usize + CONNECTED_SLOT_COUNT > self.leaders.len() {
            self.leaders = self.node.call_method("getSlotLeaders", json!([slot, SCHEDULE_SLOT_COUNT])).await?;
            self.first_slot = slot;
        }
        if Instant::now() >= self.next_refresh_at {
            let contacts: Vec<ContactJson> = self.node.call_method("getClusterNodes", json!([])).await?;
            self.addresses =
                contacts.iter().filter_map(|contact| Some((contact.pubkey.0, contact.tpu_quic?))).collect();
            self.next_refresh_at = Instant::now() + ADDRESS_REFRESH_INTERVAL;
        }
        let leaders = self.leaders.iter().skip((slot - self.first_slot) as usize).take(CONNECTED_SLOT_COUNT);
        Ok(leaders.map(|leader| self.addresses.get(&leader.0).copied()).collect())
    }
}

async fn follow_leaders(mut schedule: Schedule, mut tips: TipReceiver, endpoint: Endpoint, links: Arc<Mutex<Links>>) {
    let mut is_failing = false;
    loop {
        let Ok(tip) = tips.receive_tip().await else {
            // A node that restarts can come back on other ports.
            schedule.next_refresh_at = Instant::now();
            continue;
        };
        let addresses = match schedule.list_addresses(tip.processed.solana_slot + 1).await {
            Ok(addresses) => addresses,
            Err(error) => {
                if !std::mem::replace(&mut is_failing, true) {
                    tracing::warn!("cannot list the Solana leaders: {error}");
                }
                continue;
            }
        };
        is_failing = false;
        let (mut links, now) = (links.lock(), Instant::now());
        for &address in addresses.iter().flatten().dedup() {
            let create_link = || {
                let connection = Arc::default();
                let task = tokio::spawn(maintain_connection(endpoint.clone(), address, Arc::clone(&connection)));
                Link { connection, task, needed_at: now }
            };
            links.by_address.entry(address).or_insert_with(create_link).needed_at = now;
        }
        links.by_address.retain(|_, link| now < link.needed_at + UNUSED_CONNECTION_TIMEOUT);
        links.targets = addresses.iter().take(TARGET_SLOT_COUNT).flatten().copied().unique().collect();
    }
}

async fn maintain_connection(endpoint: Endpoint, address: SocketAddr, published: Arc<Mutex<Option<Connection>>>) {
    let server_name = format!("{}.{}.sol", address.ip(), address.port());
    loop {
        let connecting =
            async { Ok::<_, io::Error>(endpoint.connect(address, &server_name).map_err(io::Error::other)?.await?) };
        let error = match connecting.await {
            Ok(connection) => {
                *published.lock() = Some(connection.clone());
                let error = connection.closed().await;
                *published.lock() = None;
                error.into()
            }
            Err(error) => error,
        };
        tracing::debug!(%address, "no connection to a Solana leader: {error}");
        tokio::time::sleep(RECONNECT_DELAY).await;
    }
}
