//! A simulated market whose state is a pure function of a seed and a slot.
//!
//! The ledger publishes it, the load generator derives actions from it, and the history checker recomputes it to
//! rebuild the bytes that executors should have signed.

mod actions;
mod addresses;
mod assets;
mod random;
mod state;
mod traders;

pub use actions::{ActionKind, TIP_LAMPORTS};
pub use addresses::{AccountClass, SAMPLE_POSITION_COUNT, get_lookup_table_address};
pub use assets::{ASSET_COUNT, corrupt_prices};
pub use state::Market;

use quorate_transaction::Limits;

/// Returns limits that allow every generated action, and System Program transfers of up to 1,000 SOL.
pub fn get_testbed_limits() -> Limits {
    Limits { max_transfer_lamports: 1_000_000_000_000, ..Limits::default() }
}
