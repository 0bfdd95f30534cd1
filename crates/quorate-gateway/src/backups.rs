//! The backups of one stream. A backup stays encoded and has no call state until the engine promotes it.
//!
//! Promotion runs on the engine's thread and not in the stream's task, because HTTP/2 stops polling that task while the
//! client's connection is congested.

use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use quorate_api::{ApiError, Call, IntentHeader, Operation};
use quorate_config::TokenHash;
use quorate_types::{IntentKey, Priority};

use crate::calls::CallTable;
use crate::engine::{Backup, Preview, Reply, ReplySink, Waiter};
use crate::forwarding::ForwardingSession;
use crate::held_intents::copy_intents;
use crate::quotas::Resource;
use crate::service::Service;
use crate::tokens::Caller;
use crate::validator::convert_rejection;

pub(crate) struct BackupSession {
    service: Arc<Service>,
    token_hash: TokenHash,
    client_id: u32,
    /// The promoted backups. `None` once the stream takes no more, because it could not reply to them.
    pub calls: Mutex<Option<CallTable>>,
    /// Takes the stream's calls and backups for other groups.
    pub forwarding: Option<Arc<ForwardingSession>>,
}

impl BackupSession {
    pub fn new(service: Arc<Service>, caller: &Caller) -> Arc<Self> {
        let calls = Mutex::new(Some(CallTable::new(caller)));
        let forwarding = ForwardingSession::open(&service, caller);
        Arc::new(Self { service, token_hash: caller.record.sha256, client_id: rand::random(), calls, forwarding })
    }

    /// Stages those of `calls` that the token permits, and replies to the others.
    pub fn stage_backups(self: &Arc<Self>, mut calls: Vec<Call>) {
        if calls.is_empty() {
            return;
        }
        self.service.call_rate.record_calls(calls.len());
        let caller = match self.service.tokens.find_caller(&self.token_hash) {
            Ok(caller) => caller,
            Err(error) => return calls.iter().for_each(|call| self.report_error(call.tag, error.clone())),
        };
        if let Some(forwarding) = &self.forwarding {
            calls = forwarding.forward_foreign_calls(&self.service, &caller, calls, true);
        }
        if let Err(error) = copy_intents(&caller, Resource::BackupByte, &mut calls) {
            return calls.iter().for_each(|call| self.report_error(call.tag, error.clone()));
        }
        let (token, now) = (Some(caller.usage.token_id), Instant::now());
        let held = Arc::new(HeldBackups { session: self.clone(), calls });
        self.service.stage_backups((0..).zip(&held.calls).filter_map(|(index, call)| {
            let header = caller.authorize_backup(now).and_then(|()| decode_header(&caller, call));
            let (key, deadline_ms, priority) = header.map_err(|error| self.report_error(call.tag, error)).ok()?;
            let waiter = Waiter::new(held.clone(), index, 0);
            Some(Backup { key, token, priority, client_id: self.client_id, deadline_ms, waiter })
        }));
    }

    fn report_error(&self, tag: u64, error: ApiError) {
        if let Some(calls) = &*self.calls.lock() {
            calls.report_error(tag, error);
        }
    }

    fn promote_backup(&self, call: Call) {
        let Some(calls) = &mut *self.calls.lock() else { return };
        let (service, tag) = (&self.service, call.tag);
        service.metrics.promoted_backup_count.inc();
        let result = service
            .tokens
            .find_caller(&self.token_hash)
            .and_then(|caller| calls.start_call(service, &service.create_validator(), &caller, call, Instant::now()));
        if let Err(error) = result {
            calls.report_error(tag, error);
        }
    }

    /// Returns whether no promoted backup or forwarded call lacks its reply. If so, no backup is promoted afterwards.
    pub fn try_close(&self) -> bool {
        if self.forwarding.as_ref().is_some_and(|forwarding| !forwarding.is_empty()) {
            return false;
        }
        let mut calls = self.calls.lock();
        calls.take_if(|calls| calls.is_empty());
        calls.is_none()
    }
}

/// Returns the key, the deadline and the priority. A default trigger time would differ from that of the call.
fn decode_header(caller: &Caller, call: &Call) -> Result<(IntentKey, u64, Priority), ApiError> {
    let Some(Operation::Submit(bytes)) = &call.operation else {
        return Err(ApiError::from_field("the operation of a backup", "another", "submit"));
    };
    let header = IntentHeader::from_encoded_intent(bytes)?;
    let report_missing_time =
        || ApiError::from_field("triggered_at_ms of a backup", "none", "Unix time in milliseconds");
    let deadline_ms = header.deadline_ms.ok_or_else(report_missing_time)?;
    // Only the promotion rejects a priority, because it reads the id first.
    let priority = header.priority.unwrap_or_default().min(caller.record.max_priority);
    Ok((IntentKey::from_intent_id(header.intent_id), deadline_ms, priority))
}

/// The backups of one message or datagram. A waiter's id is an index in `calls`.
struct HeldBackups {
    session: Arc<BackupSession>,
    calls: Vec<Call>,
}

impl ReplySink for HeldBackups {
    fn push(&self, id: u64, reply: Reply) {
        let call = &self.calls[id as usize];
        match reply {
            Reply::Promoted => self.session.promote_backup(call.clone()),
            Reply::Rejected(rejection) => self.session.report_error(call.tag, convert_rejection(rejection)),
            _ => unreachable!("a backup is only promoted or rejected: reply={reply:?}"),
        }
    }

    fn push_preview(&self, _: u64, key: IntentKey, _: Preview) {
        unreachable!("a backup subscribes to no previews: key={key}");
    }
}
