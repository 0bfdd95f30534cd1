//! The executor as the gateway sees it.

use std::io;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use crossbeam_channel::Sender;
use quorate_api::proto::{SetStoppedRequest, StopState};
use quorate_config::{ClusterVersion, DocumentReceipt, ExecutorConfig, SignedPublicDocument};
use quorate_gateway::{Engine, ExecutorStatus, Explanation, Rejection, Reply, Waiter};
use quorate_ledger::Route;
use quorate_node::{Applicant, ClientCall};
use quorate_storage::{OutcomeStore, Probe};
use quorate_transaction::{ActionValidator, list_instruction_keys};
use quorate_types::{IntentKey, Outcome, Priority, RefusalReason, Request, RequestMetadata, Slot, TokenId};
use quorate_wire::{Backup, HealthStatus, NodeState};
use tokio::sync::watch;

use crate::clock::get_monotonic_us;
use crate::driver::ProcessNode;
use crate::dry_run_pool::DryRunPool;
use crate::explain::explain_intent;
use crate::pin_waits::PinWaits;
use crate::pinning::pin_request;
use crate::published_health::PublishedHealth;

/// A caller holds one of the gateway's blocking permits for at most twice this long.
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);

pub struct ExecutorEngine {
    pub node: Arc<ProcessNode>,
    /// Started by the first dry run that needs it.
    pub dry_run_pool: OnceLock<DryRunPool>,
    pub config: Arc<ExecutorConfig>,
    pub pin_waits: PinWaits,
    pub state_sender: watch::Sender<NodeState>,
    pub health: Arc<PublishedHealth>,
    pub status_requests: Sender<Sender<ExecutorStatus>>,
}

impl ExecutorEngine {
    /// Returns `None` if [`Self::release_pinned_calls`] takes over the call.
    fn wait_for_default_pin(&self, call: (Request, Waiter)) -> Option<(Request, Waiter)> {
        match self.node.get_driver().ledger.get_solana() {
            Some(solana) if !matches!(self.get_store().probe(call.0.key), Probe::Found(_)) => {
                self.pin_waits.add_call(solana, call, self.node.get_cluster_time_us())
            }
            _ => Some(call),
        }
    }

    /// Applies `min_solana_slot` where slots are heights. Returns false if it has rejected the call.
    fn raise_simulated_pin(&self, (request, waiter): &mut (Request, Waiter)) -> bool {
        let Some(min_slot) = waiter.min_solana_slot else { return true };
        request.pinned_slot = request.pinned_slot.max(min_slot);
        let is_near = min_slot <= self.state_sender.borrow().newest_slot + 1;
        if !is_near {
            waiter.send_reply(Reply::Rejected(Rejection::StaleFeed));
        }
        is_near
    }

    /// Returns only on another ledger than Solana.
    pub fn release_pinned_calls(&self) {
        let Some(solana) = self.node.get_driver().ledger.get_solana() else { return };
        let start_calls =
            |calls: Vec<_>| self.node.submit(calls.into_iter().filter_map(|call| self.prepare_solana_call(call)));
        self.pin_waits.release_continuously(solana, &self.node, || *self.state_sender.borrow(), start_calls)
    }

    fn get_store(&self) -> &OutcomeStore {
        &self.node.get_driver().disk.store
    }

    fn subscribe_to_provisional(&self, key: IntentKey, waiter: &Waiter) {
        if !matches!(self.get_store().probe(key), Probe::Found(_)) {
            self.node.get_driver().provisional.add_waiter(key, waiter);
        }
    }

    fn find_route(&self, request: &Request) -> Route {
        let driver = self.node.get_driver();
        let Some(connection) = driver.ledger.get_solana() else { return Route::Default };
        let keys = list_instruction_keys(&request.body);
        if !keys.is_empty() {
            return connection.find_route(keys);
        }
        // Only a build shows the accounts of another strategy's transaction.
        let feed = driver.ledger.feed.load_full().filter(|_| connection.is_tip_route_down());
        let bytes = feed.and_then(|feed| {
            let request = Request { pinned_slot: feed.window.get_newest_slot(), ..request.clone() };
            driver.builder.load().build_for_simulation(&request, &feed.window, None)
        });
        bytes.and_then(|bytes| connection.find_transaction_route(&bytes)).unwrap_or(Route::Default)
    }

