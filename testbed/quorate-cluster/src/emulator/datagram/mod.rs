//! UDP links.

mod queue;
mod relay;
mod route;
mod sender;

pub use queue::DatagramQueue;
pub use relay::DatagramRelay;
pub use route::Route;
