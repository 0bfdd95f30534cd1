//! Authentication, scopes and the limits of each token.

use std::collections::{BTreeMap, HashMap};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use arc_swap::ArcSwap;
use axum::http::{HeaderMap, header};
use parking_lot::Mutex;
use quorate_api::limits::MAX_WAITING_CALL_COUNT;
use quorate_api::proto::Configuration;
use quorate_api::{ApiError, ErrorCode};
use quorate_config::{Scope, TokenHash, TokenRecord, TokenSet, compute_tokens_hash};
use quorate_types::{MAX_EXECUTOR_COUNT, Priority, TokenId};
use tokio::sync::{Semaphore, watch};
use tonic::metadata::AsciiMetadataValue;

use crate::quotas::{Permit, Quota, Resource, ResourcePool};

/// The extension that every request gets before it is routed.
pub(crate) type Authentication = Result<Arc<Caller>, ApiError>;

/// No other token can have this name.
const AUTHORITY_NAME: &str = "(authority)";
const MAX_CONCURRENT_READ_COUNT: usize = 2;
/// Far fewer than the blocking threads of a gateway thread, which the offer of a revocation needs too.
const MAX_CONCURRENT_STOP_COUNT: usize = 64;
const NANOSECONDS_PER_SECOND: u64 = 1_000_000_000;

/// The generic cell rate algorithm. A burst may spend one second's calls at once.
struct RateLimiter {
    epoch: Instant,
    /// The theoretical arrival time, in nanoseconds after `epoch`.
    arrival_time_ns: AtomicU64,
}

impl RateLimiter {
    fn new() -> Self {
        Self { epoch: Instant::now(), arrival_time_ns: AtomicU64::new(0) }
    }

    fn try_count_call(&self, max_calls_per_s: u64, now: Instant) -> bool {
        let now_ns = now.duration_since(self.epoch).as_nanos() as u64;
        let interval_ns = NANOSECONDS_PER_SECOND / max_calls_per_s;
        let advance = |time_ns: u64| {
            Some(time_ns.max(now_ns) + interval_ns).filter(|&next_ns| next_ns <= now_ns + NANOSECONDS_PER_SECOND)
        };
        self.arrival_time_ns.fetch_update(Relaxed, Relaxed, advance).is_ok()
    }
}

/// What a token has consumed. It survives a reload.
pub(crate) struct Usage {
    pub token_id: TokenId,
    call_rate: RateLimiter,
    backup_rate: RateLimiter,
    call_count: AtomicU64,
    quota: Arc<Quota>,
    /// Keeps the token's reads from occupying every blocking thread.
    pub read_permits: Arc<Semaphore>,
    pub stop_permits: Arc<Semaphore>,
}

impl Usage {
    fn new(token_name: &str, pool: &Arc<ResourcePool>) -> Arc<Self> {
        Arc::new(Self {
            token_id: TokenId::from_name(token_name),
            call_rate: RateLimiter::new(),
            backup_rate: RateLimiter::new(),
            call_count: AtomicU64::new(0),
            quota: Quota::new(pool.clone()),
            read_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_READ_COUNT)),
            stop_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_STOP_COUNT)),
        })
    }
}

/// What belongs to one secret of a token. It survives a reload.
#[derive(Default)]
pub(crate) struct SecretState {
    /// The engine holds a revoked secret's waiters until they end, and they must not count against its successor.
    pub waiting_call_count: AtomicUsize,
    /// The header with the secret, which only an executor that forwards keeps.
    authorization: OnceLock<AsciiMetadataValue>,
}

/// The holder of a valid token.
pub(crate) struct Caller {
    pub record: TokenRecord,
    pub usage: Arc<Usage>,
    pub secret: Arc<SecretState>,
    /// The token's other secrets in force, during a rotation.
    other_secrets: Vec<Arc<SecretState>>,
}

impl Caller {
    /// `headers` have authenticated this caller.
    pub fn keep_authorization(&self, headers: &HeaderMap) {
        self.secret.authorization.get_or_init(|| {
            let mut value =
                AsciiMetadataValue::try_from(headers[header::AUTHORIZATION].as_bytes()).expect("it is a header");
            value.set_sensitive(true);
            value
        });
    }

    pub fn get_authorization(&self) -> &AsciiMetadataValue {
        self.secret.authorization.get().expect("an executor that forwards keeps the header of each request")
    }

    pub fn acquire_permit(&self, resource: Resource) -> Result<Permit, ApiError> {
        self.acquire_count(resource, 1)
    }

