//! The API's operations, independent of gRPC and HTTP. The transports authorize a caller before they decode its input.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::http::{HeaderMap, header};
use bytes::Bytes;
use parking_lot::Mutex;
use quorate_api::proto::{ClearedAlarms, ExecutorStatus, Explanation, SetStoppedRequest, StopState, TemporarySigner};
use quorate_api::{ApiError, ErrorCode, parse_intent_id};
use quorate_config::{DocumentReceipt, Scope, read_text};
use quorate_transaction::{RefusalReason, ValidationError};
use quorate_types::{GroupId, IntentKey, OutcomeStatus};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::MissedTickBehavior;

use crate::call_rate::CallRate;
use crate::engine::{Engine, NodeState};
use crate::history::History;
use crate::metrics::Metrics;
use crate::names::Names;
use crate::server_state::StatePublisher;
use crate::settings::GatewaySettings;
use crate::tokens::{Authentication, Caller, TokenTable};
use crate::validator::{RequestValidator, SlotClock, check_history};

/// Status, explanations and outcome pages may use this many threads at once.
const MAX_BLOCKING_CALL_COUNT: usize = 4;
/// The offers of `quorate apply`, and those of all tokens together. The sum leaves room in the engine's queue.
const MAX_AUTHORITY_OFFER_COUNT: usize = 4;
const MAX_TOKEN_OFFER_COUNT: usize = 1;
const RECORD_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Service {
    pub settings: GatewaySettings,
    pub engine: Arc<dyn Engine>,
    pub tokens: Arc<TokenTable>,
    pub metrics: Metrics,
    pub call_rate: Arc<CallRate>,
    pub history: History,
    pub server_state: StatePublisher,
    slot_clock: SlotClock,
    pub names: Mutex<Arc<Names>>,
    engine_state: watch::Receiver<NodeState>,
    blocking_permits: Arc<Semaphore>,
    authority_offer_permits: Arc<Semaphore>,
    token_offer_permits: Arc<Semaphore>,
    /// The last metrics without and with the tokens' names.
    metrics_texts: [Arc<tokio::sync::Mutex<Option<MetricsText>>>; 2],
}

struct MetricsText {
    started_at: Instant,
    result: Result<Bytes, ApiError>,
}

impl Service {
    pub fn new(
        settings: GatewaySettings,
        engine: Arc<dyn Engine>,
        tokens: Arc<TokenTable>,
        call_rate: Arc<CallRate>,
    ) -> Self {
        let engine_state = engine.watch_state();
        let server_state = StatePublisher::new(&engine_state.borrow());
        Self {
            slot_clock: SlotClock::new(settings.slot_duration),
            metrics: Metrics::new(settings.forwarder.as_ref().map(|forwarder| forwarder.get_own_group())),
            settings,
            engine_state,
            engine,
            tokens,
            call_rate,
            history: History::default(),
            server_state,
            names: Mutex::default(),
            blocking_permits: Arc::new(Semaphore::new(MAX_BLOCKING_CALL_COUNT)),
            authority_offer_permits: Arc::new(Semaphore::new(MAX_AUTHORITY_OFFER_COUNT)),
            token_offer_permits: Arc::new(Semaphore::new(MAX_TOKEN_OFFER_COUNT)),
            metrics_texts: Default::default(),
        }
    }

    /// Admits a request by the tokens in force. It may run only after [`Self::confirm_caller`].
    pub fn authenticate(&self, headers: &HeaderMap) -> Authentication {
        // A peer's document may have the token.
        let may_be_new = !self.get_engine_state().has_checked_document && headers.contains_key(header::AUTHORIZATION);
        let caller = self
            .tokens
            .authenticate(headers)
            .map_err(|error| if may_be_new { report_unchecked_tokens() } else { error })?;
        if self.settings.forwarder.is_some() {
            caller.keep_authorization(headers);
        }
        Ok(caller)
    }

    /// Returns `caller` as the tokens in force have it. A start may have an old document, so it first waits for its peers'.
    pub async fn confirm_caller(&self, caller: &Caller, timeout: Duration) -> Authentication {
        if !self.get_engine_state().has_checked_document && !self.tokens.is_authority(caller) {
            let mut states = self.engine_state.clone();
            let check = tokio::time::timeout(timeout, states.wait_for(|state| state.has_checked_document));
            if !matches!(check.await, Ok(Ok(_))) {
                return Err(report_unchecked_tokens());
            }
        }
        self.tokens.find_caller(&caller.record.sha256)
    }

