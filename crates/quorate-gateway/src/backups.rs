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
use crate::service::Service;
use crate::tokens::Caller;
use crate::validator::convert_rejection;

pub(crate) struct BackupSession {
    service: Arc<Service>,
    token_hash: TokenHash,
    client_id: u32,
    /// The promoted backups. `None` once the stream takes no more, because it could not reply to them.
    pub calls: Mutex<Option<CallTable>>,
}

impl BackupSession {
    pub fn new(service: Arc<Service>, caller: &Caller) -> Arc<Self> {
        let calls = Mutex::new(Some(CallTable::new(caller.usage.clone())));
        Arc::new(Self { service, token_hash: caller.record.sha256, client_id: rand::random(), calls })
    }

    /// Appends those of `calls` that the token permits to `backups`, and replies to the others.
    pub fn stage_backups(self: &Arc<Self>, calls: Vec<Call>, backups: &mut Vec<Backup<Waiter>>) {
        if calls.is_empty() {
            return;
        }
        let caller = match self.service.tokens.find_caller(&self.token_hash) {
            Ok(caller) => caller,
            Err(error) => return calls.iter().for_each(|call| self.report_error(call.tag, error.clone())),
        };
        let (token, now) = (Some(caller.usage.token_id), Instant::now());
        for call in calls {
            match caller.authorize_backup(now).and_then(|()| decode_header(&caller, &call)) {
                Ok((key, deadline_ms, priority)) => {
                    let sink = Arc::new(HeldBackup { session: self.clone(), call });
                    let waiter = Waiter {
                        sink,
                        id: 0,
                        timeout_ms: 0,
                        named_key: None,
                        has_default_pin: false,
                        min_solana_slot: None,
                    };
                    backups.push(Backup { key, token, priority, client_id: self.client_id, deadline_ms, waiter });
                }
                Err(error) => self.report_error(call.tag, error),
            }
        }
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
        match result {
            Ok(()) => calls.flush_intents(service),
            Err(error) => calls.report_error(tag, error),
        }
    }

    /// Returns whether no promoted backup lacks its reply. If so, none is promoted afterwards.
    pub fn try_close(&self) -> bool {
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
    let deadline_ms = header.find_deadline_ms();
    let report_missing_time =
        || ApiError::from_field("triggered_at_ms of a backup", "none", "Unix time in milliseconds");
    let priority = caller.resolve_priority(header.parse_priority()?)?;
    Ok((IntentKey::from_intent_id(&header.intent_id), deadline_ms.ok_or_else(report_missing_time)?, priority))
}

struct HeldBackup {
    session: Arc<BackupSession>,
    call: Call,
}

impl ReplySink for HeldBackup {
    fn push(&self, _: u64, reply: Reply) {
        match reply {
            Reply::Promoted => self.session.promote_backup(self.call.clone()),
            Reply::Rejected(rejection) => self.session.report_error(self.call.tag, convert_rejection(rejection)),
            _ => unreachable!("a backup is only promoted or rejected: reply={reply:?}"),
        }
    }

    fn push_preview(&self, _: u64, key: IntentKey, _: Preview) {
        unreachable!("a backup subscribes to no previews: key={key}");
    }
}
