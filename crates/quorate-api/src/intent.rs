//! A trigger.

use quorate_types::{Action, Priority, Slot, TransactionOptions};

use crate::error::{ApiError, ErrorCode};
use crate::limits::DEFAULT_WINDOW_MS;

/// One trigger, as a bot describes it.
#[derive(Clone, Debug, PartialEq)]
pub struct Intent {
    /// 1 to 128 bytes. The form `@SLOT:KEY` is a slot-bound id.
    pub intent_id: String,
    pub action: Action,
    pub options: TransactionOptions,
    /// Unix time. `None` is the present.
    pub triggered_at_ms: Option<u64>,
    /// Nothing is sent to the ledger after `triggered_at_ms + window_ms`.
    pub window_ms: u32,
    /// `None` is the slot of a slot-bound id, or else the newest slot that the fastest quorum holds.
    pub pinned_slot: Option<Slot>,
    /// Executors vote and never send. A dry run does not consume `intent_id`.
    pub is_dry_run: bool,
    /// Up to 64 bytes of text that the outcome keeps. An empty label is none.
    pub label: Option<String>,
    /// The pin is a block at or after this Solana slot. It excludes a named pin.
    pub min_solana_slot: Option<Slot>,
    /// At most the token's `max_priority`. `None` is [`Priority::Normal`], or a lower `max_priority`.
    pub priority: Option<Priority>,
}

impl Intent {
    pub fn new(intent_id: impl Into<String>, action: Action) -> Self {
        Self {
            intent_id: intent_id.into(),
            action,
            options: TransactionOptions::default(),
            triggered_at_ms: None,
            window_ms: DEFAULT_WINDOW_MS,
            pinned_slot: None,
            is_dry_run: false,
            label: None,
            min_solana_slot: None,
            priority: None,
        }
    }
}

pub(crate) fn parse_priority(name: &str) -> Result<Priority, ApiError> {
    name.parse().map_err(|message| ErrorCode::InvalidField.with_message(format_args!("priority: {message}")))
}
