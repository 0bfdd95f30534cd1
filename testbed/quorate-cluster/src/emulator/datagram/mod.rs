//! UDP links.

mod queue;
mod relay;

pub use queue::Route;
pub use relay::DatagramRelay;
