//! Tells the ledger connection which prices the cluster has paid in transactions that this process has not sent.
//!
//! The connection would take those for the market's. The peers know them after a restart, a pause or a partition, and a
//! file keeps them through a restart of all executors. Those of other groups are in the blocks.

use std::collections::HashMap;
use std::io;
use std::time::{Duration, Instant};

use futures::executor::block_on;
use quorate_ledger::OwnPrice;
use quorate_recovery::CatchUpStream;
use quorate_storage::OWN_PRICES_FILE;
use quorate_types::ExecutorIndex;
use quorate_wire::CatchUpFrame;

use crate::tasks::Tasks;

const CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// An unknown price needs over 7 s to reach the default percentile of 150 blocks.
const COPY_INTERVAL: Duration = Duration::from_secs(4);
const RETRY_DELAY: Duration = Duration::from_secs(1);
const STORE_INTERVAL: Duration = Duration::from_secs(2);

impl Tasks {
    pub(super) fn copy_own_prices(&self) -> ! {
        let (connection, cluster) = (self.get_solana(), self.node.get_cluster());
        let mut next_copy_times = HashMap::new();
        loop {
            std::thread::sleep(CHECK_INTERVAL);
            if !connection.needs_own_prices() {
                continue;
            }
            // A copy from a silent peer would take the whole timeout.
            for peer in cluster.iter_nearest_peers(cluster.peers - self.node.get_view().overdue) {
                if next_copy_times.get(&peer).is_none_or(|&time| Instant::now() >= time) {
                    let result = self.fetch_own_prices(peer).map(|prices| connection.add_own_prices(&prices));
                    next_copy_times.insert(peer, Instant::now() + result.map_or(RETRY_DELAY, |()| COPY_INTERVAL));
                }
            }
        }
    }

    pub(super) fn pass_other_landings(&self) -> ! {
        let (connection, ownership) = (self.get_solana(), &self.config.ownership);
        loop {
            for block in connection.subscribe_confirmed_blocks().messages.flatten() {
                let fee_payers = self.node.get_fee_payers();
                for entry in &block.transactions {
                    if entry.intent_key.is_some_and(|key| !ownership.owns_key(key))
                        && fee_payers.watched.contains(entry.fee_payer.as_array())
                    {
                        connection.add_other_landing(entry);
                    }
                }
            }
        }
    }

    /// The file has no times, so its prices count as paid at the start.
    pub(super) fn store_own_prices(&self) -> ! {
        let driver = self.node.get_driver();
        let (connection, directory) = (self.get_solana(), &driver.disk.directory);
        let mut stored = OWN_PRICES_FILE.read(directory).unwrap_or_default();
        connection.add_own_prices(&Vec::from_iter(stored.iter().map(|&price| OwnPrice { price, age_ms: 0 })));
        loop {
            std::thread::sleep(STORE_INTERVAL);
            let mut prices = Vec::from_iter(connection.list_own_prices().iter().map(|own| own.price));
            prices.sort_unstable();
            if prices != stored {
                if let Err(error) = OWN_PRICES_FILE.write(directory, &prices) {
                    tracing::warn!(%error, "cannot store the cluster's recent prices");
                }
                stored = prices;
            }
        }
    }

    fn fetch_own_prices(&self, peer: ExecutorIndex) -> io::Result<Vec<OwnPrice>> {
        let mut stream = self.connect(peer)?;
        block_on(stream.send_frame(CatchUpFrame::OwnPriceRequest))?;
        match block_on(stream.receive_frame())? {
            CatchUpFrame::OwnPrices(prices) => {
                Ok(prices.into_iter().map(|(price, age_ms)| OwnPrice { price, age_ms }).collect())
            }
            _ => Err(io::Error::other("expected a frame with the cluster's own prices")),
        }
    }

    pub(in crate::tasks) fn serve_own_prices(&self, stream: &mut impl CatchUpStream) -> io::Result<()> {
        let prices = self.find_solana()?.list_own_prices();
        block_on(stream.send_frame(CatchUpFrame::OwnPrices(prices.iter().map(|own| (own.price, own.age_ms)).collect())))
    }
}
