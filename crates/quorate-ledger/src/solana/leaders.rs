//! Keeps QUIC connections to the coming leaders, and writes transactions to them.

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

use super::pool::NodePool;
use super::quic::create_client_config;
use super::rate_limiter::Priority;
use super::rpc::Base58;
use super::send_gate::SendPermit;
use super::tip::{Bank, TipPoller};
use crate::SendFailure;

/// A leader has four consecutive slots, so this many from the current one belong to the current and the next.
const TARGET_SLOT_COUNT: usize = 5;
/// A leader keeps a transaction that arrives up to 20 slots before its turn.
const LATE_TARGET_SLOT_COUNT: usize = 16;
/// A connection is opened this many slots before its leader's turn.
const CONNECTED_SLOT_COUNT: usize = 20;
/// No hash verifies a processed slot, so one that is further ahead of the confirmed chain is ignored.
const MAX_PROCESSED_LEAD_SLOTS: Slot = 128;
const SCHEDULE_SLOT_COUNT: usize = 512;
const SCHEDULE_CHECK_INTERVAL: Duration = Duration::from_millis(200);
const MIN_ADDRESS_REFRESH_INTERVAL: Duration = Duration::from_secs(2);
const MAX_ADDRESS_REFRESH_INTERVAL: Duration = Duration::from_secs(60);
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
    current_slot: Slot,
    /// A slot, and the leaders from that slot on.
    schedule: (Slot, Vec<Address>),
    addresses: HashMap<Address, SocketAddr>,
    by_address: HashMap<SocketAddr, Link>,
}

impl Links {
    /// Returns the known leaders from the current slot on.
    fn list_leaders(&self) -> &[Address] {
        let (first_slot, leaders) = &self.schedule;
        self.current_slot.checked_sub(*first_slot).and_then(|index| leaders.get(index as usize..)).unwrap_or_default()
    }

    fn iter_addresses(&self, slot_count: usize) -> impl Iterator<Item = SocketAddr> {
        self.list_leaders().iter().take(slot_count).filter_map(|leader| self.addresses.get(leader).copied()).unique()
    }

    /// Returns the open connections to the leaders of the next `slot_count` slots.
    fn iter_connections(&self, slot_count: usize) -> impl Iterator<Item = Connection> {
        self.iter_addresses(slot_count).filter_map(|address| self.by_address.get(&address)?.connection.lock().clone())
    }

    fn is_connected(&self) -> bool {
        self.iter_connections(CONNECTED_SLOT_COUNT).next().is_some()
    }

    /// Opens the connections that the slots from `slot` need, and closes those that were not needed for long.
    fn advance_to_slot(&mut self, slot: Slot, endpoint: &Endpoint) {
        self.current_slot = slot;
        let now = Instant::now();
        for address in self.iter_addresses(CONNECTED_SLOT_COUNT).collect_vec() {
            let create_link = || {
                let connection = Arc::default();
                let task = tokio::spawn(maintain_connection(endpoint.clone(), address, Arc::clone(&connection)));
                Link { connection, task, needed_at: now }
            };
            self.by_address.entry(address).or_insert_with(create_link).needed_at = now;
        }
        self.by_address.retain(|_, link| now < link.needed_at + UNUSED_CONNECTION_TIMEOUT);
    }
}

pub(super) struct LeaderSender {
    links: Arc<Mutex<Links>>,
    lost_count: Arc<AtomicU64>,
}

impl LeaderSender {
    /// Starts on the current runtime. `lost_count` counts the streams that are reset at their deadline or at a stop.
    pub fn start(
        (pool, tips): (&Arc<NodePool>, &Arc<TipPoller>),
        slot_duration: Duration,
        identity_seed: &[u8; 32],
        lost_count: Arc<AtomicU64>,
    ) -> io::Result<Self> {
        let mut endpoint = Endpoint::client((Ipv4Addr::UNSPECIFIED, 0).into())?;
        endpoint.set_default_client_config(create_client_config(identity_seed)?);
        let links = Arc::<Mutex<Links>>::default();
        tokio::spawn(follow_addresses(Arc::clone(pool), Arc::clone(&links)));
        tokio::spawn(follow_schedule(Arc::clone(pool), Arc::clone(&links)));
        tokio::spawn(follow_slots((Arc::clone(pool), Arc::clone(tips)), slot_duration, endpoint, Arc::clone(&links)));
        Ok(Self { links, lost_count })
    }

    /// Returns the open connections to the coming leaders in the order of their turns, and how many of those are to the
    /// current and the next one.
    pub fn list_connections(&self) -> (Vec<Connection>, usize) {
        let links = self.links.lock();
        (links.iter_connections(LATE_TARGET_SLOT_COUNT).collect(), links.iter_connections(TARGET_SLOT_COUNT).count())
    }

    /// Returns whether a connection to one of the coming leaders is open.
    pub fn is_connected(&self) -> bool {
        self.links.lock().is_connected()
    }

