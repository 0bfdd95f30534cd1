//! Asks the peers for the heights of the chain while this executor can read it only through a shared fallback.

use std::io;
use std::time::Duration;

use futures::executor::block_on;
use quorate_ledger::{HeightAnchor, PeerAnchor};
use quorate_recovery::CatchUpStream;
use quorate_types::ExecutorIndex;
use quorate_wire::CatchUpFrame;

use crate::tasks::Tasks;

const ROUND_INTERVAL: Duration = Duration::from_millis(250);

impl Tasks {
    pub(super) fn copy_height_anchors(&self) -> ! {
        let (ledger, cluster) = (&self.node.get_driver().ledger, self.node.get_cluster());
        loop {
            std::thread::sleep(ROUND_INTERVAL);
            let (view, mut anchors) = (self.node.get_view(), Vec::new());
            // A copy from a silent peer would take the whole timeout.
            for peer in cluster.iter_nearest_peers(cluster.peers - view.overdue) {
                if self.get_solana().needs_peer_anchors()
                    && let Ok(Some(anchor)) = self.fetch_height_anchor(peer)
                {
                    anchors.push(PeerAnchor { anchor, independent_fallbacks: ledger.list_independent_fallbacks(peer) });
                    self.get_solana().set_peer_anchors(anchors.clone(), cluster.get_quorum_size());
                }
            }
        }
    }

    fn fetch_height_anchor(&self, peer: ExecutorIndex) -> io::Result<Option<HeightAnchor>> {
        let mut stream = self.connect(peer)?;
        block_on(stream.send_frame(CatchUpFrame::HeightAnchorRequest))?;
        let CatchUpFrame::HeightAnchor(anchor) = block_on(stream.receive_frame())? else {
            return Err(io::Error::other("expected a frame with a height anchor"));
        };
        Ok(anchor.map(|(height, blockhash)| HeightAnchor { height, blockhash: blockhash.into() }))
    }

    pub(in crate::tasks) fn serve_height_anchor(&self, stream: &mut impl CatchUpStream) -> io::Result<()> {
        let anchor = self.find_solana()?.get_height_anchor();
        let anchor = anchor.map(|anchor| (anchor.height, anchor.blockhash.to_bytes()));
        block_on(stream.send_frame(CatchUpFrame::HeightAnchor(anchor)))
    }
}
