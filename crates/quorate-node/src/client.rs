//! The calls of clients, and what they get back.

use quorate_rules::RefusedRequest;
use quorate_types::{IntentKey, Request, RequestMetadata, Slot, TokenId};
use quorate_wire::{Backup, Rejection, Reply};

use crate::{Applicant, Driver, Node, ShardInput};

/// A pin from this long before the deadline lasts until then, so a later one would be of no use.
pub(super) const LAST_PIN_LEAD_MS: u64 = 1_500;

/// A request of a client.
pub struct ClientCall<W> {
    pub request: Request,
    pub waiter: W,
    /// `waiter` gets `pending` after this long, or once the intent is in a synced log if that is later.
    pub timeout_us: u64,
    /// The client has named no slot, so a retry can have a newer pin.
    pub has_default_pin: bool,
}

impl<D: Driver> Node<D> {
    /// Starts or joins the intent of each request.
    pub fn submit(&self, calls: impl Iterator<Item = ClientCall<D::Waiter>>) {
        let mut batches = self.create_shard_batches();
        let limits = self.pin_gate.get_limits(self.driver.get_monotonic_us());
        let is_overloaded = self.is_overloaded();
        for ClientCall { request, waiter, timeout_us, has_default_pin } in calls {
            let has_old_pin =
                request.pinned_slot < limits.min_slot && request.deadline_ms >= self.get_cluster_time_us() / 1000;
            let may_start = !has_default_pin
                || request.pinned_slot >= limits.min_default_slot
                || request.deadline_ms <= self.get_cluster_time_us() / 1000 + LAST_PIN_LEAD_MS;
            let result = self.check_serving(&request, limits.is_default_stale || has_old_pin);
            let is_rejected = || is_overloaded && self.rejects_early((&request).into());
            match result.and_then(|()| if is_rejected() { Err(Rejection::Overloaded) } else { Ok(()) }) {
                Ok(()) => batches.push(
                    request.key.to_prefix(),
                    ShardInput::ClientRequest { request, waiter, timeout_us, may_start },
                ),
                Err(rejection) => self.driver.send_reply(waiter, Reply::Rejected(rejection)),
            }
        }
        self.send_to_shards(&mut batches);
    }

    /// Passes each backup to its shard, where it waits for a peer's forward.
    pub fn hold_backups(&self, backups: impl IntoIterator<Item = Backup<D::Waiter>>) {
        let mut batches = self.create_shard_batches();
        // Only a promotion validates the request, and the admission computes with its deadline before that.
        let max_deadline_ms = self.get_cluster_time_us() / 1000 + u64::from(u32::MAX);
        let is_overloaded = self.is_overloaded();
        for mut backup in backups {
            backup.deadline_ms = backup.deadline_ms.min(max_deadline_ms);
            if !self.cluster.ownership.owns_key(backup.key) {
                self.driver.send_reply(backup.waiter, Reply::Rejected(Rejection::OtherGroup));
            } else if is_overloaded && self.rejects_early((&backup).into()) {
                self.driver.send_reply(backup.waiter, Reply::Rejected(Rejection::Overloaded));
            } else if self.is_ready() {
                batches.push(backup.key.to_prefix(), ShardInput::Backup(backup));
            } else {
                self.driver.send_reply(backup.waiter, Reply::Rejected(Rejection::Recovering));
            }
        }
        self.send_to_shards(&mut batches);
    }

    /// Returns whether [`Self::rejects_early`] can hold.
    pub fn is_overloaded(&self) -> bool {
        let now_us = self.driver.get_monotonic_us();
        self.shard_loads.iter().any(|load| load.precedents.is_valid(now_us))
    }

    /// Returns whether a recent rejection implies that of `applicant`, whose id has no outcome here.
    pub fn rejects_early(&self, applicant: Applicant) -> bool {
        let load = &self.shard_loads[applicant.key.to_prefix().to_shard_index(self.settings.shard_count)];
        let now_us = self.driver.get_monotonic_us();
        let remaining_us =
            applicant.compute_remaining_us(now_us.saturating_add_signed(self.view.load().clock_offset_us));
        load.precedents.rejects_request(now_us, applicant, remaining_us) && !self.driver.may_have_outcome(applicant.key)
    }

    /// Reads an intent. `bound_slot` is the slot of a slot-bound id.
    pub fn query(&self, key: IntentKey, bound_slot: Option<Slot>, waiter: D::Waiter, timeout_us: u64) {
        self.start_query(key, waiter, |waiter| ShardInput::ClientQuery {
            key,
            bound_slot,
            settlement: None,
            waiter,
            timeout_us,
        });
    }

    /// Waits for the outcome of a known intent, and refuses an unknown one without starting it, in the name of `token`.
    /// `metadata` has the id.
    pub fn settle(
        &self,
        key: IntentKey,
        bound_slot: Option<Slot>,
        token: Option<TokenId>,
        metadata: RequestMetadata,
        waiter: D::Waiter,
        timeout_us: u64,
    ) {
        self.start_query(key, waiter, |waiter| ShardInput::ClientQuery {
            key,
            bound_slot,
            settlement: Some(RefusedRequest { pinned_slot: None, token, metadata }),
            waiter,
            timeout_us,
        });
    }

    fn start_query(
        &self,
        key: IntentKey,
        waiter: D::Waiter,
        create_input: impl FnOnce(D::Waiter) -> ShardInput<D::Waiter>,
    ) {
        if let Err(rejection) = self.check_ready(key) {
            return self.driver.send_reply(waiter, Reply::Rejected(rejection));
        }
        let mut batches = self.create_shard_batches();
        batches.push(key.to_prefix(), create_input(waiter));
        self.send_to_shards(&mut batches);
    }

    /// Drops input for which there is no room. A client is told so; a peer repeats its message.
    pub(super) fn reject_input(&self, input: ShardInput<D::Waiter>) {
        if let Some(waiter) = input.into_waiter() {
            self.driver.send_reply(waiter, Reply::Rejected(Rejection::Overloaded));
        }
    }

    pub(super) fn get_max_live_count_per_shard(&self) -> u64 {
        self.settings.max_live_count / self.settings.shard_count as u64
    }

    fn check_ready(&self, key: IntentKey) -> Result<(), Rejection> {
        let load = &self.shard_loads[key.to_prefix().to_shard_index(self.settings.shard_count)];
        if !self.cluster.ownership.owns_key(key) {
            Err(Rejection::OtherGroup)
        } else if !self.is_ready() {
            Err(Rejection::Recovering)
        } else if self.driver.is_quarantined(key) && !self.recovery.has_intact_record(key) {
            self.recovery.request_repair(key);
            Err(Rejection::Damaged)
        } else if load.get_live_count() > self.get_max_live_count_per_shard() {
            Err(Rejection::Overloaded)
        } else {
            Ok(())
        }
    }

    fn check_serving(&self, request: &Request, is_pin_stale: bool) -> Result<(), Rejection> {
        self.check_ready(request.key)?;
        if self.driver.is_stopped() {
            // A client in doubt resends its request until it has the outcome, and an expired one can get nothing else.
            let is_expired = request.deadline_ms < self.get_cluster_time_us() / 1000;
            if is_expired { Ok(()) } else { Err(Rejection::Stopped) }
        } else if is_pin_stale {
            Err(Rejection::StaleFeed)
        } else if self.spending.lacks_checked_quorum(request.token)
            && request.deadline_ms >= self.get_cluster_time_us() / 1000
        {
            Err(Rejection::CapUnchecked)
        } else {
            Ok(())
        }
    }
}
