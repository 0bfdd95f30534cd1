//! The caps per period, and what a transaction counts against them.

use serde::{Deserialize, Serialize};

use super::TokenId;

/// What a cap counts. The order of the variants is part of the stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Resource {
    /// Lamports of fees.
    Fee,
    /// Lamports of transfers and rent.
    Transfer,
    /// Base units of the mint with this address.
    Mint([u8; 32]),
}

/// The most that a transaction spends of each resource. It is empty unless a cap is configured.
pub type Charge = Vec<(Resource, u64)>;

/// One resource of one API token, or of all tokens together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Budget {
    pub token: Option<TokenId>,
    pub resource: Resource,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cap {
    /// The key of the configuration that sets the cap.
    pub name: String,
    pub budget: Budget,
    pub maximum: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PeriodCaps {
    /// Periods start at its multiples in Unix time. It is not zero.
    pub period_s: u64,
    pub caps: Vec<Cap>,
}

impl Default for PeriodCaps {
    fn default() -> Self {
        Self { period_s: 24 * 60 * 60, caps: Vec::new() }
    }
}
