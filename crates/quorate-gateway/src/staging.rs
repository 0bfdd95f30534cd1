//! Collects the intents and the backups of all connections that a gateway thread serves in one pass, so that each
//! shard's queue is locked and woken once for them.

use std::cell::RefCell;
use std::sync::Arc;
use std::task::{Poll, Waker};

use quorate_types::Request;

use crate::engine::{Backup, Waiter};
use crate::service::Service;

/// The first intents of a long pass do not wait for its end.
const MAX_STAGED_COUNT: usize = 256;

#[derive(Default)]
struct StagedCalls {
    intents: Vec<(Request, Waiter)>,
    backups: Vec<Backup<Waiter>>,
    /// Wakes [`Service::flush_continuously`], which then runs after the tasks that are ready. Only a gateway thread has one.
    flush_waker: Option<Waker>,
}

thread_local! {
    static STAGED_CALLS: RefCell<StagedCalls> = RefCell::default();
}

impl Service {
    /// Runs on each gateway thread.
    pub async fn flush_continuously(self: Arc<Self>) {
        std::future::poll_fn(|context| {
            self.flush_staged_calls();
            STAGED_CALLS.with_borrow_mut(|staged| staged.flush_waker = Some(context.waker().clone()));
            Poll::Pending
        })
        .await
    }

    pub fn stage_intent(&self, request: Request, waiter: Waiter) {
        self.stage_calls(|staged| staged.intents.push((request, waiter)));
    }

    pub fn stage_backups(&self, backups: impl Iterator<Item = Backup<Waiter>>) {
        self.stage_calls(|staged| staged.backups.extend(backups));
    }

    /// On a thread that is not the gateway's, the calls go to the engine at once.
    fn stage_calls(&self, add_calls: impl FnOnce(&mut StagedCalls)) {
        let needs_flush = STAGED_CALLS.with_borrow_mut(|staged| {
            let was_empty = staged.intents.is_empty() && staged.backups.is_empty();
            add_calls(staged);
            let Some(waker) = &staged.flush_waker else { return true };
            if was_empty {
                waker.wake_by_ref();
            }
            staged.intents.len() + staged.backups.len() >= MAX_STAGED_COUNT
        });
        if needs_flush {
            self.flush_staged_calls();
        }
    }

    /// Passes this thread's staged calls to the engine, whose replies may stage further ones.
    pub fn flush_staged_calls(&self) {
        let (mut intents, backups) = STAGED_CALLS.with_borrow_mut(|staged| {
            let backup_capacity = staged.backups.len();
            (
                std::mem::take(&mut staged.intents),
                std::mem::replace(&mut staged.backups, Vec::with_capacity(backup_capacity)),
            )
        });
        if !intents.is_empty() {
            self.engine.submit(&mut intents);
        }
        if !backups.is_empty() {
            self.metrics.backup_count.inc_by(backups.len() as u64);
            self.engine.hold_backups(backups);
        }
        STAGED_CALLS.with_borrow_mut(|staged| {
            if staged.intents.is_empty() {
                staged.intents = intents;
            }
        });
    }
}
