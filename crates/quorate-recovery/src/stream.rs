//! The connection that carries a state transfer.

use std::io;

use quorate_wire::CatchUpFrame;

/// A reliable, ordered connection to one peer. Both methods fail after a timeout.
pub trait CatchUpStream {
    fn send_frame(&mut self, frame: CatchUpFrame) -> impl Future<Output = io::Result<()>>;

    fn receive_frame(&mut self) -> impl Future<Output = io::Result<CatchUpFrame>>;
}
