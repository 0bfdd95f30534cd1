//! Follows the priority fees that recent blocks have required.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use serde::Deserialize;
use serde_json::json;

use super::SolanaSettings;
use super::pool::NodePool;
use super::rate_limiter::Priority;

const POLL_INTERVAL: Duration = Duration::from_secs(2);
/// These polls span the 150 blocks of a reply, also with 400 ms slots.
const OWN_PRICE_COUNT: usize = 40;
/// Nodes see slightly different fees. After rounding, two ingresses usually pin the same price and so do not collide.
const SIGNIFICANT_BIT_COUNT: u32 = 3;

/// The lowest price with which a transaction that writes the given accounts got into one block.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct FeeJson {
    prioritization_fee: u64,
}

/// Starts polling on the current runtime. The result is in micro-lamports, and zero while the market's price is not
/// above `settings.compute_unit_price`.
pub(super) fn follow_market_price(pool: Arc<NodePool>, settings: &SolanaSettings) -> Arc<AtomicU64> {
    let (price, percentile, min_price) =
        (Arc::<AtomicU64>::default(), settings.price_percentile, settings.compute_unit_price);
    let addresses: Vec<_> = settings.price_accounts.iter().map(ToString::to_string).collect();
    let (call, published) = (("getRecentPrioritizationFees", json!([addresses])), Arc::clone(&price));
    if percentile > 0 {
        tokio::spawn(async move {
            let mut own_prices = VecDeque::new();
            loop {
                if let Ok(fees) = pool.call_method::<Vec<FeeJson>>(call.clone(), Priority::Bulk).await {
                    let prices = fees.iter().map(|fee| fee.prioritization_fee).collect();
                    let price = compute_price(remove_own_prices(prices, &own_prices), percentile);
                    let price = if price > min_price { price } else { 0 };
                    published.store(price, Ordering::Relaxed);
                    own_prices.truncate(OWN_PRICE_COUNT - 1);
                    own_prices.push_front(price);
                }
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        });
    }
    price
}

/// A block whose lowest price is one that the cluster paid shows only that no higher one was needed. Counting it would
/// sustain any price for as long as the bot trades. If every block is such, the result is one lower price.
fn remove_own_prices(prices: Vec<u64>, own_prices: &VecDeque<u64>) -> Vec<u64> {
    let (own, others): (Vec<_>, Vec<_>) =
        prices.into_iter().partition(|price| *price > 0 && own_prices.contains(price));
    if others.is_empty() { Vec::from_iter(own.into_iter().min().map(|price| price / 4 * 3)) } else { others }
}

/// Returns the nearest-rank `percentile` of `prices`, rounded up.
fn compute_price(mut prices: Vec<u64>, percentile: u8) -> u64 {
    prices.sort_unstable();
    let rank = (prices.len() * usize::from(percentile)).div_ceil(100);
    let price = rank.checked_sub(1).map_or(0, |index| prices[index]);
    let step = 1 << (u64::BITS - price.leading_zeros()).saturating_sub(SIGNIFICANT_BIT_COUNT);
    price.checked_next_multiple_of(step).unwrap_or(u64::MAX)
}
