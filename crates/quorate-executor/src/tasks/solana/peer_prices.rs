//! Takes the market price from a peer while this executor's nodes do not supply it.

use std::io;
use std::time::Duration;

use futures::executor::block_on;
use quorate_recovery::CatchUpStream;
use quorate_types::ExecutorIndex;
use quorate_wire::CatchUpFrame;

use crate::tasks::Tasks;

const ROUND_INTERVAL: Duration = Duration::from_secs(2);

impl Tasks {
    pub(super) fn copy_peer_prices(&self) -> ! {
        let (connection, cluster) = (self.get_solana(), self.node.get_cluster());
        loop {
            std::thread::sleep(ROUND_INTERVAL);
            // A copy from a silent peer would take the whole timeout.
            let mut peers = cluster.iter_nearest_peers(cluster.peers - self.node.get_view().overdue);
            if connection.needs_peer_price()
                && let Some(price) = peers.find_map(|peer| self.fetch_market_price(peer).ok().flatten())
            {
                connection.set_peer_price(price);
            }
        }
    }

    fn fetch_market_price(&self, peer: ExecutorIndex) -> io::Result<Option<u64>> {
        let mut stream = self.connect(peer)?;
        block_on(stream.send_frame(CatchUpFrame::MarketPriceRequest))?;
        match block_on(stream.receive_frame())? {
            CatchUpFrame::MarketPrice(price) => Ok(price),
            _ => Err(io::Error::other("expected a frame with a market price")),
        }
    }

    pub(in crate::tasks) fn serve_market_price(&self, stream: &mut impl CatchUpStream) -> io::Result<()> {
        let connection = self.find_solana()?;
        let price = (!connection.needs_peer_price()).then(|| connection.get_market_price());
        block_on(stream.send_frame(CatchUpFrame::MarketPrice(price)))
    }
}
