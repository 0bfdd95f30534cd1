//! How an executor regains its state: from its own log, and from its peers.

mod disk_damage;
mod replay;
mod stream;

pub use disk_damage::{DiskDamage, assess_disk_damage};
pub use replay::{Replay, replay_log};
pub use stream::CatchUpStream;