    /// Writes `bytes` to a new stream, if that needs no wait. A stream that the leader has not acknowledged by the end
    /// of its permit is reset, which ends its retransmission. It must run inside the runtime's context.
    pub fn send_copy(
        &self,
        connection: &Connection,
        bytes: &[u8],
        issue_permit: impl FnOnce() -> Result<SendPermit, SendFailure>,
    ) -> Result<(), SendFailure> {
        let stream = connection.open_uni().now_or_never().ok_or(SendFailure::NoCapacity)?;
        let mut stream = stream.map_err(|_| SendFailure::NoConnection)?;
        let result = issue_permit().and_then(|permit| {
            let written = stream.write_all(bytes).now_or_never().ok_or(SendFailure::NoCapacity)?;
            written.map(|()| permit).map_err(|_| SendFailure::NoConnection)
        });
        // Dropping the stream would finish it, with whatever part was written.
        let mut permit = result.inspect_err(|_| drop(stream.reset(VarInt::default())))?;
        stream.finish().map_err(|_| SendFailure::NoConnection)?;
        let lost_count = Arc::clone(&self.lost_count);
        tokio::spawn(async move {
            if permit.run_transmission(stream.stopped()).await.is_none() {
                let _ = stream.reset(VarInt::default());
                lost_count.fetch_add(1, Ordering::Relaxed);
            }
        });
        Ok(())
    }
}

/// Returns the slot that its leader is producing now. Slots pass at a steady rate, also while no block arrives.
fn estimate_current_slot(bank: &Bank, pool: &NodePool, slot_duration: Duration) -> Slot {
    let extrapolate_slot =
        |(slot, at): (Slot, Instant)| slot + 1 + at.elapsed().div_duration_f64(slot_duration) as Slot;
    let bank_slot = extrapolate_slot((bank.position.solana_slot, bank.received_at));
    let processed_slot = pool.get_status().processed_slot.map(extrapolate_slot);
    processed_slot.filter(|&slot| slot <= bank_slot + MAX_PROCESSED_LEAD_SLOTS).unwrap_or(0).max(bank_slot)
}

/// Keeps the validators' addresses current. On a public cluster the list has megabytes.
async fn follow_addresses(pool: Arc<NodePool>, links: Arc<Mutex<Links>>) {
    loop {
        let read_at = Instant::now();
        if let Ok(contacts) = pool.call_method::<Vec<ContactJson>>(("getClusterNodes", json!([])), Priority::Bulk).await
        {
            let addresses = contacts.iter().filter_map(|contact| Some((contact.pubkey.0, contact.tpu_quic?)));
            links.lock().addresses = addresses.collect();
        }
        tokio::time::sleep(MIN_ADDRESS_REFRESH_INTERVAL).await;
        // A validator that restarts can come back on other ports.
        while read_at.elapsed() < MAX_ADDRESS_REFRESH_INTERVAL && links.lock().is_connected() {
            tokio::time::sleep(MIN_ADDRESS_REFRESH_INTERVAL).await;
        }
    }
}

/// Keeps the schedule ahead of the current slot, so that a slow or failed call changes no target.
async fn follow_schedule(pool: Arc<NodePool>, links: Arc<Mutex<Links>>) {
    loop {
        let slot = links.lock().current_slot;
        let call = ("getSlotLeaders", json!([slot, SCHEDULE_SLOT_COUNT]));
        if slot > 0
            && links.lock().list_leaders().len() < SCHEDULE_SLOT_COUNT / 2
            && let Ok(leaders) = pool.call_method::<Vec<Base58<Address>>>(call, Priority::Bulk).await
        {
            links.lock().schedule = (slot, leaders.iter().map(|leader| leader.0).collect());
        }
        tokio::time::sleep(SCHEDULE_CHECK_INTERVAL).await;
    }
}

async fn follow_slots(
    (pool, tips): (Arc<NodePool>, Arc<TipPoller>),
    slot_duration: Duration,
    endpoint: Endpoint,
    links: Arc<Mutex<Links>>,
) {
    loop {
        let slot = estimate_current_slot(&*tips.wait_for_bank(|_| true).await, &pool, slot_duration);
        links.lock().advance_to_slot(slot, &endpoint);
        tokio::time::sleep(slot_duration / 8).await;
    }
}

async fn maintain_connection(endpoint: Endpoint, address: SocketAddr, published: Arc<Mutex<Option<Connection>>>) {
    let server_name = format!("{}.{}.sol", address.ip(), address.port());
    let mut has_warned = false;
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
            // Leaders that are offline are common, but one that rejects the handshake takes no transaction either.
            Err(error) if error.kind() != io::ErrorKind::TimedOut && !std::mem::replace(&mut has_warned, true) => {
                tracing::warn!(%address, "a Solana leader has rejected the connection: {error}");
                error
            }
            Err(error) => error,
        };
        tracing::debug!(%address, "no connection to a Solana leader: {error}");
        tokio::time::sleep(RECONNECT_DELAY).await;
    }
}
