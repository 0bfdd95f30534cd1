//! The I/O that the process or the simulator supplies. An implementation decides nothing.
//!
//! A method that returns a future may wait, and only tasks call those. No other method blocks, except
//! [`StopFlag::store_stop`]. The other methods of the disk return no error but [`Damaged`], because a driver ends the
//! process when a write or a sync fails.

mod clock;
mod ledger;
mod log;
mod stop_flag;
mod store;

pub use clock::Clock;
pub use ledger::{Landing, Ledger, LedgerDelay, LedgerStatus};
pub use log::{Log, Ticket};
pub use stop_flag::StopFlag;
pub use store::{Damaged, Lookup, Store, StoreRepair, StoreStatus};