    /// Returns `None` if the call is rejected, or is submitted once its lookup tables have been read.
    fn prepare_solana_call(&self, (request, waiter): (Request, Waiter)) -> Option<ClientCall<Waiter>> {
        // A finished intent gets its answer whatever the state of the ledger and the tables.
        if matches!(self.get_store().probe(request.key), Probe::Found(_)) {
            return Some(create_call((request, waiter)));
        }
        let health = self.health.find_status(get_monotonic_us());
        let is_saturated = self.node.get_driver().ledger.get_solana().is_some_and(|solana| solana.is_saturated());
        let route = self.find_route(&request);
        let is_unavailable = match route {
            Route::Default => health.is_some_and(|health| health.is_ledger_unavailable),
            Route::Tipped | Route::Saturated => health.is_some_and(|health| health.is_ledger_unreadable),
            Route::Unavailable => true,
        };
        if is_unavailable || health.is_none() || is_saturated || route == Route::Saturated {
            let rejection = if is_unavailable { Rejection::LedgerUnavailable } else { Rejection::Overloaded };
            waiter.send_reply(Reply::Rejected(rejection));
            return None;
        }
        let dry_run_pool =
            request.flags.is_dry_run.then(|| self.dry_run_pool.get_or_init(|| DryRunPool::start(&self.node)).clone());
        if dry_run_pool.is_none() {
            self.subscribe_to_provisional(request.key, &waiter);
        }
        pin_request(&self.node, (request, waiter), move |request, waiter| {
            let waiter = dry_run_pool.map_or(waiter.clone(), |dry_run_pool| dry_run_pool.wrap_waiter(&request, waiter));
            create_call((request, waiter))
        })
    }
}

fn create_call((request, waiter): (Request, Waiter)) -> ClientCall<Waiter> {
    ClientCall { request, timeout_us: get_timeout_us(&waiter), has_default_pin: waiter.has_default_pin, waiter }
}

fn get_timeout_us(waiter: &Waiter) -> u64 {
    u64::from(waiter.timeout_ms) * 1000
}

impl Engine for ExecutorEngine {
    fn submit(&self, batch: &mut Vec<(Request, Waiter)>) {
        if self.node.get_driver().ledger.get_solana().is_none() {
            batch.retain_mut(|call| self.raise_simulated_pin(call));
        }
        if self.node.get_driver().ledger.lacks_receipts() {
            let calls = batch.drain(..).filter_map(|call| self.wait_for_default_pin(call));
            self.node.submit(calls.filter_map(|call| self.prepare_solana_call(call)));
        } else {
            self.node.submit(batch.drain(..).map(create_call));
        }
    }

    fn is_overloaded(&self) -> bool {
        self.node.is_overloaded()
    }

    fn rejects_early(&self, key: IntentKey, token: TokenId, priority: Priority, deadline_ms: u64) -> bool {
        self.node.rejects_early(Applicant { key, token: Some(token), priority, deadline_ms })
    }

    fn hold_backups(&self, backups: Vec<Backup<Waiter>>) {
        self.node.hold_backups(backups);
    }

    fn query(&self, key: IntentKey, bound_slot: Option<Slot>, waiter: Waiter) {
        if self.node.get_driver().ledger.lacks_receipts() {
            self.subscribe_to_provisional(key, &waiter);
        }
        let timeout_us = get_timeout_us(&waiter);
        self.node.query(key, bound_slot, waiter, timeout_us);
    }

    fn settle(&self, intent_id: &str, bound_slot: Option<Slot>, token: TokenId, waiter: Waiter) {
        let timeout_us = get_timeout_us(&waiter);
        let (key, metadata) = (IntentKey::from_intent_id(intent_id), RequestMetadata::new(intent_id, None, None));
        self.node.settle(key, bound_slot, Some(token), metadata, waiter, timeout_us);
    }

    fn get_max_time_lead_ms(&self) -> u64 {
        self.node.get_max_timestamp_lead_us() / 1000
    }

    fn get_max_time_lag_ms(&self) -> u64 {
        let view = self.node.get_view();
        view.clock_offset_us.abs_diff(view.timestamp_offset_us) / 1000
    }

