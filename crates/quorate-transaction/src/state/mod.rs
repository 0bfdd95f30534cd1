//! Ledger state per slot, as this executor's own feed reports it.

mod account_map;
mod feed;
mod lookup_table;
mod rent;
mod slot_state;
mod slot_window;
mod streamed_accounts;
mod watch_rule;

pub use feed::{Account, SlotUpdate, Snapshot};
pub use lookup_table::{LookupTable, TableSource, encode_lookup_table, parse_lookup_table, parse_stored_table};
pub use quorate_types::MAX_PIN_AGE_SLOTS;
pub use rent::{RENT_SYSVAR, Rent};
pub use slot_state::{BLOCKHASH_HISTORY_SLOTS, SlotGapError, SlotState, WatchedState};
pub use slot_window::SlotWindow;
pub use streamed_accounts::{StreamedAccounts, StreamedState};
pub use watch_rule::{AccountFilter, WatchRule};
