//! The tasks that exchange Solana's prices and heights with the peers.

mod height_anchors;
mod own_prices;
mod peer_prices;

use std::io;
use std::sync::Arc;

use quorate_ledger::SolanaConnection;
use quorate_scheduling::Placement;

use super::Tasks;

impl Tasks {
    /// Has no effect on another ledger.
    pub(super) fn start_solana_tasks(self: &Arc<Self>) {
        if self.find_solana().is_err() {
            return;
        }
        self.spawn("peer-prices", Placement::Any, |tasks| tasks.copy_peer_prices());
        self.spawn("own-price-copy", Placement::Any, |tasks| tasks.copy_own_prices());
        self.spawn("own-price-store", Placement::Any, |tasks| tasks.store_own_prices());
        if !self.config.ownership.owns_all_keys() {
            self.spawn("other-groups", Placement::Any, |tasks| tasks.pass_other_landings());
        }
    }

    fn find_solana(&self) -> io::Result<&SolanaConnection> {
        self.node
            .get_driver()
            .ledger
            .get_solana()
            .ok_or_else(|| io::Error::other("this executor's ledger is not Solana"))
    }

    fn get_solana(&self) -> &SolanaConnection {
        self.find_solana().expect("these tasks start only on Solana")
    }
}
