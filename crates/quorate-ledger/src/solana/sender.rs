//! Decides where each copy of a transaction goes.
//!
//! The caller offers the same bytes again and again, until their deadline or the emergency stop. Each offer goes only to
//! the targets that lack a recent copy, and none goes out once a confirmed block has the transaction. No timer here sends
//! anything.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quinn::Connection;
use quorate_transaction::{Address, ParsedTransaction, RecentMap, TableSource, parse_transaction};
use quorate_types::{IntentKey, Signature};

use super::endpoints::{EndpointSender, SendError, create_send_parameters};
use super::leaders::LeaderSender;
use super::market_price::MarketPrice;
use super::pool::NodePool;
use super::rate_limiter::Priority;
use super::send_gate::{SendDeadline, SendGate};
use super::tables::TableCache;
use crate::{Block, Route, SendFailure, SendReport, Submission};

/// Every second offer. A leader can lose its copy on a fork, and discards equal packets until its filter's next reset,
/// which comes every 2 s at an unknown phase.
const LEADER_REPEAT_INTERVAL: Duration = Duration::from_millis(190);
/// A transaction that is not confirmed after this long is repeated, and also goes to later leaders, in case the next ones
/// lose their blocks. Those could land it seconds later, so a short window does without them.
const WIDENING_DELAY: Duration = Duration::from_millis(800);
/// An endpoint forwards a copy once, to the leaders of that moment.
const ENDPOINT_REPEAT_INTERVAL: Duration = Duration::from_millis(800);
/// The targets are saturated for this long after a first copy has found no capacity for this long.
const SATURATION_DELAY: Duration = Duration::from_millis(250);
/// A window with less time left may have no offer after that delay.
const SHORT_WINDOW: Duration = Duration::from_millis(350);
/// Stream credit returns within a round trip, so a copy to the leaders counts only from its second offer.
const SHORT_SATURATION_DELAY: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Target {
    /// The id of a connection.
    Leader(usize),
    /// An index.
    Endpoint(usize),
    /// The executor's node, which gets only epoch records.
    Node,
}

/// What has become of one transaction.
struct Delivery {
    signature: Signature,
    first_offered_at: Instant,
    deadline: SendDeadline,
    is_confirmed: bool,
    /// The targets that have a copy, and when it was sent.
    copies: Vec<(Target, Instant)>,
    rejection: Option<String>,
}

type SharedDelivery = Arc<Mutex<Delivery>>;

pub(super) struct TransactionSender {
    pub gate: SendGate,
    /// It is never stopped, because a stop waits for epoch records.
    record_gate: SendGate,
    pool: Arc<NodePool>,
    leaders: Option<LeaderSender>,
    endpoints: Vec<Arc<EndpointSender>>,
    tables: Arc<TableCache>,
    market_price: Arc<MarketPrice>,
    deliveries: Mutex<RecentMap<SharedDelivery>>,
    /// For the targets of transactions without a tip.
    saturated_until: Mutex<Instant>,
    /// By the index of the endpoint. The limit of one sending service must not keep other transactions out.
    tips_saturated_until: Mutex<Vec<Instant>>,
}

impl TransactionSender {
    pub fn new(
        pool: Arc<NodePool>,
        leaders: Option<LeaderSender>,
        endpoints: Vec<Arc<EndpointSender>>,
        tables: Arc<TableCache>,
        market_price: Arc<MarketPrice>,
    ) -> Self {
        Self {
            gate: SendGate::new(),
            record_gate: SendGate::new(),
            pool,
            tips_saturated_until: Mutex::new(vec![Instant::now(); endpoints.len()]),
            leaders,
            endpoints,
            tables,
            market_price,
            deliveries: Mutex::default(),
            saturated_until: Mutex::new(Instant::now()),
        }
    }

    /// Returns whether a transaction without a tip has a target that is up. If the configuration has no such target at
    /// all, every transaction needs a tip, and any endpoint counts.
    pub fn has_route(&self) -> bool {
        let is_default =
            |endpoint: &&Arc<EndpointSender>| endpoint.get_tip_accounts().is_empty() || self.requires_tip();
        self.leaders.as_ref().is_some_and(LeaderSender::is_connected)
            || self.endpoints.iter().filter(is_default).any(|endpoint| endpoint.is_up())
    }

    fn requires_tip(&self) -> bool {
        self.leaders.is_none() && self.endpoints.iter().all(|endpoint| !endpoint.get_tip_accounts().is_empty())
    }

    pub fn find_route(&self, addresses: &[Address]) -> Route {
        self.choose_route(self.find_tipped_endpoints(addresses))
    }

    pub fn find_transaction_route(&self, bytes: &[u8]) -> Option<Route> {
        Some(self.choose_route(self.list_tipped_endpoints(&parse_transaction(bytes).ok()?)?))
    }