    /// Requests that wait together share one text, which is newer than each of them. They thus take one blocking permit.
    pub async fn encode_metrics(self: &Arc<Self>, is_trusted: bool) -> Result<Bytes, ApiError> {
        let (requested_at, service) = (Instant::now(), self.clone());
        let mut last_text = self.metrics_texts[usize::from(is_trusted)].clone().lock_owned().await;
        if let Some(text) = last_text.as_ref().filter(|text| text.started_at > requested_at) {
            return text.result.clone();
        }
        // The task keeps the lock if its request is cancelled.
        let task = tokio::spawn(async move {
            let (started_at, call_counts) = (Instant::now(), is_trusted.then(|| service.tokens.list_call_counts()));
            let result =
                service.get_status().await.map(|status| service.metrics.encode_text(&status, call_counts).into());
            last_text.insert(MetricsText { started_at, result }).result.clone()
        });
        task.await.map_err(|error| ErrorCode::Internal.with_message(error))?
    }

    pub async fn follow_engine_state(self: Arc<Self>) {
        tokio::join!(
            self.server_state.publish_continuously(self.engine_state.clone()),
            self.slot_clock.follow_continuously(self.engine_state.clone())
        );
    }

    /// Samples the history. Stores the names also while nobody reads outcomes, so that they outlast a revocation.
    pub async fn record_continuously(self: Arc<Self>) {
        let mut interval = tokio::time::interval(RECORD_INTERVAL);
        interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
        interval.reset();
        while self.run_blocking(|service| Ok(service.add_retired_names())).await.is_ok() {
            if let Ok(status) = self.get_status().await {
                self.history.record_sample(status);
            }
            interval.tick().await;
        }
    }

    /// Blocking. As [`Self::update_names`], with the revoked tokens and the retired fee payers, which a new disk lacks.
    fn add_retired_names(&self) -> Arc<Names> {
        let tokens = self.tokens.get_revoked_names();
        let text = read_text(&self.settings.retired_fee_payers_path).unwrap_or_default();
        let fee_payers: Vec<_> = text.lines().filter_map(|line| line.parse().ok()).collect();
        let mut names = self.names.lock();
        *names = names.add_names(&tokens, &fee_payers, self.engine.get_outcome_store());
        drop(names);
        self.update_names()
    }

    /// Blocking. Stores the names in force if any is new, and returns all.
    pub fn update_names(&self) -> Arc<Names> {
        let (validator, store, mut names) =
            (self.engine.load_validator(), self.engine.get_outcome_store(), self.names.lock());
        *names = names.add_names(&self.tokens.list_names(), validator.get_fee_payer_addresses(), store);
        names.clone()
    }

    /// The condition of `/readyz` and of the gRPC health check.
    pub fn is_ready(&self) -> bool {
        let NodeState { is_ready, has_cluster_time, .. } = self.get_engine_state();
        is_ready && has_cluster_time && self.engine.get_health().is_ready
    }

    pub fn get_engine_state(&self) -> NodeState {
        *self.engine_state.borrow()
    }

    /// Applies the present default fee payer, because a retirement removes the earlier ones from the schedule.
    pub fn differs_only_by_named_fee_payer(&self, body: &[u8], outcome: &quorate_types::Outcome) -> bool {
        self.engine.load_validator().differs_only_by_named_fee_payer(body, self.get_engine_state().pin_slot, outcome)
    }