    fn get_time_ms(&self) -> u64 {
        self.node.get_timestamp_us() / 1000
    }

    fn watch_state(&self) -> watch::Receiver<NodeState> {
        self.state_sender.subscribe()
    }

    fn get_health(&self) -> HealthStatus {
        self.health.get_status(get_monotonic_us())
    }

    fn is_responsive(&self) -> bool {
        self.health.find_status(get_monotonic_us()).is_some()
    }

    fn get_status(&self) -> Option<ExecutorStatus> {
        let (sender, receiver) = crossbeam_channel::bounded(1);
        self.status_requests.send_timeout(sender, STATUS_TIMEOUT).ok()?;
        receiver.recv_timeout(STATUS_TIMEOUT).ok()
    }

    fn explain(&self, key: IntentKey) -> io::Result<(Explanation, Option<Outcome>)> {
        let outcome = self.get_store().read(key)?;
        Ok((explain_intent(self.node.get_driver(), &self.config, key), outcome))
    }

    fn load_validator(&self) -> Arc<ActionValidator> {
        Arc::clone(self.node.get_driver().builder.load().get_validator())
    }

    fn find_refusal_detail(&self, key: IntentKey, reason: RefusalReason) -> Option<String> {
        let driver = self.node.get_driver();
        driver.builder.find_refusal_detail(key, reason).or_else(|| driver.ledger.get_solana()?.find_rejection(key))
    }

    fn has_inherited_damage(&self, key: IntentKey) -> bool {
        self.node.has_inherited_damage(key)
    }

    fn get_outcome_store(&self) -> &OutcomeStore {
        self.get_store()
    }

    fn get_public_document(&self) -> SignedPublicDocument {
        let status = self.node.get_driver().configuration.get_status();
        status.config.document.get_public_part(self.config.get_own_member())
    }

    fn offer_document(&self, bytes: Vec<u8>) -> Option<DocumentReceipt> {
        let driver = self.node.get_driver();
        // An empty body is a query.
        let result = match bytes.is_empty() {
            true => None,
            false => Some(driver.configuration.offer_document(bytes).recv_timeout(STATUS_TIMEOUT).ok()?),
        };
        let status = driver.configuration.get_status();
        let document = &status.config.document;
        let awaited = futures::executor::block_on(self.node.await_document(document.get_id()));
        let NodeState { newest_slot, is_intact_member, .. } = *self.state_sender.borrow();
        let is_in_force = matches!(&result, Some(Ok(offered)) if offered.get_id() == document.get_id());
        Some(DocumentReceipt {
            other_document: (!is_in_force).then(|| document.to_text()),
            error: result.and_then(Result::err).map(|error| error.to_string()),
            awaited_executors: awaited.iter().map(|index| self.config.executors[index].name.clone()).collect(),
            max_cluster_version: ClusterVersion::NEWEST.0,
            newest_slot,
            is_intact_member,
            keys: status.config.list_keys(),
            listen: Some(self.config.listen),
        })
    }

    fn clear_alarms(&self) -> io::Result<u64> {
        self.node.get_driver().alarms.clear().map_err(io::Error::other)
    }

    fn set_stopped(&self, request: SetStoppedRequest) -> io::Result<StopState> {
        let result = futures::executor::block_on(async {
            let SetStoppedRequest {
                is_stopped,
                command_id,
                forces_recovery,
                resume_nonce,
                is_query,
                accepts_older_document,
            } = request;
            let mut state = StopState { is_stopped, ..StopState::default() };
            if is_query {
                let (nonce, age_us) = self.node.read_resume_nonce().await;
                (state.resume_nonce, state.stop_age_ms) = (Some(nonce), Some(age_us as f64 / 1000.0));
                state.is_stopped = self.node.get_driver().disk.stop.is_applied();
            } else if !is_stopped {
                self.node.resume(resume_nonce).await?;
            } else if forces_recovery {
                self.node.force_recovery(command_id, accepts_older_document).await?;
            } else {
                state.is_final = self.node.stop(command_id).await?;
                if let Some(id) = command_id {
                    state.is_revoked = self.node.is_stop_revoked(id).await;
                }
            }
            Ok(state)
        });
        self.state_sender.send_modify(|state| state.is_stopped = self.node.get_driver().disk.stop.is_applied());
        result
    }
}
