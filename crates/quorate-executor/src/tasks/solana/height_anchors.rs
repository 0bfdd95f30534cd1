//! Tells the heights of the chain to a peer of release 0.5.0, which asks for them when it starts without an own node.

use std::io;

use futures::executor::block_on;
use quorate_recovery::CatchUpStream;
use quorate_wire::CatchUpFrame;

use crate::tasks::Tasks;

impl Tasks {
    pub(in crate::tasks) fn serve_height_anchor(&self, stream: &mut impl CatchUpStream) -> io::Result<()> {
        let anchor = self.find_solana()?.get_height_anchor();
        let anchor = anchor.map(|anchor| (anchor.height, anchor.blockhash.to_bytes()));
        block_on(stream.send_frame(CatchUpFrame::HeightAnchor(anchor)))
    }
}