    pub fn create_validator(&self) -> RequestValidator<'_> {
        RequestValidator {
            actions: self.engine.load_validator(),
            slot_clock: &self.slot_clock,
            store: self.engine.get_outcome_store(),
            state: self.get_engine_state(),
            is_overloaded: self.engine.is_overloaded(),
            time_ms: self.engine.get_time_ms(),
            max_time_lead_ms: self.engine.get_max_time_lead_ms(),
            max_time_lag_ms: self.engine.get_max_time_lag_ms(),
        }
    }

    pub async fn get_status(self: &Arc<Self>) -> Result<ExecutorStatus, ApiError> {
        let collect_status = |service: &Self| {
            let report_timeout = || ErrorCode::Overloaded.with_message("the executor's network thread hangs");
            let mut status = service.engine.get_status().ok_or_else(report_timeout)?;
            // A settlement or a late resend can be recorded just before its slot leaves the retention.
            let last_dropped_ms = service.engine.get_outcome_store().find_last_dropped_time_ms();
            status.retained_since_ms = status.retained_since_ms.max(last_dropped_ms.map(|time_ms| time_ms + 1));
            Ok((status, service.names.lock().clone()))
        };
        let (mut status, names) = self.run_blocking(collect_status).await?;
        status.configuration.iter_mut().for_each(|configuration| self.tokens.complete_configuration(configuration));
        let NodeState { pin_slot, is_ready, has_quorum, is_stopped, checkpoint, .. } = self.get_engine_state();
        Ok(ExecutorStatus {
            checkpoint_slot: checkpoint.slot,
            checkpoint_time_ms: checkpoint.time_ms,
            name: self.settings.get_executor_name().to_owned(),
            region: self.settings.region.clone(),
            version: env!("CARGO_PKG_VERSION").to_owned(),
            is_ready,
            is_stopped,
            has_quorum,
            quorum_size: self.settings.get_quorum_size(),
            pin_slot,
            error_counts: self.metrics.list_error_counts(),
            token_names: names.list_token_names(),
            answer_latency: self.metrics.list_latency_buckets(),
            time_ms: self.engine.get_time_ms(),
            ..status
        })
    }

    pub fn get_temporary_signer(&self, intent_id: &str) -> Result<TemporarySigner, ApiError> {
        parse_intent_id(intent_id)?;
        let address = self
            .engine
            .load_validator()
            .derive_temporary_signer(IntentKey::from_intent_id(intent_id))
            .ok_or_else(|| {
                let message =
                    "this executor has no signer_secret; an operator must run `quorate authority create-signer-secret`";
                ValidationError::new(RefusalReason::UnknownSigner, message)
            })?;
        Ok(TemporarySigner { address: address.to_string() })
    }

    pub async fn explain_intent(self: &Arc<Self>, caller: &Caller, intent_id: String) -> Result<Explanation, ApiError> {
        parse_intent_id(&intent_id)?;
        let key = IntentKey::from_intent_id(&intent_id);
        if let Some(forwarder) = &self.settings.forwarder
            && let Some(group) = forwarder.find_other_owner(key)
        {
            return forwarder.explain_intent(caller, group, intent_id).await;
        }
        check_history(&self.get_engine_state())?;
        let explain =
            move |service: &Self| Ok((service.engine.explain(key).map_err(report_disk_error)?, service.update_names()));
        let ((explanation, outcome), names) = self.run_read(caller, explain).await?;
        Ok(Explanation {
            intent_id,
            intent_key: key.to_string(),
            reason_description: outcome.as_ref().and_then(|outcome| match outcome.status {
                OutcomeStatus::Refused { reason } => Some(reason.to_description().to_owned()),
                OutcomeStatus::Submitted { .. } => None,
            }),
            executor: self.settings.get_executor_name().to_owned(),
            outcome: outcome.map(|outcome| names.describe_outcome(&outcome, &self.settings.executor_names)),
            ..explanation
        })
    }

    /// Takes no blocking permit, so that an emergency stop never waits behind readers.
    pub async fn set_stopped(&self, caller: &Caller, request: SetStoppedRequest) -> Result<StopState, ApiError> {
        let SetStoppedRequest { is_stopped, forces_recovery, is_query, .. } = request;
        let engine = self.engine.clone();
        let result =
            self.run_admin_call(caller, &caller.usage.stop_permits, move || engine.set_stopped(request)).await?;
        let state = result.map_err(|error| match error.kind() {
            std::io::ErrorKind::InvalidInput => ErrorCode::InvalidField.with_message(error),
            std::io::ErrorKind::ResourceBusy => ErrorCode::Recovering.with_message(error),
            _ => report_disk_error(error),
        })?;
        if !is_query {
            tracing::warn!(token = caller.record.name, is_stopped, forces_recovery, "set the emergency stop");
        }
        let forwarder = self.settings.forwarder.as_ref();
        Ok(StopState {
            group: forwarder.map_or(GroupId::FIRST, |forwarder| forwarder.get_own_group()).to_string(),
            group_count: forwarder.map_or(1, |forwarder| forwarder.list_groups().len() as u32),
            executor: self.settings.get_executor_name().to_owned(),
            quorum_size: self.settings.get_quorum_size(),
            ..state
        })
    }

    /// Takes no blocking permit, so that a revocation never waits behind the reads of the token that it revokes.
    pub async fn offer_document(&self, caller: &Caller, bytes: Vec<u8>) -> Result<DocumentReceipt, ApiError> {
        let engine = self.engine.clone();
        let permits =
            if self.tokens.is_authority(caller) { &self.authority_offer_permits } else { &self.token_offer_permits };
        let receipt = self.run_admin_call(caller, permits, move || engine.offer_document(bytes)).await?;
        receipt.ok_or_else(|| ErrorCode::Overloaded.with_message("the executor is still storing other documents"))
    }

    /// Runs `operation` with one of `permits`, unless `caller` loses the scope `admin` while it waits for that.
    async fn run_admin_call<T: Send + 'static>(
        &self,
        caller: &Caller,
        permits: &Arc<Semaphore>,
        operation: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, ApiError> {
        let permit = self.tokens.run_until_revocation(caller, Scope::Admin, acquire_permit(permits)).await?;
        run_with_permit(permit, operation).await
    }

    pub async fn clear_alarms(self: &Arc<Self>, caller: &Caller) -> Result<ClearedAlarms, ApiError> {
        let engine = self.engine.clone();
        let result = self.run_admin_call(caller, &self.blocking_permits, move || engine.clear_alarms()).await?;
        let alarm_count = result.map_err(report_disk_error)?;
        tracing::warn!(token = caller.record.name, alarm_count, "cleared the alarms");
        Ok(ClearedAlarms {
            executor: self.settings.get_executor_name().to_owned(),
            alarm_count,
            quorum_size: self.settings.get_quorum_size(),
        })
    }

    /// Runs a read whose cost its caller chooses, so that it waits behind the reads of the same token first.
    pub async fn run_read<T: Send + 'static>(
        self: &Arc<Self>,
        caller: &Caller,
        operation: impl FnOnce(&Self) -> Result<T, ApiError> + Send + 'static,
    ) -> Result<T, ApiError> {
        let read = async {
            let permit = acquire_permit(&caller.usage.read_permits).await;
            // A cancelled request must hold its token's permit for as long as the shared one.
            let read_with_permit = move |service: &Self| {
                let _permit = permit;
                operation(service)
            };
            self.run_blocking(read_with_permit).await
        };
        self.tokens.run_until_revocation(caller, Scope::Read, read).await?
    }

    pub async fn run_blocking<T: Send + 'static>(
        self: &Arc<Self>,
        operation: impl FnOnce(&Self) -> Result<T, ApiError> + Send + 'static,
    ) -> Result<T, ApiError> {
        let service = self.clone();
        run_with_permit(acquire_permit(&self.blocking_permits).await, move || operation(&service)).await?
    }
}

async fn acquire_permit(permits: &Arc<Semaphore>) -> OwnedSemaphorePermit {
    permits.clone().acquire_owned().await.expect("the semaphore is never closed")
}

/// Runs `operation` on a blocking thread, which holds `permit` even if the caller is cancelled.
async fn run_with_permit<T: Send + 'static>(
    permit: OwnedSemaphorePermit,
    operation: impl FnOnce() -> T + Send + 'static,
) -> Result<T, ApiError> {
    let task = tokio::task::spawn_blocking(move || {
        let _permit = permit;
        operation()
    });
    task.await.map_err(|error| ErrorCode::Internal.with_message(error))
}

fn report_unchecked_tokens() -> ApiError {
    ErrorCode::Recovering.with_message("this executor has not yet compared its tokens with its peers'")
}

pub(crate) fn report_disk_error(error: impl Into<std::io::Error>) -> ApiError {
    let error = error.into();
    tracing::error!(%error, "an API call failed on the disk");
    let code = if error.kind() == std::io::ErrorKind::InvalidData { ErrorCode::Damaged } else { ErrorCode::Internal };
    code.with_message(error)
}
