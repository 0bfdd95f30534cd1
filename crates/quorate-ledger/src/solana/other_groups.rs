//! Finds the prices that the cluster's other groups have paid, which the market price must ignore too.
//!
//! A block lists a transaction's fee and not its price, so that takes a request. One request explains every block with that price.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use itertools::Itertools;
use quorate_types::{Signature, Slot};
use serde::Deserialize;
use serde_json::json;

use super::pool::NodePool;
use crate::BlockEntry;

/// A node reports the fees of this many blocks.
const MAX_BLOCK_COUNT: usize = 150;
const MAX_FEES_PER_BLOCK: usize = 16;
const MAX_READS_PER_POLL: usize = 4;

/// By the Solana slot, one transaction for each fee, until it has been read.
#[derive(Default)]
pub(super) struct OtherLandings(BTreeMap<Slot, BTreeMap<u64, Signature>>);

impl OtherLandings {
    pub fn add_entry(&mut self, entry: &BlockEntry) {
        let Some((slot, fee_lamports)) = entry.execution.solana_slot.zip(entry.execution.fee_lamports) else { return };
        let fees = self.0.entry(slot).or_default();
        fees.insert(fee_lamports, entry.signature);
        if fees.len() > MAX_FEES_PER_BLOCK {
            fees.pop_last();
        }
        if self.0.len() > MAX_BLOCK_COUNT {
            self.0.pop_first();
        }
    }

    /// Removes and returns a few transactions that may have set one of `prices`, which are by the Solana slot. The most
    /// frequent price comes first.
    pub fn take_signatures(&mut self, prices: &[(Slot, u64)]) -> Vec<Signature> {
        let counts = prices.iter().counts_by(|&(_, price)| price);
        let prices = prices.iter().sorted_by_key(|&&(slot, price)| Reverse((counts[&price], slot)));
        let list_fees = |&(slot, price): &(Slot, u64)| {
            self.0.get(&slot).into_iter().flat_map(BTreeMap::keys).map(move |&fee_lamports| (slot, price, fee_lamports))
        };
        let chosen = prices.flat_map(list_fees).unique_by(|&(_, price, fee_lamports)| (price, fee_lamports));
        let chosen = chosen.take(MAX_READS_PER_POLL).collect_vec();
        chosen.into_iter().filter_map(|(slot, _, fee_lamports)| self.0.get_mut(&slot)?.remove(&fee_lamports)).collect()
    }
}

#[derive(Deserialize)]
struct TransactionJson {
    /// The text and its encoding.
    transaction: (String, String),
}

pub(super) async fn read_transaction(pool: &NodePool, signature: Signature) -> Option<Vec<u8>> {
    let options = json!({"commitment": "confirmed", "encoding": "base64", "maxSupportedTransactionVersion": u8::MAX});
    let call = ("getTransaction", json!([bs58::encode(signature.0).into_string(), options]));
    let json: Option<TransactionJson> = pool.call_optional_method(call).await.ok()?;
    BASE64_STANDARD.decode(json?.transaction.0).ok()
}
