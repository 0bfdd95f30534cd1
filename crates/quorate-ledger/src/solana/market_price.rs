//! Follows the priority fees that recent blocks have required.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use itertools::Itertools;
use parking_lot::Mutex;
use quorate_transaction::{ParsedTransaction, parse_transaction};
use quorate_types::Slot;
use serde::Deserialize;
use serde_json::json;

use super::SolanaSettings;
use super::other_groups::{OtherLandings, read_transaction};
use super::pool::NodePool;
use super::rate_limiter::Priority;
use crate::OwnPrice;

const POLL_INTERVAL: Duration = Duration::from_secs(2);
/// A poll waits this long for the transactions of other groups.
const MAX_READ_DURATION: Duration = Duration::from_secs(1);
/// This spans a transaction's lifetime and the 150 blocks of a reply, also with 400 ms slots.
const OWN_PRICE_DURATION: Duration = Duration::from_secs(90);
/// A peer supplies the price after this long without a node's reply.
const MAX_POLL_AGE: Duration = Duration::from_secs(5);
/// A price that nobody has renewed for this long describes none of the last 150 blocks.
const MAX_PRICE_AGE: Duration = Duration::from_secs(60);
/// Nodes see slightly different fees. After rounding, two ingresses usually pin the same price and so do not collide.
const SIGNIFICANT_BIT_COUNT: u32 = 3;
/// The rounding of a priority fee of this many lamports raises its price by less than one part in as many.
/// Without this tolerance, groups would take each other's prices for higher ones, and outbid each other without end.
const TOLERANCE_DIVISOR: u64 = 128;
/// A list of own prices has those of the last reply, and then the newest.
const MAX_LISTED_PRICE_COUNT: usize = 1024;

/// The lowest price with which a transaction that writes the given accounts got into one block.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct FeeJson {
    slot: Slot,
    prioritization_fee: u64,
}

pub(super) struct MarketPrice {
    /// In micro-lamports.
    min_price: u64,
    /// The last price from a node or a peer, and when it arrived.
    price: Mutex<Option<(u64, Instant)>>,
    percentile: u8,
    /// The prices of a node's last reply, and when it arrived.
    last_poll: Mutex<Option<(Vec<u64>, Instant)>>,
    /// When the cluster last sent a transaction for which a node reports each price. `None`: there is no market price.
    own_prices: Option<Mutex<HashMap<u64, Instant>>>,
    pub other_landings: Mutex<OtherLandings>,
}

impl MarketPrice {
    /// Starts polling on the current runtime.
    pub fn start(pool: Arc<NodePool>, settings: &SolanaSettings) -> Arc<Self> {
        let (percentile, min_price) = (settings.price_percentile, settings.compute_unit_price);
        let market = Arc::new(Self {
            min_price,
            price: Mutex::default(),
            percentile,
            last_poll: Mutex::default(),
            own_prices: (percentile > 0).then(Mutex::default),
            other_landings: Mutex::default(),
        });
        let addresses: Vec<_> = settings.price_accounts.iter().map(ToString::to_string).collect();
        let (call, published) = (("getRecentPrioritizationFees", json!([addresses])), Arc::clone(&market));
        tokio::spawn(async move {
            while let Some(own_prices) = &published.own_prices {
                if let Ok(fees) = pool.call_method::<Vec<FeeJson>>(call.clone(), Priority::Bulk).await {
                    let _ = tokio::time::timeout(MAX_READ_DURATION, published.read_other_prices(&pool, &fees)).await;
                    let prices = fees.iter().map(|fee| fee.prioritization_fee).collect();
                    *published.last_poll.lock() = Some((prices, Instant::now()));
                    published.update_price(&own_prices.lock());
                }
                own_prices.lock().retain(|_, sent_at| sent_at.elapsed() < OWN_PRICE_DURATION);
                tokio::time::sleep(POLL_INTERVAL).await;
                pool.yield_to_tables().await;
            }
        });
        market
    }

    /// Records the transactions of other groups that may explain one of `fees`.
    async fn read_other_prices(&self, pool: &NodePool, fees: &[FeeJson]) {
        let Some(own_prices) = self.own_prices.as_ref().map(|prices| prices.lock().clone()) else { return };
        let prices = fees.iter().map(|fee| (fee.slot, fee.prioritization_fee));
        let prices =
            prices.filter(|(_, price)| *price > self.min_price && !own_prices.contains_key(price)).collect_vec();
        let signatures = self.other_landings.lock().take_signatures(&prices);
        let read_price = async |signature| {
            let bytes = read_transaction(pool, signature).await.unwrap_or_default();
            parse_transaction(&bytes).iter().for_each(|transaction| self.record_transaction(transaction));
        };
        join_all(signatures.into_iter().map(read_price)).await;
    }

