//! The connections that no token's quota covers yet.
//!
//! When there are too many, the oldest is closed and not the newest. A new connection thus always has time to send an
//! emergency stop, however many others are open.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::oneshot;

pub(crate) struct UnadmittedConnections {
    max_count: usize,
    evictions: Mutex<BTreeMap<u64, oneshot::Sender<()>>>,
}

/// Dropping it exempts its connection from eviction.
pub(crate) struct UnadmittedEntry(Arc<UnadmittedConnections>, u64);

impl UnadmittedConnections {
    pub fn new(max_count: usize) -> Arc<Self> {
        Arc::new(Self { max_count, evictions: Mutex::default() })
    }

    /// The receiver gets a value if the connection must close. `connection_number` ascends.
    pub fn insert(self: &Arc<Self>, connection_number: u64) -> (UnadmittedEntry, oneshot::Receiver<()>) {
        let ((sender, receiver), mut evictions) = (oneshot::channel(), self.evictions.lock());
        evictions.insert(connection_number, sender);
        if evictions.len() > self.max_count
            && let Some((_, oldest)) = evictions.pop_first()
        {
            _ = oldest.send(());
        }
        (UnadmittedEntry(self.clone(), connection_number), receiver)
    }
}

impl Drop for UnadmittedEntry {
    fn drop(&mut self) {
        self.0.evictions.lock().remove(&self.1);
    }
}
