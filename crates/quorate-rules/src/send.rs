//! The two gates in front of the ledger: the certificate and the deadline.

use bytes::Bytes;
use quorate_types::{BuiltTransaction, IntentKey, Priority, Request, RequestHash};

use crate::{Certificate, Version};

/// The times that decide whether a copy may leave, on the cluster's clock.
#[derive(Clone, Copy, Debug)]
pub struct SendWindow {
    /// `None` while the clocks of a quorum do not bound it.
    pub time_us: Option<u64>,
    pub deadline_ms: u64,
    /// The predicted time from the send to the arrival, with a margin.
    pub transit_us: u64,
}

/// Bytes that this executor built and that have a certificate. Nothing else can be submitted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CertifiedTransaction {
    key: IntentKey,
    bytes: Bytes,
    last_send_us: u64,
    priority: Priority,
}

impl CertifiedTransaction {
    /// Returns `None` unless `certificate` is for the bytes `built`, `request` is no dry run, and a copy that leaves
    /// now arrives before the deadline.
    pub fn new(
        certificate: &Certificate,
        (request, request_hash): (&Request, RequestHash),
        built: &BuiltTransaction,
        window: SendWindow,
    ) -> Option<Self> {
        let version = Version::from_build(request_hash, built);
        let is_certified = version.has_same_bytes(&certificate.version)
            && (certificate.is_for_bytes_only && built.charge.is_empty()
                || request_hash == certificate.version.request_hash);
        let deadline_us = window.deadline_ms.min(request.deadline_ms).saturating_mul(1000);
        let last_send_us = deadline_us.saturating_sub(window.transit_us);
        (is_certified && !request.flags.is_dry_run && window.time_us? <= last_send_us).then(|| Self {
            key: request.key,
            bytes: built.bytes.clone(),
            last_send_us,
            priority: request.flags.priority,
        })
    }

    /// Returns the bytes of another member of the batch whose representative's bytes these are. The member has the same
    /// votes for its own version, and no earlier deadline.
    pub fn repeat_for_member(&self, request: &Request, built: &BuiltTransaction) -> Self {
        assert!(self.last_send_us <= request.deadline_ms.saturating_mul(1000), "a batch outlasts key={}", request.key);
        Self { key: request.key, bytes: built.bytes.clone(), ..*self }
    }

    pub fn get_key(&self) -> IntentKey {
        self.key
    }

    pub fn get_priority(&self) -> Priority {
        self.priority
    }

    pub fn get_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Returns the last cluster time for the send. The driver checks it again directly before the system call.
    pub fn get_last_send_us(&self) -> u64 {
        self.last_send_us
    }
}