    /// Returns at least the configured price.
    pub fn get_price(&self) -> u64 {
        let recent = self.price.lock().filter(|(_, stored_at)| stored_at.elapsed() < MAX_PRICE_AGE);
        recent.map_or(0, |(price, _)| price).max(self.min_price)
    }

    pub fn store_price(&self, price: u64) {
        *self.price.lock() = Some((price, Instant::now()));
    }

    pub fn is_stale(&self) -> bool {
        self.own_prices.is_some() && self.find_polled_prices().is_none()
    }

    /// Returns the prices of the last reply, unless a peer must supply the market price.
    fn find_polled_prices(&self) -> Option<Vec<u64>> {
        let (prices, _) = self.last_poll.lock().clone().filter(|(_, polled_at)| polled_at.elapsed() <= MAX_POLL_AGE)?;
        Some(prices)
    }

    fn update_price(&self, own_prices: &HashMap<u64, Instant>) {
        if let Some(prices) = self.find_polled_prices() {
            self.store_price(compute_price(remove_own_prices(prices.into_iter(), own_prices), self.percentile));
        }
    }

    pub fn list_own_prices(&self) -> Vec<OwnPrice> {
        let polled_prices = HashSet::<_>::from_iter(self.find_polled_prices().unwrap_or_default());
        // A send waits for this lock.
        let own_prices = self.own_prices.as_ref().map(|own_prices| own_prices.lock().clone()).unwrap_or_default();
        let now = Instant::now();
        let convert_entry = |(price, sent_at): (u64, Instant)| OwnPrice {
            price,
            age_ms: (now - sent_at).as_millis().try_into().unwrap_or(u32::MAX),
        };
        let prices = own_prices.into_iter().map(convert_entry).filter(|own| own.price > 0);
        prices
            .k_smallest_by_key(MAX_LISTED_PRICE_COUNT, |own| (!polled_prices.contains(&own.price), own.age_ms))
            .collect()
    }

    pub fn add_own_prices(&self, prices: &[OwnPrice]) {
        let Some(mut own_prices) = self.own_prices.as_ref().map(Mutex::lock) else { return };
        for OwnPrice { price, age_ms } in prices {
            // An age omits the time of its transfer. Executors that pass a price back and forth would keep it for good.
            let age = Duration::from_millis(u64::from(*age_ms)) + POLL_INTERVAL;
            if let Some(sent_at) = Instant::now().checked_sub(age).filter(|_| age < OWN_PRICE_DURATION) {
                own_prices.entry(*price).and_modify(|known| *known = sent_at.max(*known)).or_insert(sent_at);
            }
        }
        self.update_price(&own_prices);
    }

    /// Records a transaction of the cluster. A node reports its price, or else the one that follows from its fee
    /// in whole lamports.
    pub fn record_transaction(&self, transaction: &ParsedTransaction<'_>) {
        let (Some(own_prices), Ok(budget)) = (&self.own_prices, transaction.parse_compute_budget()) else { return };
        let (price, limit) = (budget.compute_unit_price, u128::from(budget.compute_unit_limit.max(1)));
        let paid_micro_lamports = (u128::from(price) * limit).next_multiple_of(1_000_000);
        let paid_price = u64::try_from(paid_micro_lamports / limit).unwrap_or(u64::MAX);
        own_prices.lock().extend([price, paid_price].map(|price| (price, Instant::now())));
    }
}

/// A block whose lowest price is one that the cluster paid shows only that no higher one was needed. Counting it would
/// sustain any price for as long as the bot trades. If every block is such, the result is one lower price.
fn remove_own_prices(prices: impl Iterator<Item = u64>, own_prices: &HashMap<u64, Instant>) -> Vec<u64> {
    let (own, others): (Vec<_>, Vec<_>) = prices.partition(|price| *price > 0 && own_prices.contains_key(price));
    if others.is_empty() { Vec::from_iter(own.into_iter().min().map(|price| price / 4 * 3)) } else { others }
}

/// Returns the nearest-rank `percentile` of `prices`, less the tolerance and rounded up.
fn compute_price(mut prices: Vec<u64>, percentile: u8) -> u64 {
    prices.sort_unstable();
    let rank = (prices.len() * usize::from(percentile)).div_ceil(100);
    let price = rank.checked_sub(1).map_or(0, |index| prices[index] - prices[index] / TOLERANCE_DIVISOR);
    let step = 1 << (u64::BITS - price.leading_zeros()).saturating_sub(SIGNIFICANT_BIT_COUNT);
    price.checked_next_multiple_of(step).unwrap_or(u64::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn price_that_another_group_has_paid_is_not_outbid() {
        for price in [8_192, 10_240, 1 << 40] {
            assert_eq!([price, price + 5].map(|paid_price| compute_price(vec![paid_price], 75)), [price; 2]);
        }
        assert_eq!(compute_price(vec![8_300], 75), 10_240);
    }
}