    pub fn acquire_count(&self, resource: Resource, count: usize) -> Result<Permit, ApiError> {
        self.usage.quota.acquire_permit(resource, count, &self.record.name)
    }

    pub fn check_scope(&self, scope: Scope) -> Result<(), ApiError> {
        if !self.record.scopes.contains(&scope) {
            let message = format_args!("token {:?} lacks the scope {:?}", self.record.name, scope.to_name());
            return Err(ErrorCode::MissingScope.with_message(message));
        }
        Ok(())
    }

    /// Returns the priority of an intent that has asked for `requested`.
    pub fn resolve_priority(&self, requested: Option<Priority>) -> Result<Priority, ApiError> {
        let TokenRecord { name, max_priority, .. } = &self.record;
        match requested {
            None => Ok(Priority::default().min(*max_priority)),
            Some(priority) if priority <= *max_priority => Ok(priority),
            Some(priority) => Err(ErrorCode::MissingScope.with_message(format_args!(
                "priority: expected at most {:?}, the max_priority of token {name:?}, got {:?}",
                max_priority.to_name(),
                priority.to_name()
            ))),
        }
    }

    /// Checks `scope`, and counts one call against the rate.
    /// The emergency stop is exempt, because a runaway bot may share the operator's token.
    pub fn authorize(&self, scope: Scope, now: Instant) -> Result<(), ApiError> {
        let TokenRecord { name, max_requests_per_s, .. } = &self.record;
        self.usage.call_count.fetch_add(1, Relaxed);
        self.check_scope(scope)?;
        if scope == Scope::Admin {
            return Ok(());
        }
        if !self.usage.call_rate.try_count_call(u64::from(*max_requests_per_s), now) {
            let message = format_args!("token {name:?} exceeds max_requests_per_s={max_requests_per_s}");
            return Err(ErrorCode::RateLimited.with_message(message));
        }
        let secrets = self.other_secrets.iter().chain([&self.secret]);
        if secrets.map(|secret| secret.waiting_call_count.load(Relaxed)).sum::<usize>() >= MAX_WAITING_CALL_COUNT {
            let message = format_args!("token {name:?} has {MAX_WAITING_CALL_COUNT} calls that wait for an answer");
            return Err(ErrorCode::RateLimited.with_message(message));
        }
        Ok(())
    }

    /// A backup counts as a call only once it is promoted. Until then it stands for a call at any executor.
    pub fn authorize_backup(&self, now: Instant) -> Result<(), ApiError> {
        self.check_scope(Scope::Submit)?;
        let TokenRecord { name, max_requests_per_s, .. } = &self.record;
        let max_backups_per_s = u64::from(*max_requests_per_s) * MAX_EXECUTOR_COUNT as u64;
        if !self.usage.backup_rate.try_count_call(max_backups_per_s, now) {
            let message = format_args!("token {name:?} exceeds {max_backups_per_s} backups per second");
            return Err(ErrorCode::RateLimited.with_message(message));
        }
        Ok(())
    }
}

/// The tokens in force.
pub struct TokenTable {
    pool: Arc<ResourcePool>,
    callers: ArcSwap<HashMap<TokenHash, Arc<Caller>>>,
    revoked_names: ArcSwap<Vec<String>>,
    /// Those of revoked tokens stay, because a later document can restore a token before its streams have ended.
    secrets: Mutex<HashMap<TokenHash, Arc<SecretState>>>,
    changes: watch::Sender<()>,
    /// Shared by the connections that no token's quota covers.
    pub(crate) anonymous_quota: Arc<Quota>,
    /// `quorate apply`, which must work whatever tokens the cluster has.
    authority: Arc<Caller>,
}

impl TokenTable {
    pub(crate) fn new(tokens: &TokenSet, apply_token_sha256: TokenHash, connection_capacity: usize) -> Self {
        let pool = ResourcePool::new(connection_capacity);
        let record = TokenRecord {
            name: AUTHORITY_NAME.to_owned(),
            sha256: apply_token_sha256,
            scopes: vec![Scope::Admin],
            max_requests_per_s: 1,
            max_priority: Priority::Low,
            is_previous: false,
        };
        let usage = Usage::new(AUTHORITY_NAME, &pool);
        let authority = Arc::new(Caller { record, usage, secret: Arc::default(), other_secrets: Vec::new() });
        let table = Self {
            anonymous_quota: Quota::new(pool.clone()),
            pool,
            callers: ArcSwap::default(),
            revoked_names: ArcSwap::default(),
            secrets: Mutex::default(),
            changes: watch::Sender::new(()),
            authority,
        };
        table.set_tokens(tokens);
        table
    }