    pub fn is_tip_route_down(&self) -> bool {
        let mut services =
            (0..self.endpoints.len()).filter(|&index| !self.endpoints[index].get_tip_accounts().is_empty());
        services.any(|index| !self.has_tip_capacity(index) || self.requires_tip() || !self.has_route())
    }

    fn has_tip_capacity(&self, endpoint_index: usize) -> bool {
        self.endpoints[endpoint_index].is_up() && Instant::now() >= self.tips_saturated_until.lock()[endpoint_index]
    }

    fn choose_route(&self, tipped_endpoints: Vec<usize>) -> Route {
        match tipped_endpoints {
            indexes if indexes.iter().any(|&index| self.has_tip_capacity(index)) => Route::Tipped,
            indexes if indexes.iter().any(|&index| self.endpoints[index].is_up()) => Route::Saturated,
            indexes if indexes.is_empty() && !self.requires_tip() => Route::Default,
            _ => Route::Unavailable,
        }
    }

    /// Describes an endpoint that is down although no other gets the transactions with one of its tips.
    pub fn find_problem(&self) -> Option<String> {
        let is_unreachable = |tip: &Address| self.find_route(&[*tip]) == Route::Unavailable;
        let is_needed = |endpoint: &&Arc<EndpointSender>| {
            !endpoint.is_up() && endpoint.get_tip_accounts().iter().any(is_unreachable)
        };
        let endpoint = self.endpoints.iter().find(is_needed)?;
        Some(format!("{} is down, so transactions with its tip cannot be sent", endpoint.get_name()))
    }

    pub fn is_saturated(&self) -> bool {
        Instant::now() < *self.saturated_until.lock()
    }

    /// Returns the last rejection of the intent's transaction by an endpoint.
    pub fn find_rejection(&self, key: IntentKey) -> Option<String> {
        self.find_delivery(key)?.lock().rejection.clone()
    }

    pub fn record_confirmed_block(&self, block: &Block) {
        let mut has_landings = vec![false; self.endpoints.len()];
        for entry in &block.transactions {
            let Some(delivery) = entry.intent_key.and_then(|key| self.find_delivery(key)) else { continue };
            let mut delivery = delivery.lock();
            if delivery.signature == entry.signature && !std::mem::replace(&mut delivery.is_confirmed, true) {
                for &(target, _) in &delivery.copies {
                    if let Target::Endpoint(index) = target {
                        has_landings[index] = true;
                    }
                }
            }
        }
        for (endpoint, has_landing) in self.endpoints.iter().zip(has_landings) {
            endpoint.record_block(block.slot, has_landing);
        }
    }

    fn find_delivery(&self, key: IntentKey) -> Option<SharedDelivery> {
        self.deliveries.lock().get(key).cloned()
    }

