//! The actions of `quorate submit --example`.

use quorate_client::Action;
use quorate_simulated_ledger::market::{ActionKind, Market};

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum ExampleKind {
    Liquidation,
    Rebalance,
    Instructions,
}

impl ExampleKind {
    pub fn generate_action(self) -> Action {
        let kind = match self {
            Self::Liquidation => ActionKind::Liquidation,
            Self::Rebalance => ActionKind::Rebalance,
            Self::Instructions => ActionKind::Instructions,
        };
        // The default seed of `quorate dev`. A fixed slot gives a repeated command the same action.
        Market::new(1, 1).generate_action(kind, 0, 0)
    }
}