    /// They apply to every later call, and end the calls, streams and connections of a revoked secret. Only one thread may call this.
    pub fn set_tokens(&self, tokens: &TokenSet) {
        // Both secrets of a rotation share the limits of their name.
        let mut usages: HashMap<_, _> =
            self.callers.load().values().map(|caller| (caller.record.name.clone(), caller.usage.clone())).collect();
        let get_secret = |record: &TokenRecord| self.secrets.lock().entry(record.sha256).or_default().clone();
        let callers = tokens.records.iter().cloned().map(|record| {
            let usage = usages.entry(record.name.clone()).or_insert_with(|| Usage::new(&record.name, &self.pool));
            let others =
                tokens.records.iter().filter(|other| other.name == record.name && other.sha256 != record.sha256);
            let (secret, other_secrets) = (get_secret(&record), others.map(get_secret).collect());
            (record.sha256, Arc::new(Caller { record, usage: usage.clone(), secret, other_secrets }))
        });
        self.callers.store(Arc::new(callers.collect()));
        self.revoked_names.store(Arc::new(tokens.revoked_names.iter().cloned().collect()));
        self.changes.send_replace(());
    }

    /// The receiver changes after each [`Self::set_tokens`].
    pub(crate) fn watch_changes(&self) -> watch::Receiver<()> {
        self.changes.subscribe()
    }

    pub(crate) fn is_authority(&self, caller: &Caller) -> bool {
        caller.record.sha256 == self.authority.record.sha256
    }

    /// Fails if the tokens in force no longer give `scope` to the secret of `caller`.
    pub(crate) fn check_access(&self, caller: &Caller, scope: Scope) -> Result<(), ApiError> {
        self.find_caller(&caller.record.sha256)?.check_scope(scope)
    }

    /// Returns the error of [`Self::check_access`] once there is one.
    pub(crate) async fn wait_for_revocation(&self, caller: &Caller, scope: Scope) -> ApiError {
        let mut changes = self.watch_changes();
        loop {
            if let Err(error) = self.check_access(caller, scope) {
                return error;
            }
            changes.changed().await.expect("the table has the sender");
        }
    }

    /// Cancels `call` if `caller` loses `scope` first.
    pub(crate) async fn run_until_revocation<T>(
        &self,
        caller: &Caller,
        scope: Scope,
        call: impl Future<Output = T>,
    ) -> Result<T, ApiError> {
        tokio::select! {
            biased;
            error = self.wait_for_revocation(caller, scope) => Err(error),
            result = call => Ok(result),
        }
    }

    pub(crate) fn get_revoked_names(&self) -> Arc<Vec<String>> {
        self.revoked_names.load_full()
    }

    /// Adds the tokens in force to the engine's `configuration`.
    pub(crate) fn complete_configuration(&self, configuration: &mut Configuration) {
        let hash = compute_tokens_hash(self.callers.load().values().map(|caller| &caller.record));
        configuration.tokens_hash = format!("{hash:08x}");
    }

    pub(crate) fn authenticate(&self, headers: &HeaderMap) -> Result<Arc<Caller>, ApiError> {
        let value = headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
        match value.and_then(|value| value.split_once(' ')) {
            Some((scheme, token)) if scheme.eq_ignore_ascii_case("bearer") => {
                self.find_caller(&TokenHash::from_token(token.trim()))
            }
            _ => Err(ErrorCode::Unauthenticated.with_message("expected the header \"Authorization: Bearer TOKEN\"")),
        }
    }

    /// Streams call this for every message, so that a revocation or a change of scopes reaches them.
    pub(crate) fn find_caller(&self, hash: &TokenHash) -> Result<Arc<Caller>, ApiError> {
        let caller = self.callers.load().get(hash).cloned();
        let caller = caller.or_else(|| (self.authority.record.sha256 == *hash).then(|| self.authority.clone()));
        caller.ok_or_else(|| ErrorCode::Unauthenticated.with_message("the bearer token is unknown or revoked"))
    }

    pub(crate) fn list_names(&self) -> Vec<String> {
        self.callers.load().values().map(|caller| caller.record.name.clone()).collect()
    }

    /// Returns each token's name and number of calls. During a rotation a name has two secrets.
    pub(crate) fn list_call_counts(&self) -> Vec<(String, u64)> {
        let get_count = |caller: &Arc<Caller>| (caller.record.name.clone(), caller.usage.call_count.load(Relaxed));
        let counts: BTreeMap<_, _> = self.callers.load().values().map(get_count).collect();
        counts.into_iter().collect()
    }
}