    /// A submission counts as sent if any target has a recent copy. It must run inside the runtime's context.
    pub fn send_transactions(&self, submissions: &[Submission<'_>], clock: &dyn Fn() -> u64) -> SendReport {
        let mut report = SendReport::default();
        let (connections, near_count) = self.leaders.as_ref().map(LeaderSender::list_connections).unwrap_or_default();
        for submission in submissions {
            match self.send_copies(submission, (&connections, near_count), clock) {
                Ok(()) => report.sent_count += 1,
                Err(failure) => report.unsent.push((submission.tag, failure)),
            }
        }
        report
    }

    fn send_copies(
        &self,
        submission: &Submission<'_>,
        (connections, near_count): (&[Connection], usize),
        clock: &dyn Fn() -> u64,
    ) -> Result<(), SendFailure> {
        let transaction = parse_transaction(submission.bytes).map_err(|_| SendFailure::TransportError)?;
        let (signature, known) = (transaction.signature, self.find_delivery(submission.tag));
        let shared = known.filter(|delivery| delivery.lock().signature == signature).unwrap_or_else(|| {
            self.market_price.record_transaction(&transaction);
            let delivery = Delivery {
                signature,
                first_offered_at: Instant::now(),
                deadline: SendDeadline::new(),
                is_confirmed: false,
                copies: Vec::new(),
                rejection: None,
            };
            let shared = Arc::new(Mutex::new(delivery));
            self.deliveries.lock().insert(submission.tag, Arc::clone(&shared));
            shared
        });
        let (mut delivery, now) = (shared.lock(), Instant::now());
        let deadline = delivery.deadline.clone();
        // Only a copy that is due fails on its deadline.
        let _ = deadline.update_time(submission, clock);
        if delivery.is_confirmed {
            return Ok(());
        }
        let tipped_endpoints = self.list_tipped_endpoints(&transaction).ok_or(SendFailure::NoConnection)?;
        let is_tipped = !tipped_endpoints.is_empty();
        // First copies precede repeats inside an endpoint's rate limit.
        let priority = if delivery.copies.is_empty() { Priority::Live } else { Priority::Bulk };
        let is_late = now > delivery.first_offered_at + WIDENING_DELAY;
        let connections = if is_late { connections } else { &connections[..near_count] };
        let is_record = transaction.get_record().is_some();
        let gate = if is_record { &self.record_gate } else { &self.gate };
        let issue_permit = || gate.issue_permit(submission, &deadline, clock);
        let mut result = Err(SendFailure::NoConnection);
        let mut offer_copy = |target, interval, send_copy: &dyn Fn() -> Result<(), SendFailure>| {
            let has_copy =
                delivery.copies.iter().any(|&(holder, sent_at)| holder == target && now - sent_at < interval);
            let copy_result = if has_copy { Ok(()) } else { send_copy() };
            if !has_copy && copy_result.is_ok() {
                delivery.copies.retain(|&(holder, _)| holder != target);
                delivery.copies.push((target, now));
            }
            result = result.or(copy_result);
        };
        // A leader would also include a transaction that fails, which a sending service does not.
        if let Some(leaders) = self.leaders.as_ref().filter(|_| !is_tipped) {
            let interval = if is_late && !self.is_saturated() { LEADER_REPEAT_INTERVAL } else { Duration::MAX };
            for connection in connections {
                let send_copy = || leaders.send_copy(connection, submission.bytes, issue_permit);
                offer_copy(Target::Leader(connection.stable_id()), interval, &send_copy);
            }
        }
        for (index, endpoint) in self.endpoints.iter().enumerate() {
            if tipped_endpoints.contains(&index) || (!is_tipped && endpoint.get_tip_accounts().is_empty()) {
                let send_copy = || {
                    let (shared, landing) = (Arc::clone(&shared), Arc::clone(&shared));
                    let has_landed = move || landing.lock().is_confirmed;
                    endpoint.send_copy(
                        (signature, submission.bytes),
                        priority,
                        issue_permit()?,
                        has_landed,
                        move |error| record_error(&shared, index, error),
                    )
                };
                offer_copy(Target::Endpoint(index), ENDPOINT_REPEAT_INTERVAL, &send_copy);
            }
        }
        // A record has no tip, which every configured target may require.
        if is_record {
            offer_copy(Target::Node, ENDPOINT_REPEAT_INTERVAL, &|| {
                let (pool, mut permit) = (Arc::clone(&self.pool), issue_permit()?);
                let call = ("sendTransaction", create_send_parameters(submission.bytes));
                tokio::spawn(async move {
                    if let Some(Err(error)) = permit.run_transmission(pool.call_optional_method::<String>(call)).await {
                        tracing::debug!("the node has not taken an epoch record: {error}");
                    }
                });
                Ok(())
            });
        }
        if result == Err(SendFailure::NoCapacity) && delivery.copies.is_empty() {
            let delay = match deadline.get_remaining_time() < SHORT_WINDOW {
                true if is_tipped || connections.is_empty() => Duration::ZERO,
                true => SHORT_SATURATION_DELAY,
                false => SATURATION_DELAY,
            };
            if now >= delivery.first_offered_at + delay {
                self.record_saturation(&tipped_endpoints, now + SATURATION_DELAY);
            }
        }
        result
    }

    fn record_saturation(&self, tipped_endpoints: &[usize], until: Instant) {
        if tipped_endpoints.is_empty() {
            *self.saturated_until.lock() = until;
        }
        tipped_endpoints.iter().for_each(|&index| self.tips_saturated_until.lock()[index] = until);
    }

    /// Returns the indexes of the endpoints with a tip account that `transaction` names, or `None` until its lookup
    /// tables have been read.
    fn list_tipped_endpoints(&self, transaction: &ParsedTransaction<'_>) -> Option<Vec<usize>> {
        if self.endpoints.iter().all(|endpoint| endpoint.get_tip_accounts().is_empty()) {
            return Some(Vec::new());
        }
        let mut addresses: Vec<Address> = transaction.account_keys.to_vec();
        for lookup in transaction.iter_lookups() {
            for &index in lookup.writable_indexes.iter().chain(lookup.readonly_indexes) {
                let index = usize::from(index);
                addresses.push(self.tables.find_entries(&lookup.table_address, index + 1)?[index]);
            }
        }
        Some(self.find_tipped_endpoints(&addresses))
    }

    fn find_tipped_endpoints(&self, addresses: &[Address]) -> Vec<usize> {
        let is_tipped =
            |&index: &usize| self.endpoints[index].get_tip_accounts().iter().any(|tip| addresses.contains(tip));
        (0..self.endpoints.len()).filter(is_tipped).collect()
    }
}

/// After a failure of the endpoint itself, the next offer goes there again.
fn record_error(delivery: &SharedDelivery, endpoint_index: usize, error: SendError) {
    let mut delivery = delivery.lock();
    match error {
        SendError::Rejected(message) => delivery.rejection = Some(message),
        SendError::Unavailable(message) => {
            delivery.copies.retain(|&(holder, _)| holder != Target::Endpoint(endpoint_index));
            delivery.rejection.get_or_insert(message);
        }
    }
}
